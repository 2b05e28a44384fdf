//! One optimizer step, applied matrix by matrix while the rest of its gradient is still in transit.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rayon::prelude::*;

use crate::codec::whitened::Subspace;
use crate::digest::{MatrixDigest, hash_values};
use crate::numeric::{Bf16, get_min_task_length, split_buffer};
use crate::optimizer::{MatrixUpdate, OptimizerState, Step, get_second_moment_count};
use crate::rounding::{MatrixValues, RoundedMatrix, StateRounding};
use crate::{CodecConfig, Layout, ModelError, OptimizerConfig, ReductionCodec, Residual, StageState, StageWeights};

/// The largest factor on the configured peak learning rates.
pub const MAX_LEARNING_RATE_SCALE: f32 = 10.0;

/// Matrices are updated in parallel only while their unrounded copies have this many values together.
const MAX_DECODED_VALUE_COUNT: usize = 1 << 25;

impl CodecConfig {
    /// Returns how many matrices of the stage with `layout` may be updated at the same time.
    pub fn count_parallel_matrices(&self, layout: &Layout) -> usize {
        let max_length = layout.get_trainable_matrices().iter().map(|matrix| matrix.get_range().len()).max();
        max_length
            .filter(|_| self.rounds_state(layout))
            .map_or(usize::MAX, |length| (MAX_DECODED_VALUE_COUNT / length).max(1))
    }
}

/// The weights and the momentum of the new state.
enum UpdatedValues {
    /// Copies of the parent's, which are updated in place.
    Dense(Vec<f32>, Vec<Bf16>),
    /// Those of the updated matrices.
    Rounded(Vec<(RoundedMatrix, RoundedMatrix)>),
}

/// A state in which the leading matrices are updated. The result does not depend on how the gradient was
/// divided among the calls. After an error it must be discarded.
pub struct PartialUpdate {
    config: OptimizerConfig,
    codec: ReductionCodec,
    learning_rate_scale: f32,
    parent_weights: StageWeights,
    parent_optimizer: Arc<OptimizerState>,
    parent_residual: Weak<Mutex<Residual>>,
    values: UpdatedValues,
    parallel_matrix_count: usize,
    /// Without the momentum.
    optimizer: OptimizerState,
    data_seed: [u8; 32],
    /// One for each matrix that is updated.
    matrix_digests: Vec<MatrixDigest>,
    gradient_norms: Mutex<BTreeMap<usize, f64>>,
}

