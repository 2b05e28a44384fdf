//! Reads the tokens of stage 0's microbatches before their passes are submitted, so that only training waits for data.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shapeshift_model::compute::JobError;

use super::corpus::{Datasets, MicrobatchTokens, ReadJob, TrainingCorpus};
use super::step::StepWork;
use crate::context::Context;
use crate::io::{DATASET_WAIT_REASON, JobLane, JobPriority};
use crate::replica::ReplicaJobResult;
use crate::replica::chain::Chain;

/// A replica that has obtained no microbatch for this long reports that it lacks the data.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The sequences of one job, which a dataset fetches in parallel. A larger microbatch has a job of its own.
const MAX_SEQUENCES_PER_JOB: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct ReadTarget {
    /// `None` if the read only tests whether the data has returned.
    pub work_id: Option<u64>,
    pub step: u64,
    pub microbatch_index: u32,
}

pub(crate) struct ReadOutput {
    targets: Vec<ReadTarget>,
    result: Result<(Vec<MicrobatchTokens>, Option<JobError>), JobError>,
}

struct ReadFailure {
    target: ReadTarget,
    reason: String,
    time: Instant,
}

/// Runs one job at a time.
#[derive(Default)]
pub(super) struct TokenReader {
    is_reading: bool,
    /// Since when reads have been running or failing without a result.
    wait_start_time: Option<Instant>,
    /// That read is repeated until it succeeds, even if its microbatch has moved to another replica.
    failure: Option<ReadFailure>,
    is_overdue: bool,
}

impl TokenReader {
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    pub fn describe_wait(&self) -> Option<String> {
        let reason = self.failure.as_ref().map(|failure| failure.reason.as_str());
        let reason = reason.or(self.is_overdue.then_some("no source of the dataset has answered in time"))?;
        Some(format!("{DATASET_WAIT_REASON}: {reason}"))
    }

    /// Starts to read the tokens that `open_steps` lack. `datasets` is `None` unless this node has all that it needs.
    pub fn request_tokens(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        open_steps: &BTreeMap<u64, StepWork>,
        datasets: Option<&Datasets>,
    ) {
        let Context { ledger, now, .. } = *context;
        let Some(datasets) = datasets.filter(|_| ledger.is_training()) else {
            *self = Self { is_reading: self.is_reading, ..Self::default() };
            return;
        };
        let timeout = READ_TIMEOUT + context.environment.timeout_margin;
        self.is_overdue = self.wait_start_time.is_some_and(|time| now - time > timeout);
        // A replica without work may trail the saved version indefinitely, and must still repeat its failed read.
        let can_read = !self.is_reading && (chain.is_anchored(context) || self.failure.is_some());
        let Some(held) = chain.iter().next().filter(|_| can_read) else { return };
        let (steps, config) = (ledger.get_open_steps(), ledger.get_config());
        let targets = match &self.failure {
            Some(failure) if now - failure.time < RETRY_INTERVAL => return,
            Some(ReadFailure { target, .. }) => vec![ReadTarget {
                work_id: None,
                step: target.step.min(*steps.end()).min(ledger.get_last_scheduled_step()).max(*steps.start()),
                microbatch_index: target.microbatch_index.min(config.get_microbatch_count() - 1),
            }],
            None => {
                let max_count = (MAX_SEQUENCES_PER_JOB / config.training.microbatch_sequences).max(1);
                open_steps.range(steps).flat_map(|(_, work)| work.list_missing_tokens()).take(max_count).collect()
            }
        };
        let (targets, corpora): (Vec<_>, Vec<_>) = (targets.into_iter())
            .filter_map(|it| Some((it, TrainingCorpus::new(ledger, datasets, it.step, it.microbatch_index)?)))
            .unzip();
        if targets.is_empty() {
            *self = Self::default();
            return;
        }
        (self.is_reading, self.wait_start_time) = (true, self.wait_start_time.or(Some(now)));
        let job = ReadJob { state: held.state.clone(), corpora };
        context.submit_job(JobLane::Data, JobPriority::CriticalPath, job, |result| {
            Box::new(ReplicaJobResult::Tokens(ReadOutput { targets, result }))
        });
    }

    /// Returns the microbatches that the job has read.
    pub fn finish_read(&mut self, now: Instant, output: ReadOutput) -> Vec<(ReadTarget, MicrobatchTokens)> {
        let (microbatches, error) = output.result.unwrap_or_else(|error| (Vec::new(), Some(error)));
        let failure = error.map(|error| {
            let reason = if let JobError::Corpus(reason) = error { reason } else { error.to_string() };
            ReadFailure { target: output.targets[microbatches.len()], reason, time: now }
        });
        if microbatches.is_empty() {
            (self.is_reading, self.failure) = (false, failure);
        } else {
            *self = Self { failure, ..Self::default() };
        }
        output.targets.into_iter().zip(microbatches).collect()
    }
}
