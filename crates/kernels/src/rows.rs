//! Element-wise and row-wise kernels: RMSNorm, SwiGLU, softmax and cross-entropy, with their gradients.
//!
//! Each function panics if its slices' lengths disagree.

use std::f32::consts::LOG2_E;

use crate::vector::{Vector, dispatch_vector, for_each_vector};

/// Returns the dot product in every lane.
#[inline(always)]
pub(crate) fn reduce_products<V: Vector>(left: &[f32], right: &[f32]) -> V {
    assert_eq!(left.len(), right.len());
    let mut sum = V::splat(0.0);
    for_each_vector!(lanes in left.len() => {
        sum = V::load(&left[lanes()]).multiply_add(V::load(&right[lanes()]), sum);
    });
    sum.reduce_sum()
}

/// Returns the dot product, from 16 partial sums and a fixed tree.
pub fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    dispatch_vector!(V => reduce_products::<V>(left, right).get_first_lane())
}

/// Computes `sums += addends`.
pub fn add_values(sums: &mut [f32], addends: &[f32]) {
    assert_eq!(sums.len(), addends.len());
    dispatch_vector!(V => for_each_vector!(lanes in sums.len() => {
        (V::load(&sums[lanes()]) + V::load(&addends[lanes()])).store(&mut sums[lanes()]);
    }));
}

/// Normalizes each row of `input` to unit mean square, and stores each row's factor in `scales`.
pub fn compute_rms_norm(output: &mut [f32], scales: &mut [f32], input: &[f32], width: usize, epsilon: f32) {
    assert!(output.len() == input.len() && scales.len() * width == input.len());
    dispatch_vector!(V => {
        // Separate loops let the reductions, square roots and divisions of different rows overlap.
        for (scale, row) in scales.iter_mut().zip(input.chunks_exact(width)) {
            *scale = reduce_products::<V>(row, row).get_first_lane();
        }
        for scale in scales.iter_mut() {
            *scale = 1.0 / (*scale / width as f32 + epsilon).sqrt();
        }
        for ((output, row), &scale) in output.chunks_exact_mut(width).zip(input.chunks_exact(width)).zip(&*scales) {
            for_each_vector!(lanes in width => {
                (V::load(&row[lanes()]) * V::splat(scale)).store(&mut output[lanes()]);
            });
        }
    });
}

/// Replaces `gradient`, taken at the output `normalized` of [`compute_rms_norm`], with the gradient at its input.
pub fn backpropagate_rms_norm(gradient: &mut [f32], normalized: &[f32], scales: &[f32], width: usize) {
    assert!(gradient.len() == normalized.len() && scales.len() * width == gradient.len());
    dispatch_vector!(V => {
        for ((gradient, row), &scale) in gradient.chunks_exact_mut(width).zip(normalized.chunks_exact(width)).zip(scales) {
            let projection = reduce_products::<V>(gradient, row) * V::splat(-1.0 / width as f32);
            for_each_vector!(lanes in width => {
                let tangent = V::load(&row[lanes()]).multiply_add(projection, V::load(&gradient[lanes()]));
                (tangent * V::splat(scale)).store(&mut gradient[lanes()]);
            });
        }
    });
}

#[inline(always)]
fn compute_sigmoid<V: Vector>(value: V) -> V {
    V::splat(1.0) / (V::splat(1.0) + (value * V::splat(-LOG2_E)).compute_exp2())
}

/// Computes `hidden = silu(gate) * up`.
pub fn apply_swiglu(hidden: &mut [f32], gate: &[f32], up: &[f32]) {
    assert!(gate.len() == hidden.len() && up.len() == hidden.len());
    dispatch_vector!(V => for_each_vector!(lanes in hidden.len() => {
        let gate = V::load(&gate[lanes()]);
        (gate * compute_sigmoid(gate) * V::load(&up[lanes()])).store(&mut hidden[lanes()]);
    }));
}

/// Replaces `gate` and `up` with their gradients. `hidden` holds the gradient at the output of [`apply_swiglu`] and is
/// replaced with that output, which the tape therefore need not keep.
pub fn backpropagate_swiglu(hidden: &mut [f32], gate: &mut [f32], up: &mut [f32]) {
    assert!(gate.len() == hidden.len() && up.len() == hidden.len());
    dispatch_vector!(V => for_each_vector!(lanes in hidden.len() => {
        let (gate_value, up_value) = (V::load(&gate[lanes()]), V::load(&up[lanes()]));
        let gradient = V::load(&hidden[lanes()]);
        let sigmoid = compute_sigmoid(gate_value);
        let silu = gate_value * sigmoid;
        let derivative = silu.multiply_add(V::splat(1.0) - sigmoid, sigmoid);
        (gradient * up_value * derivative).store(&mut gate[lanes()]);
        (gradient * silu).store(&mut up[lanes()]);
        (silu * up_value).store(&mut hidden[lanes()]);
    }));
}

/// Replaces the first `length` scores with `weight * softmax(scale * scores)` and the rest of `row` with zeros.
/// Returns the largest score and the sum of `exp(scale * (score - largest))`, which do not depend on `row.len()`.
#[inline(always)]
pub(crate) fn apply_softmax<V: Vector>(row: &mut [f32], length: usize, scale: f32, weight: f32) -> (f32, f32) {
    let (zero, lowest) = (V::splat(0.0), V::splat(f32::MIN));
    let mut max = lowest;
    for_each_vector!(lanes in row.len() => {
        max = max.select_max(V::load(&row[lanes()]).keep_prefix(length.saturating_sub(lanes().start), lowest));
    });
    let max = max.reduce_max();
    let mut sum = zero;
    for_each_vector!(lanes in row.len() => {
        let exponent = (V::load(&row[lanes()]) - max) * V::splat(scale * LOG2_E);
        let exponential = exponent.compute_exp2().keep_prefix(length.saturating_sub(lanes().start), zero);
        sum = sum + exponential;
        exponential.store(&mut row[lanes()]);
    });
    let sum = sum.reduce_sum().get_first_lane();
    let factor = V::splat(weight / sum);
    for_each_vector!(lanes in row.len() => {
        (V::load(&row[lanes()]) * factor).store(&mut row[lanes()]);
    });
    (max.get_first_lane(), sum)
}

/// A target that has no loss and no gradient.
pub const IGNORED_TARGET: u32 = u32::MAX;

/// Returns the summed cross-entropy in nats, and replaces `logits` with the gradient of `token_weight` times that sum.
/// Panics if a target is neither below `vocabulary_size` nor [`IGNORED_TARGET`].
pub fn compute_cross_entropy(logits: &mut [f32], targets: &[u32], vocabulary_size: usize, token_weight: f32) -> f64 {
    assert_eq!(logits.len(), targets.len() * vocabulary_size);
    let mut loss = 0.0;
    for (row, &target) in logits.chunks_exact_mut(vocabulary_size).zip(targets) {
        if target == IGNORED_TARGET {
            row.fill(0.0);
            continue;
        }
        let target_logit = row[target as usize];
        let (max, sum) = dispatch_vector!(V => apply_softmax::<V>(row, vocabulary_size, 1.0, token_weight));
        row[target as usize] -= token_weight;
        loss += libm::log(f64::from(sum)) + (f64::from(max) - f64::from(target_logit));
    }
    loss
}
