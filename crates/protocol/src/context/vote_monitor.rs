//! Which validators this node has recently received votes from. It neither proposes nor accepts their eviction.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::identity::PublicKey;
use crate::ledger::{Ledger, MemberId};

/// A validator that is leaving, or whose disk has failed, repeats its consent at this interval.
pub(crate) const CONSENT_INTERVAL: Duration = Duration::from_secs(1);
/// A vote protects its sender for this long, or for three quarters of a shorter eviction timeout.
const PROTECTION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct VoteMonitor {
    vote_times: BTreeMap<PublicKey, Instant>,
    consent_times: BTreeMap<PublicKey, Instant>,
    /// When this node last sent its own consent.
    pub own_consent_time: Option<Instant>,
}

impl VoteMonitor {
    pub fn record_vote(&mut self, peer: PublicKey, now: Instant) {
        self.vote_times.insert(peer, now);
    }

    /// `peer` has asked for its own eviction.
    pub fn record_consent(&mut self, peer: PublicKey, now: Instant) {
        self.consent_times.insert(peer, now);
    }

    pub fn remove_expired_peers(&mut self, now: Instant) {
        self.vote_times.retain(|_, time| now - *time < PROTECTION_DURATION);
        self.consent_times.retain(|_, time| now - *time < PROTECTION_DURATION);
    }

    pub fn has_voted_since(&self, peer: &PublicKey, start_time: Instant) -> bool {
        self.vote_times.get(peer).is_some_and(|time| *time > start_time)
    }

    /// Whether `member_id` is a validator that votes, and has not asked for its eviction.
    pub fn protects_member(&self, ledger: &Ledger, member_id: MemberId, now: Instant) -> bool {
        let duration = PROTECTION_DURATION.min(ledger.get_config().membership.eviction_timeout / 4 * 3);
        ledger.members.get(&member_id).is_some_and(|member| {
            self.vote_times.get(&member.public_key).is_some_and(|time| now - *time < duration)
                && !self.consent_times.contains_key(&member.public_key)
                && ledger.is_validator(member_id)
        })
    }
}
