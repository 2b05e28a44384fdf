//! Spreads a proposer's blocks and quorums through about `√n` other validators (`journal/block-relays.md`).
//!
//! A relay forwards only what it has verified, and its recipients verify that again, so safety is unaffected. The
//! recipients of a faulty relay request what they lack from other validators.

use std::collections::BTreeSet;

use super::Engine;
use crate::error::check_limit;
use crate::{Application, Committee, Error, Message, NodeId, RelayContent, VoteKind, VoteSet};

/// With fewer recipients, relays save the proposer less than half of its upload.
const MIN_RECIPIENT_COUNT: usize = 5;

/// The height and the round of what a relay has forwarded. The kind of a proposal is `None`.
pub(super) type RelayKey = (u64, u32, Option<VoteKind>);

impl Committee {
    /// Returns the number of relays through which a proposer reaches the other validators.
    pub fn get_relay_count(&self) -> usize {
        self.get_validators().len().isqrt()
    }
}

impl RelayContent {
    fn get_key(&self) -> RelayKey {
        match self {
            Self::Proposal(proposal) => (proposal.block.header.height, proposal.round, None),
            Self::Quorum(VoteSet { subject, .. }) => (subject.height, subject.round, Some(subject.kind)),
        }
    }

    fn count_bytes(&self) -> usize {
        let count_vote_bytes = |set: &VoteSet| size_of_val(&set.votes[..]);
        match self {
            Self::Proposal(proposal) => {
                proposal.block.commands.iter().map(crate::Command::count_bytes).sum::<usize>()
                    + proposal.evidence.iter().map(bytes::Bytes::len).sum::<usize>()
                    + proposal.parent_certificate.as_ref().map_or(0, count_vote_bytes)
            }
            Self::Quorum(set) => count_vote_bytes(set),
        }
    }
}

impl From<RelayContent> for Message {
    fn from(content: RelayContent) -> Self {
        match content {
            RelayContent::Proposal(proposal) => Self::Proposal(proposal),
            RelayContent::Quorum(set) => Self::Votes(set),
        }
    }
}

impl<A: Application> Engine<A> {
    /// Returns the validators whose votes have arrived most recently, which are probably running and fast.
    fn list_recent_voters(&self) -> BTreeSet<NodeId> {
        let is_quorum = |set: &VoteSet| set.votes.len() >= self.tip.committee.get_quorum();
        let latest = self.state.as_ref().and_then(|state| state.votes.list_vote_sets().filter(is_quorum).last());
        match (&latest, &self.tip.last_commit) {
            (Some(set), _) => set.list_voters(&self.tip.committee).collect(),
            (None, Some((committee, certificate))) => certificate.list_voters(committee).collect(),
            (None, None) => BTreeSet::new(),
        }
    }

    /// Sends `content`, which this node has created as a proposer, to all validators.
    pub(super) fn distribute_content(&mut self, content: RelayContent) {
        let recipient_count = self.tip.committee.get_validators().len() - 1;
        let is_large = recipient_count * content.count_bytes() > self.config.max_broadcast_byte_count;
        if recipient_count < MIN_RECIPIENT_COUNT || !(is_large || self.has_large_committee()) {
            return self.broadcast_message(content.into());
        }
        // The order changes with each message, so that no validator depends on one relay for long.
        let (mut peers, recent_voters) = (self.select_peers(recipient_count), self.list_recent_voters());
        peers.sort_by_key(|peer| !recent_voters.contains(peer));
        let (relays, others) = peers.split_at(self.tip.committee.get_relay_count());
        for (index, relay) in relays.iter().enumerate() {
            let recipients = others.iter().skip(index).step_by(relays.len()).copied().collect();
            self.send_message([*relay], Message::Relay { content: content.clone(), recipients });
        }
    }

    pub(super) fn handle_relay_request(
        &mut self,
        sender: NodeId,
        content: RelayContent,
        mut recipients: Vec<NodeId>,
    ) -> Result<(), Error> {
        let key @ (height, round, _) = content.get_key();
        self.dispatch_message(sender, content.clone().into())?;
        let Some(state) = &self.state else { return Ok(()) };
        let verified = match content {
            _ if height == self.tip.height + 1 && sender != self.tip.get_proposer(round) => None,
            RelayContent::Proposal(proposal) => (state.proposals.get(&(round, proposal.block.header.compute_digest())))
                .map(|known| Message::Proposal(known.clone())),
            RelayContent::Quorum(VoteSet { subject, .. }) if state.has_quorum(subject) => {
                Some(Message::Votes(state.votes.get_vote_set(subject)))
            }
            // Broadcast votes may have decided the block on this node, but not on its recipients.
            RelayContent::Quorum(VoteSet { subject, .. }) => (self.tip.last_commit.as_ref())
                .filter(|(_, certificate)| certificate.subject == subject && sender == self.tip.proposers.first)
                .map(|(_, certificate)| Message::Votes(certificate.clone())),
        };
        let Some(message) = verified else { return Ok(()) };
        // The slack covers a committee that the block has shrunk.
        check_limit("relay_recipient_count", recipients.len(), 2 * self.tip.committee.get_relay_count() + 2)?;
        self.relayed_keys.retain(|(relayed_height, ..)| *relayed_height >= self.tip.height);
        if self.relayed_keys.insert(key) {
            recipients.retain(|recipient| self.tip.committee.find_index(*recipient).is_some());
            self.send_message(recipients, message);
        }
        Ok(())
    }
}
