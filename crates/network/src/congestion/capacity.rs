//! Estimates a bottleneck's capacity as the maximum of lower bounds.
//!
//! A packet that is acknowledged with some queueing delay proves that the bottleneck carried all earlier bytes of its
//! train by then. Jitter, a descheduled process, a queue elsewhere and a longer route can only lower such a bound, so the
//! maximum ignores them all.

use std::time::{Duration, Instant};

use super::{Acknowledgement, Deliveries, saturation::Delivery};

/// A train ends after this long, or when a link at half the capacity would have sent all of it.
const MAX_TRAIN_DURATION: Duration = Duration::from_millis(400);
const MIN_TRAIN_GAP_SECONDS: f64 = 0.005;
/// A shorter delivery counts as this long, because a token bucket passes a short burst at any rate.
const MIN_DELIVERY_DURATION: Duration = Duration::from_millis(20);
/// A timing error of 20 ms doubles the bound of a short delivery. So for `CONFIRMATION_RETENTION` after a delivery of this
/// length has been queued for `MIN_CONFIRMING_DELAY`, a bound raises the estimate as if it had taken at least this long.
const LONG_DELIVERY_DURATION: Duration = Duration::from_millis(200);
const MIN_CONFIRMING_DELAY: Duration = Duration::from_millis(20);
const CONFIRMATION_RETENTION: Duration = Duration::from_secs(30);
/// Once a token bucket has been detected, a train up to this size counts as if it had taken `MAX_TRAIN_DURATION`.
const MAX_TOKEN_BUCKET_BYTES: u64 = 256_000;
/// The base round trip may include the transmission of two packets, which is then missing from a queueing delay.
const UNTIMED_BYTES: u64 = 3000;
/// A bound is applied after this long, less the fraction that was lost meanwhile.
const LOSS_DETECTION_DURATION: Duration = Duration::from_millis(30);
/// A train exceeded a rate if a link at that rate would have queued its last packet for this many seconds.
const MIN_EXCESS_SECONDS: f64 = 0.03;
/// The same for `Delivery::is_excess`. Pacing rarely lets a queue grow much longer.
const MIN_QUEUE_SECONDS: f64 = 0.015;
/// The number of trains that must exceed the highest bound, without raising it, before it counts as the capacity.
const EXCESS_TRAIN_COUNT: u64 = 3;
/// Excess on two paths within this time is attributed to their common bottleneck.
const SHARED_EXCESS_DURATION: Duration = Duration::from_secs(1);
/// On the uplink, a smaller train is no excess train, because any delay of its acknowledgement would make it one.
const MIN_EXCESS_TRAIN_BYTES: u64 = 24_000;
const MAX_UNCONFIRMED_SECONDS: f64 = 1.0;
const SIGNIFICANT_INCREASE: f64 = 1.25;
/// Bounds expire after one or two windows of at least this length. A window ends only on excess trains, so nothing
/// expires while the sender is idle or slow.
const WINDOW: Duration = Duration::from_secs(5);

/// A packet's position in its train.
#[derive(Clone, Copy, Debug)]
pub(super) struct TrainPosition {
    start_time: Instant,
    /// Up to and including the packet.
    byte_count: u64,
}

#[derive(Clone, Copy, Debug)]
struct PendingBound {
    start_time: Instant,
    rate: f64,
    /// Of the train's packets before `start_time`.
    earlier_loss_fraction: f64,
    deliveries: Deliveries,
}

#[derive(Clone, Copy, Debug)]
struct Saturation {
    /// The lower bound that became the capacity.
    rate: f64,
    /// The bytes of long trains that pacing has limited since then, without a confirmation.
    limited_bytes: u64,
}

#[derive(Clone, Debug)]
pub(super) struct CapacityFilter {
    train: TrainPosition,
    /// The start of the newest train with an acknowledgement, and the deliveries since that.
    acked_train: (Instant, Deliveries),
    pending_bound: Option<PendingBound>,
    /// The highest bounds of the previous and the current window, in bytes per second.
    max_rates: [f64; 2],
    window_start_time: Instant,
    /// `None` until a path has raised the lower bound.
    fastest_path_id: Option<u64>,
    /// When a long delivery was last queued, and the lower bound at that time.
    confirmation: Option<(Instant, f64)>,
    excess_train_count: u64,
    /// The start of the last excess train, and the path that acknowledged it.
    last_excess: Option<(Instant, u64)>,
    /// One peer's slow downlink cannot explain the excess since the last bound was applied.
    is_excess_shared: bool,
    is_saturated: bool,
    /// Set with `is_saturated`, unless the capacity was declared.
    saturation: Option<Saturation>,
    pub has_token_bucket: bool,
    /// Only the uplink's estimate sets the pacing rate, so only there does an error in a bound cause a larger one.
    pub is_uplink: bool,
}

