//! Rounds a matrix to panels of 8-bit codes.

use super::{HEADER_ROW_COUNT, PANEL_WIDTH, PanelRow, STEP_DEPTH};
use crate::dispatch::run_tasks;
use crate::{Allocator, Buffer, MatrixView, MatrixViewMut, run_vectorized, transpose_matrix};

/// The most values of a lane that share a scale.
const MAX_BLOCK_DEPTH: usize = 256;
pub(super) const MAX_STEP_COUNT: usize = MAX_BLOCK_DEPTH / STEP_DEPTH;
const MAX_CODE: f32 = 127.0;
/// Keeps the reciprocal of a scale finite.
const MIN_MAGNITUDE: f32 = 1e-30;
/// Adding 1.5 * 2^23 rounds to the nearest integer and leaves that integer in the low mantissa bits.
const ROUNDING_OFFSET: f32 = 12_582_912.0;
/// The dot-product instruction takes one unsigned operand, so the right operand's codes are raised by this.
const RIGHT_CODE_OFFSET: i32 = 128;
/// The lanes of one task, whose values stay cached between the search for the scales and the rounding.
const TASK_LANE_COUNT: usize = 8 * PANEL_WIDTH;
/// The multiply-adds that take as long as rounding one element, plus a margin for the threads that a product has woken.
const WORK_PER_ELEMENT: usize = 256;

/// The position of a matrix in a product.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperandSide {
    Left,
    Right,
}

/// An operand of [`super::multiply_quantized`]. A non-finite value makes the results of its lane non-finite.
pub struct QuantizedMatrix {
    /// By block, then by lane.
    panels: Buffer,
    pub(super) side: OperandSide,
    pub(super) depth: usize,
    pub(super) lane_count: usize,
    pub(super) panel_row_count: usize,
}

impl QuantizedMatrix {
    /// Rounds `matrix`, into memory from `allocate_buffer`.
    pub fn new(matrix: MatrixView<f32>, side: OperandSide, allocate_buffer: Allocator) -> Self {
        let matrix = if side == OperandSide::Left { matrix.transpose() } else { matrix };
        let (depth, lane_count) = (matrix.row_count, matrix.column_count);
        let step_count = depth.div_ceil(STEP_DEPTH * depth.div_ceil(MAX_BLOCK_DEPTH).max(1)).max(1);
        let (block_depth, panel_row_count) = (step_count * STEP_DEPTH, HEADER_ROW_COUNT + step_count);
        let mut panels =
            allocate_buffer(depth.div_ceil(block_depth) * lane_count.next_multiple_of(PANEL_WIDTH) * panel_row_count);
        let (mut rows, mut tasks) = (panels.as_chunks_mut().0, Vec::new());
        for first_row in (0..depth).step_by(block_depth) {
            let block = matrix.select_rows(first_row..depth.min(first_row + block_depth));
            for first_lane in (0..lane_count).step_by(TASK_LANE_COUNT) {
                let source = block.select_columns(first_lane..lane_count.min(first_lane + TASK_LANE_COUNT));
                let row_count = source.column_count.div_ceil(PANEL_WIDTH) * panel_row_count;
                tasks.push((source, rows.split_off_mut(..row_count).expect("panels holds every block")));
            }
        }
        run_tasks(tasks, depth * lane_count * WORK_PER_ELEMENT, |(source, rows)| {
            run_vectorized(
                #[inline(always)]
                || {
                    if source.column_stride == 1 {
                        round_columns(source, rows, panel_row_count);
                    } else {
                        round_rows(source.transpose(), rows, panel_row_count);
                    }
                    for panel in rows.chunks_exact_mut(panel_row_count) {
                        apply_code_offset(panel, side);
                    }
                },
            );
        });
        Self { panels, side, depth, lane_count, panel_row_count }
    }

    /// Returns the size of the codes and scales.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.panels)
    }

    /// Lists the panels of each block.
    #[cfg(target_arch = "x86_64")]
    pub(super) fn list_blocks(&self) -> impl Iterator<Item = &[PanelRow]> {
        self.panels.as_chunks().0.chunks_exact(self.lane_count.div_ceil(PANEL_WIDTH).max(1) * self.panel_row_count)
    }
}

/// The order of the results is that of the magnitudes, with NaN above infinity.
#[inline(always)]
fn get_magnitude_bits(value: f32) -> u32 {
    value.to_bits() & 0x7fff_ffff
}

#[inline(always)]
fn round_to_code(value: f32, inverse_scale: f32) -> u32 {
    value.mul_add(inverse_scale, ROUNDING_OFFSET).to_bits() & 0xff
}

