//! Many nodes start or restart at once. The tests count the messages, peers and bytes that this costs the voters.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{AdmissionMessage, ControlMessage, FeedMessage, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const VOTER_COUNT: usize = 3;

/// Messages with their senders and recipients.
type Recording = Rc<RefCell<Vec<(usize, usize, Message)>>>;

/// Records every message, and delivers those that `is_delivered` selects.
fn record_messages(
    cluster: &mut TestCluster,
    is_delivered: impl Fn(usize, usize, &Message) -> bool + 'static,
) -> Recording {
    let recording = Recording::default();
    let messages = recording.clone();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        messages.borrow_mut().push((sender, recipient, message.clone()));
        is_delivered(sender, recipient, message)
    });
    recording
}

fn invite_all_nodes(cluster: &mut TestCluster) -> usize {
    (0..cluster.run.count_formation_volunteers()).map(|_| cluster.invite_node(true)).count()
}

#[test]
fn applicants_back_off_and_spread_their_retries_while_no_voter_answers() {
    let mut cluster = TestCluster::start(create_config(4, 16));
    let recording = record_messages(&mut cluster, |sender, _, _| sender < VOTER_COUNT);
    let applicant_count = invite_all_nodes(&mut cluster);
    let mut request_counts = Vec::new();
    for _ in 0..240 {
        cluster.run_for(Duration::from_millis(250));
        request_counts.push(recording.take().iter().filter(|(sender, ..)| *sender >= VOTER_COUNT).count());
    }
    assert_eq!(request_counts[0], applicant_count);
    assert!(request_counts[1..].iter().all(|count| *count < applicant_count / 2), "{request_counts:?}");
    assert!(request_counts.iter().sum::<usize>() <= 8 * applicant_count, "{request_counts:?}");

    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_for_steps(1);
}

#[test]
fn applicant_that_starts_before_the_election_needs_one_voter_and_one_request() {
    let mut cluster = TestCluster::start(create_config(8, 16));
    let recording = record_messages(&mut cluster, |_, _, _| true);
    let applicant_count = invite_all_nodes(&mut cluster);
    cluster.wait_for_steps(1);

    let (mut contacts, mut request_count, mut ledger_count) = (BTreeSet::new(), 0, 0);
    for (sender, recipient, message) in recording.take() {
        match message {
            Message::Admission(AdmissionMessage::JoinRequest { .. }) => {
                contacts.insert((sender, recipient));
                request_count += 1;
            }
            Message::Admission(AdmissionMessage::Ledger(_)) => ledger_count += usize::from(sender < VOTER_COUNT),
            _ => {}
        }
    }
    assert_eq!((contacts.len(), request_count), (applicant_count, applicant_count));
    // One copy for each later stage, and those of stage 0.
    assert!(ledger_count <= 7 + 16 - VOTER_COUNT, "the voters sent {ledger_count} copies of the ledger");
}

