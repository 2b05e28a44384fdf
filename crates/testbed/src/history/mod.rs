//! Holds the event histories of a cluster against the promises P1, P2, P3 and P5.
//!
//! Events of different nodes are ordered by ledger index and never by time, so the nodes' clocks may differ. A history
//! may have lost its start to rolling, its end to a power loss and any part to a full disk, so only a contradiction
//! counts as a violation.

mod confinement;
mod consistency;
mod durability;
mod progress;
mod source;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

pub use self::source::{History, read_histories};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A saved version is durable on a quorum of every stage, and is never rolled back.
    P1,
    /// Nothing crosses epochs, and an epoch number has one meaning.
    P2,
    /// An identity receives one stage only.
    P3,
    /// Rotation finishes with a majority of every stage.
    P5,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

/// How much evidence the histories hold, so that an empty check cannot pass for a good one.
#[derive(Debug, Default, Serialize)]
pub struct Coverage {
    pub history_count: usize,
    pub event_count: usize,
    /// Events that a node could not write, as on a full disk.
    pub lost_event_count: u64,
    pub saved_step_count: usize,
    pub rotation_count: usize,
    /// Saved versions of single stages.
    pub stage_version_count: usize,
    /// Those of them whose durable copies appear in the histories of a quorum.
    pub confirmed_stage_version_count: usize,
    pub registration_count: usize,
    pub state_transfer_count: usize,
    pub rejected_message_count: usize,
    pub max_rotation_delay_seconds: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    pub violations: BTreeSet<Violation>,
    #[serde(flatten)]
    pub coverage: Coverage,
}

impl Findings {
    fn report_violation(&mut self, promise: Promise, description: String) {
        self.violations.insert(Violation { promise, description });
    }
}

/// `rotation_timeout` is how long a due rotation may take while a majority of every stage is available.
pub fn check_histories(histories: &[History], rotation_timeout: Duration) -> Findings {
    let mut findings = Findings::default();
    findings.coverage.history_count = histories.len();
    findings.coverage.event_count = histories.iter().map(|history| history.records.len()).sum();
    let lost_counts =
        histories.iter().flat_map(|history| &history.records).filter_map(|record| record.lost_event_count);
    findings.coverage.lost_event_count = lost_counts.map(u64::from).fold(0, u64::saturating_add);
    let saves = durability::check_durability(histories, &mut findings);
    consistency::check_consistency(histories, &saves, &mut findings);
    confinement::check_confinement(histories, &mut findings);
    progress::check_progress(histories, rotation_timeout, &mut findings);
    findings
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} violated: {}", self.promise, self.description)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Checked {} events in {} histories: {} saved steps, {} rotations, {} process starts, {} state transfers, \
             {} rejected messages. The holders' own histories confirm {} of {} saved stage versions.",
            self.event_count,
            self.history_count,
            self.saved_step_count,
            self.rotation_count,
            self.registration_count,
            self.state_transfer_count,
            self.rejected_message_count,
            self.confirmed_stage_version_count,
            self.stage_version_count,
        )?;
        if self.lost_event_count > 0 {
            write!(formatter, " At least {} events were lost to failed writes.", self.lost_event_count)?;
        }
        Ok(())
    }
}
