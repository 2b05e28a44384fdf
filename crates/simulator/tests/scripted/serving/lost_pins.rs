//! New requests while other answers pin superseded versions, which restarts or a low memory budget may have lost.

use shapeshift_protocol::Input;

use super::publications::create_publishing_cluster;
use super::*;

impl Cluster {
    /// Starts an answer of `model` that outlasts `progress_timeout`, and returns once its first token has arrived.
    fn start_long_answer(&mut self, gateway_index: usize, model: Option<&str>) -> u64 {
        let request =
            GenerationRequest { model: model.map(Into::into), max_draft_tokens: Some(0), ..create_generation(250) };
        let request_id = self.submit_request(gateway_index, ServingRequest::Generate(request));
        self.run_until(|cluster| !cluster.responses[&request_id].is_empty());
        assert!(matches!(self.responses[&request_id][0], ServingResponse::Tokens { .. }));
        request_id
    }

    /// Returns how long gateway 2 takes for one token of `model`.
    fn measure_short_request(&mut self, model: Option<&str>) -> Duration {
        let request = GenerationRequest { model: model.map(Into::into), ..create_generation(1) };
        let (request_id, start_time) = (self.submit_request(2, ServingRequest::Generate(request)), self.elapsed);
        self.wait_for_answer(request_id);
        self.elapsed - start_time
    }
}

#[test]
fn no_lost_pin_delays_a_new_request() {
    for model in [None, Some("first")] {
        for (restart_count, absent_count) in [(0, 0), (2, 0), (3, 0), (3, 1)] {
            for stops_old_gateway in [false, true] {
                let (mut cluster, _) = create_publishing_cluster();
                for gateway_index in [0, 1] {
                    cluster.start_long_answer(gateway_index, model);
                    if model.is_some() { cluster.rotate_boundaries() } else { _ = cluster.save_version() }
                }
                let replicas = 2 * REPLICA_COUNT..3 * REPLICA_COUNT;
                replicas.clone().take(restart_count).for_each(|index| cluster.restart_node(index));
                cluster.stopped_nodes.extend(replicas.take(absent_count));
                cluster.stopped_nodes.extend(stops_old_gateway.then_some(1));
                cluster.run_until(|cluster| cluster.list_replicas(2).iter().all(|index| cluster.is_serving(*index)));
                let durations = [(); 2].map(|()| cluster.measure_short_request(model));
                assert!(
                    durations[0] < Duration::from_secs(15) && durations[1] < Duration::from_secs(3),
                    "model={model:?}, restart_count={restart_count}, absent_count={absent_count}: {durations:?}"
                );
            }
        }
    }
}

#[test]
fn answer_of_a_lost_version_continues_once_a_holder_returns() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let request_ids = [0, 1].map(|index| (cluster.start_answer(index), cluster.save_version()).0);
    cluster.restart_node(REPLICA_COUNT);
    cluster.stopped_nodes.insert(REPLICA_COUNT + 1);
    cluster.run_until(|cluster| cluster.ledger.serving.lost_versions.len() == 2);
    cluster.stopped_nodes.clear();
    let new_id = cluster.start_answer(2);
    assert_eq!([request_ids[0], request_ids[1], new_id].map(|id| cluster.verify_answer(id).step), [0, 1, 2]);
    cluster.run_until(|cluster| cluster.ledger.serving.lost_versions.is_empty());
}

#[test]
fn answers_keep_their_versions_with_the_required_memory() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let pinned_version_count = cluster.ledger.get_config().count_required_serving_versions();
    for machine_index in cluster.list_replicas(1) {
        let limits = MemoryLimits { pinned_version_count, ..MemoryLimits::UNLIMITED };
        cluster.handle_input(machine_index, Input::MemoryLimits(limits));
    }
    let long_id = cluster.start_long_answer(0, None);
    cluster.save_version();
    let short_id = cluster.start_answer(1);
    cluster.save_version();
    cluster.verify_answer(short_id);
    assert_eq!(cluster.wait_for_answer(long_id).1.len(), 250);
}

