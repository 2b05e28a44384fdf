//! The congestion window of one QUIC path.
//!
//! The window starts above the uplink's bandwidth-delay product. It shrinks on heavy loss or a standing queue, and then
//! also follows the path's own capacity, which a slow downlink or a relay sets. Without such congestion that capacity is
//! only a lower bound, which short messages and jitter can keep near zero (journal/path-windows.md).

use std::{
    any::Any,
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::{Controller, ControllerFactory, RttEstimator};

use noq::congestion::ControllerMetrics;
use parking_lot::Mutex;

use super::{
    Acknowledgement, SentPacket, UplinkEstimator,
    base_rtt::BaseRtt,
    capacity::{CapacityFilter, TrainPosition},
};
use crate::{endpoint::MAX_STANDARD_DATAGRAM_BYTES, statistics::DATAGRAM_OVERHEAD_BYTES};

const MIN_WINDOW_BYTES: f64 = 6000.0;
/// The capacity alone never limits the window to less, so that one window of data can disprove a low estimate.
const MIN_CAPACITY_WINDOW_BYTES: f64 = 64e3;
/// After congestion, the capacity limits the window until it has grown by this factor.
const DISPROVING_GROWTH: f64 = 1.25;
/// A jumbo frame alone can exceed `MIN_WINDOW_BYTES`.
const MIN_WINDOW_PACKET_COUNT: u64 = 3;
/// The window covers the base round-trip time plus this margin for queueing and scheduling delays.
const WINDOW_MARGIN: Duration = Duration::from_millis(80);
/// For this long after congestion, the window covers only the base round trip plus `SHARED_WINDOW_MARGIN` of the uplink, or
/// `WINDOW_MARGIN` if that is longer. Two senders then queue at most one round trip at a downlink that is as fast as their
/// uplinks. Larger windows would overflow it at every collision (`journal/full-links.md`).
const SHARED_DURATION: Duration = Duration::from_secs(30);
const SHARED_WINDOW_MARGIN: Duration = Duration::from_millis(8);
/// Applies to the uplink's capacity, so that pacing and not the window limits a path without its own bottleneck.
const UPLINK_GAIN: f64 = 1.5;
/// The scheduler paces at the uplink's rate. QUIC's pacer must pass its writes whole, or each would cost timer wakeups.
const PACING_GAIN: f64 = 8.0;
/// A round is congested if even its fastest packet was queued for this long.
const CONGESTED_DELAY: Duration = Duration::from_millis(70);
/// A shorter delay may be the peer's own uplink or processor, which no reduction here relieves. It therefore leaves the
/// window `MIN_PEAK_FRACTION` of the path's peak rate.
const SEVERE_DELAY: Duration = Duration::from_millis(250);
const MIN_PEAK_FRACTION: f64 = 0.7;
const CONGESTED_LOSS_FRACTION: f64 = 0.05;
/// Rounds with fewer bytes carry only control traffic and are not evaluated.
const MIN_ROUND_BYTES: u64 = 8000;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(20);
const DECREASE_FACTOR: f64 = 0.8;
/// The logarithm of a reduced window grows by `RECOVERY_RATE` times the squared seconds since its reduction.
const RECOVERY_RATE: f64 = 1.0;
/// Above this fraction of both the capacity and the window, the path itself may hold a queue at a constant length.
const SATURATED_FRACTION: f64 = 0.85;
/// Beyond this many unacknowledged packets, the oldest yield no measurement.
const MAX_TRACKED_PACKET_COUNT: usize = 1 << 15;
/// QUIC declares a packet lost once one that is this much later is acknowledged.
const LOSS_DETECTION_PACKET_COUNT: u64 = 3;
const IDLE_TRACKED_PACKET_CAPACITY: usize = 64;

pub(super) struct PathControllerFactory {
    pub estimator: Arc<Mutex<UplinkEstimator>>,
}

impl ControllerFactory for PathControllerFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(PathController::new(self.estimator.clone(), now, mtu))
    }
}

