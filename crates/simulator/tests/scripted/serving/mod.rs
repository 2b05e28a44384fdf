//! Inference and metering under scripted faults.

mod capacity;
mod charges;
mod dishonest_replicas;
mod faulty_replicas;
mod fixture;
mod funding;
mod grammars;
mod growth;
mod known_issues;
mod lost_pins;
mod options;
mod overload;
mod prefix_caches;
mod progress;
mod publications;
mod retries;
mod scoring;
mod settlements;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use shapeshift_protocol::MemoryLimits;
use shapeshift_protocol::inference::*;
use shapeshift_protocol::ledger::serving::{Purpose, ServingConfig, get_message_row_count};
use shapeshift_protocol::message::ServingMessage;
use shapeshift_protocol::metering::{Idempotency, KeyHash, MeteringError};
use shapeshift_protocol::status::ServingStatus;
use shapeshift_protocol::version::Position;

use self::fixture::{Cluster, REPLICA_COUNT, STAGE_COUNT, VOCABULARY_SIZE};

const PROMPT: [u32; 4] = [1, 2, 3, 4];
const SAMPLING: Sampling = Sampling { temperature: 0.7, top_p: 0.9, seed: 5 };

/// A configuration in which one replica of each stage suffices.
fn create_unverified_config() -> ServingConfig {
    ServingConfig { verify_answers: false, ..ServingConfig::default() }
}

pub fn create_generation(max_token_count: usize) -> GenerationRequest {
    GenerationRequest {
        model: None,
        prompt: PROMPT.to_vec(),
        max_token_count,
        stop_tokens: Vec::new(),
        sampling: SAMPLING,
        max_draft_tokens: Some(4),
        ngrams: Arc::default(),
        draft_model: None,
        options: AnswerOptions::default(),
        uses_prefix_cache: false,
        template_digests: Vec::new(),
        grammar: None,
        payer: None,
    }
}

fn create_paid_generation(member: &str, max_token_count: usize, idempotency: Option<Idempotency>) -> ServingRequest {
    ServingRequest::Generate(create_paid_choice(member, max_token_count, idempotency))
}

fn create_paid_choice(member: &str, max_token_count: usize, idempotency: Option<Idempotency>) -> GenerationRequest {
    let payer = Some(Payer {
        key_hash: KeyHash::from_api_key(member),
        idempotency,
        later_choice: None,
        released_fingerprints: None,
    });
    GenerationRequest { payer, ..create_generation(max_token_count) }
}

impl Cluster {
    /// Starts a long answer and returns once its first tokens have arrived.
    fn start_answer(&mut self, gateway_index: usize) -> u64 {
        let request_id = self.submit_request(gateway_index, ServingRequest::Generate(create_generation(60)));
        self.run_until(|cluster| !cluster.responses[&request_id].is_empty());
        request_id
    }

    fn wait_for_last_response(&mut self, request_id: u64) -> ServingResponse {
        let is_last = |response: &ServingResponse| !matches!(response, ServingResponse::Tokens { is_final: false, .. });
        self.run_until(|cluster| cluster.responses[&request_id].last().is_some_and(is_last));
        self.responses[&request_id].last().unwrap().clone()
    }

    /// Like `wait_for_last_response`, but removes the reports of progress.
    fn wait_for_final_response(&mut self, request_id: u64) -> ServingResponse {
        let is_final = |it: &ServingResponse| {
            matches!(it, ServingResponse::Tokens { is_final: true, .. } | ServingResponse::Failed(_))
        };
        self.run_until(|cluster| cluster.responses[&request_id].iter().any(is_final));
        self.responses.get_mut(&request_id).unwrap().retain(|response| *response != ServingResponse::Progress);
        self.wait_for_last_response(request_id)
    }

    fn wait_for_answer(&mut self, request_id: u64) -> (Position, Vec<SampledToken>) {
        let response = self.wait_for_last_response(request_id);
        let ServingResponse::Tokens { position: expected_position, .. } = response else { panic!("{response:?}") };
        let tokens = self.responses[&request_id].iter().flat_map(|response| match response {
            ServingResponse::Tokens { position, tokens, .. } if *position == expected_position => tokens.clone(),
            other => panic!("{other:?}"),
        });
        (expected_position, tokens.collect())
    }

