//! Blocks, their hash chain, and the verification of commit certificates.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::config::{MAX_BLOCK_BYTE_COUNT, MAX_BLOCK_COMMAND_COUNT};
use crate::error::check_limit;
use crate::{ChainPoint, Command, Committee, Digest, Error, NodeId, Signer, VoteKind, VoteSet, hash_commands};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub height: u64,
    pub parent_digest: Digest,
    /// The median clock of a quorum that precommitted the parent.
    pub unix_time_ms: u64,
    /// The application's state after this block, so the block's certificate also authenticates a snapshot.
    pub state_digest: Digest,
    pub proposers: ProposerOrder,
    pub commands_digest: Digest,
    /// Without it, a proposer could make one block valid for some validators and invalid for others.
    pub evidence_digest: Digest,
    /// The committee from the next height on, if it changes.
    pub next_committee: Option<Committee>,
}

/// Who proposes at the height after a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposerOrder {
    /// The proposer of round 0: the block's creator, or a validator that the creator has chosen.
    pub first: NodeId,
    /// The last validator that has replaced a failed proposer. Later rounds go to its successors in key order. No choice
    /// moves it, so faulty validators cannot keep the role among themselves.
    pub anchor: NodeId,
    /// The height of the block that has given the role to `first`. It rises with every change and every failed round.
    pub since_height: u64,
}

impl Header {
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("header", self)
    }

    /// Checks that a quorum of `committee` has precommitted this header.
    pub fn verify_certificate(
        &self,
        certificate: &VoteSet,
        chain_id: Digest,
        committee: &Committee,
        signer: &dyn Signer,
    ) -> Result<(), Error> {
        certificate.check_commit(self.height, self.compute_digest(), committee)?;
        certificate.verify_signatures(chain_id, committee, signer, |_| false)
    }

    /// Checks that a quorum of `committee` has prevoted this header in one round.
    pub fn verify_prevotes(
        &self,
        prevotes: &VoteSet,
        chain_id: Digest,
        committee: &Committee,
        signer: &dyn Signer,
    ) -> Result<(), Error> {
        prevotes.check_quorum(VoteKind::Prevote, self.height, self.compute_digest(), committee)?;
        prevotes.verify_signatures(chain_id, committee, signer, |_| false)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub header: Header,
    pub commands: Vec<Command>,
}

impl Block {
    pub(crate) fn is_redacted(&self) -> bool {
        self.commands.iter().any(|command| matches!(command, Command::Redacted(_)))
    }

    /// Checks that the commands are within the limits, and that the header covers them.
    pub fn check_integrity(&self) -> Result<(), Error> {
        check_limit("block_command_count", self.commands.len(), MAX_BLOCK_COMMAND_COUNT)?;
        check_limit("block_byte_count", self.commands.iter().map(Command::count_bytes).sum(), MAX_BLOCK_BYTE_COUNT)?;
        if hash_commands(&self.commands) != self.header.commands_digest {
            return Err(Error::CommandsMismatch { height: self.header.height });
        }
        Ok(())
    }
}

/// Consecutive blocks and a certificate for the last, which covers all. Only the last may change the committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub blocks: Vec<Arc<Block>>,
    pub certificate: VoteSet,
}

impl Segment {
    /// Checks the hash chain and that a quorum of `committee` has precommitted the last block.
    pub fn verify_blocks(&self, chain_id: Digest, committee: &Committee, signer: &dyn Signer) -> Result<(), Error> {
        let last = &self.blocks.last().ok_or(Error::InvalidSegment { height: self.certificate.subject.height })?.header;
        for pair in self.blocks.windows(2) {
            let (parent, child) = (&pair[0].header, &pair[1].header);
            if parent.next_committee.is_some()
                || parent.height.checked_add(1) != Some(child.height)
                || parent.compute_digest() != child.parent_digest
            {
                return Err(Error::InvalidSegment { height: parent.height });
            }
        }
        last.verify_certificate(&self.certificate, chain_id, committee, signer)?;
        self.blocks.iter().try_for_each(|block| block.check_integrity())
    }

