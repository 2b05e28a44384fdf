//! For how long the ledger has quarantined each member for withholding. Every member of stage 0 keeps this, so that a change
//! of the coordinator neither ends a probation nor shortens the next quarantine.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ledger::{Ledger, MemberId, QuarantineCause};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A member's quarantines are forgotten this long after the last one.
pub(crate) const WITHHOLDING_RETENTION: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub(crate) struct WithholdingLog {
    sample_time: Option<Instant>,
    /// The total duration of each member's quarantines, and when it was last seen in one.
    members: BTreeMap<MemberId, (Duration, Instant)>,
}

impl WithholdingLog {
    pub fn sample_ledger(&mut self, ledger: &Ledger, now: Instant) {
        if self.sample_time.is_some_and(|time| now - time < SAMPLE_INTERVAL) {
            return;
        }
        self.sample_time = Some(now);
        self.members.retain(|_, (_, time)| now - *time < WITHHOLDING_RETENTION);
        let is_quarantined = |id: &&MemberId| ledger.get_quarantine_cause(**id) == Some(QuarantineCause::Withholding);
        for member_id in ledger.replicas.iter().flatten().filter(is_quarantined) {
            self.members.insert(*member_id, (self.get_total_duration(*member_id) + SAMPLE_INTERVAL, now));
        }
    }

    pub fn get_total_duration(&self, member_id: MemberId) -> Duration {
        self.members.get(&member_id).map_or(Duration::ZERO, |(duration, _)| *duration)
    }

    /// A member is on probation after a quarantine for as long as all its quarantines have lasted.
    pub fn list_probationers(&self, now: Instant) -> impl Iterator<Item = MemberId> + '_ {
        self.members.iter().filter(move |(_, (duration, time))| now - *time < *duration).map(|(id, _)| *id)
    }
}
