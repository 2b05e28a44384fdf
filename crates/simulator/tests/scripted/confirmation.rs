//! A run that saves steps can also confirm them to users.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::FeedMessage;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::has_warning;

#[test]
fn bare_majorities_confirm_long_after_a_change_of_the_replica_sets() {
    let mut config = create_config(2, 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    for stage_index in 0..2 {
        let departing = cluster.list_replicas(stage_index)[3];
        cluster.handle_input(departing, Input::Leave);
        cluster.wait_for_exit(departing);
        cluster.wait_until(|cluster| cluster.list_replicas(stage_index).len() == 3);
    }
    cluster.run_for(Duration::from_secs(10));
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    cluster.wait_for_steps(3);

    let ledger_index = cluster.get_status(0).ledger_index;
    cluster.handle_input(0, Input::ConfirmLedger);
    cluster.wait_until(|cluster| cluster.get_status(0).confirmed_ledger_index >= ledger_index);
}

/// Returns whether node `index` confirms its present ledger within 20 s.
pub fn confirm_ledger(cluster: &mut TestCluster, index: usize) -> bool {
    let ledger_index = cluster.get_status(index).ledger_index;
    (0..40).any(|_| {
        cluster.handle_input(index, Input::ConfirmLedger);
        cluster.run_for(Duration::from_millis(500));
        cluster.get_status(index).confirmed_ledger_index >= ledger_index
    })
}

#[test]
fn restarted_node_needs_the_quorum_of_a_replaced_set() {
    let mut cluster = TestCluster::form(create_config(2, 5));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (voters, witnesses) = (cluster.list_replicas(0), cluster.list_replicas(1));
    voters[3..].iter().for_each(|index| cluster.stop_node(*index));
    cluster.partition.extend(&witnesses);
    cluster.wait_until(|cluster| cluster.list_replicas(0).len() == 3);
    cluster.restart_node(voters[1]);
    cluster.wait_until(|cluster| cluster.is_serving(voters[1]));
    assert!(!confirm_ledger(&mut cluster, voters[1]), "one old disk and the absent nodes could lose the entry");

    cluster.partition = witnesses[3..].iter().copied().collect();
    assert!(confirm_ledger(&mut cluster, voters[1]));
    // The replaced set is retired, so the three voters now suffice.
    cluster.run_for(Duration::from_secs(10));
    witnesses.iter().for_each(|index| cluster.stop_node(*index));
    cluster.execute_action(0, FounderAction::Resume);
    assert!(confirm_ledger(&mut cluster, voters[1]));
}

/// Returns a training run that has lost two of five voters and the last three of `witnesses`, the replicas of stage 1.
fn form_cluster_with_evicted_majority() -> (TestCluster, Vec<usize>) {
    let mut cluster = TestCluster::form(create_config(2, 5));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (voters, witnesses) = (cluster.list_replicas(0), cluster.list_replicas(1));
    voters[3..].iter().chain(&witnesses[2..]).for_each(|index| cluster.stop_node(*index));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    (cluster, witnesses)
}

#[test]
#[should_panic(expected = "known issue: confirmations wait until the founders remove an evicted majority")]
fn known_issue_survivors_of_an_evicted_majority_confirm_without_the_founders() {
    let (mut cluster, _) = form_cluster_with_evicted_majority();
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(300));
    assert!(
        confirm_ledger(&mut cluster, 0),
        "known issue: confirmations wait until the founders remove an evicted majority"
    );
}

#[test]
fn removal_of_evicted_majorities_lets_the_survivors_confirm() {
    let (mut cluster, witnesses) = form_cluster_with_evicted_majority();
    assert!(!confirm_ledger(&mut cluster, 0));
    let reasons = cluster.get_status(witnesses[0]).wait_reasons.join("; ");
    assert!(reasons.contains("propose remove") && reasons.contains(&cluster.nodes[witnesses[2]].identity.to_string()));

    for index in &witnesses[3..] {
        cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[*index].identity));
    }
    assert!([0, witnesses[0]].into_iter().all(|index| confirm_ledger(&mut cluster, index)));
    cluster.wait_until(|cluster| cluster.get_status(0).wait_reasons.is_empty());
}

