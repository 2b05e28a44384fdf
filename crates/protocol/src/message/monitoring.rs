//! Figures for dashboards. They are not authenticated, and no decision depends on them.

use serde::{Deserialize, Serialize};

use super::MissingInput;

/// A step, and its finished forward and backward passes. It is a tuple because heartbeats would repeat field names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassCounts(pub u64, pub [u32; 2]);

/// One stage's figures, according to its lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StageMetrics {
    /// A saved step, and the L2 norm of its gradient before clipping.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gradient_norm: Option<(u64, f32)>,
    /// The sum over the stage's members.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pass_counts: Option<PassCounts>,
    /// An unsaved step, and what every replica lacks for it. Only the coordinator sets this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_input: Option<(u64, MissingInput)>,
}
