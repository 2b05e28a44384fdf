//! One voter with the generated ledger of a run that has had weeks of churn.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::Rng;
use shapeshift_protocol::feature::PROTOCOL_VERSION;
use shapeshift_protocol::io::ConsensusEvent;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{AdmissionStatus, InvitationTerms};
use shapeshift_protocol::message::AdmissionMessage;
use shapeshift_protocol::{Input, Ledger, Message, Node, NodeOptions, Output, PublicKey, StoredContents};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, create_config};

use crate::ledger_driver::LedgerDriver;

/// The capacity of the transport's peer table.
const MAX_PEER_COUNT: usize = 16_384;

/// Returns a run with `departed_count` inactive members, and the node of its first voter.
fn create_aged_run(departed_count: u32) -> (Ledger, Node) {
    let LedgerDriver { mut run, mut ledger } = LedgerDriver::form(create_config(3, 3), 0);
    for member in ledger.members.values_mut() {
        // Only a registration changes a member's addresses.
        (member.addresses, member.registration_count) = (vec!["127.0.0.1:7000".to_owned()], 1);
    }
    let last_id = *ledger.members.keys().last().unwrap();
    let (mut member, mut record) = (ledger.members[&last_id].clone(), ledger.admission.records[&last_id].clone());
    (member.is_available, record.status) = (false, AdmissionStatus::Inactive);
    for member_id in (1..=departed_count).map(|offset| MemberId(last_id.0 + offset)) {
        member.public_key = PublicKey(run.rng.random());
        record.invitation = Some(InvitationTerms::new(member.public_key, true, DEFAULT_EXPIRY));
        ledger.members.insert(member_id, member.clone());
        ledger.admission.records.insert(member_id, record.clone());
    }
    let options = NodeOptions {
        secret_key: run.voters[0].clone(),
        genesis: Some(run.genesis),
        invitation: None,
        addresses: Vec::new(),
        entropy: [0; 32],
        max_protocol_version: PROTOCOL_VERSION,
        unix_time: Duration::ZERO,
    };
    (ledger, Node::new(options, StoredContents::default(), Instant::now()).unwrap())
}

fn install_ledger(node: &mut Node, ledger: &mut Ledger) {
    ledger.index += 1;
    node.handle(Instant::now(), Input::Consensus(ConsensusEvent::Restored(ledger.to_bytes().into())));
}

#[test]
fn departed_members_leave_room_for_the_addresses_of_active_ones() {
    let (mut ledger, mut node) = create_aged_run(20_000);
    let mut addresses = BTreeMap::new();
    let first_departed_id = *ledger.members.keys().find(|id| !ledger.admission.is_active(**id)).unwrap();
    for status in [AdmissionStatus::Inactive, AdmissionStatus::Active] {
        ledger.admission.records.get_mut(&first_departed_id).unwrap().status = status;
        install_ledger(&mut node, &mut ledger);
        while let Some(output) = node.poll_output() {
            if let Output::SetAddresses { peer, addresses: peer_addresses } = output {
                addresses.insert(peer, peer_addresses);
            }
        }
        addresses.retain(|_, peer_addresses| !peer_addresses.is_empty());
        assert!(addresses.len() <= MAX_PEER_COUNT / 2, "the transport has {} peers", addresses.len());
        for (_, member) in ledger.members.iter().filter(|(member_id, _)| ledger.admission.is_active(**member_id)) {
            assert_eq!(addresses.get(&member.public_key), Some(&member.addresses));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a joiner refuses the ledger")]
fn known_issue_joiner_accepts_the_ledger_of_200_000_identities() {
    let (mut ledger, mut node) = create_aged_run(200_000);
    install_ledger(&mut node, &mut ledger);
    let joiner = ledger.members.values().last().unwrap().public_key;
    node.handle(Instant::now(), Input::Message { peer: joiner, message: AdmissionMessage::LedgerRequest.into() });
    let outputs = std::iter::from_fn(|| node.poll_output());
    let replies = outputs.filter_map(|output| match output {
        Output::Send { peer, message } if peer == joiner => Some(Message::decode(&message.encode()).err()),
        _ => None,
    });
    let errors: Vec<_> = replies.collect();
    assert!(!errors.is_empty());
    assert!(errors.iter().all(Option::is_none), "known issue: a joiner refuses the ledger: {errors:?}");
}
