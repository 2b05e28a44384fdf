//! Notices a disk whose writes neither finish nor fail.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::{FIRST_VOTE_REQUEST_ID, StorageRequest};

/// A write that takes longer counts as a failure until it finishes.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A large write gets the additional time that it needs at this rate.
const MIN_BYTES_PER_SECOND: f64 = 5e6;
/// While a write of votes has lasted longer, this node does not confirm its presence.
const VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer time between two inputs is a pause of this process, not of its disk.
const MAX_INPUT_GAP: Duration = Duration::from_secs(1);
/// The longest duration halves after about 70 faster writes.
const PEAK_DECAY: f64 = 0.99;
/// The weight of the newest write in the mean duration.
const MEAN_WEIGHT: f64 = 0.125;
/// Shorter writes of votes are not reported.
const MIN_REPORTED_DURATION: Duration = Duration::from_millis(20);

/// The requests of one storage thread, which answers them in order.
#[derive(Default)]
struct WriteQueue {
    byte_counts: VecDeque<usize>,
    /// For how long the oldest request has been running.
    running_duration: Duration,
    peak_duration: Duration,
    mean_duration: Duration,
    has_failed: bool,
}

impl WriteQueue {
    /// The timeout follows the longest recent write, so that a disk with a constant delay counts as working.
    fn is_overdue(&self, min_timeout: Duration) -> bool {
        self.byte_counts.front().is_some_and(|byte_count| {
            let transfer_duration = Duration::from_secs_f64(*byte_count as f64 / MIN_BYTES_PER_SECOND);
            self.running_duration > min_timeout.max(2 * self.peak_duration) + transfer_duration
        })
    }
}

#[derive(Default)]
pub(crate) struct StorageMonitor {
    files: WriteQueue,
    votes: WriteQueue,
}

impl StorageMonitor {
    fn select_queue(&mut self, request_id: u64) -> &mut WriteQueue {
        if request_id >= FIRST_VOTE_REQUEST_ID { &mut self.votes } else { &mut self.files }
    }

    pub fn record_request(&mut self, request_id: u64, request: &StorageRequest) {
        let byte_count = match request {
            StorageRequest::WriteFile { parts, .. } | StorageRequest::ReplaceLog { records: parts, .. } => {
                parts.iter().map(|part| part.len()).sum()
            }
            StorageRequest::AppendLog { record, .. } => record.len(),
            StorageRequest::Delete { .. } => 0,
        };
        self.select_queue(request_id).byte_counts.push_back(byte_count);
    }

    pub fn record_result(&mut self, request_id: u64, has_succeeded: bool) {
        let queue = self.select_queue(request_id);
        queue.byte_counts.pop_front();
        let duration = std::mem::take(&mut queue.running_duration);
        queue.peak_duration = queue.peak_duration.mul_f64(PEAK_DECAY).max(duration);
        queue.mean_duration = queue.mean_duration.mul_f64(1.0 - MEAN_WEIGHT) + duration.mul_f64(MEAN_WEIGHT);
        queue.has_failed = !has_succeeded;
    }

    pub fn advance_time(&mut self, elapsed: Duration) {
        for queue in [&mut self.files, &mut self.votes].into_iter().filter(|queue| !queue.byte_counts.is_empty()) {
            queue.running_duration += elapsed.min(MAX_INPUT_GAP);
        }
    }

    /// Returns for how long a write has been running, if the disk counts as failed because of it.
    pub fn find_stall_duration(&self, timeout_margin: Duration) -> Option<Duration> {
        let stalled = [&self.files, &self.votes].into_iter().filter(|it| it.is_overdue(STALL_TIMEOUT + timeout_margin));
        stalled.map(|queue| queue.running_duration).max()
    }

    /// Returns the mean duration of the recent writes of votes, unless it is negligible.
    pub fn get_vote_write_milliseconds(&self) -> Option<u32> {
        let duration = self.votes.mean_duration;
        (duration >= MIN_REPORTED_DURATION).then_some(duration.as_millis() as u32)
    }

    /// Whether the writes of votes succeed in their usual time.
    pub fn are_votes_prompt(&self) -> bool {
        !self.votes.has_failed && !self.votes.is_overdue(VOTE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a write of `seconds` counts as stalled just before it finishes.
    fn run_write(monitor: &mut StorageMonitor, byte_count: usize, seconds: u64) -> bool {
        let record = vec![0; byte_count].into();
        monitor.record_request(1, &StorageRequest::AppendLog { name: String::new(), record, sync: true });
        (0..seconds).for_each(|_| monitor.advance_time(Duration::from_secs(1)));
        let is_stalled = monitor.find_stall_duration(Duration::ZERO).is_some();
        monitor.record_result(1, true);
        assert_eq!(monitor.find_stall_duration(Duration::ZERO), None);
        is_stalled
    }

    #[test]
    fn timeout_follows_the_size_and_a_constant_delay_but_not_a_pause_of_the_process() {
        assert!(!run_write(&mut StorageMonitor::default(), 100_000_000, 35));
        let mut monitor = StorageMonitor::default();
        assert_eq!([35, 35, 60, 200].map(|seconds| run_write(&mut monitor, 10, seconds)), [true, false, false, true]);

        let mut monitor = StorageMonitor::default();
        monitor.record_request(1, &StorageRequest::Delete { name: String::new() });
        monitor.advance_time(Duration::from_secs(3600));
        assert_eq!(monitor.find_stall_duration(Duration::ZERO), None);
    }
}
