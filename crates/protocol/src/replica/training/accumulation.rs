//! The deferred jobs that add weight gradients to a replica's sum, after the input gradients have left.

use std::sync::Arc;

use shapeshift_model::Layout;
use shapeshift_model::compute::{AccumulateJob, GradientSumId, StateId, SumTarget, WeightTapeId};

use super::pipeline::PipelineJobOutput;
use super::reduction::list_stripes;
use super::step::{StepJobOutput, StepScope};
use crate::context::Context;
use crate::io::{JobLane, JobPriority};

/// The multiply-adds up to which microbatches share a job: under a millisecond, for which a pass may have to wait.
const MAX_BATCH_WORK: usize = 90_000_000;
const MAX_BATCH_LENGTH: usize = 4;

/// The backward passes of one step that have started and whose weight tapes are not yet released. Each holds a clone of
/// `Environment::weight_tape_marker`, so dropping the step releases them.
#[derive(Default)]
pub(super) struct WeightTapeCount(Vec<Arc<()>>);

impl WeightTapeCount {
    pub fn add_tapes(&mut self, context: &Context, count: usize) {
        self.0.extend(std::iter::repeat_n(context.environment.weight_tape_marker.clone(), count));
    }

    pub fn release_tapes(&mut self, count: usize) {
        self.0.truncate(self.0.len() - count);
    }
}

/// Whether another backward pass may start. The steps in flight pool their limits. With a limit each, the oldest step
/// would have few jobs queued, and later steps would get most of the processor (`journal/path-windows.md`).
pub(super) fn has_weight_tape_memory(context: &Context) -> bool {
    let step_count = context.ledger.get_config().get_max_lag(context.stage_index) as usize + 1;
    let max_tape_count = context.environment.memory_limits.weight_tape_count.saturating_mul(step_count);
    Arc::strong_count(&context.environment.weight_tape_marker) <= max_tape_count
}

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
        let work = value_count * config.get_microbatch_tokens();
        Self {
            max_deferred_byte_count: if is_striped { context.environment.memory_limits.deferred_byte_count } else { 0 },
            max_batch_length: MAX_BATCH_LENGTH
                .min(MAX_BATCH_WORK / work.max(1))
                .min(context.environment.memory_limits.weight_tape_count),
        }
    }

    pub fn create_target(&self, state: &StateId, sum: &GradientSumId) -> SumTarget {
        SumTarget { state: state.clone(), sum: sum.clone(), max_deferred_byte_count: self.max_deferred_byte_count }
    }
}

impl AccumulationBatch {
    pub fn submit_job(self, context: &mut Context, scope: &StepScope, priority: JobPriority) {
        let (indices, tapes) = self.tapes.into_iter().unzip();
        let sum = self.target.sum.clone();
        let job = AccumulateJob { target: self.target, tapes };
        scope.submit_job(context, JobLane::Pipeline, priority, job, |result| {
            StepJobOutput::Pipeline(PipelineJobOutput::Accumulated { indices, sum, result })
        });
    }
}
