//! Element-wise helpers whose results do not depend on the instruction set or the thread count.

use std::ops::Range;

use rayon::prelude::*;
use shapeshift_kernels::run_vectorized;

/// The number of values below which handing work to another thread costs more than it saves.
const MIN_TASK_VALUE_COUNT: usize = 1 << 15;

/// Returns the `with_min_len` argument for a parallel iterator whose items each cover `item_value_count` values.
pub(crate) fn get_min_task_length(item_value_count: usize) -> usize {
    MIN_TASK_VALUE_COUNT.div_ceil(item_value_count.max(1))
}

/// Call this in a loop over fixed-size arrays. It keeps LLVM from vectorizing across iterations with gathers, which is
/// up to ten times slower than vectorizing each array. It emits no instruction.
#[inline(always)]
pub(crate) fn prevent_loop_vectorization() {
    std::hint::black_box(());
}

/// The upper 16 bits of an `f32`.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct Bf16(pub(crate) u16);

impl Bf16 {
    /// Rounds a finite `value` to the nearest representable value, ties to even.
    #[inline(always)]
    pub(crate) fn from_f32(value: f32) -> Self {
        let bits = value.to_bits();
        Self((bits.wrapping_add(0x7fff + ((bits >> 16) & 1)) >> 16) as u16)
    }

    #[inline(always)]
    pub(crate) fn to_f32(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }
}

/// A storage type of weights or optimizer state.
pub(crate) trait Element: bytemuck::Pod + Send + Sync {
    fn from_f64(value: f64) -> Self;
    fn to_f64(self) -> f64;
}

impl Element for f64 {
    #[inline(always)]
    fn from_f64(value: f64) -> Self {
        value
    }

    #[inline(always)]
    fn to_f64(self) -> f64 {
        self
    }
}

impl Element for f32 {
    #[inline(always)]
    fn from_f64(value: f64) -> Self {
        value as f32
    }

    #[inline(always)]
    fn to_f64(self) -> f64 {
        f64::from(self)
    }
}

impl Element for Bf16 {
    #[inline(always)]
    fn from_f64(value: f64) -> Self {
        Self::from_f32(value as f32)
    }

    #[inline(always)]
    fn to_f64(self) -> f64 {
        f64::from(self.to_f32())
    }
}

/// Returns whether no value is infinite or NaN.
pub(crate) fn are_all_finite<T: Element>(values: &[T]) -> bool {
    run_vectorized(
        #[inline(always)]
        || values.iter().fold(true, |is_finite, value| is_finite & value.to_f64().is_finite()),
    )
}

/// Returns the sum of squares, accumulated in f64 so that it neither overflows nor underflows.
pub fn compute_squared_norm(values: &[f32]) -> f64 {
    run_vectorized(
        #[inline(always)]
        || {
            let (chunks, remainder) = values.as_chunks::<32>();
            let mut sums = [0.0; 32];
            for chunk in chunks {
                prevent_loop_vectorization();
                for (sum, &value) in sums.iter_mut().zip(chunk) {
                    *sum += f64::from(value) * f64::from(value);
                }
            }
            sums.iter().sum::<f64>() + remainder.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>()
        },
    )
}

/// Copies large `values` on all threads, because one thread's page faults would outlast a GPU's whole update.
pub(crate) fn copy_in_parallel<T: Element>(values: &[T]) -> Vec<T> {
    const TASK_LENGTH: usize = 4 << 20;
    if values.len() <= TASK_LENGTH {
        values.to_vec()
    } else {
        values.par_iter().with_min_len(TASK_LENGTH).copied().collect()
    }
}

/// Multiplies every value by `factor`.
pub(crate) fn scale_values(values: &mut [f32], factor: f32) {
    run_vectorized(
        #[inline(always)]
        || {
            for value in values {
                *value *= factor;
            }
        },
    );
}

/// Computes `sums += factor * addends` with one rounding.
pub(crate) fn add_multiple(sums: &mut [f32], factor: f32, addends: &[f32]) {
    run_vectorized(
        #[inline(always)]
        || {
            for (sum, addend) in sums.iter_mut().zip(addends) {
                *sum = factor.mul_add(*addend, *sum);
            }
        },
    );
}

/// Returns the smallest range that covers the ascending `ranges`.
pub(crate) fn join_ranges(ranges: impl Iterator<Item = Range<usize>>) -> Range<usize> {
    ranges.reduce(|first, last| first.start..last.end).unwrap_or(0..0)
}

/// Splits a flat `buffer` into consecutive slices of the given `lengths`.
pub(crate) fn split_buffer<T>(mut buffer: &mut [T], lengths: impl Iterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.map(|length| buffer.split_off_mut(..length).expect("the buffer has the layout's length")).collect()
}
