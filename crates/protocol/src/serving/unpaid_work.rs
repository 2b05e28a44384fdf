//! A gateway's part in the ledger's record of unpaid work: it reports its own, and measures the time that drains it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::lease::{MAX_UPDATE_REQUEST_COUNT, RENEWAL_INTERVAL};
use crate::context::Context;
use crate::ledger::serving::{DRAINED_TOKENS_PER_SECOND, UnpaidWorkReport};

/// The most time that a report is assumed to have taken until its commit. A larger lead over the ledger means that the
/// reporter had a later start, and would drain the tokens that it has just added.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct UnpaidWorkReporter {
    /// The tokens that the ledger lacks, by account ID.
    unreported_counts: BTreeMap<String, u64>,
    observation: Option<Observation>,
}

/// The ledger's last report, when this process first saw it, and its estimate of `drained_count` at that time.
#[derive(Clone, Copy)]
struct Observation {
    report_count: u64,
    time: Instant,
    drained_count: f64,
}

fn count_drained_tokens(duration: Duration) -> f64 {
    duration.as_secs_f64() * f64::from(DRAINED_TOKENS_PER_SECOND)
}

impl UnpaidWorkReporter {
    pub fn record_tokens(&mut self, member: &str, token_count: u64) {
        if token_count > 0 {
            *self.unreported_counts.entry(member.to_owned()).or_default() += token_count;
        }
    }

    fn estimate_drained_count(&self, now: Instant) -> f64 {
        self.observation.map_or(0.0, |it| it.drained_count + count_drained_tokens(now - it.time))
    }

    /// Returns the tokens that each bucket of the ledger has lost since its last report.
    fn count_unreported_drain(&self, context: &Context) -> u64 {
        (self.estimate_drained_count(context.now) as u64)
            .saturating_sub(context.ledger.serving.unpaid_work.drained_count)
    }

    pub fn follow_ledger(&mut self, context: &Context) {
        let (recorded, time) = (&context.ledger.serving.unpaid_work, context.now);
        if self.observation.is_none_or(|it| it.report_count != recorded.report_count) {
            let min_count = recorded.drained_count as f64;
            let drained_count =
                self.estimate_drained_count(time).clamp(min_count, min_count + count_drained_tokens(MAX_REPORT_DELAY));
            self.observation = Some(Observation { report_count: recorded.report_count, time, drained_count });
        }
    }

    /// Returns how long the bucket of the account `member` stays above its limit, if it is.
    pub fn find_delay(&self, context: &Context, member: &str) -> Option<Duration> {
        let ledger = context.ledger;
        let [recorded_count, unreported_count] = [&ledger.serving.unpaid_work.token_counts, &self.unreported_counts]
            .map(|counts| counts.get(member).copied().unwrap_or(0));
        let token_count =
            recorded_count.saturating_sub(self.count_unreported_drain(context)).saturating_add(unreported_count);
        let excess_count = token_count.checked_sub(ledger.metering.find_unpaid_limit(ledger.get_config(), member)?)?;
        Some(Duration::from_secs(excess_count) / DRAINED_TOKENS_PER_SECOND)
    }

    /// Returns a report if there is new work, or if a restarted gateway would find the ledger's buckets outdated.
    pub fn create_report(&self, context: &Context) -> Option<UnpaidWorkReport> {
        let serving = &context.ledger.serving;
        let is_outdated = !serving.unpaid_work.token_counts.is_empty()
            && serving.leases.contains_key(&context.member_id)
            && self.count_unreported_drain(context) as f64 >= count_drained_tokens(RENEWAL_INTERVAL);
        let token_counts = self.unreported_counts.iter().take(MAX_UPDATE_REQUEST_COUNT);
        (is_outdated || !self.unreported_counts.is_empty()).then(|| UnpaidWorkReport {
            drained_count: self.estimate_drained_count(context.now) as u64,
            token_counts: token_counts.map(|(member, count)| (member.clone(), *count)).collect(),
        })
    }

    pub fn record_commit(&mut self, report: &UnpaidWorkReport) {
        self.unreported_counts.retain(|member, count| {
            *count = count.saturating_sub(report.token_counts.get(member).copied().unwrap_or(0));
            *count > 0
        });
    }
}
