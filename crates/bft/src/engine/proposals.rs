//! Creating and validating proposals.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use crate::config::ROUND_WINDOW;
use crate::error::check_limit;
use crate::{
    Application, Block, BlockResult, Command, Digest, Error, Header, Input, MAX_EVIDENCE_BYTE_COUNT, NodeId, Proposal,
    ProposerOrder, RelayContent, Signature, SignedDigest, Step, Submission, Time, VoteKind, VoteSet, hash_commands,
    hash_evidence,
};

impl<A: Application> Engine<A> {
    /// Sets the commands that this node adds to a block of the next height, if it creates one. They reach no other
    /// proposer, and the next commit discards them. Even without commands, the block is due at once.
    /// An invalid one makes the round fail.
    pub fn propose_commands(&mut self, submissions: Vec<Submission>, now: Time) {
        self.now = now;
        self.own_submissions = Some(submissions);
        self.advance_state();
    }

    /// Makes this node's next block name `successor` as the first proposer, if that is a validator then.
    pub fn transfer_proposer_role(&mut self, successor: NodeId, now: Time) {
        self.now = now;
        self.successor = Some(successor).filter(|successor| *successor != self.node_id);
        self.own_submissions.get_or_insert_default();
        self.advance_state();
    }

    /// Returns when this node proposes, if the current round lacks its proposal.
    pub(super) fn get_proposal_time(&self) -> Option<Duration> {
        let state = self.state.as_ref().filter(|state| self.is_voting() && state.is_awaiting_proposal())?;
        (self.get_proposer() == self.node_id && state.count_proposals(state.round) == 0)
            .then(|| if self.own_submissions.is_some() { self.committed_at } else { self.get_block_due_time() })
    }

    pub(super) fn propose_block(&mut self) {
        let Some(state) = &self.state else { return };
        let mut proposal = match state.get_valid_proposal().filter(|(round, _)| *round < state.round) {
            Some((valid_round, valid)) => Proposal {
                round: state.round,
                valid_round: Some(valid_round),
                parent_certificate: None,
                ..valid.clone()
            },
            None => self.create_proposal(state.round),
        };
        proposal.signature = self.signer.sign_digest(proposal.compute_digest(self.tip.chain_id));
        let proposal = Arc::new(proposal);
        self.record_input(Input::Proposal { proposal: proposal.clone(), is_valid: true });
        self.outputs.requires_sync = true;
        self.distribute_content(RelayContent::Proposal(proposal));
    }

    fn create_proposal(&self, round: u32) -> Proposal {
        let parent_certificate = self.tip.last_commit.as_ref().map(|(_, certificate)| certificate.clone());
        let (commands, evidence) =
            self.pool.select_batch(self.own_submissions.as_deref().unwrap_or_default(), &self.application);
        let first_proposer =
            self.successor.filter(|it| self.tip.committee.find_index(*it).is_some()).unwrap_or(self.node_id);
        let contents = (&commands[..], hash_commands(&commands), hash_evidence(&evidence));
        let header = self.create_header(round, first_proposer, contents, parent_certificate.as_ref());
        let block = Arc::new(Block { header, commands });
        Proposal { round, valid_round: None, block, evidence, parent_certificate, signature: Signature::default() }
    }

    fn create_header(
        &self,
        round: u32,
        first_proposer: NodeId,
        (commands, commands_digest, evidence_digest): (&[Command], Digest, Digest),
        parent_certificate: Option<&VoteSet>,
    ) -> Header {
        let (height, previous) = (self.tip.height + 1, self.tip.proposers);
        let anchor = if round == 0 { previous.anchor } else { self.tip.get_proposer(round) };
        let since_height = if round == 0 && first_proposer == previous.first { previous.since_height } else { height };
        let BlockResult { state_digest, committee } = self.application.preview_block(commands);
        Header {
            height,
            parent_digest: self.tip.digest,
            unix_time_ms: self.tip.compute_next_time(parent_certificate),
            state_digest,
            proposers: ProposerOrder { first: first_proposer, anchor, since_height },
            commands_digest,
            evidence_digest,
            next_committee: Some(committee).filter(|committee| *committee != self.tip.committee),
        }
    }

