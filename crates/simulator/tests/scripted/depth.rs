//! The coordinator lowers the number of steps in flight if fewer keep the slowest uplink busy.

use std::collections::BTreeMap;
use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_simulator::scripted::{TestCluster, create_config};

const MAX_DEPTH: u64 = 8;

#[test]
fn link_bound_run_lowers_its_depth_and_continues() {
    let mut config = create_config(3, 3);
    (config.model.width, config.model.sequence_length, config.training.batch_tokens) = (16, 32, 16 * 32);
    let training = &mut config.training;
    (training.overlap_steps, training.max_steps_in_flight) = (true, MAX_DEPTH);
    training.max_unsaved_steps = 2 * MAX_DEPTH;
    let mut cluster = TestCluster::form(config);
    for stage_index in 0..3 {
        for (index, rate) in cluster.list_replicas(stage_index).into_iter().zip([20_000, 5_000, 20_000]) {
            cluster.set_job_duration(index, Duration::from_millis(1));
            cluster.handle_input(index, Input::Links { peers: BTreeMap::new(), uplink_bytes_per_second: Some(rate) });
        }
    }
    assert_eq!(cluster.get_status(0).steps_in_flight, MAX_DEPTH);

    cluster.wait_until(|cluster| (1..MAX_DEPTH).contains(&cluster.get_status(0).steps_in_flight));
    let attempt = cluster.ledger.attempt;
    // The change takes effect after the 16 steps that may have started.
    cluster.wait_for_steps(20);
    assert!(cluster.ledger.get_depth(cluster.ledger.get_saved_step() + 1) < MAX_DEPTH);
    assert_eq!(cluster.ledger.attempt, attempt, "the change has aborted a step");
}
