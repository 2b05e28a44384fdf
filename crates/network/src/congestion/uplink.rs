//! Derives the node's pacing rate and its limit on bytes in flight from the packet events of all connections.

use std::time::{Duration, Instant};

use super::{
    Acknowledgement, SentPacket,
    capacity::CapacityFilter,
    downlink::DownlinkLoad,
    overload::{Overload, OverloadDetector},
    random_loss::RandomLossDetector,
    saturation::SaturationEvidence,
};
use crate::parity::LossyUplink;

/// The assumed capacity before the first measurement, in bytes per second: 100 Mbit/s.
const INITIAL_RATE: f64 = 12.5e6;
const MIN_RATE: f64 = 12.5e3;
/// A quarter of a second at 1 Mbit/s.
const MIN_WINDOW_BYTES: u64 = 32_000;
/// With a declared rate, the first window covers this long. A rate that is ten times too high then queues for 1 s.
const DECLARED_WINDOW_DURATION: Duration = Duration::from_millis(100);
const MAX_DECLARED_WINDOW_BYTES: u64 = 1_250_000;
/// A packet that was queued for less than this raises the window to twice the bytes that were in flight with it.
const WINDOW_GROWTH_DELAY: Duration = Duration::from_millis(80);
/// A packet that was queued for this long stops the growth for as long.
const LONG_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// In a path's first samples, any longer round trip counts as queueing.
const MAX_ASSUMED_RTT: Duration = Duration::from_millis(120);
/// After an overload, the window covers the round trip plus this.
const WINDOW_MARGIN: Duration = Duration::from_millis(200);
/// A full window admits one write at this interval, because the bytes in flight may all be for a dead peer.
const WINDOW_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Below 10 Mbit/s, one jumbo frame delays a heartbeat noticeably, and a search for the MTU takes seconds of the link.
const MIN_JUMBO_RATE: f64 = 1.25e6;
/// Pacing above the estimate keeps the link busy and reveals spare capacity. The gain rises by `GAIN_PER_SECOND` of sending
/// without congestion, and to `MAX_GAIN` at once when the estimate has grown by `GROWTH_RATIO`.
const STEADY_GAIN: f64 = 1.05;
const GAIN_PER_SECOND: f64 = 0.1;
const GROWTH_RATIO: f64 = 1.12;
const MAX_GAIN: f64 = 1.4;
/// The gain from when the delay exceeds its threshold until the queue is empty, which keeps base round trips right.
const DRAIN_GAIN: f64 = 0.92;
const DELAY_THRESHOLD: Duration = Duration::from_millis(22);
/// The threshold also covers the transmission of one write of this size.
const DELAY_THRESHOLD_BYTES: f64 = 6000.0;
/// The delay above the threshold that halves the gain. It bounds the queue even if the estimate is too high.
const HALVING_DELAY: Duration = Duration::from_millis(250);
/// The queueing delay is the minimum over one or two windows of this length.
const DELAY_WINDOW: Duration = Duration::from_millis(50);
/// Loss up to this fraction is treated as random. Above it the gain falls by `LOSS_SLOPE` times the excess.
const LOSS_THRESHOLD: f64 = 0.03;
const LOSS_SLOPE: f64 = 3.0;
const MAX_LOSS_PENALTY: f64 = 0.3;
const LOSS_TIME_CONSTANT_SECONDS: f64 = 0.2;
/// Added to the delivered bytes, so that a few losses in light traffic do not count as a high loss fraction.
const LOSS_PRIOR_BYTES: f64 = 64e3;
/// A lasting queueing delay above this lengthens timeouts.
const TOLERATED_DELAY: Duration = Duration::from_millis(100);
const MAX_TIMEOUT_MARGIN: Duration = Duration::from_secs(10);

/// Acknowledgements wait in the queue of a busy downlink, which the senders' path controllers keep below this length.
const MAX_DOWNLINK_DELAY: Duration = Duration::from_millis(200);

/// The last time at which delay or loss exceeded its threshold.
#[derive(Clone, Copy, Debug)]
struct Congestion {
    time: Instant,
    offset: u64,
    capacity: f64,
}

