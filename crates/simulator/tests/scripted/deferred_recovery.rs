//! An unconfirmed recovery replaces no entry that may be confirmed.

use std::time::Duration;

use shapeshift_protocol::io::ConsensusEvent;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::{Input, RunConfig};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::confirmation::confirm_ledger;
use super::recovery::has_warning;

const RECOVERY_VOTER: usize = 2;
const EXTENDED_STEP_COUNT: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
enum WitnessFault {
    None,
    Restart,
    Crash,
    EmptyDisk,
}

fn get_generation_number(cluster: &TestCluster, index: usize) -> Option<u64> {
    Some(cluster.get_process(index)?.get_ledger()?.get_generation_number())
}

/// Returns a paused run that has confirmed an extension in generation 0, and the only witness that has promised to end
/// that generation. `RECOVERY_VOTER` is stopped, and has the only copy of generation 1.
fn continue_after_unconfirmed_recovery(eviction_timeout: Duration) -> (TestCluster, usize) {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = eviction_timeout;
    interrupt_recovery(TestCluster::form(config))
}

/// See `continue_after_unconfirmed_recovery`.
fn interrupt_recovery(mut cluster: TestCluster) -> (TestCluster, usize) {
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let witness = cluster.list_replicas(1)[2];
    (cluster.partition, cluster.is_generation_pinned) = ([RECOVERY_VOTER, witness].into(), true);
    let voters = vec![cluster.nodes[RECOVERY_VOTER].identity];
    let proposal =
        Box::new(cluster.run.create_proposal(FounderAction::RecoverAcceptingLoss { generation: 1, voters }, 2));
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(proposal.clone()));
    cluster.wait_until(|cluster| has_warning(cluster, RECOVERY_VOTER));
    cluster.run_for(Duration::from_secs(8));
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(proposal));
    cluster.wait_until(|cluster| get_generation_number(cluster, RECOVERY_VOTER) == Some(1));
    cluster.stop_node(RECOVERY_VOTER);
    cluster.partition.clear();
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    assert!(confirm_ledger(&mut cluster, 0));
    (cluster, witness)
}

/// Runs `RECOVERY_VOTER` as the leader of its generation for 40 s, and returns the nodes that then have that generation.
fn restart_recovery_voter(cluster: &mut TestCluster) -> Vec<usize> {
    cluster.restart_node(RECOVERY_VOTER);
    let (peer, term) = (Some(cluster.nodes[RECOVERY_VOTER].identity), cluster.get_status(RECOVERY_VOTER).ledger_index);
    cluster.handle_input(RECOVERY_VOTER, Input::Consensus(ConsensusEvent::Leader { peer, term }));
    cluster.run_for(Duration::from_secs(40));
    (0..cluster.nodes.len()).filter(|index| get_generation_number(cluster, *index) == Some(1)).collect()
}

#[test]
fn unconfirmed_recovery_does_not_replace_a_generation_that_has_confirmed_later_entries() {
    for eviction_seconds in [4, 3600] {
        for fault in [WitnessFault::None, WitnessFault::Restart, WitnessFault::Crash, WitnessFault::EmptyDisk] {
            let case = format!("eviction_seconds={eviction_seconds} fault={fault:?}");
            let (mut cluster, witness) = continue_after_unconfirmed_recovery(Duration::from_secs(eviction_seconds));
            match fault {
                WitnessFault::None => {}
                WitnessFault::Restart => cluster.restart_node(witness),
                WitnessFault::Crash => cluster.stop_node(witness),
                WitnessFault::EmptyDisk => {
                    cluster.stop_node(witness);
                    cluster.wipe_disk(witness);
                    cluster.restart_node(witness);
                }
            }
            cluster.run_for(Duration::from_secs(15));
            assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER], "{case}");
            cluster.execute_action(0, FounderAction::Resume);
            cluster.wait_for_steps(5);
            assert!(confirm_ledger(&mut cluster, 0), "{case}");
        }
    }
}

#[test]
fn unconfirmed_recovery_does_not_stop_the_members_that_it_lacks() {
    let (mut cluster, _) = continue_after_unconfirmed_recovery(Duration::from_secs(4));
    cluster.execute_action(0, FounderAction::Resume);
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    cluster.partition = [RECOVERY_VOTER, newcomer].into();
    restart_recovery_voter(&mut cluster);
    assert!(!cluster.read_disk(newcomer).logs.contains_key("promise.log"));
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
}

