//! Runs with the generated ledger of weeks of churn.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::{Duration, Instant};

use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::{SecretKey, compute_digest};
use shapeshift_protocol::io::{ConsensusEvent, ExitReason};
use shapeshift_protocol::ledger::admission::{AdmissionStatus, FounderAction, InvitationError, InvitationTerms};
use shapeshift_protocol::message::{AdmissionMessage, Snapshot, SnapshotTransfer};
use shapeshift_protocol::{Input, Ledger, Message, Node, NodeOptions, Output, PublicKey, StoredContents};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, create_config};

use crate::ledger_driver::LedgerDriver;

/// The capacity of the transport's peer table.
const MAX_PEER_COUNT: usize = 16_384;

/// Adds inactive members with credit. They alternate between the stages.
pub(super) fn add_departed_members(ledger: &mut Ledger, departed_count: u32) {
    let mut record = ledger.admission.records.values().last().unwrap().clone();
    record.status = AdmissionStatus::Inactive;
    for index in 0..departed_count {
        let (identity, stage_index) =
            (PublicKey(compute_digest("identity", &index)), index as usize % ledger.get_stage_count());
        let member_id = ledger.add_member(identity, stage_index, vec!["127.0.0.1:7000".to_owned()]);
        record.invitation = Some(InvitationTerms::new(identity, true, DEFAULT_EXPIRY));
        ledger.admission.records.insert(member_id, record.clone());
        ledger.metering.add_training_tokens(identity, stage_index, 1_000_000);
    }
}

fn form_aged_cluster(departed_count: u32) -> TestCluster {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.forge_ledger(|ledger| add_departed_members(ledger, departed_count));
    cluster
}

fn get_chunk_bytes(message: &mut Message) -> Option<&mut bytes::Bytes> {
    let Message::Admission(AdmissionMessage::SnapshotTransfer(_, transfer)) = message else { return None };
    if let SnapshotTransfer::Chunk { bytes, .. } = transfer { Some(bytes) } else { None }
}

/// Returns a run with `departed_count` inactive members, and the node of its first voter.
fn create_aged_run(departed_count: u32) -> (Ledger, Node) {
    let LedgerDriver { run, mut ledger, .. } = LedgerDriver::form(create_config(3, 3), 0);
    for member in ledger.members.values_mut() {
        // Only a registration changes a member's addresses.
        (member.addresses, member.registration_count) = (vec!["127.0.0.1:7000".to_owned()], 1);
    }
    add_departed_members(&mut ledger, departed_count);
    let options = NodeOptions {
        secret_key: run.voters[0].clone(),
        genesis: Some(run.genesis),
        invitation: None,
        addresses: Vec::new(),
        entropy: [0; 32],
        unix_time: Duration::ZERO,
    };
    (ledger, Node::new(options, StoredContents::default(), Instant::now()).unwrap())
}

fn install_ledger(node: &mut Node, ledger: &mut Ledger) {
    ledger.index += 1;
    node.handle(
        Instant::now(),
        Input::Consensus(ConsensusEvent::Restored(Box::new(Snapshot {
            bytes: ledger.to_bytes().into(),
            endorsement: None,
        }))),
    );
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
fn joiner_accepts_the_ledger_of_200_000_identities() {
    let mut config = create_config(2, 3);
    config.placement.unguarded_stages = Some([1].into());
    let mut cluster = TestCluster::form(config);
    let executed = cluster.run.create_proposal(FounderAction::Pause, 2);
    let (key, invitation) = (cluster.run.create_key(), cluster.run.create_invitation(None, DEFAULT_EXPIRY, 2));
    cluster.forge_ledger(|ledger| {
        // The oldest departed member has a stage that no open invitation can draw.
        let mut record = ledger.admission.records.values().last().unwrap().clone();
        (record.status, record.invitation) = (AdmissionStatus::Inactive, Some(invitation.get_terms()));
        let member_id = ledger.add_member(key.get_public_key(), 0, Vec::new());
        ledger.admission.records.insert(member_id, record);
        add_departed_members(ledger, 200_000);
        let mut proposal = executed.clone();
        for index in 0..1_000_000 {
            ledger.record_execution(&proposal);
            proposal.terms.id.copy_from_slice(&compute_digest("proposal", &index)[..16]);
        }
    });
    let chunk_byte_count = Rc::new(Cell::new(0));
    let counter = chunk_byte_count.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        *message = Message::decode(&message.encode()).unwrap();
        counter.set(counter.get() + get_chunk_bytes(message).map_or(0, |bytes| bytes.len()));
        true
    });
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    assert_eq!((chunk_byte_count.get() as f64 / cluster.ledger.count_bytes() as f64).round(), 1.0);
    cluster.stop_node(joiner);

    let bearer = cluster.add_node(SecretKey::from_bytes([7; 32]), Some(invitation.clone()));
    assert_eq!(cluster.wait_for_exit(bearer), ExitReason::Refused(InvitationError::Spent(invitation.get_terms().key)));
    let invitation = cluster.run.create_invitation(None, DEFAULT_EXPIRY, 2);
    let returner = cluster.add_node(key, Some(invitation));
    cluster.wait_until(|cluster| cluster.nodes[returner].stage_index.is_some());
    assert_eq!(cluster.nodes[returner].stage_index, Some(0));
    cluster.stop_node(returner);

    (0..joiner).for_each(|index| cluster.restart_node(index));
    cluster.wait_for_steps(3);
    assert!(cluster.ledger.check_proposal(&executed, 0).unwrap_err().to_string().contains("already executed"));

    (1..3).for_each(|index| cluster.stop_node(index));
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[0].identity] });
    cluster.restart_node(1);
    cluster.wait_for_steps(3);
    assert!(cluster.ledger.to_bytes() == encode_versioned(&cluster.ledger), "a cached segment is outdated");
}

