//! Decides from the observed departures whether shares are worth interleaving (`journal/interleaved-shares.md`).

use std::collections::BTreeSet;

use crate::ledger::MemberId;

/// Interleaving costs 7% of every step, and saves about a fifth of a step at each departure. It starts above this many
/// departures a step, and ends below half as many.
const FREQUENT_DEPARTURE_RATE: f64 = 0.35;
/// The weight of the newest step in the moving average.
const SMOOTHING_FACTOR: f64 = 0.1;

pub(super) struct DepartureRate {
    /// The saved step of the last sample, and the replicas that were available then.
    sample: Option<(u64, BTreeSet<MemberId>)>,
    departures_per_step: f64,
    pub is_frequent: bool,
}

impl DepartureRate {
    /// A new coordinator takes `is_frequent` from the newest plan.
    pub fn new(is_frequent: bool) -> Self {
        Self { sample: None, departures_per_step: f64::from(is_frequent) * FREQUENT_DEPARTURE_RATE, is_frequent }
    }

    /// Reads `available_replicas` only if `saved_step` has changed.
    pub fn record_step(&mut self, saved_step: u64, available_replicas: impl Iterator<Item = MemberId>) {
        if self.sample.as_ref().is_some_and(|(step, _)| *step == saved_step) {
            return;
        }
        let replicas = BTreeSet::from_iter(available_replicas);
        if let Some((_, previous_replicas)) = &self.sample {
            let departure_count = previous_replicas.difference(&replicas).count() as f64;
            self.departures_per_step += SMOOTHING_FACTOR * (departure_count - self.departures_per_step);
            let threshold = FREQUENT_DEPARTURE_RATE / if self.is_frequent { 2.0 } else { 1.0 };
            self.is_frequent = self.departures_per_step > threshold;
        }
        self.sample = Some((saved_step, replicas));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `is_frequent` after each step, in which `departure_counts` of 100 replicas are replaced.
    fn list_decisions(is_frequent: bool, departure_counts: &[u32]) -> Vec<bool> {
        let (mut rate, mut first_id) = (DepartureRate::new(is_frequent), 0);
        rate.record_step(0, (0..100).map(MemberId));
        Vec::from_iter(departure_counts.iter().zip(1..).map(|(departure_count, step)| {
            first_id += departure_count;
            (0..3).for_each(|_| rate.record_step(step, (first_id..first_id + 100).map(MemberId)));
            rate.is_frequent
        }))
    }

    #[test]
    fn follow_the_departure_rate_with_hysteresis() {
        assert!(!list_decisions(false, &[1, 0, 0, 0, 0].repeat(20)).contains(&true));
        assert!(!list_decisions(false, &[1; 20])[4..].contains(&false));
        assert!(!list_decisions(true, &[1, 0, 0, 0].repeat(20)).contains(&false));
        let decisions = list_decisions(true, &[0; 10]);
        assert!(decisions[4] && !decisions[9], "{decisions:?}");
    }
}