    /// Checks the answer of `start_answer` and returns its version.
    fn verify_answer(&mut self, request_id: u64) -> Position {
        let (position, answer) = self.wait_for_answer(request_id);
        assert_eq!(answer.len(), 60);
        self.assert_answer(position, &PROMPT, SAMPLING, &answer);
        position
    }

    fn finish_request(&mut self, gateway_index: usize, request_id: u64, delivered_tokens: usize) -> ServingResponse {
        self.responses.insert(request_id, Vec::new());
        self.send_request(gateway_index, request_id, ServingRequest::Finish { delivered_tokens });
        self.wait_for_last_response(request_id)
    }

    fn assert_idle(&mut self) {
        self.run_for(Duration::from_secs(1));
        for status in (0..self.nodes.len()).map(|node_index| self.get_status(node_index)) {
            assert_eq!(
                ServingStatus { validation: None, failover_count: 0, ..status.serving },
                ServingStatus::default()
            );
            assert_eq!(status.rejected_message_count, 0);
        }
    }
}

#[test]
fn score_sequences_on_several_replicas_with_one_version() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let sequence_length = cluster.ledger.get_config().model.sequence_length;
    let tokens: Vec<u32> =
        (0..=4 * sequence_length).map(|index| (index * index / 7 % VOCABULARY_SIZE) as u32).collect();
    let (inputs, targets) = (tokens[..tokens.len() - 1].to_vec(), tokens[1..].to_vec());
    let request = ScoringRequest {
        inputs: inputs.clone(),
        targets: targets.clone(),
        sequence_length,
        validation_parts: vec![(1, inputs.len() / sequence_length)],
    };
    let position = cluster.save_version();
    let request_id = cluster.submit_request(0, ServingRequest::Score(request));
    cluster.run_until(|cluster| cluster.find_busy_nodes(1).len() > 1);
    cluster.save_version();
    cluster.stopped_nodes.insert(cluster.find_busy_nodes(1)[0]);
    let ServingResponse::Scores(scores) = cluster.wait_for_last_response(request_id) else { panic!("no scores") };
    assert_eq!((scores.step, scores.log_probabilities.len()), (position.step, targets.len()));
    let logits: Vec<f32> =
        inputs.chunks(sequence_length).flat_map(|inputs| cluster.compute_logits(position, inputs)).collect();
    for ((logits, target), actual) in logits.chunks(VOCABULARY_SIZE).zip(targets).zip(&scores.log_probabilities) {
        assert!((compute_log_probability(logits, target as usize) - actual).abs() < 1e-5);
    }
    cluster.stopped_nodes.clear();
    cluster.assert_idle();
    assert_eq!(
        cluster.ledger.serving.validation.as_ref().map(|validation| validation.loss),
        Some(scores.compute_loss())
    );
    let has_targets = |message: &ServingMessage| matches!(message, ServingMessage::Targets { .. });
    let mut target_messages = cluster.delivered_messages.iter().filter(|(_, message)| has_targets(message));
    assert!(target_messages.all(|(stage_index, _)| *stage_index == STAGE_COUNT - 1));
}

#[test]
fn generate_same_bits_with_and_without_drafts() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let long_prompt: Vec<u32> =
        (0..3 * get_message_row_count(&cluster.ledger.get_config().model) as u32 / 2).map(|index| index % 5).collect();
    for (prompt, sampling) in
        [(PROMPT.to_vec(), Sampling::GREEDY), (PROMPT.to_vec(), SAMPLING), (long_prompt, SAMPLING)]
    {
        let [plain_id, speculative_id] = [Some(0), None].map(|max_draft_tokens| {
            let request =
                GenerationRequest { prompt: prompt.clone(), sampling, max_draft_tokens, ..create_generation(50) };
            cluster.submit_request(0, ServingRequest::Generate(request))
        });
        let (position, answer) = cluster.wait_for_answer(plain_id);
        cluster.assert_answer(position, &prompt, sampling, &answer);
        assert_eq!(cluster.wait_for_answer(speculative_id), (position, answer));
        assert_eq!(cluster.responses[&plain_id].len(), 50);
        assert!(cluster.responses[&speculative_id].len() < 30, "{sampling:?}");
    }
}

#[test]
fn end_answer_at_first_stop_token() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let request_id = cluster.start_answer(0);
    let (_, answer) = cluster.wait_for_answer(request_id);
    let request =
        GenerationRequest { stop_tokens: vec![answer[5].token], max_draft_tokens: None, ..create_generation(60) };
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    let stop_index = answer.iter().position(|sample| sample.token == answer[5].token).unwrap();
    assert_eq!(cluster.wait_for_answer(request_id).1, answer[..=stop_index]);
}