#[test]
fn joiner_copies_a_large_ledger_despite_lost_and_altered_chunks() {
    let mut cluster = form_aged_cluster(10_000);
    let mut chunk_count = 0;
    cluster.interceptor = Box::new(move |_, _, message| {
        let Some(bytes) = get_chunk_bytes(message) else { return true };
        chunk_count += 1;
        if chunk_count == 2 {
            let index = bytes.windows(5).position(|window| window == b":7000").unwrap();
            *bytes = [&bytes[..index], b":7001", &bytes[index + 5..]].concat().into();
        }
        chunk_count % 7 != 0
    });
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    assert!(cluster.nodes[joiner].rejections.concat().contains("no certificate or seal covers"));
}

#[test]
fn joiner_copies_a_large_ledger_once_from_a_source_with_a_slow_uplink() {
    // 1 Mbit/s, shared by 32 uploads.
    const BYTES_PER_SECOND: f64 = 1e6 / 8.0 / 32.0;
    let mut cluster = form_aged_cluster(4_000);
    cluster.execute_action(0, FounderAction::Pause);
    let (queue, mut first_source) = (Rc::new(RefCell::new(VecDeque::new())), None);
    let source_queue = queue.clone();
    cluster.interceptor = Box::new(move |sender, _, message| {
        let Some(byte_count) = get_chunk_bytes(message).map(|bytes| bytes.len()) else { return true };
        if *first_source.get_or_insert(sender) == sender {
            source_queue.borrow_mut().push_back((sender, byte_count, message.clone()));
        }
        false
    });
    let joiner = cluster.invite_node(true);
    let mut sent_byte_count = 0;
    while cluster.get_process(joiner).unwrap().get_ledger().is_none() {
        cluster.wait_until(|_| !queue.borrow().is_empty());
        let (source, byte_count, message) = queue.borrow_mut().pop_front().unwrap();
        cluster.run_for(Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND));
        let peer = cluster.nodes[source].identity;
        cluster.handle_input(joiner, Input::Message { peer, message });
        sent_byte_count += byte_count;
        assert!(
            sent_byte_count < cluster.ledger.count_bytes() * 11 / 10,
            "the source has sent {sent_byte_count} bytes"
        );
    }
    assert!(sent_byte_count > 1 << 20);
}

#[test]
fn joiner_copies_a_large_ledger_after_its_source_has_stalled() {
    let mut cluster = form_aged_cluster(10_000);
    let (mut first_source, mut chunk_count) = (None, 0);
    cluster.interceptor = Box::new(move |sender, _, message| {
        get_chunk_bytes(message).is_none_or(|_| {
            chunk_count += 1;
            *first_source.get_or_insert(sender) != sender || chunk_count < 4
        })
    });
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn member_copies_a_large_ledger_from_a_contact_that_its_own_does_not_name() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (returner, known_count) = (cluster.list_replicas(1)[2], cluster.nodes.len());
    cluster.stop_node(returner);
    while cluster.list_voters().len() == 3 {
        let joiner = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.is_serving(joiner));
    }
    cluster.forge_ledger(|ledger| add_departed_members(ledger, 10_000));
    let contact = Contact { public_key: cluster.nodes[known_count].identity, addresses: Vec::new() };
    cluster.nodes[returner].invitation.as_mut().unwrap().contacts = vec![contact];
    cluster.interceptor = Box::new(move |sender, recipient, _| recipient != returner || sender >= known_count);
    cluster.restart_node(returner);
    let get_index = |cluster: &TestCluster| cluster.get_process(returner).unwrap().get_ledger().unwrap().index;
    let expected_index = cluster.ledger.index;
    assert!(get_index(&cluster) < expected_index);
    cluster.wait_until(|cluster| get_index(cluster) >= expected_index);
}

/// Returns the bytes of the ledger that a newcomer downloads.
fn count_join_bytes(departed_count: u32) -> usize {
    let mut cluster = form_aged_cluster(departed_count);
    cluster.wait_for_steps(10);
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        counter.set(counter.get() + get_chunk_bytes(message).map_or(0, |bytes| bytes.len()));
        true
    });
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    byte_count.get()
}

/// The rules need only a departed member's identity, stage, invitation key and credit.
#[test]
#[should_panic(expected = "known issue: the ledger keeps the whole record of a departed member")]
fn known_issue_departed_member_adds_at_most_128_bytes_to_a_join() {
    let byte_count = count_join_bytes(5000) / 5000;
    assert!(
        byte_count <= 128,
        "known issue: the ledger keeps the whole record of a departed member: {byte_count} bytes"
    );
}
