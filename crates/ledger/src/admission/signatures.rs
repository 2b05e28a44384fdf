//! Signatures by several members of a known list of signers: the founders or a committee.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::identity::{PublicKey, Signature, SignedDigest, compute_digest, verify_batch};

/// Signatures over one value, keyed by the signer's index in a list that the verifier already has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureSet(BTreeMap<u16, Signature>);

/// A [`SignatureSet`] with too few valid signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{valid_count} valid signature{}, but {required_count} are required",
    if *valid_count == 1 { "" } else { "s" })]
pub struct QuorumError {
    /// Signatures that verified.
    pub valid_count: usize,
    /// Signatures that the check requires.
    pub required_count: usize,
}

/// Returns the size of the smallest majority of `member_count` members.
pub fn get_majority_size(member_count: usize) -> usize {
    member_count / 2 + 1
}

impl SignatureSet {
    /// Adds `signer`'s signature without verifying it. Returns false if `signer` is not in `signers`.
    pub fn insert(&mut self, signers: &[PublicKey], signer: PublicKey, signature: Signature) -> bool {
        let index = signers.iter().position(|key| *key == signer).and_then(|index| u16::try_from(index).ok());
        index.map(|index| self.0.insert(index, signature)).is_some()
    }

    /// Returns the number of signatures, valid or not.
    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Whether the signer with `index` has a signature, valid or not.
    pub(crate) fn has_signer(&self, index: usize) -> bool {
        u16::try_from(index).is_ok_and(|index| self.0.contains_key(&index))
    }

    /// Checks that at least `required_count` distinct members of `signers` signed `value` in `domain`.
    pub fn verify<T: Serialize>(
        &self,
        signers: &[PublicKey],
        required_count: usize,
        domain: &str,
        value: &T,
    ) -> Result<(), QuorumError> {
        let is_valid = |(index, signature): &(&u16, &Signature)| {
            signers.get(usize::from(**index)).is_some_and(|signer| signer.verify(domain, value, signature))
        };
        let valid_count = self.0.iter().filter(is_valid).take(required_count).count();
        if valid_count < required_count { Err(QuorumError { valid_count, required_count }) } else { Ok(()) }
    }

    /// Whether every signature is that of its member of `signers` over `value` in `domain`. It verifies them as one batch.
    pub(crate) fn verify_all<T: Serialize>(&self, signers: &[PublicKey], domain: &str, value: &T) -> bool {
        let digest = compute_digest(domain, value);
        let create_item = |(index, signature): (&u16, &Signature)| {
            Some(SignedDigest { signer: *signers.get(usize::from(*index))?, digest, signature: *signature })
        };
        self.0.iter().map(create_item).collect::<Option<Vec<_>>>().is_some_and(|items| verify_batch(&items))
    }

    /// Checks that a majority of `signers` signed `value` in `domain`.
    pub fn verify_majority<T: Serialize>(
        &self,
        signers: &[PublicKey],
        domain: &str,
        value: &T,
    ) -> Result<(), QuorumError> {
        self.verify(signers, get_majority_size(signers.len()), domain, value)
    }
}