#[test]
fn pin_at_most_two_serving_versions_and_probe_newest() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let requests = [0, 1, 2].map(|gateway_index| (cluster.save_version(), cluster.start_answer(gateway_index)));
    let newest_position = cluster.save_version();
    let probe_id = cluster.submit_request(0, ServingRequest::Probe);
    let response = cluster.wait_for_last_response(probe_id);
    assert!(matches!(response, ServingResponse::Scores(scores) if scores.step == newest_position.step));
    let positions = requests.map(|(_, request_id)| cluster.verify_answer(request_id));
    assert_eq!(positions, [requests[0].0, requests[1].0, requests[1].0]);
    for (gateway_index, (_, request_id)) in requests.into_iter().enumerate() {
        assert_eq!(cluster.finish_request(gateway_index, request_id, 60), ServingResponse::Settled);
    }
    cluster.assert_idle();
}

#[test]
fn probe_from_any_stage_while_two_gateways_are_silent() {
    let mut cluster = Cluster::new(create_unverified_config());
    cluster.stopped_nodes.extend([1, 2]);
    let request_ids =
        [0, REPLICA_COUNT, REPLICA_COUNT].map(|node_index| cluster.submit_request(node_index, ServingRequest::Probe));
    let responses = request_ids.map(|request_id| cluster.wait_for_last_response(request_id));
    assert!(matches!(responses[0], ServingResponse::Scores(_)));
    assert!(responses.iter().all(|response| *response == responses[0]), "{responses:?}");
}

#[test]
fn continue_answer_after_pause_or_restart_in_any_stage() {
    for stage_index in 1..STAGE_COUNT {
        let mut cluster = Cluster::new(ServingConfig::default());
        let request_id = cluster.start_answer(0);
        cluster.save_version();
        cluster.stopped_nodes.insert(cluster.find_busy_nodes(stage_index)[0]);
        let response_count = cluster.responses[&request_id].len();
        cluster.run_until(|cluster| cluster.responses[&request_id].len() > response_count + 1);
        let mut busy_nodes = cluster.find_busy_nodes(stage_index).into_iter();
        cluster.restart_node(busy_nodes.find(|index| !cluster.stopped_nodes.contains(index)).unwrap());
        cluster.stopped_nodes.clear();
        assert_eq!(cluster.verify_answer(request_id).step, 0);
    }
}

#[test]
fn route_around_silent_replicas_in_every_stage() {
    let mut cluster = Cluster::new(create_unverified_config());
    cluster
        .stopped_nodes
        .extend((1..STAGE_COUNT).flat_map(|stage_index| [0, 1].map(|index| stage_index * REPLICA_COUNT + index)));
    let request_id = cluster.start_answer(0);
    cluster.stopped_nodes.clear();
    cluster.verify_answer(request_id);
}

/// Restarts a stage, except `absent_count` stopped replicas, during answers from two superseded versions.
fn assert_new_answer_starts_after_restart(absent_count: usize) {
    let mut cluster = Cluster::new(ServingConfig::default());
    for gateway_index in [0, 1] {
        cluster.save_version();
        cluster.start_answer(gateway_index);
    }
    cluster.save_version();
    let replicas = 2 * REPLICA_COUNT..3 * REPLICA_COUNT;
    replicas.clone().for_each(|node_index| cluster.restart_node(node_index));
    cluster.stopped_nodes.extend(replicas.take(absent_count));
    let request_id = cluster.submit_request(2, ServingRequest::Generate(create_generation(1)));
    let delay = cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    assert!(delay < Duration::from_secs(20), "the new answer has waited for the interrupted ones for {delay:?}");
    cluster.wait_for_answer(request_id);
}

#[test]
fn new_answer_does_not_wait_for_those_that_a_restart_has_interrupted() {
    assert_new_answer_starts_after_restart(0);
}

#[test]
fn new_answer_does_not_wait_after_a_restart_without_one_replica() {
    assert_new_answer_starts_after_restart(1);
}

