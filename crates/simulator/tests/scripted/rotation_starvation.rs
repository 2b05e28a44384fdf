//! Scheduled changes do not keep a run in one epoch.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::scheduled_changes::create_change;

#[test]
fn rotations_continue_while_every_step_has_a_scheduled_change() {
    const FIRST_STEP: u64 = 40;
    let mut config = create_config(2, 3);
    config.rotation.interval = Duration::from_secs(1);
    let mut cluster = TestCluster::form(config);
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(50)));
    for step in FIRST_STEP..FIRST_STEP + 30 {
        cluster.execute_action(0, create_change(Some(step), &format!("optimizer.muon_learning_rate=0.0{step}")));
    }
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= FIRST_STEP);
    let (start_time, start_count) = (cluster.elapsed, cluster.ledger.rotation_count);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= FIRST_STEP + 28);
    let (seconds, count) = ((cluster.elapsed - start_time).as_secs(), cluster.ledger.rotation_count - start_count);
    assert!(count >= (seconds / 4).max(2), "{count} rotations in {seconds} s");
}
