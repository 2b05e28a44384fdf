//! A stage's replicated state and its two operations, update and fold.

use std::sync::OnceLock;

use rayon::prelude::*;

use crate::codec::whitened::{Residual, Subspace};
use crate::digest::{MatrixDigest, compute_matrix_digest, compute_state_digest};
use crate::initialization::create_initial_weights;
use crate::numeric::{Element, get_min_task_length, split_buffer};
use crate::optimizer::OptimizerState;
use crate::transform::Transform;
use crate::{
    Basis, CodecConfig, Layout, MatrixLayout, ModelConfig, ModelError, OptimizerConfig, PartialUpdate, Seed,
    StageWeights,
};

/// One immutable version of a stage: weights and optimizer state.
///
/// [`Self::apply_update`] and [`Self::fold`] give the same bits on every CPU and for every thread count, so the digest
/// identifies a version across replicas.
pub struct StageState {
    weights: StageWeights,
    /// The unrounded weights of a frozen model, which keep repeated folds from accumulating rounding errors.
    pub(crate) master_copy: Option<Vec<f64>>,
    pub(crate) optimizer: OptimizerState,
    data_seed: [u8; 32],
    digest: [u8; 32],
    /// This replica's rounding errors from the update that led to this version. It is in no digest and no snapshot.
    pub(crate) residual: OnceLock<Residual>,
}

impl StageState {
    /// Draws the initial weights of a stage from `seed`. Panics unless `stage_index < config.stage_count`.
    pub fn initialize(config: &ModelConfig, stage_index: usize, seed: &Seed) -> Self {
        let values = create_initial_weights(config, &Layout::new(config, stage_index), seed);
        Self::from_weights(StageWeights::new(config, stage_index, values).expect("stage_index is in range"), seed)
    }

    /// Starts from given `weights` with an empty optimizer state. `seed` determines only the data seed.
    pub fn from_weights(weights: StageWeights, seed: &Seed) -> Self {
        Self::from_parts(weights, None, OptimizerState::default(), *seed.derive_child("data order", 0).as_bytes())
    }

    pub(crate) fn from_parts(
        weights: StageWeights,
        master_copy: Option<Vec<f64>>,
        optimizer: OptimizerState,
        data_seed: [u8; 32],
    ) -> Self {
        Self::from_hashed_parts(weights, master_copy, optimizer, data_seed, Vec::new())
    }

    /// `matrix_digests` are those of the leading matrices, as far as they are known.
    pub(crate) fn from_hashed_parts(
        weights: StageWeights,
        master_copy: Option<Vec<f64>>,
        optimizer: OptimizerState,
        data_seed: [u8; 32],
        mut matrix_digests: Vec<MatrixDigest>,
    ) -> Self {
        for matrix in &weights.get_layout().get_matrices()[matrix_digests.len()..] {
            matrix_digests.push(match &master_copy {
                Some(values) => compute_matrix_digest(matrix, values, &optimizer),
                None => compute_matrix_digest(matrix, weights.as_slice(), &optimizer),
            });
        }
        let digest = compute_state_digest(weights.get_stage_index(), &data_seed, &optimizer, &matrix_digests);
        Self { weights, master_copy, optimizer, data_seed, digest, residual: OnceLock::new() }
    }

    /// Returns Muon's momentum or Adam's first moment for each trainable value. It is empty before the first update.
    pub fn get_momentum(&self) -> Vec<f32> {
        convert_values(&self.optimizer.momentum)
    }

    /// Returns the weights.
    pub fn get_weights(&self) -> &StageWeights {
        &self.weights
    }

    /// Returns the hash of everything that the replicas of this version share.
    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns the seed of the data order. It is constant for the run and secret to the stage; only stage 0 uses it.
    pub fn get_data_seed(&self) -> [u8; 32] {
        self.data_seed
    }

    /// Returns the state after one optimizer step. `encoded_gradient` holds all blocks of the stage's
    /// [`crate::GradientCodec`]. The result has no master copy.
    pub fn apply_update(
        &self,
        optimizer_config: &OptimizerConfig,
        codec_config: &CodecConfig,
        learning_rate_scale: f32,
        encoded_gradient: &[u8],
    ) -> Result<Self, ModelError> {
        PartialUpdate::new(self, optimizer_config, codec_config, learning_rate_scale)?.finish(encoded_gradient)
    }

