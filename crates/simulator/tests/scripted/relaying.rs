//! Neither one member nor `f` validators can forge the ledger.

use std::time::Duration;

use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::committee::Committee;
use shapeshift_protocol::ledger::{Command, Entry, MemberId};
use shapeshift_protocol::message::{
    AdmissionMessage, AnnouncementVersion, ControlMessage, CoordinatorAnnouncement, EntryBatch, FeedMessage,
    RecoveryMessage, Snapshot,
};
use shapeshift_protocol::{Ledger, Message};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::forgery::has_rejection;

/// Exceeds every index and term of a test run.
const FALSE_COUNTER: u64 = 1 << 30;

fn get_node_ledger(cluster: &TestCluster, index: usize) -> &Ledger {
    cluster.get_process(index).unwrap().get_ledger().unwrap()
}

/// Continues `ledger` with a false entry, which the nodes `forgers` endorse. With `signs_for_all`, the first of them also
/// signs in the name of every other validator.
fn forge_state(
    cluster: &TestCluster,
    mut ledger: Ledger,
    forgers: &[usize],
    signs_for_all: bool,
) -> (EntryBatch, Snapshot) {
    let bytes = encode_versioned(&[Command::Abort { attempt: ledger.attempt }][..]).into();
    let entry = Entry { previous_index: ledger.index, index: ledger.index + FALSE_COUNTER, bytes };
    let committee = ledger.get_committee();
    ledger.apply_entry(entry.index, &entry.bytes).unwrap();
    let first = &cluster.nodes[forgers[0]];
    let endorsement = create_endorsement(&ledger, &committee, (FALSE_COUNTER, first.identity), |key| {
        let forger = forgers.iter().map(|index| &cluster.nodes[*index]).find(|node| node.identity == key);
        forger.or(signs_for_all.then_some(first)).map(|node| &*node.key)
    });
    let snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: Some(endorsement.clone()) };
    (EntryBatch { entries: vec![entry], endorsement }, snapshot)
}

/// Sends every node a false continuation of its ledger, a false snapshot that continues `base`, and a false
/// announcement.
fn broadcast_forgeries(cluster: &mut TestCluster, base: &Ledger, forgers: &[usize], signs_for_all: bool) {
    let forger = forgers[0];
    let signer = if signs_for_all { MemberId(0) } else { cluster.get_member_id(forger).unwrap() };
    let running: Vec<_> = (0..cluster.nodes.len()).filter(|index| cluster.get_process(*index).is_some()).collect();
    for recipient in running.into_iter().filter(|index| *index != forger) {
        let (batch, _) = forge_state(cluster, get_node_ledger(cluster, recipient).clone(), forgers, signs_for_all);
        let (_, snapshot) = forge_state(cluster, base.clone(), forgers, signs_for_all);
        let version = AnnouncementVersion { term: u64::MAX, sequence: 0 };
        let announcement = CoordinatorAnnouncement::new(base, version, signer, signer, &cluster.nodes[forger].key);
        for message in [
            Message::Feed(FeedMessage::Entries(Box::new(batch))),
            Message::Feed(FeedMessage::Snapshot(Box::new(snapshot))),
            Message::Control(ControlMessage::Announcement(Box::new(announcement))),
        ] {
            cluster.handle_input(
                recipient,
                shapeshift_protocol::Input::Message { peer: cluster.nodes[forger].identity, message },
            );
        }
    }
}

/// Waits for two more steps, and checks that no node has accepted a false index, term or coordinator.
#[track_caller]
fn assert_unaffected(cluster: &mut TestCluster) {
    cluster.wait_for_steps(2);
    let coordinator = cluster.nodes[cluster.leader.unwrap()].identity;
    for index in (0..cluster.nodes.len()).filter(|index| cluster.get_process(*index).is_some()) {
        let status = cluster.get_status(index);
        assert!(status.ledger_index <= cluster.ledger.index, "node {index} has index {}", status.ledger_index);
        assert_eq!(status.coordinator, Some(coordinator), "node {index}");
    }
}

