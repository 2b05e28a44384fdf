//! A voter's service to the leads that do not reach the coordinator: it passes their reports on.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::StageGroup;
use super::certificates::MAX_RECORDS_PER_STAGE;
use super::lead::CONTACT_TIMEOUT;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{ControlMessage, Message, StageReport};

/// A new coordinator does not start from an older report.
const REPORT_RETENTION: Duration = Duration::from_millis(600);
/// A voter, stage 0's lead, and the voter that relays that lead's reports.
pub(crate) const MAX_RELAY_COUNT: usize = 3;

/// Passes other members' messages on to the coordinator, if this node is another voter.
#[derive(Default)]
pub(crate) struct CoordinatorRelay {
    /// When the coordinator has last answered this node itself.
    reply_time: Option<Instant>,
}

impl CoordinatorRelay {
    /// Sends the message of `author`, which has passed `relay_ids`, to the coordinator. Unless that answers, a copy takes
    /// the path of this node's own reports, so a member needs only one link to any voter that is live.
    pub fn relay_message(
        &self,
        context: &mut Context,
        group: &StageGroup,
        author: MemberId,
        mut relay_ids: Vec<MemberId>,
        create_message: impl FnOnce(Vec<MemberId>) -> ControlMessage,
    ) {
        let Context { ledger, now, member_id: own_id, .. } = *context;
        let Some(coordinator) = group.announcements.get_announcement().map(|it| it.member_id) else { return };
        if coordinator == own_id || !ledger.is_voter(own_id) || relay_ids.len() >= MAX_RELAY_COUNT {
            return;
        }
        relay_ids.push(own_id);
        let timeout = CONTACT_TIMEOUT + context.environment.timeout_margin;
        let needs_copy = relay_ids.len() < MAX_RELAY_COUNT && self.reply_time.is_none_or(|time| now - time >= timeout);
        let is_unvisited = |id: &MemberId| ![coordinator, author].contains(id) && !relay_ids.contains(id);
        let next_hop = match group.get_next_hop(now).filter(|id| needs_copy && is_unvisited(id)) {
            // A second machine of an operator may lead, but not relay.
            Some(lead_id) if !ledger.is_voter(lead_id) => {
                ledger.get_voter_ids().filter(is_unvisited).choose(&mut context.environment.rng)
            }
            next_hop => next_hop,
        };
        let message = Message::Control(create_message(relay_ids));
        if let Some(next_hop) = next_hop {
            context.send(next_hop, message.clone());
        }
        context.send(coordinator, message);
    }

    pub fn record_reply(&mut self, context: &Context, group: &StageGroup, sender: MemberId) {
        if group.announcements.get_announcement().is_some_and(|announcement| announcement.member_id == sender) {
            self.reply_time = Some(context.now);
        }
    }
}

/// Each stage's latest report to a voter that is not the coordinator, from which it starts if it is elected.
#[derive(Default)]
pub(crate) struct StandbyReports(BTreeMap<usize, (Instant, MemberId, StageReport)>);

impl StandbyReports {
    pub fn insert_report(&mut self, context: &Context, lead_id: MemberId, mut report: StageReport) {
        self.0.retain(|_, (time, ..)| context.now - *time < REPORT_RETENTION);
        if !context.ledger.is_quorum_member(lead_id) {
            return;
        }
        let stage_index = context.ledger.members[&lead_id].stage_index;
        // A lead does not repeat its certificates in every report.
        report.certificates.extend(self.0.remove(&stage_index).into_iter().flat_map(|(.., old)| old.certificates));
        report.certificates.truncate(MAX_RECORDS_PER_STAGE);
        self.0.insert(stage_index, (context.now, lead_id, report));
    }

    pub fn take_reports(&mut self, now: Instant) -> Vec<(MemberId, StageReport)> {
        let recent = std::mem::take(&mut self.0).into_values().filter(|(time, ..)| now - *time < REPORT_RETENTION);
        recent.map(|(_, lead_id, report)| (lead_id, report)).collect()
    }
}
