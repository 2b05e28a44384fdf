//! Limits the activations in flight to what the slowest link or processor of the pipeline carries (`journal/overload.md`).

use std::time::Duration;

/// One row of each of 2,048 answers at width 4,096, and half of what a worker queues.
const MAX_WINDOW_BYTES: usize = 32 << 20;
/// An uplink of 1 Mbit/s sends two lanes of this in half a second.
const MIN_WINDOW_BYTES_PER_STAGE: usize = 32 << 10;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(500);
/// Near the largest delay, the window grows by the inverse of this in each traversal.
const SLOW_GROWTH_DIVISOR: usize = 8;
/// The reference duration grows by this fraction in each traversal that is late although the window is minimal.
const REFERENCE_GROWTH: f64 = 0.1;
/// Bounds that growth, because the delay may be the queue of another gateway, which would follow suit.
const MAX_ASSUMED_HOP_DURATION: Duration = Duration::from_millis(125);

/// A congestion window. It doubles in each traversal until chunks queue, because results that are delayed beyond their
/// timeout would be requested again, behind the same queue.
#[derive(Default)]
pub(super) struct ChunkWindow {
    added_bytes: usize,
    /// Whether the window delays chunks or shrinks draft trees. Otherwise a fast traversal says nothing about its size.
    pub is_limiting: bool,
    /// The size of the largest chunk so far.
    reference_bytes: usize,
    /// The estimated traversal of such a chunk without any queue.
    reference_duration: Duration,
}

impl ChunkWindow {
    pub fn get_byte_count(&self, stage_count: usize) -> usize {
        MAX_WINDOW_BYTES.min(stage_count * MIN_WINDOW_BYTES_PER_STAGE + self.added_bytes)
    }

    /// Records the result of a chunk of `byte_count` bytes, which is positive.
    pub fn record_traversal(&mut self, stage_count: usize, byte_count: usize, duration: Duration) {
        self.update_reference(byte_count, duration);
        let max_delay = self.reference_duration + MAX_QUEUEING_DELAY;
        let delay = duration.saturating_sub(self.reference_duration);
        if delay > max_delay && self.added_bytes > 0 {
            self.added_bytes = self.added_bytes.saturating_sub(byte_count / 2);
        } else if delay > max_delay && self.is_limiting {
            let fraction = (byte_count as f64 / self.get_byte_count(stage_count) as f64).min(1.0);
            let duration = self.reference_duration + max_delay.mul_f64(REFERENCE_GROWTH * fraction);
            let max_duration = MAX_ASSUMED_HOP_DURATION * stage_count as u32;
            self.reference_duration = self.reference_duration.max(duration.min(max_duration));
        } else if self.is_limiting {
            let growth_bytes = if delay > max_delay / 2 { byte_count / SLOW_GROWTH_DIVISOR } else { byte_count };
            self.added_bytes = MAX_WINDOW_BYTES.min(self.added_bytes + growth_bytes);
        }
    }

    /// A traversal grows at most in proportion to its chunk, so one that a queue has delayed cannot inflate the reference.
    fn update_reference(&mut self, byte_count: usize, duration: Duration) {
        let size_ratio = byte_count as f64 / self.reference_bytes.max(1) as f64;
        self.reference_duration = match size_ratio {
            _ if self.reference_bytes == 0 => duration,
            ..0.5 => self.reference_duration.min(duration.div_f64(size_ratio)),
            _ => duration.min(self.reference_duration.mul_f64(size_ratio.max(1.0))),
        };
        self.reference_bytes = self.reference_bytes.max(byte_count);
    }

    /// Records abandoned chunks of `byte_count` bytes. They may still be queued, so their retries get no room of theirs.
    pub fn record_timeout(&mut self, byte_count: usize) {
        self.added_bytes = self.added_bytes.saturating_sub(byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 4 << 10;

    /// Sends 100 full windows through a bottleneck. Returns the longest traversal, and the last 50's mean rate.
    fn saturate_pipeline(window: &mut ChunkWindow, stage_count: usize, latency: f64, rate: f64) -> (f64, f64) {
        window.is_limiting = true;
        let (mut max_seconds, mut mean_rate) = (0.0_f64, 0.0);
        for index in 0..100 {
            let byte_count = window.get_byte_count(stage_count);
            let seconds = latency.max(byte_count as f64 / rate);
            for _ in 0..byte_count / CHUNK_BYTES {
                window.record_traversal(stage_count, CHUNK_BYTES, Duration::from_secs_f64(seconds));
            }
            max_seconds = max_seconds.max(seconds);
            mean_rate += f64::from(index / 50) * byte_count as f64 / seconds / 50.0;
        }
        (max_seconds, mean_rate)
    }

    #[test]
    fn fill_every_bottleneck_with_a_bounded_delay() {
        for (stage_count, latency) in [(2, 0.1), (8, 0.4), (32, 1.5)] {
            for rate in [1e6, 4e6, 12e6] {
                let (max_seconds, mean_rate) =
                    saturate_pipeline(&mut ChunkWindow::default(), stage_count, latency, rate);
                assert!(max_seconds < 3.0 * latency + 0.6, "rate={rate} max_seconds={max_seconds}");
                assert!(mean_rate > 0.99 * rate, "rate={rate} mean_rate={mean_rate}");
            }
        }
    }

    #[test]
    fn grow_again_after_the_routes_have_become_slower() {
        let mut window = ChunkWindow::default();
        saturate_pipeline(&mut window, 32, 1.5, 4e6);
        // The minimal window gives 0.2 MB/s.
        let (_, mean_rate) = saturate_pipeline(&mut window, 32, 5.0, 4e6);
        assert!(mean_rate > 2.5e6, "mean_rate={mean_rate}");
    }
}
