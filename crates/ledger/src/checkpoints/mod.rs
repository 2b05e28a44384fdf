//! Checkpoints: saved versions that the vetted members of every stage keep (`journal/checkpoints.md`).

mod ancestry;
mod conversion;
mod divergence;
mod expiry;
mod loss_trend;
mod pins;
mod publications;
mod refusals;
mod replaced_version;
mod rollback;
mod served_version;
mod substitutes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::ancestry::Ancestors;
pub use self::divergence::Divergence;
pub use self::loss_trend::BASELINE_SEQUENCE_COUNT;
use self::loss_trend::{LossSample, LossTrend};
use self::pins::PendingPin;
use self::publications::PublishingTerms;
pub use self::publications::{
    ChatTemplate, DEFAULT_MODEL_NAME, Publication, PublicationRefusal, Publications, UnknownModel,
};
use self::refusals::{RefusalPairs, StepRefusals};
pub use self::rollback::{Cancellation, Rollback};
use self::served_version::VersionChecks;
use crate::admission::{FounderAction, Proposal};
use crate::amendments::{DataPosition, MAX_SKIPPED_POSITION};
use crate::version::{Position, Version};
use crate::{Ledger, MAX_COUNTER, MemberId, Refusal, Save, SavedVersion};

/// Bounds the disk space that founders can claim.
const MAX_PINNED_COUNT: usize = 4;

/// The `[checkpoints]` section of a run's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheckpointConfig {
    /// The steps between periodic checkpoints. `None` means a tenth of the run, but from 10 to 500 steps.
    pub interval_steps: Option<u64>,
    /// How many complete periodic checkpoints are kept.
    pub periodic_count: usize,
    /// A loss is a spike if it exceeds the lowest smoothed loss by this factor, and by one nat.
    pub divergence_loss_ratio: f32,
    /// This many consecutive spikes pause the run. With 0, no loss does.
    pub divergence_step_count: u64,
}

impl Default for CheckpointConfig {
    fn default() -> Self {
        Self { interval_steps: None, periodic_count: 3, divergence_loss_ratio: 1.5, divergence_step_count: 5 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CheckpointKind {
    Periodic,
    /// It stays until the founders release it.
    Pinned,
    /// The version that a rollback replaced, or that the pending one is going to replace.
    Superseded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its holders are the members that have reported the checkpoint's file.
    pub saved: SavedVersion,
    pub kind: CheckpointKind,
    /// Whether every stage has had two holders.
    pub is_complete: bool,
    /// Whether a rollback has left this checkpoint's timeline.
    pub is_abandoned: bool,
    /// Whether the version has passed no check, so that it neither answers nor is recommended.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub is_unchecked: bool,
    /// The smoothed loss when the version passed its check. That of `loss_trend` describes only earlier versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    checked_loss: Option<f32>,
    pub(crate) skipped_step_count: u64,
    /// The steps whose batches 0.3.0 skipped between this checkpoint and the next, possibly in a rollback to this one.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    unattributed_skip_count: u64,
    loss_trend: Option<LossTrend>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) data_position: Option<DataPosition>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) ancestors: Ancestors,
    /// Where the founders' present warm-up began on this version's timeline. `None` if the version predates it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) first_warmup_step: Option<u64>,
    /// `None` if the version is not known to be in a private basis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    publishing: Option<PublishingTerms>,
}

impl Checkpoint {
    pub fn get_version(&self, stage_index: usize) -> Version {
        Version { position: self.saved.position, digest: self.saved.stages[stage_index].digest }
    }

