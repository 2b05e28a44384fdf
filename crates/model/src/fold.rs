//! The change of a stage's bases in a rotation.

use std::sync::Arc;

use rayon::prelude::*;

use crate::codec::whitened::Subspace;
use crate::numeric::{Element, get_min_task_length, split_buffer};
use crate::rounding::MatrixValues;
use crate::state::convert_values;
use crate::transform::Transform;
use crate::{Basis, BoundaryBases, MatrixLayout, MatrixRole, ModelConfig, Seed, Side, StageState};

/// The matrices that a fold changes. A state that has [`BoundaryBases`] treats every kind as [`Self::Boundary`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FoldKind {
    /// Only the [`BoundaryBases`]. A state without them first moves its interior to a private basis.
    Boundary,
    /// Every matrix and the optimizer state, as up to protocol version 11. Only tests use it, to create such states.
    Full,
    /// Like [`Self::Full`] while training is stopped: the result also holds its weights in f64.
    FullWithMasterCopy,
}

impl StageState {
    /// Returns the same function between new boundary bases. `incoming` is the seed shared with the previous stage, or
    /// stage 0's private seed; `outgoing` is the seed shared with the next stage, and `None` at the last stage.
    ///
    /// The new bases do not depend on trained values, so all versions of one epoch get the same ones.
    pub fn fold(&self, incoming: &Seed, outgoing: Option<&Seed>, kind: FoldKind) -> Self {
        let weights = self.get_weights();
        let (config, stage_index) = (weights.get_config(), weights.get_stage_index());
        let fold_bases = |bases: &BoundaryBases| Arc::new(bases.fold(config, stage_index, [Some(incoming), outgoing]));
        if let Some(bases) = weights.get_bases() {
            return self.with_bases(fold_bases(bases));
        }
        weights.release_packed_matrices();
        // A single stage has no boundary, and therefore no bases.
        if kind != FoldKind::Boundary || config.stage_count == 1 {
            let transforms = self.create_interior_transforms(incoming, outgoing, kind);
            return self.fold_interior(&transforms, kind == FoldKind::FullWithMasterCopy, self.get_data_seed());
        }
        self.move_to_private_basis(incoming, outgoing).fold(incoming, outgoing, kind)
    }

    /// Returns the same function between the same boundaries, with the interior in a basis that the seeds and the data
    /// seed determine. The state must have a boundary, and no [`BoundaryBases`].
    pub(crate) fn move_to_private_basis(&self, incoming: &Seed, outgoing: Option<&Seed>) -> Self {
        let (config, stage_index) = (self.get_weights().get_config(), self.get_weights().get_stage_index());
        let private_seed = self.derive_private_seed(incoming, outgoing);
        // A later copy of the stage must not contain an input of `private_seed`. Stage 0 has a private seed instead.
        let data_seed = if stage_index == 0 {
            self.get_data_seed()
        } else {
            *private_seed.derive_child("data order", 0).as_bytes()
        };
        let bases = BoundaryBases::create_inverse(config, stage_index, &self.derive_side_seeds(&private_seed));
        let transforms = self.create_interior_transforms(incoming, outgoing, FoldKind::Boundary);
        self.fold_interior(&transforms, false, data_seed).with_bases(bases.into())
    }

    /// Returns the same function between the same boundaries, with the [`BoundaryBases`] multiplied into the matrices,
    /// which are not rounded.
    pub fn merge_bases(self: Arc<Self>) -> Arc<Self> {
        let bases = self.get_weights().get_bases();
        if bases.is_none() && !self.get_weights().is_rounded() {
            return self;
        }
        let [incoming, outgoing] = Side::ALL.map(|side| bases?.create_transform(side));
        let transforms = StageTransforms::new(self.get_weights().get_config(), incoming, outgoing, || None);
        Arc::new(self.fold_interior(&transforms, false, self.get_data_seed()))
    }

    /// No other stage knows all inputs: each neighbor has one seed, and only this stage has the data seed.
    fn derive_private_seed(&self, incoming: &Seed, outgoing: Option<&Seed>) -> Seed {
        let seeds = std::iter::once(incoming).chain(outgoing);
        seeds.fold(Seed::from_bytes(self.get_data_seed()), |mixed, seed| mixed.mix_seed(seed))
    }

