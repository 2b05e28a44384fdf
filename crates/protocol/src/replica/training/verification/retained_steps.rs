//! Keeps the records of closed steps for the challenges and disputes that outlast them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::message::StepTag;
use crate::replica::training::record::StepRecord;

/// Covers a proof and a dispute.
const RETENTION_DURATION: Duration = Duration::from_millis(1500);
/// The proof of a contribution can take a whole step, so during training this many records stay if memory allows.
const MIN_RECORD_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct RetainedSteps {
    /// Oldest first, with the time at which each step was closed.
    closed_records: VecDeque<(Instant, Arc<StepRecord>)>,
}

impl RetainedSteps {
    pub fn add_closed_step(&mut self, context: &mut Context, record: StepRecord) {
        self.closed_records.push_back((context.now, Arc::new(record)));
        self.drop_expired(context);
    }

    pub fn find_record(&self, tag: StepTag) -> Option<&Arc<StepRecord>> {
        self.closed_records.iter().map(|(_, record)| record).rfind(|record| record.tag == tag)
    }

    pub fn drop_expired(&mut self, context: &mut Context) {
        let (max_count, margin) =
            (context.environment.memory_limits.closed_step_count, context.environment.timeout_margin);
        while let Some((close_time, _)) = self.closed_records.front() {
            let is_replaced = self.closed_records.len() > MIN_RECORD_COUNT || !context.ledger.is_training();
            let is_expired = is_replaced && context.now - *close_time > RETENTION_DURATION + 2 * margin;
            if !is_expired && self.closed_records.len() <= max_count {
                return;
            }
            context.free_buffers(self.closed_records.pop_front());
        }
    }
}
