//! The uplink estimator and the path controllers against simulated links, in virtual time.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::Controller;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{UplinkEstimator, path::PathController};

const PACKET_BYTES: u64 = 1500;
const DATAGRAM_BYTES: u16 = 1472;
/// The packets that the scheduler releases at once, and that one frame acknowledges.
const SLICE_PACKET_COUNT: u64 = 2;
const SLICE_BYTES: u64 = SLICE_PACKET_COUNT * PACKET_BYTES;
const MESSAGE_SLICE_COUNT: u64 = 6;
const BURST_DURATION: Duration = Duration::from_millis(15);
const TICK: Duration = Duration::from_micros(200);
const MEGABIT: f64 = 125e3;

struct Path {
    controller: PathController,
    round_trip_time: Duration,
    downlink_rate: f64,
    /// When the downlink has delivered the last packet, and when its acknowledgement arrives.
    idle_times: [Instant; 2],
    in_flight_bytes: u64,
}

struct Simulation {
    estimator: Arc<Mutex<UplinkEstimator>>,
    paths: Vec<Path>,
    now: Instant,
    random: StdRng,
    next_packet_number: u64,
    link_rate: f64,
    buffer_duration: Duration,
    /// After an idle period, the link passes the bytes of this duration at once.
    token_duration: Duration,
    jitter: Duration,
    /// Acknowledgements wait in a queue whose length varies between this and twice this.
    reverse_delay: Duration,
    /// The rate at which messages arrive during a burst.
    receive_rate: f64,
    /// The rate at which the application produces bytes during a burst.
    application_rate: f64,
    /// The receivers acknowledge nothing in these ranges of milliseconds after the start of a burst.
    receiver_pauses: Vec<[u64; 2]>,
}

#[derive(Debug)]
struct BurstReport {
    /// The throughput as a fraction of `link_rate`.
    utilization: f64,
    max_uplink_delay: Duration,
    loss_fraction: f64,
}

impl Simulation {
    fn new(link_megabits: f64, round_trip_milliseconds: &[u64]) -> Self {
        let now = Instant::now();
        let estimator = Arc::new(Mutex::new(UplinkEstimator::new(now)));
        let build_path = |milliseconds: &u64| Path {
            controller: PathController::new(estimator.clone(), now, DATAGRAM_BYTES),
            round_trip_time: Duration::from_millis(*milliseconds),
            downlink_rate: f64::INFINITY,
            idle_times: [now; 2],
            in_flight_bytes: 0,
        };
        let mut simulation = Self {
            paths: round_trip_milliseconds.iter().map(build_path).collect(),
            estimator,
            now,
            random: StdRng::seed_from_u64(0),
            next_packet_number: 0,
            link_rate: link_megabits * MEGABIT,
            buffer_duration: Duration::from_secs(4),
            token_duration: Duration::ZERO,
            jitter: Duration::ZERO,
            reverse_delay: Duration::ZERO,
            receive_rate: 0.0,
            application_rate: f64::INFINITY,
            receiver_pauses: Vec::new(),
        };
        // The handshakes.
        for path_index in 0..round_trip_milliseconds.len() {
            simulation.send_burst(&[path_index], SLICE_BYTES);
        }
        simulation
    }

    /// Returns the estimate as a fraction of `link_rate`.
    fn get_relative_estimate(&self) -> f64 {
        self.estimator.lock().get_measured_rate().unwrap() / self.link_rate
    }

    /// Returns the rate that the planner gets, as a fraction of `link_rate`.
    fn get_relative_report(&self) -> Option<f64> {
        Some(self.estimator.lock().get_confirmed_rate(self.now)? / self.link_rate)
    }

