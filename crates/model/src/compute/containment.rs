//! The limits that a receiver checks before it uses a tensor.

use serde::{Deserialize, Serialize};

/// The `[containment]` section of a run's configuration: norms above which a tensor is refused.
///
/// Norms do not depend on the basis, so a rotation does not change the verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ContainmentConfig {
    /// The root mean square of a microbatch's activations.
    pub max_activation_rms: f64,
    /// The root mean square of a microbatch's activation gradients, times `training.batch_tokens`.
    pub max_gradient_rms: f64,
    /// The norm of one shard of a stage's weight gradient.
    pub max_weight_gradient_norm: f64,
}

impl Default for ContainmentConfig {
    fn default() -> Self {
        Self { max_activation_rms: 1e6, max_gradient_rms: 1e4, max_weight_gradient_norm: 1e5 }
    }
}

/// A tensor whose norm exceeds its limit.
#[derive(Debug, thiserror::Error)]
#[error("the tensor measures {value:e}, which exceeds containment.{parameter} = {limit:e}")]
pub(crate) struct OutsizedTensor {
    parameter: &'static str,
    value: f64,
    limit: f64,
}

fn check_limit(parameter: &'static str, value: f64, limit: f64) -> Result<(), OutsizedTensor> {
    if value <= limit { Ok(()) } else { Err(OutsizedTensor { parameter, value, limit }) }
}

impl ContainmentConfig {
    /// Returns each parameter's name and value.
    pub fn list_limits(&self) -> [(&'static str, f64); 3] {
        [
            ("containment.max_activation_rms", self.max_activation_rms),
            ("containment.max_gradient_rms", self.max_gradient_rms),
            ("containment.max_weight_gradient_norm", self.max_weight_gradient_norm),
        ]
    }

    pub(crate) fn check_activation(&self, rms: f64) -> Result<(), OutsizedTensor> {
        check_limit("max_activation_rms", rms, self.max_activation_rms)
    }

    pub(crate) fn check_gradient(&self, rms: f64, batch_tokens: usize) -> Result<(), OutsizedTensor> {
        check_limit("max_gradient_rms", rms * batch_tokens as f64, self.max_gradient_rms)
    }

    pub(crate) fn check_weight_gradient(&self, norm: f64) -> Result<(), OutsizedTensor> {
        check_limit("max_weight_gradient_norm", norm, self.max_weight_gradient_norm)
    }
}
