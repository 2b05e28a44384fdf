//! The model's shape and its division into stages.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ModelError, RopeScaling};

/// The upper bound of every dimension, which keeps products of dimensions far from overflow.
const MAX_DIMENSION: usize = 1 << 20;
const MAX_BLOCK_COUNT: usize = 1 << 12;
/// A smaller embedding is too cheap to justify moving blocks.
const MIN_BALANCED_EMBEDDING_VALUE_COUNT: usize = 1 << 20;

/// The operand type of the matrix products in training passes. Sums, weights, updates and inference are always f32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TrainingPrecision {
    /// The same gradient bits on every CPU, for reproducing a run across machines. It is not the default because it is
    /// a third slower and doubles the tapes, for a loss that is at most 0.5% lower (journal/bf16-training.md).
    F32,
    /// bf16 dot products on CPUs with AVX-512 BF16, and f32 on the others.
    #[default]
    Bf16,
    /// Like `Bf16`, except that most x86 CPUs round the operands of a block's weight products to 8 bits. That almost
    /// halves the passes of wide models, which have it by default. Small ones lose their fused path (journal/int8-passes.md).
    Int8,
}

/// How the residual stream passes through a narrow boundary. `journal/narrow-boundary.md` compares the variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BoundaryKind {
    /// The entry and the exit are an untrained skip path. A stage's first attention reads the incoming boundary, and
    /// its last feed-forward network writes the outgoing one, so no parameter serves a dropped channel.
    #[default]
    Skip,
    /// Like [`Self::Skip`], but fixed features of the token fill the dropped channels. That lowers the loss of short
    /// runs with large vocabularies. It is off because every stage then receives the token IDs, of prompts too; turn
    /// it on only if all text is public (`journal/narrow-boundary.md`).
    TokenFeatures,
    /// A trained entry and exit around full-width blocks, as in runs that version 0.1.0 created.
    Trained,
}

/// How the blocks are divided among the stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BlockLayout {
    /// The stages with a large embedding or head get the block count that minimizes the largest stage.
    #[default]
    Balanced,
    /// Ignores the embedding and the head, as in runs that version 0.1.0 created.
    Even,
}

/// The shape of a Llama-style decoder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// The number of pipeline stages.
    pub stage_count: usize,
    /// The total number of blocks; a stage may have none. `None` means one a stage.
    pub block_count: Option<usize>,
    pub block_layout: BlockLayout,
    /// The width of the residual stream.
    pub width: usize,
    /// The hidden width of the SwiGLU feed-forward network.
    pub ffn_width: usize,
    /// The number of query heads.
    pub head_count: usize,
    /// The number of key and value heads. `None` means `head_count`.
    pub key_value_head_count: Option<usize>,
    /// The width of one attention head. `None` means `width / head_count`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub head_width: Option<usize>,
    /// The number of tokens in a training sequence. Inference is not limited by it.
    pub sequence_length: usize,
    /// The number of distinct tokens.
    pub vocabulary_size: usize,
    /// The base of the rotary position embedding's frequencies.
    pub rope_theta: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rope_scaling: Option<RopeScaling>,
    /// The constant that RMSNorm adds to the mean square.
    pub norm_epsilon: f32,
    /// Applies RMSNorm to each head's queries and keys. It bounds the attention scores, and is off because it raised
    /// the loss of scale models by 0.3% or more; turn it on if a run diverges (`journal/recipe.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub qk_norm: bool,
    /// Adds frozen biases to the queries, keys and values, as Qwen2 does. Only an import makes them nonzero.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub qkv_bias: bool,
    /// Applies RMSNorm with frozen gains to each head's queries and keys before RoPE, as Qwen3 does.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub qk_gain: bool,
    /// Takes half of each key's channels from the preceding position, so that one attention layer can find what
    /// followed an earlier occurrence of a token. Scale models need fewer tokens with it. It is off because small
    /// stages lose their fused kernels; turn it on for a wide model (`journal/recipe.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub key_shift: bool,
    /// In training and validation, attention does not reach back past this token. Inference treats a request as one
    /// document. Every stage learns the token's positions. It lowers the loss by 1% on short documents, and is off
    /// because byte tokens have no separator; with a tokenizer, set it to "auto" in `--config` (`journal/recipe.md`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub document_separator: Option<u32>,
    /// The width of a narrow boundary. `None` means a frozen square exit.
    pub boundary_width: Option<usize>,
    /// Has no effect without `boundary_width`.
    pub boundary_kind: BoundaryKind,
    /// The number of preceding positions whose boundary rows a stage reads beside a position's own, in the channels
    /// that a [`BoundaryKind::Skip`] boundary leaves empty. It lowers the loss, and is 0 because it makes a copy from
    /// a held stage cheaper. Set it to 2 if the weights need not stay secret (`journal/shifts-and-audit.md`).
    #[serde(skip_serializing_if = "is_zero")]
    pub token_shift_count: usize,
    /// The stages before this one have neither shift. With the shifts, the leading stages compute more of the model's
    /// function, so their holders complete a copy sooner. Set it above the last unguarded stage (`journal/recipe.md`).
    #[serde(skip_serializing_if = "is_zero")]
    pub first_shifted_stage: usize,
    /// The width of the embedding and of the head. The first attention reads that many channels, and the last
    /// feed-forward network writes that many, as at a narrow boundary. `None` means the width of the residual stream.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embedding_width: Option<usize>,
    /// The largest width that gets a Haar-distributed transform. Wider bases get randomized Hadamard rounds, whose
    /// cost per weight grows with the logarithm of the width. Raise it to use Haar transforms everywhere, if slower
    /// rotations are acceptable (`journal/transforms.md`).
    pub max_haar_width: usize,
    /// The operand type of the products in forward and backward passes.
    pub training_precision: TrainingPrecision,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self {
            stage_count: 32,
            block_count: None,
            block_layout: BlockLayout::default(),
            width: 128,
            ffn_width: 352,
            head_count: 4,
            key_value_head_count: None,
            head_width: None,
            sequence_length: 128,
            vocabulary_size: 256,
            rope_theta: 10_000.0,
            rope_scaling: None,
            norm_epsilon: 1e-5,
            qk_norm: false,
            qkv_bias: false,
            qk_gain: false,
            key_shift: false,
            document_separator: None,
            boundary_width: None,
            boundary_kind: BoundaryKind::default(),
            token_shift_count: 0,
            first_shifted_stage: 0,
            embedding_width: None,
            max_haar_width: 256,
            training_precision: TrainingPrecision::default(),
        }
    }
}

