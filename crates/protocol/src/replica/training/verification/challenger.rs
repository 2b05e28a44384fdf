//! A receiver's part: it samples results after they have arrived, and waits for a checker's approval.
//!
//! The distance between two samples is uniform, so the next one is never predictable, and never far.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use shapeshift_model::compute::ResultKind;

use super::claim::{Statement, compute_transcript_digest};
use super::deadline::Deadline;
use crate::context::Context;
use crate::identity::Signature;
use crate::ledger::MemberId;
use crate::message::{Challenge, ResultId, ResultItem, VerificationMessage};
use crate::replica::training::step::StepWork;
use crate::version::Digest;

/// The most steps between two samples of a producer's activations, input gradients or targets. A check costs one pass.
const MAX_TENSOR_INTERVAL_STEPS: u64 = 24;
/// The same for its contributions and its sums. Proving a contribution costs all passes of a step.
const MAX_GRADIENT_INTERVAL_STEPS: u64 = 44;
/// All of a producer's secondary checkers together sample this many times less often than its primary one.
const SECONDARY_INTERVAL_FACTOR: u64 = 8;
/// Open members are sampled this many times as often. A newcomer's first sample comes as much sooner.
const UNPROVEN_RATE_FACTOR: u64 = 3;
/// The number of consecutive unanswered challenges after which the next are urgent.
const URGENT_FAILURE_COUNT: u32 = 2;

struct PendingChallenge {
    challenge: Challenge,
    deadline: Deadline,
    transcript_digest: Option<Digest>,
}

/// The sampling of one producer's results of one kind.
#[derive(Default)]
struct Sampler {
    /// The number of results that precede the next sample.
    skip_count: Option<u64>,
    pending: Option<PendingChallenge>,
    /// Challenges without an approval, since the last one with.
    failure_count: u32,
}

#[derive(Default)]
pub(super) struct Challenger {
    samplers: BTreeMap<(MemberId, ResultKind), Sampler>,
}

#[derive(Clone, Copy, PartialEq)]
enum SampleReason {
    First,
    Periodic,
    /// The previous challenge was not answered, so this sample follows within a step.
    Retry,
}

/// Draws the number of results like `item` of `producer` that this node leaves unchecked.
fn draw_skip_count(
    context: &mut Context,
    work: &StepWork,
    producer: MemberId,
    item: ResultItem,
    reason: SampleReason,
) -> u64 {
    let is_first = reason == SampleReason::First;
    let Context { ledger, member_id, stage_index, .. } = *context;
    let (results_per_step, interval_steps) = match item {
        ResultItem::Tensor { .. } => {
            let owners = work.scope.routes.get_owners(ledger.get_member_stage(producer).unwrap_or(stage_index));
            (owners.iter().filter(|id| **id == producer).count(), if is_first { 1 } else { MAX_TENSOR_INTERVAL_STEPS })
        }
        _ => {
            let owners = work.get_reduction_record().shards.iter().map(|(owner, _)| *owner);
            let checkers: BTreeSet<_> = owners.clone().filter(|id| ledger.may_check_work(*id, producer)).collect();
            let is_primary = checkers.range(producer..).chain(&checkers).next().is_none_or(|id| *id == member_id);
            let factor =
                if is_primary { 1 } else { SECONDARY_INTERVAL_FACTOR * ledger.replicas[stage_index].len() as u64 };
            let owner = if matches!(item, ResultItem::Sum { .. }) { producer } else { member_id };
            (owners.filter(|id| *id == owner).count(), factor * MAX_GRADIENT_INTERVAL_STEPS)
        }
    };
    let exposure = ledger.admission.records.get(&producer).and_then(|record| record.exposure.first());
    let is_newcomer = is_first && exposure.is_some_and(|interval| interval.first_epoch > 0);
    let rate_factor = if is_newcomer || !ledger.admission.is_vetted(producer) { UNPROVEN_RATE_FACTOR } else { 1 };
    let interval_steps = if reason == SampleReason::Retry { 1 } else { interval_steps.div_ceil(rate_factor) };
    context.environment.rng.random_range(0..(results_per_step as u64 * interval_steps).max(1))
}

