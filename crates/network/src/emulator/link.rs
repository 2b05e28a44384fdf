//! The timing model of an emulated link, free of I/O.
//!
//! The sender computes when a batch of datagrams leaves its uplink and transmits it at once. The receiver adds the
//! propagation delay and its downlink, and holds the batch until then, so only one timer contributes error.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::LinkConditions;
use crate::statistics::DATAGRAM_OVERHEAD_BYTES;

/// A batch is delivered when its last datagram arrives, so this bounds the extra delay of its first datagram.
const MAX_BATCH_DURATION: Duration = Duration::from_micros(1250);
/// A datagram up to this size is a bare acknowledgement. It waits for the datagrams that follow it within
/// `MAX_ACK_AGGREGATION`, as on cable and wireless links, which saves the sender most of its wakeups.
const MAX_ACK_BYTES: usize = 48;
const MAX_ACK_AGGREGATION: Duration = Duration::from_millis(4);
/// The same for a train of datagrams, which a real socket also reads at this interval.
const MAX_TRAIN_AGGREGATION: Duration = Duration::from_millis(2);
/// Every buffer holds at least this many bytes, so that slow links pass full datagrams.
const MIN_BUFFER_BYTES: usize = 4500;
const MAX_HELD_BYTES: usize = 64 << 20;
/// The bookkeeping cost of a held batch.
const BATCH_OVERHEAD_BYTES: usize = 128;
const MAX_SOURCE_COUNT: usize = 4096;

/// A drop-tail queue in front of a link with a fixed rate.
struct Bottleneck {
    idle_time: Instant,
}

impl Bottleneck {
    /// Returns when a datagram that arrives at `arrival_time` has been transmitted, or `None` if the buffer is full.
    fn transmit(
        &mut self,
        arrival_time: Instant,
        byte_count: usize,
        rate: Option<u64>,
        buffer: Duration,
    ) -> Option<Instant> {
        let departure_time = self.idle_time.max(arrival_time) + get_transmission_time(byte_count, rate);
        if departure_time - arrival_time > buffer.max(get_transmission_time(MIN_BUFFER_BYTES, rate)) {
            return None;
        }
        self.idle_time = departure_time;
        Some(departure_time)
    }
}

fn get_transmission_time(byte_count: usize, bits_per_second: Option<u64>) -> Duration {
    let bit_count = (byte_count as u64 + DATAGRAM_OVERHEAD_BYTES) * 8;
    bits_per_second.map_or(Duration::ZERO, |rate| Duration::from_nanos(bit_count * 1_000_000_000 / rate))
}

/// Consecutive datagrams of one transmission that left the uplink back to back.
#[derive(Debug, PartialEq)]
pub(super) struct Departure {
    pub byte_range: std::ops::Range<usize>,
    pub first_time: Instant,
    pub last_time: Instant,
}

pub(super) struct Uplink {
    bottleneck: Bottleneck,
    random: SmallRng,
}

impl Uplink {
    pub fn new(now: Instant, seed: u64) -> Self {
        Self { bottleneck: Bottleneck { idle_time: now }, random: SmallRng::seed_from_u64(seed) }
    }

    /// Passes `byte_count` bytes in datagrams of `segment_size` through the uplink and returns the survivors.
    pub fn transmit(
        &mut self,
        conditions: &LinkConditions,
        now: Instant,
        byte_count: usize,
        segment_size: usize,
    ) -> Vec<Departure> {
        let mut departures: Vec<Departure> = Vec::new();
        for start in (0..byte_count).step_by(segment_size) {
            let end = byte_count.min(start + segment_size);
            let rate = conditions.uplink_bits_per_second;
            let Some(time) = self.bottleneck.transmit(now, end - start, rate, conditions.buffer_duration) else {
                continue;
            };
            if self.random.random_bool(conditions.loss_probability) {
                continue;
            }
            match departures.last_mut() {
                Some(last) if last.byte_range.end == start && time - last.first_time < MAX_BATCH_DURATION => {
                    last.byte_range.end = end;
                    last.last_time = time;
                }
                _ => departures.push(Departure { byte_range: start..end, first_time: time, last_time: time }),
            }
        }
        departures
    }
}

