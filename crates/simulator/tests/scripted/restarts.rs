//! A restart on the evidence of witnesses loses no entry that is confirmed, before or after it.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::ConsensusEvent;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::confirmation::confirm_ledger;
use super::forks::{holds_lost_entry, split_history};
use super::recovery::{is_loss_refused, submit_recovery};

/// Returns a paused run of three stages without a coordinator. Only voter 2 has the last entry, behind a partition, and
/// a quorum of witnesses has just allowed the restarted voter 0 to continue without it.
fn create_restart_with_lost_entry() -> TestCluster {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(2));
    split_history(&mut cluster);
    assert!(!check_witness_wait_after_restart(&mut cluster));
    cluster
}

/// Connects stage 1 to voter 2 instead of the next coordinator, and requests a confirmation of both histories.
fn assert_lost_entry_stays_unconfirmed(cluster: &mut TestCluster, restarts_witnesses: bool) {
    let witnesses = cluster.list_replicas(1);
    cluster.partition.extend(&witnesses);
    cluster.wait_until(|cluster| witnesses.iter().all(|index| holds_lost_entry(cluster, *index)));
    cluster.is_consensus_stopped = false;
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(confirm_ledger(cluster, 0));
    if restarts_witnesses {
        witnesses.iter().for_each(|index| cluster.restart_node(*index));
    }
    assert!(!confirm_ledger(cluster, 2), "two conflicting histories are confirmed");
}

#[test]
fn witnesses_do_not_confirm_a_lost_entry_that_arrives_after_their_reports() {
    let mut cluster = create_restart_with_lost_entry();
    assert_lost_entry_stays_unconfirmed(&mut cluster, false);
    cluster.partition.clear();
    cluster.wait_until(|cluster| (0..9).all(|index| !holds_lost_entry(cluster, index) && cluster.is_serving(index)));
    assert!((0..9).all(|index| confirm_ledger(&mut cluster, index)));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn witnesses_that_restart_after_their_reports_do_not_confirm_a_lost_entry() {
    assert_lost_entry_stays_unconfirmed(&mut create_restart_with_lost_entry(), true);
}

#[test]
#[should_panic(expected = "known issue: a restarted bare majority cannot rule out an old disk")]
fn known_issue_bare_majorities_resume_after_a_restart_of_every_node() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    // Consensus requests the witnesses of a restarted bare majority, and stays stopped until they form a quorum.
    cluster.is_consensus_stopped = true;
    let majorities = Vec::from_iter((0..3).flat_map(|stage_index| cluster.list_replicas(stage_index)[..2].to_vec()));
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    majorities.iter().for_each(|index| cluster.restart_node(*index));
    cluster.handle_input(0, Input::Consensus(ConsensusEvent::WitnessesRequired));
    cluster.run_for(Duration::from_secs(60));
    assert!(
        !cluster.get_status(0).wait_reasons.join("; ").contains("no stage has a running majority"),
        "known issue: a restarted bare majority cannot rule out an old disk"
    );
}

/// Restarts node 0, the sole voter, and returns whether it still lacks a quorum of witnesses after 60 s.
fn check_witness_wait_after_restart(cluster: &mut TestCluster) -> bool {
    cluster.is_consensus_stopped = true;
    cluster.restart_node(0);
    cluster.handle_input(0, Input::Consensus(ConsensusEvent::WitnessesRequired));
    cluster.run_for(Duration::from_secs(60));
    cluster.get_status(0).wait_reasons.join("; ").contains("cannot rule out an old disk")
}

/// The returning nodes have the same disks as in the previous test.
#[test]
fn bare_majorities_with_old_disks_do_not_resume_without_a_confirmed_entry() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let [restored, lagging] = [0, 1].map(|index| [0, 1, 2].map(|stage| cluster.list_replicas(stage)[index]));
    lagging.iter().for_each(|index| cluster.stop_node(*index));
    assert_old_disks_cause_wait(&mut cluster, &restored, &lagging);

    // The status advises a recovery, which would lose the entry.
    submit_recovery(&mut cluster, &[0, 1]);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.ledger.get_generation_number(), 0, "a recovery has lost the entry without a warning");
    assert!(is_loss_refused(&cluster, 0));
}

