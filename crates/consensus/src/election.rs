//! Decides when a voter campaigns.
//!
//! openraft draws timeouts uniformly, so among dozens of voters several campaign within one round trip and split the
//! vote. Here the voter of rank `r` waits an extra `log2(1 + r)` steps: the first ranks are a round trip apart, yet
//! the last rank is only a few steps late. The timer counts ticks instead of reading a clock, so a stall of this
//! process is not mistaken for a silent leader.
//!
//! While the leader's messages arrive steadily, the timeout shrinks to twice their largest recent gap.

use std::collections::BTreeSet;

use crate::types::RaftId;

/// Ticks per election timeout.
pub(crate) const TICKS_PER_TIMEOUT: u32 = 30;
/// Tolerates one lost heartbeat and its retransmission.
const MIN_TIMEOUT_TICKS: u32 = 14;
/// The lease ends this long before the timeout, because voters have their last contacts up to a heartbeat apart.
const LEASE_OFFSET_TICKS: u32 = 5;
/// The peak gap halves in eight election timeouts.
const PEAK_DECAY_PER_TICK: f64 = 0.997;
const TICKS_PER_STEP: f64 = 5.0;
const MAX_BACKOFF_FACTOR: u32 = 8;
/// The pre-vote and the vote.
const ROUND_TRIPS_PER_CAMPAIGN: u32 = 2;

fn compute_delay_ticks(rank: usize) -> u32 {
    (TICKS_PER_STEP * (1.0 + rank as f64).log2()).round() as u32
}

/// Counts down to this member's next campaign.
pub(crate) struct ElectionTimer {
    own_id: RaftId,
    voters: BTreeSet<RaftId>,
    remaining_ticks: u32,
    ticks_since_leader_contact: u32,
    leader: Option<RaftId>,
    /// The largest recent gap between two messages of one leader.
    peak_gap_ticks: f64,
    /// The countdown starts this many ticks after the last contact with a leader.
    pub margin_ticks: u32,
    term: u64,
    /// Grows with each term that has no leader, so that an election can finish on disks slower than the timeout.
    backoff_factor: u32,
    /// The round trip of the latest granted pre-vote since the last contact with a leader.
    round_trip_ticks: u32,
}

impl ElectionTimer {
    /// Creates a timer that waits `initial_ticks` and the delay of this member's rank.
    pub fn new(own_id: RaftId, voters: BTreeSet<RaftId>, term: u64, initial_ticks: u32) -> Self {
        let remaining_ticks = initial_ticks + compute_delay_ticks(voters.range(..own_id).count());
        Self {
            own_id,
            voters,
            remaining_ticks,
            ticks_since_leader_contact: u32::MAX,
            leader: None,
            peak_gap_ticks: f64::from(TICKS_PER_TIMEOUT / 2),
            margin_ticks: 0,
            term,
            backoff_factor: 1,
            round_trip_ticks: 0,
        }
    }

    pub fn set_voters(&mut self, voters: BTreeSet<RaftId>) {
        self.voters = voters;
    }

    pub fn set_term(&mut self, term: u64) {
        if term > self.term {
            self.term = term;
            self.postpone_campaign();
            self.backoff_factor = (self.backoff_factor * 2).min(MAX_BACKOFF_FACTOR);
        }
    }

    /// Restarts the timer. Rank 0 is the voter that follows `leader` in ID order.
    pub fn record_leader_contact(&mut self, leader: RaftId) {
        let cycle = self.voters.range(leader..).chain(self.voters.range(..leader));
        let rank = cycle.filter(|id| **id != leader).take_while(|id| **id != self.own_id).count();
        if self.leader.replace(leader) == Some(leader) {
            self.peak_gap_ticks =
                self.peak_gap_ticks.max(self.ticks_since_leader_contact.min(TICKS_PER_TIMEOUT).into());
        }
        self.remaining_ticks = self.get_timeout_ticks() + compute_delay_ticks(rank);
        self.ticks_since_leader_contact = 0;
        (self.backoff_factor, self.round_trip_ticks) = (1, 0);
    }

    /// Spaces later campaigns by the round trip of a granted pre-vote. A new campaign discards the previous one's answers.
    pub fn record_round_trip(&mut self, tick_count: u32) {
        self.round_trip_ticks = tick_count;
        self.remaining_ticks = self.remaining_ticks.max(ROUND_TRIPS_PER_CAMPAIGN * tick_count);
    }

    fn get_timeout_ticks(&self) -> u32 {
        ((2.0 * self.peak_gap_ticks) as u32).clamp(MIN_TIMEOUT_TICKS, TICKS_PER_TIMEOUT)
    }

    /// Returns whether the leader's last message is so recent that this member supports no other candidate.
    pub fn has_leader_lease(&self) -> bool {
        self.ticks_since_leader_contact.saturating_sub(self.margin_ticks)
            < self.get_timeout_ticks() - LEASE_OFFSET_TICKS
    }

    /// Gives a candidate that this member supports time to win.
    pub fn postpone_campaign(&mut self) {
        self.remaining_ticks = self.remaining_ticks.max(self.draw_retry_ticks());
    }

    pub fn has_leader_contact(&self) -> bool {
        self.ticks_since_leader_contact.saturating_sub(self.margin_ticks) <= TICKS_PER_TIMEOUT
    }

    /// Advances by one tick and returns whether a campaign is due.
    pub fn advance_tick(&mut self) -> bool {
        self.ticks_since_leader_contact = self.ticks_since_leader_contact.saturating_add(1);
        self.peak_gap_ticks *= PEAK_DECAY_PER_TICK;
        if self.ticks_since_leader_contact <= self.margin_ticks {
            return false;
        }
        self.remaining_ticks = self.remaining_ticks.saturating_sub(1);
        let is_due = self.remaining_ticks == 0;
        if is_due {
            self.remaining_ticks = self.draw_retry_ticks();
        }
        is_due
    }

    /// Uses a random rank, so that a voter that cannot win does not always go first.
    fn draw_retry_ticks(&self) -> u32 {
        let backoff_ticks = self.backoff_factor * TICKS_PER_TIMEOUT * 2 / 3;
        backoff_ticks.max(ROUND_TRIPS_PER_CAMPAIGN * self.round_trip_ticks)
            + compute_delay_ticks(rand::random_range(0..=self.voters.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_gaps_between_messages_of_the_leader() {
        let [leader, own_id] = [0, 1].map(|byte| RaftId { peer: [byte; 32], nonce: 0 });
        for (gap_ticks, expected_ticks) in [(5, MIN_TIMEOUT_TICKS), (9, 18), (18, TICKS_PER_TIMEOUT)] {
            let mut timer = ElectionTimer::new(own_id, [leader, own_id].into(), 1, TICKS_PER_TIMEOUT);
            for _ in 0..200 {
                assert!((0..gap_ticks).all(|_| !timer.advance_tick()));
                timer.record_leader_contact(leader);
            }
            assert_eq!((1..100).find(|_| timer.advance_tick()), Some(expected_ticks));
            assert!(!timer.has_leader_lease());
        }
    }
}
