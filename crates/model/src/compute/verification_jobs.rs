//! The jobs with which a replica checks the work of another (`docs/design/security.md`).

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{GradientSumId, PassInput, StateId, TensorKind};
use crate::Sketch;

/// The kinds of results that a replica sends in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultKind {
    Activation,
    InputGradient,
    Targets,
    WeightGradient,
    ShardSum,
}

impl From<TensorKind> for ResultKind {
    fn from(kind: TensorKind) -> Self {
        match kind {
            TensorKind::Activation => Self::Activation,
            TensorKind::Gradient => Self::InputGradient,
            TensorKind::Targets => Self::Targets,
        }
    }
}

impl fmt::Display for ResultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Activation => "activations",
            Self::InputGradient => "input gradients",
            Self::Targets => "targets",
            Self::WeightGradient => "weight gradients",
            Self::ShardSum => "shard sums",
        })
    }
}

/// What the passes of one microbatch read, besides the weights.
pub struct MicrobatchInputs {
    pub sequences: Range<u64>,
    pub input: PassInput,
    /// The output gradient, or at the last stage the targets. A forward pass ignores it.
    pub backward_input: Bytes,
}

/// The linear map from a weight gradient to a [`Sketch`] of one shard.
#[derive(Clone)]
pub struct ShardProjection {
    pub blocks: Range<usize>,
    pub seed: u64,
}

/// Adds the weight gradient of `microbatch` to `sum`, and returns the sketch of `sum`.
pub struct SketchJob {
    pub state: StateId,
    pub sum: GradientSumId,
    pub microbatch: MicrobatchInputs,
    pub projection: ShardProjection,
}

/// How a producer says that it has computed an output.
pub enum ClaimedWork {
    Tensor {
        kind: TensorKind,
        microbatch: MicrobatchInputs,
    },
    /// `sketches` has one term for each of the producer's microbatches. `microbatch` is that of `term_index`.
    Contribution {
        parent: StateId,
        projection: ShardProjection,
        sketches: Vec<Sketch>,
        term_index: usize,
        microbatch: MicrobatchInputs,
        /// The shard's sum, if the producer owns the shard.
        owned_sum: Option<Bytes>,
    },
    Sum {
        parent: StateId,
        blocks: Range<usize>,
        contributions: Vec<Bytes>,
    },
}

/// Repeats `work` on the weights `state`, and compares the result with the encoded `output`.
pub struct CheckJob {
    pub state: StateId,
    pub work: ClaimedWork,
    pub output: Bytes,
}

/// The outcome of a [`CheckJob`].
#[derive(Clone, Debug, PartialEq)]
pub struct Check {
    pub finding: Finding,
    /// The distance from the recomputed result, as a multiple of the distance beyond which it is [`Finding::Wrong`].
    pub error_ratio: f64,
    /// Of the recomputed result, so that two checkers can compare theirs.
    pub sketch: Sketch,
}

/// In order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// So close that no honest checker finds the output wrong.
    Correct,
    /// Rounding can explain the difference.
    Plausible,
    /// Only the producer's quantization residual, which nobody else has, could explain the difference.
    Unverifiable,
    Wrong,
}
