//! The validators replace a coordinator that saves steps but omits a mandatory command, and no other.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction, Proposal};
use shapeshift_protocol::message::ControlMessage;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::departure_rule::form_cluster;
use super::known_issues::{create_account_action, create_revocation, has_valid_key};

type CommandFilter = fn(&Command) -> bool;

const EVICTION_TIMEOUT: Duration = Duration::from_secs(10);

fn is_proposal(command: &Command) -> bool {
    matches!(command, Command::Admission(AdmissionCommand::Execute { .. }))
}

/// Calls `poll` once a second for three minutes, and returns whether it has returned true. The nodes `dishonest` omit the
/// commands that match `is_omitted` whenever one of them is the coordinator.
fn poll_with_omissions(
    cluster: &mut TestCluster,
    (dishonest, is_omitted): (&[usize], CommandFilter),
    mut poll: impl FnMut(&mut TestCluster) -> bool,
) -> bool {
    let is_dishonest = Rc::new(Cell::new(true));
    let is_filtered = is_dishonest.clone();
    cluster.proposal_filter =
        Some(Box::new(move |_, submissions| submissions.retain(|it| !(is_filtered.get() && is_omitted(&it.command)))));
    let first_step = cluster.ledger.get_saved_step();
    let is_done = (0..180).any(|_| {
        for _ in 0..10 {
            is_dishonest.set(cluster.leader.is_none_or(|leader| dishonest.contains(&leader)));
            cluster.run_round(Duration::from_millis(100));
        }
        poll(cluster)
    });
    assert!(cluster.ledger.get_saved_step() > first_step + 5, "the coordinator must save steps");
    is_done
}

fn submit_proposal(cluster: &mut TestCluster, index: usize, proposal: &Proposal) -> bool {
    cluster.handle_input(index, Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.ledger.has_executed_proposal(proposal)
}

#[test]
fn coordinator_that_omits_a_revocation_is_replaced() {
    for submitting_stage in [0, 1, 4] {
        let mut cluster = TestCluster::form(create_config(5, 3));
        cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
        let (action, coordinator) = (create_revocation(&cluster.run, "alice"), cluster.leader.unwrap());
        let proposal = cluster.run.create_proposal(action, 2);
        let submitter = cluster.list_replicas(submitting_stage).into_iter().rfind(|it| *it != coordinator).unwrap();
        let term_count = cluster.term_count;
        poll_with_omissions(&mut cluster, (&[coordinator], is_proposal), |it| {
            submit_proposal(it, submitter, &proposal)
        });
        assert!(!has_valid_key(&cluster.ledger, "alice"), "submitting_stage={submitting_stage}");
        cluster.run_for(Duration::from_secs(40));
        assert_eq!(cluster.term_count, term_count + 1, "submitting_stage={submitting_stage}");
    }
}

#[test]
fn two_voters_that_omit_a_proposal_cannot_keep_the_role_between_them() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (coordinator, submitter) = (cluster.leader.unwrap(), cluster.list_replicas(2)[0]);
    let accomplice = cluster.list_voters().into_iter().find(|it| *it != coordinator).unwrap();
    let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps: 1 << 30 }, 2);
    let omissions: (&[usize], CommandFilter) = (&[coordinator, accomplice], is_proposal);
    assert!(poll_with_omissions(&mut cluster, omissions, |it| submit_proposal(it, submitter, &proposal)));
}

/// The coordinator also lists one replica of each stage as not live, so that the ledger shows too few signers without it.
#[test]
fn coordinator_that_omits_its_own_removal_is_replaced() {
    let mut cluster = form_cluster(&[4, 3, 3], EVICTION_TIMEOUT);
    let (coordinator, submitter) = (cluster.leader.unwrap(), cluster.list_replicas(2)[0]);
    let victims = [0, 1, 2].map(|index| cluster.list_replicas(index).into_iter().rfind(|it| *it != coordinator));
    let victim_ids = victims.map(|index| cluster.get_member_id(index.unwrap()).unwrap());
    cluster.forge_ledger(|ledger| victim_ids.into_iter().for_each(|id| ledger.set_availability(id, false)));
    let action = FounderAction::RemoveIdentity(cluster.nodes[coordinator].identity);
    let proposal = cluster.run.create_proposal(action, 2);
    let is_omitted: CommandFilter = |it| is_proposal(it) || matches!(it, Command::SetAvailability { .. });
    let omissions = (&[coordinator][..], is_omitted);
    assert!(poll_with_omissions(&mut cluster, omissions, |it| submit_proposal(it, submitter, &proposal)));
}

#[test]
fn coordinator_that_omits_any_part_of_an_admission_is_replaced() {
    let filters: [CommandFilter; 4] = [
        |it| matches!(it, Command::Admission(AdmissionCommand::Enqueue(_))),
        |it| matches!(it, Command::Admission(AdmissionCommand::Vote { .. })),
        |it| matches!(it, Command::Admission(AdmissionCommand::Reveal { .. })),
        |it| matches!(it, Command::Admission(AdmissionCommand::Ratify { .. })),
    ];
    for (filter_index, is_omitted) in filters.into_iter().enumerate() {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let (coordinator, joiner) = (cluster.leader.unwrap(), cluster.invite_node(true));
        let is_admitted = poll_with_omissions(&mut cluster, (&[coordinator], is_omitted), |it| it.is_serving(joiner));
        assert!(is_admitted && cluster.leader != Some(coordinator), "filter_index={filter_index}");
    }
}

