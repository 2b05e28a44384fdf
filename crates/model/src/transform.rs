//! Secret orthogonal transforms, expanded from a seed and applied in f64.
//!
//! A node never forms a seed's transform as a matrix. It acts on a panel of vectors, one vector per SIMD lane, so no sum crosses
//! lanes and the result has the same bits on every instruction set and for every thread count.

use std::ops::Range;

use rayon::prelude::*;
use shapeshift_kernels::run_vectorized;
use zeroize::ZeroizeOnDrop;

use crate::numeric::{Element, get_min_task_length, prevent_loop_vectorization};
use crate::seed::RandomStream;
use crate::{ModelConfig, Seed};

const LANE_COUNT: usize = 16;
/// The number of vectors that one task transforms.
const TASK_VECTOR_COUNT: usize = 8 * LANE_COUNT;
const HADAMARD_ROUND_COUNT: usize = 3;
/// A wider boundary is rotated in separate groups of channels, so that its bases grow only linearly with its width.
const MAX_GROUP_WIDTH: usize = 1024;

/// One coordinate of every vector in a panel, aligned to cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Lanes([f64; LANE_COUNT]);

impl Lanes {
    /// Returns `self * factor + addend` with one rounding.
    #[inline(always)]
    fn multiply_add(mut self, factor: f64, addend: Self) -> Self {
        for (value, addend) in self.0.iter_mut().zip(addend.0) {
            *value = value.mul_add(factor, addend);
        }
        self
    }

    #[inline(always)]
    fn scale(mut self, factor: f64) -> Self {
        for value in &mut self.0 {
            *value *= factor;
        }
        self
    }

    /// Returns the sum and the difference.
    #[inline(always)]
    fn compute_butterfly(mut self, mut other: Self) -> (Self, Self) {
        for (first, second) in self.0.iter_mut().zip(&mut other.0) {
            (*first, *second) = (*first + *second, *first - *second);
        }
        (self, other)
    }
}

/// An orthogonal factor of a transform.
#[derive(ZeroizeOnDrop)]
enum Factor {
    /// The Householder reflection `I - normal normalᵀ` of the last `normal.len()` coordinates; `|normal|² = 2`.
    Reflection { normal: Vec<f64> },
    /// Sets coordinate `i` to `signs[i]` times coordinate `source_indices[i]`.
    SignedPermutation { source_indices: Vec<usize>, signs: Vec<f64> },
    /// The normalized Hadamard transform of `length` coordinates. `length` is a power of 4, so the scale is exact.
    Hadamard { start: usize, length: usize },
    /// A row-major matrix.
    Matrix { values: Vec<f64> },
    /// A transform of consecutive coordinates, whose own factors are zeroized.
    Block {
        start: usize,
        #[zeroize(skip)]
        transform: Transform,
    },
}

/// An orthogonal map `x -> x T`. Its parameters are zeroized on drop.
pub(crate) struct Transform {
    width: usize,
    factors: Vec<Factor>,
}

impl Transform {
    /// Expands `seed`: Haar-distributed up to `max_haar_width`, and randomized Hadamard rounds above it.
    pub(crate) fn new(seed: &Seed, width: usize, max_haar_width: usize) -> Self {
        let mut stream = RandomStream::new(&seed.derive_child("transform", width as u64));
        let mut factors = Vec::new();
        if width <= max_haar_width {
            // The reflections in the QR factorization of a Gaussian matrix are independent, so they are drawn directly.
            factors.extend((2..=width).rev().map(|length| sample_reflection(&mut stream, length)));
        } else {
            let length = 1 << (width.ilog2() & !1);
            for _ in 0..HADAMARD_ROUND_COUNT {
                factors.push(sample_signed_permutation(&mut stream, width));
                // The last block overlaps its predecessor when `length` does not divide `width`.
                let starts = (0..width).step_by(length).map(|start| start.min(width - length));
                factors.extend(starts.map(|start| Factor::Hadamard { start, length }));
            }
        }
        factors.push(sample_signed_permutation(&mut stream, width));
        Self { width, factors }
    }

