//! Replicas that run modified code to make requests fail. Their receipts and heartbeats stay correct.

use shapeshift_protocol::Input;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::message::Message;

use super::*;

type Modification = fn(&mut ServingMessage);

fn drop_chunks<const FIRST_INDEX: u32>(message: &mut ServingMessage) {
    match message {
        ServingMessage::Batch(batch) => batch.chunks.retain(|chunk| (..FIRST_INDEX).contains(&chunk.index)),
        ServingMessage::Results { results, .. } => results.retain(|result| (..FIRST_INDEX).contains(&result.index)),
        _ => {}
    }
}

fn alter_first_attestation(message: &mut ServingMessage) {
    let attestations = match message {
        ServingMessage::Batch(batch) => Vec::from_iter(batch.chunks.iter_mut().map(|it| &mut it.attestations)),
        ServingMessage::Results { results, .. } => results.iter_mut().map(|it| &mut it.attestations).collect(),
        _ => return,
    };
    attestations.into_iter().for_each(|bytes| *bytes = [&[!bytes[0]], &bytes[1..]].concat().into());
}

fn alter_route(message: &mut ServingMessage) {
    let routes = match message {
        ServingMessage::Batch(batch) => Vec::from_iter(batch.chunks.iter_mut().map(|it| &mut it.route)),
        ServingMessage::Results { results, .. } => results.iter_mut().map(|it| &mut it.route).collect(),
        _ => return,
    };
    routes.into_iter().flatten().for_each(|member_id| *member_id = MemberId(1000));
}

fn disable_later_attestations(message: &mut ServingMessage) {
    if let ServingMessage::Batch(batch) = message {
        batch.chunks.iter_mut().for_each(|chunk| chunk.lane_count = 0);
    }
}

fn remove_all_attestations(message: &mut ServingMessage) {
    if let ServingMessage::Batch(batch) = message {
        batch.chunks.iter_mut().for_each(|chunk| (chunk.lane_count, chunk.attestations) = Default::default());
    }
}

/// Asserts that three concurrent answers are correct, and that no honest replica is accused of a wrong result.
fn assert_answers_despite(modification: Modification, node_indices: &[usize]) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.modified_nodes.extend(node_indices.iter().map(|node_index| (*node_index, modification)));
    let request_ids = [(); 3].map(|()| cluster.submit_request(0, ServingRequest::Generate(create_generation(60))));
    for request_id in request_ids {
        cluster.verify_delayed_answer(request_id, &format!("node_indices={node_indices:?}"));
    }
    assert_eq!(cluster.get_status(0).serving.wrong_replicas, []);
}

impl Cluster {
    fn verify_delayed_answer(&mut self, request_id: u64, description: &str) {
        let responses = self.wait_for_final_response(request_id);
        assert!(matches!(responses, ServingResponse::Tokens { .. }), "{description}: {responses:?}");
        self.verify_answer(request_id);
    }

    /// Returns the other replicas of the stage of `node_index`.
    fn list_peers(&self, node_index: usize) -> [MemberId; 2] {
        let replicas = self.list_replicas(node_index / REPLICA_COUNT);
        [1, 2].map(|offset| self.get_member_id(replicas[(node_index + offset) % REPLICA_COUNT]).unwrap())
    }
}

#[test]
fn answer_despite_any_replica_that_drops_chunks() {
    for node_index in 1..STAGE_COUNT * REPLICA_COUNT {
        assert_answers_despite(drop_chunks::<0>, &[node_index]);
        assert_answers_despite(drop_chunks::<1>, &[node_index]);
    }
}

#[test]
fn answer_despite_any_replica_that_alters_attestations() {
    for node_index in 1..STAGE_COUNT * REPLICA_COUNT {
        for modification in [alter_first_attestation, alter_route, disable_later_attestations, remove_all_attestations]
        {
            assert_answers_despite(modification, &[node_index]);
        }
    }
}

#[test]
fn answer_despite_dishonest_replicas_in_several_stages() {
    for replica_index in 0..REPLICA_COUNT {
        let node_indices = [1, 2, 3].map(|index| index * REPLICA_COUNT + (replica_index * index) % REPLICA_COUNT);
        assert_answers_despite(drop_chunks::<0>, &node_indices[..2]);
        assert_answers_despite(alter_first_attestation, &node_indices);
    }
}

#[test]
#[should_panic(expected = "known issue: each replica that drops chunks costs a request one more, doubled timeout")]
fn known_issue_answer_despite_a_replica_that_drops_chunks_in_every_later_stage() {
    for combination in 0..REPLICA_COUNT.pow(3) {
        let mut cluster = Cluster::new(ServingConfig::default());
        let node_indices =
            [0, 1, 2].map(|it| (it + 1) * REPLICA_COUNT + combination / REPLICA_COUNT.pow(it as u32) % REPLICA_COUNT);
        cluster.modified_nodes.extend(node_indices.map(|node_index| (node_index, drop_chunks::<0> as Modification)));
        let request_id = cluster.submit_request(0, ServingRequest::Generate(create_generation(60)));
        let description = "known issue: each replica that drops chunks costs a request one more, doubled timeout";
        cluster.verify_delayed_answer(request_id, &format!("{description}: node_indices={node_indices:?}"));
    }
}

/// The replica drops its chunks, and keeps telling the gateway about each of their streams and of the following ones.
#[test]
fn answer_despite_any_replica_that_sends_false_reports() {
    for (node_index, report_index) in
        (REPLICA_COUNT..2 * REPLICA_COUNT).flat_map(|index| (0..5).map(move |it| (index, it)))
    {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.modified_nodes.insert(node_index, drop_chunks::<0>);
        let (stage_index, replicas) = (1, cluster.list_peers(node_index));
        let failures = [
            Failure::MissingCache { stage_index },
            Failure::FullCache { stage_index },
            Failure::InvalidResult { stage_index, suspects: replicas },
            Failure::SingleOperator { stage_index, replicas },
        ];
        let create_report = |stream_number| match failures.get(report_index) {
            Some(&failure) => ServingMessage::Failed { stream_number, failure, next_replica: Some(replicas[0]) },
            None => ServingMessage::Rerouted { stream_number },
        };
        let gateway = cluster.list_replicas(0)[0];
        let peer = cluster.nodes[cluster.list_replicas(1)[node_index % REPLICA_COUNT]].identity;
        let request_ids = [(); 3].map(|()| cluster.submit_request(0, ServingRequest::Generate(create_generation(60))));
        while cluster.get_status(0).serving.stream_count + cluster.get_status(0).serving.pinned_versions.len() > 0
            || request_ids.iter().any(|request_id| cluster.responses[request_id].is_empty())
        {
            cluster.run_for(Duration::from_millis(200));
            let numbers = cluster.received_streams.iter().filter(|(index, _)| *index == node_index);
            let numbers = numbers.flat_map(|(_, number)| (0..64).map(|offset| number.wrapping_add(4 * offset)));
            for report in Vec::from_iter(numbers.map(create_report)) {
                cluster.handle_input(gateway, Input::Message { peer, message: Message::Serving(report) });
            }
        }
        for request_id in request_ids {
            cluster.verify_delayed_answer(request_id, &format!("node_index={node_index}, report_index={report_index}"));
        }
    }
}
