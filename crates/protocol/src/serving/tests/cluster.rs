//! A cluster of `Serving` state machines on virtual time, with one shared ledger and a tiny real model.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_backend_cpu::CpuBackend;
use shapeshift_model::compute::{Backend, DeriveJob, StateId};
use shapeshift_model::{ModelConfig, Seed, StageInput, StageState};

use crate::config::RunConfig;
use crate::context::{Context, Environment};
use crate::encoding::encode_versioned;
use crate::genesis::{Contact, Genesis, GenesisContents};
use crate::identity::SecretKey;
use crate::inference::{SampledToken, Sampling, ServingRequest, ServingResponse};
use crate::io::{NodeOptions, Output, TICK_INTERVAL};
use crate::ledger::admission::AdmissionState;
use crate::ledger::serving::ServingConfig;
use crate::ledger::{Ledger, MemberId, SavedStage, SavedVersion};
use crate::message::{Message, ServingMessage};
use crate::metering::{AccountUpdate, KeyHash};
use crate::serving::Serving;
use crate::version::{Digest, Position, Version};

pub const STAGE_COUNT: usize = 4;
pub const REPLICA_COUNT: usize = 3;
pub const VOCABULARY_SIZE: usize = 6;

/// Messages, jobs and ledger entries each take one tick.
pub struct Cluster {
    pub ledger: Ledger,
    /// Node `stage_index * REPLICA_COUNT + replica_index` has that number as its `MemberId`.
    pub nodes: Vec<TestNode>,
    pub responses: BTreeMap<u64, Vec<ServingResponse>>,
    /// Every delivered message, with its recipient's stage.
    pub delivered_messages: Vec<(usize, ServingMessage)>,
    /// Stopped nodes keep their messages for when they resume.
    pub stopped_nodes: BTreeSet<usize>,
    /// Nodes that send NaN in place of their activations and log-probabilities.
    pub faulty_nodes: BTreeSet<usize>,
    pub is_consensus_down: bool,
    versions: BTreeMap<Position, Vec<Arc<StageState>>>,
    backend: CpuBackend,
    /// The digest and the handle of each stage of the saved version.
    saved_states: Vec<(Digest, StateId)>,
    pub now: Instant,
    next_request_id: u64,
}

pub struct TestNode {
    pub serving: Serving,
    pub environment: Environment,
    inbox: VecDeque<(MemberId, ServingMessage)>,
}

fn create_key(node_index: usize) -> SecretKey {
    SecretKey::from_bytes([node_index as u8; 32])
}

fn create_node(node_index: usize, now: Instant) -> TestNode {
    let options = NodeOptions {
        max_protocol_version: crate::feature::PROTOCOL_VERSION,
        secret_key: create_key(node_index),
        genesis: None,
        invitation: None,
        addresses: Vec::new(),
        entropy: [0; 32],
        unix_time: Duration::ZERO,
        tape_byte_limit: 0,
    };
    let mut environment = Environment::new(&options, now);
    for index in 0..STAGE_COUNT * REPLICA_COUNT {
        environment.gate.certify_stage(create_key(index).get_public_key(), index / REPLICA_COUNT);
    }
    TestNode { serving: Serving::default(), environment, inbox: VecDeque::new() }
}

fn corrupt_values(message: &mut ServingMessage) {
    match message {
        ServingMessage::Batch(batch) => {
            batch.chunks.iter_mut().for_each(|chunk| chunk.payload = vec![u8::MAX; chunk.payload.len()].into());
        }
        ServingMessage::Results { results, .. } => {
            let samples = results.iter_mut().flat_map(|result| &mut result.tokens);
            samples.for_each(|sample| sample.log_probability = f32::NAN);
        }
        _ => {}
    }
}