#[test]
fn recovery_that_the_warning_names_returns_the_voter_of_an_unconfirmed_one() {
    let (mut cluster, _) = continue_after_unconfirmed_recovery(Duration::from_secs(4));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.run_for(Duration::from_secs(15));
    restart_recovery_voter(&mut cluster);
    let warnings = cluster.get_status(0).warnings.join("; ");
    assert!(warnings.contains("propose recover --generation 1"), "{warnings}");

    let voters = cluster.nodes[..2].iter().map(|node| node.identity).collect();
    let proposal = cluster.run.create_proposal(FounderAction::Recover { generation: 1, voters }, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| get_generation_number(cluster, 0) == Some(1));
    cluster.is_generation_pinned = false;
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    assert_eq!(cluster.ledger.total_steps, EXTENDED_STEP_COUNT);
    assert!(confirm_ledger(&mut cluster, RECOVERY_VOTER));
}

#[test]
fn last_holders_of_a_stage_follow_a_recovery_from_the_generation_that_they_defer() {
    for eviction_seconds in [4, 3600] {
        let (mut cluster, witness) = continue_after_unconfirmed_recovery(Duration::from_secs(eviction_seconds));
        [0, 1, witness].into_iter().for_each(|index| cluster.stop_node(index));
        assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
        cluster.is_generation_pinned = false;
        let voters = vec![cluster.nodes[RECOVERY_VOTER].identity];
        cluster.execute_action(RECOVERY_VOTER, FounderAction::RecoverAcceptingLoss { generation: 2, voters });
        cluster.wait_until(|cluster| (3..6).all(|index| index == witness || cluster.is_serving(index)));
    }
}

/// Returns a paused run in generation 0, and the stopped nodes that have confirmed generation 1.
fn continue_after_confirmed_recovery(config: RunConfig) -> (TestCluster, [usize; 2]) {
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (minority, old_ledger) = ([RECOVERY_VOTER, cluster.list_replicas(1)[2]], cluster.ledger.clone());
    let old_term = cluster.term;
    cluster.partition = (0..6).filter(|index| !minority.contains(index)).collect();
    let voters = vec![cluster.nodes[RECOVERY_VOTER].identity];
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RecoverAcceptingLoss { generation: 1, voters });
    assert!(confirm_ledger(&mut cluster, RECOVERY_VOTER));

    minority.into_iter().for_each(|index| cluster.stop_node(index));
    cluster.partition.clear();
    (cluster.ledger, cluster.term, cluster.leader, cluster.is_generation_pinned) = (old_ledger, old_term, None, true);
    (cluster, minority)
}

#[test]
fn restarted_node_of_a_paused_run_defers_a_recovery_without_holders() {
    let mut config = create_config(2, 3);
    (config.rotation.interval, config.membership.eviction_timeout) =
        (Duration::from_secs(10), Duration::from_secs(3600));
    let (mut cluster, _) = continue_after_confirmed_recovery(config);
    let position = cluster.ledger.get_saved_position();
    cluster.wait_until(|cluster| cluster.ledger.get_saved_position() > position);
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    assert!(confirm_ledger(&mut cluster, 0));
    cluster.restart_node(0);
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
    let status = cluster.get_status(0);
    assert_eq!(status.total_steps, EXTENDED_STEP_COUNT);
    assert!(status.warnings.join("; ").contains("has no running holder"), "{:?}", status.warnings);
}

/// Restarts the nodes of a confirmed recovery behind a partition, and returns the run 40 s after that has healed.
fn restart_recovery_holder(change_disk: impl FnOnce(&mut TestCluster, usize)) -> TestCluster {
    let (mut cluster, minority @ [_, holder]) = continue_after_confirmed_recovery(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    assert!(confirm_ledger(&mut cluster, 0));
    cluster.partition = minority.into();
    change_disk(&mut cluster, holder);
    cluster.restart_node(holder);
    assert_eq!(restart_recovery_voter(&mut cluster), minority);
    cluster.partition.clear();
    cluster.run_for(Duration::from_secs(40));
    cluster
}

#[test]
fn recovery_with_wiped_holders_does_not_replace_a_healthy_run() {
    let cluster = restart_recovery_holder(TestCluster::wipe_disk);
    assert_eq!(get_generation_number(&cluster, 0), Some(0));
}

#[test]
fn recovery_with_corrupt_copies_does_not_replace_a_healthy_run() {
    let cluster = restart_recovery_holder(|cluster, holder| {
        cluster.edit_disk(holder, |disk| {
            for bytes in disk.files.values_mut() {
                let mut corrupt_bytes = bytes.to_vec();
                corrupt_bytes[bytes.len() * 3 / 4] ^= 1;
                *bytes = corrupt_bytes.into();
            }
        })
    });
    assert_eq!(get_generation_number(&cluster, 0), Some(0));
}

#[test]
fn unregistered_holders_attest_the_saved_version_of_a_recovery() {
    let cluster = restart_recovery_holder(|cluster, holder| cluster.edit_disk(holder, |_| {}));
    assert_eq!(get_generation_number(&cluster, 0), Some(1));
}

#[test]
fn removal_that_the_warning_names_ends_a_deferred_recovery_at_once() {
    let (mut cluster, [_, holder]) = continue_after_confirmed_recovery(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
    let warnings = cluster.get_status(0).warnings.join("; ");
    cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[RECOVERY_VOTER].identity));
    cluster.restart_node(holder);
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(get_generation_number(&cluster, 0), Some(0));
    assert!(warnings.contains("propose remove") && !warnings.contains("propose recover"), "{warnings}");
}

