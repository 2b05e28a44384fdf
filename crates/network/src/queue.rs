//! Bounded queues of outgoing messages.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Instant,
};

use bytes::Bytes;

/// The limit for one peer and priority.
const MAX_QUEUE_BYTES: usize = 128 << 20;
/// The limit for one priority over all peers.
const MAX_TOTAL_BYTES: usize = 512 << 20;
/// The bookkeeping cost of a message, so that empty messages are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A message that counts against the limit of its priority until it is dropped.
pub(crate) struct Outgoing {
    pub bytes: Bytes,
    pub enqueue_time: Instant,
    cost: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl Outgoing {
    /// Returns the size of the other unsent messages of this priority, to all peers.
    pub fn get_backlog_bytes(&self) -> usize {
        self.total_bytes.load(Ordering::Relaxed).saturating_sub(self.cost)
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.cost, Ordering::Relaxed);
    }
}

/// The messages for one peer and priority.
#[derive(Default)]
pub(crate) struct SendQueue {
    messages: VecDeque<Outgoing>,
    byte_count: usize,
}

impl SendQueue {
    /// Appends a message, or returns `false` if this queue or `total_bytes`, shared by the priority, is at its limit.
    pub fn push(&mut self, bytes: Bytes, total_bytes: &Arc<AtomicUsize>) -> bool {
        let cost = bytes.len() + MESSAGE_OVERHEAD_BYTES;
        let total_before = total_bytes.fetch_add(cost, Ordering::Relaxed);
        let message = Outgoing { bytes, enqueue_time: Instant::now(), cost, total_bytes: total_bytes.clone() };
        if self.byte_count + cost > MAX_QUEUE_BYTES || total_before + cost > MAX_TOTAL_BYTES {
            return false;
        }
        self.byte_count += cost;
        self.messages.push_back(message);
        true
    }

    pub fn pop(&mut self) -> Option<Outgoing> {
        let message = self.messages.pop_front()?;
        self.byte_count -= message.cost;
        Some(message)
    }

    /// Drops leading messages while `is_expired` holds for their enqueue time, and returns their number.
    pub fn drop_expired(&mut self, is_expired: impl Fn(Instant) -> bool) -> u64 {
        let mut dropped_count = 0;
        while self.messages.front().is_some_and(|message| is_expired(message.enqueue_time)) {
            self.pop();
            dropped_count += 1;
        }
        dropped_count
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.byte_count - self.messages.len() * MESSAGE_OVERHEAD_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enforces_queue_and_total_limits() {
        let total_bytes = Arc::default();
        let message = Bytes::from(vec![0; (32 << 20) - MESSAGE_OVERHEAD_BYTES]);
        let mut queues: [SendQueue; 5] = Default::default();
        let accepted_counts =
            queues.each_mut().map(|queue| (0..10).filter(|_| queue.push(message.clone(), &total_bytes)).count());
        assert_eq!(accepted_counts, [4, 4, 4, 4, 0]);
        assert_eq!(queues[0].drop_expired(|_| true), 4);
        assert!(queues[4].push(message, &total_bytes));
        drop(queues);
        assert_eq!(total_bytes.load(Ordering::Relaxed), 0);
    }
}
