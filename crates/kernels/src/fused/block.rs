//! The forward pass, the backward pass and the weight gradients of a block. A band is 32 rows.

use super::attention::{Head, backpropagate_attention, compute_attention};
use super::product::{Multiplier, PrefetchPlan, get_write_mode, select_rows};
use super::tile::{
    Sums, approximate_sigmoid, interleave_tiles, load_row, round_row, round_sums, split_tiles, store_row, widen_row,
};
use super::{BlockShape, FusedTape, FusedWeightTape, FusedWeights, TILE_LENGTH, TILE_SIZE, Tile};
use crate::vector::{Avx512Vector as V, Vector};
use crate::{Buffer, RopeTable, WriteMode, compute_rms_norm};

/// Splits a tape into its matrices, the factors of its two RMSNorms and the softmax's normalizers.
fn split_tape(tape: &mut FusedTape) -> ([&mut [Tile]; 8], [&mut [f32]; 3]) {
    let shape = tape.block.0;
    let (matrices, statistics) = split_tiles(&mut tape.values, shape.list_tape_tile_counts());
    let (scales, log_normalizers) = statistics.split_at_mut(2 * shape.row_count);
    let (attention_scales, ffn_scales) = scales.split_at_mut(shape.row_count);
    (matrices, [attention_scales, ffn_scales, log_normalizers])
}

/// Returns the pair tiles of each matrix, as `[panel][depth / 32]`.
fn get_weight_tiles<'a>(shape: &BlockShape, weights: FusedWeights<'a>, is_transposed: bool) -> [&'a [Tile]; 7] {
    let (width, narrow, ffn) = (shape.get_width(), shape.attention.get_key_value_width(), shape.ffn_width);
    let shapes =
        [(width, width), (width, narrow), (width, narrow), (width, width), (width, ffn), (width, ffn), (ffn, width)];
    std::array::from_fn(|index| {
        let (rows, columns) = shapes[index];
        let (depth, column_count) = if is_transposed { (columns, rows) } else { (rows, columns) };
        weights[index].get_bf16_panels(depth, column_count).as_chunks().0
    })
}

/// Multiplies activations with weights.
struct Projector {
    multiplier: Multiplier,
    panel_length: usize,
}

impl Projector {
    /// Writes or adds one band and panel of `input * weights` to `output`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn project_tile(
        &mut self,
        output: (&mut [f32], usize),
        [input, weights]: [&[Tile]; 2],
        (panel, band): (usize, usize),
        mode: WriteMode,
    ) {
        let depth = input.len() / self.panel_length;
        let left = select_rows(&input[band..], self.panel_length);
        self.multiplier.multiply_tiles(output, left, &weights[panel * depth..][..depth], mode);
    }

    /// Writes the tile at `index` of `input * weights` to `sums`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn compute_sums(&mut self, sums: &mut Sums, operands: [&[Tile]; 2], index: usize) {
        let position = (index / self.panel_length, index % self.panel_length);
        self.project_tile((sums, TILE_SIZE), operands, position, WriteMode::Overwrite);
    }

    /// Writes or adds `input * weights` to the row-major `output`.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn project_rows(&mut self, output: &mut [f32], operands: [&[Tile]; 2], mode: WriteMode) {
        let width = output.len() / (self.panel_length * TILE_SIZE);
        for panel in 0..width / TILE_SIZE {
            for band in 0..self.panel_length {
                let output = &mut output[(band * width + panel) * TILE_SIZE..];
                self.project_tile((output, width), operands, (panel, band), mode);
            }
        }
    }
}

