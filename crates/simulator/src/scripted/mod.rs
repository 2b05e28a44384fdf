//! The simulator's machines in lockstep under a test's control, instead of a seed's.
//!
//! A message takes one tick, jobs and writes take no time. A test scripts the faults, and may
//! forge ledgers and messages.

mod run;
mod traffic;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_data::Dataset;
use shapeshift_model::Seed;
use shapeshift_model::compute::Executor;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::inference::ServingResponse;
use shapeshift_protocol::io::{ConsensusEvent, ExitReason, InitialWeights, TICK_INTERVAL};
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationToken};
use shapeshift_protocol::ledger::evidence::Submission;
use shapeshift_protocol::{
    Event, Input, Ledger, Message, Node, NodeOptions, Output, PublicKey, RunConfig, SecretKey, Status, StoredContents,
};
use shapeshift_storage::{MemoryFileSystem, Store, read_contents};

pub use self::run::{DEFAULT_EXPIRY, TestRun, create_config};
pub use self::traffic::{ClientLoad, MessageCounts, TrafficStatistics, TrafficTable};
use crate::Options;
use crate::faulty_device::FaultyDevice;
use crate::machine::{Machine, MachineIndex, get_payloads};
use crate::scenario::Scenario;
use crate::world::World;

const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Sees each message with its sender and recipient. It may change the message, and returns whether to deliver it.
type Interceptor = Box<dyn FnMut(usize, usize, &mut Message) -> bool>;

/// Changes the commands that the coordinator proposes after a ledger, before the validators check their evidence.
type ProposalFilter = Box<dyn FnMut(&Ledger, &mut Vec<Submission>)>;

/// Replaces the encoded commands of a proposal, given the ledger that it follows. A command keeps its evidence.
type EntryFilter = Box<dyn FnMut(&Ledger, Bytes) -> Bytes>;

/// The outputs that the world leaves to the script.
#[derive(Default)]
pub(crate) struct ScriptOutputs {
    outputs: VecDeque<(MachineIndex, Output)>,
    written_bytes: Vec<Bytes>,
}

impl ScriptOutputs {
    /// Returns `output` if the world carries it out.
    pub fn divert_output(&mut self, index: MachineIndex, output: Output) -> Option<Output> {
        match &output {
            Output::Store { request, .. } => self.written_bytes.extend_from_slice(get_payloads(request)),
            Output::Send { .. }
            | Output::Committed(_)
            | Output::Proposal { .. }
            | Output::Admitted { .. }
            | Output::Serving { .. }
            | Output::Event(_)
            | Output::Exit(_) => {
                self.outputs.push_back((index, output));
                return None;
            }
            _ => {}
        }
        Some(output)
    }
}

pub struct TestNode {
    pub key: SecretKey,
    pub identity: PublicKey,
    pub invitation: Option<InvitationToken>,
    /// The backend of the latest process.
    pub backend: Option<Arc<Executor<FaultyDevice>>>,
    pub stage_index: Option<usize>,
    pub exit_reason: Option<ExitReason>,
    pub rejections: Vec<String>,
    /// Of `Event::ProposalsLost`.
    pub exit_warnings: Vec<String>,
    /// The stages that have sent this node state, tensors or seeds, with the message counts.
    pub restricted_counts: BTreeMap<usize, usize>,
}

