//! Takes the work away from a replica whose updates end much later than its peers' (`journal/bugs/slow-update-sets-the-pace.md`).
//!
//! Its passes with fresh weights wait for its update, and a smaller share does not shorten that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::cost_model::{CostModel, ReplicaCost};
use super::measurements::{Performances, find_quantile};
use super::share_limits::exclude_replicas;

const SAMPLE_COUNT: usize = 3;
/// A shorter update is not reported.
const MIN_DURATION: Duration = Duration::from_secs(1);
/// A replica loses its work if it delays a step by this multiple of the time that the others would need for that work.
const MIN_GAIN_FACTOR: f64 = 2.0;
/// Saves need the votes of the others.
const MAX_IDLE_FRACTION_DIVISOR: usize = 3;

/// Measures the time from the submission of an update to its result. A replica without work still applies every update.
#[derive(Default)]
pub(crate) struct UpdateTimer {
    start_time: Option<Instant>,
    samples: VecDeque<Duration>,
}

impl UpdateTimer {
    pub fn start_update(&mut self, now: Instant) {
        self.start_time = Some(now);
    }

    /// Does nothing without a started update.
    pub fn finish_update(&mut self, now: Instant) {
        self.start_time.take().into_iter().for_each(|time| self.samples.push_front(now - time));
        self.samples.truncate(SAMPLE_COUNT);
    }

    pub fn get_median_milliseconds(&self) -> Option<u32> {
        let seconds = find_quantile(self.samples.iter().map(Duration::as_secs_f64), 0.5)?;
        (self.samples.len() == SAMPLE_COUNT && seconds >= MIN_DURATION.as_secs_f64())
            .then_some((1000.0 * seconds) as u32)
    }
}

pub(super) fn exclude_slow_replicas(model: &mut CostModel, performances: &Performances) {
    let get_seconds = |replica: &ReplicaCost| {
        let milliseconds = performances.get(&replica.member_id).and_then(|it| it.update_milliseconds);
        milliseconds.map_or(MIN_DURATION.as_secs_f64(), |milliseconds| f64::from(milliseconds) / 1000.0)
    };
    for stage_index in 0..model.stages.len() {
        if model.lags[stage_index] > 0 && model.get_fresh_fraction(stage_index).is_none() {
            continue;
        }
        let stage = &model.stages[stage_index];
        let mut indices = Vec::from_iter(0..stage.len());
        indices.sort_by(|left, right| get_seconds(&stage[*right]).total_cmp(&get_seconds(&stage[*left])));
        // The time for a batch after the first `idle_count` of `indices` have lost their work, and their update's end.
        let predict_seconds = |idle_count: usize| {
            let workers = indices[idle_count..].iter().map(|index| &stage[*index]);
            let rate: f64 = workers.map(|replica| 1.0 / replica.get_service_seconds()).sum();
            MIN_GAIN_FACTOR * model.microbatch_count as f64 / rate + get_seconds(&stage[indices[idle_count]])
        };
        // A replica that has not reported yet may be as slow as the others.
        let is_measured =
            |replica: &&ReplicaCost| replica.is_measured || get_seconds(replica) > MIN_DURATION.as_secs_f64();
        let max_idle_count = stage.iter().filter(is_measured).count() / MAX_IDLE_FRACTION_DIVISOR;
        let idle_counts = (0..=max_idle_count).filter(|_| max_idle_count > 0);
        let idle_count = idle_counts.min_by(|left, right| predict_seconds(*left).total_cmp(&predict_seconds(*right)));
        exclude_replicas(model, stage_index, &indices[..idle_count.unwrap_or(0)]);
    }
}
