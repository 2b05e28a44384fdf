//! Traces a repeated conflict of checksums that no repair explains to a link or a member (`journal/replaced-versions.md`).
//!
//! Checksums are sums, so what a replica has sent must equal what it has received, and both ends of a link must state the
//! same value. A forger contradicts either a peer or itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use super::quarantine::{Link, is_link_planned};
use crate::context::Context;
use crate::ledger::{Ledger, MemberId};
use crate::message::{ChecksumTrace, ControlMessage, Message, StepKey};

/// The abort of the attempt waits this long for the traces.
const TRACE_TIMEOUT: Duration = Duration::from_secs(2);

/// The workers of one stage. A trace is `None` until it has arrived.
type StageTraces = BTreeMap<MemberId, Option<ChecksumTrace>>;

struct Audit {
    key: StepKey,
    deadline: Instant,
    /// The consecutive stages between two whose checksums differ.
    stages: Vec<StageTraces>,
}

#[derive(Default)]
pub(super) struct ChecksumAuditor {
    /// The attempt of the last conflict, and the newest revision of any plan at that time.
    last_conflict: Option<(u64, u64)>,
    audit: Option<Audit>,
}

impl ChecksumAuditor {
    /// Follows a conflict between the ends of `stage_indices` in the next step. Returns `None` while the abort must wait,
    /// and then the links to blame. A link from a member to itself names a member that has contradicted itself.
    pub fn poll_audit(&mut self, context: &mut Context, stage_indices: RangeInclusive<usize>) -> Option<Vec<Link>> {
        let Context { ledger, now, .. } = *context;
        let key = StepKey { step: ledger.get_saved_step() + 1, attempt: ledger.attempt };
        let revisions = ledger.plans.iter().flat_map(|plan| &plan.stages).map(|stage| stage.revision);
        let revision = revisions.max().unwrap_or(0);
        let previous = self.last_conflict.replace((key.attempt, revision));
        self.audit.take_if(|audit| audit.key != key || previous != self.last_conflict);
        if previous.is_some_and(|(attempt, previous_revision)| attempt < key.attempt && previous_revision == revision) {
            self.audit = start_audit(context, key, stage_indices);
        }
        let is_pending = |it: &Audit| now < it.deadline && it.stages.iter().flatten().any(|(_, trace)| trace.is_none());
        if self.audit.as_ref().is_some_and(is_pending) {
            return None;
        }
        Some(self.audit.take().map_or(Vec::new(), |audit| find_false_links(ledger, &audit.stages)))
    }

    pub fn add_trace(&mut self, sender: MemberId, key: StepKey, trace: ChecksumTrace) {
        let mut stages = self.audit.iter_mut().filter(|audit| audit.key == key).flat_map(|audit| &mut audit.stages);
        if let Some(slot) = stages.find_map(|stage| stage.get_mut(&sender)) {
            *slot = Some(trace);
        }
    }
}

fn start_audit(context: &mut Context, key: StepKey, stage_indices: RangeInclusive<usize>) -> Option<Audit> {
    let plans = context.ledger.get_plan(key.step)?.stages.get(stage_indices)?.iter();
    let stages: Vec<StageTraces> =
        plans.map(|plan| plan.get_active_shares().map(|share| (share.member_id, None)).collect()).collect();
    for member_id in stages.iter().flat_map(BTreeMap::keys) {
        context.send(*member_id, Message::Control(ControlMessage::ChecksumTraceRequest(key)));
    }
    Some(Audit { key, deadline: context.now + TRACE_TIMEOUT + 2 * context.environment.timeout_margin, stages })
}

fn list_traces(stage: &StageTraces) -> impl Iterator<Item = (MemberId, &ChecksumTrace)> {
    stage.iter().filter_map(|(member_id, trace)| Some((*member_id, trace.as_ref()?)))
}

fn get_checksum(checksums: &BTreeMap<MemberId, u32>, member_id: MemberId) -> u32 {
    checksums.get(&member_id).copied().unwrap_or(0)
}

/// Omits the members outside `stage`, to which a forger could attribute the difference.
fn sum_checksums(checksums: &BTreeMap<MemberId, u32>, stage: &StageTraces) -> u32 {
    stage.keys().fold(0, |sum, member_id| sum.wrapping_add(get_checksum(checksums, *member_id)))
}

/// Without a contradiction, the forger is among the members that have sent no trace.
fn find_false_links(ledger: &Ledger, stages: &[StageTraces]) -> Vec<Link> {
    let mut links = Vec::from_iter(stages.iter().flat_map(check_reduction));
    links.extend(stages.windows(2).flat_map(|pair| check_boundary(ledger, &pair[0], &pair[1])));
    if links.is_empty() {
        let minorities = stages.iter().filter(|stage| 2 * list_traces(stage).count() > stage.len());
        links.extend(minorities.flatten().filter(|(_, trace)| trace.is_none()).map(|(id, _)| (*id, *id)));
    }
    links
}

fn check_boundary(ledger: &Ledger, receivers: &StageTraces, senders: &StageTraces) -> Vec<Link> {
    let mut links = Vec::new();
    for (sender_id, sender) in list_traces(senders) {
        if sum_checksums(&sender.sent_gradients, receivers) != sender.contribution {
            links.push((sender_id, sender_id));
        }
    }
    for (receiver_id, receiver) in list_traces(receivers) {
        if sum_checksums(&receiver.received_gradients, senders) != receiver.contribution {
            let is_peer = |id: &MemberId| senders.contains_key(id) && is_link_planned(ledger, receiver_id, *id);
            links.push((receiver_id, receiver.mismatching_sender.filter(is_peer).unwrap_or(receiver_id)));
        }
        for (sender_id, sender) in list_traces(senders) {
            let received = get_checksum(&receiver.received_gradients, sender_id);
            if received != get_checksum(&sender.sent_gradients, receiver_id) {
                let claimant = if received == 0 { sender_id } else { receiver_id };
                let is_planned = is_link_planned(ledger, receiver_id, sender_id);
                links.push(if is_planned { (receiver_id, sender_id) } else { (claimant, claimant) });
            }
        }
    }
    links
}

fn check_reduction(stage: &StageTraces) -> Vec<Link> {
    let mut links = Vec::new();
    for (owner_id, owner) in list_traces(stage) {
        for (member_id, member) in list_traces(stage) {
            if member.sum.is_some_and(|(id, sum)| id == owner_id && sum != sum_checksums(&owner.terms, stage)) {
                links.push((member_id, owner_id));
            }
            if !owner.terms.is_empty() && get_checksum(&owner.terms, member_id) != member.contribution {
                links.push((owner_id, member_id));
            }
        }
    }
    links
}
