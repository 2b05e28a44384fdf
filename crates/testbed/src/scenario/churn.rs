//! Heavy-tailed session lengths.

use std::time::Duration;

use anyhow::ensure;
use rand::Rng;
use serde::Deserialize;

/// Longer sessions are cut to this, so that a deadline always fits an `Instant`.
const MAX_SESSION_SECONDS: f64 = 365.0 * 86_400.0;

/// How often nodes leave, and what replaces them.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    /// Departures per hour, as a fraction of the node count. Each departure is followed by one arrival.
    pub hourly_rate: f64,
    /// Tail index of the Lomax distribution of session lengths. Smaller values give a heavier tail.
    pub tail_index: f64,
    /// Fraction of departures that are announced with SIGTERM. The others are SIGKILL.
    pub graceful_fraction: f64,
    /// Fraction of arrivals that are the departed identity with its disk. The others are new identities.
    pub return_fraction: f64,
    /// Time from a departure to its arrival.
    #[serde(with = "humantime_serde")]
    pub downtime: Duration,
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            hourly_rate: 0.15,
            tail_index: 2.0,
            graceful_fraction: 0.0,
            return_fraction: 0.5,
            downtime: Duration::from_secs(20),
        }
    }
}

impl Churn {
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        let Self { hourly_rate, tail_index, .. } = *self;
        ensure!(hourly_rate.is_finite() && hourly_rate > 0.0, "churn.hourly_rate = {hourly_rate} must be positive");
        ensure!(tail_index.is_finite() && tail_index > 1.0, "churn.tail_index = {tail_index} must exceed 1");
        super::check_fraction("churn.graceful_fraction", self.graceful_fraction)?;
        super::check_fraction("churn.return_fraction", self.return_fraction)
    }

    /// Draws the session length of a node that has just arrived. The mean is `1 / hourly_rate` hours.
    pub fn draw_session_length(&self, rng: &mut impl Rng) -> Duration {
        self.draw_lomax(self.tail_index, rng)
    }

    /// Draws the remaining session of a node that is present at the start. Using the stationary residual
    /// distribution makes the departure rate equal `hourly_rate` from the first second.
    pub fn draw_remaining_session_length(&self, rng: &mut impl Rng) -> Duration {
        self.draw_lomax(self.tail_index - 1.0, rng)
    }

    fn draw_lomax(&self, shape: f64, rng: &mut impl Rng) -> Duration {
        let scale_seconds = 3600.0 * (self.tail_index - 1.0) / self.hourly_rate;
        let seconds = scale_seconds * ((1.0 - rng.random::<f64>()).powf(-1.0 / shape) - 1.0);
        Duration::from_secs_f64(seconds.min(MAX_SESSION_SECONDS))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn departure_rate_matches_hourly_rate_in_short_and_long_runs() {
        let churn = Churn { hourly_rate: 1.5, ..Churn::default() };
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let node_count = 50_000;
        for hours in [0.1, 5.0] {
            let mut departure_count = 0;
            for _ in 0..node_count {
                let mut time = churn.draw_remaining_session_length(&mut rng);
                while time.as_secs_f64() < hours * 3600.0 {
                    departure_count += 1;
                    time += churn.draw_session_length(&mut rng);
                }
            }
            let rate = f64::from(departure_count) / f64::from(node_count) / hours;
            assert!((rate - 1.5).abs() < 0.08, "rate over {hours} hours is {rate}");
        }
    }
}
