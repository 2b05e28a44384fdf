//! A GPU as a description, for `estimate` and for rehearsals.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_model::StageSizes;

use crate::{DeviceWorkload, ElementType};

/// How much slower the exact f32 products of Muon are assumed to be than the passes.
const F32_SLOWDOWN: f64 = 4.0;
/// About what 16 lanes of PCIe 3 sustain.
const TRANSFER_BYTES_PER_SECOND: f64 = 12e9;

/// A card with 16-bit matrix units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GpuProfile {
    /// What it sustains in the passes.
    pub teraflops: f64,
    pub memory_bytes: u64,
    /// Added to each pass without occupying the card. A scaled rehearsal thereby charges the row codec of the real size.
    #[serde(default)]
    pub host_delay: Duration,
}

impl GpuProfile {
    pub const OPERAND_TYPE: ElementType = ElementType::Bf16;

    pub fn estimate_pass_seconds(&self, operation_count: f64) -> f64 {
        operation_count / (1e12 * self.teraflops)
    }

    pub fn estimate_muon_seconds(&self, operation_count: f64) -> f64 {
        F32_SLOWDOWN * self.estimate_pass_seconds(operation_count)
    }

    /// Returns the time for copying `byte_count` between the host and the card.
    pub fn estimate_transfer_seconds(&self, byte_count: usize) -> f64 {
        byte_count as f64 / TRANSFER_BYTES_PER_SECOND
    }

    /// Returns how many tapes fit beside the memory that `workload` requires.
    pub fn count_fitting_tapes(&self, workload: DeviceWorkload) -> usize {
        let sizes = StageSizes::new(workload.model, workload.stage_index, workload.microbatch_tokens);
        let free_bytes = (self.memory_bytes as usize)
            .saturating_sub(workload.estimate_reserved_bytes(Self::OPERAND_TYPE, self.memory_bytes as usize));
        free_bytes / (Self::OPERAND_TYPE.get_byte_count() * sizes.tape_value_count).max(1)
    }
}