fn find_lead(cluster: &TestCluster, stage_index: usize) -> usize {
    cluster.list_replicas(stage_index).into_iter().find(|index| cluster.get_status(*index).is_lead).unwrap()
}

/// Admits a new voter, and stops `departing` until it has left the ratified committee.
pub fn replace_voter(cluster: &mut TestCluster, departing: usize) {
    cluster.stop_node(departing);
    cluster.run_for(Duration::from_secs(4));
    let successor = cluster.invite_node(true);
    let identity = cluster.nodes[departing].identity;
    cluster
        .wait_until(|cluster| cluster.is_serving(successor) && !cluster.ledger.ratifications.awaits_signer(identity));
    assert_eq!(cluster.nodes[successor].stage_index, Some(0));
    cluster.wait_for_steps(2);
}

#[test]
fn stage_lead_cannot_forge_an_entry_a_snapshot_or_an_announcement() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (lead, base) = (find_lead(&cluster, 1), cluster.ledger.clone());
    for signs_for_all in [false, true] {
        broadcast_forgeries(&mut cluster, &base, &[lead], signs_for_all);
    }
    assert_unaffected(&mut cluster);
    for text in ["does not have 6 votes", "a signature for height"] {
        assert!(has_rejection(&cluster, text), "{text}");
    }
}

#[test]
fn all_voters_of_stage_0_cannot_forge_an_entry() {
    let mut cluster = TestCluster::form(create_config(4, 3));
    let (voters, base) = (cluster.list_voters(), cluster.ledger.clone());
    assert_eq!(voters.len(), base.get_committee().get_fault_tolerance());
    broadcast_forgeries(&mut cluster, &base, &voters, false);
    assert_unaffected(&mut cluster);
    assert!(has_rejection(&cluster, "does not have 8 votes"));
}

#[test]
fn former_validators_neither_replace_nor_halt_a_later_ledger() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (mut former, base) = (cluster.list_voters(), cluster.ledger.clone());
    former.iter().for_each(|voter| replace_voter(&mut cluster, *voter));
    // With one present validator they are a quorum of the earlier committee.
    former.push(cluster.list_replicas(1)[0]);
    let (_, snapshot) = forge_state(&cluster, base, &former, false);
    for recipient in cluster.list_validators() {
        cluster.inject_message(former[0], recipient, Message::Feed(FeedMessage::Snapshot(Box::new(snapshot.clone()))));
    }
    assert_unaffected(&mut cluster);
    assert!(has_rejection(&cluster, "too few validators"));
}

#[test]
fn genuine_endorsement_does_not_cover_altered_entries_or_snapshots() {
    let mut cluster = TestCluster::form(create_config(5, 4));
    let lead = find_lead(&cluster, 4);
    let followers: Vec<_> = cluster.list_replicas(4).into_iter().filter(|index| *index != lead).collect();
    cluster.interceptor = Box::new(move |sender, _, message| {
        match message {
            Message::Feed(FeedMessage::Entries(batch)) if sender == lead => {
                batch.entries[0].bytes = encode_versioned(&Vec::<Command>::new()).into();
            }
            Message::Feed(FeedMessage::Snapshot(snapshot)) if sender == lead => {
                let mut ledger = Ledger::from_bytes(&snapshot.bytes).unwrap();
                ledger.total_steps = 1;
                snapshot.bytes = ledger.to_bytes().into();
            }
            _ => {}
        }
        true
    });
    cluster.wait_for_steps(6);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    for follower in followers {
        assert!(
            cluster.nodes[follower].rejections.iter().any(|reason| reason.contains("no certificate or seal covers"))
        );
        assert_eq!(get_node_ledger(&cluster, follower).to_bytes(), cluster.ledger.to_bytes());
    }
}

