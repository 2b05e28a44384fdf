//! Detects a lasting queue or loss on all paths at once, and measures the rate at which the uplink then delivers.

use std::time::{Duration, Instant};

use super::{Acknowledgement, Deliveries};

const INTERVAL: Duration = Duration::from_millis(200);
const INTERVAL_COUNT: usize = 3;
const MIN_LOSS_FRACTION: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
struct Interval {
    start_time: Instant,
    /// The acknowledgement with the least delay.
    fastest: Acknowledgement,
    has_several_paths: bool,
    deliveries: Deliveries,
}

/// Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Overload {
    pub send_rate: f64,
    pub delivery_rate: f64,
    /// The least delay in the last interval.
    pub delay: Duration,
    /// Set if no other path had an acknowledgement, so that the bottleneck may be beyond the uplink.
    pub sole_path_id: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct OverloadDetector {
    /// Consecutive congested intervals, and then the current one.
    intervals: Vec<Interval>,
    /// Whether every interval since the last `Overload` was congested.
    pub is_overloaded: bool,
}

impl OverloadDetector {
    /// An interval is congested if all its delays exceed `delay_threshold`, or on heavy loss.
    pub fn record_ack(&mut self, now: Instant, ack: Acknowledgement, delay_threshold: Duration) -> Option<Overload> {
        let mut overload = None;
        if let Some(interval) = self.intervals.last_mut() {
            let age = now - interval.start_time;
            if age < INTERVAL {
                interval.has_several_paths |= ack.path_id != interval.fastest.path_id;
                interval.deliveries.acked_bytes += ack.byte_count;
                if ack.delay < interval.fastest.delay {
                    interval.fastest = ack;
                }
                return None;
            }
            let is_congested =
                interval.fastest.delay > delay_threshold || interval.deliveries.get_loss_fraction() > MIN_LOSS_FRACTION;
            if !is_congested || age > 2 * INTERVAL {
                self.intervals.clear();
                self.is_overloaded = false;
            } else if self.intervals.len() == INTERVAL_COUNT {
                overload = self.measure_overload();
                self.intervals.clear();
                self.is_overloaded = true;
            }
        }
        let deliveries = Deliveries { acked_bytes: ack.byte_count, lost_bytes: 0 };
        self.intervals.push(Interval { start_time: now, fastest: ack, has_several_paths: false, deliveries });
        overload
    }

    pub fn record_loss(&mut self, byte_count: u64) {
        self.intervals.last_mut().into_iter().for_each(|interval| interval.deliveries.lost_bytes += byte_count);
    }

    fn measure_overload(&self) -> Option<Overload> {
        let (first, last) = (self.intervals.first()?.fastest, self.intervals.last()?.fastest);
        let sent_bytes = last.packet.offset.checked_sub(first.packet.offset)? as f64;
        let delivery_duration = (last.packet.send_time + last.delay) - (first.packet.send_time + first.delay);
        let loss_fraction_sum: f64 =
            self.intervals.iter().map(|interval| interval.deliveries.get_loss_fraction()).sum();
        let delivered_bytes = sent_bytes * (1.0 - loss_fraction_sum / INTERVAL_COUNT as f64);
        let has_other_path =
            |interval: &Interval| interval.has_several_paths || interval.fastest.path_id != last.path_id;
        (delivery_duration >= INTERVAL).then(|| Overload {
            send_rate: sent_bytes / (last.packet.send_time - first.packet.send_time).as_secs_f64(),
            delivery_rate: delivered_bytes / delivery_duration.as_secs_f64(),
            delay: last.delay,
            sole_path_id: Some(last.path_id).filter(|_| !self.intervals.iter().any(has_other_path)),
        })
    }
}
