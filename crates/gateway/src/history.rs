//! Derives the curves, the throughput and the epoch's age from successive overviews.

use std::collections::VecDeque;

use serde::Serialize;

use crate::curves::{Curves, TimelineChange};
use crate::overview::Overview;

/// Throughput is averaged over at least this long, so that it does not depend on when overviews arrive.
const THROUGHPUT_WINDOW_SECONDS: f64 = 10.0;
/// A node that was stopped, or had no coordinator, for this long may have missed saves.
const INTERRUPTION_SECONDS: f64 = 3.0;
/// For this long after an interruption, a jump of the saved step shows the ledger catching up, not training.
const CATCH_UP_SECONDS: f64 = 2.0;

const ROLLBACK_NOTICE_SECONDS: f64 = 3600.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct Rollback {
    from_step: u64,
    to_step: u64,
    /// Whether `to_step` is a checkpoint that an earlier rollback had abandoned.
    is_undo: bool,
    age_seconds: f64,
    #[serde(skip)]
    time: f64,
}

/// What this node has observed.
#[derive(Default, Serialize)]
pub(crate) struct History {
    #[serde(flatten, serialize_with = "Curves::serialize_present")]
    pub(crate) curves: Curves,
    /// The current rate. It falls to zero while no step is saved.
    pub(crate) tokens_per_second: f64,
    /// The epoch's age according to the ledger, or else the time since it was first observed.
    pub(crate) epoch_age_seconds: f64,
    recent_rollback: Option<Rollback>,
    #[serde(skip)]
    batch_tokens: usize,
    /// The observation time and saved tokens of recent saves.
    #[serde(skip)]
    recent_saves: VecDeque<(f64, u64)>,
    #[serde(skip)]
    saved_tokens: Option<u64>,
    #[serde(skip)]
    epoch_start: (u64, f64),
    /// The time of the last overview with a reachable coordinator.
    #[serde(skip)]
    contact_time: Option<f64>,
    #[serde(skip)]
    catch_up_deadline: f64,
}

impl History {
    /// Records `overview`, observed `now` seconds after an arbitrary start.
    pub(crate) fn record_overview(&mut self, now: f64, overview: &Overview) {
        if !overview.is_initialized {
            return;
        }
        if self.contact_time.map_or(self.curves.count_points() > 0, |time| now - time > INTERRUPTION_SECONDS) {
            self.catch_up_deadline = now + CATCH_UP_SECONDS;
        }
        if !overview.is_availability_unknown {
            self.contact_time = Some(now);
        }
        if self.epoch_start.0 != overview.epoch {
            self.epoch_start = (overview.epoch, now);
        }
        self.epoch_age_seconds = overview.epoch_age_seconds.unwrap_or(now - self.epoch_start.1);
        self.recent_rollback.iter_mut().for_each(|rollback| rollback.age_seconds = now - rollback.time);
        self.recent_rollback.take_if(|rollback| rollback.age_seconds > ROLLBACK_NOTICE_SECONDS);
        // The rate of another batch size does not predict this one's.
        if std::mem::replace(&mut self.batch_tokens, overview.batch_tokens) != overview.batch_tokens {
            self.recent_saves.clear();
        }
        let last_step = self.curves.get_last_step();
        if let Some(change) = self.curves.follow_timeline(&overview.timeline, overview.saved_step) {
            let to_step = overview.timeline.find_first_step().unwrap_or(overview.saved_step);
            let (from_step, is_undo) = (last_step.unwrap_or(0), change == TimelineChange::Undo);
            self.recent_rollback = (last_step.is_some() || is_undo).then_some(Rollback {
                from_step,
                to_step,
                is_undo,
                age_seconds: 0.0,
                time: now,
            });
            self.recent_saves.clear();
            self.saved_tokens = None;
        }
        if now < self.catch_up_deadline && self.curves.mark_gap_before(overview.saved_step) {
            self.recent_saves.clear();
            self.saved_tokens = None;
            return;
        }
        if let Some(loss) = overview.training_loss {
            self.curves.training_loss.add_point(overview.saved_step, loss.into());
        }
        if let Some(validation) = overview.validation.filter(|validation| validation.step <= overview.saved_step) {
            self.curves.add_validation(validation);
        }
        // After a rollback, the earlier token counts are not comparable.
        if self.saved_tokens > Some(overview.saved_tokens) {
            self.curves.truncate_after(overview.saved_step);
            self.recent_saves.clear();
        }
        // The first overview does not say when its step was saved, so it cannot start a measurement.
        let has_new_save =
            self.saved_tokens.replace(overview.saved_tokens).is_some_and(|old| old < overview.saved_tokens);
        if has_new_save {
            self.recent_saves.push_back((now, overview.saved_tokens));
            while self.recent_saves.get(1).is_some_and(|(time, _)| now - time >= THROUGHPUT_WINDOW_SECONDS) {
                self.recent_saves.pop_front();
            }
        }
        let rate = self.compute_throughput(now);
        // Overlapped steps are saved in bursts, so a shorter window overstates the rate.
        let has_full_window =
            self.recent_saves.front().is_some_and(|(time, _)| now - time >= THROUGHPUT_WINDOW_SECONDS);
        if let Some(rate) = rate.filter(|_| has_new_save && has_full_window && now >= self.catch_up_deadline) {
            self.curves.throughput.add_point(overview.saved_step, rate);
        }
        let is_training = !overview.is_paused && overview.saved_step < overview.total_steps;
        self.tokens_per_second = rate.filter(|_| is_training).unwrap_or(0.0);
        // The duration of a pause or an outage does not predict the rate after it.
        if !is_training || (rate == Some(0.0) && !overview.wait_reasons.is_empty()) {
            self.recent_saves.clear();
        }
    }

