//! A rollback: the founders name a checkpoint, every stage loads it, and one entry makes it the saved version.
//!
//! Until that entry the previous version stays saved. The checkpoint gets a new epoch number, so no position is reused.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, CheckpointKind, CheckpointRefusal, CheckpointState};
use crate::admission::{FounderAction, Proposal};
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
    /// `None` if the rollback began before 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) proposal_id: Option<[u8; 16]>,
    /// The replicas that lack the checkpoint of the replaced version, with its position.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) loss_reports: BTreeSet<(Position, MemberId)>,
}

/// A rollback that ended without changing the saved version, or a pin that ended without a complete checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cancellation {
    step: u64,
    /// The stage that has lost the checkpoint. `None` if the founders have cancelled the rollback or released the pin.
    pub lost_stage_index: Option<usize>,
    /// The step of the later rollback with which the founders have replaced it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replacement_step: Option<u64>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_pin: bool,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_publication: bool,
}

impl Cancellation {
    pub(super) fn from_pin(step: u64, lost_stage_index: Option<usize>) -> Self {
        Self { step, lost_stage_index, replacement_step: None, is_pin: true, is_publication: false }
    }

    pub(super) fn from_publication(step: u64) -> Self {
        Self { is_publication: true, ..Self::from_pin(step, None) }
    }
}

impl fmt::Display for Cancellation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_publication {
            let cause = "its checkpoint can no longer pass a check, or a later proposal has released or replaced it";
            return write!(formatter, "the publication of step {} was cancelled, because {cause}", self.step);
        }
        let subject = if self.is_pin { "the pin of" } else { "the rollback to" };
        write!(formatter, "{subject} step {} was cancelled", self.step)?;
        if self.is_pin && self.lost_stage_index.is_none() {
            write!(formatter, " by a release before every stage had written the checkpoint")?;
        }
        if let Some(step) = self.replacement_step {
            write!(formatter, " by a later rollback to step {step}")?;
        }
        self.lost_stage_index
            .map_or(Ok(()), |index| write!(formatter, ", because stage {index} has no available intact copy"))
    }
}

impl CheckpointState {
    /// A superseded checkpoint becomes periodic, because the next rollback would drop it.
    fn retain_rollback_target(&mut self, position: Position) {
        for Checkpoint { saved, kind, .. } in &mut self.retained {
            if saved.position == position && *kind == CheckpointKind::Superseded {
                *kind = CheckpointKind::Periodic;
            }
        }
    }

