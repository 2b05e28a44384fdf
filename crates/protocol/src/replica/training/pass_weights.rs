//! The weights of a step's passes. A microbatch's forward pass, backward pass, repair and check all use the same ones.

use shapeshift_model::StaleMicrobatches;
use shapeshift_model::compute::StateId;

use crate::version::{Digest, Version};

#[derive(Clone)]
pub(in crate::replica) struct PassWeights {
    pub state: StateId,
    /// The parent, or the source of stale weights.
    pub version: Version,
    /// Determines the weights.
    pub digest: Digest,
}

/// Each is set once. A microbatch waits for its own, and the step is closed if the chain drops the version of either.
#[derive(Clone, Default)]
pub(in crate::replica) struct StepWeights {
    pub stale_microbatches: StaleMicrobatches,
    pub stale: Option<PassWeights>,
    /// The step's parent, unless all microbatches are stale.
    pub fresh: Option<PassWeights>,
}

impl StepWeights {
    pub fn find_weights(&self, microbatch_index: u32) -> Option<&PassWeights> {
        if self.stale_microbatches.contains(microbatch_index) { self.stale.as_ref() } else { self.fresh.as_ref() }
    }

    /// Returns the weights of the step's earliest microbatch, which together with the parent determine all others.
    pub fn find_first(&self) -> Option<&PassWeights> {
        self.find_weights(0)
    }

    pub fn is_empty(&self) -> bool {
        self.stale.is_none() && self.fresh.is_none()
    }
}
