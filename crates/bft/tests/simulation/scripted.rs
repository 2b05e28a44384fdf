//! Fixed sequences of faults, with Ed25519.

use std::time::Duration;

use shapeshift_bft::{Evidence, Message};

use crate::harness::adversary::Behavior;
use crate::harness::application::Command;
use crate::harness::checker::Violation;
use crate::harness::cluster::{Cluster, create_committee};
use crate::harness::signers::Scheme;

#[test]
fn proposer_is_stable_until_it_crashes() {
    let mut cluster = Cluster::start_validators(2, 3);
    (0..6).for_each(|index| cluster.commit_command(index));
    let block_count = cluster.checker.blocks.len();
    cluster.crash_nodes([0]);
    (1..6).for_each(|index| cluster.commit_command(index));
    let (before, after) = cluster.checker.blocks.split_at(block_count);
    assert!(before.iter().all(|block| block.header.author == cluster.nodes[0].id));
    assert!(after.iter().all(|block| block.header.author == cluster.genesis.get_proposer(1)));
}

#[test]
fn censoring_proposer_is_replaced() {
    let mut cluster = Cluster::start_validators(2, 3);
    cluster.nodes[0].behavior = Behavior::Censor;
    // A command that only node 1 holds precedes its own in its pool.
    let command = Command { has_evidence: true, ..Command::default() }.to_bytes();
    let sender = cluster.nodes[0].id;
    cluster.call_engine(1, |engine, now| engine.handle_message(sender, Message::Command(command), now));
    let id = cluster.submit_command(1, None);
    // The proposer's own commands produce blocks faster than `propose_timeout`.
    for _ in 0..50 {
        cluster.submit_command(0, None);
        cluster.advance_time(Duration::from_millis(200));
    }
    assert!(cluster.is_applied(1, id));
}

#[test]
fn proposer_with_wrong_clock_does_not_shift_block_time() {
    for clock_offset_ms in [-3_600_000, 3_600_000] {
        let mut cluster = Cluster::start_validators(1, 4);
        cluster.nodes[0].clock_offset_ms = clock_offset_ms;
        cluster.crash_nodes([3]);
        cluster.advance_time(Duration::from_secs(30));
        let lag_ms = cluster.get_true_time_ms().abs_diff(cluster.get_engine(1).get_tip().unix_time_ms);
        assert!(Duration::from_millis(lag_ms) < 3 * cluster.config.idle_interval, "lag_ms is {lag_ms}");
    }
}

#[test]
fn validator_with_empty_disk_catches_up_before_voting() {
    let mut cluster = Cluster::start_validators(1, 4);
    (0..4).for_each(|index| cluster.commit_command(index));
    let height = cluster.get_engine(3).get_tip().height;
    cluster.crash_nodes([3]);
    cluster.nodes[3].disk.roll_back_writes(usize::MAX);
    cluster.start_nodes([3]);
    cluster.wait_until("catch-up", |cluster| cluster.get_engine(3).is_voting()).unwrap();
    assert!(cluster.get_engine(3).get_tip().height >= height);
    assert!(cluster.nodes[3].disk.segments[0].blocks.len() as u64 >= height, "one certificate covers all heights");
}

#[test]
fn disjoint_committee_continues_the_chain_after_a_restart() {
    let mut cluster = Cluster::start_validators(1, 4);
    (4..10).for_each(|key_index| cluster.add_node(key_index));
    cluster.start_nodes(4..10);
    let committee = create_committee(Scheme::Ed25519, 4..10, 3);
    cluster.submit_command(5, Some(committee.clone()));
    let is_changed =
        |cluster: &Cluster| (4..10).all(|index| cluster.get_engine(index).get_tip().committee == committee);
    cluster.wait_until("the committee change", is_changed).unwrap();
    cluster.nodes.iter_mut().for_each(|node| node.disk.roll_back_writes(node.disk.count_unsynced_writes()));
    cluster.crash_nodes(0..10);
    cluster.start_nodes(4..10);
    cluster.commit_command(5);
}

#[test]
fn bare_quorum_in_a_line_topology_commits_after_a_restart() {
    let mut cluster = Cluster::start_validators(2, 4);
    cluster.crash_nodes(0..8);
    cluster.network.cut_links_where(8, |sender, receiver| sender.abs_diff(receiver) > 1);
    cluster.start_nodes(0..6);
    cluster.commit_command(5);
}

#[test]
fn nodes_halt_after_a_fork_by_more_than_f_validators() {
    let mut cluster = Cluster::start_validators(1, 4);
    (0..2).for_each(|key_index| cluster.add_node(key_index));
    cluster.checker.faulty_nodes.extend(cluster.nodes[4..].iter().map(|node| node.id));
    cluster.network.cut_links_where(6, |sender, receiver| (sender < 3) != (receiver < 3));
    cluster.start_nodes(4..6);
    let ids = [2, 3].map(|index| (index, cluster.submit_command(index, None)));
    let has_both_histories = |cluster: &Cluster| ids.iter().all(|(index, id)| cluster.is_applied(*index, *id));
    cluster.wait_until("the fork", has_both_histories).unwrap();
    assert!(matches!(cluster.check_safety(), Err(Violation::Fork { .. })));

    cluster.network.cut_links.clear();
    let is_conflict = |evidence: &Evidence| matches!(evidence, Evidence::ConflictingCertificates { .. });
    cluster
        .wait_until("the halt", |cluster| cluster.nodes.iter().all(|node| node.evidence.iter().any(is_conflict)))
        .unwrap();
    assert!((0..6).all(|index| !cluster.get_engine(index).is_voting()));
    assert!(has_both_histories(&cluster));
}