#[test]
fn fail_explicitly_when_stage_loses_pinned_version() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let request_id = cluster.start_answer(0);
    let unanswered_id = cluster.submit_request(1, ServingRequest::Generate(create_generation(60)));
    cluster.run_until(|cluster| cluster.find_busy_nodes(0).contains(&1));
    let newest_position = cluster.save_version();
    (2 * REPLICA_COUNT..3 * REPLICA_COUNT).for_each(|node_index| cluster.restart_node(node_index));
    assert_eq!(cluster.verify_answer(unanswered_id), newest_position);
    let response = cluster.wait_for_last_response(request_id);
    let cause = Failure::MissingVersion { stage_index: 2, position: Position { step: 0, epoch: 0 } };
    assert_eq!(
        response,
        ServingResponse::Failed(ServingError::ProgressTimeout { timeout: Duration::from_secs(30), cause })
    );
}

#[test]
fn share_quota_between_gateways_and_credit_route() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(30));
    let request_ids = [0, 1, 2].map(|index| cluster.submit_request(index, create_paid_generation("alice", 10, None)));
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.responses[&request_ids[2]], []);
    for (gateway_index, delivered_tokens) in [(0, 10), (1, 3)] {
        cluster.wait_for_answer(request_ids[gateway_index]);
        assert_eq!(
            cluster.finish_request(gateway_index, request_ids[gateway_index], delivered_tokens),
            ServingResponse::Settled
        );
    }
    let error = MeteringError::QuotaExceeded { required_tokens: 14, available_tokens: 9 };
    assert_eq!(cluster.wait_for_last_response(request_ids[2]), ServingResponse::Failed(error.into()));
    let report = cluster.ledger.metering.create_report();
    let usage = &report.members[0];
    assert_eq!(
        (usage.request_count, usage.prompt_tokens, usage.completion_tokens, usage.reserved_tokens),
        (2, 8, 13, 0)
    );
    assert_eq!(report.volunteers.iter().map(|row| row.served_tokens).sum::<u64>(), 2 * 21 * STAGE_COUNT as u64);
    cluster.assert_idle();
}

#[test]
fn charge_once_for_retry_at_other_gateway_after_consensus_outage() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    for gateway_index in [0, 1] {
        let request = create_paid_generation("alice", 10, Some(Idempotency::new(&[7; 32], b"body")));
        let request_id = cluster.submit_request(gateway_index, request);
        cluster.wait_for_answer(request_id);
        cluster.is_consensus_stopped = true;
        cluster.send_request(gateway_index, request_id, ServingRequest::Finish { delivered_tokens: 10 });
        cluster.run_for(Duration::from_secs(10));
        assert!(!cluster.responses[&request_id].contains(&ServingResponse::Settled));
        cluster.is_consensus_stopped = false;
        cluster.run_until(|cluster| cluster.responses[&request_id].contains(&ServingResponse::Settled));
    }
    let usage = &cluster.ledger.metering.create_report().members[0];
    assert_eq!((usage.request_count, usage.completion_tokens), (1, 10));
}

#[test]
fn release_lease_of_stopped_or_restarted_gateway() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_ids = [0, 1].map(|index| cluster.submit_request(index, create_paid_generation("alice", 60, None)));
    cluster.run_until(|cluster| request_ids.iter().all(|request_id| !cluster.responses[request_id].is_empty()));
    cluster.stopped_nodes.insert(0);
    cluster.restart_node(1);
    let get_reserved_tokens = |cluster: &Cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens;
    assert!(cluster.run_until(|cluster| get_reserved_tokens(cluster) == 64) < Duration::from_secs(1));
    cluster.run_until(|cluster| get_reserved_tokens(cluster) == 0);
    cluster.stopped_nodes.clear();
    assert!(matches!(cluster.wait_for_last_response(request_ids[0]), ServingResponse::Failed(_)));
    cluster.assert_idle();
    assert_eq!(cluster.ledger.metering.create_report().revenue, 0);
}

#[test]
fn keep_capacity_for_other_members() {
    let mut cluster =
        Cluster::new(ServingConfig { max_request_count: 16, max_queued_requests: 0, ..ServingConfig::default() });
    let answer_counts = ["alice", "bob", "carol", "dave"].map(|member| {
        cluster.add_account(member, None);
        let request_ids: Vec<_> =
            (0..20).map(|_| cluster.submit_request(0, create_paid_generation(member, 2, None))).collect();
        let is_admitted = |request_id: &u64| match cluster.wait_for_last_response(*request_id) {
            ServingResponse::Failed(ServingError::MemberLimit { .. } | ServingError::Overloaded { .. }) => false,
            ServingResponse::Tokens { .. } => true,
            other => panic!("{other:?}"),
        };
        request_ids.into_iter().filter(is_admitted).count()
    });
    assert_eq!(answer_counts, [12, 3, 1, 0]);
}

