//! Reduces the replica set of a stage that has lost its majority to the survivors (`journal/lost-regions.md`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Refusal};
use crate::version::Position;

/// One operator must not continue a stage alone, whatever the new set's majority is.
const MIN_VETTED_HOLDER_COUNT: usize = 2;

/// `holders` held the saved version at `position` durably when the ledger was at `ledger_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageShrink {
    pub stage_index: usize,
    #[serde(with = "super::compact::member_set")]
    pub replicas: BTreeSet<MemberId>,
    pub position: Position,
    #[serde(with = "super::compact::member_set")]
    pub holders: BTreeSet<MemberId>,
    pub ledger_index: u64,
}

impl Ledger {
    /// Checks the rules that a shrink has beyond those of any replica set.
    pub fn check_shrink(&self, shrink: &StageShrink) -> Result<(), Refusal> {
        let &StageShrink { stage_index, ref replicas, ref holders, ledger_index, .. } = shrink;
        if stage_index >= self.get_stage_count() || self.has_available_quorum(stage_index) {
            return Err(Refusal::UnexpectedShrink { stage_index });
        }
        self.check_stage_members(stage_index, replicas)?;
        let mut holders = self.check_holders(stage_index, replicas, holders, ledger_index, MIN_VETTED_HOLDER_COUNT)?;
        holders.retain(|member_id| self.admission.is_vetted(*member_id) && self.admission.is_active(*member_id));
        let (holder_count, required_count) = (self.count_votes(&holders, replicas).0, MIN_VETTED_HOLDER_COUNT);
        if holder_count < required_count {
            return Err(Refusal::TooFewHolders { stage_index, holder_count, required_count });
        }
        Ok(())
    }

    /// The new attempt voids every acknowledgement that was signed under the previous set.
    pub(crate) fn shrink_stage(&mut self, shrink: &StageShrink) -> Result<(), Refusal> {
        self.check_shrink(shrink)?;
        let &StageShrink { stage_index, ref replicas, position, ref holders, ledger_index } = shrink;
        self.set_replicas(stage_index, replicas, Some(position), holders, ledger_index)?;
        self.abort_attempt();
        Ok(())
    }
}
