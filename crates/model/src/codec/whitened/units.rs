//! A stage's gradient as a list of units. A unit is one token's, head channel's or feed-forward unit's vector in a
//! rotated basis: a row of its matrix, or a column.

use std::ops::Range;

use shapeshift_kernels::{Buffer, MatrixView, MatrixViewMut, multiply_matrices, transpose_matrix};

use crate::{Basis, Layout, MatrixLayout};

/// A matrix has one whitening direction for this many values of a unit.
const VALUES_PER_DIRECTION: usize = 16;
/// The units that are processed at a time, so that they stay cached between passes.
pub(super) const TILE_UNIT_COUNT: usize = 128;

/// One trainable matrix, oriented as `blocks.len() x width`.
#[derive(Clone, Debug)]
pub(crate) struct UnitMatrix {
    pub(super) layout: MatrixLayout,
    /// The indices of its units in the stage.
    pub(super) blocks: Range<usize>,
    pub(super) width: usize,
    pub(super) direction_count: usize,
}

impl UnitMatrix {
    pub(crate) fn list_matrices(layout: &Layout) -> Vec<Self> {
        let mut block_count = 0;
        let orient_matrix = |layout: &MatrixLayout| {
            let width = if has_column_units(layout) { layout.row_count } else { layout.column_count };
            let blocks = block_count..block_count + layout.get_range().len() / width;
            block_count = blocks.end;
            Self { layout: layout.clone(), blocks, width, direction_count: width.div_ceil(VALUES_PER_DIRECTION) }
        };
        layout.get_trainable_matrices().iter().map(orient_matrix).collect()
    }

    /// Returns the basis of a unit's values, then the one that indexes the units.
    pub(super) fn get_bases(&self) -> [Basis; 2] {
        let MatrixLayout { row_basis, column_basis, .. } = self.layout;
        if has_column_units(&self.layout) { [row_basis, column_basis] } else { [column_basis, row_basis] }
    }

    /// Returns the part of `blocks` that is in this matrix, as unit indices of the matrix.
    pub(super) fn get_units(&self, blocks: &Range<usize>) -> Range<usize> {
        let Range { start, end } = self.blocks;
        blocks.start.clamp(start, end) - start..blocks.end.clamp(start, end) - start
    }

    /// Copies `units` of the row-major `matrix` to consecutive rows.
    pub(super) fn read_units(&self, matrix: &[f32], units: Range<usize>) -> Buffer {
        if !has_column_units(&self.layout) {
            return Buffer::copy_from(&matrix[units.start * self.width..units.end * self.width]);
        }
        let mut rows = Buffer::allocate(units.len() * self.width);
        transpose_matrix(
            MatrixViewMut::new(&mut rows, units.len(), self.width),
            MatrixView::new(matrix, self.width, self.blocks.len()).select_columns(units),
        );
        rows
    }

    /// Divides the row-major `matrix` into views of consecutive units, which have `unit_counts`.
    pub(super) fn split_units<'a>(
        &self,
        matrix: &'a mut [f32],
        unit_counts: impl Iterator<Item = usize>,
    ) -> Vec<MatrixViewMut<'a, f32>> {
        let (mut remainder, mut views) =
            (MatrixViewMut::new(matrix, self.layout.row_count, self.layout.column_count), Vec::new());
        for count in unit_counts {
            let view;
            (view, remainder) = match has_column_units(&self.layout) {
                true => remainder.split_at_column(count),
                false => remainder.split_at_row(count),
            };
            views.push(view);
        }
        views
    }

    /// Inverts [`Self::read_units`] for one result of [`Self::split_units`].
    pub(super) fn write_units(&self, mut units: MatrixViewMut<f32>, rows: &[f32]) {
        if has_column_units(&self.layout) {
            return transpose_matrix(units, MatrixView::new(rows, rows.len() / self.width, self.width));
        }
        rows.chunks_exact(self.width)
            .enumerate()
            .for_each(|(index, row)| units.get_row_mut(index).copy_from_slice(row));
    }

    /// Returns for each direction the sum of the units of the row-major `matrix`, each times its coefficient.
    pub(super) fn sum_weighted_units(&self, matrix: &[f32], coefficients: &[f32]) -> Vec<f32> {
        let Self { width, direction_count, .. } = *self;
        let matrix = MatrixView::new(matrix, self.layout.row_count, self.layout.column_count);
        let coefficients = MatrixView::new(coefficients, self.blocks.len(), direction_count);
        let mut sums = vec![0.0; direction_count * width];
        let output = MatrixViewMut::new(&mut sums, direction_count, width);
        if has_column_units(&self.layout) {
            // A transposed right operand would be packed again.
            let mut columns = Buffer::allocate(width * direction_count);
            multiply_matrices(MatrixViewMut::new(&mut columns, width, direction_count), matrix, coefficients);
            transpose_matrix(output, MatrixView::new(&columns, width, direction_count));
        } else {
            multiply_matrices(output, coefficients.transpose(), matrix);
        }
        sums
    }
}

/// Consecutive units of one matrix, with their offsets in the three sections of a frame.
pub(super) struct Tile<'a> {
    pub matrix_index: usize,
    pub matrix: &'a UnitMatrix,
    pub units: Range<usize>,
    pub offsets: [usize; 3],
}

impl Tile<'_> {
    /// Returns the tile's ranges of steps, coefficient codes and remainder codes.
    pub fn get_sections(&self) -> [Range<usize>; 3] {
        let lengths = [1, self.matrix.direction_count, self.matrix.width];
        std::array::from_fn(|index| self.offsets[index]..self.offsets[index] + self.units.len() * lengths[index])
    }

    /// Returns zeroed coefficients and remainders.
    pub fn allocate_values(&self) -> [Buffer; 2] {
        let [_, coefficients, remainders] = self.get_sections();
        [coefficients, remainders].map(|section| Buffer::allocate_zeroed(section.len()))
    }
}

pub(super) fn list_tiles<'a>(matrices: &'a [UnitMatrix], blocks: &Range<usize>) -> Vec<Tile<'a>> {
    let mut tiles = Vec::new();
    for (matrix_index, matrix) in matrices.iter().enumerate() {
        let units = matrix.get_units(blocks);
        for start in units.clone().step_by(TILE_UNIT_COUNT) {
            let units = start..units.end.min(start + TILE_UNIT_COUNT);
            tiles.push(Tile { matrix_index, matrix, units, offsets: get_section_lengths(&tiles) });
        }
    }
    tiles
}

pub(super) fn get_section_lengths(tiles: &[Tile]) -> [usize; 3] {
    tiles.last().map_or([0; 3], |tile| tile.get_sections().map(|section| section.end))
}

fn has_column_units(layout: &MatrixLayout) -> bool {
    layout.column_basis == Basis::Fixed
}