    fn compute_throughput(&self, now: f64) -> Option<f64> {
        let (&(first_time, first_tokens), &(last_time, last_tokens)) =
            (self.recent_saves.front()?, self.recent_saves.back()?);
        let duration = Some(last_time - first_time).filter(|duration| *duration > 0.0)?;
        let save_interval = duration / (self.recent_saves.len() - 1) as f64;
        let overdue_time = (now - last_time - save_interval).max(0.0);
        Some(last_tokens.saturating_sub(first_tokens) as f64 / duration * (1.0 - overdue_time / duration).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missed_steps_leave_a_gap_and_no_outlier() {
        // The node is disconnected from second 20 to 80, and then its ledger catches up in two parts.
        let mut history = History::default();
        for second in 1..120 {
            let saved_step = match second {
                20..80 => 19,
                80 => 20,
                _ => second,
            };
            let overview = Overview {
                saved_step,
                saved_tokens: saved_step * 100,
                total_steps: 999,
                training_loss: Some(1.0),
                is_initialized: true,
                is_availability_unknown: (20..80).contains(&second),
                ..Default::default()
            };
            history.record_overview(second as f64, &overview);
        }
        assert_eq!(history.curves.gap_steps, [21]);
        let points: Vec<(u64, f64)> = serde_json::from_value(serde_json::json!(history.curves.throughput)).unwrap();
        assert!(points.iter().all(|(step, rate)| *rate == 100.0 && !(20..80).contains(step)), "{points:?}");
        assert_eq!(points.last(), Some(&(119, 100.0)));
    }

    #[test]
    fn rollback_removes_the_abandoned_points_and_an_undo_restores_them() {
        let (mut history, mut now) = (History::default(), 0.0);
        let mut observe_steps = |steps: std::ops::RangeInclusive<u64>, first_epoch: u64, checkpoints: &[(u64, u64)]| {
            for saved_step in steps {
                now += 1.0;
                let overview = Overview {
                    saved_step,
                    saved_tokens: saved_step * 100,
                    training_loss: Some(first_epoch as f32),
                    is_initialized: true,
                    timeline: crate::overview::Timeline { first_epoch, checkpoints: checkpoints.to_vec() },
                    ..Default::default()
                };
                history.record_overview(now, &overview);
            }
            let stored = serde_json::json!(history.curves);
            history.curves = serde_json::from_value(stored.clone()).unwrap();
            assert!(stored["throughput"].as_array().unwrap().iter().all(|point| point[1] == 100.0), "{stored}");
            let points: Vec<(u64, f64)> = serde_json::from_value(stored["training_loss"].clone()).unwrap();
            (Vec::from_iter(points.into_iter().map(|(step, _)| step)), history.curves.gap_steps.clone())
        };
        observe_steps(1..=9, 0, &[(0, 0), (2, 0)]);
        assert_eq!(observe_steps(2..=5, 1, &[(0, 0), (2, 0)]), (vec![1, 2, 3, 4, 5], vec![]));
        assert_eq!(observe_steps(9..=10, 2, &[(0, 0), (2, 0), (9, 0)]), (Vec::from_iter(1..=10), vec![]));
        assert_eq!(observe_steps(12..=12, 3, &[(2, 0), (11, 3)]), (vec![1, 2, 12], vec![3]));
        assert_eq!(history.recent_rollback.map(|rollback| (rollback.from_step, rollback.to_step)), Some((10, 2)));
    }

    #[test]
    fn throughput_excludes_the_steps_of_another_batch_size() {
        let (mut history, mut saved_tokens) = (History::default(), 0);
        for saved_step in 1..=12 {
            let get_batch_tokens = |step| if step <= 10 { 100 } else { 400 };
            saved_tokens += get_batch_tokens(saved_step) as u64;
            let (batch_tokens, total_steps, is_initialized) = (get_batch_tokens(saved_step + 1), 99, true);
            let overview =
                Overview { saved_step, saved_tokens, batch_tokens, total_steps, is_initialized, ..Default::default() };
            history.record_overview(saved_step as f64, &overview);
        }
        assert_eq!(history.tokens_per_second, 400.0);
    }

    #[test]
    fn burst_of_the_first_saves_is_no_point_of_the_throughput() {
        let mut history = History::default();
        // Two steps are saved every 4 s, one second apart.
        for second in 0..60 {
            let saved_step = 2 * (second / 4) + (second % 4).min(2);
            let overview = Overview {
                saved_step,
                saved_tokens: saved_step * 100,
                total_steps: 99,
                is_initialized: true,
                ..Default::default()
            };
            history.record_overview(second as f64, &overview);
        }
        let points: Vec<(u64, f64)> = serde_json::from_value(serde_json::json!(history.curves.throughput)).unwrap();
        assert!(points.len() > 20 && points.iter().all(|(_, rate)| (45.0..55.0).contains(rate)), "{points:?}");
    }

    #[test]
    fn throughput_excludes_a_pause() {
        let mut history = History::default();
        for (second, saved_step) in [(0, 1), (1, 2), (2, 3), (3, 3), (1000, 4), (1001, 5)] {
            let overview = Overview {
                saved_step,
                saved_tokens: saved_step * 100,
                total_steps: 99,
                is_initialized: true,
                is_paused: second == 3,
                ..Default::default()
            };
            history.record_overview(second.into(), &overview);
        }
        assert_eq!(history.tokens_per_second, 100.0);
    }

    #[test]
    fn throughput_is_steady_between_slow_steps_and_falls_in_a_stall() {
        let mut history = History::default();
        let mut observe_rate = |second: u64, saved_step: u64| {
            let overview = Overview {
                saved_step,
                saved_tokens: saved_step * 6000,
                total_steps: 99,
                is_initialized: true,
                ..Default::default()
            };
            history.record_overview(second as f64, &overview);
            history.tokens_per_second
        };
        for second in 50..300 {
            assert_eq!(observe_rate(second, 10 + second / 60), if second < 120 { 0.0 } else { 100.0 });
        }
        assert_eq!((observe_rate(330, 14), observe_rate(400, 14)), (50.0, 0.0));
    }
}