/// Datagrams from one sender.
pub(super) struct Batch {
    pub source: SocketAddr,
    pub payload: Bytes,
    pub segment_size: usize,
    /// The time between the arrivals of the first and the last datagram.
    pub duration: Duration,
}

pub(super) struct Downlink {
    bottleneck: Bottleneck,
    random: SmallRng,
    /// Batches in propagation, by the arrival time of their last datagram and a sequence number.
    propagating: BTreeMap<(Instant, u64), Batch>,
    next_sequence_number: u64,
    /// Datagrams in the downlink's buffer, with their delivery times.
    buffered: VecDeque<(Instant, SocketAddr, Bytes)>,
    held_bytes: usize,
    last_arrival_times: HashMap<SocketAddr, Instant>,
}

impl Downlink {
    pub fn new(now: Instant, seed: u64) -> Self {
        Self {
            bottleneck: Bottleneck { idle_time: now },
            random: SmallRng::seed_from_u64(seed),
            propagating: BTreeMap::new(),
            next_sequence_number: 0,
            buffered: VecDeque::new(),
            held_bytes: 0,
            last_arrival_times: HashMap::new(),
        }
    }

    /// Accepts a batch whose last datagram left an uplink in `region` at `departure_time`.
    pub fn push(&mut self, conditions: &LinkConditions, region: u8, departure_time: Instant, batch: Batch) {
        if self.held_bytes > MAX_HELD_BYTES {
            return;
        }
        let mut arrival_time = departure_time + conditions.get_one_way_delay(region) + conditions.receive_delay;
        if !conditions.jitter.is_zero() {
            if self.last_arrival_times.len() >= MAX_SOURCE_COUNT {
                self.last_arrival_times.clear();
            }
            arrival_time += conditions.jitter.mul_f64(self.random.random());
            let last_arrival_time = self.last_arrival_times.entry(batch.source).or_insert(arrival_time);
            arrival_time = arrival_time.max(*last_arrival_time);
            *last_arrival_time = arrival_time;
        }
        self.held_bytes += batch.payload.len() + BATCH_OVERHEAD_BYTES;
        self.propagating.insert((arrival_time, self.next_sequence_number), batch);
        self.next_sequence_number += 1;
    }

