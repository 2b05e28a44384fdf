//! Queues of outgoing messages.
//!
//! The caller bounds `Tensor` queues with send credits, so they accept every message. The other priorities carry replies
//! to windowed requests, and reach their limits only if a peer keeps requesting what it does not read.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Instant,
};

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{Priority, SendOrder};

/// The limit for one peer and priority.
const MAX_QUEUE_BYTES: usize = 128 << 20;
/// The limit for one priority over all peers.
const MAX_TOTAL_BYTES: usize = 512 << 20;
/// The bookkeeping cost of a message, so that empty messages are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A message that counts against the limit of its priority until it is dropped.
pub(crate) struct Outgoing {
    /// The message is `prefix` followed by `bytes`.
    pub prefix: Bytes,
    pub bytes: Bytes,
    pub enqueue_time: Instant,
    pub order: SendOrder,
    cost: usize,
    total_bytes: Arc<AtomicUsize>,
    /// Dropped when the message leaves its queue.
    dequeue_waiters: Vec<oneshot::Sender<()>>,
}

impl Outgoing {
    pub fn new(order: SendOrder, [prefix, bytes]: [Bytes; 2], total_bytes: &Arc<AtomicUsize>) -> Self {
        let cost = prefix.len() + bytes.len() + MESSAGE_OVERHEAD_BYTES;
        total_bytes.fetch_add(cost, Ordering::Relaxed);
        let (enqueue_time, total_bytes) = (Instant::now(), total_bytes.clone());
        Self { prefix, bytes, enqueue_time, order, cost, total_bytes, dequeue_waiters: Vec::new() }
    }

    pub fn get_length(&self) -> usize {
        self.prefix.len() + self.bytes.len()
    }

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
    /// Inserts a message by rank, or returns `false` if this queue or all of `priority` together are at their limit.
    pub fn push(&mut self, priority: Priority, message: Outgoing) -> bool {
        let is_full = self.byte_count + message.cost > MAX_QUEUE_BYTES
            || message.get_backlog_bytes() + message.cost > MAX_TOTAL_BYTES;
        if is_full && priority != Priority::Tensor {
            return false;
        }
        self.byte_count += message.cost;
        self.messages.insert(self.messages.partition_point(|other| other.order.rank <= message.order.rank), message);
        true
    }

    pub fn pop(&mut self) -> Option<Outgoing> {
        let mut message = self.messages.pop_front()?;
        self.byte_count -= message.cost;
        message.dequeue_waiters.clear();
        Some(message)
    }

    /// Drops `waiter` once the present messages have left the queue.
    pub fn add_dequeue_waiter(&mut self, waiter: oneshot::Sender<()>) {
        if let Some(message) = self.messages.back_mut() {
            message.dequeue_waiters.push(waiter);
        }
    }

    /// Drops the messages for whose enqueue time `is_expired` holds, and returns their number.
    pub fn drop_expired(&mut self, is_expired: impl Fn(Instant) -> bool) -> u64 {
        let message_count = self.messages.len();
        self.messages.retain(|message| !is_expired(message.enqueue_time));
        self.byte_count = self.messages.iter().map(|message| message.cost).sum();
        (message_count - self.messages.len()) as u64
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
        let push_message = |queue: &mut SendQueue| {
            queue.push(
                Priority::Bulk,
                Outgoing::new(SendOrder::default(), [Bytes::new(), message.clone()], &total_bytes),
            )
        };
        let accepted_counts = queues.each_mut().map(|queue| (0..10).filter(|_| push_message(queue)).count());
        assert_eq!(accepted_counts, [4, 4, 4, 4, 0]);
        assert_eq!(queues[0].drop_expired(|_| true), 4);
        assert!(push_message(&mut queues[4]));
        drop(queues);
        assert_eq!(total_bytes.load(Ordering::Relaxed), 0);
    }
}