    fn get_smoothed_loss(&self) -> Option<f32> {
        self.checked_loss.or(self.loss_trend.map(|trend| trend.smoothed_loss))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointState {
    /// Those of abandoned timelines, and then the ancestors of the saved version.
    pub retained: Vec<Checkpoint>,
    pub rollback: Option<Rollback>,
    /// Set while the last rollback is one that was cancelled.
    pub cancellation: Option<Cancellation>,
    pub divergence: Option<Divergence>,
    /// The epoch with which the last rollback began the present timeline.
    pub timeline_epoch: u64,
    /// Step `n` trains on the batch that step `n + skipped_step_count` would have had.
    pub skipped_step_count: u64,
    loss_trend: Option<LossTrend>,
    /// Those since the last saved step, in a ledger of 0.3.0.
    refusals: RefusalPairs,
    /// That of the saved version. Without scheduled changes it follows from the step and `skipped_step_count`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) data_position: Option<DataPosition>,
    /// The checkpoint, of any kind, with the version that the last rollback replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaced_position: Option<Position>,
    /// By proposal ID. Every other executed proposal of a rollback or a pin is pending or has taken effect.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    cancelled_proposals: BTreeMap<[u8; 16], Cancellation>,
    /// Whether the run was paused when the founders ended it, so that a rollback must not restart training.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) is_paused_after_rollback: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    step_refusals: BTreeMap<u64, StepRefusals>,
    /// The steps that have too few targets so far to be compared with `loss_trend`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pending_sample: Option<LossSample>,
    /// The checkpoint that answers requests while spikes keep the smoothed loss above the limit, until the run pauses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_position: Option<Position>,
    /// The ledger index at which the last checkpoint was taken.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    last_checkpoint_index: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pending_pins: BTreeMap<Position, PendingPin>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    checks: VersionChecks,
    /// Identifies the private basis of the saved version: the first epoch in which it was recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    basis_epoch: Option<u64>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub publications: Publications,
}

impl CheckpointState {
    /// Whether `checkpoint` undoes a rollback. A periodic one keeps its kind, so the next rollback does not drop it.
    pub fn is_superseded(&self, checkpoint: &Checkpoint) -> bool {
        let is_replaced = checkpoint.is_abandoned && self.replaced_position == Some(checkpoint.saved.position);
        checkpoint.kind == CheckpointKind::Superseded || (checkpoint.kind == CheckpointKind::Periodic && is_replaced)
    }

    /// Whether a new request may share the pinned version at `position`, which is not the served one.
    pub(crate) fn is_shareable(&self, position: Position) -> bool {
        self.get_served_checkpoint().is_none() && position.epoch >= self.timeline_epoch
    }

    pub fn find_checkpoint(&self, position: Position) -> Option<&Checkpoint> {
        self.retained.iter().find(|checkpoint| checkpoint.saved.position == position)
    }

    /// The checkpoint that answers requests instead of a version that has diverged, or may have, or that is lost.
    pub fn get_served_checkpoint(&self) -> Option<&Checkpoint> {
        let position = self.fallback_position.or(self.checks.baseline_position);
        self.find_checkpoint(self.divergence.as_ref().map_or(position, |cause| cause.served_position)?)
    }

    pub(crate) fn is_well_formed(&self, stage_count: usize) -> bool {
        let is_well_formed = |checkpoint @ Checkpoint { saved, ancestors, .. }: &Checkpoint| {
            saved.stages.len() == stage_count
                && saved.position.step < MAX_COUNTER
                && checkpoint.get_data_cursor().is_well_formed()
                && ancestors.iter().all(|(position, cursor)| position.step < MAX_COUNTER && cursor.is_well_formed())
        };
        self.data_position.iter().all(DataPosition::is_well_formed)
            && self.retained.iter().all(is_well_formed)
            && self.checks.list_versions().all(|version| version.stages.len() == stage_count)
            && self.skipped_step_count <= rollback::MAX_SKIPPED_STEP_COUNT
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CheckpointCommand {
    /// Lists the checkpoints on one member's disk.
    ReportFiles {
        member_id: MemberId,
        incarnation: u64,
        positions: Vec<Position>,
        /// The `Rollback::attempt` whose checkpoint the member has verified and loaded.
        prepared_attempt: Option<u64>,
    },
    CompleteRollback {
        attempt: u64,
    },
    /// The member has the version of a pending pin, or of the checkpoint that undoes the pending rollback, neither in memory
    /// nor on disk.
    ReportLostPin {
        member_id: MemberId,
        position: Position,
    },
    /// A gateway has scored at least `BASELINE_SEQUENCE_COUNT` random training sequences with the version at `position`.
    /// `loss` is `f32::MAX` if it is not finite, or if a stage has lost the version that should give a baseline.
    ReportCheck {
        position: Position,
        loss: f32,
    },
    /// A stage has lost the served version at `position`, or there is none, and no check has replaced it in time.
    ReportLostVersion {
        position: Option<Position>,
    },
}

impl CheckpointCommand {
    pub fn accepts_proposer(&self, ledger: &Ledger, proposer: MemberId) -> bool {
        ledger.is_quorum_member(proposer)
            && match *self {
                Self::ReportFiles { member_id, .. } => member_id == proposer,
                Self::CompleteRollback { .. } => true,
                Self::ReportCheck { .. } | Self::ReportLostVersion { .. } => {
                    ledger.get_member_stage(proposer) == Some(0)
                }
                Self::ReportLostPin { member_id, position } => {
                    member_id == proposer && ledger.awaits_loss_report(position, member_id)
                }
            }
    }
}

/// Why a checkpoint cannot be pinned, released or restored.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CheckpointRefusal {
    #[error("the run has not saved its initial weights")]
    NoSavedVersion,
    #[error(
        "{MAX_PINNED_COUNT} checkpoints are pinned, which is the limit; release one with `propose release-checkpoint`"
    )]
    TooManyPins,
    #[error("step {step} is not among the eligible checkpoints, whose steps are {steps:?}")]
    UnknownStep { step: u64, steps: BTreeSet<u64> },
    #[error("no eligible checkpoint of step {step} has epoch {epoch}; their epochs are {epochs:?}")]
    UnknownEpoch { step: u64, epoch: u64, epochs: Vec<u64> },
    #[error(
        "step {step} has only checkpoints of abandoned timelines, with the epochs {epochs:?}; select one with --epoch"
    )]
    AmbiguousStep { step: u64, epochs: Vec<u64> },
    #[error(
        "the present timeline's checkpoint of step {step} is incomplete; wait for it, or select another with --epoch"
    )]
    IncompleteCheckpoint { step: u64 },
    #[error("no available member of stage {stage_index} holds the checkpoint of step {step}")]
    NoHolder { step: u64, stage_index: usize },
    #[error("the run would skip {0} steps of data, but the limit is {limit}", limit = rollback::MAX_SKIPPED_STEP_COUNT)]
    TooManySkippedSteps(u64),
    #[error("skipping {0} steps would take a dataset's position beyond {MAX_SKIPPED_POSITION} sequences")]
    TooManySkippedSequences(u64),
    #[error("no rollback of attempt {0} is prepared in every stage")]
    UnpreparedRollback(u64),
    #[error(transparent)]
    Publication(#[from] PublicationRefusal),
    #[error(
        "release 0.3.0 skipped the batches of {skip_count} steps at or after step {step}, without recording where; pass \
         --skip-steps {skip_count} to continue after them, or another positive count"
    )]
    UnattributedSkip { step: u64, skip_count: u64 },
}

