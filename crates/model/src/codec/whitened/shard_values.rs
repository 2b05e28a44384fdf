//! The units of a shard as plain values.

use std::ops::Range;

use shapeshift_kernels::{MatrixView, MatrixViewMut, multiply_add_matrices};

use super::quantizer::Codes;
use super::units::{get_section_lengths, list_tiles};
use super::{Subspace, WhitenedCodec};
use crate::{GradientSum, ModelError, StageState};

impl WhitenedCodec {
    pub(in crate::codec) fn read_values(&self, gradient: &GradientSum, blocks: &Range<usize>) -> Vec<f32> {
        let mut values = Vec::new();
        for tile in list_tiles(&self.matrices, blocks) {
            let matrix = gradient.get_values(tile.matrix.layout.get_range());
            values.extend_from_slice(&tile.matrix.read_units(matrix, tile.units));
        }
        values
    }

    pub(in crate::codec) fn decode_values(
        &self,
        parent: &StageState,
        frame: &[u8],
        blocks: &Range<usize>,
    ) -> Result<Vec<f32>, ModelError> {
        let (tiles, mut values) = (list_tiles(&self.matrices, blocks), Vec::new());
        let codes = Codes::from_frame(frame, get_section_lengths(&tiles))?;
        for tile in &tiles {
            let ([mut coefficients, mut units], unit_count) = (tile.allocate_values(), tile.units.len());
            codes.add_tile(tile, &mut coefficients, &mut units);
            multiply_add_matrices(
                MatrixViewMut::new(&mut units, unit_count, tile.matrix.width),
                MatrixView::new(&coefficients, unit_count, tile.matrix.direction_count),
                Subspace::find_in_state(parent, tile).get_view(),
            );
            values.extend_from_slice(&units);
        }
        Ok(values)
    }
}
