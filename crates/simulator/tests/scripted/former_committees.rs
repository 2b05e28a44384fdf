//! A committee that has left before an invitation was issued cannot mislead its holder.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft::NodeId;
use shapeshift_protocol::ledger::committee::Committee;
use shapeshift_protocol::message::{AdmissionMessage, Snapshot};
use shapeshift_protocol::{Ledger, Message, Node};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::relaying::replace_voter;

/// A newcomer's sources omit every ratification, and send a false ledger that `forger_count` of the three first voters
/// have signed after their departure.
/// Returns whether the newcomer takes it. With `has_anchor`, its invitation is from `invite --data-dir`.
fn is_false_ledger_accepted(forger_count: usize, has_anchor: bool) -> bool {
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
    let key = cluster.run.create_key();
    let mut invitation = cluster.run.invite_identity(key.get_public_key(), false);
    invitation.contacts = cluster.ledger.get_voter_contacts();
    invitation.anchor = cluster.ledger.create_anchor().filter(|_| has_anchor);
    let joiner = cluster.add_node(key, Some(invitation.to_string().parse().unwrap()));
    cluster.wait_until(|_| forgery_count.get() > 0);
    cluster.run_for(Duration::from_secs(2));
    if cluster.get_process(joiner).and_then(Node::get_ledger).is_some_and(|ledger| ledger.index == FALSE_INDEX) {
        return true;
    }
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    false
}

#[test]
fn newcomer_refuses_a_false_ledger_of_a_third_of_a_former_committee() {
    assert!(!is_false_ledger_accepted(1, false));
}

#[test]
fn newcomer_refuses_a_false_ledger_of_a_former_committee() {
    assert!(!is_false_ledger_accepted(2, true) && !is_false_ledger_accepted(3, true));
}

/// This also shows that the forgery of the previous test is valid for a node that knows only the genesis.
#[test]
#[should_panic(expected = "known issue: an invitation without an anchor names only the first voters")]
fn known_issue_newcomer_without_an_anchor_refuses_a_false_ledger_of_a_former_committee() {
    assert!(
        !is_false_ledger_accepted(2, false),
        "known issue: an invitation without an anchor names only the first voters"
    );
}