impl CapacityFilter {
    pub fn new(now: Instant) -> Self {
        Self {
            train: TrainPosition { start_time: now, byte_count: 0 },
            acked_train: (now, Deliveries::default()),
            pending_bound: None,
            max_rates: [0.0; 2],
            window_start_time: now,
            excess_train_count: 0,
            fastest_path_id: None,
            confirmation: None,
            last_excess: None,
            is_excess_shared: false,
            is_saturated: false,
            saturation: None,
            has_token_bucket: false,
            is_uplink: false,
        }
    }

    /// Returns a rate that the bottleneck has carried, in bytes per second.
    pub fn get_lower_bound(&self) -> f64 {
        self.max_rates[0].max(self.max_rates[1])
    }

    /// Returns the lower bound once faster trains have failed to raise it.
    pub fn get_capacity(&self) -> Option<f64> {
        self.is_saturated.then(|| self.get_lower_bound())
    }

    /// Replaces all bounds by `rate`.
    pub fn set_capacity(&mut self, now: Instant, rate: f64) {
        (self.max_rates, self.window_start_time) = ([0.0, rate], now);
        (self.pending_bound, self.confirmation, self.is_saturated) = (None, None, true);
        self.saturation = None;
    }

    /// Like `set_capacity`, for a rate that `discard_unconfirmed_capacity` may discard.
    pub fn set_measured_capacity(&mut self, now: Instant, rate: f64) {
        self.set_capacity(now, rate);
        self.saturation = Some(Saturation { rate, limited_bytes: 0 });
    }

    pub fn has_measured_capacity(&self) -> bool {
        self.saturation.is_some()
    }

    /// Forgets a measured capacity that has since grown significantly, or has limited the sender for
    /// `MAX_UNCONFIRMED_SECONDS`. Pacing at a false capacity can keep all trains too slow to raise it. Returns whether
    /// it did.
    pub fn discard_unconfirmed_capacity(&mut self, delivery: &Delivery) -> bool {
        let lower_bound = self.get_lower_bound();
        let Some(Saturation { rate, limited_bytes }) = &mut self.saturation else { return false };
        *limited_bytes += if delivery.is_busy(lower_bound / 2.0) { delivery.acked_bytes } else { 0 };
        if lower_bound > SIGNIFICANT_INCREASE * *rate || *limited_bytes as f64 > MAX_UNCONFIRMED_SECONDS * lower_bound {
            (self.saturation, self.is_saturated, self.excess_train_count) = (None, false, 0);
        }
        self.saturation.is_none()
    }

    pub fn record_sent(&mut self, now: Instant, byte_count: u64) -> TrainPosition {
        let (age, rate) = (now - self.train.start_time, self.get_lower_bound());
        let busy_seconds = if rate > 0.0 { 2.0 * self.train.byte_count as f64 / rate } else { 0.0 };
        if age > MAX_TRAIN_DURATION || age.as_secs_f64() > busy_seconds.max(MIN_TRAIN_GAP_SECONDS) {
            self.train = TrainPosition { start_time: now, byte_count: 0 };
        }
        self.train.byte_count += byte_count;
        self.train
    }

