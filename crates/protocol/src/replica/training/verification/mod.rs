//! Verifies samples of training results by recomputation (`docs/design/security.md`, `journal/verified-work.md`).
//!
//! No step waits for anything here. A checker that is behind the sender holds the evidence until it has the step's
//! weights. Otherwise a party that lacks a version, an input or an answer does nothing, which most functions express by
//! returning `None`; the challenger then samples again.

mod challenger;
mod checker;
mod claim;
mod deadline;
mod early_evidence;
mod evidence;
mod omissions;
mod prover;
mod retained_steps;
mod sample_schedule;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_model::compute::{Job, JobError};

use self::challenger::Challenger;
use self::checker::{CheckInput, CheckOutput, Checker};
use self::claim::Statement;
use self::deadline::Deadline;
use self::early_evidence::{EarlyEvidence, ReceivedEvidence};
use self::evidence::EvidenceAssembler;
use self::prover::{Prover, SketchOutput};
use self::retained_steps::RetainedSteps;
use self::votes::VoteCollector;
use super::record::StepRecord;
use super::step::StepWork;
use crate::context::Context;
use crate::io::{JobLane, JobPriority};
use crate::ledger::MemberId;
use crate::message::{ResultItem, StepBody, StepTag, VerificationMessage};
use crate::replica::ReplicaJobResult;
use crate::status::Status;

/// The scores of omissions at which a peer is reported.
const MAX_MISSING_PROOF_SCORE: f32 = 8.0;
const MAX_MISSING_SIGNATURE_SCORE: f32 = 4.0;

pub(crate) enum VerificationJobResult {
    Sketched(SketchOutput),
    TokensRead(Box<CheckInput>),
    Checked(Box<CheckOutput>),
}

fn submit_verification_job<J: Job>(
    context: &mut Context,
    is_urgent: bool,
    job: J,
    build_result: impl FnOnce(Result<J::Output, JobError>) -> VerificationJobResult + Send + 'static,
) {
    let priority = if is_urgent { JobPriority::CriticalPath } else { JobPriority::Idle };
    context.submit_job(JobLane::Pipeline, priority, job, |result| {
        Box::new(ReplicaJobResult::Verification(build_result(result)))
    });
}

#[derive(Default)]
pub(in crate::replica) struct Verifier {
    challenger: Challenger,
    prover: Prover,
    checker: Checker,
    votes: VoteCollector,
    assembler: EvidenceAssembler,
    early_evidence: EarlyEvidence,
    retained_steps: RetainedSteps,
}

impl Verifier {
    /// Sees every message that `work` accepts, and challenges some of the results that it uses. Correct
    /// duplicates would otherwise hide a wrong result.
    pub(super) fn sample_message(
        &mut self,
        context: &mut Context,
        work: &StepWork,
        (sender, body): (MemberId, &StepBody),
    ) -> Option<()> {
        let (item, bytes) = body.get_result().filter(|_| context.ledger.verifies_work() && work.needs_result(body))?;
        let (reduction, own_id) = (work.get_reduction_record(), context.member_id);
        match item {
            ResultItem::Sum { .. } if reduction.find_shard(item)?.0 != sender => None,
            // Contributions count once they are in this node's sum, because until then a later one replaces them.
            ResultItem::Sum { revision, shard_index } if sender == own_id => {
                let item = ResultItem::Contribution { revision, shard_index };
                for &contributor in context.ledger.replicas[context.stage_index].iter().filter(|id| **id != own_id) {
                    if let Some(bytes) = reduction.payloads.get(&(contributor, item)) {
                        self.challenger.sample_result(context, work, contributor, (item, bytes));
                    }
                }
                Some(())
            }
            _ => self.challenger.sample_result(context, work, sender, (item, bytes)),
        }
    }

    pub(super) fn close_step(&mut self, context: &mut Context, work: StepWork) {
        if let Some(record) = work.create_record(context) {
            self.retained_steps.add_closed_step(context, record);
        }
        context.free_buffers(work);
    }

    fn find_record(
        &self,
        context: &Context,
        open_steps: &BTreeMap<u64, StepWork>,
        tag: StepTag,
    ) -> Option<Arc<StepRecord>> {
        let work = open_steps.get(&tag.position.step).filter(|work| work.scope.tag == tag);
        let record = work.and_then(|work| work.create_record(context));
        record.map(Arc::new).or_else(|| self.retained_steps.find_record(tag).cloned())
    }

