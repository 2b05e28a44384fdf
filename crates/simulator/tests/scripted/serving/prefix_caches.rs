//! Answers that continue the key-value caches of earlier ones.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shapeshift_protocol::ledger::admission::FounderAction;

use super::*;

const ANSWER_LENGTH: usize = 12;

struct Turn {
    position: Position,
    /// The prompt and the answer.
    tokens: Vec<u32>,
    cached_count: usize,
}

fn create_prompt(seed: u64, length: usize) -> Vec<u32> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..length).map(|_| rng.random_range(0..VOCABULARY_SIZE as u32)).collect()
}

fn create_turn(member: &str, prompt: &[u32]) -> GenerationRequest {
    let request = create_paid_choice(member, ANSWER_LENGTH, None);
    GenerationRequest { prompt: prompt.to_vec(), uses_prefix_cache: true, ..request }
}

fn create_cluster(config: ServingConfig) -> Cluster {
    let mut cluster = Cluster::new(config);
    ["alice", "bob"].into_iter().for_each(|member| cluster.add_account(member, None));
    cluster
}

impl Cluster {
    fn get_charged_amount(&self, member: &str) -> u64 {
        self.ledger.metering.find_account(&KeyHash::from_api_key(member)).unwrap().charged_amount
    }

    /// Checks the tokens against plain decoding, and the charge against the reported cached tokens.
    fn finish_turn(&mut self, member: &str, prompt: &[u32], request_id: u64) -> Turn {
        let (position, answer) = self.wait_for_answer(request_id);
        self.assert_answer(position, prompt, SAMPLING, &answer);
        let Some(ServingResponse::Tokens { details, .. }) = self.responses[&request_id].last() else { panic!() };
        let (cached_count, previous_amount) = (details.cached_token_count, self.get_charged_amount(member));
        assert_eq!(self.finish_request(0, request_id, answer.len()), ServingResponse::Settled);
        let expected_amount = prompt.len() - cached_count + cached_count.div_ceil(10) + 4 * ANSWER_LENGTH;
        assert_eq!(self.get_charged_amount(member) - previous_amount, expected_amount as u64);
        Turn {
            position,
            tokens: prompt.iter().copied().chain(answer.iter().map(|it| it.token)).collect(),
            cached_count,
        }
    }

    fn run_turn(&mut self, member: &str, prompt: &[u32]) -> Turn {
        let request_id = self.submit_request(0, ServingRequest::Generate(create_turn(member, prompt)));
        self.finish_turn(member, prompt, request_id)
    }

    fn count_prefix_caches(&self) -> usize {
        self.get_status(0).serving.prefix_cache_count
    }
}

#[test]
fn compute_only_new_tokens_in_the_epoch_of_the_cache() {
    for config in [ServingConfig::default(), create_unverified_config()] {
        let mut cluster = create_cluster(config);
        cluster.rotate_boundaries();
        let first = cluster.run_turn("alice", &create_prompt(0, 160));
        (0..3).for_each(|_| cluster.rotate_boundaries());
        cluster.delivered_messages.clear();
        let prompt = [&first.tokens[..], &[1, 2, 3]].concat();
        let second = cluster.run_turn("alice", &prompt);
        assert_eq!((first.cached_count, second.cached_count, second.position), (0, 171, first.position));
        let chunks = cluster.delivered_messages.iter().flat_map(|(_, message)| match message {
            ServingMessage::Batch(batch) => &batch.chunks[..],
            _ => &[],
        });
        assert_eq!(chunks.map(|chunk| chunk.token_count).max(), Some(4));
        let other = cluster.run_turn("bob", &prompt);
        assert_eq!((other.cached_count, other.position), (0, cluster.ledger.get_saved_position().unwrap()));
    }
}

#[test]
fn discount_only_tokens_that_an_earlier_answer_has_paid_for() {
    let mut cluster = create_cluster(ServingConfig::default());
    let compute_answer = |cluster: &mut Cluster, prompt: &[u32]| {
        let request_id = cluster.submit_request(0, ServingRequest::Generate(create_turn("alice", prompt)));
        let answer = cluster.wait_for_answer(request_id).1.into_iter().map(|it| it.token);
        (request_id, Vec::from_iter(prompt.iter().copied().chain(answer)))
    };
    let prompt = create_prompt(0, 160);
    let (cancelled_id, _) = compute_answer(&mut cluster, &prompt);
    cluster.finish_request(0, cancelled_id, 0);
    assert_eq!(cluster.count_prefix_caches(), 0);

    let (unfinished_id, _) = compute_answer(&mut cluster, &prompt);
    assert_eq!(cluster.run_turn("alice", &prompt).cached_count, 0);
    cluster.finish_request(0, unfinished_id, 0);

    // A cancelled hit keeps the prefix of the paid answer.
    let longer_prompt = [&prompt[..], &create_prompt(1, 30)].concat();
    let (cancelled_id, _) = compute_answer(&mut cluster, &longer_prompt);
    cluster.finish_request(0, cancelled_id, 0);
    assert!((160..=160 + ANSWER_LENGTH).contains(&cluster.run_turn("alice", &longer_prompt).cached_count));

    let (partial_id, tokens) = compute_answer(&mut cluster, &create_prompt(2, 160));
    cluster.finish_request(0, partial_id, 3);
    assert_eq!(cluster.run_turn("alice", &tokens).cached_count, 163);
}