pub struct TestCluster {
    world: World,
    pub run: TestRun,
    pub nodes: Vec<TestNode>,
    /// The state after every committed entry.
    pub ledger: Ledger,
    pub leader: Option<usize>,
    pub term: u64,
    /// The number of terms in which a node has become the coordinator.
    pub term_count: usize,
    pub elapsed: Duration,
    in_flight: Vec<(usize, usize, Message)>,
    /// The second machine of each identity that runs twice.
    twins: BTreeMap<PublicKey, usize>,
    /// These nodes reach only each other.
    pub partition: BTreeSet<usize>,
    /// These nodes get no ticks and no entries from consensus. The interceptor must hold their messages.
    pub paused_nodes: BTreeSet<usize>,
    /// Nothing commits, and no voter receives a ledger from consensus.
    pub is_consensus_stopped: bool,
    /// Consensus stays in its generation although a node has the ledger of a later one.
    pub is_generation_pinned: bool,
    /// Otherwise a dispute about a training result fails the test.
    pub has_arithmetic_faults: bool,
    pub interceptor: Interceptor,
    pub proposal_filter: Option<ProposalFilter>,
    pub entry_filter: EntryFilter,
    /// The responses to each inference request, whose ID must be unique in the cluster, except `Progress`.
    pub responses: BTreeMap<u64, Vec<ServingResponse>>,
    /// The number of `Progress` responses to each request that has any.
    pub progress_counts: BTreeMap<u64, usize>,
    /// Everything written to any disk and every event, if a test asks for it.
    pub written_bytes: Option<Vec<Bytes>>,
}

impl TestCluster {
    /// Starts the first voters.
    pub fn start(config: RunConfig) -> Self {
        Self::start_run(TestRun::new(config, 0))
    }

    /// Starts the first voters of `run`.
    pub fn start_run(mut run: TestRun) -> Self {
        let mut draw_tokens = |count| {
            (0..count).map(|_| run.rng.random_range(0..run.genesis.config.model.vocabulary_size as u32)).collect()
        };
        let scenario =
            Scenario::from_run(run.genesis.clone(), Dataset::from_tokens(draw_tokens(2000), draw_tokens(100)));
        let mut world = World::from_scenario(scenario, ChaCha8Rng::seed_from_u64(0), Options::default());
        world.script = Some(ScriptOutputs::default());
        let mut cluster = Self {
            world,
            proposal_filter: None,
            entry_filter: Box::new(|_, bytes| bytes),
            responses: BTreeMap::new(),
            progress_counts: BTreeMap::new(),
            nodes: Vec::new(),
            ledger: Ledger::new(run.genesis.clone()),
            leader: None,
            term: 0,
            term_count: 0,
            elapsed: Duration::ZERO,
            in_flight: Vec::new(),
            twins: BTreeMap::new(),
            partition: BTreeSet::new(),
            paused_nodes: BTreeSet::new(),
            is_consensus_stopped: false,
            is_generation_pinned: false,
            has_arithmetic_faults: false,
            interceptor: Box::new(|_, _, _| true),
            written_bytes: None,
            run,
        };
        for key in cluster.run.voters.clone() {
            cluster.add_node(key, None);
        }
        cluster
    }

    /// Starts every node that the run needs, and waits for its first step.
    pub fn form(config: RunConfig) -> Self {
        let mut cluster = Self::start(config);
        cluster.complete_formation();
        cluster
    }

    pub fn complete_formation(&mut self) {
        for _ in 0..self.run.count_formation_volunteers() {
            self.invite_node(true);
        }
        self.wait_for_steps(1);
    }

    pub fn invite_node(&mut self, is_vetted: bool) -> usize {
        let key = self.run.create_key();
        let mut invitation = self.run.invite_identity(key.get_public_key(), is_vetted);
        (invitation.contacts, invitation.anchor) = (self.ledger.get_voter_contacts(), self.ledger.create_anchor());
        self.add_node(key, Some(invitation))
    }

    pub fn add_node(&mut self, key: SecretKey, invitation: Option<InvitationToken>) -> usize {
        self.world.machine_indices.insert(key.get_public_key(), self.nodes.len());
        let index = self.add_machine(key, invitation);
        self.restart_node(index);
        index
    }

    fn add_machine(&mut self, key: SecretKey, invitation: Option<InvitationToken>) -> usize {
        let (index, identity) = (self.nodes.len(), key.get_public_key());
        self.world.machines.push(Machine::new(key.clone(), None));
        self.nodes.push(TestNode {
            key,
            identity,
            invitation,
            backend: None,
            stage_index: None,
            exit_reason: None,
            rejections: Vec::new(),
            exit_warnings: Vec::new(),
            restricted_counts: BTreeMap::new(),
        });
        index
    }

