//! Empty, old, corrupt and full disks, whole-cluster restarts and new generations.

use std::time::Duration;

use shapeshift_consensus::{Consensus, ConsensusError, Generation, Role, StateMachine, StoredState};
use shapeshift_storage::{FileSystem, MemoryFileSystem};

use crate::harness::{Cluster, HashChain, Witnesses, get_peer_id};

async fn assert_no_leader(cluster: &mut Cluster) {
    let (index, leader_count) = (cluster.get_last_index(), cluster.lock_world().checker.leaders.len());
    cluster.run_load(Duration::from_secs(40)).await;
    assert_eq!(cluster.get_last_index(), index);
    assert_eq!(cluster.lock_world().checker.leaders.len(), leader_count);
}

/// Stops a cluster whose latest commits are on nodes 0 and 1 only. Also returns node 0's disk from before them.
async fn commit_without_node_2(seed: u64) -> (Cluster, MemoryFileSystem) {
    let mut cluster = Cluster::new(3, 3, seed).start_cluster().await;
    cluster.crash_nodes([2]);
    let old_disk = cluster.disks[0].duplicate_disk();
    cluster.run_load(Duration::from_secs(1)).await;
    let index = cluster.get_last_index();
    cluster.wait_until(|cluster| cluster.get_last_index() > index).await;
    cluster.crash_nodes([0, 1]);
    (cluster, old_disk)
}

#[tokio::test(start_paused = true)]
async fn restart_with_bare_majority_and_witnesses() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
    cluster.crash_nodes(0..5);
    cluster.start_nodes(2..5);
    let duration = cluster.wait_for_commit(2..5).await;
    assert!(duration < Duration::from_secs(10), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn restart_with_one_voter_more_than_a_majority() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    cluster.crash_nodes(0..5);
    cluster.start_nodes(1..5);
    cluster.wait_for_commit(1..5).await;
}

#[tokio::test(start_paused = true)]
async fn withhold_votes_of_bare_majority_without_witnesses() {
    let (mut cluster, old_disk) = commit_without_node_2(0).await;
    cluster.disks[0] = old_disk;
    cluster.run_load(Duration::from_millis(500)).await;
    cluster.start_nodes([0, 2]);
    assert_no_leader(&mut cluster).await;
    assert_eq!(cluster.get_status(0).role, Role::AwaitingWitnesses);
    cluster.start_nodes([1]);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn discard_acknowledgement_that_an_old_disk_has_forgotten() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let leader = cluster.find_leader().unwrap();
    let [restored_node, late_node, first_node, second_node] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    let old_disk = cluster.disks[restored_node].duplicate_disk();
    let isolate_leader_with = |cluster: &Cluster, peer| {
        cluster.lock_world().partitions = (0..5).map(|node| usize::from(node == leader || node == peer)).collect();
    };
    isolate_leader_with(&cluster, restored_node);
    cluster.propose_commands();
    tokio::time::sleep(Duration::from_millis(150)).await;
    isolate_leader_with(&cluster, leader);
    cluster.replace_disk(restored_node, old_disk);
    tokio::time::sleep(Duration::from_millis(150)).await;
    // The entry now gets its third acknowledgement, but only two disks hold it.
    isolate_leader_with(&cluster, late_node);
    cluster.run_load(Duration::from_secs(10)).await;
    cluster.wait_for_commit([restored_node, first_node, second_node]).await;
    cluster.lock_world().partitions.fill(0);
    cluster.wait_for_commit(0..5).await;
}

