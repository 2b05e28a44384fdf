//! A recovery that accepts a loss gives up nothing that was saved or executed after its seal.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::recovery::RestartDocument;
use shapeshift_protocol::message::{FeedMessage, RecoveryMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::{create_paused_cluster, get_generation_number, has_superseded_ledger, holds_saved_version};
use super::signed_restarts::{
    RECOVERY_VOTER, crash_after_seal, create_restart, is_halted, isolate_minority, query_ledgers,
};

/// Lets generation 0 train after the seal of generation 1, whose first voter is down. Returns the nodes that train.
fn train_after_seal(cluster: &mut TestCluster) -> Vec<usize> {
    let replica = isolate_minority(cluster);
    crash_after_seal(cluster);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    (0..6).filter(|index| ![replica, RECOVERY_VOTER].contains(index)).collect()
}

/// Waits until each of `indices` has halted or has left generation 0, and asserts that it has halted.
fn wait_for_halt(cluster: &mut TestCluster, indices: &[usize]) {
    let has_followed = |cluster: &TestCluster, index| get_generation_number(cluster, index) > 0;
    cluster.wait_until(|cluster| indices.iter().all(|it| is_halted(cluster, *it) || has_followed(cluster, *it)));
    assert!(!indices.iter().any(|index| has_followed(cluster, *index)), "generation 0 was replaced");
}

#[test]
fn saves_after_the_seal_outlast_the_return_of_the_first_voter_until_the_founders_choose() {
    for chosen_voter in [0, RECOVERY_VOTER] {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let majority = train_after_seal(&mut cluster);
        cluster.restart_node(RECOVERY_VOTER);
        wait_for_halt(&mut cluster, &majority);
        let (previous_ledger, sealed_step) = (cluster.ledger.clone(), cluster.get_status(RECOVERY_VOTER).saved_step);
        assert!(sealed_step < previous_ledger.get_saved_step());

        // Generation 1 saves with new volunteers, after which its followers would delete their earlier versions.
        cluster.is_generation_pinned = false;
        cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
        (0..4).for_each(|_| _ = cluster.invite_node(true));
        cluster.execute_action(RECOVERY_VOTER, FounderAction::Resume);
        cluster.wait_for_steps(2);
        cluster.execute_action(RECOVERY_VOTER, FounderAction::Pause);
        majority.iter().for_each(|index| cluster.restart_node(*index));
        cluster.run_for(Duration::from_secs(20));
        wait_for_halt(&mut cluster, &majority);
        let (reason, warnings) = (&cluster.get_status(0).wait_reasons[0], cluster.get_status(RECOVERY_VOTER).warnings);
        assert!(reason.contains("has continued after a recovery"), "{reason}");
        assert!(warnings.concat().contains("holds another history"), "{warnings:?}");

        let expected = if chosen_voter == 0 { &previous_ledger } else { &cluster.ledger }.get_saved_position();
        let result = query_ledgers(&mut cluster, RECOVERY_VOTER);
        let ledger = result.find_history(&cluster.nodes[chosen_voter].identity).unwrap().newest_ledger.clone();
        let action = create_restart(&cluster, (result.next_generation, &[chosen_voter]), Some(ledger), true);
        cluster.execute_action(RECOVERY_VOTER, action);
        assert_eq!(cluster.ledger.get_saved_position(), expected);
        cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index) && !is_halted(cluster, index)));
        cluster.execute_action(chosen_voter, FounderAction::Resume);
        cluster.wait_for_steps(2);
    }
}

#[test]
fn snapshot_without_a_handshake_does_not_replace_the_saves_after_the_seal() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    train_after_seal(&mut cluster);
    cluster.partition = [RECOVERY_VOTER].into();
    cluster.restart_node(RECOVERY_VOTER);
    let snapshot = cluster.create_snapshot(cluster.get_process(RECOVERY_VOTER).unwrap().get_ledger().unwrap());
    let peer = cluster.nodes[RECOVERY_VOTER].identity;
    cluster.handle_input(0, Input::Message { peer, message: Message::Feed(FeedMessage::Snapshot(snapshot)) });
    assert!(is_halted(&cluster, 0) && get_generation_number(&cluster, 0) == 0);
}

