//! One optimizer step, applied matrix by matrix while the rest of its gradient is still in transit.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rayon::prelude::*;

use crate::digest::{MatrixDigest, compute_matrix_digest};
use crate::numeric::{copy_in_parallel, get_min_task_length, split_buffer};
use crate::optimizer::{MatrixUpdate, OptimizerState, Step, get_second_moment_count};
use crate::{CodecConfig, ModelError, OptimizerConfig, ReductionCodec, StageState, StageWeights};

/// The largest factor on the configured peak learning rates.
pub const MAX_LEARNING_RATE_SCALE: f32 = 10.0;

/// A copy of a state in which the leading matrices are updated. The result does not depend on how the gradient was
/// divided among the calls. After an error it must be discarded.
pub struct PartialUpdate {
    config: OptimizerConfig,
    codec: ReductionCodec,
    learning_rate_scale: f32,
    weights: StageWeights,
    optimizer: OptimizerState,
    data_seed: [u8; 32],
    /// One for each matrix that is updated.
    matrix_digests: Vec<MatrixDigest>,
    gradient_norms: Mutex<BTreeMap<usize, f64>>,
}

impl PartialUpdate {
    /// Copies `parent`, whose master copy is dropped.
    pub fn new(
        parent: &StageState,
        optimizer_config: &OptimizerConfig,
        codec_config: &CodecConfig,
        learning_rate_scale: f32,
    ) -> Result<Self, ModelError> {
        let is_valid = (0.0..=MAX_LEARNING_RATE_SCALE).contains(&learning_rate_scale);
        ModelError::check_config(
            is_valid,
            "learning_rate_scale",
            learning_rate_scale,
            format!("must be between 0 and {MAX_LEARNING_RATE_SCALE}"),
        )?;
        let weights = parent.get_weights();
        weights.release_packed_matrices();
        let (model, stage_index) = (weights.get_config(), weights.get_stage_index());
        let codec = ReductionCodec::new(model, stage_index, codec_config);
        let mut optimizer = parent.optimizer.start_step(weights.get_layout());
        if let ReductionCodec::Whitened(codec) = &codec
            && optimizer.subspaces.is_empty()
        {
            optimizer.subspaces = codec.create_subspaces();
        }
        Ok(Self {
            config: optimizer_config.clone(),
            codec,
            learning_rate_scale,
            weights: weights.with_values(copy_in_parallel(weights.as_slice())),
            optimizer,
            data_seed: parent.get_data_seed(),
            matrix_digests: Vec::new(),
            gradient_norms: Mutex::default(),
        })
    }

    /// Updates the matrices that lie within `encoded_prefix`, the first blocks of the gradient. Each call's
    /// `encoded_prefix` must extend that of the previous one.
    pub fn apply_prefix(&mut self, encoded_prefix: &[u8]) -> Result<(), ModelError> {
        self.apply_prefix_with(encoded_prefix, |update| {
            update.apply_on_host();
            Ok(())
        })
    }

    /// Like [`Self::apply_prefix`], where `apply_update` has the effect of [`MatrixUpdate::apply_on_host`].
    pub fn apply_prefix_with<E: From<ModelError> + Send>(
        &mut self,
        encoded_prefix: &[u8],
        apply_update: impl Fn(MatrixUpdate) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let Self { config, codec, learning_rate_scale, weights, optimizer, matrix_digests, gradient_norms, .. } = self;
        let (layout, values) = weights.split_mut();
        let block_count = codec.count_blocks(encoded_prefix);
        let covered_count = codec.list_matrix_ends(layout).partition_point(|end| *end <= block_count);
        let (matrices, finished_count) = (&layout.get_trainable_matrices()[..covered_count], matrix_digests.len());
        let mut subspaces = optimizer.subspaces.iter_mut();
        let step = Step {
            config,
            learning_rate_scale: *learning_rate_scale,
            gradient_norms,
            update_count: optimizer.update_count,
        };
        let get_lengths = || matrices.iter().map(|matrix| matrix.get_range().len());
        (
            matrices,
            split_buffer(values, get_lengths()),
            split_buffer(&mut optimizer.momentum, get_lengths()),
            split_buffer(&mut optimizer.second_moments, matrices.iter().map(get_second_moment_count)),
            Vec::from_iter((0..matrices.len()).map(|index| (index, subspaces.next()))),
        )
            .into_par_iter()
            .skip(finished_count)
            .with_min_len(get_min_task_length(get_lengths().sum::<usize>() / matrices.len().max(1)))
            .try_for_each(|(matrix, weights, momentum, second_moments, (index, subspace))| {
                let (mut gradient, offset) = match &*codec {
                    ReductionCodec::FixedWidth(codec) => {
                        let blocks = codec.get_covering_blocks(matrix.get_range());
                        let offset = matrix.offset - codec.get_value_indices(blocks.clone()).start;
                        (codec.decode_blocks(encoded_prefix, blocks)?, offset)
                    }
                    ReductionCodec::Whitened(codec) => {
                        let subspace = subspace.expect("PartialUpdate::new creates the subspaces");
                        (codec.decode_matrix(encoded_prefix, index, subspace, config.max_gradient_norm)?, 0)
                    }
                };
                let gradient = &mut gradient[offset..][..weights.len()];
                let momentum = bytemuck::cast_slice_mut(momentum);
                apply_update(MatrixUpdate { step: &step, matrix, weights, gradient, momentum, second_moments })
            })?;
        let updated_matrices = matrices.iter().skip(finished_count);
        matrix_digests.extend(updated_matrices.map(|matrix| compute_matrix_digest(matrix, values, optimizer)));
        Ok(())
    }

    /// Updates the remaining matrices from the whole `encoded_gradient`.
    pub fn finish(mut self, encoded_gradient: &[u8]) -> Result<StageState, ModelError> {
        self.codec.check_whole_length(encoded_gradient)?;
        self.apply_prefix(encoded_gradient)?;
        let mut state =
            StageState::from_hashed_parts(self.weights, None, self.optimizer, self.data_seed, self.matrix_digests);
        state.gradient_norm = Some(self.gradient_norms.into_inner().into_values().fold(0.0, f64::hypot) as f32);
        Ok(state)
    }
}
