//! Which version answers requests: only one that has passed a check (`journal/checked-versions.md`).
//!
//! During training, the losses of later steps check one candidate at a time. Otherwise a gateway scores the saved version.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::CheckpointState;
use super::divergence::Symptom;
use super::loss_trend::{BASELINE_SEQUENCE_COUNT, LossTrend, MAX_LOSS, bound_loss};
use crate::serving::Purpose;
use crate::version::{Position, Version};
use crate::{Ledger, SavedStage, SavedVersion};

/// A check of release 0.5.0 scored at most this many tokens.
const RELEASED_CHECK_TOKEN_COUNT: usize = 2048;

/// Replicas keep these versions only in memory, so the ledger records no holders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct VersionChecks {
    /// The newest version that has passed a check.
    passed: Option<SavedVersion>,
    /// The version that replaces `passed` once every stage's weights of it have given a loss without a spike.
    candidate: Option<SavedVersion>,
    /// The last step whose loss was a spike, or the target of a later rollback. Later losses do not pass the versions before it.
    last_spike_step: u64,
    /// The failed checks of the saved step by gateways.
    failure_count: u64,
    /// Set from a change of datasets until a gateway has scored `passed` on the new ones. The training losses cannot
    /// give that baseline, because their versions may have diverged.
    awaits_baseline: bool,
    /// The checkpoint that gives an awaited baseline, and answers unless it is abandoned, while there is no `passed` version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub baseline_position: Option<Position>,
    /// The trend on the previous datasets, until a checked version has given a baseline on the present ones. If none can,
    /// a version passes only within its limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_trend: Option<LossTrend>,
}

impl VersionChecks {
    pub fn list_versions(&self) -> impl Iterator<Item = &SavedVersion> {
        self.passed.iter().chain(&self.candidate)
    }

    pub fn serve_substitute(&mut self, position: Option<Position>) {
        (self.passed, self.baseline_position) = (None, position);
        self.awaits_baseline |= self.previous_trend.is_some();
    }
}

impl CheckpointState {
    /// The version that a new request pins. Scoring also gets the unchecked `saved` version, because checks use it.
    pub(crate) fn select_version<'a>(
        &'a self,
        purpose: Purpose,
        saved: Option<&'a SavedVersion>,
    ) -> Option<&'a SavedVersion> {
        let gets_saved_version = purpose == Purpose::Scoring && !self.awaits_baseline();
        let checkpoint = self.get_served_checkpoint().filter(|_| !(gets_saved_version && self.serves_substitute()));
        checkpoint.map(|it| &it.saved).or(if gets_saved_version { saved } else { self.checks.passed.as_ref() })
    }

    /// Whether a checkpoint answers only because no later checked version is left.
    pub fn serves_substitute(&self) -> bool {
        self.divergence.is_none() && self.fallback_position.is_none() && self.checks.baseline_position.is_some()
    }

    /// Whether the checkpoint that gives the baseline is abandoned. It is then scored, but does not answer.
    pub(crate) fn has_abandoned_baseline(&self) -> bool {
        self.serves_substitute() && self.get_served_checkpoint().is_some_and(|checkpoint| checkpoint.is_abandoned)
    }

    /// Whether a gateway must score the served version before any later one can pass.
    pub fn awaits_baseline(&self) -> bool {
        self.checks.awaits_baseline && self.select_baseline_version().is_some()
    }

    /// Whether later losses, or a gateway's score, can still pass the unchecked `step` of the present timeline.
    pub(super) fn can_pass_check(&self, step: u64) -> bool {
        self.divergence.is_none() && step >= self.checks.last_spike_step
    }

    fn select_baseline_version(&self) -> Option<&SavedVersion> {
        let checkpoint = self.checks.baseline_position.and_then(|position| self.find_checkpoint(position));
        self.checks.passed.as_ref().or(checkpoint.map(|checkpoint| &checkpoint.saved))
    }

    fn pass_checkpoints(&mut self, steps: RangeInclusive<u64>, smoothed_loss: Option<f32>) {
        for checkpoint in &mut self.retained {
            let lacks_loss = checkpoint.is_unchecked || checkpoint.get_smoothed_loss().is_none();
            if lacks_loss && !checkpoint.is_abandoned && steps.contains(&checkpoint.saved.position.step) {
                (checkpoint.is_unchecked, checkpoint.checked_loss) = (false, smoothed_loss);
            }
        }
    }
}

