//! Signatures of more than two thirds of a committee, for effects that cannot be undone.
//!
//! A commit certificate tolerates only `2q - n - 1` faulty validators. A correct validator signs only committed blocks of
//! its own chain, so two conflicting blocks are ratified only if more than a third of one committee is faulty.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Committee, Digest, Error, Signature, SignedDigest, Signer};

/// A committed block, with the committee of the height after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPoint {
    pub height: u64,
    pub digest: Digest,
    pub committee: Committee,
}

impl ChainPoint {
    pub(crate) fn compute_signed_digest(&self, chain_id: Digest) -> Digest {
        Digest::compute("ratification", &(chain_id, self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ratification {
    pub point: ChainPoint,
    /// By index in the committee of the last ratified point. Later committees do not count, because two forks could evict
    /// each other's validators.
    pub signatures: BTreeMap<u16, Signature>,
}

impl Ratification {
    /// Checks that `point` may replace `base`, which is ratified or which the founders have signed.
    pub fn verify_signatures(&self, chain_id: Digest, base: &ChainPoint, signer: &dyn Signer) -> Result<(), Error> {
        let (digest, required_count) = (self.point.compute_signed_digest(chain_id), base.committee.get_supermajority());
        let create_item = |(index, signature): (&u16, &Signature)| {
            let validator = base.committee.get_validators().get(usize::from(*index))?;
            Some(SignedDigest { signer: *validator, digest, signature: *signature })
        };
        let items: Option<Vec<_>> = self.signatures.iter().map(create_item).collect();
        if self.point.height > base.height
            && items.is_some_and(|it| it.len() >= required_count && signer.verify_batch(&it))
        {
            return Ok(());
        }
        Err(Error::InvalidRatification { height: self.point.height, base_height: base.height, required_count })
    }
}
