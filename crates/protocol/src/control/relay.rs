//! A voter's service to the leads that do not reach the coordinator: it passes their reports on.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::certificates::MAX_RECORDS_PER_STAGE;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{ControlMessage, CoordinatorAnnouncement, Message, StageReport};

/// A new coordinator does not start from an older report.
const REPORT_RETENTION: Duration = Duration::from_millis(600);

/// Sends `message` to the coordinator that `announcement` names, if this node is another voter.
pub(crate) fn relay_message(
    context: &mut Context,
    announcement: Option<&CoordinatorAnnouncement>,
    message: ControlMessage,
) {
    if let Some(announcement) = announcement.filter(|announcement| announcement.member_id != context.member_id)
        && context.ledger.is_voter(context.member_id)
    {
        context.send(announcement.member_id, Message::Control(message));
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
