//! Anti-entropy, which repairs lost messages and relays votes across cut links.

use super::Engine;
use crate::config::ROUND_WINDOW;
use crate::{Application, Digest, Inventory, Message, NodeId};

/// The number of validators that a stalled validator polls in each retry interval.
const STALLED_FANOUT: usize = 4;

/// An answer that may be large: the blocks after a height, or with a round and a digest, a proposal that follows it.
pub(super) type AnswerKey = (NodeId, u64, Option<(u32, Digest)>);

impl<A: Application> Engine<A> {
    /// Returns whether the last copy of an answer must have arrived. On a slow link, copies for each poll would
    /// otherwise delay that one, and every vote after it.
    pub(super) fn reserve_answer(&mut self, key: AnswerKey) -> bool {
        let (now, duration) = (self.now.monotonic, self.config.retry_interval / 2 + 2 * self.get_timeout_extension());
        let is_due = self.answer_deadlines.get(&key).is_none_or(|deadline| *deadline <= now);
        if is_due {
            self.answer_deadlines.insert(key, now + duration);
        }
        is_due
    }

    /// Requests from `peers` what this node lacks. The engine polls only its committee by itself, so a node whose
    /// known validators have all left needs this call.
    pub fn send_inventory(&mut self, peers: impl IntoIterator<Item = NodeId>) {
        self.send_message(peers, Message::Inventory(self.create_inventory()));
    }

    fn create_inventory(&self) -> Inventory {
        let mut inventory =
            Inventory { tip_height: self.tip.height, tip_digest: self.tip.digest, ..Inventory::default() };
        if let Some(state) = &self.state {
            inventory.round = state.round;
            inventory.proposals = state.proposals.keys().copied().collect();
            for set in state.votes.list_vote_sets() {
                inventory.voters.insert(set.subject, set.votes.iter().map(|vote| vote.validator_index).collect());
            }
        }
        inventory
    }

    pub(super) fn poll_peers(&mut self) {
        self.answer_deadlines.retain(|_, deadline| *deadline > self.now.monotonic);
        let delay = self.config.retry_interval + self.get_poll_delay();
        let is_stalled = self.now.monotonic >= self.get_block_due_time() + delay;
        let is_idle = self.now.monotonic >= self.committed_at + self.config.retry_interval;
        let peers = self.select_peers(if is_stalled && self.state.is_some() { STALLED_FANOUT } else { is_idle.into() });
        self.request_heights(&peers);
        if self.now.monotonic < self.polled_at + self.get_poll_delay() / 2 {
            return;
        }
        self.polled_at = self.now.monotonic;
        let source = self.select_block_source();
        // Each peer of a large committee would send its own copy of a proposal that may be on its way.
        let omits_proposals = |index| self.has_large_committee() && (index > 0 || source.is_some() || !is_stalled);
        let (inventory, peers) = (self.create_inventory(), peers.into_iter().filter(|peer| Some(*peer) != source));
        let polls = Vec::from_iter(peers.enumerate().map(|(index, peer)| (peer, omits_proposals(index))));
        for (peer, omits_proposals) in polls.into_iter().chain(source.map(|source| (source, false))) {
            self.send_message([peer], Message::Inventory(Inventory { omits_proposals, ..inventory.clone() }));
        }
    }

    /// Returns a validator that has voted for a block that this node lacks.
    fn select_block_source(&mut self) -> Option<NodeId> {
        let state = self.state.as_ref()?;
        let subject = state.votes.list_subjects().rev().find(|subject| !state.has_block(*subject))?;
        let voters = Vec::from_iter(state.votes.get_vote_set(subject).list_voters(&self.tip.committee));
        let index = usize::from(self.draw_random_number() as u16).checked_rem(voters.len())?;
        Some(voters[index])
    }

    pub(super) fn draw_random_number(&mut self) -> u64 {
        self.random_state = Digest::compute("random state", &self.random_state);
        let output = Digest::compute("random number", &self.random_state);
        u64::from_le_bytes(*output.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Returns up to `peer_count` consecutive validators other than this node, from a pseudorandom index.
    pub(super) fn select_peers(&mut self, peer_count: usize) -> Vec<NodeId> {
        let random_index = usize::from(self.draw_random_number() as u16);
        let validators = self.tip.committee.get_validators();
        let (before, after) = validators.split_at(random_index % validators.len());
        after.iter().chain(before).copied().filter(|peer| *peer != self.node_id).take(peer_count).collect()
    }

    pub(super) fn handle_inventory(&mut self, sender: NodeId, inventory: &Inventory) {
        if self.find_conflicting_digest(inventory.tip_height, inventory.tip_digest).is_some() {
            self.outputs.block_requests.push((sender, inventory.tip_height));
        } else if inventory.tip_height < self.tip.height {
            if self.reserve_answer((sender, inventory.tip_height, None)) {
                self.outputs.block_requests.push((sender, inventory.tip_height + 1));
            }
        } else if inventory.tip_height > self.tip.height {
            self.send_inventory([sender]);
        } else if self.tip.committee.find_index(sender).is_some() {
            for message in self.list_missing_messages(inventory) {
                let proposal_key = message.get_proposal().map(|it| (it.round, it.block.header.compute_digest()));
                if proposal_key.is_none() || self.reserve_answer((sender, self.tip.height, proposal_key)) {
                    self.send_message([sender], message);
                }
            }
        }
    }

    /// Votes precede proposals, because a second proposal of a round is accepted only after its quorum.
    fn list_missing_messages(&self, inventory: &Inventory) -> Vec<Message> {
        let Some(state) = &self.state else { return Vec::new() };
        let last_round = inventory.round.saturating_add(ROUND_WINDOW);
        let mut messages = Vec::new();
        for mut set in state.votes.list_vote_sets() {
            let voters = inventory.voters.get(&set.subject).map_or(&[][..], Vec::as_slice);
            // A quorum is sent whole, so that the receiver accepts equivocators' votes in it.
            if !state.has_quorum(set.subject) {
                let is_in_window = set.subject.round <= last_round;
                set.votes.retain(|vote| is_in_window && voters.binary_search(&vote.validator_index).is_err());
            }
            if !set.votes.is_empty() && voters.len() < self.tip.committee.get_quorum() {
                messages.push(Message::Votes(set));
            }
        }
        let is_requested = |key| !inventory.omits_proposals && !inventory.proposals.contains(key);
        let proposals = state.proposals.iter().filter(|(key, _)| key.0 <= last_round && is_requested(key));
        messages.extend(proposals.map(|(_, proposal)| Message::Proposal(proposal.clone())));
        messages
    }
}
