//! Verifies samples of training results by recomputation (`docs/verification.md`, `journal/verified-work.md`).
//!
//! No step waits for anything here. A party that lacks a version, an input or an answer does nothing, which most
//! functions express by returning `None`; the challenger then samples again.

mod challenger;
mod checker;
mod claim;
mod deadline;
mod evidence;
mod prover;
mod retained_steps;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_model::compute::{Job, JobError};

use self::challenger::Challenger;
use self::checker::{CheckOutput, Checker};
use self::claim::Statement;
use self::evidence::EvidenceAssembler;
use self::prover::{Prover, SketchOutput};
use self::retained_steps::RetainedSteps;
use self::votes::VoteCollector;
use super::step::StepWork;
use crate::context::Context;
use crate::io::{JobLane, JobPriority};
use crate::ledger::MemberId;
use crate::message::{ResultItem, StepBody, StepTag, VerificationMessage};
use crate::replica::ReplicaJobResult;
use crate::status::Status;

pub(crate) enum VerificationJobResult {
    Sketched(SketchOutput),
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
    retained_steps: RetainedSteps,
}

impl Verifier {
    /// Sees every message that `work` accepts, and challenges some of the results in them.
    pub(super) fn sample_message(
        &mut self,
        context: &mut Context,
        work: &StepWork,
        (sender, body): (MemberId, &StepBody),
    ) -> Option<()> {
        let (item, bytes) =
            body.get_result().filter(|_| sender != context.member_id && context.ledger.verifies_work())?;
        let shard_owner = work.get_reduction_record().find_shard(item).map(|(owner, _)| *owner);
        let is_planned = match item {
            ResultItem::Tensor { kind, microbatch_index } => {
                work.scope.routes.get_source(context, kind, microbatch_index)? == sender
            }
            ResultItem::Contribution { .. } => shard_owner? == context.member_id,
            ResultItem::Sum { .. } => shard_owner? == sender,
        };
        let deadline = is_planned.then(|| self.challenger.sample_result(context, work, sender, (item, bytes)))??;
        let mut record = shard_owner.and_then(|_| work.create_record(context))?;
        (record.tensors, record.reduction.payloads) = Default::default();
        self.retained_steps.pin_record((sender, item.get_kind()), deadline, record);
        Some(())
    }

    pub(super) fn close_step(&mut self, context: &mut Context, work: StepWork) {
        if let Some(record) = work.create_record(context) {
            self.retained_steps.add_closed_step(context, record);
        }
        context.free_buffers(work);
    }

    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        open_steps: &BTreeMap<u64, StepWork>,
        sender: MemberId,
        message: VerificationMessage,
    ) -> Option<()> {
        let find_record = |context: &Context, tag: StepTag| {
            let work = open_steps.get(&tag.position.step).filter(|work| work.scope.tag == tag);
            let record = work.and_then(|work| work.create_record(context));
            record.map(Arc::new).or_else(|| self.retained_steps.find_record(tag))
        };
        match message {
            _ if !context.ledger.verifies_work() || !context.ledger.is_replica(sender) => {}
            VerificationMessage::Challenge(challenge) => {
                let record = find_record(context, challenge.result.tag)?;
                self.prover.accept_challenge(context, record, sender, challenge)?
            }
            VerificationMessage::Commitment { result, digest, norms } => {
                self.challenger.select_term(context, sender, result, (digest, norms))?
            }
            VerificationMessage::Selection { result, term_index } => {
                self.prover.open_term(context, sender, result, term_index)?
            }
            VerificationMessage::SignatureRequest(result) => {
                find_record(context, result.tag)?.find_own_result(context, result, sender)?;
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
                let result = evidence.claim.result;
                let record = find_record(context, result.tag)?;
                self.retained_steps.unpin_record((sender, result.item.get_kind()), result.tag);
                self.checker.start_check(context, &record, stream, evidence)?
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
            VerificationJobResult::Sketched(output) => _ = self.prover.add_sketch(context, output),
            VerificationJobResult::Checked(output) => self.checker.finish_check(context, *output),
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        self.challenger.expire_challenges(context);
        self.prover.drop_expired(context);
        self.votes.repeat_proposals(context);
        self.assembler.drop_expired(context.now);
        self.retained_steps.drop_expired(context);
    }

    pub fn describe_checks(&self, status: &mut Status) {
        status.verification.check_count = self.checker.check_count;
        status.verification.max_error_ratio = self.checker.max_error_ratio;
    }
}