/// Writes the scales and codes of `source`, whose columns are lanes.
#[inline(always)]
fn round_columns(source: MatrixView<f32>, panels: &mut [PanelRow], panel_row_count: usize) {
    let mut maxima = [MIN_MAGNITUDE.to_bits(); TASK_LANE_COUNT];
    for row in 0..source.row_count {
        for (maximum, value) in maxima.iter_mut().zip(source.get_row(row)) {
            *maximum = get_magnitude_bits(*value).max(*maximum);
        }
    }
    let (mut words, mut inverse_scales) = ([0.0; TASK_LANE_COUNT], [0.0; TASK_LANE_COUNT]);
    for ((scale, inverse_scale), maximum) in words.iter_mut().zip(&mut inverse_scales).zip(&maxima) {
        *scale = f32::from_bits(*maximum) / MAX_CODE;
        *inverse_scale = 1.0 / *scale;
    }
    store_panel_rows(panels, panel_row_count, 0, &words);
    let lane_count = source.column_count.min(TASK_LANE_COUNT);
    for step in 0..panel_row_count - HEADER_ROW_COUNT {
        let mut rows = [&[0.0; TASK_LANE_COUNT][..]; STEP_DEPTH];
        for (row, index) in rows.iter_mut().zip(step * STEP_DEPTH..source.row_count) {
            *row = source.get_row(index);
        }
        let rows = [&rows[0][..lane_count], &rows[1][..lane_count], &rows[2][..lane_count], &rows[3][..lane_count]];
        for lane in 0..lane_count {
            let mut word = 0;
            for (index, row) in rows.iter().enumerate() {
                word |= round_to_code(row[lane], inverse_scales[lane]) << (8 * index);
            }
            words[lane] = f32::from_bits(word);
        }
        store_panel_rows(panels, panel_row_count, HEADER_ROW_COUNT + step, &words);
    }
}

/// Distributes `words` over row `row` of each panel.
#[inline(always)]
fn store_panel_rows(panels: &mut [PanelRow], panel_row_count: usize, row: usize, words: &[f32; TASK_LANE_COUNT]) {
    for (panel, words) in panels.chunks_mut(panel_row_count).zip(words.as_chunks().0) {
        panel[row] = *words;
    }
}

/// Writes the scales and codes of `source`, whose rows are lanes.
#[inline(always)]
fn round_rows(source: MatrixView<f32>, panels: &mut [PanelRow], panel_row_count: usize) {
    let (step_count, mut words) = (panel_row_count - HEADER_ROW_COUNT, [[0.0f32; MAX_STEP_COUNT]; PANEL_WIDTH]);
    for (panel_index, panel) in panels.chunks_exact_mut(panel_row_count).enumerate() {
        panel[0] = [0.0; PANEL_WIDTH];
        for (row, (scale, words)) in
            (panel_index * PANEL_WIDTH..source.row_count).zip(panel[0].iter_mut().zip(&mut words))
        {
            let (values, mut maximum) = (source.get_row(row), MIN_MAGNITUDE.to_bits());
            for value in values {
                maximum = maximum.max(get_magnitude_bits(*value));
            }
            *scale = f32::from_bits(maximum) / MAX_CODE;
            // SAFETY: both types have the same size and no invalid bit patterns, and bytes need no alignment.
            let codes = unsafe { std::mem::transmute::<&mut [f32; MAX_STEP_COUNT], &mut [u8; MAX_BLOCK_DEPTH]>(words) };
            let inverse_scale = 1.0 / *scale;
            for (code, value) in codes.iter_mut().zip(values) {
                *code = round_to_code(*value, inverse_scale) as u8;
            }
        }
        transpose_matrix(
            MatrixViewMut::new(panel[HEADER_ROW_COUNT..].as_flattened_mut(), step_count, PANEL_WIDTH),
            MatrixView::with_stride(words.as_flattened(), PANEL_WIDTH, step_count, MAX_STEP_COUNT),
        );
    }
}

/// Adds [`RIGHT_CODE_OFFSET`] to the codes of a right panel, or gives a left panel the initial sums that cancel it.
#[inline(always)]
fn apply_code_offset(panel: &mut [PanelRow], side: OperandSide) {
    let (header, steps) = panel.split_at_mut(HEADER_ROW_COUNT);
    if side == OperandSide::Right {
        for word in steps.as_flattened_mut() {
            *word = f32::from_bits(word.to_bits() ^ u32::from_ne_bytes([RIGHT_CODE_OFFSET as u8; STEP_DEPTH]));
        }
        return;
    }
    let mut sums = [0; PANEL_WIDTH];
    for step in steps {
        // Keeps LLVM from vectorizing across steps with gathers.
        std::hint::black_box(());
        for (sum, word) in sums.iter_mut().zip(step) {
            let codes = word.to_bits() as i32;
            *sum += (codes >> 24) + (codes << 8 >> 24) + (codes << 16 >> 24) + (codes << 24 >> 24);
        }
    }
    for (initial_sum, sum) in header[1].iter_mut().zip(sums) {
        *initial_sum = f32::from_bits((-RIGHT_CODE_OFFSET * sum) as u32);
    }
}
