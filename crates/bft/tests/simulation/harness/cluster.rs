//! The event loop, which executes each engine's outputs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use shapeshift_bft::{
    ChainTip, Committee, Config, Digest, Engine, Input, Message, Misbehavior, NodeId, Outputs, Ratification, Record,
    RelayContent, Signer, Stage, Time, VoteKind,
};

use super::adversary::{self, Behavior, MUTATIONS};
use super::application::{TestApplication, TestCommand};
use super::checker::{Checker, Violation};
use super::disk::Disk;
use super::network::Network;
use super::signers::Scheme;

const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);
const PACKET_PAYLOAD_BYTE_COUNT: usize = 1200;
/// IP, UDP and QUIC headers.
const PACKET_OVERHEAD_BYTE_COUNT: usize = 70;

pub struct Node {
    key_index: usize,
    pub id: NodeId,
    pub signer: Box<dyn Signer + Send>,
    pub engine: Option<Engine<TestApplication>>,
    pub disk: Disk,
    pub behavior: Behavior,
    pub clock_offset_ms: i64,
    pub has_private_state: bool,
    pub misbehavior: Vec<Misbehavior>,
    pub ratification: Option<Ratification>,
    /// The committed height at the request of each barrier that has not passed.
    pub barrier_heights: BTreeMap<u64, u64>,
    pub sent_byte_count: usize,
    pub cpu_time: Duration,
    timer_key: (Duration, u64),
    cpu_free_at: Duration,
    disk_free_at: Duration,
    uplink_free_at: Duration,
}

pub struct Cluster {
    pub rng: StdRng,
    pub now: Duration,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub checker: Checker,
    pub config: Config,
    pub genesis: ChainTip,
    pub initial_application: TestApplication,
    pub sync_latency: Duration,
    pub command_padding: Vec<u8>,
    /// Whether the real duration of each call delays its outputs. That makes a run irreproducible.
    pub measures_cpu: bool,
    /// See `PlantedBug::LostLock`.
    pub ignores_locks: bool,
    pub sent_message_count: usize,
    scheme: Scheme,
    /// By time and sequence number: a node index, and a message with its sender or else a timeout.
    events: BTreeMap<(Duration, u64), Event>,
    sequence_number: u64,
}

type Event = (usize, Option<(NodeId, Message)>);

/// Splits `key_indices` into stages of `replica_count` validators, each with a majority as its save quorum.
pub fn create_committee(
    scheme: Scheme,
    key_indices: impl IntoIterator<Item = usize>,
    replica_count: usize,
) -> Committee {
    let ids: Vec<_> = key_indices.into_iter().map(|index| scheme.create_signer(index).get_node_id()).collect();
    let stages =
        ids.chunks(replica_count).map(|ids| Stage { validators: ids.to_vec(), save_quorum: ids.len() / 2 + 1 });
    Committee::from_stages(&stages.collect::<Vec<_>>()).unwrap()
}

impl Cluster {
    /// Creates `node_count` stopped nodes. Node 0 is the first proposer.
    pub fn new(seed: u64, scheme: Scheme, node_count: usize, committee: Committee) -> Self {
        let first_proposer = scheme.create_signer(0).get_node_id();
        let genesis = ChainTip::from_genesis(
            Digest::compute("test chain", &seed),
            committee.clone(),
            first_proposer,
            GENESIS_TIME_MS,
        );
        let initial_application = TestApplication::new(committee);
        let mut cluster = Self {
            rng: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            nodes: Vec::new(),
            network: Network::default(),
            checker: Checker::new(genesis.clone(), initial_application.clone()),
            config: Config::default(),
            genesis,
            initial_application,
            sync_latency: Duration::from_millis(5),
            command_padding: Vec::new(),
            measures_cpu: false,
            ignores_locks: false,
            sent_message_count: 0,
            scheme,
            events: BTreeMap::new(),
            // Command IDs come from this counter, and the adversary uses heights as IDs.
            sequence_number: 1 << 32,
        };
        (0..node_count).for_each(|key_index| cluster.add_node(key_index));
        cluster
    }