#[test]
fn replica_that_has_confirmed_nothing_before_needs_no_retired_set() {
    let mut config = create_config(2, 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let departing = cluster.list_replicas(1)[3];
    cluster.handle_input(departing, Input::Leave);
    cluster.wait_for_exit(departing);
    cluster.run_for(Duration::from_secs(10));
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    cluster.wait_for_steps(3);
    let replica = cluster.list_replicas(1)[0];
    assert!(confirm_ledger(&mut cluster, replica));
}

fn has_log(cluster: &TestCluster, index: usize, name: &str) -> bool {
    cluster.read_disk(index).logs.contains_key(name)
}

fn has_fork(cluster: &TestCluster) -> bool {
    (0..6).any(|index| has_log(cluster, index, "fork.log"))
}

/// Recovers generation 1 from sole survivors twice, first with voter 0 and then with voter 1. Returns the second run
/// and a replica that has only the first ledger of voter 0's history. That replica and voter 0 are stopped.
fn create_rival_recoveries(is_first_confirmed: bool) -> (TestCluster, usize) {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let [witness, holder, lost] = cluster.list_replicas(1).try_into().unwrap();
    [1, 2, holder, lost].into_iter().for_each(|index| cluster.stop_node(index));
    let (old_ledger, old_disk) = (cluster.ledger.clone(), cluster.read_disk(witness));
    let has_recovered = |cluster: &TestCluster, index: usize| {
        cluster.get_process(index).unwrap().get_ledger().is_some_and(|ledger| ledger.get_generation_number() == 1)
    };

    cluster.is_consensus_stopped = true;
    let voters = vec![cluster.nodes[0].identity];
    let proposal = cluster.run.create_proposal(FounderAction::RecoverAcceptingLoss { generation: 1, voters }, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.wait_until(|cluster| has_warning(cluster, 0));
    cluster.run_for(Duration::from_secs(8));
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| has_recovered(cluster, 0));
    cluster.partition = [witness].into();
    cluster.restart_node(holder);
    cluster.wait_until(|cluster| has_recovered(cluster, holder));
    cluster.stop_node(holder);
    cluster.is_consensus_stopped = false;
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.partition.clear();
    if is_first_confirmed {
        assert!(confirm_ledger(&mut cluster, 0));
        cluster.stop_node(witness);
        cluster.edit_disk(witness, |contents| *contents = old_disk);
        cluster.restart_node(witness);
    }
    cluster.stop_node(0);

    (cluster.ledger, cluster.leader) = (old_ledger, None);
    cluster.restart_node(1);
    cluster.run_for(Duration::from_secs(5));
    let voters = vec![cluster.nodes[1].identity];
    cluster.execute_action(1, FounderAction::RecoverAcceptingLoss { generation: 1, voters });
    [2, lost].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.execute_action(1, FounderAction::Resume);
    cluster.wait_for_steps(5);
    assert!(confirm_ledger(&mut cluster, 1));
    (cluster, holder)
}

/// Restarts voter 0 while its peers survey the ledger of `holder`. Each gets the voter's lineage first, and its
/// snapshot only on request and if `delivers_snapshots`.
fn restart_voter_after_holder(cluster: &mut TestCluster, holder: usize, delivers_snapshots: bool) {
    cluster.restart_node(holder);
    cluster.wait_until(|cluster| has_log(cluster, holder, "superseded-ledger.log"));
    let mut requesters = BTreeSet::new();
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        Message::Feed(FeedMessage::SnapshotRequest) if recipient == 0 => {
            requesters.insert(sender);
            true
        }
        Message::Feed(FeedMessage::Snapshot(_)) if sender == 0 => delivers_snapshots && requesters.contains(&recipient),
        _ => true,
    });
    cluster.restart_node(0);
}

#[test]
fn unconfirmed_recovery_that_is_longer_than_its_surveyed_ledger_does_not_stop_the_run() {
    let (mut cluster, holder) = create_rival_recoveries(false);
    restart_voter_after_holder(&mut cluster, holder, true);
    cluster.wait_until(|cluster| cluster.is_serving(0) || has_fork(cluster));
    // Every survey has expired after 30 s.
    cluster.run_for(Duration::from_secs(35));
    assert!(!has_fork(&cluster), "an unconfirmed recovery has stopped the run");
    assert!(has_log(&cluster, 0, "superseded-ledger.log"));
    cluster.wait_for_steps(2);
}

#[test]
fn unconfirmed_recovery_that_is_set_aside_before_its_ledger_is_fetched_does_not_stop_the_run() {
    let (mut cluster, holder) = create_rival_recoveries(false);
    restart_voter_after_holder(&mut cluster, holder, false);
    cluster.wait_until(|cluster| has_log(cluster, 0, "superseded-ledger.log") || has_fork(cluster));
    // Every survey has expired after 30 s.
    cluster.run_for(Duration::from_secs(35));
    assert!(!has_fork(&cluster), "an outdated lineage has stopped the run");
    cluster.wait_for_steps(2);
}

