//! Locates the hop at which a lane has stalled, so that the next attempt avoids it.
//!
//! A replica can acknowledge a chunk and then drop it. Once a result is late, a request therefore follows the lane, and
//! each replica that has the chunk tells the gateway its next hop. Whatever one replica lies about, it is one of the
//! two between whose reports the most time passes (`journal/bugs/replica-makes-requests-fail.md`).

use std::collections::BTreeMap;
use std::time::Instant;

use crate::ledger::MemberId;

/// The reports of one lane.
#[derive(Clone)]
pub(super) struct Trace {
    /// By the stage of the hop's recipient: the time of the report, its sender unless that is the gateway, and the recipient.
    hops: BTreeMap<usize, (Instant, [Option<MemberId>; 2])>,
}

impl Trace {
    /// `first_replica` computes stage 0, unless the gateway itself does.
    pub fn new(first_replica: Option<MemberId>, now: Instant) -> Self {
        Self { hops: [(0, (now, [None, first_replica]))].into() }
    }

    /// Records that `replica` of `stage_index` has the late chunk.
    pub fn record_report(
        &mut self,
        stage_index: usize,
        replica: MemberId,
        next_replica: Option<MemberId>,
        now: Instant,
    ) {
        self.hops.entry(stage_index + 1).or_insert((now, [Some(replica), next_replica]));
    }

    /// Returns the ends of the hop that has taken longest. The last one has not ended by `now`.
    pub fn list_suspects(&self, now: Instant) -> impl Iterator<Item = MemberId> + use<> {
        let end_times = self.hops.values().skip(1).map(|(time, _)| *time).chain([now]);
        let hops = self.hops.values().zip(end_times);
        let slowest = hops.max_by_key(|((time, _), end_time)| end_time.saturating_duration_since(*time));
        slowest.map(|((_, replicas), _)| *replicas).into_iter().flatten().flatten()
    }
}
