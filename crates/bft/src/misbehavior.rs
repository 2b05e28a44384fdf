//! Signed proof of misbehavior.

use serde::{Deserialize, Serialize};

use crate::{Committee, Digest, NodeId, Segment, Signer, VoteSet, VoteSubject};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misbehavior {
    DoubleVote(DoubleVote),
    /// `remote` is certified and contradicts the local block at `height`, so more than `f` validators are faulty.
    /// The engine has halted. The caller stores this, and does not start an engine on this chain again.
    ConflictingCertificates {
        height: u64,
        local_digest: Digest,
        remote: Segment,
    },
}

/// Two votes of one validator, height, round and kind, for different blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubleVote(pub [VoteSet; 2]);

impl DoubleVote {
    /// Returns the validator that signed both votes, or `None` if the evidence is invalid for `committee`.
    pub fn identify_offender(&self, chain_id: Digest, committee: &Committee, signer: &dyn Signer) -> Option<NodeId> {
        let [first, second] = &self.0;
        let ([first_vote], [second_vote]) = (&first.votes[..], &second.votes[..]) else { return None };
        let is_valid = first_vote.validator_index == second_vote.validator_index
            && first.subject != second.subject
            && first.subject == VoteSubject { block_digest: first.subject.block_digest, ..second.subject }
            && self.0.iter().all(|set| set.verify_signatures(chain_id, committee, signer, |_| false).is_ok());
        is_valid.then(|| committee.get_validators()[usize::from(first_vote.validator_index)])
    }
}
