//! The event loop: feeds the state machine and carries out its outputs.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shapeshift_data::Dataset;
use shapeshift_model::{Seed, StageState};
use shapeshift_network::{Incoming, NetworkConfig, Priority};
use shapeshift_protocol::Node;
use shapeshift_protocol::event::Event;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::{ExitReason, InitialWeights, Input, Output, TICK_INTERVAL, TransferSpool};
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::version::Version;
use tokio::sync::mpsc;

use crate::breakpoint::Breakpoints;
use crate::capacity::{check_memory_limits, estimate_disk_bytes};
use crate::compute::ComputePool;
use crate::contacts::ContactFiles;
use crate::controls::Controls;
use crate::directory::NodeDirectory;
use crate::disk::StorageThread;
use crate::error::NodeError;
use crate::handle::{Command, NodeHandle, NodeMetrics, NodeStatus};
use crate::history::HistoryWriter;
use crate::machine_claim::{build_machine_claim, check_speed};
use crate::memory::{MemoryBudget, get_memory_budget_bytes};
use crate::overview::OverviewState;
use crate::recording::Recorder;
use crate::resources::get_peak_memory_bytes;
use crate::run_log::{RunLog, log_event};
use crate::serving::{ChargeSubmission, Inference};
use crate::settings::NodeSettings;
use crate::spool::{LimitedSpool, compute_transfer_memory_bytes};
use crate::stage_zero::StageZero;
use crate::tensorboard::TensorBoardLog;
use crate::transport::{Transport, decode_protocol_message};
use crate::work_summary::WorkSummary;

/// Link statistics and addresses are sampled on the first tick after this interval.
const LINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(220);
const MARGIN_PER_TICK_DELAY: u32 = 20;

pub(crate) struct Driver {
    pub node: Node,
    pub identity: PublicKey,
    pub directory: NodeDirectory,
    pub settings: NodeSettings,
    pub controls: Arc<Controls>,
    pub handle: NodeHandle,
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub messages: mpsc::Receiver<Incoming>,
    pub transport: Transport,
    pub network_config: NetworkConfig,
    pub compute: ComputePool,
    pub inference: Arc<Inference>,
    pub storage: StorageThread,
    pub memory_budget: MemoryBudget,
    pub history: HistoryWriter,
    pub breakpoints: Breakpoints,
    pub recorder: Option<Recorder>,
    pub tensorboard: Option<TensorBoardLog>,
    pub addresses: Vec<String>,
    pub contact_files: ContactFiles,
    pub state: DriverState,
}

/// The parts of a [`Driver`] that start empty.
#[derive(Default)]
pub(crate) struct DriverState {
    pub stage_zero: Option<StageZero>,
    pub failure: Option<NodeError>,
    /// See `StartedNode::get_exclusion_reason`.
    pub exclusion_reason: Arc<OnceLock<ExitReason>>,
    /// See `StartedNode::get_exit_warnings`.
    pub exit_warnings: Arc<parking_lot::Mutex<Vec<String>>>,
    pub import_wait_reason: Option<String>,
    pub overview: OverviewState,
    /// The amended genesis that the transport and the memory budget follow.
    applied_genesis: Option<Arc<Genesis>>,
    incompatibility: Option<String>,
    has_deleted_raft_logs: bool,
    malformed_message_count: u64,
    link_sample_time: Option<Instant>,
    /// Postpones each tick while the node is overloaded.
    tick_delay: Duration,
    run_log: RunLog,
}

impl Driver {
    /// Runs until the node has left or failed.
    ///
    /// The loop shares the network's thread, so that a message costs no wake-up. A member of stage 0 moves the loop to
    /// a thread of its own, where a coordinator's work cannot delay the network.
    pub async fn run_to_exit(mut self) -> Result<(), NodeError> {
        let mut result = self.run_loop(true).await;
        let submission;
        let (network, network_config) = (self.transport.network.clone(), self.network_config.clone());
        if result.is_ok() {
            let runtime = tokio::runtime::Handle::current();
            (result, submission) = crate::dataset::run_blocking(move || runtime.block_on(self.run_stage_zero())).await;
        } else {
            // The stored ledger may already have a gateway's removal.
            submission = self.handle_exclusion(&result).await;
            drop(self);
        }
        if let Some(submission) = submission {
            tokio::join!(network.close(), submission.submit_charges(network_config));
        }
        match result {
            Err(NodeError::Exited(ExitReason::Left)) => Ok(()),
            result => result,
        }
    }

    async fn run_stage_zero(&mut self) -> (Result<(), NodeError>, Option<ChargeSubmission>) {
        let result = self.run_loop(false).await;
        let submission = self.handle_exclusion(&result).await;
        (result, submission)
    }

