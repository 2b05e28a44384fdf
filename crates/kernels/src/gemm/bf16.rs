//! Rounds f32 operands to pairs of bf16 values that are adjacent in depth. Each pair is stored in the bits of an f32,
//! so a bf16 product is an f32 product of half the depth with another microkernel. An odd depth is padded with zero.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::packing::{get_panel_width, pack_panels};
use crate::vector::{Avx512Vector, LANE_COUNT, Vector};
use crate::{Allocator, Buffer, MatrixView};

/// Returns the values from `start` on. An empty result still points into mapped memory, because a masked load from an
/// unmapped address takes a page walk even if all its lanes are masked.
#[inline(always)]
fn skip_values(values: &[f32], start: usize) -> &[f32] {
    &values[start.min(values.len())..]
}

/// Rounds 16 values of `low` and then 16 of `high` to nearest-even bf16. Missing values are zero.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn round_vectors(low: &[f32], high: &[f32]) -> __m512i {
    let rounded = _mm512_cvtne2ps_pbh(Avx512Vector::load(high).0, Avx512Vector::load(low).0);
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    unsafe { transmute::<__m512bh, __m512i>(rounded) }
}

/// Writes each row of `source`, whose rows must be contiguous, as `column_count.div_ceil(2)` pairs.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn pack_rows(source: MatrixView<f32>, pairs: &mut [f32]) {
    for (row, row_pairs) in (0..source.row_count).zip(pairs.chunks_mut(source.column_count.div_ceil(2))) {
        let (chunks, remainder) = source.get_row(row).as_chunks::<{ 2 * LANE_COUNT }>();
        for (chunk, chunk_pairs) in chunks.iter().zip(row_pairs.as_chunks_mut::<LANE_COUNT>().0) {
            Avx512Vector(_mm512_castsi512_ps(round_vectors(chunk, &chunk[LANE_COUNT..]))).store(chunk_pairs);
        }
        if !remainder.is_empty() {
            let rounded = round_vectors(remainder, skip_values(remainder, LANE_COUNT));
            Avx512Vector(_mm512_castsi512_ps(rounded)).store(&mut row_pairs[chunks.len() * LANE_COUNT..]);
        }
    }
}

/// Writes the panels of the non-empty `depth x column_count` matrix `source`, with `depth.div_ceil(2)` rows each.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn pack_pair_panels(source: MatrixView<f32>, panels: &mut [f32]) {
    const PANEL_WIDTH: usize = get_panel_width::<f32>();
    let pair_count = source.row_count.div_ceil(2);
    let panel_length = pair_count * PANEL_WIDTH;
    if source.column_stride != 1 {
        let mut pairs = Buffer::allocate(panel_length);
        for (start, panel) in (0..source.column_count).step_by(PANEL_WIDTH).zip(panels.chunks_mut(panel_length)) {
            let columns = source.select_columns(start..source.column_count.min(start + PANEL_WIDTH));
            pack_rows(columns.transpose(), &mut pairs);
            pack_panels(MatrixView::new(&pairs, columns.column_count, pair_count).transpose(), panel);
        }
        return;
    }
    let word_indices: [u16; 32] = std::array::from_fn(|word| (word / 2 + word % 2 * LANE_COUNT) as u16);
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    let interleaving = unsafe { transmute::<[u16; 32], __m512i>(word_indices) };
    let interleave_rows = |even: &[f32], odd: &[f32], destination: &mut [f32]| {
        let pairs = _mm512_permutexvar_epi16(interleaving, round_vectors(even, odd));
        Avx512Vector(_mm512_castsi512_ps(pairs)).store(destination);
    };
    for pair in 0..pair_count {
        let even = source.get_row(2 * pair);
        let odd = if 2 * pair + 1 < source.row_count { source.get_row(2 * pair + 1) } else { &even[..0] };
        let (mut offset, mut column) = (pair * PANEL_WIDTH, 0);
        for (even, odd) in even.as_chunks::<PANEL_WIDTH>().0.iter().zip(odd.as_chunks::<PANEL_WIDTH>().0) {
            let destination = &mut panels[offset..][..PANEL_WIDTH];
            interleave_rows(even, odd, destination);
            interleave_rows(&even[LANE_COUNT..], &odd[LANE_COUNT..], &mut destination[LANE_COUNT..]);
            (offset, column) = (offset + panel_length, column + PANEL_WIDTH);
        }
        while column < source.column_count {
            for lane in [0, LANE_COUNT] {
                let [even, odd] = [even, odd].map(|row| skip_values(row, column + lane));
                interleave_rows(even, odd, &mut panels[offset + lane..]);
            }
            (offset, column) = (offset + panel_length, column + PANEL_WIDTH);
        }
    }
}

/// Rounds `values` to bf16, padded to whole vectors, with stores that bypass the caches.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(crate) fn narrow_values(values: &[f32], allocate_buffer: Allocator) -> Buffer {
    let mut pairs = allocate_buffer(values.len().div_ceil(2 * LANE_COUNT) * LANE_COUNT);
    for (chunk, destination) in values.chunks(2 * LANE_COUNT).zip(pairs.as_chunks_mut::<LANE_COUNT>().0) {
        let rounded = round_vectors(chunk, skip_values(chunk, LANE_COUNT));
        // SAFETY: `destination` is one 64-byte-aligned vector, and the fence below precedes any other access to it.
        unsafe { _mm512_stream_si512(destination.as_mut_ptr().cast(), rounded) };
    }
    _mm_sfence();
    pairs
}

/// Fills `values` from the result of [`narrow_values`].
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(crate) fn widen_values(pairs: &[f32], values: &mut [f32]) {
    for (destination, source) in values.chunks_mut(LANE_COUNT).zip(pairs.as_chunks::<{ LANE_COUNT / 2 }>().0) {
        // SAFETY: both types are 32 bytes without invalid bit patterns.
        let words = _mm512_cvtepu16_epi32(unsafe { transmute::<[f32; LANE_COUNT / 2], __m256i>(*source) });
        Avx512Vector(_mm512_castsi512_ps(_mm512_slli_epi32::<16>(words))).store(destination);
    }
}
