//! A restart of every node loses no committed entry while at most `f` validators have old disks.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::{is_loss_refused, submit_recovery};

const EXTENDED_STEP_COUNT: u64 = 20_000;

fn form_paused_cluster(stage_count: usize, replica_count: usize) -> TestCluster {
    let mut config = create_config(stage_count, replica_count);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    cluster
}

/// Stops every node, and starts those of `indices`.
fn restart_only(cluster: &mut TestCluster, indices: &[usize]) {
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    indices.iter().for_each(|index| cluster.restart_node(*index));
}

#[test]
fn bare_majorities_resume_after_a_restart_of_every_node() {
    for (stage_count, replica_count) in [(2, 3), (3, 3), (4, 5), (5, 3)] {
        let mut cluster = form_paused_cluster(stage_count, replica_count);
        let list_majority = |stage_index| cluster.list_replicas(stage_index).split_off(replica_count / 2);
        let majorities = Vec::from_iter((0..stage_count).flat_map(list_majority));
        restart_only(&mut cluster, &majorities);
        cluster.execute_action(majorities[0], FounderAction::Resume);
        cluster.wait_for_steps(3);
    }
}

/// Commits an entry without `lagging`, and then restarts only those and `restored`, with disks from before the entry.
fn assert_old_disks_cause_wait(cluster: &mut TestCluster, restored: &[usize], lagging: &[usize]) {
    assert_eq!(restored.len(), cluster.ledger.get_committee().get_fault_tolerance());
    lagging.iter().for_each(|index| cluster.stop_node(*index));
    let old_disks = Vec::from_iter(restored.iter().map(|index| cluster.read_disk(*index)));
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    restart_only(cluster, &[]);
    restored.iter().zip(old_disks).for_each(|(index, disk)| cluster.edit_disk(*index, |contents| *contents = disk));
    restart_only(cluster, &[restored, lagging].concat());
    assert!(!cluster.pass_read_barrier(0), "the run resumes without a committed entry");
    assert!(cluster.get_status(0).total_steps < EXTENDED_STEP_COUNT);
}

fn assert_entry_survives(cluster: &mut TestCluster, returning: impl IntoIterator<Item = usize>) {
    returning.into_iter().for_each(|index| cluster.restart_node(index));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert_eq!(cluster.get_status(0).total_steps, EXTENDED_STEP_COUNT);
}

#[test]
fn minorities_and_old_disks_do_not_resume_without_a_committed_entry() {
    let mut cluster = form_paused_cluster(3, 3);
    let [first, lagging, holders] = [0, 1, 2].map(|index| [0, 1, 2].map(|stage| cluster.list_replicas(stage)[index]));
    assert_old_disks_cause_wait(&mut cluster, &first[..2], &lagging);
    assert_entry_survives(&mut cluster, holders);
}

#[test]
fn recovery_from_old_disks_is_refused_without_an_accepted_loss() {
    let mut cluster = form_paused_cluster(3, 3);
    let [first, lagging] = [0, 1].map(|index| [0, 1, 2].map(|stage| cluster.list_replicas(stage)[index]));
    assert_old_disks_cause_wait(&mut cluster, &first[..2], &lagging);
    submit_recovery(&mut cluster, &[0, 1]);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.ledger.get_generation_number(), 0, "a recovery has lost the entry without a warning");
    assert!(is_loss_refused(&cluster, 0));
}

#[test]
fn cut_off_minorities_and_an_old_disk_commit_nothing() {
    let mut cluster = form_paused_cluster(2, 5);
    let lagging = [0, 1].map(|stage_index| cluster.list_replicas(stage_index).split_off(3)).concat();
    assert_old_disks_cause_wait(&mut cluster, &[0], &lagging);
    assert_entry_survives(&mut cluster, 1..10);
}

/// Returns a paused run that was recovered with one replica of each stage, and the replica of stage 1.
fn recover_with_sole_survivors() -> (TestCluster, usize) {
    let mut cluster = form_paused_cluster(2, 3);
    let survivor = cluster.list_replicas(1)[0];
    (1..cluster.nodes.len()).filter(|index| *index != survivor).for_each(|index| cluster.stop_node(index));
    cluster.execute_action(0, FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true));
    cluster.wait_until(|cluster| cluster.is_serving(0) && cluster.is_serving(survivor));
    cluster.run_for(Duration::from_secs(3));
    (cluster, survivor)
}

#[test]
fn sole_survivors_resume_after_a_restart_of_every_node() {
    let (mut cluster, survivor) = recover_with_sole_survivors();
    restart_only(&mut cluster, &[0, survivor]);
    assert!(cluster.pass_read_barrier(0));
    restart_only(&mut cluster, &[0, 1, 2, 3, 4, 5]);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn sole_survivor_with_an_old_disk_does_not_resume_without_a_committed_entry() {
    let (mut cluster, survivor) = recover_with_sole_survivors();
    let lagging = Vec::from_iter((1..cluster.nodes.len()).filter(|index| *index != survivor));
    assert_old_disks_cause_wait(&mut cluster, &[0], &lagging);
    assert_entry_survives(&mut cluster, [survivor]);
}
