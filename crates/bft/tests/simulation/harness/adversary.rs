//! Messages that a faulty validator signs in addition to, or instead of, those of its engine.

use std::sync::Arc;

use shapeshift_bft::{
    Application, BlockResult, ChainTip, Message, Proposal, Signer, VoteKind, VoteSubject, hash_commands, hash_evidence,
};

use super::application::{TestApplication, TestCommand};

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
    ReplaceEvidence,
    ReplaceState,
    MoveAnchor,
}

pub const MUTATIONS: [Mutation; 8] = [
    Mutation::AddValidCommand,
    Mutation::AddForgedCommand,
    Mutation::RemoveCommands,
    Mutation::AdvanceTime,
    Mutation::ReplaceCommittee,
    Mutation::ReplaceEvidence,
    Mutation::ReplaceState,
    Mutation::MoveAnchor,
];

pub fn mutate_proposal(
    proposal: &Proposal,
    mutation: Mutation,
    (tip, application): (&ChainTip, &TestApplication),
    signer: &dyn Signer,
) -> Arc<Proposal> {
    let mut proposal = Proposal { valid_round: None, ..proposal.clone() };
    let block = Arc::make_mut(&mut proposal.block);
    match mutation {
        Mutation::AddValidCommand | Mutation::AddForgedCommand => {
            let is_forged = matches!(mutation, Mutation::AddForgedCommand);
            let submission = TestCommand { id: tip.height, is_forged, ..TestCommand::default() }.to_submission();
            block.commands.push(submission.command);
            proposal.evidence.push(submission.evidence);
        }
        Mutation::RemoveCommands => (block.commands, proposal.evidence) = Default::default(),
        Mutation::ReplaceEvidence => proposal.evidence.fill(Default::default()),
        Mutation::ReplaceState => block.header.state_digest.0[0] ^= 1,
        Mutation::MoveAnchor => block.header.proposers.anchor = tip.committee.get_validators()[0],
        Mutation::AdvanceTime => block.header.unix_time_ms += 3_600_000,
        Mutation::ReplaceCommittee => block.header.next_committee = (vec![signer.get_node_id()], 1).try_into().ok(),
    }
    if matches!(mutation, Mutation::AddValidCommand | Mutation::AddForgedCommand | Mutation::RemoveCommands) {
        let BlockResult { state_digest, committee } = application.preview_block(&block.commands);
        block.header.state_digest = state_digest;
        block.header.next_committee = Some(committee).filter(|committee| *committee != tip.committee);
    }
    block.header.commands_digest = hash_commands(&block.commands);
    block.header.evidence_digest = hash_evidence(&proposal.evidence);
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