    /// Returns the transform that a boundary fold with `seed` applies to one of [`list_channel_groups`].
    pub(crate) fn create_for_group(config: &ModelConfig, seed: &Seed, channels: &Range<usize>) -> Self {
        Self::new(&seed.derive_child("channel group", channels.start as u64), channels.len(), config.max_haar_width)
    }

    /// Returns the transform that a boundary fold with `seed` applies to all channels.
    pub(crate) fn create_for_boundary(config: &ModelConfig, seed: &Seed) -> Self {
        let blocks = list_channel_groups(config).map(|channels| Self::create_for_group(config, seed, &channels));
        Self::from_diagonal_blocks(blocks.collect())
    }

    pub(crate) fn from_matrix(width: usize, values: Vec<f64>) -> Self {
        Self { width, factors: vec![Factor::Matrix { values }] }
    }

    pub(crate) fn from_diagonal_blocks(blocks: Vec<Self>) -> Self {
        let (mut width, mut factors) = (0, Vec::new());
        for transform in blocks {
            let start = width;
            width += transform.width;
            factors.push(Factor::Block { start, transform });
        }
        Self { width, factors }
    }

    pub(crate) fn get_width(&self) -> usize {
        self.width
    }

    /// Replaces the row-major `matrix`, which has `width` columns, by `matrix T`.
    pub(crate) fn multiply_right<T: Element>(&self, matrix: &mut [T]) {
        let task_length = TASK_VECTOR_COUNT * self.width;
        matrix.par_chunks_mut(task_length).with_min_len(get_min_task_length(task_length)).for_each(|task_rows| {
            let [mut panel, mut scratch] = self.create_panels();
            for rows in task_rows.chunks_mut(LANE_COUNT * self.width) {
                for (block_index, block) in panel.chunks_mut(LANE_COUNT).enumerate() {
                    for (lane, row) in rows.chunks_exact(self.width).enumerate() {
                        for (lanes, value) in block.iter_mut().zip(&row[block_index * LANE_COUNT..]) {
                            lanes.0[lane % LANE_COUNT] = value.to_f64();
                        }
                    }
                }
                self.transform_panel(&mut panel, &mut scratch);
                for (block_index, block) in panel.chunks(LANE_COUNT).enumerate() {
                    for (lane, row) in rows.chunks_exact_mut(self.width).enumerate() {
                        for (lanes, value) in block.iter().zip(&mut row[block_index * LANE_COUNT..]) {
                            *value = T::from_f64(lanes.0[lane % LANE_COUNT]);
                        }
                    }
                }
            }
        });
    }

    /// Replaces the row-major `matrix`, which has `width` rows, by `Tᵀ matrix`.
    pub(crate) fn multiply_left_transposed<T: Element>(&self, matrix: &mut [T]) {
        let column_count = matrix.len() / self.width;
        let mut tasks: Vec<Vec<&mut [T]>> = Vec::new();
        tasks.resize_with(column_count.div_ceil(TASK_VECTOR_COUNT), || Vec::with_capacity(self.width));
        for row in matrix.chunks_exact_mut(column_count) {
            tasks.iter_mut().zip(row.chunks_mut(TASK_VECTOR_COUNT)).for_each(|(task, segment)| task.push(segment));
        }
        tasks.par_iter_mut().with_min_len(get_min_task_length(TASK_VECTOR_COUNT * self.width)).for_each(|segments| {
            let [mut panel, mut scratch] = self.create_panels();
            run_vectorized(
                #[inline(always)]
                || {
                    for start in (0..segments[0].len()).step_by(LANE_COUNT) {
                        for (lanes, segment) in panel.iter_mut().zip(segments.iter()) {
                            convert_lanes(&segment[start..], &mut lanes.0);
                        }
                        self.transform_panel(&mut panel, &mut scratch);
                        for (lanes, segment) in panel.iter().zip(segments.iter_mut()) {
                            convert_lanes(&lanes.0, &mut segment[start..]);
                        }
                    }
                },
            );
        });
    }

