//! What every part of a node shares while it handles one input: time, randomness, the ledger and the outputs.
//!
//! There are two ways to send. [`Context::send`] passes every message with an audience through the gate, and
//! [`Environment::send_public_message`] accepts only a [`PublicMessage`]. The queue behind both is private to this
//! module.

mod announced_evictions;
mod commit_pace;
mod copy_checks;
mod gate;
mod outbox;
mod pass_delays;
mod presence;
mod record_writes;
mod send_credit;
mod storage_monitor;
#[cfg(test)]
mod tests;
mod unavailability_log;
mod vote_monitor;
mod withholding_log;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shapeshift_model::compute::{Job, JobError};

use self::announced_evictions::AnnouncedEvictions;
pub(crate) use self::announced_evictions::{MIN_SHRINK_TIMEOUT, get_refutation_period, get_shrink_timeout};
pub(crate) use self::commit_pace::CommitPace;
use self::copy_checks::CopyChecks;
use self::gate::Gate;
use self::outbox::Outbox;
use self::pass_delays::PassDelays;
pub(crate) use self::presence::SurveyStart;
use self::record_writes::RecordWrite;
use self::unavailability_log::UnavailabilityLog;
pub(crate) use self::unavailability_log::list_present_members;
use self::vote_monitor::VoteMonitor;
pub(crate) use self::vote_monitor::{NOTICE_INTERVAL, get_protection_duration};
pub(crate) use self::withholding_log::WITHHOLDING_RETENTION;
use crate::event::Event;
use crate::held_copies::HeldDatasets;
use crate::identity::{PublicKey, Signer};
use crate::io::{
    JobLane, JobOutput, JobPriority, LinkState, NodeOptions, Output, ScheduledJob, SendCredit, StorageRequest, Task,
};
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger, MemberId};
use crate::memory_limits::MemoryLimits;
use crate::message::{Message, PublicMessage, Resource};
use crate::protocol_version::{UnsupportedProtocolVersion, check_protocol_version};

/// Assumed for a peer whose round trip is not measured yet.
const DEFAULT_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

/// The state of the ledger on this node's disk.
#[derive(Default)]
pub(crate) struct LedgerLogState {
    /// A power loss leaves the ledger at this index or a later one.
    pub durable_index: u64,
    /// A role waits until `durable_index` has reached this.
    pub required_index: u64,
    /// The saved position of the last ledger that this process has written, with or without a sync.
    pub written_position: Option<crate::version::Position>,
    /// The size of the last ledger that this process has written whole.
    pub snapshot_bytes: u64,
    /// The error of the last write, if it failed.
    pub failure: Option<String>,
}

/// The part of the context that exists before the node is admitted.
pub(crate) struct Environment {
    pub now: Instant,
    start: (Instant, Duration),
    pub signer: Signer,
    /// Signs and verifies votes.
    pub consensus_signer: Arc<dyn shapeshift_bft::Signer + Send + Sync>,
    /// See `Node::divert_proposals`.
    pub diverts_proposals: bool,
    /// See `Node::set_vote_aggregation`.
    pub always_aggregates_votes: bool,
    /// The validators' median clock at the last block, and when this node saw it. `None` outside the committee, and before a generation's first block.
    pub block_time: Option<(Duration, Instant)>,
    pub public_key: PublicKey,
    pub addresses: Vec<String>,
    pub rng: ChaCha20Rng,
    pub links: BTreeMap<PublicKey, LinkState>,
    /// When tensors were last seen queued for each peer that is in `links`.
    last_busy_times: BTreeMap<PublicKey, Instant>,
    pub uplink_bytes_per_second: Option<u64>,
    /// Extends timeouts and retry intervals while this machine or its stage is overloaded.
    pub timeout_margin: Duration,
    /// The margin that this machine's own load calls for.
    pub machine_margin: Duration,
    pub stall_monitor: crate::stall_monitor::StallMonitor,
    pub resource_monitor: crate::resource_monitor::ResourceMonitor,
    pub memory_limits: MemoryLimits,
    /// See `Node::set_free_disk_bytes`.
    pub free_disk_bytes: u64,
    pub held_datasets: HeldDatasets,
    pub copy_checks: CopyChecks,
    pub memory_report: Option<crate::ledger::MemoryReport>,
    /// Each weight tape of this node has a clone.
    pub weight_tape_marker: Arc<()>,
    pub rejected_message_count: u64,
    pub outbox: Outbox,
    /// Commands on their way to the coordinator.
    pub proposals: Vec<Submission>,
    pub gate: Gate,
    pub vote_monitor: VoteMonitor,
    pub announced_evictions: AnnouncedEvictions,
    /// The anchor of the proposers' order under which this validator has found a mandatory command omitted.
    pub omitting_anchor: Option<shapeshift_bft::NodeId>,
    presence_survey: presence::PresenceSurvey,
    pub storage_monitor: storage_monitor::StorageMonitor,
    pub unavailability_log: UnavailabilityLog,
    pub withholding_log: withholding_log::WithholdingLog,
    pub commit_pace: CommitPace,
    /// Whether this node knows that its disk may lack votes that it has signed (`validator/lost_votes.rs`).
    pub has_lost_votes: bool,
    pub ledger_log: LedgerLogState,
    /// The last generation that this node has promised a recovery to stop.
    pub promised_generation: Option<u64>,
    /// The unfinished jobs for which a step may wait, oldest first.
    pub job_submission_times: BTreeMap<u64, Instant>,
    pub pass_delays: PassDelays,
    next_request_id: u64,
    pub finished_request_id: u64,
    /// By log name.
    record_writes: BTreeMap<String, RecordWrite>,
}