impl ModelConfig {
    /// Checks every parameter. All other functions of this crate assume a valid configuration.
    pub fn validate(&self) -> Result<(), ModelError> {
        let key_value_head_count = self.get_key_value_head_count();
        for (parameter, value, maximum) in [
            ("model.stage_count", self.stage_count, MAX_BLOCK_COUNT),
            ("model.block_count", self.get_block_count(), MAX_BLOCK_COUNT),
            ("model.width", self.width, MAX_DIMENSION),
            ("model.ffn_width", self.ffn_width, MAX_DIMENSION),
            ("model.head_count", self.head_count, self.width),
            ("model.key_value_head_count", key_value_head_count, self.head_count),
            ("model.sequence_length", self.sequence_length, MAX_DIMENSION),
            ("model.vocabulary_size", self.vocabulary_size, MAX_DIMENSION),
            ("model.boundary_width", self.get_boundary_width(), self.width),
            ("model.embedding_width", self.embedding_width.unwrap_or(self.width), self.width),
        ] {
            let requirement = format!("must be between 1 and {maximum}");
            ModelError::check_config((1..=maximum).contains(&value), parameter, value, requirement)?;
        }
        if let Some(head_width) = self.head_width {
            let maximum = MAX_DIMENSION / self.head_count;
            let is_valid = (2..=maximum).contains(&head_width) && head_width.is_multiple_of(2);
            ModelError::check_config(
                is_valid,
                "model.head_width",
                head_width,
                format!("must be even and between 2 and {maximum}"),
            )?;
        }
        self.rope_scaling.iter().try_for_each(RopeScaling::validate)?;
        ModelError::check_config(
            self.head_width.is_some() || self.width.is_multiple_of(2 * self.head_count),
            "model.width",
            self.width,
            format!("must be a multiple of twice head_count {}", self.head_count),
        )?;
        ModelError::check_config(
            self.head_count.is_multiple_of(key_value_head_count),
            "model.key_value_head_count",
            key_value_head_count,
            format!("must divide head_count {}", self.head_count),
        )?;
        ModelError::check_config(
            self.boundary_kind != BoundaryKind::TokenFeatures || self.get_boundary_width() < self.width,
            "model.boundary_width",
            self.get_boundary_width(),
            format!("must be below width {} with boundary_kind \"token_features\"", self.width),
        )?;
        if let Some(embedding_width) = self.embedding_width {
            let has_end_blocks =
                [0, self.stage_count - 1].iter().all(|&index| !self.get_stage_blocks(index).is_empty());
            ModelError::check_config(
                has_end_blocks && self.stage_count > 1 && self.get_boundary_kind() != Some(BoundaryKind::Trained),
                "model.embedding_width",
                embedding_width,
                "needs a first and a last stage with at least one block each, and a boundary_kind other than \"trained\"",
            )?;
        }
        ModelError::check_config(
            self.token_shift_count == 0
                || self.get_boundary_kind() == Some(BoundaryKind::Skip)
                    && self.token_shift_count < self.width / self.get_boundary_width(),
            "model.token_shift_count",
            self.token_shift_count,
            format!(
                "needs boundary_kind \"skip\", and must be below width {} / boundary_width {}",
                self.width,
                self.get_boundary_width()
            ),
        )?;
        ModelError::check_config(
            self.first_shifted_stage < self.stage_count,
            "model.first_shifted_stage",
            self.first_shifted_stage,
            format!("must be below stage_count {}", self.stage_count),
        )?;
        if let Some(token) = self.document_separator {
            ModelError::check_config(
                self.vocabulary_size > (token as usize).max(1),
                "model.document_separator",
                token,
                format!("must be below vocabulary_size {}, which must be at least 2", self.vocabulary_size),
            )?;
        }
        for (parameter, value) in [("model.rope_theta", self.rope_theta), ("model.norm_epsilon", self.norm_epsilon)] {
            ModelError::check_config(
                value.is_normal() && value > 0.0,
                parameter,
                value,
                "must be finite and positive",
            )?;
        }
        Ok(())
    }

