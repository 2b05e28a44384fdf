//! Conversions between f32 rows, row tiles and pair tiles, and approximations that are exact to bf16 precision.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{TILE_LENGTH, TILE_SIZE, Tile};
use crate::vector::{Avx512Vector as V, LANE_COUNT, Vector};

/// 32 x 32 row-major f32 sums.
pub(super) type Sums = [f32; TILE_SIZE * TILE_SIZE];
/// The 32 values of a tile's row.
pub(super) type Row = [V; 2];

/// Splits the start of `values` into runs of `tile_counts` tiles. Also returns the remainder.
pub(super) fn split_tiles<const N: usize>(
    mut values: &mut [f32],
    tile_counts: [usize; N],
) -> ([&mut [Tile]; N], &mut [f32]) {
    let runs = tile_counts.map(|tile_count| {
        values.split_off_mut(..tile_count * TILE_LENGTH).expect("values holds tile_counts tiles").as_chunks_mut().0
    });
    (runs, values)
}

/// Loads row `row` of a matrix of 32 columns.
#[inline(always)]
pub(super) fn load_row(values: &[f32], row: usize) -> Row {
    let values = &values[row * TILE_SIZE..][..TILE_SIZE];
    [V::load(values), V::load(&values[LANE_COUNT..])]
}

/// Stores row `row` of a matrix of 32 columns.
#[inline(always)]
pub(super) fn store_row(values: &mut [f32], row: usize, [low, high]: Row) {
    let values = &mut values[row * TILE_SIZE..][..TILE_SIZE];
    low.store(values);
    high.store(&mut values[LANE_COUNT..]);
}

/// Rounds one row of a row tile to nearest-even.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn round_row(tile: &mut Tile, row: usize, [low, high]: Row) {
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    V(unsafe { transmute::<__m512bh, __m512>(_mm512_cvtne2ps_pbh(high.0, low.0)) })
        .store(&mut tile[row * LANE_COUNT..][..LANE_COUNT]);
}

/// Returns one row of a row tile.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn widen_row(tile: &Tile, row: usize) -> Row {
    let widen_half = |half: usize| {
        let pairs = tile.as_chunks::<{ LANE_COUNT / 2 }>().0[2 * row + half];
        // SAFETY: both types are 32 bytes without invalid bit patterns.
        let words = _mm512_cvtepu16_epi32(unsafe { transmute::<[f32; LANE_COUNT / 2], __m256i>(pairs) });
        V(_mm512_castsi512_ps(_mm512_slli_epi32::<16>(words)))
    };
    [widen_half(0), widen_half(1)]
}

/// Rounds `sums` to a row tile.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn round_sums(tile: &mut Tile, sums: &Sums) {
    for row in 0..TILE_SIZE {
        round_row(tile, row, load_row(sums, row));
    }
}

/// Returns the indices that alternate between two vectors of `N` elements, for their low and for their high halves.
const fn list_zip_indices<const N: usize>() -> [__m512i; 2] {
    let mut bytes = [0u8; 128];
    let mut index = 0;
    while index < 2 * N {
        bytes[index * 64 / N] = (index / 2 + index % 2 * N) as u8;
        index += 1;
    }
    // SAFETY: both types are 128 bytes without invalid bit patterns.
    unsafe { transmute::<[u8; 128], [__m512i; 2]>(bytes) }
}

/// Turns row tiles into pair tiles of the same matrices.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn interleave_tiles(tiles: &mut [Tile]) {
    let [low, high] = const { list_zip_indices::<TILE_SIZE>() };
    for rows in tiles.as_flattened_mut().as_chunks_mut::<TILE_SIZE>().0 {
        let [even, odd] = load_row(rows, 0);
        let (even, odd) = (_mm512_castps_si512(even.0), _mm512_castps_si512(odd.0));
        let zip_rows = |indices| V(_mm512_castsi512_ps(_mm512_permutex2var_epi16(even, indices, odd)));
        store_row(rows, 0, [zip_rows(low), zip_rows(high)]);
    }
}

/// Transposes the 16 x 16 words at the start of `source` to the start of `destination`. Each has its row stride.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn transpose_words((destination, destination_stride): (&mut [f32], usize), (source, stride): (&[f32], usize)) {
    let indices = const { list_zip_indices::<LANE_COUNT>() };
    let zip_halves = |rows: [__m512; LANE_COUNT]| {
        let mut zipped = rows;
        for (index, row) in zipped.iter_mut().enumerate() {
            *row = _mm512_permutex2var_ps(rows[index / 2], indices[index % 2], rows[index / 2 + LANE_COUNT / 2]);
        }
        zipped
    };
    let mut rows = [_mm512_setzero_ps(); LANE_COUNT];
    for (index, row) in rows.iter_mut().enumerate() {
        *row = V::load(&source[index * stride..][..LANE_COUNT]).0;
    }
    // Four perfect shuffles transpose a 16 x 16 matrix.
    for (index, column) in zip_halves(zip_halves(zip_halves(zip_halves(rows)))).into_iter().enumerate() {
        V(column).store(&mut destination[index * destination_stride..][..LANE_COUNT]);
    }
}

/// Writes the pair tile of the transpose of the row tile `source`.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn transpose_tile(destination: &mut Tile, source: &Tile) {
    for half in 0..2 {
        let source = (&source[half * TILE_LENGTH / 2..], LANE_COUNT);
        transpose_words((&mut destination[half * LANE_COUNT..], TILE_SIZE), source);
    }
}

/// Writes the row tile of the transpose of the pair tile `source`.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn transpose_pair_tile(destination: &mut Tile, source: &Tile) {
    for half in 0..2 {
        let source = (&source[half * LANE_COUNT..], TILE_SIZE);
        transpose_words((&mut destination[half * TILE_LENGTH / 2..], LANE_COUNT), source);
    }
}

/// Returns `2^exponent` within 1e-4 relative error, and zero below -60, which avoids subnormals. NaN is preserved.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn approximate_exp2(exponent: V) -> V {
    /// Subtracts the floor and raises no precision exception.
    const FLOOR_MODE: i32 = _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC;
    let fraction = V(_mm512_reduce_ps::<FLOOR_MODE>(exponent.0));
    let mut polynomial = V::splat(0.078_024_52);
    for coefficient in [0.226_067_16, 0.695_833_56, 0.999_925_2] {
        polynomial = polynomial.multiply_add(fraction, V::splat(coefficient));
    }
    let is_normal = _mm512_cmp_ps_mask::<_CMP_NLT_UQ>(exponent.0, _mm512_set1_ps(-60.0));
    V(_mm512_maskz_scalef_ps(is_normal, polynomial.0, exponent.0))
}

/// Returns the logistic function within 2e-4 relative error.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn approximate_sigmoid(value: V) -> V {
    V(_mm512_rcp14_ps((V::splat(1.0) + approximate_exp2(value * V::splat(-std::f32::consts::LOG2_E))).0))
}
