//! What the validator tells the coordinator and the feed about the speed of consensus.

use std::time::Duration;

use crate::size_limits::MAX_QUEUED_BYTES_PER_ENTRY;

/// The time in which a proposer should upload an entry to its relays. Relays take as long again.
const TARGET_UPLOAD_DURATION: Duration = Duration::from_millis(250);
/// Smaller entries would spend most of their time on votes, whatever the uplink.
const MIN_BYTE_BUDGET: usize = 8 << 10;

/// A message goes directly to all recipients if that takes at most this long, which is about one more hop.
const MAX_BROADCAST_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
pub(crate) struct CommitPace {
    /// What failed rounds have added to the validators' timeouts.
    pub timeout_extension: Duration,
    /// The recent peak of the time from a proposal to its commit.
    pub block_duration: Duration,
    /// The number of copies of a large entry that its proposer uploads.
    pub relay_count: usize,
    /// The index of the proposed entry that this validator expects to decide itself.
    pub proposed_index: Option<u64>,
    /// The height of the last block and the anchor of the proposers' order, while this validator votes.
    pub tip: Option<(u64, shapeshift_bft::NodeId)>,
    /// Whether the last coordinator has passed on its role by choice.
    pub is_role_transferred: bool,
}

impl CommitPace {
    /// Returns the largest sum of the copies of a message for which relays gain no time.
    pub fn compute_max_broadcast_byte_count(uplink_bytes_per_second: Option<u64>) -> usize {
        let count_bytes = |rate| (rate as f64 * MAX_BROADCAST_DURATION.as_secs_f64()) as usize;
        uplink_bytes_per_second.map_or(shapeshift_bft::Config::default().max_broadcast_byte_count, count_bytes)
    }

    /// Returns the longest time that an entry should take beyond a prompt one. It waits for the block in progress, for its
    /// own votes, and for the sync of the last one.
    pub fn get_commit_delay(&self) -> Duration {
        3 * self.timeout_extension.max(self.block_duration.saturating_sub(2 * TARGET_UPLOAD_DURATION))
    }

    /// Returns how many bytes of commands and evidence an entry should have. Failed rounds lower it, because the
    /// uplink may be unknown, or faster than those of the relays.
    pub fn get_byte_budget(&self, uplink_bytes_per_second: Option<u64>) -> usize {
        let rate = uplink_bytes_per_second.map_or(f64::INFINITY, |rate| rate as f64 / self.relay_count.max(1) as f64);
        let byte_count = (rate * TARGET_UPLOAD_DURATION.as_secs_f64()).min(MAX_QUEUED_BYTES_PER_ENTRY as f64);
        ((byte_count / (1.0 + 2.0 * self.timeout_extension.as_secs_f64())) as usize).max(MIN_BYTE_BUDGET)
    }
}
