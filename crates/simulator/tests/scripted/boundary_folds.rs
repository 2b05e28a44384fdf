//! After the first rotation, a fold writes only a basis file and a log record, and can follow every step.

use std::time::Duration;

use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::restore_stored_version;
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn list_files(cluster: &TestCluster, index: usize, prefix: &str) -> Vec<String> {
    cluster.read_disk(index).files.into_keys().filter(|name| name.starts_with(prefix)).collect()
}

/// Completes at least `rotation_count` rotations, then stops rotating and waits for the deletions.
fn run_rotations(cluster: &mut TestCluster, rotation_count: u64) {
    let expected_count = cluster.ledger.rotation_count + rotation_count;
    cluster.execute_action(0, FounderAction::SetRotationInterval(Duration::from_millis(1)));
    cluster.wait_until(|cluster| cluster.ledger.rotation_count >= expected_count);
    cluster.execute_action(0, FounderAction::SetRotationInterval(Duration::from_secs(3600)));
    cluster.run_for(Duration::from_secs(2));
}

/// Returns a paused cluster whose logs have both updates and folds.
fn form_paused_cluster() -> TestCluster {
    let mut cluster = TestCluster::form(create_config(3, 3));
    run_rotations(&mut cluster, 3);
    cluster.execute_action(0, FounderAction::Pause);
    run_rotations(&mut cluster, 1);
    cluster
}

fn has_saved_version(cluster: &TestCluster, index: usize) -> bool {
    let version = cluster.ledger.get_saved_version(1).unwrap();
    restore_stored_version(&cluster.read_disk(index), &cluster.ledger.genesis, 1, version).is_ok()
}

#[test]
fn rotations_keep_the_snapshot_and_survive_a_restart_of_the_whole_stage() {
    let mut cluster = form_paused_cluster();
    let replicas = cluster.list_replicas(1);
    let [snapshots, bases] = ["stage-", "bases-"].map(|prefix| list_files(&cluster, replicas[0], prefix));
    run_rotations(&mut cluster, 20);
    assert_eq!(list_files(&cluster, replicas[0], "stage-"), snapshots);
    let new_bases = list_files(&cluster, replicas[0], "bases-");
    assert!(new_bases.len() == 1 && new_bases != bases, "{new_bases:?}");

    replicas.iter().for_each(|index| cluster.stop_node(*index));
    assert!(replicas.iter().all(|index| has_saved_version(&cluster, *index)));
    replicas.iter().for_each(|index| cluster.restart_node(*index));
    run_rotations(&mut cluster, 2);
    assert_eq!(list_files(&cluster, replicas[0], "stage-"), snapshots);
    assert_eq!(list_files(&cluster, replicas[0], "bases-").len(), 1);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn missing_or_corrupt_basis_file_is_replaced() {
    for is_missing in [false, true] {
        let mut cluster = form_paused_cluster();
        let index = cluster.list_replicas(1)[2];
        let name = list_files(&cluster, index, "bases-").remove(0);
        cluster.stop_node(index);
        cluster.edit_disk(index, |disk| {
            let mut bytes = disk.files.remove(&name).unwrap().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            disk.files.extend((!is_missing).then(|| (name, bytes.into())));
        });
        assert!(!has_saved_version(&cluster, index));
        cluster.restart_node(index);
        cluster.wait_until(|cluster| has_saved_version(cluster, index));
    }
}

#[test]
fn overlapped_steps_rotate_at_every_step_that_exceeds_the_interval() {
    for depth in [2, 4] {
        let mut config = create_config(3, 3);
        (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 2 * depth);
        (config.training.min_steps_in_flight, config.training.max_steps_in_flight) = (depth, depth);
        config.rotation.interval = Duration::from_millis(100);
        let mut cluster = TestCluster::form(config);
        (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(300)));
        // The random job durations can make a replica a straggler, whose return restarts the pipeline.
        cluster.proposal_filter = Some(Box::new(|_, submissions| {
            submissions.retain(|it| !matches!(it.command, Command::SetAvailability { quarantine: Some(_), .. }))
        }));
        cluster.wait_for_steps(10);
        let (rotation_count, attempt) = (cluster.ledger.rotation_count, cluster.ledger.attempt);
        (0..20).for_each(|_| cluster.wait_for_steps(1));
        let rotation_count = cluster.ledger.rotation_count - rotation_count;
        assert!(rotation_count >= 19, "{rotation_count} rotations in 20 steps at depth {depth}");
        assert_eq!(cluster.ledger.attempt, attempt);
    }
}