impl Environment {
    pub fn new(options: &NodeOptions, now: Instant) -> Self {
        Self {
            now,
            start: (now, options.unix_time),
            signer: Signer::clone(&options.secret_key),
            consensus_signer: Arc::new(Signer::clone(&options.secret_key)),
            diverts_proposals: false,
            always_aggregates_votes: false,
            block_time: None,
            public_key: options.secret_key.get_public_key(),
            addresses: options.addresses.clone(),
            rng: ChaCha20Rng::from_seed(options.entropy),
            links: BTreeMap::new(),
            last_busy_times: BTreeMap::new(),
            uplink_bytes_per_second: None,
            timeout_margin: Duration::ZERO,
            machine_margin: Duration::ZERO,
            stall_monitor: Default::default(),
            resource_monitor: Default::default(),
            memory_limits: MemoryLimits::UNLIMITED,
            free_disk_bytes: u64::MAX,
            held_datasets: HeldDatasets::default(),
            copy_checks: CopyChecks::default(),
            memory_report: None,
            weight_tape_marker: Arc::default(),
            rejected_message_count: 0,
            outbox: Outbox::new(options.secret_key.get_public_key()),
            proposals: Vec::new(),
            gate: Gate::default(),
            vote_monitor: VoteMonitor::default(),
            announced_evictions: AnnouncedEvictions::default(),
            omitting_anchor: None,
            presence_survey: Default::default(),
            storage_monitor: Default::default(),
            unavailability_log: Default::default(),
            withholding_log: Default::default(),
            commit_pace: CommitPace::default(),
            has_lost_votes: false,
            ledger_log: LedgerLogState::default(),
            promised_generation: None,
            job_submission_times: BTreeMap::new(),
            pass_delays: PassDelays::default(),
            next_request_id: 0,
            finished_request_id: 0,
            record_writes: BTreeMap::new(),
        }
    }

    /// Checks that no trusted peer has refused this node as too old. Any other peer may be Byzantine.
    pub fn check_peer_versions(
        &self,
        is_trusted: impl Fn(&PublicKey) -> bool,
    ) -> Result<(), UnsupportedProtocolVersion> {
        self.links.iter().try_for_each(|(peer, link)| {
            let Some(version) = link.required_protocol_version else { return Ok(()) };
            match check_protocol_version(version) {
                Err(error) if is_trusted(peer) => Err(error),
                _ => Ok(()),
            }
        })
    }

