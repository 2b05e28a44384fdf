//! Measures delivery rates from the dispersion of packet trains, over all connections.
//!
//! Packets are grouped into bins by send time. A packet leaves the bottleneck at its send time plus its queueing
//! delay, so the mean departure times of consecutive bins give the delivery rate, even for a burst that is shorter
//! than a round trip or is spread over paths with different round-trip times.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const MAX_BIN_DURATION: Duration = Duration::from_millis(5);
const MAX_BIN_BYTES: f64 = 32_000.0;
const MAX_BIN_COUNT: usize = 4096;
/// A bin with missing acknowledgements is evaluated this long after its last acknowledgement.
const PARTIAL_BIN_TIMEOUT: Duration = Duration::from_millis(150);
/// A bin without any acknowledgement is discarded this long after it was sent and its predecessor was acknowledged.
const EMPTY_BIN_TIMEOUT: Duration = Duration::from_millis(600);
/// Smaller bins hold only control traffic, whose delay varies with delayed acknowledgements.
const MIN_BIN_BYTES: f64 = 2000.0;
const MIN_DATA_PACKET_BYTES: u64 = 1000;
/// A pause that exceeds the pacing interval by this much ends a train.
const MAX_SEND_GAP: Duration = Duration::from_millis(50);
/// A bottleneck takes the same time for every byte. A train that is this many times slower than the capacity, and whose
/// intervals differ by more than `MAX_SERVICE_TIME_RATIO`, has only met descheduled processes.
const SUSPECT_SLOWDOWN: f64 = 4.0;
const MAX_SERVICE_TIME_RATIO: f64 = 2.5;
const MIN_SAMPLE_INTERVALS: u32 = 4;
const MIN_SAMPLE_SECONDS: f64 = 0.02;
/// A sample of this size is complete regardless of its duration.
const SUFFICIENT_SAMPLE_BYTES: f64 = 512_000.0;

/// The paths that carried a set of packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Route {
    /// Only small packets, which do not affect a rate.
    #[default]
    None,
    Path(u64),
    Mixed,
}

impl Route {
    fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, route) | (route, Self::None) => route,
            _ if self == other => self,
            _ => Self::Mixed,
        }
    }
}

/// The delivery rate of one train.
#[derive(Clone, Copy, Debug)]
pub(super) struct RateSample {
    pub route: Route,
    /// Bytes per second.
    pub rate: f64,
    /// The rate at which the train was sent, in bytes per second.
    pub send_rate: f64,
    /// The queueing delay at the end of the train, in seconds.
    pub delay_seconds: f64,
    /// The queueing delay grew in every interval. A descheduled process lengthens only one interval.
    pub has_growing_delay: bool,
    /// The fraction of the sent bytes without an acknowledgement.
    pub unacknowledged_fraction: f64,
}

#[derive(Clone, Copy, Debug)]
struct Bin {
    route: Route,
    start_time: Instant,
    last_send_time: Instant,
    last_ack_time: Option<Instant>,
    sent_bytes: f64,
    acked_bytes: f64,
    /// The sum over acknowledged bytes of the send time since `start_time`, in seconds.
    offset_sum: f64,
    /// The sum over acknowledged bytes of the queueing delay, in seconds.
    delay_sum: f64,
}

impl Bin {
    /// Tolerates one packet that is randomly lost or still in flight.
    fn is_delivered(&self) -> bool {
        self.acked_bytes >= 0.95 * self.sent_bytes
    }

    fn get_delivered_bytes(&self) -> f64 {
        if self.is_delivered() { self.sent_bytes } else { self.acked_bytes }
    }

    fn is_resolved(&self, now: Instant, previous_ack_time: Option<Instant>) -> bool {
        match self.last_ack_time {
            Some(time) => self.is_delivered() || now - time > PARTIAL_BIN_TIMEOUT,
            None => {
                self.sent_bytes < MIN_BIN_BYTES
                    || now - self.start_time.max(previous_ack_time.unwrap_or(self.start_time)) > EMPTY_BIN_TIMEOUT
            }
        }
    }
}

/// Sums over the intervals between the centroids of consecutive bins.
#[derive(Debug, Default)]
struct Train {
    route: Route,
    interval_count: u32,
    growing_interval_count: u32,
    sent_bytes: f64,
    acked_bytes: f64,
    send_seconds: f64,
    delay_growth_seconds: f64,
    /// The extremes of the intervals' seconds per byte.
    service_time_range: Option<(f64, f64)>,
}

#[derive(Debug, Default)]
pub(super) struct RateSampler {
    bins: VecDeque<Bin>,
    previous_bin: Option<Bin>,
    train: Train,
}

