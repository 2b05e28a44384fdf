//! Safety invariants, checked against every output of every node.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_bft::{Application, Block, ChainTip, Committee, Digest, Evidence, Message, NodeId, Signer, VoteKind};

use super::application::TestApplication;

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

    fn check_condition(&mut self, is_satisfied: bool, violation: Violation) {
        if !is_satisfied {
            self.violation.get_or_insert(violation);
        }
    }

    /// `unix_time_ms` is the clock of the correct nodes.
    pub fn check_block(&mut self, block: &Block, unix_time_ms: u64) {
        let Block { header, commands } = block;
        let height = header.height;
        if let Some(first) = self.blocks.get(height as usize - 1) {
            return self.check_condition(first == block, Violation::Fork { height });
        }
        let is_valid =
            (0..commands.len()).all(|index| self.application.check_command(&commands[..index], &commands[index]));
        self.check_condition(is_valid, Violation::InvalidCommand { height });
        let parent = self.blocks.last().map(|block| &block.header);
        let committee = header.next_committee.as_ref().or(self.committees.last()).unwrap().clone();
        let earliest_time = parent.map_or(self.genesis.unix_time_ms, |parent| parent.unix_time_ms);
        let is_valid = header.parent_digest == parent.map_or(self.genesis.digest, |parent| parent.compute_digest())
            && (earliest_time..=unix_time_ms).contains(&header.unix_time_ms)
            && committee == self.application.committee;
        self.check_condition(is_valid, Violation::InvalidHeader { height });
        self.application.apply_block(block);
        self.committees.push(committee);
        self.blocks.push(block.clone());
    }

    pub fn check_message(&mut self, signer: &dyn Signer, message: &Message) {
        let sender = signer.get_node_id();
        let (height, round, kind, value) = match message {
            Message::Votes(set) => {
                let own_index = self.committees[set.subject.height as usize - 1].find_index(sender);
                if !set.votes.iter().any(|vote| Some(vote.validator_index) == own_index) {
                    return;
                }
                (set.subject.height, set.subject.round, Some(set.subject.kind), set.subject.block_digest)
            }
            Message::Proposal(proposal) => {
                let digest = proposal.compute_digest(self.genesis.chain_id);
                // A relayed proposal can name the sender as its block's author.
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

    pub fn check_evidence(&mut self, evidence: &Evidence, signer: &dyn Signer) {
        let offender = match evidence {
            Evidence::DoubleVote(votes) => {
                self.double_vote_count += 1;
                votes.identify_offender(
                    self.genesis.chain_id,
                    &self.committees[votes.0[0].subject.height as usize - 1],
                    signer,
                )
            }
            // A real fork is already recorded as the first violation.
            Evidence::ConflictingCertificates { .. } => None,
        };
        self.check_condition(offender.is_some_and(|node| self.faulty_nodes.contains(&node)), Violation::FalseEvidence);
    }
}
