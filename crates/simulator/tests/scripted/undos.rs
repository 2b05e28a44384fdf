//! A rollback can be undone even if a stage loses the first checkpoint of the replaced version.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn set_archive_writes(cluster: &TestCluster, replicas: &[usize], is_enabled: bool) {
    for index in replicas {
        cluster.get_file_system(*index).set_unwritable_prefix((!is_enabled).then_some("checkpoint"));
    }
}

fn wait_for_rotations(cluster: &mut TestCluster, rotation_count: u64) {
    let expected_count = cluster.ledger.rotation_count + rotation_count;
    cluster.wait_until(|cluster| cluster.ledger.rotation_count >= expected_count);
}

/// One replica of stage 1 skips the replaced version, and the others restart before they can write its checkpoint.
fn undo_rollback_after_loss_of_replaced_checkpoint(is_pinned: bool) {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|cluster| cluster.ledger.checkpoints.retained[0].is_complete);
    let replicas = cluster.list_replicas(1);
    let absent_id = cluster.get_member_id(replicas[2]).unwrap();
    set_archive_writes(&cluster, &replicas, false);
    cluster.partition.insert(replicas[2]);
    cluster.execute_action(0, FounderAction::SetRotationInterval(Duration::from_secs(5)));
    wait_for_rotations(&mut cluster, 2);
    let saved_step = cluster.ledger.get_saved_step();
    if is_pinned {
        cluster.execute_action(0, FounderAction::PinCheckpoint);
    }
    cluster.execute_action(0, FounderAction::RollBack { step: 0, skipped_step_count: 0 });
    wait_for_rotations(&mut cluster, 2);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.ledger.is_available(absent_id));
    replicas[..2].iter().for_each(|index| cluster.restart_node(*index));
    wait_for_rotations(&mut cluster, 3);
    assert_eq!(cluster.ledger.get_saved_step(), saved_step, "stage 1 has not written the replaced version");
    assert_eq!(cluster.ledger.list_pending_pins().count(), 0);

    set_archive_writes(&cluster, &replicas, true);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 0);
    crate::checkpoints::roll_back(&mut cluster, saved_step, 0);
}

#[test]
fn rollback_can_be_undone_after_the_cancellation_of_the_pin_that_it_relied_on() {
    undo_rollback_after_loss_of_replaced_checkpoint(true);
}

#[test]
fn rollback_renews_a_superseded_checkpoint_that_a_running_replica_has_skipped() {
    undo_rollback_after_loss_of_replaced_checkpoint(false);
}
