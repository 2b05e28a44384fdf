//! A producer's part: it collects the signed inputs of a challenged result, and sends the checker a signed claim.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shapeshift_model::Sketch;
use shapeshift_model::compute::{GradientSumId, JobError, ResultKind, ShardProjection, SketchJob};

use super::claim::{Claim, Statement, Terms, commit_sketches};
use super::deadline::Deadline;
use super::evidence::Evidence;
use super::{VerificationJobResult, submit_verification_job};
use crate::context::Context;
use crate::identity::Signature;
use crate::ledger::MemberId;
use crate::message::{Challenge, ResultId, VerificationMessage};
use crate::replica::training::record::StepRecord;

/// Bounds the contributions that are being proved, each of which has a gradient sum.
const MAX_SKETCH_JOB_COUNT: usize = 2;

struct ProofInput {
    sender: MemberId,
    result: ResultId,
    bytes: Bytes,
    signature: Option<Signature>,
}

/// A proof that has not been sent yet.
struct Draft {
    record: Arc<StepRecord>,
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
    sum_sketch: Result<Sketch, JobError>,
}

#[derive(Default)]
pub(super) struct Prover {
    /// The last challenge of each challenger and kind.
    proofs: BTreeMap<(MemberId, ResultKind), Proof>,
    sketch_job_count: usize,
}

impl Proof {
    /// Submits the job for the next microbatch and returns true, or else commits to the sketches.
    fn advance_sketches(&mut self, context: &mut Context, challenger: MemberId) -> Option<bool> {
        let (Challenge { result, seed, is_urgent, .. }, draft) = (self.challenge, self.draft.as_mut()?);
        let record = &draft.record;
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
            state: record.weights.1.clone(),
            sum: draft.partial_sum.as_ref()?.0.clone(),
            microbatch: record.create_microbatch(context, index, &inputs)?,
            projection: ShardProjection { blocks: record.reduction.find_shard(result.item)?.1.clone(), seed },
        };
        submit_verification_job(context, is_urgent, job, move |sum_sketch| {
            VerificationJobResult::Sketched(SketchOutput { challenger, result, sum_sketch })
        });
        Some(true)
    }

    /// Asks the senders of the inputs to sign them. Otherwise a producer could claim any inputs.
    fn request_signatures(&mut self, context: &mut Context) -> Option<()> {
        let (item, Draft { record, term_index, inputs, .. }) = (self.challenge.result.item, self.draft.as_mut()?);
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
        self.send_complete_claim(context)
    }

    fn send_complete_claim(&mut self, context: &mut Context) -> Option<()> {
        let Challenge { result, checker, seed, is_urgent } = self.challenge;
        let inputs = self.draft.as_ref()?.inputs.iter().map(|input| Some((input.bytes.clone(), input.signature?)));
        let inputs = inputs.collect::<Option<_>>()?;
        let Draft { record, sketches, term_index, .. } = self.draft.take()?;
        let claim = Claim {
            producer: context.member_id,
            result,
            function_digest: record.compute_function_digest(context.ledger, result.item)?,
            inputs,
            terms: term_index.map(|term_index| Terms { seed, sketches, term_index }),
            output: record.get_payload(context.member_id, result.item)?.clone(),
        };
        let signature = Statement::Claim(&claim).create_signature(context);
        Evidence { claim, signature, accuser_sketch: None }.send_parts(context, &[checker], is_urgent);
        context.free_buffers(record);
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
        let get_order = |result: ResultId| (result.tag.attempt, result.tag.position.step);
        let is_contribution = key.1 == ResultKind::WeightGradient;
        if self.proofs.get(&key).is_some_and(|previous| get_order(previous.challenge.result) >= get_order(result))
            || (is_contribution && self.sketch_job_count >= MAX_SKETCH_JOB_COUNT)
            || (is_contribution && challenger != challenge.checker)
            || !context.ledger.may_check_work(challenge.checker, context.member_id)
        {
            return None;
        }
        record.find_own_result(context, result, challenger)?;
        let partial_sum = is_contribution.then(Default::default);
        let draft = Some(Draft { record, sketches: Vec::new(), partial_sum, term_index: None, inputs: Vec::new() });
        let proof = Proof { challenge, deadline: Deadline::new(context, result), draft };
        self.proofs.insert(key, proof).into_iter().for_each(|previous| context.free_buffers(previous));
        let proof = self.proofs.get_mut(&key)?;
        if !is_contribution {
            return proof.request_signatures(context);
        }
        self.sketch_job_count += usize::from(proof.advance_sketches(context, challenger)?);
        Some(())
    }

    pub fn add_sketch(&mut self, context: &mut Context, output: SketchOutput) -> Option<()> {
        self.sketch_job_count -= 1;
        let (proof, sum_sketch) = (self.find_proof(output.challenger, output.result)?, output.sum_sketch.ok()?);
        let (draft, mut sketch) = (proof.draft.as_mut()?, sum_sketch.clone());
        sketch.add_multiple(-1.0, &std::mem::replace(&mut draft.partial_sum.as_mut()?.1, sum_sketch));
        draft.sketches.push(sketch);
        self.sketch_job_count += usize::from(proof.advance_sketches(context, output.challenger)?);
        Some(())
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

    pub fn drop_expired(&mut self, context: &mut Context) {
        let expired = Vec::from_iter(self.proofs.extract_if(.., |_, proof| proof.deadline.has_passed(context)));
        expired.into_iter().for_each(|proof| context.free_buffers(proof));
    }
}
