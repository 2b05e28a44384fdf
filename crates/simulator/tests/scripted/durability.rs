//! A node deletes nothing that its stored ledger names.

use std::time::Duration;

use shapeshift_protocol::io::{ConsensusEvent, ExitReason};
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::{Input, read_stored_ledger};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_cluster() -> TestCluster {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    TestCluster::form(config)
}

/// Returns the steps of the stage snapshots on the node's disk, and the saved step of the ledger there.
fn read_stored_steps(cluster: &TestCluster, index: usize) -> (Vec<u64>, u64) {
    let disk = cluster.read_disk(index);
    let steps = disk.files.keys().filter_map(|name| name.strip_prefix("stage-")?.split('-').next()?.parse().ok());
    (steps.collect(), read_stored_ledger(&disk).unwrap().unwrap().get_saved_step())
}

#[test]
fn segment_outlives_a_stored_ledger_that_a_full_disk_has_left_behind() {
    let mut cluster = form_cluster();
    let index = cluster.list_replicas(1)[2];
    cluster.wait_until(|cluster| read_stored_steps(cluster, index).0.len() == 2);
    cluster.get_file_system(index).set_capacity(Some(0));
    cluster.wait_for_steps(5);
    let (snapshot_steps, saved_step) = read_stored_steps(&cluster, index);
    let oldest_step = snapshot_steps.into_iter().min().unwrap();
    assert!(oldest_step <= saved_step, "step {saved_step} is deleted");
    cluster.get_file_system(index).set_capacity(None);
    cluster.wait_until(|cluster| !read_stored_steps(cluster, index).0.contains(&oldest_step));
}

#[test]
fn skipped_entries_reach_the_disk_after_a_storage_backlog() {
    let mut cluster = form_cluster();
    cluster.execute_action(0, FounderAction::Pause);
    let index = cluster.list_replicas(1)[2];
    cluster.set_write_duration(index, Duration::from_secs(100));
    for seconds in 4000..4150 {
        cluster.execute_action(0, FounderAction::SetRotationInterval(Duration::from_secs(seconds)));
    }
    cluster.set_write_duration(index, Duration::ZERO);
    cluster.run_for(Duration::from_secs(100));
    assert_eq!(read_stored_ledger(&cluster.read_disk(index)).unwrap().unwrap().index, cluster.ledger.index);
}

#[test]
fn commit_needs_a_quorum_of_the_validators() {
    let cases = [([0, 3, 0], true), ([2, 1, 0], true), ([1, 1, 1], true), ([1, 1, 2], false), ([0, 3, 3], false)];
    for (stopped_counts, expected) in cases {
        let mut cluster = form_cluster();
        for (stage_index, count) in stopped_counts.into_iter().enumerate() {
            cluster.list_replicas(stage_index).into_iter().rev().take(count).for_each(|index| cluster.stop_node(index));
        }
        assert_eq!(cluster.pass_read_barrier(0), expected, "{stopped_counts:?}");
    }
}

#[test]
fn fenced_process_records_nothing_after_the_registration_of_its_successor() {
    let mut cluster = form_cluster();
    let (mut ledger, member_id) = (cluster.ledger.clone(), cluster.get_member_id(1).unwrap());
    let registration_count = ledger.members[&member_id].registration_count + 1;
    let registration = Command::Register { member_id, registration_count, incarnation: 1, addresses: None };
    let [first_abort, second_abort] = [0, 1].map(|offset| Command::Abort { attempt: ledger.attempt + offset });
    cluster.written_bytes = Some(Vec::new());
    for commands in [vec![first_abort], vec![registration, second_abort]] {
        let batch = cluster.create_batch(&mut ledger, &commands);
        cluster.handle_input(1, Input::Consensus(ConsensusEvent::Committed(batch)));
    }
    assert_eq!(cluster.nodes[1].exit_reason, Some(ExitReason::Fenced));
    assert_eq!(cluster.written_bytes.unwrap().iter().filter(|event| event.starts_with(b"Aborted")).count(), 1);
}
