//! What a validator tells the others, so that their objections rest on more than its votes.

use crate::context::{Context, NOTICE_INTERVAL};
use crate::message::{ControlMessage, Health, Message};

/// Consents to this node's eviction if it is leaving or its disk has failed. A voter also complains about the coordinator
/// of `overdue_term`, which may commit with the other stages although it is cut off from stage 0.
pub(crate) fn notify_validators(context: &mut Context, health: Health, overdue_term: Option<u64>) {
    let Context { ledger, now, member_id, .. } = *context;
    let monitor = &mut context.environment.vote_monitor;
    monitor.remove_expired_peers(now);
    let consent = (health.is_leaving || health.has_storage_failed).then_some(ControlMessage::EvictionConsent);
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
}
