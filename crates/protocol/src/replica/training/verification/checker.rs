//! A checker's part: it recomputes a claim, and approves or disputes it. In a dispute, every checker votes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shapeshift_model::compute::{Check, CheckJob, ClaimedWork, Finding, JobError, ShardProjection};
use shapeshift_model::{Sketch, compute_distance};

use super::claim::{Claim, Statement};
use super::early_evidence::ReceivedEvidence;
use super::evidence::Evidence;
use super::{VerificationJobResult, submit_verification_job};
use crate::context::Context;
use crate::event::Event;
use crate::io::{JobLane, JobPriority};
use crate::ledger::{MemberId, Offense};
use crate::message::{ResultId, ResultItem, VerificationMessage};
use crate::replica::ReplicaJobResult;
use crate::replica::training::corpus::{MicrobatchTokens, ReadJob, TrainingCorpus};
use crate::replica::training::record::StepRecord;

/// Bounds the jobs of one sender that are running, or have finished since the last save or abort.
const MAX_JOBS_PER_SENDER: usize = 16;
/// A checker confirms an accusation only if the accuser has computed nearly the same result. Otherwise replicas with
/// unrelated faults could outvote a correct one.
const MAX_ACCUSER_DISTANCE: f64 = 0.2;

pub(crate) struct CheckOutput {
    sender: MemberId,
    evidence: Evidence,
    check: Result<Check, JobError>,
}

/// A check that has been accepted, but not submitted.
pub(crate) struct CheckInput {
    record: Arc<StepRecord>,
    received: ReceivedEvidence,
    /// At stage 0, those of the microbatch that the check recomputes.
    tokens: Option<MicrobatchTokens>,
    /// See [`ClaimedWork::Contribution`].
    owned_sum: Option<Bytes>,
}

impl CheckInput {
    pub(super) fn new(record: Arc<StepRecord>, received: ReceivedEvidence, owned_sum: Option<Bytes>) -> Self {
        Self { record, received, tokens: None, owned_sum }
    }
}

impl CheckOutput {
    /// Returns the producer and the result of the claim, if the check contradicts it.
    pub(super) fn find_disputed_result(&self) -> Option<(MemberId, ResultId)> {
        let is_wrong = self.check.as_ref().is_ok_and(|check| check.finding == Finding::Wrong);
        is_wrong.then_some((self.evidence.claim.producer, self.evidence.claim.result))
    }
}

#[derive(Default)]
pub(super) struct Checker {
    /// Each sender's running jobs, and those that have finished in `period`.
    job_counts: BTreeMap<MemberId, (usize, usize)>,
    /// An attempt and a saved step.
    period: (u64, u64),
    pub check_count: u64,
    /// The largest `Check::error_ratio` of an approved result.
    pub max_error_ratio: f64,
}

fn find_claimed_microbatch(record: &StepRecord, claim: &Claim) -> Option<u32> {
    record.find_microbatch(claim.producer, claim.result.item, claim.terms.as_ref().map(|terms| terms.term_index))
}

/// Returns `None` unless the check of `claim` needs tokens, and this node has their datasets.
fn create_read_job(context: &Context, record: &StepRecord, claim: &Claim) -> Option<ReadJob> {
    let (ledger, datasets) = (context.ledger, record.datasets.as_ref().filter(|_| context.stage_index == 0)?);
    let index = find_claimed_microbatch(record, claim).filter(|it| *it < ledger.get_config().get_microbatch_count())?;
    let corpus = TrainingCorpus::new(ledger, datasets, record.tag.position.step, index)?;
    Some(ReadJob { state: record.weights.find_weights(index)?.state.clone(), corpora: vec![corpus] })
}

/// Returns `None` unless the claim is well-formed, its inputs are authentic, and this node has the same weights and plan.
fn create_job(context: &Context, CheckInput { record, received, tokens, owned_sum }: &CheckInput) -> Option<CheckJob> {
    let (claim, tokens) = (&received.evidence.claim, tokens.as_ref());
    let (item, microbatch_index) = (claim.result.item, find_claimed_microbatch(record, claim));
    let sources = record.list_inputs(context, item, microbatch_index)?;
    let is_authentic = sources.len() == claim.inputs.len()
        && record.compute_function_digest(context.ledger, item)? == claim.function_digest
        && record.identify_result(item, &claim.output) == claim.result
        && sources.into_iter().zip(&claim.inputs).all(|((sender, item), (bytes, signature))| {
            Statement::Result(record.identify_result(item, bytes)).is_signed_by(context, sender, signature)
        });
    let inputs = is_authentic.then(|| Vec::from_iter(claim.inputs.iter().map(|(bytes, _)| bytes.clone())))?;
    let microbatch = microbatch_index.and_then(|index| record.create_microbatch(context, index, &inputs, tokens));
    let parent = record.parent.as_ref().map(|(_, state)| state.clone());
    let blocks = record.reduction.find_shard(item).map(|(_, blocks)| blocks.clone());
    let work = match (item, &claim.terms) {
        (ResultItem::Tensor { kind, .. }, None) => ClaimedWork::Tensor { kind, microbatch: microbatch? },
        (ResultItem::Sum { .. }, None) => ClaimedWork::Sum { parent: parent?, blocks: blocks?, contributions: inputs },
        (ResultItem::Contribution { .. }, Some(terms)) => ClaimedWork::Contribution {
            parent: parent?,
            projection: ShardProjection { blocks: blocks?, seed: terms.seed },
            sketches: terms.sketches.clone(),
            term_index: terms.term_index,
            microbatch: microbatch?,
            owned_sum: owned_sum.clone(),
        },
        _ => return None,
    };
    let weights = record.weights.find_weights(microbatch_index.unwrap_or(0))?;
    Some(CheckJob { state: weights.state.clone(), work, output: claim.output.clone() })
}

