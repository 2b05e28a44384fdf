//! Chooses the recipients of this validator's votes.
//!
//! A large committee sends the votes of round 0 to the proposer, which relays each quorum. A block then takes `5n`
//! messages instead of `2n²`. Every vote is still verified by each validator that counts it, so safety is unaffected.

use std::time::Duration;

use super::Engine;
use crate::{Application, Committee, Message, NodeId, RelayContent, VoteKind, VoteSet, VoteSubject};

/// The aggregation of one height.
#[derive(Default)]
pub(super) struct Aggregation {
    /// This validator's votes that only the proposer has received.
    votes: Vec<VoteSet>,
    /// When the last of `votes` was cast.
    sent_at: Duration,
    pub has_timed_out: bool,
}

/// This validator's last broadcast of a vote.
pub(super) struct VoteBroadcast {
    committee: Committee,
    sent_at: Duration,
}

impl<A: Application> Engine<A> {
    /// Nil votes and later rounds indicate a faulty proposer, so they are broadcast in a committee of any size.
    pub(super) fn get_aggregator(&self, subject: VoteSubject) -> Option<NodeId> {
        (self.has_large_committee() && subject.round == 0 && subject.block_digest.is_some())
            .then(|| self.tip.get_proposer(0))
    }

    pub(super) fn send_own_vote(&mut self, vote: VoteSet) {
        let now = self.now.monotonic;
        let has_recent_broadcast = self.last_vote_broadcast.as_ref().is_some_and(|broadcast| {
            now < broadcast.sent_at + self.config.vote_broadcast_interval && broadcast.committee == self.tip.committee
        });
        match self.get_aggregator(vote.subject).filter(|_| has_recent_broadcast && !self.aggregation.has_timed_out) {
            Some(aggregator) => {
                self.aggregation.votes.push(vote.clone());
                self.aggregation.sent_at = now;
                self.send_message([aggregator], Message::Votes(vote));
            }
            None => {
                self.last_vote_broadcast = Some(VoteBroadcast { committee: self.tip.committee.clone(), sent_at: now });
                self.broadcast_message(Message::Votes(vote));
            }
        }
    }

    /// Sends the quorum of `subject` to all validators, if this node has collected it.
    pub(super) fn relay_quorum(&mut self, subject: VoteSubject) {
        if let Some(state) = self.state.as_ref().filter(|_| self.get_aggregator(subject) == Some(self.node_id)) {
            self.distribute_content(RelayContent::Quorum(state.votes.get_vote_set(subject)));
        }
    }

    /// Broadcasts an empty vote if this validator follows the chain without having voted. A proposer could otherwise
    /// withhold its proposals from a validator, and evict it for its silence.
    pub(super) fn broadcast_overdue_vote(&mut self) {
        let timeout = self.config.vote_broadcast_interval + self.config.idle_interval;
        let is_overdue = self.last_vote_broadcast.as_ref().is_none_or(|it| self.now.monotonic >= it.sent_at + timeout);
        if let Some(state) = self.state.as_ref().filter(|_| is_overdue && self.is_voting()) {
            self.send_own_vote(VoteSet {
                subject: state.create_subject(0, VoteKind::Prevote, None),
                votes: Vec::new(),
            });
        }
    }

    /// Returns when this validator stops waiting for the proposer to relay a quorum.
    pub(super) fn get_aggregation_deadline(&self) -> Option<Duration> {
        let state = self.state.as_ref().filter(|_| self.is_voting() && !self.aggregation.votes.is_empty())?;
        // The validators that have refused the block may need this vote to end the round.
        let timeout = if state.is_round_refused(0) { Duration::ZERO } else { self.get_aggregation_timeout() };
        Some(self.aggregation.sent_at + timeout)
    }

    /// Broadcasts this validator's earlier and later votes of the height.
    pub(super) fn abandon_aggregation(&mut self) {
        self.aggregation.has_timed_out = true;
        std::mem::take(&mut self.aggregation.votes).into_iter().for_each(|vote| self.send_own_vote(vote));
    }
}