/// Rounds the row-major `rows` into the bands of `tiles` from `first_band` on.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn round_rows(shape: &BlockShape, tiles: &mut [Tile], first_band: usize, rows: &[f32]) {
    let panel_count = shape.get_width() / TILE_SIZE;
    for (band, rows) in (first_band..).zip(rows.chunks_exact(TILE_SIZE * shape.get_width())) {
        for panel in 0..panel_count {
            let tile = &mut tiles[panel * shape.get_panel_length() + band];
            (0..TILE_SIZE).for_each(|row| round_row(tile, row, load_row(rows, row * panel_count + panel)));
        }
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn normalize_rows(shape: &BlockShape, tiles: &mut [Tile], scales: &mut [f32], rows: &[f32], epsilon: f32) {
    let mut normalized = Buffer::allocate(TILE_SIZE * shape.get_width());
    for (band, (rows, scales)) in rows.chunks_exact(normalized.len()).zip(scales.chunks_mut(TILE_SIZE)).enumerate() {
        compute_rms_norm(&mut normalized, scales, rows, shape.get_width(), epsilon);
        round_rows(shape, tiles, band, &normalized);
    }
}

/// Adds the gradient at an RMSNorm's input to `sums`, given the row-major `gradient` at its output `normalized`.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn backpropagate_norm(shape: &BlockShape, sums: &mut [f32], gradient: &[f32], normalized: &[Tile], scales: &[f32]) {
    let (width, panel_length) = (shape.get_width(), shape.get_panel_length());
    for (row, (sums, gradient)) in sums.chunks_exact_mut(width).zip(gradient.chunks_exact(width)).enumerate() {
        let load_panel = |panel: usize| {
            (load_row(gradient, panel), widen_row(&normalized[panel * panel_length + row / TILE_SIZE], row % TILE_SIZE))
        };
        let mut product = V::splat(0.0);
        for panel in 0..width / TILE_SIZE {
            let (gradient, value) = load_panel(panel);
            product = product + gradient[0].multiply_add(value[0], gradient[1] * value[1]);
        }
        let (projection, scale) = (product.reduce_sum() * V::splat(-1.0 / width as f32), V::splat(scales[row]));
        for panel in 0..width / TILE_SIZE {
            let ((gradient, value), mut row_sums) = (load_panel(panel), load_row(sums, panel));
            for half in 0..2 {
                row_sums[half] =
                    value[half].multiply_add(projection, gradient[half]).multiply_add(scale, row_sums[half]);
            }
            store_row(sums, panel, row_sums);
        }
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn run_forward(
    tape: &mut FusedTape,
    residual: &mut [f32],
    weights: FusedWeights,
    rope: &RopeTable,
    epsilon: f32,
) {
    let shape = &{ tape.block.0 };
    assert_eq!(residual.len(), shape.row_count * shape.get_width());
    let [query_weights, key_weights, value_weights, output_weights, gate_weights, up_weights, down_weights] =
        get_weight_tiles(shape, weights, false);
    let ([attention_input, queries, keys, values, attention_output, ffn_input, gate, up], statistics) =
        split_tape(tape);
    let [attention_scales, ffn_scales, log_normalizers] = statistics;
    let panel_length = shape.get_panel_length();

    let mut plan = PrefetchPlan::new();
    for (weights, output) in [(query_weights, &*queries), (key_weights, keys), (value_weights, values)] {
        plan.add_arrays(output.len() / panel_length, [weights, output]);
    }
    plan.add_arrays(1, [&*ffn_scales, log_normalizers]);
    plan.add_arrays(1, [attention_output, output_weights, ffn_input]);
    plan.add_arrays(gate.len() / panel_length, [gate_weights, up_weights, gate, up]);
    plan.add_arrays(1, [down_weights]);
    let mut projector = Projector { multiplier: plan.start_prefetching(), panel_length };
    let head_panel_count = shape.attention.head_width / TILE_SIZE;
    let mut scratch = Buffer::allocate((gate.len() + 2 * head_panel_count.max(2)) * TILE_LENGTH);
    let ([hidden], sums) = split_tiles(&mut scratch, [gate.len()]);
    let sums: &mut [Sums] = sums.as_chunks_mut().0;

    normalize_rows(shape, attention_input, attention_scales, residual, epsilon);
    let rotation = Some((rope, 1.0));
    for (output, weights, rotation) in
        [(&mut *queries, query_weights, rotation), (keys, key_weights, rotation), (values, value_weights, None)]
    {
        for head_index in 0..output.len() / (panel_length * head_panel_count) {
            for sequence_index in 0..shape.row_count / shape.sequence_length {
                let head = Head::new(shape, head_index, sequence_index);
                for band in 0..head.band_count {
                    for (panel, sums) in sums[..head.panel_count].iter_mut().enumerate() {
                        projector.compute_sums(sums, [attention_input, weights], head.get_tile_index(panel, band));
                    }
                    head.store_band(output, band, sums, rotation);
                }
            }
        }
    }
    compute_attention(&mut projector.multiplier, shape, [queries, keys, values], attention_output, log_normalizers);
    projector.project_rows(residual, [attention_output, output_weights], WriteMode::Add);

    normalize_rows(shape, ffn_input, ffn_scales, residual, epsilon);
    let [gate_sums, up_sums] = sums.first_chunk_mut().expect("scratch holds two tiles of sums");
    for (index, ((gate, up), hidden)) in gate.iter_mut().zip(up).zip(&mut *hidden).enumerate() {
        projector.compute_sums(gate_sums, [ffn_input, gate_weights], index);
        projector.compute_sums(up_sums, [ffn_input, up_weights], index);
        for row in 0..TILE_SIZE {
            let (gate_row, up_row) = (load_row(gate_sums, row), load_row(up_sums, row));
            let apply_swiglu = |half: usize| gate_row[half] * up_row[half] * approximate_sigmoid(gate_row[half]);
            round_row(hidden, row, [apply_swiglu(0), apply_swiglu(1)]);
            round_row(gate, row, gate_row);
            round_row(up, row, up_row);
        }
    }
    projector.project_rows(residual, [hidden, down_weights], WriteMode::Add);
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn run_backward(tape: &mut FusedWeightTape, gradient: &mut [f32], weights: FusedWeights, rope: &RopeTable) {
    let shape = &{ tape.tape.block.0 };
    assert_eq!(gradient.len(), shape.row_count * shape.get_width());
    let [query_weights, key_weights, value_weights, output_weights, gate_weights, up_weights, down_weights] =
        get_weight_tiles(shape, weights, true);
    let (matrices, [attention_scales, ffn_scales, log_normalizers]) = split_tape(&mut tape.tape);
    let [attention_input, queries, keys, values, attention_output, ffn_input, gate, up] = matrices;
    let ([hidden, output_gradient, middle_gradient], _) =
        split_tiles(&mut tape.extension, shape.list_extension_tile_counts());
    let panel_length = shape.get_panel_length();

    let mut plan = PrefetchPlan::new();
    plan.add_arrays(gate.len() / panel_length, [down_weights, gate, up, hidden]);
    plan.add_arrays(1, [gate_weights, up_weights, ffn_input, middle_gradient]);
    plan.add_arrays(1, [&*attention_scales, ffn_scales, log_normalizers]);
    plan.add_arrays(1, [output_weights, queries, keys, values, attention_output]);
    plan.add_arrays(1, [query_weights, key_weights, value_weights, attention_input]);
    let mut projector = Projector { multiplier: plan.start_prefetching(), panel_length };
    let mut scratch = Buffer::allocate(gradient.len() + 2 * TILE_LENGTH);
    let (sums, normalized_gradient) = scratch.split_first_chunk_mut().expect("scratch holds a tile of sums");

    round_rows(shape, output_gradient, 0, gradient);
    for (index, ((gate, up), hidden)) in gate.iter_mut().zip(&mut *up).zip(hidden).enumerate() {
        projector.compute_sums(sums, [output_gradient, down_weights], index);
        backpropagate_swiglu([gate, up, hidden], sums);
        interleave_tiles(std::slice::from_mut(hidden));
    }
    interleave_tiles(output_gradient);
    for (index, (tiles, weights)) in [(gate, gate_weights), (up, up_weights)].into_iter().enumerate() {
        projector.project_rows(normalized_gradient, [tiles, weights], get_write_mode(index));
        interleave_tiles(tiles);
    }
    backpropagate_norm(shape, gradient, normalized_gradient, ffn_input, ffn_scales);
    interleave_tiles(ffn_input);

    round_rows(shape, middle_gradient, 0, gradient);
    let ([attention_gradient], _) = split_tiles(normalized_gradient, [queries.len()]);
    for (index, tile) in attention_gradient.iter_mut().enumerate() {
        projector.compute_sums(sums, [middle_gradient, output_weights], index);
        round_sums(tile, sums);
    }
    interleave_tiles(middle_gradient);
    let (inputs, outputs) = ([&mut *queries, keys, values], [&*attention_output, attention_gradient]);
    backpropagate_attention(&mut projector.multiplier, shape, inputs, outputs, log_normalizers, rope);
    interleave_tiles(attention_output);
    let terms = [(queries, query_weights), (keys, key_weights), (values, value_weights)];
    for (index, (tiles, weights)) in terms.into_iter().enumerate() {
        projector.project_rows(normalized_gradient, [tiles, weights], get_write_mode(index));
        interleave_tiles(tiles);
    }
    backpropagate_norm(shape, gradient, normalized_gradient, attention_input, attention_scales);
    interleave_tiles(attention_input);
}

/// Replaces `gate` and `up` with their gradients, given the `gradient` at the SwiGLU's output, and writes that output.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
fn backpropagate_swiglu([gate, up, hidden]: [&mut Tile; 3], gradient: &Sums) {
    for row in 0..TILE_SIZE {
        let (mut gate_row, mut up_row, mut hidden_row) =
            (widen_row(gate, row), widen_row(up, row), load_row(gradient, row));
        for half in 0..2 {
            let (gate, up, gradient) = (gate_row[half], up_row[half], hidden_row[half]);
            let sigmoid = approximate_sigmoid(gate);
            let silu = gate * sigmoid;
            gate_row[half] = gradient * up * silu.multiply_add(V::splat(1.0) - sigmoid, sigmoid);
            (up_row[half], hidden_row[half]) = (gradient * silu, silu * up);
        }
        round_row(gate, row, gate_row);
        round_row(up, row, up_row);
        round_row(hidden, row, hidden_row);
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
pub(super) fn accumulate_gradient(tape: &mut FusedWeightTape, mut sums: &mut [f32]) {
    let shape = tape.tape.block.0;
    let ([attention_input, queries, keys, values, attention_output, ffn_input, gate, up], _) =
        split_tape(&mut tape.tape);
    let ([hidden, output_gradient, middle_gradient], _) =
        split_tiles(&mut tape.extension, shape.list_extension_tile_counts());
    let panel_length = shape.get_panel_length();
    // Each matrix's input and output gradient, and whether the previous matrix has another input.
    let products: [(&[Tile], &[Tile], bool); 7] = [
        (attention_input, queries, true),
        (attention_input, keys, false),
        (attention_input, values, false),
        (attention_output, middle_gradient, true),
        (ffn_input, gate, true),
        (ffn_input, up, false),
        (hidden, output_gradient, true),
    ];
    let mut plan = PrefetchPlan::new();
    let products = products.map(|(input, gradient, is_input_new)| {
        let [row_count, column_count] = [input, gradient].map(|tiles| tiles.len() / panel_length * TILE_SIZE);
        let sums = sums.split_off_mut(..row_count * column_count).expect("sums holds the block's matrices");
        plan.add_arrays(1, [gradient]);
        plan.add_arrays(row_count / TILE_SIZE, [if is_input_new { input.as_flattened() } else { &[] }, sums]);
        (input, gradient, sums, column_count)
    });
    let (mut multiplier, mut scratch) = (plan.start_prefetching(), None);
    for (input, gradient, sums, column_count) in products {
        for (left, sums) in input.chunks_exact(panel_length).zip(sums.chunks_exact_mut(TILE_SIZE * column_count)) {
            let left = multiplier.select_transpose(left, &mut scratch);
            for (panel, right) in gradient.chunks_exact(panel_length).enumerate() {
                let output = (&mut sums[panel * TILE_SIZE..], column_count);
                multiplier.multiply_tiles(output, left, right, WriteMode::Add);
            }
        }
    }
}
