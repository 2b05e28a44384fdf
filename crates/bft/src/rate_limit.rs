//! Bounds the share of this node's time that one peer can claim.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Message, NodeId};

/// A peer may claim this fraction of the time, 2%.
const TIME_SHARE_DIVISOR: u32 = 50;
/// A peer may use the share of this much time in advance.
const BURST_WINDOW: Duration = Duration::from_secs(10);
/// The verification of a certificate of the largest committee.
pub const INVALID_MESSAGE_COST: Duration = Duration::from_millis(20);

/// Returns the estimated time that a request takes, or `None` for a message that advances the chain. Those are limited
/// only after invalid ones, so no limit slows a correct committee.
pub fn estimate_request_cost(message: &Message) -> Option<Duration> {
    let microseconds = match message {
        // Evidence may consist of signatures, each of which takes 64 bytes and 16 microseconds.
        Message::Submission(submission) => 100 + submission.count_bytes() as u64 / 4,
        Message::HeightRequest { .. } => 20,
        Message::Inventory(_) | Message::RatificationRequest { .. } => 1000,
        _ => return None,
    };
    Some(Duration::from_micros(microseconds))
}

/// The generic cell rate algorithm: for each peer, the time at which its share has covered its costs.
#[derive(Default)]
pub struct RateLimiter(BTreeMap<NodeId, Duration>);

impl RateLimiter {
    pub fn is_limited(&self, peer: NodeId, now: Duration) -> bool {
        self.0.get(&peer).is_some_and(|time| *time > now + BURST_WINDOW)
    }

    pub fn add_cost(&mut self, peer: NodeId, cost: Duration, now: Duration) {
        let time = self.0.entry(peer).or_default();
        *time = now.max(*time) + cost * TIME_SHARE_DIVISOR;
    }

    pub fn remove_idle_peers(&mut self, now: Duration) {
        self.0.retain(|_, time| *time > now);
    }
}
