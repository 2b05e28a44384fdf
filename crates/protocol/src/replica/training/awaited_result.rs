//! Names the first result that a replica lacks in a step, so that the coordinator can trace a stall to its sender.

use super::step::StepScope;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::TensorKind;

/// The phases of a step in one stage.
#[derive(Clone, Copy)]
pub(super) enum AwaitedInput {
    Tensor(TensorKind),
    Contribution,
    Sum,
}

impl AwaitedInput {
    /// Orders the inputs of all stages, so that each is computed only from earlier ones.
    pub fn get_phase_index(self, context: &Context) -> u32 {
        let (stage_index, stage_count) = (context.stage_index as u32, context.ledger.get_stage_count() as u32);
        match self {
            Self::Tensor(TensorKind::Activation | TensorKind::Targets) => stage_index,
            Self::Tensor(TensorKind::Gradient) => 2 * stage_count - 1 - stage_index,
            Self::Contribution => 2 * stage_count,
            Self::Sum => 2 * stage_count + 1,
        }
    }
}

/// Returns the first input of this node's microbatches for which `is_received` is false, with its sender.
pub(super) fn find_awaited_tensor(
    context: &Context,
    scope: &StepScope,
    is_received: impl Fn(TensorKind, u32) -> bool,
) -> Option<(AwaitedInput, MemberId)> {
    TensorKind::ALL.into_iter().find_map(|kind| {
        let index = scope.routes.owned_indices.iter().find(|index| !is_received(kind, **index))?;
        Some((AwaitedInput::Tensor(kind), scope.routes.get_source(context, kind, *index)?))
    })
}
