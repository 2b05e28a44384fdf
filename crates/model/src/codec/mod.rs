//! The wire formats of activations, activation gradients and weight gradients.

mod gradient;
mod quantize;
mod reduction;
mod rows;
mod shard_values;
pub(crate) mod whitened;
mod whitened_rows;

use std::ops::DerefMut;

use serde::{Deserialize, Serialize};

use crate::{Layout, ModelConfig, ModelError};
pub use gradient::GradientCodec;
use quantize::{UNCOMPRESSED_BITS, dequantize_rows, get_row_byte_count, is_supported, quantize_rows};
pub use reduction::ReductionCodec;
pub use rows::{RowCodec, RowCoding};

const MIN_WHITENED_BOUNDARY_WIDTH: usize = 2048;
const DEFAULT_WHITENING_STEP: f32 = 1.0;
const DEFAULT_WHITENING_FEEDBACK: f32 = 1.0 / 3.0;
/// Gives about 3.1 bits a value.
const FINE_WHITENING_STEP: f32 = 0.6;
/// Gives about 4.7 bits a value.
const SHORT_RUN_WHITENING_STEP: f32 = 0.2;

/// Bits per value on each kind of link: 2 to 8, 16, or 32 for uncompressed f32. `journal/codecs.md` gives the cost in
/// loss of each width.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CodecConfig {
    /// Activations sent to the next stage.
    pub activation_bits: u8,
    /// Activation gradients sent to the previous stage.
    pub gradient_bits: u8,
    /// The format of activations and their gradients.
    pub row_coding: RowCoding,
    /// Weight gradients exchanged within a stage.
    pub reduction_bits: u8,
    /// A stage with more trained values than this whitens its weight gradients and sends about 2 bits a value, unless
    /// `reduction_bits` exceeds 8. A smaller stage's reduction is bound by latency (`journal/whitened-reduction.md`).
    pub whitening_threshold: Option<usize>,
    /// The quantization step of whitened values over their RMS. Halving it adds almost a bit a value.
    pub whitening_step: f32,
    /// The share of a replica's rounding errors that it adds to its next contribution.
    pub whitening_feedback: f32,
    /// The updates of a stage with more trained values than this round its weights and momentum, to under 2 bytes a
    /// parameter instead of 6. A smaller stage is copied in seconds anyway (`journal/compact-stage.md`).
    pub state_rounding_threshold: Option<usize>,
}

impl Default for CodecConfig {
    fn default() -> Self {
        Self {
            activation_bits: 8,
            gradient_bits: 8,
            row_coding: RowCoding::Fixed,
            reduction_bits: 8,
            whitening_threshold: Some(1 << 20),
            whitening_step: DEFAULT_WHITENING_STEP,
            whitening_feedback: DEFAULT_WHITENING_FEEDBACK,
            state_rounding_threshold: Some(1 << 24),
        }
    }
}

impl CodecConfig {
    /// Plain f32 on every link.
    pub const UNCOMPRESSED: Self = Self {
        activation_bits: UNCOMPRESSED_BITS,
        gradient_bits: UNCOMPRESSED_BITS,
        row_coding: RowCoding::Fixed,
        reduction_bits: UNCOMPRESSED_BITS,
        whitening_threshold: None,
        whitening_step: DEFAULT_WHITENING_STEP,
        whitening_feedback: DEFAULT_WHITENING_FEEDBACK,
        state_rounding_threshold: None,
    };

    /// Returns whether the updates of the stage with `layout` round its state.
    pub fn rounds_state(&self, layout: &Layout) -> bool {
        self.state_rounding_threshold.is_some_and(|count| layout.get_trainable_value_count() > count)
    }