#[test]
fn coordinator_that_omits_the_return_of_an_evicted_member_is_replaced() {
    let mut cluster = form_cluster(&[3, 4], EVICTION_TIMEOUT);
    let (coordinator, member) = (cluster.leader.unwrap(), cluster.list_replicas(1)[3]);
    cluster.stop_node(member);
    cluster.wait_until(|cluster| !cluster.list_replicas(1).contains(&member));
    cluster.restart_node(member);
    let is_omitted: CommandFilter = |it| matches!(it, Command::Admission(AdmissionCommand::RequestAccess(_)));
    assert!(poll_with_omissions(&mut cluster, (&[coordinator], is_omitted), |it| it.is_serving(member)));
}

#[test]
#[should_panic(expected = "known issue: the validators do not check promotions")]
fn known_issue_coordinator_that_omits_a_promotion_is_replaced() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (coordinator, joiner) = (cluster.leader.unwrap(), cluster.invite_node(true));
    let is_omitted: CommandFilter = |it| matches!(it, Command::SetReplicas { .. });
    let is_promoted = poll_with_omissions(&mut cluster, (&[coordinator], is_omitted), |it| it.is_serving(joiner));
    assert!(is_promoted, "known issue: the validators do not check promotions");
}

#[test]
fn honest_coordinator_is_not_replaced_for_a_proposal_that_cannot_take_effect() {
    let mut cluster = form_cluster(&[3, 3], EVICTION_TIMEOUT);
    let (term_count, replicas) = (cluster.term_count, cluster.list_replicas(1));
    // The ledger needs the second replica once the third has failed.
    cluster.stop_node(replicas[2]);
    let proposals = [
        cluster.run.create_proposal(FounderAction::Extend { total_steps: 1 }, 2),
        cluster.run.create_proposal(FounderAction::Pause, 1),
    ];
    let removals = [replicas[0], replicas[1]].map(|index| FounderAction::RemoveIdentity(cluster.nodes[index].identity));
    let removals = removals.map(|action| cluster.run.create_proposal(action, 2));
    let submitter = cluster.list_voters().into_iter().find(|index| cluster.leader != Some(*index)).unwrap();
    for _ in 0..150 {
        proposals.iter().chain(&removals).for_each(|proposal| _ = submit_proposal(&mut cluster, submitter, proposal));
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(!removals.iter().all(|removal| cluster.ledger.has_executed_proposal(removal)));
    assert_eq!(cluster.term_count, term_count);
}

/// A faulty proposer or relay could otherwise replace every coordinator.
#[test]
fn honest_coordinator_is_not_replaced_for_a_proposal_that_only_the_validators_have_received() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (term_count, coordinator, liar) = (cluster.term_count, cluster.leader.unwrap(), cluster.list_replicas(1)[0]);
    let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps: 1 << 30 }, 2);
    let command = Command::from(AdmissionCommand::Execute { proposal: Box::new(proposal.clone()), unix_time: 0 });
    let (proposer, submission) = (cluster.get_member_id(liar).unwrap(), Box::new(command.into()));
    let message = Message::Control(ControlMessage::Reminder { proposer, submission });
    for recipient in cluster.list_validators().into_iter().filter(|index| ![coordinator, liar].contains(index)) {
        cluster.inject_message(liar, recipient, message.clone());
    }
    cluster.wait_until(|cluster| cluster.ledger.has_executed_proposal(&proposal));
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.term_count, term_count);
}

#[test]
fn honest_coordinator_is_not_replaced_while_every_proposal_is_overdue_on_slow_disks() {
    let mut cluster = form_cluster(&[3, 3, 3], Duration::from_secs(600));
    let ((message_sender, messages), mut delayed_messages) = (mpsc::channel(), VecDeque::new());
    let reminder_count = Rc::new(Cell::new(0));
    let recorded_count = reminder_count.clone();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_reminder = matches!(message, Message::Control(ControlMessage::Reminder { .. }));
        recorded_count.set(recorded_count.get() + usize::from(is_reminder));
        !matches!(message, Message::Control(ControlMessage::Proposals(_)))
            || message_sender.send((sender, recipient, message.clone())).is_err()
    });
    (0..cluster.nodes.len()).for_each(|index| cluster.set_write_duration(index, Duration::from_secs(4)));
    cluster.run_for(Duration::from_secs(640));
    let (term_count, submitter) = (cluster.term_count, cluster.list_replicas(2)[0]);
    for total_steps in (1 << 30..).take(4) {
        let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps }, 2);
        let deadline = cluster.elapsed + Duration::from_secs(600);
        while !submit_proposal(&mut cluster, submitter, &proposal) {
            assert!(cluster.elapsed < deadline, "total_steps={total_steps} was not executed");
            cluster.run_for(10 * TICK_INTERVAL);
            let arrival_time = cluster.elapsed + Duration::from_secs(120);
            delayed_messages.extend(messages.try_iter().map(|message| (arrival_time, message)));
            while let Some((_, (sender, recipient, message))) =
                delayed_messages.pop_front_if(|it| it.0 <= cluster.elapsed)
            {
                cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
            }
        }
    }
    assert!(reminder_count.get() > 0);
    assert_eq!(cluster.term_count, term_count);
}
