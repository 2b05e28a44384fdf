//! One node's copy of a stage: a replicated state machine whose operations are updates and folds.
//!
//! The parts are level-triggered. After any change, `Replica::reconcile_with_ledger` compares what the node holds with
//! what the ledger schedules and starts whatever is missing, so that recovery has no code path of its own.

mod ancestors;
mod archive;
mod basis_files;
mod chain;
mod checkpoints;
mod dataset_reports;
mod deletion;
mod disk_format;
mod memory_reports;
mod persistence;
mod retention;
mod seeds;
mod state_transfer;
mod training;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_data::Dataset;
use shapeshift_model::EncodedBases;
use shapeshift_model::compute::{JobError, StateId};

use self::archive::{Archive, ArchiveJobResult, ArchiveKey};
use self::chain::{Chain, Derived};
use self::dataset_reports::DatasetReporter;
pub use self::disk_format::{RestoreError, restore_saved_version, restore_stored_version};
pub(crate) use self::disk_format::{check_update_records, has_stored_version};
use self::persistence::{EncodedVersion, Persistence};
use self::seeds::SeedExchange;
pub(crate) use self::state_transfer::catch_up::check_download_records;
use self::state_transfer::catch_up::{CatchUp, VerifiedChunk};
use self::state_transfer::checkpoint_transfer::{CheckpointJobResult, CheckpointTransfer};
use self::state_transfer::transfer::{SourceJobResult, TransferSource};
use self::state_transfer::unadopted_update::UnadoptedUpdate;
use self::training::partners::ReductionPartners;
use self::training::step::StepJobResult;
use self::training::token_reader::ReadOutput;
use self::training::trainer::Trainer;
use self::training::verification::VerificationJobResult;
use crate::context::Context;
use crate::io::{InitialWeights, RoleOutput, StoredContents, TransferSpool};
use crate::ledger::{Ledger, MemberId};
use crate::message::{
    ChecksumTrace, Health, MemberReport, Message, MissingInput, Performance, SeedMessage, StepKey, StepMessage,
    TransferMessage, VerificationMessage,
};
use crate::planning::LinkSurvey;
use crate::status::Status;
use crate::version::{Digest, Position, Version};

pub(crate) enum ReplicaJobResult {
    Step(StepJobResult),
    Tokens(ReadOutput),
    Verification(VerificationJobResult),
    Derived(Box<Derived>),
    Encoded(EncodedVersion),
    Archive(ArchiveJobResult),
    Checkpoint(Box<CheckpointJobResult>),
    Source(Box<SourceJobResult>),
    Chunk(VerifiedChunk),
    WarmedUp(Result<(), JobError>),
}

impl RoleOutput for ReplicaJobResult {}

pub(crate) struct Replica {
    chain: Chain,
    persistence: Persistence,
    archive: Archive,
    checkpoint_transfer: CheckpointTransfer,
    last_checkpoint_report: checkpoints::LastReport,
    checkpoint_shortage_times: checkpoints::ShortageTimes,
    scrub_time: Option<Instant>,
    /// The version that a recovery has last asked this replica to keep.
    recovery_key: Option<(ArchiveKey, Instant)>,
    dataset_reporter: DatasetReporter,
    memory_reporter: memory_reports::MemoryReporter,
    trainer: Trainer,
    seeds: SeedExchange,
    source: TransferSource,
    catch_up: CatchUp,
    unadopted_update: UnadoptedUpdate,
    link_survey: LinkSurvey,
    partners: ReductionPartners,
    is_current: bool,
    /// Present if nothing else keeps this replica from being current.
    missing_input: Option<MissingInput>,
    is_warmed_up: bool,
    /// The report has changed in a way that a commit may be waiting for.
    has_urgent_change: bool,
}

impl Replica {
    pub fn new(contents: StoredContents) -> Self {
        Self {
            chain: Chain::default(),
            persistence: Persistence::new(&contents),
            archive: Archive::new(&contents),
            recovery_key: None,
            checkpoint_transfer: CheckpointTransfer::default(),
            last_checkpoint_report: None,
            checkpoint_shortage_times: Default::default(),
            scrub_time: None,
            dataset_reporter: DatasetReporter::default(),
            memory_reporter: Default::default(),
            trainer: Trainer::default(),
            seeds: SeedExchange::default(),
            source: TransferSource::default(),
            catch_up: CatchUp::new(&contents),
            unadopted_update: UnadoptedUpdate::default(),
            link_survey: LinkSurvey::default(),
            partners: ReductionPartners::default(),
            is_current: false,
            missing_input: None,
            is_warmed_up: false,
            has_urgent_change: false,
        }
    }