#[tokio::test(start_paused = true)]
async fn keep_history_when_an_old_disk_meets_removed_voters() {
    let mut cluster = Cluster::new(4, 4, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let [restored_node, removed_nodes @ ..] = [1, 2, 3].map(|offset| (leader + offset) % 4);
    let old_disk = cluster.disks[restored_node].duplicate_disk();
    cluster.crash_nodes(removed_nodes);
    cluster.set_voters([leader, restored_node]);
    cluster.run_load(Duration::from_secs(2)).await;
    cluster.crash_nodes(0..4);
    cluster.disks[restored_node] = old_disk;
    cluster.run_load(Duration::from_millis(500)).await;
    cluster.set_voters(0..4);
    cluster.start_nodes((0..4).filter(|node| *node != leader));
    cluster.wait_for_commit(removed_nodes).await;
}

#[tokio::test(start_paused = true)]
async fn keep_commit_after_power_loss_and_one_wiped_disk() {
    for (seed, wiped_node) in (0..12).zip((0..3).cycle()) {
        let (mut cluster, _) = commit_without_node_2(seed).await;
        cluster.disks[wiped_node] = MemoryFileSystem::new();
        cluster.start_nodes(0..3);
        let duration = cluster.wait_for_commit(0..3).await;
        assert!(duration < Duration::from_secs(6), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn withhold_vote_of_wiped_disk() {
    let (mut cluster, _) = commit_without_node_2(0).await;
    cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
    cluster.disks[0] = MemoryFileSystem::new();
    cluster.start_nodes([0, 2]);
    assert_no_leader(&mut cluster).await;
    cluster.start_nodes([1]);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn withhold_vote_of_corrupt_disk() {
    let (mut cluster, _) = commit_without_node_2(0).await;
    cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
    cluster.start_nodes([0, 1]);
    cluster.wait_for_commit([0, 1]).await;
    cluster.run_load(Duration::from_millis(500)).await;
    // The kernel writes the sequence log back before the power fails.
    cluster.disks[0].sync_file("sequence.log").unwrap();
    cluster.crash_nodes([0, 1]);
    let byte_count = cluster.disks[0].read_file("raft.log").unwrap().len();
    cluster.disks[0].truncate_file("raft.log", byte_count as u64 - 150).unwrap();
    cluster.start_nodes([0, 2]);
    assert_no_leader(&mut cluster).await;
    assert_eq!(cluster.get_status(0).role, Role::Learner);
    cluster.start_nodes([1]);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn elect_newest_log_when_one_disk_is_old() {
    let (mut cluster, old_disk) = commit_without_node_2(0).await;
    cluster.disks[0] = old_disk;
    cluster.start_nodes([0, 2]);
    cluster.run_load(Duration::from_secs(4)).await;
    assert_eq!(cluster.get_status(0).awaited_peers, [get_peer_id(1)].into());
    cluster.start_nodes([1]);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn withhold_vote_below_witnessed_index() {
    // The witnesses report either during the inquiry or after it, just before the first campaign.
    for (witness_node, delay_milliseconds) in [(0, 0), (2, 0), (0, 5700), (2, 5700)] {
        let (mut cluster, old_disk) = commit_without_node_2(0).await;
        cluster.disks[0] = old_disk;
        cluster.start_nodes([0, 2]);
        cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
        cluster.run_load(Duration::from_millis(delay_milliseconds)).await;
        cluster.get_handle(witness_node).unwrap().set_witnessed_index(cluster.get_last_index());
        assert_no_leader(&mut cluster).await;
        cluster.start_nodes([1]);
        cluster.wait_for_commit(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rejoin_as_learner_when_leader_finds_disk_old() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    let old_disk = cluster.disks[follower].duplicate_disk();
    cluster.run_load(Duration::from_secs(1)).await;
    cluster.replace_disk(follower, old_disk);
    cluster.wait_until(|cluster| cluster.get_status(follower).role == Role::Learner).await;
    cluster.wait_for_commit(0..3).await;
    assert_eq!(cluster.lock_world().checker.leaders.len(), 1);
    let (leader, _) = cluster.measure_failover().await;
    assert_ne!(leader, follower);
}

/// Isolates the leader, lets the other two nodes commit in a new term, stops them, and gives one its disk from before
/// that term. Returns that node and the other.
async fn forget_new_term() -> (Cluster, usize, usize) {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let deposed_leader = cluster.find_leader().unwrap();
    let [restored_node, other_node] = [1, 2].map(|offset| (deposed_leader + offset) % 3);
    cluster.lock_world().partitions[deposed_leader] = 1;
    cluster.run_load(Duration::from_millis(500)).await;
    let old_disk = cluster.disks[restored_node].duplicate_disk();
    cluster.wait_for_commit([restored_node, other_node]).await;
    cluster.crash_nodes([restored_node, other_node]);
    cluster.disks[restored_node] = old_disk;
    // Messages in flight carry sequence numbers that would expose the old disk.
    cluster.run_load(Duration::from_millis(500)).await;
    (cluster, restored_node, other_node)
}

/// Moves `restored_node` to the deposed leader's partition, then heals the network.
async fn assert_deposed_leader_cannot_commit(cluster: &mut Cluster, restored_node: usize) {
    cluster.run_load(Duration::from_secs(1)).await;
    cluster.lock_world().partitions[restored_node] = 1;
    assert_no_leader(cluster).await;
    cluster.lock_world().partitions.fill(0);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_deposed_leader_after_report_of_higher_term() {
    let (mut cluster, restored_node, other_node) = forget_new_term().await;
    cluster.lock_world().witnesses[other_node] = Witnesses::Uninformed;
    cluster.start_nodes([restored_node, other_node]);
    assert_deposed_leader_cannot_commit(&mut cluster, restored_node).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_deposed_leader_below_witnessed_term() {
    let (mut cluster, restored_node, other_node) = forget_new_term().await;
    let term = *cluster.lock_world().checker.leaders.keys().last().unwrap();
    cluster.start_nodes([restored_node, other_node]);
    cluster.get_handle(restored_node).unwrap().set_witnessed_term(term);
    cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
    assert_deposed_leader_cannot_commit(&mut cluster, restored_node).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_second_bootstrap_by_wiped_majority() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    cluster.crash_nodes([2]);
    cluster.replace_disk(0, MemoryFileSystem::new());
    cluster.replace_disk(1, MemoryFileSystem::new());
    assert_no_leader(&mut cluster).await;
    cluster.start_nodes([2]);
    assert_no_leader(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_second_bootstrap_after_witness_report() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    (0..3).for_each(|node| cluster.replace_disk(node, MemoryFileSystem::new()));
    cluster.get_handle(1).unwrap().set_witnessed_index(cluster.get_last_index());
    assert_no_leader(&mut cluster).await;
}

/// Without their files of contacts, the first voters start with the configuration of their first start.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: first voters without any stored data form a second history")]
async fn known_issue_departed_first_voters_without_any_data_form_no_second_history() {
    let mut cluster = Cluster::new(6, 3, 0).start_cluster().await;
    cluster.set_voters(3..6);
    cluster.wait_until(|cluster| cluster.get_status(3).voters == (3..6).map(get_peer_id).collect()).await;
    cluster.run_load(Duration::from_secs(10)).await;
    cluster.crash_nodes(0..3);
    cluster.wait_for_commit(3..6).await;

    (0..3).for_each(|node| cluster.replace_disk(node, MemoryFileSystem::new()));
    // Their ledgers are the genesis, which names no later voter.
    (0..3).for_each(|node| cluster.get_handle(node).unwrap().set_voters((0..3).map(get_peer_id).collect(), u64::MAX));
    tokio::time::sleep(Duration::from_secs(40)).await;
    let has_second_leader = (0..3).any(|node| matches!(cluster.get_status(node).role, Role::Leader));
    assert!(!has_second_leader, "known issue: first voters without any stored data form a second history");
}

#[tokio::test(start_paused = true)]
async fn suspend_leader_while_its_disk_is_full() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    cluster.disks[leader].set_capacity(Some(0));
    cluster.run_load(Duration::from_secs(10)).await;
    assert!(matches!(cluster.get_status(leader).role, Role::Suspended(reason) if reason.contains("raft.log")));
    cluster.wait_for_commit((0..3).filter(move |node| *node != leader)).await;
    cluster.disks[leader].set_capacity(None);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn start_new_generation_from_surviving_voter() {
    let mut cluster = Cluster::new(6, 3, 0).start_cluster().await;
    cluster.run_load(Duration::from_secs(5)).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let term = cluster.get_status(2).term;
    let state = {
        let observation = &cluster.lock_world().observations[2];
        StoredState { index: observation.index, term, snapshot: observation.state.snapshot().into() }
    };
    cluster.crash_nodes(0..6);
    assert_eq!(state.index, cluster.get_last_index());

    let genesis_config = cluster.configs[2].clone();
    let generation =
        Generation { number: 1, voters: (2..5).map(get_peer_id).collect(), initial_state: Some(state.clone()) };
    cluster.configs[2..].iter_mut().for_each(|config| config.generation = generation.clone());
    // Node 0 still runs generation 0 and must not disturb the others.
    cluster.start_nodes([0, 2, 3, 4, 5]);
    cluster.set_voters(2..6);
    cluster.wait_for_commit(2..6).await;
    assert!(cluster.get_status(5).term > state.term);
    assert_eq!(cluster.get_status(0).role, Role::Inquiring);

    cluster.crash_nodes([2]);
    let result = Consensus::start(genesis_config, cluster.disks[2].clone(), HashChain::default(), drop);
    assert!(matches!(result, Err(ConsensusError::NewerGeneration { stored_number: 1, configured_number: 0 })));
}

#[tokio::test(start_paused = true)]
async fn withhold_vote_of_sole_voter_without_witnesses() {
    let mut cluster = Cluster::new(3, 1, 0);
    cluster.start_nodes(0..3);
    cluster.wait_for_commit([0]).await;
    let old_disk = cluster.disks[0].duplicate_disk();
    cluster.set_voters(0..3);
    cluster.wait_for_commit(0..3).await;
    cluster.crash_nodes(0..3);
    cluster.disks[0] = old_disk;
    cluster.run_load(Duration::from_millis(500)).await;
    cluster.start_nodes([0]);
    assert_no_leader(&mut cluster).await;
    assert_eq!(cluster.get_status(0).role, Role::AwaitingWitnesses);
    cluster.start_nodes([1, 2]);
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_bootstrap_below_configured_witnessed_index() {
    let mut cluster = Cluster::new(1, 1, 0);
    cluster.configs[0].witnessed_index = 5;
    cluster.start_nodes([0]);
    assert_no_leader(&mut cluster).await;
}

/// The leader keeps running with entries that a restart on the evidence of witnesses has lost. Returns the other two
/// nodes, which commit for `duration` before the partition ends.
async fn heal_fork_after_witnessed_restart(snapshot_interval: u64, duration: Duration) -> (Cluster, [usize; 2]) {
    let mut cluster = Cluster::new(3, 3, 0);
    cluster.configs.iter_mut().for_each(|config| config.snapshot_interval = snapshot_interval);
    let mut cluster = cluster.start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let nodes @ [restored_node, other_node] = [1, 2].map(|offset| (leader + offset) % 3);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (split_index, old_disk) = (cluster.get_last_index(), cluster.disks[restored_node].duplicate_disk());
    cluster.lock_world().partitions[other_node] = 1;
    cluster.run_load(Duration::from_secs(20)).await;
    cluster.crash_nodes([restored_node]);
    tokio::time::sleep(Duration::from_secs(1)).await;

    cluster.lock_world().checker.hashes.retain(|index, _| *index <= split_index);
    cluster.lock_world().partitions[restored_node] = 1;
    cluster.lock_world().witnesses.fill(Witnesses::Uninformed);
    cluster.replace_disk(restored_node, old_disk);
    cluster.wait_for_commit(nodes).await;
    cluster.run_load(duration).await;
    cluster.lock_world().partitions.fill(0);
    cluster.run_load(Duration::from_secs(10)).await;
    (cluster, nodes)
}

#[tokio::test(start_paused = true)]
async fn keep_raft_id_when_a_peer_remembers_writes_of_a_lost_history() {
    let (mut cluster, nodes) = heal_fork_after_witnessed_restart(512, Duration::ZERO).await;
    cluster.wait_for_commit(nodes).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_snapshot_that_contradicts_a_committed_entry() {
    let (mut cluster, nodes) = heal_fork_after_witnessed_restart(8, Duration::from_secs(3)).await;
    cluster.wait_for_commit(nodes).await;
}