impl Challenger {
    /// Counts a result that `producer` has sent according to the plan. Returns the deadline if it is sampled.
    pub fn sample_result(
        &mut self,
        context: &mut Context,
        work: &StepWork,
        producer: MemberId,
        (item, bytes): (ResultItem, &[u8]),
    ) -> Option<Deadline> {
        let sampler = self.samplers.entry((producer, item.get_kind())).or_default();
        let reason = if sampler.failure_count > 0 { SampleReason::Retry } else { SampleReason::First };
        let skip_count =
            sampler.skip_count.get_or_insert_with(|| draw_skip_count(context, work, producer, item, reason));
        let is_tensor = matches!(item, ResultItem::Tensor { .. });
        if *skip_count > 0 || sampler.pending.is_some() || (!is_tensor && work.scope.parent.is_none()) {
            *skip_count = skip_count.saturating_sub(1);
            return None;
        }
        sampler.skip_count = Some(draw_skip_count(context, work, producer, item, SampleReason::Periodic));
        let mut checkers = context.ledger.list_checkers(producer);
        // Nobody could settle a dispute between only two operators.
        if context.ledger.count_operators(checkers.iter().copied()) < 2 {
            return None;
        }
        checkers.retain(|checker| is_tensor || *checker == context.member_id);
        let rng = &mut context.environment.rng;
        let challenge = Challenge {
            result: ResultId { tag: work.scope.tag, item, digest: Digest::from_content(bytes) },
            checker: *checkers.choose(rng)?,
            seed: rng.random(),
            is_urgent: sampler.failure_count >= URGENT_FAILURE_COUNT,
        };
        context.send(producer, VerificationMessage::Challenge(challenge).into());
        let deadline = Deadline::new(context, challenge.result);
        sampler.pending = Some(PendingChallenge { challenge, deadline, transcript_digest: None });
        Some(deadline)
    }

    fn find_pending(&mut self, producer: MemberId, result: ResultId) -> Option<&mut PendingChallenge> {
        let sampler = self.samplers.get_mut(&(producer, result.item.get_kind()))?;
        sampler.pending.as_mut().filter(|pending| pending.challenge.result == result)
    }

    /// Half of the selections are weighted by norm, so that a producer cannot hide a large error in a few terms.
    pub fn select_term(
        &mut self,
        context: &mut Context,
        producer: MemberId,
        result: ResultId,
        commitment: (Digest, Vec<f32>),
    ) -> Option<()> {
        let (norms, rng) = (&commitment.1, &mut context.environment.rng);
        let pending = self.find_pending(producer, result).filter(|pending| {
            matches!(result.item, ResultItem::Contribution { .. })
                && pending.transcript_digest.is_none()
                && !norms.is_empty()
        })?;
        let term_index = match WeightedIndex::new(norms.iter().map(|norm| f64::from(norm.min(f32::MAX)))) {
            Ok(distribution) if rng.random() => rng.sample(distribution),
            _ => rng.random_range(0..norms.len()),
        };
        pending.transcript_digest = Some(compute_transcript_digest(pending.challenge.seed, &commitment, term_index));
        context.send(producer, VerificationMessage::Selection { result, term_index }.into());
        Some(())
    }

    pub fn accept_approval(
        &mut self,
        context: &Context,
        producer: MemberId,
        result: ResultId,
        signature: &Signature,
    ) -> Option<()> {
        let &mut PendingChallenge { challenge, transcript_digest, .. } = self.find_pending(producer, result)?;
        let approval = Statement::Approval { producer, result, transcript_digest };
        let sampler = self.samplers.get_mut(&(producer, result.item.get_kind()))?;
        if approval.is_signed_by(context, challenge.checker, signature) {
            (sampler.pending, sampler.failure_count) = (None, 0);
        }
        Some(())
    }

    pub fn expire_challenges(&mut self, context: &mut Context) {
        for sampler in self.samplers.values_mut() {
            if sampler.pending.take_if(|pending| pending.deadline.has_passed(context)).is_some() {
                sampler.failure_count += 1;
                sampler.skip_count = None;
            }
        }
    }
}