/// Confirms an entry, and then restarts only `restored`, with its disks from before the entry, and `lagging`.
fn assert_old_disks_cause_wait(cluster: &mut TestCluster, restored: &[usize], lagging: &[usize]) {
    let old_disks = Vec::from_iter(restored.iter().map(|index| cluster.read_disk(*index)));
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(confirm_ledger(cluster, 0));
    let confirmed_index = cluster.get_status(0).confirmed_ledger_index;
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    restored.iter().zip(old_disks).for_each(|(index, disk)| cluster.edit_disk(*index, |contents| *contents = disk));
    restored.iter().chain(lagging).for_each(|index| cluster.restart_node(*index));
    let lacks_witnesses = check_witness_wait_after_restart(cluster);
    assert!(cluster.get_status(0).ledger_index < confirmed_index);
    assert!(lacks_witnesses, "the run resumes without the confirmed index {confirmed_index}");
}

/// Returns a paused run that was recovered with voter 0 and one witness, and that witness.
fn recover_with_sole_survivors() -> (TestCluster, usize) {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let witness = cluster.list_replicas(1)[0];
    (1..cluster.nodes.len()).filter(|index| *index != witness).for_each(|index| cluster.stop_node(index));
    cluster.execute_action(0, FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true));
    cluster.wait_until(|cluster| cluster.is_serving(0) && cluster.is_serving(witness));
    cluster.run_for(Duration::from_secs(3));
    (cluster, witness)
}

#[test]
#[should_panic(expected = "known issue: restarted sole survivors wait although every node has returned")]
fn known_issue_sole_survivors_resume_after_a_restart_of_every_node() {
    let (mut cluster, _) = recover_with_sole_survivors();
    assert!(!check_witness_wait_after_restart(&mut cluster), "a witness that has kept running must be a quorum");

    (1..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
    let lacks_witnesses = check_witness_wait_after_restart(&mut cluster);
    assert!((0..cluster.nodes.len()).all(|index| cluster.get_process(index).is_some()));
    assert!(!lacks_witnesses, "known issue: restarted sole survivors wait although every node has returned");
}

/// The returning nodes have the same disks as in the previous test.
#[test]
fn sole_survivors_with_old_disks_do_not_resume_without_a_confirmed_entry() {
    let (mut cluster, witness) = recover_with_sole_survivors();
    let lagging = Vec::from_iter((1..cluster.nodes.len()).filter(|index| *index != witness));
    assert_old_disks_cause_wait(&mut cluster, &[0, witness], &lagging);
}

#[test]
fn restarted_sole_survivors_advise_the_recovery_that_resumes_them() {
    let (mut cluster, witness) = recover_with_sole_survivors();
    (1..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
    assert!(check_witness_wait_after_restart(&mut cluster));
    for reasons in [0, witness].map(|index| cluster.get_status(index).wait_reasons.join("; ")) {
        assert!(reasons.contains("propose recover") && !reasons.contains("missing voters"), "{reasons}");
    }
    cluster.execute_action(0, FounderAction::create_recovery(2, vec![cluster.nodes[0].identity], true));
    cluster.is_consensus_stopped = false;
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert!(confirm_ledger(&mut cluster, 0));
}

/// The survivors cannot distinguish this from the loss of the evicted replicas, so they must not confirm the entry.
#[test]
fn evicted_majority_and_one_old_disk_restart_without_the_entries_of_the_survivors() {
    let mut cluster = TestCluster::form(create_config(2, 5));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (voters, witnesses, old_disk) = (cluster.list_replicas(0), cluster.list_replicas(1), cluster.read_disk(0));
    cluster.partition = BTreeSet::from_iter(voters[3..].iter().chain(&witnesses[2..]).copied());
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    let is_confirmed = confirm_ledger(&mut cluster, 0);

    cluster.stop_node(0);
    cluster.edit_disk(0, |contents| *contents = old_disk);
    cluster.partition.insert(0);
    assert!(!check_witness_wait_after_restart(&mut cluster), "a majority of every stage must resume");
    assert!(cluster.get_status(0).is_paused && !is_confirmed);
}
