//! A formed run that trains only on demand, and whose inference messages and leases a test can disturb.
//!
//! Here, node `stage_index * REPLICA_COUNT + replica_index` is that replica of that stage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use shapeshift_model::compute::Backend;
use shapeshift_model::{ModelConfig, StageInput, StageState};
use shapeshift_protocol::inference::{GenerationRequest, SampledToken, Sampling, ServingRequest};
use shapeshift_protocol::io::{StoredContents, TICK_INTERVAL};
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::serving::ServingConfig;
use shapeshift_protocol::message::{Message, ServingMessage};
use shapeshift_protocol::metering::{AccountUpdate, KeyHash};
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Input, PublicKey, RunConfig, Status};
use shapeshift_simulator::scripted::{TestCluster, TestRun, create_config};

pub const STAGE_COUNT: usize = 4;
pub const REPLICA_COUNT: usize = 3;
pub const VOCABULARY_SIZE: usize = 6;

/// A sender, a recipient and their message.
type Envelope = (usize, usize, ServingMessage);

pub struct Cluster {
    cluster: TestCluster,
    /// Each node's index in `cluster`.
    machine_indices: Vec<usize>,
    sent_messages: mpsc::Receiver<Envelope>,
    held_messages: Vec<Envelope>,
    /// Every delivered message, with its recipient's stage.
    pub delivered_messages: Vec<(usize, ServingMessage)>,
    /// The inference messages from and to these nodes are held, and their lease commands are lost. Their heartbeats
    /// continue, so the ledger does not help to avoid them.
    pub stopped_nodes: BTreeSet<usize>,
    /// The senders and recipients between which inference messages are lost.
    pub broken_links: BTreeSet<(usize, usize)>,
    /// Nodes that send NaN in place of their activations and log-probabilities.
    pub faulty_nodes: BTreeSet<usize>,
    /// What each of these nodes does to the inference messages that it sends.
    pub modified_nodes: BTreeMap<usize, fn(&mut ServingMessage)>,
    /// Each node with the number of each stream of which it has received a chunk from the previous stage.
    pub received_streams: BTreeSet<(usize, u64)>,
    /// Limits each node's inference messages, except receipts. Later ones wait in order.
    pub uplink_bytes_per_second: Option<usize>,
    /// When each node's uplink will have sent its delivered messages.
    uplink_idle_times: BTreeMap<usize, Duration>,
    /// Sees every inference message before its delivery.
    pub alter_message: Box<dyn FnMut(&mut ServingMessage)>,
    versions: BTreeMap<Position, Vec<Arc<StageState>>>,
    next_request_id: u64,
}

