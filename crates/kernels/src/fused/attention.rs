//! Causal attention on tiles. Scores are transposed, with one query in each lane, so the softmax reduces no vector.

use std::f32::consts::LOG2_E;

use super::product::{Multiplier, get_write_mode, select_rows};
use super::tile::{
    Sums, approximate_exp2, interleave_tiles, load_row, round_row, round_sums, split_tiles, store_row, transpose_tile,
    widen_row,
};
use super::{BlockShape, TILE_LENGTH, TILE_SIZE, Tile};
use crate::WriteMode::Overwrite;
use crate::vector::{Avx512Vector as V, LANE_COUNT, Vector};
use crate::{Buffer, RopeTable};

/// The position of one head of one sequence in a matrix of tiles.
#[derive(Clone, Copy)]
pub(super) struct Head {
    first_tile: usize,
    panel_length: usize,
    /// `head_width / 32`.
    pub panel_count: usize,
    /// `sequence_length / 32`. A band is 32 rows.
    pub band_count: usize,
}

impl Head {
    pub fn new(shape: &BlockShape, head_index: usize, sequence_index: usize) -> Self {
        let (panel_count, band_count) = (shape.attention.head_width / TILE_SIZE, shape.sequence_length / TILE_SIZE);
        let panel_length = shape.get_panel_length();
        let first_tile = head_index * panel_count * panel_length + sequence_index * band_count;
        Self { first_tile, panel_length, panel_count, band_count }
    }

    pub fn get_tile_index(&self, panel: usize, band: usize) -> usize {
        self.first_tile + panel * self.panel_length + band
    }

    /// Writes the head's pair tiles as `[panel][band]`.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn interleave_rows(&self, destination: &mut [Tile], source: &[Tile]) {
        for (panel, tiles) in destination.chunks_exact_mut(self.band_count).enumerate() {
            tiles.copy_from_slice(&source[self.get_tile_index(panel, 0)..][..self.band_count]);
            interleave_tiles(tiles);
        }
    }

    /// Writes the pair tiles of the transpose of one band.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn transpose_band(&self, destination: &mut [Tile], source: &[Tile], band: usize) {
        for (panel, tile) in destination[..self.panel_count].iter_mut().enumerate() {
            transpose_tile(tile, &source[self.get_tile_index(panel, band)]);
        }
    }

    /// Rounds the sums of one band's panels into `destination`. If `rotation` is given, it first applies RoPE with
    /// that sign.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    pub fn store_band(
        &self,
        destination: &mut [Tile],
        band: usize,
        sums: &mut [Sums],
        rotation: Option<(&RopeTable, f32)>,
    ) {
        if let Some((rope, sign)) = rotation {
            let (sums, width) = (sums.as_flattened_mut(), self.panel_count * TILE_SIZE);
            let get_offset = |column: usize| column / TILE_SIZE * TILE_SIZE * TILE_SIZE + column % TILE_SIZE;
            for column in (0..width / 2).step_by(LANE_COUNT) {
                for (row, entry) in rope.get_entries(band * TILE_SIZE, TILE_SIZE).chunks_exact(width).enumerate() {
                    let [low, high] = [column, column + width / 2].map(|column| get_offset(column) + row * TILE_SIZE);
                    let load_vector = |values: &[f32], offset: usize| V::load(&values[offset..][..LANE_COUNT]);
                    let cosine = load_vector(entry, column);
                    let sine = load_vector(entry, column + width / 2) * V::splat(sign);
                    let (low_value, high_value) = (load_vector(sums, low), load_vector(sums, high));
                    (low_value * cosine - high_value * sine).store(&mut sums[low..][..LANE_COUNT]);
                    high_value.multiply_add(cosine, low_value * sine).store(&mut sums[high..][..LANE_COUNT]);
                }
            }
        }
        for (panel, sums) in sums[..self.panel_count].iter().enumerate() {
            round_sums(&mut destination[self.get_tile_index(panel, band)], sums);
        }
    }
}

/// Hides each key from the queries before it, in the scores of a band with itself.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn mask_scores(scores: &mut Sums) {
    let lowest = V::splat(-1e30);
    for key in 0..TILE_SIZE {
        let [low, high] = load_row(scores, key);
        store_row(
            scores,
            key,
            [lowest.keep_prefix(key, low), lowest.keep_prefix(key.saturating_sub(LANE_COUNT), high)],
        );
    }
}