    /// Idles, then delivers `byte_count` bytes in messages that take turns among `path_indices`.
    fn send_burst(&mut self, path_indices: &[usize], byte_count: u64) -> BurstReport {
        self.now += Duration::from_secs(2);
        let start_time = self.now;
        let (mut link_idle_time, mut next_send_time, mut max_uplink_delay) =
            (start_time - self.token_duration, start_time, Duration::ZERO);
        let mut feedback = BTreeMap::new();
        let (slice_count, mut sent_count, mut lost_count) = (byte_count / SLICE_BYTES, 0, 0);
        let get_duration = |rate: f64| Duration::from_secs_f64(SLICE_BYTES as f64 / rate);
        while sent_count < slice_count + lost_count || !feedback.is_empty() {
            let now = self.now;
            self.estimator.lock().record_received(now, (self.receive_rate * TICK.as_secs_f64()) as usize);
            while sent_count < slice_count + lost_count && next_send_time <= now + BURST_DURATION {
                let path_index = path_indices[(sent_count / MESSAGE_SLICE_COUNT) as usize % path_indices.len()];
                let path = &mut self.paths[path_index];
                let is_blocked = path.in_flight_bytes + SLICE_BYTES > path.controller.window()
                    || start_time + get_duration(self.application_rate) * sent_count as u32 > now
                    || self.estimator.lock().get_window_allowance(now) == 0;
                if is_blocked {
                    break;
                }
                next_send_time = next_send_time.max(now) + get_duration(self.estimator.lock().get_pacing_rate(now));
                self.estimator.lock().record_grant(now, SLICE_BYTES as usize);
                let packet_number = self.next_packet_number;
                self.next_packet_number += SLICE_PACKET_COUNT;
                for number in packet_number..self.next_packet_number {
                    path.controller.on_packet_sent(now, DATAGRAM_BYTES, number);
                }
                path.controller.on_sent(now, SLICE_BYTES, packet_number);
                (path.in_flight_bytes, sent_count) = (path.in_flight_bytes + SLICE_BYTES, sent_count + 1);

                let is_lost = link_idle_time - now > self.buffer_duration;
                if !is_lost {
                    link_idle_time = link_idle_time.max(now - self.token_duration) + get_duration(self.link_rate);
                    path.idle_times[0] =
                        path.idle_times[0].max(link_idle_time).max(now) + get_duration(path.downlink_rate);
                }
                max_uplink_delay = max_uplink_delay.max(link_idle_time - now);
                let reverse_delay = self.reverse_delay.mul_f64(1.0 + ((now - start_time).as_secs_f64() / 1.3).fract());
                let delay = path.round_trip_time + reverse_delay + self.jitter.mul_f64(self.random.random());
                let mut ack_time = path.idle_times[1].max(path.idle_times[0].max(link_idle_time) + delay);
                for pause in &self.receiver_pauses {
                    let [start, end] = pause.map(|milliseconds| start_time + Duration::from_millis(milliseconds));
                    ack_time = if ack_time > start { ack_time.max(end) } else { ack_time };
                }
                path.idle_times[1] = ack_time;
                feedback.insert((ack_time, packet_number), (path_index, now, is_lost));
            }
            while let Some(entry) = feedback.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((_, packet_number), (path_index, send_time, is_lost)) = entry.remove_entry();
                let path = &mut self.paths[path_index];
                for number in packet_number..packet_number + SLICE_PACKET_COUNT {
                    match is_lost {
                        true => path.controller.on_packet_lost(DATAGRAM_BYTES, number, now),
                        false => path.controller.record_acked_packet(send_time, DATAGRAM_BYTES.into(), number),
                    }
                }
                path.in_flight_bytes -= SLICE_BYTES;
                path.controller.on_end_acks(now, path.in_flight_bytes, false, None);
                lost_count += u64::from(is_lost);
            }
            self.now += TICK;
        }
        let utilization = byte_count as f64 / (link_idle_time - start_time).as_secs_f64() / self.link_rate;
        BurstReport { utilization, max_uplink_delay, loss_fraction: lost_count as f64 / sent_count as f64 }
    }

    fn send_for_seconds(&mut self, path_indices: &[usize], seconds: f64) -> BurstReport {
        self.send_burst(path_indices, (seconds * self.link_rate.min(self.application_rate)) as u64)
    }
}

