//! What an applicant states about its machine. Nobody verifies it, so its effect on the draw is bounded.

use serde::{Deserialize, Serialize};

use crate::RunConfig;
use crate::encoding::is_default;
use crate::identity::compute_digest;

/// An applicant's description of its machine. The default states nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineClaim {
    /// The rate at which it can train a middle stage: the lower of the limits of its processor and its uplink.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tokens_per_second: Option<u32>,
    /// The result of [`compute_region_id`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub region_id: Option<u32>,
    /// The machine cannot hold a stage with more parameters.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_parameter_count: Option<u64>,
    /// Granted only under `placement.allow_stage_requests`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub requested_stage: Option<usize>,
}

/// Returns equal values for region names that differ only in case and surrounding whitespace.
pub fn compute_region_id(region_name: &str) -> u32 {
    let digest = compute_digest("shapeshift region v1", &region_name.trim().to_lowercase());
    u32::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

impl MachineClaim {
    /// Returns the stages of `permitted_stages` that the machine can hold. They are always at least half of them, so
    /// that a false limit cannot single one out.
    pub fn list_holdable_stages(&self, config: &RunConfig, mut permitted_stages: Vec<usize>) -> Vec<usize> {
        let Some(claimed_limit) = self.max_parameter_count else { return permitted_stages };
        let mut counts: Vec<_> = permitted_stages.iter().map(|index| config.count_stage_parameters(*index)).collect();
        counts.sort_unstable();
        let median_count = counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        permitted_stages.retain(|index| config.count_stage_parameters(*index) <= claimed_limit.max(median_count));
        permitted_stages
    }
}
