//! A single founder, coordinator or member cannot obtain a second stage, even if it is Byzantine.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::inference::ServingRequest;
use shapeshift_protocol::io::{ExitReason, Input, TICK_INTERVAL};
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{
    AdmissionStatus, Certificate, CertificateError, FounderAction, InvitationError, InvitationToken, Redemption,
};
use shapeshift_protocol::ledger::committee::Ratifications;
use shapeshift_protocol::message::{
    AdmissionMessage, Audience, FeedMessage, SeedMessage, ServingMessage, Snapshot, TransferMessage,
};
use shapeshift_protocol::{Ledger, Message};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, TestRun, create_config};

fn move_member(ledger: &mut Ledger, member_id: MemberId, stage_index: usize) {
    let member = ledger.members.get_mut(&member_id).unwrap();
    ledger.replicas[std::mem::replace(&mut member.stage_index, stage_index)].remove(&member_id);
    ledger.replicas[stage_index].insert(member_id);
}

fn request_state(cluster: &mut TestCluster, requester: usize, stage_index: usize) {
    let version = cluster.ledger.get_saved_version(stage_index).unwrap();
    for source in cluster.list_replicas(stage_index).into_iter().filter(|source| *source != requester) {
        cluster.inject_message(requester, source, Message::Transfer(TransferMessage::SnapshotRequest { version }));
    }
    cluster.run_for(Duration::from_secs(1));
}

pub fn has_rejection(cluster: &TestCluster, text: &str) -> bool {
    cluster.nodes.iter().flat_map(|node| &node.rejections).any(|reason| reason.contains(text))
}

#[test]
fn certificate_needs_a_ratification_an_invitation_and_vetting_for_a_guarded_stage() {
    let mut run = TestRun::new(create_config(8, 3), 0);
    let [identity, other_identity] = [(); 2].map(|()| run.create_key().get_public_key());
    let open = run.invite_identity(identity, false).redeem(identity).unwrap();
    let unrecorded = run.invite_identity(identity, false).redeem(identity).unwrap();
    let singly_vetted = run.create_invitation(Some(identity), DEFAULT_EXPIRY, 1).redeem(identity).unwrap();
    let verify = |holder, [assigned_stage, stage_index]: [usize; 2], redemption: &Redemption, is_ratified: bool| {
        let mut ledger = Ledger::new(run.genesis.clone());
        let member_id = ledger.add_member(holder, assigned_stage, Vec::new());
        let mut record = ledger.admission.records[&MemberId(0)].clone();
        record.invitation = Some(open.terms);
        ledger.admission.records.insert(member_id, record);
        ledger.ratifications = Ratifications::new(&run.genesis.get_voter_keys(), member_id.0 + u32::from(is_ratified));
        ledger.verify_certificate(member_id, &Certificate { stage_index, redemption: redemption.clone() })
    };
    assert_eq!(verify(identity, [4, 4], &open, true), Ok(()));
    assert_eq!(verify(identity, [4, 4], &open, false), Err(CertificateError::Unratified));
    assert_eq!(verify(identity, [4, 4], &unrecorded, true), Err(CertificateError::Unratified));
    assert_eq!(verify(identity, [4, 5], &open, true), Err(CertificateError::WrongStage(5)));
    assert!(matches!(verify(other_identity, [4, 4], &open, true), Err(CertificateError::Invitation(_))));
    assert_eq!(verify(identity, [0, 0], &open, true), Err(CertificateError::Unvetted(0)));
    assert!(matches!(verify(identity, [0, 0], &singly_vetted, true), Err(CertificateError::Invitation(_))));
}

#[test]
fn replayed_expired_revoked_and_undersigned_invitations_are_refused() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let open_member = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
    let member_count = cluster.ledger.members.len();
    let key = cluster.run.create_key();
    let spent = cluster.nodes[open_member].invitation.clone().unwrap();
    let expired = cluster.run.create_invitation(None, 1, 1);
    let revoked = cluster.run.create_invitation(None, DEFAULT_EXPIRY, 1);
    cluster.execute_action(4, FounderAction::RevokeInvitation(revoked.get_terms().key));
    let undersigned = cluster.run.create_invitation(Some(key.get_public_key()), DEFAULT_EXPIRY, 1);

    let outsider = cluster.add_node(key, Some(spent.clone()));
    let mut get_refusal = |invitation: &InvitationToken| {
        cluster.nodes[outsider].invitation = Some(invitation.clone());
        cluster.restart_node(outsider);
        let ExitReason::Refused(error) = cluster.wait_for_exit(outsider) else { panic!("expected a refusal") };
        error
    };
    assert_eq!(get_refusal(&spent), InvitationError::Spent(spent.get_terms().key));
    assert!(matches!(get_refusal(&expired), InvitationError::Expired { expires_at: 1, .. }));
    assert_eq!(get_refusal(&revoked), InvitationError::Revoked(revoked.get_terms().key));
    assert!(matches!(get_refusal(&undersigned), InvitationError::MissingSignatures(_)));
    assert_eq!(cluster.ledger.members.len(), member_count);
}