    /// Returns the same function in new bases. `incoming` is the seed shared with the previous stage, or stage 0's
    /// private seed; `outgoing` is the seed shared with the next stage, and `None` at the last stage.
    ///
    /// Set `keep_master_copy` when training is stopped: the result then also holds its weights in f64.
    pub fn fold(&self, incoming: &Seed, outgoing: Option<&Seed>, keep_master_copy: bool) -> Self {
        self.fold_sequence(std::slice::from_ref(incoming), outgoing.map_or(&[], std::slice::from_ref), keep_master_copy)
    }

    /// Folds the seeds of consecutive epochs in one pass over the weights.
    pub(crate) fn fold_sequence(&self, incoming: &[Seed], outgoing: &[Seed], keep_master_copy: bool) -> Self {
        self.weights.release_packed_matrices();
        let transforms = StageTransforms::new(self.weights.get_config(), incoming, outgoing);
        let layout = self.weights.get_layout();
        let mut optimizer = self.optimizer.clone();
        if !optimizer.momentum.is_empty() {
            transforms.fold_matrices(layout.get_trainable_matrices(), &mut optimizer.momentum);
        }
        Subspace::fold_all(&mut optimizer.subspaces, layout, &transforms);
        if !keep_master_copy {
            let mut values = self.weights.as_slice().to_vec();
            transforms.fold_matrices(layout.get_matrices(), &mut values);
            let residual = self.residual.get().map(|residual| residual.fold(&transforms)).unwrap_or_default().into();
            return Self { residual, ..self.create_successor(values, None, optimizer) };
        }
        let mut master_copy = self.master_copy.clone().unwrap_or_else(|| convert_values(self.weights.as_slice()));
        transforms.fold_matrices(layout.get_matrices(), &mut master_copy);
        self.create_successor(convert_values(&master_copy), Some(master_copy), optimizer)
    }

    fn create_successor(&self, values: Vec<f32>, master_copy: Option<Vec<f64>>, optimizer: OptimizerState) -> Self {
        let weights = StageWeights::new(self.weights.get_config(), self.weights.get_stage_index(), values);
        Self::from_parts(weights.expect("the layout is unchanged"), master_copy, optimizer, self.data_seed)
    }
}

/// Omits the values, which are secret.
impl std::fmt::Debug for StageState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_struct("StageState")
            .field("stage_index", &self.weights.get_stage_index())
            .field("digest", &blake3::Hash::from(self.digest).to_hex())
            .finish_non_exhaustive()
    }
}

pub(crate) fn convert_values<S: Element, D: Element>(values: &[S]) -> Vec<D> {
    values.iter().map(|value| D::from_f64(value.to_f64())).collect()
}

/// The transform of each [`Basis`] in one fold.
pub(crate) struct StageTransforms {
    residual: Option<Transform>,
    incoming: Option<Transform>,
    outgoing: Option<Transform>,
}

impl StageTransforms {
    pub(crate) fn new(config: &ModelConfig, incoming: &[Seed], outgoing: &[Seed]) -> Self {
        let create_transform = |seeds: &[Seed], width| {
            seeds.iter().map(|seed| Transform::new(seed, width, config.max_haar_width)).reduce(Transform::compose)
        };
        Self {
            residual: create_transform(incoming, config.width),
            incoming: config.boundary_width.and_then(|width| create_transform(incoming, width)),
            outgoing: create_transform(outgoing, config.get_boundary_width()),
        }
    }

    pub(crate) fn get_transform(&self, basis: Basis) -> Option<&Transform> {
        match basis {
            Basis::Fixed | Basis::Embedding => None,
            Basis::Residual => self.residual.as_ref(),
            Basis::Incoming => self.incoming.as_ref(),
            Basis::Outgoing => self.outgoing.as_ref(),
        }
    }

    fn fold_matrices<T: Element>(&self, matrices: &[MatrixLayout], buffer: &mut [T]) {
        let min_task_length = get_min_task_length(buffer.len() / matrices.len());
        let slices = split_buffer(buffer, matrices.iter().map(|matrix| matrix.get_range().len()));
        matrices.par_iter().zip(slices).with_min_len(min_task_length).for_each(|(matrix, values)| {
            if let Some(transform) = self.get_transform(matrix.row_basis) {
                transform.multiply_left_transposed(values);
            }
            if let Some(transform) = self.get_transform(matrix.column_basis) {
                transform.multiply_right(values);
            }
        });
    }
}
