//! Signed votes. One type represents a single vote, an aggregate and a commit certificate.

use serde::{Deserialize, Serialize};

use crate::{Committee, Digest, Error, NodeId, Signature, SignedDigest, Signer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VoteKind {
    Prevote,
    Precommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoteSubject {
    pub height: u64,
    pub round: u32,
    pub kind: VoteKind,
    /// `None` is a nil vote.
    pub block_digest: Option<Digest>,
}

impl VoteSubject {
    fn hash_vote(&self, chain_id: Digest, unix_time_ms: u64) -> Digest {
        Digest::compute("vote", &(chain_id, self, unix_time_ms))
    }

    pub fn sign_vote(self, chain_id: Digest, validator_index: u16, unix_time_ms: u64, signer: &dyn Signer) -> VoteSet {
        let signature = signer.sign_digest(self.hash_vote(chain_id, unix_time_ms));
        VoteSet { subject: self, votes: vec![Vote { validator_index, unix_time_ms, signature }] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u16, u64, Signature)", into = "(u16, u64, Signature)")]
pub struct Vote {
    pub validator_index: u16,
    pub unix_time_ms: u64,
    pub signature: Signature,
}

// In a tagged encoding, the field names would take a third of a certificate.
impl From<(u16, u64, Signature)> for Vote {
    fn from((validator_index, unix_time_ms, signature): (u16, u64, Signature)) -> Self {
        Self { validator_index, unix_time_ms, signature }
    }
}

impl From<Vote> for (u16, u64, Signature) {
    fn from(vote: Vote) -> Self {
        (vote.validator_index, vote.unix_time_ms, vote.signature)
    }
}

/// Votes on one subject, in ascending order of `validator_index`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteSet {
    pub subject: VoteSubject,
    pub votes: Vec<Vote>,
}

impl VoteSet {
    /// `committee` is that of the subject's height.
    pub fn list_voters(&self, committee: &Committee) -> impl Iterator<Item = NodeId> {
        self.votes.iter().filter_map(|vote| committee.get_validators().get(usize::from(vote.validator_index)).copied())
    }

    /// Checks that the voters are distinct members of `committee`, and verifies in one batch the signatures for which
    /// `is_verified` is false.
    pub(crate) fn verify_signatures(
        &self,
        chain_id: Digest,
        committee: &Committee,
        signer: &dyn Signer,
        is_verified: impl Fn(&Vote) -> bool,
    ) -> Result<(), Error> {
        let validators = committee.get_validators();
        let mut items = Vec::new();
        let mut previous_index = None;
        for vote @ &Vote { validator_index, unix_time_ms, signature } in &self.votes {
            let validator = validators
                .get(usize::from(validator_index))
                .filter(|_| previous_index < Some(validator_index))
                .ok_or(Error::InvalidValidatorIndex { validator_index, validator_count: validators.len() })?;
            previous_index = Some(validator_index);
            if !is_verified(vote) {
                let digest = self.subject.hash_vote(chain_id, unix_time_ms);
                items.push(SignedDigest { signer: *validator, digest, signature });
            }
        }
        if !signer.verify_batch(&items) {
            return Err(Error::InvalidSignature { height: self.subject.height, round: self.subject.round });
        }
        Ok(())
    }

    /// Checks the subject and the size of a commit certificate, but not its signatures.
    pub(crate) fn check_commit(&self, height: u64, digest: Digest, committee: &Committee) -> Result<(), Error> {
        self.check_quorum(VoteKind::Precommit, height, digest, committee)
    }

    pub(crate) fn check_quorum(
        &self,
        kind: VoteKind,
        height: u64,
        digest: Digest,
        committee: &Committee,
    ) -> Result<(), Error> {
        let expected = VoteSubject { height, kind, block_digest: Some(digest), ..self.subject };
        if self.subject != expected || self.votes.len() < committee.get_quorum() {
            return Err(Error::InvalidCertificate { height, digest, quorum: committee.get_quorum() });
        }
        Ok(())
    }
}
