//! Bounds the tokens that a gateway computes for an account without charging them.
//!
//! Only written tokens are charged, and a retry pays only once. Cancellations and recomputed retries would therefore
//! let an account occupy the cluster for free. They fill a leaky bucket, above whose limit the account is refused.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The limit for an account that has never paid, or two contexts if that is more. Each charged token raises it by one.
const MIN_LIMIT_TOKEN_COUNT: u64 = 8192;
/// The rate at which a bucket drains.
const TOKENS_PER_SECOND: u32 = 64;

#[derive(Default)]
pub(super) struct UnpaidWork {
    /// When each bucket will be empty, by client.
    empty_times: BTreeMap<u64, Instant>,
}

fn compute_drain_duration(token_count: u64) -> Duration {
    Duration::from_secs(token_count) / TOKENS_PER_SECOND
}

impl UnpaidWork {
    pub fn record_tokens(&mut self, client_id: u64, token_count: u64, now: Instant) {
        let empty_time = self.empty_times.entry(client_id).or_insert(now);
        *empty_time = now.max(*empty_time) + compute_drain_duration(token_count);
    }

    /// Returns how long the client's bucket stays above its limit, if it is.
    pub fn find_delay(
        &self,
        client_id: u64,
        charged_tokens: u64,
        context_length: u64,
        now: Instant,
    ) -> Option<Duration> {
        let limit = MIN_LIMIT_TOKEN_COUNT.max(2 * context_length).saturating_add(charged_tokens);
        self.empty_times.get(&client_id)?.saturating_duration_since(now).checked_sub(compute_drain_duration(limit))
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.empty_times.retain(|_, time| *time > now);
    }
}
