//! The congestion window of one QUIC path.
//!
//! The window starts above the uplink's bandwidth-delay product and shrinks only on heavy loss or a standing queue,
//! which indicate a slow downlink, a relay or competing traffic.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::{Controller, ControllerFactory, RttEstimator};
use parking_lot::Mutex;

use super::UplinkEstimator;
use crate::statistics::DATAGRAM_OVERHEAD_BYTES;

const MIN_WINDOW_BYTES: f64 = 6000.0;
/// A jumbo frame alone can exceed `MIN_WINDOW_BYTES`.
const MIN_WINDOW_PACKET_COUNT: u64 = 3;
/// The window covers the base round-trip time plus this margin for queueing and scheduling delays.
const WINDOW_MARGIN: Duration = Duration::from_millis(80);
const WINDOW_GAIN: f64 = 1.5;
/// A round is congested if even its fastest packet was queued for this long.
const CONGESTED_DELAY: Duration = Duration::from_millis(70);
const CONGESTED_LOSS_FRACTION: f64 = 0.05;
/// Rounds with fewer bytes carry only control traffic and are not evaluated.
const MIN_ROUND_BYTES: u64 = 8000;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(20);
const DECREASE_FACTOR: f64 = 0.75;
/// The logarithm of a reduced window grows by `RECOVERY_RATE` times the squared seconds since its reduction.
const RECOVERY_RATE: f64 = 1.0;
/// The base round-trip time is the minimum over one or two windows of this length, so it follows route changes.
const BASE_RTT_WINDOW: Duration = Duration::from_secs(30);
const INITIAL_RTT: Duration = Duration::from_millis(100);

pub(super) struct PathControllerFactory {
    pub estimator: Arc<Mutex<UplinkEstimator>>,
}

impl ControllerFactory for PathControllerFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut controller = PathController {
            path_id: rand::random(),
            estimator: self.estimator.clone(),
            window: 0,
            mtu,
            reduction: None,
            min_rtts: [None; 2],
            rtt_window_start_time: now,
            round: Round::new(now),
            was_previous_round_delayed: false,
        };
        controller.update_window(now);
        Box::new(controller)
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

#[derive(Clone, Debug)]
pub(super) struct PathController {
    path_id: u64,
    estimator: Arc<Mutex<UplinkEstimator>>,
    window: u64,
    mtu: u16,
    /// The time and the resulting window of the last reduction.
    reduction: Option<(Instant, f64)>,
    min_rtts: [Option<Duration>; 2],
    rtt_window_start_time: Instant,
    round: Round,
    was_previous_round_delayed: bool,
}

impl PathController {
    fn get_base_rtt(&self) -> Duration {
        self.min_rtts.into_iter().flatten().min().unwrap_or(INITIAL_RTT)
    }

    fn record_rtt(&mut self, now: Instant, rtt: Duration) {
        if now - self.rtt_window_start_time > BASE_RTT_WINDOW {
            self.min_rtts = [self.min_rtts[1], None];
            self.rtt_window_start_time = now;
        }
        self.min_rtts[1] = Some(self.min_rtts[1].map_or(rtt, |minimum| minimum.min(rtt)));
    }

    fn finish_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let round_bytes = round.acked_bytes + round.lost_bytes;
        let is_delayed = round_bytes >= MIN_ROUND_BYTES && round.min_delay > CONGESTED_DELAY;
        // One delayed round may be a descheduled process, so a standing queue takes two.
        let has_standing_queue = std::mem::replace(&mut self.was_previous_round_delayed, is_delayed) && is_delayed;
        let has_heavy_loss =
            round.lost_bytes as f64 > MIN_WINDOW_BYTES / 2.0 + CONGESTED_LOSS_FRACTION * round_bytes as f64;
        if has_standing_queue || has_heavy_loss {
            let window = DECREASE_FACTOR * round_bytes.min(self.window) as f64;
            self.reduction = Some((now, window.max(MIN_WINDOW_BYTES)));
            self.was_previous_round_delayed = false;
        }
    }

    fn update_window(&mut self, now: Instant) {
        let capacity = self.estimator.lock().get_capacity();
        let mut window = WINDOW_GAIN * capacity * (self.get_base_rtt() + WINDOW_MARGIN).as_secs_f64();
        if let Some((time, reduced_window)) = self.reduction {
            window = window.min(reduced_window * (RECOVERY_RATE * (now - time).as_secs_f64().powi(2)).exp());
        }
        self.window = window.max(MIN_WINDOW_BYTES) as u64;
    }
}

impl Controller for PathController {
    fn on_packet_sent(&mut self, now: Instant, byte_count: u16, _packet_number: u64) {
        self.estimator.lock().record_sent(now, self.path_id, u64::from(byte_count) + DATAGRAM_OVERHEAD_BYTES);
    }

    fn on_sent(&mut self, now: Instant, _byte_count: u64, _largest_packet_number: u64) {
        self.update_window(now);
    }

    fn on_ack(&mut self, now: Instant, send_time: Instant, byte_count: u64, _: u64, _: bool, _: &RttEstimator) {
        let rtt = now - send_time;
        self.record_rtt(now, rtt);
        let delay = rtt - self.get_base_rtt();
        if send_time > self.round.start_time && now - self.round.start_time > MIN_ROUND_DURATION {
            self.finish_round(now);
        }
        self.round.acked_bytes += byte_count;
        self.round.min_delay = self.round.min_delay.min(delay);
        self.estimator.lock().record_ack(now, self.path_id, send_time, byte_count + DATAGRAM_OVERHEAD_BYTES, delay);
    }

    fn on_end_acks(&mut self, now: Instant, _in_flight: u64, _is_app_limited: bool, _largest_acked: Option<u64>) {
        self.estimator.lock().update_capacity(now);
        self.update_window(now);
    }

    fn on_packet_lost(&mut self, byte_count: u16, packet_number: u64, now: Instant) {
        self.round.lost_bytes += u64::from(byte_count);
        let mut estimator = self.estimator.lock();
        estimator.record_loss(now, self.path_id, byte_count.into());
        estimator.random_loss.record_loss(self.path_id, packet_number, byte_count);
    }

    /// Loss is evaluated per round, and a queue that sets ECN marks also shows as delay.
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: bool, _: u64, _: u64) {}

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
    }

    fn window(&self) -> u64 {
        self.window.max(MIN_WINDOW_PACKET_COUNT * u64::from(self.mtu))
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