    /// Returns the segment for a node that may not read private commands. Its certificate remains valid.
    pub fn to_redacted(&self) -> Self {
        let redact_block = |block: &Arc<Block>| {
            Arc::new(Block {
                header: block.header.clone(),
                commands: block.commands.iter().map(Command::to_redacted).collect(),
            })
        };
        Self { blocks: self.blocks.iter().map(redact_block).collect(), certificate: self.certificate.clone() }
    }

    /// Concatenates consecutive `segments` up to `max_block_count` blocks each, and drops the redundant certificates.
    pub fn merge_segments(segments: impl IntoIterator<Item = Self>, max_block_count: usize) -> Vec<Self> {
        let mut merged: Vec<Self> = Vec::new();
        for segment in segments {
            match merged.last_mut() {
                Some(previous)
                    if previous.blocks.len() + segment.blocks.len() <= max_block_count
                        && previous.blocks.last().is_some_and(|block| block.header.next_committee.is_none()) =>
                {
                    previous.blocks.extend(segment.blocks);
                    previous.certificate = segment.certificate;
                }
                _ => merged.push(segment),
            }
        }
        merged
    }
}

/// The state after the last committed block. A snapshot of the application stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainTip {
    /// Identifies the run and its generation. Every signature covers it.
    pub chain_id: Digest,
    pub height: u64,
    pub digest: Digest,
    pub unix_time_ms: u64,
    pub proposers: ProposerOrder,
    /// The committee of `height + 1`.
    pub committee: Committee,
    /// The committee and the certificate of `height`; `None` at genesis.
    pub last_commit: Option<(Committee, VoteSet)>,
}

impl ChainTip {
    pub fn from_genesis(chain_id: Digest, committee: Committee, first_proposer: NodeId, unix_time_ms: u64) -> Self {
        Self {
            chain_id,
            height: 0,
            digest: chain_id,
            unix_time_ms,
            proposers: ProposerOrder { first: first_proposer, anchor: first_proposer, since_height: 0 },
            committee,
            last_commit: None,
        }
    }

    pub fn get_point(&self) -> ChainPoint {
        ChainPoint { height: self.height, digest: self.digest, committee: self.committee.clone() }
    }

    /// Advances past `segment`, which must be verified and must extend this tip.
    pub fn apply_segment(&mut self, segment: &Segment) {
        if let Some(block) = segment.blocks.last() {
            self.apply_header(&block.header, &segment.certificate);
        }
    }

    /// Advances to the block with `header`, which this tip's committee has decided with `certificate`.
    pub fn apply_header(&mut self, header: &Header, certificate: &VoteSet) {
        self.height = header.height;
        self.digest = header.compute_digest();
        self.unix_time_ms = header.unix_time_ms;
        self.proposers = header.proposers;
        self.last_commit = Some((self.committee.clone(), certificate.clone()));
        if let Some(committee) = &header.next_committee {
            self.committee = committee.clone();
        }
    }

    /// Returns the proposer of `round` at the next height.
    pub fn get_proposer(&self, round: u32) -> NodeId {
        let (validators, ProposerOrder { first, anchor, .. }) = (self.committee.get_validators(), self.proposers);
        let get_validator = |index: usize| validators[index % validators.len()];
        let first = get_validator(validators.partition_point(|validator| *validator < first));
        let successor_index = validators.partition_point(|validator| *validator <= anchor);
        // Round 1 does not repeat the proposer of round 0.
        let start_index = successor_index + usize::from(get_validator(successor_index) == first);
        (round as usize).checked_sub(1).map_or(first, |offset| get_validator(start_index + offset))
    }

    /// Returns the time of the next block, if this node creates it.
    pub fn get_next_time(&self) -> u64 {
        self.compute_next_time(self.last_commit.as_ref().map(|(_, certificate)| certificate))
    }

    /// Returns the time of the next block, given a `certificate` for this tip. It is not monotonic: a time from clocks
    /// that were ahead would otherwise outlast their correction, and make every proposal appear expired.
    pub(crate) fn compute_next_time(&self, certificate: Option<&VoteSet>) -> u64 {
        let mut times: Vec<_> = certificate.iter().flat_map(|set| &set.votes).map(|vote| vote.unix_time_ms).collect();
        times.sort_unstable();
        times.get(times.len() / 2).map_or(self.unix_time_ms, |median| *median)
    }
}
