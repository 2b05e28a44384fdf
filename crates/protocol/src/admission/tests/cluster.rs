//! Whole nodes in lockstep under a test's control. A message takes one tick; jobs and writes take no time.
//!
//! The simulator draws its faults from a seed. These tests instead script them, and forge ledgers and messages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::Rng;
use shapeshift_backend_cpu::CpuBackend;
use shapeshift_data::Dataset;

use super::run::{TestRun, VOCABULARY_SIZE};
use crate::io::{ConsensusEvent, ConsensusRequest, ExitReason, StorageRequest, TICK_INTERVAL};
use crate::ledger::admission::{FounderAction, InvitationToken};
use crate::ledger::{Entry, MemberId};
use crate::{
    Event, Input, Ledger, Message, Node, NodeOptions, Output, PublicKey, RunConfig, SecretKey, Status, StoredContents,
};

const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Sees each message with its sender and recipient. It may change the message, and returns whether to deliver it.
type Interceptor = Box<dyn FnMut(usize, usize, &mut Message) -> bool>;

pub struct TestNode {
    pub key: SecretKey,
    pub identity: PublicKey,
    pub invitation: Option<InvitationToken>,
    pub disk: StoredContents,
    pub process: Option<Node>,
    pub backend: CpuBackend,
    pub stage_index: Option<usize>,
    pub exit_reason: Option<ExitReason>,
    pub rejections: Vec<String>,
    /// The stages that have sent this node state, tensors or seeds, with the message counts.
    pub restricted_counts: BTreeMap<usize, usize>,
    pub sent_byte_count: usize,
    pub max_protocol_version: u32,
    /// The highest index and term that the present process has passed to consensus as witnessed.
    pub witnessed: (u64, u64),
    known_term: u64,
}

pub struct TestCluster {
    pub run: TestRun,
    pub nodes: Vec<TestNode>,
    indices: BTreeMap<PublicKey, usize>,
    /// The state after every committed entry.
    pub ledger: Ledger,
    pub leader: Option<usize>,
    pub term: u64,
    proposals: Vec<Bytes>,
    origin: Instant,
    pub elapsed: Duration,
    in_flight: Vec<(usize, usize, Message)>,
    /// These nodes reach only each other.
    pub partition: BTreeSet<usize>,
    /// Nothing commits, and no voter receives a ledger from consensus.
    pub is_consensus_stopped: bool,
    pub interceptor: Interceptor,
    /// Everything written to any disk and every event, if a test asks for it.
    pub written_bytes: Option<Vec<Bytes>>,
    dataset: Arc<Dataset>,
}

impl TestCluster {
    /// Starts the first voters.
    pub fn start(config: RunConfig) -> Self {
        Self::start_with_version(config, crate::feature::PROTOCOL_VERSION)
    }