#[test]
fn stage_replaces_a_lead_that_withholds_entries_or_reports() {
    let withholding_rules: [fn(&Message) -> bool; 2] = [
        |message| matches!(message, Message::Feed(FeedMessage::Entries(_) | FeedMessage::Snapshot(_))),
        |message| matches!(message, Message::Control(ControlMessage::Report(_))),
    ];
    for is_withheld in withholding_rules {
        let mut config = create_config(5, 3);
        config.membership.eviction_timeout = Duration::from_secs(600);
        let mut cluster = TestCluster::form(config);
        let lead = find_lead(&cluster, 4);
        cluster.interceptor = Box::new(move |sender, _, message| {
            if let (true, Message::Control(ControlMessage::Heartbeat(heartbeat))) = (sender == lead, &mut *message) {
                (heartbeat.demotion_count, heartbeat.is_established_lead, heartbeat.ledger_index) = (0, true, 0);
            }
            sender != lead || !is_withheld(message)
        });
        cluster.wait_for_steps(10);
        assert!(cluster.list_replicas(4).into_iter().any(|index| index != lead && cluster.get_status(index).is_lead));
    }
}

/// Returns how long a newcomer needs to join a stage whose only running replica `withholds_ledger`, or is honest.
fn measure_join_beside_sole_replica(withholds_ledger: bool) -> Duration {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let lead = find_lead(&cluster, 1);
    cluster.list_replicas(1).into_iter().filter(|index| *index != lead).for_each(|index| cluster.stop_node(index));
    let voters = Vec::from_iter(cluster.nodes[..3].iter().map(|node| node.identity));
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, true));
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        _ if sender != lead || recipient < 3 || !withholds_ledger => true,
        Message::Control(ControlMessage::Heartbeat(heartbeat)) => {
            heartbeat.ledger_index = 1 << 30;
            true
        }
        _ => !matches!(
            message,
            Message::Feed(FeedMessage::Entries(_) | FeedMessage::Snapshot(_))
                | Message::Control(ControlMessage::Announcement(_))
                | Message::Admission(AdmissionMessage::Ledger(_))
        ),
    });
    let (start_time, newcomer) = (cluster.elapsed, cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.nodes[newcomer].stage_index == Some(1) && cluster.is_serving(newcomer));
    let duration = cluster.elapsed - start_time;
    cluster.wait_for_steps(2);
    duration
}

#[test]
fn newcomer_restores_a_stage_whose_only_running_replica_withholds_the_ledger() {
    measure_join_beside_sole_replica(true);
}

#[test]
#[should_panic(expected = "known issue: a learner takes the ledger only from its lead until it suspects that lead")]
fn known_issue_only_running_replica_cannot_delay_a_newcomer_by_withholding_the_ledger() {
    let [honest_duration, duration] = [false, true].map(measure_join_beside_sole_replica);
    assert!(
        duration < honest_duration + Duration::from_secs(5),
        "known issue: a learner takes the ledger only from its lead until it suspects that lead: {duration:?} instead of {honest_duration:?}"
    );
}

#[test]
fn learner_leaves_a_withholding_lead_that_keeps_raising_its_demotion_count() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (lead, mut demotion_count) = (find_lead(&cluster, 1), 0);
    let invite_learner = |_| {
        let index = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.nodes[index].stage_index.is_some());
        let is_candidate = cluster.nodes[index].stage_index == Some(1);
        cluster.stop_node(index);
        is_candidate.then_some(index)
    };
    let learner = (0..10).find_map(invite_learner).expect("nobody has drawn stage 1");
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        _ if (sender, recipient) != (lead, learner) => true,
        Message::Control(ControlMessage::Heartbeat(heartbeat)) => {
            demotion_count += 1;
            heartbeat.demotion_count = demotion_count;
            true
        }
        _ => !matches!(message, Message::Feed(_)),
    });
    cluster.restart_node(learner);
    cluster.wait_until(|cluster| cluster.get_status(learner).is_registered);
    assert!(cluster.get_status(learner).is_lead);
}

