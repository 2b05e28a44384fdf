//! A gateway scores the saved version when no later training loss checks it in time (`journal/checked-versions.md`).
//!
//! It uses training sequences, because the loss of held-out ones is not comparable with the ledger's smoothed loss.

use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_data::Dataset;
use shapeshift_model::compute::JobError;

use super::check_sample::{SampleJob, SampleSize, count_targets};
use crate::context::Context;
use crate::inference::{Failure, ScoringRequest, ServingRequest, ServingResponse};
use crate::io::{JobLane, JobPriority, RoleOutput};
use crate::ledger::amendments::Mixture;
use crate::ledger::checkpoints::CheckpointCommand;
use crate::ledger::serving::Purpose;
use crate::ledger::{Command, Ledger};
use crate::version::Position;

/// Between the numbers of the node's own requests and those of remote probes.
pub(super) const CHECK_REQUEST_ID: u64 = 1 << 63;
/// The delay between the first checks of two gateways, and the longest time for which new answers await a check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Checks would compete for the caches, so a gateway waits while a predecessor scores: for up to this long, plus the
/// duration of the sample at `MIN_TOKENS_PER_SECOND`.
const MIN_SCORING_DURATION: Duration = Duration::from_secs(60);
const MIN_TOKENS_PER_SECOND: usize = 1000;
/// A checkpoint can be hundreds of steps old, so it replaces a lost version only if no check has done that in this time.
const SUBSTITUTE_TIMEOUT: Duration = Duration::from_secs(10);
/// Requests with a lost version are refused again within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type SampleResult = Result<ScoringRequest, JobError>;

impl RoleOutput for SampleResult {}

#[derive(Default)]
pub(super) struct VersionChecker {
    pub datasets: Vec<Arc<Dataset>>,
    /// Since when a check has been needed.
    due_time: Option<Instant>,
    /// When a check was last in progress.
    activity_time: Option<Instant>,
    /// When a gateway with a lower ID was last seen scoring.
    predecessor_time: Option<Instant>,
    /// The served version, if requests have failed with it.
    lost_position: Option<Position>,
    /// When a stage last lacked a request's version, or a second operator with it.
    refusal_time: Option<Instant>,
    /// Since when the served version has been lost or absent, and when that was last reported.
    loss_times: Option<(Instant, Option<Instant>)>,
    is_reading: bool,
    sample_size: SampleSize,
    /// The mixture and the sequence length of the last sample.
    sample_settings: Option<(Mixture, usize)>,
    /// For each sequence of the last sample.
    target_counts: Vec<usize>,
    last_error: Option<String>,
}