    /// Starts the first voters of a run in `protocol_version`, which is also the newest that its nodes support.
    pub fn start_with_version(config: RunConfig, protocol_version: u32) -> Self {
        let mut run = TestRun::new(config, 0);
        run.genesis = crate::Genesis::with_protocol_version((**run.genesis).clone(), protocol_version).into();
        let mut draw_tokens = |count| (0..count).map(|_| run.rng.random_range(0..VOCABULARY_SIZE)).collect();
        let mut cluster = Self {
            dataset: Arc::new(Dataset::from_tokens(draw_tokens(2000), draw_tokens(100))),
            nodes: Vec::new(),
            indices: BTreeMap::new(),
            ledger: Ledger::new(run.genesis.clone()),
            leader: None,
            term: 0,
            proposals: Vec::new(),
            origin: Instant::now(),
            elapsed: Duration::ZERO,
            in_flight: Vec::new(),
            partition: BTreeSet::new(),
            is_consensus_stopped: false,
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
        invitation.contacts = self.ledger.get_voter_contacts();
        self.add_node(key, Some(invitation))
    }

    pub fn add_node(&mut self, key: SecretKey, invitation: Option<InvitationToken>) -> usize {
        let (index, identity) = (self.nodes.len(), key.get_public_key());
        self.indices.insert(identity, index);
        self.nodes.push(TestNode {
            key,
            identity,
            invitation,
            disk: StoredContents::default(),
            process: None,
            backend: CpuBackend::default(),
            stage_index: None,
            exit_reason: None,
            rejections: Vec::new(),
            restricted_counts: BTreeMap::new(),
            sent_byte_count: 0,
            max_protocol_version: self.run.genesis.get_protocol_version(),
            witnessed: (0, 0),
            known_term: 0,
        });
        self.restart_node(index);
        index
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.leader.take_if(|leader| *leader == index);
    }

    pub fn create_process(&mut self, index: usize) -> Result<Node, crate::StartError> {
        let node = &self.nodes[index];
        let options = NodeOptions {
            secret_key: node.key.clone(),
            genesis: (index < self.run.voters.len()).then(|| self.run.genesis.clone()),
            invitation: node.invitation.clone(),
            addresses: Vec::new(),
            entropy: self.run.rng.random(),
            unix_time: self.elapsed,
            tape_byte_limit: usize::MAX,
            max_protocol_version: node.max_protocol_version,
        };
        let contents = StoredContents { files: node.disk.files.clone(), logs: node.disk.logs.clone() };
        Node::new(options, contents, self.origin + self.elapsed)
    }

    pub fn restart_node(&mut self, index: usize) {
        self.stop_node(index);
        self.nodes[index].process = Some(self.create_process(index).unwrap());
        let node = &mut self.nodes[index];
        (node.exit_reason, node.witnessed, node.known_term) = (None, (0, 0), 0);
        self.execute_outputs(index);
    }

    pub fn handle_input(&mut self, index: usize, input: Input) {
        if let Some(process) = &mut self.nodes[index].process {
            process.handle(self.origin + self.elapsed, input);
            self.execute_outputs(index);
        }
    }

    /// Sends `message` in the name of `sender`, whose own state machine would not send it.
    pub fn inject_message(&mut self, sender: usize, recipient: usize, message: impl Into<Message>) {
        self.in_flight.push((sender, recipient, message.into()));
    }

    fn execute_outputs(&mut self, index: usize) {
        while let Some(output) = self.nodes[index].process.as_mut().and_then(Node::poll_output) {
            match output {
                Output::Send { peer, message } => {
                    self.nodes[index].sent_byte_count += postcard::experimental::serialized_size(&message).unwrap();
                    self.in_flight.extend(self.indices.get(&peer).map(|recipient| (index, *recipient, message)));
                }
                Output::RunJob(job) => {
                    self.handle_input(index, Input::JobFinished(job.run(&self.nodes[index].backend)))
                }
                Output::Store { request_id, request } => {
                    self.execute_storage_request(index, request);
                    self.handle_input(index, Input::StorageFinished { request_id, result: Ok(()) });
                }
                Output::Consensus(ConsensusRequest::Propose(bytes)) if self.leader == Some(index) => {
                    self.proposals.push(bytes)
                }
                Output::Consensus(ConsensusRequest::SetWitnessedIndex(ledger_index)) => {
                    self.nodes[index].witnessed.0 = self.nodes[index].witnessed.0.max(ledger_index)
                }
                Output::Consensus(ConsensusRequest::SetWitnessedTerm(term)) => {
                    self.nodes[index].witnessed.1 = self.nodes[index].witnessed.1.max(term)
                }
                Output::Admitted { stage_index, .. } => {
                    self.nodes[index].stage_index = Some(stage_index);
                    if stage_index == 0 {
                        self.handle_input(index, Input::Dataset(self.dataset.clone()));
                    }
                }
                Output::Event(Event::Rejected { reason, .. }) => self.nodes[index].rejections.push(reason),
                Output::Event(event) => {
                    self.written_bytes.iter_mut().for_each(|log| log.push(format!("{event:?}").into()))
                }
                Output::Exit(reason) => {
                    self.nodes[index].exit_reason = Some(reason);
                    self.stop_node(index);
                }
                _ => {}
            }
        }
    }

    fn execute_storage_request(&mut self, index: usize, request: StorageRequest) {
        let StoredContents { files, logs } = &mut self.nodes[index].disk;
        let written = match request {
            StorageRequest::WriteFile { name, contents } => {
                files.insert(name, contents.clone());
                vec![contents]
            }
            StorageRequest::ReplaceLog { name, records } => {
                logs.insert(name, records.clone());
                records
            }
            StorageRequest::AppendLog { name, record, .. } => {
                logs.entry(name).or_default().push(record.clone());
                vec![record]
            }
            StorageRequest::Delete { name } => {
                files.remove(&name);
                logs.remove(&name);
                Vec::new()
            }
        };
        self.written_bytes.iter_mut().for_each(|log| log.extend(written.clone()));
    }

    fn advance_tick(&mut self) {
        self.elapsed += TICK_INTERVAL;
        for (sender, recipient, mut message) in std::mem::take(&mut self.in_flight) {
            if self.partition.contains(&sender) != self.partition.contains(&recipient)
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
        self.advance_consensus();
        (0..self.nodes.len()).for_each(|index| self.handle_input(index, Input::Tick));
    }

    /// Consensus is a single log that grows while a majority of stage 0 runs outside the partition.
    fn advance_consensus(&mut self) {
        let generation = self.ledger.get_generation_number();
        let ledgers = self.nodes.iter().filter_map(|node| node.process.as_ref()?.get_ledger());
        if let Some(recovered) = ledgers.into_iter().find(|ledger| ledger.get_generation_number() > generation) {
            (self.term, self.ledger, self.leader) = (recovered.index, recovered.clone(), None);
        }
        let mut voters = self.list_replicas(0);
        let voter_count = voters.len();
        voters.retain(|index| {
            self.nodes[*index].process.as_ref().is_some_and(|node| node.get_ledger().is_some())
                && !self.partition.contains(index)
        });
        if voters.len() <= voter_count / 2 || self.is_consensus_stopped {
            self.leader = None;
            return;
        }
        if self.leader.is_none_or(|leader| !voters.contains(&leader)) {
            (self.leader, self.term) = (Some(voters[0]), self.term + 1);
            self.proposals.clear();
        }
        for bytes in std::mem::take(&mut self.proposals) {
            let entry = Entry { previous_index: self.ledger.index, index: self.ledger.index + 1, bytes };
            self.ledger.apply_entry(entry.index, &entry.bytes).unwrap();
            for index in &voters {
                self.handle_input(*index, Input::Consensus(ConsensusEvent::Committed(entry.clone())));
            }
        }
        let peer = self.leader.map(|leader| self.nodes[leader].identity);
        for index in voters {
            if self.nodes[index]
                .process
                .as_ref()
                .and_then(Node::get_ledger)
                .is_some_and(|ledger| ledger.index < self.ledger.index)
            {
                self.install_ledger(index, &self.ledger.clone());
            }
            if std::mem::replace(&mut self.nodes[index].known_term, self.term) != self.term {
                self.handle_input(index, Input::Consensus(ConsensusEvent::Leader { peer, term: self.term }));
            }
        }
    }

    pub fn install_ledger(&mut self, index: usize, ledger: &Ledger) {
        self.handle_input(index, Input::Consensus(ConsensusEvent::Restored(ledger.to_bytes().into())));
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
        (0..duration.as_millis() / TICK_INTERVAL.as_millis()).for_each(|_| self.advance_tick());
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = self.elapsed + WAIT_TIMEOUT;
        while !condition(self) {
            let list_activities = || {
                let describe = |node: &TestNode| {
                    (
                        node.stage_index,
                        node.process.as_ref().map(|process| process.get_status().activity),
                        node.rejections.last().cloned(),
                    )
                };
                self.nodes.iter().map(|node| format!("{:?}\n", describe(node))).collect::<String>()
            };
            assert!(
                self.elapsed < deadline,
                "timed out after {WAIT_TIMEOUT:?} of simulated time:\n{}",
                list_activities()
            );
            self.advance_tick();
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

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index].process.as_ref().unwrap().get_status()
    }

    pub fn get_member_id(&self, index: usize) -> Option<MemberId> {
        self.ledger.find_member_id(&self.nodes[index].identity)
    }

    /// Whether the node is an available replica in its present process.
    pub fn is_serving(&self, index: usize) -> bool {
        self.get_member_id(index).is_some_and(|member_id| self.ledger.is_available(member_id))
            && self.nodes[index].process.is_some()
            && self.get_status(index).is_registered
    }

    pub fn list_replicas(&self, stage_index: usize) -> Vec<usize> {
        let members = self.ledger.replicas[stage_index].iter().map(|member_id| &self.ledger.members[member_id]);
        members.map(|member| self.indices[&member.public_key]).collect()
    }
}