#[test]
fn rewind_caches_with_shifts_after_a_stop_and_with_penalties() {
    let mut cluster = Cluster::with_model(ServingConfig::default(), |model| {
        (model.key_shift, model.token_shift_count, model.width) = (true, 2, 16);
        model.boundary_width = Some(4);
    });
    cluster.add_account("alice", None);
    let options = AnswerOptions { frequency_penalty: 0.5, ..AnswerOptions::default() };
    let request = GenerationRequest { options, ..create_turn("alice", &create_prompt(0, 200)) };
    let stopped_id = cluster.submit_request(0, ServingRequest::Generate(request.clone()));
    cluster.run_until(|cluster| !cluster.responses[&stopped_id].is_empty());
    cluster.finish_request(0, stopped_id, 1);
    let [hit, miss] = [true, false].map(|uses_prefix_cache| {
        let request = GenerationRequest { uses_prefix_cache, ..request.clone() };
        let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
        let answer = cluster.wait_for_answer(request_id);
        cluster.finish_request(0, request_id, ANSWER_LENGTH);
        answer
    });
    assert_eq!(hit, miss);
    assert_eq!(cluster.ledger.metering.find_account(&KeyHash::from_api_key("alice")).unwrap().cached_tokens, 192);
    let prompt = [&request.prompt[..150], &[(request.prompt[150] + 1) % 6; 9]].concat();
    assert_eq!(cluster.run_turn("alice", &prompt).cached_count, 144);
}

#[test]
fn release_caches_and_pins_after_their_duration_despite_hits() {
    let prefix_cache_duration = Duration::from_secs(12);
    let mut cluster = create_cluster(ServingConfig { prefix_cache_duration, ..ServingConfig::default() });
    let (prompt, start_time) = (create_prompt(0, 160), cluster.elapsed);
    let position = cluster.run_turn("alice", &prompt).position;
    cluster.rotate_boundaries();
    while cluster.run_turn("alice", &prompt).position == position {
        assert!(cluster.elapsed - start_time < prefix_cache_duration + Duration::from_secs(5));
    }
    assert!(cluster.elapsed - start_time > prefix_cache_duration);
    cluster.run_for(prefix_cache_duration);
    cluster.assert_idle();
}

#[test]
fn keep_new_answers_on_the_served_version_and_drop_caches_of_other_steps() {
    let mut cluster = create_cluster(ServingConfig::default());
    cluster.rotate_boundaries();
    for seed in 0..4 {
        assert_eq!(
            Some(cluster.run_turn("alice", &create_prompt(seed, 160)).position),
            cluster.ledger.get_served_position()
        );
        cluster.rotate_boundaries();
    }
    assert_eq!(cluster.count_prefix_caches(), 4);
    let position = cluster.save_version();
    let turn = cluster.run_turn("alice", &create_prompt(0, 160));
    assert_eq!((turn.position, turn.cached_count), (position, 0));
    cluster.execute_action(0, FounderAction::RollBack { step: 0, skipped_step_count: 0 });
    cluster.run_until(|cluster| cluster.count_prefix_caches() == 0);
}

#[test]
fn answer_a_retry_at_another_gateway_from_the_version_of_a_hit_in_progress() {
    let (mut cluster, prompt) = (create_cluster(ServingConfig::default()), create_prompt(0, 160));
    let cached_position = cluster.run_turn("alice", &prompt).position;
    let create_attempt = || {
        let payer = create_paid_choice("alice", 1, Some(Idempotency::new(&[7; 32], b"body"))).payer;
        let request = create_turn("alice", &prompt);
        ServingRequest::Generate(GenerationRequest { payer, max_token_count: 60, max_draft_tokens: Some(0), ..request })
    };
    let attempt_id = cluster.submit_request(0, create_attempt());
    cluster.run_until(|cluster| !cluster.responses[&attempt_id].is_empty());
    cluster.save_version();
    let retry_id = cluster.submit_request(1, create_attempt());
    let answer = cluster.wait_for_answer(attempt_id);
    assert_eq!(answer.0, cached_position);
    assert_eq!(cluster.wait_for_answer(retry_id), answer);
    let previous_amount = cluster.get_charged_amount("alice");
    assert_eq!(cluster.finish_request(0, attempt_id, 60), ServingResponse::Settled);
    let charged_amount = cluster.get_charged_amount("alice");
    assert_eq!(cluster.finish_request(1, retry_id, 60), ServingResponse::Settled);
    assert!(previous_amount < charged_amount && charged_amount == cluster.get_charged_amount("alice"));
}

