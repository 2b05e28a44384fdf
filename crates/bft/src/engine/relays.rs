//! Spreads a proposer's blocks and quorums through about `√q` other validators (`journal/block-relays.md`).
//!
//! A relay forwards only what it has verified, and its recipients verify that again, so safety is unaffected. The
//! recipients of a faulty relay request what they lack from other validators.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::Engine;
use crate::error::check_limit;
use crate::{
    Application, Committee, Error, MAX_VALIDATOR_COUNT, Message, NodeId, Proposal, RelayContent, VoteKind, VoteSet,
};

/// With fewer recipients, relays save the proposer less than half of its upload.
const MIN_RECIPIENT_COUNT: usize = 5;
/// A relay checks a proposal's commands this long after it has forwarded it, so that the host sends the copies first.
const EVALUATION_DELAY: Duration = Duration::from_millis(2);

/// The height and the round of what a relay has forwarded. The kind of a proposal is `None`.
type RelayKey = (u64, u32, Option<VoteKind>);

#[derive(Default)]
pub(super) struct Relays {
    forwarded_keys: BTreeSet<RelayKey>,
    /// The last quorum of precommits that this node has sent as a proposer, and its relays. They get the next proposal
    /// without that certificate.
    sent_certificate: Option<(VoteSet, Vec<NodeId>)>,
    /// The last quorum of precommits that a proposer has asked this node to forward.
    received_certificate: Option<VoteSet>,
    /// A forwarded proposal that this node has not checked against the application, and when that is due.
    pub deferred_proposal: Option<(Duration, Arc<Proposal>)>,
}

impl Committee {
    /// Returns the number of relays through which a proposer reaches the other validators. It minimizes the uploads
    /// before a quorum has the message.
    pub fn get_relay_count(&self) -> usize {
        self.get_quorum().isqrt()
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
        match self {
            Self::Proposal(proposal) => proposal.count_bytes(),
            Self::Quorum(set) => size_of_val(&set.votes[..]),
        }
    }
}

impl Proposal {
    pub(super) fn count_bytes(&self) -> usize {
        self.block.commands.iter().map(crate::Command::count_bytes).sum::<usize>()
            + self.evidence.iter().map(bytes::Bytes::len).sum::<usize>()
            + self.parent_certificate.as_ref().map_or(0, |set| size_of_val(&set.votes[..]))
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
    pub(super) fn distribute_content(&mut self, mut content: RelayContent) {
        let recipient_count = self.tip.committee.get_validators().len() - 1;
        let is_large = recipient_count * content.count_bytes() > self.config.max_broadcast_byte_count;
        if recipient_count < MIN_RECIPIENT_COUNT || !(is_large || self.has_large_committee()) {
            return self.broadcast_message(content.into());
        }
        // The order changes with each message, so that no validator depends on one relay for long.
        let (mut peers, recent_voters) = (self.select_peers(recipient_count), self.list_recent_voters());
        peers.sort_by_key(|peer| !recent_voters.contains(peer));
        let relay_count = self.tip.committee.get_relay_count();
        match (&mut content, self.relays.sent_certificate.take()) {
            (RelayContent::Proposal(proposal), Some((certificate, relays)))
                if proposal.parent_certificate.as_ref() == Some(&certificate)
                    && self.tip.last_commit.as_ref().is_some_and(|(committee, _)| *committee == self.tip.committee) =>
            {
                Arc::make_mut(proposal).parent_certificate = None;
                peers.sort_by_key(|peer| !relays.contains(peer));
            }
            (RelayContent::Quorum(set), _) if set.subject.kind == VoteKind::Precommit => {
                self.relays.sent_certificate = Some((set.clone(), peers[..relay_count].to_vec()));
            }
            _ => {}
        }
        let (relays, others) = peers.split_at(relay_count);
        for (index, relay) in relays.iter().enumerate() {
            let recipients = others.iter().skip(index).step_by(relays.len()).copied().collect();
            self.send_message([*relay], Message::Relay { content: content.clone(), recipients });
        }
    }

    /// Reverses the omission of a parent certificate. Returns `None` if this node has not received that certificate.
    pub(super) fn restore_certificate(&mut self, sender: NodeId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Relay { content: RelayContent::Quorum(set), .. }
                if set.subject.kind == VoteKind::Precommit && sender == self.tip.proposers.first =>
            {
                let has_valid_size = set.votes.len() <= MAX_VALIDATOR_COUNT;
                self.relays.received_certificate = has_valid_size.then(|| set.clone());
            }
            Message::Relay { content: RelayContent::Proposal(proposal), .. }
                if proposal.valid_round.is_none()
                    && proposal.parent_certificate.is_none()
                    && (self.tip.last_commit.is_some() || proposal.block.header.height != self.tip.height + 1) =>
            {
                let parent_digest = Some(proposal.block.header.parent_digest);
                let certificate =
                    self.relays.received_certificate.take_if(|it| it.subject.block_digest == parent_digest);
                Arc::make_mut(proposal).parent_certificate = Some(certificate?);
            }
            _ => {}
        }
        Some(message)
    }

    pub(super) fn handle_relay_request(
        &mut self,
        sender: NodeId,
        content: RelayContent,
        recipients: Vec<NodeId>,
    ) -> Result<(), Error> {
        let key @ (height, round, _) = content.get_key();
        if let RelayContent::Proposal(proposal) = &content
            && self.relays.deferred_proposal.is_none()
            && sender == self.tip.get_proposer(round)
            && self.verify_new_proposal(proposal)?
        {
            self.relays.deferred_proposal = Some((self.now.monotonic + EVALUATION_DELAY, proposal.clone()));
            return self.forward_message(key, recipients, content.into());
        }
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
        verified.map_or(Ok(()), |message| self.forward_message(key, recipients, message))
    }

    fn forward_message(&mut self, key: RelayKey, mut recipients: Vec<NodeId>, message: Message) -> Result<(), Error> {
        let group_size = self.tip.committee.get_validators().len() / self.tip.committee.get_relay_count();
        // The slack covers a committee that the block has shrunk.
        check_limit("relay_recipient_count", recipients.len(), 2 * group_size + 2)?;
        self.relays.forwarded_keys.retain(|(relayed_height, ..)| *relayed_height >= self.tip.height);
        if self.relays.forwarded_keys.insert(key) {
            recipients.retain(|recipient| self.tip.committee.find_index(*recipient).is_some());
            self.send_message(recipients, message);
        }
        Ok(())
    }
}
