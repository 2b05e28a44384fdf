//! A producer's part: it collects the signed inputs of a challenged result, and sends the checker a signed claim.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shapeshift_model::Sketch;
use shapeshift_model::compute::{GradientSumId, JobError, ResultKind, ShardProjection, SketchJob};

use super::claim::{Claim, Statement, Terms, commit_sketches};
use super::deadline::Deadline;
use super::evidence::Evidence;
use super::omissions::Omissions;
use super::{VerificationJobResult, submit_verification_job};
use crate::context::Context;
use crate::identity::Signature;
use crate::ledger::MemberId;
use crate::message::{Challenge, ResultId, StepTag, VerificationMessage};
use crate::replica::training::record::StepRecord;
use crate::version::Digest;

/// Bounds the contributions that are being proved, each of which has a gradient sum. Further proofs wait.
const MAX_SKETCH_JOB_COUNT: usize = 2;
/// A busy processor starts no idle job, so these must leave room for an urgent proof.
const MAX_IDLE_SKETCH_JOB_COUNT: usize = 1;
/// Bound the rate at which one challenger can make this node repeat all passes of a step.
const CONTRIBUTION_INTERVAL_STEPS: u64 = 3;
const CONTRIBUTION_BURST_STEPS: u64 = 9;

struct ProofInput {
    sender: MemberId,
    result: ResultId,
    bytes: Bytes,
    signature: Option<Signature>,
}

/// A proof that has not been sent yet.
struct Draft {
    /// `None` once the inputs are chosen, or the step is no longer retained.
    record: Option<Arc<StepRecord>>,
    function_digest: Digest,
    output: Bytes,
    /// The proof of a contribution has not submitted its first job yet.
    is_queued: bool,
    /// For a contribution, the sketch of each microbatch so far.
    sketches: Vec<Sketch>,
    /// The sum of those microbatches and its sketch, until all are done.
    partial_sum: Option<(GradientSumId, Sketch)>,
    term_index: Option<usize>,
    inputs: Vec<ProofInput>,
}

struct Proof {
    challenge: Challenge,
    deadline: Deadline,
    draft: Option<Draft>,
}

pub(crate) struct SketchOutput {
    challenger: MemberId,
    result: ResultId,
    is_urgent: bool,
    sum_sketch: Result<Sketch, JobError>,
}

#[derive(Default)]
pub(super) struct Prover {
    /// The last challenge of each challenger and kind.
    proofs: BTreeMap<(MemberId, ResultKind), Proof>,
    /// The running jobs, by whether they are urgent.
    sketch_job_counts: [usize; 2],
    /// The first step of which each challenger may challenge another contribution.
    contribution_due_steps: BTreeMap<MemberId, u64>,
    /// The signatures that urgent proofs have waited for in vain.
    pub omissions: Omissions,
}

impl Proof {
    /// Submits the job for the next microbatch and returns true, or else commits to the sketches.
    fn advance_sketches(&mut self, context: &mut Context, challenger: MemberId) -> Option<bool> {
        let (Challenge { result, seed, is_urgent, .. }, draft) = (self.challenge, self.draft.as_mut()?);
        let record = draft.record.as_ref()?;
        let Some(index) = record.find_microbatch(context.member_id, result.item, Some(draft.sketches.len())) else {
            let (digest, norms) = commit_sketches(&draft.sketches);
            context.send(challenger, VerificationMessage::Commitment { result, digest, norms }.into());
            draft.partial_sum = None;
            return Some(false);
        };
        let inputs = record.list_inputs(context, result.item, Some(index))?.into_iter();
        let inputs: Vec<_> =
            inputs.map(|(sender, item)| record.get_payload(sender, item).cloned()).collect::<Option<_>>()?;
        let job = SketchJob {
            state: record.weights.find_weights(index)?.state.clone(),
            sum: draft.partial_sum.as_ref()?.0.clone(),
            microbatch: record.create_microbatch(context, index, &inputs, record.tokens.get(&index))?,
            projection: ShardProjection { blocks: record.reduction.find_shard(result.item)?.1.clone(), seed },
        };
        submit_verification_job(context, is_urgent, job, move |sum_sketch| {
            VerificationJobResult::Sketched(SketchOutput { challenger, result, is_urgent, sum_sketch })
        });
        Some(true)
    }