#[test]
fn confirmed_recovery_replaces_a_healthy_run_only_once_its_holders_run() {
    let (mut cluster, minority) = continue_after_confirmed_recovery(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Resume);
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    cluster.wait_for_steps(20);
    assert!(confirm_ledger(&mut cluster, 0));
    cluster.partition = [RECOVERY_VOTER, newcomer].into();
    restart_recovery_voter(&mut cluster);
    assert!(!cluster.read_disk(newcomer).logs.contains_key("promise.log"));
    cluster.partition.clear();
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
    cluster.wait_for_steps(5);
    assert!(confirm_ledger(&mut cluster, 0));

    cluster.is_generation_pinned = false;
    cluster.restart_node(minority[1]);
    cluster.wait_until(|cluster| (0..6).all(|index| get_generation_number(cluster, index) == Some(1)));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn recovery_that_the_warning_names_does_not_fork_from_the_witnesses_of_an_unconfirmed_one() {
    let (mut cluster, witness) = continue_after_unconfirmed_recovery(Duration::from_secs(3600));
    cluster.partition = [RECOVERY_VOTER, witness].into();
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER, witness]);
    cluster.stop_node(RECOVERY_VOTER);
    cluster.partition.clear();

    let voters = cluster.nodes[..2].iter().map(|node| node.identity).collect();
    let proposal = cluster.run.create_proposal(FounderAction::RecoverAcceptingLoss { generation: 1, voters }, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| get_generation_number(cluster, 0) == Some(1));
    cluster.is_generation_pinned = false;
    let has_fork = |cluster: &TestCluster| (0..6).any(|index| cluster.read_disk(index).logs.contains_key("fork.log"));
    cluster.wait_until(|cluster| {
        cluster.read_disk(witness).logs.contains_key("superseded-ledger.log") || has_fork(cluster)
    });
    // Every survey has expired after 30 s.
    cluster.run_for(Duration::from_secs(35));
    assert!(!has_fork(&cluster));
    cluster.wait_until(|cluster| cluster.is_serving(witness));
}

/// Returns generation 2, in which only replicas that generation 1 has found lost hold a checkpoint of stage 1.
fn recover_from_checkpoint_of_lost_replicas() -> TestCluster {
    let mut config = create_config(2, 3);
    config.checkpoints.interval_steps = Some(50);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(60);
    let (mut cluster, witness) = interrupt_recovery(cluster);
    cluster.stop_node(witness);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(15));
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
    cluster.is_generation_pinned = false;
    let voters = vec![cluster.nodes[RECOVERY_VOTER].identity];
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RecoverAcceptingLoss { generation: 2, voters });
    cluster
}

#[test]
fn holders_of_a_checkpoint_follow_a_recovery_from_the_generation_that_they_defer() {
    assert_eq!(recover_from_checkpoint_of_lost_replicas().ledger.get_generation_number(), 2);
}

#[test]
fn recovery_from_a_checkpoint_of_lost_replicas_is_confirmed() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    assert!(confirm_ledger(&mut cluster, RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    (0..4).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 50);
    assert!(confirm_ledger(&mut cluster, RECOVERY_VOTER));
}

#[test]
#[should_panic(expected = "known issue: returned voters defer the recovery whose rollback waits for them")]
fn known_issue_returned_voters_complete_the_rollback_after_a_recovery_from_a_checkpoint() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.run_for(Duration::from_secs(90));
    let is_deferred = cluster.get_status(0).warnings.concat().contains("ignores generation 2");
    assert!(!is_deferred, "known issue: returned voters defer the recovery whose rollback waits for them");
    assert_eq!(cluster.ledger.get_saved_step(), 50);
}

#[test]
fn rollback_with_a_sole_holder_reports_that_it_needs_volunteers() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    cluster.run_for(Duration::from_secs(20));
    let reason = &cluster.get_status(RECOVERY_VOTER).wait_reasons[0];
    for expected in ["the rollback waits for stage 0", "only 1 of the 2 vetted replicas", "invite vetted volunteers"] {
        assert!(reason.contains(expected), "{reason}");
    }
}

/// Until its eviction retires a set, the ledger of a promised replica does not show that its later entries are confirmed.
#[test]
fn promised_replica_defers_a_recovery_after_a_restart_behind_a_partition() {
    let (mut cluster, witness) = continue_after_unconfirmed_recovery(Duration::from_secs(3600));
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
    cluster.partition = [RECOVERY_VOTER, witness].into();
    cluster.restart_node(witness);
    assert_eq!(restart_recovery_voter(&mut cluster), [RECOVERY_VOTER]);
}