impl Ledger {
    /// The position of the version that new answers use.
    pub fn get_served_position(&self) -> Option<Position> {
        self.select_position(Purpose::Generation)
    }

    /// The position of the served version, or of the abandoned checkpoint that gives a baseline in its absence.
    pub fn get_checked_position(&self) -> Option<Position> {
        Some(self.checkpoints.select_version(Purpose::Generation, None)?.position)
    }

    /// The served version and the candidate for its successor, in that order.
    pub fn list_serving_versions(&self, stage_index: usize) -> impl Iterator<Item = Version> {
        let served = self.checkpoints.select_version(Purpose::Generation, None);
        (served.into_iter().chain(&self.checkpoints.checks.candidate))
            .map(move |saved| Version { position: saved.position, digest: saved.stages[stage_index].digest })
    }

    /// Whether a gateway's check could make the saved version the served one.
    pub fn accepts_version_check(&self) -> bool {
        let CheckpointState { divergence, fallback_position, rollback, .. } = &self.checkpoints;
        self.get_served_position() != self.get_saved_position()
            && divergence.is_none()
            && fallback_position.is_none()
            && rollback.is_none()
            && !(self.is_training() && self.exceeds_previous_limit())
    }

    /// Whether no checked version can give a baseline on the present datasets, and the loss would be a spike on the
    /// previous ones. Harder data and a divergence then look the same, so training continues but no version passes.
    pub fn exceeds_previous_limit(&self) -> bool {
        let CheckpointState { checks, loss_trend, .. } = &self.checkpoints;
        let exceeds_limit = |(previous, present): (LossTrend, LossTrend)| {
            previous.is_spike(present.smoothed_loss, &self.get_config().checkpoints)
        };
        !self.checkpoints.awaits_baseline() && checks.previous_trend.zip(*loss_trend).is_some_and(exceeds_limit)
    }

    /// Serves the saved version without a further check.
    pub fn accept_saved_version(&mut self) {
        self.copy_saved_version().into_iter().for_each(|saved| self.pass_version(saved));
    }

    /// Returns the saved version without its holders.
    pub(super) fn copy_saved_version(&self) -> Option<SavedVersion> {
        let mut saved = self.saved.clone()?;
        saved.stages.iter_mut().for_each(|stage| stage.holders.clear());
        Some(saved)
    }

    fn pass_version(&mut self, version: SavedVersion) {
        let step = version.position.step;
        self.checkpoints.pass_checkpoints(step..=step, None);
        let checks = &mut self.checkpoints.checks;
        checks.candidate.take_if(|candidate| candidate.position.step <= step);
        (checks.passed, checks.awaits_baseline, checks.baseline_position) = (Some(version), false, None);
        checks.previous_trend = None;
    }

    /// Runs after each save. A fold keeps the model's function, so its result replaces the previous epoch's version.
    pub(super) fn follow_saved_version(&mut self) {
        let (step, saved) = (self.get_saved_step(), self.copy_saved_version());
        let (is_replay, checks) = (self.has_raft_rules(), &mut self.checkpoints.checks);
        // An entry of an earlier release pins and reserves the saved version.
        if step == 0 || is_replay || checks.passed.as_ref().is_some_and(|passed| passed.position.step == step) {
            self.accept_saved_version();
        } else if checks.candidate.as_ref().is_none_or(|candidate| candidate.position.step == step) {
            checks.candidate = saved;
        }
    }