/// Votes against the party that `check` clearly contradicts. Between the two limits it does not vote.
fn vote_in_dispute(
    context: &mut Context,
    claim: &Claim,
    (accuser, accuser_sketch): (MemberId, &Sketch),
    check: &Check,
) {
    let distance = compute_distance(accuser_sketch.as_slice(), check.sketch.as_slice());
    let (member_id, winner) = match check.finding {
        Finding::Correct => (accuser, claim.producer),
        Finding::Wrong if distance <= MAX_ACCUSER_DISTANCE * check.sketch.compute_norm() => (claim.producer, accuser),
        _ => return,
    };
    let (step, result) = (claim.result.tag.position.step, claim.result.item.get_kind());
    let offense = Offense { step, result, is_false_accusation: check.finding == Finding::Correct };
    let signature = offense.sign_vote(context.ledger, member_id, &context.environment.signer);
    context.send(winner, VerificationMessage::Vote { member_id, offense, signature }.into());
}

impl Checker {
    pub fn start_check(&mut self, context: &mut Context, input: CheckInput) {
        let ReceivedEvidence { sender, ref evidence, .. } = input.received;
        let period = (context.ledger.attempt, context.ledger.get_saved_step());
        if std::mem::replace(&mut self.period, period) != period {
            self.job_counts.values_mut().for_each(|(_, finished_count)| *finished_count = 0);
        }
        let (claim, (running_count, finished_count)) = (&evidence.claim, self.job_counts.entry(sender).or_default());
        let is_party = match evidence.accuser_sketch {
            Some(_) => context.ledger.may_check_work(sender, claim.producer),
            None => sender == claim.producer && context.ledger.may_check_work(context.member_id, sender),
        };
        if !is_party
            || *running_count + *finished_count >= MAX_JOBS_PER_SENDER
            || !Statement::Claim(claim).is_signed_by(context, claim.producer, &evidence.signature)
        {
            return;
        }
        *running_count += 1;
        let Some(job) = create_read_job(context, &input.record, claim) else {
            return self.submit_check(context, input);
        };
        context.submit_job(JobLane::Data, JobPriority::Deferred, job, |result| {
            let tokens = result.ok().and_then(|(mut microbatches, _)| microbatches.pop());
            let input = Box::new(CheckInput { tokens, ..input });
            Box::new(ReplicaJobResult::Verification(VerificationJobResult::TokensRead(input)))
        });
    }

    pub fn submit_check(&mut self, context: &mut Context, input: CheckInput) {
        let (job, ReceivedEvidence { sender, is_urgent, evidence, .. }) = (create_job(context, &input), input.received);
        let Some(job) = job else {
            self.job_counts.entry(sender).and_modify(|(running_count, _)| *running_count -= 1);
            return;
        };
        submit_verification_job(context, is_urgent, job, move |check| {
            VerificationJobResult::Checked(Box::new(CheckOutput { sender, evidence, check }))
        });
    }

    pub fn finish_check(&mut self, context: &mut Context, CheckOutput { sender, evidence, check }: CheckOutput) {
        self.job_counts.entry(sender).and_modify(|counts| *counts = (counts.0 - 1, counts.1 + 1));
        let (Ok(check), claim) = (check, &evidence.claim) else { return };
        self.check_count += 1;
        match (&evidence.accuser_sketch, check.finding) {
            (Some(sketch), _) => vote_in_dispute(context, claim, (sender, sketch), &check),
            (None, Finding::Correct | Finding::Plausible) => {
                self.max_error_ratio = self.max_error_ratio.max(check.error_ratio);
                let signature = claim.create_approval().create_signature(context);
                context.send(
                    sender,
                    VerificationMessage::Approval { producer: sender, result: claim.result, signature }.into(),
                );
            }
            (None, Finding::Unverifiable) => {}
            (None, Finding::Wrong) => {
                let (step, result) = (claim.result.tag.position.step, claim.result.item.get_kind());
                let member = context.ledger.members.get(&sender).map(|member| member.public_key);
                member.into_iter().for_each(|member| context.emit_event(Event::WorkDisputed { member, step, result }));
                vote_in_dispute(context, claim, (context.member_id, &check.sketch), &check);
                let recipients = context.ledger.list_checkers(context.member_id);
                Evidence { accuser_sketch: Some(check.sketch), ..evidence }.send_parts(context, &recipients, true);
            }
        }
    }
}
