//! Changes of settings and datasets from a named step (`journal/scheduled-changes.md`).
//!
//! All unsaved steps have the same settings: the first step of a change starts only once its predecessor is saved, and
//! in a new attempt.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::settings::select_update_changes;
use super::{AmendmentRefusal, Mixture, SettingChanges};
use crate::version::Digest;
use crate::{Ledger, RunConfig};

const MAX_CHANGE_COUNT: usize = 64;

/// New values for some settings, for the datasets, or for both.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScheduledChange {
    /// `None` applies the change to every step from now on, including those that a rollback repeats.
    pub first_step: Option<u64>,
    pub settings: SettingChanges,
    pub mixture: Option<Mixture>,
}

impl fmt::Display for ScheduledChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let settings = self.settings.iter().map(|(name, text)| format!("{name}={text}").escape_debug().to_string());
        let parts = Vec::from_iter(settings.chain(self.mixture.iter().map(Mixture::to_string)));
        let start = self.first_step.map_or("now".to_owned(), |step| format!("step {step}"));
        write!(formatter, "{} from {start}", parts.join(", "))
    }
}

impl Ledger {
    fn list_changes_until(&self, step: u64) -> impl Iterator<Item = &ScheduledChange> {
        self.amendments.schedule.iter().take_while(move |change| change.first_step <= Some(step))
    }

    /// The changes that start after the next unsaved step.
    pub fn list_pending_changes(&self) -> impl Iterator<Item = &ScheduledChange> {
        self.amendments.schedule.iter().filter(|change| change.first_step > Some(self.get_saved_step() + 1))
    }

    fn collect_setting_changes(&self, step: u64) -> SettingChanges {
        let scheduled = self.list_changes_until(step).flat_map(|change| change.settings.clone());
        self.amendments.settings.clone().into_iter().chain(scheduled).collect()
    }

    /// The settings of the unsaved steps that proposals have changed.
    pub fn get_setting_changes(&self) -> SettingChanges {
        self.collect_setting_changes(self.get_saved_step().saturating_add(1))
    }

    /// Those of [`Self::get_setting_changes`] on which the result of an update depends.
    pub fn get_update_changes(&self) -> SettingChanges {
        select_update_changes(self.get_setting_changes())
    }

    /// The datasets of the unsaved steps.
    pub fn get_mixture(&self) -> Mixture {
        self.get_step_mixture(self.get_saved_step() + 1)
    }

    /// The datasets of `step` and of all later steps, in the order of their use and with repetitions.
    pub fn list_datasets_from(&self, step: u64) -> Vec<Digest> {
        let later_changes = self.amendments.schedule.iter().filter(|change| change.first_step > Some(step));
        let later_digests = later_changes.flat_map(|change| &change.mixture).flat_map(Mixture::list_digests);
        self.get_step_mixture(step).list_digests().chain(later_digests).collect()
    }

    pub(crate) fn get_step_mixture(&self, step: u64) -> Mixture {
        let scheduled = self.list_changes_until(step).filter_map(|change| change.mixture.as_ref());
        let digest = self.amendments.dataset_digest.unwrap_or(Digest(self.genesis.dataset_digest));
        scheduled.last().cloned().unwrap_or_else(|| Mixture::from_dataset(digest))
    }

    /// Divides `steps` at the first step of each change.
    pub(super) fn list_schedule_segments(&self, steps: Range<u64>) -> Vec<(Range<u64>, RunConfig, Mixture)> {
        let first_steps = self.amendments.schedule.iter().filter_map(|change| change.first_step);
        let bounds =
            BTreeSet::from_iter(first_steps.filter(|step| steps.contains(step)).chain([steps.start, steps.end]));
        let create_segment =
            |(&start, &end)| (start..end, self.derive_step_config(start), self.get_step_mixture(start));
        bounds.iter().zip(bounds.iter().skip(1)).map(create_segment).collect()
    }

    /// The tokens of all unsaved steps, with the scheduled changes of the batch.
    pub fn count_remaining_tokens(&self) -> u64 {
        let first_step = self.get_saved_step() + 1;
        let segments = self.list_schedule_segments(first_step..self.total_steps.saturating_add(1).max(first_step));
        let count_tokens = |(steps, config, _): (Range<u64>, RunConfig, _)| {
            (steps.end - steps.start).saturating_mul(config.training.batch_tokens as u64)
        };
        segments.into_iter().map(count_tokens).fold(0, u64::saturating_add)
    }