    /// Asks the senders of the inputs to sign them. Otherwise a producer could claim any inputs.
    fn request_signatures(&mut self, context: &mut Context) -> Option<()> {
        let (item, Draft { record, term_index, inputs, .. }) = (self.challenge.result.item, self.draft.as_mut()?);
        let record = record.take()?;
        let microbatch_index = record.find_microbatch(context.member_id, item, *term_index);
        let create_input = |(sender, item)| {
            let bytes = record.get_payload(sender, item)?.clone();
            Some(ProofInput { sender, result: record.identify_result(item, &bytes), bytes, signature: None })
        };
        *inputs = record
            .list_inputs(context, item, microbatch_index)?
            .into_iter()
            .map(create_input)
            .collect::<Option<_>>()?;
        for input in inputs {
            context.send(input.sender, VerificationMessage::SignatureRequest(input.result).into());
        }
        context.free_buffers(record);
        self.send_complete_claim(context)
    }

    fn send_complete_claim(&mut self, context: &mut Context) -> Option<()> {
        let Challenge { result, checker, seed, is_urgent } = self.challenge;
        let inputs = self.draft.as_ref()?.inputs.iter().map(|input| Some((input.bytes.clone(), input.signature?)));
        let inputs = inputs.collect::<Option<_>>()?;
        let Draft { function_digest, output, sketches, term_index, .. } = self.draft.take()?;
        let claim = Claim {
            producer: context.member_id,
            result,
            function_digest,
            inputs,
            terms: term_index.map(|term_index| Terms { seed, sketches, term_index }),
            output,
        };
        let signature = Statement::Claim(&claim).create_signature(context);
        Evidence { claim, signature, accuser_sketch: None }.send_parts(context, &[checker], is_urgent);
        Some(())
    }
}

impl Prover {
    fn find_proof(&mut self, challenger: MemberId, result: ResultId) -> Option<&mut Proof> {
        self.proofs.get_mut(&(challenger, result.item.get_kind())).filter(|proof| proof.challenge.result == result)
    }

    /// Accepts at most one challenge of each challenger, kind and step.
    pub fn accept_challenge(
        &mut self,
        context: &mut Context,
        record: Arc<StepRecord>,
        challenger: MemberId,
        challenge: Challenge,
    ) -> Option<()> {
        let (result, key) = (challenge.result, (challenger, challenge.result.item.get_kind()));
        let is_contribution = key.1 == ResultKind::WeightGradient;
        if self.proofs.get(&key).is_some_and(|previous| previous.challenge.result.get_order() >= result.get_order())
            || (is_contribution && challenger != challenge.checker)
            || !context.ledger.may_check_work(challenge.checker, context.member_id)
        {
            return None;
        }
        let output = record.find_own_result(context, result, challenger)?.clone();
        let function_digest = record.compute_function_digest(context.ledger, result.item)?;
        if is_contribution {
            let (step, due_step) =
                (result.tag.position.step, self.contribution_due_steps.entry(challenger).or_default());
            *due_step =
                (*due_step).clamp(step.saturating_sub(CONTRIBUTION_BURST_STEPS), step + CONTRIBUTION_INTERVAL_STEPS);
            (*due_step <= step).then(|| *due_step += CONTRIBUTION_INTERVAL_STEPS)?;
        }
        let draft = Some(Draft {
            record: Some(record),
            function_digest,
            output,
            is_queued: is_contribution,
            sketches: Vec::new(),
            partial_sum: None,
            term_index: None,
            inputs: Vec::new(),
        });
        let proof = Proof { challenge, deadline: Deadline::new(context, result), draft };
        self.proofs.insert(key, proof).into_iter().for_each(|previous| self.drop_proof(context, previous));
        if !is_contribution {
            return self.proofs.get_mut(&key)?.request_signatures(context);
        }
        self.start_queued_proofs(context);
        Some(())
    }

