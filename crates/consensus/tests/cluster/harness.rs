//! A cluster of members on an in-memory network, with a checker of every event that they report.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard, Once};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shapeshift_consensus::{Consensus, ConsensusConfig, Event, Generation, PeerId, Role, StateMachine, Status};
use shapeshift_storage::{DiskEmulator, MemoryFileSystem};
use tokio::sync::mpsc;
use tokio::time::Instant;

thread_local! {
    static PANIC_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Makes panics in openraft's tasks visible, which a member survives by starting a new session.
fn install_panic_counter() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            PANIC_COUNT.set(PANIC_COUNT.get() + 1);
            default_hook(information);
        }));
    });
    PANIC_COUNT.set(0);
}

pub fn get_peer_id(node: usize) -> PeerId {
    [node as u8 + 1; 32]
}

/// A hash of all applied commands. Its snapshot is padded to a configurable size.
#[derive(Clone, Copy, Default)]
pub struct HashChain {
    pub hash: u64,
    pub padding_byte_count: usize,
}

impl StateMachine for HashChain {
    fn apply(&mut self, index: u64, command: &[u8]) -> Result<(), String> {
        let mut hasher = DefaultHasher::new();
        (self.hash, index, command).hash(&mut hasher);
        self.hash = hasher.finish();
        Ok(())
    }

    fn snapshot(&self) -> Vec<u8> {
        [&vec![0; self.padding_byte_count], self.hash.to_le_bytes().as_slice()].concat()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
        self.hash = u64::from_le_bytes(*snapshot.last_chunk().ok_or("snapshot is shorter than 8 bytes")?);
        Ok(())
    }
}

/// Checks that all members report one sequence of commands and one leader per term.
#[derive(Default)]
pub struct Checker {
    /// The state's hash after each committed index.
    pub hashes: BTreeMap<u64, u64>,
    pub leaders: BTreeMap<u64, PeerId>,
    /// The last result of any member's survey.
    pub settled_voters: Option<shapeshift_consensus::SettledVoters>,
    pub violations: Vec<String>,
}

/// What one process has reported.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    pub index: u64,
    pub state: HashChain,
    pub requires_witnesses: bool,
}