    /// Returns the configuration of the unsaved steps, and that after each pending change.
    pub fn list_future_configs(&self) -> Vec<RunConfig> {
        let scheduled =
            self.list_pending_changes().filter_map(|change| Some(self.derive_step_config(change.first_step?)));
        std::iter::once(self.get_config().clone()).chain(scheduled).collect()
    }

    pub(crate) fn derive_step_config(&self, step: u64) -> RunConfig {
        if self.amendments.schedule.is_empty() && self.amendments.settings.is_empty() {
            return self.get_config().clone();
        }
        let config = self.genesis.derive_config(&self.collect_setting_changes(step));
        config.expect("validate_schedule has checked every step")
    }

    /// Whether `step` has run or will run with the present settings and datasets.
    pub fn has_settings_of(&self, step: u64) -> bool {
        step > self.amendments.last_change_step && step <= self.get_last_unchanged_step()
    }

    /// The last step before the next change.
    pub(crate) fn get_last_unchanged_step(&self) -> u64 {
        self.list_pending_changes().next().and_then(|change| change.first_step).map_or(u64::MAX, |step| step - 1)
    }

    /// `change` replaces whatever is scheduled for the same setting, or for the datasets, from its first step on.
    pub(crate) fn schedule_change(&mut self, change: &ScheduledChange) -> Result<(), AmendmentRefusal> {
        let next_step = self.get_saved_step() + 1;
        if let Some(first_step) = change.first_step.filter(|step| *step < next_step) {
            return Err(AmendmentRefusal::SavedStep { first_step, next_step });
        }
        change.mixture.iter().try_for_each(Mixture::validate)?;
        let mut amended = self.clone();
        amended.record_data_positions();
        let schedule = &mut amended.amendments.schedule;
        for later in schedule.iter_mut().filter(|other| other.first_step >= change.first_step) {
            later.settings.retain(|name, _| !change.settings.contains_key(name));
            later.mixture.take_if(|_| change.mixture.is_some());
        }
        schedule.insert(schedule.partition_point(|other| other.first_step <= change.first_step), change.clone());
        schedule.retain(|change| !change.settings.is_empty() || change.mixture.is_some());
        if schedule.len() > MAX_CHANGE_COUNT {
            return Err(AmendmentRefusal::InvalidValue(format!(
                "the run has {MAX_CHANGE_COUNT} changes; one without a first step replaces those of its settings"
            )));
        }
        amended.validate_schedule()?;
        amended.apply_due_changes(&self.get_mixture());
        if !amended.is_well_formed() {
            let reason = format!("with {change}, the run's token count or data position would overflow");
            return Err(AmendmentRefusal::InvalidValue(reason));
        }
        amended.abort_attempt();
        *self = amended;
        Ok(())
    }

    /// Checks the settings of every step, because a rollback can return to any of them.
    pub(super) fn validate_schedule(&self) -> Result<(), AmendmentRefusal> {
        self.genesis.derive_config(&self.collect_setting_changes(0))?;
        for change in &self.amendments.schedule {
            change.mixture.iter().try_for_each(Mixture::validate)?;
            if let Some(step) = change.first_step {
                self.genesis
                    .derive_config(&self.collect_setting_changes(step))
                    .map_err(|error| AmendmentRefusal::InvalidValue(format!("from step {step}, {error}")))?;
            }
        }
        Ok(())
    }

    /// Whether the step after the saved one is the first of a change.
    pub(crate) fn is_change_due(&self) -> bool {
        self.amendments.schedule.iter().any(|change| change.first_step == Some(self.get_saved_step() + 1))
    }

    /// Adopts the settings of the step after the saved one. The caller aborts the attempt.
    pub(crate) fn apply_due_changes(&mut self, previous_mixture: &Mixture) {
        if self.amendments.schedule.is_empty() {
            return;
        }
        let previous = self.genesis.clone();
        self.refresh_config();
        self.amendments.last_change_step = self.get_saved_step();
        if self.get_config().get_microbatch_count() != previous.config.get_microbatch_count() {
            self.plans.clear();
        }
        if self.get_mixture() != *previous_mixture || self.get_config().model != previous.config.model {
            self.forget_losses();
        }
    }

    pub(super) fn refresh_config(&mut self) {
        let config = self.derive_step_config(self.get_saved_step().saturating_add(1));
        self.genesis = Arc::new(self.genesis.replace_config(config));
    }
}
