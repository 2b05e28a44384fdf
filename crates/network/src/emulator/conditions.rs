//! The parameters of an emulated link.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NetworkError, config::validate_rate};

const MAX_DURATION: Duration = Duration::from_secs(10);

/// One node's emulated access link. The default is unshaped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    /// The sending rate, including IP and UDP headers; `None` is unlimited.
    pub uplink_bits_per_second: Option<u64>,
    /// The receiving rate, including IP and UDP headers; `None` is unlimited.
    pub downlink_bits_per_second: Option<u64>,
    /// The buffer of each direction, as transmission time. Datagrams that exceed it are dropped.
    #[serde(with = "humantime_serde")]
    pub buffer_duration: Duration,
    /// This node's row in `round_trip_times`.
    pub region: u8,
    /// The round-trip time for each pair of regions. Missing entries are zero.
    pub round_trip_times: Vec<Vec<Duration>>,
    /// The maximum of a uniform extra delay on received datagrams. It does not reorder a sender's datagrams.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// The probability that a sent datagram is lost.
    pub loss_probability: f64,
    /// Lets a received datagram wait for those that follow it within this time. The last datagram of a burst is still
    /// on time. It saves wakeups, and is zero because it delays the messages within a burst; set 5 ms when hundreds of
    /// nodes saturate one machine's cores (journal/link-emulator.md).
    #[serde(with = "humantime_serde")]
    pub coalescing_delay: Duration,
    /// A constant extra delay on sent datagrams.
    #[serde(with = "humantime_serde")]
    pub send_delay: Duration,
    /// A constant extra delay on received datagrams.
    #[serde(with = "humantime_serde")]
    pub receive_delay: Duration,
    /// Datagrams pass only between nodes with the same value.
    pub partition: u32,
    /// No datagram passes between this node and the peers with these UDP ports.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub blocked_ports: Vec<u16>,
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self {
            uplink_bits_per_second: None,
            downlink_bits_per_second: None,
            buffer_duration: Duration::from_millis(100),
            region: 0,
            round_trip_times: Vec::new(),
            jitter: Duration::ZERO,
            loss_probability: 0.0,
            coalescing_delay: Duration::ZERO,
            send_delay: Duration::ZERO,
            receive_delay: Duration::ZERO,
            partition: 0,
            blocked_ports: Vec::new(),
        }
    }
}

impl LinkConditions {
    /// Returns a symmetric, lossless link in a single region.
    pub fn new(bits_per_second: u64, round_trip_time: Duration) -> Self {
        Self {
            uplink_bits_per_second: Some(bits_per_second),
            downlink_bits_per_second: Some(bits_per_second),
            round_trip_times: vec![vec![round_trip_time]],
            ..Self::default()
        }
    }

    /// Checks that every value is in range.
    pub fn validate(&self) -> Result<(), NetworkError> {
        validate_rate("uplink_bits_per_second", self.uplink_bits_per_second)?;
        validate_rate("downlink_bits_per_second", self.downlink_bits_per_second)?;
        let fail = |message| Err(NetworkError::InvalidConfig(message));
        if !(0.0..=1.0).contains(&self.loss_probability) {
            return fail(format!("loss_probability is {}, but must be from 0 to 1", self.loss_probability));
        }
        let region_count = self.round_trip_times.len();
        if region_count > 0 && usize::from(self.region) >= region_count {
            return fail(format!("region is {}, but round_trip_times has {region_count} rows", self.region));
        }
        let round_trip_times = self.round_trip_times.iter().flatten().map(|&time| ("round_trip_times", time));
        let mut durations = round_trip_times.chain([
            ("buffer_duration", self.buffer_duration),
            ("jitter", self.jitter),
            ("coalescing_delay", self.coalescing_delay),
            ("send_delay", self.send_delay),
            ("receive_delay", self.receive_delay),
        ]);
        match durations.find(|(_, duration)| *duration > MAX_DURATION) {
            Some((name, duration)) => fail(format!("{name} has the value {duration:?}, above {MAX_DURATION:?}")),
            None => Ok(()),
        }
    }

    pub(super) fn get_min_one_way_delay(&self) -> Duration {
        let row = self.round_trip_times.get(usize::from(self.region));
        row.and_then(|row| row.iter().min()).map_or(Duration::ZERO, |time| *time / 2)
    }

    pub(super) fn get_one_way_delay(&self, remote_region: u8) -> Duration {
        let row = self.round_trip_times.get(usize::from(self.region));
        row.and_then(|row| row.get(usize::from(remote_region))).map_or(Duration::ZERO, |time| *time / 2)
    }
}
