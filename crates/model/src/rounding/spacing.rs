//! Chooses the spacings of rounded weights and momentum.

use shapeshift_kernels::run_vectorized;

use super::RoundedMatrix;
use super::matrix::{MAX_SPACING, MIN_SPACING};
use crate::numeric::{Bf16, Element};
use crate::optimizer::get_second_moment_count;
use crate::sampler::mix_bits;
use crate::{Layout, MatrixLayout, OptimizerConfig, compute_squared_norm};

/// The momentum's RMS over its spacing. A Gaussian then takes 6 bits.
const MOMENTUM_RESOLUTION: f64 = 16.0;
/// Below the peak rate, a spacing is halved only while the weights' RMS over it stays below this, which is 8.6 bits.
const MAX_REFINED_RESOLUTION: f64 = 96.0;
const MAX_REFINEMENT_COUNT: usize = 4;
/// With the four significant bits of a spacing, every multiple up to this code is exact in f32.
const MAX_WEIGHT_CODE: f32 = (1 << 20) as f32;
const SPACING_MASK: u32 = u32::MAX << 20;
/// The largest code of a frozen matrix, which is rounded only once.
const MAX_FROZEN_CODE: f32 = (1 << 15) as f32;
/// The entropy of a Gaussian whose RMS is the spacing.
const GAUSSIAN_BIT_COUNT: f64 = 2.05;

/// Rounds the matrices of one version.
pub(crate) struct StateRounding<'a> {
    pub config: &'a OptimizerConfig,
    /// That of the update which gives the version.
    pub learning_rate_scale: f32,
    pub update_count: u64,
    pub stage_index: usize,
}

fn find_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(run_vectorized(
        #[inline(always)]
        || values.iter().fold(0, |max_bits, value| value.abs().to_bits().max(max_bits)),
    ))
}

/// Doubles `spacing` until the code of `max_magnitude` does not exceed `max_code`.
fn fit_spacing(mut spacing: f32, max_magnitude: f32, max_code: f32) -> f32 {
    while spacing * max_code < max_magnitude && 2.0 * spacing <= MAX_SPACING {
        spacing *= 2.0;
    }
    spacing
}

fn compute_momentum_rms(values: &[Bf16]) -> f64 {
    let mut buffer = [0.0; 1024];
    let squared_norms = values.chunks(buffer.len()).map(|chunk| {
        buffer.iter_mut().zip(chunk).for_each(|(target, value)| *target = value.to_f32());
        compute_squared_norm(&buffer[..chunk.len()])
    });
    (squared_norms.sum::<f64>() / values.len() as f64).sqrt()
}

impl StateRounding<'_> {
    fn round_values<T: Element>(&self, matrix: &MatrixLayout, values: &[T], spacings: &[f32]) -> RoundedMatrix {
        let inputs = [self.stage_index as u64, self.update_count, matrix.offset as u64, size_of::<T>() as u64];
        RoundedMatrix::round_values(values, spacings, inputs.into_iter().fold(0, |key, input| mix_bits(key ^ input)))
    }

    /// The spacing is about the RMS of an update, so the rounding noise stays in proportion to the learning rate. It
    /// changes only by powers of two, so that a weight without an update keeps its value.
    pub fn round_weights(&self, matrix: &MatrixLayout, weights: &[f32]) -> RoundedMatrix {
        if !matrix.is_trainable {
            return self.round_values(
                matrix,
                weights,
                &[fit_spacing(MIN_SPACING, find_max_magnitude(weights), MAX_FROZEN_CODE)],
            );
        }
        let peak_rms = self.config.estimate_update_rms(matrix);
        let (squared_norm, max_magnitude) =
            rayon::join(|| compute_squared_norm(weights), || find_max_magnitude(weights));
        let weight_rms = (squared_norm / weights.len() as f64).sqrt();
        let mut spacing = f32::from_bits(peak_rms.to_bits() & SPACING_MASK);
        for _ in 0..MAX_REFINEMENT_COUNT {
            if spacing > std::f32::consts::SQRT_2 * peak_rms * self.learning_rate_scale
                && 2.0 * weight_rms <= MAX_REFINED_RESOLUTION * f64::from(spacing)
            {
                spacing /= 2.0;
            }
        }
        self.round_values(matrix, weights, &[fit_spacing(spacing.max(MIN_SPACING), max_magnitude, MAX_WEIGHT_CODE)])
    }

    /// Adam normalizes each row by itself, so its rows have their own spacings.
    pub fn round_momentum(&self, matrix: &MatrixLayout, momentum: &[Bf16]) -> RoundedMatrix {
        let runs = momentum.chunks_exact(momentum.len() / get_second_moment_count(matrix).max(1));
        let spacings =
            runs.map(|run| ((compute_momentum_rms(run) / MOMENTUM_RESOLUTION) as f32).clamp(MIN_SPACING, MAX_SPACING));
        self.round_values(matrix, momentum, &Vec::from_iter(spacings))
    }
}

impl Layout {
    /// Returns the typical upper limit of this stage's rounded weights.
    pub fn estimate_rounded_weight_bytes(&self, optimizer: &OptimizerConfig) -> u64 {
        // Weights start at the reciprocal of the rate times an update's RMS, and settle below twice that.
        let resolution =
            (2.0 / f64::from(optimizer.muon_learning_rate)).clamp(MAX_REFINED_RESOLUTION, MAX_WEIGHT_CODE.into());
        let frozen_count = self.get_value_count() - self.get_trainable_value_count();
        count_gaussian_bytes(self.get_trainable_value_count(), resolution) + 2 * frozen_count as u64
    }

    /// Returns the typical upper limit of a rounded snapshot of this stage.
    pub fn estimate_rounded_bytes(&self, optimizer: &OptimizerConfig) -> u64 {
        let value_count = self.get_trainable_value_count();
        // The whitening directions take up to a bit a value.
        self.estimate_rounded_weight_bytes(optimizer)
            + count_gaussian_bytes(value_count, MOMENTUM_RESOLUTION)
            + value_count as u64 / 8
    }
}

/// Returns the entropy of `value_count` values whose RMS is `resolution` spacings.
fn count_gaussian_bytes(value_count: usize, resolution: f64) -> u64 {
    ((libm::log2(resolution) + GAUSSIAN_BIT_COUNT) * value_count as f64 / 8.0) as u64
}