    /// Starts a second machine with the key and a copy of the disk of node `index`. Both receive its messages.
    pub fn duplicate_node(&mut self, index: usize) -> usize {
        let TestNode { key, identity, invitation, .. } = &self.nodes[index];
        let identity = *identity;
        let twin = self.add_machine(key.clone(), invitation.clone());
        self.twins.insert(identity, twin);
        self.world.machines[twin].disk = self.world.machines[index].disk.duplicate_disk();
        self.restart_node(twin);
        twin
    }

    /// Sets the wall clock of the node's process.
    pub fn set_unix_time(&mut self, index: usize, unix_time: Duration) {
        self.world.machines[index].process.iter_mut().for_each(|process| process.node.set_unix_time(unix_time));
    }

    pub fn set_send_window(&mut self, index: usize, byte_count: std::num::NonZeroUsize) {
        self.world.machines[index].process.iter_mut().for_each(|process| process.node.set_send_window(byte_count));
    }

    /// Tells node `index` that it has the shards of every required dataset on its disk, as a real driver does.
    pub fn report_held_datasets(&mut self, index: usize) {
        let digests = self.ledger.list_required_datasets();
        let node = &mut self.world.machines[index].process.as_mut().expect("the node is stopped").node;
        node.set_held_datasets(digests.clone(), BTreeSet::new(), digests);
    }

    pub fn set_formation(&mut self, index: usize, formation: shapeshift_protocol::validator::Formation) {
        self.world.machines[index].process.iter_mut().for_each(|process| process.node.set_formation(formation));
    }

    pub fn stop_node(&mut self, index: usize) {
        if let Some(mut process) = self.world.machines[index].process.take() {
            process.storage_queue.iter().for_each(|(_, request)| process.store.execute_request(request).unwrap());
        }
        self.leader.take_if(|leader| *leader == index);
    }

    pub fn try_restart_node(&mut self, index: usize) -> Result<(), Box<dyn Error>> {
        self.stop_node(index);
        let node = &mut self.nodes[index];
        let options = NodeOptions {
            invitation: node.invitation.clone(),
            entropy: self.run.rng.random(),
            ..self.world.create_node_options(index)
        };
        self.world.create_process(index, options)?;
        node.backend = self.world.machines[index].process.as_ref().map(|process| process.backend.clone());
        node.exit_reason = None;
        self.world.execute_outputs(index);
        self.finish_due_work();
        Ok(())
    }

    pub fn restart_node(&mut self, index: usize) {
        self.try_restart_node(index).unwrap();
    }

    pub fn read_disk(&self, index: usize) -> StoredContents {
        read_contents(&self.world.machines[index].disk).unwrap().into()
    }

    pub fn get_file_system(&self, index: usize) -> &MemoryFileSystem {
        &self.world.machines[index].disk
    }

    /// Sets [`Options::reserves_log_space`], and restarts every node.
    pub fn reserve_log_space(&mut self) {
        self.world.options.reserves_log_space = true;
        (0..self.nodes.len()).for_each(|index| self.restart_node(index));
    }

    /// Sets the mean time that a job takes.
    pub fn set_job_duration(&mut self, index: usize, duration: Duration) {
        self.world.machines[index].job_duration = duration;
    }

    /// Returns the number of the node's jobs that wait for another one of their lane.
    pub fn count_queued_jobs(&self, index: usize) -> usize {
        self.world.machines[index].process.iter().flat_map(|process| process.job_queues.values()).map(Vec::len).sum()
    }

    /// Tells the node's process that its machine is overloaded.
    pub fn set_timeout_margin(&mut self, index: usize, margin: Duration) {
        self.world.machines[index].process.iter_mut().for_each(|process| _ = process.node.set_timeout_margin(margin));
    }

    /// Sets the longest time that a synced write takes.
    pub fn set_write_duration(&mut self, index: usize, duration: Duration) {
        self.world.machines[index].write_duration = duration;
    }

