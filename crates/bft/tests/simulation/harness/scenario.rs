//! A random schedule of faults, followed by two liveness checks.

use std::time::Duration;

use rand::prelude::*;
use shapeshift_bft::Committee;

use super::adversary::Behavior;
use super::checker::Violation;
use super::cluster::{Cluster, create_committee};
use super::network::Network;
use super::signers::Scheme;

/// Pairs of stage count and replica count between which a scenario's committee changes, with their lowest `f`.
const SHAPE_GROUPS: [(&[(usize, usize)], usize); 5] = [
    (&[(1, 1), (1, 3), (1, 2)], 0),
    (&[(1, 4)], 1),
    (&[(2, 3), (1, 4), (2, 5)], 1),
    (&[(3, 3), (2, 4)], 2),
    (&[(4, 3), (4, 4)], 3),
];
const PHASE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// The quorum is `q - 1` wherever that is still a majority.
    SmallQuorum,
    /// A validator prevotes the proposal of each later round, whatever its lock.
    LostLock,
    /// Validators accept commands without evidence.
    UncheckedEvidence,
}

struct Scenario {
    cluster: Cluster,
    scheme: Scheme,
    shapes: &'static [(usize, usize)],
    key_count: usize,
    rollback_nodes: Vec<usize>,
    bug: Option<PlantedBug>,
}

/// Returns the cluster after the last check. One seed in 16 uses Ed25519.
pub fn run_scenario(seed: u64, bug: Option<PlantedBug>) -> Result<Cluster, Violation> {
    let mut scenario = Scenario::new(seed, bug);
    for _ in 0..PHASE_COUNT {
        scenario.change_network();
        scenario.crash_and_restart_nodes();
        scenario.run_load();
        scenario.cluster.check_safety()?;
    }
    scenario.check_liveness()?;
    scenario.cluster.check_safety()?;
    Ok(scenario.cluster)
}

fn plant_quorum_bug(committee: Committee, bug: Option<PlantedBug>) -> Committee {
    let quorum = committee.get_quorum() - usize::from(bug == Some(PlantedBug::SmallQuorum));
    Committee::new(committee.get_validators().to_vec(), quorum).unwrap_or(committee)
}

impl Scenario {
    fn new(seed: u64, bug: Option<PlantedBug>) -> Self {
        let scheme = if seed.is_multiple_of(16) { Scheme::Ed25519 } else { Scheme::Hash };
        let (shapes, faulty_count) = SHAPE_GROUPS[seed as usize % SHAPE_GROUPS.len()];
        let key_count = shapes.iter().map(|shape| shape.0 * shape.1).max().unwrap() + 1;
        let validator_count = shapes[0].0 * shapes[0].1;
        let committee = plant_quorum_bug(create_committee(scheme, 0..validator_count, shapes[0].1), bug);
        let mut cluster = Cluster::new(seed, scheme, key_count, committee);
        cluster.initial_application.checks_evidence = bug != Some(PlantedBug::UncheckedEvidence);
        cluster.ignores_locks = bug == Some(PlantedBug::LostLock);
        if cluster.rng.random_bool(0.3) {
            cluster.config.max_broadcast_validator_count = 0;
        }
        let mut rollback_nodes = Vec::new();
        for index in (0..validator_count).choose_multiple(&mut cluster.rng, faulty_count) {
            cluster.checker.faulty_nodes.insert(cluster.nodes[index].id);
            cluster.nodes[index].clock_offset_ms = cluster.rng.random_range(-86_400_000..86_400_000);
            match cluster.rng.random_range(0..8) {
                0..3 => cluster.nodes[index].behavior = Behavior::Equivocate,
                3..6 => cluster.add_node(index),
                _ => rollback_nodes.push(index),
            }
        }
        cluster.start_nodes(0..cluster.nodes.len());
        Self { cluster, scheme, shapes, key_count, rollback_nodes, bug }
    }

    fn change_network(&mut self) {
        let Cluster { rng, network, nodes, .. } = &mut self.cluster;
        *network = Network {
            jitter: Duration::from_millis(*[5, 50, 400, 1500].choose(rng).unwrap()),
            loss_probability: *[0.0, 0.0, 0.05, 0.3].choose(rng).unwrap(),
            ..Network::default()
        };
        match rng.random_range(0..6) {
            0 | 1 => {
                // The two nodes of a duplicated key are on opposite sides.
                let mut sides: Vec<bool> = nodes.iter().map(|_| rng.random()).collect();
                for index in self.key_count..nodes.len() {
                    sides[index] = !sides[nodes.iter().position(|node| node.id == nodes[index].id).unwrap()];
                }
                network.cut_links_where(nodes.len(), |sender, receiver| sides[sender] != sides[receiver]);
            }
            2 => network.cut_links_where(nodes.len(), |_, _| rng.random_bool(0.3)),
            3 | 4 => network.hidden_vote_percent = rng.random_range(5..40),
            _ => {}
        }
    }