#[test]
fn few_replicas_of_a_stage_report_while_its_connections_are_slow_after_a_restart() {
    let mut cluster = TestCluster::form(create_config(3, 24));
    let recording = record_messages(&mut cluster, |_, _, message| {
        !matches!(message, Message::Control(ControlMessage::Heartbeat(_)))
    });
    (0..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
    cluster.run_for(Duration::from_millis(1400));

    let mut reporters = BTreeMap::<_, BTreeSet<_>>::new();
    let mut connections = BTreeSet::new();
    for (sender, recipient, message) in recording.take() {
        if matches!(message, Message::Control(ControlMessage::Report(_))) {
            reporters.entry(cluster.nodes[sender].stage_index).or_default().insert(sender);
        } else if matches!(message, Message::Control(ControlMessage::Heartbeat(_))) {
            connections.insert((sender.min(recipient), sender.max(recipient)));
        }
    }
    assert!(connections.len() <= 3 * 6 * 24, "{} of {} pairs connected", connections.len(), 3 * 24 * 23 / 2);
    assert_eq!(reporters.len(), 3);
    assert!(reporters.values().all(|senders| senders.len() <= 6), "{reporters:?}");

    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_for_steps(2);
}

#[test]
fn restart_costs_few_ledger_bytes_and_validators_receive_no_second_copy() {
    let mut cluster = TestCluster::form(create_config(6, 8));
    cluster.wait_until(|cluster| cluster.ledger.ratifications.get_committee().get_validators().len() == 32);
    let recording = record_messages(&mut cluster, |_, _, _| true);
    (0..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| (0..cluster.nodes.len()).all(|index| cluster.is_serving(index)));
    cluster.wait_for_steps(2);

    let mut registration_sizes = BTreeMap::new();
    for (_, recipient, message) in recording.take() {
        let Message::Feed(FeedMessage::Entries(batch)) = message else { continue };
        assert!(cluster.nodes[recipient].stage_index >= Some(4));
        let decode = |bytes| cluster.ledger.decode_entry(bytes).unwrap();
        for command in batch.entries.iter().flat_map(|entry| decode(&entry.bytes)) {
            if let Command::Register { member_id, .. } = command {
                registration_sizes.insert(member_id, postcard::experimental::serialized_size(&command).unwrap());
            }
        }
    }
    assert_eq!(registration_sizes.len(), cluster.nodes.len());
    assert!(registration_sizes.values().all(|size| *size <= 16), "{registration_sizes:?}");
}

#[test]
fn member_limits_its_copies_of_the_ledger_and_answers_the_waiting_requests_later() {
    let mut cluster = TestCluster::form(create_config(8, 32));
    cluster.execute_action(0, FounderAction::Pause);
    let recording = record_messages(&mut cluster, |_, _, _| true);
    let count_copies = || {
        let is_copy = |message: &Message| matches!(message, Message::Admission(AdmissionMessage::Ledger(_)));
        recording.borrow().iter().filter(|(_, _, message)| is_copy(message)).count()
    };
    let (request_count, ledger_byte_count) = (cluster.nodes.len() - 1, cluster.ledger.to_bytes().len());
    (1..=request_count).for_each(|sender| cluster.inject_message(sender, 0, AdmissionMessage::LedgerRequest));
    cluster.run_for(Duration::from_secs(1));
    let first_count = count_copies();
    assert!(first_count < request_count && (first_count - 1) * ledger_byte_count < 4 << 20, "{first_count} copies");

    cluster.run_for(Duration::from_secs(2));
    assert!(count_copies() > first_count, "{} copies", count_copies());
}

#[test]
fn replica_requests_the_certificates_of_a_large_stage_gradually() {
    let mut cluster = TestCluster::start(create_config(3, 24));
    invite_all_nodes(&mut cluster);
    cluster.wait_until(|cluster| cluster.ledger.saved.is_some());
    let recording = record_messages(&mut cluster, |_, _, message| !matches!(message, Message::Step(_)));
    let mut total_count = 0;
    for _ in 0..20 {
        cluster.run_for(TICK_INTERVAL);
        let mut request_counts = BTreeMap::<usize, usize>::new();
        for (sender, recipient, message) in recording.take() {
            if matches!(message, Message::Admission(AdmissionMessage::CertificateRequest))
                && cluster.nodes[sender].stage_index == cluster.nodes[recipient].stage_index
            {
                *request_counts.entry(sender).or_default() += 1;
            }
        }
        assert!(request_counts.values().all(|count| *count <= 2), "{request_counts:?}");
        total_count += request_counts.values().sum::<usize>();
    }
    assert!(total_count >= 2 * 24, "{total_count} requests");
}

#[test]
fn run_forms_although_a_few_of_its_members_have_left() {
    let mut cluster = TestCluster::start(create_config(2, 8));
    let applicant_count = invite_all_nodes(&mut cluster);
    cluster.wait_until(|cluster| cluster.ledger.members.len() == VOTER_COUNT + applicant_count);
    let is_in_last_stage =
        |index: &usize| cluster.ledger.get_member_stage(cluster.get_member_id(*index).unwrap()) == Some(1);
    let leavers = Vec::from_iter((0..cluster.nodes.len()).filter(is_in_last_stage).take(2));
    leavers.iter().for_each(|index| cluster.stop_node(*index));
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.ledger.get_saved_position(), None, "the run has started with six of eight replicas");
    cluster.restart_node(leavers[0]);
    cluster.wait_for_steps(1);
}

#[test]
fn lead_of_a_large_stage_sends_few_copies_of_an_entry_and_outlives_a_relay() {
    let mut config = create_config(5, 3);
    config.placement.formation_sizes = vec![3, 3, 3, 3, 40];
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    let recording = record_messages(&mut cluster, |_, _, _| true);
    cluster.wait_for_steps(5);
    let (mut copy_counts, mut relays) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
    for (sender, recipient, message) in recording.take() {
        relays.extend(matches!(message, Message::Feed(FeedMessage::Relay { .. })).then_some(recipient));
        if let Message::Feed(FeedMessage::Entries(batch) | FeedMessage::Relay { batch, .. }) = message {
            *copy_counts.entry((sender, batch.endorsement.state.index)).or_default() += 1;
        }
    }
    assert!(copy_counts.values().all(|count| *count <= 7), "{copy_counts:?}");

    let faulty_relay = relays.into_iter().find(|index| cluster.nodes[*index].stage_index == Some(4)).unwrap();
    cluster.interceptor =
        Box::new(move |sender, _, message| sender != faulty_relay || !matches!(message, Message::Feed(_)));
    cluster.wait_for_steps(5);
    let index = cluster.ledger.index;
    cluster.wait_until(|it| {
        (0..it.nodes.len()).all(|node| it.get_process(node).unwrap().get_ledger().unwrap().index >= index)
    });
}

#[test]
fn few_members_dial_stage_0_while_a_large_run_has_no_coordinator() {
    let mut config = create_config(12, 3);
    config.placement.formation_sizes = [vec![3; 4], vec![24; 8]].concat();
    let mut cluster = TestCluster::form(config);
    cluster.list_replicas(0).into_iter().for_each(|index| cluster.stop_node(index));
    let recording = record_messages(&mut cluster, |_, _, _| true);
    cluster.run_for(Duration::from_secs(9));
    let senders = recording.take().into_iter().filter_map(|(sender, recipient, message)| {
        (recipient < VOTER_COUNT && matches!(message, Message::Admission(_))).then_some(sender)
    });
    let sender_count = BTreeSet::from_iter(senders).len();
    assert!((1..cluster.nodes.len() / 2).contains(&sender_count), "sender_count={sender_count}");
}

#[test]
fn joiner_sends_heartbeats_to_few_replicas_of_its_stage() {
    let mut cluster = TestCluster::form(create_config(2, 16));
    cluster.wait_for_steps(2);
    let recording = record_messages(&mut cluster, |_, _, _| true);
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    let recipients = recording.take().into_iter().filter_map(|(sender, recipient, message)| {
        (sender == joiner && matches!(message, Message::Control(ControlMessage::Heartbeat(_)))).then_some(recipient)
    });
    let recipients = BTreeSet::from_iter(recipients);
    assert!(recipients.len() <= 6, "{recipients:?}");
}
