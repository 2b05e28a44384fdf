//! Safety invariants, checked against every output of every node.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_bft::{
    Application, Block, BlockResult, ChainPoint, ChainTip, Committee, Digest, Message, Misbehavior, NodeId,
    Ratification, Signer, VoteKind,
};

use super::application::{TestApplication, TestCommand};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Violation {
    Fork {
        height: u64,
    },
    /// A committed command lacks evidence or is a duplicate.
    InvalidCommand {
        height: u64,
    },
    InvalidHeader {
        height: u64,
    },
    CorrectNodeEquivocated {
        height: u64,
    },
    FalseEvidence,
    /// A read barrier has passed on a node that lacks `height`, which was committed before the request.
    StaleRead {
        height: u64,
    },
    InvalidRatification {
        height: u64,
    },
    NoProgress {
        condition: &'static str,
    },
}

pub struct Checker {
    pub faulty_nodes: BTreeSet<NodeId>,
    pub violation: Option<Violation>,
    pub blocks: Vec<Block>,
    pub double_vote_count: usize,
    genesis: ChainTip,
    application: TestApplication,
    /// The committee of each height, from height 1.
    committees: Vec<Committee>,
    /// What each node has signed at a height and round. The kind of a proposal is `None`.
    signed_values: BTreeMap<(u64, u32, Option<VoteKind>, NodeId), Option<Digest>>,
}

impl Checker {
    pub fn new(genesis: ChainTip, application: TestApplication) -> Self {
        Self {
            faulty_nodes: BTreeSet::new(),
            violation: None,
            blocks: Vec::new(),
            double_vote_count: 0,
            committees: vec![genesis.committee.clone()],
            genesis,
            application,
            signed_values: BTreeMap::new(),
        }
    }

    pub fn check_condition(&mut self, is_satisfied: bool, violation: Violation) {
        if !is_satisfied {
            self.violation.get_or_insert(violation);
        }
    }

    /// `unix_time_ms` is the clock of the correct nodes.
    pub fn check_block(&mut self, block: &Block, unix_time_ms: u64) {
        let Block { header, commands } = block;
        let height = header.height;
        if let Some(first) = self.blocks.get(height as usize - 1) {
            return self.check_condition(first.header == *header, Violation::Fork { height });
        }
        let is_valid = commands.iter().enumerate().all(|(index, command)| {
            self.application.is_new_command(&commands[..index], command)
                && TestCommand::from_command(command).is_some_and(|it| !it.is_forged)
        });
        self.check_condition(is_valid, Violation::InvalidCommand { height });
        let parent = self.blocks.last().map(|block| &block.header);
        let committee = header.next_committee.as_ref().or(self.committees.last()).unwrap().clone();
        let earliest_time = parent.map_or(self.genesis.unix_time_ms, |parent| parent.unix_time_ms);
        let is_valid = header.parent_digest == parent.map_or(self.genesis.digest, |parent| parent.compute_digest())
            && (earliest_time..=unix_time_ms).contains(&header.unix_time_ms)
            && self.application.preview_block(commands)
                == BlockResult { state_digest: header.state_digest, committee: committee.clone() };
        self.check_condition(is_valid, Violation::InvalidHeader { height });
        self.application.apply_block(block);
        self.committees.push(committee);
        self.blocks.push(block.clone());
    }

    pub fn check_message(&mut self, signer: &dyn Signer, message: &Message) {
        let sender = signer.get_node_id();
        let (height, round, kind, value) = match (message.get_votes(), message.get_proposal()) {
            (Some(set), _) => {
                let own_index = self.committees[set.subject.height as usize - 1].find_index(sender);
                if !set.votes.iter().any(|vote| Some(vote.validator_index) == own_index) {
                    return;
                }
                (set.subject.height, set.subject.round, Some(set.subject.kind), set.subject.block_digest)
            }
            (_, Some(proposal)) => {
                let digest = proposal.compute_digest(self.genesis.chain_id);
                // The proposal may be relayed.
                if signer.sign_digest(digest) != proposal.signature {
                    return;
                }
                (proposal.block.header.height, proposal.round, None, Some(digest))
            }
            _ => return,
        };
        let is_consistent = *self.signed_values.entry((height, round, kind, sender)).or_insert(value) == value;
        self.check_condition(
            is_consistent || self.faulty_nodes.contains(&sender),
            Violation::CorrectNodeEquivocated { height },
        );
    }

    /// Every ratification of a test has the genesis as its base.
    pub fn check_ratification(&mut self, ratification: &Ratification, signer: &dyn Signer) {
        let (chain_id, height) = (self.genesis.chain_id, ratification.point.height);
        let digest = self.blocks[height as usize - 1].header.compute_digest();
        let is_valid = ratification.point
            == ChainPoint { height, digest, committee: self.committees[height as usize].clone() }
            && ratification.verify_signatures(chain_id, &self.genesis.get_point(), signer).is_ok();
        self.check_condition(is_valid, Violation::InvalidRatification { height });
    }

    pub fn check_misbehavior(&mut self, misbehavior: &Misbehavior, signer: &dyn Signer) {
        let offender = match misbehavior {
            Misbehavior::DoubleVote(votes) => {
                self.double_vote_count += 1;
                votes.identify_offender(
                    self.genesis.chain_id,
                    &self.committees[votes.0[0].subject.height as usize - 1],
                    signer,
                )
            }
            // A real fork is already recorded as the first violation.
            Misbehavior::ConflictingCertificates { .. } => None,
        };
        self.check_condition(offender.is_some_and(|node| self.faulty_nodes.contains(&node)), Violation::FalseEvidence);
    }
}