    /// Judges the earlier versions by the `loss` of the steps from `first_step` to the saved one.
    pub(super) fn check_versions_by_loss(&mut self, first_step: u64, loss: f32, is_spike: bool) {
        if is_spike {
            return self.reject_unchecked_versions();
        }
        if self.checkpoints.awaits_baseline() {
            return;
        }
        if self.checkpoints.checks.previous_trend.is_some_and(|it| it.is_spike(loss, &self.get_config().checkpoints)) {
            return self.reject_unchecked_versions();
        }
        // The stage with the largest lag has run `first_step` on this step's version or on a later one.
        let Some(last_checked_step) = first_step.checked_sub(self.get_config().get_max_depth()) else { return };
        let state = &mut self.checkpoints;
        let checked_steps = state.checks.last_spike_step..=last_checked_step;
        state.pass_checkpoints(checked_steps.clone(), state.loss_trend.map(|trend| trend.smoothed_loss));
        if let Some(version) = state.checks.candidate.take_if(|other| checked_steps.contains(&other.position.step)) {
            self.pass_version(version);
        }
    }

    pub(super) fn reject_unchecked_versions(&mut self) {
        (self.checkpoints.checks.candidate, self.checkpoints.checks.last_spike_step) = (None, self.get_saved_step());
    }

    /// The losses after a rollback say nothing about the checkpoints before its target, which may have failed their checks.
    /// This runs after every entry, so that it also covers the rollback of a stored ledger.
    pub(super) fn reject_versions_before_rollback(&mut self) {
        let target = self.checkpoints.find_rollback_target();
        if let Some(step) = target.map(|target| target.saved.position.step).filter(|_| !self.awaits_upgrade()) {
            self.checkpoints.checks.last_spike_step = self.checkpoints.checks.last_spike_step.max(step);
        }
    }

    pub(super) fn reset_failed_checks(&mut self) {
        self.checkpoints.checks.failure_count = 0;
    }

    fn find_baseline_checkpoint(&self) -> Option<Position> {
        // Every checked ancestor of a pinned rollback target may have expired.
        let checked = self.checkpoints.retained.iter().rfind(|checkpoint| checkpoint.can_answer());
        self.find_best_checkpoint().or(checked.map(|checkpoint| checkpoint.saved.position))
    }

    /// Whether the checkpoint at `position` is on a disk of every stage, so that failed requests do not prove its loss.
    pub fn is_checkpoint_held(&self, position: Position) -> bool {
        let checkpoint = self.checkpoints.find_checkpoint(position);
        checkpoint.is_some_and(|checkpoint| self.find_min_holder_count(checkpoint).0 > 0)
    }

    /// Runs when the run is left without a loss on the present datasets. `discarded_trend` is the one that it had.
    pub(super) fn request_baseline(&mut self, discarded_trend: Option<LossTrend>) {
        let (saved_step, position) = (self.get_saved_step(), self.find_baseline_checkpoint());
        // The charges of a stored entry need the versions that its release has passed.
        let discarded_trend = discarded_trend.filter(|_| !self.awaits_upgrade());
        let checks = &mut self.checkpoints.checks;
        checks.baseline_position = position.filter(|_| checks.passed.is_none());
        checks.awaits_baseline = checks.baseline_position.is_some()
            || checks.passed.as_ref().is_some_and(|passed| passed.position.step < saved_step);
        let is_saved_checked = checks.passed.is_some() && !checks.awaits_baseline;
        checks.previous_trend = checks.previous_trend.or(discarded_trend).filter(|_| !is_saved_checked);
    }