/// The estimate does not decay while the node is idle.
#[derive(Debug)]
pub(crate) struct UplinkEstimator {
    filter: CapacityFilter,
    evidence: SaturationEvidence,
    overload: OverloadDetector,
    /// The capacity before the present overload lowered it.
    previous_capacity: Option<f64>,
    /// The delivery rate of the last overload that halved the estimate.
    sustained_rate: f64,
    /// The time and the delay of the last overload.
    overload_delay: (Instant, Duration),
    pub(super) random_loss: RandomLossDetector,
    sent_offset: u64,
    /// The uplink is first-in first-out, so an acknowledgement on any path shows that all earlier bytes have left it.
    acked_offset: u64,
    /// Bytes that the scheduler has released since the last acknowledgement, and that QUIC has not sent.
    granted_bytes: u64,
    window_bytes: u64,
    growth_resume_time: Instant,
    last_grant_time: Instant,
    /// The size of the MTU probe that the socket must discard.
    pub refused_probe_bytes: Option<usize>,
    last_blocked_time: Option<Instant>,
    last_congestion: Option<Congestion>,
    /// The minimum queueing delays of the previous and the current window. A queue on the uplink delays every path.
    min_delays: [Option<Duration>; 2],
    window_start_time: Instant,
    recent_acked_bytes: f64,
    recent_lost_bytes: f64,
    downlink: DownlinkLoad,
    /// Lost bytes whose retransmission the scheduler has not accounted for.
    uncharged_lost_bytes: u64,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        let mut filter = CapacityFilter::new(now);
        filter.is_uplink = true;
        Self {
            filter,
            evidence: SaturationEvidence::default(),
            overload: OverloadDetector::default(),
            previous_capacity: None,
            sustained_rate: 0.0,
            overload_delay: (now, Duration::ZERO),
            random_loss: RandomLossDetector::default(),
            sent_offset: 0,
            acked_offset: 0,
            granted_bytes: 0,
            window_bytes: MIN_WINDOW_BYTES,
            growth_resume_time: now,
            last_grant_time: now,
            refused_probe_bytes: None,
            last_blocked_time: None,
            last_congestion: None,
            min_delays: [None; 2],
            window_start_time: now,
            recent_acked_bytes: 0.0,
            recent_lost_bytes: 0.0,
            downlink: DownlinkLoad::default(),
            uncharged_lost_bytes: 0,
        }
    }

    /// Starts from `rate`, in bytes per second, as if it had been measured. Later measurements replace it.
    pub fn set_declared_rate(&mut self, now: Instant, rate: f64) {
        self.filter.set_capacity(now, rate);
        let window_bytes = (rate * DECLARED_WINDOW_DURATION.as_secs_f64()) as u64;
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_DECLARED_WINDOW_BYTES);
    }

    pub(super) fn record_sent(&mut self, now: Instant, byte_count: u64) -> SentPacket {
        self.random_loss.record_sent();
        self.sent_offset += byte_count;
        self.granted_bytes = self.granted_bytes.saturating_sub(byte_count);
        SentPacket {
            send_time: now,
            offset: self.sent_offset,
            in_flight_bytes: self.sent_offset - self.acked_offset,
            position: self.filter.record_sent(now, byte_count),
        }
    }

    pub(super) fn record_ack(&mut self, now: Instant, ack: Acknowledgement) {
        self.advance_window(now);
        // Paths that share the uplink are all slower than it, but none of them has most of its traffic.
        let has_own_bottleneck = ack.path_capacity < self.get_capacity() / 2.0
            && 2 * ack.path_in_flight_bytes > self.sent_offset - self.acked_offset
            && !self.filter.is_fastest_path(ack.path_id);
        if !has_own_bottleneck {
            self.min_delays[1] = Some(self.min_delays[1].map_or(ack.delay, |delay| delay.min(ack.delay)));
        }
        self.recent_acked_bytes += ack.byte_count as f64;
        (self.acked_offset, self.granted_bytes) = (self.acked_offset.max(ack.packet.offset), 0);
        // A path that was opened behind a long queue takes that queue for propagation.
        let rtt = now - ack.packet.send_time;
        let delay = ack.max_delay.unwrap_or(ack.delay.max(rtt.saturating_sub(MAX_ASSUMED_RTT)));
        if ack.delay > LONG_QUEUE_DELAY {
            self.growth_resume_time = now + LONG_QUEUE_DELAY;
        } else if delay < WINDOW_GROWTH_DELAY && now >= self.growth_resume_time {
            self.window_bytes = self.window_bytes.max(2 * ack.packet.in_flight_bytes);
        }
        if let Some(delivery) = self.filter.record_ack(now, ack.packet.position, &ack) {
            self.evidence.record_delivery(now, delivery, self.filter.get_lower_bound());
            if !self.evidence.is_confirmed(now) && self.filter.discard_unconfirmed_capacity(&delivery) {
                self.downlink.discard_capacity();
            }
        }
        if let Some(overload) = self.overload.record_ack(now, ack, self.get_overload_threshold()) {
            self.apply_overload(now, overload, (now - ack.packet.send_time).saturating_sub(ack.delay));
        } else if !self.overload.is_overloaded {
            self.previous_capacity = None;
        }
    }

    pub(super) fn record_loss(&mut self, now: Instant, byte_count: u64) {
        self.advance_window(now);
        self.filter.record_loss(byte_count);
        self.overload.record_loss(byte_count);
        self.recent_lost_bytes += byte_count as f64;
        self.uncharged_lost_bytes += byte_count;
    }

    /// Records a message from a peer.
    pub fn record_received(&mut self, now: Instant, byte_count: usize) {
        self.advance_window(now);
        self.downlink.record_received(byte_count);
    }

    pub(super) fn is_downlink_busy(&self) -> bool {
        self.downlink.get_retained_capacity().is_some()
    }

    /// Reverts the present overload's reduction, because its delay has turned out to be propagation.
    pub(super) fn record_route_change(&mut self, now: Instant) {
        if let Some(capacity) = self.previous_capacity.take() {
            self.filter.set_capacity(now, capacity);
        }
    }

    /// Returns the capacity that pacing is based on, in bytes per second.
    pub(super) fn get_capacity(&self) -> f64 {
        self.get_measured_rate().unwrap_or(INITIAL_RATE).max(MIN_RATE)
    }

    /// Returns the estimate in bytes per second, if long trains have recently failed to exceed it.
    pub fn get_confirmed_rate(&self, now: Instant) -> Option<f64> {
        self.evidence.is_confirmed(now).then(|| self.get_measured_rate().unwrap_or(self.filter.get_lower_bound()))
    }

    /// Returns the capacity in bytes per second, once the node has filled the uplink or reached `INITIAL_RATE`.
    pub fn get_measured_rate(&self) -> Option<f64> {
        self.downlink.get_retained_capacity().or(self.get_filtered_rate())
    }

    fn get_filtered_rate(&self) -> Option<f64> {
        self.filter.get_capacity().or(Some(self.filter.get_lower_bound()).filter(|rate| *rate >= INITIAL_RATE))
    }

    /// Returns the rate at which the node should send, in bytes per second.
    pub fn get_pacing_rate(&mut self, now: Instant) -> f64 {
        self.advance_window(now);
        self.filter.apply_pending_bound(now);
        let delay = self.min_delays.into_iter().flatten().min().unwrap_or_default();
        let (capacity, threshold) = (self.get_capacity(), self.get_delay_threshold());
        if delay > threshold || self.get_loss_fraction() > LOSS_THRESHOLD {
            self.last_congestion = Some(Congestion { time: now, offset: self.sent_offset, capacity });
        }
        match self.last_congestion {
            Some(congestion) if now - congestion.time < threshold.div_f64(1.0 - DRAIN_GAIN) => {
                self.get_drain_rate(delay)
            }
            // Only excess trains confirm a capacity.
            _ if self.filter.has_measured_capacity() && !self.evidence.is_confirmed(now) => capacity * MAX_GAIN,
            Some(congestion) if capacity < GROWTH_RATIO * congestion.capacity => {
                let busy_seconds = (self.sent_offset - congestion.offset) as f64 / capacity;
                capacity * MAX_GAIN.min(STEADY_GAIN + GAIN_PER_SECOND * busy_seconds)
            }
            _ => capacity * MAX_GAIN,
        }
    }

    /// Returns how many bytes the window admits. Control messages are exempt from it.
    pub fn get_window_allowance(&mut self, now: Instant) -> u64 {
        let allowance = self.window_bytes.saturating_sub(self.sent_offset - self.acked_offset + self.granted_bytes);
        if allowance == 0 {
            self.last_blocked_time = Some(now);
        }
        allowance.max(u64::from(now - self.last_grant_time > WINDOW_PROBE_INTERVAL))
    }

    /// QUIC sends MTU probes outside all congestion control, about 190 KB of them on each connection with jumbo frames.
    pub(super) fn admit_jumbo_probe(&mut self, byte_count: u16) -> bool {
        let is_admitted = self.get_capacity() >= MIN_JUMBO_RATE
            && self.sent_offset - self.acked_offset + u64::from(byte_count) <= self.window_bytes;
        self.refused_probe_bytes = (!is_admitted).then_some(byte_count.into());
        is_admitted
    }

    /// Records that the scheduler released `byte_count` bytes of the window.
    pub fn record_grant(&mut self, now: Instant, byte_count: usize) {
        self.granted_bytes += byte_count as u64;
        self.last_grant_time = now;
    }

    /// Returns the time to add to timeouts, because every packet waits in a queue that is probably this node's own.
    pub fn get_timeout_margin(&self, now: Instant) -> Duration {
        let (time, delay) = self.overload_delay;
        MAX_TIMEOUT_MARGIN.min(2 * delay.saturating_sub(TOLERATED_DELAY)).saturating_sub((now - time) / 2)
    }

    /// Describes the link if it loses packets at random.
    pub fn get_lossy_uplink(&self) -> Option<LossyUplink> {
        Some(LossyUplink {
            loss_fraction: self.random_loss.get_loss_fraction()?,
            bytes_per_second: self.get_capacity(),
        })
    }

    pub fn take_lost_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.uncharged_lost_bytes)
    }

    fn get_delay_threshold(&self) -> Duration {
        DELAY_THRESHOLD + Duration::from_secs_f64(DELAY_THRESHOLD_BYTES / self.get_capacity())
    }

    /// Returns the delay that only a queue on the uplink can explain. A shorter one lowers the rate to `DRAIN_GAIN`, which
    /// empties such a queue too, but it leaves the capacity unchanged (`journal/rehearsal.md`).
    fn get_overload_threshold(&self) -> Duration {
        self.get_delay_threshold() + if self.is_downlink_busy() { MAX_DOWNLINK_DELAY } else { Duration::ZERO }
    }

    fn get_drain_rate(&self, delay: Duration) -> f64 {
        let loss_penalty = (LOSS_SLOPE * (self.get_loss_fraction() - LOSS_THRESHOLD)).clamp(0.0, MAX_LOSS_PENALTY);
        let divisor = 1.0 + delay.saturating_sub(self.get_overload_threshold()).div_duration_f64(HALVING_DELAY);
        (self.get_capacity() * (DRAIN_GAIN - loss_penalty) / divisor).max(MIN_RATE)
    }

    fn get_loss_fraction(&self) -> f64 {
        self.recent_lost_bytes / (self.recent_lost_bytes + self.recent_acked_bytes + LOSS_PRIOR_BYTES)
    }

    fn advance_window(&mut self, now: Instant) {
        let elapsed = now - self.window_start_time;
        if elapsed < DELAY_WINDOW {
            return;
        }
        let is_consecutive = elapsed < 2 * DELAY_WINDOW;
        // Without newer acknowledgements, the queue has drained by at most the elapsed time.
        let drained_delay = self.min_delays[1].or(self.min_delays[0]).and_then(|delay| delay.checked_sub(elapsed));
        self.min_delays = [self.min_delays[1].filter(|_| is_consecutive).or(drained_delay), None];
        self.window_start_time = now;
        let decay = (-elapsed.as_secs_f64() / LOSS_TIME_CONSTANT_SECONDS).exp();
        self.recent_acked_bytes *= decay;
        self.recent_lost_bytes *= decay;
        let is_uplink_congested = self.get_loss_fraction() > LOSS_THRESHOLD
            || self.min_delays[0].is_some_and(|delay| delay > self.get_delay_threshold() + MAX_DOWNLINK_DELAY);
        self.downlink.advance_time(elapsed, self.get_filtered_rate(), is_uplink_congested);
        if !is_consecutive {
            self.uncharged_lost_bytes = 0;
        }
    }

    /// Lowers the capacity to the delivery rate, unless something other than this node's traffic explains the overload.
    fn apply_overload(&mut self, now: Instant, overload: Overload, base_rtt: Duration) {
        let is_beyond_uplink = overload.sole_path_id.is_some_and(|id| !self.filter.is_fastest_path(id));
        if is_beyond_uplink {
            return;
        }
        self.overload_delay = (now, overload.delay);
        let is_backlogged = overload.send_rate > 0.85 * self.get_drain_rate(overload.delay)
            || self.last_blocked_time.is_some_and(|time| now - time < DELAY_WINDOW);
        // Other traffic on the uplink can keep its queue full at any rate of this node, which must not starve.
        let is_needed = self.previous_capacity.is_none() || overload.delivery_rate < 0.85 * overload.send_rate;
        let capacity = self.get_capacity();
        if is_backlogged && is_needed && overload.delivery_rate < capacity {
            // A link that repeatedly falls from a much higher rate to the same one has a token bucket.
            if self.filter.get_lower_bound() > 2.0 * overload.delivery_rate {
                let ratio =
                    overload.delivery_rate / std::mem::replace(&mut self.sustained_rate, overload.delivery_rate);
                self.filter.has_token_bucket = (0.85..1.15).contains(&ratio);
            }
            self.previous_capacity.get_or_insert(capacity.min(self.filter.get_lower_bound()));
            self.filter.set_measured_capacity(now, overload.delivery_rate);
            self.evidence.confirm_rate(now, overload.delivery_rate);
            self.downlink.record_overload(overload.delivery_rate);
            let window_bytes = (overload.delivery_rate * (base_rtt + WINDOW_MARGIN).as_secs_f64()) as u64;
            self.window_bytes = self.window_bytes.min(window_bytes).max(MIN_WINDOW_BYTES);
        }
    }
}
