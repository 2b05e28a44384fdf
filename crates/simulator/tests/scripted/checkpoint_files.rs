//! Checkpoint files that a disk cannot read or take, and what a newcomer's files contain.

use std::time::Duration;

use shapeshift_model::read_basis_digest;
use shapeshift_protocol::feed::read_saved_versions;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{CheckpointMessage, TransferMessage};
use shapeshift_protocol::{Input, Message, read_stored_ledger, restore_saved_version};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::FileSystem;

use crate::checkpoints::roll_back;
use crate::signed_restarts::create_restart;

const CHECKPOINT_STEP: u64 = 4;

/// Returns a paused run of two stages with complete checkpoints of the steps 0 and 4.
fn form_paused_cluster() -> TestCluster {
    let mut config = create_config(2, 3);
    (config.checkpoints.interval_steps, config.membership.eviction_timeout) =
        (Some(CHECKPOINT_STEP), Duration::from_secs(3600));
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > CHECKPOINT_STEP);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|cluster| count_holders(cluster) == Some(3));
    cluster
}

fn count_holders(cluster: &TestCluster) -> Option<usize> {
    let checkpoint = cluster.ledger.checkpoints.retained.iter().find(|it| it.saved.position.step == CHECKPOINT_STEP)?;
    Some(cluster.ledger.find_min_holder_count(checkpoint).0)
}

fn fail_checkpoint_reads(cluster: &TestCluster, index: usize, read_count: usize) {
    let prefix = format!("checkpoint-stage-{CHECKPOINT_STEP}-");
    let name = cluster.read_disk(index).archives.into_keys().find(|name| name.starts_with(&prefix)).unwrap();
    cluster.get_file_system(index).fail_reads(&name, read_count).unwrap();
}

/// The node cannot write a segment, so its disk stays as it is directly after the rollback.
#[test]
fn stopped_node_exports_the_checkpoint_or_nothing_after_a_rollback() {
    let mut cluster = form_paused_cluster();
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(1);
    cluster.execute_action(0, FounderAction::Pause);
    let index = cluster.list_replicas(1)[0];
    cluster.get_file_system(index).set_unwritable_prefix(Some("stage-"));
    roll_back(&mut cluster, CHECKPOINT_STEP, 0);
    let saved = cluster.ledger.get_saved_version(1).unwrap();
    let read_ledger = |cluster: &TestCluster| read_stored_ledger(&cluster.read_disk(index)).unwrap().unwrap();
    cluster.wait_until(|cluster| read_ledger(cluster).get_saved_step() == CHECKPOINT_STEP);
    cluster.stop_node(index);

    let (mut contents, ledger) = (cluster.read_disk(index), read_ledger(&cluster));
    let saved_versions = read_saved_versions(&contents, 1).unwrap();
    for expected in [Some((saved.position, saved.digest.0)), None] {
        let read_archive = |name: &str| cluster.get_file_system(index).read_file(name);
        let exported = restore_saved_version(&contents, (&ledger, 1), &saved_versions, read_archive).unwrap();
        assert_eq!(exported.map(|(position, state)| (position, state.get_digest())), expected);
        contents.archives.clear();
        contents.logs.retain(|name, _| !name.starts_with("stage-"));
    }
}

#[test]
fn unreadable_checkpoint_is_replaced_for_a_rollback() {
    let mut cluster = form_paused_cluster();
    let [damaged, absent, _] = cluster.list_replicas(1).try_into().unwrap();
    fail_checkpoint_reads(&cluster, damaged, usize::MAX);
    cluster.partition.insert(absent);
    roll_back(&mut cluster, CHECKPOINT_STEP, 0);
    assert!(!cluster.get_status(damaged).warnings.concat().contains("unreadable"));
}

#[test]
fn last_copies_count_again_after_temporary_read_errors() {
    let mut cluster = form_paused_cluster();
    let replicas = cluster.list_replicas(1);
    replicas.iter().for_each(|index| fail_checkpoint_reads(&cluster, *index, 4));
    cluster.execute_action(0, FounderAction::RollBack { step: CHECKPOINT_STEP, skipped_step_count: 0 });
    cluster.wait_until(|cluster| count_holders(cluster) == Some(0));
    assert!(cluster.get_status(replicas[0]).warnings.concat().contains("is unreadable"));
    cluster.run_for(Duration::from_secs(70));
    assert_eq!(count_holders(&cluster), Some(3));
    roll_back(&mut cluster, CHECKPOINT_STEP, 0);
}

