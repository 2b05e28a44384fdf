//! The jobs of a training step: passes, accumulation and reduction. Tensors enter and leave in their wire encoding.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{GradientSumId, StateId, TapeId, WeightTapeId};
use crate::{LossSum, Residual};

/// What a tensor between two stages contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TensorKind {
    Activation,
    Gradient,
    /// Token IDs, from stage 0 straight to the last stage.
    Targets,
}

impl TensorKind {
    pub const ALL: [Self; 3] = [Self::Activation, Self::Gradient, Self::Targets];

    /// The stage from which `stage_index` receives this kind.
    pub fn get_source_stage(self, stage_index: usize, stage_count: usize) -> Option<usize> {
        let is_last = stage_index + 1 == stage_count;
        match self {
            Self::Activation => stage_index.checked_sub(1),
            Self::Gradient => (!is_last).then_some(stage_index + 1),
            Self::Targets => is_last.then_some(0),
        }
    }

    /// The stage to which `stage_index` sends this kind.
    pub fn get_destination_stage(self, stage_index: usize, stage_count: usize) -> Option<usize> {
        match self {
            Self::Activation => Self::Gradient.get_source_stage(stage_index, stage_count),
            Self::Gradient => Self::Activation.get_source_stage(stage_index, stage_count),
            Self::Targets => (stage_index == 0).then_some(stage_count - 1),
        }
    }
}

/// The training tokens of one microbatch.
pub trait Corpus: Send {
    /// Returns the inputs and the targets in the order that `data_seed` determines.
    fn read_sequences(&self, data_seed: &[u8; 32], sequence_length: usize) -> Result<(Vec<u32>, Vec<u32>), String>;
}

/// Where a microbatch's input comes from.
pub enum PassInput {
    Corpus(Box<dyn Corpus>),
    Activation(Bytes),
}

/// The forward pass of one microbatch, on any stage but the last.
pub struct ForwardJob {
    pub state: StateId,
    pub sequences: Range<u64>,
    pub input: PassInput,
}

/// The output of a [`ForwardJob`].
pub struct ForwardOutput {
    pub activation: Bytes,
    /// Only at stage 0.
    pub targets: Option<Bytes>,
    pub tape: TapeId,
    pub tape_byte_count: usize,
}

/// Computes a microbatch's input gradient. It repeats `forward` if `tape` is absent or lost.
pub struct BackwardJob {
    pub forward: ForwardJob,
    pub tape: Option<TapeId>,
    pub output_gradient: Bytes,
}

/// The last stage's forward pass, loss and backward pass.
pub struct LossJob {
    pub state: StateId,
    pub sequences: Range<u64>,
    pub activation: Bytes,
    pub targets: Bytes,
}

/// The output of a [`BackwardJob`] or a [`LossJob`].
pub struct BackwardOutput {
    /// `None` at stage 0.
    pub gradient: Option<Bytes>,
    pub weight_tape: WeightTapeId,
    /// The summed cross-entropy; zero before the last stage.
    pub loss: LossSum,
}

/// A discarded pass that starts threads and touches the memory of `microbatch_count` tapes, up to `tape_byte_limit`.
pub struct WarmUpJob {
    pub state: StateId,
    pub token_count: usize,
    pub microbatch_count: usize,
    pub tape_byte_limit: usize,
}

/// A gradient sum, with what the first job that uses it needs to allocate it.
#[derive(Clone)]
pub struct SumTarget {
    pub state: StateId,
    pub sum: GradientSumId,
    /// Bounds the operands of the products that wait until their shard is encoded.
    pub max_deferred_byte_count: usize,
}

/// Does the work of a step that needs no input, such as packing the weights.
pub struct PrepareJob(pub SumTarget);

/// Adds the weight gradients of some microbatches to a sum.
pub struct AccumulateJob {
    pub target: SumTarget,
    pub tapes: Vec<WeightTapeId>,
}

/// A range of [`crate::ReductionCodec`] blocks, and whether a fixed-width encoding of it is entropy-coded.
pub struct ShardFormat {
    pub blocks: Range<usize>,
    pub is_compressed: bool,
}

/// A contribution or a sum, and what its encoding left out.
pub struct EncodedShard {
    pub bytes: Bytes,
    pub residual: Residual,
}

/// Encodes shards of a finished sum, together with the residual of `parent`, the state that the step updates.
pub struct EncodeJob {
    pub parent: StateId,
    pub sum: GradientSumId,
    pub shards: Vec<ShardFormat>,
}

/// Adds the contributions to one shard in order, checks the sum's norm and encodes it.
pub struct ReduceJob {
    /// Each may be entropy-coded.
    pub contributions: Vec<Bytes>,
    pub shard: ShardFormat,
}