    /// `position` is that of the acknowledgement's newest packet.
    pub fn record_ack(&mut self, now: Instant, position: TrainPosition, ack: &Acknowledgement) -> Option<Delivery> {
        self.apply_pending_bound(now);
        if position.start_time > self.acked_train.0 {
            self.acked_train = (position.start_time, Deliveries::default());
        }
        self.acked_train.1.acked_bytes += ack.byte_count;
        let max_delay = ack.max_delay?;
        let byte_count = position.byte_count.saturating_sub(UNTIMED_BYTES) as f64;
        let send_duration = ack.packet.send_time - position.start_time;
        let is_burst = self.has_token_bucket && position.byte_count < MAX_TOKEN_BUCKET_BYTES;
        let min_duration = if is_burst { MAX_TRAIN_DURATION } else { MIN_DELIVERY_DURATION };
        let duration = (send_duration + max_delay).max(min_duration);
        let rate = self.limit_increase(now, byte_count, duration, ack.delay);
        if rate > self.get_lower_bound() {
            self.fastest_path_id = Some(ack.path_id);
        }
        let bound = self.pending_bound.get_or_insert(PendingBound {
            start_time: now,
            rate,
            earlier_loss_fraction: self.acked_train.1.get_loss_fraction(),
            deliveries: Deliveries::default(),
        });
        bound.rate = bound.rate.max(rate);
        bound.deliveries.acked_bytes += ack.byte_count;
        let excess_seconds = byte_count / bound.rate.max(self.get_lower_bound()) - send_duration.as_secs_f64();
        let is_large = !self.is_uplink || self.is_saturated || position.byte_count >= MIN_EXCESS_TRAIN_BYTES;
        if excess_seconds > MIN_EXCESS_SECONDS && is_large {
            let previous = self.last_excess.replace((position.start_time, ack.path_id));
            self.excess_train_count += u64::from(previous.is_none_or(|(time, _)| time < position.start_time));
            self.is_excess_shared |= self.is_fastest_path(ack.path_id)
                || previous.is_some_and(|(time, id)| id != ack.path_id && now - time < SHARED_EXCESS_DURATION);
        }
        // The pending bound includes lost bytes.
        let has_loss = self.acked_train.1.lost_bytes > 0;
        let is_excess = match has_loss {
            true => byte_count / self.get_lower_bound() - send_duration.as_secs_f64() > MIN_QUEUE_SECONDS,
            false => excess_seconds.min(ack.delay.as_secs_f64()) > MIN_QUEUE_SECONDS,
        };
        Some(Delivery {
            start_time: position.start_time,
            duration: send_duration + max_delay,
            rate: byte_count / duration.as_secs_f64(),
            acked_bytes: ack.byte_count,
            is_excess,
        })
    }

    /// Returns the bound from a delivery of `byte_count` in `duration`, whose last packet was queued for `delay`.
    fn limit_increase(&mut self, now: Instant, byte_count: f64, duration: Duration, delay: Duration) -> f64 {
        let (rate, lower_bound) = (byte_count / duration.as_secs_f64(), self.get_lower_bound());
        self.confirmation.take_if(|(time, bound)| {
            now - *time > CONFIRMATION_RETENTION || lower_bound > SIGNIFICANT_INCREASE * *bound
        });
        if self.is_uplink && duration >= LONG_DELIVERY_DURATION && delay >= MIN_CONFIRMING_DELAY {
            self.confirmation = Some((now, lower_bound));
        }
        let max_rate = lower_bound.max(byte_count / LONG_DELIVERY_DURATION.as_secs_f64());
        if self.confirmation.is_some() { rate.min(max_rate) } else { rate }
    }

    pub fn record_loss(&mut self, byte_count: u64) {
        self.acked_train.1.lost_bytes += byte_count;
        self.pending_bound.iter_mut().for_each(|bound| bound.deliveries.lost_bytes += byte_count);
    }

    /// Returns whether `path_id` proved the lower bound, and therefore had no slower bottleneck of its own. Any path
    /// can disprove a bound that none has proved.
    pub fn is_fastest_path(&self, path_id: u64) -> bool {
        self.fastest_path_id.is_none_or(|id| id == path_id)
    }

    pub fn apply_pending_bound(&mut self, now: Instant) {
        let Some(bound) = self.pending_bound.take_if(|bound| now - bound.start_time > LOSS_DETECTION_DURATION) else {
            return;
        };
        let rate = bound.rate * (1.0 - bound.earlier_loss_fraction.max(bound.deliveries.get_loss_fraction()));
        let significant_rate = SIGNIFICANT_INCREASE * self.get_lower_bound();
        if rate > significant_rate {
            self.excess_train_count = self.excess_train_count.min(1);
        } else if bound.rate > significant_rate {
            // A short buffer dropped the excess instead of delaying it.
            self.excess_train_count += 1;
        }
        self.max_rates[1] = self.max_rates[1].max(rate);
        let is_excess_shared = std::mem::take(&mut self.is_excess_shared);
        if self.excess_train_count >= EXCESS_TRAIN_COUNT {
            if !std::mem::replace(&mut self.is_saturated, true) {
                self.saturation = Some(Saturation { rate: self.get_lower_bound(), limited_bytes: 0 });
            }
            if is_excess_shared && now - self.window_start_time > WINDOW {
                (self.max_rates, self.window_start_time, self.excess_train_count) = ([self.max_rates[1], 0.0], now, 0);
            }
        }
    }
}