/// Writes the attention `output`, and for each head and token the negated base-2 logarithm of its softmax's sum.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn compute_attention(
    multiplier: &mut Multiplier,
    shape: &BlockShape,
    [queries, keys, values]: [&[Tile]; 3],
    output: &mut [Tile],
    log_normalizers: &mut [f32],
) {
    let Head { panel_count, band_count, panel_length, .. } = Head::new(shape, 0, 0);
    let tile_counts = [panel_count * band_count, panel_count, band_count];
    let mut scratch = Buffer::allocate((tile_counts.iter().sum::<usize>() + 2 * band_count) * TILE_LENGTH);
    let ([value_pairs, transposed_queries, probabilities], scores) = split_tiles(&mut scratch, tile_counts);
    let scores: &mut [Sums] = scores.as_chunks_mut().0;
    let scale = V::splat(shape.attention.get_score_scale() * LOG2_E);
    let (sequence_count, mut transpose_scratch) = (shape.row_count / shape.sequence_length, None);
    for (index, log_normalizers) in log_normalizers.chunks_exact_mut(shape.sequence_length).enumerate() {
        let (head_index, sequence_index) = (index / sequence_count, index % sequence_count);
        let head = Head::new(shape, head_index, sequence_index);
        let key_head = Head::new(shape, head_index / shape.attention.get_group_size(), sequence_index);
        key_head.interleave_rows(value_pairs, values);
        for band in 0..band_count {
            head.transpose_band(transposed_queries, queries, band);
            let (scores, probabilities) = (&mut scores[..=band], &mut probabilities[..=band]);
            for (key_band, scores) in scores.iter_mut().enumerate() {
                let keys = select_rows(&keys[key_head.get_tile_index(0, key_band)..], panel_length);
                multiplier.multiply_tiles((scores, TILE_SIZE), keys, transposed_queries, Overwrite);
            }
            mask_scores(&mut scores[band]);
            let mut maxima = [V::splat(f32::MIN); 4];
            for rows in scores.as_flattened().as_chunks::<{ 4 * LANE_COUNT }>().0 {
                for (maximum, vector) in maxima.iter_mut().zip(rows.chunks_exact(LANE_COUNT)) {
                    *maximum = maximum.select_max(V::load(vector));
                }
            }
            let get_offset = |half: usize| V::splat(0.0) - maxima[half].select_max(maxima[half + 2]) * scale;
            let (offsets, mut totals) = ([get_offset(0), get_offset(1)], [V::splat(0.0); 2]);
            for (scores, tile) in scores.iter().zip(&mut *probabilities) {
                for key in 0..TILE_SIZE {
                    let mut row = load_row(scores, key);
                    for half in 0..2 {
                        row[half] = approximate_exp2(row[half].multiply_add(scale, offsets[half]));
                        totals[half] = totals[half] + row[half];
                    }
                    round_row(tile, key, row);
                }
            }
            interleave_tiles(probabilities);
            store_row(
                log_normalizers,
                band,
                [offsets[0] - compute_log2(totals[0]), offsets[1] - compute_log2(totals[1])],
            );
            let mut factors = [0.0; TILE_SIZE];
            store_row(&mut factors, 0, [V::splat(1.0) / totals[0], V::splat(1.0) / totals[1]]);
            let probabilities = multiplier.select_transpose(probabilities, &mut transpose_scratch);
            for (panel, values) in value_pairs.chunks_exact(band_count).enumerate() {
                let (sums, tile) = (&mut scores[0], &mut output[head.get_tile_index(panel, band)]);
                multiplier.multiply_tiles((sums, TILE_SIZE), probabilities, &values[..=band], Overwrite);
                for (query, &factor) in factors.iter().enumerate() {
                    let [low, high] = load_row(sums, query);
                    round_row(tile, query, [low * V::splat(factor), high * V::splat(factor)]);
                }
            }
        }
    }
}

/// Returns the base-2 logarithm of positive values within 1e-5.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn compute_log2(value: V) -> V {
    use std::arch::x86_64::{_mm512_getexp_ps, _mm512_scalef_ps};
    let exponent = V(_mm512_getexp_ps((value * V::splat(std::f32::consts::SQRT_2)).0));
    let mantissa = V(_mm512_scalef_ps(value.0, (V::splat(0.0) - exponent).0));
    // ln(m) = 2 (r + r³/3 + r⁵/5 + ...), where r = (m - 1) / (m + 1) and |r| < 0.172.
    let ratio = (mantissa - V::splat(1.0)) / (mantissa + V::splat(1.0));
    let square = ratio * ratio;
    let series = square.multiply_add(V::splat(1.0 / 5.0), V::splat(1.0 / 3.0)).multiply_add(square, V::splat(1.0));
    (series * ratio).multiply_add(V::splat(2.0 * LOG2_E), exponent)
}

