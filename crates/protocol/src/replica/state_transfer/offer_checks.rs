//! The one place where offered state is checked against the ledger (`journal/check-at-use.md`).
//!
//! An offer's digest shows only that its sender has computed it. A saved operation is confirmed later, by the ledger's
//! digest. An unsaved one gets this replica's vote, so everything but its gradient must be what the ledger prescribes,
//! and the gradient must come from a vetted replica, which need not hold its operator's vote.

use crate::context::Context;
use crate::ledger::{MemberId, Transition};
use crate::message::OperationOffer;
use crate::version::{Digest, Position, VersionRecord};

#[derive(Debug, thiserror::Error)]
pub(super) enum OfferError {
    #[error("state at {offered:?} does not fit saved {saved:?}")]
    Position { offered: Position, saved: Option<Position> },
    #[error("the fold to {0:?} does not match the committed seeds and settings of its rotation")]
    Fold(Position),
    #[error("the update to {position:?} has learning_rate_scale {received}, expected {expected}")]
    LearningRate { position: Position, received: f32, expected: f32 },
    #[error("the update to {0:?} has other optimizer or codec settings than the ledger")]
    Settings(Position),
    #[error("the record of {0:?} has a training_loss or seed_commitments that its operation cannot have")]
    Record(Position),
}

/// When a valid operation may be applied.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Readiness {
    Ready,
    /// This node's ledger lacks the seed commitments, or the save that makes room for the step.
    AwaitsLedger,
}

/// Returns the members that may be asked for state: the replicas, and while none is available, the vetted learners.
pub(super) fn list_source_candidates(context: &Context) -> Vec<MemberId> {
    let Context { ledger, stage_index, .. } = *context;
    let mut candidates = ledger.replicas[stage_index].clone();
    if ledger.get_available_replicas(stage_index).all(|member_id| member_id == context.member_id) {
        let members = ledger.list_present_members().filter(|(_, member)| member.stage_index == stage_index);
        candidates.extend(members.map(|(member_id, _)| *member_id).filter(|id| ledger.is_active_quorum_member(*id)));
    }
    Vec::from_iter(candidates)
}

/// Whether `sender` may name the saved state that this replica downloads. Any source may then supply its chunks.
pub(super) fn may_offer_saved_state(context: &Context, sender: MemberId) -> bool {
    let ledger = context.ledger;
    let mut quorum_peers = ledger.get_quorum_replicas(context.stage_index).filter(|id| *id != context.member_id);
    let is_source = ledger.is_replica(sender) || ledger.is_active_quorum_member(sender);
    ledger.is_quorum_replica(sender) || (is_source && !quorum_peers.any(|id| ledger.is_available(id)))
}

/// Checks that the operation can lie on a path through the saved version, as far as the ledger can tell. It is called
/// when an offer arrives, and again before it is applied.
pub(super) fn check_operation(
    context: &Context,
    record: &VersionRecord,
    offer: &OperationOffer,
) -> Result<Readiness, OfferError> {
    let (ledger, to) = (context.ledger, record.version.position);
    let position_error = OfferError::Position { offered: to, saved: ledger.get_saved_position() };
    let Some((parent, saved)) = record.parent.zip(ledger.get_saved_version(context.stage_index)) else {
        return Err(position_error);
    };
    let from = parent.position;
    let is_adjacent = match offer {
        OperationOffer::Update { .. } => (to.step, to.epoch) == (from.step + 1, from.epoch),
        OperationOffer::Fold { .. } => to.step == from.step && to.epoch > from.epoch,
    };
    let is_on_path = if from < saved.position {
        record.version == saved || ledger.precedes_saved_position(to)
    } else {
        record.attempt == ledger.attempt && ledger.get_transition(Some(from)).map(Transition::get_position) == Some(to)
    };
    if !is_adjacent || !is_on_path {
        return Err(position_error);
    }
    check_record(context, record, offer)?;
    if from < saved.position { Ok(Readiness::Ready) } else { check_unsaved_operation(context, record, offer) }
}

/// Checks that `record`, which this replica would sign and pass on, describes `offer`.
fn check_record(context: &Context, record: &VersionRecord, offer: &OperationOffer) -> Result<(), OfferError> {
    let Context { ledger, stage_index, .. } = *context;
    let position = record.version.position;
    let is_valid = match offer {
        OperationOffer::Update { .. } => {
            let expected_finiteness = (stage_index + 1 == ledger.get_stage_count()).then_some(true);
            record.seed_commitments.is_empty() && record.training_loss.map(f32::is_finite) == expected_finiteness
        }
        OperationOffer::Fold { seeds } => {
            let commitments = Vec::from_iter(seeds.iter().map(|seed| Digest(seed.get_commitment())));
            if seeds.len() != ledger.get_seed_boundaries(stage_index).len() || commitments != record.seed_commitments {
                return Err(OfferError::Fold(position));
            }
            record.training_loss.is_none()
        }
    };
    if is_valid { Ok(()) } else { Err(OfferError::Record(position)) }
}

fn check_unsaved_operation(
    context: &Context,
    record: &VersionRecord,
    offer: &OperationOffer,
) -> Result<Readiness, OfferError> {
    let (ledger, position) = (context.ledger, record.version.position);
    match *offer {
        OperationOffer::Update { learning_rate_scale: received, ref setting_changes, .. } => {
            if *setting_changes != ledger.get_update_changes() {
                return Err(OfferError::Settings(position));
            }
            let expected = ledger.get_learning_rate_scale(position.step);
            if received != expected {
                return Err(OfferError::LearningRate { position, received, expected });
            }
            let max_step = *ledger.get_open_steps().end();
            Ok(if position.step <= max_step { Readiness::Ready } else { Readiness::AwaitsLedger })
        }
        OperationOffer::Fold { .. } => {
            match ledger
                .find_rotation(position.epoch)
                .zip(ledger.get_seed_commitments(position.epoch, context.stage_index))
            {
                None => Ok(Readiness::AwaitsLedger),
                Some((_, agreed)) if agreed == record.seed_commitments => Ok(Readiness::Ready),
                Some(_) => Err(OfferError::Fold(position)),
            }
        }
    }
}