/// A loss is comparable only with others under the same values of these.
fn get_sample_settings(ledger: &Ledger) -> (Mixture, usize) {
    (ledger.get_mixture(), ledger.get_config().model.sequence_length)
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
        self.lost_position = failed_position.filter(|_| is_due && ledger.get_checked_position() == failed_position);
        self.due_time = is_due.then(|| self.due_time.unwrap_or(context.now));
        if !is_due {
            (self.sample_size, self.last_error) = Default::default();
        }
        is_due
    }

    pub fn record_failure(&mut self, failure: Failure, now: Instant) {
        if matches!(failure, Failure::MissingVersion { .. } | Failure::SingleOperator { .. }) {
            self.refusal_time = Some(now);
        }
    }

    /// Has a checkpoint answer once the served version has been lost or absent for `SUBSTITUTE_TIMEOUT`.
    pub fn report_lost_version(&mut self, context: &mut Context, failed_position: Option<Position>) {
        let Context { ledger, member_id, now, .. } = *context;
        let position = ledger.get_served_position();
        let is_refused = self.refusal_time.is_some_and(|time| now - time < REFUSAL_TIMEOUT);
        let is_lost = (position.is_none() || (position == failed_position && is_refused))
            && context.is_registered()
            && ledger.is_quorum_member(member_id)
            && ledger.accepts_lost_version_report();
        self.loss_times = is_lost.then(|| self.loss_times.unwrap_or((now, None)));
        if let Some((loss_time, report_time)) = &mut self.loss_times
            && now - *loss_time >= SUBSTITUTE_TIMEOUT
            && report_time.is_none_or(|time| now - time >= RETRY_INTERVAL)
        {
            *report_time = Some(now);
            context.propose(Command::Checkpoint(CheckpointCommand::ReportLostVersion { position }));
        }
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
        let is_recent = self.activity_time.is_some_and(|time| now - time < RETRY_INTERVAL);
        if self.awaits_predecessors(context, due_time) || is_recent {
            return;
        }
        self.activity_time = Some(now);
        if let Some(position) = lost_position {
            context.propose(Command::Checkpoint(CheckpointCommand::ReportCheck { position, loss: f32::MAX }));
        } else if let Some(job) = SampleJob::new(context, &self.datasets, self.sample_size) {
            (self.is_reading, self.sample_settings) = (true, Some(get_sample_settings(ledger)));
            context.submit_job(JobLane::Data, JobPriority::CriticalPath, job, |result: SampleResult| Box::new(result));
        }
    }

    /// Whether the gateways with lower IDs still have their time for a check that has been needed since `due_time`.
    fn awaits_predecessors(&mut self, &Context { ledger, member_id, now, .. }: &Context, due_time: Instant) -> bool {
        // During training, the other gateways may not know of a failure.
        if ledger.is_training() && (self.lost_position.is_some() || !ledger.checkpoints.awaits_baseline()) {
            return false;
        }
        let config = ledger.get_config();
        let token_count = self.sample_size.get_sequence_count(config) * config.model.sequence_length;
        let max_duration = MIN_SCORING_DURATION + Duration::from_secs((token_count / MIN_TOKENS_PER_SECOND) as u64);
        let predecessors = Vec::from_iter(
            ledger.get_available_replicas(0).filter(|id| *id < member_id && ledger.is_quorum_member(*id)),
        );
        let mut pins = predecessors.iter().filter_map(|id| ledger.serving.leases.get(id)).flat_map(|lease| &lease.pins);
        if now - due_time < max_duration && pins.any(|pin| pin.0 == Purpose::Scoring) {
            self.predecessor_time = Some(now);
        }
        now - self.predecessor_time.map_or(due_time, |time| time.max(due_time))
            < CHECK_TIMEOUT * predecessors.len() as u32
    }

    /// Returns the request that scores the sample.
    pub fn finish_read(&mut self, result: SampleResult) -> Option<ServingRequest> {
        self.is_reading = false;
        let request = result.inspect_err(|error| self.last_error = Some(error.to_string())).ok()?;
        self.target_counts = count_targets(&request);
        self.due_time.map(|_| ServingRequest::Score(request))
    }

    /// Proposes the result of a check, unless a larger sample must repeat it. This precedes the lease update that
    /// releases the check's pin.
    pub fn finish_check(&mut self, context: &mut Context, response: ServingResponse) {
        match response {
            ServingResponse::Scores(scores) if self.sample_settings == Some(get_sample_settings(context.ledger)) => {
                self.last_error = None;
                let config = context.ledger.get_config();
                if !self.sample_size.grow_if_imprecise(&scores, &self.target_counts, config) {
                    let position = Position { step: scores.step, epoch: scores.epoch };
                    let loss = (scores.compute_loss() as f32).min(f32::MAX);
                    context.propose(Command::Checkpoint(CheckpointCommand::ReportCheck { position, loss }));
                }
            }
            ServingResponse::Failed(error) => self.last_error = Some(error.to_string()),
            _ => {}
        }
    }

    /// Returns the error of the last check, if one has been needed for longer than `threshold`.
    pub fn describe_failure(&self, now: Instant, threshold: Duration) -> Option<String> {
        let error = self.last_error.as_ref().filter(|_| self.due_time.is_some_and(|time| now - time > threshold))?;
        Some(format!("the check of a version has failed: {error}"))
    }
}
