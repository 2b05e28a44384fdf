//! Any running vetted holder is a source, a last witness and a last copy, whether or not it has a vote.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::FileSystem;

use super::checkpoints::roll_back;
use super::operators::add_siblings;

fn stop_nodes(cluster: &mut TestCluster, indices: &[usize]) {
    indices.iter().for_each(|index| cluster.stop_node(*index));
}

/// Returns a paused run whose nodes all hold a pinned checkpoint of an earlier step, and that step.
fn form_cluster_with_pin() -> (TestCluster, u64) {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let step = cluster.ledger.checkpoints.retained.last().unwrap().saved.position.step;
    cluster.wait_for_steps(3);
    pause_run(&mut cluster);
    (cluster, step)
}

fn pause_run(cluster: &mut TestCluster) {
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
}

fn restart_with_only_checkpoints(cluster: &mut TestCluster, index: usize) {
    let disk = cluster.read_disk(index);
    for name in disk.files.keys().chain(disk.logs.keys()).filter(|name| name.starts_with("stage-")) {
        cluster.get_file_system(index).remove_file(name).unwrap();
    }
    cluster.restart_node(index);
}

/// Continues the run with node 0 as its only voter, and gives that node a peer with which it can save.
fn recover_run(cluster: &mut TestCluster) {
    let voters = vec![cluster.nodes[0].identity];
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters });
    cluster.restart_node(1);
    cluster.wait_until(|cluster| cluster.is_serving(1));
}

#[test]
fn recovery_accepts_secondary_machines_as_last_witnesses() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let replicas = cluster.list_replicas(2);
    replicas[..2].iter().for_each(|index| _ = add_siblings::<1>(&mut cluster, *index));
    pause_run(&mut cluster);
    stop_nodes(&mut cluster, &[&[1, 2], &replicas[..]].concat());
    recover_run(&mut cluster);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn run_without_ledger_majority_and_saved_version_continues_from_checkpoint() {
    let (mut cluster, step) = form_cluster_with_pin();
    let replicas = cluster.list_replicas(2);
    stop_nodes(&mut cluster, &[&[1, 2], &replicas[..]].concat());
    replicas[..2].iter().for_each(|index| restart_with_only_checkpoints(&mut cluster, *index));
    recover_run(&mut cluster);
    roll_back(&mut cluster, step, 0);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn vetted_machine_votes_for_operator_whose_key_is_an_open_member() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let open_member = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
    cluster.nodes[open_member].invitation =
        Some(cluster.run.invite_identity(cluster.nodes[open_member].identity, true));
    let [machine] = add_siblings(&mut cluster, open_member);
    assert!(cluster.ledger.is_quorum_replica(cluster.get_member_id(machine).unwrap()));
    assert_eq!(cluster.ledger.get_quorum_replicas(1).count(), 4);
}
