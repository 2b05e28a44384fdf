//! Memory for incoming messages, which is allocated and accounted as their bytes arrive (journal/send-credits.md).

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The first bytes of each message bypass the budget, so that large transfers cannot block small messages.
pub(crate) const SMALL_MESSAGE_BYTES: usize = 64 << 10;
const BUDGET_BYTES: usize = 128 << 20;
/// A buffer's capacity is the message's length divided by a power of this, so growth copies a third of the message.
const GROWTH_FACTOR: usize = 4;

/// Limits the bytes of one priority's messages that are being received or wait for the node.
pub(crate) struct ReceiveBudget {
    bytes: Arc<Semaphore>,
    /// Lets one message exceed the budget. Otherwise incomplete messages could fill it and wait for each other.
    exemption: Arc<Semaphore>,
}

impl Default for ReceiveBudget {
    fn default() -> Self {
        Self { bytes: Arc::new(Semaphore::new(BUDGET_BYTES)), exemption: Arc::new(Semaphore::new(1)) }
    }
}

/// One message's part of a [`ReceiveBudget`]. Dropping it releases that part.
#[derive(Debug, Default)]
pub(crate) struct Reservation {
    bytes: Option<OwnedSemaphorePermit>,
    exemption: Option<OwnedSemaphorePermit>,
}

impl Reservation {
    async fn add_bytes(&mut self, budget: &ReceiveBudget, byte_count: usize) {
        if self.exemption.is_some() {
            return;
        }
        tokio::select! {
            biased;
            Ok(mut permit) = budget.bytes.clone().acquire_many_owned(byte_count as u32) => {
                self.bytes.take().into_iter().for_each(|previous| permit.merge(previous));
                self.bytes = Some(permit);
            }
            Ok(permit) = budget.exemption.clone().acquire_owned() => self.exemption = Some(permit),
        }
    }
}

/// The received part of a message.
pub(crate) struct ReceiveBuffer<'a> {
    budget: &'a ReceiveBudget,
    reservation: Reservation,
    bytes: Vec<u8>,
    message_length: usize,
}

impl<'a> ReceiveBuffer<'a> {
    pub fn new(budget: &'a ReceiveBudget, message_length: usize) -> Self {
        Self { budget, reservation: Reservation::default(), bytes: Vec::new(), message_length }
    }

    pub fn get_missing_bytes(&self) -> usize {
        self.message_length - self.bytes.len()
    }

    /// Returns space for the next `byte_count` bytes, at most `SMALL_MESSAGE_BYTES`. The caller fills all of it.
    pub async fn allocate_bytes(&mut self, byte_count: usize) -> &mut [u8] {
        let (start, end) = (self.bytes.len(), self.bytes.len() + byte_count);
        if end > SMALL_MESSAGE_BYTES {
            self.reservation.add_bytes(self.budget, byte_count).await;
        }
        if end > self.bytes.capacity() {
            let mut capacity = self.message_length;
            while capacity / GROWTH_FACTOR >= end {
                capacity /= GROWTH_FACTOR;
            }
            self.bytes.reserve_exact(capacity - start);
        }
        self.bytes.resize(end, 0);
        &mut self.bytes[start..]
    }

    pub fn into_parts(self) -> (Bytes, Reservation) {
        (self.bytes.into(), self.reservation)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Returns `false` if the budget blocks the allocation.
    async fn try_allocate(buffer: &mut ReceiveBuffer<'_>) -> bool {
        tokio::time::timeout(Duration::from_secs(1), buffer.allocate_bytes(SMALL_MESSAGE_BYTES)).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn memory_follows_the_arrived_bytes_and_one_message_may_exceed_the_budget() {
        let budget = ReceiveBudget::default();
        let [mut first, mut second] = [0; 2].map(|_| ReceiveBuffer::new(&budget, 1 << 40));
        while first.bytes.len() < BUDGET_BYTES + (1 << 20) {
            assert!(try_allocate(&mut first).await);
            assert!(first.bytes.capacity() < GROWTH_FACTOR * first.bytes.len());
        }
        assert!(try_allocate(&mut second).await && !try_allocate(&mut second).await);
        drop(first);
        assert!(try_allocate(&mut second).await);
    }
}
