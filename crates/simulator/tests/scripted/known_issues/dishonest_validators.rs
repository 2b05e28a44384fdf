//! The harm that a dishonest first voter or former committee can do. A control omits each trigger.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft::NodeId;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::committee::Committee;
use shapeshift_protocol::ledger::recovery::LedgerSummary;
use shapeshift_protocol::message::{AdmissionMessage, RecoveryMessage, Snapshot};
use shapeshift_protocol::{Input, Ledger, Message, Node};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::recovery::create_paused_cluster;
use crate::relaying::replace_voter;
use crate::signed_restarts::{RECOVERY_VOTER, create_restart, isolate_minority};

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
