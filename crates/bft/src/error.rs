//! Reasons for rejecting an input. The engine remains usable after each.

use crate::{Digest, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("quorum {quorum} must be more than half of validator_count {validator_count}, and at most all of it")]
    InvalidQuorum { quorum: usize, validator_count: usize },
    #[error("validator {0:?} occurs twice in the committee")]
    DuplicateValidator(NodeId),
    #[error("{parameter} is {value}, which exceeds the limit of {limit}")]
    LimitExceeded { parameter: &'static str, value: usize, limit: usize },
    #[error("validator_index {validator_index} is repeated, unsorted or not below validator_count {validator_count}")]
    InvalidValidatorIndex { validator_index: u16, validator_count: usize },
    #[error("a signature for height {height} and round {round} is invalid")]
    InvalidSignature { height: u64, round: u32 },
    #[error("the signature of a height report for nonce {nonce} is invalid")]
    InvalidHeightReport { nonce: u64 },
    #[error("the certificate does not have {quorum} votes for block {digest} at height {height}")]
    InvalidCertificate { height: u64, digest: Digest, quorum: usize },
    #[error(
        "the commands of the block at height {height} do not match its commands_digest, or their evidence its evidence_digest"
    )]
    CommandsMismatch { height: u64 },
    #[error("the block at height {height} lacks private commands, which this node needs")]
    RedactedBlock { height: u64 },
    #[error("node {0:?} has exceeded its rate limit")]
    RateLimited(NodeId),
    #[error(
        "the ratification of height {height} lacks {required_count} valid signatures, or does not follow height {base_height}"
    )]
    InvalidRatification { height: u64, base_height: u64, required_count: usize },
    #[error("the segment is empty, is not a hash chain, or continues past a committee change at height {height}")]
    InvalidSegment { height: u64 },
    #[error("valid_round {valid_round} is not below the proposal's round {round}")]
    InvalidValidRound { round: u32, valid_round: u32 },
    #[error("the application rejected command {0}")]
    InvalidCommand(Digest),
    #[error("the log has a record of height {record_height}, but the stored blocks end at height {tip_height}")]
    MissingBlocks { record_height: u64, tip_height: u64 },
    #[error("the engine has halted at height {height} because two certificates conflict")]
    Halted { height: u64 },
}

pub(crate) fn check_limit(parameter: &'static str, value: usize, limit: usize) -> Result<(), Error> {
    if value > limit { Err(Error::LimitExceeded { parameter, value, limit }) } else { Ok(()) }
}
