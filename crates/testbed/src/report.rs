//! The JSON report of `local` and `reference`.

use serde::{Deserialize, Serialize};

/// One saved step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRecord {
    pub step: u64,
    pub epoch: u64,
    /// The training loss in nats per token.
    pub loss: Option<f32>,
    /// Unix time of the save, in seconds.
    pub time: f64,
    /// Time since the previous save, or since the step began if it is the first of a session.
    pub interval_seconds: f64,
}

/// The results of a run. `docs/reference/configuration.md` defines the fields.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub format_version: u32,
    pub saved_step: u64,
    pub saved_tokens: u64,
    pub training_seconds: f64,
    pub saved_tokens_per_second: f64,
    pub validation_loss: Option<f64>,
    pub rotation_count: u64,
    pub save_interval_seconds: Percentiles,
    pub uplink_bytes_per_saved_token: f64,
    pub rejected_message_count: u64,
    pub peak_node_memory_bytes: u64,
    /// What only a cluster has.
    #[serde(flatten)]
    pub cluster: Option<ClusterReport>,
    pub loss_curve: Vec<Option<f32>>,
}

#[derive(Debug, Default, Serialize)]
pub struct ClusterReport {
    pub node_count: usize,
    pub resumed_from_step: u64,
    pub startup_seconds: f64,
    pub max_connection_count: usize,
    pub max_control_uplink_bytes_per_second: f64,
    pub departure_count: u64,
    pub faults: Vec<FaultRecord>,
    /// The stage of each initial node, in the form of a scenario's `pinned_draw`.
    pub draw: Vec<Option<usize>>,
}

/// A fault of the scenario that has fired.
#[derive(Clone, Debug, Serialize)]
pub struct FaultRecord {
    pub fault_index: usize,
    pub node_indices: Vec<usize>,
    /// Unix time in seconds.
    pub time: f64,
    pub seconds_to_next_save: Option<f64>,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Uses the nearest-rank method.
    fn from_values(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let get_value = |percent: usize| values.get((values.len() * percent).div_ceil(100).max(1) - 1).copied();
        let [p50, p99, max] = [50, 99, 100].map(|percent| get_value(percent).unwrap_or(0.0));
        Self { p50, p99, max }
    }
}

impl Report {
    /// Fills the fields that follow from the saved steps.
    pub fn from_steps(steps: &[StepRecord], saved_step: u64, saved_tokens: u64) -> Self {
        let intervals: Vec<_> = steps.iter().map(|record| record.interval_seconds).collect();
        let training_seconds = intervals.iter().fold(0.0, |sum, interval| sum + interval);
        let mut loss_curve = vec![None; saved_step as usize];
        for record in steps.iter().filter(|record| (1..=saved_step).contains(&record.step)) {
            loss_curve[record.step as usize - 1] = record.loss;
        }
        Self {
            format_version: 1,
            saved_step,
            saved_tokens,
            training_seconds,
            saved_tokens_per_second: if training_seconds > 0.0 { saved_tokens as f64 / training_seconds } else { 0.0 },
            save_interval_seconds: Percentiles::from_values(intervals),
            loss_curve,
            ..Self::default()
        }
    }

    /// Returns the one-line summary for the terminal.
    pub fn format_summary(&self) -> String {
        let validation_loss = self.validation_loss.map_or("unknown".to_owned(), |loss| format!("{loss:.4}"));
        let plural = if self.rotation_count == 1 { "" } else { "s" };
        format!(
            "Finished {} steps in {:.1} s: {:.0} saved tokens/s, {} rotation{plural}, validation loss {validation_loss}",
            self.saved_step, self.training_seconds, self.saved_tokens_per_second, self.rotation_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throughput_includes_stalls() {
        let create_record = |step| StepRecord {
            step,
            epoch: 0,
            loss: Some(step as f32),
            time: 0.0,
            interval_seconds: if step == 7 { 101.0 } else { 1.0 },
        };
        let report = Report::from_steps(&(1..=100).map(create_record).collect::<Vec<_>>(), 100, 100_000);
        assert_eq!(report.saved_tokens_per_second, 500.0);
        assert_eq!(report.save_interval_seconds, Percentiles { p50: 1.0, p99: 1.0, max: 101.0 });
        assert_eq!(report.loss_curve[6], Some(7.0));
        assert_eq!(Report::from_steps(&[], 0, 0).saved_tokens_per_second, 0.0);
    }
}
