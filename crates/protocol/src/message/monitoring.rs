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
    /// Of the replicas that the step waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resource_times: Option<ResourceTimes>,
}

/// What can limit the rate of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Compute,
    Uplink,
    Downlink,
    Disk,
    Latency,
}

/// Microseconds by [`Resource`]: for how long it was busy in a step, or for `Latency` the mean round trip to the peers in
/// the same and the neighboring stages. Then the summed microseconds of a step's receptions from the previous, the same
/// and the next stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceTimes(pub [u32; 5], pub [u32; 3]);

/// The stage and the resource that take the longest part of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bottleneck {
    pub stage_index: usize,
    pub resource: Resource,
    /// The time that the resource adds to a step, in all stages together.
    pub milliseconds: u32,
}

impl Resource {
    pub const ALL: [Self; 5] = [Self::Compute, Self::Uplink, Self::Downlink, Self::Disk, Self::Latency];

    pub fn get_name(self) -> &'static str {
        ["compute", "uplink", "downlink", "disk", "latency"][self as usize]
    }
}

impl ResourceTimes {
    /// Returns the index of the receptions from `sender_stage` in `receiver_stage`, if they are the same or neighbors.
    pub fn find_reception_index(sender_stage: usize, receiver_stage: usize) -> Option<usize> {
        (sender_stage + 1).checked_sub(receiver_stage).filter(|index| *index < 3)
    }

    pub fn get_seconds(&self, resource: Resource) -> f64 {
        f64::from(self.0[resource as usize]) / 1e6
    }
}

/// Describes the resource and its time, as a clause after the stage's name.
impl std::fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "limited by {}, which takes {} ms a step", self.resource.get_name(), self.milliseconds)
    }
}
