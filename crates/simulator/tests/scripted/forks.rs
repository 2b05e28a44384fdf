//! Two histories halt the run, and a recovery ends every earlier generation.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::io::{ConsensusEvent, ExitReason};
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::{Command, Ledger};
use shapeshift_protocol::message::{AdmissionMessage, FeedMessage, RecoveryMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::{carries_ledger, submit_recovery, wait_for_refusal};
use super::signed_restarts::is_halted;

pub fn holds_lost_entry(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_process(index).unwrap().get_ledger().unwrap().conflicts_with(&cluster.ledger)
}

/// Gives voter 2, behind a partition, an entry that more faulty validators than the bound allows have certified.
pub fn split_history(cluster: &mut TestCluster) {
    let mut ledger = cluster.get_process(2).unwrap().get_ledger().unwrap().clone();
    let abort = Command::Abort { attempt: ledger.attempt };
    let batch = cluster.create_batch(&mut ledger, &[abort]);
    cluster.partition.insert(2);
    cluster.handle_input(2, Input::Consensus(ConsensusEvent::Committed(batch)));
}

#[test]
fn conflicting_certificates_halt_every_node_across_restarts_until_the_founders_choose() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    split_history(&mut cluster);
    cluster.wait_for_steps(10);
    cluster.partition.clear();
    let is_halted = |cluster: &TestCluster| (0..9).all(|index| cluster.get_status(index).activity.contains("forked"));
    cluster.wait_until(is_halted);
    let (ledger_index, saved_step) = (cluster.ledger.index, cluster.ledger.get_saved_step());
    (0..9).for_each(|index| cluster.restart_node(index));
    cluster.run_for(Duration::from_secs(10));
    assert!(is_halted(&cluster) && holds_lost_entry(&cluster, 2));
    assert_eq!(cluster.ledger.index, ledger_index);

    cluster.execute_action(0, FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true));
    assert_eq!(cluster.ledger.get_saved_step(), saved_step);
    cluster.wait_until(|cluster| (0..9).all(|index| cluster.is_serving(index)));
    cluster.wait_for_steps(2);
}

#[test]
fn recovery_is_refused_if_a_member_holds_another_history() {
    let mut config = create_config(2, 5);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (voters, last_stage) = (cluster.list_replicas(0), cluster.list_replicas(1));
    last_stage[3..].iter().for_each(|index| cluster.stop_node(*index));
    let old_disk = cluster.read_disk(last_stage[2]);
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(cluster.pass_read_barrier(0));

    // Three of the five replicas of stage 1 have the entry, and one of them gets an old disk.
    voters.iter().filter(|index| **index != 2).chain(&last_stage[2..]).for_each(|index| cluster.stop_node(*index));
    cluster.edit_disk(last_stage[2], |contents| *contents = old_disk);
    last_stage[2..].iter().for_each(|index| cluster.restart_node(*index));
    cluster.partition.clear();
    submit_recovery(&mut cluster, &[2]);
    let reason = wait_for_refusal(&mut cluster, 2);
    assert!(reason.contains("holds another history") && reason.contains("--accept-loss"), "{reason}");
    assert_eq!(cluster.ledger.total_steps, 20_000);
}

#[test]
fn recovery_that_accepts_a_loss_needs_no_ledger_of_the_other_history() {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(cluster.pass_read_barrier(0));

    cluster.list_replicas(1)[1..].iter().chain(&[1]).for_each(|index| cluster.stop_node(*index));
    cluster.is_consensus_stopped = true;
    cluster.partition.clear();
    cluster.interceptor =
        Box::new(|sender, recipient, message| !([sender, recipient].contains(&2) && carries_ledger(message)));
    cluster.execute_action(0, FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true));
    assert_eq!(cluster.ledger.total_steps, 20_000);
}

#[test]
fn recovered_run_tells_the_voters_that_it_has_dropped_about_its_generation() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.partition = [1, 2].into();
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[0].identity] });
    cluster.run_for(Duration::from_secs(20));

    // Voters that have a coordinator of their own, and have evicted the other nodes, contact nobody.
    let mut contacted_voters = BTreeSet::new();
    cluster.interceptor = Box::new(move |sender, recipient, _| {
        contacted_voters.extend((sender == 0).then_some(recipient));
        ![1, 2].contains(&sender) || contacted_voters.contains(&sender)
    });
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(1) && cluster.is_serving(2));
}

fn recover_with_voter(cluster: &mut TestCluster, index: usize, generation: u64) {
    cluster
        .execute_action(index, FounderAction::create_recovery(generation, vec![cluster.nodes[index].identity], true));
}