    /// Starts the check of `received`, or holds it while this node lacks weights that the check needs.
    fn check_evidence(
        &mut self,
        context: &mut Context,
        open_steps: &BTreeMap<u64, StepWork>,
        received: ReceivedEvidence,
    ) {
        let claim = &received.evidence.claim;
        let record = self.find_record(context, open_steps, claim.result.tag);
        let Some(record) = record.filter(|record| record.find_item_weights(claim.result.item).is_some()) else {
            return self.early_evidence.add_evidence(received);
        };
        if received.sender == claim.producer {
            self.challenger.sample_own_contribution(context, &record, claim);
        }
        let owned_sum = self.challenger.find_owned_sum(claim);
        self.checker.start_check(context, CheckInput::new(record, received, owned_sum));
    }

    pub(super) fn check_early_evidence(&mut self, context: &mut Context, open_steps: &BTreeMap<u64, StepWork>) {
        for received in self.early_evidence.take_unexpired(context) {
            self.check_evidence(context, open_steps, received);
        }
    }

    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        open_steps: &BTreeMap<u64, StepWork>,
        sender: MemberId,
        message: VerificationMessage,
    ) -> Option<()> {
        match message {
            _ if !context.ledger.verifies_work() || !context.ledger.is_replica(sender) => {}
            VerificationMessage::Challenge(challenge) => {
                let record = self.find_record(context, open_steps, challenge.result.tag)?;
                self.prover.accept_challenge(context, record, sender, challenge)?
            }
            VerificationMessage::Commitment { result, digest, norms } => {
                self.challenger.select_term(context, sender, result, (digest, norms))?
            }
            VerificationMessage::Selection { result, term_index } => {
                self.prover.open_term(context, sender, result, term_index)?
            }
            VerificationMessage::SignatureRequest(result) => {
                self.find_record(context, open_steps, result.tag)?.find_own_result(context, result, sender)?;
                let signature = Statement::Result(result).create_signature(context);
                context.send(sender, VerificationMessage::ResultSignature { result, signature }.into());
            }
            VerificationMessage::ResultSignature { result, signature } => {
                self.prover.add_signature(context, sender, result, signature)
            }
            VerificationMessage::Evidence { offset, byte_count, is_urgent, bytes } => {
                let stream =
                    context.ledger.replicas[context.stage_index].contains(&sender).then_some((sender, is_urgent))?;
                let evidence = self.assembler.add_part(context, stream, (offset, byte_count), &bytes)?;
                let deadline = Deadline::new(context, evidence.claim.result);
                self.check_evidence(context, open_steps, ReceivedEvidence { sender, is_urgent, evidence, deadline })
            }
            VerificationMessage::Approval { producer, result, signature } if producer == context.member_id => {
                self.prover.forward_approval(context, sender, result, signature)
            }
            VerificationMessage::Approval { result, signature, .. } => {
                self.challenger.accept_approval(context, sender, result, &signature)?
            }
            VerificationMessage::Vote { member_id, offense, signature } => {
                self.votes.add_vote(context, sender, (member_id, offense, signature))
            }
        }
        Some(())
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: VerificationJobResult) {
        match result {
            VerificationJobResult::Sketched(output) => self.prover.finish_sketch_job(context, output),
            VerificationJobResult::TokensRead(input) => self.checker.submit_check(context, *input),
            VerificationJobResult::Checked(output) => {
                if let Some((producer, result)) = output.find_disputed_result() {
                    self.challenger.record_dispute(producer, result);
                }
                self.checker.finish_check(context, *output)
            }
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, open_steps: &BTreeMap<u64, StepWork>) {
        self.challenger.expire_challenges(context);
        let is_retained = |tag: StepTag| {
            open_steps.contains_key(&tag.position.step) || self.retained_steps.find_record(tag).is_some()
        };
        self.prover.drop_expired(context, is_retained);
        self.votes.repeat_proposals(context);
        self.assembler.drop_expired(context.now);
        self.retained_steps.drop_expired(context);
    }

    /// A producer reports the sender of its inputs before its own receivers report it for the same missing proofs.
    pub fn list_withholding_members(&self) -> Vec<MemberId> {
        let producers = self.challenger.omissions.list_members(MAX_MISSING_PROOF_SCORE);
        producers.union(&self.prover.omissions.list_members(MAX_MISSING_SIGNATURE_SCORE)).copied().collect()
    }

    pub fn describe_checks(&self, status: &mut Status) {
        status.verification.challenge_count = self.challenger.challenge_count;
        status.verification.timeout_count = self.challenger.timeout_count;
        status.verification.check_count = self.checker.check_count;
        status.verification.max_error_ratio = self.checker.max_error_ratio;
    }
}
