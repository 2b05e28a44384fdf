//! Measures for how long each of a node's resources is busy in a step (`journal/bottleneck.md`).

use std::time::{Duration, Instant};

use crate::message::{Resource, ResourceTimes};

/// A measurement covers whole steps, and at least this long.
const MIN_WINDOW_DURATION: Duration = Duration::from_secs(3);

/// Totals since the start of the process, by [`Resource`]. That of `Latency` is unused.
type BusyDurations = [Duration; 5];

struct Window {
    start_time: Instant,
    first_step: u64,
    start_durations: BusyDurations,
    reception_durations: [Duration; 3],
    /// The least sample, because queues only add delay, and they count as the time of their link.
    round_trip_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct ResourceMonitor {
    busy_durations: BusyDurations,
    /// The saved step of a run that trains.
    saved_step: Option<u64>,
    window: Option<Window>,
    times: Option<ResourceTimes>,
}

impl ResourceMonitor {
    pub fn add_busy_duration(&mut self, resource: Resource, duration: Duration) {
        self.busy_durations[resource as usize] += duration;
    }

    pub fn add_reception_duration(&mut self, sender_stage: usize, own_stage: usize, duration: Duration) {
        if let Some((window, index)) =
            self.window.as_mut().zip(ResourceTimes::find_reception_index(sender_stage, own_stage))
        {
            window.reception_durations[index] += duration;
        }
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        if let Some(window) = &mut self.window {
            window.round_trip_time = Some(window.round_trip_time.map_or(sample, |time| time.min(sample)));
        }
    }

    /// Returns the times of the last complete window. `saved_step` is `None` while this node has no training work.
    pub fn measure_times(&mut self, now: Instant, saved_step: Option<u64>) -> Option<ResourceTimes> {
        let previous_step = std::mem::replace(&mut self.saved_step, saved_step);
        let Some((previous_step, step)) = previous_step.zip(saved_step).filter(|(previous, step)| previous <= step)
        else {
            (self.window, self.times) = (None, None);
            return None;
        };
        if step == previous_step || self.window.as_ref().is_some_and(|it| now - it.start_time < MIN_WINDOW_DURATION) {
            return self.times;
        }
        let next = Window {
            start_time: now,
            first_step: step,
            start_durations: self.busy_durations,
            reception_durations: Default::default(),
            round_trip_time: None,
        };
        self.times = self.window.replace(next).map(|window| {
            let step_count = (step - window.first_step) as f64;
            let get_duration = |resource: Resource| match resource as usize {
                _ if resource == Resource::Latency => window.round_trip_time.unwrap_or_default(),
                index => {
                    let duration = self.busy_durations[index] - window.start_durations[index];
                    duration.min(now - window.start_time).div_f64(step_count)
                }
            };
            let to_microseconds = |duration: Duration| duration.as_micros().try_into().unwrap_or(u32::MAX);
            ResourceTimes(
                Resource::ALL.map(get_duration).map(to_microseconds),
                window.reception_durations.map(|duration| to_microseconds(duration.div_f64(step_count))),
            )
        });
        self.times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn average_over_whole_steps_and_restart_after_a_pause_or_a_rollback() {
        let (mut monitor, mut now) = (ResourceMonitor::default(), Instant::now());
        let mut run_second = |saved_step| {
            now += Duration::from_secs(1);
            monitor.add_busy_duration(Resource::Disk, Duration::from_micros(5));
            monitor.record_round_trip(Duration::from_micros(80));
            monitor.measure_times(now, saved_step).map(|times| times.0)
        };
        assert_eq!([7, 7, 8, 8, 9, 9].map(|step| run_second(Some(step))), [None; 6]);
        assert_eq!([10, 10].map(|step| run_second(Some(step))), [Some([0, 0, 0, 10, 80]); 2]);
        assert_eq!([Some(3), Some(4), None, Some(9)].map(run_second), [None; 4]);
    }
}
