//! The replicas that a gateway's streams avoid because they were involved in invalid results.
//!
//! The likely cause of a non-finite result is the replica in which it arose, but a huge finite input from its
//! predecessor has the same effect, so both get a penalty. Routes prefer the lowest penalties.
//! A penalty never excludes a replica: a prompt that overflows on all of them does not block other requests.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ledger::MemberId;

/// Bounds the list in a chunk.
pub(super) const MAX_SUSPECT_COUNT: usize = 64;
/// After this long without a failure a replica is tried again, which costs one traversal if it is still faulty.
pub const SUSPICION_DURATION: Duration = Duration::from_secs(120);
/// The penalties of the likely cause of a failure and of the other suspect.
const PENALTIES: [u32; 2] = [16, 1];

#[derive(Default)]
pub(super) struct Suspects {
    /// Each replica's total penalty, and the time of its last failure.
    penalties: BTreeMap<MemberId, (u32, Instant)>,
}

impl Suspects {
    /// Records a failure whose likely cause is `suspects[0]`, and returns whether that is new for the replica.
    pub fn record_failure(&mut self, suspects: [MemberId; 2], now: Instant) -> bool {
        let is_new = self.penalties.get(&suspects[0]).is_none_or(|(total, _)| *total < PENALTIES[0]);
        for (member_id, penalty) in suspects.into_iter().zip(PENALTIES) {
            let (total, time) = self.penalties.entry(member_id).or_insert((0, now));
            (*total, *time) = (total.saturating_add(penalty), now);
        }
        is_new
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.penalties.retain(|_, (_, time)| now - *time < SUSPICION_DURATION);
    }

    /// Returns the highest penalties.
    pub fn list_penalties(&self) -> Vec<(MemberId, u32)> {
        let mut penalties: Vec<_> = self.penalties.iter().map(|(member_id, (total, _))| (*member_id, *total)).collect();
        penalties.sort_by_key(|(_, total)| Reverse(*total));
        penalties.truncate(MAX_SUSPECT_COUNT);
        penalties
    }
}
