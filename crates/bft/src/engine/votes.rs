//! Casting, receiving and relaying votes.

use super::Engine;
use crate::config::ROUND_WINDOW;
use crate::height_state::HeightState;
use crate::{Application, DoubleVote, Error, Input, Message, Misbehavior, NodeId, VoteKind, VoteSet, VoteSubject};

impl<A: Application> Engine<A> {
    pub(super) fn cast_vote(&mut self, subject: VoteSubject) {
        let Some(state) = &self.state else { return };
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
        if subject.height != self.tip.height + 1 || !is_in_window || state.has_quorum(subject) {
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
        // The link to the proposer may be down. The sender has the block, because it has precommitted it.
        let is_block_missing = |state: &HeightState| state.has_quorum(subject) && !state.has_block(subject);
        if subject.kind == VoteKind::Precommit && self.state.as_ref().is_some_and(is_block_missing) {
            self.send_inventory([sender]);
        }
        Ok(())
    }

    fn record_votes(&mut self, set: VoteSet) {
        let subject = set.subject;
        self.record_input(Input::Votes(set));
        if let Some(state) = &self.state
            && state.has_quorum(subject)
            && self.get_aggregator(subject) == Some(self.node_id)
        {
            self.broadcast_message(Message::Votes(state.votes.get_vote_set(subject)));
        }
    }
}