    /// Changes what the node's next process finds on its disk.
    pub fn edit_disk(&mut self, index: usize, change: impl FnOnce(&mut StoredContents)) {
        let mut contents = self.read_disk(index);
        change(&mut contents);
        self.wipe_disk(index);
        let (mut store, _) = Store::open(self.world.machines[index].disk.clone()).unwrap();
        contents.files.iter().for_each(|(name, bytes)| store.write_file(name, bytes).unwrap());
        contents.logs.iter().for_each(|(name, records)| store.replace_log(name, records).unwrap());
    }

    pub fn wipe_disk(&mut self, index: usize) {
        self.world.machines[index].disk = MemoryFileSystem::new();
    }

    /// Returns the state machine of the node's process, if one is running.
    pub fn get_process(&self, index: usize) -> Option<&Node> {
        self.world.machines[index].process.as_ref().map(|process| &process.node)
    }

    pub fn handle_input(&mut self, index: usize, input: Input) {
        self.world.handle_input(index, input);
        self.finish_due_work();
    }

    /// Sends `message` in the name of `sender`, whose own state machine would not send it.
    pub fn inject_message(&mut self, sender: usize, recipient: usize, message: impl Into<Message>) {
        self.in_flight.push((sender, recipient, message.into()));
    }

    /// Runs every output, job and write that is due, and those that follow from them.
    fn finish_due_work(&mut self) {
        while let Some(script) = &mut self.world.script {
            let written_bytes = std::mem::take(&mut script.written_bytes);
            self.written_bytes.iter_mut().for_each(|log| log.extend_from_slice(&written_bytes));
            if let Some((index, output)) = script.outputs.pop_front() {
                self.execute_output(index, output);
            } else if !self.world.handle_due_timer(self.elapsed) {
                break;
            }
        }
    }

    fn execute_output(&mut self, index: usize, output: Output) {
        match output {
            _ if self.get_process(index).is_none() => {}
            Output::Send { peer, message } => {
                self.in_flight.extend(self.twins.get(&peer).map(|twin| (index, *twin, message.clone())));
                self.in_flight
                    .extend(self.world.machine_indices.get(&peer).map(|recipient| (index, *recipient, message)));
            }
            Output::Serving { request_id, response: ServingResponse::Progress } => {
                *self.progress_counts.entry(request_id).or_default() += 1
            }
            Output::Serving { request_id, response } => self.responses.entry(request_id).or_default().push(response),
            Output::Committed(entry) if entry.follows_index(self.ledger.index) => {
                self.ledger.apply_entry(entry.index, &entry.bytes).unwrap();
            }
            Output::Proposal { ledger_index, submissions } => {
                let submissions = self.filter_proposal(index, submissions);
                self.world.handle_input(index, Input::Proposal { ledger_index, submissions });
            }
            Output::Event(Event::BecameCoordinator { term }) if term >= self.term => {
                self.term_count += usize::from(term > self.term);
                (self.leader, self.term) = (Some(index), term)
            }
            Output::Admitted { stage_index, .. } => {
                self.nodes[index].stage_index = Some(stage_index);
                if let Some(seed) = self.run.weight_seed.map(|seed| Seed::derive_stage_seed(seed, stage_index)) {
                    self.world.handle_input(index, Input::InitialWeights(InitialWeights::Seed(seed)));
                }
                if stage_index == 0 {
                    self.world.handle_input(index, Input::Datasets(vec![self.world.scenario.dataset.clone()]));
                }
            }
            Output::Event(event @ Event::WorkDisputed { .. }) => assert!(self.has_arithmetic_faults, "{event:?}"),
            Output::Event(Event::Rejected { reason, .. }) => self.nodes[index].rejections.push(reason),
            Output::Event(Event::ProposalsLost { warning }) => self.nodes[index].exit_warnings.push(warning),
            Output::Event(event) => self.written_bytes.iter_mut().for_each(|log| log.push(format!("{event:?}").into())),
            Output::Exit(reason) => {
                self.nodes[index].exit_reason = Some(reason);
                self.stop_node(index);
            }
            _ => {}
        }
    }

