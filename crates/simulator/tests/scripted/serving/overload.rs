//! More paid load than the links, the disks or the draft model can carry.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use shapeshift_model::{ModelConfig, Seed, StageState, StageWeights};
use shapeshift_protocol::Input;
use shapeshift_protocol::ledger::admission::FounderAction;

use super::*;

/// Returns a cluster whose uplinks carry 1 Mbit/s of inference, which is 120 rows a second.
fn create_cluster_with_slow_links() -> Cluster {
    let mut cluster = Cluster::with_model(ServingConfig::default(), |model| model.width = 256);
    cluster.uplink_bytes_per_second = Some(125_000);
    cluster.add_account("alice", None);
    cluster.add_account("bob", None);
    cluster
}

#[test]
fn burst_on_slow_links_is_answered_without_a_failover_and_delays_no_other_account() {
    let mut cluster = create_cluster_with_slow_links();
    let create_request = |member| create_paid_generation(member, 24, None);
    let request_ids = Vec::from_iter((0..500).map(|_| cluster.submit_request(0, create_request("alice"))));
    cluster.run_for(Duration::from_secs(10));
    let (start_time, other_id) = (cluster.elapsed, cluster.submit_request(0, create_request("bob")));
    cluster.wait_for_answer(other_id);
    let other_duration = cluster.elapsed - start_time;
    let max_held_bytes = Cell::new(0);
    cluster.run_until(|cluster| {
        max_held_bytes.set(max_held_bytes.get().max(cluster.count_held_bytes()));
        cluster.get_status(0).serving.pinned_versions.is_empty()
    });
    // Two lanes, each with a window of prompts and one of decoding steps.
    assert!(max_held_bytes.get() < 1 << 20, "max_held_bytes={}", max_held_bytes.get());
    for request_id in request_ids {
        let (position, answer) = cluster.wait_for_answer(request_id);
        if request_id % 100 == 0 {
            cluster.assert_answer(position, &PROMPT, SAMPLING, &answer);
        }
    }
    assert_eq!(cluster.get_status(0).serving.failover_count, 0);
    assert!(other_duration < (cluster.elapsed - start_time) / 2, "other_duration={other_duration:?}");
}

/// Sends `request_count` requests in each of `round_count` quarters of a second. The links carry about 4 a second.
fn assert_overload_leaves_a_short_backlog(round_count: usize, request_count: usize) {
    let mut cluster = create_cluster_with_slow_links();
    let mut request_ids = Vec::new();
    for _ in 0..round_count {
        let request = GenerationRequest { prompt: vec![1; 28], ..create_paid_choice("alice", 1, None) };
        request_ids
            .extend((0..request_count).map(|_| cluster.submit_request(0, ServingRequest::Generate(request.clone()))));
        cluster.run_for(Duration::from_millis(250));
    }
    let other_id = cluster.submit_request(0, create_paid_generation("bob", 1, None));
    let duration = cluster.run_until(|cluster| request_ids.iter().all(|id| !cluster.responses[id].is_empty()));
    assert!(duration < Duration::from_secs(30), "duration={duration:?}");
    for response in request_ids.iter().map(|request_id| &cluster.responses[request_id][0]) {
        let is_refusal = matches!(response, ServingResponse::Failed(ServingError::MemberBacklog { .. }));
        assert!(is_refusal || matches!(response, ServingResponse::Tokens { .. }), "{response:?}");
    }
    cluster.wait_for_answer(other_id);
    let request_id = cluster.submit_request(0, create_paid_generation("alice", 1, None));
    cluster.wait_for_answer(request_id);
}

#[test]
fn persistent_overload_is_refused_and_leaves_a_short_backlog() {
    assert_overload_leaves_a_short_backlog(840, 2);
}

#[test]
fn heavy_overload_also_drops_its_first_backlog() {
    assert_overload_leaves_a_short_backlog(440, 4);
}

#[test]
fn few_concurrent_requests_with_many_choices_are_never_refused() {
    let mut cluster = create_cluster_with_slow_links();
    let choice = GenerationRequest { prompt: vec![1; 28], ..create_paid_choice("alice", 1, None) };
    let mut requests = VecDeque::from_iter((0..3).map(|_| cluster.submit_choices(0, vec![choice.clone(); 40])));
    let end_time = cluster.elapsed + Duration::from_secs(150);
    while cluster.elapsed < end_time {
        for request_id in requests.pop_front().unwrap() {
            cluster.wait_for_answer(request_id);
        }
        requests.push_back(cluster.submit_choices(0, vec![choice.clone(); 40]));
    }
}

