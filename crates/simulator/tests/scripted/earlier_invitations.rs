//! A member returns from a backup that holds an invitation which it has replaced since.

use std::time::Duration;

use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{InvitationError, InvitationToken};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, create_config};

use crate::operators::{add_siblings, get_refusal, invite_sibling, revoke_machine};

/// Restarts `index` with `invitation`, and waits until the ledger has recorded it.
fn replace_invitation(cluster: &mut TestCluster, index: usize, invitation: InvitationToken) {
    let (member_id, terms) = (cluster.get_member_id(index).unwrap(), invitation.get_terms());
    cluster.nodes[index].invitation = Some(invitation);
    cluster.restart_node(index);
    cluster.wait_until(|it| it.ledger.admission.get_invitation(member_id) == Some(terms) && it.is_serving(index));
}

fn restore_backup_after_new_invitation(is_further_machine: bool, has_whole_directory: bool) {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let operator_index = cluster.list_replicas(1)[3];
    let index = if is_further_machine { add_siblings::<1>(&mut cluster, operator_index)[0] } else { operator_index };
    let (first_invitation, backup) = (cluster.nodes[index].invitation.clone(), cluster.read_disk(index));
    let second_invitation = match is_further_machine {
        true => invite_sibling(&mut cluster, operator_index),
        false => cluster.run.create_invitation(Some(cluster.nodes[index].identity), 3 * DEFAULT_EXPIRY, 2),
    };
    replace_invitation(&mut cluster, index, second_invitation);

    cluster.stop_node(index);
    cluster.wait_until(|cluster| !cluster.list_replicas(1).contains(&index));
    cluster.wipe_disk(index);
    if has_whole_directory {
        cluster.edit_disk(index, |contents| *contents = backup);
    }
    cluster.nodes[index].invitation = first_invitation;
    // Peers that have restarted ask for the certificate again.
    cluster.list_replicas(1).into_iter().for_each(|peer| cluster.restart_node(peer));
    cluster.restart_node(index);
    if !is_further_machine {
        (0..cluster.nodes.len()).for_each(|it| cluster.set_unix_time(it, Duration::from_secs(2 * DEFAULT_EXPIRY)));
    }
    cluster.wait_until(|cluster| cluster.is_serving(index) || cluster.nodes[index].exit_reason.is_some());
    assert_eq!(cluster.nodes[index].exit_reason, None);
    assert_eq!(cluster.nodes[index].stage_index, Some(1));
}

#[test]
fn operator_returns_with_its_expired_first_invitation() {
    [false, true].into_iter().for_each(|has_directory| restore_backup_after_new_invitation(false, has_directory));
}

#[test]
fn further_machine_returns_with_its_replaced_invitation() {
    [false, true].into_iter().for_each(|has_directory| restore_backup_after_new_invitation(true, has_directory));
}

#[test]
fn member_cannot_return_with_an_invitation_that_lacks_signatures() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let index = cluster.list_replicas(1)[3];
    let identity = cluster.nodes[index].identity;
    cluster.nodes[index].invitation = Some(cluster.run.create_invitation(Some(identity), DEFAULT_EXPIRY + 1, 1));
    cluster.stop_node(index);
    cluster.wipe_disk(index);
    cluster.restart_node(index);
    assert!(matches!(cluster.wait_for_exit(index), ExitReason::Refused(InvitationError::MissingSignatures(_))));
}

#[test]
fn revocation_of_a_replaced_invitation_removes_the_machine() {
    for is_running in [true, false] {
        let mut cluster = TestCluster::form(create_config(2, 4));
        let operator_index = cluster.list_replicas(1)[3];
        let [index] = add_siblings(&mut cluster, operator_index);
        let first_invitation = cluster.nodes[index].invitation.clone().unwrap();
        let second_invitation = invite_sibling(&mut cluster, operator_index);
        replace_invitation(&mut cluster, index, second_invitation);
        let key = first_invitation.get_terms().key;
        assert_eq!(get_refusal(&mut cluster, first_invitation.clone()), InvitationError::Revoked(key));

        if !is_running {
            cluster.stop_node(index);
        }
        revoke_machine(&mut cluster, operator_index, key);
        assert!(cluster.ledger.admission.is_removed(cluster.get_member_id(index).unwrap()));
        if !is_running {
            cluster.restart_node(index);
        }
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Removed);

        cluster.wipe_disk(index);
        cluster.nodes[index].invitation = Some(first_invitation);
        cluster.restart_node(index);
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Removed);
    }
}
