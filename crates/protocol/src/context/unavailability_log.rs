//! Bounds the absence that a coordinator believes from a lead's report.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ledger::{Ledger, MemberId};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the replicas and the active learners.
pub(crate) fn list_present_members(ledger: &Ledger) -> impl Iterator<Item = MemberId> {
    let learners = ledger.admission.records.list_present_ids().filter(|id| ledger.admission.is_active(*id));
    ledger.replicas.iter().flatten().copied().chain(learners.filter(|id| !ledger.is_replica(*id)))
}

/// Since when the ledger has listed each member as not live. Every member of stage 0 keeps this, for a later term.
#[derive(Default)]
pub(crate) struct UnavailabilityLog {
    sample_time: Option<Instant>,
    pub start_times: BTreeMap<MemberId, Instant>,
}

impl UnavailabilityLog {
    pub fn sample_ledger(&mut self, ledger: &Ledger, now: Instant) {
        if self.sample_time.is_none_or(|time| now - time >= SAMPLE_INTERVAL) {
            let member_ids = list_present_members(ledger).filter(|member_id| !ledger.is_live(*member_id));
            self.start_times = member_ids.map(|id| (id, self.start_times.get(&id).copied().unwrap_or(now))).collect();
            self.sample_time = Some(now);
        }
    }
}
