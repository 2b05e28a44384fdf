//! Keeps the records of closed steps for the challenges and disputes that outlast them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_model::compute::ResultKind;

use super::deadline::Deadline;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::StepTag;
use crate::replica::training::record::StepRecord;

/// Covers a proof and a dispute. During training, the newest record stays until the next one replaces it.
const RETENTION_DURATION: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct RetainedSteps {
    /// Oldest first, with the time at which each step was closed.
    closed_records: VecDeque<(Instant, Arc<StepRecord>)>,
    /// The steps of the results that this node has challenged and will check itself, by producer.
    pinned_records: BTreeMap<(MemberId, ResultKind), (Deadline, Arc<StepRecord>)>,
}

impl RetainedSteps {
    pub fn add_closed_step(&mut self, context: &mut Context, record: StepRecord) {
        self.closed_records.push_back((context.now, Arc::new(record)));
        self.drop_expired(context);
    }

    pub fn pin_record(&mut self, key: (MemberId, ResultKind), deadline: Deadline, record: StepRecord) {
        self.pinned_records.insert(key, (deadline, Arc::new(record)));
    }

    pub fn unpin_record(&mut self, key: (MemberId, ResultKind), tag: StepTag) {
        self.pinned_records.retain(|other_key, (_, record)| (*other_key, record.tag) != (key, tag));
    }

    pub fn find_record(&self, tag: StepTag) -> Option<Arc<StepRecord>> {
        let closed_records = self.closed_records.iter().rev().map(|(_, record)| record);
        closed_records.chain(self.pinned_records.values().map(|(_, record)| record)).find(|it| it.tag == tag).cloned()
    }

    pub fn drop_expired(&mut self, context: &mut Context) {
        self.pinned_records.retain(|_, (deadline, _)| !deadline.has_passed(context));
        let (max_count, margin) =
            (context.environment.memory_limits.closed_step_count, context.environment.timeout_margin);
        while let Some((close_time, _)) = self.closed_records.front() {
            let is_replaced = self.closed_records.len() > 1 || !context.ledger.is_training();
            let is_expired = is_replaced && context.now - *close_time > RETENTION_DURATION + 2 * margin;
            if !is_expired && self.closed_records.len() <= max_count {
                return;
            }
            context.free_buffers(self.closed_records.pop_front());
        }
    }
}
