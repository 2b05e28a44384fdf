//! What a restarted member learns from the others before it votes or acknowledges entries.
//!
//! An old disk has forgotten votes and entries. Any quorum that counted them has other members, so reports from enough
//! voters bound what was forgotten: the member abstains up to the highest reported term, and votes only for logs that
//! are at least as new as the newest reported one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::PeerId;
use crate::config::WRITE_TIMEOUT_FACTOR;
use crate::durable_state::DurableState;
use crate::message::Report;
use crate::types::{LogId, RaftId, StoredMembership, Witnessed};

pub(crate) const ROUNDS_PER_REQUEST_TIMEOUT: u32 = 2;
/// A campaign that counted a forgotten vote has timed out by this round, so its result is visible in the reports.
const FIRST_CONCLUSIVE_ROUND_INDEX: u32 = ROUNDS_PER_REQUEST_TIMEOUT * WRITE_TIMEOUT_FACTOR;
const MAX_CONTACT_COUNT: usize = 256;

/// The oldest log that this member may help elect.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct VoteFloor {
    committed: Option<LogId>,
    witnessed: Witnessed,
    /// The newest reported entry and an expiry time. The entry may be uncommitted and its only holder may fail.
    tentative: Option<(LogId, Instant)>,
}

impl VoteFloor {
    pub fn permits_candidate(&self, last_log_id: Option<LogId>, witnessed: Witnessed) -> bool {
        let tentative = self.tentative.filter(|(_, expiry)| Instant::now() < *expiry).map(|(log_id, _)| log_id);
        last_log_id >= self.committed.max(tentative) && self.witnessed.merge_with(witnessed).is_covered_by(last_log_id)
    }

    pub fn get_witnessed_term(&self, witnessed: Witnessed) -> u64 {
        self.witnessed.merge_with(witnessed).term
    }
}

/// The reports that a restarted member has collected.
pub(crate) struct Verification {
    own_id: RaftId,
    own_membership: Option<StoredMembership>,
    /// The membership of the newest log.
    newest_membership: Option<StoredMembership>,
    newest_log_id: Option<LogId>,
    term: u64,
    floor: VoteFloor,
    /// Peers that sent Raft requests. They may be voters that an old disk does not know.
    contacts: BTreeSet<PeerId>,
    /// The highest round that each Raft ID answered.
    answered_rounds: BTreeMap<RaftId, u32>,
    majority_time: Option<Instant>,
}

impl Verification {
    pub fn new(own_id: RaftId, state: &DurableState) -> Self {
        Self {
            own_id,
            own_membership: state.get_membership(),
            newest_membership: state.get_membership(),
            newest_log_id: state.get_last_log_id(),
            term: state.get_term(),
            floor: VoteFloor::default(),
            contacts: BTreeSet::new(),
            answered_rounds: BTreeMap::new(),
            majority_time: None,
        }
    }

    /// Returns whether `peer` is a new contact.
    pub fn add_contact(&mut self, peer: PeerId) -> bool {
        self.contacts.len() < MAX_CONTACT_COUNT && self.contacts.insert(peer)
    }

    pub fn get_recipients(&self) -> BTreeSet<PeerId> {
        let voters = self.own_membership.iter().chain(&self.newest_membership).flat_map(StoredMembership::voter_ids);
        voters.map(|id| id.peer).chain(self.contacts.iter().copied()).filter(|peer| *peer != self.own_id.peer).collect()
    }

    /// Returns the newest membership's voters that have not answered under any Raft ID.
    pub fn get_awaited_peers(&self) -> BTreeSet<PeerId> {
        let voters = self.newest_membership.iter().flat_map(StoredMembership::voter_ids).map(|id| id.peer);
        voters
            .filter(|peer| *peer != self.own_id.peer && !self.answered_rounds.keys().any(|id| id.peer == *peer))
            .collect()
    }

    pub fn add_report(&mut self, sender: RaftId, report: Report) {
        self.answered_rounds.retain(|id, _| id.peer != sender.peer);
        self.answered_rounds.insert(sender, report.inquiry.round_index);
        self.term = self.term.max(report.term);
        self.floor.committed = self.floor.committed.max(report.committed);
        self.floor.witnessed = self.floor.witnessed.merge_with(report.witnessed);
        if report.last_log_id > self.newest_log_id {
            self.newest_log_id = report.last_log_id;
            self.newest_membership = report.membership.or_else(|| self.own_membership.clone());
        }
    }

    /// Returns whether the member may participate.
    pub fn check_completion(&mut self, witnessed: Witnessed, inquiry_timeout: Duration) -> bool {
        if self.get_awaited_peers().is_empty() || self.intersects_every_quorum() {
            return true;
        }
        // A bare majority cannot rule out an old disk, but must be enough to restart. Witnesses are the only check.
        if self.own_membership.iter().chain(&self.newest_membership).any(|membership| self.has_majority(membership)) {
            let has_timed_out = self.majority_time.get_or_insert_with(Instant::now).elapsed() >= inquiry_timeout;
            return has_timed_out && self.floor.witnessed.merge_with(witnessed).is_covered_by(self.newest_log_id);
        }
        false
    }

    /// Returns the highest reported term and the vote floor, whose tentative part lasts for `tentative_duration`.
    pub fn get_result(&self, tentative_duration: Duration) -> (u64, VoteFloor) {
        let tentative = self.newest_log_id.map(|log_id| (log_id, Instant::now() + tentative_duration));
        (self.term, VoteFloor { tentative, ..self.floor })
    }

    fn intersects_every_quorum(&self) -> bool {
        let has_answered = |id: &&RaftId| self.answered_rounds.get(id) >= Some(&FIRST_CONCLUSIVE_ROUND_INDEX);
        let mut voter_sets = self.newest_membership.iter().flat_map(StoredMembership::get_joint_config);
        voter_sets.all(|voters| voters.iter().filter(has_answered).count() * 2 >= voters.len())
    }

    fn has_majority(&self, membership: &StoredMembership) -> bool {
        let is_present = |id: &&RaftId| **id == self.own_id || self.answered_rounds.contains_key(id);
        membership.get_joint_config().iter().all(|voters| voters.iter().filter(is_present).count() * 2 > voters.len())
    }
}
