//! What a gateway learns from the duration of traversals: when a result is overdue, and how many drafts to afford.

use std::time::{Duration, Instant};

/// A result is overdue after this long plus twice the slowest recent traversal.
const RESULT_TIMEOUT: Duration = Duration::from_secs(2);
/// The assumed duration of one hop before a traversal was measured.
const INITIAL_HOP_DURATION: Duration = Duration::from_millis(100);
/// Traversals that take this much longer than the fastest one indicate a queue on some link or processor.
const CONGESTED_RATIO: f64 = 1.5;
/// Shorter queueing delays are ignored, so that jitter on a fast network does not count.
const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(200);
const MIN_DRAFT_SCALE: f64 = 1.0 / 32.0;
/// A longer interval without a tick means that the gateway's process was paused.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(5);

/// Draft trees trade rows for traversals. That lowers latency while the pipeline is idle, and raises it once rows
/// queue, so their total size follows the queueing delay like a congestion window.
#[derive(Default)]
pub(super) struct Pacing {
    measurements: Option<Measurements>,
    tick_time: Option<Instant>,
    /// The first tick after the last pause.
    resume_time: Option<Instant>,
}

struct Measurements {
    fastest_duration: Duration,
    smoothed_duration: Duration,
    /// A peak that decays with every result.
    slowest_duration: Duration,
    draft_scale: f64,
    adjustment_time: Instant,
}

impl Pacing {
    pub fn record_tick(&mut self, now: Instant) {
        (self.resume_time, self.tick_time) = (self.get_resume_time(now), Some(now));
    }

    fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        self.tick_time.is_some_and(|time| now - time > MAX_TICK_INTERVAL).then_some(now).or(self.resume_time)
    }

    /// Records a traversal. The draft scale changes at most once in the duration of the fastest one.
    pub fn record_traversal(&mut self, duration: Duration, now: Instant) {
        // A duration that includes a pause says nothing about the pipeline.
        if self.get_resume_time(now).is_some_and(|time| now - time < duration) {
            return;
        }
        let state = self.measurements.get_or_insert(Measurements {
            fastest_duration: duration,
            smoothed_duration: duration,
            slowest_duration: duration,
            draft_scale: 1.0,
            adjustment_time: now,
        });
        state.fastest_duration = state.fastest_duration.min(duration);
        state.smoothed_duration = (state.smoothed_duration * 7 + duration) / 8;
        state.slowest_duration = duration.max(state.slowest_duration - state.slowest_duration / 256);
        if now - state.adjustment_time < state.fastest_duration.max(MIN_QUEUEING_DELAY) {
            return;
        }
        state.adjustment_time = now;
        let threshold =
            state.fastest_duration.mul_f64(CONGESTED_RATIO).max(state.fastest_duration + MIN_QUEUEING_DELAY);
        if state.smoothed_duration <= threshold {
            state.draft_scale = (state.draft_scale * 1.25).min(1.0);
        } else if state.draft_scale > MIN_DRAFT_SCALE {
            state.draft_scale = (state.draft_scale * 0.75).max(MIN_DRAFT_SCALE);
        } else {
            // The drafts are not the cause, so the routes have become slower.
            state.fastest_duration = state.fastest_duration.mul_f64(1.05);
        }
    }

    /// Returns the fraction of the gateway's budget of draft rows to use.
    pub fn get_draft_scale(&self) -> f64 {
        self.measurements.as_ref().map_or(1.0, |state| state.draft_scale)
    }

    pub fn get_result_timeout(&self, stage_count: usize) -> Duration {
        let initial_duration = INITIAL_HOP_DURATION * stage_count as u32;
        RESULT_TIMEOUT + 2 * self.measurements.as_ref().map_or(initial_duration, |state| state.slowest_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrink_drafts_under_queueing_and_recover_on_slower_routes() {
        let (mut pacing, mut now) = (Pacing::default(), Instant::now());
        let mut record_traversals = |seconds: f64, count: usize| {
            for _ in 0..count {
                now += Duration::from_secs_f64(seconds);
                pacing.record_traversal(Duration::from_secs_f64(seconds), now);
            }
            pacing.get_draft_scale()
        };
        assert_eq!(record_traversals(1.3, 5), 1.0);
        assert_eq!(record_traversals(1.8, 20), 1.0);
        assert!(record_traversals(4.0, 10) < 0.1);
        assert_eq!(record_traversals(4.0, 50), 1.0);
    }
}
