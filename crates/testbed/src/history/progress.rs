//! P5: a due rotation finishes while a majority of every stage is available.
//!
//! Durations come from one process's clock. That process reports `RotationDelayed` at a fixed period for as long as it
//! sees a due rotation and a majority of every stage, so a gap between two reports means an outage.

use std::time::Duration;

use shapeshift_protocol::Event;
use shapeshift_protocol::event::DELAY_REPORT_INTERVAL;

use super::{Findings, History, Promise};

pub fn check_progress(histories: &[History], timeout: Duration, findings: &mut Findings) {
    let max_gap_seconds = 1.5 * DELAY_REPORT_INTERVAL.as_secs_f64();
    for process in histories.iter().flat_map(History::list_processes) {
        let get_report = |record: &shapeshift_node::HistoryRecord| match record.event {
            Event::RotationDelayed { saved_epoch } => Some((saved_epoch, record.time)),
            _ => None,
        };
        let reports: Vec<_> = process.iter().filter_map(get_report).collect();
        for delay in reports.chunk_by(|previous, next| previous.0 == next.0 && next.1 - previous.1 <= max_gap_seconds) {
            let (epoch, start_time) = delay[0];
            let seconds = delay[delay.len() - 1].1 - start_time + DELAY_REPORT_INTERVAL.as_secs_f64();
            let coverage = &mut findings.coverage;
            coverage.max_rotation_delay_seconds = coverage.max_rotation_delay_seconds.max(seconds);
            if seconds > timeout.as_secs_f64() {
                let text = format!(
                    "epoch {epoch} outlasted its interval by more than {timeout:?} with a majority of every stage"
                );
                findings.report_violation(Promise::P5, text);
            }
        }
    }
}
