//! Decides whether the uplink's estimate is a capacity that may be reported, or only a lower bound.
//!
//! Pacing can act on weak evidence, because the next burst corrects it. The planner cannot: it takes work from a replica
//! that reports a slow uplink, and with it the traffic that would correct the report (`journal/uplink-evidence.md`).

use std::time::{Duration, Instant};

/// Scheduling delays of tens of milliseconds dominate the bound of a shorter delivery.
const MIN_DELIVERY_DURATION: Duration = Duration::from_millis(200);
/// A delivery at this fraction of the lower bound has kept the link busy.
const MIN_BUSY_FRACTION: f64 = 0.85;
/// The number of long excess trains that must fail to raise the bound by `MAX_PLATEAU_GROWTH`.
const PLATEAU_TRAIN_COUNT: u32 = 3;
const MAX_PLATEAU_GROWTH: f64 = 1.1;
/// A bound of this multiple of the confirmed rate disproves it, unless the link has been busy for `ESTABLISHED_DURATION`.
const DISPROVING_GROWTH: f64 = 1.5;
const ESTABLISHED_DURATION: Duration = Duration::from_secs(5);
/// A confirmation that no long train renews expires after this multiple of the time for which the link has been busy.
/// Measuring a slow link again therefore takes about 1% of the time, and an error lasts for about a minute.
const RETENTION_FACTOR: u32 = 100;
const MIN_BUSY_DURATION: Duration = Duration::from_millis(600);

/// A train up to its newest acknowledged packet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delivery {
    pub start_time: Instant,
    pub duration: Duration,
    /// In bytes per second.
    pub rate: f64,
    pub acked_bytes: u64,
    /// Whether it was sent faster than the lower bound, and was queued or lost in part.
    pub is_excess: bool,
}

impl Delivery {
    /// Whether it would have kept a link at `lower_bound` busy for long.
    pub fn is_busy(&self, lower_bound: f64) -> bool {
        self.duration >= MIN_DELIVERY_DURATION && lower_bound > 0.0 && self.rate >= MIN_BUSY_FRACTION * lower_bound
    }
}

#[derive(Clone, Copy, Debug)]
struct Plateau {
    rate: f64,
    train_count: u32,
    last_start_time: Instant,
}

#[derive(Clone, Debug, Default)]
pub(super) struct SaturationEvidence {
    plateau: Option<Plateau>,
    /// The highest lower bound at a confirmation.
    confirmed_rate: f64,
    /// `None` without a confirmation.
    renewal_time: Option<Instant>,
    busy_duration: Duration,
}

impl SaturationEvidence {
    pub fn is_confirmed(&self, now: Instant) -> bool {
        let timeout = RETENTION_FACTOR * self.busy_duration.max(MIN_BUSY_DURATION);
        self.renewal_time.is_some_and(|time| now - time < timeout)
    }

    pub fn confirm_rate(&mut self, now: Instant, rate: f64) {
        (self.confirmed_rate, self.renewal_time) = (self.confirmed_rate.max(rate), Some(now));
    }

    /// Discards a confirmation that `lower_bound` disproves.
    fn check_bound(&mut self, lower_bound: f64) {
        if self.renewal_time.is_some()
            && lower_bound > DISPROVING_GROWTH * self.confirmed_rate
            && self.busy_duration < ESTABLISHED_DURATION
        {
            *self = Self::default();
        }
    }

    pub fn record_delivery(&mut self, now: Instant, delivery: Delivery, lower_bound: f64) {
        self.check_bound(lower_bound);
        let is_busy = delivery.is_busy(lower_bound);
        if is_busy && self.is_confirmed(now) {
            self.renewal_time = Some(now);
            self.busy_duration += Duration::from_secs_f64(delivery.acked_bytes as f64 / delivery.rate.max(1.0));
        }
        if !is_busy || !delivery.is_excess {
            return;
        }
        let is_level = |plateau: &Plateau| lower_bound <= MAX_PLATEAU_GROWTH * plateau.rate;
        let first = Plateau { rate: lower_bound, train_count: 1, last_start_time: delivery.start_time };
        let mut plateau = self.plateau.take().filter(is_level).unwrap_or(first);
        if delivery.start_time > plateau.last_start_time {
            (plateau.train_count, plateau.last_start_time) = (plateau.train_count + 1, delivery.start_time);
        }
        if plateau.train_count >= PLATEAU_TRAIN_COUNT {
            self.confirm_rate(now, lower_bound);
        } else {
            self.plateau = Some(plateau);
        }
    }
}
