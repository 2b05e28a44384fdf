//! What this validator knows about the members whose eviction the ledger announces.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::identity::Signature;
use crate::ledger::{Ledger, MemberId};

/// A stage drops an absent majority after this part of the eviction timeout, because the whole run waits for it.
const SHRINK_TIMEOUT_DIVISOR: u32 = 4;
/// Outlasts the restart of a process, and the change of a lead.
pub(crate) const MIN_SHRINK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REFUTATION_PERIOD: Duration = Duration::from_secs(5);

/// Returns the shortest absence after which a replica is evicted, without the timeout margin.
pub(crate) fn get_shrink_timeout(ledger: &Ledger) -> Duration {
    let eviction_timeout = ledger.get_config().membership.eviction_timeout;
    (eviction_timeout / SHRINK_TIMEOUT_DIVISOR).max(MIN_SHRINK_TIMEOUT).min(eviction_timeout)
}

/// Returns for how long after its announcement a validator objects to an eviction.
pub(crate) fn get_refutation_period(ledger: &Ledger) -> Duration {
    MAX_REFUTATION_PERIOD.min(get_shrink_timeout(ledger) / 4)
}

pub(crate) struct AnnouncedEviction {
    pub nonce: u64,
    /// When this validator first saw the announcement.
    pub start_time: Instant,
    pub probe_deadline: Instant,
    /// The member's signature of `nonce`.
    pub refutation: Option<Signature>,
    /// The member itself has sent the refutation. Another sender may have withheld it from most validators.
    pub has_direct_answer: bool,
    /// This validator has not passed that answer on yet.
    pub is_broadcast_due: bool,
}

#[derive(Default)]
pub(crate) struct AnnouncedEvictions {
    pub members: BTreeMap<MemberId, AnnouncedEviction>,
    /// When this validator last sent the refutations to the coordinator.
    pub report_time: Option<Instant>,
    /// The nonce of each peer's probe that this node has yet to answer.
    pub received_probes: BTreeMap<MemberId, u64>,
    /// When this node last sent its answers to stage 0.
    pub answer_time: Option<Instant>,
    /// When this node last requested its own eviction.
    pub request_time: Option<Instant>,
    ledger_index: u64,
}

impl AnnouncedEvictions {
    pub fn follow_ledger(&mut self, ledger: &Ledger, now: Instant) {
        if std::mem::replace(&mut self.ledger_index, ledger.index) == ledger.index {
            return;
        }
        let mut previous = std::mem::take(&mut self.members);
        for (member_id, nonce) in ledger.list_announced_evictions() {
            let new = AnnouncedEviction {
                nonce,
                start_time: now,
                probe_deadline: now,
                refutation: None,
                has_direct_answer: false,
                is_broadcast_due: false,
            };
            self.members.insert(member_id, previous.remove(&member_id).filter(|it| it.nonce == nonce).unwrap_or(new));
        }
    }

    /// Whether the eviction of `member_id` has been announced for `duration`, and is not refuted.
    pub fn is_uncontested(&self, member_id: MemberId, now: Instant, duration: Duration) -> bool {
        self.members.get(&member_id).is_some_and(|it| it.refutation.is_none() && now - it.start_time >= duration)
    }

    pub fn list_refuted_members(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.members.iter().filter(|(_, it)| it.refutation.is_some()).map(|(member_id, _)| *member_id)
    }
}
