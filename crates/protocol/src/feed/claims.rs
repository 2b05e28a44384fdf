//! Decides from which peers a lagging node requests the ledger.
//!
//! A peer's claim of a higher index is not authenticated. One request is normally outstanding, but a claim that stays
//! unfulfilled stops blocking the others, so false claims delay a node by at most `REQUEST_TIMEOUT`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::identity::PublicKey;
use crate::message::FeedMessage;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a validator that has a proposed entry waits for its own decision, once a peer claims that entry.
const DECISION_TIMEOUT: Duration = Duration::from_millis(200);

struct Claim {
    index: u64,
    start_time: Instant,
    request_time: Option<Instant>,
    /// The peer's entries could not be verified against this node's ledger.
    requires_snapshot: bool,
}

#[derive(Default)]
pub(super) struct IndexClaims {
    /// The first unfulfilled claim of each member.
    claims: BTreeMap<PublicKey, Claim>,
    /// When the first unfulfilled claim was deferred, and its index.
    deferral: Option<(Instant, u64)>,
}

impl IndexClaims {
    /// Forgets the claims that a ledger with `index` fulfills.
    pub fn remove_fulfilled(&mut self, index: u64) {
        self.claims.retain(|_, claim| claim.index > index);
        self.deferral.take_if(|(_, deferred_index)| *deferred_index <= index);
    }

    /// Returns whether a claim of `index`, which this node is about to decide, may still be ignored.
    pub fn defer_claim(&mut self, now: Instant, index: u64) -> bool {
        now - self.deferral.get_or_insert((now, index)).0 < DECISION_TIMEOUT
    }

    /// Records that `peer` claims `peer_index`, which exceeds `own_index`. Returns the request to send it, if one is
    /// due.
    pub fn record_claim(
        &mut self,
        now: Instant,
        peer: PublicKey,
        (own_index, peer_index): (u64, u64),
        requires_snapshot: bool,
    ) -> Option<FeedMessage> {
        let is_recent = |time: Instant| now - time <= REQUEST_TIMEOUT;
        let is_other_pending = self
            .claims
            .iter()
            .any(|(other, claim)| *other != peer && claim.request_time.is_some() && is_recent(claim.start_time));
        let new_claim = Claim { index: peer_index, start_time: now, request_time: None, requires_snapshot: false };
        let claim = self.claims.entry(peer).or_insert(new_claim);
        if requires_snapshot && !std::mem::replace(&mut claim.requires_snapshot, true) {
            claim.request_time = None;
        }
        if claim.request_time.is_some_and(is_recent) || (is_other_pending && is_recent(claim.start_time)) {
            return None;
        }
        claim.request_time = Some(now);
        Some(if claim.requires_snapshot {
            FeedMessage::SnapshotRequest
        } else {
            FeedMessage::Request { index: own_index }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_claims_delay_a_request_by_one_timeout_in_total() {
        let (start_time, honest_peer, mut claims) = (Instant::now(), PublicKey([0; 32]), IndexClaims::default());
        let request_index = (1..100).find(|&index| {
            let now = start_time + u32::from(index) * Duration::from_millis(100);
            claims.record_claim(now, PublicKey([index; 32]), (5, u64::MAX), false);
            claims.record_claim(now, honest_peer, (5, 6), false).is_some()
        });
        assert_eq!(request_index, Some(17));
    }
}
