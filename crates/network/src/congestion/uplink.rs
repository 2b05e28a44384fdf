//! Estimates the capacity of the node's uplink and derives the pacing rate.

use std::time::{Duration, Instant};

use super::{
    history::RateHistory,
    random_loss::RandomLossDetector,
    sampler::{RateSample, RateSampler, Route},
};

/// The assumed capacity before the first measurement, in bytes per second: 100 Mbit/s.
const INITIAL_RATE: f64 = 12.5e6;
/// Until the uplink has been measured, only this many unacknowledged bytes are sent at `INITIAL_RATE`, and further
/// bytes at `UNMEASURED_RATE`. The burst is long enough for a measurement, and short enough for a 10 Mbit/s link.
const UNMEASURED_BURST_BYTES: f64 = 320e3;
/// The burst is renewed at this interval, because lost bytes are never acknowledged.
const UNMEASURED_BURST_INTERVAL: Duration = Duration::from_secs(1);
const UNMEASURED_RATE: f64 = 1.25e6;
const MIN_RATE: f64 = 32e3;
/// Pacing slightly above the estimate keeps the link busy and reveals spare capacity.
const STEADY_GAIN: f64 = 1.1;
/// The gain while the link delivers the estimated rate without building a queue.
const GROWTH_GAIN: f64 = 1.5;
/// The number of consecutive samples with spare capacity that select `GROWTH_GAIN`.
const GROWTH_SAMPLE_COUNT: u32 = 2;
const MIN_UNCONGESTED_FRACTION: f64 = 0.95;
const MIN_GAIN: f64 = 0.2;
/// The queueing delay above which the gain falls, by `DELAY_SLOPE` per second of delay.
const DELAY_THRESHOLD: Duration = Duration::from_millis(10);
const DELAY_SLOPE: f64 = 4.0;
/// The queueing delay is the minimum over one or two windows of this length.
const DELAY_WINDOW: Duration = Duration::from_millis(40);
/// Loss up to this fraction is treated as random. Above it the gain falls by `LOSS_SLOPE` times the excess.
const LOSS_THRESHOLD: f64 = 0.02;
const LOSS_SLOPE: f64 = 5.0;
const MAX_LOSS_PENALTY: f64 = 0.4;
const LOSS_TIME_CONSTANT_SECONDS: f64 = 0.2;
/// Added to the delivered bytes, so that a few losses in light traffic do not count as a high loss fraction.
const LOSS_PRIOR_BYTES: f64 = 64e3;

