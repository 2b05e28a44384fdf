//! A backend holds only what its node needs, whatever was interrupted.

use std::time::Duration;

use shapeshift_model::compute::Backend;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_simulator::scripted::{TestCluster, TestNode, create_config};

const STEP_COUNT: u64 = 80;

fn count_resources(node: &TestNode) -> usize {
    let backend = node.backend.as_ref().unwrap();
    drop(backend.take_garbage());
    backend.count_resources()
}

#[test]
fn release_every_resource_after_aborts_and_restarts() {
    let mut config = create_config(3, 3);
    (config.training.steps, config.training.reduction_stripe_bytes) = (STEP_COUNT, 1000);
    let mut cluster = TestCluster::form(config);
    for round in 0..6 {
        cluster.run_for(round * TICK_INTERVAL);
        cluster.wait_until(|cluster| cluster.nodes.iter().any(|node| count_resources(node) > 3));
        for index in cluster.list_replicas(1 + round as usize % 2) {
            cluster.stop_node(index);
            assert_eq!(count_resources(&cluster.nodes[index]), 0, "node {index} in round {round}");
            cluster.restart_node(index);
        }
        cluster.forge_ledger(Ledger::abort_attempt);
        cluster.wait_for_steps(2);
    }
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == STEP_COUNT);
    cluster.run_for(Duration::from_secs(1));
    // Only the saved state remains.
    cluster.wait_until(|cluster| cluster.nodes.iter().all(|node| count_resources(node) == 1));
}