#[test]
fn source_that_prepares_forever_is_replaced() {
    let mut cluster = form_paused_cluster();
    let newcomer = cluster.invite_node(true);
    let (sender, recipients) = std::sync::mpsc::channel();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        let Message::Transfer(TransferMessage::Checkpoint(message)) = message else { return true };
        match message {
            CheckpointMessage::Request { .. } => sender.send(recipient).unwrap(),
            _ => *message = CheckpointMessage::Preparing,
        }
        true
    });
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    cluster.run_for(Duration::from_secs(150));
    assert!(std::collections::BTreeSet::from_iter(recipients.try_iter()).len() > 1);
}

#[test]
fn unwritten_checkpoints_leave_the_memory_once_complete_and_are_fetched_later() {
    let mut cluster = form_paused_cluster();
    let index = cluster.list_replicas(1)[0];
    cluster.get_file_system(index).set_unwritable_prefix(Some("checkpoint"));
    cluster.execute_action(0, FounderAction::Resume);
    for _ in 0..4 {
        cluster.wait_for_steps(1);
        cluster.execute_action(0, FounderAction::PinCheckpoint);
    }
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(10));
    let (sender, versions) = std::sync::mpsc::channel();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Transfer(TransferMessage::Checkpoint(CheckpointMessage::Request { version })) = message {
            sender.send(*version).unwrap();
        }
        true
    });
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(versions.try_iter().count(), 0, "the node downloads what it cannot write");
    // Without its segments, the node can write only what it has kept in memory.
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(80);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.get_file_system(index).set_unwritable_prefix(None);
    let member_id = cluster.get_member_id(index).unwrap();
    cluster.wait_until(|cluster| {
        let mut positions = cluster.ledger.checkpoints.retained.iter().map(|it| it.saved.position);
        positions.all(|position| cluster.ledger.holds_checkpoint(member_id, position))
    });
    assert!(std::collections::BTreeSet::from_iter(versions.try_iter()).len() >= 4, "the pins have stayed in memory");
}

/// The disks that revive the run here are all that a coalition of the same members has.
#[test]
fn backups_of_newcomers_that_never_met_revive_the_run() {
    let mut config = create_config(2, 3);
    config.rotation.interval = Duration::from_secs(1);
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| cluster.ledger.rotation_count > 0);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let position = cluster.ledger.checkpoints.retained.last().unwrap().saved.position;
    let mut newcomers = std::collections::BTreeMap::new();
    while newcomers.len() < 2 || newcomers[&0] < newcomers[&1] {
        let rotation_count = cluster.ledger.rotation_count;
        cluster.wait_until(|cluster| cluster.ledger.rotation_count > rotation_count + 2);
        let index = cluster.invite_node(true);
        cluster.wait_until(|it| {
            it.is_serving(index) && it.ledger.holds_checkpoint(it.get_member_id(index).unwrap(), position)
        });
        cluster.run_for(Duration::from_secs(2));
        cluster.stop_node(index);
        newcomers.insert(cluster.nodes[index].stage_index.unwrap(), index);
    }
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));

    newcomers.values().for_each(|index| cluster.restart_node(*index));
    // The other member is evicted, so the recovery asks it only once it has a connection.
    let (voter, peers) = (newcomers[&0], [(cluster.nodes[newcomers[&1]].identity, Default::default())].into());
    cluster.handle_input(voter, Input::Links { peers, uplink_bytes_per_second: None });
    cluster.execute_action(voter, create_restart(&cluster, (1, &[voter]), None, true));
    cluster.execute_action(voter, FounderAction::RollBackTo { position, skipped_step_count: 0 });
    (0..4).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.ledger.checkpoints.timeline_epoch > 0);
    cluster.execute_action(voter, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
#[should_panic(expected = "known issue: a checkpoint gives a vetted newcomer the bases of an earlier epoch")]
fn known_issue_newcomer_receives_no_bases_from_before_its_admission() {
    let mut config = create_config(2, 3);
    config.rotation.interval = Duration::from_secs(1);
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| cluster.ledger.rotation_count > 0);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let position = cluster.ledger.checkpoints.retained.last().unwrap().saved.position;
    cluster.wait_until(|cluster| cluster.ledger.get_saved_position().unwrap().epoch > position.epoch + 1);
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|it| it.get_member_id(newcomer).is_some_and(|id| it.ledger.holds_checkpoint(id, position)));
    let prefix = format!("checkpoint-stage-{}-{}-", position.step, position.epoch);
    let name = cluster.read_disk(newcomer).archives.into_keys().find(|name| name.starts_with(&prefix)).unwrap();
    let file = cluster.get_file_system(newcomer).read_file(&name).unwrap();
    let (model, stage_index) = (&cluster.ledger.get_config().model, cluster.nodes[newcomer].stage_index.unwrap());
    assert!(read_basis_digest(&file).is_some());
    assert!(
        shapeshift_model::StageState::from_safetensors(model, stage_index, &file).is_err(),
        "known issue: a checkpoint gives a vetted newcomer the bases of an earlier epoch"
    );
}