    /// Returns validators with Ed25519 keys that have committed one command.
    pub fn start_validators(stage_count: usize, replica_count: usize) -> Self {
        let node_count = stage_count * replica_count;
        let committee = create_committee(Scheme::Ed25519, 0..node_count, replica_count);
        let mut cluster = Self::new(0, Scheme::Ed25519, node_count, committee);
        cluster.start_nodes(0..node_count);
        cluster.commit_command(0);
        cluster
    }

    /// Submits a command on node `index`, and panics unless all running nodes commit it safely.
    pub fn commit_command(&mut self, index: usize) {
        let id = self.submit_command(index, None);
        self.wait_for_command("a commit", id).and(self.check_safety()).unwrap();
    }

    /// Nodes with the same `key_index` all receive the messages for that key.
    pub fn add_node(&mut self, key_index: usize) {
        let signer = self.scheme.create_signer(key_index);
        self.nodes.push(Node {
            key_index,
            id: signer.get_node_id(),
            signer,
            engine: None,
            disk: Disk::default(),
            behavior: Behavior::Correct,
            clock_offset_ms: 0,
            has_private_state: true,
            misbehavior: Vec::new(),
            ratification: None,
            barrier_heights: BTreeMap::new(),
            sent_byte_count: 0,
            cpu_time: Duration::ZERO,
            timer_key: Default::default(),
            cpu_free_at: Duration::ZERO,
            disk_free_at: Duration::ZERO,
            uplink_free_at: Duration::ZERO,
        });
    }

    pub fn get_time(&self, index: usize) -> Time {
        let unix_time_ms = self.get_true_time_ms().saturating_add_signed(self.nodes[index].clock_offset_ms);
        Time { monotonic: self.now, unix_time_ms }
    }

    pub fn get_true_time_ms(&self) -> u64 {
        GENESIS_TIME_MS + self.now.as_millis() as u64
    }

    pub fn get_engine(&self, index: usize) -> &Engine<TestApplication> {
        self.nodes[index].engine.as_ref().expect("the node is running")
    }

    pub fn find_node(&self, id: NodeId) -> usize {
        self.nodes.iter().position(|node| node.id == id).unwrap()
    }

