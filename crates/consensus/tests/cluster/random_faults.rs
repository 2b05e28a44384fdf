//! Seeded random fault schedules. `CONSENSUS_SEEDS=0..1000` selects other seeds.
//!
//! The seed fixes the sequence of random draws for faults and links, but not the members' own randomness.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use shapeshift_storage::MemoryFileSystem;

use crate::harness::{Cluster, Witnesses, get_peer_id};

const CLUSTER_SIZE: usize = 7;
const FAULT_COUNT: usize = 60;

struct FaultSchedule {
    cluster: Cluster,
    rng: StdRng,
    voters: Vec<usize>,
    /// Each node's earlier disks.
    backups: Vec<Vec<MemoryFileSystem>>,
    /// The node that lost data and has not caught up, and the last committed index at that time. A second loss could
    /// destroy the only copies of an entry, so there is at most one.
    damaged_node: Option<(usize, u64)>,
    data_loss_count: usize,
}

impl FaultSchedule {
    fn apply_random_fault(&mut self) {
        let (cluster, rng) = (&mut self.cluster, &mut self.rng);
        let node = cluster.find_leader().filter(|_| rng.random_bool(0.4)).unwrap_or(rng.random_range(0..CLUSTER_SIZE));
        for (backups, disk) in self.backups.iter_mut().zip(&cluster.disks) {
            backups.push(disk.duplicate_disk());
        }
        match rng.random_range(0..16) {
            0 | 1 => cluster.crash_nodes([node]),
            2 => {
                cluster.crash_nodes(0..CLUSTER_SIZE);
                cluster.start_nodes((0..CLUSTER_SIZE).filter(|_| rng.random_bool(0.8)));
            }
            3 => cluster.disks[node].set_operation_limit(Some(rng.random_range(0..20))),
            4 => {
                cluster.disks[node].set_capacity(Some(cluster.disks[node].get_byte_count() + rng.random_range(0..300)))
            }
            5 => cluster.lock_world().partitions = (0..CLUSTER_SIZE).map(|_| rng.random_range(0..2)).collect(),
            6 => cluster.lock_world().partitions[node] = 2,
            7 => cluster.lock_world().loss_probability = rng.random_range(0.0..0.2),
            8 => self.change_voters(),
            9..=11 => self.damage_disk(node),
            _ => self.repair_faults(),
        }
    }

    fn change_voters(&mut self) {
        let voter_count = self.rng.random_range(3..=5);
        self.voters = (0..CLUSTER_SIZE).choose_multiple(&mut self.rng, voter_count);
        self.voters.extend(self.damaged_node.map(|(node, _)| node));
        self.cluster.set_voters(self.voters.clone());
    }

    fn damage_disk(&mut self, node: usize) {
        let cluster = &mut self.cluster;
        let expected_voters = self.voters.iter().map(|node| get_peer_id(*node)).collect();
        let is_settled = self.voters.iter().all(|node| cluster.get_status(*node).voters == expected_voters);
        if self.damaged_node.is_some() || !self.voters.contains(&node) || !is_settled {
            return;
        }
        cluster.crash_nodes([node]);
        match self.rng.random_range(0..4) {
            0 => cluster.disks[node] = MemoryFileSystem::new(),
            1 => drop(cluster.disks[node].corrupt_random_file(&mut self.rng)),
            _ => cluster.disks[node] = self.backups[node].choose(&mut self.rng).unwrap().duplicate_disk(),
        }
        // Uninformed witnesses cannot detect an old disk, and informed ones would do the work of the inquiry.
        cluster.lock_world().witnesses[node] = Witnesses::Absent;
        self.damaged_node = Some((node, cluster.get_last_index()));
        self.data_loss_count += 1;
        if self.rng.random() {
            // The worst case: nobody remembers this node's sequence number, and the leader's log is unreachable.
            if let Some(leader) = cluster.find_leader() {
                cluster.lock_world().partitions[leader] = 3;
            }
            cluster.crash_nodes(0..CLUSTER_SIZE);
            cluster.start_nodes(0..CLUSTER_SIZE);
        }
        cluster.start_nodes([node]);
    }

    fn repair_faults(&mut self) {
        self.cluster.lock_world().partitions.fill(0);
        self.cluster.lock_world().loss_probability = 0.0;
        for disk in &self.cluster.disks {
            disk.set_capacity(None);
            disk.set_operation_limit(None);
        }
        self.cluster.start_nodes(0..CLUSTER_SIZE);
    }
}

async fn run_schedule(seed: u64, witnesses: Witnesses) -> usize {
    let voter_count = 3 + seed as usize % 3;
    let mut schedule = FaultSchedule {
        cluster: Cluster::new(CLUSTER_SIZE, voter_count, seed),
        rng: StdRng::seed_from_u64(seed),
        voters: (0..voter_count).collect(),
        backups: vec![Vec::new(); CLUSTER_SIZE],
        damaged_node: None,
        data_loss_count: 0,
    };
    schedule.cluster.start_nodes(0..CLUSTER_SIZE);
    for _ in 0..FAULT_COUNT {
        let max_milliseconds = *[200, 3000, 10_000].choose(&mut schedule.rng).unwrap();
        schedule.cluster.run_load(Duration::from_millis(schedule.rng.random_range(0..max_milliseconds))).await;
        schedule.damaged_node.take_if(|(node, index)| schedule.cluster.is_current_voter(*node, *index + 8));
        let select_witnesses = |node| match schedule.damaged_node {
            Some((damaged_node, _)) if node == damaged_node || witnesses == Witnesses::Informed => Witnesses::Absent,
            _ => witnesses,
        };
        schedule.cluster.lock_world().witnesses = (0..CLUSTER_SIZE).map(select_witnesses).collect();
        schedule.apply_random_fault();
    }
    // Every desired voter must extend the one history, which proves that no committed entry was lost.
    schedule.repair_faults();
    if witnesses == Witnesses::Informed {
        schedule.cluster.lock_world().witnesses.fill(witnesses);
    }
    schedule.cluster.wait_for_commit(schedule.voters.clone()).await;
    schedule.data_loss_count
}

fn get_seeds() -> Range<u64> {
    let range = std::env::var("CONSENSUS_SEEDS").unwrap_or_else(|_| "0..12".to_owned());
    let (start, end) = range.split_once("..").expect("CONSENSUS_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn keep_one_history_under_random_faults() {
    let mut data_loss_count = 0;
    for (seed, witnesses) in get_seeds().flat_map(|seed| [(seed, Witnesses::Uninformed), (seed, Witnesses::Informed)]) {
        println!("seed {seed}, {witnesses:?} witnesses");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        data_loss_count += runtime.block_on(run_schedule(seed, witnesses));
    }
    println!("{data_loss_count} disks lost data");
    assert!(data_loss_count > 0 || get_seeds().count() == 1, "no schedule exercised a disk fault");
}