    fn crash_and_restart_nodes(&mut self) {
        let cluster = &mut self.cluster;
        let crash_probability = *[0.0, 0.0, 0.1, 0.3, 1.0].choose(&mut cluster.rng).unwrap();
        for index in 0..cluster.nodes.len() {
            if cluster.rng.random_bool(crash_probability) {
                cluster.crash_nodes([index]);
            }
            if self.rollback_nodes.contains(&index) && cluster.rng.random_bool(0.5) {
                cluster.crash_nodes([index]);
                cluster.nodes[index].disk.roll_back_writes(*[3, 10, 100, usize::MAX].choose(&mut cluster.rng).unwrap());
            }
            if cluster.rng.random_bool(0.85) {
                cluster.start_nodes([index]);
            }
        }
    }

    fn run_load(&mut self) {
        for _ in 0..self.cluster.rng.random_range(2..40) {
            let rng = &mut self.cluster.rng;
            let committee = rng.random_bool(0.01).then(|| {
                let (stage_count, replica_count) = *self.shapes.choose(rng).unwrap();
                let key_indices = (0..self.key_count).choose_multiple(rng, stage_count * replica_count);
                plant_quorum_bug(create_committee(self.scheme, key_indices, replica_count), self.bug)
            });
            let index = rng.random_range(0..self.cluster.nodes.len());
            let interval = Duration::from_millis(rng.random_range(0..600));
            self.cluster.submit_command(index, committee);
            self.make_random_request();
            self.cluster.advance_time(interval);
        }
    }

    /// Requests a read barrier, a ratification or another proposer, or changes a node's objections.
    fn make_random_request(&mut self) {
        let cluster = &mut self.cluster;
        let [index, other_index] = [(); 2].map(|()| cluster.rng.random_range(0..cluster.nodes.len()));
        let (successor, base, first_byte) =
            (cluster.nodes[other_index].id, cluster.genesis.get_point(), cluster.rng.random_range(0..1024));
        match cluster.rng.random_range(0..10) {
            0..5 => cluster.request_read_barrier(index),
            5 => _ = cluster.call_engine(index, |engine, _| engine.request_ratification(base)),
            6 | 7 => _ = cluster.call_engine(index, |engine, now| engine.transfer_proposer_role(successor, now)),
            _ => {
                _ = cluster.call_engine(index, |engine, _| {
                    engine.get_application_mut().objected_bytes = first_byte..first_byte + 64
                })
            }
        }
    }

    fn check_liveness(&mut self) -> Result<(), Violation> {
        let cluster = &mut self.cluster;
        let node_count = cluster.nodes.len();
        let mut correct_nodes: Vec<_> =
            (0..node_count).filter(|index| !cluster.checker.faulty_nodes.contains(&cluster.nodes[*index].id)).collect();
        correct_nodes.shuffle(&mut cluster.rng);
        cluster.network = Network::default();
        cluster.start_nodes(0..node_count);
        // The first command supersedes pending committee changes, and the second block announces the last change.
        for _ in 0..2 {
            let id = cluster.submit_command(correct_nodes[0], None);
            cluster.wait_for_command("a commit with active faulty validators", id)?;
        }

        let committee = cluster.get_engine(correct_nodes[0]).get_tip().committee.clone();
        correct_nodes.retain(|index| committee.find_index(cluster.nodes[*index].id).is_some());
        correct_nodes.truncate(committee.get_quorum());
        let Cluster { network, rng, .. } = cluster;
        network.cut_links_where(node_count, |sender, receiver| {
            let is_on_path =
                correct_nodes.windows(2).any(|pair| pair == [sender, receiver] || pair == [receiver, sender]);
            !is_on_path && rng.random_bool(0.3)
        });
        cluster.crash_nodes(0..node_count);
        cluster.start_nodes(correct_nodes.iter().copied());
        let id = cluster.submit_command(correct_nodes[0], None);
        cluster.wait_for_command("a commit by a restarted bare quorum with cut links", id)?;
        cluster.request_read_barrier(correct_nodes[0]);
        let has_passed = |cluster: &Cluster| cluster.nodes[correct_nodes[0]].barrier_heights.is_empty();
        cluster.wait_until("a read barrier of a bare quorum with cut links", has_passed).map(drop)
    }
}
