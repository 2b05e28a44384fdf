//! The job that runs a batch of inference rows through one stage.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CacheId, StateId};
use crate::EncodedBases;
use crate::answer_options::AnswerOptions;
use crate::sampler::{SampledToken, Sampling};

/// What the last stage derives from a chunk's logits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutputKind {
    /// Nothing: the prompt continues in the next chunk.
    Empty,
    /// A sample after each node of the draft tree.
    Samples(Sampling),
    /// Each row's target with its log-probability.
    Scores,
    /// `Empty` or, with `sampling`, `Samples`. If `options.scores_prompt`, the targets of all other rows come first. Each
    /// target and sample is followed by its `options.top_count` most probable alternatives.
    Detailed { sampling: Option<Sampling>, options: AnswerOptions, earlier_sample_count: u32 },
}

impl OutputKind {
    pub fn is_valid(&self, vocabulary_size: usize) -> bool {
        match self {
            Self::Empty | Self::Scores => true,
            Self::Samples(sampling) => sampling.is_valid(),
            Self::Detailed { sampling, options, .. } => {
                sampling.iter().all(Sampling::is_valid) && options.is_valid(vocabulary_size)
            }
        }
    }
}

/// Computes the valid items together. An invalid item does not affect the others.
pub struct InferenceJob {
    pub state: StateId,
    /// Defines `state` if no earlier job has bound it.
    pub source: Option<StateSource>,
    pub items: Vec<InferenceItem>,
}

/// The interior of one version between the boundary bases of another that has the same private basis.
#[derive(Clone)]
pub struct StateSource {
    pub interior: StateId,
    /// `None` for a model of one stage, which has no boundary.
    pub bases: Option<EncodedBases>,
}

/// The next rows of one sequence: consecutive tokens, then a draft tree whose root is the last of them.
pub struct InferenceItem {
    pub cache: CacheId,
    /// The rows of the previous item that stay in the cache.
    pub retained_rows: Vec<u32>,
    /// The index in the sequence of the first token. The cache drops its positions from there on.
    pub start_index: usize,
    /// The positive number of consecutive tokens.
    pub token_count: u32,
    /// Each draft's parent node, which precedes it. Node 0 is the root.
    pub draft_parents: Vec<u16>,
    /// Little-endian u32 tokens at stage 0, and f32 activations elsewhere.
    pub payload: Bytes,
    pub output: OutputKind,
    /// At the last stage, one for each row that `output` scores.
    pub targets: Vec<u32>,
    /// At the last stage, the answer so far, if `output` has penalties.
    pub earlier_samples: Vec<u32>,
    /// At the last stage, the tokens that may be sampled after each node, as bits, if `output` has masks.
    pub masks: Vec<Bytes>,
}

/// The result of one [`InferenceItem`].
#[derive(Debug, PartialEq)]
pub enum InferenceOutput {
    Activations(Bytes),
    Tokens(Vec<SampledToken>),
    /// The input is malformed, or the output is not finite.
    Invalid,
    /// The backend has lost the item's cache.
    MissingCache,
}