    /// Returns whether this validator needs `proposal`. If so, its proposer has signed it, but its block may be invalid.
    pub(super) fn verify_new_proposal(&self, proposal: &Proposal) -> Result<bool, Error> {
        let Some(state) = &self.state else { return Ok(false) };
        let (height, round) = (proposal.block.header.height, proposal.round);
        let digest = proposal.block.header.compute_digest();
        if height != self.tip.height + 1
            || round > state.round + ROUND_WINDOW
            || state.proposals.contains_key(&(round, digest))
        {
            return Ok(false);
        }
        // An equivocating proposer's further blocks are stored only once a quorum has voted for them.
        let has_quorum = |kind| state.has_quorum(state.create_subject(round, kind, Some(digest)));
        if state.count_proposals(round) > 0 && !has_quorum(VoteKind::Prevote) && !has_quorum(VoteKind::Precommit) {
            return Ok(false);
        }
        if let Some(valid_round) = proposal.valid_round.filter(|valid_round| *valid_round >= round) {
            return Err(Error::InvalidValidRound { round, valid_round });
        }
        let item = SignedDigest {
            signer: self.tip.get_proposer(round),
            digest: proposal.compute_digest(self.tip.chain_id),
            signature: proposal.signature,
        };
        if !self.signer.verify_batch(&[item]) {
            return Err(Error::InvalidSignature { height, round });
        }
        check_contents(proposal).map(|()| true)
    }

    pub(super) fn handle_proposal(&mut self, proposal: Arc<Proposal>) -> Result<(), Error> {
        if !self.verify_new_proposal(&proposal)? {
            return Ok(());
        }
        let round = proposal.round;
        if round == 0 && self.get_round() == 0 && self.omits_overdue_command(&proposal.block) {
            // The timeout causes a nil prevote. The block remains valid, in case a quorum prevotes it.
            self.record_input(Input::Timeout { round, step: Step::Propose });
        }
        // A block that a quorum has prevoted may be locked, so an objection to it could stop the chain.
        let has_objection = proposal.valid_round.is_none() && self.application.has_objection(&proposal.block);
        let is_valid = !has_objection && self.are_commands_valid(&proposal) && self.is_header_valid(&proposal);
        self.record_input(Input::Proposal { proposal, is_valid });
        Ok(())
    }

    fn is_header_valid(&self, proposal: &Proposal) -> bool {
        let header = &proposal.block.header;
        let certificate = proposal.parent_certificate.as_ref();
        let (proposers, contents) =
            (header.proposers, (&proposal.block.commands[..], header.commands_digest, header.evidence_digest));
        let expected = self.create_header(proposal.round, proposers.first, contents, certificate);
        match proposal.valid_round {
            // The driver votes for such a block only with a quorum of prevotes, so its proposers and time were checked.
            Some(_) => *header == Header { proposers, unix_time_ms: header.unix_time_ms, ..expected },
            None => {
                *header == expected
                    && self.tip.committee.find_index(proposers.first).is_some()
                    && self.is_parent_certificate_valid(certificate)
            }
        }
    }

    fn is_parent_certificate_valid(&self, certificate: Option<&VoteSet>) -> bool {
        let Some((committee, local)) = &self.tip.last_commit else { return certificate.is_none() };
        certificate.is_some_and(|certificate| {
            let is_verified = |vote: &_| certificate.subject == local.subject && local.votes.contains(vote);
            certificate.check_commit(self.tip.height, self.tip.digest, committee).is_ok()
                && certificate.verify_signatures(self.tip.chain_id, committee, &*self.signer, is_verified).is_ok()
        })
    }

    fn are_commands_valid(&self, Proposal { block, evidence, .. }: &Proposal) -> bool {
        let mut commands = block.commands.iter().zip(evidence).enumerate();
        commands.all(|(index, (command, evidence))| {
            self.application.check_command(&block.commands[..index], command, evidence)
        })
    }

    fn omits_overdue_command(&self, block: &Block) -> bool {
        self.pool.list_commands().first().is_some_and(|oldest| {
            oldest.received_at.max(self.proposer_changed_at) + self.config.inclusion_timeout <= self.now.monotonic
                && !block.commands.contains(&oldest.submission.command)
        })
    }
}

/// The signature covers only the header, so a relay may have altered the rest.
fn check_contents(Proposal { block, evidence, .. }: &Proposal) -> Result<(), Error> {
    let height = block.header.height;
    check_limit("evidence_byte_count", evidence.iter().map(Bytes::len).sum(), MAX_EVIDENCE_BYTE_COUNT)?;
    if evidence.len() != block.commands.len() || hash_evidence(evidence) != block.header.evidence_digest {
        return Err(Error::CommandsMismatch { height });
    }
    if block.is_redacted() {
        return Err(Error::RedactedBlock { height });
    }
    block.check_integrity()
}
