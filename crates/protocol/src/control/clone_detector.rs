//! Notices that a newer process has taken over this identity.
//!
//! Peers send to the newest process only, so the older one may never receive the ledger entry that fences it. Safety
//! does not need it to exit, because its votes no longer count.

use std::time::{Duration, Instant};

use crate::context::Context;

/// One peer's report must not be enough to stop a node.
const MIN_WITNESS_COUNT: usize = 2;
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct CloneDetector {
    isolation_time: Option<Instant>,
}

impl CloneDetector {
    /// Returns true once this process has been cut off for a while by peers that prefer a newer one.
    pub fn check_supersession(&mut self, context: &Context, has_coordinator_contact: bool) -> bool {
        let links = context.environment.links.iter();
        let witnesses =
            links.filter(|(peer, link)| link.is_superseded && context.ledger.find_member_id(peer).is_some());
        // Only a process with this node's secret key can answer on the link to that key.
        let has_answered = context.get_link(context.member_id).is_some_and(|link| link.is_superseded);
        let is_isolated = !has_coordinator_contact && (has_answered || witnesses.count() >= MIN_WITNESS_COUNT);
        self.isolation_time = is_isolated.then(|| self.isolation_time.unwrap_or(context.now));
        self.isolation_time.is_some_and(|time| context.now - time >= ISOLATION_TIMEOUT)
    }
}
