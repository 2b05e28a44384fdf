//! A discarded pass before a process's first step.
//!
//! The first pass starts threads and touches fresh memory. Inside a step the stages would pay for that one after
//! another, and here they pay at the same time (`journal/headroom.md`).

use std::sync::Arc;

use shapeshift_model::{GradientSum, ModelError, StageInput, StageState, StageWeights};

use super::ReplicaJobResult;
use crate::context::Context;
use crate::io::{JobLane, JobOutput, JobPriority};

pub(super) fn submit_warm_up(context: &mut Context, state: Arc<StageState>) {
    let config = context.ledger.get_config();
    let sequence_count = config.training.microbatch_sequences.min(config.get_sequences_per_step());
    let token_count = sequence_count * config.model.sequence_length;
    context.submit_job(JobLane::Pipeline, JobPriority::Deferred, move || {
        JobOutput::Replica(ReplicaJobResult::WarmedUp(run_pass(state.get_weights(), token_count)))
    });
}

fn run_pass(weights: &StageWeights, token_count: usize) -> Result<(), ModelError> {
    let (tokens, values) = (vec![0; token_count], vec![1.0; token_count * weights.get_config().get_boundary_width()]);
    let input =
        if weights.get_stage_index() == 0 { StageInput::Tokens(&tokens) } else { StageInput::Activations(&values) };
    let weight_tape = if weights.is_last_stage() {
        weights.compute_loss(input, &tokens, 1.0)?.2
    } else {
        weights.backward(weights.forward(input)?.1, &values)?.1
    };
    weights.accumulate_gradient(weight_tape, &mut GradientSum::new(weights));
    Ok(())
}
