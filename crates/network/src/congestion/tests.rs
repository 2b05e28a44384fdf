//! The uplink estimator against a simulated link, in virtual time.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use super::UplinkEstimator;

const PACKET_BYTES: u64 = 1500;
const ROUND_TRIP_TIME: Duration = Duration::from_millis(80);
const TICK: Duration = Duration::from_micros(100);
const MEGABIT: f64 = 125e3;

struct Simulation {
    estimator: UplinkEstimator,
    now: Instant,
    /// The rate at which the application produces bytes during a burst.
    application_rate: f64,
    /// The receiver acknowledges nothing for this long, starting 10 ms after the first packet of a burst arrives.
    receiver_pause: Duration,
    /// The packets that the scheduler releases at once.
    slice_packet_count: u64,
}

impl Simulation {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            estimator: UplinkEstimator::new(now),
            now,
            application_rate: f64::INFINITY,
            receiver_pause: Duration::ZERO,
            slice_packet_count: 1,
        }
    }

    /// Idles, then sends a burst through a bottleneck of `link_rate`. Returns the throughput and the maximum delay.
    fn send_burst(&mut self, path_id: u64, link_rate: f64, byte_count: u64) -> (f64, Duration) {
        self.now += Duration::from_secs(2);
        let start_time = self.now;
        let pause_time = start_time + ROUND_TRIP_TIME + Duration::from_millis(10);
        let (mut link_idle_time, mut next_send_time, mut max_delay) = (start_time, start_time, Duration::ZERO);
        let mut acknowledgements = BTreeMap::new();
        let mut packet_count = byte_count / PACKET_BYTES;
        while packet_count > 0 || !acknowledgements.is_empty() {
            while packet_count > 0 && next_send_time <= self.now {
                packet_count -= 1;
                let rate = self.estimator.get_pacing_rate(self.now).min(self.application_rate);
                if packet_count.is_multiple_of(self.slice_packet_count) {
                    next_send_time += Duration::from_secs_f64((self.slice_packet_count * PACKET_BYTES) as f64 / rate);
                }
                self.estimator.record_grant(self.now, PACKET_BYTES as usize);
                self.estimator.record_sent(self.now, path_id, PACKET_BYTES);
                link_idle_time =
                    link_idle_time.max(self.now) + Duration::from_secs_f64(PACKET_BYTES as f64 / link_rate);
                max_delay = max_delay.max(link_idle_time - self.now);
                let mut ack_time = link_idle_time + ROUND_TRIP_TIME;
                if ack_time > pause_time {
                    ack_time = ack_time.max(pause_time + self.receiver_pause);
                }
                acknowledgements.insert((ack_time, packet_count), self.now);
            }
            while let Some(entry) = acknowledgements.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let send_time = entry.remove();
                let delay = self.now - send_time - ROUND_TRIP_TIME;
                self.estimator.record_ack(self.now, path_id, send_time, PACKET_BYTES, delay);
            }
            self.estimator.update_capacity(self.now);
            self.now += TICK;
        }
        (byte_count as f64 / (link_idle_time - start_time).as_secs_f64(), max_delay)
    }
}

#[test]
fn measures_the_link_and_fills_it_after_idling() {
    for link_rate in [2.0, 10.0, 30.0, 100.0, 200.0, 500.0].map(|rate| rate * MEGABIT) {
        let mut simulation = Simulation::new();
        let burst_bytes = (link_rate * 0.07).max(200e3) as u64;
        let throughputs = [(); 8].map(|()| simulation.send_burst(0, link_rate, burst_bytes).0);
        assert!(throughputs[7] > 0.97 * link_rate, "{throughputs:?} at {link_rate}");
        let estimate = simulation.estimator.get_measured_rate().unwrap();
        assert!((0.9..1.1).contains(&(estimate / link_rate)), "{estimate} at {link_rate}");
    }
}

#[test]
fn keeps_the_queue_short_on_a_saturated_link() {
    let mut simulation = Simulation::new();
    let (_, first_delay) = simulation.send_burst(0, 10.0 * MEGABIT, 5_000_000);
    assert!(first_delay < Duration::from_millis(400), "{first_delay:?}");
    let (throughput, delay) = simulation.send_burst(0, 10.0 * MEGABIT, 5_000_000);
    assert!(throughput > 9.9 * MEGABIT && delay < Duration::from_millis(60), "{throughput}, {delay:?}");
}

#[test]
fn follows_a_drop_in_capacity() {
    let mut simulation = Simulation::new();
    simulation.send_burst(0, 100.0 * MEGABIT, 5_000_000);
    simulation.send_burst(0, 20.0 * MEGABIT, 5_000_000);
    let (throughput, delay) = simulation.send_burst(0, 20.0 * MEGABIT, 5_000_000);
    assert!(throughput > 19.5 * MEGABIT && delay < Duration::from_millis(60), "{throughput}, {delay:?}");
}

#[test]
fn recovers_from_an_estimate_near_the_minimum_rate() {
    let mut simulation = Simulation { slice_packet_count: 3, ..Simulation::new() };
    simulation.send_burst(0, 0.3 * MEGABIT, 600_000);
    assert!(simulation.estimator.get_measured_rate().unwrap() < 0.4 * MEGABIT);
    simulation.send_burst(0, 100.0 * MEGABIT, 5_000_000);
    assert!(simulation.send_burst(0, 100.0 * MEGABIT, 5_000_000).0 > 90.0 * MEGABIT);
}

#[test]
fn uneven_pauses_of_the_receivers_do_not_lower_the_rate() {
    let start_time = Instant::now();
    let mut estimator = UplinkEstimator::new(start_time);
    let delays = [0, 30, 50, 600, 900, 900].map(Duration::from_millis);
    let send_times = (0..).map(|index| start_time + Duration::from_micros(2600) * index);
    send_times.clone().take(delays.len()).for_each(|time| estimator.record_sent(time, 0, 32_500));
    for (send_time, delay) in send_times.zip(delays) {
        estimator.record_ack(send_time + ROUND_TRIP_TIME + delay, 0, send_time, 32_500, delay);
    }
    estimator.update_capacity(start_time + Duration::from_secs(1));
    assert!(estimator.get_measured_rate().unwrap() > 90.0 * MEGABIT);
}

#[test]
fn slow_peer_does_not_lower_the_rate_to_others() {
    let mut simulation = Simulation::new();
    simulation.send_burst(0, 100.0 * MEGABIT, 850_000);
    simulation.send_burst(1, 10.0 * MEGABIT, 3_000_000);
    assert!(simulation.send_burst(0, 100.0 * MEGABIT, 850_000).0 > 99.0 * MEGABIT);
}

#[test]
fn slow_application_and_paused_receiver_do_not_lower_the_rate() {
    let mut simulation =
        Simulation { application_rate: 40.0 * MEGABIT, receiver_pause: Duration::from_millis(50), ..Simulation::new() };
    for _ in 0..10 {
        simulation.send_burst(0, 100.0 * MEGABIT, 850_000);
    }
    simulation.application_rate = f64::INFINITY;
    assert!(simulation.send_burst(0, 100.0 * MEGABIT, 850_000).0 > 99.0 * MEGABIT);
}
