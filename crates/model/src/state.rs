//! A stage's replicated state.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::codec::whitened::Residual;
use crate::digest::{MatrixDigest, combine_digests, compute_state_digest, hash_values};
use crate::initialization::create_initial_weights;
use crate::numeric::Element;
use crate::optimizer::OptimizerState;
use crate::{
    BoundaryBases, CodecConfig, EncodedBases, Layout, ModelConfig, ModelError, OptimizerConfig, PartialUpdate, Seed,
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
    pub(crate) optimizer: Arc<OptimizerState>,
    data_seed: [u8; 32],
    /// Covers everything but the [`BoundaryBases`].
    interior_digest: [u8; 32],
    /// This replica's rounding errors from the update that led to this version. It is in no digest and no snapshot.
    /// The versions before and after a boundary fold share it.
    pub(crate) residual: Arc<Mutex<Residual>>,
    /// Present in a rounded state, whose parent's residual would be a third of the parent's memory.
    pub(crate) parent_residual: Weak<Mutex<Residual>>,
    /// The L2 norm, before clipping, of the gradient in the last update. It is in no digest and no snapshot.
    pub gradient_norm: Option<f32>,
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
        for (index, matrix) in weights.get_layout().get_matrices().iter().enumerate().skip(matrix_digests.len()) {
            let weight_digest = match &master_copy {
                Some(values) => hash_values(&values[matrix.get_range()]),
                None => weights.get_stored_values().hash_matrix(index, matrix),
            };
            matrix_digests.push([weight_digest, optimizer.momentum.hash_matrix(index, matrix)]);
        }
        let interior_digest = compute_state_digest(weights.get_stage_index(), &data_seed, &optimizer, &matrix_digests);
        Self {
            weights: weights.with_rope_theta(optimizer.rope_theta),
            master_copy,
            optimizer: optimizer.into(),
            data_seed,
            interior_digest,
            residual: Arc::default(),
            parent_residual: Weak::new(),
            gradient_norm: None,
        }
    }

    /// Returns Muon's momentum or Adam's first moment for each trainable value. It is empty before the first update.
    pub fn get_momentum(&self) -> Vec<f32> {
        convert_values(&self.optimizer.momentum.to_vec(self.weights.get_layout().get_trainable_matrices()))
    }

    /// Returns the weights.
    pub fn get_weights(&self) -> &StageWeights {
        &self.weights
    }

    /// Returns the hash of everything that the replicas of this version share.
    pub fn get_digest(&self) -> [u8; 32] {
        combine_digests(self.interior_digest, self.get_encoded_bases().map(|bases| bases.digest))
    }

    /// Returns the seed of the data order. It is secret to the stage. Only stage 0 uses it, and never changes it.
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

    /// Returns the version that has this interior and `bases`, without copying or hashing the interior.
    pub(crate) fn with_bases(&self, bases: Arc<BoundaryBases>) -> Self {
        let weights = self.weights.with_bases(Some(bases));
        self.with_parts(weights, None)
    }

    /// Returns the same version for passes over sequences of `sequence_length` tokens.
    pub fn with_sequence_length(&self, sequence_length: usize) -> Self {
        self.with_parts(self.weights.with_sequence_length(sequence_length), self.master_copy.clone())
    }

    /// Returns these weights for passes, under the digest of the whole version.
    pub(crate) fn without_optimizer(&self) -> Self {
        let (optimizer, residual, parent_residual) = Default::default();
        Self { weights: self.weights.clone(), master_copy: None, optimizer, residual, parent_residual, ..*self }
    }

    fn with_parts(&self, weights: StageWeights, master_copy: Option<Vec<f64>>) -> Self {
        let (residual, parent_residual) = (self.residual.clone(), self.parent_residual.clone());
        Self { weights, master_copy, optimizer: self.optimizer.clone(), residual, parent_residual, ..*self }
    }

    /// Returns the residual for a contribution to this version's update, and frees the parent's. Only an abort of this
    /// version would use that again.
    pub(crate) fn acquire_residual(&self) -> Residual {
        self.parent_residual.upgrade().inspect(|residual| *residual.lock() = Residual::default());
        self.residual.lock().clone()
    }

    /// Returns the stored form of the [`BoundaryBases`], if the state has any.
    pub fn get_encoded_bases(&self) -> Option<&EncodedBases> {
        self.weights.get_bases().map(|bases| bases.get_encoded())
    }
}

/// Omits the values, which are secret.
impl std::fmt::Debug for StageState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_struct("StageState")
            .field("stage_index", &self.weights.get_stage_index())
            .field("digest", &blake3::Hash::from(self.get_digest()).to_hex())
            .finish_non_exhaustive()
    }
}

pub(crate) fn convert_values<S: Element, D: Element>(values: &[S]) -> Vec<D> {
    values.iter().map(|value| D::from_f64(value.to_f64())).collect()
}