/// Chooses the current history over one that has continued after the last recovery.
fn confirm_recovery(cluster: &mut TestCluster) {
    let (voters, generation) = (cluster.list_voters(), cluster.ledger.get_generation_number() + 1);
    let identities = voters.iter().map(|index| cluster.nodes[*index].identity).collect();
    cluster.execute_action(voters[0], FounderAction::create_recovery(generation, identities, true));
}

const NODE_COUNT: usize = 7;

/// Cuts off voter 2 and one replica of stage 1. They are less than a third of the validators, so the rest still admits.
fn form_partitioned_cluster() -> (TestCluster, BTreeSet<usize>) {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![3, NODE_COUNT - 3];
    let mut cluster = TestCluster::form(config);
    let minority = BTreeSet::from([2, cluster.list_replicas(1)[2]]);
    cluster.partition = minority.clone();
    (cluster, minority)
}

/// Admits volunteers until each stage has `replica_count` of them, and returns them.
pub fn admit_newcomers(cluster: &mut TestCluster, replica_count: usize) -> Vec<usize> {
    let mut newcomers = Vec::new();
    while (0..2)
        .any(|stage| cluster.list_replicas(stage).iter().filter(|it| newcomers.contains(*it)).count() < replica_count)
    {
        let index = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.is_serving(index));
        newcomers.push(index);
    }
    newcomers
}

#[test]
fn second_recovery_still_tells_the_voters_that_the_first_has_dropped() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.partition = [1, 2].into();
    for generation in [1, 2] {
        recover_with_voter(&mut cluster, 0, generation);
        cluster.run_for(Duration::from_secs(20));
    }

    let mut contacted_voters = BTreeSet::new();
    cluster.interceptor = Box::new(move |sender, recipient, _| {
        contacted_voters.extend((sender == 0).then_some(recipient));
        ![1, 2].contains(&sender) || contacted_voters.contains(&sender)
    });
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(1) && cluster.is_serving(2));
}

#[test]
fn members_that_only_an_ended_generation_has_admitted_exit_without_the_new_ledger() {
    let (mut cluster, minority) = form_partitioned_cluster();
    let newcomers = admit_newcomers(&mut cluster, 3);
    cluster.partition = (0..cluster.nodes.len()).filter(|index| !minority.contains(index)).collect();
    recover_with_voter(&mut cluster, 2, 1);

    let non_members = newcomers.clone();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        if let Message::Feed(FeedMessage::Snapshot(snapshot)) | Message::Admission(AdmissionMessage::Ledger(snapshot)) =
            message
        {
            let generation_number = Ledger::from_bytes(&snapshot.bytes).unwrap().get_generation_number();
            assert!(generation_number == 0 || !non_members.contains(&recipient));
        }
        true
    });
    assert!(detect_recovery_after_partition(&mut cluster, &newcomers));
    for index in &newcomers {
        assert_eq!(cluster.wait_for_exit(*index), ExitReason::AdmissionLost);
    }
    cluster.wait_until(|cluster| (0..NODE_COUNT).all(|index| cluster.is_serving(index)));

    cluster.partition.extend(&newcomers);
    for index in newcomers {
        cluster.restart_node(index);
        let reasons = cluster.get_status(index).wait_reasons.join("; ");
        assert!(reasons.contains("recovery has ended generation 0"), "{reasons}");
    }
}

#[test]
fn member_that_has_missed_a_recovery_waits_for_it_after_the_document_of_another() {
    let (mut cluster, minority) = form_partitioned_cluster();
    cluster.wait_until(|cluster| !cluster.is_serving(2));
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    cluster.stop_node(newcomer);
    let majority_ledger = cluster.ledger.clone();
    cluster.partition = (0..NODE_COUNT).filter(|index| !minority.contains(index)).collect();
    recover_with_voter(&mut cluster, 2, 1);
    assert!(cluster.pass_read_barrier(2));

    cluster.restart_node(newcomer);
    cluster.wait_until(|cluster| cluster.read_disk(newcomer).logs.contains_key("promise.log"));
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.nodes[newcomer].exit_reason, None);
    assert!(cluster.get_status(newcomer).wait_reasons[0].contains("lacks this admission"));

    minority.into_iter().for_each(|index| cluster.stop_node(index));
    cluster.partition.clear();
    (cluster.ledger, cluster.leader) = (majority_ledger, None);
    recover_with_voter(&mut cluster, 0, 2);
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    assert!(!cluster.get_status(newcomer).wait_reasons.join("; ").contains("lacks this admission"));
}

/// Replaces a founder on one side of a partition, and recovers on the other with the signatures of founders 0 and 1.
/// Returns the run and the newcomers of the first side.
fn replace_founder_during_recovery(founder_index: usize) -> (TestCluster, Vec<usize>) {
    let (mut cluster, minority) = form_partitioned_cluster();
    let newcomers = admit_newcomers(&mut cluster, 3);
    cluster.wait_until(|cluster| !cluster.list_replicas(0).contains(&2));
    let old_key = cluster.run.founders[founder_index].get_public_key();
    let new_key = cluster.run.create_key().get_public_key();
    cluster.execute_action(0, FounderAction::ReplaceFounder { old_key, new_key });
    cluster.run_for(Duration::from_secs(2));
    cluster.partition = (0..cluster.nodes.len()).filter(|index| !minority.contains(index)).collect();
    recover_with_voter(&mut cluster, 2, 1);
    (cluster, newcomers)
}

