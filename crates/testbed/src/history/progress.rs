//! P5: a due rotation finishes while a majority of every stage is available.
//!
//! Durations come from one process's clock. That process reports `RotationDelayed` at a fixed period for as long as it
//! sees a due rotation and a majority of every stage, so a gap between two reports means an outage. A fold follows the
//! steps in flight, so the timeout excludes their usual duration.

use std::collections::BTreeMap;
use std::time::Duration;

use shapeshift_node::HistoryRecord;
use shapeshift_protocol::Event;
use shapeshift_protocol::event::DELAY_REPORT_INTERVAL;
use shapeshift_protocol::version::Position;

use super::{Findings, History, Promise};

pub fn check_progress(histories: &[History], timeout: Duration, findings: &mut Findings) {
    let max_gap_seconds = 1.5 * DELAY_REPORT_INTERVAL.as_secs_f64();
    // A rotation that becomes due late in a step also waits for the next one.
    let max_step_count = find_max_steps_in_flight(histories) + 1;
    let mut step_seconds_by_epoch = BTreeMap::new();
    for process in histories.iter().flat_map(History::list_processes) {
        let get_report = |record: &HistoryRecord| match record.event {
            Event::RotationDelayed { saved_epoch } => Some((saved_epoch, record.time)),
            _ => None,
        };
        let reports: Vec<_> = process.iter().filter_map(get_report).collect();
        for delay in reports.chunk_by(|previous, next| previous.0 == next.0 && next.1 - previous.1 <= max_gap_seconds) {
            let (epoch, start_time) = delay[0];
            let seconds = delay[delay.len() - 1].1 - start_time + DELAY_REPORT_INTERVAL.as_secs_f64();
            let coverage = &mut findings.coverage;
            coverage.max_rotation_delay_seconds = coverage.max_rotation_delay_seconds.max(seconds);
            let excess_seconds = seconds - timeout.as_secs_f64();
            if excess_seconds <= 0.0 {
                continue;
            }
            let step_count = count_awaited_steps(process, epoch, start_time - DELAY_REPORT_INTERVAL.as_secs_f64());
            let step_seconds =
                step_seconds_by_epoch.entry(epoch).or_insert_with(|| get_median_step_seconds(histories, epoch));
            if excess_seconds > step_count.min(max_step_count) as f64 * *step_seconds {
                let text = format!(
                    "epoch {epoch} outlasted its interval by more than {timeout:?} with a majority of every stage"
                );
                findings.report_violation(Promise::P5, text);
            }
        }
    }
}

/// Returns the position and the time of each save of a training step in `process`.
fn list_step_saves(process: &[HistoryRecord]) -> impl Iterator<Item = (Position, f64)> + Clone {
    process.iter().filter_map(|record| match record.event {
        Event::Saved { position, is_rotation: false, .. } => Some((position, record.time)),
        _ => None,
    })
}

/// Returns the largest observed number of started but unsaved steps, or 1 without samples.
fn find_max_steps_in_flight(histories: &[History]) -> usize {
    let mut max_count = 1;
    for process in histories.iter().flat_map(History::list_processes) {
        let mut saved_step = None;
        for record in process {
            match (&record.event, saved_step) {
                (Event::Saved { position, .. }, _) => saved_step = Some(position.step),
                (Event::StepStarted { position, .. }, Some(step)) => {
                    max_count = max_count.max(position.step.saturating_sub(step));
                }
                _ => {}
            }
        }
    }
    max_count as usize
}

/// Counts the steps of `saved_epoch` that were saved after `due_time` and precede the first rotation scheduled to end it.
fn count_awaited_steps(process: &[HistoryRecord], saved_epoch: u64, due_time: f64) -> usize {
    let last_step = process.iter().find_map(|record| match record.event {
        Event::RotationBegun { epoch, after_step } if epoch > saved_epoch => Some(after_step),
        _ => None,
    });
    list_step_saves(process)
        .filter(|(position, time)| {
            position.epoch == saved_epoch && Some(position.step) <= last_step && *time > due_time
        })
        .count()
}

/// Returns the lower median of the step durations, or 0 without samples. It omits the steps of `delayed_epoch`, so that
/// a stall cannot extend its own timeout.
fn get_median_step_seconds(histories: &[History], delayed_epoch: u64) -> f64 {
    let saves = histories.iter().flat_map(History::list_processes).map(list_step_saves);
    let mut durations: Vec<_> = saves
        .flat_map(|saves| saves.clone().zip(saves.skip(1)))
        .filter(|((previous, _), (next, _))| next.step == previous.step + 1 && next.epoch != delayed_epoch)
        .map(|((_, start_time), (_, end_time))| end_time - start_time)
        .collect();
    durations.sort_by(f64::total_cmp);
    durations.get(durations.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
