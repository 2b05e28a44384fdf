//! Reduces a gradient at about 2 bits a value (`journal/whitened-reduction.md`).
//!
//! Muon amplifies a gradient's weak directions, so the rounding noise must be small against those. Each unit is
//! therefore split into coefficients along its matrix's dominant directions and a nearly white remainder, whose size
//! sets the quantization step. The split is linear, so shard owners add contributions without undoing it.

mod frame;
mod quantizer;
mod residual;
mod shard_values;
mod subspace;
mod units;

use std::ops::Range;
use std::sync::Arc;

use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, WriteMode, multiply_add_matrices, multiply_with_precision,
};

use self::frame::{HEADER_BYTE_COUNT, split_frames};
use self::quantizer::Codes;
pub use self::residual::Residual;
pub(crate) use self::subspace::Subspace;
pub(crate) use self::units::UnitMatrix;
use self::units::{Tile, get_section_lengths, list_tiles};
use crate::numeric::scale_values;
use crate::{CodecConfig, GradientSum, Layout, ModelError, StageState};

/// Encodes ranges of units as variable-length frames. A whole gradient is any sequence of frames that covers its units.
#[derive(Clone, Debug)]
pub struct WhitenedCodec {
    matrices: Arc<[UnitMatrix]>,
    relative_step: f32,
    feedback_factor: f32,
}

impl WhitenedCodec {
    pub(super) fn new(layout: &Layout, config: &CodecConfig) -> Self {
        Self {
            matrices: UnitMatrix::list_matrices(layout).into(),
            relative_step: config.whitening_step,
            feedback_factor: config.whitening_feedback,
        }
    }

    pub(super) fn list_matrix_ends(&self) -> Vec<usize> {
        self.matrices.iter().map(|matrix| matrix.blocks.end).collect()
    }

    pub(super) fn get_block_count(&self) -> usize {
        self.matrices.last().map_or(0, |matrix| matrix.blocks.end)
    }

    /// Returns the size of a frame whose sections are neither packed nor compressed.
    pub(super) fn get_max_byte_count(&self, blocks: &Range<usize>) -> usize {
        let count_bytes =
            |matrix: &UnitMatrix| matrix.get_units(blocks).len() * (2 + matrix.direction_count + matrix.width);
        HEADER_BYTE_COUNT + self.matrices.iter().map(count_bytes).sum::<usize>()
    }

    /// Returns the typical size of a whole gradient. Steps of 1 and 1.5 were measured at 2.40 and 1.87 bits a value.
    pub(super) fn estimate_byte_count(&self) -> f64 {
        let value_count: usize = self.matrices.iter().map(|matrix| matrix.layout.get_range().len()).sum();
        (2.4 - 0.9 * libm::log2(self.relative_step.into())).max(1.0) * value_count as f64 / 8.0
    }

    /// Returns the value indices of the matrices that have units in `blocks`.
    pub(super) fn get_value_indices(&self, blocks: &Range<usize>) -> Range<usize> {
        let matrices = self.matrices.iter().filter(|matrix| !matrix.get_units(blocks).is_empty());
        matrices.map(|matrix| matrix.layout.get_range()).reduce(|first, last| first.start..last.end).unwrap_or(0..0)
    }

    pub(crate) fn create_subspaces(&self) -> Vec<Subspace> {
        self.matrices.iter().map(Subspace::new).collect()
    }

    /// Encodes `blocks` of `gradient` with the feedback of `residual`, and returns the rounding errors too.
    pub(super) fn encode(
        &self,
        parent: &StageState,
        gradient: &GradientSum,
        residual: &Residual,
        blocks: &Range<usize>,
    ) -> (Vec<u8>, Residual) {
        let (mut codes, mut errors) = (Codes::default(), Residual::default());
        // Only this replica computes these products, so their bits may depend on the CPU.
        let precision = parent.get_weights().get_training_precision();
        for tile in list_tiles(&self.matrices, blocks) {
            let (matrix, unit_count) = (tile.matrix, tile.units.len());
            let subspace = Subspace::find_in_state(parent, &tile);
            let mut values = matrix.read_units(&gradient.as_slice()[matrix.layout.get_range()], tile.units.clone());
            add_residual_to_nonzero_units(
                residual,
                &tile,
                self.feedback_factor * subspace.clipping_factor,
                &mut values,
            );
            let mut coefficients = Buffer::allocate(unit_count * matrix.direction_count);
            multiply_with_precision(
                MatrixViewMut::new(&mut coefficients, unit_count, matrix.direction_count),
                MatrixView::new(&values, unit_count, matrix.width),
                subspace.get_view().transpose(),
                WriteMode::Overwrite,
                precision,
            );
            let mut negated = Buffer::copy_from(&coefficients);
            scale_values(&mut negated, -1.0);
            multiply_with_precision(
                MatrixViewMut::new(&mut values, unit_count, matrix.width),
                MatrixView::new(&negated, unit_count, matrix.direction_count),
                subspace.get_view(),
                WriteMode::Add,
                precision,
            );
            codes.quantize_tile(&tile, &coefficients, &mut values, self.relative_step);
            errors.add_errors(&tile, &values);
        }
        (codes.into_frame(), errors)
    }