/// Replaces the rotated queries and keys, and the values, with the gradients of the projections that produced them.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn backpropagate_attention(
    multiplier: &mut Multiplier,
    shape: &BlockShape,
    [queries, keys, values]: [&mut [Tile]; 3],
    [output, output_gradient]: [&[Tile]; 2],
    log_normalizers: &[f32],
    rope: &RopeTable,
) {
    let Head { panel_count, band_count, panel_length, .. } = Head::new(shape, 0, 0);
    let head_length = panel_count * band_count;
    let tile_counts = [head_length, head_length, head_length, panel_count, panel_count, band_count];
    let sums_count = 2 + 2 * head_length + panel_count;
    let mut scratch = Buffer::allocate((tile_counts.iter().sum::<usize>() + 1 + 2 * sums_count) * TILE_LENGTH);
    let (tiles, remainder) = split_tiles(&mut scratch, tile_counts);
    let [key_pairs, query_pairs, gradient_pairs, transposed_queries, transposed_gradient, score_gradients] = tiles;
    let ([probabilities], sums) = split_tiles(remainder, [1]);
    let ([scores, probability_gradients], sums): (&mut [Sums; 2], _) =
        sums.as_chunks_mut().0.split_first_chunk_mut().expect("sums_count exceeds 2");
    let (query_sums, sums) = sums.split_at_mut(panel_count);
    // Both are `[band][panel]`.
    let (key_sums, value_sums) = sums.split_at_mut(head_length);
    let (score_scale, group_size) = (V::splat(shape.attention.get_score_scale()), shape.attention.get_group_size());
    let (exponent_scale, mut transpose_scratch) = (score_scale * V::splat(LOG2_E), None);
    for sequence_index in 0..shape.row_count / shape.sequence_length {
        for head_index in 0..shape.attention.head_count {
            let head = Head::new(shape, head_index, sequence_index);
            let (key_head, member_index) =
                (Head::new(shape, head_index / group_size, sequence_index), head_index % group_size);
            if member_index == 0 {
                key_head.interleave_rows(key_pairs, keys);
            }
            head.interleave_rows(query_pairs, queries);
            head.interleave_rows(gradient_pairs, output_gradient);
            for band in 0..band_count {
                head.transpose_band(transposed_queries, queries, band);
                head.transpose_band(transposed_gradient, output_gradient, band);
                let offsets = load_row(log_normalizers, head_index * panel_length + sequence_index * band_count + band);
                let means = compute_row_products(&head, band, output, output_gradient);
                for key_band in 0..=band {
                    let first_tile = key_head.get_tile_index(0, key_band);
                    let [keys, values] =
                        [&*keys, &*values].map(|tiles| select_rows(&tiles[first_tile..], panel_length));
                    multiplier.multiply_tiles((scores, TILE_SIZE), keys, transposed_queries, Overwrite);
                    multiplier.multiply_tiles(
                        (probability_gradients, TILE_SIZE),
                        values,
                        transposed_gradient,
                        Overwrite,
                    );
                    if key_band == band {
                        mask_scores(scores);
                    }
                    let (probability_tile, gradient_tile) = (&mut probabilities[0], &mut score_gradients[key_band]);
                    for key in 0..TILE_SIZE {
                        let (mut row, mut gradient) = (load_row(scores, key), load_row(probability_gradients, key));
                        for half in 0..2 {
                            row[half] = approximate_exp2(row[half].multiply_add(exponent_scale, offsets[half]));
                            gradient[half] = (gradient[half] - means[half]) * score_scale * row[half];
                        }
                        round_row(probability_tile, key, row);
                        round_row(gradient_tile, key, gradient);
                    }
                    let mode = get_write_mode(member_index + band - key_band);
                    for (sums, left, right) in [
                        (&mut *key_sums, &score_gradients[key_band..], &*query_pairs),
                        (&mut *value_sums, &*probabilities, &*gradient_pairs),
                    ] {
                        for (panel, sums) in sums[key_band * panel_count..][..panel_count].iter_mut().enumerate() {
                            let right = &right[panel * band_count + band..][..1];
                            multiplier.multiply_tiles((sums, TILE_SIZE), select_rows(left, 1), right, mode);
                        }
                    }
                }
                interleave_tiles(&mut score_gradients[..=band]);
                let left = multiplier.select_transpose(&score_gradients[..=band], &mut transpose_scratch);
                for (sums, keys) in query_sums.iter_mut().zip(key_pairs.chunks_exact(band_count)) {
                    multiplier.multiply_tiles((sums, TILE_SIZE), left, &keys[..=band], Overwrite);
                }
                head.store_band(queries, band, query_sums, Some((rope, -1.0)));
            }
            for band in (0..band_count).filter(|_| member_index + 1 == group_size) {
                key_head.store_band(keys, band, &mut key_sums[band * panel_count..], Some((rope, -1.0)));
                key_head.store_band(values, band, &mut value_sums[band * panel_count..], None);
            }
        }
    }
}

/// Returns the dot products of the 32 rows of one band in `left` and `right`.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn compute_row_products(head: &Head, band: usize, left: &[Tile], right: &[Tile]) -> [V; 2] {
    let mut products = [0.0; TILE_SIZE];
    for index in (0..head.panel_count).map(|panel| head.get_tile_index(panel, band)) {
        let (left, right) = (&left[index], &right[index]);
        for (row, product) in products.iter_mut().enumerate() {
            let (left, right) = (widen_row(left, row), widen_row(right, row));
            *product += left[0].multiply_add(right[0], left[1] * right[1]).reduce_sum().get_first_lane();
        }
    }
    load_row(&products, 0)
}