#[test]
fn one_invitation_admits_one_of_two_simultaneous_bearers() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let invitation = cluster.run.create_invitation(None, DEFAULT_EXPIRY, 1);
    let bearers = [(); 2].map(|()| {
        let key = cluster.run.create_key();
        cluster.add_node(key, Some(invitation.clone()))
    });
    cluster.wait_until(|cluster| bearers.iter().any(|bearer| cluster.nodes[*bearer].exit_reason.is_some()));
    assert_eq!(bearers.iter().filter(|bearer| cluster.get_member_id(**bearer).is_some()).count(), 1);
}

#[test]
fn request_for_another_stage_is_refused() {
    let mut cluster = TestCluster::form(create_config(6, 3));
    let requester = cluster.list_replicas(2)[0];
    request_state(&mut cluster, requester, 4);
    assert!(has_rejection(&cluster, "not a member of stage 4"));
    assert_eq!(cluster.nodes[requester].restricted_counts.get(&4), None);
}

/// The Byzantine member asks every other stage for its state and for every seed, and sends it a genuine inference
/// batch.
#[test]
fn coordinator_gateway_and_stage_lead_receive_nothing_beyond_their_neighbors() {
    for (stage_index, rank) in [(0, 0), (0, 2), (2, 0)] {
        let mut config = create_config(7, 3);
        config.rotation.interval = Duration::from_secs(1);
        let mut cluster = TestCluster::form(config);
        let byzantine_member = cluster.list_replicas(stage_index)[rank];
        let status = cluster.get_status(byzantine_member);
        assert_eq!((status.is_coordinator, status.is_lead), ((stage_index, rank) == (0, 0), rank == 0));
        let stages: Vec<_> = cluster.nodes.iter().map(|node| node.stage_index.unwrap()).collect();
        let (batch, ledger) = (Rc::new(RefCell::new(None)), cluster.ledger.clone());
        let observed_batch = batch.clone();
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            let sender_stage = stages[sender];
            let is_permitted = match &*message {
                Message::Serving(ServingMessage::Batch(content)) if recipient != byzantine_member => {
                    observed_batch.borrow_mut().get_or_insert_with(|| content.clone());
                    true
                }
                _ if recipient != byzantine_member => true,
                Message::Seed(SeedMessage::Seed { boundary_index, .. }) => {
                    [stage_index, stage_index + 1].contains(boundary_index)
                }
                Message::Serving(ServingMessage::Results { .. }) => stage_index == 0,
                _ => match message.get_audience(&ledger) {
                    Some(Audience::OwnStage) => sender_stage == stage_index,
                    audience => audience.is_none() || sender_stage.abs_diff(stage_index) == 1,
                },
            };
            assert!(is_permitted, "stage {sender_stage} has sent {message:?} to stage {stage_index}");
            true
        });
        let gateway = cluster.list_replicas(0)[rank];
        cluster.handle_input(gateway, Input::Serving { request_id: 1, request: ServingRequest::Probe });
        cluster.wait_until(|_| batch.borrow().is_some());
        let rotation_count = cluster.ledger.rotation_count;
        while cluster.ledger.rotation_count < rotation_count + 2 {
            let epoch = cluster.ledger.next_epoch - 1;
            for source_stage in (0..7).filter(|index| *index != stage_index) {
                let version = cluster.ledger.get_saved_version(source_stage).unwrap();
                let seed_requests = (0..7).map(|boundary_index| SeedMessage::Request { epoch, boundary_index });
                let source = cluster.list_replicas(source_stage)[0];
                for message in seed_requests.map(Message::Seed).chain([
                    Message::Transfer(TransferMessage::SnapshotRequest { version }),
                    Message::Transfer(TransferMessage::SuccessorRequest { parent: version }),
                    Message::Serving(ServingMessage::Batch(batch.borrow().clone().unwrap())),
                ]) {
                    cluster.inject_message(byzantine_member, source, message);
                }
            }
            cluster.run_for(TICK_INTERVAL);
            assert!(cluster.elapsed < Duration::from_secs(90), "the rotations did not finish");
        }
        assert!(has_rejection(&cluster, "not a member of stage 4"));
    }
}

#[test]
fn forged_ledger_does_not_give_a_member_or_the_coordinator_another_stage() {
    for byzantine_stage in [0, 2] {
        let mut cluster = TestCluster::form(create_config(7, 4));
        let byzantine_member = *cluster.list_replicas(byzantine_stage).last().unwrap();
        let member_id = cluster.get_member_id(byzantine_member).unwrap();
        // Even the certificate of all validators does not replace the ratification of the members' stages.
        let mut forged = cluster.ledger.clone();
        move_member(&mut forged, member_id, 5);
        forged.index += 1000;
        let (committee, proposer) = (cluster.ledger.get_committee(), cluster.nodes[0].identity);
        let find_signer = |key| cluster.nodes.iter().find(|node| node.identity == key).map(|node| &*node.key);
        let endorsement = Some(create_endorsement(&forged, &committee, (forged.index, proposer), find_signer));
        let snapshot = Box::new(Snapshot { bytes: forged.to_bytes().into(), endorsement });
        for recipient in cluster.list_replicas(5) {
            cluster.inject_message(0, recipient, Message::Feed(FeedMessage::Snapshot(snapshot.clone())));
        }
        request_state(&mut cluster, byzantine_member, 5);
        assert!(
            cluster.list_replicas(5).into_iter().all(|index| cluster.get_status(index).ledger_index < forged.index)
        );
        assert!(has_rejection(&cluster, "too few validators that this node can authenticate"));
        assert!(
            (4..7).all(|stage_index| !cluster.nodes[byzantine_member].restricted_counts.contains_key(&stage_index))
        );
    }
}