#[test]
fn evict_idle_caches_for_new_answers() {
    let mut cluster = create_cluster(ServingConfig::default());
    cluster.run_turn("alice", &create_prompt(0, 160));
    let cache_byte_count = cluster.get_status(cluster.find_busy_nodes(1)[0]).serving.cache_bytes;
    for machine_index in cluster.list_replicas(1) {
        let limits = MemoryLimits { cache_byte_count, ..MemoryLimits::UNLIMITED };
        cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
    }
    cluster.run_turn("bob", &create_prompt(1, 160));
    assert_eq!((cluster.count_prefix_caches(), cluster.get_status(0).serving.failover_count), (1, 0));
    assert_eq!(cluster.run_turn("bob", &create_prompt(1, 160)).cached_count, 159);
    assert_eq!(cluster.run_turn("alice", &create_prompt(0, 160)).cached_count, 0);
}

#[test]
fn detect_a_replica_that_turns_wrong_between_two_turns() {
    let mut cluster = create_cluster(ServingConfig::default());
    let first = cluster.run_turn("alice", &create_prompt(0, 160));
    cluster.run_for(Duration::from_secs(1));
    cluster.scale_outputs(cluster.find_busy_nodes(1)[0], 1.5);
    assert_eq!(cluster.run_turn("alice", &first.tokens).cached_count, 0);
}

#[test]
fn finish_a_hit_beside_two_later_answers_with_the_required_memory() {
    let mut cluster = create_cluster(ServingConfig::default());
    // Here the served version is always the saved one, and does not use its part of the limit.
    let pinned_version_count = cluster.ledger.get_config().count_required_serving_versions() - 1;
    for machine_index in cluster.list_replicas(1) {
        let limits = MemoryLimits { pinned_version_count, ..MemoryLimits::UNLIMITED };
        cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
    }
    let first = cluster.run_turn("alice", &create_prompt(0, 160));
    let request =
        GenerationRequest { max_token_count: 60, max_draft_tokens: Some(0), ..create_turn("alice", &first.tokens) };
    let hit_id = cluster.submit_request(0, ServingRequest::Generate(request));
    cluster.run_until(|cluster| !cluster.responses[&hit_id].is_empty());
    let later_ids = [1, 2].map(|gateway_index| (cluster.save_version(), cluster.start_answer(gateway_index)).1);
    cluster.save_version();
    assert_eq!(cluster.wait_for_answer(hit_id).0, first.position);
    assert_eq!(later_ids.map(|request_id| cluster.verify_answer(request_id).step), [1, 2]);
}

#[test]
fn finish_a_turn_after_a_restart_and_a_pause_in_one_stage() {
    let mut cluster = create_cluster(ServingConfig::default());
    cluster.rotate_boundaries();
    let first = cluster.run_turn("alice", &create_prompt(0, 160));
    cluster.rotate_boundaries();
    let busy_nodes = cluster.find_busy_nodes(1);
    cluster.restart_node((REPLICA_COUNT..2 * REPLICA_COUNT).find(|index| !busy_nodes.contains(index)).unwrap());
    cluster.run_until(|cluster| cluster.list_replicas(1).iter().all(|index| cluster.is_serving(*index)));
    let request = GenerationRequest { max_draft_tokens: Some(0), ..create_turn("alice", &first.tokens) };
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    cluster.stopped_nodes.insert(busy_nodes[0]);
    cluster.finish_turn("alice", &first.tokens, request_id);
}

#[test]
fn answer_and_charge_correctly_under_random_faults() {
    let (mut cluster, mut rng) = (create_cluster(ServingConfig::default()), StdRng::seed_from_u64(0));
    cluster.rotate_boundaries();
    let (mut conversations, mut hit_count) = ([0, 1, 2].map(|seed| create_prompt(seed, 140)), 0);
    for _ in 0..24 {
        let (index, member) = (rng.random_range(0..3), ["alice", "bob"][usize::from(rng.random_bool(0.2))]);
        let length = conversations[index].len().min(200) - rng.random_range(0..10);
        let prompt = [&conversations[index][..length], &create_prompt(rng.random(), 5)].concat();
        let request_id = cluster.submit_request(0, ServingRequest::Generate(create_turn(member, &prompt)));
        cluster.run_for(Duration::from_millis(rng.random_range(0..600)));
        let node_index = rng.random_range(REPLICA_COUNT..STAGE_COUNT * REPLICA_COUNT);
        match rng.random_range(0..8) {
            0 => cluster.restart_node(node_index),
            1 => _ = cluster.stopped_nodes.insert(node_index),
            2 => cluster.rotate_boundaries(),
            _ => {}
        }
        let turn = cluster.finish_turn(member, &prompt, request_id);
        (conversations[index], hit_count) = (turn.tokens, hit_count + usize::from(turn.cached_count > 0));
        cluster.stopped_nodes.clear();
    }
    assert!(hit_count >= 5, "hit_count={hit_count}");
}
