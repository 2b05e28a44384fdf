//! Lets a running replica refute the announcement of its eviction (`journal/checked-coordinator.md`).
//!
//! A few validators probe each announced member, and pass its signed answer to the others. So an absent member costs a
//! constant number of messages, and a member that is not announced costs none.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::context::{Context, NOTICE_INTERVAL, get_protection_duration, get_refutation_period};
use crate::ledger::{Command, MemberId};
use crate::message::{ControlMessage, Health, Message, Refutation};

const REFUTATION_DOMAIN: &str = "shapeshift eviction refutation v1";
/// Probes continue while the announcement lasts, so that it cannot be used after the member has returned.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Combines the probes that a member answers to stage 0.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_millis(200);

/// Performs this node's part as a replica, and as a validator whose consensus names `coordinator_id`.
pub(crate) fn check_evictions(
    context: &mut Context,
    health: Health,
    has_contact: bool,
    coordinator_id: Option<MemberId>,
) {
    answer_probes(context, health, has_contact);
    if health.is_leaving {
        request_eviction(context);
    }
    let Context { ledger, now, member_id, .. } = *context;
    if ledger.is_validator(member_id) {
        context.environment.announced_evictions.follow_ledger(ledger, now);
        send_probes(context);
        forward_refutations(context, coordinator_id);
    }
}

/// A replica does not answer in the cases in which a validator consents to its eviction.
///
/// Without `has_contact` to a coordinator, it answers the validators of stage 0 instead of the prober. If it reaches none of
/// them, it cannot work and is evicted. If the coordinator only ignores it, a correct one passes the answer on.
fn answer_probes(context: &mut Context, health: Health, has_contact: bool) {
    let Context { ledger, now, member_id, stage_index, .. } = *context;
    let evictions = &mut context.environment.announced_evictions;
    let is_deferred = !has_contact && evictions.answer_time.is_some_and(|time| now - time < MIN_ANSWER_INTERVAL);
    if evictions.received_probes.is_empty() || is_deferred {
        return;
    }
    let probes = std::mem::take(&mut evictions.received_probes);
    let answers: BTreeSet<_> = if has_contact {
        probes.into_iter().collect()
    } else {
        evictions.answer_time = Some(now);
        let voter_ids = ledger.list_validators().filter(|id| ledger.is_voter(*id) && *id != member_id);
        voter_ids.flat_map(|voter_id| probes.values().map(move |nonce| (voter_id, *nonce))).collect()
    };
    let blocks_stage = health.is_restoring && !ledger.has_available_quorum(stage_index);
    if !context.is_registered() || health.is_leaving || health.has_storage_failed || blocks_stage {
        return;
    }
    for (recipient_id, nonce) in answers {
        let signature = context.environment.signer.sign(REFUTATION_DOMAIN, &(ledger.get_run_id(), nonce));
        let refutations = vec![Refutation { member_id, signature }];
        context.send(recipient_id, Message::Control(ControlMessage::Refutations(refutations)));
    }
}

fn request_eviction(context: &mut Context) {
    let Context { ledger, now, member_id, incarnation, .. } = *context;
    let interval = REQUEST_INTERVAL + context.environment.timeout_margin;
    if context.environment.announced_evictions.request_time.is_none_or(|time| now - time >= interval)
        && context.is_registered()
        && ledger.requires_eviction_announcement(member_id)
    {
        context.environment.announced_evictions.request_time = Some(now);
        context.propose(Command::RequestEviction { member_id, incarnation });
    }
}

/// Returns whether this validator probes a member. The member's ID selects a position in the committee, and the next
/// `f + 2` validators that vote probe it. One of them is correct, even if another has just failed.
fn create_target_filter(context: &Context) -> impl Fn(MemberId) -> bool + use<> {
    let Context { ledger, now, member_id: own_id, .. } = *context;
    let validators = Vec::from_iter(ledger.list_validators());
    let (count, own_index) = (validators.len(), validators.iter().position(|id| *id == own_id).unwrap_or(0));
    let start_time = now.checked_sub(get_protection_duration(ledger));
    let is_voting = |distance: &usize| {
        let public_key = &ledger.members[&validators[(own_index + count - distance) % count]].public_key;
        start_time.is_some_and(|time| context.environment.vote_monitor.has_voted_since(public_key, time))
    };
    let distance_limit = (1..count).filter(is_voting).nth(ledger.get_committee().get_fault_tolerance() + 1);
    move |member_id| (own_index + count - member_id.0 as usize % count) % count < distance_limit.unwrap_or(count)
}

fn send_probes(context: &mut Context) {
    let (now, min_interval) = (context.now, get_refutation_period(context.ledger) / 3);
    let mut probes = Vec::new();
    for (member_id, eviction) in &mut context.environment.announced_evictions.members {
        if !eviction.has_direct_answer && now >= eviction.probe_deadline {
            eviction.probe_deadline = now + (now - eviction.start_time).clamp(min_interval, MAX_PROBE_INTERVAL);
            probes.push((*member_id, eviction.nonce));
        }
    }
    if !probes.is_empty() {
        let is_target = create_target_filter(context);
        for (member_id, nonce) in probes.into_iter().filter(|(member_id, _)| is_target(*member_id)) {
            context.send(member_id, Message::Control(ControlMessage::EvictionProbe { nonce }));
        }
    }
}

/// Ignores a signature of another nonce, because the ledgers of two validators can differ.
pub(crate) fn record_refutations(context: &mut Context, sender: MemberId, mut refutations: Vec<Refutation>) {
    let (ledger, evictions) = (context.ledger, &mut context.environment.announced_evictions.members);
    refutations.truncate(if ledger.is_validator(sender) { evictions.len() } else { 1 });
    for Refutation { member_id, signature } in refutations {
        let is_direct = sender == member_id;
        if let Some(eviction) = evictions.get_mut(&member_id)
            && (eviction.refutation.is_none() || (is_direct && !eviction.has_direct_answer))
            && let Some(member) = ledger.members.get(&member_id)
            && member.public_key.verify(REFUTATION_DOMAIN, &(ledger.get_run_id(), eviction.nonce), &signature)
        {
            eviction.refutation = Some(signature);
            (eviction.has_direct_answer, eviction.is_broadcast_due) = (is_direct, is_direct);
        }
    }
}

/// Every validator repeats its refutations to the coordinator, which must not propose an eviction that would be refused.
fn forward_refutations(context: &mut Context, coordinator_id: Option<MemberId>) {
    let Context { ledger, now, member_id: own_id, .. } = *context;
    let evictions = &mut context.environment.announced_evictions;
    let is_report_due = evictions.report_time.is_none_or(|time| now - time >= NOTICE_INTERVAL);
    let (mut new_refutations, mut reported_refutations) = (Vec::new(), Vec::new());
    for (&member_id, eviction) in &mut evictions.members {
        let refutation = eviction.refutation.map(|signature| Refutation { member_id, signature });
        new_refutations.extend(refutation.filter(|_| std::mem::take(&mut eviction.is_broadcast_due)));
        reported_refutations.extend(refutation.filter(|_| is_report_due));
    }
    if let Some(coordinator_id) = coordinator_id.filter(|id| *id != own_id && !reported_refutations.is_empty()) {
        evictions.report_time = Some(now);
        context.send(coordinator_id, Message::Control(ControlMessage::Refutations(reported_refutations)));
    }
    if !new_refutations.is_empty() {
        let message = Message::Control(ControlMessage::Refutations(new_refutations));
        ledger.list_validators().filter(|id| *id != own_id).for_each(|id| context.send(id, message.clone()));
    }
}
