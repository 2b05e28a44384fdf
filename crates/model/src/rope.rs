//! The frequencies of the rotary position embedding.

use serde::{Deserialize, Serialize};
use shapeshift_kernels::RopeTable;

use crate::{ModelConfig, ModelError};

/// Llama 3's extension of the context, which lowers the frequencies that have few periods in the original context.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RopeScaling {
    /// Divides the frequencies with at most `low_frequency_factor` periods.
    pub factor: f32,
    pub low_frequency_factor: f32,
    /// Frequencies with at least this many periods are unchanged, and those between are interpolated.
    pub high_frequency_factor: f32,
    pub original_context_length: usize,
}

impl RopeScaling {
    pub(crate) fn validate(&self) -> Result<(), ModelError> {
        for (parameter, value, lower_bound) in [
            ("model.rope_scaling.factor", self.factor, 1e-6),
            ("model.rope_scaling.low_frequency_factor", self.low_frequency_factor, 0.0),
            ("model.rope_scaling.high_frequency_factor", self.high_frequency_factor, self.low_frequency_factor),
            ("model.rope_scaling.original_context_length", self.original_context_length as f32, 0.0),
        ] {
            let requirement = format!("must be finite and greater than {lower_bound}");
            ModelError::check_config(value.is_finite() && value > lower_bound, parameter, value, requirement)?;
        }
        Ok(())
    }

    fn scale_frequency(&self, frequency: f32) -> f32 {
        let period_count = self.original_context_length as f32 * frequency / std::f32::consts::TAU;
        let band_width = self.high_frequency_factor - self.low_frequency_factor;
        let weight = ((period_count - self.low_frequency_factor) / band_width).clamp(0.0, 1.0);
        (1.0 - weight) * frequency / self.factor + weight * frequency
    }
}

pub(crate) fn check_rope_theta(rope_theta: f32) -> Result<(), ModelError> {
    ModelError::check_config(
        rope_theta.is_finite() && rope_theta >= 1.0,
        "model.rope_theta",
        rope_theta,
        "must be finite and at least 1",
    )
}

impl ModelConfig {
    /// Computes the cosines and sines of `positions`. Frequencies are rounded to f32, as in `transformers`.
    pub fn create_rope_table(&self, positions: impl IntoIterator<Item = usize>) -> RopeTable {
        let head_width = self.get_head_width();
        let frequencies = (0..head_width / 2).map(|index| {
            let frequency = 1.0 / libm::powf(self.rope_theta, (2 * index) as f32 / head_width as f32);
            self.rope_scaling.map_or(frequency, |scaling| scaling.scale_frequency(frequency))
        });
        RopeTable::new(positions, &Vec::from_iter(frequencies))
    }
}