fn count_responses(cluster: &Cluster, request_ids: &[u64]) -> Vec<usize> {
    Vec::from_iter(request_ids.iter().map(|id| cluster.responses[id].len()))
}

/// Starts 400 answers to `prompt` on fast links, which then become slow. Returns their IDs.
fn start_answers_before_a_slowdown(prompt: Vec<u32>) -> (Cluster, Vec<u64>) {
    let mut cluster = create_cluster_with_slow_links();
    // More answers start on fast links than the window later carries.
    let slow_uplink = cluster.uplink_bytes_per_second.take();
    let request = GenerationRequest { prompt, max_draft_tokens: Some(0), ..create_paid_choice("alice", 200, None) };
    let request_ids =
        Vec::from_iter((0..400).map(|_| cluster.submit_request(0, ServingRequest::Generate(request.clone()))));
    cluster.run_until(|cluster| count_responses(cluster, &request_ids).iter().all(|count| *count > 0));
    cluster.uplink_bytes_per_second = slow_uplink;
    (cluster, request_ids)
}

/// The slow links can carry a token of each answer every 5 s.
#[test]
#[should_panic(expected = "known issue: answers time out after their links have slowed down")]
fn known_issue_answers_continue_after_an_abrupt_slowdown_of_the_links() {
    let (mut cluster, request_ids) = start_answers_before_a_slowdown(vec![1; 12]);
    cluster.run_for(Duration::from_secs(60));
    let has_timed_out = |request_id: &&u64| {
        matches!(
            cluster.responses[request_id].last(),
            Some(ServingResponse::Failed(ServingError::ProgressTimeout { .. }))
        )
    };
    let timeout_count = request_ids.iter().filter(has_timed_out).count();
    assert_eq!(timeout_count, 0, "known issue: answers time out after their links have slowed down");
}

#[test]
#[should_panic(expected = "known issue: answers wait silently to rebuild their caches")]
fn known_issue_interrupted_answers_continue_within_the_progress_timeout() {
    let (mut cluster, request_ids) = start_answers_before_a_slowdown(PROMPT.to_vec());
    // Longer answers have more to rebuild.
    cluster.run_for(Duration::from_secs(40));
    cluster.restart_node(cluster.find_busy_nodes(1)[0]);
    let timeout = cluster.ledger.get_config().serving.progress_timeout;
    // One result may have been on its way.
    cluster.run_for(Duration::from_secs(3));
    let earlier_counts = count_responses(&cluster, &request_ids);
    cluster.run_for(timeout);
    let is_silent = |(request_id, earlier_count): &(&u64, usize)| {
        let responses = &cluster.responses[request_id];
        responses.len() == *earlier_count
            && matches!(responses.last(), Some(ServingResponse::Tokens { is_final: false, .. }))
    };
    let silent_count = request_ids.iter().zip(earlier_counts).filter(is_silent).count();
    assert_eq!(silent_count, 0, "known issue: answers wait silently to rebuild their caches");
}

#[test]
fn interrupted_answers_continue_beside_those_that_fill_the_window() {
    let (mut cluster, request_ids) = start_answers_before_a_slowdown(PROMPT.to_vec());
    cluster.run_for(Duration::from_secs(3));
    cluster.restart_node(cluster.find_busy_nodes(1)[0]);
    cluster.run_for(Duration::from_secs(3));
    let earlier_counts = count_responses(&cluster, &request_ids);
    cluster.run_for(Duration::from_secs(60));
    let counts = Vec::from_iter(earlier_counts.into_iter().zip(count_responses(&cluster, &request_ids)));
    // One result may have been on its way.
    assert!(counts.iter().all(|(earlier, later)| *later > earlier + 1), "{counts:?}");
}

#[test]
fn rerouted_stream_makes_no_honest_replica_a_suspect() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let max_penalty = Rc::new(Cell::new(0));
    let observed_penalty = max_penalty.clone();
    cluster.alter_message = Box::new(move |message| {
        if let ServingMessage::Batch(batch) = message {
            let penalties = batch.chunks.iter().flat_map(|chunk| &chunk.suspects).map(|(_, penalty)| *penalty);
            observed_penalty.set(penalties.fold(observed_penalty.get(), u32::max));
        }
    });
    // This replica forwards its chunks, but its receipts are lost.
    cluster.broken_links.extend((REPLICA_COUNT..2 * REPLICA_COUNT).map(|index| (2 * REPLICA_COUNT + 1, index)));
    let request_id = cluster.start_answer(0);
    cluster.verify_answer(request_id);
    assert!(cluster.delivered_messages.iter().any(|(_, message)| matches!(message, ServingMessage::Rerouted { .. })));
    assert!(max_penalty.get() <= 1, "max_penalty={}", max_penalty.get());
}