    pub(crate) fn check_tokens(&self, tokens: &[u32]) -> Result<(), ModelError> {
        let vocabulary_size = self.vocabulary_size;
        match tokens.iter().find(|&&token| token as usize >= vocabulary_size) {
            Some(&token) => Err(ModelError::TokenOutOfRange { token, vocabulary_size }),
            None => Ok(()),
        }
    }

    /// Returns the total number of blocks.
    pub fn get_block_count(&self) -> usize {
        self.block_count.unwrap_or(self.stage_count)
    }

    /// Returns the model-wide indices of a stage's blocks.
    pub fn get_stage_blocks(&self, stage_index: usize) -> Range<usize> {
        let (block_count, end_block_count) = (self.get_block_count(), self.choose_end_block_count());
        let divide_evenly = |index, block_count, stage_count| (index * block_count + stage_count / 2) / stage_count;
        let get_first_block = |index: usize| match end_block_count {
            Some(count) if (1..self.stage_count).contains(&index) => {
                count + divide_evenly(index - 1, block_count - 2 * count, self.stage_count - 2)
            }
            _ => divide_evenly(index, block_count, self.stage_count),
        };
        get_first_block(stage_index)..get_first_block(stage_index + 1)
    }

    /// Returns the block count of the first stage and of the last, or `None` if they get an even share.
    fn choose_end_block_count(&self) -> Option<usize> {
        let block_count = self.get_block_count();
        let embedding_size = self.vocabulary_size * self.embedding_width.unwrap_or(self.width);
        if self.block_layout == BlockLayout::Even
            || self.stage_count < 3
            || embedding_size < MIN_BALANCED_EMBEDDING_VALUE_COUNT
        {
            return None;
        }
        let block_size =
            self.width * (2 * self.get_query_width() + 2 * self.get_key_value_width() + 3 * self.ffn_width);
        let max_count = block_count / self.stage_count;
        // Next to a narrow boundary, an embedding or a head without a block has only the boundary's rank.
        let min_count = usize::from(self.boundary_width.or(self.embedding_width).is_some()).min(max_count);
        (min_count..=max_count).min_by_key(|count| {
            let middle_block_count = (block_count - 2 * count).div_ceil(self.stage_count - 2);
            (embedding_size + count * block_size).max(middle_block_count * block_size)
        })
    }

    /// Returns the number of key and value heads.
    pub fn get_key_value_head_count(&self) -> usize {
        self.key_value_head_count.unwrap_or(self.head_count)
    }

    /// Returns the width of one attention head.
    pub fn get_head_width(&self) -> usize {
        self.head_width.unwrap_or(self.width / self.head_count)
    }

    /// Returns the width of all query heads together.
    pub fn get_query_width(&self) -> usize {
        self.head_count * self.get_head_width()
    }

    /// Returns the width of all key heads together, which is also that of all value heads.
    pub fn get_key_value_width(&self) -> usize {
        self.get_key_value_head_count() * self.get_head_width()
    }

    /// Returns the number of channels of a boundary, which is the width of a row of activation gradients.
    pub fn get_boundary_width(&self) -> usize {
        self.boundary_width.unwrap_or(self.width)
    }

    /// Returns the kind of the boundaries, if they are narrow.
    pub fn get_boundary_kind(&self) -> Option<BoundaryKind> {
        self.boundary_width.map(|_| self.boundary_kind)
    }

    /// Returns the number of preceding positions whose boundary rows a stage reads. Only blocks have channels for them.
    pub fn get_token_shift_count(&self, stage_index: usize) -> usize {
        let is_shifted =
            stage_index >= self.first_shifted_stage.max(1) && !self.get_stage_blocks(stage_index).is_empty();
        if is_shifted { self.token_shift_count } else { 0 }
    }

    /// Returns whether token IDs cross the boundaries.
    pub fn has_token_features(&self) -> bool {
        self.get_boundary_kind() == Some(BoundaryKind::TokenFeatures)
    }

    /// Returns whether a row of activations ends in a token ID; see [`Self::append_token_column`].
    pub fn has_token_column(&self) -> bool {
        self.has_token_features() || self.document_separator.is_some()
    }

    /// Returns the width of a row of activations: the boundary's channels and the token column, if there is one.
    pub fn get_activation_width(&self) -> usize {
        self.get_boundary_width() + usize::from(self.has_token_column())
    }
}
