//! Rounds a unit's coefficients and remainder to multiples of one step.
//!
//! A remainder code `c` stands for `c` steps. A coefficient code stands for `c (1 + |c| / 8)` steps, which covers the
//! range of the coefficients with one byte.

use shapeshift_kernels::{compute_dot_product, run_vectorized};

use super::frame::create_error;
use super::units::Tile;
use crate::ModelError;
use crate::codec::quantize::ROUNDING_OFFSET;
use crate::numeric::Bf16;

/// The step is at least this multiple of the whole unit's RMS, which is about the precision of the 8-bit codec.
const MIN_STEP_TO_UNIT_RMS: f32 = 0.03;
/// The steps that coefficient code 126 stands for.
const MAX_COEFFICIENT_STEP_COUNT: f32 = 2110.0;
/// Keeps the products of decoded values finite.
const MAX_STEP: f32 = 1e9;
/// The largest remainder code that can be packed in four bits. Codes are clamped to it if that covers
/// [`MIN_CLAMPED_RMS`] times the remainder's RMS; the excess stays in the error.
const MAX_PACKED_CODE: f32 = 7.0;
const MIN_CLAMPED_RMS: f32 = 3.0;
/// The largest remainder code otherwise. The step then grows until that covers the remainder's largest value.
const MAX_BYTE_CODE: f32 = 127.0;

/// The quantized units of one shard.
#[derive(Default)]
pub(super) struct Codes {
    pub steps: Vec<Bf16>,
    pub coefficients: Vec<i8>,
    pub remainders: Vec<i8>,
}

#[inline(always)]
fn expand_coefficient(code: i8) -> f32 {
    f32::from(code) * (1.0 + f32::from(code).abs() / 8.0)
}

impl Codes {
    pub fn concatenate_all(mut parts: Vec<Self>) -> Self {
        if parts.len() == 1 {
            return parts.swap_remove(0);
        }
        Self {
            steps: Vec::from_iter(parts.iter().map(|part| &part.steps[..])).concat(),
            coefficients: Vec::from_iter(parts.iter().map(|part| &part.coefficients[..])).concat(),
            remainders: Vec::from_iter(parts.iter().map(|part| &part.remainders[..])).concat(),
        }
    }

    /// Returns the units between two offsets in each of the three sections.
    pub fn copy_sections(&self, starts: [usize; 3], ends: [usize; 3]) -> Self {
        Self {
            steps: self.steps[starts[0]..ends[0]].to_vec(),
            coefficients: self.coefficients[starts[1]..ends[1]].to_vec(),
            remainders: self.remainders[starts[2]..ends[2]].to_vec(),
        }
    }

    /// Appends `tile`, with a step of `relative_step` times each remainder's RMS, and replaces `remainders` with their
    /// rounding errors. A non-finite value gives a step that [`Self::check_steps`] refuses.
    pub fn quantize_tile(&mut self, tile: &Tile, coefficients: &[f32], remainders: &mut [f32], relative_step: f32) {
        let (width, direction_count) = (tile.matrix.width, tile.matrix.direction_count);
        let [_, coefficient_range, remainder_range] = tile.get_sections();
        self.coefficients.resize(coefficient_range.end, 0);
        self.remainders.resize(remainder_range.end, 0);
        let values = coefficients.chunks_exact(direction_count).zip(remainders.chunks_exact_mut(width));
        let codes = (self.coefficients[coefficient_range].chunks_exact_mut(direction_count))
            .zip(self.remainders[remainder_range].chunks_exact_mut(width));
        let is_packed = relative_step * MAX_PACKED_CODE >= MIN_CLAMPED_RMS;
        let max_code = if is_packed { MAX_PACKED_CODE } else { MAX_BYTE_CODE };
        let min_step_ratio = (MIN_STEP_TO_UNIT_RMS / (width as f32).sqrt()).max(1.0 / MAX_COEFFICIENT_STEP_COUNT);
        run_vectorized(
            #[inline(always)]
            || {
                for ((coefficients, remainder), (coefficient_codes, remainder_codes)) in values.zip(codes) {
                    let [coefficient_norm, remainder_norm] =
                        [coefficients, remainder].map(|values| compute_dot_product(values, values).sqrt());
                    let min_step = coefficient_norm * min_step_ratio;
                    let mut step = (relative_step * remainder_norm / (width as f32).sqrt()).max(min_step);
                    if !is_packed && remainder_norm > MAX_BYTE_CODE * step {
                        // The bits of non-negative floats have their order, and integers vectorize.
                        let max_bits = remainder.iter().fold(0, |bits, value| value.abs().to_bits().max(bits));
                        step = step.max(f32::from_bits(max_bits) / MAX_BYTE_CODE);
                    }
                    let is_finite = (coefficient_norm + remainder_norm).is_finite();
                    let step = Bf16::from_f32(if is_finite { step } else { f32::INFINITY });
                    self.steps.push(step);
                    let step = step.to_f32();
                    let inverse_step = if step.is_normal() { 1.0 / step } else { 0.0 };
                    for (code, value) in coefficient_codes.iter_mut().zip(coefficients) {
                        let magnitude = (16.0 + 8.0 * (value.abs() * inverse_step)).sqrt() - 4.0;
                        *code = (magnitude.copysign(*value) + ROUNDING_OFFSET).to_bits() as i8;
                    }
                    for (code, value) in remainder_codes.iter_mut().zip(remainder) {
                        let shifted = (*value * inverse_step).clamp(-max_code, max_code) + ROUNDING_OFFSET;
                        *code = shifted.to_bits() as i8;
                        *value -= (shifted - ROUNDING_OFFSET) * step;
                    }
                }
            },
        );
    }

