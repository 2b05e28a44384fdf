//! Multiplies panels of 8-bit codes with AVX-512 VNNI. Each block's integer sums are exact.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{HEADER_ROW_COUNT, PANEL_WIDTH, PanelRow, QuantizedMatrix};
use crate::dispatch::run_tasks;
use crate::vector::LANE_COUNT;
use crate::{MatrixViewMut, WriteMode};

/// The rows whose sums are held in registers.
const REGISTER_ROW_COUNT: usize = 8;
/// A task reads each right panel from memory once, and its left panels from the L2 cache.
const TASK_ROW_COUNT: usize = 4 * PANEL_WIDTH;
const TASK_COLUMN_COUNT: usize = 2 * PANEL_WIDTH;

/// One block of both operands.
struct BlockPair<'a> {
    left: &'a [PanelRow],
    right: &'a [PanelRow],
    panel_row_count: usize,
}

/// # Safety
/// The CPU must have AVX-512 VNNI.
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
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
fn compute_task(
    mut output: MatrixViewMut<f32>,
    [left_start, right_start]: [usize; 2],
    blocks: &[BlockPair],
    mode: WriteMode,
) {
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
                multiply_panels(sums, &left[..length], &right[..length], &mut prefetch_address);
            }
        }
        for (row, sums) in sums.as_flattened()[..row_count].iter().enumerate() {
            for (value, sum) in output.get_row_mut(row)[columns.clone()].iter_mut().zip(sums) {
                *value = if mode == WriteMode::Add { *value + sum } else { *sum };
            }
        }
    }
}

#[inline(always)]
fn load_vectors(row: &PanelRow) -> [__m512; 2] {
    // SAFETY: both types are 128 bytes without invalid bit patterns.
    unsafe { transmute::<PanelRow, [__m512; 2]>(*row) }
}

/// Adds the product of two panels to `sums`. Prefetches a quarter of a panel at `prefetch_address`, and advances it.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
fn multiply_panels(
    sums: &mut [PanelRow; PANEL_WIDTH],
    left: &[PanelRow],
    right: &[PanelRow],
    prefetch_address: &mut *const i8,
) {
    let mut prefetch_part = || {
        _mm_prefetch::<_MM_HINT_T1>(*prefetch_address);
        *prefetch_address = prefetch_address.wrapping_add(size_of::<PanelRow>() * REGISTER_ROW_COUNT / TASK_ROW_COUNT);
    };
    let splat_word = |word: f32| _mm512_set1_epi32(word.to_bits() as i32);
    for (group_index, sums) in sums.as_chunks_mut::<REGISTER_ROW_COUNT>().0.iter_mut().enumerate() {
        let first_row = group_index * REGISTER_ROW_COUNT;
        let mut products = [[_mm512_setzero_si512(); 2]; REGISTER_ROW_COUNT];
        for (row, products) in products.iter_mut().enumerate() {
            *products = [splat_word(left[1][first_row + row]); 2];
        }
        (0..HEADER_ROW_COUNT).for_each(|_| prefetch_part());
        for (left_step, right_step) in left[HEADER_ROW_COUNT..].iter().zip(&right[HEADER_ROW_COUNT..]) {
            prefetch_part();
            let right_codes = load_vectors(right_step);
            for (row, products) in products.iter_mut().enumerate() {
                let left_codes = splat_word(left_step[first_row + row]);
                for (product, right_codes) in products.iter_mut().zip(right_codes) {
                    *product = _mm512_dpbusd_epi32(*product, _mm512_castps_si512(right_codes), left_codes);
                }
            }
        }
        let right_scales = load_vectors(&right[0]);
        for (row, (sums, products)) in sums.iter_mut().zip(products).enumerate() {
            let (left_scale, mut vectors) = (_mm512_set1_ps(left[0][first_row + row]), load_vectors(sums));
            for half in 0..2 {
                let scaled = _mm512_mul_ps(_mm512_cvtepi32_ps(products[half]), right_scales[half]);
                vectors[half] = _mm512_fmadd_ps(scaled, left_scale, vectors[half]);
            }
            // SAFETY: as in `load_vectors`.
            *sums = unsafe { transmute::<[__m512; 2], PanelRow>(vectors) };
        }
    }
}
