//! Reads sequences in parallel and ahead of their use, which hides the round trips of remote stores.

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use lru::LruCache;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::error::DataError;
use crate::split::Split;

/// A sequence takes two round trips, so these read 400 a second at 80 ms.
pub(crate) const THREAD_COUNT: usize = 64;
/// 64 MiB.
const MAX_CACHED_TOKEN_COUNT: usize = 16 << 20;
const MAX_CACHED_WINDOW_COUNT: usize = 1 << 16;

/// The inputs of one sequence and its last target.
#[derive(Clone)]
pub(crate) struct Window {
    pub split: Arc<Split>,
    pub start: u64,
    pub token_count: usize,
}

/// Holds `None` after a failed read.
type Slot = Arc<OnceLock<Option<Vec<u32>>>>;

pub(crate) struct Prefetcher {
    pool: ThreadPool,
    slots: Mutex<LruCache<(usize, u64, usize), Slot>>,
    /// Each queued read holds a reference, which bounds their number.
    queue_token: Arc<()>,
    pub sequences_per_step: u64,
}

impl Window {
    pub fn read_tokens(&self) -> Result<Vec<u32>, DataError> {
        self.split.read_tokens(self.start, self.token_count)
    }

    fn get_key(&self) -> (usize, u64, usize) {
        (Arc::as_ptr(&self.split).addr(), self.start, self.token_count)
    }
}

impl Prefetcher {
    /// Returns `None` if the threads cannot be started.
    pub fn start(sequences_per_step: u64, sequence_length: usize) -> Option<Self> {
        let pool =
            ThreadPoolBuilder::new().num_threads(THREAD_COUNT).thread_name(|_| "prefetch".into()).build().ok()?;
        let capacity =
            NonZeroUsize::new((MAX_CACHED_TOKEN_COUNT / (sequence_length + 1)).min(MAX_CACHED_WINDOW_COUNT))?;
        Some(Self { pool, slots: Mutex::new(LruCache::new(capacity)), queue_token: Arc::default(), sequences_per_step })
    }

    /// Starts to read `window` unless it is cached. Returns whether it was.
    pub fn prefetch_window(&self, window: Window) -> bool {
        let mut slots = self.slots.lock();
        let is_cached = slots.get(&window.get_key()).is_some();
        if !is_cached && Arc::strong_count(&self.queue_token) <= slots.cap().get() {
            let slot = Arc::downgrade(slots.get_or_insert(window.get_key(), Slot::default));
            let queue_token = self.queue_token.clone();
            self.pool.spawn_fifo(move || {
                if let Some(slot) = slot.upgrade() {
                    slot.get_or_init(|| window.read_tokens().ok());
                }
                drop(queue_token);
            });
        }
        is_cached
    }

    /// Waits for the read of `window` if one is running, and otherwise reads it on this thread.
    pub fn read_window(&self, window: &Window) -> Result<Vec<u32>, DataError> {
        let slot = self.slots.lock().peek(&window.get_key()).cloned();
        let tokens = slot.and_then(|slot| slot.get_or_init(|| window.read_tokens().ok()).clone());
        tokens.map_or_else(|| window.read_tokens(), Ok)
    }
}