    /// Returns the charges that remain if a newer process has replaced this one, or its member was removed.
    async fn handle_exclusion(&mut self, result: &Result<(), NodeError>) -> Option<ChargeSubmission> {
        let Err(NodeError::Exited(reason @ (ExitReason::Fenced | ExitReason::Removed))) = result else { return None };
        self.state.exclusion_reason.get_or_init(|| reason.clone());
        if self.state.stage_zero.is_some() { self.collect_final_charges().await } else { None }
    }

    async fn run_loop(&mut self, is_on_network_thread: bool) -> Result<(), NodeError> {
        let mut tick_timer = self.transport.network.create_timer(Instant::now(), Instant::now());
        loop {
            while let Some(output) = self.node.poll_output() {
                self.execute_output(output).await?;
            }
            if let Some(error) = self.state.failure.take() {
                return Err(error);
            }
            if is_on_network_thread && self.state.stage_zero.is_some() {
                return Ok(());
            }
            tokio::select! {
                Some(command) = self.commands.recv() => match command {
                    Command::Input(input) => self.handle_input(input),
                    Command::Call(function) => function(self),
                },
                Some(incoming) = self.messages.recv() => self.handle_message(incoming),
                () = &mut tick_timer => {
                    self.handle_tick();
                    let now = Instant::now() + self.state.tick_delay;
                    tick_timer.set_window(now + TICK_INTERVAL, now + self.node.get_max_tick_interval());
                }
            }
        }
    }

    pub fn handle_input(&mut self, input: Input) {
        if let (Some(recorder), Input::Message { message, .. }) = (&mut self.recorder, &input) {
            recorder.record_message(message, false);
        }
        self.node.handle(Instant::now(), input);
        self.follow_settings();
        if let Some((version, state)) = self.recorder.as_ref().and_then(|_| self.get_saved_state())
            && let Some(recorder) = &mut self.recorder
        {
            recorder.record_saved_version(version, state);
        }
        if let Some(ledger) = self.node.get_ledger() {
            *self.inference.max_cache_length.lock() = ledger.get_config().get_max_cache_length();
            if *self.inference.publications.lock() != ledger.checkpoints.publications {
                self.follow_datasets();
                self.inference.publications.lock().clone_from(&ledger.checkpoints.publications);
            }
        }
        if let Some(ledger) = self.node.get_ledger().filter(|_| self.settings.http.is_some()) {
            *self.inference.keys.lock() = ledger.metering.get_keys();
            *self.inference.progress_timeout.lock() = ledger.get_config().serving.progress_timeout;
        }
    }

    /// Applies the settings that a proposal has changed, before the messages of their first step are sent.
    fn follow_settings(&mut self) {
        let Some(ledger) = self.node.get_ledger() else { return };
        if self.state.applied_genesis.as_ref().is_none_or(|genesis| !Arc::ptr_eq(genesis, &ledger.genesis)) {
            self.state.applied_genesis = Some(ledger.genesis.clone());
            self.transport.configure_run(&ledger.genesis);
            self.memory_budget.update_settings(&ledger.genesis);
            self.follow_datasets();
            self.update_memory_limits();
        }
    }

    pub fn find_opened_dataset(&self, digest: Digest) -> Option<Arc<Dataset>> {
        self.state.stage_zero.as_ref()?.datasets.find_opened_dataset(digest)
    }

    pub fn follow_datasets(&self) {
        if let Some((stage_zero, ledger)) = self.state.stage_zero.as_ref().zip(self.node.get_ledger()) {
            stage_zero.datasets.follow_ledger(ledger);
        }
    }

    /// Returns this node's copy of the saved version, in host memory.
    pub fn get_saved_state(&self) -> Option<(Version, Arc<StageState>)> {
        let (version, state) = self.node.get_saved_state()?;
        Some((version, self.compute.backend.get_host_state(&state).ok()?))
    }

    fn handle_message(&mut self, incoming: Incoming) {
        let peer = PublicKey(incoming.peer);
        match decode_protocol_message(&incoming.bytes) {
            Ok(message) => self.handle_input(Input::Message { peer, message }),
            Err(error) => {
                self.state.malformed_message_count += 1;
                self.history.append_event(Event::Rejected { peer, reason: error.to_string() });
            }
        }
    }