impl Cluster {
    pub fn new(serving: ServingConfig) -> Self {
        let model = ModelConfig {
            stage_count: STAGE_COUNT,
            width: 8,
            ffn_width: 16,
            head_count: 2,
            sequence_length: 256,
            vocabulary_size: VOCABULARY_SIZE,
            ..ModelConfig::default()
        };
        let config = RunConfig { model, serving, ..RunConfig::default() };
        let genesis = Genesis::new(GenesisContents {
            config,
            founders: Vec::new(),
            voters: Vec::new(),
            dataset_digest: [0; 32],
            nonce: [0; 32],
        });
        let (mut ledger, now) = (Ledger::new(Arc::new(genesis)), Instant::now());
        for node_index in 0..STAGE_COUNT * REPLICA_COUNT {
            let stage_index = node_index / REPLICA_COUNT;
            let member_id = ledger.add_member(create_key(node_index).get_public_key(), stage_index, Vec::new());
            ledger.replicas[stage_index].insert(member_id);
            ledger.set_availability(member_id, true);
        }
        // The admission state of a genesis that names every node makes them all active.
        let contacts =
            ledger.members.values().map(|member| Contact { public_key: member.public_key, addresses: Vec::new() });
        ledger.admission = AdmissionState::new(&Genesis::new(GenesisContents {
            voters: contacts.collect(),
            ..GenesisContents::clone(&ledger.genesis)
        }));
        let mut cluster = Self {
            ledger,
            nodes: (0..STAGE_COUNT * REPLICA_COUNT).map(|node_index| create_node(node_index, now)).collect(),
            responses: BTreeMap::new(),
            delivered_messages: Vec::new(),
            stopped_nodes: BTreeSet::new(),
            faulty_nodes: BTreeSet::new(),
            is_consensus_down: false,
            versions: BTreeMap::new(),
            backend: CpuBackend::default(),
            saved_states: Vec::new(),
            now,
            next_request_id: 0,
        };
        cluster.save_version();
        cluster
    }

    /// Saves a version whose weights are unrelated to those of every other version.
    pub fn save_version(&mut self) -> Position {
        let (step, config) = (self.versions.len() as u64, self.ledger.get_config());
        let initialize = |index| {
            let job = DeriveJob::Initialize(Seed::derive_stage_seed(step, index));
            let derived = self.backend.derive_state(config.get_stage_config(index), job).unwrap();
            (Digest(derived.digest), derived.state)
        };
        self.saved_states = (0..STAGE_COUNT).map(initialize).collect();
        let states: Vec<_> =
            self.saved_states.iter().map(|(_, state)| self.backend.get_host_state(state).unwrap()).collect();
        let stages =
            states.iter().map(|state| SavedStage { digest: Digest(state.get_digest()), holders: BTreeSet::new() });
        let position = Position { step, epoch: step };
        self.ledger.saved = Some(SavedVersion { position, stages: stages.collect(), training_loss: None });
        self.versions.insert(position, states);
        self.announce_ledger_change();
        position
    }

    /// Creates an account whose API key equals its name.
    pub fn add_account(&mut self, member: &str, token_quota: Option<u64>) {
        let (new_key, token_quota) = (Some(KeyHash::from_api_key(member)), Some(token_quota));
        let update =
            AccountUpdate { member: member.into(), new_key, deposit: 1 << 40, token_quota, revoke_keys: false };
        self.ledger.metering.update_account(&update).unwrap();
    }

    /// Loses the node's caches and pinned versions, as a crash does.
    pub fn restart_node(&mut self, node_index: usize) {
        self.nodes[node_index] = create_node(node_index, self.now);
        self.ledger.members.get_mut(&MemberId(node_index as u32)).unwrap().incarnation += 1 << 32;
    }

    pub fn submit_request(&mut self, gateway_index: usize, request: ServingRequest) -> u64 {
        self.next_request_id += 1;
        self.send_request(gateway_index, self.next_request_id, request);
        self.next_request_id
    }

    pub fn send_request(&mut self, gateway_index: usize, request_id: u64, request: ServingRequest) {
        self.responses.entry(request_id).or_default();
        self.call_node(gateway_index, |serving, context| serving.handle_request(context, request_id, request));
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !is_done(self) {
            assert!(self.now - start_time < Duration::from_secs(600), "responses={:?}", self.responses);
            self.run_tick();
        }
        self.now - start_time
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until(|cluster| cluster.now >= end_time);
    }

    /// Returns the nodes of a stage that hold a key-value cache.
    pub fn find_busy_nodes(&self, stage_index: usize) -> Vec<usize> {
        let node_indices = stage_index * REPLICA_COUNT..(stage_index + 1) * REPLICA_COUNT;
        node_indices
            .filter(|index| self.nodes[*index].serving.get_status(&self.ledger.serving).stream_count > 0)
            .collect()
    }

    /// Evaluates a whole sequence in one process, without caches, and returns its logits.
    pub fn compute_logits(&self, position: Position, tokens: &[u32]) -> Vec<f32> {
        let (first, others) = self.versions[&position].split_first().unwrap();
        let activations = first.get_weights().evaluate(StageInput::Tokens(tokens)).unwrap();
        others
            .iter()
            .fold(activations, |input, state| state.get_weights().evaluate(StageInput::Activations(&input)).unwrap())
    }

