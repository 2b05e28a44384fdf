//! Histories that lack committed entries although every node is honest. A control omits each trigger.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::{create_account_action, create_revocation, has_valid_key};
use crate::recovery::{create_paused_cluster, get_generation_number};
use crate::relaying::replace_voter;
use crate::signed_restarts::{RECOVERY_VOTER, create_restart, isolate_minority};

/// Restarts the departed first voters with empty disks, where the run cannot reach them. Only the first `started_count`
/// of them start.
fn assert_no_second_history(started_count: usize) {
    let mut cluster = TestCluster::form(create_config(3, 3));
    (0..3).for_each(|index| replace_voter(&mut cluster, index));
    cluster.partition = (0..3).collect();
    for index in 0..started_count {
        cluster.wipe_disk(index);
        cluster.restart_node(index);
    }
    cluster.run_for(Duration::from_secs(15));
    let has_history = (0..started_count).any(|index| cluster.get_status(index).ledger_index > 0);
    assert!(!has_history, "known issue: first voters without any files form a second history");
}

#[test]
fn two_unreachable_first_voters_without_any_files_form_no_second_history() {
    assert_no_second_history(2);
}

#[test]
#[should_panic(expected = "known issue: first voters without any files form a second history")]
fn known_issue_unreachable_first_voters_without_any_files_form_no_second_history() {
    assert_no_second_history(3);
}

/// A minority recovers with `--accept-loss`, and the majority then returns. With `is_lost`, only the majority had the
/// revocation.
fn assert_key_stays_revoked(is_lost: bool) {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
    if !is_lost {
        cluster.execute_action(0, create_revocation(&cluster.run, "alice"));
    }
    let replica = isolate_minority(&mut cluster);
    cluster.execute_action(0, create_revocation(&cluster.run, "alice"));
    assert!(!has_valid_key(&cluster.ledger, "alice"));
    cluster.run_for(Duration::from_secs(2));
    let majority = Vec::from_iter((0..6).filter(|index| ![RECOVERY_VOTER, replica].contains(index)));
    majority.iter().for_each(|index| cluster.stop_node(*index));
    cluster.is_generation_pinned = false;
    cluster.execute_action(RECOVERY_VOTER, create_restart(&cluster, (1, &[RECOVERY_VOTER]), None, true));

    cluster.partition.clear();
    majority.iter().for_each(|index| cluster.restart_node(*index));
    cluster
        .wait_until(|it| majority.iter().all(|index| get_generation_number(it, *index) == 1 && it.is_serving(*index)));
    cluster.run_for(Duration::from_secs(20));
    assert!(cluster.pass_read_barrier(0));
    assert!(!has_valid_key(&cluster.ledger, "alice"), "known issue: nobody repeats a lost revocation");
}

#[test]
fn accepted_loss_keeps_a_revocation_that_the_survivors_have() {
    assert_key_stays_revoked(false);
}

#[test]
#[should_panic(expected = "known issue: nobody repeats a lost revocation")]
fn known_issue_lost_revocation_takes_effect_once_a_node_that_has_it_returns() {
    assert_key_stays_revoked(true);
}