#[test]
fn measures_the_link_and_fills_it_after_idling() {
    for megabits in [2.0, 10.0, 30.0, 100.0, 200.0, 500.0] {
        let mut simulation = Simulation::new(megabits, &[80]);
        let burst_bytes = (simulation.link_rate * 0.07).max(200e3) as u64;
        let reports = [(); 8].map(|()| simulation.send_burst(&[0], burst_bytes));
        assert!(reports[7].utilization > 0.97, "{reports:?} at {megabits}");
        let estimate = simulation.get_relative_estimate();
        assert!((0.9..1.1).contains(&estimate), "{estimate} at {megabits}");
    }
}

#[test]
fn keeps_the_queue_short_on_a_saturated_link() {
    let mut simulation = Simulation::new(10.0, &[80]);
    let [first, second] = [(); 2].map(|()| simulation.send_burst(&[0], 5_000_000));
    assert!(first.max_uplink_delay < Duration::from_millis(400), "{first:?}");
    assert!(second.utilization > 0.99 && second.max_uplink_delay < Duration::from_millis(60), "{second:?}");
}

#[test]
fn never_fills_the_deep_buffer_of_a_slow_link() {
    let mut simulation = Simulation::new(1.0, &[20, 80, 120, 180]);
    let report = simulation.send_for_seconds(&[0, 1, 2, 3], 200.0);
    assert!(report.utilization > 0.95 && report.max_uplink_delay < Duration::from_millis(500), "{report:?}");
    assert_eq!(simulation.estimator.lock().get_timeout_margin(simulation.now), Duration::ZERO);
}

#[test]
fn fills_a_link_with_jitter_and_uneven_paths() {
    for megabits in [20.0, 200.0] {
        let mut simulation = Simulation::new(megabits, &[20, 80, 120, 180]);
        simulation.jitter = Duration::from_millis(10);
        simulation.send_for_seconds(&[0, 1, 2, 3], 3.0);
        let report = simulation.send_for_seconds(&[0, 1, 2, 3], 100.0);
        assert!(report.utilization > 0.95 && report.max_uplink_delay < Duration::from_millis(100), "{report:?}");
    }
}

#[test]
fn loses_little_on_a_short_buffer() {
    let mut simulation = Simulation { buffer_duration: Duration::from_millis(20), ..Simulation::new(30.0, &[80]) };
    simulation.send_for_seconds(&[0], 3.0);
    let report = simulation.send_for_seconds(&[0], 20.0);
    assert!(report.utilization > 0.9 && report.loss_fraction < 0.05, "{report:?}");
}

#[test]
fn follows_a_drop_in_capacity_and_lengthens_timeouts_meanwhile() {
    let mut simulation = Simulation::new(100.0, &[80]);
    simulation.send_burst(&[0], 10_000_000);
    simulation.link_rate = 20.0 * MEGABIT;
    simulation.send_burst(&[0], 3_000_000);
    assert!(simulation.estimator.lock().get_timeout_margin(simulation.now) > Duration::ZERO);
    let report = simulation.send_burst(&[0], 5_000_000);
    assert!(report.utilization > 0.975 && report.max_uplink_delay < Duration::from_millis(60), "{report:?}");
}

#[test]
fn longer_route_is_not_taken_for_congestion() {
    for (load, milliseconds) in [(0.5, 170), (1.0, 110), (1.0, 170), (1.0, 300)] {
        let mut simulation = Simulation { jitter: Duration::from_millis(5), ..Simulation::new(100.0, &[80]) };
        simulation.application_rate = load * simulation.link_rate;
        simulation.send_for_seconds(&[0], 5.0);
        simulation.paths[0].round_trip_time = Duration::from_millis(milliseconds);
        let report = simulation.send_for_seconds(&[0], 20.0);
        assert!(report.utilization > 0.85 * load, "{report:?} at load {load} and {milliseconds} ms");
    }
}

