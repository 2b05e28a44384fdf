//! Decides which of a producer's results of one kind a receiver samples.
//!
//! The distance between two samples is uniform, so the next one is never predictable, and never far.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::Rng;
use shapeshift_model::compute::ResultKind;

use crate::context::Context;
use crate::ledger::MemberId;
use crate::replica::training::step::StepWork;

/// The most steps between two samples of activations, input gradients or targets. A check costs one pass.
const MAX_TENSOR_INTERVAL_STEPS: f64 = 24.0;
/// The same for contributions and sums. Proving a contribution costs all passes of a step.
const MAX_REDUCTION_INTERVAL_STEPS: f64 = 44.0;
/// All of a producer's secondary checkers together sample this many times less often than its primary one.
const SECONDARY_INTERVAL_FACTOR: usize = 8;
/// Open members are sampled this many times as often. A newcomer's first sample comes as much sooner.
const UNPROVEN_RATE_FACTOR: f64 = 3.0;

pub(super) fn is_reduction_part(kind: ResultKind) -> bool {
    matches!(kind, ResultKind::WeightGradient | ResultKind::ShardSum)
}

/// Returns the first of `candidates` that satisfies `is_checker`, in cyclic order from `producer`. Every receiver calls
/// this for every producer in every step, so it evaluates no later candidate.
fn find_next_checker(
    candidates: impl Iterator<Item = MemberId>,
    producer: MemberId,
    is_checker: impl Fn(MemberId) -> bool,
) -> Option<MemberId> {
    let mut queue = BinaryHeap::from_iter(candidates.map(|id| Reverse((id < producer, id))));
    std::iter::from_fn(|| queue.pop()).map(|Reverse((_, id))| id).find(|id| is_checker(*id))
}

pub(super) struct SampleSchedule {
    producer: MemberId,
    kind: ResultKind,
    /// The distance to the next sample.
    remaining_steps: f64,
    /// A step, and the distance that each of its results covers.
    steps_per_result: Option<(u64, f64)>,
    is_retry: bool,
}

impl SampleSchedule {
    pub fn new(context: &mut Context, (producer, kind): (MemberId, ResultKind)) -> Self {
        let mut schedule = Self { producer, kind, remaining_steps: 0.0, steps_per_result: None, is_retry: false };
        schedule.draw_interval(context, false);
        let exposure = context.ledger.admission.records.get(&producer).and_then(|record| record.exposure.first());
        if !is_reduction_part(kind) {
            schedule.remaining_steps /= MAX_TENSOR_INTERVAL_STEPS;
        } else if exposure.is_some_and(|interval| interval.first_epoch > 0) {
            schedule.remaining_steps /= UNPROVEN_RATE_FACTOR;
        }
        schedule
    }

    /// A retry follows within one step.
    pub fn draw_interval(&mut self, context: &mut Context, is_retry: bool) {
        let max_steps = match self.kind {
            _ if is_retry => 1.0,
            kind if is_reduction_part(kind) => MAX_REDUCTION_INTERVAL_STEPS,
            _ => MAX_TENSOR_INTERVAL_STEPS,
        };
        let rate_factor = if context.ledger.admission.is_vetted(self.producer) { 1.0 } else { UNPROVEN_RATE_FACTOR };
        self.remaining_steps = context.environment.rng.random_range(0.0..max_steps / rate_factor);
        (self.is_retry, self.steps_per_result) = (is_retry, None);
    }

    /// Counts a result of `work`, and returns whether a sample is due.
    pub fn count_result(&mut self, context: &Context, work: &StepWork) -> bool {
        let step = work.scope.tag.position.step;
        let distance = match self.steps_per_result {
            Some((cached_step, distance)) if cached_step >= step => distance,
            _ => self.steps_per_result.insert((step, 1.0 / self.count_results_per_step(context, work).max(1) as f64)).1,
        };
        self.remaining_steps -= distance;
        self.remaining_steps < 0.0
    }

    /// Tensors to other receivers count too, so that the producer's rate of samples does not depend on their number.
    fn count_results_per_step(
        &self,
        &Context { ledger, member_id, stage_index, .. }: &Context,
        work: &StepWork,
    ) -> usize {
        let producer = self.producer;
        if !is_reduction_part(self.kind) {
            let owners = work.scope.routes.get_owners(ledger.get_member_stage(producer).unwrap_or(stage_index));
            return owners.iter().filter(|owner| **owner == producer).count();
        }
        let owners = work.get_reduction_record().shards.iter().map(|(owner, _)| *owner);
        let is_checker = |id| ledger.is_live(id) && ledger.may_check_work(id, producer);
        let primary_checker = find_next_checker(owners.clone(), producer, is_checker)
            .or_else(|| find_next_checker(ledger.get_update_recipients(stage_index), producer, is_checker));
        let is_primary = primary_checker == Some(member_id);
        let factor = if is_primary || self.is_retry {
            1
        } else {
            SECONDARY_INTERVAL_FACTOR * ledger.replicas[stage_index].len()
        };
        let is_counted = |owner: &MemberId| match self.kind {
            ResultKind::ShardSum => *owner == producer,
            _ => *owner == member_id || *owner == producer,
        };
        factor * owners.filter(is_counted).count()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn find_the_next_checker_without_evaluating_later_candidates() {
        for (producer, expected_checker, expected_count) in [(0, 1, 2), (79, 81, 3), (155, 1, 3)] {
            let evaluation_count = Cell::new(0);
            let is_checker = |id: MemberId| {
                evaluation_count.set(evaluation_count.get() + 1);
                id.0 != producer && id.0 % 2 == 1
            };
            let checker = find_next_checker((0..156).rev().map(MemberId), MemberId(producer), is_checker);
            assert_eq!((checker, evaluation_count.get()), (Some(MemberId(expected_checker)), expected_count));
        }
    }
}
