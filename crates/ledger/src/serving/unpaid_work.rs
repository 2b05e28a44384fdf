//! Bounds the tokens that the gateways compute for an account without charging them.
//!
//! Only written tokens are charged, and a retry pays only once. Cancellations and recomputed retries would therefore
//! let an account occupy the cluster for free. They fill a leaky bucket, above whose limit the account is refused. The
//! ledger has no clock, so the gateways report how far the buckets have drained (`journal/bugs/unbounded-unpaid-work.md`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::RunConfig;
use crate::metering::Metering;

/// The rate at which a bucket drains.
pub const DRAINED_TOKENS_PER_SECOND: u32 = 64;
/// The limit for an account that has never paid, or two contexts if that is more. Each charged token raises it by one.
const MIN_LIMIT_TOKEN_COUNT: u64 = 8192;
/// A false report blocks an account for at most a day.
const MAX_EXCESS_TOKEN_COUNT: u64 = 24 * 3600 * DRAINED_TOKENS_PER_SECOND as u64;
/// Keeps false reports from saturating `UnpaidWork::drained_count`.
const MAX_REPORTED_DRAIN_COUNT: u64 = 1 << 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnpaidWork {
    pub report_count: u64,
    /// The tokens that a bucket which was never empty would have lost so far. It serves as a clock.
    pub drained_count: u64,
    /// The buckets that are not empty at `drained_count`, by account ID.
    pub token_counts: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnpaidWorkReport {
    /// The gateway's estimate of `UnpaidWork::drained_count`. Concurrent reports therefore drain only once.
    pub drained_count: u64,
    /// The unpaid tokens since the gateway's previous report, by account ID.
    pub token_counts: BTreeMap<String, u64>,
}

impl Metering {
    /// Returns the bucket size above which the account `member` is refused, or `None` if it does not exist.
    pub fn find_unpaid_limit(&self, config: &RunConfig, member: &str) -> Option<u64> {
        let charged_tokens = self.find_account_by_id(member)?.usage.get_total();
        Some(MIN_LIMIT_TOKEN_COUNT.max(2 * config.model.sequence_length as u64).saturating_add(charged_tokens))
    }
}

impl UnpaidWork {
    pub(super) fn apply_report(&mut self, config: &RunConfig, metering: &Metering, report: &UnpaidWorkReport) {
        let drained_count = report.drained_count.saturating_sub(self.drained_count).min(MAX_REPORTED_DRAIN_COUNT);
        self.report_count += 1;
        self.drained_count = self.drained_count.saturating_add(drained_count);
        self.token_counts.values_mut().for_each(|count| *count = count.saturating_sub(drained_count));
        for (member, added_count) in &report.token_counts {
            if let Some(limit) = metering.find_unpaid_limit(config, member) {
                let count = self.token_counts.entry(member.clone()).or_default();
                *count = count.saturating_add(*added_count).min(limit.saturating_add(MAX_EXCESS_TOKEN_COUNT));
            }
        }
        self.token_counts.retain(|_, count| *count > 0);
    }
}