    fn filter_proposal(&mut self, index: usize, mut submissions: Vec<Submission>) -> Vec<Submission> {
        let Some(ledger) = self.world.get_node_ledger(index) else { return submissions };
        self.proposal_filter.iter_mut().for_each(|filter| filter(ledger, &mut submissions));
        let bytes = Bytes::from(encode_versioned(&Vec::from_iter(submissions.iter().map(|it| &it.command))));
        let filtered = (self.entry_filter)(ledger, bytes.clone());
        if filtered == bytes {
            return submissions;
        }
        let add_evidence = |command| {
            let original = submissions.iter().find(|it| encode_versioned(&it.command) == encode_versioned(&command));
            original.cloned().unwrap_or(Submission::from(command))
        };
        ledger.decode_entry(&filtered).unwrap().into_iter().map(add_evidence).collect()
    }

    /// Moves the clock by `duration`, delivers the messages in flight, commits the proposals and ticks every node.
    pub fn run_round(&mut self, duration: Duration) {
        self.elapsed += duration;
        self.world.now = self.elapsed;
        for (sender, recipient, mut message) in std::mem::take(&mut self.in_flight) {
            if self.partition.contains(&sender) != self.partition.contains(&recipient)
                || (self.is_consensus_stopped && matches!(message, Message::Consensus(_)))
                || !(self.interceptor)(sender, recipient, &mut message)
            {
                continue;
            }
            if let Some(stage_index) =
                self.nodes[sender].stage_index.filter(|_| message.get_audience(&self.ledger).is_some())
            {
                *self.nodes[recipient].restricted_counts.entry(stage_index).or_default() += 1;
            }
            self.handle_input(recipient, Input::Message { peer: self.nodes[sender].identity, message });
        }
        for index in 0..self.nodes.len() {
            if !self.paused_nodes.contains(&index) {
                self.handle_input(index, Input::Tick);
            }
            let is_later =
                |own: &&Ledger| self.ledger.compare_generation(own.index).is_lt() && !self.is_generation_pinned;
            if let Some(first) = self.world.get_node_ledger(index).filter(is_later) {
                (self.run.generation_number, self.ledger) = (first.get_generation_id(), first.clone());
            }
        }
    }

    /// Returns a snapshot of `ledger` that all of its validators have signed.
    pub fn create_snapshot(&self, ledger: &Ledger) -> Box<shapeshift_protocol::message::Snapshot> {
        let endorsement = self.world.endorse_with_committee(ledger, &ledger.get_committee());
        Box::new(shapeshift_protocol::message::Snapshot {
            bytes: ledger.to_bytes().into(),
            endorsement: Some(endorsement),
        })
    }

    pub fn install_ledger(&mut self, index: usize, ledger: &Ledger) {
        let snapshot = self.create_snapshot(ledger);
        self.handle_input(index, Input::Consensus(ConsensusEvent::Restored(snapshot)));
    }

    /// Returns a batch of one entry after `ledger` that all validators have signed, and applies it to `ledger`.
    pub fn create_batch(
        &self,
        ledger: &mut Ledger,
        commands: &[shapeshift_protocol::ledger::Command],
    ) -> Box<shapeshift_protocol::message::EntryBatch> {
        let (previous_index, bytes) = (ledger.index, ledger.encode_entry(commands).into());
        let entry = shapeshift_protocol::ledger::Entry { previous_index, index: previous_index + 2, bytes };
        let committee = ledger.get_committee();
        ledger.apply_entry(entry.index, &entry.bytes).unwrap();
        Box::new(shapeshift_protocol::message::EntryBatch {
            entries: vec![entry],
            endorsement: self.world.endorse_with_committee(ledger, &committee),
        })
    }

