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
    /// When each witness last received a vote of the validators that are not live.
    witnessed_votes: BTreeMap<MemberId, BTreeMap<MemberId, Instant>>,
    /// When this node last sent its own notices.
    pub notice_time: Option<Instant>,
    /// When this node last checked whether it is a witness.
    pub witness_time: Option<Instant>,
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

    /// Returns the contents of `ControlMessage::VoteWitness`.
    pub fn list_vote_ages(&self, ledger: &Ledger, now: Instant) -> Vec<(MemberId, u32)> {
        let member_ids =
            ledger.list_validators().filter(|id| !ledger.is_live(*id) && self.protects_member(ledger, *id, now));
        member_ids.map(|id| (id, (now - self.vote_times[&ledger.members[&id].public_key]).as_millis() as u32)).collect()
    }

    pub fn record_witness(
        &mut self,
        ledger: &Ledger,
        witness_id: MemberId,
        vote_ages: Vec<(MemberId, u32)>,
        now: Instant,
    ) {
        if ledger.is_validator(witness_id) {
            let ages = vote_ages.into_iter().filter(|(member_id, _)| ledger.is_validator(*member_id));
            let times = ages.filter_map(|(id, age)| Some((id, now.checked_sub(Duration::from_millis(age.into()))?)));
            self.witnessed_votes.insert(witness_id, times.collect());
        }
    }

    /// Whether the witnesses' objections would defeat an entry of the coordinator `own_id` that evicts `member_id`. Those
    /// of all members count, because one entry may evict several.
    pub fn predicts_refused_eviction(
        &self,
        ledger: &Ledger,
        own_id: MemberId,
        member_id: MemberId,
        now: Instant,
    ) -> bool {
        let is_recent = |time: &Instant| now - *time < get_protection_duration(ledger);
        let would_approve = |id: &MemberId| {
            *id == own_id
                || (self.vote_times.get(&ledger.members[id].public_key).is_some_and(is_recent)
                    && !self.witnessed_votes.get(id).is_some_and(|times| times.values().any(is_recent)))
        };
        self.witnessed_votes.values().any(|times| times.get(&member_id).is_some_and(is_recent))
            && !self.consent_times.contains_key(&ledger.members[&member_id].public_key)
            && ledger.list_validators().filter(would_approve).count() < ledger.get_committee().get_quorum()
    }

    /// Whether a majority of stage 0 does not reach the coordinator of `term`.
    pub fn has_majority_complaint(&self, ledger: &Ledger, term: u64) -> bool {
        let has_complained =
            |id: &MemberId| self.complaints.get(&ledger.members[id].public_key).is_some_and(|it| it.0 == term);
        ledger.get_voter_ids().filter(has_complained).count() >= ledger.get_quorum_size(0)
    }

    pub fn remove_expired_peers(&mut self, now: Instant) {
        self.vote_times.retain(|_, time| now - *time < MAX_PROTECTION_DURATION);
        self.witnessed_votes.retain(|_, times| times.values().any(|time| now - *time < MAX_PROTECTION_DURATION));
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
