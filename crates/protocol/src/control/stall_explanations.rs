//! Replaces the leads whose reports keep explaining why no step is saved.
//!
//! Only the lead vouches for its members' state, and each explanation postpones the stall timeout or restarts it. A true one
//! is repeated by the next lead, and the time until the next replacement doubles.

use std::collections::BTreeMap;
use std::time::Instant;

use super::membership::Membership;
use super::schedule::Schedule;
use crate::context::Context;
use crate::ledger::MemberId;

/// A stage that has regained its quorum this often since the last save is flapping.
const MIN_FLAP_COUNT: u32 = 2;

#[derive(Default)]
struct StageRecord {
    explanation_time: Option<Instant>,
    lacks_quorum: bool,
    flap_count: u32,
}

/// Covers the time since the last saved step.
pub(super) struct StallExplanations {
    saved_step: u64,
    start_time: Instant,
    /// When the leads were last selected.
    selection_time: Instant,
    stages: BTreeMap<usize, StageRecord>,
}

impl StallExplanations {
    pub fn new(saved_step: u64, now: Instant) -> Self {
        Self { saved_step, start_time: now, selection_time: now, stages: BTreeMap::new() }
    }

    /// Returns the leads to replace now. A cause that more than half of the stages report is not the invention of a lead.
    pub fn select_leads(&mut self, context: &Context, membership: &Membership, schedule: &Schedule) -> Vec<MemberId> {
        let Context { ledger, now, .. } = *context;
        if self.saved_step != ledger.get_saved_step() || !ledger.is_training() {
            *self = Self::new(ledger.get_saved_step(), now);
            return Vec::new();
        }
        let is_step_long = now - self.start_time > schedule.get_long_step_duration();
        for (stage_index, received) in membership.get_reports(now) {
            let (record, report) = (self.stages.entry(stage_index).or_default(), &received.report);
            let has_quorum = ledger.has_available_quorum(stage_index);
            let has_regained_quorum = std::mem::replace(&mut record.lacks_quorum, !has_quorum) && has_quorum;
            record.flap_count += u32::from(has_regained_quorum);
            if report.metrics.missing_input.is_some()
                || report.stalled_attempt.is_some()
                || (is_step_long && report.members.iter().any(|member| member.performance.is_advancing))
                || (has_regained_quorum && record.flap_count >= MIN_FLAP_COUNT)
            {
                record.explanation_time = Some(now);
            }
        }
        let timeout = schedule.get_stall_timeout() + 4 * context.environment.timeout_margin;
        if now - self.selection_time < timeout.max(self.selection_time - self.start_time) {
            return Vec::new();
        }
        self.selection_time = now;
        let is_recent = |time: Instant| now - time < time - self.start_time;
        let reports =
            membership.get_reports(now).filter(|(index, _)| self.stages[index].explanation_time.is_some_and(is_recent));
        let lead_ids = Vec::from_iter(reports.map(|(_, received)| received.lead_id));
        if 2 * lead_ids.len() <= ledger.get_stage_count() { lead_ids } else { Vec::new() }
    }
}