    /// Returns the defaults of a new run. Bytes limit the step of a wide model, so its rows are whitened.
    pub fn create_for_model(model: &ModelConfig) -> Self {
        if model.get_boundary_width() < MIN_WHITENED_BOUNDARY_WIDTH {
            return Self::default();
        }
        // The boundaries' noise variances add up, so four times as many boundaries need one more bit.
        let activation_bits = match model.stage_count {
            ..=4 => 5,
            5..=16 => 6,
            17..=64 => 7,
            _ => 8,
        };
        Self { activation_bits, gradient_bits: activation_bits - 1, row_coding: RowCoding::Whitened, ..Self::default() }
    }

    /// Chooses the coarsest reduction that keeps the loss of a run of `step_count` steps from random weights within 2%
    /// (`journal/whitened-reduction.md`).
    pub fn fit_to_length(self, step_count: u64) -> Self {
        match step_count {
            // While the loss falls steeply, a small delay from rounding noise costs several percent.
            ..300 => Self { whitening_step: SHORT_RUN_WHITENING_STEP, ..self },
            300..600 => self,
            // Full feedback adds noise to each update, which only the higher momentum of a long run averages out.
            600.. => Self { whitening_feedback: 1.0, ..self },
        }
    }

    /// Chooses the reduction of a run with overlapped steps, whose staleness already costs over 1% of loss
    /// (`journal/whitened-reduction.md`).
    pub fn fit_to_overlap(self) -> Self {
        Self { whitening_step: self.whitening_step.min(FINE_WHITENING_STEP), ..self }
    }

    /// Checks that every bit width is supported.
    pub fn validate(&self) -> Result<(), ModelError> {
        let (step, share) = (self.whitening_step, self.whitening_feedback);
        ModelError::check_config((0.0..=1.0).contains(&share), "codec.whitening_feedback", share, "must be 0 to 1")?;
        ModelError::check_config((0.01..=2.0).contains(&step), "codec.whitening_step", step, "must be 0.01 to 2")?;
        check_bits("codec.activation_bits", self.activation_bits)?;
        check_bits("codec.gradient_bits", self.gradient_bits)?;
        check_bits("codec.reduction_bits", self.reduction_bits)
    }
}

fn check_bits(parameter: &'static str, bits: u8) -> Result<(), ModelError> {
    ModelError::check_config(is_supported(bits), parameter, bits, "must be 2 to 8, 16 or 32")
}

/// Returns the length of the output of [`encode_rows`].
pub fn get_encoded_byte_count(row_count: usize, row_width: usize, bits: u8) -> usize {
    row_count.saturating_mul(get_row_byte_count(row_width, bits))
}

/// Encodes a row-major matrix with one scale per row. `bits` must have passed [`CodecConfig::validate`].
pub fn encode_rows(values: &[f32], row_width: usize, bits: u8) -> Vec<u8> {
    let mut bytes = vec![0; get_encoded_byte_count(values.len() / row_width, row_width, bits)];
    quantize_rows(values, row_width, bits, &mut bytes);
    bytes
}

/// Inverts [`encode_rows`]. Refuses a wrong length and non-finite values.
pub fn decode_rows(bytes: &[u8], row_count: usize, row_width: usize, bits: u8) -> Result<Vec<f32>, ModelError> {
    decode_rows_with(bytes, row_count, row_width, bits, |length| vec![0.0; length])
}

/// Like [`decode_rows`], into the result of `allocate_values` for the number of values.
pub fn decode_rows_with<Values: DerefMut<Target = [f32]>>(
    bytes: &[u8],
    row_count: usize,
    row_width: usize,
    bits: u8,
    allocate_values: impl FnOnce(usize) -> Values,
) -> Result<Values, ModelError> {
    check_bits("bits", bits)?;
    ModelError::check_config(row_width > 0, "row_width", row_width, "must be positive")?;
    ModelError::check_length("encoded rows", bytes.len(), get_encoded_byte_count(row_count, row_width, bits))?;
    let mut values = allocate_values(row_count * row_width);
    dequantize_rows(bytes, row_width, bits, &mut values)?;
    Ok(values)
}
