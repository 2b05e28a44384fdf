//! Finds replicas that keep their work but send no results, or no proofs of them (`journal/withheld-work.md`).
//!
//! Nobody can prove that a message was not sent, so an incident counts as a broken link between the reporter and the
//! sender: the end with more of them loses its work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::is_link_planned;
use super::links::Link;
use crate::ledger::{Ledger, MemberId};
use crate::message::MemberSummary;

/// A first incident keeps a link broken for this long, and each further one of the sender four times as long.
pub(super) const MIN_INCIDENT_DURATION: Duration = Duration::from_secs(120);
/// Incidents are forgotten this long after their end, and last at most this long.
const RETENTION_DURATION: Duration = Duration::from_secs(86_400);

/// Returns the links on which the oldest unsaved step is blocked: those of the earliest result that a replica awaits.
/// If half of a stage would be blamed, the cause is common to it, such as a missing seed, and there are none.
pub(in crate::control) fn find_blocked_links<'a>(
    ledger: &Ledger,
    members: impl Iterator<Item = &'a MemberSummary>,
) -> Vec<Link> {
    let mut phases = BTreeMap::<_, Vec<Link>>::new();
    for MemberSummary { member_id, performance, .. } in members {
        if let Some(awaited) = performance.awaited_result.filter(|awaited| awaited.step == ledger.get_saved_step() + 1)
        {
            phases.entry(awaited.phase_index).or_default().push((*member_id, awaited.sender));
        }
    }
    let retain_planned = |mut links: Vec<Link>| {
        links.retain(|(reporter, sender)| is_link_planned(ledger, *reporter, *sender));
        (!links.is_empty()).then_some(links)
    };
    let mut links = phases.into_values().find_map(retain_planned).unwrap_or_default();
    let senders = BTreeSet::from_iter(links.iter().map(|(_, sender)| *sender));
    links.retain(|(_, sender)| {
        let replicas = || ledger.get_available_replicas(ledger.members[sender].stage_index);
        let blamed_count = ledger.count_quorum_members(&Vec::from_iter(replicas().filter(|id| senders.contains(id))));
        2 * blamed_count < ledger.count_quorum_members(&Vec::from_iter(replicas()))
    });
    links
}

#[derive(Default)]
pub(in crate::control) struct WithholdingIncidents {
    end_times: BTreeMap<Link, Instant>,
    /// The number of each sender's incidents that are remembered.
    counts: BTreeMap<MemberId, u32>,
}

impl WithholdingIncidents {
    /// Reports about a sender whose incident has not ended belong to that incident.
    pub fn record_incident(&mut self, ledger: &Ledger, now: Instant, (reporter, sender): Link) {
        if !is_link_planned(ledger, reporter, sender) {
            return;
        }
        self.end_times.retain(|_, end_time| now < *end_time + RETENTION_DURATION);
        self.counts.retain(|member_id, _| self.end_times.keys().any(|(_, sender)| sender == member_id));
        let current = self.end_times.iter().find(|(link, end_time)| link.1 == sender && now < **end_time);
        let end_time = current.map(|(_, end_time)| *end_time).unwrap_or_else(|| {
            let count = self.counts.entry(sender).or_default();
            *count += 1;
            now + RETENTION_DURATION.min(MIN_INCIDENT_DURATION * 4_u32.saturating_pow(*count - 1))
        });
        self.end_times.insert((reporter, sender), end_time);
    }

    pub fn list_links(&self, ledger: &Ledger, now: Instant) -> Vec<Link> {
        let links = self.end_times.iter().filter(|(_, end_time)| now < **end_time).map(|(link, _)| *link);
        links.filter(|(reporter, sender)| ledger.is_replica(*reporter) && ledger.is_replica(*sender)).collect()
    }
}