    fn handle_tick(&mut self) {
        self.node.set_unix_time(Duration::from_secs_f64(crate::history::get_unix_seconds()));
        let timeout_margin = self.node.set_timeout_margin(self.transport.network.get_timeout_margin());
        self.state.tick_delay = timeout_margin / MARGIN_PER_TICK_DELAY;
        if self
            .state
            .link_sample_time
            .is_none_or(|time| time.elapsed() >= LINK_SAMPLE_INTERVAL + 3 * self.state.tick_delay)
        {
            self.state.link_sample_time = Some(Instant::now());
            let links;
            (links, self.state.incompatibility) = self.transport.sample_links(self.settings.uplink_bits_per_second);
            self.handle_input(links);
            let (uplink_duration, downlink_duration) = self.transport.network.take_tensor_durations();
            let receptions = self.transport.network.take_reception_durations().map(|(peer, it)| (PublicKey(peer), it));
            self.node.record_link_durations(uplink_duration, downlink_duration, receptions);
            if let Some(ledger) = self.node.get_ledger()
                && let Some(member_id) = ledger.find_member_id(&self.identity)
            {
                let shard_count = self.state.stage_zero.as_ref().map_or(0, |it| it.datasets.count_shards());
                self.memory_budget.update_workload(
                    ledger,
                    member_id,
                    shard_count,
                    self.node.count_unwritten_checkpoints(),
                );
            }
            self.update_memory_limits();
            for copy in self.node.start_dataset_checks() {
                self.state.stage_zero.iter().for_each(|stage_zero| stage_zero.datasets.check_copy(copy));
            }
            self.state.run_log.handle_tick(&self.node, self.identity);
            self.tensorboard.iter_mut().for_each(|log| log.sample_status(&self.node));
            if self.tensorboard.is_some() || self.settings.http.is_some() {
                self.handle_input(Input::RefreshStageMetrics);
            }
            if let Some(ledger) = self.node.get_ledger() {
                self.contact_files.follow_ledger(ledger, self.node.get_durable_index());
                let is_upgraded = !ledger.awaits_upgrade() && ledger.index > ledger.get_generation().first_index;
                if is_upgraded && !std::mem::replace(&mut self.state.has_deleted_raft_logs, true) {
                    let directory = self.directory.clone();
                    tokio::task::spawn_blocking(move || directory.delete_raft_logs());
                }
            }
            let addresses = self.transport.network.get_local_addresses();
            if addresses != self.addresses {
                tracing::info!(?addresses, "addresses changed");
                self.addresses.clone_from(&addresses);
                self.handle_input(Input::AddressesChanged(addresses));
            }
            if let Some(ledger) = self.node.get_ledger()
                && let Some(stage_zero) = &self.state.stage_zero
            {
                stage_zero.update_peers(ledger, self.identity);
                stage_zero.datasets.follow_ledger(ledger);
            }
        }
        self.handle_input(Input::Tick);
        self.compute.free_garbage();
    }

    async fn execute_output(&mut self, output: Output) -> Result<(), NodeError> {
        self.recorder.iter_mut().for_each(|recorder| recorder.record_output(&output));
        match output {
            Output::Send { peer, message } => self.transport.send_protocol_message(peer, message),
            Output::RequestCredit(credit) => self.transport.request_credit(credit, self.handle.clone()),
            Output::SetAddresses { peer, addresses } => self.transport.set_peer_addresses(peer, addresses),
            Output::Connect(peer) => self.transport.network.connect(peer.0),
            Output::RunJob(job) => self.compute.submit_job(job).map_err(NodeError::Thread)?,
            Output::Free(buffers) => self.compute.add_garbage(buffers),
            Output::Store { request_id, request } => self.storage.submit_request(request_id, request),
            Output::ReadFile(name) => self.storage.read_file(name),
            Output::ReadContents => self.storage.read_contents(),
            Output::Committed(_) | Output::Proposal { .. } => {}
            Output::GenesisReceived(genesis) => {
                // A member that has lost its ledger must be able to return.
                if !self.contact_files.has_run_begun() {
                    check_speed(&genesis.config, &self.settings)?;
                }
                let details = self.node.get_introduction_details();
                self.node.set_machine_claim(build_machine_claim(
                    &genesis,
                    &details,
                    &self.settings,
                    &self.directory.0,
                )?);
                self.transport.configure_run(&genesis);
            }
            Output::Admitted { genesis, stage_index } => self.start_stage(genesis, stage_index)?,
            Output::Serving { request_id, response } => self.inference.deliver_response(request_id, response),
            Output::Event(event) => {
                let hit = self.breakpoints.match_event(self.identity, &event);
                self.record_event(event);
                if let Some(hit) = hit {
                    // The supervisor may kill this process, whose history must then include the event.
                    crate::dataset::run_blocking(crate::flush_background_writers).await;
                    self.breakpoints.wait_for_supervisor(hit).await;
                }
            }
            Output::Exit(reason) => return Err(reason.into()),
        }
        Ok(())
    }

