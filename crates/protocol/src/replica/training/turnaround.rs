//! Decides when the last stage starts to send gradients back.
//!
//! While activations fill the previous stage's links, a gradient only competes with them for its downlink, and the
//! resulting queue makes both senders slow down. The first gradient should arrive just behind the last activation
//! (journal/step-latency.md).

use std::time::{Duration, Instant};

/// Activations fill a link if they arrive at no less than this fraction of its measured rate, which is noisy.
const SATURATED_FRACTION: f64 = 0.4;

/// The link on which a replica of the last stage exchanges microbatches.
pub(super) struct TurnaroundLink {
    pub round_trip_time: Duration,
    /// The time that one microbatch takes on the uplink, once that has been measured.
    pub transmission_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Turnaround {
    first_arrival_time: Option<Instant>,
    arrival_count: usize,
    is_released: bool,
}

impl Turnaround {
    pub fn record_arrival(&mut self, now: Instant) {
        self.first_arrival_time.get_or_insert(now);
        self.arrival_count += 1;
    }

    /// Whether gradients may be sent.
    pub fn is_released(&self) -> bool {
        self.is_released
    }

    /// Returns true if this call releases the gradients. It does so at the latest when all activations have arrived.
    pub fn try_release(&mut self, now: Instant, owned_count: usize, link: &TurnaroundLink) -> bool {
        let Some(first_arrival_time) = self.first_arrival_time.filter(|_| !self.is_released) else { return false };
        let transmission_time = link.transmission_time.unwrap_or_default();
        let elapsed_time = now - first_arrival_time;
        let arrival_interval = transmission_time.max(elapsed_time / self.arrival_count as u32);
        let remaining_count = owned_count.saturating_sub(self.arrival_count) as u32;
        let is_short = transmission_time * owned_count as u32 <= 2 * link.round_trip_time;
        // The first round trip is too short to tell a slow stream from jitter.
        let saturated_time = (transmission_time * self.arrival_count as u32).div_f64(SATURATED_FRACTION);
        let is_saturated = elapsed_time <= saturated_time + link.round_trip_time;
        self.is_released = is_short || !is_saturated || arrival_interval * remaining_count <= link.round_trip_time;
        self.is_released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `owned_count` activations, `interval` milliseconds apart, have arrived at the release.
    fn count_arrivals_before_release(owned_count: usize, interval: u32, transmission_time: Option<Duration>) -> usize {
        let link = TurnaroundLink { round_trip_time: Duration::from_millis(80), transmission_time };
        let (mut turnaround, start_time) = (Turnaround::default(), Instant::now());
        let is_releasing = |index: &usize| {
            let now = start_time + Duration::from_millis(1) * interval * *index as u32;
            turnaround.record_arrival(now);
            turnaround.try_release(now, owned_count, &link)
        };
        (1..=owned_count).find(is_releasing).expect("the last arrival releases the gradients")
    }

    #[test]
    fn holds_gradients_only_behind_a_long_burst_at_the_link_rate() {
        let transmission_time = Some(Duration::from_millis(2));
        assert_eq!(count_arrivals_before_release(400, 2, transmission_time), 360);
        assert_eq!(count_arrivals_before_release(400, 4, transmission_time), 380);
        assert_eq!(count_arrivals_before_release(80, 2, transmission_time), 1);
        assert_eq!(count_arrivals_before_release(400, 20, transmission_time), 7);
        assert_eq!(count_arrivals_before_release(400, 2, None), 1);
    }
}