/// The transport delivers queued messages when a partition heals.
#[test]
fn late_request_for_a_promise_does_not_extend_the_accepted_loss() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let majority = train_after_seal(&mut cluster);
    cluster.restart_node(RECOVERY_VOTER);
    let sealed = RestartDocument::from_ledger(cluster.get_process(RECOVERY_VOTER).unwrap().get_ledger().unwrap());
    let document = Box::new(RestartDocument { seal: None, ..sealed.unwrap() });
    let (peer, request) = (
        cluster.nodes[RECOVERY_VOTER].identity,
        RecoveryMessage::Prepare {
            document,
            version: None,
            named_ledger: Box::new(cluster.ledger.compute_id()),
            requires_promise: true,
        },
    );
    for index in &majority {
        cluster.handle_input(*index, Input::Message { peer, message: request.clone().into() });
        assert!(cluster.read_disk(*index).logs.contains_key("promise.log"));
    }
    wait_for_halt(&mut cluster, &majority);
}

#[test]
fn proposal_after_the_seal_outlasts_a_further_recovery_that_accepts_no_loss() {
    let mut cluster = create_paused_cluster(2, 3);
    let replica = isolate_minority(&mut cluster);
    crash_after_seal(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });

    (cluster.partition, cluster.is_generation_pinned) = ([RECOVERY_VOTER, replica].into(), false);
    cluster.restart_node(RECOVERY_VOTER);
    cluster.wait_until(|cluster| get_generation_number(cluster, replica) == 1);
    cluster.execute_action(RECOVERY_VOTER, create_restart(&cluster, (2, &[RECOVERY_VOTER]), None, false));
    cluster.partition.clear();
    wait_for_halt(&mut cluster, &[0, 1]);
    assert_eq!(cluster.get_status(0).total_steps, 20_000);
}

#[test]
fn validators_that_have_only_registered_after_the_seal_follow() {
    let mut cluster = create_paused_cluster(2, 3);
    isolate_minority(&mut cluster);
    crash_after_seal(&mut cluster);
    cluster.restart_node(0);
    assert!(cluster.pass_read_barrier(0));

    cluster.is_generation_pinned = false;
    cluster.restart_node(RECOVERY_VOTER);
    cluster.wait_until(|cluster| has_superseded_ledger(cluster, 0) && (0..6).all(|index| cluster.is_serving(index)));
}

#[test]
fn member_that_has_missed_saves_follows_a_first_voter_whose_clock_is_behind() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.run_for(Duration::from_secs(30));
    let absent = cluster.list_replicas(1)[0];
    cluster.stop_node(absent);
    cluster.wait_for_steps(5);
    cluster.set_unix_time(RECOVERY_VOTER, Duration::ZERO);
    cluster.execute_action(0, create_restart(&cluster, (1, &[RECOVERY_VOTER, 0, 1]), None, true));
    cluster.restart_node(absent);
    cluster.wait_until(|cluster| cluster.is_serving(absent) && holds_saved_version(cluster, absent));
}

/// Generation 1 has no entry and a single holder, so no user has seen it.
#[test]
#[should_panic(expected = "known issue: the voter of an abandoned recovery halts the run")]
fn known_issue_run_continues_after_the_voter_of_an_abandoned_recovery_returns() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let majority = train_after_seal(&mut cluster);
    cluster.restart_node(RECOVERY_VOTER);
    cluster.run_for(Duration::from_secs(20));
    let is_stopped = majority.iter().any(|index| is_halted(&cluster, *index));
    assert!(!is_stopped, "known issue: the voter of an abandoned recovery halts the run");
    cluster.wait_for_steps(2);
}
