//! A gateway scores the saved version when no later training loss checks it in time (`journal/checked-versions.md`).
//!
//! It uses training sequences, because the loss of held-out ones is not comparable with the ledger's smoothed loss.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IndexedRandom;
use shapeshift_data::{Dataset, Sequences};
use shapeshift_model::IGNORED_TARGET;
use shapeshift_model::compute::{Backend, Job, JobError, StageConfig};

use crate::context::Context;
use crate::inference::{ScoringRequest, ServingRequest, ServingResponse};
use crate::io::{JobLane, JobPriority, RoleOutput};
use crate::ledger::Command;
use crate::ledger::checkpoints::CheckpointCommand;
use crate::version::Position;

/// Between the numbers of the node's own requests and those of remote probes.
pub(super) const CHECK_REQUEST_ID: u64 = 1 << 63;
/// The delay between the first checks of two gateways, and the longest time for which new answers await a check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SCORED_SEQUENCE_COUNT: usize = 32;
/// Sequences without a target are read but not scored.
const MAX_READ_SEQUENCE_COUNT: usize = 256;

pub(super) type SampleResult = Result<ScoringRequest, JobError>;

impl RoleOutput for SampleResult {}

#[derive(Default)]
pub(super) struct VersionChecker {
    pub datasets: Vec<Arc<Dataset>>,
    /// Since when a check has been needed.
    due_time: Option<Instant>,
    /// When a check was last in progress.
    activity_time: Option<Instant>,
    /// The served version, if requests have failed with it.
    lost_position: Option<Position>,
    is_reading: bool,
}

impl VersionChecker {
    /// Returns whether a check is needed. `failed_position` is a version with which an answer has failed repeatedly.
    pub fn update_due_time(&mut self, context: &Context, failed_position: Option<Position>) -> bool {
        let (ledger, served_position) = (context.ledger, context.ledger.get_served_position());
        let is_due = context.is_registered()
            && ledger.accepts_version_check()
            && (!ledger.is_training()
                || ledger.checkpoints.awaits_baseline()
                || served_position.is_none()
                || served_position == failed_position);
        self.lost_position = failed_position.filter(|_| is_due && served_position == failed_position);
        self.due_time = is_due.then(|| self.due_time.unwrap_or(context.now));
        is_due
    }

    /// Whether new answers wait, so that those after the end of training come from its last version.
    pub fn defers_answers(&self, now: Instant) -> bool {
        self.due_time.is_some_and(|time| now - time < CHECK_TIMEOUT)
    }

    /// Starts to read a sample if a check is needed, and the gateways with lower IDs have had their time.
    pub fn start_check(&mut self, context: &mut Context, is_scoring: bool) {
        let Context { ledger, member_id, now, .. } = *context;
        let Some(due_time) = self.due_time.filter(|_| ledger.is_quorum_member(member_id)) else {
            self.activity_time = None;
            return;
        };
        let is_checkpoint = ledger.checkpoints.get_served_checkpoint().is_some();
        let lost_position = self.lost_position.filter(|position| {
            ledger.checkpoints.awaits_baseline() && !(is_checkpoint && ledger.is_checkpoint_held(*position))
        });
        if (is_scoring && lost_position.is_none()) || self.is_reading {
            self.activity_time = Some(now);
        }
        let predecessors =
            ledger.get_available_replicas(0).filter(|id| *id < member_id && ledger.is_quorum_member(*id));
        // During training, the other gateways may not know of a failure.
        let rank = if ledger.is_training() { 0 } else { predecessors.count() as u32 };
        if now - due_time < CHECK_TIMEOUT * rank || self.activity_time.is_some_and(|time| now - time < RETRY_INTERVAL) {
            return;
        }
        self.activity_time = Some(now);
        if let Some(position) = lost_position {
            context.propose(Command::Checkpoint(CheckpointCommand::ReportCheck { position, loss: f32::MAX }));
        } else if let Some(job) = self.create_sample_job(context) {
            self.is_reading = true;
            context.submit_job(JobLane::Data, JobPriority::CriticalPath, job, |result: SampleResult| Box::new(result));
        }
    }

    /// Returns `None` if this node lacks a dataset of the sample.
    fn create_sample_job(&self, context: &mut Context) -> Option<SampleJob> {
        let (fractions, rng) =
            (Vec::from_iter(context.ledger.get_mixture().list_fractions()), &mut context.environment.rng);
        let draw_dataset = |_| {
            let (digest, _) = fractions.choose_weighted(rng, |(_, fraction)| *fraction).ok()?;
            self.datasets
                .iter()
                .find(|dataset| dataset.get_digest().unwrap_or(context.ledger.genesis.dataset_digest) == digest.0)
                .cloned()
        };
        let sources = (0..MAX_READ_SEQUENCE_COUNT).map(draw_dataset).collect::<Option<_>>()?;
        Some(SampleJob {
            sources,
            seed: rng.random(),
            target_count: context.ledger.get_config().serving.get_check_token_count(),
        })
    }

    /// Returns the request that scores the sample.
    pub fn finish_read(&mut self, result: SampleResult) -> Option<ServingRequest> {
        self.is_reading = false;
        self.due_time.and(result.ok()).map(ServingRequest::Score)
    }
}

/// Proposes the result of a check. It precedes the lease update that releases the check's pin.
pub(super) fn report_check(context: &mut Context, response: ServingResponse) {
    if let ServingResponse::Scores(scores) = response {
        let position = Position { step: scores.step, epoch: scores.epoch };
        let loss = (scores.compute_loss() as f32).min(f32::MAX);
        context.propose(Command::Checkpoint(CheckpointCommand::ReportCheck { position, loss }));
    }
}

/// Reads random training sequences until they have `target_count` targets.
struct SampleJob {
    /// The dataset of each sequence.
    sources: Vec<Arc<Dataset>>,
    seed: [u8; 32],
    target_count: usize,
}

impl Job for SampleJob {
    type Output = ScoringRequest;

    fn run(self, _backend: &dyn Backend, config: StageConfig) -> SampleResult {
        let (sequence_length, mut sample, mut target_count) = (config.model.sequence_length, Sequences::default(), 0);
        for (dataset, index) in self.sources.iter().zip(0..) {
            if target_count >= self.target_count || sample.inputs.len() >= MAX_SCORED_SEQUENCE_COUNT * sequence_length {
                break;
            }
            let sequence = dataset.read_training_sequences(&self.seed, index..index + 1, sequence_length);
            let sequence = sequence.map_err(|error| JobError::Corpus(error.to_string()))?;
            if sequence.has_targets() {
                target_count += sequence.targets.iter().filter(|target| **target != IGNORED_TARGET).count();
                sample.inputs.extend(sequence.inputs);
                sample.targets.extend(sequence.targets);
            }
        }
        Ok(ScoringRequest {
            inputs: sample.inputs,
            targets: sample.targets,
            sequence_length,
            validation_parts: Vec::new(),
        })
    }
}
