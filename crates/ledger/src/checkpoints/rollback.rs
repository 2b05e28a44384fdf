//! A rollback: the founders name a checkpoint, every stage loads it, and one entry makes it the saved version.
//!
//! Until that entry the previous version stays saved. The checkpoint gets a new epoch number, so no position is reused.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, CheckpointKind, CheckpointRefusal, CheckpointState};
use crate::version::Position;
use crate::{Ledger, MemberId, Refusal};

/// Keeps sequence indices far from overflow.
pub(super) const MAX_SKIPPED_STEP_COUNT: u64 = 1 << 24;

/// A rollback that waits for the replicas. Training is stopped meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The ledger's attempt when the rollback began, which identifies it.
    pub attempt: u64,
    /// The checkpoint's position.
    pub position: Position,
    skipped_step_count: u64,
    /// The members that have verified the checkpoint, hold it durably, and have not restarted since.
    pub prepared_members: BTreeSet<MemberId>,
}

/// A rollback that ended without changing the saved version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cancellation {
    step: u64,
    /// The stage that has lost the checkpoint. `None` if the founders have cancelled the rollback.
    pub lost_stage_index: Option<usize>,
}

impl fmt::Display for Cancellation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the rollback to step {} was cancelled", self.step)?;
        self.lost_stage_index
            .map_or(Ok(()), |index| write!(formatter, ", because stage {index} has no available intact copy"))
    }
}

impl Ledger {
    /// Whether updates and folds of the present timeline can lead from `position` to the saved one.
    pub fn precedes_saved_position(&self, position: Position) -> bool {
        position.epoch >= self.checkpoints.timeline_epoch
            && self.get_saved_position().is_some_and(|saved| position.precedes_position(saved))
    }

    /// Finds a stage without a holder of `checkpoint`. A stage that could train does not wait for an absent one.
    fn find_stage_without_source(&self, checkpoint: &Checkpoint) -> Option<usize> {
        (0..self.get_stage_count()).find(|&stage_index| {
            let mut holders = self.get_checkpoint_holders(checkpoint, stage_index);
            !holders.any(|holder| self.is_available(*holder) || !self.has_available_quorum(stage_index))
        })
    }

    pub(crate) fn begin_rollback(
        &mut self,
        step: u64,
        epoch: Option<u64>,
        skipped_step_count: u64,
    ) -> Result<(), CheckpointRefusal> {
        let index = self.find_checkpoint_index(step, epoch, |checkpoint| checkpoint.is_complete)?;
        let checkpoint = &self.checkpoints.retained[index];
        if let Some(stage_index) = self.find_stage_without_source(checkpoint) {
            return Err(CheckpointRefusal::NoHolder { step, stage_index });
        }
        let (position, skipped_step_count) =
            (checkpoint.saved.position, checkpoint.skipped_step_count.saturating_add(skipped_step_count));
        if skipped_step_count > MAX_SKIPPED_STEP_COUNT {
            return Err(CheckpointRefusal::TooManySkippedSteps(skipped_step_count));
        }
        if let kind @ CheckpointKind::Superseded = &mut self.checkpoints.retained[index].kind {
            *kind = CheckpointKind::Periodic;
        }
        if self.find_current_checkpoint().is_none() {
            self.checkpoints.retained.retain(|checkpoint| checkpoint.kind != CheckpointKind::Superseded);
            self.add_checkpoint(CheckpointKind::Superseded);
        }
        self.abort_attempt();
        self.checkpoints.cancellation = None;
        let (attempt, prepared_members) = (self.attempt, BTreeSet::new());
        self.checkpoints.rollback = Some(Rollback { attempt, position, skipped_step_count, prepared_members });
        Ok(())
    }

    /// Runs after every entry, because the last holder of a stage may report a damaged copy or leave.
    pub(crate) fn cancel_impossible_rollback(&mut self) {
        let target =
            self.checkpoints.rollback.as_ref().and_then(|rollback| self.checkpoints.find_checkpoint(rollback.position));
        if let Some(stage_index) = target.and_then(|target| self.find_stage_without_source(target)) {
            self.cancel_rollback(Some(stage_index));
        }
    }

    pub(crate) fn cancel_rollback(&mut self, lost_stage_index: Option<usize>) {
        if let Some(rollback) = self.checkpoints.rollback.take() {
            self.checkpoints.cancellation = Some(Cancellation { step: rollback.position.step, lost_stage_index });
            self.abort_attempt();
        }
    }

    fn list_prepared_members(&self, rollback: &Rollback, stage_index: usize) -> BTreeSet<MemberId> {
        let is_holder =
            |id: &MemberId| self.get_member_stage(*id) == Some(stage_index) && self.admission.is_active(*id);
        rollback.prepared_members.iter().copied().filter(is_holder).collect()
    }

    /// A stage needs a quorum, as for any save. One that has lost the saved version has no available replicas, and
    /// continues from a single holder.
    pub fn find_unprepared_stage(&self, rollback: &Rollback) -> Option<usize> {
        (0..self.get_stage_count()).find(|&stage_index| {
            let members = self.list_prepared_members(rollback, stage_index);
            let has_saved_version = self.count_available_quorum_replicas(stage_index) > 0;
            let required_count = if has_saved_version { self.get_quorum_size(stage_index) } else { 0 };
            members.is_empty()
                || self.count_quorum_members(members.intersection(&self.replicas[stage_index])) < required_count
        })
    }

    pub(super) fn complete_rollback(&mut self, attempt: u64) -> Result<(), Refusal> {
        let is_prepared =
            |rollback: &Rollback| rollback.attempt == attempt && self.find_unprepared_stage(rollback).is_none();
        let rollback = self.checkpoints.rollback.clone().filter(is_prepared);
        let find_index = |position| self.checkpoints.retained.iter().position(|other| other.saved.position == position);
        let Some((index, rollback)) = rollback.and_then(|rollback| Some((find_index(rollback.position)?, rollback)))
        else {
            return Err(CheckpointRefusal::UnpreparedRollback(attempt).into());
        };
        let previous_mixture = self.get_mixture();
        let mut retained = std::mem::take(&mut self.checkpoints.retained);
        let Checkpoint { mut saved, loss_trend, data_position, .. } = retained[index].clone();
        let newly_skipped_count = rollback.skipped_step_count.saturating_sub(retained[index].skipped_step_count);
        for (offset, checkpoint) in retained[index..].iter_mut().enumerate() {
            checkpoint.is_abandoned = offset > 0;
        }
        retained.rotate_left(index + 1);
        for (stage_index, stage) in saved.stages.iter_mut().enumerate() {
            stage.holders = self.list_prepared_members(&rollback, stage_index);
        }
        let (step, skipped_step_count) = (saved.position.step, rollback.skipped_step_count);
        self.checkpoints = CheckpointState {
            retained,
            timeline_epoch: self.next_epoch,
            skipped_step_count,
            loss_trend,
            data_position,
            ..Default::default()
        };
        saved.position.epoch = self.next_epoch;
        self.next_epoch += 1;
        (self.saved, self.total_steps) = (Some(saved), self.total_steps.max(step));
        (self.plans, self.depth_change, self.serving.validation) = Default::default();
        self.apply_due_changes(&previous_mixture);
        self.skip_batches(newly_skipped_count.min(MAX_SKIPPED_STEP_COUNT));
        self.abort_attempt();
        // The checkpoint's boundaries are still in the bases of its own epoch.
        self.begin_rotation(self.next_epoch, step)
    }
}
