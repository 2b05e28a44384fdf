//! Decides whether a leaving node may exit without endangering the saved version.

use crate::ledger::{Ledger, MemberId};

/// Says why the stage of `member_id` may still need its copy, or returns `None` if a quorum of other reachable replicas
/// holds the saved version. `is_ledger_current` is false while the node has no contact with the coordinator.
pub(crate) fn describe_handover_wait(ledger: &Ledger, member_id: MemberId, is_ledger_current: bool) -> Option<String> {
    let saved = ledger.saved.as_ref().filter(|_| ledger.is_quorum_replica(member_id))?;
    let (stage_index, step) = (ledger.get_member_stage(member_id)?, saved.position.step);
    if !is_ledger_current {
        return Some(format!("no coordinator confirms that other replicas hold step {step} of stage {stage_index}"));
    }
    let holders = saved.stages[stage_index].holders.iter();
    let holder_count = ledger.count_quorum_members(holders.filter(|id| **id != member_id && ledger.is_live(**id)));
    let quorum_size = ledger.get_quorum_size(stage_index);
    (holder_count < quorum_size).then(|| {
        format!(
            "without this node, step {step} of stage {stage_index} has {holder_count} of the {quorum_size} reachable \
             vetted holders that it needs"
        )
    })
}
