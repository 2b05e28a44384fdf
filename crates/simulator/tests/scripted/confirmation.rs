//! A run that saves steps can also confirm them to users.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::FeedMessage;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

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
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, true));
    assert!(confirm_ledger(&mut cluster, 0));
}
