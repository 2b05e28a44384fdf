//! Finds replicas that keep their work but send no results, or no proofs of them (`journal/withheld-work.md`).
//!
//! Nobody can prove that a message was not sent, so an incident counts as a broken link between the reporter and the
//! sender: the end with more of them loses its work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::links::Link;
use super::{StepTiming, is_link_planned};
use crate::context::{Context, WITHHOLDING_RETENTION};
use crate::ledger::{Ledger, MemberId};
use crate::message::{AwaitedResult, MemberSummary};

/// A first incident keeps a link broken for this long, and each further one of the sender four times as long.
pub(super) const MIN_INCIDENT_DURATION: Duration = Duration::from_secs(120);

/// A sender on probation may block a step for this long, beyond one and a half times the duration of the steps in flight.
const PROBATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the links on which the oldest unsaved step is blocked: those of the earliest result that a replica awaits.
/// If half of a stage would be blamed, the cause is common to it, such as a missing seed, and there are none. Only the
/// results that satisfy `is_counted` count.
pub(in crate::control) fn find_blocked_links<'a>(
    ledger: &Ledger,
    members: impl Iterator<Item = &'a MemberSummary>,
    is_counted: fn(&AwaitedResult) -> bool,
) -> Vec<Link> {
    let mut phases = BTreeMap::<_, Vec<Link>>::new();
    for MemberSummary { member_id, performance, .. } in members {
        let awaited = performance.awaited_result.filter(is_counted);
        if let Some(awaited) = awaited.filter(|awaited| awaited.step == ledger.get_saved_step() + 1) {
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
    /// Since when each link from a sender on probation has blocked the step after a saved step.
    blocking_times: BTreeMap<(u64, Link), Instant>,
}

impl WithholdingIncidents {
    /// Records an incident long before the stall timeout if a sender on probation blocks the step. The change of the plan
    /// then repairs that step without an abort.
    pub fn check_probations<'a>(
        &mut self,
        context: &Context,
        timing: StepTiming,
        members: impl Iterator<Item = &'a MemberSummary> + Clone,
    ) {
        let (Context { ledger, now, .. }, log) = (context, &context.environment.withholding_log);
        let previous_times = std::mem::take(&mut self.blocking_times);
        let Some(step_duration) = timing.step_duration.filter(|_| log.list_probationers(*now).next().is_some()) else {
            return;
        };
        let flight_duration = step_duration * timing.running_step_count.max(1);
        let timeout = PROBATION_TIMEOUT + context.environment.timeout_margin + flight_duration * 3 / 2;
        for link @ (_, sender) in find_blocked_links(ledger, members.clone(), |_| true) {
            // A silent sender has failed instead.
            if log.list_probationers(*now).any(|id| id == sender) && members.clone().any(|it| it.member_id == sender) {
                let key = (ledger.get_saved_step(), link);
                let start_time = *previous_times.get(&key).unwrap_or(now);
                self.blocking_times.insert(key, start_time);
                if *now - start_time > timeout {
                    self.record_incident(context, link);
                }
            }
        }
    }

    /// Reports about a sender whose incident has not ended belong to that incident.
    pub fn record_incident(&mut self, context: &Context, (reporter, sender): Link) {
        let Context { ledger, now, .. } = *context;
        if !is_link_planned(ledger, reporter, sender) {
            return;
        }
        self.end_times.retain(|_, end_time| now < *end_time + WITHHOLDING_RETENTION);
        self.counts.retain(|member_id, _| self.end_times.keys().any(|(_, sender)| sender == member_id));
        let current = self.end_times.iter().find(|(link, end_time)| link.1 == sender && now < **end_time);
        let end_time = current.map(|(_, end_time)| *end_time).unwrap_or_else(|| {
            let count = self.counts.entry(sender).or_default();
            *count += 1;
            // The quarantines under earlier coordinators continue the same series.
            let duration = (MIN_INCIDENT_DURATION * 4_u32.saturating_pow(*count - 1))
                .max(3 * context.environment.withholding_log.get_total_duration(sender));
            now + WITHHOLDING_RETENTION.min(duration)
        });
        self.end_times.insert((reporter, sender), end_time);
    }

    pub fn list_links(&self, ledger: &Ledger, now: Instant) -> Vec<Link> {
        let links = self.end_times.iter().filter(|(_, end_time)| now < **end_time).map(|(link, _)| *link);
        links.filter(|(reporter, sender)| ledger.is_replica(*reporter) && ledger.is_replica(*sender)).collect()
    }
}
