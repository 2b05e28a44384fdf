//! Finds peers that the ledger calls live but this node cannot reach.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::{Ledger, MemberId};

/// Longer than it takes to notice a crash, so that a crash is not mistaken for a broken link.
const BROKEN_LINK_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REPORTED_LINK_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct BrokenLinks {
    /// Since when each process, by member and incarnation, has been both live and unreachable.
    start_times: BTreeMap<(MemberId, u64), Instant>,
    probe_time: Option<Instant>,
    /// Those of `start_times` that have been unreachable for `BROKEN_LINK_TIMEOUT`.
    unreachable_members: BTreeSet<MemberId>,
}

impl BrokenLinks {
    pub fn find_unreachable_members(&mut self, context: &mut Context, has_coordinator_contact: bool) -> Vec<MemberId> {
        // A node that is cut off as a whole has an outdated ledger, and its links need time to recover afterwards.
        if !has_coordinator_contact {
            self.start_times.clear();
            self.unreachable_members.clear();
            return Vec::new();
        }
        let Context { ledger, now, .. } = *context;
        let links = context.environment.links.iter().filter(|(_, link)| !link.unreachable_duration.is_zero());
        let members = links.filter_map(|(peer, _)| ledger.find_member_id(peer)).filter(|id| ledger.is_live(*id));
        let processes = members.map(|member_id| (member_id, ledger.members[&member_id].incarnation));
        self.start_times = processes.map(|key| (key, self.start_times.get(&key).copied().unwrap_or(now))).collect();
        // The transport redials only while messages wait, so an idle link would stay unreachable after its repair.
        if !self.start_times.is_empty() && self.probe_time.is_none_or(|time| now - time >= PROBE_INTERVAL) {
            self.probe_time = Some(now);
            let peers = self.start_times.keys().map(|(member_id, _)| ledger.members[member_id].public_key);
            context.environment.outbox.connect_peers(peers);
        }
        let timeout = BROKEN_LINK_TIMEOUT + 2 * context.environment.timeout_margin;
        let broken = self.start_times.iter().filter(|(_, start_time)| now - **start_time > timeout);
        self.unreachable_members = broken.map(|((member_id, _), _)| *member_id).collect();
        self.unreachable_members.iter().copied().take(MAX_REPORTED_LINK_COUNT).collect()
    }

    /// Returns a stage with which a gateway exchanges every request, if its unreachable replicas prevent all answers.
    /// Both results of a verified answer come directly from the last stage.
    pub fn find_unreachable_stage(&self, ledger: &Ledger) -> Option<usize> {
        let last_index = ledger.get_stage_count() - 1;
        [1, last_index].into_iter().find(|stage_index| {
            let replicas = ledger.replicas.get(*stage_index).into_iter().flatten();
            let (unreachable_replicas, reachable_replicas): (Vec<MemberId>, Vec<_>) =
                replicas.filter(|id| ledger.is_live(**id)).partition(|id| self.unreachable_members.contains(id));
            let operators = BTreeSet::from_iter(reachable_replicas.into_iter().map(|id| ledger.get_operator(id)));
            let needs_second_operator = *stage_index == last_index && ledger.get_config().serving.verify_answers;
            !unreachable_replicas.is_empty() && operators.len() <= usize::from(needs_second_operator)
        })
    }
}
