//! The harm that a dishonest coordinator, first voter or former committee can do. A control omits each trigger.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft::NodeId;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction};
use shapeshift_protocol::ledger::committee::Committee;
use shapeshift_protocol::ledger::evidence::{Evidence, Submission};
use shapeshift_protocol::ledger::recovery::LedgerSummary;
use shapeshift_protocol::message::{AdmissionMessage, RecoveryMessage, Snapshot};
use shapeshift_protocol::{Input, Ledger, Message, Node};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::{create_account_action, create_revocation, has_valid_key};
use crate::departure_rule::form_cluster;
use crate::recovery::create_paused_cluster;
use crate::relaying::replace_voter;
use crate::signed_restarts::{RECOVERY_VOTER, create_restart, isolate_minority};

/// Submits a revocation once a second for three minutes. With `is_omitted`, the first coordinator never proposes it.
fn assert_revocation_commits(is_omitted: bool) {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
    let (action, coordinator, first_step) =
        (create_revocation(&cluster.run, "alice"), cluster.leader, cluster.ledger.get_saved_step());
    let proposal = Box::new(cluster.run.create_proposal(action, 2));
    cluster.proposal_filter = Some(Box::new(move |_, submissions| {
        submissions
            .retain(|it| !is_omitted || !matches!(it.command, Command::Admission(AdmissionCommand::Execute { .. })))
    }));
    let is_revoked = (0..180).any(|index| {
        cluster.handle_input(index % 6, Input::SubmitProposal(proposal.clone()));
        (0..5).for_each(|_| cluster.run_round(Duration::from_millis(200)));
        if cluster.leader != coordinator {
            cluster.proposal_filter = None;
        }
        !has_valid_key(&cluster.ledger, "alice")
    });
    assert!(is_revoked || cluster.ledger.get_saved_step() > first_step + 10, "the coordinator must save steps");
    assert!(is_revoked, "known issue: a coordinator that saves steps can omit a revocation");
}

#[test]
fn honest_coordinator_commits_a_revocation() {
    assert_revocation_commits(false);
}

#[test]
#[should_panic(expected = "known issue: a coordinator that saves steps can omit a revocation")]
fn known_issue_coordinator_that_omits_a_revocation_is_replaced() {
    assert_revocation_commits(true);
}

/// The coordinator of five stages proposes to evict three of the five reachable replicas of `stage_index`.
fn assert_false_eviction_is_refused(stage_index: usize) {
    let formation_sizes = Vec::from_iter((0..5).map(|index| if index == stage_index { 5 } else { 3 }));
    let mut cluster = form_cluster(&formation_sizes, Duration::from_secs(60));
    let forged_index = Rc::new(Cell::new(None));
    let recorded_index = forged_index.clone();
    cluster.proposal_filter = Some(Box::new(move |ledger, submissions| {
        if recorded_index.get().is_none() {
            recorded_index.set(Some(ledger.index));
            let replicas = ledger.saved.as_ref().unwrap().stages[stage_index].holders.iter().copied().take(2).collect();
            let (position, holders, ledger_index) =
                (ledger.get_saved_position(), Clone::clone(&replicas), ledger.index);
            let command = Command::SetReplicas { stage_index, replicas, position, holders, ledger_index };
            *submissions = vec![Submission { command, evidence: Evidence::None }];
        }
    }));
    assert_eq!(cluster.list_replicas(stage_index).len(), 5);
    cluster.wait_until(|cluster| forged_index.get().is_some_and(|index| cluster.ledger.index > index));
    assert_eq!(cluster.list_replicas(stage_index).len(), 5, "known issue: only validators are protected from eviction");
}

#[test]
fn coordinator_cannot_evict_reachable_replicas_of_the_last_validating_stage() {
    assert_false_eviction_is_refused(3);
}

#[test]
#[should_panic(expected = "known issue: only validators are protected from eviction")]
fn known_issue_coordinator_cannot_evict_reachable_replicas_of_a_later_stage() {
    assert_false_eviction_is_refused(4);
}

