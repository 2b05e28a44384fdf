//! The event loop that drives every node on simulated time.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Arguments;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_model::compute::{Backend, JobError};
use shapeshift_protocol::MemoryLimits;
use shapeshift_protocol::PREALLOCATED_LOGS;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, VOTE_LOG_NAME};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::Signer;
use shapeshift_protocol::io::{
    ExitReason, JobLane, JobResult, ScheduledJob, SendCredit, StorageRequest, TransferSpool,
};
use shapeshift_protocol::ledger::admission::InvitationError;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Input, Ledger, Message, Node, NodeOptions, Output, PublicKey, SecretKey};
use shapeshift_storage::Store;

use crate::byzantine_member::ByzantineMember;
use crate::checkers::{Checkers, Promise, Violation};
use crate::consensus::Consensus;
use crate::faults::{Faults, Repair};
use crate::invalid_input::InvalidInput;
use crate::machine::{Machine, MachineIndex, Process};
use crate::network::{Network, QUEUE_TIMEOUT, choose_send_window};
use crate::planted_bug::BugInjector;
use crate::rollback::Rollback;
use crate::scenario::{Scenario, VOTER_COUNT, draw_milliseconds};
use crate::scripted::ScriptOutputs;
use crate::spool::SimulatedSpool;
use crate::unrounded_sums::RecordingBackend;
use crate::vote_signer::VoteSigner;
use crate::{Options, Statistics};

/// See [`Options::reserves_log_space`].
const LOG_RESERVE_BYTES: usize = 64 << 10;

/// The period of consensus, fault injection and the liveness check.
const WORLD_TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The share of jobs during which the device fails or is lost.
const DEVICE_ERROR_PROBABILITY: f64 = 0.001;

/// Something that happens to one process.
pub(crate) enum ProcessTimer {
    Tick,
    Message { sender: MachineIndex, bytes: Bytes },
    JobFinished(JobLane, JobResult),
    StorageFinished,
    ReadFile(String),
    ReadContents,
    SendCredit { credit: SendCredit, request_time: Duration },
}

pub(crate) enum Timer {
    World,
    Repair(Repair),
    PowerLoss { committer: MachineIndex },
    Process { index: MachineIndex, generation: u64, timer: ProcessTimer },
}

pub(crate) struct World {
    pub options: Options,
    pub rng: ChaCha8Rng,
    pub scenario: Scenario,
    origin: Instant,
    pub now: Duration,
    timers: BTreeMap<(Duration, u64), Timer>,
    timer_count: u64,
    pub machines: Vec<Machine>,
    pub machine_indices: BTreeMap<PublicKey, MachineIndex>,
    pub spool: Arc<SimulatedSpool>,
    pub network: Network,
    pub consensus: Consensus,
    pub faults: Faults,
    pub rollback: Option<Rollback>,
    pub bug_injector: BugInjector,
    pub invalid_input: Option<InvalidInput>,
    pub byzantine_member: Option<ByzantineMember>,
    /// Present if a test replaces the random faults, the network, consensus and the checkers.
    pub script: Option<ScriptOutputs>,
    pub checkers: Checkers,
    pub statistics: Statistics,
}

