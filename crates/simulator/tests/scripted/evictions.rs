//! Absent validators and replicas are evicted before they stop the ledger, admission or their stage.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::TestCluster;

use super::departure_rule::{assert_admission, form_cluster};
use super::large_ledgers::add_departed_members;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const HUNG_DURATION: Duration = Duration::from_secs(1_000_000);

#[test]
fn validator_with_a_hung_disk_says_so_and_is_evicted() {
    let mut cluster = form_cluster(&[3, 3], Duration::from_secs(10));
    let hung = cluster.list_replicas(1)[2];
    cluster.set_write_duration(hung, HUNG_DURATION);
    cluster.wait_until(|cluster| !cluster.list_replicas(1).contains(&hung));
    let reasons = cluster.get_status(hung).wait_reasons.concat();
    assert!(reasons.contains("a write to this node's disk has not finished"), "{reasons}");
    cluster.stop_node(2);
    cluster.wait_until(|cluster| !cluster.list_replicas(0).contains(&2));
    assert_admission(&mut cluster);
}

#[test]
fn validators_that_crash_in_quick_succession_stop_neither_the_ledger_nor_admission() {
    let mut cluster = form_cluster(&[5, 5, 5, 5], DEFAULT_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    let victims = Vec::from_iter([4, 3].into_iter().flat_map(|replica_index| {
        Vec::from_iter((0..4).map(|stage_index| cluster.list_replicas(stage_index)[replica_index]))
    }));
    for index in victims {
        cluster.stop_node(index);
        cluster.run_for(Duration::from_secs(6));
    }
    assert_admission(&mut cluster);
}

/// Cuts off the coordinator every 10 s, and returns whether `condition` holds within `timeout`.
fn change_coordinators(cluster: &mut TestCluster, timeout: Duration, condition: impl Fn(&TestCluster) -> bool) -> bool {
    let deadline = cluster.elapsed + timeout;
    while cluster.elapsed < deadline && !condition(cluster) {
        cluster.partition = [cluster.leader.expect("the run has a coordinator")].into();
        cluster.run_for(Duration::from_secs(4));
        cluster.partition.clear();
        cluster.run_for(Duration::from_secs(6));
    }
    condition(cluster)
}

#[test]
fn changes_of_the_coordinator_restart_neither_a_shrink_nor_an_eviction() {
    for (crashed_count, timeout) in [(3, DEFAULT_TIMEOUT), (1, 2 * DEFAULT_TIMEOUT)] {
        let mut cluster = form_cluster(&[3, 3, 3, 3, 5], DEFAULT_TIMEOUT);
        cluster.execute_action(0, FounderAction::Pause);
        cluster.run_for(Duration::from_secs(3));
        cluster.list_replicas(4)[5 - crashed_count..].iter().for_each(|index| cluster.stop_node(*index));
        assert!(change_coordinators(&mut cluster, timeout, |it| it.list_replicas(4).len() == 5 - crashed_count));
        assert!(cluster.term_count > 2, "term_count={}", cluster.term_count);
    }
}

#[test]
fn stage_continues_with_two_holders_while_its_majority_replays() {
    let mut cluster = form_cluster(&[5, 5], DEFAULT_TIMEOUT);
    for index in cluster.list_replicas(1).split_off(2) {
        cluster.stop_node(index);
        cluster.set_job_duration(index, HUNG_DURATION);
        cluster.restart_node(index);
    }
    cluster.run_for(Duration::from_secs(3));
    cluster.wait_for_steps(3);
}

fn fill_disk(cluster: &TestCluster, index: usize) {
    cluster.get_file_system(index).set_capacity(Some(0));
}

#[test]
fn validators_whose_disks_fill_in_succession_stop_neither_the_ledger_nor_admission() {
    let mut cluster = form_cluster(&[5, 5], DEFAULT_TIMEOUT);
    let [voters, replicas] = [0, 1].map(|stage_index| cluster.list_replicas(stage_index));
    for index in [replicas[4], voters[4], replicas[3], voters[3]] {
        fill_disk(&cluster, index);
        cluster.run_for(Duration::from_secs(8));
    }
    assert_admission(&mut cluster);
}

#[test]
fn ledger_commits_while_half_of_the_validators_have_full_disks() {
    let mut cluster = form_cluster(&[3, 3], DEFAULT_TIMEOUT);
    cluster.reserve_log_space();
    cluster.wait_for_steps(2);
    cluster.list_replicas(1).into_iter().for_each(|index| fill_disk(&cluster, index));
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.pass_read_barrier(0));

    // These are more entries than a vote log can hold beyond the durable ledger.
    (0..6).for_each(|index| fill_disk(&cluster, index));
    (1..=300).for_each(|count| cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 + count }));
    cluster.run_for(Duration::from_secs(2));
    (0..6).for_each(|index| cluster.restart_node(index));
    assert!(cluster.pass_read_barrier(0));
    assert_eq!(cluster.get_status(0).total_steps, 20_300);

    (0..6).for_each(|index| cluster.get_file_system(index).set_capacity(None));
    cluster.wait_for_steps(2);
}

/// Fills the disks of half of the validators, lets `departed_count` members enlarge the ledger, and returns whether it
/// commits more entries than a vote log can hold beyond the durable ledger.
fn commits_on_full_disks(is_copy_on_write: bool, departed_count: u32) -> bool {
    let mut cluster = form_cluster(&[3, 3], DEFAULT_TIMEOUT);
    cluster.reserve_log_space();
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
    for index in cluster.list_replicas(1) {
        let file_system = cluster.get_file_system(index);
        file_system.set_copy_on_write(is_copy_on_write);
        file_system.set_capacity(Some(file_system.get_byte_count()));
    }
    if departed_count > 0 {
        cluster.forge_ledger(|ledger| add_departed_members(ledger, departed_count));
    }
    (0..300).all(|_| cluster.pass_read_barrier(0))
}

#[test]
fn ledger_that_grows_within_its_reserve_commits_on_full_disks() {
    assert!(commits_on_full_disks(false, 100));
}

#[test]
#[should_panic(expected = "known issue: the reserve of a log cannot grow on a full disk")]
fn known_issue_ledger_that_outgrows_its_reserve_commits_on_full_disks() {
    assert!(commits_on_full_disks(false, 2000), "known issue: the reserve of a log cannot grow on a full disk");
}

#[test]
#[should_panic(expected = "known issue: overwriting a reserve needs free space")]
fn known_issue_ledger_commits_on_full_copy_on_write_disks() {
    assert!(commits_on_full_disks(true, 0), "known issue: overwriting a reserve needs free space");
}

/// Each outage is tolerable alone, and lasts long enough for early evictions.
#[test]
fn ledger_commits_throughout_rolling_outages_of_a_quarter_of_the_validators() {
    let mut cluster = form_cluster(&[4, 4, 4, 4], DEFAULT_TIMEOUT);
    let stages = Vec::from_iter((0..4).map(|stage_index| cluster.list_replicas(stage_index)));
    for replica_index in (0..4).cycle().take(8) {
        cluster.partition = stages.iter().map(|replicas| replicas[replica_index]).collect();
        cluster.run_for(Duration::from_secs(10));
        let index = cluster.ledger.index;
        cluster.run_for(Duration::from_secs(10));
        assert!(cluster.ledger.index > index, "replica_index={replica_index}, at {:?}", cluster.elapsed);
    }
    cluster.partition.clear();
    assert_admission(&mut cluster);
}