    pub fn set_datasets(&mut self, context: &mut Context, datasets: Vec<Arc<Dataset>>) {
        let get_digest =
            |dataset: &Dataset| Digest(dataset.get_digest().unwrap_or(context.ledger.genesis.dataset_digest));
        self.dataset_reporter.open_digests = datasets.iter().map(|dataset| get_digest(dataset)).collect();
        let in_memory = datasets.iter().filter(|dataset| dataset.get_manifest().is_none());
        self.dataset_reporter.in_memory_digests = in_memory.map(|dataset| get_digest(dataset)).collect();
        self.trainer.set_datasets(datasets.into_iter().map(|dataset| (get_digest(&dataset), dataset)).collect());
        self.reconcile_with_ledger(context);
    }

    pub fn set_partial_datasets(&mut self, digests: Vec<Digest>) {
        self.dataset_reporter.partial_digests = digests;
    }

    pub fn set_initial_weights(&mut self, weights: InitialWeights) {
        self.seeds.initial_weights = Some(weights);
    }

    pub fn set_spool(&mut self, spool: TransferSpool) {
        self.source.store.spool = Some(spool);
    }

    pub fn find_state(&self, version: Version) -> Option<StateId> {
        self.chain.find(version).map(|held| held.state.clone()).or_else(|| self.archive.find_state(version.digest))
    }

    /// Like [`Self::find_state`], for inference only. Also returns the version's boundary bases.
    pub fn find_weights(&self, version: Version) -> Option<(StateId, Option<EncodedBases>)> {
        let held = self.chain.find(version).map(|held| (held.weights.clone(), held.bases.clone()));
        held.or_else(|| self.archive.find_loaded(version.digest).map(|it| (it.state.clone(), it.bases.clone())))
    }

    pub fn get_held_position(&self) -> Option<Position> {
        self.chain.get_tip_version().map(|version| version.position)
    }