    /// Advances the clock. The unfinished jobs and storage requests have kept their resources busy meanwhile.
    pub fn advance_time(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        self.storage_monitor.advance_time(elapsed);
        if !self.job_submission_times.is_empty() {
            self.resource_monitor.add_busy_duration(Resource::Compute, elapsed);
        }
        if self.get_storage_backlog() > 0 {
            self.resource_monitor.add_busy_duration(Resource::Disk, elapsed);
        }
    }

    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.start = (self.now, unix_time);
    }

    pub fn get_unix_time(&self) -> Duration {
        self.start.1 + (self.now - self.start.0)
    }

    /// Returns the time against which proposals and invitations expire. One wrong clock does not move a validator's.
    pub fn get_ledger_time(&self) -> Duration {
        self.block_time.map_or_else(|| self.get_unix_time(), |(unix_time, time)| unix_time + (self.now - time))
    }

    pub fn return_credit(&mut self, credit: SendCredit) {
        self.last_busy_times.insert(credit.peer, self.now);
        self.outbox.return_credit(credit);
    }

    pub fn set_links(&mut self, links: BTreeMap<PublicKey, LinkState>) {
        self.last_busy_times.retain(|peer, _| links.contains_key(peer));
        let busy_peers = links.iter().filter(|(_, link)| link.queued_tensor_bytes > 0);
        self.last_busy_times.extend(busy_peers.map(|(peer, _)| (*peer, self.now)));
        self.links = links;
    }

    /// Sends to any peer, which need not be a member.
    pub fn send_public_message(&mut self, peer: PublicKey, message: impl Into<PublicMessage>) {
        self.outbox.enqueue_message(peer, Message::from(message.into()));
    }

    /// Returns the `request_id` with which the driver reports the result.
    pub fn store(&mut self, request: StorageRequest) -> u64 {
        let (StorageRequest::WriteFile { name, .. }
        | StorageRequest::ReplaceLog { name, .. }
        | StorageRequest::AppendLog { name, .. }
        | StorageRequest::Delete { name }) = &request;
        self.end_record_writes(name, matches!(request, StorageRequest::AppendLog { .. }));
        self.next_request_id += 1;
        self.storage_monitor.record_request(self.next_request_id, &request);
        self.outbox.outputs.push_back(Output::Store { request_id: self.next_request_id, request });
        self.next_request_id
    }

    /// `Input::FileRead` brings the contents.
    pub fn read_file(&mut self, name: String) {
        self.outbox.outputs.push_back(Output::ReadFile(name));
    }

    /// `Input::ContentsRead` brings the contents.
    pub fn read_contents(&mut self) {
        self.outbox.outputs.push_back(Output::ReadContents);
    }

    /// The number of storage requests that the driver has not answered.
    pub fn get_storage_backlog(&self) -> u64 {
        self.next_request_id - self.finished_request_id
    }

    pub fn emit_event(&mut self, event: Event) {
        self.outbox.outputs.push_back(Output::Event(event));
    }

    /// Counts a message that was refused.
    pub fn reject_message(&mut self, peer: PublicKey, reason: impl Display) {
        self.rejected_message_count += 1;
        self.emit_event(Event::Rejected { peer, reason: reason.to_string() });
    }
}

/// The view of an admitted node.
pub(crate) struct Context<'a> {
    pub environment: &'a mut Environment,
    pub ledger: &'a Ledger,
    pub now: Instant,
    pub member_id: MemberId,
    pub stage_index: usize,
    pub incarnation: u64,
}

