//! Congestion control for bursts that are shorter than a few round trips and follow long idle periods.
//!
//! The bottleneck of a home link is its uplink, which all connections share. One [`UplinkEstimator`] measures it from
//! the acknowledgements of every connection, and the scheduler paces at that rate from the first byte of a burst. A
//! [`path::PathController`] per QUIC path only reacts to bottlenecks beyond the uplink.

mod base_rtt;
mod capacity;
mod downlink;
mod overload;
mod path;
mod random_loss;
mod saturation;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use noq::congestion::{Bbr3Config, CubicConfig};
use parking_lot::Mutex;
pub(crate) use uplink::UplinkEstimator;

use crate::{CongestionControl, endpoint::ControllerFactory};

/// The initial window of the per-connection algorithms.
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;

/// The state of the uplink when a packet was sent.
#[derive(Clone, Copy, Debug)]
struct SentPacket {
    send_time: Instant,
    /// The bytes sent on all paths, including this packet.
    offset: u64,
    in_flight_bytes: u64,
    position: capacity::TrainPosition,
}

/// One ACK frame.
#[derive(Clone, Copy, Debug)]
struct Acknowledgement {
    path_id: u64,
    /// The newest acknowledged packet.
    packet: SentPacket,
    /// The packet's queueing delay, if the peer delayed the acknowledgement for as long as it may.
    delay: Duration,
    /// The same if the peer did not delay it, once the base round trip is reliable.
    max_delay: Option<Duration>,
    byte_count: u64,
    /// In bytes per second; infinite if nothing has limited the path.
    path_capacity: f64,
    /// Before this acknowledgement.
    path_in_flight_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Deliveries {
    acked_bytes: u64,
    lost_bytes: u64,
}

impl Deliveries {
    fn get_loss_fraction(self) -> f64 {
        self.lost_bytes as f64 / (self.acked_bytes + self.lost_bytes).max(1) as f64
    }
}

pub(crate) fn build_controller_factory(
    algorithm: CongestionControl,
    estimator: Arc<Mutex<UplinkEstimator>>,
) -> ControllerFactory {
    match algorithm {
        CongestionControl::SharedUplink => Arc::new(path::PathControllerFactory { estimator }),
        CongestionControl::Bbr => {
            let mut config = Bbr3Config::default();
            config.initial_window(INITIAL_WINDOW_BYTES);
            Arc::new(config)
        }
        CongestionControl::Cubic => {
            let mut config = CubicConfig::default();
            config.initial_window(INITIAL_WINDOW_BYTES);
            Arc::new(config)
        }
    }
}