#[test]
fn joiner_refuses_a_forged_ledger_from_its_sources() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let keys: Vec<_> = cluster.nodes.iter().map(|node| node.key.clone()).collect();
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let (3.., Message::Admission(AdmissionMessage::Ledger(snapshot))) = (sender, message) {
            // The source names itself as the only validator.
            let mut ledger = Ledger::from_bytes(&snapshot.bytes).unwrap();
            let source = keys[sender].get_public_key();
            let source_id = ledger.find_member_id(&source).unwrap();
            (ledger.index, ledger.replicas[0]) = (FALSE_COUNTER, [source_id].into());
            let committee = Committee::new(vec![shapeshift_bft::NodeId(source.0)], 1).unwrap();
            let endorsement =
                Some(create_endorsement(&ledger, &committee, (FALSE_COUNTER, source), |_| Some(&*keys[sender])));
            **snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement };
        }
        true
    });
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    assert!(cluster.nodes[joiner].rejections.iter().any(|reason| reason.contains("too few validators")));
    assert_unaffected(&mut cluster);
}

#[test]
fn former_voter_forges_nothing() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (former, base) = (2, cluster.ledger.clone());
    replace_voter(&mut cluster, former);

    // In `base` the forger is still a validator.
    for base in [base, cluster.ledger.clone()] {
        broadcast_forgeries(&mut cluster, &base, &[former], false);
    }
    assert_unaffected(&mut cluster);
    assert!(has_rejection(&cluster, "does not have 6 votes"));
}

#[test]
fn member_returns_after_every_voter_was_replaced() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let absent = cluster.list_replicas(1)[2];
    cluster.stop_node(absent);
    (0..3).for_each(|voter| replace_voter(&mut cluster, voter));
    cluster.restart_node(absent);
    cluster.wait_until(|cluster| cluster.is_serving(absent));
    assert_eq!(cluster.nodes[absent].rejections, [""; 0]);
    assert_unaffected(&mut cluster);
}

#[test]
fn recovery_ignores_a_byzantine_member_and_ends_the_authority_of_the_lost_voters() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (survivor, byzantine_member) = (2, cluster.list_replicas(1)[0]);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.partition.insert(survivor);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.run_for(Duration::from_secs(1));
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    // The other stages have the endorsement of the last entry only from their disks.
    (3..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
    cluster.partition.clear();
    let base = cluster.ledger.clone();
    let (_, forgery) = forge_state(&cluster, base.clone(), &[byzantine_member], false);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        match message {
            Message::Recovery(RecoveryMessage::Report(report)) if sender == byzantine_member => {
                report.ledger.id.index = FALSE_COUNTER
            }
            Message::Recovery(RecoveryMessage::Ledger(snapshot)) if sender == byzantine_member => {
                **snapshot = forgery.clone()
            }
            Message::Feed(_) | Message::Consensus(_) => return recipient != survivor,
            _ => {}
        }
        true
    });
    let voters = vec![cluster.nodes[survivor].identity];
    cluster.execute_action(5, FounderAction::Recover { generation: 1, voters });
    assert_eq!((cluster.ledger.total_steps, cluster.ledger.saved.is_some()), (20_000, true));
    assert!(cluster.nodes[survivor].rejections.iter().any(|reason| reason.contains("does not have 6 votes")));

    cluster.interceptor = Box::new(|_, _, _| true);
    let successors = [(); 2].map(|()| cluster.invite_node(true));
    cluster.wait_until(|cluster| successors.iter().all(|index| cluster.is_serving(*index)));
    assert_eq!(successors.map(|index| cluster.nodes[index].stage_index), [Some(0); 2]);
    cluster.execute_action(5, FounderAction::Resume);
    let mut base = base;
    base.index = cluster.ledger.index;
    broadcast_forgeries(&mut cluster, &base, &[0, 1], false);
    assert_unaffected(&mut cluster);
}
