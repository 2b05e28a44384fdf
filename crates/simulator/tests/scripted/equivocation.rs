//! Validators that run twice, on both sides of a partition, sign conflicting blocks. Up to `f` of them cause no fork, and
//! up to a third give no identity a second stage.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::message::ControlMessage;
use shapeshift_protocol::{Ledger, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

/// A run of 20 validators with `q = 12` and `f = 3`, which needs 14 for a ratification.
struct SplitRun {
    cluster: TestCluster,
    /// A correct validator on each side.
    observers: [usize; 2],
    /// One new identity's process on each side.
    joiners: [usize; 2],
    split_index: u64,
}

impl SplitRun {
    fn start(faulty_count: usize, first_count: usize) -> Self {
        Self::split_cluster(TestCluster::form(create_config(4, 5)), faulty_count, first_count)
    }

    /// Duplicates `faulty_count` validators, and puts `first_count` of the others on the first side.
    fn split_cluster(mut cluster: TestCluster, faulty_count: usize, first_count: usize) -> Self {
        cluster.run_for(Duration::from_secs(2));
        let replicas = [0, 1, 2, 3].map(|stage_index| cluster.list_replicas(stage_index));
        let validators = Vec::from_iter((0..5).flat_map(|rank| replicas.iter().map(move |stage| stage[rank])));
        let (faulty, correct) = validators.split_at(faulty_count);
        cluster.partition = BTreeSet::from_iter(correct[first_count..].iter().copied());
        let split_index = cluster.ledger.index;
        let joiner = cluster.invite_node(true);
        let twins = Vec::from_iter(faulty.iter().chain([&joiner]).map(|index| cluster.duplicate_node(*index)));
        cluster.partition.extend(&twins);
        let observers = [correct[0], correct[first_count]];
        Self { cluster, observers, joiners: [joiner, twins[faulty_count]], split_index }
    }

    fn get_ledger(&self, side_index: usize) -> &Ledger {
        self.cluster.get_process(self.observers[side_index]).unwrap().get_ledger().unwrap()
    }

    /// Runs until both sides have drawn a stage for the joiner and have evicted validators of the other side.
    fn wait_for_both_assignments(&mut self) {
        let (observers, joiners) = (self.observers, self.joiners);
        self.cluster.wait_until(|cluster| {
            let count_validators =
                |index| cluster.get_process(index).unwrap().get_ledger().unwrap().list_validators().count();
            joiners.iter().all(|index| cluster.nodes[*index].stage_index.is_some())
                && observers.iter().all(|index| count_validators(*index) < 20)
        });
        assert!(self.get_ledger(0).conflicts_with(self.get_ledger(1)));
    }

    /// Returns on which sides the joiner has received state, tensors or seeds within 15 s.
    fn list_exposures(&mut self) -> [bool; 2] {
        self.cluster.run_for(Duration::from_secs(15));
        self.joiners.map(|index| !self.cluster.nodes[index].restricted_counts.is_empty())
    }
}

#[test]
fn three_equivocating_validators_cause_no_fork() {
    let mut run = SplitRun::start(3, 9);
    run.cluster.run_for(Duration::from_secs(15));
    assert!(run.get_ledger(0).index > run.split_index + 10);
    assert!(!run.get_ledger(0).conflicts_with(run.get_ledger(1)));
    let SplitRun { mut cluster, observers, .. } = run;
    (21..cluster.nodes.len()).for_each(|twin| cluster.stop_node(twin));
    cluster.partition.clear();
    cluster.wait_until(|cluster| observers.iter().all(|index| cluster.is_serving(*index)));
    cluster.wait_for_steps(3);
}

#[test]
fn forged_membership_gives_no_stage_even_after_a_restart_or_ten_minutes() {
    let mut run = SplitRun::start(4, 8);
    run.wait_for_both_assignments();
    assert_eq!(run.list_exposures(), [false; 2]);
    (0..run.cluster.nodes.len()).for_each(|index| run.cluster.restart_node(index));
    assert_eq!(run.list_exposures(), [false; 2]);
    run.cluster.run_round(Duration::from_secs(601));
    let ledger_indices = [0, 1].map(|side_index| run.get_ledger(side_index).index);
    assert_eq!(run.list_exposures(), [false; 2]);
    assert!((0..2).all(|side_index| run.get_ledger(side_index).index > ledger_indices[side_index]));
}

#[test]
fn only_the_side_with_more_than_two_thirds_serves_a_joiner() {
    let mut run = SplitRun::start(6, 8);
    run.wait_for_both_assignments();
    assert_eq!(run.list_exposures(), [true, false]);
}

#[test]
fn nodes_that_see_both_histories_halt_and_keep_their_ledgers() {
    let mut run = SplitRun::start(4, 8);
    run.wait_for_both_assignments();
    run.cluster.partition.clear();
    let observers = run.observers;
    run.cluster
        .wait_until(|cluster| observers.iter().all(|index| cluster.get_status(*index).activity.contains("has forked")));
    observers.into_iter().for_each(|index| run.cluster.restart_node(index));
    assert!(run.get_ledger(0).conflicts_with(run.get_ledger(1)));
}

/// A dishonest coordinator can begin a range of the lineage with every entry, which hides the index of the fork.
#[test]
fn validators_that_have_ratified_a_joiner_do_not_follow_a_fork_with_a_truncated_lineage() {
    // Without evictions, and while the joiner stays a learner, no ratification changes the committee.
    let mut config = create_config(4, 5);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut run = SplitRun::split_cluster(TestCluster::form(config), 6, 8);
    let joiners = run.joiners;
    run.cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Heartbeat(heartbeat)) = message {
            heartbeat.report.health.is_current &= !joiners.contains(&sender);
        }
        true
    });
    run.cluster.wait_until(|cluster| joiners.iter().all(|index| cluster.nodes[*index].stage_index.is_some()));
    assert_eq!(run.list_exposures(), [true, false]);
    let first_side = Vec::from_iter((0..21).filter(|index| !run.cluster.partition.contains(index)));
    first_side.iter().for_each(|index| run.cluster.stop_node(*index));
    run.cluster.run_for(Duration::from_secs(30));

    let mut fork = run.get_ledger(1).clone();
    (0..200).for_each(|_| drop(run.cluster.create_batch(&mut fork, &[])));
    let cluster = &mut run.cluster;
    for index in std::mem::take(&mut cluster.partition) {
        cluster.install_ledger(index, &fork);
    }
    let twin_keys = Vec::from_iter(cluster.nodes[21..].iter().map(|node| node.identity));
    for index in first_side {
        if !twin_keys.contains(&cluster.nodes[index].identity) {
            cluster.restart_node(index);
        }
    }
    cluster.run_for(Duration::from_secs(30));
    let stages = joiners.map(|index| cluster.nodes[index].stage_index);
    assert_eq!(run.list_exposures(), [true, false], "the joiner has received both of the stages {stages:?}");
}
