//! Histories that lack committed entries although every node is honest. A control omits each trigger.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::relaying::replace_voter;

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
