//! A discarded pass before a process's first step.
//!
//! The first pass starts threads and touches fresh memory. Inside a step the stages would pay for that one after
//! another, and here they pay at the same time (`journal/headroom.md`).

use shapeshift_model::compute::{StateId, WarmUpJob};

use crate::context::Context;
use crate::io::{JobLane, JobPriority};
use crate::replica::ReplicaJobResult;

pub(in crate::replica) fn submit_warm_up(context: &mut Context, state: StateId) {
    let config = context.ledger.get_config();
    let sequence_count = config.training.microbatch_sequences.min(config.get_sequences_per_step());
    let token_count = sequence_count * config.model.sequence_length;
    let replica_count = config
        .placement
        .get_formation_size(context.stage_index)
        .max(context.ledger.replicas[context.stage_index].len());
    let microbatch_count = (config.get_microbatch_count() as usize).div_ceil(replica_count.max(1));
    let tape_byte_limit = context.environment.memory_limits.tape_byte_count;
    let job = WarmUpJob { state, token_count, microbatch_count, tape_byte_limit };
    context.submit_job(JobLane::Pipeline, JobPriority::Deferred, job, |result| {
        Box::new(ReplicaJobResult::WarmedUp(result))
    });
}
