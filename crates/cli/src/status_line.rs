//! The one line that says what a node is doing or waiting for.

use std::convert::Infallible;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use shapeshift_node::{NodeHandle, NodeMetrics, NodeStatus, Standby, WorkSummary};
use shapeshift_protocol::status::{DownloadProgress, Status};
use shapeshift_testbed::units::ByteCount;

use crate::progress::{create_terminal_bar, print_line, write_with_timeout};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// Without a terminal, a line whose numbers alone have changed is printed this rarely.
const PLAIN_LINE_INTERVAL: Duration = Duration::from_secs(10);

/// Draws the line on a thread of its own, because standard output can block, as after Ctrl-S.
pub struct StatusDisplay {
    lines: mpsc::SyncSender<String>,
    thread: JoinHandle<()>,
}

impl StatusDisplay {
    pub fn start_thread() -> std::io::Result<Self> {
        let (lines, receiver) = mpsc::sync_channel(1);
        let thread = std::thread::Builder::new().name("status-line".into()).spawn(|| draw_lines(receiver))?;
        Ok(Self { lines, thread })
    }

    /// Follows the status of the node. Lines are dropped while standard output blocks.
    pub async fn show_status_line(&self, handle: &NodeHandle) -> Infallible {
        loop {
            if let Ok(NodeStatus { status, metrics, .. }) = handle.get_status().await {
                let _ = self.lines.try_send(format_status_line(&status, &metrics));
            }
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Follows the status of a paused node.
    pub async fn show_standby_line(&self, standby: &Standby) -> Infallible {
        loop {
            let NodeStatus { status, metrics, .. } = standby.get_status();
            let _ = self.lines.try_send(format_status_line(&status, &metrics));
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Clears the line on a terminal.
    pub async fn stop_thread(display: Option<Self>) {
        let Some(Self { lines, thread }) = display else { return };
        drop(lines);
        write_with_timeout(move || drop(thread.join())).await;
    }
}

/// Redraws the line on a terminal, and otherwise prints it when it changes.
fn draw_lines(lines: mpsc::Receiver<String>) {
    let bar =
        create_terminal_bar("{spinner} {wide_msg}").map(|bar| bar.with_finish(indicatif::ProgressFinish::AndClear));
    let (mut last_line, mut last_time) = (String::new(), Instant::now());
    let remove_digits = |line: &str| line.replace(|character: char| character.is_ascii_digit(), "");
    for line in lines {
        if let Some(bar) = &bar {
            bar.set_message(line);
            bar.tick();
        } else if remove_digits(&line) != remove_digits(&last_line)
            || (line != last_line && last_time.elapsed() >= PLAIN_LINE_INTERVAL)
        {
            print_line(&line);
            (last_line, last_time) = (line, Instant::now());
        }
    }
}

/// Summarizes `status` from the point of view of its node.
pub fn format_status_line(status: &Status, metrics: &NodeMetrics) -> String {
    let mut parts: Vec<_> = status.stage_index.iter().map(|stage_index| format!("stage {stage_index}")).collect();
    parts.push(status.activity.clone());
    parts.extend(status.download.as_ref().map(format_download));
    if status.is_initialized && !metrics.is_standby {
        parts.push(match status.confirmed_step {
            Some(step) => format!("saved step {}", step.min(status.saved_step)),
            None => format!("unconfirmed step {}", status.saved_step),
        });
    }
    parts.extend(status.training_loss.filter(|_| !metrics.is_standby).map(|loss| format!("loss {loss:.3}")));
    if status.wait_reasons.first().is_some_and(|reason| !status.activity.contains(reason)) {
        parts.extend(status.summarize_wait_reasons());
    }
    parts.extend(metrics.work.iter().filter(|_| status.is_initialized).flat_map(format_work));
    parts.join(" | ")
}

fn format_work(work: &WorkSummary) -> impl Iterator<Item = String> + use<> {
    let WorkSummary { microbatch_count, no_work_reason, credited_tokens, revenue, no_revenue_reason } = work;
    let assignment = (*microbatch_count > 0).then(|| format!("work: {microbatch_count} microbatches a step"));
    let assignment = assignment.or_else(|| no_work_reason.as_ref().map(|reason| format!("no work: {reason}")));
    let reason = no_revenue_reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default();
    assignment.into_iter().chain([format!("earned {revenue} for {credited_tokens} tokens{reason}")])
}

fn format_download(download: &DownloadProgress) -> String {
    let DownloadProgress { received_bytes, total_bytes, remaining_seconds } = *download;
    let percent = received_bytes * 100 / total_bytes.max(1);
    let remaining =
        remaining_seconds.map(|seconds| humantime::format_duration(Duration::from_secs(seconds.ceil() as u64)));
    let estimate = remaining.map(|duration| format!(", {duration} left")).unwrap_or_default();
    format!("{} of {} ({percent}%){estimate}", ByteCount(received_bytes), ByteCount(total_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_status_line(status: &Status) -> String {
        super::format_status_line(status, &NodeMetrics::default())
    }

    #[test]
    fn shows_work_and_earnings_or_the_reason_for_none() {
        let format_parts = |work| Vec::from_iter(format_work(&work)).join(" | ");
        let work = WorkSummary { microbatch_count: 3, credited_tokens: 900, revenue: 7, ..WorkSummary::default() };
        assert_eq!(format_parts(work), "work: 3 microbatches a step | earned 7 for 900 tokens");
        let (no_work_reason, no_revenue_reason) = (Some("quarantined".into()), Some("answers are free".into()));
        let work = WorkSummary { no_work_reason, no_revenue_reason, ..WorkSummary::default() };
        assert_eq!(format_parts(work), "no work: quarantined | earned 0 for 0 tokens (answers are free)");
    }

    #[test]
    fn names_a_wait_reason_once() {
        let wait_reasons = vec!["no coordinator".to_owned()];
        let status = Status { activity: "waiting: no coordinator".into(), wait_reasons, ..Status::default() };
        assert_eq!(format_status_line(&status), "waiting: no coordinator");
        assert_eq!(format_status_line(&Status { activity: "idle".into(), ..status }), "idle | no coordinator");
    }

    #[test]
    fn calls_only_a_confirmed_step_saved() {
        let status = Status { activity: "idle".into(), is_initialized: true, saved_step: 9, ..Status::default() };
        assert_eq!(format_status_line(&status), "idle | unconfirmed step 9");
        assert_eq!(format_status_line(&Status { confirmed_step: Some(7), ..status }), "idle | saved step 7");
    }

    #[test]
    fn shows_download_progress_and_estimate() {
        let download =
            DownloadProgress { received_bytes: 50_000_000, total_bytes: 250_000_000, remaining_seconds: Some(75.5) };
        let status = Status {
            stage_index: Some(3),
            activity: "downloading".into(),
            download: Some(download),
            ..Status::default()
        };
        assert_eq!(format_status_line(&status), "stage 3 | downloading | 50.0 MB of 250.0 MB (20%), 1m 16s left");
    }
}