/// Recovers without `--accept-loss` from a signed ledger that precedes an extension to 20,000 steps. Returns the
/// `total_steps` of an honest replica that had missed the extension, if it follows the recovery.
fn recover_after_extension(ignores_later_entries: bool) -> Option<u64> {
    let mut cluster = create_paused_cluster(2, 3);
    let replica = isolate_minority(&mut cluster);
    let signed_ledger = LedgerSummary::from_ledger(cluster.get_process(RECOVERY_VOTER).unwrap().get_ledger().unwrap());
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.run_for(Duration::from_secs(2));
    let action = create_restart(&cluster, (1, &[RECOVERY_VOTER]), Some(signed_ledger.id.clone()), false);
    let minority = std::mem::take(&mut cluster.partition);
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        _ if minority.contains(&sender) == minority.contains(&recipient) => true,
        // The first voter behaves as if no report had named a later entry.
        Message::Recovery(RecoveryMessage::Report(report)) if ignores_later_entries => {
            (report.ledger, report.locked_entry) = (signed_ledger.clone(), None);
            true
        }
        Message::Recovery(message) => !matches!(message, RecoveryMessage::Handshake(_)),
        _ => false,
    });
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(proposal)));
    cluster.run_for(Duration::from_secs(40));
    let ledger = cluster.get_process(replica).unwrap().get_ledger().unwrap();
    (ledger.get_generation_number() == 1).then_some(ledger.total_steps)
}

#[test]
fn honest_first_voter_keeps_the_entries_after_the_signed_ledger() {
    assert_eq!(recover_after_extension(false), Some(20_000));
}

#[test]
#[should_panic(expected = "known issue: a recovery trusts its first voter")]
fn known_issue_first_voter_cannot_omit_the_entries_after_the_signed_ledger() {
    let is_omitted = recover_after_extension(true).is_some_and(|total_steps| total_steps != 20_000);
    assert!(!is_omitted, "known issue: a recovery trusts its first voter");
}

/// A newcomer's sources omit every ratification, and send a false ledger that `forger_count` of the three first voters
/// have signed after their departure.
fn assert_false_ledger_is_refused(forger_count: usize) {
    const FALSE_INDEX: u64 = 1 << 30;
    let mut cluster = TestCluster::form(create_config(3, 3));
    (0..forger_count).for_each(|index| replace_voter(&mut cluster, index));
    let keys = cluster.run.voters[..forger_count].to_vec();
    let forgery_count = Rc::new(Cell::new(0));
    let recorded_count = forgery_count.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Admission(AdmissionMessage::Ledger(snapshot)) = message {
            let mut ledger = Ledger::from_bytes(&snapshot.bytes).unwrap();
            (ledger.index, ledger.ratifications) = (FALSE_INDEX, Ledger::new(ledger.genesis.clone()).ratifications);
            let forgers = Vec::from_iter(keys.iter().map(|key| NodeId(key.get_public_key().0)));
            let committee = Committee::new(forgers, forger_count).unwrap();
            let endorsement = create_endorsement(&ledger, &committee, (FALSE_INDEX, keys[0].get_public_key()), |id| {
                keys.iter().find(|key| key.get_public_key() == id).map(|key| &**key)
            });
            **snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: Some(endorsement) };
            recorded_count.set(recorded_count.get() + 1);
        }
        true
    });
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|_| forgery_count.get() > 0);
    cluster.run_for(Duration::from_secs(2));
    assert!(
        cluster.get_process(joiner).and_then(Node::get_ledger).is_none_or(|ledger| ledger.index < FALSE_INDEX),
        "known issue: a newcomer trusts a former committee"
    );
}

#[test]
fn newcomer_refuses_a_false_ledger_of_a_third_of_a_former_committee() {
    assert_false_ledger_is_refused(1);
}

#[test]
#[should_panic(expected = "known issue: a newcomer trusts a former committee")]
fn known_issue_newcomer_refuses_a_false_ledger_of_a_former_committee() {
    assert_false_ledger_is_refused(2);
}