impl Checker {
    pub fn get_last_index(&self) -> u64 {
        self.hashes.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn check_event(&mut self, observation: &mut Observation, event: &Event) {
        let is_valid = match event {
            Event::Committed { previous_index, index, bytes } => {
                let is_consecutive = *previous_index == observation.index;
                let extends_history = self.hashes.contains_key(index) || *previous_index == self.get_last_index();
                observation.state.apply(*index, bytes).unwrap();
                observation.index = *index;
                let hash = observation.state.hash;
                is_consecutive && extends_history && *self.hashes.entry(*index).or_insert(hash) == hash
            }
            Event::Restored { index, snapshot } => {
                let is_newer = *index > std::mem::replace(&mut observation.index, *index);
                let is_restored = observation.state.restore(snapshot).is_ok();
                is_newer && is_restored && self.hashes.get(index) == Some(&observation.state.hash)
            }
            Event::Leader { peer: Some(peer), term } => self.leaders.entry(*term).or_insert(*peer) == peer,
            Event::WitnessesRequired => !std::mem::replace(&mut observation.requires_witnesses, true),
            Event::Voters(settled) => {
                self.settled_voters.clone_from(settled);
                true
            }
            _ => true,
        };
        if !is_valid {
            self.violations.push(format!("{event:?}").chars().take(200).collect());
        }
    }
}

/// The state that the members' event handlers share.
pub struct World {
    pub checker: Checker,
    pub observations: Vec<Observation>,
    /// Nodes exchange messages only if their partition numbers are equal.
    pub partitions: Vec<usize>,
    /// This node sends, but receives nothing.
    pub unreachable_node: Option<usize>,
    pub loss_probability: f64,
    /// Added to the delay of every message.
    pub extra_delay: Duration,
    /// While this is `Some`, it collects every message with its link.
    pub recorded_messages: Option<Vec<((usize, usize), Bytes)>>,
    pub sent_byte_counts: Vec<usize>,
    /// How each member's request for a quorum of witnesses is answered.
    pub witnesses: Vec<Witnesses>,
    pub rng: StdRng,
    process_numbers: Vec<u64>,
    pub handles: Vec<Option<Arc<Consensus>>>,
    links: BTreeMap<(usize, usize), mpsc::UnboundedSender<(Instant, Bytes)>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Witnesses {
    Absent,
    /// They confirm any log, so only the voters' own evidence protects the history.
    Uninformed,
    /// They know every commit and every term.
    Informed,
}

impl World {
    fn answer_witness_requests(&mut self) {
        for ((handle, observation), witnesses) in self.handles.iter().zip(&mut self.observations).zip(&self.witnesses) {
            if let Some(handle) = handle
                && *witnesses != Witnesses::Absent
                && std::mem::take(&mut observation.requires_witnesses)
            {
                if *witnesses == Witnesses::Informed {
                    handle.set_witnessed_index(self.checker.get_last_index());
                    handle.set_witnessed_term(self.checker.leaders.keys().last().copied().unwrap_or(0));
                }
                handle.confirm_witness_quorum();
            }
        }
    }
}

/// Delivers one link's messages in order.
async fn run_link(
    world: Arc<Mutex<World>>,
    link: (usize, usize),
    mut queue: mpsc::UnboundedReceiver<(Instant, Bytes)>,
) {
    while let Some((delivery_time, bytes)) = queue.recv().await {
        tokio::time::sleep_until(delivery_time).await;
        if let Some(handle) = &world.lock().unwrap().handles[link.1] {
            handle.handle_message(get_peer_id(link.0), bytes);
        }
    }
}

/// Members with 80 to 120 ms round trips.
pub struct Cluster {
    pub disks: Vec<MemoryFileSystem>,
    pub configs: Vec<ConsensusConfig>,
    pub padding_byte_count: usize,
    pub command_byte_count: usize,
    /// Whether members run on their own threads, which requires a real clock.
    pub uses_threads: bool,
    /// Slows all disks in real time.
    pub disk_emulator: DiskEmulator,
    world: Arc<Mutex<World>>,
    desired_voters: BTreeSet<PeerId>,
    proposal_count: u64,
}

impl Cluster {
    /// Creates stopped nodes, of which the first `voter_count` are the genesis voters.
    pub fn new(node_count: usize, voter_count: usize, seed: u64) -> Self {
        install_panic_counter();
        let generation = Generation::from_genesis((0..voter_count).map(get_peer_id));
        let create_config = |node| ConsensusConfig {
            snapshot_interval: 32,
            ..ConsensusConfig::new(get_peer_id(node), generation.clone())
        };
        let world = World {
            checker: Checker::default(),
            observations: vec![Observation::default(); node_count],
            partitions: vec![0; node_count],
            unreachable_node: None,
            loss_probability: 0.0,
            extra_delay: Duration::ZERO,
            recorded_messages: None,
            sent_byte_counts: vec![0; node_count],
            witnesses: vec![Witnesses::Absent; node_count],
            rng: StdRng::seed_from_u64(seed),
            process_numbers: vec![0; node_count],
            handles: vec![None; node_count],
            links: BTreeMap::new(),
        };
        Self {
            disks: (0..node_count).map(|_| MemoryFileSystem::new()).collect(),
            configs: (0..node_count).map(create_config).collect(),
            padding_byte_count: 0,
            command_byte_count: 8,
            uses_threads: false,
            disk_emulator: DiskEmulator::default(),
            world: Arc::new(Mutex::new(world)),
            desired_voters: BTreeSet::new(),
            proposal_count: 0,
        }
    }

    /// Starts every node and waits until the voters have committed a command.
    pub async fn start_cluster(mut self) -> Self {
        self.start_nodes(0..self.disks.len());
        self.wait_for_commit(0..self.configs[0].generation.voters.len()).await;
        self
    }