    pub fn record_event(&mut self, event: shapeshift_protocol::Event) {
        log_event(&event);
        if let Event::ProposalsLost { warning } = &event {
            self.state.exit_warnings.lock().push(warning.clone());
        }
        if let Some((log, ledger)) = self.tensorboard.as_mut().zip(self.node.get_ledger()) {
            log.record_event(&event, ledger);
        }
        self.history.append_event(event);
    }

    fn start_stage(&mut self, genesis: Arc<Genesis>, stage_index: usize) -> Result<(), NodeError> {
        tracing::info!(stage_index, "admitted");
        check_memory_limits(&genesis.config, stage_index, &self.settings.limits)?;
        self.memory_budget.set_stage(genesis.clone(), stage_index);
        self.update_memory_limits();
        self.transport.configure_run(&genesis);
        self.history.set_owner(self.identity, stage_index);
        if !genesis.config.imported_digests.is_empty() {
            crate::import::start_import(self, genesis.clone(), stage_index);
        } else if let Some(seed) = self.settings.supervision.as_ref().and_then(|supervision| supervision.seed) {
            self.handle_input(Input::InitialWeights(InitialWeights::Seed(Seed::derive_stage_seed(seed, stage_index))));
        }
        let reserved_bytes = estimate_disk_bytes(&genesis.config, stage_index);
        let files = Arc::new(LimitedSpool::open(&self.directory.0, reserved_bytes, self.settings.limits.disk_bytes)?);
        self.storage.reserve_segment_bytes(genesis.config.estimate_segment_bytes(stage_index));
        let memory_byte_limit = compute_transfer_memory_bytes(&genesis.config, stage_index);
        self.handle_input(Input::Spool(TransferSpool { files, memory_byte_limit }));
        if stage_index == 0 {
            self.state.stage_zero = Some(StageZero::start(self, genesis)?);
        }
        Ok(())
    }

    fn update_memory_limits(&mut self) {
        let status = self.compute.backend.get_device_status();
        if let Some(limits) = self.memory_budget.update_limits(status.gpu_name.is_some(), status.memory_bytes) {
            *self.inference.memory_fraction.lock() = self.memory_budget.api_fraction;
            self.inference.answer_memory.set_limit(self.memory_budget.answer_bytes);
            self.memory_budget.report.into_iter().for_each(|report| self.node.set_memory_report(report));
            self.handle_input(Input::MemoryLimits(limits));
        }
    }

    pub fn get_status(&self) -> NodeStatus {
        let mut status = self.node.get_status();
        status.rejected_message_count += self.state.malformed_message_count;
        if !status.is_registered {
            status.wait_reasons.extend(self.state.incompatibility.clone());
        }
        status.wait_reasons.extend(self.state.import_wait_reason.clone());
        let stage_zero = self.state.stage_zero.as_ref();
        let dataset = stage_zero.map(|stage_zero| stage_zero.datasets.get_status()).unwrap_or_default();
        status.warnings.extend(stage_zero.iter().flat_map(|stage_zero| stage_zero.datasets.list_warnings()));
        status.warnings.extend(self.inference.list_warnings());
        if let Some(reason) = dataset.wait_reason.or_else(|| self.memory_budget.wait_reason.clone()) {
            status.activity = format!("waiting: {reason}");
            status.wait_reasons.push(reason);
        } else if let Some(progress) = dataset.progress {
            status.activity = "downloading the dataset".into();
            status.download = Some(progress);
        }
        // A problem of the network may explain every other reason for a wait.
        let notices = if status.wait_reasons.is_empty() { &mut status.warnings } else { &mut status.wait_reasons };
        notices.splice(..0, self.transport.network.list_problems().iter().map(ToString::to_string));
        let device = self.compute.backend.get_device_status();
        status.warnings.extend(device.fallback.into_iter().chain(self.memory_budget.warning.clone()));
        let traffic = self.transport.network.get_traffic();
        let metrics = NodeMetrics {
            pid: shapeshift_platform::process::get_process_id(),
            uplink_bytes: traffic.wire_sent_bytes,
            downlink_bytes: traffic.wire_received_bytes,
            control_uplink_bytes: traffic.sent_bytes[Priority::Control as usize],
            connection_count: traffic.connection_count,
            peak_memory_bytes: get_peak_memory_bytes().unwrap_or_default(),
            memory_budget_bytes: get_memory_budget_bytes(),
            gpu: device.gpu_name,
            is_standby: false,
            controls: self.controls.get_state(),
            work: self.node.get_ledger().and_then(|ledger| WorkSummary::from_ledger(ledger, self.identity)),
        };
        NodeStatus { identity: self.identity, addresses: self.addresses.clone(), status, metrics }
    }
}
