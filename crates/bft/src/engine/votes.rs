//! Casting, receiving and relaying votes.

use super::Engine;
use crate::config::ROUND_WINDOW;
use crate::height_state::HeightState;
use crate::{Application, DoubleVote, Error, Input, Misbehavior, NodeId, Segment, VoteKind, VoteSet, VoteSubject};

impl<A: Application> Engine<A> {
    pub(super) fn cast_vote(&mut self, mut subject: VoteSubject) {
        let Some(state) = &self.state else { return };
        if let Some(locked_digest) = self.find_inherited_lock() {
            subject.block_digest.take_if(|digest| *digest != locked_digest);
        }
        let set = subject.sign_vote(self.tip.chain_id, state.own_index, self.now.unix_time_ms, &*self.signer);
        self.outputs.requires_sync = true;
        self.record_votes(set.clone());
        self.send_own_vote(set);
    }

    pub(super) fn handle_votes(&mut self, sender: NodeId, mut set: VoteSet) -> Result<(), Error> {
        let Some(state) = &self.state else { return Ok(()) };
        let subject = set.subject;
        let is_quorum = set.votes.len() >= self.tip.committee.get_quorum();
        let is_in_window = is_quorum || subject.round <= state.round + ROUND_WINDOW;
        let is_required =
            !state.has_quorum(subject) || (subject.kind == VoteKind::Precommit && self.decision_deadline.is_some());
        if subject.height != self.tip.height + 1 || !is_in_window || !is_required {
            return Ok(());
        }
        set.verify_signatures(self.tip.chain_id, &self.tip.committee, &*self.signer, |vote| {
            state.votes.get_vote(subject, vote.validator_index) == Some(vote)
        })?;
        set.votes.retain(|vote| {
            if state.votes.get_vote(subject, vote.validator_index).is_some() {
                return false;
            }
            let conflicting: Vec<_> = state.votes.find_cast_votes(subject, vote.validator_index).collect();
            if let [first] = &conflicting[..] {
                let second = VoteSet { subject, votes: vec![*vote] };
                self.outputs.misbehavior.push(Misbehavior::DoubleVote(DoubleVote([first.clone(), second])));
            }
            // Two votes prove equivocation. More are stored only as part of a quorum.
            is_quorum || conflicting.len() < 2
        });
        if !set.votes.is_empty() {
            self.record_votes(set);
        }
        // The sender has waited for more precommits itself.
        self.decision_deadline.take_if(|_| is_quorum && subject.kind == VoteKind::Precommit);
        // The link to the proposer may be down. The sender has the block, because it has precommitted it.
        let is_block_missing = |state: &HeightState| state.has_quorum(subject) && !state.has_block(subject);
        if subject.kind == VoteKind::Precommit && self.state.as_ref().is_some_and(is_block_missing) {
            self.send_inventory([sender]);
        }
        Ok(())
    }

    fn record_votes(&mut self, set: VoteSet) {
        let subject = set.subject;
        let had_quorum = self.state.as_ref().is_some_and(|state| state.has_quorum(subject));
        self.record_input(Input::Votes(set));
        let Some(state) = self.state.as_ref().filter(|state| state.has_quorum(subject)) else { return };
        if subject.kind == VoteKind::Prevote {
            if !had_quorum {
                self.relay_quorum(subject);
            }
        } else if let Some(Segment { blocks, certificate }) = state.get_decided_segment() {
            let signers = Vec::from_iter(certificate.list_voters(&self.tip.committee));
            let is_incomplete = !blocks[0].commands.is_empty() && self.application.requires_more_signers(&signers);
            // The aggregator's wait must end before that of the others.
            let deadline = self.now.monotonic + self.get_aggregation_timeout() / 2;
            let deadline = if had_quorum { self.decision_deadline } else { Some(deadline) };
            self.decision_deadline = deadline.filter(|_| is_incomplete);
        }
    }
}
