//! Delays the exclusion of a replica in proportion to the step's duration (`journal/quarantine.md`).
//!
//! An exclusion discards the replica's share of all steps in flight. With long steps, redoing that share costs far more
//! than waiting for a short outage to end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::failure_detector::MIN_TIMEOUT;
use crate::ledger::{Ledger, MemberId};

const STEP_FRACTION: f32 = 0.125;
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(60);

type Link = (MemberId, MemberId);

/// Returns the time that is added to a failure's timeout. It is zero for a `step_duration` up to 6.8 s.
pub(super) fn get_grace_period(ledger: &Ledger, step_duration: Duration) -> Duration {
    let period = step_duration.mul_f32(STEP_FRACTION).saturating_sub(MIN_TIMEOUT).min(MAX_GRACE_PERIOD);
    if ledger.is_training() { period } else { Duration::ZERO }
}

#[derive(Default)]
pub(super) struct GracePeriods {
    /// Since when each available replica has been silent or lagging.
    outage_start_times: BTreeMap<MemberId, Instant>,
    /// The sum of each replica's outages that have ended since `saved_step` was saved.
    past_outage_durations: BTreeMap<MemberId, Duration>,
    saved_step: u64,
    broken_link_times: BTreeMap<Link, Instant>,
}

impl GracePeriods {
    /// If `has_outage`, returns the duration of all outages of the member in the present step.
    pub fn measure_outages(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        member_id: MemberId,
        has_outage: bool,
    ) -> Option<Duration> {
        if std::mem::replace(&mut self.saved_step, ledger.get_saved_step()) != ledger.get_saved_step() {
            self.past_outage_durations.clear();
            self.outage_start_times.retain(|member_id, _| ledger.is_available(*member_id));
        }
        if has_outage {
            let past_duration = self.past_outage_durations.get(&member_id).copied().unwrap_or_default();
            return Some(past_duration + (now - *self.outage_start_times.entry(member_id).or_insert(now)));
        }
        let start_time = self.outage_start_times.remove(&member_id)?;
        *self.past_outage_durations.entry(member_id).or_default() += now - start_time;
        None
    }

    pub fn has_broken_links(&self) -> bool {
        !self.broken_link_times.is_empty()
    }

    /// Removes those `links` between available replicas that have been broken for less than `grace_period`.
    pub fn retain_expired_links(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        links: &mut Vec<Link>,
        grace_period: Duration,
    ) {
        let get_start_time = |link: &Link| (*link, self.broken_link_times.get(link).copied().unwrap_or(now));
        self.broken_link_times = links.iter().map(get_start_time).collect();
        links.retain(|link| {
            now - self.broken_link_times[link] >= grace_period
                || !ledger.is_available(link.0)
                || !ledger.is_available(link.1)
        });
    }
}