/// The running nodes see the same as in `confirmed_recovery_forks_although_its_surveyed_ledger_precedes_the_confirmation`.
#[test]
#[should_panic(expected = "known issue: an unconfirmed recovery whose ledger does not arrive stops the run")]
fn known_issue_unconfirmed_recovery_whose_ledger_does_not_arrive_records_no_fork() {
    let (mut cluster, holder) = create_rival_recoveries(false);
    restart_voter_after_holder(&mut cluster, holder, false);
    let (mut interceptor, mut senders) =
        (std::mem::replace(&mut cluster.interceptor, Box::new(|_, _, _| true)), BTreeSet::new());
    // The voter answers each peer's first request for its lineage, and receives nothing else.
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_request = matches!(message, Message::Feed(FeedMessage::LineageRequest));
        (recipient != 0 || (is_request && senders.insert(sender))) && interceptor(sender, recipient, message)
    });
    // Every survey has expired after 30 s.
    cluster.run_for(Duration::from_secs(35));
    assert!(!has_fork(&cluster), "known issue: an unconfirmed recovery whose ledger does not arrive stops the run");
}

#[test]
fn lagging_holder_of_an_unconfirmed_recovery_fetches_its_own_history_and_records_no_fork() {
    let (mut cluster, holder) = create_rival_recoveries(false);
    let mut has_lineage = false;
    // The holder learns of the voter's entries from its survey, and the voter does not see the run.
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        Message::Feed(FeedMessage::Lineage(_)) if (sender, recipient) == (0, holder) => {
            has_lineage = true;
            true
        }
        Message::Feed(FeedMessage::LineageRequest | FeedMessage::SnapshotRequest) if recipient == 0 => sender == holder,
        Message::Feed(FeedMessage::Snapshot(_)) if sender == 0 => recipient == holder && has_lineage,
        _ => sender != 0 && recipient != 0,
    });
    [0, holder].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| has_log(cluster, holder, "superseded-ledger.log") || has_fork(cluster));
    assert!(!has_fork(&cluster), "an unconfirmed recovery has stopped the run");
    cluster.wait_for_steps(2);
}

#[test]
fn confirmed_recovery_forks_although_its_surveyed_ledger_precedes_the_confirmation() {
    for delivers_snapshots in [true, false] {
        let (mut cluster, holder) = create_rival_recoveries(true);
        restart_voter_after_holder(&mut cluster, holder, delivers_snapshots);
        cluster.wait_until(|cluster| [0, 1].iter().all(|index| has_log(cluster, *index, "fork.log")));
        assert!(!has_log(&cluster, 0, "superseded-ledger.log"), "delivers_snapshots={delivers_snapshots}");
    }
}

/// Restarts every node, and removes two of the three replicas of stage 1 before any process is verified.
fn form_cluster_with_sole_unverified_witness() -> TestCluster {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.interceptor =
        Box::new(|_, _, message| !matches!(message, Message::Feed(FeedMessage::DurabilityRequest(_))));
    (0..6).for_each(|index| cluster.stop_node(index));
    (0..6).for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    for index in cluster.list_replicas(1).split_off(1) {
        cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[index].identity));
    }
    cluster.wait_until(|cluster| cluster.ledger.get_witnesses(1).count() == 1);
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster
}

#[test]
#[should_panic(expected = "known issue: a sole unverified witness cannot rule out a recovery")]
fn known_issue_run_confirms_after_a_restart_and_the_removal_of_all_witnesses_but_one() {
    assert!(
        confirm_ledger(&mut form_cluster_with_sole_unverified_witness(), 0),
        "known issue: a sole unverified witness cannot rule out a recovery"
    );
}

#[test]
fn status_names_only_a_recovery_if_no_absent_replica_can_end_the_wait() {
    let mut cluster = form_cluster_with_sole_unverified_witness();
    assert!(!confirm_ledger(&mut cluster, 0));
    let reasons = cluster.get_status(0).wait_reasons;
    let reason = reasons.iter().find(|reason| reason.contains("has forgotten a recovery")).unwrap();
    assert!(reason.contains("propose recover") && !reason.contains("propose remove"), "{reason}");

    let voters = cluster.nodes[..3].iter().map(|node| node.identity).collect();
    cluster.execute_action(0, FounderAction::RecoverAcceptingLoss { generation: 1, voters });
    assert!(confirm_ledger(&mut cluster, 0));
}