#[test]
fn generation_that_has_replaced_a_founder_follows_a_recovery_of_the_other_founders() {
    let (mut cluster, newcomers) = replace_founder_during_recovery(2);
    assert!(detect_recovery_after_partition(&mut cluster, &newcomers));
    cluster.wait_until(|cluster| (0..NODE_COUNT).all(|index| cluster.is_serving(index)));
}

/// The other side sees the same as if a former voter had the replaced key and the signature of one other founder.
#[test]
fn recovery_that_needs_a_replaced_founder_halts_once_it_meets_the_other_history() {
    [false, true].into_iter().for_each(assert_halt_after_founder_replacement);
}

/// With `is_repeated`, the recovered side has replaced that founder too.
fn assert_halt_after_founder_replacement(is_repeated: bool) {
    let (mut cluster, newcomers) = replace_founder_during_recovery(0);
    if is_repeated {
        let (old_key, new_key) = (cluster.run.founders[0].get_public_key(), cluster.run.create_key().get_public_key());
        cluster.execute_action(2, FounderAction::ReplaceFounder { old_key, new_key });
    }
    cluster.partition.clear();
    cluster.wait_until(|cluster| is_halted(cluster, 2));
    cluster.restart_node(2);
    assert!(is_halted(&cluster, 2) && !cluster.pass_read_barrier(2) && cluster.pass_read_barrier(newcomers[0]));

    cluster.run.founders.remove(0);
    recover_with_voter(&mut cluster, 0, 2);
    cluster.wait_until(|cluster| (0..NODE_COUNT).all(|index| cluster.is_serving(index) && !is_halted(cluster, index)));
}

/// Stops `voters`, and waits until the ledger has evicted each.
fn evict_voters(cluster: &mut TestCluster, voters: &[usize]) {
    for index in voters {
        cluster.stop_node(*index);
        cluster.wait_until(|cluster| !cluster.list_replicas(0).contains(index));
    }
}

/// Returns a partitioned run and the newcomers of generation 0, which have replaced all first voters. Voter 2 has
/// recovered on the other side, and is the only running member of stage 0 that both ledgers name.
fn create_partition_with_one_shared_voter() -> (TestCluster, Vec<usize>) {
    let (mut cluster, minority) = form_partitioned_cluster();
    let newcomers = admit_newcomers(&mut cluster, 3);
    evict_voters(&mut cluster, &[0, 1]);
    cluster.partition = (0..cluster.nodes.len()).filter(|index| !minority.contains(index)).collect();
    recover_with_voter(&mut cluster, 2, 1);
    admit_newcomers(&mut cluster, 3);
    (cluster, newcomers)
}

/// Heals the partition, and returns whether one of `newcomers` learns within 90 s that generation 0 has ended. That
/// generation has saved since the recovery, so the newcomer exits only after the founders have confirmed their choice.
fn detect_recovery_after_partition(cluster: &mut TestCluster, newcomers: &[usize]) -> bool {
    cluster.partition.clear();
    let is_detected = (0..90).any(|_| {
        cluster.run_for(Duration::from_secs(1));
        newcomers.iter().any(|index| is_halted(cluster, *index))
    });
    if is_detected {
        cluster.run_for(Duration::from_secs(5));
        confirm_recovery(cluster);
        cluster.wait_until(|it| {
            newcomers.iter().any(|index| it.nodes[*index].exit_reason == Some(ExitReason::AdmissionLost))
        });
    }
    is_detected
}

#[test]
fn generation_ends_through_the_only_shared_member_of_stage_zero() {
    let (mut cluster, newcomers) = create_partition_with_one_shared_voter();
    assert!(detect_recovery_after_partition(&mut cluster, &newcomers));
}

#[test]
fn generation_ends_without_a_shared_member_of_stage_zero() {
    let (mut cluster, newcomers) = create_partition_with_one_shared_voter();
    evict_voters(&mut cluster, &[2]);
    assert!(detect_recovery_after_partition(&mut cluster, &newcomers));
}

