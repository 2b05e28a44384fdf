//! Members return after the contacts of their invitation have left.

use std::time::Duration;

use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationError, InvitationTerms};
use shapeshift_protocol::message::AdmissionMessage;
use shapeshift_protocol::{Input, Message, PublicKey};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, create_config};

use super::holders::{assert_handover_wait, leave_run};

fn replace_contacts_with_absent_one(cluster: &mut TestCluster, index: usize) {
    let contact = Contact { public_key: PublicKey([7; 32]), addresses: Vec::new() };
    cluster.nodes[index].invitation.as_mut().unwrap().contacts = vec![contact];
}

fn restart_with_empty_disk(cluster: &mut TestCluster, index: usize) {
    cluster.stop_node(index);
    cluster.wipe_disk(index);
    cluster.restart_node(index);
}

#[test]
fn member_with_an_empty_disk_asks_the_replicas_that_contact_it() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let index = cluster.list_replicas(1)[2];
    replace_contacts_with_absent_one(&mut cluster, index);
    restart_with_empty_disk(&mut cluster, index);
    cluster.wait_until(|cluster| cluster.is_serving(index));
}

#[test]
fn peer_that_dials_an_applicant_cannot_refuse_it() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let [index, peers @ ..] = &cluster.list_replicas(1)[..] else { unreachable!() };
    let index = *index;
    replace_contacts_with_absent_one(&mut cluster, index);
    cluster.interceptor = Box::new(move |_, recipient, message| {
        if recipient == index && matches!(message, Message::Admission(AdmissionMessage::Assigned { .. })) {
            *message = AdmissionMessage::Refused(InvitationError::VettingRequired).into();
        }
        true
    });
    restart_with_empty_disk(&mut cluster, index);
    peers.iter().for_each(|peer| cluster.inject_message(*peer, index, AdmissionMessage::CertificateRequest));
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.nodes[index].exit_reason, None);
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.is_serving(index));
}

#[test]
fn evicted_member_returns_with_a_new_vetted_invitation() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let index = cluster.list_replicas(1)[3];
    let (identity, member_id) = (cluster.nodes[index].identity, cluster.get_member_id(index).unwrap());
    cluster.stop_node(index);
    cluster.wait_until(|cluster| !cluster.ledger.admission.is_active(member_id));
    let invitation = cluster.run.create_invitation(Some(identity), DEFAULT_EXPIRY + 1, 2);
    cluster.nodes[index].invitation = Some(invitation.clone());
    restart_with_empty_disk(&mut cluster, index);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    assert_eq!(cluster.nodes[index].stage_index, Some(1));
    assert_eq!(cluster.ledger.admission.get_invitation(member_id), Some(invitation.get_terms()));
    // The operator can still add machines.
    crate::operators::add_siblings::<1>(&mut cluster, index);
}

#[test]
fn exposure_record_has_the_epochs_of_the_checkpoints_that_a_vetted_joiner_copies() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::SetRotationInterval(Duration::from_secs(1)));
    cluster.wait_until(|cluster| cluster.ledger.rotation_count >= 3);
    let joiners = [true, false].map(|is_vetted| cluster.invite_node(is_vetted));
    cluster.wait_until(|cluster| joiners.iter().all(|joiner| cluster.is_serving(*joiner)));
    assert_eq!(cluster.ledger.checkpoints.retained[0].saved.position.epoch, 0);
    let record = cluster.ledger.get_exposure_record();
    let [vetted, open] = joiners
        .map(|joiner| &record.iter().find(|row| row.identity == cluster.nodes[joiner].identity).unwrap().intervals);
    assert_eq!((vetted[0].first_epoch, vetted[0].last_epoch), (0, Some(0)));
    assert!(vetted[1].first_epoch >= 3 && open[0].first_epoch >= 3, "{vetted:?} {open:?}");
}

/// Restarts `index` with its disk and a new vetted invitation. Returns the invitation's terms.
fn restart_with_new_invitation(cluster: &mut TestCluster, index: usize, expiry: u64) -> InvitationTerms {
    let mut invitation = cluster.run.create_invitation(Some(cluster.nodes[index].identity), expiry, 2);
    invitation.contacts = cluster.ledger.get_voter_contacts();
    cluster.nodes[index].invitation = Some(invitation.clone());
    cluster.restart_node(index);
    invitation.get_terms()
}

#[test]
fn member_with_a_new_invitation_is_a_witness_of_its_stored_ledger() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let witnesses = cluster.list_replicas(1);
    cluster.partition = [0, witnesses[0]].into();
    cluster.execute_action(1, FounderAction::Extend { total_steps: 20_000 });
    assert!(cluster.pass_read_barrier(1));
    [1, 2, witnesses[1], witnesses[2]].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.partition.clear();

    let terms = restart_with_new_invitation(&mut cluster, witnesses[1], DEFAULT_EXPIRY + 1);
    cluster.execute_action(0, FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true));
    assert_eq!(cluster.ledger.total_steps, 20_000);
    let member_id = cluster.get_member_id(witnesses[1]).unwrap();
    cluster
        .wait_until(|it| it.is_serving(witnesses[1]) && it.ledger.admission.get_invitation(member_id) == Some(terms));
}

#[test]
fn member_with_a_ledger_and_no_certificate_returns_with_a_new_invitation() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let index = cluster.list_replicas(1)[3];
    cluster.stop_node(index);
    cluster.wait_until(|cluster| cluster.list_replicas(1).len() == 3);
    cluster.edit_disk(index, |contents| drop(contents.logs.remove("certificate.log").unwrap()));
    // The first process stores the invitation, and ends before the ledger has recorded it.
    (0..2).for_each(|_| _ = restart_with_new_invitation(&mut cluster, index, DEFAULT_EXPIRY + 1));
    cluster.wait_until(|cluster| cluster.is_serving(index));
}

#[test]
fn member_whose_new_invitation_has_expired_continues_with_a_warning() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let index = cluster.list_replicas(1)[2];
    restart_with_new_invitation(&mut cluster, index, 1);
    cluster.wait_until(|it| it.is_serving(index) && it.get_status(index).warnings.join("; ").contains("expired"));
}

#[test]
fn member_with_a_new_invitation_does_not_leave_before_it_has_rejoined() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let index = cluster.list_replicas(1)[2];
    cluster.partition = [index].into();
    restart_with_new_invitation(&mut cluster, index, DEFAULT_EXPIRY + 1);
    cluster.handle_input(index, Input::Leave);
    assert_handover_wait(&mut cluster, index, "no coordinator confirms");
}

#[test]
fn member_with_a_stage_and_a_corrupt_ledger_does_not_leave_before_it_has_rejoined() {
    // A first voter starts from the genesis, and any other member as an applicant.
    for stage_index in [0, 1] {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let index = cluster.list_replicas(stage_index)[2];
        cluster.partition = [index].into();
        cluster.stop_node(index);
        cluster.edit_disk(index, |contents| contents.logs.get_mut("ledger.log").unwrap().clear());
        cluster.restart_node(index);
        cluster.handle_input(index, Input::Leave);
        assert_handover_wait(&mut cluster, index, "has not rejoined");
        cluster.partition.clear();
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Left);
    }
}

#[test]
fn member_with_an_empty_disk_leaves_before_it_has_rejoined() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let index = cluster.list_replicas(1)[2];
    cluster.partition = [index].into();
    restart_with_empty_disk(&mut cluster, index);
    leave_run(&mut cluster, index);
}