/// Acknowledgements and losses during one round trip.
#[derive(Clone, Debug)]
struct Round {
    start_time: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    min_delay: Duration,
}

impl Round {
    fn new(start_time: Instant) -> Self {
        Self { start_time, acked_bytes: 0, lost_bytes: 0, min_delay: Duration::MAX }
    }
}

#[derive(Clone, Copy, Debug)]
struct TrackedPacket {
    packet_number: u64,
    uplink: SentPacket,
    path_position: TrainPosition,
}

/// The packets that one ACK frame acknowledges.
#[derive(Clone, Debug, Default)]
struct AckBatch {
    newest_packet: Option<TrackedPacket>,
    packet_count: u32,
    byte_count: u64,
}

#[derive(Clone, Debug)]
pub(super) struct PathController {
    path_id: u64,
    estimator: Arc<Mutex<UplinkEstimator>>,
    /// As of the last packet event.
    uplink_capacity: f64,
    filter: CapacityFilter,
    /// The highest bound, less the reductions for heavy loss and `SEVERE_DELAY` since then.
    peak_rate: f64,
    base_rtt: BaseRtt,
    packets: VecDeque<TrackedPacket>,
    batch: AckBatch,
    /// The packet number and the size of a jumbo MTU probe in flight, which must not fill the window.
    probe: Option<(u64, u16)>,
    window: u64,
    mtu: u16,
    /// The time and the resulting window of the last reduction.
    reduction: Option<(Instant, f64)>,
    /// The least lower bound since the last reduction or `SEVERE_DELAY`, while the capacity limits the window.
    bottleneck_bound: Option<f64>,
    last_congestion_time: Option<Instant>,
    round: Round,
    was_previous_round_delayed: bool,
    was_previous_round_saturated: bool,
}

impl PathController {
    pub fn new(estimator: Arc<Mutex<UplinkEstimator>>, now: Instant, mtu: u16) -> Self {
        let uplink_capacity = estimator.lock().get_capacity();
        let mut controller = Self {
            path_id: rand::random(),
            estimator,
            uplink_capacity,
            filter: CapacityFilter::new(now),
            base_rtt: BaseRtt::new(now),
            peak_rate: 0.0,
            packets: VecDeque::new(),
            batch: AckBatch::default(),
            probe: None,
            window: 0,
            mtu,
            reduction: None,
            bottleneck_bound: None,
            last_congestion_time: None,
            round: Round::new(now),
            was_previous_round_delayed: false,
            was_previous_round_saturated: false,
        };
        controller.update_window(now);
        controller
    }

    pub fn record_acked_packet(&mut self, send_time: Instant, byte_count: u64, packet_number: u64) {
        self.probe.take_if(|(number, _)| packet_number > *number + LOSS_DETECTION_PACKET_COUNT);
        self.batch.packet_count += 1;
        self.batch.byte_count += byte_count + DATAGRAM_OVERHEAD_BYTES;
        // The handshake's packet number spaces overlap, so the send time is compared first.
        let get_key = |packet: &TrackedPacket| (packet.uplink.send_time, packet.packet_number);
        while let Some(packet) = self.packets.pop_front_if(|packet| get_key(packet) <= (send_time, packet_number)) {
            if get_key(&packet) == (send_time, packet_number) {
                self.batch.newest_packet = Some(packet);
            }
        }
    }

    fn get_path_capacity(&self) -> f64 {
        self.filter.get_capacity().unwrap_or(f64::INFINITY)
    }

    /// Returns the path's capacity if congestion has confirmed it, and otherwise infinity.
    fn get_bottleneck_rate(&self) -> f64 {
        self.bottleneck_bound.map_or(f64::INFINITY, |_| self.get_path_capacity())
    }