    /// Starts each stopped node of `indices` from its disk.
    pub fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            let now = self.get_time(index);
            let node = &mut self.nodes[index];
            if node.engine.is_some() {
                continue;
            }
            let (mut tip, mut application) = (self.genesis.clone(), self.initial_application.clone());
            application.has_private_state = node.has_private_state;
            node.barrier_heights.clear();
            for segment in &node.disk.segments {
                segment
                    .blocks
                    .iter()
                    .for_each(|block| shapeshift_bft::Application::apply_block(&mut application, block));
                tip.apply_segment(segment);
            }
            let (config, signer) = (self.config.clone(), self.scheme.create_signer(node.key_index));
            node.engine = Some(
                Engine::start(config, signer, application, tip, &node.disk.records, self.rng.random(), now).unwrap(),
            );
            self.call_engine(index, Engine::handle_timeout);
        }
    }

    pub fn crash_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            self.nodes[index].engine = None;
            self.nodes[index].disk.lose_unsynced_suffix(&mut self.rng);
        }
    }

    /// Returns the command's ID. A stopped or halted node drops the command.
    pub fn submit_command(&mut self, index: usize, committee: Option<Committee>) -> u64 {
        self.sequence_number += 1;
        let id = self.sequence_number;
        let command =
            TestCommand { id, committee, padding: &self.command_padding, ..Default::default() }.to_submission();
        self.call_engine(index, |engine, now| engine.submit_command(command, now));
        id
    }

    pub fn request_read_barrier(&mut self, index: usize) {
        let (height, now) = (self.checker.blocks.len() as u64, self.get_time(index));
        let node = &mut self.nodes[index];
        node.barrier_heights.extend(node.engine.as_mut().map(|engine| (engine.request_read_barrier(now), height)));
        self.call_engine(index, |_, _| ());
    }

    pub fn is_applied(&self, index: usize, id: u64) -> bool {
        self.get_engine(index).get_application().applied_ids.contains(&id)
    }

    /// Waits until every running node has applied command `id`.
    pub fn wait_for_command(&mut self, condition: &'static str, id: u64) -> Result<Duration, Violation> {
        self.wait_until(condition, |cluster| {
            (0..cluster.nodes.len()).all(|index| cluster.nodes[index].engine.is_none() || cluster.is_applied(index, id))
        })
    }

    pub fn wait_until(
        &mut self,
        condition: &'static str,
        mut is_satisfied: impl FnMut(&Self) -> bool,
    ) -> Result<Duration, Violation> {
        let started_at = self.now;
        while !is_satisfied(self) {
            if !self.process_event(started_at + PROGRESS_TIMEOUT) {
                return self.check_safety().and(Err(Violation::NoProgress { condition }));
            }
        }
        Ok(self.now - started_at)
    }

    pub fn check_safety(&self) -> Result<(), Violation> {
        self.checker.violation.clone().map_or(Ok(()), Err)
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.process_event(deadline) {}
    }

    /// Processes the next event, or advances to `deadline` and returns false if there is none until then.
    pub fn process_event(&mut self, deadline: Duration) -> bool {
        let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline) else {
            self.now = deadline;
            return false;
        };
        let ((time, _), (index, delivery)) = entry.remove_entry();
        self.now = time;
        if let Some((sender, message)) = delivery {
            if self.nodes[index].behavior == Behavior::Censor && matches!(message, Message::Submission(_)) {
                return true;
            }
            self.send_double_votes(index, &message);
            self.prevote_without_lock(index, &message);
            self.call_engine(index, |engine, now| engine.handle_message(sender, message, now));
        } else {
            self.call_engine(index, Engine::handle_timeout);
        }
        true
    }

    fn schedule_event(&mut self, time: Duration, event: Event) -> (Duration, u64) {
        self.sequence_number += 1;
        let key = (time.max(self.now), self.sequence_number);
        self.events.insert(key, event);
        key
    }

    pub fn call_engine<T>(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Engine<TestApplication>, Time) -> T,
    ) -> Option<T> {
        let now = self.get_time(index);
        let node = &mut self.nodes[index];
        let engine = node.engine.as_mut()?;
        let started_at = self.measures_cpu.then(Instant::now);
        let result = call(engine, now);
        let (outputs, deadline) = (engine.take_outputs(), engine.get_deadline());
        let cpu_time = started_at.map_or(Duration::ZERO, |instant| instant.elapsed());
        node.cpu_time += cpu_time;
        node.cpu_free_at = node.cpu_free_at.max(self.now) + cpu_time;
        node.disk_free_at = node.disk_free_at.max(node.cpu_free_at) + self.sync_latency * outputs.requires_sync.into();
        self.events.remove(&node.timer_key);
        self.nodes[index].timer_key = self.schedule_event(deadline, (index, None));
        self.execute_outputs(index, outputs);
        Some(result)
    }

    /// Returns the time at which node `index` finishes the calls made so far.
    pub fn get_completion_time(&self, index: usize) -> Duration {
        self.nodes[index].cpu_free_at
    }

    fn execute_outputs(&mut self, index: usize, outputs: Outputs) {
        self.nodes[index].disk.append_outputs(&outputs);
        for block in outputs.segments.iter().flat_map(|segment| &segment.blocks) {
            self.checker.check_block(block, self.get_true_time_ms());
        }
        for (recipients, message) in outputs.messages {
            self.checker.check_message(&*self.nodes[index].signer, &message);
            let mut recipients = &recipients[..];
            if let (Behavior::Equivocate, Some(proposal)) = (self.nodes[index].behavior, message.get_proposal()) {
                let mutation = *MUTATIONS.choose(&mut self.rng).unwrap();
                let engine = self.get_engine(index);
                let mutated = adversary::mutate_proposal(
                    proposal,
                    mutation,
                    (engine.get_tip(), engine.get_application()),
                    &*self.nodes[index].signer,
                );
                let variant = match message.clone() {
                    Message::Relay { recipients, .. } => {
                        Message::Relay { content: RelayContent::Proposal(mutated), recipients }
                    }
                    _ => Message::Proposal(mutated),
                };
                let variant_recipients = recipients.split_off(..self.rng.random_range(0..=recipients.len())).unwrap();
                self.send_message(index, variant_recipients, &variant);
                self.send_double_votes(index, &variant);
            }
            self.send_message(index, recipients, &message);
        }
        for (peer, first_height) in outputs.block_requests {
            for segment in self.nodes[index].disk.read_segments(first_height) {
                let is_redacted = !self.nodes[self.find_node(peer)].has_private_state;
                self.send_message(
                    index,
                    &[peer],
                    &Message::Segment(if is_redacted { segment.to_redacted() } else { segment }),
                );
            }
        }
        let node = &mut self.nodes[index];
        for misbehavior in outputs.misbehavior {
            self.checker.check_misbehavior(&misbehavior, &*node.signer);
            node.misbehavior.push(misbehavior);
        }
        if let Some(ratification) = outputs.ratification {
            self.checker.check_ratification(node.ratification.insert(ratification), &*node.signer);
        }
        let tip_height = node.engine.as_ref().map_or(0, |engine| engine.get_tip().height);
        for (_, height) in node.barrier_heights.extract_if(.., |id, _| Some(*id) <= outputs.passed_barrier_id) {
            let is_faulty = self.checker.faulty_nodes.contains(&node.id);
            self.checker.check_condition(is_faulty || tip_height >= height, Violation::StaleRead { height });
        }
    }

    /// Casts the prevote of node `index` before its engine does, which then signs no other.
    fn prevote_without_lock(&mut self, index: usize, message: &Message) {
        let node = &self.nodes[index];
        let (true, Some(engine), Some(proposal)) = (self.ignores_locks, &node.engine, message.get_proposal()) else {
            return;
        };
        let (tip, round) = (engine.get_tip(), proposal.round);
        let is_own_prevote = |record: &Record| {
            matches!(&record.input, Input::Votes(set)
                if (set.subject.height, set.subject.round, set.subject.kind) == (tip.height + 1, round, VoteKind::Prevote)
                    && set.list_voters(&tip.committee).any(|voter| voter == node.id))
        };
        if round > 0
            && proposal.block.header.height == tip.height + 1
            && !node.disk.records.iter().any(is_own_prevote)
            && let Some(prevote) = adversary::sign_votes(proposal, false, tip, &*node.signer).into_iter().next()
        {
            let (id, validators) = (node.id, tip.committee.get_validators().to_vec());
            self.send_message(index, &validators, &prevote);
            self.call_engine(index, |engine, now| engine.handle_message(id, prevote, now));
        }
    }

    fn send_double_votes(&mut self, index: usize, message: &Message) {
        let node = &self.nodes[index];
        let (Behavior::Equivocate, Some(engine), Some(proposal)) =
            (node.behavior, &node.engine, message.get_proposal())
        else {
            return;
        };
        let variants =
            [false, true].map(|is_nil| adversary::sign_votes(proposal, is_nil, engine.get_tip(), &*node.signer));
        for receiver in 0..self.nodes.len() {
            for vote in variants.choose(&mut self.rng).unwrap() {
                self.send_message(index, &[self.nodes[receiver].id], vote);
            }
        }
    }

    pub fn send_message(&mut self, sender: usize, recipients: &[NodeId], message: &Message) {
        let payload_size = postcard::experimental::serialized_size(message).unwrap();
        let byte_count = payload_size + payload_size.div_ceil(PACKET_PAYLOAD_BYTE_COUNT) * PACKET_OVERHEAD_BYTE_COUNT;
        let transmission_time = Duration::from_secs_f64(byte_count as f64 * 8.0 / self.network.uplink_bits_per_second);
        for receiver in 0..self.nodes.len() {
            if !recipients.contains(&self.nodes[receiver].id) {
                continue;
            }
            let node = &mut self.nodes[sender];
            self.sent_message_count += 1;
            node.sent_byte_count += byte_count;
            node.uplink_free_at = node.uplink_free_at.max(node.disk_free_at).max(self.now) + transmission_time;
            let (sender_id, sent_at) = (node.id, node.uplink_free_at);
            if let Some((delay, message)) = self.network.filter_message((sender, receiver), message, &mut self.rng) {
                self.schedule_event(sent_at + delay, (receiver, Some((sender_id, message))));
            }
        }
    }
}
