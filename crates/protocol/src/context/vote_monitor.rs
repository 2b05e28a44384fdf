//! Which validators this node has recently received votes from, and what they have told it besides.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::identity::PublicKey;
use crate::ledger::{Ledger, MemberId};

/// A validator repeats its consent to an eviction, or its complaint about the coordinator, at this interval.
pub(crate) const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROTECTION_DURATION: Duration = Duration::from_secs(10);

/// Returns for how long a vote protects its sender from an eviction.
pub(crate) fn get_protection_duration(ledger: &Ledger) -> Duration {
    MAX_PROTECTION_DURATION.min(ledger.get_config().membership.eviction_timeout / 4 * 3)
}

#[derive(Default)]
pub(crate) struct VoteMonitor {
    vote_times: BTreeMap<PublicKey, Instant>,
    consent_times: BTreeMap<PublicKey, Instant>,
    /// The term of the coordinator that each voter does not reach, and when it said so.
    complaints: BTreeMap<PublicKey, (u64, Instant)>,
    /// When this node last sent its own notices.
    pub notice_time: Option<Instant>,
}

impl VoteMonitor {
    pub fn record_vote(&mut self, peer: PublicKey, now: Instant) {
        self.vote_times.insert(peer, now);
    }

    /// `peer` has asked for its own eviction.
    pub fn record_consent(&mut self, peer: PublicKey, now: Instant) {
        self.consent_times.insert(peer, now);
    }

    pub fn record_complaint(&mut self, peer: PublicKey, term: u64, now: Instant) {
        self.complaints.insert(peer, (term, now));
    }

    /// Whether a majority of stage 0 does not reach the coordinator of `term`.
    pub fn has_majority_complaint(&self, ledger: &Ledger, term: u64) -> bool {
        let has_complained =
            |id: &MemberId| self.complaints.get(&ledger.members[id].public_key).is_some_and(|it| it.0 == term);
        ledger.get_voter_ids().filter(has_complained).count() >= ledger.get_quorum_size(0)
    }

    pub fn remove_expired_peers(&mut self, now: Instant) {
        self.vote_times.retain(|_, time| now - *time < MAX_PROTECTION_DURATION);
        self.complaints.retain(|_, (_, time)| now - *time < 3 * NOTICE_INTERVAL);
        self.consent_times.retain(|_, time| now - *time < MAX_PROTECTION_DURATION);
    }

    pub fn has_voted_since(&self, peer: &PublicKey, start_time: Instant) -> bool {
        self.vote_times.get(peer).is_some_and(|time| *time > start_time)
    }

    /// Whether `member_id` is a validator that votes, and has not asked for its eviction.
    pub fn protects_member(&self, ledger: &Ledger, member_id: MemberId, now: Instant) -> bool {
        let duration = get_protection_duration(ledger);
        ledger.members.get(&member_id).is_some_and(|member| {
            self.vote_times.get(&member.public_key).is_some_and(|time| now - *time < duration)
                && !self.consent_times.contains_key(&member.public_key)
                && ledger.is_validator(member_id)
        })
    }
}