    fn create_panels(&self) -> [Vec<Lanes>; 2] {
        std::array::from_fn(|_| vec![Lanes::default(); self.width])
    }

    /// Transforms the leading `width` coordinates of `panel`.
    #[inline(never)]
    fn transform_block(&self, panel: &mut [Lanes]) {
        let [mut block, mut scratch] = self.create_panels();
        block.copy_from_slice(&panel[..self.width]);
        self.transform_panel(&mut block, &mut scratch);
        panel[..self.width].copy_from_slice(&block);
    }

    fn transform_panel(&self, panel: &mut Vec<Lanes>, scratch: &mut Vec<Lanes>) {
        run_vectorized(
            #[inline(always)]
            || {
                for factor in &self.factors {
                    match factor {
                        Factor::Reflection { normal } => reflect_panel(&mut panel[self.width - normal.len()..], normal),
                        Factor::SignedPermutation { source_indices, signs } => {
                            for (lanes, (&index, &sign)) in scratch.iter_mut().zip(source_indices.iter().zip(signs)) {
                                prevent_loop_vectorization();
                                *lanes = panel[index].scale(sign);
                            }
                            std::mem::swap(panel, scratch);
                        }
                        Factor::Hadamard { start, length } => apply_hadamard(&mut panel[*start..][..*length]),
                        Factor::Matrix { values } => {
                            multiply_panel(scratch, panel, values);
                            std::mem::swap(panel, scratch);
                        }
                        Factor::Block { start, transform } => transform.transform_block(&mut panel[*start..]),
                    }
                }
            },
        );
    }
}

/// Returns the row-major matrix by which a fold with `seed` multiplies a boundary's activations, for the audit.
pub fn create_boundary_transform(config: &ModelConfig, seed: &Seed) -> Vec<f32> {
    let mut matrix = create_identity(config.get_boundary_width());
    Transform::create_for_boundary(config, seed).multiply_right(&mut matrix);
    matrix
}

/// Divides a boundary's channels evenly into the groups that a boundary fold rotates separately.
pub(crate) fn list_channel_groups(config: &ModelConfig) -> impl Iterator<Item = Range<usize>> {
    let width = config.get_boundary_width();
    let group_count = width.div_ceil(MAX_GROUP_WIDTH);
    (0..group_count).map(move |index| index * width / group_count..(index + 1) * width / group_count)
}

pub(crate) fn create_identity<T: Element>(width: usize) -> Vec<T> {
    let mut matrix = vec![T::zeroed(); width * width];
    matrix.iter_mut().step_by(width + 1).for_each(|value| *value = T::from_f64(1.0));
    matrix
}

/// Converts the values that `source` and `destination` have in common, at most `LANE_COUNT`.
#[inline(always)]
fn convert_lanes<S: Element, D: Element>(source: &[S], destination: &mut [D]) {
    if let (Some(source), Some(destination)) = (source.first_chunk::<LANE_COUNT>(), destination.first_chunk_mut()) {
        *destination = std::array::from_fn::<_, LANE_COUNT, _>(|lane| D::from_f64(source[lane].to_f64()));
    } else {
        destination.iter_mut().zip(source).for_each(|(output, input)| *output = D::from_f64(input.to_f64()));
    }
}

fn sample_reflection(stream: &mut RandomStream, length: usize) -> Factor {
    let compute_squared_norm = |vector: &[f64]| vector.iter().map(|value| value * value).sum::<f64>();
    // Reserving first keeps reallocation from leaving copies that are not zeroized.
    let mut normal = Vec::with_capacity(length);
    normal.extend(stream.sample_normals().take(length));
    normal[0] += compute_squared_norm(&normal).sqrt().copysign(normal[0]);
    let scale = (2.0 / compute_squared_norm(&normal)).sqrt();
    normal.iter_mut().for_each(|value| *value *= scale);
    Factor::Reflection { normal }
}

