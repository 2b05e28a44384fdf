//! The coordinator's record of the members that their leads report as slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::responsiveness::CONFIRMATION_DURATION;
use crate::ledger::MemberId;

/// How long after its last slow report a member gets no work. Each recurrence doubles it.
const MIN_QUARANTINE_DURATION: Duration = Duration::from_secs(5);
const MAX_QUARANTINE_DURATION: Duration = Duration::from_secs(160);
/// A later quarantine does not count as a recurrence.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(300);

struct Quarantine {
    duration: Duration,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct SlowMembers {
    /// Since when each member has been reported without interruption.
    report_start_times: BTreeMap<MemberId, Instant>,
    quarantines: BTreeMap<MemberId, Quarantine>,
}

impl SlowMembers {
    /// Records the members that are reported now, and returns those whose quarantine begins.
    pub fn record_reports(&mut self, now: Instant, reported: BTreeSet<MemberId>) -> Vec<MemberId> {
        self.report_start_times.retain(|member_id, _| reported.contains(member_id));
        self.quarantines.retain(|_, quarantine| now < quarantine.deadline + RECURRENCE_WINDOW);
        let mut quarantined = Vec::new();
        for member_id in reported {
            let is_confirmed = now - *self.report_start_times.entry(member_id).or_insert(now) >= CONFIRMATION_DURATION;
            let duration = match self.quarantines.get(&member_id) {
                Some(current) if now < current.deadline => current.duration,
                previous if is_confirmed => {
                    quarantined.push(member_id);
                    previous.map_or(MIN_QUARANTINE_DURATION, |it| MAX_QUARANTINE_DURATION.min(2 * it.duration))
                }
                _ => continue,
            };
            self.quarantines.insert(member_id, Quarantine { duration, deadline: now + duration });
        }
        quarantined
    }

    pub fn is_quarantined(&self, member_id: MemberId, now: Instant) -> bool {
        self.quarantines.get(&member_id).is_some_and(|quarantine| now < quarantine.deadline)
    }

    /// Whether the member must not be given work or a role that it does not have yet.
    pub fn is_suspected(&self, member_id: MemberId, now: Instant) -> bool {
        self.report_start_times.contains_key(&member_id) || self.is_quarantined(member_id, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_readmitting_a_member_that_is_slow_every_20_seconds() {
        let (mut members, start_time) = (SlowMembers::default(), Instant::now());
        let start_seconds = (0..600).filter(|second| {
            let reported = (second % 20 < 3).then_some(MemberId(0)).into_iter().collect();
            !members.record_reports(start_time + Duration::from_secs(*second), reported).is_empty()
        });
        assert_eq!(start_seconds.collect::<Vec<_>>(), [1, 21, 41]);
    }
}
