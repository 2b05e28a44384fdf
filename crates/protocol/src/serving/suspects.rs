//! The replicas that a gateway's streams avoid because they were involved in invalid or missing results.
//!
//! The likely cause of a non-finite result is the replica in which it arose, but a huge finite input from its
//! predecessor has the same effect, so both get a penalty. Routes prefer the lowest penalties.
//! A replica that two other operators have contradicted gets a higher penalty, for longer.
//! A penalty never excludes a replica: a prompt that overflows on all of them does not block other requests.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::identity::PublicKey;
use crate::ledger::{Ledger, MemberId};

/// Bounds the list in a chunk.
pub(super) const MAX_SUSPECT_COUNT: usize = 64;
/// After this long without a failure a replica is tried again, which costs one traversal if it is still faulty.
pub const SUSPICION_DURATION: Duration = Duration::from_secs(120);
/// The penalties of the likely cause of a failure and of the other suspect.
const PENALTIES: [u32; 2] = [16, 1];
/// Exceeds the penalties that failures can add up to within `SUSPICION_DURATION`.
const WRONG_RESULT_PENALTY: u32 = 1 << 24;
/// After this long a wrong replica is tried again, which costs two traversals if it is still wrong.
const WRONG_RESULT_DURATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Suspects {
    /// Each replica's total penalty, and the time of its last failure.
    penalties: BTreeMap<MemberId, (u32, Instant)>,
    /// When each wrong replica was last contradicted.
    wrong_result_times: BTreeMap<MemberId, Instant>,
}

impl Suspects {
    /// Records a failure whose likely cause is `suspects[0]`, and returns whether that is new for the replica.
    pub fn record_failure(&mut self, suspects: [MemberId; 2], now: Instant) -> bool {
        let is_new = self.penalties.get(&suspects[0]).is_none_or(|(total, _)| *total < PENALTIES[0]);
        self.add_penalties(suspects, PENALTIES, now);
        is_new
    }

    /// Records that `replicas` did not verify each other, which does not show that either is faulty.
    pub fn record_unverified_result(&mut self, replicas: [MemberId; 2], now: Instant) {
        self.add_penalties(replicas, [PENALTIES[1]; 2], now);
    }

    /// Records that only the lane that ends in `member_id` returned nothing.
    pub fn record_missing_result(&mut self, member_id: MemberId, now: Instant) {
        self.add_penalties([member_id], [PENALTIES[1]], now);
    }

    fn add_penalties<const N: usize>(&mut self, suspects: [MemberId; N], penalties: [u32; N], now: Instant) {
        for (member_id, penalty) in suspects.into_iter().zip(penalties) {
            let (total, time) = self.penalties.entry(member_id).or_insert((0, now));
            (*total, *time) = (total.saturating_add(penalty), now);
        }
    }

    /// Records that two operators have contradicted `member_id`, and returns whether that is new.
    pub fn record_wrong_result(&mut self, member_id: MemberId, now: Instant) -> bool {
        self.wrong_result_times.insert(member_id, now).is_none()
    }

    pub fn list_wrong_replicas(&self, ledger: &Ledger) -> Vec<PublicKey> {
        self.wrong_result_times.keys().filter_map(|id| Some(ledger.members.get(id)?.public_key)).collect()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.wrong_result_times.retain(|_, time| now - *time < WRONG_RESULT_DURATION);
        self.penalties.retain(|_, (_, time)| now - *time < SUSPICION_DURATION);
    }

    /// Returns the highest penalties for a stream, which add the lowest one for each entry of its `blocked_replicas`.
    pub fn list_penalties(&self, blocked_replicas: &[MemberId]) -> Vec<(MemberId, u32)> {
        let totals = self.penalties.iter().map(|(member_id, (total, _))| (*member_id, *total));
        let wrong_replicas = self.wrong_result_times.keys().map(|member_id| (*member_id, WRONG_RESULT_PENALTY));
        let mut penalties = BTreeMap::from_iter(totals.chain(wrong_replicas));
        for member_id in blocked_replicas {
            let total = penalties.entry(*member_id).or_default();
            *total = total.saturating_add(PENALTIES[1]);
        }
        let mut penalties = Vec::from_iter(penalties);
        penalties.sort_by_key(|(_, total)| Reverse(*total));
        penalties.truncate(MAX_SUSPECT_COUNT);
        penalties
    }
}
