//! Tells the coordinator that a long step is advancing, so that it is not aborted, and how far it is.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::message::{PassCounts, PassLag};

/// The saved step shows the progress of shorter steps well enough.
const MIN_COUNTED_STEP_AGE: Duration = Duration::from_secs(2);
/// A younger step is far from the stall timeout, so its progress is not worth the bytes in a heartbeat.
const MIN_REPORTED_STEP_AGE: Duration = Duration::from_secs(10);
/// A replica names the result that it lacks after this long without progress.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(2);
/// Outlasts the loss of several heartbeats and reports.
const REPORT_DURATION: Duration = Duration::from_secs(3);

/// A part of a step, with its microbatch index or shard index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::replica) enum WorkItem {
    Forward(u32),
    Backward(u32),
    Shard(usize),
}

pub(in crate::replica) struct StepProgress {
    start_time: Instant,
    advance_time: Instant,
    finished_items: BTreeSet<WorkItem>,
    /// When the last new tensor arrived, and when the last backward pass ended.
    tensor_time: Instant,
    backward_time: Instant,
    lag: Option<PassLag>,
}

impl StepProgress {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            advance_time: now,
            finished_items: BTreeSet::new(),
            tensor_time: now,
            backward_time: now,
            lag: None,
        }
    }

    /// Each item counts once, so that retries cannot postpone an abort.
    pub fn record_item(&mut self, now: Instant, item: WorkItem) {
        let is_backward = matches!(item, WorkItem::Backward(_));
        if self.finished_items.insert(item) {
            self.advance_time = now;
            self.backward_time = if is_backward { now } else { self.backward_time };
        }
    }

    pub fn record_tensor(&mut self, now: Instant) {
        self.tensor_time = now;
    }

    /// Follows the last of the `microbatch_count` backward passes of `step`.
    pub fn record_contribution(&mut self, step: u64, microbatch_count: usize) {
        let milliseconds = (self.backward_time - self.tensor_time).as_millis() as u32;
        let is_long = self.backward_time - self.start_time > MIN_REPORTED_STEP_AGE;
        self.lag = is_long.then_some(PassLag { step, microbatch_count: microbatch_count as u32, milliseconds });
    }

    pub fn take_lag(&mut self) -> Option<PassLag> {
        self.lag.take()
    }

    pub fn count_passes(&self, step: u64, now: Instant) -> Option<PassCounts> {
        let count_items = |create_item: fn(u32) -> WorkItem| {
            self.finished_items.range(create_item(0)..=create_item(u32::MAX)).count() as u32
        };
        (now - self.start_time > MIN_COUNTED_STEP_AGE)
            .then(|| PassCounts(step, [count_items(WorkItem::Forward), count_items(WorkItem::Backward)]))
    }

    pub fn is_waiting(&self, now: Instant) -> bool {
        now - self.advance_time > MIN_REPORTED_WAIT
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now - self.advance_time > MIN_REPORTED_STEP_AGE
    }

    pub fn is_advancing(&self, now: Instant) -> bool {
        self.advance_time - self.start_time > MIN_REPORTED_STEP_AGE && now - self.advance_time < REPORT_DURATION
    }
}
