//! The deferred jobs that add weight gradients to a replica's sum, after the input gradients have left.

use std::sync::{Arc, Mutex, PoisonError};

use shapeshift_model::{GradientAccumulator, StageState, WeightTape};

use super::pipeline::PipelineJobOutput;
use super::reduction::list_stripes;
use super::step::{StepJobOutput, StepScope};
use crate::context::Context;
use crate::genesis::Genesis;
use crate::io::{JobLane, JobPriority};

/// Bounds the operands of the weight gradients that wait for a striped reduction.
const MAX_DEFERRED_BYTE_COUNT: usize = 512 << 20;
/// The multiply-adds up to which microbatches share a job: under a millisecond, for which a pass may have to wait.
const MAX_BATCH_WORK: usize = 90_000_000;
const MAX_BATCH_LENGTH: usize = 4;
/// The weight tapes that may exist at once whatever the memory limit, so that the compute thread has work.
const MIN_WEIGHT_TAPE_LIMIT: usize = 2;

/// The sum of this replica's weight gradients. The first job that needs it allocates it.
pub(super) type SharedSum = Arc<Mutex<Option<GradientAccumulator>>>;

/// Microbatches that share one job, and thereby one wake-up of the event loop.
pub(super) struct AccumulationBatch {
    pub state: Arc<StageState>,
    pub sum: SharedSum,
    pub sum_generation: u32,
    /// Each microbatch's index and tape.
    pub tapes: Vec<(u32, WeightTape)>,
}

/// Calls `operation` on `sum`, which starts as a zero gradient for `state`.
pub(super) fn update_sum(
    sum: &SharedSum,
    genesis: &Genesis,
    state: Arc<StageState>,
    operation: impl FnOnce(&mut GradientAccumulator),
) {
    operation(sum.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert_with(|| {
        let is_striped = list_stripes(&genesis.config, state.get_weights().get_stage_index()).len() > 1;
        GradientAccumulator::new(state, if is_striped { MAX_DEFERRED_BYTE_COUNT } else { 0 })
    }));
}

fn count_microbatch_rows(context: &Context) -> usize {
    let config = context.ledger.get_config();
    config.training.microbatch_sequences * config.model.sequence_length
}

/// Returns how many weight tapes fit in `tape_byte_limit`, from the size of one in f32.
pub(super) fn get_weight_tape_limit(context: &Context) -> usize {
    let model = &context.ledger.get_config().model;
    let is_last_stage = context.stage_index + 1 == model.stage_count;
    let block_width = model.get_stage_blocks(context.stage_index).len() * (8 * model.width + 3 * model.ffn_width);
    let output_width = model.width + if is_last_stage { model.vocabulary_size } else { 0 };
    let byte_count = size_of::<f32>() * count_microbatch_rows(context) * (block_width + output_width);
    (context.environment.tape_byte_limit / byte_count).max(MIN_WEIGHT_TAPE_LIMIT)
}

impl AccumulationBatch {
    /// Returns whether one more microbatch would exceed the limits of a job.
    pub fn is_full(&self, context: &Context) -> bool {
        let work = self.state.get_weights().get_layout().get_trainable_value_count() * count_microbatch_rows(context);
        self.tapes.len() >= MAX_BATCH_LENGTH.min(MAX_BATCH_WORK / work.max(1))
    }

    pub fn submit_job(self, context: &mut Context, scope: &StepScope) {
        let Self { state, sum, sum_generation, tapes } = self;
        let genesis = context.ledger.genesis.clone();
        scope.submit_job(context, JobLane::Pipeline, JobPriority::Deferred, move || {
            let (indices, tapes): (Vec<u32>, Vec<WeightTape>) = tapes.into_iter().unzip();
            update_sum(&sum, &genesis, state, |sum| tapes.into_iter().for_each(|tape| sum.add_microbatch(tape)));
            StepJobOutput::Pipeline(PipelineJobOutput::Accumulated { indices, sum_generation })
        });
    }
}