#[test]
fn refuse_invalid_requests() {
    let mut cluster = Cluster::new(ServingConfig::default());
    for (request, expected_text) in [
        (GenerationRequest { prompt: Vec::new(), ..create_generation(1) }, "prompt_tokens=0"),
        (GenerationRequest { prompt: vec![99], ..create_generation(1) }, "token 99"),
        (create_generation(usize::MAX), "context length"),
        (GenerationRequest { sampling: Sampling { top_p: f32::NAN, ..SAMPLING }, ..create_generation(1) }, "top_p=NaN"),
    ] {
        let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
        let response = cluster.wait_for_last_response(request_id);
        assert!(
            matches!(&response, ServingResponse::Failed(error) if error.to_string().contains(expected_text)),
            "{response:?}"
        );
    }
    let request_id = cluster.submit_request(REPLICA_COUNT, ServingRequest::Generate(create_generation(1)));
    assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(ServingError::NotGateway));
}

#[test]
fn restarted_gateway_routes_a_version_that_it_lacks_to_other_replicas() {
    for config in [ServingConfig::default(), create_unverified_config()] {
        let mut cluster = Cluster::new(config);
        // The lease of gateway 0 keeps two superseded versions pinned, because its results are lost.
        let last_stage = (STAGE_COUNT - 1) * REPLICA_COUNT..STAGE_COUNT * REPLICA_COUNT;
        cluster.broken_links.extend(last_stage.map(|node_index| (node_index, 0)));
        for pin_count in 1..=2 {
            cluster.submit_request(0, ServingRequest::Generate(create_generation(60)));
            cluster.run_until(|cluster| {
                cluster.ledger.serving.list_pins().filter(|pin| pin.0 == Purpose::Generation).count() == pin_count
                    && (0..cluster.nodes.len())
                        .all(|index| cluster.get_status(index).serving.pinned_versions.len() == pin_count)
            });
            cluster.save_version();
        }
        let machine_index = cluster.list_replicas(0)[2];
        cluster.restart_node(2);
        cluster.run_until(|cluster| cluster.is_serving(machine_index));
        let request_id = cluster.submit_request(2, ServingRequest::Generate(create_generation(60)));
        assert_eq!(cluster.verify_answer(request_id).step, 1);
    }
}

#[test]
fn gateway_with_a_full_cache_routes_its_lane_to_another_replica() {
    for config in [ServingConfig::default(), create_unverified_config()] {
        let mut cluster = Cluster::new(config);
        let (machine_index, limits) =
            (cluster.list_replicas(0)[2], MemoryLimits { cache_byte_count: 0, ..MemoryLimits::UNLIMITED });
        cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
        let request_id = cluster.submit_request(2, ServingRequest::Generate(create_generation(60)));
        cluster.verify_answer(request_id);
    }
}

#[test]
fn verified_answers_use_the_cache_memory_of_all_replicas() {
    let mut cluster = Cluster::new(ServingConfig { progress_timeout: Duration::from_secs(5), ..Default::default() });
    let start_long_answer = |cluster: &mut Cluster, gateway_index| {
        let request = GenerationRequest { max_draft_tokens: Some(0), ..create_generation(250) };
        let request_id = cluster.submit_request(gateway_index, ServingRequest::Generate(request));
        cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
        cluster.responses[&request_id][0].clone()
    };
    assert!(matches!(start_long_answer(&mut cluster, 0), ServingResponse::Tokens { .. }));
    // Each of the three replicas of stage 1 has memory for two lanes, and three answers have six.
    let cache_byte_count = 2 * cluster.get_status(cluster.find_busy_nodes(1)[0]).serving.cache_bytes;
    for machine_index in cluster.list_replicas(1) {
        let limits = MemoryLimits { cache_byte_count, ..MemoryLimits::UNLIMITED };
        cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
    }
    assert!(matches!(start_long_answer(&mut cluster, 2), ServingResponse::Tokens { .. }));
    let response = start_long_answer(&mut cluster, 1);
    assert!(matches!(response, ServingResponse::Tokens { .. }), "{response:?}");
}
