//! Limits the prompt activations in flight to what the slowest link or processor of the pipeline carries.

use std::time::Duration;

/// Half the bandwidth-delay product of 32 hops at 100 Mbit/s and 80 ms.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// An uplink of 1 Mbit/s sends two lanes of this in half a second.
const MIN_WINDOW_BYTES_PER_STAGE: usize = 32 << 10;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(500);

/// A congestion window. It doubles in each traversal until chunks queue, because results that are delayed beyond their
/// timeout would be requested again, behind the same queue.
#[derive(Default)]
pub(super) struct PromptWindow {
    added_bytes: usize,
    /// Whether chunks wait for the window. Otherwise a fast traversal says nothing about its size.
    pub is_limiting: bool,
    /// The largest chunk so far, and the fastest traversal of one of at least half its size.
    reference: (usize, Duration),
}

impl PromptWindow {
    pub fn get_byte_count(&self, stage_count: usize) -> usize {
        MAX_WINDOW_BYTES.min(stage_count * MIN_WINDOW_BYTES_PER_STAGE + self.added_bytes)
    }

    pub fn record_traversal(&mut self, byte_count: usize, duration: Duration) {
        let (reference_bytes, fastest_duration) = &mut self.reference;
        if byte_count > *reference_bytes {
            (*reference_bytes, *fastest_duration) = (byte_count, duration);
        } else if 2 * byte_count >= *reference_bytes {
            *fastest_duration = duration.min(*fastest_duration);
        }
        if duration > 2 * *fastest_duration + MAX_QUEUEING_DELAY {
            self.added_bytes = self.added_bytes.saturating_sub(byte_count / 2);
        } else if self.is_limiting {
            self.added_bytes = MAX_WINDOW_BYTES.min(self.added_bytes + byte_count);
        }
    }
}
