//! Divides a product of 8-bit codes into tasks and pairs of panels. Each block's integer sums are exact.

use std::arch::x86_64::*;

use super::{PANEL_WIDTH, PanelRow, QuantizedMatrix, avx2, avx512};
use crate::dispatch::run_tasks;
use crate::vector::LANE_COUNT;
use crate::{InstructionSet, MatrixViewMut, WriteMode};

/// A task reads each right panel from memory once, and its left panels from the L2 cache.
pub(super) const TASK_ROW_COUNT: usize = 4 * PANEL_WIDTH;
const TASK_COLUMN_COUNT: usize = 2 * PANEL_WIDTH;

/// Adds the product of a left and a right panel to the sums. Prefetches a quarter of a panel at the address, and
/// advances it.
pub(super) type PanelKernel = unsafe fn(&mut [PanelRow; PANEL_WIDTH], &[PanelRow], &[PanelRow], &mut *const i8);

/// One block of both operands.
struct BlockPair<'a> {
    left: &'a [PanelRow],
    right: &'a [PanelRow],
    panel_row_count: usize,
}

/// # Safety
/// The CPU must have AVX2 and FMA.
pub(super) unsafe fn multiply_terms(output: MatrixViewMut<f32>, terms: &[[&QuantizedMatrix; 2]], mode: WriteMode) {
    let blocks = Vec::from_iter(terms.iter().flat_map(|[left, right]| {
        let (pairs, panel_row_count) = (left.list_blocks().zip(right.list_blocks()), left.panel_row_count);
        pairs.map(move |(left, right)| BlockPair { left, right, panel_row_count })
    }));
    let work = output.row_count * output.column_count * terms.iter().map(|[left, _]| left.depth).sum::<usize>();
    let tasks_per_row = output.column_count.div_ceil(TASK_COLUMN_COUNT);
    let tasks = output.split_into_blocks(TASK_ROW_COUNT, TASK_COLUMN_COUNT).into_iter().enumerate().collect();
    run_tasks(tasks, work, |(index, output)| {
        let origin = [index / tasks_per_row * TASK_ROW_COUNT, index % tasks_per_row * TASK_COLUMN_COUNT];
        // SAFETY: the caller guarantees the CPU features.
        unsafe { compute_task(output, origin.map(|lane| lane / PANEL_WIDTH), &blocks, mode) }
    });
}

/// Computes the part of the output that starts at the panels with the given indices.
#[target_feature(enable = "avx2,fma")]
fn compute_task(
    mut output: MatrixViewMut<f32>,
    [left_start, right_start]: [usize; 2],
    blocks: &[BlockPair],
    mode: WriteMode,
) {
    let has_vnni = InstructionSet::get_current() >= InstructionSet::Avx512Bf16;
    let multiply_panels: PanelKernel = if has_vnni { avx512::multiply_panels } else { avx2::multiply_panels };
    let (row_count, column_count) = (output.row_count, output.column_count);
    for (right_index, first_column) in (right_start..).zip((0..column_count).step_by(PANEL_WIDTH)) {
        let columns = first_column..column_count.min(first_column + PANEL_WIDTH);
        let mut sums = [[[0.0; PANEL_WIDTH]; PANEL_WIDTH]; TASK_ROW_COUNT / PANEL_WIDTH];
        let mut unprefetched_rows = 0..row_count;
        for (block_index, block) in blocks.iter().enumerate() {
            let (next_block, next_index) =
                blocks.get(block_index + 1).map_or((&blocks[0], right_index + 1), |next| (next, right_index));
            let mut prefetch_address =
                next_block.right.as_ptr().wrapping_add(next_index * next_block.panel_row_count).cast();
            let length = block.panel_row_count;
            for (left_index, sums) in (left_start..).zip(&mut sums[..row_count.div_ceil(PANEL_WIDTH)]) {
                for row in unprefetched_rows.by_ref().take(PANEL_WIDTH.div_ceil(blocks.len())) {
                    let lines = output.get_row_mut(row)[columns.clone()].chunks(LANE_COUNT);
                    lines.for_each(|line| _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()));
                }
                let (left, right) = (&block.left[left_index * length..], &block.right[right_index * length..]);
                // SAFETY: the CPU supports the current instruction set.
                unsafe { multiply_panels(sums, &left[..length], &right[..length], &mut prefetch_address) };
            }
        }
        for (row, sums) in sums.as_flattened()[..row_count].iter().enumerate() {
            for (value, sum) in output.get_row_mut(row)[columns.clone()].iter_mut().zip(sums) {
                *value = if mode == WriteMode::Add { *value + sum } else { *sum };
            }
        }
    }
}