impl Deref for Cluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut TestCluster {
        &mut self.cluster
    }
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
        Self::with_model(serving, |_| {})
    }

    pub fn with_model(serving: ServingConfig, change_model: impl FnOnce(&mut ModelConfig)) -> Self {
        let mut model = ModelConfig {
            stage_count: STAGE_COUNT,
            width: 8,
            ffn_width: 16,
            head_count: 2,
            sequence_length: 256,
            vocabulary_size: VOCABULARY_SIZE,
            ..ModelConfig::default()
        };
        change_model(&mut model);
        let mut config = RunConfig { model, serving, ..create_config(STAGE_COUNT, REPLICA_COUNT) };
        (config.training.batch_tokens, config.training.steps) = (config.model.sequence_length, 0);
        let mut cluster = TestCluster::start_run(TestRun { weight_seed: Some(0), ..TestRun::new(config, 0) });
        for _ in 0..cluster.run.count_formation_volunteers() {
            cluster.invite_node(true);
        }
        cluster.wait_until(|cluster| cluster.ledger.saved.is_some());
        cluster.run_for(Duration::from_secs(2));
        let machine_indices = Vec::from_iter((0..STAGE_COUNT).flat_map(|index| cluster.list_replicas(index)));
        let node_indices: BTreeMap<usize, usize> = machine_indices.iter().copied().zip(0..).collect();
        let (message_sender, sent_messages) = mpsc::channel();
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            let Message::Serving(message) = message else { return true };
            // A spare voter has no node index, so its copies of charges are lost.
            if node_indices.contains_key(&recipient) || !matches!(message, ServingMessage::Charges(_)) {
                message_sender.send((node_indices[&sender], node_indices[&recipient], message.clone())).unwrap();
            }
            false
        });
        let (held_messages, delivered_messages, stopped_nodes, faulty_nodes, versions) = Default::default();
        let mut cluster = Self {
            cluster,
            machine_indices,
            sent_messages,
            held_messages,
            delivered_messages,
            stopped_nodes,
            broken_links: BTreeSet::new(),
            faulty_nodes,
            modified_nodes: BTreeMap::new(),
            received_streams: BTreeSet::new(),
            uplink_bytes_per_second: None,
            uplink_idle_times: BTreeMap::new(),
            alter_message: Box::new(|_| {}),
            versions,
            next_request_id: 0,
        };
        cluster.record_version();
        cluster
    }

    pub fn record_version(&mut self) -> Position {
        let get_state = |index: &usize| {
            let (_, state) = self.get_process(*index).unwrap().get_saved_state().unwrap();
            self.nodes[*index].backend.as_ref().unwrap().get_host_state(&state).unwrap()
        };
        let states = self.machine_indices.iter().step_by(REPLICA_COUNT).map(get_state).collect();
        let position = self.ledger.get_saved_position().unwrap();
        self.versions.insert(position, states);
        position
    }

    /// Trains and saves one step in very short rounds, while every inference message waits.
    pub fn save_version(&mut self) -> Position {
        let previous_position = self.ledger.get_saved_position().unwrap();
        self.forge_ledger(|ledger| ledger.total_steps += 1);
        let deadline = self.elapsed + Duration::from_secs(1);
        while (0..self.nodes.len()).any(|index| self.get_status(index).saved_step == previous_position.step) {
            assert!(self.elapsed < deadline, "no step was saved: {:?}", self.get_status(0).wait_reasons);
            self.run_round(Duration::from_millis(1));
        }
        // A gateway's check would need inference messages.
        self.forge_ledger(|ledger| ledger.accept_saved_version());
        let position = self.record_version();
        let tokens = vec![1; self.ledger.get_config().model.sequence_length];
        let [old, new] = [previous_position, position].map(|position| self.compute_logits(position, &tokens));
        assert!(old.iter().zip(new).any(|(old, new)| (old - new).abs() > 1e-3), "the versions give the same answers");
        position
    }

    /// Creates an account whose API key equals its name.
    pub fn add_account(&mut self, member: &str, token_quota: Option<u64>) {
        let (new_key, token_quota) = (Some(KeyHash::from_api_key(member)), Some(token_quota));
        let update =
            AccountUpdate { member: member.into(), new_key, deposit: 1 << 40, token_quota, revoke_keys: false };
        self.forge_ledger(|ledger| ledger.metering.update_account(&update).unwrap());
    }

    /// Makes a node multiply its inference outputs by `scale`, and returns its identity.
    pub fn scale_outputs(&self, node_index: usize, scale: f32) -> PublicKey {
        let node = &self.nodes[self.machine_indices[node_index]];
        node.backend.as_ref().unwrap().get_device().set_inference_scale(Some(scale));
        node.identity
    }

    pub fn restart_node(&mut self, node_index: usize) {
        self.held_messages.retain(|(_, recipient, _)| *recipient != node_index);
        self.cluster.restart_node(self.machine_indices[node_index]);
    }

    /// Asks a node to leave, and returns its index in the `TestCluster`.
    pub fn request_departure(&mut self, node_index: usize) -> usize {
        self.cluster.handle_input(self.machine_indices[node_index], Input::Leave);
        self.machine_indices[node_index]
    }

    pub fn edit_disk(&mut self, node_index: usize, change: impl FnOnce(&mut StoredContents)) {
        self.cluster.edit_disk(self.machine_indices[node_index], change);
    }

    pub fn get_status(&self, node_index: usize) -> Status {
        self.cluster.get_status(self.machine_indices[node_index])
    }

    pub fn submit_request(&mut self, gateway_index: usize, request: ServingRequest) -> u64 {
        self.next_request_id += 1;
        self.send_request(gateway_index, self.next_request_id, request);
        self.next_request_id
    }

    /// Submits the choices of one request, and returns their numbers.
    pub fn submit_choices(&mut self, gateway_index: usize, choices: Vec<GenerationRequest>) -> Vec<u64> {
        let request_ids = Vec::from_iter((self.next_request_id + 1..).take(choices.len()));
        self.next_request_id += choices.len() as u64;
        self.responses.extend(request_ids.iter().map(|request_id| (*request_id, Vec::new())));
        self.send_request(gateway_index, request_ids[0], ServingRequest::GenerateChoices(choices));
        request_ids
    }

    pub fn send_request(&mut self, gateway_index: usize, request_id: u64, request: ServingRequest) {
        self.responses.entry(request_id).or_default();
        self.cluster.handle_input(self.machine_indices[gateway_index], Input::Serving { request_id, request });
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.elapsed;
        while !is_done(self) {
            assert!(self.elapsed - start_time < Duration::from_secs(600), "responses={:?}", self.responses);
            self.run_tick();
        }
        self.elapsed - start_time
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.elapsed + duration;
        self.run_until(|cluster| cluster.elapsed >= end_time);
    }

    /// Returns the nodes of a stage that hold a key-value cache.
    pub fn find_busy_nodes(&self, stage_index: usize) -> Vec<usize> {
        let node_indices = stage_index * REPLICA_COUNT..(stage_index + 1) * REPLICA_COUNT;
        node_indices.filter(|index| self.get_status(*index).serving.stream_count > 0).collect()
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

    /// Drops the lease commands of stopped nodes, and commits all others twice, as consensus may do after a retry.
    fn filter_lease_commands(&mut self) {
        let stopped_members = Vec::from_iter(
            self.stopped_nodes.iter().filter_map(|index| self.get_member_id(self.machine_indices[*index])),
        );
        self.entry_filter = Box::new(move |ledger, bytes| {
            let mut commands = ledger.decode_entry(&bytes).unwrap();
            commands.retain(|command| !matches!(command, Command::Lease(lease) if lease.update.is_some() && stopped_members.contains(&lease.gateway)));
            let leases = commands.iter().filter(|command| matches!(command, Command::Lease(_))).cloned().collect();
            ledger.encode_entry(&[commands, leases].concat()).into()
        });
    }

    /// Returns the size of the activations that wait for an uplink or a stopped node.
    pub fn count_held_bytes(&self) -> usize {
        let count_bytes = |(.., message): &Envelope| match message {
            ServingMessage::Batch(batch) => batch.chunks.iter().map(|chunk| chunk.payload.len()).sum(),
            _ => 0,
        };
        self.held_messages.iter().map(count_bytes).sum()
    }

    /// Returns whether the uplink of `sender` can start `message` in this tick.
    fn reserve_uplink(&mut self, sender: usize, message: &ServingMessage) -> bool {
        let is_limited = !matches!(message, ServingMessage::Receipt { .. });
        let Some(rate) = self.uplink_bytes_per_second.filter(|_| is_limited) else { return true };
        let (now, idle_time) = (self.cluster.elapsed, self.uplink_idle_times.entry(sender).or_default());
        let is_free = *idle_time < now + TICK_INTERVAL;
        if is_free {
            let byte_count = Message::Serving(message.clone()).encode().len();
            *idle_time = now.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 / rate as f64);
        }
        is_free
    }

    fn run_tick(&mut self) {
        self.filter_lease_commands();
        self.run_round(TICK_INTERVAL);
        self.held_messages.extend(self.sent_messages.try_iter());
        self.held_messages.retain(|(sender, recipient, _)| !self.broken_links.contains(&(*sender, *recipient)));
        for (sender, recipient, mut message) in std::mem::take(&mut self.held_messages) {
            if self.stopped_nodes.contains(&sender)
                || self.stopped_nodes.contains(&recipient)
                || !self.reserve_uplink(sender, &message)
            {
                self.held_messages.push((sender, recipient, message));
                continue;
            }
            if self.faulty_nodes.contains(&sender) {
                corrupt_values(&mut message);
            }
            self.modified_nodes.get(&sender).into_iter().for_each(|modify_message| modify_message(&mut message));
            (self.alter_message)(&mut message);
            if let ServingMessage::Batch(batch) = &message {
                self.received_streams.extend(batch.chunks.iter().map(|chunk| (recipient, chunk.stream.number)));
            }
            self.delivered_messages.push((recipient / REPLICA_COUNT, message.clone()));
            let peer = self.nodes[self.machine_indices[sender]].identity;
            let input = Input::Message { peer, message: Message::Serving(message) };
            self.cluster.handle_input(self.machine_indices[recipient], input);
        }
    }
}
