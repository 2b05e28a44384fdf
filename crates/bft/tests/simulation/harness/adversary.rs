//! Messages that a faulty validator signs in addition to, or instead of, those of its engine.

use std::sync::Arc;

use shapeshift_bft::{ChainTip, Message, Proposal, Signer, VoteKind, VoteSubject, hash_commands};

use super::application::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    /// Sends each recipient one of several proposals, and votes for every proposal or nil.
    Equivocate,
    /// Proposes on time, but ignores all commands from other nodes.
    Censor,
}

#[derive(Clone, Copy, Debug)]
pub enum Mutation {
    AddValidCommand,
    AddForgedCommand,
    RemoveCommands,
    AdvanceTime,
    ReplaceCommittee,
}

pub const MUTATIONS: [Mutation; 5] = [
    Mutation::AddValidCommand,
    Mutation::AddForgedCommand,
    Mutation::RemoveCommands,
    Mutation::AdvanceTime,
    Mutation::ReplaceCommittee,
];

pub fn mutate_proposal(proposal: &Proposal, mutation: Mutation, tip: &ChainTip, signer: &dyn Signer) -> Arc<Proposal> {
    let mut proposal = Proposal { valid_round: None, ..proposal.clone() };
    let block = Arc::make_mut(&mut proposal.block);
    let create_command = |has_evidence| Command { id: tip.height, has_evidence, ..Command::default() }.to_bytes();
    match mutation {
        Mutation::AddValidCommand => block.commands.push(create_command(true)),
        Mutation::AddForgedCommand => block.commands.push(create_command(false)),
        Mutation::RemoveCommands => block.commands.clear(),
        Mutation::AdvanceTime => block.header.unix_time_ms += 3_600_000,
        Mutation::ReplaceCommittee => block.header.next_committee = (vec![signer.get_node_id()], 1).try_into().ok(),
    }
    block.header.commands_digest = hash_commands(&block.commands);
    proposal.signature = signer.sign_digest(proposal.compute_digest(tip.chain_id));
    Arc::new(proposal)
}

/// Returns a prevote and a precommit, for `proposal` or nil, regardless of earlier votes and locks.
pub fn sign_votes(proposal: &Proposal, is_nil: bool, tip: &ChainTip, signer: &dyn Signer) -> Vec<Message> {
    let Some(index) = tip.committee.find_index(signer.get_node_id()) else { return Vec::new() };
    let block_digest = (!is_nil).then(|| proposal.block.header.compute_digest());
    let sign_vote = |kind| {
        let subject = VoteSubject { height: tip.height + 1, round: proposal.round, kind, block_digest };
        Message::Votes(subject.sign_vote(tip.chain_id, index, u64::MAX, signer))
    };
    vec![sign_vote(VoteKind::Prevote), sign_vote(VoteKind::Precommit)]
}
