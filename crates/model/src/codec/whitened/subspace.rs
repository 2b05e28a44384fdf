//! The replicated whitening state: each matrix's dominant gradient directions.
//!
//! They are the leading eigenvectors of a moving average of the gradients' Gram matrices, each scaled to trace 1. Every
//! update makes one subspace iteration, without forming a Gram matrix.

use std::borrow::Cow;

use shapeshift_kernels::{MatrixView, compute_dot_product};

use super::units::{Tile, UnitMatrix};
use crate::fold::StageTransforms;
use crate::numeric::{Bf16, add_multiple, compute_squared_norm, scale_values};
use crate::{Layout, StageState};

/// The weight of the earlier gradients in the moving average.
const DECAY_RATE: f32 = 0.7;
/// Keeps a direction in which no gradient has a component.
const MIN_EIGENVALUE: f32 = 1e-12;
/// The reciprocal of a squared norm must fit in f32.
const MIN_SQUARED_NORM: f64 = 1e-30;

/// The whitening state of one matrix.
#[derive(Clone)]
pub(crate) struct Subspace {
    /// Orthonormal rows, up to rounding.
    pub directions: Vec<f32>,
    pub eigenvalues: Vec<f32>,
    /// The factor by which the last update clipped the gradient, and so its rounding errors. Like the residual that it
    /// scales, it is in no digest and no snapshot.
    pub clipping_factor: f32,
}

/// What a [`Subspace`] needs of a gradient.
pub(crate) struct GradientMoments {
    /// The directions times the gradient's Gram matrix.
    pub products: Vec<f32>,
    pub squared_norm: f64,
}

impl Subspace {
    /// Returns the leading coordinate axes, which a stage uses before its first update.
    pub fn new(matrix: &UnitMatrix) -> Self {
        let mut directions = vec![0.0; matrix.direction_count * matrix.width];
        directions.iter_mut().step_by(matrix.width + 1).for_each(|value| *value = 1.0);
        Self { directions, eigenvalues: vec![0.0; matrix.direction_count], clipping_factor: 1.0 }
    }

    /// Returns the directions that whiten `tile` in an update of `parent`.
    pub(super) fn find_in_state<'a>(parent: &'a StageState, tile: &Tile) -> Cow<'a, Self> {
        let subspace = parent.optimizer.subspaces.get(tile.matrix_index);
        subspace.map_or_else(|| Cow::Owned(Self::new(tile.matrix)), Cow::Borrowed)
    }

    fn get_width(&self) -> usize {
        self.directions.len() / self.eigenvalues.len()
    }

    pub(super) fn get_view(&self) -> MatrixView<'_, f32> {
        MatrixView::new(&self.directions, self.eigenvalues.len(), self.get_width())
    }

    /// Follows a gradient, which the update clips to `max_gradient_norm`.
    pub fn advance_directions(&mut self, moments: GradientMoments, max_gradient_norm: f32) {
        let GradientMoments { mut products, squared_norm } = moments;
        self.clipping_factor = (f64::from(max_gradient_norm) / squared_norm.sqrt()).min(1.0) as f32;
        if squared_norm < MIN_SQUARED_NORM {
            return;
        }
        let width = self.get_width();
        scale_values(&mut products, (f64::from(1.0 - DECAY_RATE) / squared_norm) as f32);
        for (index, previous) in self.directions.chunks_exact(width).enumerate() {
            let (finished, direction) = products[..(index + 1) * width].split_at_mut(index * width);
            add_multiple(direction, DECAY_RATE * self.eigenvalues[index] + MIN_EIGENVALUE, previous);
            // The second Gram-Schmidt pass removes the rounding errors of the first.
            for other in finished.chunks_exact(width).chain(finished.chunks_exact(width)) {
                add_multiple(direction, -compute_dot_product(direction, other), other);
            }
            let squared_norm = compute_squared_norm(direction);
            self.eigenvalues[index] = squared_norm.sqrt().min(1.0) as f32;
            if (MIN_SQUARED_NORM..f64::MAX).contains(&squared_norm) {
                scale_values(direction, (1.0 / squared_norm.sqrt()) as f32);
            } else {
                direction.copy_from_slice(previous);
            }
        }
        self.directions = products;
    }

    /// Rounds the directions to bf16, in which a rounded state's snapshot holds them.
    pub fn round_directions(&mut self) {
        self.directions.iter_mut().for_each(|value| *value = Bf16::from_f32(*value).to_f32());
    }

    /// Returns all directions and all eigenvalues.
    pub fn concatenate_all(subspaces: &[Self]) -> [Vec<f32>; 2] {
        let (directions, eigenvalues): (Vec<_>, Vec<_>) =
            subspaces.iter().map(|subspace| (&subspace.directions[..], &subspace.eigenvalues[..])).unzip();
        [directions.concat(), eigenvalues.concat()]
    }

    /// Folds the `subspaces` of a stage with `layout`.
    pub fn fold_all(subspaces: &mut [Self], layout: &Layout, transforms: &StageTransforms) {
        for (subspace, matrix) in subspaces.iter_mut().zip(UnitMatrix::list_matrices(layout)) {
            if let Some(transform) = transforms.get_transform(matrix.get_bases()[0]) {
                transform.multiply_right(&mut subspace.directions);
            }
        }
    }
}