    /// Starts as many proofs of contributions as the job limits allow: urgent ones first, then those of older steps.
    fn start_queued_proofs(&mut self, context: &mut Context) {
        while self.sketch_job_counts.iter().sum::<usize>() < MAX_SKETCH_JOB_COUNT {
            let allows_idle_job = self.sketch_job_counts[0] < MAX_IDLE_SKETCH_JOB_COUNT;
            let queued_proofs = self.proofs.iter_mut().filter(|(_, proof)| {
                proof.draft.as_ref().is_some_and(|draft| draft.is_queued)
                    && (proof.challenge.is_urgent || allows_idle_job)
            });
            let Some((&(challenger, _), proof)) =
                queued_proofs.min_by_key(|(_, proof)| (!proof.challenge.is_urgent, proof.challenge.result.get_order()))
            else {
                return;
            };
            if let Some(draft) = &mut proof.draft {
                (draft.is_queued, draft.partial_sum) = (false, Some(Default::default()));
            }
            let has_job = proof.advance_sketches(context, challenger) == Some(true);
            self.sketch_job_counts[usize::from(proof.challenge.is_urgent)] += usize::from(has_job);
        }
    }

    pub fn finish_sketch_job(&mut self, context: &mut Context, output: SketchOutput) {
        let count_index = usize::from(output.is_urgent);
        if self.add_sketch(context, output) != Some(true) {
            self.sketch_job_counts[count_index] -= 1;
            self.start_queued_proofs(context);
        }
    }

    /// Returns whether the proof has submitted another job.
    fn add_sketch(&mut self, context: &mut Context, output: SketchOutput) -> Option<bool> {
        let proof = self.find_proof(output.challenger, output.result);
        let proof = proof.filter(|proof| proof.challenge.is_urgent == output.is_urgent)?;
        let sum_sketch = output.sum_sketch.ok()?;
        let (draft, mut sketch) = (proof.draft.as_mut()?, sum_sketch.clone());
        sketch.add_multiple(-1.0, &std::mem::replace(&mut draft.partial_sum.as_mut()?.1, sum_sketch));
        draft.sketches.push(sketch);
        proof.advance_sketches(context, output.challenger)
    }

    pub fn open_term(
        &mut self,
        context: &mut Context,
        challenger: MemberId,
        result: ResultId,
        term_index: usize,
    ) -> Option<()> {
        let proof = self.find_proof(challenger, result)?;
        let draft = proof.draft.as_mut().filter(|draft| {
            draft.partial_sum.is_none() && draft.term_index.is_none() && term_index < draft.sketches.len()
        })?;
        draft.term_index = Some(term_index);
        proof.request_signatures(context)
    }

    pub fn add_signature(&mut self, context: &mut Context, sender: MemberId, result: ResultId, signature: Signature) {
        for proof in self.proofs.values_mut() {
            let mut inputs = proof.draft.iter_mut().flat_map(|draft| &mut draft.inputs);
            if let Some(input) = inputs.find(|it| (it.sender, it.result, it.signature) == (sender, result, None))
                && Statement::Result(result).is_signed_by(context, sender, &signature)
            {
                input.signature = Some(signature);
                self.omissions.record_answer(context, (sender, result.item.get_kind()));
                proof.send_complete_claim(context);
            }
        }
    }

    pub fn forward_approval(&self, context: &mut Context, checker: MemberId, result: ResultId, signature: Signature) {
        for ((challenger, _), Proof { challenge, .. }) in &self.proofs {
            if (challenge.checker, challenge.result) == (checker, result) {
                context.send(
                    *challenger,
                    VerificationMessage::Approval { producer: context.member_id, result, signature }.into(),
                );
            }
        }
    }

    pub fn drop_expired(&mut self, context: &mut Context, is_retained: impl Fn(StepTag) -> bool) {
        for draft in self.proofs.values_mut().filter_map(|proof| proof.draft.as_mut()) {
            if let Some(record) = draft.record.take_if(|record| !is_retained(record.tag)) {
                context.free_buffers((record, draft.partial_sum.take()));
            }
        }
        let expired = Vec::from_iter(self.proofs.extract_if(.., |_, proof| proof.deadline.has_passed(context)));
        expired.into_iter().for_each(|(_, proof)| self.drop_proof(context, proof));
        self.omissions.forget_unavailable_members(context);
    }

    fn drop_proof(&mut self, context: &mut Context, proof: Proof) {
        let draft =
            proof.draft.as_ref().filter(|_| proof.challenge.is_urgent && proof.deadline.has_used_all_steps(context));
        for input in draft.into_iter().flat_map(|draft| &draft.inputs).filter(|input| input.signature.is_none()) {
            self.omissions.record_omission((input.sender, input.result.item.get_kind()));
        }
        context.free_buffers(proof);
    }
}
