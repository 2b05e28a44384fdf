//! Finds a stage that cannot train because none of its replicas has the data or the memory.

use crate::ledger::Ledger;
use crate::message::{Health, MemberSummary, MissingInput, StageReport};

/// Whether a replica with `health` is live. It may lack an input.
pub(super) fn can_be_live(health: Health) -> bool {
    health.is_current || health.follows_saved_version()
}

/// Returns what the vetted replicas in `report` lack, if none of them can train. Its members that lack nothing else
/// then count as current, so that they stay available for rotation and serving.
pub(super) fn waive_missing_input(ledger: &Ledger, report: &mut StageReport) -> Option<MissingInput> {
    let mut workers = report.members.iter().filter(|MemberSummary { member_id, health, .. }| {
        ledger.is_replica(*member_id)
            && ledger.is_quorum_member(*member_id)
            && !ledger.verdicts.contains_key(member_id)
            && !health.is_leaving
            && !health.has_storage_failed
    });
    let has_current_worker = workers.clone().any(|member| member.health.is_current);
    let input = workers.find_map(|member| member.health.missing_input).filter(|_| !has_current_worker)?;
    report.members.iter_mut().for_each(|member| member.health.is_current = member.health.follows_saved_version());
    Some(input)
}