/// Receives the packet events of all connections. The estimate does not decay while the node is idle.
#[derive(Debug)]
pub(crate) struct UplinkEstimator {
    sampler: RateSampler,
    history: RateHistory,
    pub(super) random_loss: RandomLossDetector,
    /// Routes with a bottleneck beyond the uplink. Their delay and loss say nothing about the uplink.
    slow_routes: Vec<Route>,
    capacity: f64,
    /// The number of consecutive samples that showed spare capacity.
    spare_sample_count: u32,
    /// The remainder of `UNMEASURED_BURST_BYTES`, or `None` once the uplink has been measured.
    unmeasured_allowance: Option<f64>,
    last_burst_time: Instant,
    /// The minimum queueing delays of the previous and the current window. A queue on the uplink delays every path.
    min_delays: [Option<Duration>; 2],
    window_start_time: Instant,
    recent_acked_bytes: f64,
    recent_lost_bytes: f64,
    /// Lost bytes whose retransmission the scheduler has not accounted for.
    uncharged_lost_bytes: u64,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            sampler: RateSampler::default(),
            history: RateHistory::default(),
            random_loss: RandomLossDetector::default(),
            slow_routes: Vec::new(),
            capacity: INITIAL_RATE,
            spare_sample_count: 0,
            unmeasured_allowance: Some(UNMEASURED_BURST_BYTES),
            last_burst_time: now,
            min_delays: [None; 2],
            window_start_time: now,
            recent_acked_bytes: 0.0,
            recent_lost_bytes: 0.0,
            uncharged_lost_bytes: 0,
        }
    }

    pub(super) fn record_sent(&mut self, now: Instant, path_id: u64, byte_count: u64) {
        self.random_loss.record_sent();
        self.sampler.record_sent(now, path_id, byte_count);
    }

    pub(super) fn record_ack(
        &mut self,
        now: Instant,
        path_id: u64,
        send_time: Instant,
        byte_count: u64,
        queueing_delay: Duration,
    ) {
        self.advance_window(now);
        if !self.slow_routes.contains(&Route::Path(path_id)) {
            self.min_delays[1] = Some(self.min_delays[1].map_or(queueing_delay, |delay| delay.min(queueing_delay)));
            self.recent_acked_bytes += byte_count as f64;
        }
        if let Some(allowance) = &mut self.unmeasured_allowance {
            *allowance = (*allowance + byte_count as f64).min(UNMEASURED_BURST_BYTES);
        }
        self.sampler.record_ack(now, send_time, byte_count, queueing_delay);
    }

    pub(super) fn record_loss(&mut self, now: Instant, path_id: u64, byte_count: u64) {
        self.advance_window(now);
        if !self.slow_routes.contains(&Route::Path(path_id)) {
            self.recent_lost_bytes += byte_count as f64;
        }
        self.uncharged_lost_bytes += byte_count;
    }

    /// Applies the samples that recent acknowledgements completed.
    pub(super) fn update_capacity(&mut self, now: Instant) {
        while let Some(sample) = self.sampler.take_sample(now, self.capacity.max(MIN_RATE)) {
            self.apply_sample(now, sample);
        }
    }

    /// Returns the capacity that pacing is based on, in bytes per second.
    pub(super) fn get_capacity(&self) -> f64 {
        self.capacity
    }

    /// Returns the upper quartile of the retained samples in bytes per second. A busy CPU only lowers samples.
    pub fn get_measured_rate(&self) -> Option<f64> {
        self.history.get_rate(0.75)
    }

    /// Returns the rate at which the node should send, in bytes per second.
    pub fn get_pacing_rate(&mut self, now: Instant) -> f64 {
        self.advance_window(now);
        if self.unmeasured_allowance == Some(0.0) {
            return UNMEASURED_RATE;
        }
        let delay = self.min_delays.into_iter().flatten().min().unwrap_or_default();
        let delay_penalty = DELAY_SLOPE * delay.saturating_sub(DELAY_THRESHOLD).as_secs_f64();
        let loss_penalty = (LOSS_SLOPE * (self.get_loss_fraction() - LOSS_THRESHOLD)).clamp(0.0, MAX_LOSS_PENALTY);
        let gain = if self.spare_sample_count >= GROWTH_SAMPLE_COUNT { GROWTH_GAIN } else { STEADY_GAIN };
        (self.capacity * (gain - delay_penalty - loss_penalty).max(MIN_GAIN)).max(MIN_RATE)
    }

    /// Records that the scheduler released `byte_count` bytes at the pacing rate.
    pub fn record_grant(&mut self, now: Instant, byte_count: usize) {
        let is_new_burst = now.saturating_duration_since(self.last_burst_time) > UNMEASURED_BURST_INTERVAL;
        if let Some(allowance) = &mut self.unmeasured_allowance {
            if is_new_burst {
                (*allowance, self.last_burst_time) = (UNMEASURED_BURST_BYTES, now);
            }
            *allowance = (*allowance - byte_count as f64).max(0.0);
        }
    }

    /// Returns the capacity in bytes per second if the link loses packets at random.
    pub fn get_lossy_capacity(&self) -> Option<f64> {
        self.random_loss.has_random_loss().then_some(self.capacity)
    }

    pub fn take_lost_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.uncharged_lost_bytes)
    }

    fn get_loss_fraction(&self) -> f64 {
        self.recent_lost_bytes / (self.recent_lost_bytes + self.recent_acked_bytes + LOSS_PRIOR_BYTES)
    }

    fn advance_window(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.window_start_time);
        if elapsed < DELAY_WINDOW {
            return;
        }
        let is_consecutive = elapsed < 2 * DELAY_WINDOW;
        self.min_delays = [self.min_delays[1].filter(|_| is_consecutive), None];
        self.window_start_time = now;
        let decay = (-elapsed.as_secs_f64() / LOSS_TIME_CONSTANT_SECONDS).exp();
        self.recent_acked_bytes *= decay;
        self.recent_lost_bytes *= decay;
        if !is_consecutive {
            self.uncharged_lost_bytes = 0;
        }
    }

    fn apply_sample(&mut self, now: Instant, sample: RateSample) {
        // A fast enough sample ends the startup limit even if the application, not the link, set its rate.
        if sample.rate > 2.5 * UNMEASURED_RATE {
            self.unmeasured_allowance = None;
        }
        let has_overflow = sample.unacknowledged_fraction > 0.1 && self.get_loss_fraction() > 0.1;
        let is_congested = sample.has_growing_delay || has_overflow;
        // Any other sample only shows that the application had little to send.
        if !is_congested && sample.send_rate < 0.85 * self.capacity {
            return;
        }
        self.unmeasured_allowance = None;
        // Without congestion, a low sample is most likely a descheduled process, so it has a limited effect.
        let rate = if is_congested { sample.rate } else { sample.rate.max(MIN_UNCONGESTED_FRACTION * self.capacity) };
        let sustained_rate = self.history.add_sample(now, sample.route, rate);
        let upper_quartile = self.get_measured_rate().unwrap_or(INITIAL_RATE);
        let has_spare_capacity = sample.rate > 0.96 * sample.send_rate.max(upper_quartile)
            && sample.delay_seconds < DELAY_THRESHOLD.as_secs_f64();
        self.spare_sample_count = if has_spare_capacity { self.spare_sample_count.saturating_add(1) } else { 0 };
        if self.spare_sample_count >= GROWTH_SAMPLE_COUNT {
            self.history.raise_samples(sustained_rate);
        }
        self.capacity = upper_quartile.max(sustained_rate);
        self.slow_routes = self.history.list_slower_routes(self.capacity / 2.0);
    }
}