    /// Sums the `contributions` to `blocks` in order and encodes the sum. Returns the rounding errors too.
    pub(super) fn reduce(
        &self,
        contributions: &[&[u8]],
        blocks: &Range<usize>,
    ) -> Result<(Vec<u8>, Residual), ModelError> {
        let tiles = list_tiles(&self.matrices, blocks);
        let contributions = contributions.iter().map(|frame| Codes::from_frame(frame, get_section_lengths(&tiles)));
        let contributions = contributions.collect::<Result<Vec<_>, _>>()?;
        let (mut codes, mut errors) = (Codes::default(), Residual::default());
        for tile in &tiles {
            let [mut coefficients, mut remainders] = tile.allocate_values();
            contributions.iter().for_each(|part| part.add_tile(tile, &mut coefficients, &mut remainders));
            codes.quantize_tile(tile, &coefficients, &mut remainders, self.relative_step);
            errors.add_errors(tile, &remainders);
        }
        codes.check_steps()?;
        Ok((codes.into_frame(), errors))
    }

    /// Returns the norm of the coefficients and remainders in `frame`. That of its values is at most 1.42 times as large.
    pub(super) fn compute_norm(&self, frame: &[u8], blocks: &Range<usize>) -> Result<f64, ModelError> {
        let (tiles, mut squared_norm) = (list_tiles(&self.matrices, blocks), 0.0);
        let codes = Codes::from_frame(frame, get_section_lengths(&tiles))?;
        tiles.iter().for_each(|tile| codes.add_squared_norms(tile, &mut squared_norm));
        Ok(squared_norm.sqrt())
    }

    /// Returns the numbers of blocks and of bytes in the whole frames at the start of `bytes`.
    pub(super) fn measure_prefix(bytes: &[u8]) -> (usize, usize) {
        split_frames(bytes).fold((0, 0), |(_, byte_count), (blocks, frame)| (blocks.end, byte_count + frame.len()))
    }

    /// Decodes one matrix from the frames in `bytes`, which must cover it, and advances its `subspace`. Neither result
    /// depends on the frame boundaries.
    pub(crate) fn decode_matrix(
        &self,
        bytes: &[u8],
        matrix_index: usize,
        subspace: &mut Subspace,
        max_gradient_norm: f32,
    ) -> Result<Buffer, ModelError> {
        let matrix = &self.matrices[matrix_index];
        let UnitMatrix { width, direction_count, .. } = *matrix;
        let mut gradient = Buffer::allocate(matrix.layout.get_range().len());
        let (mut products, mut squared_norm) = (vec![0.0; direction_count * width], 0.0);
        for (blocks, frame) in split_frames(bytes).filter(|(blocks, _)| !matrix.get_units(blocks).is_empty()) {
            let tiles = list_tiles(&self.matrices, &blocks);
            let codes = Codes::from_frame(frame, get_section_lengths(&tiles))?;
            for tile in tiles.iter().filter(|tile| tile.matrix_index == matrix_index) {
                let ([mut coefficients, mut values], unit_count) = (tile.allocate_values(), tile.units.len());
                codes.add_tile(tile, &mut coefficients, &mut values);
                codes.add_squared_norms(tile, &mut squared_norm);
                let coefficients = MatrixView::new(&coefficients, unit_count, direction_count);
                let output = MatrixViewMut::new(&mut values, unit_count, width);
                multiply_add_matrices(output, coefficients, subspace.get_view());
                let output = MatrixViewMut::new(&mut products, direction_count, width);
                multiply_add_matrices(output, coefficients.transpose(), MatrixView::new(&values, unit_count, width));
                matrix.write_units(&mut gradient, tile.units.clone(), &values);
            }
        }
        subspace.clipping_factor = (f64::from(max_gradient_norm) / squared_norm.sqrt()).min(1.0) as f32;
        subspace.advance_directions(products, squared_norm);
        Ok(gradient)
    }
}

/// A zero unit, such as the embedding of a token that did not occur, stays zero and so takes almost no bytes.
fn add_residual_to_nonzero_units(residual: &Residual, tile: &Tile, factor: f32, values: &mut [f32]) {
    let units = values.chunks_exact(tile.matrix.width);
    let zero_flags = Vec::from_iter(units.map(|unit| unit.iter().all(|value| *value == 0.0)));
    residual.add_to_tile(tile, factor, values);
    for (unit, _) in values.chunks_exact_mut(tile.matrix.width).zip(zero_flags).filter(|(_, is_zero)| *is_zero) {
        unit.fill(0.0);
    }
}