    /// Checks that plain decoding of `position` in one process yields `answer`.
    pub fn assert_answer(&self, position: Position, prompt: &[u32], sampling: Sampling, answer: &[SampledToken]) {
        let mut tokens: Vec<u32> = prompt.iter().copied().chain(answer.iter().map(|sample| sample.token)).collect();
        tokens.resize(self.ledger.get_config().model.sequence_length, 0);
        let logits = self.compute_logits(position, &tokens);
        let rows = logits.chunks(VOCABULARY_SIZE).zip(1..).skip(prompt.len() - 1);
        for ((logits, next_index), sample) in rows.zip(answer) {
            let expected = sampling.sample_token(logits, next_index);
            assert_eq!(sample.token, expected.token, "index={next_index}");
            assert!((sample.log_probability - expected.log_probability).abs() < 1e-5, "index={next_index}");
        }
    }

    fn call_node(&mut self, node_index: usize, function: impl FnOnce(&mut Serving, &mut Context)) {
        let (node, member_id) = (&mut self.nodes[node_index], MemberId(node_index as u32));
        node.environment.now = self.now;
        let context = &mut Context {
            environment: &mut node.environment,
            ledger: &self.ledger,
            now: self.now,
            member_id,
            stage_index: node_index / REPLICA_COUNT,
            incarnation: self.ledger.members[&member_id].incarnation,
        };
        function(&mut node.serving, context);
    }

    /// Like a replica, returns only the saved version.
    fn create_state_finder(&self, node_index: usize) -> impl Fn(Version) -> Option<StateId> + use<> {
        let (digest, state) = self.saved_states[node_index / REPLICA_COUNT].clone();
        move |version| (version.digest == digest).then(|| state.clone())
    }

    fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| !self.stopped_nodes.contains(index)).collect()
    }

    fn announce_ledger_change(&mut self) {
        for node_index in self.list_running_nodes() {
            let find_state = self.create_state_finder(node_index);
            self.call_node(node_index, |serving, context| serving.handle_ledger_change(context, find_state));
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK_INTERVAL;
        let mut commands = Vec::new();
        for node_index in self.list_running_nodes() {
            commands.append(&mut self.nodes[node_index].environment.proposals);
            self.execute_outputs(node_index);
        }
        if !commands.is_empty() && !self.is_consensus_down {
            // Consensus may commit a retried proposal twice.
            self.ledger
                .apply_entry(self.ledger.index + 1, &encode_versioned(&[commands.clone(), commands].concat()))
                .unwrap();
            self.announce_ledger_change();
        }
        for node_index in self.list_running_nodes() {
            let find_state = self.create_state_finder(node_index);
            self.call_node(node_index, |serving, context| serving.handle_tick(context, find_state));
            while let Some((sender, message)) = self.nodes[node_index].inbox.pop_front() {
                self.delivered_messages.push((node_index / REPLICA_COUNT, message.clone()));
                self.call_node(node_index, |serving, context| serving.handle_message(context, sender, message));
            }
        }
    }

    fn execute_outputs(&mut self, node_index: usize) {
        let environment = &mut self.nodes[node_index].environment;
        let peer = environment.public_key;
        let own_messages: Vec<_> = std::iter::from_fn(|| environment.outbox.poll_loopback())
            .map(|message| Output::Send { peer, message })
            .collect();
        for output in
            Vec::from_iter(std::iter::from_fn(|| environment.outbox.poll_output())).into_iter().chain(own_messages)
        {
            match output {
                Output::Send { peer, message: Message::Serving(mut message) } => {
                    if self.faulty_nodes.contains(&node_index) {
                        corrupt_values(&mut message);
                    }
                    let recipient = self.ledger.find_member_id(&peer).unwrap();
                    self.nodes[recipient.0 as usize].inbox.push_back((MemberId(node_index as u32), message));
                }
                Output::RunJob(job) => {
                    let output = *(job.run(&self.backend).output as Box<dyn std::any::Any>).downcast().unwrap();
                    self.call_node(node_index, |serving, context| serving.handle_job_result(context, output));
                }
                Output::Serving { request_id, response } => {
                    self.responses.entry(request_id).or_default().push(response)
                }
                _ => {}
            }
        }
    }
}