    /// Whether other senders probably compete for the peer's downlink.
    fn is_shared(&self, now: Instant) -> bool {
        self.last_congestion_time.is_some_and(|time| now - time < SHARED_DURATION)
    }

    fn finish_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let round_bytes = round.acked_bytes + round.lost_bytes;
        let capacity_bytes =
            self.get_path_capacity().min(self.uplink_capacity) * (now - round.start_time).as_secs_f64();
        self.was_previous_round_saturated =
            round.acked_bytes as f64 > SATURATED_FRACTION * capacity_bytes.max(self.window as f64);
        let is_delayed = round.acked_bytes >= MIN_ROUND_BYTES && round.min_delay > CONGESTED_DELAY;
        // One delayed round may be a descheduled process, so a standing queue takes two.
        let has_standing_queue = std::mem::replace(&mut self.was_previous_round_delayed, is_delayed) && is_delayed;
        let has_heavy_loss =
            round.lost_bytes as f64 > MIN_WINDOW_BYTES / 2.0 + CONGESTED_LOSS_FRACTION * round_bytes as f64;
        let window = if has_heavy_loss {
            DECREASE_FACTOR * round_bytes.clamp(self.window / 2, self.window) as f64
        } else if has_standing_queue {
            let base_rtt = self.base_rtt.get_duration();
            let factor = (base_rtt + CONGESTED_DELAY).div_duration_f64(base_rtt + round.min_delay);
            factor.min(DECREASE_FACTOR) * self.window as f64
        } else {
            return;
        };
        if has_heavy_loss || round.min_delay > SEVERE_DELAY {
            self.peak_rate *= window / self.window as f64;
        }
        self.reduction = Some((now, window.max(MIN_WINDOW_BYTES)));
        self.last_congestion_time = Some(now);
        self.bottleneck_bound = Some(self.filter.get_lower_bound());
        // The window must not recover before the reduction has had its effect on the queue.
        if has_standing_queue {
            self.reduction.iter_mut().for_each(|(time, _)| *time += 2 * round.min_delay);
        }
        self.was_previous_round_delayed = false;
    }

    fn update_window(&mut self, now: Instant) {
        let lower_bound = self.filter.get_lower_bound();
        self.bottleneck_bound.take_if(|bound| lower_bound > DISPROVING_GROWTH * *bound);
        self.bottleneck_bound = self.bottleneck_bound.map(|bound| bound.min(lower_bound));
        let seconds = (self.base_rtt.get_duration() + WINDOW_MARGIN).as_secs_f64();
        let capacity_window = (self.get_bottleneck_rate() * seconds).max(MIN_CAPACITY_WINDOW_BYTES);
        let mut window = capacity_window.min(UPLINK_GAIN * self.uplink_capacity * seconds);
        if let Some((time, reduced_window)) = self.reduction {
            let limit = reduced_window * (RECOVERY_RATE * (now - time).as_secs_f64().powi(2)).exp();
            self.reduction.take_if(|_| limit > window);
            window = window.min(limit);
        } else {
            self.peak_rate = self.peak_rate.max(self.filter.get_lower_bound());
        }
        let min_window = MIN_PEAK_FRACTION * self.peak_rate.min(self.uplink_capacity) * seconds;
        window = window.max(min_window);
        if self.is_shared(now) {
            let duration = WINDOW_MARGIN.max(self.base_rtt.get_duration() + SHARED_WINDOW_MARGIN);
            window = window.min(self.uplink_capacity * duration.as_secs_f64());
        }
        self.window = window.max(MIN_WINDOW_BYTES) as u64;
    }
}