fn sample_signed_permutation(stream: &mut RandomStream, width: usize) -> Factor {
    let mut source_indices: Vec<usize> = (0..width).collect();
    for index in 1..width {
        source_indices.swap(index, stream.sample_index(index + 1));
    }
    Factor::SignedPermutation { source_indices, signs: (0..width).map(|_| stream.sample_sign()).collect() }
}

#[inline(always)]
fn reflect_panel(panel: &mut [Lanes], normal: &[f64]) {
    let mut projection = Lanes::default();
    for (lanes, &component) in panel.iter().zip(normal) {
        prevent_loop_vectorization();
        projection = lanes.multiply_add(component, projection);
    }
    for (lanes, &component) in panel.iter_mut().zip(normal) {
        prevent_loop_vectorization();
        *lanes = projection.multiply_add(-component, *lanes);
    }
}

#[inline(always)]
fn multiply_panel(output: &mut [Lanes], panel: &[Lanes], matrix: &[f64]) {
    output.fill(Lanes::default());
    for (lanes, row) in panel.iter().zip(matrix.chunks_exact(panel.len())) {
        for (sum, &entry) in output.iter_mut().zip(row) {
            prevent_loop_vectorization();
            *sum = lanes.multiply_add(entry, *sum);
        }
    }
}

/// Applies radix-4 butterflies, each scaled by the exact factor 1/2.
#[inline(always)]
fn apply_hadamard(panel: &mut [Lanes]) {
    let mut stride = 1;
    while stride < panel.len() {
        for group in panel.chunks_exact_mut(4 * stride) {
            let (lower, upper) = group.split_at_mut(2 * stride);
            let ((first, second), (third, fourth)) = (lower.split_at_mut(stride), upper.split_at_mut(stride));
            for ((first, second), (third, fourth)) in first.iter_mut().zip(second).zip(third.iter_mut().zip(fourth)) {
                prevent_loop_vectorization();
                let (lower_sum, lower_difference) = first.compute_butterfly(*second);
                let (upper_sum, upper_difference) = third.compute_butterfly(*fourth);
                (*first, *third) = lower_sum.scale(0.5).compute_butterfly(upper_sum.scale(0.5));
                (*second, *fourth) = lower_difference.scale(0.5).compute_butterfly(upper_difference.scale(0.5));
            }
        }
        stride *= 4;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_matrix(transform: &Transform) -> Vec<f64> {
        let mut matrix = create_identity(transform.width);
        transform.multiply_right(&mut matrix);
        matrix
    }

    #[test]
    fn generate_orthogonal_transforms() {
        for width in [1, 2, 3, 16, 50, 200] {
            for max_haar_width in [0, width] {
                let transform = Transform::new(&Seed::derive_stage_seed(1, width), width, max_haar_width);
                let mut product = create_matrix(&transform);
                transform.multiply_left_transposed(&mut product);
                for (actual, expected) in product.iter().zip(create_identity::<f64>(width)) {
                    assert!((actual - expected).abs() < 1e-14, "width {width}, max_haar_width {max_haar_width}");
                }
            }
        }
    }

    /// Under the Haar measure the trace has mean 0 and variance 1, and `width² E[entry⁴] = 3 width / (width + 2)`.
    #[test]
    fn match_haar_moments() {
        for (width, max_haar_width) in [(4, 4), (24, 24), (36, 0)] {
            let sample_count = 2000;
            let mut moments = [0.0; 3];
            for index in 0..sample_count {
                let matrix = create_matrix(&Transform::new(&Seed::derive_stage_seed(2, index), width, max_haar_width));
                let trace: f64 = matrix.iter().step_by(width + 1).sum();
                let samples = [trace, trace * trace, matrix.iter().map(|entry| entry.powi(4)).sum()];
                moments.iter_mut().zip(samples).for_each(|(moment, sample)| *moment += sample / sample_count as f64);
            }
            for (actual, expected) in moments.into_iter().zip([0.0, 1.0, 3.0 * width as f64 / (width + 2) as f64]) {
                assert!((actual - expected).abs() < 0.12, "width {width}: moments {moments:?}");
            }
        }
    }
}