    /// Keeps the checkpoint of the version at `saved_step`, which a rollback replaces, and returns its position.
    fn supersede_saved_version(&mut self, saved_step: u64) -> Option<Position> {
        let current = self.list_ancestors().filter(|checkpoint| checkpoint.saved.position.step == saved_step);
        let current = Vec::from_iter(current.map(|checkpoint| (checkpoint.saved.position, checkpoint.kind)));
        let &(position, kind) = current.last()?;
        if kind == CheckpointKind::Superseded {
            // A second copy of a checkpoint that has lost holders does not take the place of a trained version.
            let is_superseded = |checkpoint: &Checkpoint| checkpoint.kind == CheckpointKind::Superseded;
            let positions = self.retained.iter().filter(|other| is_superseded(other)).map(|other| other.saved.position);
            let kept_positions = [Some(position), positions.min().filter(|_| current.len() > 1)];
            self.retained.retain(|other| !is_superseded(other) || kept_positions.contains(&Some(other.saved.position)));
        }
        Some(position)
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

    /// Makes the saved step the last. `Extend` then continues even a paused run, but a rollback does not.
    pub(crate) fn end_training(&mut self) {
        let was_paused = self.is_paused || self.checkpoints.is_paused_after_rollback;
        // `Extend` must not continue a diverged run, whose containment is suspended.
        self.set_schedule(self.get_saved_step(), self.checkpoints.divergence.is_some());
        self.checkpoints.is_paused_after_rollback = was_paused;
    }

    /// Returns why the executed `proposal` of a rollback or a pin has not taken effect, unless it has or is pending.
    pub fn find_cancellation(&self, proposal: &Proposal) -> Option<Cancellation> {
        let CheckpointState { cancelled_proposals, cancellation, .. } = &self.checkpoints;
        let (FounderAction::RollBack { step, .. } | FounderAction::RollBackTo { position: Position { step, .. }, .. }) =
            proposal.terms.action
        else {
            return cancelled_proposals.get(&proposal.terms.id).copied();
        };
        // A ledger of 0.3.0 records only the last rollback's outcome, without an ID.
        let unattributed =
            cancellation.filter(|last| last.step == step && cancelled_proposals.values().all(|other| other.is_pin));
        cancelled_proposals.get(&proposal.terms.id).copied().or(unattributed)
    }

    pub(crate) fn begin_rollback(
        &mut self,
        proposal: &Proposal,
        step: u64,
        epoch: Option<u64>,
        skipped_step_count: u64,
    ) -> Result<(), CheckpointRefusal> {
        let index = self.find_complete_checkpoint(step, epoch, true)?;
        let (checkpoint, newly_skipped_count) = (&self.checkpoints.retained[index], skipped_step_count);
        if let Some(stage_index) = self.find_stage_without_source(checkpoint) {
            return Err(CheckpointRefusal::NoHolder { step, stage_index });
        }
        self.checkpoints.check_rollback_basis(checkpoint)?;
        if checkpoint.unattributed_skip_count > 0 && newly_skipped_count == 0 && !self.has_raft_rules() {
            return Err(CheckpointRefusal::UnattributedSkip { step, skip_count: checkpoint.unattributed_skip_count });
        }
        let (position, skipped_step_count) =
            (checkpoint.saved.position, checkpoint.skipped_step_count.saturating_add(skipped_step_count));
        if skipped_step_count > MAX_SKIPPED_STEP_COUNT {
            return Err(CheckpointRefusal::TooManySkippedSteps(skipped_step_count));
        }

        if !self.can_skip_batches(checkpoint, newly_skipped_count) {
            return Err(CheckpointRefusal::TooManySkippedSequences(newly_skipped_count));
        }
        self.end_pending_rollback(None, Some(step));
        if !self.awaits_upgrade() {
            self.drop_replacements_of_target(position);
        }
        if self.find_current_checkpoint().is_none() {
            self.drop_unused_superseded_checkpoint(Some(position));
            self.add_checkpoint(CheckpointKind::Superseded);
        }
        self.abort_attempt();
        self.checkpoints.cancellation = None;
        let (attempt, prepared_members, loss_reports) = (self.attempt, BTreeSet::new(), BTreeSet::new());
        let proposal_id = Some(proposal.terms.id);
        self.checkpoints.rollback =
            Some(Rollback { attempt, position, skipped_step_count, prepared_members, proposal_id, loss_reports });
        Ok(())
    }

    /// The last holder of a stage may have reported a damaged copy or left.
    pub(super) fn cancel_sourceless_rollback(&mut self) {
        let target =
            self.checkpoints.rollback.as_ref().and_then(|rollback| self.checkpoints.find_checkpoint(rollback.position));
        if let Some(stage_index) = target.and_then(|target| self.find_stage_without_source(target)) {
            self.cancel_rollback(Some(stage_index));
        }
    }

    pub(crate) fn cancel_rollback(&mut self, lost_stage_index: Option<usize>) {
        if let Some(cancellation) = self.end_pending_rollback(lost_stage_index, None) {
            self.checkpoints.cancellation = Some(cancellation);
            self.drop_unused_superseded_checkpoint(None);
            self.abort_attempt();
        }
    }

    /// Records the outcome of the pending rollback's proposal.
    fn end_pending_rollback(
        &mut self,
        lost_stage_index: Option<usize>,
        replacement_step: Option<u64>,
    ) -> Option<Cancellation> {
        let Rollback { position, proposal_id, .. } = self.checkpoints.rollback.take()?;
        let cancellation = Cancellation {
            step: position.step,
            lost_stage_index,
            replacement_step,
            is_pin: false,
            is_publication: false,
        };
        self.checkpoints.cancelled_proposals.extend(proposal_id.map(|id| (id, cancellation)));
        Some(cancellation)
    }

    /// Drops the checkpoint of the saved version that an unfinished rollback has added, unless it is at `kept_position`.
    pub(super) fn drop_unused_superseded_checkpoint(&mut self, kept_position: Option<Position>) {
        let saved_step = self.get_saved_step();
        self.checkpoints.retained.retain(|Checkpoint { saved, kind, is_abandoned, .. }| {
            let is_unused = *kind == CheckpointKind::Superseded && !is_abandoned && saved.position.step == saved_step;
            !is_unused || Some(saved.position) == kept_position
        });
    }

    fn list_prepared_members(&self, rollback: &Rollback, stage_index: usize) -> BTreeSet<MemberId> {
        let is_holder =
            |id: &MemberId| self.get_member_stage(*id) == Some(stage_index) && self.admission.is_active(*id);
        rollback.prepared_members.iter().copied().filter(is_holder).collect()
    }

    /// A stage needs a quorum, as for any save, and a checkpoint of the saved version. One that has lost that version has
    /// no available replicas, and continues from a single holder.
    pub fn find_unprepared_stage(&self, rollback: &Rollback) -> Option<usize> {
        (0..self.get_stage_count()).find(|&stage_index| {
            let members = self.list_prepared_members(rollback, stage_index);
            let required_count =
                if self.holds_saved_version(stage_index) { self.get_quorum_size(stage_index) } else { 0 };
            members.is_empty()
                || self.lacks_replaced_checkpoint(stage_index)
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
        let (previous_mixture, target) = (self.get_mixture(), self.checkpoints.retained[index].clone());
        let newly_skipped_count = rollback.skipped_step_count.saturating_sub(target.skipped_step_count);
        let newly_skipped_count = newly_skipped_count.min(MAX_SKIPPED_STEP_COUNT);
        self.checkpoints.retain_rollback_target(rollback.position);
        let replaced_position = self.checkpoints.supersede_saved_version(self.get_saved_step());
        self.checkpoints.select_timeline(&target);
        self.metering.record_rollback();
        self.restore_warmup(&target);
        let basis_epoch = target.get_basis_epoch();
        let Checkpoint { mut saved, loss_trend, data_position, is_unchecked, .. } = target;
        for (stage_index, stage) in saved.stages.iter_mut().enumerate() {
            stage.holders = self.list_prepared_members(&rollback, stage_index);
        }
        let (step, skipped_step_count) = (saved.position.step, rollback.skipped_step_count);
        let discarded_trend = self.checkpoints.checks.previous_trend.or(self.checkpoints.loss_trend);
        let CheckpointState {
            retained, cancelled_proposals, pending_pins, is_paused_after_rollback, publications, ..
        } = std::mem::take(&mut self.checkpoints);
        self.is_paused |= is_paused_after_rollback && step < self.total_steps;
        self.checkpoints = CheckpointState {
            retained,
            replaced_position,
            cancelled_proposals,
            pending_pins,
            is_paused_after_rollback,
            timeline_epoch: self.next_epoch,
            skipped_step_count,
            loss_trend,
            data_position,
            basis_epoch,
            publications,
            ..Default::default()
        };
        saved.position.epoch = self.next_epoch;
        self.next_epoch += 1;
        (self.saved, self.total_steps) = (Some(saved), self.total_steps.max(step));
        (self.plans, self.depth_change, self.serving.validation) = Default::default();
        if !is_unchecked {
            self.accept_saved_version();
        } else if loss_trend.is_none() {
            self.request_baseline(discarded_trend);
        }
        self.apply_due_changes(&previous_mixture);
        self.skip_scheduled_batches(newly_skipped_count);
        self.checkpoints.record_skipped_batches(step);
        self.abort_attempt();
        // The checkpoint's boundaries are still in the bases of its own epoch.
        self.begin_rotation(self.next_epoch, step)
    }
}