impl Controller for PathController {
    fn on_packet_sent(&mut self, now: Instant, byte_count: u16, packet_number: u64) {
        let mut estimator = self.estimator.lock();
        if byte_count > self.mtu.max(MAX_STANDARD_DATAGRAM_BYTES) {
            self.probe = Some((packet_number, byte_count));
            if !estimator.admit_jumbo_probe(byte_count) {
                return;
            }
        }
        let byte_count = u64::from(byte_count) + DATAGRAM_OVERHEAD_BYTES;
        self.uplink_capacity = estimator.get_capacity();
        if self.packets.len() == MAX_TRACKED_PACKET_COUNT {
            self.packets.pop_front();
        }
        let uplink = estimator.record_sent(now, byte_count);
        self.packets.push_back(TrackedPacket {
            packet_number,
            uplink,
            path_position: self.filter.record_sent(now, byte_count),
        });
    }

    fn on_sent(&mut self, now: Instant, _byte_count: u64, _largest_packet_number: u64) {
        self.filter.apply_pending_bound(now);
        self.update_window(now);
    }

    fn on_ack(
        &mut self,
        _: Instant,
        send_time: Instant,
        byte_count: u64,
        packet_number: u64,
        _: bool,
        _: &RttEstimator,
    ) {
        self.record_acked_packet(send_time, byte_count, packet_number);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight_bytes: u64, _is_app_limited: bool, _largest_acked: Option<u64>) {
        let AckBatch { newest_packet, packet_count, byte_count } = std::mem::take(&mut self.batch);
        let Some(TrackedPacket { uplink: packet, path_position, .. }) = newest_packet else { return };
        if self.packets.is_empty() {
            self.packets.shrink_to(IDLE_TRACKED_PACKET_CAPACITY);
        }
        let rtt = now - packet.send_time;
        // Several senders with limited windows also keep a queue at a constant length.
        let is_saturated =
            self.was_previous_round_saturated || (self.is_shared(now) && self.estimator.lock().is_downlink_busy());
        let (delay, has_route_changed) = self.base_rtt.record_sample(now, rtt, packet_count == 1, is_saturated);
        if has_route_changed {
            (self.reduction, self.last_congestion_time, self.was_previous_round_delayed) = (None, None, false);
            self.estimator.lock().record_route_change(now);
        }
        if packet.send_time > self.round.start_time && now - self.round.start_time > MIN_ROUND_DURATION {
            self.finish_round(now);
        }
        self.round.acked_bytes += byte_count;
        self.round.min_delay = self.round.min_delay.min(delay);
        let max_delay = self.base_rtt.get_max_delay(rtt);
        let ack = Acknowledgement {
            path_id: self.path_id,
            packet,
            delay,
            max_delay,
            byte_count,
            path_capacity: self.get_path_capacity(),
            path_in_flight_bytes: in_flight_bytes + byte_count,
        };
        self.filter.record_ack(now, path_position, &ack);
        if delay > SEVERE_DELAY {
            self.bottleneck_bound = Some(self.filter.get_lower_bound());
        }
        self.estimator.lock().record_ack(now, ack);
        self.update_window(now);
    }

    fn on_packet_lost(&mut self, byte_count: u16, packet_number: u64, now: Instant) {
        self.round.lost_bytes += u64::from(byte_count);
        self.filter.record_loss(byte_count.into());
        let mut estimator = self.estimator.lock();
        estimator.record_loss(now, byte_count.into());
        estimator.random_loss.record_loss(self.path_id, packet_number, byte_count);
    }

    /// Loss is evaluated per round, and a queue that sets ECN marks also shows as delay.
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: bool, _: u64, _: u64) {}

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
    }

    fn window(&self) -> u64 {
        (self.window + self.probe.map_or(0, |(_, byte_count)| byte_count.into()))
            .max(MIN_WINDOW_PACKET_COUNT * u64::from(self.mtu))
    }

    /// Without a pacing rate, QUIC spreads the window over a round trip.
    fn metrics(&self) -> ControllerMetrics {
        let has_own_bottleneck =
            self.reduction.is_some() || UPLINK_GAIN * self.get_bottleneck_rate() < self.uplink_capacity;
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window();
        metrics.pacing_rate = (!has_own_bottleneck).then_some((PACING_GAIN * self.uplink_capacity) as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
