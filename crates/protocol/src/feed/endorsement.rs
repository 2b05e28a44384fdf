//! A voter's signature over one state of the ledger, which lets any member relay entries and snapshots.
//!
//! It covers the hash chain of all entries and the digest of the serialized state. One signature therefore
//! authenticates any number of entries that end at that state, and also a snapshot of it.

use crate::encoding::DecodeError;
use crate::identity::{PublicKey, Signer};
use crate::ledger::{Ledger, MemberId, extend_history};
use crate::message::{Endorsement, EntryBatch, Snapshot};
use crate::version::Digest;

const ENDORSEMENT_DOMAIN: &str = "shapeshift ledger endorsement v1";

/// Why relayed entries or a relayed snapshot were not applied.
#[derive(Debug, thiserror::Error)]
pub(crate) enum EndorsementError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("ledger entry {index} with previous_index {previous_index} does not follow index {expected_index}")]
    WrongEntryIndex { index: u64, previous_index: u64, expected_index: u64 },
    #[error("the ledger snapshot is of run {}, expected run {}", hex::encode(received), hex::encode(expected))]
    WrongRun { received: [u8; 32], expected: [u8; 32] },
    #[error("the ledger state with index {index} has no valid signature of {signer:?}")]
    InvalidSignature { index: u64, signer: MemberId },
    #[error("the ledger state with index {index} is endorsed by {signer:?}, which is not a voter")]
    NotVoter { index: u64, signer: MemberId },
    /// Not necessarily a forgery: the entries may be the ones that make `signer` a voter.
    #[error("{signer:?} is not a voter at ledger index {index}")]
    UnknownVoter { index: u64, signer: MemberId },
}

impl Endorsement {
    /// Signs the present state of `ledger` as the member `signer_id`.
    pub fn new(ledger: &Ledger, signer_id: MemberId, signer: &Signer) -> Self {
        let state_digest = ledger.compute_state_digest();
        let content = (ledger.get_run_id(), ledger.index, ledger.history_digest, state_digest);
        Self { signer: signer_id, state_digest, signature: signer.sign(ENDORSEMENT_DOMAIN, &content) }
    }

    fn verify_signature(
        &self,
        identity: PublicKey,
        run_id: [u8; 32],
        index: u64,
        history_digest: Digest,
    ) -> Result<(), EndorsementError> {
        let content = (run_id, index, history_digest, self.state_digest);
        let is_valid = identity.verify(ENDORSEMENT_DOMAIN, &content, &self.signature);
        is_valid.then_some(()).ok_or(EndorsementError::InvalidSignature { index, signer: self.signer })
    }
}

impl EntryBatch {
    /// Checks that the entries continue `ledger`, and that one of its voters has endorsed the last.
    pub(super) fn verify(&self, ledger: &Ledger) -> Result<(), EndorsementError> {
        let (mut index, mut history_digest) = (ledger.index, ledger.history_digest);
        for entry in &self.entries {
            if !entry.follows_index(index) {
                return Err(EndorsementError::WrongEntryIndex {
                    index: entry.index,
                    previous_index: entry.previous_index,
                    expected_index: index,
                });
            }
            (index, history_digest) = (entry.index, extend_history(history_digest, entry.index, &entry.bytes));
        }
        let signer = self.endorsement.signer;
        match ledger.members.get(&signer) {
            Some(member) if ledger.is_voter(signer) => {
                self.endorsement.verify_signature(member.public_key, ledger.get_run_id(), index, history_digest)
            }
            Some(member) if member.stage_index != 0 => Err(EndorsementError::NotVoter { index, signer }),
            _ => Err(EndorsementError::UnknownVoter { index: ledger.index, signer }),
        }
    }
}

impl Snapshot {
    pub(crate) fn new(ledger: &Ledger, endorsement: Endorsement) -> Self {
        Self { bytes: ledger.to_bytes().into(), endorsement }
    }

    /// Checks the endorsement of `decoded`, the ledger in `bytes`. `current` is the receiver's ledger, if it has one.
    pub(crate) fn verify(
        &self,
        decoded: &Ledger,
        run_id: [u8; 32],
        current: Option<&Ledger>,
    ) -> Result<(), EndorsementError> {
        let Endorsement { signer, state_digest, .. } = self.endorsement;
        let index = decoded.index;
        if decoded.genesis.get_run_id() != run_id {
            return Err(EndorsementError::WrongRun { received: decoded.genesis.get_run_id(), expected: run_id });
        }
        let identity = decoded.members.get(&signer).ok_or(EndorsementError::NotVoter { index, signer })?.public_key;
        if decoded.compute_state_digest() != state_digest {
            return Err(EndorsementError::InvalidSignature { index, signer });
        }
        self.endorsement.verify_signature(identity, run_id, index, decoded.history_digest)?;
        let is_authorized = decoded.verify_generation(current)
            && (current.is_some_and(|it| it.is_voter(signer))
                || (decoded.is_voter(signer) && decoded.verify_ratifications(current).is_some()));
        is_authorized.then_some(()).ok_or(EndorsementError::NotVoter { index, signer })
    }
}
