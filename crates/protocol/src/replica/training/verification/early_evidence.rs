//! Holds the evidence of a step whose weights this node does not have yet, because the sender is ahead of it.

use std::collections::{BTreeMap, VecDeque};

use super::deadline::Deadline;
use super::evidence::Evidence;
use crate::context::Context;
use crate::ledger::MemberId;

/// A further item replaces the sender's oldest one.
const MAX_COUNT_PER_SENDER: usize = 8;

pub(super) struct ReceivedEvidence {
    pub sender: MemberId,
    pub is_urgent: bool,
    pub evidence: Evidence,
    pub deadline: Deadline,
}

#[derive(Default)]
pub(super) struct EarlyEvidence {
    queues: BTreeMap<MemberId, VecDeque<ReceivedEvidence>>,
}

impl EarlyEvidence {
    pub fn add_evidence(&mut self, received: ReceivedEvidence) {
        let queue = self.queues.entry(received.sender).or_default();
        if queue.len() == MAX_COUNT_PER_SENDER {
            queue.pop_front();
        }
        queue.push_back(received);
    }

    /// Empties the queues, and returns the evidence whose deadline has not passed.
    pub fn take_unexpired(&mut self, context: &Context) -> Vec<ReceivedEvidence> {
        let items = std::mem::take(&mut self.queues).into_values().flatten();
        items.filter(|received| !received.deadline.has_passed(context)).collect()
    }
}
