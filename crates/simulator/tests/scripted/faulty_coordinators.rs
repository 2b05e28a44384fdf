//! A coordinator that lies, saves nothing, is cut off or has a wrong clock needs no founders.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction, Proposal, ProposalTerms};
use shapeshift_protocol::message::{AnnouncementVersion, ControlMessage, CoordinatorAnnouncement};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, create_config};

#[test]
fn coordinator_that_proposes_only_empty_entries_is_replaced() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (term, is_lying) = (cluster.term, Rc::new(Cell::new(true)));
    let is_filtered = is_lying.clone();
    cluster.proposal_filter = Some(Box::new(move |_, submissions| submissions.retain(|_| !is_filtered.get())));
    (0..3500).for_each(|_| cluster.run_round(Duration::from_millis(200)));
    assert_eq!(cluster.term, term);
    cluster.wait_until(|cluster| cluster.term > term);
    is_lying.set(false);
    cluster.wait_for_steps(3);
}

#[test]
fn coordinator_that_is_cut_off_from_stage_0_is_replaced() {
    let mut config = create_config(4, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let (coordinator, voters) = (cluster.leader.unwrap(), cluster.list_voters());
    cluster.interceptor = Box::new(move |sender, recipient, _| {
        ![sender, recipient].contains(&coordinator) || [sender, recipient].iter().any(|index| !voters.contains(index))
    });
    cluster.wait_for_steps(10);
    assert_ne!(cluster.leader, Some(coordinator));
}

#[test]
fn voter_cannot_announce_itself_as_the_coordinator() {
    let mut cluster = TestCluster::form(create_config(5, 3));
    let coordinator = cluster.leader.unwrap();
    let liar = cluster.list_voters().into_iter().find(|index| *index != coordinator).unwrap();
    let (liar_id, coordinator_id) = (cluster.get_member_id(liar).unwrap(), cluster.get_member_id(coordinator).unwrap());
    for (term, member_id) in [(cluster.term + 1000, liar_id), (cluster.term, liar_id), (cluster.term, coordinator_id)] {
        let version = AnnouncementVersion { term, sequence: u64::MAX };
        let announcement =
            CoordinatorAnnouncement::new(&cluster.ledger, version, member_id, liar_id, &cluster.nodes[liar].key);
        for recipient in 0..cluster.nodes.len() {
            cluster.inject_message(
                liar,
                recipient,
                Message::Control(ControlMessage::Announcement(Box::new(announcement))),
            );
        }
    }
    cluster.run_for(Duration::from_secs(20));
    cluster.wait_for_steps(3);
    for status in (0..cluster.nodes.len()).map(|index| cluster.get_status(index)) {
        assert_eq!((status.coordinator, status.wait_reasons), (Some(cluster.nodes[coordinator].identity), Vec::new()));
    }
}

#[test]
fn coordinator_whose_clock_is_ahead_executes_proposals_and_admits_joiners() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (coordinator, term) = (cluster.leader.unwrap(), cluster.term);
    cluster.set_unix_time(coordinator, Duration::from_secs(2 * DEFAULT_EXPIRY));
    cluster.execute_action(coordinator, FounderAction::SetRotationInterval(Duration::from_secs(2)));
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner) && cluster.ledger.rotation_count > 2);
    cluster.wait_until(|cluster| cluster.ledger.get_epoch_start().is_some());
    assert!(cluster.ledger.get_epoch_start() <= Some(cluster.elapsed));
    assert_eq!(cluster.term, term);
}

#[test]
fn coordinator_cannot_execute_an_expired_proposal_or_postpone_a_rotation() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.run_for(Duration::from_secs(5));
    let terms = ProposalTerms { id: [1; 16], expires_at: 2, action: FounderAction::Pause };
    let mut proposal = Box::new(Proposal::new(&cluster.run.genesis, terms));
    cluster.run.founders.iter().for_each(|founder| proposal.sign(&cluster.run.genesis, founder).unwrap());
    for command in
        [AdmissionCommand::Execute { proposal, unix_time: 0 }.into(), Command::SetEpochStart { unix_seconds: 1000 }]
    {
        let reasons = super::evidence::propose_forgery(&mut cluster, move |_, _| Some(command.clone().into()));
        assert_eq!(reasons.iter().filter(|it| it.contains("the validators' median")).count(), 5, "{reasons:?}");
        cluster.wait_for_steps(2);
    }
}