    /// The served version's `loss` on the new datasets becomes the baseline, unless enough training losses agree with it.
    /// `MAX_LOSS` reports that version as lost. A checked checkpoint then takes its role.
    fn record_baseline(&mut self, loss: f32) {
        if loss >= MAX_LOSS && self.find_baseline_checkpoint().is_some_and(|it| self.is_checkpoint_held(it)) {
            self.checkpoints.checks.passed = None;
            return self.request_baseline(None);
        }
        let (is_replay, config, state) = (self.awaits_upgrade(), &self.genesis.config, &mut self.checkpoints);
        state.checks.awaits_baseline = false;
        if loss >= MAX_LOSS {
            state.checks.baseline_position = None;
            state.checks.passed.take_if(|_| state.checks.previous_trend.is_some());
            return;
        }
        // A stored entry must not pause the run where its release did not.
        let released_token_count = config.serving.validation_tokens.min(RELEASED_CHECK_TOKEN_COUNT);
        let sequence_count = match is_replay {
            true => released_token_count.div_ceil(config.model.sequence_length) as u64,
            false => BASELINE_SEQUENCE_COUNT,
        };
        let mut baseline = LossTrend::new(loss);
        baseline.add_sample(loss, sequence_count, 1, &config.checkpoints);
        let agrees = |trend: &LossTrend| {
            (is_replay || trend.has_complete_baseline())
                && !baseline.is_spike(trend.min_smoothed_loss, &config.checkpoints)
        };
        (state.loss_trend, state.checks.previous_trend) = (state.loss_trend.filter(agrees).or(Some(baseline)), None);
    }

    /// Records the `loss` that a gateway has measured at `position`, which it has pinned.
    pub(super) fn record_version_check(&mut self, position: Position, loss: f32) {
        if self.checkpoints.awaits_baseline() && Some(position) == self.get_checked_position() {
            return self.record_baseline(bound_loss(loss));
        }
        if !self.accepts_version_check()
            || self.checkpoints.awaits_baseline()
            || !(Some(position) == self.get_saved_position() || self.precedes_saved_position(position))
            || Some(position) <= self.get_served_position()
        {
            return;
        }
        let (config, loss) = (self.get_config().checkpoints.clone(), bound_loss(loss));
        let is_saved_step = position.step == self.get_saved_step();
        let trends = [self.checkpoints.loss_trend, self.checkpoints.checks.previous_trend];
        match trends.into_iter().flatten().find(|trend| trend.is_spike(loss, &config)) {
            // While the run trains, its own losses decide on a pause.
            Some(trend) if is_saved_step && !self.is_training() => {
                self.checkpoints.checks.failure_count = self.checkpoints.checks.failure_count.saturating_add(1);
                if self.checkpoints.checks.failure_count >= config.divergence_step_count {
                    let symptom = Symptom::Loss { loss, min_smoothed_loss: trend.min_smoothed_loss };
                    self.pause_diverged_run(position.step, symptom);
                }
            }
            None if loss < MAX_LOSS => {
                let smoothed_loss = self.checkpoints.loss_trend.map(|trend| trend.smooth_loss(loss));
                // As a later training loss would, the score also passes the steps that were in flight at the stop.
                let last_spike_step = self.checkpoints.checks.last_spike_step;
                let first_step = if self.awaits_upgrade() { position.step } else { last_spike_step.min(position.step) };
                self.checkpoints.pass_checkpoints(first_step..=position.step, smoothed_loss);
                let version =
                    if is_saved_step { self.copy_saved_version() } else { self.find_pinned_version(position) };
                version.into_iter().for_each(|version| self.pass_version(version));
            }
            _ => {}
        }
    }

    fn find_pinned_version(&self, position: Position) -> Option<SavedVersion> {
        let find_stage = |stage_index| {
            let version = self.serving.get_pinned_versions(stage_index).find(|version| version.position == position)?;
            Some(SavedStage { digest: version.digest, holders: Default::default() })
        };
        let stages = (0..self.get_stage_count()).map(find_stage).collect::<Option<_>>()?;
        Some(SavedVersion { position, stages, training_loss: None })
    }
}
