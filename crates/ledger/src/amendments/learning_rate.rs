//! The founders' factors on the learning-rate schedule.

use serde::{Deserialize, Serialize};
use shapeshift_model::MAX_LEARNING_RATE_SCALE;

use super::AmendmentRefusal;
use crate::Ledger;
use crate::checkpoints::Checkpoint;

const MAX_PERIOD_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LearningRateChange {
    /// Multiplies the scheduled rates. It replaces the previous factor.
    pub factor: f32,
    /// `None` applies the factor to every step from now on, including those that a rollback repeats.
    pub first_step: Option<u64>,
    /// The number of steps over which the factor rises from 0.
    pub warmup_step_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LearningRatePeriod {
    change: LearningRateChange,
    first_warmup_step: u64,
}

impl Ledger {
    /// The factor on the peak learning rates in the unsaved `step`.
    pub fn get_learning_rate_scale(&self, step: u64) -> f32 {
        self.get_config().optimizer.get_learning_rate_scale(step, self.total_steps)
            * self.get_learning_rate_factor(step)
    }

    /// The founders' part of [`Self::get_learning_rate_scale`].
    pub fn get_learning_rate_factor(&self, step: u64) -> f32 {
        let period =
            self.amendments.learning_rate_periods.iter().rfind(|period| period.change.first_step <= Some(step));
        period.map_or(1.0, |LearningRatePeriod { change, first_warmup_step }| {
            let warmup_index = step.checked_sub(*first_warmup_step).filter(|index| *index < change.warmup_step_count);
            change.factor * warmup_index.map_or(1.0, |index| (index + 1) as f32 / change.warmup_step_count as f32)
        })
    }

    /// Where the warm-up of the factor without a first step begins on the present timeline.
    pub(crate) fn get_first_warmup_step(&self) -> Option<u64> {
        let period = self.amendments.learning_rate_periods.first().filter(|period| period.change.first_step.is_none());
        period.filter(|period| period.change.warmup_step_count > 0).map(|period| period.first_warmup_step)
    }

    /// Continues that warm-up as on the timeline of `target`, or begins it after a checkpoint that predates it.
    pub(crate) fn restore_warmup(&mut self, target: &Checkpoint) {
        if self.get_first_warmup_step().is_some() {
            self.amendments.learning_rate_periods[0].first_warmup_step =
                target.first_warmup_step.unwrap_or(target.saved.position.step + 1);
        }
    }

    pub(crate) fn change_learning_rate(&mut self, change: LearningRateChange) -> Result<(), AmendmentRefusal> {
        let (LearningRateChange { factor, first_step, .. }, next_step) = (change, self.get_saved_step() + 1);
        let periods = &mut self.amendments.learning_rate_periods;
        let earlier_count = periods.partition_point(|period| period.change.first_step < first_step);
        let first_warmup_step = first_step.unwrap_or(next_step);
        let reason = if !(0.0..=MAX_LEARNING_RATE_SCALE).contains(&factor) {
            format!("the factor is {factor}, but must be between 0 and {MAX_LEARNING_RATE_SCALE}")
        } else if first_warmup_step < next_step {
            return Err(AmendmentRefusal::SavedStep { first_step: first_warmup_step, next_step });
        } else if earlier_count >= MAX_PERIOD_COUNT {
            format!("the schedule has {MAX_PERIOD_COUNT} factors; one without a first step replaces them all")
        } else {
            periods.splice(earlier_count.., [LearningRatePeriod { change, first_warmup_step }]);
            if first_step.is_none() {
                self.checkpoints.retained.iter_mut().for_each(|checkpoint| checkpoint.first_warmup_step = None);
            }
            self.abort_attempt();
            return Ok(());
        };
        Err(AmendmentRefusal::InvalidValue(reason))
    }
}