    /// Returns the next datagram that is due at `now`.
    pub fn pop(&mut self, conditions: &LinkConditions, now: Instant) -> Option<(SocketAddr, Bytes)> {
        while let Some(entry) = self.propagating.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((arrival_time, _), batch) = entry.remove_entry();
            self.held_bytes -= batch.payload.len() + BATCH_OVERHEAD_BYTES;
            self.buffer_batch(conditions, arrival_time, batch);
        }
        self.buffered.pop_front_if(|(time, ..)| *time <= now).map(|(_, source, datagram)| (source, datagram))
    }

    /// Returns when `pop` should be called next.
    pub fn get_next_deadline(&self, conditions: &LinkConditions) -> Option<Instant> {
        if let Some((time, ..)) = self.buffered.front() {
            return Some(*time);
        }
        let mut deadline = None;
        let mut latest_time = None;
        for ((arrival_time, _), batch) in &self.propagating {
            let time = *arrival_time + get_transmission_time(batch.segment_size, conditions.downlink_bits_per_second);
            if latest_time.is_some_and(|latest_time| time > latest_time) {
                break;
            }
            deadline = Some(time);
            let aggregation = match batch.payload.len() {
                ..=MAX_ACK_BYTES => MAX_ACK_AGGREGATION,
                length if length > batch.segment_size => MAX_TRAIN_AGGREGATION,
                _ => Duration::ZERO,
            };
            let limit = time + conditions.coalescing_delay.max(aggregation);
            latest_time = Some(limit.min(latest_time.unwrap_or(limit)));
        }
        deadline
    }

    fn buffer_batch(&mut self, conditions: &LinkConditions, last_arrival_time: Instant, batch: Batch) {
        let segment_count = batch.payload.len().div_ceil(batch.segment_size) as u32;
        let first_index = self.buffered.len();
        for (segment, later_count) in batch.payload.chunks(batch.segment_size).zip((0..segment_count).rev()) {
            let lead_time = batch.duration * later_count / (segment_count - 1).max(1);
            let arrival_time = last_arrival_time.checked_sub(lead_time).unwrap_or(last_arrival_time);
            let rate = conditions.downlink_bits_per_second;
            if let Some(time) = self.bottleneck.transmit(arrival_time, segment.len(), rate, conditions.buffer_duration)
            {
                self.buffered.push_back((time, batch.source, batch.payload.slice_ref(segment)));
            }
        }
        // Datagrams that are due close together are delivered together, as receive offload would.
        let mut group_time = None;
        for (time, ..) in self.buffered.range_mut(first_index..).rev() {
            *time = *group_time.insert(group_time.filter(|group| *group - *time < MAX_BATCH_DURATION).unwrap_or(*time));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With its headers, a datagram of this size takes 100 microseconds at 100 Mbit/s.
    const SEGMENT_SIZE: usize = 1222;

    /// Sends `datagram_count` datagrams from each of `sender_count` uplinks at once, and returns the delivery delays.
    fn measure_delays(conditions: &LinkConditions, sender_count: u16, datagram_count: usize) -> Vec<Duration> {
        let start_time = Instant::now();
        let mut downlink = Downlink::new(start_time, 0);
        for port in 0..sender_count {
            let mut uplink = Uplink::new(start_time, port.into());
            for departure in uplink.transmit(conditions, start_time, datagram_count * SEGMENT_SIZE, SEGMENT_SIZE) {
                let batch = Batch {
                    source: ([127, 0, 0, 1], port).into(),
                    payload: vec![0; departure.byte_range.len()].into(),
                    segment_size: SEGMENT_SIZE,
                    duration: departure.last_time - departure.first_time,
                };
                downlink.push(conditions, 0, departure.last_time, batch);
            }
        }
        let mut delays = Vec::new();
        while let Some(now) = downlink.get_next_deadline(conditions) {
            while downlink.pop(conditions, now).is_some() {
                delays.push(now - start_time);
            }
        }
        delays
    }

    fn build_conditions() -> LinkConditions {
        LinkConditions::new(100_000_000, Duration::from_millis(80))
    }

    #[test]
    fn delay_is_propagation_plus_serialization() {
        let delays = measure_delays(&build_conditions(), 1, 500);
        assert_eq!(delays.len(), 500);
        assert_eq!(delays[499], Duration::from_micros(40_000 + 50_000 + 100));
    }

    #[test]
    fn coalescing_keeps_the_end_of_a_burst_on_time() {
        let conditions = LinkConditions { coalescing_delay: Duration::from_millis(5), ..build_conditions() };
        let mut delays = measure_delays(&conditions, 1, 500);
        assert_eq!(delays[499], Duration::from_micros(40_000 + 50_000 + 100));
        delays.dedup();
        assert_eq!(delays.len(), 10);
    }

    #[test]
    fn full_uplink_buffer_drops_the_tail() {
        assert_eq!(measure_delays(&build_conditions(), 1, 3000).len(), 1000);
    }

    #[test]
    fn senders_share_the_downlink() {
        let delays = measure_delays(&build_conditions(), 4, 100);
        assert_eq!(delays.len(), 400);
        assert_eq!(delays[399], Duration::from_micros(40_000 + 40_000 + 100));
        assert!(measure_delays(&build_conditions(), 4, 1000).len() < 2050);
    }

    #[test]
    fn loss_matches_the_probability() {
        let conditions = LinkConditions { loss_probability: 0.1, ..LinkConditions::default() };
        assert!((8850..9150).contains(&measure_delays(&conditions, 1, 10_000).len()));
    }

    #[test]
    fn delay_follows_the_region_matrix_and_jitter() {
        let [near, far] = [20, 120].map(Duration::from_millis);
        let conditions = LinkConditions {
            region: 1,
            round_trip_times: vec![vec![near, far], vec![far, near]],
            jitter: Duration::from_millis(10),
            ..LinkConditions::default()
        };
        let delays = measure_delays(&conditions, 100, 1);
        assert_eq!((delays[0].as_millis(), delays[99].as_millis()), (60, 69));
    }
}
