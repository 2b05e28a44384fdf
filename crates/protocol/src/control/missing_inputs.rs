//! Finds a stage that cannot train because its replicas lack the data or the memory.

use crate::ledger::Ledger;
use crate::message::{Health, MemberSummary, MissingInput, StageReport};
use crate::planning::{can_hold_batch, has_excessive_share};

/// Whether a replica with `health` is live. It may lack an input.
pub(super) fn can_be_live(health: Health) -> bool {
    health.is_current || health.follows_saved_version()
}

/// Returns what keeps the stage of `report` from training. An open member whose share exceeds its memory loses it.
pub(super) fn find_missing_input(
    ledger: &Ledger,
    stage_index: usize,
    report: &mut StageReport,
) -> Option<MissingInput> {
    let find_performance = |id| report.members.iter().find(|it| it.member_id == id).map(|it| &it.performance);
    let lacks_memory = ledger.is_training()
        && report.members.iter().any(|member| member.performance.max_microbatch_count.is_some())
        && ledger.get_available_replicas(stage_index).next().is_some()
        && !can_hold_batch(ledger, ledger.get_available_replicas(stage_index).map(find_performance));
    for MemberSummary { member_id, health, performance, .. } in report.members.iter_mut().filter(|_| !lacks_memory) {
        if health.is_current
            && !ledger.is_quorum_member(*member_id)
            && has_excessive_share(ledger, *member_id, performance)
        {
            (health.is_current, health.missing_input) = (false, Some(MissingInput::Memory));
        }
    }
    waive_missing_input(ledger, report).or(lacks_memory.then_some(MissingInput::BatchMemory))
}

/// Returns what the vetted replicas in `report` lack, if none of them can train. Its members that lack nothing else
/// then count as current, so that they stay available for rotation and serving.
fn waive_missing_input(ledger: &Ledger, report: &mut StageReport) -> Option<MissingInput> {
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