    pub fn take_urgent_change(&mut self) -> bool {
        std::mem::take(&mut self.has_urgent_change)
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn follows_saved_version(&self) -> bool {
        self.is_current || self.missing_input.is_some()
    }

    pub fn handle_tick(&mut self, context: &mut Context, is_lead: bool) {
        self.seeds.exchange_seeds(context, is_lead);
        self.reconcile_with_ledger(context);
        self.update_archive(context);
        self.maintain_checkpoints(context);
        self.dataset_reporter.send_due_report(context);
        self.memory_reporter.send_due_report(context);
        self.trainer.handle_tick(context);
        self.partners.handle_tick(context);
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context, is_lead: bool) {
        let Context { ledger, stage_index, .. } = *context;
        let is_obsolete =
            |message: &Message| matches!(message, Message::Step(step) if step.is_obsolete(ledger, stage_index));
        context.environment.outbox.discard_waiting_messages(is_obsolete);
        self.seeds.observe_ledger(context);
        self.seeds.exchange_seeds(context, is_lead);
        self.reconcile_with_ledger(context);
        self.trainer.retry_deferred_messages(context, &mut self.chain);
    }

    pub fn handle_send_credit(&mut self, context: &mut Context) {
        self.trainer.resume_forward_passes(context);
    }

    pub fn handle_step_message(&mut self, context: &mut Context, sender: MemberId, message: StepMessage) {
        if context.is_registered() {
            self.trainer.handle_message(context, &mut self.chain, sender, message);
        }
    }

    pub fn create_checksum_trace(&self, context: &Context, key: StepKey) -> Option<ChecksumTrace> {
        self.trainer.create_checksum_trace(context, key)
    }

    pub fn handle_verification_message(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        message: VerificationMessage,
    ) {
        if context.is_registered() {
            self.trainer.handle_verification_message(context, sender, message);
        }
    }

    pub fn handle_seed_message(&mut self, context: &mut Context, sender: MemberId, message: SeedMessage) {
        self.has_urgent_change |= self.seeds.handle_message(context, sender, message);
        self.reconcile_with_ledger(context);
    }

    pub fn handle_transfer_message(&mut self, context: &mut Context, sender: MemberId, message: TransferMessage) {
        if context.ledger.get_member_stage(sender) != Some(context.stage_index) {
            let stage_index = context.stage_index;
            return context.reject_message(sender, format_args!("the sender is not a member of stage {stage_index}"));
        }
        if !context.is_registered() || !context.ledger.admission.is_active(sender) {
            return;
        }
        match message {
            TransferMessage::SuccessorRequest { parent } => {
                self.source.offer_successors(context, &self.chain, sender, parent);
            }
            TransferMessage::RenewPin { position, is_subscription } => {
                self.source.renew_pin(context, sender, position, is_subscription);
            }
            TransferMessage::SnapshotRequest { version } => {
                self.source.offer_snapshot(context, &self.chain, sender, version);
            }
            TransferMessage::ChunkRequest { blob_id, chunk_index } => {
                self.source.send_chunk(context, &self.chain, sender, blob_id, chunk_index);
            }
            TransferMessage::Checkpoint(message) => {
                self.checkpoint_transfer.handle_message(context, &mut self.archive, sender, message)
            }
            answer => {
                self.catch_up.handle_answer(context, &self.chain, sender, answer);
                self.reconcile_with_ledger(context);
            }
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: ReplicaJobResult, duration: Duration) {
        match result {
            ReplicaJobResult::Step(result) => {
                return self.trainer.handle_job_result(context, &mut self.chain, result, duration);
            }
            ReplicaJobResult::Tokens(output) => {
                return self.trainer.handle_tokens(context, &self.chain, output, duration);
            }
            ReplicaJobResult::Verification(result) => return self.trainer.verifier.handle_job_result(context, result),
            ReplicaJobResult::Derived(derived) => {
                let is_valid = self.chain.finish_derivation(context, *derived);
                if self.persistence.is_restoring() {
                    self.persistence.finish_restoration(is_valid);
                } else if !is_valid {
                    self.catch_up.discard_operations(context);
                }
            }
            ReplicaJobResult::Encoded(encoded) => self.persistence.write_version(context, encoded),
            ReplicaJobResult::Archive(result) => self.archive.handle_job_result(context, result),
            ReplicaJobResult::Checkpoint(result) => {
                return self.checkpoint_transfer.handle_job_result(context, *result);
            }
            ReplicaJobResult::Source(result) => return self.source.handle_job_result(context, *result),
            ReplicaJobResult::Chunk(chunk) => self.catch_up.store_chunk(context, chunk),
            ReplicaJobResult::WarmedUp(result) => {
                return result.unwrap_or_else(|error| context.reject_message(context.member_id, error));
            }
        }
        self.reconcile_with_ledger(context);
    }

    pub fn handle_file_contents(&mut self, context: &mut Context, result: Result<Option<Bytes>, String>) {
        self.archive.handle_file_contents(context, result);
    }

    pub fn handle_directory_contents(&mut self, context: &mut Context, result: Result<StoredContents, String>) {
        self.persistence.finish_reload(context, result);
        self.reconcile_with_ledger(context);
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, result: Result<(), String>) {
        self.archive.handle_storage_result(context, request_id, &result);
        if self.persistence.handle_storage_result(context, &mut self.chain, request_id, result) {
            self.has_urgent_change = true;
            self.reconcile_with_ledger(context);
        }
    }

    fn reconcile_with_ledger(&mut self, context: &mut Context) {
        // A restarted node trusts no version until a ledger that names this process confirms it.
        if !context.is_registered() {
            return;
        }
        self.capture_checkpoints(context);
        for (record, operation) in self.chain.reconcile(context) {
            self.source.store.record_operation(context, record, operation);
        }
        self.source.release_expired(context);
        self.source.push_successors(context, &self.chain);
        let has_steps = context.ledger.get_saved_step() < context.ledger.get_last_scheduled_step();
        if let Some(held) =
            self.chain.iter().next().filter(|_| has_steps && !self.is_warmed_up && context.has_memory_for_passes())
        {
            self.is_warmed_up = true;
            training::warm_up::submit_warm_up(context, held.state.clone());
        }
        self.persistence.start_restoration(context, &mut self.chain);
        if !self.persistence.is_restoring() && !self.restore_from_archive(context) {
            self.seeds.advance_fold(context, &mut self.chain);
            self.trainer.update_open_steps(context, &mut self.chain);
            self.persistence.persist_versions(context, &mut self.chain);
            for (waiter, parent) in self.trainer.take_successor_waiters() {
                self.source.offer_successors(context, &self.chain, waiter, parent);
                self.unadopted_update.record_request(context, &self.chain, waiter, parent);
            }
            self.catch_up.fetch_missing_versions(context, &mut self.chain, &self.trainer);
        }
        self.chain.release_stale_inputs(context);
        let has_weights = !self.unadopted_update.blocks_step(context, &self.chain)
            && self.trainer.has_step_weights(context, &self.chain);
        let was_ready = self.follows_saved_version();
        let is_ready =
            has_weights && (self.chain.is_anchored(context) || (was_ready && !self.catch_up.is_lagging(context)));
        let missing_input = self.trainer.find_missing_input(context).filter(|_| is_ready);
        let state = (is_ready && missing_input.is_none(), missing_input);
        self.has_urgent_change |= (self.is_current, self.missing_input) != state;
        (self.is_current, self.missing_input) = state;
    }

    pub fn get_report(&mut self, context: &mut Context) -> MemberReport {
        let oldest_job_time = context.environment.job_submission_times.values().next().copied();
        let is_measured = !self.trainer.speed.is_expired(context.now);
        let is_working = context.ledger.is_training() && context.ledger.is_available(context.member_id);
        let saved_step = is_working.then(|| context.ledger.get_saved_step());
        MemberReport {
            resource_times: context.environment.resource_monitor.measure_times(context.now, saved_step),
            incarnation: context.incarnation,
            durable_version: self.chain.get_base_version().filter(|base| self.persistence.is_durable(*base)),
            acknowledgements: self.chain.iter().filter_map(|held| held.acknowledgement.clone()).collect(),
            gradient_norm: (self.chain.iter().next())
                .and_then(|base| Some((base.version.position.step, base.gradient_norm?))),
            pass_counts: self.trainer.count_passes(context),
            seeds: self.seeds.get_seed_names(),
            missing_seed_epoch: self.seeds.get_missing_seed_epoch(context),
            health: Health {
                is_current: self.is_current,
                has_storage_failed: self.persistence.get_failure().is_some()
                    || context
                        .environment
                        .storage_monitor
                        .find_stall_duration(context.environment.timeout_margin)
                        .is_some(),
                is_leaving: false,
                is_restoring: self.persistence.has_unread_segments(),
                missing_input: self.missing_input,
            },
            performance: Performance {
                has_recent_stalls: context.environment.stall_monitor.has_recent_stalls(context.now),
                vote_write_milliseconds: context
                    .environment
                    .storage_monitor
                    .get_vote_write_milliseconds()
                    .filter(|_| context.stage_index == 0),
                microbatch_seconds: self
                    .trainer
                    .speed
                    .get_microbatch_duration()
                    .filter(|_| is_measured)
                    .map(|time| time.as_secs_f32()),
                uplink_bytes_per_second: context.environment.uplink_bytes_per_second.map(|rate| rate as f32),
                pass_lag: self.trainer.pass_lag.filter(|_| is_measured),
                pass_delay_milliseconds: context.environment.pass_delays.compute_mean_milliseconds(context.now),
                max_microbatch_count: Some(context.environment.memory_limits.max_microbatch_count)
                    .filter(|count| *count < context.ledger.get_config().get_microbatch_count()),
                update_milliseconds: self.chain.update_timer.get_median_milliseconds(),
                is_advancing: self.trainer.is_advancing(context.now),
                awaited_result: self.trainer.find_awaited_result(context),
                withholding_members: self.trainer.verifier.list_withholding_members(),
                round_trips: self.link_survey.get_round_trips(context),
                stage_round_trip: self.link_survey.get_stage_round_trip(),
                job_delay_milliseconds: oldest_job_time.map_or(0, |time| (context.now - time).as_millis() as u32),
            },
            ..MemberReport::default()
        }
    }

    /// Fills in what this replica is doing. `status` already has the fields that follow from the ledger.
    pub fn describe_activity(&self, ledger: &Ledger, now: Instant, status: &mut Status) {
        status.held_position = self.get_held_position();
        self.trainer.verifier.describe_checks(status);
        status.download = self.catch_up.get_progress(now);
        if let Some(reason) = self.persistence.get_failure() {
            status.wait_reasons.push(format!("this node cannot write to its disk: {reason}"));
        }
        let archive_failure = self.archive.get_failure();
        status.warnings.extend(archive_failure.map(|reason| format!("this node cannot retain a version: {reason}")));
        status.wait_reasons.splice(..0, self.trainer.describe_data_wait());
        if self.catch_up.is_too_slow() {
            let reason = "this node downloads or computes more slowly than its stage advances, so it cannot catch up";
            status.wait_reasons.push(reason.to_owned());
        }
        let Status { saved_step, total_steps, epoch, .. } = *status;
        status.activity = if status.is_registered && status.download.is_some() {
            "downloading the stage".to_owned()
        } else if status.is_registered && self.persistence.is_restoring() {
            "reading the stage from disk".to_owned()
        } else if let Some(reason) = status.wait_reasons.first() {
            format!("waiting: {reason}")
        } else if !status.is_registered {
            "registering this process with the coordinator".to_owned()
        } else if ledger.saved.is_none() && !ledger.get_config().imported_digests.is_empty() {
            "distributing the imported model; a first voter must run with --import".to_owned()
        } else if ledger.saved.is_none() {
            "creating the initial weights".to_owned()
        } else if status.stage_index == Some(0) && self.trainer.get_datasets(ledger).is_none() && ledger.is_training() {
            "waiting for the training data".to_owned()
        } else if !self.is_current {
            format!("catching up to step {saved_step} of epoch {epoch}")
        } else if ledger.is_training() {
            format!("training step {} of {total_steps} in epoch {epoch}", saved_step + 1)
        } else {
            let reason = if ledger.checkpoints.rollback.is_some() {
                "waits for a rollback"
            } else if ledger.is_paused {
                "is paused"
            } else {
                "has ended"
            };
            format!("holding step {saved_step} of epoch {epoch}; training {reason}")
        };
    }
}