    pub fn lock_world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub fn get_handle(&self, node: usize) -> Option<Arc<Consensus>> {
        self.lock_world().handles[node].clone()
    }

    pub fn get_status(&self, node: usize) -> Status {
        self.get_handle(node).map(|handle| handle.get_status()).unwrap_or_default()
    }

    pub fn get_last_index(&self) -> u64 {
        self.lock_world().checker.get_last_index()
    }

    /// Returns the node with the highest term among those that name themselves as leader.
    pub fn find_leader(&self) -> Option<usize> {
        let leaders = (0..self.disks.len()).filter(|node| self.get_status(*node).leader == Some(get_peer_id(*node)));
        leaders.max_by_key(|node| self.get_status(*node).term)
    }

    /// Starts those of `nodes` that are stopped.
    pub fn start_nodes(&self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes.into_iter().filter(|node| self.get_handle(*node).is_none()) {
            let (config, disk) = (self.configs[node].clone(), self.disks[node].clone());
            // Opening a disk on which every operation fails is an error by design.
            disk.set_operation_limit(None);
            let disk = self.disk_emulator.wrap_file_system(disk);
            let state_machine = HashChain { hash: 0, padding_byte_count: self.padding_byte_count };
            let on_event = self.create_event_handler(node);
            let handle = if self.uses_threads {
                Consensus::start(config, disk, state_machine, on_event).unwrap()
            } else {
                let (handle, task) = Consensus::create_task(config, disk, state_machine, on_event).unwrap();
                tokio::spawn(task);
                handle
            };
            handle.set_voters(self.desired_voters.clone(), u64::MAX);
            self.lock_world().handles[node] = Some(Arc::new(handle));
        }
    }

    fn create_event_handler(&self, node: usize) -> impl Fn(Event) + Send + Sync + 'static {
        self.lock_world().observations[node] = Observation::default();
        let process_number = self.lock_world().process_numbers[node];
        let (shared_world, runtime) = (self.world.clone(), tokio::runtime::Handle::current());
        move |event| {
            let world = &mut *shared_world.lock().unwrap();
            if world.process_numbers[node] != process_number {
                return;
            }
            let Event::Send { peer, bytes } = event else {
                return world.checker.check_event(&mut world.observations[node], &event);
            };
            let link = (node, usize::from(peer[0] - 1));
            world.sent_byte_counts[node] += bytes.len();
            world.recorded_messages.iter_mut().for_each(|messages| messages.push((link, bytes.clone())));
            if world.partitions[node] == world.partitions[link.1]
                && world.unreachable_node != Some(link.1)
                && !world.rng.random_bool(world.loss_probability)
            {
                let queue = world.links.entry(link).or_insert_with(|| {
                    let (sender, receiver) = mpsc::unbounded_channel();
                    runtime.spawn(run_link(shared_world.clone(), link, receiver));
                    sender
                });
                queue
                    .send((
                        Instant::now() + world.extra_delay + Duration::from_millis(world.rng.random_range(40..=60)),
                        bytes,
                    ))
                    .ok();
            }
        }
    }

    /// Cuts the power of `nodes`: their messages in flight still arrive, and their unsynced writes may be lost.
    pub fn crash_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        // Dropping a handle joins a thread that may be waiting for the lock, so the handles outlive the guard.
        let mut handles = Vec::new();
        let mut world = self.world.lock().unwrap();
        for node in nodes {
            world.process_numbers[node] += 1;
            self.disks[node] = self.disks[node].duplicate_disk();
            self.disks[node].crash(&mut world.rng);
            handles.push(world.handles[node].take());
        }
    }

    /// Crashes `node` and starts it on `disk`.
    pub fn replace_disk(&mut self, node: usize, disk: MemoryFileSystem) {
        self.crash_nodes([node]);
        self.disks[node] = disk;
        self.start_nodes([node]);
    }

