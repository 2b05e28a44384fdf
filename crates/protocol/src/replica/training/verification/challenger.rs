//! A receiver's part: it samples results after they have arrived, and waits for a checker's approval.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use shapeshift_model::compute::ResultKind;

use super::claim::{Claim, Statement, compute_transcript_digest};
use super::deadline::Deadline;
use super::omissions::Omissions;
use super::sample_schedule::{SampleSchedule, is_reduction_part};
use crate::context::Context;
use crate::identity::Signature;
use crate::ledger::MemberId;
use crate::message::{Challenge, ResultId, ResultItem, VerificationMessage};
use crate::replica::training::record::StepRecord;
use crate::replica::training::step::StepWork;
use crate::version::Digest;

/// The score of omissions from which challenges are urgent.
const URGENT_OMISSION_SCORE: f32 = 2.0;

struct PendingChallenge {
    challenge: Challenge,
    deadline: Deadline,
    transcript_digest: Option<Digest>,
    /// Two operators that could check the producer have work, so one faulty checker cannot fail every challenge.
    has_two_working_checkers: bool,
    /// This node is the checker, and has found the result wrong.
    is_disputed: bool,
    /// For a producer's contribution to its own shard, the sum of that shard.
    owned_sum: Option<Bytes>,
}

impl PendingChallenge {
    /// Whether a timeout counts against the producer.
    fn blames_producer(&self) -> bool {
        self.has_two_working_checkers || (is_reduction_part(self.challenge.result.item.get_kind()) && !self.is_disputed)
    }
}

/// The sampling of one producer's results of one kind.
struct Sampler {
    schedule: SampleSchedule,
    pending: Option<PendingChallenge>,
    /// See `ResultId::get_order`.
    last_order: (u64, u64),
    /// The checker of the last challenge, if that got no approval.
    failed_checker: Option<MemberId>,
    /// The sample is the producer's contribution to its own shard, which only the proof of its next sum reveals.
    awaits_own_contribution: bool,
}

#[derive(Default)]
pub(super) struct Challenger {
    samplers: BTreeMap<(MemberId, ResultKind), Sampler>,
    pub omissions: Omissions,
    pub challenge_count: u64,
    pub timeout_count: u64,
}

impl Challenger {
    /// Counts a result of `work`, and returns its sampler if it is the next sample.
    fn count_result(
        &mut self,
        context: &mut Context,
        work: &StepWork,
        key: (MemberId, ResultKind),
    ) -> Option<&mut Sampler> {
        let sampler = self.samplers.entry(key).or_insert_with(|| Sampler {
            schedule: SampleSchedule::new(context, key),
            pending: None,
            last_order: (0, 0),
            failed_checker: None,
            awaits_own_contribution: false,
        });
        let is_sample = sampler.schedule.count_result(context, work) && sampler.pending.is_none();
        is_sample.then(|| sampler.schedule.draw_interval(context, false))?;
        Some(sampler)
    }

    /// Counts a result that `producer` has sent according to the plan, and challenges it if it is the next sample.
    pub fn sample_result(
        &mut self,
        context: &mut Context,
        work: &StepWork,
        producer: MemberId,
        (item, bytes): (ResultItem, &[u8]),
    ) -> Option<()> {
        let mut is_sample = self.count_result(context, work, (producer, item.get_kind())).is_some();
        if item.get_kind() == ResultKind::ShardSum
            && work.get_reduction_record().microbatch_owners.contains(&producer)
            && let Some(sampler) = self.count_result(context, work, (producer, ResultKind::WeightGradient))
        {
            (sampler.awaits_own_contribution, is_sample) = (true, true);
        }
        let result = is_sample.then(|| ResultId { tag: work.scope.tag, item, digest: Digest::from_content(bytes) })?;
        self.send_challenge(context, producer, result)
    }

    /// Challenges the producer's own term in `claim`, the proof of a sum, if that term has been sampled.
    pub fn sample_own_contribution(&mut self, context: &mut Context, record: &StepRecord, claim: &Claim) -> Option<()> {
        self.find_pending(claim.producer, claim.result)?;
        let mut inputs = record.list_inputs(context, claim.result.item, None)?.into_iter().zip(&claim.inputs);
        let ((producer, item), (bytes, _)) = inputs.find(|((sender, _), _)| *sender == claim.producer)?;
        let is_sample =
            std::mem::take(&mut self.samplers.get_mut(&(producer, item.get_kind()))?.awaits_own_contribution);
        let result = is_sample.then(|| record.identify_result(item, bytes))?;
        self.send_challenge(context, producer, result)?;
        self.find_pending(producer, result)?.owned_sum = Some(claim.output.clone());
        Some(())
    }

    /// Returns the sum of which `claim` proves the producer's own term, if this node has challenged that term.
    pub fn find_owned_sum(&mut self, claim: &Claim) -> Option<Bytes> {
        self.find_pending(claim.producer, claim.result)?.owned_sum.clone()
    }

    fn send_challenge(&mut self, context: &mut Context, producer: MemberId, result: ResultId) -> Option<()> {
        let (key, &Context { ledger, member_id, .. }) = ((producer, result.item.get_kind()), &*context);
        let sampler = self.samplers.get_mut(&key).filter(|sampler| sampler.pending.is_none())?;
        if result.get_order() <= sampler.last_order {
            sampler.schedule.draw_interval(context, true);
            return None;
        }
        let mut checkers = ledger.list_checkers(producer);
        // Nobody could settle a dispute between only two operators. A quarantined one votes.
        if ledger.count_operators(checkers.iter().copied()) < 2 {
            return None;
        }
        let is_working = |checker: &MemberId| ledger.is_available(*checker);
        let has_two_working_checkers = ledger.count_operators(checkers.iter().copied().filter(is_working)) >= 2;
        checkers
            .retain(|id| if is_reduction_part(key.1) { *id == member_id } else { Some(*id) != sampler.failed_checker });
        if checkers.iter().any(is_working) {
            checkers.retain(is_working);
        }
        let is_urgent = self.omissions.get_score(key) >= URGENT_OMISSION_SCORE
            || (!has_two_working_checkers && sampler.failed_checker.is_some());
        let rng = &mut context.environment.rng;
        let challenge = Challenge { result, checker: *checkers.choose(rng)?, seed: rng.random(), is_urgent };
        context.send(producer, VerificationMessage::Challenge(challenge).into());
        let deadline = Deadline::new(context, result);
        sampler.pending = Some(PendingChallenge {
            challenge,
            deadline,
            transcript_digest: None,
            has_two_working_checkers,
            is_disputed: false,
            owned_sum: None,
        });
        sampler.last_order = result.get_order();
        self.challenge_count += 1;
        Some(())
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
            (sampler.pending, sampler.failed_checker) = (None, None);
            self.omissions.record_answer(context, (producer, result.item.get_kind()));
        }
        Some(())
    }

    pub fn record_dispute(&mut self, producer: MemberId, result: ResultId) {
        self.find_pending(producer, result).into_iter().for_each(|pending| pending.is_disputed = true);
    }

    pub fn expire_challenges(&mut self, context: &mut Context) {
        for (key, sampler) in &mut self.samplers {
            if let Some(pending) = sampler.pending.take_if(|pending| pending.deadline.has_passed(context)) {
                sampler.schedule.draw_interval(context, true);
                sampler.failed_checker = Some(pending.challenge.checker);
                self.timeout_count += 1;
                if pending.deadline.has_used_all_steps(context) && pending.blames_producer() {
                    self.omissions.record_omission(*key);
                }
            }
        }
        self.omissions.forget_unavailable_members(context);
    }
}