#[test]
fn answers_of_a_lost_version_leave_their_cache_memory_to_new_requests() {
    let config = ServingConfig { cache_bytes: 1 << 20, max_draft_tokens: 0, ..ServingConfig::default() };
    let mut cluster = Cluster::with_model(config, |model| model.width = 128);
    let submit_answer = |cluster: &mut Cluster, member: &str| {
        cluster.add_account(member, None);
        cluster.submit_request(0, create_paid_generation(member, 250, None))
    };
    let has_tokens = |cluster: &Cluster, request_id: &u64| {
        cluster.responses[request_id].iter().any(|response| matches!(response, ServingResponse::Tokens { .. }))
    };
    // Four answers fill the memory.
    let lost_ids = ["a", "b", "c", "d"].map(|member| submit_answer(&mut cluster, member));
    cluster.run_until(|cluster| lost_ids.iter().all(|request_id| has_tokens(cluster, request_id)));
    cluster.save_version();
    let new_ids = ["e", "f"].map(|member| submit_answer(&mut cluster, member));
    (REPLICA_COUNT..REPLICA_COUNT + 2).for_each(|node_index| cluster.restart_node(node_index));
    let has_failed = |cluster: &Cluster, request_id: &u64| {
        matches!(cluster.responses[request_id].last(), Some(ServingResponse::Failed(_)))
    };
    cluster.run_until(|cluster| new_ids.iter().all(|id| has_tokens(cluster, id) || has_failed(cluster, id)));
    assert!(!new_ids.iter().chain(&lost_ids).any(|request_id| has_failed(&cluster, request_id)));
    cluster.run_until(|cluster| lost_ids.iter().all(|request_id| has_failed(cluster, request_id)));
}

#[test]
fn answer_of_a_lost_version_times_out_while_another_gateway_fills_the_caches() {
    let timeout = Duration::from_secs(10);
    let config =
        ServingConfig { cache_bytes: 1 << 20, max_draft_tokens: 0, progress_timeout: timeout, ..Default::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (1024, 128));
    cluster.add_account("bob", None);
    // Its cache takes nearly all of the 1,024 tokens that a replica holds.
    let request = GenerationRequest { prompt: vec![1; 770], ..create_generation(250) };
    let long_id = cluster.submit_request(0, ServingRequest::Generate(request));
    let has_tokens = |response: &ServingResponse| matches!(response, ServingResponse::Tokens { .. });
    cluster.run_until(|cluster| cluster.responses[&long_id].iter().any(has_tokens));
    cluster.save_version();
    ((STAGE_COUNT - 1) * REPLICA_COUNT..).take(2).for_each(|node_index| cluster.restart_node(node_index));
    let submit_short_request = |cluster: &mut Cluster, count| {
        let request = GenerationRequest { prompt: vec![1; 60], ..create_paid_choice("bob", count, None) };
        cluster.submit_request(1, ServingRequest::Generate(request))
    };
    let mut short_ids = [20, 27, 34, 41].map(|count| (submit_short_request(&mut cluster, count), count));
    let deadline = cluster.elapsed + 3 * timeout;
    while !matches!(cluster.responses[&long_id].last(), Some(ServingResponse::Failed(_))) {
        assert!(cluster.elapsed < deadline, "the lost answer has not timed out");
        cluster.run_for(Duration::from_millis(100));
        for (request_id, count) in &mut short_ids {
            if matches!(cluster.responses[request_id].last(), Some(ServingResponse::Tokens { is_final: true, .. })) {
                cluster.send_request(1, *request_id, ServingRequest::Finish { delivered_tokens: *count });
                *request_id = submit_short_request(&mut cluster, *count);
            }
        }
    }
    let response = cluster.wait_for_last_response(long_id);
    assert!(matches!(response, ServingResponse::Failed(ServingError::ProgressTimeout { .. })), "{response:?}");
}