    /// Does what a Byzantine coordinator can do: it replaces every node's ledger with one that no command could
    /// produce.
    pub fn forge_ledger(&mut self, change: impl FnOnce(&mut Ledger)) {
        change(&mut self.ledger);
        self.ledger.index += 1;
        self.ledger = Ledger::from_bytes(&self.ledger.to_bytes()).unwrap();
        let ledger = self.ledger.clone();
        (0..self.nodes.len()).for_each(|index| self.install_ledger(index, &ledger));
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis() / TICK_INTERVAL.as_millis()).for_each(|_| self.run_round(TICK_INTERVAL));
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = self.elapsed + WAIT_TIMEOUT;
        while !condition(self) {
            let list_activities = || {
                let describe = |(index, node): (usize, &TestNode)| {
                    (
                        node.stage_index,
                        self.get_process(index).map(|process| process.get_status().activity),
                        node.rejections.last().cloned(),
                    )
                };
                self.nodes.iter().enumerate().map(|node| format!("{:?}\n", describe(node))).collect::<String>()
            };
            assert!(
                self.elapsed < deadline,
                "timed out after {WAIT_TIMEOUT:?} of simulated time:\n{}",
                list_activities()
            );
            self.run_round(TICK_INTERVAL);
        }
    }

    #[track_caller]
    pub fn wait_for_steps(&mut self, step_count: u64) {
        let step = self.ledger.get_saved_step() + step_count;
        self.wait_until(|cluster| cluster.ledger.get_saved_step() >= step);
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self, index: usize) -> ExitReason {
        self.wait_until(|cluster| cluster.nodes[index].exit_reason.is_some());
        self.nodes[index].exit_reason.clone().unwrap()
    }

    /// Submits a proposal of two founders through node `index` until the ledger has executed it.
    #[track_caller]
    pub fn execute_action(&mut self, index: usize, action: FounderAction) {
        let (proposal, deadline) = (self.run.create_proposal(action, 2), self.elapsed + WAIT_TIMEOUT);
        while !self.ledger.has_executed_proposal(&proposal) {
            assert!(
                self.elapsed < deadline,
                "the proposal was not executed: {:?}",
                self.get_status(index).wait_reasons
            );
            self.handle_input(index, Input::SubmitProposal(Box::new(proposal.clone())));
            self.run_for(5 * TICK_INTERVAL);
        }
    }

    /// Returns whether the validators commit an entry for node `index`, and that node receives it, within 20 s.
    pub fn pass_read_barrier(&mut self, index: usize) -> bool {
        let process = self.world.machines[index].process.as_mut().expect("the node is running");
        let required_count = process.node.request_read_barrier().expect("the node is a member");
        (0..40).any(|_| {
            self.run_for(Duration::from_millis(500));
            let ledger = self.get_process(index).and_then(Node::get_ledger);
            let member = ledger.and_then(|it| it.members.get(&it.find_member_id(&self.nodes[index].identity)?));
            member.is_some_and(|member| member.registration_count >= required_count)
        })
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_process(index).unwrap().get_status()
    }

    pub fn get_member_id(&self, index: usize) -> Option<MemberId> {
        self.ledger.find_member_id(&self.nodes[index].identity)
    }

    /// Whether the node is an available replica in its present process.
    pub fn is_serving(&self, index: usize) -> bool {
        self.get_member_id(index).is_some_and(|member_id| self.ledger.is_available(member_id))
            && self.get_process(index).is_some()
            && self.get_status(index).is_registered
    }

    pub fn list_voters(&self) -> Vec<usize> {
        let mut voters = self.list_replicas(0);
        voters.retain(|index| self.get_member_id(*index).is_some_and(|id| self.ledger.is_consensus_member(id)));
        voters
    }

    pub fn list_validators(&self) -> Vec<usize> {
        let members = self.ledger.list_validators().map(|member_id| &self.ledger.members[&member_id]);
        members.map(|member| self.world.machine_indices[&member.public_key]).collect()
    }

    pub fn list_replicas(&self, stage_index: usize) -> Vec<usize> {
        let members = self.ledger.replicas[stage_index].iter().map(|member_id| &self.ledger.members[member_id]);
        members.map(|member| self.world.machine_indices[&member.public_key]).collect()
    }
}