#[test]
fn forged_certificate_is_refused_by_every_sender() {
    let mut cluster = TestCluster::form(create_config(4, 3));
    let key = cluster.run.create_key();
    let identity = key.get_public_key();
    let invitation = cluster.run.create_invitation(None, DEFAULT_EXPIRY, 0);
    let redemption = invitation.redeem(identity).unwrap();
    let colluder = cluster.add_node(key, Some(invitation));
    cluster.stop_node(colluder);
    cluster.forge_ledger(|ledger| {
        let member_id = ledger.add_member(identity, 2, Vec::new());
        let mut record = ledger.admission.records[&MemberId(0)].clone();
        record.invitation = Some(redemption.terms);
        ledger.admission.records.insert(member_id, record);
        // Even all validators together cannot replace the founders' signature.
        ledger.ratifications = Ratifications::new(&ledger.genesis.get_voter_keys(), member_id.0 + 1);
    });
    request_state(&mut cluster, colluder, 2);
    let certificate = Certificate { stage_index: 2, redemption };
    for source in cluster.list_replicas(2) {
        cluster.inject_message(colluder, source, AdmissionMessage::Certificate(Box::new(certificate.clone())));
    }
    cluster.run_for(Duration::from_secs(1));
    for source in cluster.list_replicas(2) {
        assert!(cluster.nodes[source].rejections.iter().any(|reason| reason.contains("too few founder signatures")));
    }
    assert!(cluster.nodes[colluder].restricted_counts.is_empty());
}

#[test]
fn removed_identity_receives_nothing_further() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let removed = cluster.list_replicas(1)[0];
    cluster.partition.insert(removed);
    cluster.execute_action(1, FounderAction::RemoveIdentity(cluster.nodes[removed].identity));
    cluster.run_for(Duration::from_secs(3));
    cluster.nodes[removed].restricted_counts.clear();
    cluster.partition.clear();
    assert_eq!(cluster.wait_for_exit(removed), ExitReason::Removed);

    request_state(&mut cluster, removed, 1);
    cluster.wipe_disk(removed);
    cluster.nodes[removed].invitation = Some(cluster.run.invite_identity(cluster.nodes[removed].identity, true));
    cluster.restart_node(removed);
    assert_eq!(cluster.wait_for_exit(removed), ExitReason::Removed);
    cluster.wait_for_steps(2);
    assert!(cluster.nodes[removed].restricted_counts.is_empty());
    assert!(!cluster.list_replicas(1).contains(&removed));
    let exposure = cluster
        .ledger
        .get_exposure_record()
        .into_iter()
        .find(|row| row.identity == cluster.nodes[removed].identity)
        .unwrap();
    assert_eq!((exposure.status, exposure.intervals[0].last_epoch), (AdmissionStatus::Removed, Some(0)));
}

#[test]
fn seeds_reach_no_disk_event_or_public_message() {
    let mut config = create_config(4, 3);
    config.rotation.interval = Duration::from_secs(1);
    let mut cluster = TestCluster::start(config);
    cluster.written_bytes = Some(Vec::new());
    let observed = Rc::new(RefCell::new((std::collections::BTreeSet::new(), Vec::new())));
    let (shared, ledger) = (observed.clone(), cluster.ledger.clone());
    cluster.interceptor = Box::new(move |_, _, message| {
        let (seeds, public_messages) = &mut *shared.borrow_mut();
        if let Message::Seed(SeedMessage::Seed { seed, .. }) = message {
            seeds.insert(*seed.as_bytes());
        } else if message.get_audience(&ledger).is_none() {
            public_messages.push(message.encode());
        }
        true
    });
    cluster.complete_formation();
    let learner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(learner) && cluster.ledger.rotation_count >= 4);

    let (seeds, public_messages) = &*observed.borrow();
    assert!(seeds.len() >= 5 * 4);
    let hexadecimal_seeds: Vec<_> = seeds.iter().map(|seed| hex::encode(&seed[..16])).collect();
    for bytes in cluster.written_bytes.iter().flatten().chain(public_messages) {
        let is_seed =
            |window: &[u8]| seeds.contains(window) || hexadecimal_seeds.iter().any(|seed| seed.as_bytes() == window);
        assert!(!bytes.windows(32).any(is_seed));
    }
}
