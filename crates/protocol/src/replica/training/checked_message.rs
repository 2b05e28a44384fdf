//! The one place where a step message is checked against the ledger (P2).
//!
//! The rest of the replica accepts only a `CheckedMessage`, which nothing outside this file can construct.

use super::delegation::is_delegation_valid;
use super::routes::Routes;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{StepBody, StepMessage, StepTag};

/// How far a sender's step may be beyond this node's window, since its ledger may be newer.
const STEP_TOLERANCE: u64 = 2;

/// A message whose step, epoch, attempt and sender match the ledger.
pub(in crate::replica) struct CheckedMessage {
    /// For a delegated sum, the owner that has signed it.
    sender: MemberId,
    message: StepMessage,
}

impl CheckedMessage {
    pub fn get_tag(&self) -> StepTag {
        self.message.tag
    }

    pub fn get_parts(&self) -> (MemberId, &StepBody) {
        (self.sender, &self.message.body)
    }

    pub fn into_parts(self) -> (MemberId, StepBody) {
        (self.sender, self.message.body)
    }
}

#[derive(Debug, thiserror::Error)]
pub(in crate::replica) enum Mismatch {
    #[error("expected epoch {expected_epoch}, but the message for step {step} is from epoch {received_epoch}")]
    Epoch { step: u64, expected_epoch: u64, received_epoch: u64 },
    #[error("expected attempt {expected_attempt}, but the message is from attempt {received_attempt}")]
    Attempt { expected_attempt: u64, received_attempt: u64 },
    #[error("step {step} is not scheduled; the saved step is {saved_step}")]
    Step { step: u64, saved_step: u64 },
    #[error("the sender is not a replica of the stage from which stage {stage_index} accepts this message")]
    Sender { stage_index: usize },
    #[error("the plan of revision {0} is unknown")]
    Revision(u64),
    #[error("the sum of shard {0} lacks a valid delegation from a replica of this stage")]
    Delegation(usize),
}

pub(in crate::replica) enum Verdict {
    Accept(CheckedMessage),
    /// The sender's ledger is ahead, so the message is checked again when this node's ledger advances.
    Defer(StepMessage),
    /// A late duplicate or a stale request.
    Discard,
    Reject(Mismatch),
}

impl Verdict {
    /// Accepts a tensor only from the owner of its microbatch, because only the owner's tensors are verified.
    pub fn check_route(self, context: &Context, routes: Option<&Routes>) -> Self {
        let Self::Accept(checked) = self else { return self };
        let StepBody::Tensor { kind, microbatch_index, .. } = checked.message.body else {
            return Self::Accept(checked);
        };
        match routes.and_then(|routes| routes.get_source(context, kind, microbatch_index)) {
            Some(owner) if owner == checked.sender => Self::Accept(checked),
            _ if checked.message.ledger_index > context.ledger.index => Self::Defer(checked.message),
            _ => Self::Discard,
        }
    }
}

/// `open_tag` is the tag of this node's work on the message's step, if it has any.
pub(in crate::replica) fn check_message(
    context: &Context,
    sender: MemberId,
    message: StepMessage,
    open_tag: Option<StepTag>,
) -> Verdict {
    match find_mismatch(context, sender, &message, open_tag).map_or_else(|| find_author(context, sender, &message), Err)
    {
        Ok(_) if awaits_open_step(context, &message) => Verdict::Defer(message),
        Ok(sender) => Verdict::Accept(CheckedMessage { sender, message }),
        Err(_) if message.ledger_index > context.ledger.index => Verdict::Defer(message),
        Err(_) if message.get_payload().is_none() => Verdict::Discard,
        Err(Mismatch::Step { step, saved_step }) if step <= saved_step => Verdict::Discard,
        Err(mismatch) => Verdict::Reject(mismatch),
    }
}

/// Whether `message` is a gradient part of a step that only the sender's newer ledger has opened. This node has no
/// reduction for that step yet, and would drop the part.
fn awaits_open_step(Context { ledger, .. }: &Context, message: &StepMessage) -> bool {
    matches!(message.body, StepBody::Contribution(_) | StepBody::Shard(_))
        && message.tag.position.step > *ledger.get_open_steps().end()
        && message.ledger_index > ledger.index
}

/// Returns the owner of a delegated sum, and otherwise `sender`.
fn find_author(context: &Context, sender: MemberId, message: &StepMessage) -> Result<MemberId, Mismatch> {
    let StepBody::Shard(part) = &message.body else { return Ok(sender) };
    let Some(delegation) = &part.delegation else { return Ok(sender) };
    let is_valid = [delegation.owner, delegation.delegate].contains(&sender)
        && context.ledger.replicas[context.stage_index].contains(&delegation.owner)
        && is_delegation_valid(context, message.tag, part, delegation);
    is_valid.then_some(delegation.owner).ok_or(Mismatch::Delegation(part.shard_index))
}

fn find_mismatch(
    context: &Context,
    sender: MemberId,
    message: &StepMessage,
    open_tag: Option<StepTag>,
) -> Option<Mismatch> {
    let Context { ledger, stage_index, .. } = *context;
    let expected_stage = match message.body {
        StepBody::Tensor { kind, .. } => kind.get_source_stage(stage_index, ledger.get_stage_count()),
        StepBody::TensorRequest { kind, .. } => kind.get_destination_stage(stage_index, ledger.get_stage_count()),
        _ => Some(stage_index),
    };
    let has_expected_stage = expected_stage.is_some() && expected_stage == ledger.get_member_stage(sender);
    if !has_expected_stage || (message.get_payload().is_some() && !ledger.is_replica(sender)) {
        return Some(Mismatch::Sender { stage_index });
    }

    let StepTag { position, attempt } = message.tag;
    let (step, saved_step) = (position.step, ledger.get_saved_step());
    // A majority may save a step while this replica still receives its update. The digest checks the result.
    if step <= saved_step && matches!(message.body, StepBody::Shard(_)) && open_tag == Some(message.tag) {
        return None;
    }
    let saved_epoch = ledger.get_saved_position().map(|saved| saved.epoch);
    if let Some(expected_epoch) = ledger.get_step_epoch(step).or(saved_epoch).filter(|epoch| *epoch != position.epoch) {
        return Some(Mismatch::Epoch { step, expected_epoch, received_epoch: position.epoch });
    }
    let max_step = saved_step + ledger.get_config().training.max_unsaved_steps + STEP_TOLERANCE;
    if ledger.get_step_epoch(step).is_none() || step > max_step {
        return Some(Mismatch::Step { step, saved_step });
    }
    if attempt != ledger.attempt {
        return Some(Mismatch::Attempt { expected_attempt: ledger.attempt, received_attempt: attempt });
    }
    match &message.body {
        StepBody::Contribution(part) | StepBody::Shard(part) if part.revision > ledger.index => {
            Some(Mismatch::Revision(part.revision))
        }
        _ => None,
    }
}