    pub fn set_voters(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.desired_voters = nodes.into_iter().map(get_peer_id).collect();
        self.lock_world()
            .handles
            .iter()
            .flatten()
            .for_each(|handle| handle.set_voters(self.desired_voters.clone(), u64::MAX));
    }

    /// Proposes a distinct command on every running node. Only leaders accept theirs.
    pub fn propose_commands(&mut self) {
        self.lock_world().answer_witness_requests();
        for handle in self.world.lock().unwrap().handles.iter().flatten() {
            self.proposal_count += 1;
            handle.propose(self.proposal_count.to_le_bytes().repeat(self.command_byte_count / 8).into());
        }
    }

    /// Proposes commands every 100 ms for `duration`.
    pub async fn run_load(&mut self, duration: Duration) {
        let end_time = Instant::now() + duration;
        while Instant::now() < end_time {
            self.propose_commands();
            tokio::time::sleep_until(end_time.min(Instant::now() + Duration::from_millis(100))).await;
            self.assert_no_violations();
        }
    }

    pub fn assert_no_violations(&self) {
        let violations = self.lock_world().checker.violations.clone();
        assert!(violations.is_empty(), "{violations:#?}");
        assert_eq!(PANIC_COUNT.get(), 0, "a task panicked");
    }

    /// Runs the load until `condition` holds and returns the time that took. Panics after a minute.
    pub async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = Instant::now();
        for poll_index in 0..60_000 {
            self.assert_no_violations();
            if condition(self) {
                return start_time.elapsed();
            }
            if poll_index % 100 == 0 {
                self.propose_commands();
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let describe_node = |node| {
            let Status { role, term, leader, voters, applied_index, awaited_peers, .. } = self.get_status(node);
            let [leader, voters, awaited] = [leader.into_iter().collect(), voters, awaited_peers]
                .map(|peers| peers.iter().map(|peer| peer[0] - 1).collect::<Vec<_>>());
            format!(
                "{node}: {role:?}, term {term}, leader {leader:?}, voters {voters:?}, index {applied_index}, awaited {awaited:?}"
            )
        };
        panic!("timed out: {:#?}", (0..self.disks.len()).map(describe_node).collect::<Vec<_>>());
    }

    /// Waits until all of `nodes` are voters and have reported a command that was not committed before the call.
    pub async fn wait_for_commit(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) -> Duration {
        let index = self.get_last_index();
        self.wait_until(|cluster| nodes.clone().into_iter().all(|node| cluster.is_current_voter(node, index))).await
    }

    pub fn is_current_voter(&self, node: usize, index: u64) -> bool {
        let status = self.get_status(node);
        let is_voter = matches!(status.role, Role::Leader | Role::Follower);
        is_voter && status.applied_index > index && self.lock_world().observations[node].index > index
    }

    /// Proposes one command. Returns the time until the first node reports it, and until all running nodes have.
    pub async fn measure_commit(&mut self) -> [Duration; 2] {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let (index, start_time) = (self.get_last_index(), Instant::now());
        self.propose_commands();
        let mut latencies = [Duration::ZERO; 2];
        let running_count = self.lock_world().handles.iter().flatten().count();
        for (latency, node_count) in latencies.iter_mut().zip([1, running_count]) {
            while self.lock_world().observations.iter().filter(|observation| observation.index > index).count()
                < node_count
            {
                assert!(
                    start_time.elapsed() < Duration::from_secs(60),
                    "the command after index {index} did not commit"
                );
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            *latency = start_time.elapsed();
        }
        latencies
    }

    /// Crashes the leader. Returns it and the time until another node leads.
    pub async fn measure_failover(&mut self) -> (usize, Duration) {
        let leader = self.find_leader().unwrap();
        self.crash_nodes([leader]);
        (leader, self.wait_until(|cluster| cluster.find_leader().is_some()).await)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !self.world.is_poisoned() {
            self.crash_nodes(0..self.disks.len());
            self.lock_world().links.clear();
        }
    }
}