impl World {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = Scenario::draw(&mut rng, options.overlaps_steps);
        if options.loses_stage_majorities {
            scenario.prevent_evictions();
        }
        let mut world = Self::from_scenario(scenario, rng, options);
        world.trace(0, format_args!("{:?}", world.scenario.genesis.config));
        for secret_key in world.scenario.initial_keys.clone() {
            world.add_machine(secret_key);
        }
        world.schedule(Duration::ZERO, Timer::World);
        world
    }

    /// A world without machines or timers.
    pub fn from_scenario(scenario: Scenario, rng: ChaCha8Rng, options: Options) -> Self {
        Self {
            options,
            rng,
            origin: Instant::now(),
            now: Duration::ZERO,
            timers: BTreeMap::new(),
            timer_count: 0,
            machines: Vec::new(),
            machine_indices: BTreeMap::new(),
            spool: Arc::default(),
            network: Network::new(scenario.one_way_delay, scenario.loss_probability),
            consensus: Consensus::new(Ledger::new(scenario.genesis.clone())),
            faults: Faults::default(),
            rollback: None,
            bug_injector: BugInjector::new(options.planted_bug),
            checkers: Checkers::default(),
            statistics: Statistics::default(),
            invalid_input: None,
            byzantine_member: None,
            scenario,
            script: None,
        }
    }

    pub fn run(mut self) -> Result<Statistics, Violation> {
        while self.checkers.violation.is_none() && !self.checkers.is_liveness_shown {
            self.handle_next_timer();
        }
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        self.statistics.check_count = processes.map(|process| process.node.get_status().verification.check_count).sum();
        self.checkers.violation.map_or(Ok(self.statistics), Err)
    }

    /// Runs until `end_time`, whatever the checkers find.
    pub fn run_until(&mut self, end_time: Duration) {
        while self.now < end_time {
            self.handle_next_timer();
        }
    }

    /// Handles the next timer if it is due by `time`, and returns whether it was.
    pub fn handle_due_timer(&mut self, time: Duration) -> bool {
        let is_due = self.timers.first_key_value().is_some_and(|((due_time, _), _)| *due_time <= time);
        if is_due {
            self.handle_next_timer();
        }
        is_due
    }

    fn handle_next_timer(&mut self) {
        let ((time, _), timer) = self.timers.pop_first().expect("the world timer repeats");
        self.now = self.now.max(time);
        match timer {
            Timer::World => {
                self.advance_faults();
                self.advance_checkers();
                self.schedule(WORLD_TICK_INTERVAL, Timer::World);
            }
            Timer::PowerLoss { committer } => self.restart_without_committer(committer),
            Timer::Repair(repair) => self.repair_fault(repair),
            Timer::Process { index, generation, timer } => {
                if self.machines[index].generation == generation && self.machines[index].process.is_some() {
                    self.handle_process_timer(index, timer);
                }
            }
        }
    }

    pub fn trace(&self, index: MachineIndex, text: Arguments) {
        if self.options.trace {
            let machine = self.machines.get(index);
            let stage_index = machine.and_then(|machine| machine.stage_index);
            let member_id = machine.and_then(|machine| self.consensus.ledger.find_member_id(&machine.public_key));
            println!("{:9.3} machine {index} stage {stage_index:?} {member_id:?}: {text}", self.now.as_secs_f64());
        }
    }

    pub fn get_instant(&self) -> Instant {
        self.origin + self.now
    }

    pub fn schedule(&mut self, delay: Duration, timer: Timer) {
        self.timer_count += 1;
        self.timers.insert((self.now + delay, self.timer_count), timer);
    }

    fn schedule_process(&mut self, index: MachineIndex, delay: Duration, timer: ProcessTimer) {
        self.schedule(delay, Timer::Process { index, generation: self.machines[index].generation, timer });
    }

    pub fn add_machine(&mut self, secret_key: SecretKey) {
        let (index, public_key) = (self.machines.len(), secret_key.get_public_key());
        let ledger = &self.consensus.ledger;
        let contacts = ledger.replicas[0]
            .iter()
            .map(|voter| Contact { public_key: ledger.members[voter].public_key, addresses: Vec::new() });
        let invitation = (index >= VOTER_COUNT).then(|| {
            let mut token = self.scenario.invite_identity(public_key, contacts.collect(), ledger.get_generation_id());
            token.anchor = ledger.create_anchor();
            token
        });
        self.add_invited_machine(secret_key, invitation);
    }

    pub fn add_invited_machine(&mut self, secret_key: SecretKey, invitation: Option<InvitationToken>) {
        let (index, public_key) = (self.machines.len(), secret_key.get_public_key());
        let slowdown = if self.rng.random_bool(0.15) { 10 } else { 1 };
        self.machine_indices.insert(public_key, index);
        self.machines.push(Machine {
            job_duration: draw_milliseconds(&mut self.rng, 1..8) * slowdown,
            write_duration: draw_milliseconds(&mut self.rng, 1..30) * slowdown,
            memory_limits: if self.rng.random_bool(0.2) {
                MemoryLimits::MINIMAL_TRAINING
            } else {
                MemoryLimits::UNLIMITED
            },
            ..Machine::new(secret_key, invitation)
        });
        self.start_process(index);
    }

    pub fn create_node_options(&mut self, index: MachineIndex) -> NodeOptions {
        let machine = &self.machines[index];
        NodeOptions {
            secret_key: machine.secret_key.clone(),
            genesis: (index < VOTER_COUNT).then(|| self.scenario.genesis.clone()),
            invitation: machine.invitation.clone(),
            addresses: Vec::new(),
            entropy: self.rng.random(),
            unix_time: self.now,
        }
    }

    /// Starts a process from the machine's disk, without a tick timer.
    pub fn create_process(&mut self, index: MachineIndex, options: NodeOptions) -> Result<&mut Node, Box<dyn Error>> {
        self.delete_vote_log(index);
        let (mut store, contents) = Store::open(self.machines[index].disk.clone())?;
        if self.options.reserves_log_space {
            [LEDGER_LOG_NAME, VOTE_LOG_NAME].iter().for_each(|name| store.reserve_log_space(name, LOG_RESERVE_BYTES));
            PREALLOCATED_LOGS.iter().for_each(|(name, byte_count)| store.allocate_log_space(name, *byte_count));
        }
        let contents = contents.into();
        self.record_stored_commits(index, &contents);
        let mut node = Node::new(options, self.mutate_contents(contents), self.get_instant())?;
        let (key, known_signatures) =
            (Signer::clone(&self.machines[index].secret_key), self.consensus.known_signatures.clone());
        node.set_consensus_signer(Arc::new(VoteSigner { key, known_signatures }));
        node.divert_proposals();
        node.handle(self.get_instant(), Input::MemoryLimits(self.machines[index].memory_limits));
        let (backend, job_queues, storage_queue) = Default::default();
        let machine = &mut self.machines[index];
        machine.generation += 1;
        let process = Process { node, backend, store, paused_inputs: None, job_queues, storage_queue };
        Ok(&mut machine.process.insert(process).node)
    }

    pub fn start_process(&mut self, index: MachineIndex) {
        if self.machines[index].process.is_some() || self.machines[index].is_retired {
            return;
        }
        let (options, send_window) =
            (self.create_node_options(index), choose_send_window(&self.machines[index].public_key));
        // Half of the runs vote like a large committee.
        let aggregates_votes = self.machines[0].public_key.0[1].is_multiple_of(2);
        match self.create_process(index, options) {
            Ok(node) => {
                send_window.into_iter().for_each(|bytes| node.set_send_window(bytes));
                node.set_vote_aggregation(aggregates_votes);
            }
            Err(error) => {
                return self.report_violation(Promise::Durability, format!("machine {index} cannot start: {error}"));
            }
        }
        self.trace(index, format_args!("started"));
        let delay = draw_milliseconds(&mut self.rng, 0..50);
        self.schedule_process(index, delay, ProcessTimer::Tick);
        self.execute_outputs(index);
    }

    /// A power loss may interrupt the write in progress, and loses or tears whatever is not synced.
    pub fn stop_process(&mut self, index: MachineIndex, is_power_loss: bool) {
        let machine = &mut self.machines[index];
        let Some(mut process) = machine.process.take() else { return };
        if let Some((_, request)) = process.storage_queue.pop_front() {
            machine.disk.set_operation_limit(Some(self.rng.random_range(0..6)));
            process.store.execute_request(&request).ok();
            machine.disk.set_operation_limit(None);
        }
        if is_power_loss {
            machine.disk.crash(&mut self.rng);
        }
        self.consensus.leader.take_if(|leader| *leader == index);
        self.trace(index, format_args!("stopped"));
    }

    fn handle_process_timer(&mut self, index: MachineIndex, timer: ProcessTimer) {
        let Some(process) = &mut self.machines[index].process else { return };
        match timer {
            ProcessTimer::Tick => {
                let is_paused = process.paused_inputs.is_some();
                let interval = process.node.get_max_tick_interval();
                self.schedule_process(index, interval, ProcessTimer::Tick);
                if !is_paused && self.rng.random_bool(0.2) {
                    let links = self.network.get_link_states(self.now, index);
                    let peers = links.map(|(peer, link)| (self.machines[peer].public_key, link)).collect();
                    let uplink_bytes_per_second = self.options.reports_slow_uplinks.then_some(10);
                    self.handle_input(index, Input::Links { peers, uplink_bytes_per_second });
                }
                if !is_paused {
                    self.handle_input(index, Input::Tick);
                }
            }
            ProcessTimer::Message { sender, bytes } => {
                let message = Message::decode(&bytes).expect("a node encoded the message");
                self.handle_input(index, Input::Message { peer: self.machines[sender].public_key, message });
            }
            ProcessTimer::SendCredit { credit, request_time } => {
                let peer = self.machine_indices.get(&credit.peer);
                let is_reachable =
                    |peer: &MachineIndex| self.machines[*peer].is_running() && self.network.is_connected(index, *peer);
                if peer.is_some_and(is_reachable) || self.now - request_time >= QUEUE_TIMEOUT {
                    self.handle_input(index, Input::SendCredit(credit));
                } else {
                    self.schedule_process(index, self.network.one_way_delay, timer);
                }
            }
            ProcessTimer::JobFinished(lane, result) => {
                let queue = process.job_queues.entry(lane).or_default();
                match (0..queue.len()).min_by_key(|position| queue[*position].priority) {
                    Some(position) => {
                        let job = queue.remove(position);
                        self.start_job(index, job);
                    }
                    None => drop(process.job_queues.remove(&lane)),
                }
                self.handle_input(index, Input::JobFinished(result));
            }
            ProcessTimer::ReadFile(name) => {
                let result = process.store.read_file(&name).map_err(|error| error.to_string());
                self.handle_input(index, Input::FileRead(result));
            }
            ProcessTimer::ReadContents if !process.storage_queue.is_empty() => {
                self.schedule_process(index, WORLD_TICK_INTERVAL, ProcessTimer::ReadContents);
            }
            ProcessTimer::ReadContents => {
                let result = process.store.reload_contents().map(Into::into).map_err(|error| error.to_string());
                self.handle_input(index, Input::ContentsRead(result));
            }
            ProcessTimer::StorageFinished => {
                let Some((request_id, request)) = process.storage_queue.pop_front() else { return };
                let request = self.bug_injector.alter_storage_request(request);
                let result = process.store.execute_request(&request).map_err(|error| error.to_string());
                if !process.storage_queue.is_empty() {
                    self.start_write(index);
                }
                self.check_deletion(index, &request);
                self.delete_bases_early(index, &request);
                let Machine { disk, process, .. } = &mut self.machines[index];
                let free_bytes = disk.count_free_bytes().map_or(u64::MAX, |count| count as u64);
                process.iter_mut().for_each(|process| process.node.set_free_disk_bytes(free_bytes));
                self.handle_input(index, Input::StorageFinished { request_id, result });
            }
        }
    }

    fn start_job(&mut self, index: MachineIndex, job: ScheduledJob) {
        let Some(process) = &self.machines[index].process else { return };
        if self.script.is_none() && self.rng.random_bool(DEVICE_ERROR_PROBABILITY) {
            let create_error = if self.rng.random() { JobError::DeviceLost } else { JobError::DeviceFailed };
            process.backend.get_device().inject_error(create_error("injected by the simulator".into()));
        }
        if self.script.is_none() {
            process.backend.get_device().set_inference_scale(self.get_inference_scale(self.machines[index].public_key));
        }
        let recorder = RecordingBackend { backend: &process.backend, sums: &self.checkers.unrounded_sums };
        let backend: &dyn Backend = if self.scenario.has_coarse_reduction() { &recorder } else { &*process.backend };
        let (lane, is_cancelled, mut result) = (job.lane, job.is_cancelled(), job.run(backend));
        // The dataset is in memory.
        if lane != JobLane::Data && !is_cancelled {
            result.duration = self.machines[index].job_duration.mul_f64(self.rng.random_range(0.5..1.5));
        }
        self.schedule_process(index, result.duration, ProcessTimer::JobFinished(lane, result));
    }

    fn start_write(&mut self, index: MachineIndex) {
        let machine = &self.machines[index];
        let request = machine.process.as_ref().and_then(|process| process.storage_queue.front());
        let is_cached = matches!(request, Some((_, StorageRequest::AppendLog { sync: false, .. })));
        let duration = machine.write_duration.mul_f64(if is_cached { 0.01 } else { self.rng.random_range(0.1..1.0) });
        self.schedule_process(index, duration, ProcessTimer::StorageFinished);
    }

    pub fn handle_input(&mut self, index: MachineIndex, input: Input) {
        let Some(process) = &mut self.machines[index].process else { return };
        match &mut process.paused_inputs {
            Some(inputs) => inputs.push(input),
            None => {
                let previous_generation = process.node.get_ledger().map(|ledger| ledger.get_generation_number());
                process.node.handle(self.origin + self.now, input);
                let generation = process.node.get_ledger().map(|ledger| ledger.get_generation_number());
                if previous_generation.is_some() && generation > previous_generation {
                    self.checkers.generation_change_times.insert(index, self.now);
                }
                self.execute_outputs(index);
                self.follow_recovery(index);
            }
        }
    }

    /// A fault that an event triggers takes effect between two outputs.
    pub fn execute_outputs(&mut self, index: MachineIndex) {
        while let Some(process) = &mut self.machines[index].process
            && let Some(output) = process.node.poll_output()
        {
            let output = match &mut self.script {
                Some(script) => script.divert_output(index, output),
                None => Some(output),
            };
            let Some(output) = output else { continue };
            match output {
                Output::Send { peer, message } => self.send_message(index, peer, message),
                Output::Connect(peer) => {
                    if let Some(&peer) = self.machine_indices.get(&peer) {
                        self.network.probe_link(self.now, (index, peer), self.machines[peer].is_running());
                    }
                }
                Output::RequestCredit(credit) => {
                    let transmission_time = draw_milliseconds(&mut self.rng, 1..20);
                    self.schedule_process(
                        index,
                        transmission_time,
                        ProcessTimer::SendCredit { credit, request_time: self.now },
                    );
                }
                Output::RunJob(job) => match process.job_queues.get_mut(&job.lane) {
                    Some(queue) => queue.push(job),
                    None => {
                        process.job_queues.insert(job.lane, Vec::new());
                        self.start_job(index, job);
                    }
                },
                Output::Store { request_id, request } => {
                    let has_seed = self.checkers.contains_seed(&request);
                    process.storage_queue.push_back((request_id, request));
                    if process.storage_queue.len() == 1 {
                        self.start_write(index);
                    }
                    if has_seed {
                        self.report_violation(Promise::Confinement, format!("machine {index} writes a seed to disk"));
                    }
                }
                Output::ReadFile(name) => {
                    let duration = self.machines[index].write_duration;
                    self.schedule_process(index, duration, ProcessTimer::ReadFile(name));
                }
                Output::ReadContents => self.schedule_process(index, Duration::ZERO, ProcessTimer::ReadContents),
                Output::Committed(entry) => {
                    if entry.previous_index == self.consensus.ledger.index {
                        self.draw_power_loss(index);
                    }
                    self.record_commit(index, entry)
                }
                Output::Proposal { ledger_index, mut submissions } => {
                    self.alter_proposal(index, &mut submissions);
                    self.handle_input(index, Input::Proposal { ledger_index, submissions });
                }
                Output::Admitted { stage_index, .. } => {
                    self.machines[index].stage_index = Some(stage_index);
                    if stage_index == 0 {
                        let dataset = self.scenario.corrupt_dataset.as_ref().unwrap_or(&self.scenario.dataset);
                        self.handle_input(index, Input::Datasets(vec![dataset.clone()]));
                    }
                    let spool = TransferSpool { files: self.spool.clone(), memory_byte_limit: 0 };
                    self.handle_input(index, Input::Spool(spool));
                }
                Output::Event(event) => {
                    if matches!(event, shapeshift_protocol::Event::BecameCoordinator { .. }) {
                        self.consensus.leader = Some(index);
                    }
                    self.check_event(index, &event);
                    self.trigger_fault(index, &event);
                }
                Output::Serving { request_id, response } => {
                    self.check_response(index, request_id, self.bug_injector.alter_response(response));
                }
                Output::Exit(ExitReason::Left) if self.options.deletes_leavers => self.delete_machine(index),
                Output::Exit(ExitReason::Removed) if self.faults.departures.removal_targets.contains(&index) => {
                    self.delete_machine(index)
                }
                Output::Exit(ExitReason::Left) => self.stop_process(index, false),
                Output::Exit(ExitReason::AdmissionLost) if self.has_superseded_admission(index) => {
                    self.retire_machine(index)
                }
                Output::Exit(ExitReason::Refused(InvitationError::Void { .. })) if self.has_void_invitation(index) => {
                    self.retire_machine(index)
                }
                Output::Exit(reason) => {
                    self.report_violation(Promise::Progress, format!("machine {index} exited: {reason}"))
                }
                _ => {}
            }
        }
    }

    fn send_message(&mut self, sender: MachineIndex, peer: PublicKey, message: Message) {
        let Some(&recipient) = self.machine_indices.get(&peer) else { return };
        let Some((recipient, message)) = self.alter_message(sender, recipient, message) else { return };
        let Some(message) = self.falsify_message(sender, recipient, message) else { return };
        self.check_message(sender, recipient, &message);
        self.statistics.message_count += 1;
        self.send_invalid_message(sender, recipient, &message);
        let (priority, is_running) = (message.get_priority(), self.machines[recipient].is_running());
        if let Some(time) =
            self.network.route_message(&mut self.rng, self.now, (sender, recipient), priority, is_running)
        {
            self.schedule_message(sender, recipient, time - self.now, &message);
        }
    }

    pub fn list_messages_in_transit(&self) -> impl Iterator<Item = &Bytes> {
        self.timers.values().filter_map(|timer| match timer {
            Timer::Process { timer: ProcessTimer::Message { bytes, .. }, .. } => Some(bytes),
            _ => None,
        })
    }

    pub fn schedule_message(
        &mut self,
        sender: MachineIndex,
        recipient: MachineIndex,
        delay: Duration,
        message: &Message,
    ) {
        self.schedule_process(recipient, delay, ProcessTimer::Message { sender, bytes: message.encode() });
    }
}
