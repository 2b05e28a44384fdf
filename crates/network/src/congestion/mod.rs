//! Congestion control for bursts that are shorter than a few round trips and follow long idle periods.
//!
//! The bottleneck of a home link is its uplink, which all connections share. One [`UplinkEstimator`] measures it from
//! the acknowledgements of every connection, and the scheduler paces at that rate from the first byte of a burst. A
//! [`path::PathController`] per QUIC path only reacts to bottlenecks beyond the uplink.

mod history;
mod path;
mod random_loss;
mod sampler;
#[cfg(test)]
mod tests;
mod uplink;

use std::sync::Arc;

use noq::congestion::{Bbr3Config, CubicConfig};
use parking_lot::Mutex;
pub(crate) use uplink::UplinkEstimator;

use crate::{CongestionControl, endpoint::ControllerFactory};

/// The initial window of the per-connection algorithms.
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;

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
