//! The last intact copy of a checkpoint or a dataset does not leave, although the ledger lists other holders.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{ControlMessage, CopyId};
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::FileSystem;

use super::holders::{form_cluster_with_one_dataset_source, submit_proposals};

/// Returns a paused run in which all replicas of stage 1 hold an old pin, and that pin's position.
fn form_cluster(replica_count: usize) -> (TestCluster, Position) {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![3, replica_count];
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let position = cluster.ledger.checkpoints.retained.last().unwrap().saved.position;
    cluster.wait_for_steps(80);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|it| it.ledger.replicas[1].iter().all(|id| it.ledger.holds_checkpoint(*id, position)));
    (cluster, position)
}

/// Returns the name and the contents of a node's file of the checkpoint at `position`.
fn read_checkpoint(cluster: &TestCluster, index: usize, position: Position) -> Option<(String, Vec<u8>)> {
    let prefix = format!("checkpoint-stage-{}-{}-", position.step, position.epoch);
    let name = cluster.read_disk(index).archives.into_keys().find(|name| name.starts_with(&prefix))?;
    cluster.get_file_system(index).read_file(&name).ok().map(|bytes| (name, bytes))
}

fn corrupt_checkpoint(cluster: &TestCluster, index: usize, position: Position) {
    let ((name, mut bytes), disk) =
        (read_checkpoint(cluster, index, position).unwrap(), cluster.get_file_system(index));
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    disk.truncate_file(&name, 0).and_then(|()| disk.append_file(&name, &bytes)).unwrap();
}

#[test]
fn last_intact_checkpoint_is_copied_before_its_holder_leaves_or_is_removed() {
    for (replica_count, is_removal) in [(3, false), (4, false), (3, true), (4, true)] {
        let (mut cluster, position) = form_cluster(replica_count);
        let mut others = cluster.list_replicas(1);
        let leaver = others.pop().unwrap();
        let expected = read_checkpoint(&cluster, leaver, position);
        others.iter().for_each(|index| corrupt_checkpoint(&cluster, *index, position));
        let has_successor =
            |it: &TestCluster| others.iter().any(|index| read_checkpoint(it, *index, position) == expected);
        if is_removal {
            let public_key = cluster.ledger.members[&cluster.get_member_id(leaver).unwrap()].public_key;
            cluster.execute_action(0, FounderAction::RemoveIdentity(public_key));
        } else {
            cluster.handle_input(leaver, Input::Leave);
            cluster.run_for(Duration::from_secs(30));
            // An evicted leaver uploads nothing, so its operator starts it again.
            if cluster.get_process(leaver).is_some() {
                cluster.restart_node(leaver);
                cluster.wait_until(has_successor);
                cluster.handle_input(leaver, Input::Leave);
            }
            cluster.wait_for_exit(leaver);
        }
        assert!(has_successor(&cluster), "replica_count={replica_count} is_removal={is_removal}");
    }
}

/// The only intact copy of a large dataset departs, beside `corrupt_count` copies whose damage no scrub has found yet.
fn assert_intact_dataset_stays(corrupt_count: usize, is_removal: bool) {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    let digest = cluster.ledger.list_usable_datasets()[0];
    cluster.report_held_datasets(indices[0]);
    indices
        .iter()
        .rev()
        .take(corrupt_count)
        .for_each(|it| cluster.handle_input(*it, Input::PartialDatasets(Vec::new())));
    cluster.wait_until(|cluster| cluster.ledger.list_verified_sources(digest).count() == 1 + corrupt_count);
    // As on a real node, only a check with `is_last` reads a large dataset, and so finds the damage.
    cluster.interceptor = Box::new(|_, _, message| {
        !matches!(
            message,
            Message::Control(ControlMessage::IntactCopy { copy: CopyId::Dataset { is_last: true, .. }, .. })
        )
    });
    let has_departed = if is_removal {
        let action = FounderAction::RemoveIdentity(cluster.nodes[indices[0]].identity);
        let proposal = cluster.run.create_proposal(action, 2);
        submit_proposals(&mut cluster, &[proposal], 20)
    } else {
        cluster.handle_input(indices[0], Input::Leave);
        cluster.run_for(Duration::from_secs(20));
        cluster.get_process(indices[0]).is_none()
    };
    assert!(!has_departed, "known issue: a large dataset is hashed only for an exit that leaves one copy");
}

#[test]
fn last_intact_copy_of_a_large_dataset_stays_beside_one_corrupt_copy() {
    assert_intact_dataset_stays(1, false);
}

#[test]
#[should_panic(expected = "known issue: a large dataset is hashed only for an exit that leaves one copy")]
fn known_issue_last_intact_copy_of_a_large_dataset_is_not_removed() {
    assert_intact_dataset_stays(1, true);
}

#[test]
#[should_panic(expected = "known issue: a large dataset is hashed only for an exit that leaves one copy")]
fn known_issue_last_intact_copy_of_a_large_dataset_stays_beside_two_corrupt_copies() {
    assert_intact_dataset_stays(2, false);
}