impl Context<'_> {
    /// Whether the ledger names this process. Until then the local ledger may be arbitrarily old.
    pub fn is_registered(&self) -> bool {
        self.ledger.members.get(&self.member_id).is_some_and(|member| member.incarnation == self.incarnation)
    }

    /// Whether the memory limits allow the version that `step` gives, before more steps are saved.
    pub fn has_memory_for_update(&self, step: u64) -> bool {
        step.saturating_sub(self.ledger.get_saved_step()) <= self.environment.memory_limits.unsaved_update_count as u64
    }

    pub fn has_memory_for_passes(&self) -> bool {
        self.ledger.get_config().get_microbatch_tokens() <= self.environment.memory_limits.microbatch_token_count
    }

    /// Sends to a member, which may be this node. Nothing is sent to an identity that was removed, and state,
    /// tensors and seeds pass through the admission gate.
    pub fn send(&mut self, recipient: MemberId, message: Message) {
        let member = self.ledger.members.get(&recipient).filter(|_| !self.ledger.admission.is_removed(recipient));
        match (member, message.get_audience(self.ledger)) {
            (Some(_), Some(audience)) if recipient != self.member_id => {
                self.send_restricted(recipient, audience, message)
            }
            (Some(member), _) => self.environment.outbox.enqueue_message(member.public_key, message),
            (None, _) => {}
        }
    }

    /// Passes a command to the coordinator. It may be lost, so the caller retries until the ledger shows its effect.
    pub fn propose(&mut self, command: Command) {
        let submission = self.ledger.sign_command(command, self.member_id, &self.environment.signer);
        self.environment.proposals.push(submission);
    }

    /// Passes `job` to the backend. `build_output` addresses the result, on the compute thread.
    pub fn submit_job<J: Job>(
        &mut self,
        lane: JobLane,
        priority: JobPriority,
        job: J,
        build_output: impl FnOnce(Result<J::Output, JobError>) -> JobOutput + Send + 'static,
    ) {
        self.submit_owned_job(None, lane, priority, job, build_output);
    }

    /// Like [`Self::submit_job`]. If `owner` is dropped while the job is queued, the job does not run and has no result.
    pub fn submit_owned_job<J: Job>(
        &mut self,
        owner: Option<&Arc<()>>,
        lane: JobLane,
        priority: JobPriority,
        job: J,
        build_output: impl FnOnce(Result<J::Output, JobError>) -> JobOutput + Send + 'static,
    ) {
        let (genesis, stage_index) = (self.ledger.genesis.clone(), self.stage_index);
        let task: Task =
            Box::new(move |backend| build_output(job.run(backend, genesis.config.get_stage_config(stage_index))));
        let owner = owner.map(Arc::downgrade);
        self.schedule_job(ScheduledJob { lane, priority, is_independent: J::IS_INDEPENDENT, id: None, owner, task });
    }

    /// Runs a function of encoded bytes, such as hashing or compression, on a compute thread.
    pub fn submit_task(
        &mut self,
        lane: JobLane,
        priority: JobPriority,
        task: impl FnOnce() -> JobOutput + Send + 'static,
    ) {
        self.submit_owned_task(None, lane, priority, task);
    }

    /// Like [`Self::submit_task`], with the `owner` of [`Self::submit_owned_job`].
    pub fn submit_owned_task(
        &mut self,
        owner: Option<&Arc<()>>,
        lane: JobLane,
        priority: JobPriority,
        task: impl FnOnce() -> JobOutput + Send + 'static,
    ) {
        let (task, owner): (Task, _) = (Box::new(|_| task()), owner.map(Arc::downgrade));
        self.schedule_job(ScheduledJob { lane, priority, is_independent: false, id: None, owner, task });
    }

    /// Drops `buffers` outside the event loop.
    pub fn free_buffers(&mut self, buffers: impl Send + 'static) {
        self.environment.outbox.outputs.push_back(Output::Free(Box::new(buffers)));
    }

    fn schedule_job(&mut self, mut job: ScheduledJob) {
        let environment = &mut *self.environment;
        let is_timed = matches!(job.lane, JobLane::Pipeline | JobLane::Inference | JobLane::State | JobLane::Reduction)
            && job.priority != JobPriority::Idle;
        job.id = is_timed.then(|| environment.job_submission_times.last_key_value().map_or(0, |(id, _)| id + 1));
        environment.job_submission_times.extend(job.id.map(|id| (id, self.now)));
        environment.outbox.outputs.push_back(Output::RunJob(job));
    }

    pub fn emit_event(&mut self, event: Event) {
        self.environment.emit_event(event);
    }

    pub fn reject_message(&mut self, sender: MemberId, reason: impl Display) {
        if let Some(member) = self.ledger.members.get(&sender) {
            self.environment.reject_message(member.public_key, reason);
        }
    }

    /// Refuses a non-finite, outsized or malformed tensor, and asks the ledger to have its work redone elsewhere.
    pub fn report_invalid_tensor(&mut self, sender: MemberId, step: u64, reason: impl Display) {
        self.reject_message(sender, reason);
        let step = Some(step);
        let (reporter, ledger_index) = (self.member_id, self.ledger.index);
        self.propose(AdmissionCommand::ReportInvalidTensor { reporter, sender, ledger_index, step }.into());
    }

    pub fn get_link(&self, member_id: MemberId) -> Option<&LinkState> {
        self.environment.links.get(&self.ledger.members.get(&member_id)?.public_key)
    }

    pub fn get_round_trip_time(&self, member_id: MemberId) -> Duration {
        self.get_link(member_id).map_or(DEFAULT_ROUND_TRIP_TIME, |link| link.round_trip_time)
    }

    /// Whether to produce another activation for `recipient` while `pending_count` are being produced.
    /// One activation may exceed the credit, so that computation overlaps the transfer of even the largest.
    pub fn has_activation_credit(&self, recipient: MemberId, pending_count: usize) -> bool {
        let byte_count = self.ledger.get_config().get_activation_bytes();
        let (windows, member) = (&self.environment.outbox.send_windows, self.ledger.members.get(&recipient));
        let backlog_bytes = member.map_or(0, |member| windows.get_backlog_bytes(&member.public_key));
        backlog_bytes + pending_count * byte_count < windows.window_bytes + byte_count
    }

    /// Whether a tensor that was sent at `send_time` can no longer be in transit, so that a retry is no duplicate.
    pub fn is_delivery_overdue(&self, recipient: MemberId, send_time: Instant) -> bool {
        let member = self.ledger.members.get(&recipient);
        if member.is_some_and(|member| self.environment.outbox.send_windows.has_waiting_messages(&member.public_key)) {
            return false;
        }
        let busy_time = member.and_then(|member| self.environment.last_busy_times.get(&member.public_key));
        let idle_duration = self.now - busy_time.map_or(send_time, |busy_time| send_time.max(*busy_time));
        idle_duration
            >= Duration::from_millis(700)
                + self.environment.timeout_margin
                + 4 * self.get_round_trip_time(recipient)
                + self.environment.timeout_margin
    }
}
