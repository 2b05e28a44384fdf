//! Creating and validating proposals.

use std::sync::Arc;
use std::time::Duration;

use super::Engine;
use crate::config::ROUND_WINDOW;
use crate::{
    Application, Block, Committee, Digest, Error, Header, Input, Message, Proposal, Signature, SignedDigest, Step,
    VoteKind, VoteSet, hash_commands,
};

impl<A: Application> Engine<A> {
    /// Returns when this node proposes, if the current round lacks its proposal.
    pub(super) fn get_proposal_time(&self) -> Option<Duration> {
        let state = self.state.as_ref().filter(|state| self.is_voting() && state.is_awaiting_proposal())?;
        (self.get_proposer() == self.node_id && state.count_proposals(state.round) == 0)
            .then(|| self.get_block_due_time())
    }

    pub(super) fn propose_block(&mut self) {
        let Some(state) = &self.state else { return };
        let (valid_round, block, parent_certificate) = match state.get_valid_block() {
            Some((valid_round, block)) => (Some(valid_round), block, None),
            None => {
                let certificate = self.tip.last_commit.as_ref().map(|(_, certificate)| certificate.clone());
                let commands = self.pool.select_batch(&self.application);
                let header = self.create_header(state.round, hash_commands(&commands), certificate.as_ref());
                (None, Arc::new(Block { header, commands }), certificate)
            }
        };
        let mut proposal =
            Proposal { round: state.round, valid_round, block, parent_certificate, signature: Signature::default() };
        proposal.signature = self.signer.sign_digest(proposal.compute_digest(self.tip.chain_id));
        let proposal = Arc::new(proposal);
        self.record_input(Input::Proposal { proposal: proposal.clone(), is_valid: true });
        self.outputs.requires_sync = true;
        self.broadcast_message(Message::Proposal(proposal));
    }

    fn create_header(&self, round: u32, commands_digest: Digest, parent_certificate: Option<&VoteSet>) -> Header {
        Header {
            height: self.tip.height + 1,
            parent_digest: self.tip.digest,
            unix_time_ms: self.tip.compute_next_time(parent_certificate),
            author: self.tip.get_proposer(round),
            commands_digest,
            next_committee: self.get_next_committee(),
        }
    }

    fn get_next_committee(&self) -> Option<Committee> {
        Some(self.application.get_committee()).filter(|committee| *committee != self.tip.committee)
    }

    pub(super) fn handle_proposal(&mut self, proposal: Arc<Proposal>) -> Result<(), Error> {
        let Some(state) = &self.state else { return Ok(()) };
        let (height, round) = (proposal.block.header.height, proposal.round);
        let digest = proposal.block.header.compute_digest();
        if height != self.tip.height + 1
            || round > state.round + ROUND_WINDOW
            || state.proposals.contains_key(&(round, digest))
        {
            return Ok(());
        }
        // An equivocating proposer's further blocks are stored only once a quorum has voted for them.
        let has_quorum = |kind| state.has_quorum(state.create_subject(round, kind, Some(digest)));
        if state.count_proposals(round) > 0 && !has_quorum(VoteKind::Prevote) && !has_quorum(VoteKind::Precommit) {
            return Ok(());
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
        proposal.block.check_integrity()?;
        if round == 0 && state.round == 0 && self.omits_overdue_command(&proposal.block) {
            // The timeout causes a nil prevote. The block remains valid, in case a quorum prevotes it.
            self.record_input(Input::Timeout { round, step: Step::Propose });
        }
        let is_valid = self.is_header_valid(&proposal) && self.are_commands_valid(&proposal.block);
        self.record_input(Input::Proposal { proposal, is_valid });
        Ok(())
    }

    fn is_header_valid(&self, proposal: &Proposal) -> bool {
        let header = &proposal.block.header;
        let certificate = proposal.parent_certificate.as_ref();
        let expected = self.create_header(proposal.round, header.commands_digest, certificate);
        match proposal.valid_round {
            // The driver votes for such a block only with a quorum of prevotes, so its author and time were checked.
            Some(_) => *header == Header { author: header.author, unix_time_ms: header.unix_time_ms, ..expected },
            None => *header == expected && self.is_parent_certificate_valid(certificate),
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

    fn are_commands_valid(&self, Block { commands, .. }: &Block) -> bool {
        commands.iter().enumerate().all(|(index, command)| self.application.check_command(&commands[..index], command))
    }

    fn omits_overdue_command(&self, block: &Block) -> bool {
        self.pool.list_commands().first().is_some_and(|oldest| {
            oldest.received_at.max(self.proposer_changed_at) + self.config.inclusion_timeout <= self.now.monotonic
                && !block.commands.contains(&oldest.command)
        })
    }
}