#[test]
fn queue_on_the_reverse_path_does_not_starve_the_path() {
    let mut simulation = Simulation::new(200.0, &[20, 20]);
    simulation.send_for_seconds(&[0], 2.0);
    simulation.link_rate *= 1.1;
    simulation.send_for_seconds(&[1], 2.0);
    (simulation.application_rate, simulation.reverse_delay) = (40.0 * MEGABIT, Duration::from_millis(75));
    let report = simulation.send_for_seconds(&[0], 40.0);
    assert!(report.utilization * simulation.link_rate > 0.95 * simulation.application_rate, "{report:?}");
}

#[test]
fn recovers_from_an_estimate_near_the_minimum_rate() {
    let mut simulation = Simulation::new(0.3, &[80]);
    simulation.send_burst(&[0], 600_000);
    assert!(simulation.get_relative_estimate() < 1.3);
    simulation.link_rate = 100.0 * MEGABIT;
    simulation.send_burst(&[0], 5_000_000);
    let report = simulation.send_burst(&[0], 5_000_000);
    assert!(report.utilization > 0.9, "{report:?}");
}

#[test]
fn slow_peer_does_not_lower_the_rate_to_others() {
    let mut simulation = Simulation::new(100.0, &[80, 80]);
    simulation.paths[1].downlink_rate = 10.0 * MEGABIT;
    simulation.send_burst(&[0], 5_000_000);
    simulation.send_burst(&[1], 3_000_000);
    let report = simulation.send_burst(&[0], 850_000);
    assert!(report.utilization > 0.99, "{report:?}");
}

#[test]
fn slow_application_and_paused_receiver_do_not_lower_the_rate() {
    for receiver_pauses in [vec![[90, 140]], vec![[82, 112], [115, 135], [137, 690], [692, 990]]] {
        let mut simulation = Simulation::new(100.0, &[80]);
        simulation.send_burst(&[0], 5_000_000);
        (simulation.application_rate, simulation.receiver_pauses) = (40.0 * MEGABIT, receiver_pauses);
        for _ in 0..10 {
            simulation.send_burst(&[0], 850_000);
        }
        (simulation.application_rate, simulation.receiver_pauses) = (f64::INFINITY, Vec::new());
        let report = simulation.send_burst(&[0], 850_000);
        assert!(report.utilization > 0.99, "{report:?}");
    }
}

#[test]
fn short_messages_with_late_acknowledgements_do_not_limit_a_later_burst() {
    let mut simulation = Simulation::new(200.0, &[20, 120]);
    simulation.send_for_seconds(&[0], 2.0);
    simulation.reverse_delay = Duration::from_millis(15);
    for _ in 0..12 {
        simulation.send_burst(&[1], 2 * SLICE_BYTES);
    }
    let report = simulation.send_burst(&[1], 1_000_000);
    assert!(report.utilization > 0.9, "{report:?}");
}

#[test]
fn queue_on_the_own_downlink_does_not_lower_the_estimate() {
    let mut simulation = Simulation::new(100.0, &[80, 80]);
    simulation.send_for_seconds(&[0, 1], 3.0);
    (simulation.reverse_delay, simulation.receive_rate) = (Duration::from_millis(50), simulation.link_rate);
    let report = simulation.send_for_seconds(&[0, 1], 8.0);
    assert!(report.utilization > 0.8 && simulation.get_relative_estimate() > 0.9, "{report:?}");
    simulation.link_rate /= 2.0;
    simulation.send_for_seconds(&[0, 1], 8.0);
    let report = simulation.send_for_seconds(&[0, 1], 8.0);
    assert!(report.max_uplink_delay < Duration::from_millis(250), "{report:?}");
}