/// Returns a draft model, and a cluster whose gateway 2 has slow jobs and computes no lane itself.
fn create_cluster_with_slow_draft_jobs() -> (Cluster, Arc<StageWeights>) {
    let mut cluster = Cluster::new(ServingConfig::default());
    let config = ModelConfig { stage_count: 1, ..cluster.ledger.get_config().model.clone() };
    let weights = Arc::new(StageState::initialize(&config, 0, &Seed::from_bytes([1; 32])).get_weights().clone());
    let gateway = cluster.list_replicas(0)[2];
    cluster.handle_input(gateway, Input::MemoryLimits(MemoryLimits { cache_byte_count: 0, ..MemoryLimits::UNLIMITED }));
    cluster.set_job_duration(gateway, Duration::from_secs(60));
    (cluster, weights)
}

/// Finishes 12 requests for one token in sequence.
fn assert_finished_requests_leave_no_backlog(has_draft_model: bool) {
    let (mut cluster, weights) = create_cluster_with_slow_draft_jobs();
    let gateway = cluster.list_replicas(0)[2];
    for _ in 0..12 {
        let request =
            GenerationRequest { draft_model: has_draft_model.then(|| weights.clone()), ..create_generation(1) };
        let request_id = cluster.submit_request(2, ServingRequest::Generate(request));
        cluster.wait_for_answer(request_id);
        assert_eq!(cluster.finish_request(2, request_id, 1), ServingResponse::Settled);
    }
    // A gateway uses its draft model for at most four answers at once.
    assert!(cluster.count_queued_jobs(gateway) <= 4, "a finished request leaves its draft job queued");
}

#[test]
fn finished_requests_leave_no_backlog_without_a_draft_model() {
    assert_finished_requests_leave_no_backlog(false);
}

#[test]
fn finished_requests_leave_no_backlog_of_draft_jobs() {
    assert_finished_requests_leave_no_backlog(true);
}

#[test]
fn stopped_requests_cancel_their_draft_jobs() {
    let (mut cluster, weights) = create_cluster_with_slow_draft_jobs();
    let create_request =
        || ServingRequest::Generate(GenerationRequest { draft_model: Some(weights.clone()), ..create_generation(10) });
    for _ in 0..12 {
        let request_id = cluster.submit_request(2, create_request());
        cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
        assert_eq!(cluster.finish_request(2, request_id, 1), ServingResponse::Settled);
    }
    // The first job is running, and takes at most 90 s.
    cluster.run_for(Duration::from_secs(90));
    assert_eq!(cluster.count_queued_jobs(cluster.list_replicas(0)[2]), 0);
}

/// Delivers 200 answers, one in each `interval`, while nothing commits and a write takes up to 400 ms. Then trains.
fn assert_save_follows_delayed_charges(interval: Duration) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_ids = cluster.submit_choices(1, vec![create_paid_choice("alice", 1, None); 200]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_write_duration(index, Duration::from_millis(400)));
    // The gateway's repetitions are lost, so each copy becomes overdue by itself, as it does at a lagging recipient.
    let mut sent_ids = BTreeMap::new();
    cluster.alter_message = Box::new(move |message| {
        if let ServingMessage::Charges(charges) = message {
            let request_ids = Vec::from_iter(charges.settlements.iter().map(|charge| charge.request_id));
            if *sent_ids.entry(request_ids[0]).or_insert(request_ids.len()) != request_ids.len() {
                charges.settlements.clear();
            }
        }
    });
    cluster.is_consensus_stopped = true;
    let end_time = cluster.elapsed + Duration::from_secs(12);
    for request_id in request_ids {
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 1 });
        cluster.run_for(interval);
    }
    cluster.run_until(|cluster| cluster.elapsed >= end_time);
    cluster.is_consensus_stopped = false;
    cluster.execute_action(0, FounderAction::Extend { total_steps: 1 });
    cluster.run_until(|cluster| cluster.ledger.get_saved_step() == 1);
    let delay = cluster.elapsed - end_time;
    assert!(delay < Duration::from_secs(15), "copies of charges fill the disk queue: delay={delay:?}");
}

#[test]
fn simultaneous_delayed_charges_do_not_delay_a_save() {
    assert_save_follows_delayed_charges(Duration::ZERO);
}

#[test]
fn successive_delayed_charges_do_not_delay_a_save() {
    assert_save_follows_delayed_charges(Duration::from_millis(50));
}
