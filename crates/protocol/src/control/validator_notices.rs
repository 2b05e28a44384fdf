//! What a validator tells the others, so that their objections rest on more than its votes.

use std::time::Duration;

use crate::context::{Context, NOTICE_INTERVAL};
use crate::message::{ControlMessage, Health, Message};

/// A replica keeps its protection for this long after its start, like one that has stopped voting.
const MIN_REPLAY_DURATION: Duration = Duration::from_secs(10);

/// Consents to this node's eviction if it is leaving, if its disk has failed, or if its stage waits for its long replay.
/// A voter also complains about the coordinator of `overdue_term`, which may commit with the other stages although it
/// is cut off from stage 0. Every validator tells stage 0 whose eviction it would refuse.
pub(crate) fn notify_validators(
    context: &mut Context,
    health: Health,
    process_age: Duration,
    overdue_term: Option<u64>,
) {
    let Context { ledger, now, member_id, .. } = *context;
    let monitor = &mut context.environment.vote_monitor;
    monitor.remove_expired_peers(now);
    let blocks_stage =
        health.is_restoring && process_age >= MIN_REPLAY_DURATION && !ledger.has_available_quorum(context.stage_index);
    let consent =
        (health.is_leaving || health.has_storage_failed || blocks_stage).then_some(ControlMessage::EvictionConsent);
    let complaint =
        overdue_term.filter(|_| ledger.is_voter(member_id)).map(|term| ControlMessage::CoordinatorComplaint { term });
    if (consent.is_some() || complaint.is_some())
        && monitor.notice_time.is_none_or(|time| now - time >= NOTICE_INTERVAL)
        && ledger.is_validator(member_id)
    {
        monitor.notice_time = Some(now);
        for notice in consent.into_iter().chain(complaint) {
            ledger.list_validators().for_each(|id| context.send(id, Message::Control(notice.clone())));
        }
    }
    report_witnessed_votes(context);
}

fn report_witnessed_votes(context: &mut Context) {
    let Context { ledger, now, member_id, .. } = *context;
    let monitor = &mut context.environment.vote_monitor;
    if monitor.witness_time.is_some_and(|time| now - time < NOTICE_INTERVAL) {
        return;
    }
    monitor.witness_time = Some(now);
    let vote_ages = monitor.list_vote_ages(ledger, now);
    if !vote_ages.is_empty() && ledger.is_validator(member_id) {
        for voter_id in ledger.list_validators().filter(|id| ledger.is_voter(*id) && *id != member_id) {
            context.send(voter_id, Message::Control(ControlMessage::VoteWitness(vote_ages.clone())));
        }
    }
}
