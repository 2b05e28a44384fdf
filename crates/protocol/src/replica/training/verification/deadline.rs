//! How long the parties of a challenge wait for each other.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::message::{ResultId, ResultItem};

const MIN_DURATION: Duration = Duration::from_secs(1);
/// Ends a challenge in a run that has stalled.
const MAX_DURATION: Duration = Duration::from_secs(600);
/// The saved steps after the sampled one that a proof may take. That of a contribution repeats a step in idle time.
const PROOF_STEP_COUNT: u64 = 2;
const CONTRIBUTION_PROOF_STEP_COUNT: u64 = 3;

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    start_time: Instant,
    last_step: u64,
    attempt: u64,
}

impl Deadline {
    pub fn new(context: &Context, ResultId { tag, item, .. }: ResultId) -> Self {
        let is_contribution = matches!(item, ResultItem::Contribution { .. });
        let step_count = if is_contribution { CONTRIBUTION_PROOF_STEP_COUNT } else { PROOF_STEP_COUNT };
        Self { start_time: context.now, last_step: tag.position.step.saturating_add(step_count), attempt: tag.attempt }
    }

    /// Whether training has continued without an abort for all steps that the proof may take.
    pub fn has_used_all_steps(&self, context: &Context) -> bool {
        context.ledger.get_saved_step() >= self.last_step && context.ledger.attempt == self.attempt
    }

    pub fn has_passed(&self, context: &Context) -> bool {
        let (ledger, age) = (context.ledger, context.now - self.start_time);
        let is_over = self.has_used_all_steps(context) || ledger.attempt != self.attempt || !ledger.is_training();
        age > if is_over { MIN_DURATION + 2 * context.environment.timeout_margin } else { MAX_DURATION }
    }
}