    /// Adds the values of `tile` to `coefficients` and `remainders`.
    pub fn add_tile(&self, tile: &Tile, coefficients: &mut [f32], remainders: &mut [f32]) {
        let (width, direction_count) = (tile.matrix.width, tile.matrix.direction_count);
        let values = coefficients.chunks_exact_mut(direction_count).zip(remainders.chunks_exact_mut(width));
        run_vectorized(
            #[inline(always)]
            || {
                for ((coefficients, remainder), (step, coefficient_codes, codes)) in values.zip(self.list_units(tile)) {
                    for (value, code) in coefficients.iter_mut().zip(coefficient_codes) {
                        *value += expand_coefficient(*code) * step;
                    }
                    for (value, code) in remainder.iter_mut().zip(codes) {
                        *value += f32::from(*code) * step;
                    }
                }
            },
        );
    }

    /// Returns the squared norm of each unit's coefficients and remainder.
    pub fn list_squared_norms(&self, tile: &Tile) -> Vec<f64> {
        let mut norms = Vec::with_capacity(tile.units.len());
        run_vectorized(
            #[inline(always)]
            || {
                for (step, coefficient_codes, remainder_codes) in self.list_units(tile) {
                    // Integer sums are exact, so their order is free. Coefficients count in eighths of a step.
                    let (mut coefficient_sum, mut remainder_sum) = (0, 0);
                    for code in coefficient_codes {
                        let magnitude = u32::from(code.unsigned_abs());
                        let eighths = magnitude.wrapping_mul(magnitude.wrapping_add(8));
                        coefficient_sum = u64::from(eighths.wrapping_mul(eighths)).wrapping_add(coefficient_sum);
                    }
                    for code in remainder_codes {
                        let magnitude = u16::from(code.unsigned_abs());
                        remainder_sum = u64::from(magnitude.wrapping_mul(magnitude)).wrapping_add(remainder_sum);
                    }
                    let step = f64::from(step);
                    norms.push(step * step * (coefficient_sum as f64 / 64.0 + remainder_sum as f64));
                }
            },
        );
        norms
    }

    #[inline(always)]
    fn list_units(&self, tile: &Tile) -> impl Iterator<Item = (f32, &[i8], &[i8])> {
        let [steps, coefficients, remainders] = tile.get_sections();
        let codes = (self.coefficients[coefficients].chunks_exact(tile.matrix.direction_count))
            .zip(self.remainders[remainders].chunks_exact(tile.matrix.width));
        self.steps[steps].iter().zip(codes).map(|(step, codes)| (step.to_f32(), codes.0, codes.1))
    }

    pub fn check_steps(&self) -> Result<(), ModelError> {
        let invalid_step = self.steps.iter().map(|step| step.to_f32()).find(|step| !(0.0..=MAX_STEP).contains(step));
        invalid_step.map_or(Ok(()), |step| {
            Err(create_error(format!("a quantization step is {step:e}, expected 0 to {MAX_STEP:e}")))
        })
    }
}