#[test]
fn short_token_bucket_does_not_raise_the_estimate_of_a_sender_with_long_bursts() {
    let mut simulation = Simulation::new(100.0, &[80, 80]);
    simulation.token_duration = Duration::from_millis(20);
    simulation.send_for_seconds(&[0, 1], 15.0);
    for seconds in [0.13, 3.0, 0.13, 0.13, 1.0, 0.13, 3.0] {
        simulation.send_for_seconds(&[0, 1], seconds);
        let estimate = simulation.get_relative_estimate();
        assert!((0.95..1.2).contains(&estimate), "{estimate} after a burst of {seconds} s");
    }
}

#[test]
fn slow_downlink_limits_the_window_until_it_becomes_faster() {
    let mut simulation = Simulation::new(100.0, &[80, 80]);
    simulation.paths[1].downlink_rate = 10.0 * MEGABIT;
    simulation.send_burst(&[0], 5_000_000);
    simulation.send_burst(&[1], 10_000_000);
    let window_bytes = simulation.paths[1].controller.window();
    assert!(window_bytes < 250_000, "window_bytes = {window_bytes}");
    simulation.paths[1].downlink_rate = f64::INFINITY;
    let report = simulation.send_burst(&[1], 10_000_000);
    assert!(report.utilization > 0.85, "{report:?}");
}

#[test]
fn declared_rate_fills_the_link_at_once_and_is_corrected_if_wrong() {
    for factor in [1.0, 0.1, 10.0] {
        let mut simulation = Simulation::new(50.0, &[80]);
        simulation.estimator.lock().set_declared_rate(simulation.now, factor * simulation.link_rate);
        let report = simulation.send_burst(&[0], 500_000);
        assert!(factor < 1.0 || report.utilization > 0.97, "{report:?} at factor {factor}");
        simulation.send_for_seconds(&[0], 10.0);
        let estimate = simulation.get_relative_estimate();
        assert!((0.9..1.1).contains(&estimate), "{estimate} at factor {factor}");
    }
}

#[test]
fn limits_the_window_to_one_round_trip_after_a_collision_at_the_downlink() {
    let mut simulation = Simulation::new(100.0, &[80]);
    let count_window_round_trips = |simulation: &mut Simulation, seconds| {
        let report = simulation.send_for_seconds(&[0], seconds);
        assert!(report.utilization > 0.9, "{report:?}");
        simulation.paths[0].controller.window() as f64 / (0.08 * simulation.link_rate)
    };
    simulation.send_for_seconds(&[0], 3.0);
    simulation.now += Duration::from_secs(30);
    assert!(count_window_round_trips(&mut simulation, 1.0) > 2.0);
    // Another sender takes half of the downlink.
    simulation.paths[0].downlink_rate = simulation.link_rate / 2.0;
    simulation.send_for_seconds(&[0], 0.5);
    simulation.paths[0].downlink_rate = f64::INFINITY;
    simulation.send_for_seconds(&[0], 2.0);
    assert!((1.0..1.2).contains(&count_window_round_trips(&mut simulation, 3.0)));
    simulation.now += Duration::from_secs(30);
    assert!(count_window_round_trips(&mut simulation, 1.0) > 2.0);
}

/// Sends `burst_count` bursts of up to `max_bytes` to receivers that pause for up to 80 ms at a time.
fn send_bursts_to_busy_receivers(simulation: &mut Simulation, burst_count: usize, max_bytes: u64) -> Vec<Option<f64>> {
    let send_burst = |_| {
        let random = &mut simulation.random;
        let mut end = 0;
        let create_pause = |_| {
            let start = end + random.random_range(1..40);
            end = start + random.random_range(0..80);
            [start, end]
        };
        simulation.receiver_pauses = (0..40).map(create_pause).collect();
        let byte_count = random.random_range(max_bytes / 4..max_bytes);
        simulation.send_burst(&[0, 1], byte_count);
        simulation.get_relative_report()
    };
    (0..burst_count).map(send_burst).collect()
}