    /// Equal seeds keep an identity exit, which the passes skip.
    fn derive_side_seeds(&self, private_seed: &Seed) -> [Seed; 2] {
        [0, u64::from(!self.get_weights().has_identity_exit())].map(|index| private_seed.derive_child("side", index))
    }

    /// Returns what [`Self::fold`] applies to the matrices of a state without [`BoundaryBases`].
    pub(crate) fn create_interior_transforms(
        &self,
        incoming: &Seed,
        outgoing: Option<&Seed>,
        kind: FoldKind,
    ) -> StageTransforms {
        let config = self.get_weights().get_config();
        let create_transform = |seed: &Seed, width| Transform::new(seed, width, config.max_haar_width);
        if kind != FoldKind::Boundary {
            let [first, second] =
                [Some(incoming), outgoing].map(|seed| Some(create_transform(seed?, config.get_boundary_width())));
            return StageTransforms::new(config, first, second, || Some(create_transform(incoming, config.width)));
        }
        let private_seed = self.derive_private_seed(incoming, outgoing);
        let [first, second] =
            self.derive_side_seeds(&private_seed).map(|seed| Some(Transform::create_for_boundary(config, &seed)));
        let transforms =
            StageTransforms::new(config, first, second, || Some(create_transform(&private_seed, config.width)));
        StageTransforms { keeps_exit: self.get_weights().has_identity_exit(), ..transforms }
    }

    /// Returns a state without [`BoundaryBases`]. It is not rounded, because that would change its function.
    fn fold_interior(&self, transforms: &StageTransforms, keep_master_copy: bool, data_seed: [u8; 32]) -> Self {
        let weights = self.get_weights().with_bases(None);
        let (layout, mut optimizer) = (weights.get_layout(), (*self.optimizer).clone());
        let mut momentum = match std::mem::take(&mut optimizer.momentum) {
            MatrixValues::Dense(values) => values,
            rounded => rounded.to_vec(layout.get_trainable_matrices()),
        };
        if !momentum.is_empty() {
            transforms.fold_matrices(layout.get_trainable_matrices(), &mut momentum);
        }
        optimizer.momentum = MatrixValues::Dense(momentum);
        Subspace::fold_all(&mut optimizer.subspaces, layout, transforms);
        if keep_master_copy {
            let mut master_copy = self.master_copy.clone().unwrap_or_else(|| convert_values(&weights.to_vec()));
            transforms.fold_matrices(layout.get_matrices(), &mut master_copy);
            let weights = weights.with_values(convert_values(&master_copy));
            return Self::from_parts(weights, Some(master_copy), optimizer, data_seed);
        }
        let mut values = weights.to_vec();
        transforms.fold_matrices(layout.get_matrices(), &mut values);
        let state = Self::from_parts(weights.with_values(values), None, optimizer, data_seed);
        let residual = self.residual.lock().clone();
        *state.residual.lock() = residual.fold(transforms);
        state
    }
}

/// The transform of each [`Basis`] in one fold.
pub(crate) struct StageTransforms {
    residual: Option<Transform>,
    incoming: Option<Transform>,
    outgoing: Option<Transform>,
    /// Whether the exit is an identity between equal transforms.
    keeps_exit: bool,
}

impl StageTransforms {
    /// The residual stream has a transform of its own only with a narrow boundary.
    fn new(
        config: &ModelConfig,
        incoming: Option<Transform>,
        outgoing: Option<Transform>,
        create_residual: impl FnOnce() -> Option<Transform>,
    ) -> Self {
        let (residual, incoming) =
            if config.boundary_width.is_some() { (create_residual(), incoming) } else { (incoming, None) };
        Self { residual, incoming, outgoing, keeps_exit: false }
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
            if self.keeps_exit && matrix.role == MatrixRole::Exit {
                return;
            }
            if let Some(transform) = self.get_transform(matrix.row_basis) {
                // With token shift, each position has its own rows.
                let parts = values.chunks_exact_mut(transform.get_width() * matrix.column_count);
                parts.for_each(|part| transform.multiply_left_transposed(part));
            }
            if let Some(transform) = self.get_transform(matrix.column_basis) {
                transform.multiply_right(values);
            }
        });
    }
}