impl RateSampler {
    pub fn record_sent(&mut self, now: Instant, path_id: u64, byte_count: u64) {
        // An acknowledgement finds its bin by send time, so packets with the same time must share a bin.
        let has_open_bin = self.bins.back().is_some_and(|bin| {
            now <= bin.last_send_time || (now - bin.start_time < MAX_BIN_DURATION && bin.sent_bytes < MAX_BIN_BYTES)
        });
        if !has_open_bin {
            if self.bins.len() == MAX_BIN_COUNT {
                self.bins.pop_front();
            }
            self.bins.push_back(Bin {
                route: Route::None,
                start_time: now,
                last_send_time: now,
                last_ack_time: None,
                sent_bytes: 0.0,
                acked_bytes: 0.0,
                offset_sum: 0.0,
                delay_sum: 0.0,
            });
        }
        if let Some(bin) = self.bins.back_mut() {
            bin.last_send_time = bin.last_send_time.max(now);
            bin.sent_bytes += byte_count as f64;
            if byte_count >= MIN_DATA_PACKET_BYTES {
                bin.route = bin.route.merge(Route::Path(path_id));
            }
        }
    }

    pub fn record_ack(&mut self, now: Instant, send_time: Instant, byte_count: u64, queueing_delay: Duration) {
        let Some(index) = self.bins.partition_point(|bin| bin.start_time <= send_time).checked_sub(1) else { return };
        let bin = &mut self.bins[index];
        let byte_count = byte_count as f64;
        bin.last_ack_time = Some(now);
        bin.acked_bytes += byte_count;
        bin.offset_sum += byte_count * (send_time - bin.start_time).as_secs_f64();
        bin.delay_sum += byte_count * queueing_delay.as_secs_f64();
    }

    /// Consumes resolved bins until they complete a sample. The newest bin may still grow, so it stays. `capacity` is
    /// the present estimate in bytes per second.
    pub fn take_sample(&mut self, now: Instant, capacity: f64) -> Option<RateSample> {
        while self.bins.len() > 1 {
            let previous_ack_time = self.previous_bin.and_then(|bin| bin.last_ack_time);
            let bin = self.bins.pop_front_if(|bin| bin.is_resolved(now, previous_ack_time))?;
            if bin.acked_bytes >= MIN_BIN_BYTES
                && let Some(previous) = self.previous_bin.replace(bin)
                && let Some(sample) = self.add_interval(&previous, &bin, capacity)
            {
                return Some(sample);
            }
        }
        None
    }

    fn add_interval(&mut self, previous: &Bin, bin: &Bin, capacity: f64) -> Option<RateSample> {
        let gap = bin.start_time - previous.start_time;
        if gap > MAX_SEND_GAP + Duration::from_secs_f64(previous.sent_bytes / capacity) {
            self.train = Train::default();
            return None;
        }
        let send_seconds =
            gap.as_secs_f64() + bin.offset_sum / bin.acked_bytes - previous.offset_sum / previous.acked_bytes;
        let delay_growth = bin.delay_sum / bin.acked_bytes - previous.delay_sum / previous.acked_bytes;
        let train = &mut self.train;
        train.route = train.route.merge(previous.route).merge(bin.route);
        train.interval_count += 1;
        train.growing_interval_count += u32::from(delay_growth > 0.2 * send_seconds);
        train.sent_bytes += (previous.sent_bytes + bin.sent_bytes) / 2.0;
        train.acked_bytes += (previous.get_delivered_bytes() + bin.get_delivered_bytes()) / 2.0;
        train.send_seconds += send_seconds;
        train.delay_growth_seconds += delay_growth;
        let service_time = (send_seconds + delay_growth) * 2.0 / (previous.sent_bytes + bin.sent_bytes);
        let (shortest, longest) = train.service_time_range.get_or_insert((service_time, service_time));
        (*shortest, *longest) = (shortest.min(service_time), longest.max(service_time));
        let is_even = *longest <= MAX_SERVICE_TIME_RATIO * *shortest;

        // A shrinking delay may be compressed acknowledgements, so it does not shorten the sample.
        let seconds = train.send_seconds + train.delay_growth_seconds.max(0.0);
        let is_long_enough = seconds >= MIN_SAMPLE_SECONDS || train.acked_bytes >= SUFFICIENT_SAMPLE_BYTES;
        if train.interval_count < MIN_SAMPLE_INTERVALS || !is_long_enough || seconds <= 0.0 {
            return None;
        }
        let train = std::mem::take(train);
        let rate = train.acked_bytes / seconds;
        let is_plausible = is_even || rate * SUSPECT_SLOWDOWN > capacity;
        Some(RateSample {
            route: train.route,
            rate,
            send_rate: train.sent_bytes / train.send_seconds,
            delay_seconds: bin.delay_sum / bin.acked_bytes,
            has_growing_delay: train.growing_interval_count == train.interval_count && is_plausible,
            unacknowledged_fraction: 1.0 - train.acked_bytes / train.sent_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_that_cross_the_bin_size_are_fully_acknowledged() {
        let start_time = Instant::now();
        let send_times = (0..1000).map(|index| start_time + Duration::from_millis(index / 15));
        let end_time = start_time + Duration::from_millis(80);
        let mut sampler = RateSampler::default();
        send_times.clone().for_each(|time| sampler.record_sent(time, 0, 1500));
        send_times.for_each(|time| sampler.record_ack(end_time, time, 1500, Duration::ZERO));
        assert!(sampler.bins.iter().all(|bin| bin.acked_bytes == bin.sent_bytes));
        let sample = sampler.take_sample(end_time, 12.5e6).unwrap();
        assert!((sample.rate / 22.5e6 - 1.0).abs() < 1e-6, "{sample:?}");
    }
}