impl Ledger {
    /// The holders of `checkpoint` that have access to `stage_index`.
    pub fn get_checkpoint_holders<'a>(
        &'a self,
        checkpoint: &'a Checkpoint,
        stage_index: usize,
    ) -> impl Iterator<Item = &'a MemberId> + Clone {
        checkpoint.saved.stages[stage_index].holders.iter().filter(|member_id| self.admission.is_active(**member_id))
    }

    /// Returns the lowest holder count of any stage, and that stage's index.
    pub fn find_min_holder_count(&self, checkpoint: &Checkpoint) -> (usize, usize) {
        let count_holders = |index| (self.count_quorum_members(self.get_checkpoint_holders(checkpoint, index)), index);
        (0..self.get_stage_count()).map(count_holders).min().unwrap_or_default()
    }

    /// Whether the executed `proposal` still waits for the replicas to write or to load a checkpoint.
    pub fn awaits_checkpoint(&self, proposal: &Proposal) -> bool {
        match proposal.terms.action {
            FounderAction::PinCheckpoint => self.awaits_pin(proposal),
            FounderAction::PublishModel { ref name, .. } => self.awaits_publication(name),
            ref action => {
                let is_own = |rollback: &Rollback| rollback.proposal_id.is_none_or(|id| id == proposal.terms.id);
                action.is_rollback() && self.checkpoints.rollback.as_ref().is_some_and(is_own)
            }
        }
    }

    /// Whether a report of `member_id` that it lacks the checkpoint at `position` would change the ledger.
    pub fn awaits_loss_report(&self, position: Position, member_id: MemberId) -> bool {
        self.awaits_pin_loss_report(position, member_id) || self.awaits_replaced_loss_report(position, member_id)
    }

    pub(crate) fn apply_checkpoint_command(&mut self, command: &CheckpointCommand) -> Result<(), Refusal> {
        match *command {
            CheckpointCommand::CompleteRollback { attempt } => self.complete_rollback(attempt)?,
            CheckpointCommand::ReportCheck { position, loss } => self.record_version_check(position, loss),
            CheckpointCommand::ReportLostVersion { position } => self.record_lost_version(position),
            CheckpointCommand::ReportLostPin { member_id, position } => {
                self.record_lost_pin(position, member_id);
                self.record_lost_replaced_checkpoint(position, member_id);
            }
            CheckpointCommand::ReportFiles { member_id, incarnation, ref positions, prepared_attempt } => {
                if self.members.get(&member_id).is_none_or(|member| member.incarnation != incarnation) {
                    return Err(Refusal::UnknownMember(member_id));
                }
                self.set_checkpoint_files(member_id, positions, prepared_attempt);
            }
        }
        self.expire_checkpoints();
        Ok(())
    }

    fn set_checkpoint_files(&mut self, member_id: MemberId, positions: &[Position], prepared_attempt: Option<u64>) {
        let Some(stage_index) = self.get_member_stage(member_id) else { return };
        let update_members = |member_ids: &mut BTreeSet<MemberId>, is_included: bool| {
            member_ids.retain(|id| *id != member_id && self.admission.is_active(*id));
            member_ids.extend(is_included.then_some(member_id));
        };
        for Checkpoint { saved, .. } in &mut self.checkpoints.retained {
            update_members(&mut saved.stages[stage_index].holders, positions.contains(&saved.position));
        }
        if let Some(rollback) = &mut self.checkpoints.rollback {
            update_members(&mut rollback.prepared_members, prepared_attempt == Some(rollback.attempt));
        }
    }

    /// Runs after every entry, because holders, settings and the checkpoints in use may have changed.
    pub(crate) fn cancel_impossible_rollback(&mut self) {
        self.cancel_sourceless_rollback();
        self.renew_replaced_checkpoint();
        self.replace_lost_served_checkpoint();
        self.reject_versions_before_rollback();
        self.record_missing_chat_templates();
        self.expire_checkpoints();
    }

    /// Converts the checkpoints of a run that began before 0.4.0.
    pub(crate) fn convert_checkpoints(&mut self) {
        let pairs = std::mem::take(&mut self.checkpoints.refusals);
        if !pairs.is_empty() {
            let refusals = StepRefusals { pairs, ..StepRefusals::default() };
            self.checkpoints.step_refusals.insert(self.get_saved_step() + 1, refusals);
        }
        self.checkpoints.infer_ancestors();
        self.checkpoints.record_skipped_batches(self.get_saved_step());
        let first_warmup_step = self.get_first_warmup_step();
        for checkpoint in &mut self.checkpoints.retained {
            checkpoint.first_warmup_step = first_warmup_step.filter(|step| *step <= checkpoint.saved.position.step);
        }
    }

    /// Runs after each save. `is_new_step` is false for a rotation's fold.
    pub(crate) fn record_save(&mut self, save: &Save, is_new_step: bool) {
        if is_new_step {
            self.record_saved_step(save);
        }
        self.follow_saved_version();
    }

    fn record_saved_step(&mut self, save: &Save) {
        self.reset_failed_checks();
        self.checkpoints.step_refusals.retain(|step, _| *step > save.position.step);
        let ignored_count = save.ignored_target_count.unwrap_or(0);
        let target_count = (self.get_config().training.batch_tokens as u64).saturating_sub(ignored_count);
        let is_spike = save.training_loss.is_some_and(|loss| self.record_training_loss(loss, target_count));
        let interval = self.get_config().checkpoints.interval_steps.unwrap_or((self.total_steps / 10).clamp(10, 500));
        if !is_spike && self.get_saved_step().is_multiple_of(interval) {
            self.add_periodic_checkpoint();
        }
    }

    pub(crate) fn add_periodic_checkpoint(&mut self) {
        // An incomplete checkpoint gets the time of two intervals.
        let is_pending =
            |checkpoint: &Checkpoint| checkpoint.kind == CheckpointKind::Periodic && !checkpoint.is_complete;
        let last_position = self.checkpoints.retained.last().map(|checkpoint| checkpoint.saved.position);
        self.checkpoints
            .retained
            .retain(|checkpoint| !is_pending(checkpoint) || Some(checkpoint.saved.position) == last_position);
        self.add_checkpoint(CheckpointKind::Periodic);
    }

    fn add_checkpoint(&mut self, kind: CheckpointKind) {
        let Some(saved) = self.copy_saved_version() else { return };
        let CheckpointState { skipped_step_count, loss_trend, .. } = self.checkpoints;
        self.checkpoints.last_checkpoint_index = self.index;
        self.checkpoints.retained.push(Checkpoint {
            ancestors: self.checkpoints.collect_saved_ancestors(),
            first_warmup_step: self.get_first_warmup_step().filter(|step| *step <= saved.position.step),
            saved,
            kind,
            is_complete: false,
            is_abandoned: false,
            is_unchecked: self.get_served_position() != self.get_saved_position(),
            checked_loss: None,
            unattributed_skip_count: 0,
            skipped_step_count,
            loss_trend,
            data_position: self.checkpoints.data_position.clone(),
            publishing: self.create_publishing_terms(),
        });
    }

    /// Returns the index of a checkpoint that differs from the saved version only by folds, and is not lost.
    fn find_current_checkpoint(&self) -> Option<usize> {
        let (last, position) = (self.checkpoints.retained.last()?, self.get_saved_position()?);
        let is_usable = last.saved.position == position || self.find_min_holder_count(last).0 >= 2;
        (last.saved.position.step == position.step && is_usable).then_some(self.checkpoints.retained.len() - 1)
    }

    pub(crate) fn pin_checkpoint(&mut self, proposal: &Proposal) -> Result<(), CheckpointRefusal> {
        self.saved.as_ref().ok_or(CheckpointRefusal::NoSavedVersion)?;
        let current_index = self.find_current_checkpoint();
        let others = self.checkpoints.retained.iter().enumerate().filter(|(index, _)| Some(*index) != current_index);
        if others.filter(|(_, checkpoint)| checkpoint.kind == CheckpointKind::Pinned).count() >= MAX_PINNED_COUNT {
            return Err(CheckpointRefusal::TooManyPins);
        }
        let current = current_index.map(|index| &self.checkpoints.retained[index]);
        let was_periodic = current.is_some_and(|other| other.kind == CheckpointKind::Periodic && !other.is_complete);
        match current_index {
            Some(index) => self.checkpoints.retained[index].kind = CheckpointKind::Pinned,
            None => self.add_checkpoint(CheckpointKind::Pinned),
        }
        let retained = &self.checkpoints.retained;
        self.record_pin(retained[retained.len() - 1].saved.position, proposal, was_periodic);
        Ok(())
    }

    /// The checkpoint then expires like a periodic one.
    pub(crate) fn release_checkpoint(&mut self, step: u64, epoch: Option<u64>) -> Result<(), CheckpointRefusal> {
        let index = self.find_checkpoint_index(step, epoch, |checkpoint| checkpoint.kind == CheckpointKind::Pinned)?;
        self.checkpoints.check_unpublished(self.checkpoints.retained[index].saved.position)?;
        self.checkpoints.retained[index].kind = CheckpointKind::Periodic;
        self.expire_checkpoints();
        Ok(())
    }

    /// Like [`Self::find_checkpoint_index`], for complete checkpoints. Without `epoch`, an abandoned one does not stand in for
    /// the present timeline's incomplete one, and is selected at all only if `allows_abandoned`.
    fn find_complete_checkpoint(
        &self,
        step: u64,
        epoch: Option<u64>,
        allows_abandoned: bool,
    ) -> Result<usize, CheckpointRefusal> {
        let index = self.find_checkpoint_index(step, epoch, |checkpoint| checkpoint.is_complete)?;
        let found = &self.checkpoints.retained[index];
        let is_pending = |it: &Checkpoint| it.saved.position.step == step && it.kind != CheckpointKind::Superseded;
        if epoch.is_some() || !found.is_abandoned || self.awaits_upgrade() {
            Ok(index)
        } else if self.checkpoints.list_ancestors().any(is_pending) {
            Err(CheckpointRefusal::IncompleteCheckpoint { step })
        } else {
            let epochs = vec![found.saved.position.epoch];
            allows_abandoned.then_some(index).ok_or(CheckpointRefusal::AmbiguousStep { step, epochs })
        }
    }

    /// `epoch` selects among the checkpoints of `step`, of which each timeline can have one. The default is the present one's.
    fn find_checkpoint_index(
        &self,
        step: u64,
        epoch: Option<u64>,
        is_eligible: impl Fn(&Checkpoint) -> bool,
    ) -> Result<usize, CheckpointRefusal> {
        let eligible = self.checkpoints.retained.iter().enumerate().filter(|(_, checkpoint)| is_eligible(checkpoint));
        let positions = eligible.map(|(index, checkpoint)| (index, checkpoint.saved.position));
        let candidates = positions.clone().filter(|(_, position)| position.step == step);
        let epochs = Vec::from_iter(candidates.clone().map(|(_, position)| position.epoch));
        let Some(&last_epoch) = epochs.last() else {
            let steps = positions.map(|(_, position)| position.step).collect();
            return Err(CheckpointRefusal::UnknownStep { step, steps });
        };
        let is_ambiguous =
            epochs.len() > 1 && candidates.clone().all(|(index, _)| self.checkpoints.retained[index].is_abandoned);
        if epoch.is_none() && is_ambiguous {
            return Err(CheckpointRefusal::AmbiguousStep { step, epochs });
        }
        let epoch = epoch.unwrap_or(last_epoch);
        let index = candidates.rev().find(|(_, position)| position.epoch == epoch).map(|(index, _)| index);
        index.ok_or(CheckpointRefusal::UnknownEpoch { step, epoch, epochs })
    }
}
