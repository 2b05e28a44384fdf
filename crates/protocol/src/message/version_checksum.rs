//! Identifies the versions on which a microbatch's passes ran (`journal/replaced-versions.md`).
//!
//! A repair can replace an unsaved version with another rounding of the same update, after its tensors have reached
//! other stages. Each stage therefore derives a checksum of all stages' versions from its own version and the tensors
//! that it used. The coordinator saves a step only if the checksums of all stages are equal.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ledger::MemberId;
use crate::version::Digest;

/// Two wrapping sums of version digests, which accompany a tensor across a boundary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionChecksums {
    /// Covers the stages before the boundary. A gradient repeats the value of the activation that it belongs to.
    pub upstream: u32,
    /// Covers all stages. It is 0 in an activation.
    pub total: u32,
}

impl VersionChecksums {
    /// Returns the checksums of the activation that the version with `digest` computes from the input with `self`.
    pub(crate) fn derive_activation(self, digest: Digest) -> Self {
        let prefix = digest.0.first_chunk().expect("a digest has 32 bytes");
        Self { upstream: self.upstream.wrapping_add(u32::from_le_bytes(*prefix)), total: 0 }
    }

    /// Returns the checksums of the gradients that the version with `digest` computes from the input with `self` and
    /// from `output_gradient`, which is `None` in the last stage.
    pub(crate) fn derive_gradient(self, digest: Digest, output_gradient: Option<Self>) -> Self {
        let expected = self.derive_activation(digest).upstream;
        // The gradient of another activation gives a total that differs from the next stage's.
        let get_total = |gradient: Self| gradient.total.wrapping_add(u32::from(gradient.upstream != expected));
        Self { upstream: self.upstream, total: output_gradient.map_or(expected, get_total) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepKey {
    pub step: u64,
    pub attempt: u64,
}

/// The totals that a replica has exchanged in one step. Each value is the wrapping sum over the microbatches concerned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChecksumTrace {
    pub received_gradients: BTreeMap<MemberId, u32>,
    /// The sender of a gradient that belongs to another activation.
    pub mismatching_sender: Option<MemberId>,
    pub sent_gradients: BTreeMap<MemberId, u32>,
    pub contribution: u32,
    /// At the owner of the first shard, the contributions that it has received.
    pub terms: BTreeMap<MemberId, u32>,
    /// That owner, and the checksum of its sum, which enters the step's record.
    pub sum: Option<(MemberId, u32)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGESTS: [Digest; 3] = [Digest([1; 32]), Digest([2; 32]), Digest([4; 32])];

    /// Returns the checksums of each stage's input and output gradient in a pipeline whose versions have `digests`.
    fn run_pipeline(digests: [Digest; 3]) -> [(VersionChecksums, Option<VersionChecksums>); 3] {
        let mut tensors = [(VersionChecksums::default(), None); 3];
        (0..2).for_each(|index| tensors[index + 1].0 = tensors[index].0.derive_activation(digests[index]));
        for index in [2, 1] {
            tensors[index - 1].1 = Some(tensors[index].0.derive_gradient(digests[index], tensors[index].1));
        }
        tensors
    }

    #[test]
    fn total_changes_with_every_tensor_that_depends_on_a_replaced_version() {
        let current = run_pipeline(DIGESTS);
        let expected = current[2].0.derive_gradient(DIGESTS[2], None).total;
        for replaced_index in 0..3 {
            let mut digests = DIGESTS;
            digests[replaced_index] = Digest([8; 32]);
            for (index, (old_input, old_gradient)) in run_pipeline(digests).into_iter().enumerate() {
                let get_total =
                    |input: VersionChecksums, gradient| input.derive_gradient(DIGESTS[index], gradient).total;
                let (input, gradient) = current[index];
                assert_eq!(get_total(input, gradient), expected);
                assert_eq!(get_total(old_input, gradient) == expected, index <= replaced_index);
                for input in [input, old_input].into_iter().filter(|_| old_gradient.is_some()) {
                    assert_ne!(get_total(input, old_gradient), expected);
                }
            }
        }
    }
}
