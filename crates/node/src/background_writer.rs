//! Writes on threads of their own, so that a slow disk or a blocked pipe delays no other thread.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;

const MAX_QUEUED_ITEM_COUNT: usize = 1 << 14;
/// A batch takes one write, so a disk with a high latency still keeps up.
const MAX_BATCH_ITEM_COUNT: usize = 1 << 12;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The progress of every writer thread of this process.
static WRITERS: Mutex<Vec<Weak<Progress>>> = Mutex::new(Vec::new());

#[derive(Default)]
struct Progress {
    counts: Mutex<ItemCounts>,
    batch_written: Condvar,
}

#[derive(Default)]
struct ItemCounts {
    queued: usize,
    written: usize,
    /// Since the last queued item.
    dropped: u64,
}

/// An item of a batch.
pub struct QueuedItem<T> {
    /// The number of items directly before this one that a full queue has dropped.
    pub dropped_count: u64,
    /// The argument of [`BackgroundWriter::queue_item`].
    pub item: T,
}

/// A bounded queue and the thread that drains it. The thread ends once this is dropped and the queue is empty.
pub struct BackgroundWriter<T> {
    sender: mpsc::Sender<QueuedItem<T>>,
    progress: Arc<Progress>,
}

impl<T: Send + 'static> BackgroundWriter<T> {
    /// Starts a thread that passes the queued items to `write_batch`, in order.
    pub fn start_thread(
        thread_name: &str,
        mut write_batch: impl FnMut(Vec<QueuedItem<T>>) + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_ITEM_COUNT);
        let progress = Arc::<Progress>::default();
        let writer = Self { sender, progress: progress.clone() };
        std::thread::Builder::new().name(thread_name.into()).spawn(move || {
            let mut batch = Vec::new();
            while let item_count @ 1.. = receiver.blocking_recv_many(&mut batch, MAX_BATCH_ITEM_COUNT) {
                write_batch(std::mem::take(&mut batch));
                progress.counts.lock().written += item_count;
                progress.batch_written.notify_all();
            }
        })?;
        let mut writers = WRITERS.lock();
        writers.retain(|progress| progress.strong_count() > 0);
        writers.push(Arc::downgrade(&writer.progress));
        Ok(writer)
    }

    /// Queues `item` without blocking, or drops it if the queue is full.
    pub fn queue_item(&self, item: T) {
        let mut counts = self.progress.counts.lock();
        match self.sender.try_send(QueuedItem { dropped_count: counts.dropped, item }) {
            Ok(()) => (counts.queued, counts.dropped) = (counts.queued + 1, 0),
            Err(_) => counts.dropped += 1,
        }
    }

    /// Waits for at most `timeout` until the items queued so far are written. Returns whether they are.
    pub fn wait_for_queued_items(&self, timeout: Duration) -> bool {
        self.progress.wait_for_queued_items(timeout)
    }
}

impl Progress {
    fn wait_for_queued_items(&self, timeout: Duration) -> bool {
        let mut counts = self.counts.lock();
        let queued_count = counts.queued;
        self.batch_written.wait_while_for(&mut counts, |counts| counts.written < queued_count, timeout);
        counts.written >= queued_count
    }
}

/// Waits until all writers of this process have written the items queued so far, for at most `FLUSH_TIMEOUT`.
pub fn flush_background_writers() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    let writers = Vec::from_iter(WRITERS.lock().iter().filter_map(Weak::upgrade));
    for progress in writers {
        progress.wait_for_queued_items(deadline.saturating_duration_since(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_the_items_dropped_while_a_write_blocks() {
        // A write blocks until the test receives its items.
        let (sender, written_items) = std::sync::mpsc::sync_channel(0);
        let (start_sender, write_starts) = std::sync::mpsc::channel();
        let write_batch = move |batch: Vec<_>| {
            start_sender.send(()).unwrap();
            batch.into_iter().for_each(|item| sender.send(item).unwrap());
        };
        let writer = BackgroundWriter::start_thread("test", write_batch).unwrap();
        let item_count = 2 * MAX_QUEUED_ITEM_COUNT;
        // A thread that took its first batch from a full queue would make room for items after the dropped ones.
        writer.queue_item(0);
        write_starts.recv().unwrap();
        (1..item_count).for_each(|index| writer.queue_item(index));
        flush_background_writers();
        let queued_count = writer.progress.counts.lock().queued;
        assert!((MAX_QUEUED_ITEM_COUNT..item_count).contains(&queued_count));
        assert!(written_items.iter().take(queued_count).map(|queued| queued.item).eq(0..queued_count));
        writer.queue_item(item_count);
        assert_eq!(written_items.recv().unwrap().dropped_count, (item_count - queued_count) as u64);
    }
}
