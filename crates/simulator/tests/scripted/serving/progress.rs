//! Requests that wait for the prompt window, a rebuild, a broken last hop or a lost version.

use super::*;

/// Longer than two traversals, and shorter than the time that 512 prompts need to pass the prompt window.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(900);

fn create_long_prompt(max_token_count: usize) -> GenerationRequest {
    GenerationRequest { prompt: vec![1; 200], max_draft_tokens: Some(0), ..create_generation(max_token_count) }
}

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(ServingConfig { progress_timeout: PROGRESS_TIMEOUT, ..ServingConfig::default() });
    // It opens the connections.
    let request_id = cluster.start_answer(0);
    cluster.finish_request(0, request_id, 0);
    cluster
}

#[test]
fn suspend_timeout_of_queued_prompts() {
    let mut cluster = create_cluster();
    let (start_time, request_ids) = (cluster.elapsed, cluster.submit_choices(0, vec![create_long_prompt(1); 512]));
    let last_id = request_ids[request_ids.len() - 1];
    request_ids.into_iter().for_each(|request_id| drop(cluster.wait_for_answer(request_id)));
    assert!(cluster.elapsed - start_time > PROGRESS_TIMEOUT * 5 / 4, "the prompts did not wait");
    assert!(cluster.progress_counts.contains_key(&last_id), "the HTTP deadline would have ended the last prompt");
}

#[test]
fn count_wait_for_pin_toward_progress_timeout() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let (request_id, timeout) = (cluster.start_answer(0), ServingConfig::default().progress_timeout);
    cluster.finish_request(0, request_id, 0);
    cluster.is_consensus_stopped = true;
    let request_id = cluster.submit_request(0, ServingRequest::Generate(create_long_prompt(1)));
    cluster.run_for(timeout * 2 / 3);
    assert_eq!(cluster.responses[&request_id], []);
    cluster.is_consensus_stopped = false;
    cluster.stopped_nodes.extend(REPLICA_COUNT..2 * REPLICA_COUNT);
    cluster.run_for(timeout / 3 + Duration::from_secs(1));
    assert!(matches!(
        cluster.responses[&request_id][..],
        [ServingResponse::Failed(ServingError::ProgressTimeout { .. })]
    ));
    assert!(!cluster.progress_counts.contains_key(&request_id));
}

#[test]
fn end_queued_prompts_if_pipeline_is_stopped() {
    let mut cluster = create_cluster();
    cluster.stopped_nodes.extend(REPLICA_COUNT..2 * REPLICA_COUNT);
    let request_ids = cluster.submit_choices(0, vec![create_long_prompt(1); 128]);
    cluster.run_for(2 * PROGRESS_TIMEOUT);
    for responses in request_ids.iter().map(|request_id| &cluster.responses[request_id]) {
        assert!(matches!(responses[..], [ServingResponse::Failed(ServingError::ProgressTimeout { .. })]));
    }
}

#[test]
fn continue_answers_whose_rebuild_exceeds_progress_timeout() {
    let mut cluster = create_cluster();
    let mut request_ids = Vec::new();
    // These batches fit the prompt window, which therefore keeps its initial size.
    for _ in 0..24 {
        request_ids.extend(cluster.submit_choices(0, vec![create_long_prompt(50); 16]));
        cluster.run_until(|cluster| !cluster.responses[request_ids.last().unwrap()].is_empty());
    }
    cluster.alter_message = Box::new(|message| {
        if let ServingMessage::Batch(batch) = message {
            batch.chunks.iter_mut().filter(|chunk| chunk.token_count == 1).for_each(|chunk| chunk.index += 1);
        }
    });
    cluster.run_until(|cluster| cluster.get_status(0).serving.failover_count >= request_ids.len() as u64);
    cluster.alter_message = Box::new(|_| {});
    let count_tokens = |cluster: &Cluster| Vec::from_iter(request_ids.iter().map(|id| cluster.responses[id].len()));
    let previous_counts = count_tokens(&cluster);
    let duration =
        cluster.run_until(|cluster| count_tokens(cluster).iter().zip(&previous_counts).all(|(new, old)| new > old));
    for response in request_ids.iter().map(|request_id| cluster.responses[request_id].last()) {
        assert!(matches!(response, Some(ServingResponse::Tokens { .. })), "{response:?}");
    }
    assert!(duration > PROGRESS_TIMEOUT, "the rebuild took only {duration:?}");
}

#[test]
fn send_prompts_of_equally_served_accounts_in_order_of_arrival() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let members = Vec::from_iter((0..96).map(|index| format!("member {index}")));
    members.iter().for_each(|member| cluster.add_account(member, None));
    let request_ids = Vec::from_iter(members.iter().map(|member| {
        let request = GenerationRequest { prompt: vec![1; 128], ..create_paid_choice(member, 1, None) };
        cluster.run_round(Duration::from_micros(1));
        cluster.submit_request(0, ServingRequest::Generate(request))
    }));
    while request_ids.iter().any(|request_id| cluster.responses[request_id].is_empty()) {
        cluster.run_for(Duration::from_millis(50));
        assert!(request_ids.is_sorted_by_key(|request_id| cluster.responses[request_id].is_empty()));
    }
}

#[test]
fn route_around_last_replica_that_cannot_reach_gateway() {
    for config in [ServingConfig::default(), create_unverified_config()] {
        for node_index in (STAGE_COUNT - 1) * REPLICA_COUNT..STAGE_COUNT * REPLICA_COUNT {
            let mut cluster = Cluster::new(config.clone());
            cluster.broken_links.extend([(node_index, 0), (0, node_index)]);
            let request_id = cluster.start_answer(0);
            cluster.verify_answer(request_id);
        }
    }
}

#[test]
fn release_pins_of_lost_versions_for_new_answer() {
    for restart_count in [2, 3] {
        let mut cluster = Cluster::new(ServingConfig::default());
        let lost_ids = [0, 1].map(|index| (cluster.start_answer(index), cluster.save_version()).0);
        let newest_position = cluster.ledger.get_saved_position().unwrap();
        (REPLICA_COUNT..REPLICA_COUNT + restart_count).for_each(|node_index| cluster.restart_node(node_index));
        let request_id = cluster.submit_request(2, ServingRequest::Generate(create_generation(60)));
        let duration = cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
        assert_eq!(cluster.verify_answer(request_id), newest_position);
        assert!(duration < ServingConfig::default().progress_timeout / 2, "duration={duration:?}");
        for response in lost_ids.map(|request_id| cluster.wait_for_last_response(request_id)) {
            assert!(matches!(response, ServingResponse::Failed(_)), "{response:?}");
        }
    }
}

#[test]
fn route_around_a_broken_last_hop_after_a_pause_of_the_gateway() {
    for node_index in (STAGE_COUNT - 1) * REPLICA_COUNT..STAGE_COUNT * REPLICA_COUNT {
        let mut cluster = Cluster::new(ServingConfig::default());
        let request_id = cluster.start_answer(0);
        cluster.stopped_nodes.insert(0);
        cluster.run_for(Duration::from_secs(1));
        // The pending result arrives before the first tick after the pause.
        cluster.elapsed += Duration::from_secs(20);
        cluster.paused_nodes = (0..cluster.nodes.len()).collect();
        cluster.stopped_nodes.clear();
        cluster.run_until(|cluster| cluster.responses[&request_id].len() > 1);
        cluster.paused_nodes.clear();
        cluster.verify_answer(request_id);

        cluster.broken_links.extend([(node_index, 0), (0, node_index)]);
        let request_id = cluster.start_answer(0);
        cluster.verify_answer(request_id);
    }
}