#[test]
fn delayed_short_trains_are_not_reported_as_a_capacity() {
    for (seed, max_bytes) in (0..10).flat_map(|seed| [20_000, 100_000, 400_000].map(|bytes| (seed, bytes))) {
        let mut simulation = Simulation { random: StdRng::seed_from_u64(seed), ..Simulation::new(100.0, &[80, 160]) };
        let mut reports = send_bursts_to_busy_receivers(&mut simulation, 20, 20_000);
        reports.extend(send_bursts_to_busy_receivers(&mut simulation, 30, max_bytes));
        let is_false = |report: &Option<f64>| report.is_some_and(|fraction| fraction < 0.5);
        assert!(!reports.iter().any(is_false), "seed = {seed}, max_bytes = {max_bytes}: {reports:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the delay of an overloaded machine counts as a queue at its uplink")]
fn known_issue_overloaded_machine_reports_no_false_capacity() {
    for seed in 0..6 {
        let mut simulation = Simulation { random: StdRng::seed_from_u64(seed), ..Simulation::new(100.0, &[80, 160]) };
        // After its handshakes, the machine reads each acknowledgement 60 to 120 ms late.
        simulation.reverse_delay = Duration::from_millis(60);
        let reports = send_bursts_to_busy_receivers(&mut simulation, 30, 1_000_000);
        assert!(
            reports.iter().flatten().all(|fraction| *fraction >= 0.5),
            "known issue: the delay of an overloaded machine counts as a queue at its uplink: seed = {seed}, {reports:?}"
        );
    }
}

#[test]
fn filled_uplink_is_reported_despite_delays_and_short_buffers() {
    for (seed, megabits) in (0..4).flat_map(|seed| [0.3, 2.0, 10.0, 50.0].map(|megabits| (seed, megabits))) {
        let mut simulation =
            Simulation { random: StdRng::seed_from_u64(seed), ..Simulation::new(megabits, &[80, 160]) };
        if seed == 0 && megabits >= 10.0 {
            simulation.buffer_duration = Duration::from_millis(20);
        }
        let max_bytes = (2.0 * simulation.link_rate).max(200e3) as u64;
        let reports = send_bursts_to_busy_receivers(&mut simulation, 12, max_bytes);
        let is_true = |report: &Option<f64>| report.is_some_and(|fraction| (0.6..1.3).contains(&fraction));
        assert!(reports[8..].iter().all(is_true), "seed = {seed}, megabits = {megabits}: {reports:?}");
    }
}

#[test]
fn report_of_an_idle_uplink_expires_later_each_time_that_it_is_confirmed() {
    let mut simulation = Simulation::new(2.0, &[80]);
    let count_retained_minutes = |simulation: &mut Simulation, busy_seconds| {
        simulation.send_for_seconds(&[0], busy_seconds);
        let is_retained = |_: &u32| {
            simulation.now += Duration::from_secs(60);
            simulation.get_relative_report().is_some()
        };
        (0..1000).take_while(is_retained).count()
    };
    let minutes = [4.0, 60.0].map(|busy_seconds| count_retained_minutes(&mut simulation, busy_seconds));
    assert!(minutes[0] < 5 && (20..120).contains(&minutes[1]), "minutes = {minutes:?}");
}

#[test]
fn estimate_from_delayed_trains_does_not_throttle_later_bursts() {
    for seed in 0..10 {
        let mut simulation = Simulation { random: StdRng::seed_from_u64(seed), ..Simulation::new(100.0, &[80, 80]) };
        send_bursts_to_busy_receivers(&mut simulation, 20, 20_000);
        simulation.jitter = Duration::from_millis(60);
        let reports = [(); 7].map(|()| simulation.send_burst(&[0, 1], 600_000));
        assert!(reports[6].utilization > 0.25, "seed = {seed}: {reports:?}");
    }
}
