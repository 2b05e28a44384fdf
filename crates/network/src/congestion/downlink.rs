//! Keeps the uplink's estimate while a queue on the node's downlink may delay its acknowledgements.
//!
//! That delay affects every path, like a queue on the uplink, and it lowers every measurement of the capacity.

use std::time::Duration;

/// A node that receives at this fraction of its uplink's capacity has a queue on its downlink at times.
const BUSY_FRACTION: f64 = 0.2;
const RECEIVE_TIME_CONSTANT_SECONDS: f64 = 2.0;
/// The retained capacity decays with this time constant during congestion that the downlink cannot explain.
const CONGESTION_TIME_CONSTANT_SECONDS: f64 = 4.0;

#[derive(Debug, Default)]
pub(super) struct DownlinkLoad {
    recent_bytes: f64,
    /// The uplink's highest capacity in bytes per second, less the reductions since then.
    peak_capacity: f64,
}

impl DownlinkLoad {
    pub fn record_received(&mut self, byte_count: usize) {
        self.recent_bytes += byte_count as f64;
    }

    pub fn advance_time(&mut self, elapsed: Duration, uplink_capacity: Option<f64>, is_uplink_congested: bool) {
        let compute_decay = |time_constant: f64| (-elapsed.as_secs_f64() / time_constant).exp();
        self.recent_bytes *= compute_decay(RECEIVE_TIME_CONSTANT_SECONDS);
        if is_uplink_congested {
            self.peak_capacity *= compute_decay(CONGESTION_TIME_CONSTANT_SECONDS);
        }
        self.peak_capacity = self.peak_capacity.max(uplink_capacity.unwrap_or(0.0));
    }

    /// With a busy downlink, only heavy loss or a longer delay than its queue's counts as an overload.
    pub fn record_overload(&mut self, delivery_rate: f64) {
        if self.get_retained_capacity().is_some() {
            self.peak_capacity = delivery_rate;
        }
    }

    pub fn discard_capacity(&mut self) {
        self.peak_capacity = 0.0;
    }

    /// Returns the uplink capacity to assume, if the downlink is busy.
    pub fn get_retained_capacity(&self) -> Option<f64> {
        let receive_rate = self.recent_bytes / RECEIVE_TIME_CONSTANT_SECONDS;
        Some(self.peak_capacity).filter(|capacity| *capacity > 0.0 && receive_rate > BUSY_FRACTION * capacity)
    }
}
