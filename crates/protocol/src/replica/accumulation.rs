//! The deferred jobs that add weight gradients to a replica's sum, after the input gradients have left.

use shapeshift_model::Layout;
use shapeshift_model::compute::{AccumulateJob, GradientSumId, StateId, SumTarget, WeightTapeId};

use super::pipeline::PipelineJobOutput;
use super::reduction::list_stripes;
use super::step::{StepJobOutput, StepScope};
use crate::context::Context;
use crate::io::{JobLane, JobPriority};

/// Bounds the operands of the weight gradients that wait for a striped reduction.
const MAX_DEFERRED_BYTE_COUNT: usize = 512 << 20;
/// The multiply-adds up to which microbatches share a job: under a millisecond, for which a pass may have to wait.
const MAX_BATCH_WORK: usize = 90_000_000;
const MAX_BATCH_LENGTH: usize = 4;
/// The weight tapes that may exist at once whatever the memory limit, so that the compute thread has work.
const MIN_WEIGHT_TAPE_LIMIT: usize = 2;

/// Microbatches that share one job, and thereby one wake-up of the event loop.
pub(super) struct AccumulationBatch {
    pub target: SumTarget,
    /// Each microbatch's index and tape.
    pub tapes: Vec<(u32, WeightTapeId)>,
}

/// What the size of a stage implies for its accumulation jobs.
#[derive(Default)]
pub(super) struct AccumulationLimits {
    max_deferred_byte_count: usize,
    pub max_batch_length: usize,
}

impl AccumulationLimits {
    pub fn new(context: &Context) -> Self {
        let config = context.ledger.get_config();
        let is_striped = list_stripes(config, context.stage_index).len() > 1;
        let value_count = Layout::new(&config.model, context.stage_index).get_trainable_value_count();
        let work = value_count * count_microbatch_rows(context);
        Self {
            max_deferred_byte_count: if is_striped { MAX_DEFERRED_BYTE_COUNT } else { 0 },
            max_batch_length: MAX_BATCH_LENGTH.min(MAX_BATCH_WORK / work.max(1)),
        }
    }

    pub fn create_target(&self, state: &StateId, sum: &GradientSumId) -> SumTarget {
        SumTarget { state: state.clone(), sum: sum.clone(), max_deferred_byte_count: self.max_deferred_byte_count }
    }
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
    pub fn submit_job(self, context: &mut Context, scope: &StepScope) {
        let (indices, tapes) = self.tapes.into_iter().unzip();
        let sum = self.target.sum.clone();
        let job = AccumulateJob { target: self.target, tapes };
        scope.submit_job(context, JobLane::Pipeline, JobPriority::Deferred, job, |result| {
            StepJobOutput::Pipeline(PipelineJobOutput::Accumulated { indices, sum, result })
        });
    }
}
