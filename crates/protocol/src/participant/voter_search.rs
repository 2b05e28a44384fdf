//! How a member without a coordinator finds the voters through any running peer.
//!
//! An address reaches the ledger only through the voters, so voters that have moved need another path. The member
//! exchanges introductions with a few peers at a time. They carry signed addresses, and reveal a ledger that is newer.

use std::time::{Duration, Instant};

use super::Participant;
use crate::admission::{RecentPeers, send_introduction};
use crate::context::Environment;
use crate::control::draw_fallback_delay;
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::message::{AdmissionMessage, Message};

/// An election takes less time than this.
const SEARCH_DELAY: Duration = Duration::from_secs(5);
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A copy of the ledger can be large, so the member requests at most one in this interval.
const LEDGER_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// A prime, so that successive rounds visit every candidate, and neighbors in the ledger in distant rounds.
const CANDIDATE_STRIDE: usize = 7919;

#[derive(Default)]
pub(super) struct VoterSearch {
    /// The contacts of the invitation and of an earlier process.
    fallback_contacts: Vec<Contact>,
    recent_peers: RecentPeers,
    /// Present while the search runs.
    round_time: Option<Instant>,
    round_count: usize,
    /// A follower's lead searches too, so its next round waits until this time.
    follower_round_time: Option<Instant>,
    ledger_request_time: Option<Instant>,
    /// The peers that this search has asked for their ledger.
    ledger_sources: RecentPeers,
}

impl VoterSearch {
    /// Returns this round's peer among `candidates`. `offset` spreads the members over them.
    fn select_peer(&self, mut candidates: impl Iterator<Item = PublicKey> + Clone, offset: usize) -> Option<PublicKey> {
        let index =
            (self.round_count + offset).wrapping_mul(CANDIDATE_STRIDE).checked_rem(candidates.clone().count())?;
        candidates.nth(index)
    }
}

impl Participant {
    pub fn add_fallback_contacts(&mut self, contacts: &[Contact]) {
        self.voter_search.fallback_contacts.extend_from_slice(contacts);
    }

    /// Whether the running search has asked `peer` for its ledger. This node's ledger need not name `peer`.
    pub fn is_ledger_source(&self, peer: &PublicKey) -> bool {
        self.voter_search.ledger_sources.list_peers().any(|source| source == *peer)
    }

    /// Asks `peer`, which this node's ledger need not name, for its ledger, unless another request is recent.
    pub(super) fn request_ledger(&mut self, environment: &mut Environment, peer: PublicKey) {
        let (search, now) = (&mut self.voter_search, environment.now);
        if search.ledger_request_time.is_none_or(|time| now - time >= LEDGER_REQUEST_INTERVAL) {
            search.ledger_request_time = Some(now);
            search.ledger_sources.record_peer(peer);
            environment.send_public_message(peer, AdmissionMessage::LedgerRequest);
        }
    }

    /// Keeps a source that delivers chunks among the `ledger_sources`, while the search asks further peers.
    pub fn renew_ledger_source(&mut self, peer: PublicKey) {
        self.voter_search.ledger_sources.renew_peer(peer);
    }

    /// Says what a first voter can do that has only the genesis, although its run has begun.
    pub(super) fn describe_lost_ledger(&self) -> Option<String> {
        let search = &self.voter_search;
        let is_lost =
            self.get_ledger().index == 0 && search.round_time.is_some() && !search.fallback_contacts.is_empty();
        is_lost.then(|| {
            "this node has lost its ledger, and no known member has sent it; if they have all left the run, start the \
             node with a new invitation that names current voters"
                .to_owned()
        })
    }

    pub(super) fn advance_voter_search(&mut self, environment: &mut Environment) {
        let (search, context) = (&mut self.voter_search, &mut self.process.get_context(environment));
        let (ledger, now, margin) = (context.ledger, context.now, context.environment.timeout_margin);
        let is_halted = self.fork.is_some() || self.recovery.exceeds_accepted_loss();
        if now - self.contact_time < SEARCH_DELAY + 2 * margin || is_halted {
            search.follower_round_time = None;
            if search.round_time.take().is_some() {
                search.ledger_sources = RecentPeers::default();
                self.address_book.set_fallback_contacts(context, &[]);
            }
            return;
        }
        if search.round_time.is_some_and(|time| now - time < ROUND_INTERVAL + margin)
            || (self.group.get_relaying_lead(context).is_some()
                && now < *search.follower_round_time.get_or_insert_with(|| now + draw_fallback_delay(context)))
        {
            return;
        }
        search.follower_round_time = None;
        if search.round_time.is_none() {
            self.address_book.set_fallback_contacts(context, &search.fallback_contacts);
        }
        (search.round_time, search.round_count) = (Some(now), search.round_count + 1);
        let get_key = |member_id| ledger.members.get(&member_id).map(|member| member.public_key);
        let offset = context.member_id.0 as usize;
        let peers = [
            search.select_peer(ledger.get_voter_ids().filter_map(get_key), offset),
            search.select_peer(ledger.replicas[1..].iter().flatten().copied().filter_map(get_key), offset),
            search.select_peer(search.fallback_contacts.iter().map(|contact| contact.public_key), offset),
            search.select_peer(search.recent_peers.list_peers(), offset),
        ];
        let (records, own_key) = (self.address_book.list_records(context), context.environment.public_key);
        let is_removed = |peer| ledger.find_member_id(&peer).is_some_and(|id| ledger.admission.is_removed(id));
        for peer in peers.into_iter().flatten().filter(|peer| *peer != own_key && !is_removed(*peer)) {
            if !records.is_empty() {
                send_introduction(context, peer, records.clone());
            }
            context.environment.send_public_message(peer, AdmissionMessage::IntroductionRequest);
        }
    }

    /// Returns `message` unless it belongs to a search. The ledger need not name `peer`, which may have joined later.
    pub(super) fn handle_search_message(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        message: Message,
    ) -> Option<Message> {
        let (search, context) = (&mut self.voter_search, &mut self.process.get_context(environment));
        let ledger = context.ledger;
        if search.round_time.is_some() && peer != context.environment.public_key {
            search.recent_peers.record_peer(peer);
        }
        match message {
            Message::Admission(AdmissionMessage::IntroductionRequest) if ledger.find_member_id(&peer).is_some() => {
                let records = self.address_book.list_records(context);
                send_introduction(context, peer, records);
            }
            Message::Admission(AdmissionMessage::Introduction { voters, details, .. }) => {
                self.address_book.insert_records(context, details.address_records);
                // With the same voters at the same addresses, the feed brings the missing entries.
                let known_voters = ledger.get_voter_contacts();
                let has_newer_voters =
                    details.ledger_index > ledger.index && voters.iter().any(|voter| !known_voters.contains(voter));
                if has_newer_voters && search.round_time.is_some() {
                    self.request_ledger(environment, peer);
                }
            }
            Message::Admission(AdmissionMessage::Ledger(snapshot))
                if search.ledger_sources.list_peers().any(|source| source == peer) =>
            {
                self.install_snapshot(environment, peer, *snapshot)
            }
            message => return Some(message),
        }
        None
    }
}