/// Replaces voter 0, which has recovered without voters 1 and 2, with newcomers. Those two then
/// reach only the newcomers.
fn heal_partition_after_voter_replacement(cluster: &mut TestCluster) {
    let newcomers = admit_newcomers(cluster, 3);
    cluster.stop_node(0);
    cluster.wait_until(|cluster| !cluster.list_replicas(0).contains(&0));
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        // Voters that have a coordinator of their own do not search for other voters.
        let is_introduction = matches!(message, Message::Admission(AdmissionMessage::Introduction { .. }));
        let pair = [sender, recipient];
        !pair.iter().any(|index| [1, 2].contains(index))
            || (pair.iter().any(|index| newcomers.contains(index)) && !is_introduction)
    });
    cluster.partition.clear();
}

#[test]
fn dropped_voters_follow_a_generation_whose_voters_they_do_not_know() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.partition = [1, 2].into();
    recover_with_voter(&mut cluster, 0, 1);
    heal_partition_after_voter_replacement(&mut cluster);
    cluster.wait_until(|cluster| [1, 2].iter().all(|index| cluster.get_status(*index).ledger_index >> 40 == 1));
}

/// Returns a run that voter 0 has recovered, and voter 1 too behind a partition.
fn create_two_recoveries() -> TestCluster {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let replica = cluster.list_replicas(1)[2];
    cluster.partition = [1, 2, replica].into();
    recover_with_voter(&mut cluster, 0, 1);
    let action = FounderAction::create_recovery(1, vec![cluster.nodes[1].identity], true);
    let proposal = cluster.run.create_proposal(action, 2);
    for _ in 0..60 {
        cluster.handle_input(1, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(holds_lost_entry(&cluster, 1));
    cluster.stop_node(replica);
    cluster
}

#[test]
fn recovered_voter_detects_another_recovery_whose_voters_it_does_not_know() {
    let mut cluster = create_two_recoveries();
    heal_partition_after_voter_replacement(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_status(1).activity.contains("forked"));
}

#[test]
fn restarted_voter_of_a_fork_follows_the_recovery_of_the_other_history() {
    let mut cluster = create_two_recoveries();
    let snapshot = cluster.create_snapshot(&cluster.ledger);
    for message in [FeedMessage::ForkNotice { generation_number: 1 }, FeedMessage::Snapshot(snapshot)] {
        cluster.handle_input(1, Input::Message { peer: cluster.nodes[0].identity, message: Message::Feed(message) });
    }
    cluster.restart_node(1);
    assert!(cluster.get_status(1).activity.contains("forked"));
    recover_with_voter(&mut cluster, 0, 2);
    cluster.run_for(Duration::from_secs(20));

    cluster.stop_node(2);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(1));
}

#[test]
fn follower_that_a_fork_has_stopped_polls_for_the_next_generation() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let follower = cluster.list_replicas(1).into_iter().find(|index| !cluster.get_status(*index).is_lead).unwrap();
    let mut other = cluster.ledger.clone();
    other.apply_entry(other.index + 2, &other.encode_entry(&[])).unwrap();
    cluster.wait_for_steps(3);
    let snapshot = cluster.create_snapshot(&other);
    cluster.partition = [follower].into();
    for message in [FeedMessage::ForkNotice { generation_number: 0 }, FeedMessage::Snapshot(snapshot)] {
        let input = Input::Message { peer: cluster.nodes[0].identity, message: Message::Feed(message) };
        cluster.handle_input(follower, input);
    }
    assert!(cluster.get_status(follower).activity.contains("forked"));
    recover_with_voter(&mut cluster, 0, 1);

    // The notices go only to the voters of the follower's ledger, which need not have the next generation.
    let mut has_polled = false;
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        has_polled |= sender == follower && matches!(message, Message::Recovery(RecoveryMessage::Handshake(_)));
        has_polled || ![sender, recipient].contains(&follower)
    });
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.get_status(follower).ledger_index >> 40 == 1 && cluster.is_serving(follower));
}

#[test]
fn joiner_exits_and_gets_no_other_stage_if_a_recovery_gives_up_its_draw() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let joiners = [(); 9].map(|()| cluster.invite_node(true));
    cluster
        .wait_until(|it| it.get_process(0).unwrap().get_ledger().unwrap().admission.candidates.len() == joiners.len());
    let minority = [0, 1, 2].map(|stage_index| cluster.list_replicas(stage_index)[0]);
    (cluster.partition, cluster.is_generation_pinned) = (minority.into(), true);
    let proposal =
        cluster.run.create_proposal(FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true), 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| cluster.get_process(0).unwrap().get_ledger().unwrap().get_generation_number() == 1);
    cluster.stop_node(0);
    cluster.wait_until(|cluster| joiners.iter().all(|index| cluster.nodes[*index].stage_index.is_some()));

    (cluster.partition, cluster.is_generation_pinned) = (joiners.into(), false);
    cluster.restart_node(0);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(5);
    cluster.partition.clear();
    for index in joiners {
        assert_eq!((cluster.wait_for_exit(index), cluster.get_member_id(index)), (ExitReason::AdmissionLost, None));
    }
}
