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
    let replica_count = config
        .placement
        .get_formation_size(context.stage_index)
        .max(context.ledger.replicas[context.stage_index].len());
    let microbatch_count = (config.get_microbatch_count() as usize).div_ceil(replica_count.max(1));
    let tape_byte_limit = context.environment.tape_byte_limit;
    context.submit_job(JobLane::Pipeline, JobPriority::Deferred, move || {
        let result = run_pass(state.get_weights(), token_count, microbatch_count, tape_byte_limit);
        JobOutput::Replica(ReplicaJobResult::WarmedUp(result))
    });
}

/// Where the process retains the tapes' memory, it also touches that of `microbatch_count` microbatches.
fn run_pass(
    weights: &StageWeights,
    token_count: usize,
    microbatch_count: usize,
    tape_byte_limit: usize,
) -> Result<(), ModelError> {
    let (tokens, values) = (vec![0; token_count], vec![1.0; token_count * weights.get_config().get_boundary_width()]);
    let input =
        if weights.get_stage_index() == 0 { StageInput::Tokens(&tokens) } else { StageInput::Activations(&values) };
    let mut copy_count = 0;
    let weight_tape = if weights.is_last_stage() {
        weights.compute_loss(input, &tokens, 1.0)?.2
    } else {
        let (_, tape) = weights.forward(input)?;
        if weights.retains_step_memory() {
            copy_count = microbatch_count.min(tape_byte_limit / tape.get_byte_count().max(1)).saturating_sub(1);
        }
        drop(vec![tape.clone(); copy_count]);
        weights.backward(tape, &values)?.1
    };
    drop(vec![weight_tape.clone(); copy_count]);
    weights.accumulate_gradient(weight_tape, &mut GradientSum::new(weights));
    Ok(())
}
