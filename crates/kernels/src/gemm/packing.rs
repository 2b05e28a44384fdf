//! Copies operands into panels: `[column / panel_width][depth][column % panel_width]`, padded with zeros.
//!
//! A panel row is 128 bytes on every instruction set, so packed data does not depend on the CPU that reads it.

use crate::{MatrixView, MatrixViewMut, Scalar, run_vectorized};

/// The size of one panel row.
pub(super) const PANEL_ROW_BYTE_COUNT: usize = 128;
/// The side of the blocks that are transposed in registers.
const BLOCK_SIZE: usize = 8;

/// Returns the number of columns in a panel of `T`.
pub(crate) const fn get_panel_width<T>() -> usize {
    PANEL_ROW_BYTE_COUNT / size_of::<T>()
}

/// Writes the panels of the non-empty `depth x column_count` matrix `source` to the start of `panels`.
pub(super) fn pack_panels<T: Scalar>(source: MatrixView<T>, panels: &mut [T]) {
    let (depth, panel_width) = (source.row_count, get_panel_width::<T>());
    let panel_length = depth * panel_width;
    let full_panel_count = source.column_count / panel_width;
    if !source.column_count.is_multiple_of(panel_width) {
        panels[full_panel_count * panel_length..][..panel_length].fill(T::default());
    }
    if source.column_stride != 1 {
        for (start, panel) in (0..source.column_count).step_by(panel_width).zip(panels.chunks_mut(panel_length)) {
            let columns = source.select_columns(start..source.column_count.min(start + panel_width));
            let destination = MatrixViewMut::with_stride(panel, depth, columns.column_count, panel_width);
            transpose_matrix(destination, columns.transpose());
        }
        return;
    }
    run_vectorized(
        #[inline(always)]
        || {
            let panel_width = get_panel_width::<T>();
            for row in 0..depth {
                let mut chunks = source.get_row(row).chunks_exact(panel_width);
                let mut offset = row * panel_width;
                for chunk in &mut chunks {
                    panels[offset..][..panel_width].copy_from_slice(chunk);
                    offset += panel_length;
                }
                if !chunks.remainder().is_empty() {
                    panels[offset..][..chunks.remainder().len()].copy_from_slice(chunks.remainder());
                }
            }
        },
    );
}

/// Writes the transpose of `source`, whose rows must be contiguous, to `destination`.
pub fn transpose_matrix<T: Scalar>(mut destination: MatrixViewMut<T>, source: MatrixView<T>) {
    let (row_count, column_count) = (source.row_count, source.column_count);
    assert_eq!((destination.column_count, destination.row_count, source.column_stride), (row_count, column_count, 1));
    #[cfg(target_arch = "x86_64")]
    let has_avx = size_of::<T>() == 4 && crate::InstructionSet::get_current() >= crate::InstructionSet::Avx2;
    // A tile reads and writes whole cache lines. With a stride of a power of two, a partly used line would be evicted.
    for tile_row in (0..row_count).step_by(2 * BLOCK_SIZE) {
        for tile_column in (0..column_count).step_by(2 * BLOCK_SIZE) {
            for [row_offset, column_offset] in [[0, 0], [BLOCK_SIZE, 0], [BLOCK_SIZE, BLOCK_SIZE], [0, BLOCK_SIZE]] {
                let (first_row, first_column) = (tile_row + row_offset, tile_column + column_offset);
                if first_row >= row_count || first_column >= column_count {
                    continue;
                }
                let rows = first_row..row_count.min(first_row + BLOCK_SIZE);
                let columns = first_column..column_count.min(first_column + BLOCK_SIZE);
                #[cfg(target_arch = "x86_64")]
                if has_avx && rows.len() == BLOCK_SIZE && columns.len() == BLOCK_SIZE {
                    // SAFETY: the CPU has AVX2, `T` has 4 bytes, and both blocks are inside their views.
                    unsafe {
                        transpose_block(
                            destination.pointer.add(first_column * destination.row_stride + first_row).cast(),
                            destination.row_stride,
                            source.values.as_ptr().add(first_row * source.row_stride + first_column).cast(),
                            source.row_stride,
                        );
                    }
                    continue;
                }
                for column in columns {
                    for (value, row) in destination.get_row_mut(column)[rows.clone()].iter_mut().zip(rows.clone()) {
                        *value = source.values[row * source.row_stride + column];
                    }
                }
            }
        }
    }
}

/// # Safety
/// The CPU must have AVX2, and both pointers must address 8 rows of 8 elements with the given strides.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
unsafe fn transpose_block(destination: *mut f32, destination_stride: usize, source: *const f32, source_stride: usize) {
    use std::arch::x86_64::*;
    for column in [0, 4] {
        // SAFETY: all rows and columns are below 8.
        unsafe {
            // Rows `r` and `r + 4` share a register, which leaves a 4 x 4 transposition in each half.
            let load_rows = |row: usize| {
                let low = source.add(row * source_stride + column);
                _mm256_loadu2_m128(low.add(4 * source_stride), low)
            };
            let rows = [load_rows(0), load_rows(1), load_rows(2), load_rows(3)];
            let low = [_mm256_unpacklo_ps(rows[0], rows[1]), _mm256_unpacklo_ps(rows[2], rows[3])];
            let high = [_mm256_unpackhi_ps(rows[0], rows[1]), _mm256_unpackhi_ps(rows[2], rows[3])];
            for (index, [first, second]) in [(column, low), (column + 2, high)] {
                let row = destination.add(index * destination_stride);
                _mm256_storeu_ps(row, _mm256_shuffle_ps::<0x44>(first, second));
                _mm256_storeu_ps(row.add(destination_stride), _mm256_shuffle_ps::<0xee>(first, second));
            }
        }
    }
}

/// Copies the lower triangle of a square matrix over its upper triangle.
pub(super) fn mirror_lower_triangle<T: Scalar>(mut matrix: MatrixViewMut<T>) {
    const TILE_SIZE: usize = 32;
    let size = matrix.row_count;
    let mut tile = [T::default(); TILE_SIZE * TILE_SIZE];
    for first_row in (0..size).step_by(TILE_SIZE) {
        let rows = first_row..size.min(first_row + TILE_SIZE);
        for first_column in (0..=first_row).step_by(TILE_SIZE) {
            let columns = first_column..size.min(first_column + TILE_SIZE);
            for (row, tile_row) in rows.clone().zip(tile.chunks_mut(TILE_SIZE)) {
                tile_row[..columns.len()].copy_from_slice(&matrix.get_row_mut(row)[columns.clone()]);
            }
            let source = MatrixView::with_stride(&tile, rows.len(), columns.len(), TILE_SIZE);
            transpose_matrix(matrix.select_block(columns, rows.clone()), source);
        }
        // The diagonal tile was transposed in place, so its lower triangle is restored from the copy.
        for (index, row) in rows.enumerate() {
            matrix.get_row_mut(row)[first_row..row].copy_from_slice(&tile[index * TILE_SIZE..][..index]);
        }
    }
}