impl PartialUpdate {
    /// Starts from `parent`, whose master copy is dropped.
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
        optimizer.rope_theta = optimizer_config.rope_theta.or(optimizer.rope_theta);
        if let ReductionCodec::Whitened(codec) = &codec
            && optimizer.subspaces.is_empty()
        {
            optimizer.subspaces = codec.create_subspaces();
        }
        let layout = weights.get_layout();
        let values = if codec_config.rounds_state(layout) {
            UpdatedValues::Rounded(Vec::new())
        } else {
            let mut momentum = parent.optimizer.momentum.to_vec(layout.get_trainable_matrices());
            momentum.resize(layout.get_trainable_value_count(), Bf16::default());
            UpdatedValues::Dense(weights.to_vec(), momentum)
        };
        Ok(Self {
            config: optimizer_config.clone(),
            codec,
            learning_rate_scale,
            parent_weights: weights.clone(),
            parent_optimizer: parent.optimizer.clone(),
            parent_residual: Arc::downgrade(&parent.residual),
            values,
            parallel_matrix_count: codec_config.count_parallel_matrices(layout),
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
        let layout = self.parent_weights.get_layout();
        let block_count = self.codec.count_blocks(encoded_prefix);
        let covered_count = self.codec.list_matrix_ends(layout).partition_point(|end| *end <= block_count);
        while self.matrix_digests.len() < covered_count {
            let end = covered_count.min(self.parallel_matrix_count.saturating_add(self.matrix_digests.len()));
            self.update_matrices(end, encoded_prefix, &apply_update)?;
        }
        Ok(())
    }

    /// Updates the remaining ones of the first `matrix_count` matrices in parallel.
    fn update_matrices<E: From<ModelError> + Send>(
        &mut self,
        matrix_count: usize,
        encoded_prefix: &[u8],
        apply_update: &(impl Fn(MatrixUpdate) -> Result<(), E> + Sync),
    ) -> Result<(), E> {
        let Self { config, codec, parent_weights, parent_optimizer, values, optimizer, gradient_norms, .. } = self;
        let (matrices, stage_index) =
            (&parent_weights.get_layout().get_matrices()[..matrix_count], parent_weights.get_stage_index());
        let (learning_rate_scale, update_count) = (self.learning_rate_scale, optimizer.update_count);
        let step = &Step { config, learning_rate_scale, gradient_norms, update_count };
        let get_lengths = || matrices.iter().map(|matrix| matrix.get_range().len());
        let mut dense_slices = match values {
            UpdatedValues::Dense(weights, momentum) => Vec::from_iter(
                split_buffer(weights, get_lengths()).into_iter().zip(split_buffer(momentum, get_lengths())),
            ),
            UpdatedValues::Rounded(_) => Vec::new(),
        }
        .into_iter();
        let mut subspaces = optimizer.subspaces.iter_mut();
        let results = (
            matrices,
            split_buffer(&mut optimizer.second_moments, matrices.iter().map(get_second_moment_count)),
            Vec::from_iter((0..matrix_count).map(|index| (index, dense_slices.next(), subspaces.next()))),
        )
            .into_par_iter()
            .skip(self.matrix_digests.len())
            .with_min_len(get_min_task_length(get_lengths().sum::<usize>() / matrix_count))
            .map(|(matrix, second_moments, (index, dense_slices, mut subspace))| {
                let (mut gradient, offset, moments) = match &*codec {
                    ReductionCodec::FixedWidth(codec) => {
                        let blocks = codec.get_covering_blocks(matrix.get_range());
                        let offset = matrix.offset - codec.get_value_indices(blocks.clone()).start;
                        (codec.decode_blocks(encoded_prefix, blocks)?, offset, None)
                    }
                    ReductionCodec::Whitened(codec) => {
                        let subspace = subspace.as_ref().expect("PartialUpdate::new creates the subspaces");
                        let (gradient, moments) = codec.decode_matrix(encoded_prefix, index, subspace)?;
                        (gradient, 0, Some(moments))
                    }
                };
                let advance_directions = |subspace: &mut Option<&mut Subspace>| {
                    let inputs = subspace.iter_mut().zip(moments);
                    inputs.for_each(|(subspace, it)| subspace.advance_directions(it, config.max_gradient_norm));
                };
                let mut update_values = move |weights: &mut [f32], momentum: &mut [Bf16]| {
                    let (gradient, momentum) =
                        (&mut gradient[offset..][..weights.len()], bytemuck::cast_slice_mut(momentum));
                    apply_update(MatrixUpdate { step, matrix, weights, gradient, momentum, second_moments })
                };
                if let Some((weights, momentum)) = dense_slices {
                    advance_directions(&mut subspace);
                    update_values(weights, momentum)?;
                    return Ok(([hash_values(weights), hash_values(momentum)], None));
                }
                // The directions advance on one thread, so the others decode the parent's matrices meanwhile.
                let ((), (mut weights, mut momentum)) = rayon::join(
                    || advance_directions(&mut subspace),
                    || {
                        let weights = parent_weights.get_stored_values().copy_matrix(index, matrix);
                        (weights, parent_optimizer.momentum.copy_matrix(index, matrix))
                    },
                );
                update_values(weights.get_values_mut(), momentum.get_values_mut())?;
                subspace.into_iter().for_each(Subspace::round_directions);
                let rounding = StateRounding { config, learning_rate_scale, update_count, stage_index };
                let (weights, momentum) = rayon::join(
                    || rounding.round_weights(matrix, weights.get_values_mut()),
                    || rounding.round_momentum(matrix, momentum.get_values_mut()),
                );
                Ok(([weights.get_digest(), momentum.get_digest()], Some((weights, momentum))))
            });
        for (digest, rounded) in results.collect::<Result<Vec<_>, E>>()? {
            self.matrix_digests.push(digest);
            if let UpdatedValues::Rounded(matrices) = values {
                matrices.extend(rounded);
            }
        }
        Ok(())
    }

    /// Returns the frozen matrix at `index`, which only the first rounding update changes.
    fn round_frozen_matrix(&self, index: usize) -> RoundedMatrix {
        let Self { ref config, learning_rate_scale, parent_weights: ref weights, .. } = *self;
        if let MatrixValues::Rounded(matrices) = weights.get_stored_values() {
            return matrices[index].clone();
        }
        let (update_count, stage_index) = (self.optimizer.update_count, weights.get_stage_index());
        let rounding = StateRounding { config, learning_rate_scale, update_count, stage_index };
        rounding.round_weights(&weights.get_layout().get_matrices()[index], &weights.read_matrix(index))
    }

    /// Updates the remaining matrices from the whole `encoded_gradient`.
    pub fn finish(mut self, encoded_gradient: &[u8]) -> Result<StageState, ModelError> {
        self.codec.check_whole_length(encoded_gradient)?;
        self.apply_prefix(encoded_gradient)?;
        let (weights, momentum) = match std::mem::replace(&mut self.values, UpdatedValues::Rounded(Vec::new())) {
            UpdatedValues::Dense(weights, momentum) => (MatrixValues::Dense(weights), MatrixValues::Dense(momentum)),
            UpdatedValues::Rounded(matrices) => {
                let (mut weights, momentum): (Vec<_>, _) = matrices.into_iter().unzip();
                let frozen_indices = weights.len()..self.parent_weights.get_layout().get_matrices().len();
                weights.extend(frozen_indices.map(|index| self.round_frozen_matrix(index)));
                (MatrixValues::Rounded(weights), MatrixValues::Rounded(momentum))
            }
        };
        let (weights, optimizer) =
            (self.parent_weights.with_stored_values(weights), OptimizerState { momentum, ..self.optimizer });
        let mut state = StageState::from_hashed_parts(weights, None, optimizer, self.data_seed, self.matrix_digests);
        state.gradient_norm = Some(self.gradient_norms.into_inner().into_values().fold(0.0, f64::hypot) as f32);
        if state.get_weights().is_rounded() {
            state.parent_residual = self.parent_residual;
        }
        Ok(state)
    }
}
