//! The copies that a node holds, and how many holders a checkpoint has and requires.

use std::collections::BTreeSet;

use crate::ledger::checkpoints::{Checkpoint, CheckpointKind};
use crate::ledger::{Ledger, MemberId};

/// The copies that a leaving node takes with it.
pub(crate) struct HeldCopies<'a> {
    /// Also true while the node has not read its disk.
    pub may_hold_saved_version: bool,
    pub checkpoints: Vec<&'a Checkpoint>,
}

/// Returns the number of operators that must hold `checkpoint` before another holder may exit.
pub(crate) fn get_required_holder_count(checkpoint: &Checkpoint) -> usize {
    if checkpoint.kind == CheckpointKind::Pinned { 2 } else { usize::from(checkpoint.is_complete) }
}

/// Counts the operators with a reachable vetted machine that holds `checkpoint` and satisfies `is_counted`.
pub(crate) fn count_checkpoint_holders(
    ledger: &Ledger,
    checkpoint: &Checkpoint,
    stage_index: usize,
    is_counted: impl Fn(MemberId) -> bool,
) -> usize {
    let holders = ledger.get_checkpoint_holders(checkpoint, stage_index).copied();
    let holders = holders.filter(|id| ledger.is_live(*id) && ledger.is_quorum_member(*id) && is_counted(*id));
    BTreeSet::from_iter(holders.map(|member_id| ledger.get_operator(member_id))).len()
}
