//! Replicas that send NaN.

use shapeshift_protocol::serving::SUSPICION_DURATION;

use super::*;

#[test]
fn find_only_healthy_replica_of_every_stage() {
    for healthy_index in 0..REPLICA_COUNT {
        let mut cluster = Cluster::new(create_unverified_config());
        cluster
            .faulty_nodes
            .extend((0..STAGE_COUNT * REPLICA_COUNT).filter(|index| index % REPLICA_COUNT != healthy_index));
        let (expiry_time, mut failover_count) = (cluster.elapsed + SUSPICION_DURATION, 0);
        while cluster.elapsed < expiry_time {
            failover_count = cluster.get_status(0).serving.failover_count as usize;
            let request_id = cluster.start_answer(0);
            cluster.verify_answer(request_id);
            cluster.finish_request(0, request_id, 60);
        }
        assert!((1..=cluster.faulty_nodes.len()).contains(&failover_count), "failover_count={failover_count}");
        cluster.assert_idle();
    }
}

#[test]
fn fail_explicitly_without_healthy_replica_and_use_suspects_afterwards() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.faulty_nodes.extend(REPLICA_COUNT..2 * REPLICA_COUNT);
    let request_id = cluster.start_answer(0);
    let response = cluster.wait_for_last_response(request_id);
    assert!(
        matches!(&response, ServingResponse::Failed(error) if error.to_string().contains("non-finite")),
        "{response:?}"
    );
    cluster.faulty_nodes.clear();
    let request_id = cluster.start_answer(0);
    cluster.verify_answer(request_id);
}
