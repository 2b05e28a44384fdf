//! Reads sequences in parallel and ahead of their use, which hides the round trips of remote stores.

use std::sync::{Arc, OnceLock, Weak};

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

/// The address of the split, the first token's index and the token count.
type WindowKey = (usize, u64, usize);

struct Cache {
    /// The weak reference keeps another split from reusing the address in the key.
    slots: LruCache<WindowKey, (Slot, Weak<Split>)>,
    token_count: usize,
}

/// The threads and the bounded cache that all datasets of a node share.
pub struct Prefetcher {
    pool: ThreadPool,
    cache: Mutex<Cache>,
    /// Each queued read holds a reference, which bounds their number.
    queue_token: Arc<()>,
}

impl Window {
    pub fn read_tokens(&self) -> Result<Vec<u32>, DataError> {
        self.split.read_tokens(self.start, self.token_count)
    }

    fn get_key(&self) -> WindowKey {
        (Arc::as_ptr(&self.split).addr(), self.start, self.token_count)
    }
}

impl Cache {
    /// Adds an empty slot, and evicts the least recently used ones beyond the limits.
    fn insert_slot(&mut self, window: &Window) -> Slot {
        let slot = Slot::default();
        self.slots.put(window.get_key(), (slot.clone(), Arc::downgrade(&window.split)));
        self.token_count += window.token_count;
        while (self.token_count > MAX_CACHED_TOKEN_COUNT || self.slots.len() > MAX_CACHED_WINDOW_COUNT)
            && let Some(((_, _, token_count), _)) = self.slots.pop_lru()
        {
            self.token_count -= token_count;
        }
        slot
    }
}

impl Prefetcher {
    /// Returns `None` if the threads cannot be started.
    pub fn start() -> Option<Arc<Self>> {
        let pool =
            ThreadPoolBuilder::new().num_threads(THREAD_COUNT).thread_name(|_| "prefetch".into()).build().ok()?;
        let cache = Mutex::new(Cache { slots: LruCache::unbounded(), token_count: 0 });
        Some(Arc::new(Self { pool, cache, queue_token: Arc::default() }))
    }

    /// Starts to read `window` unless it is cached. Returns whether it was.
    pub(crate) fn prefetch_window(&self, window: Window) -> bool {
        let mut cache = self.cache.lock();
        let is_cached = cache.slots.get(&window.get_key()).is_some();
        if !is_cached && Arc::strong_count(&self.queue_token) <= MAX_CACHED_WINDOW_COUNT {
            let slot = Arc::downgrade(&cache.insert_slot(&window));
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
    pub(crate) fn read_window(&self, window: &Window) -> Result<Vec<u32>, DataError> {
        let slot = self.cache.lock().slots.peek(&window.get_key()).map(|(slot, _)| slot.clone());
        let tokens = slot.and_then(|slot| slot.get_or_init(|| window.read_tokens().ok()).clone());
        tokens.map_or_else(|| window.read_tokens(), Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_stays_within_its_token_limit_when_the_sequence_length_changes() {
        let (mut cache, split) =
            (Cache { slots: LruCache::unbounded(), token_count: 0 }, Arc::new(Split::Memory(vec![])));
        for (token_count, expected_count) in [(16, MAX_CACHED_WINDOW_COUNT), (4096, MAX_CACHED_TOKEN_COUNT / 4096)] {
            for start in 0..100_000 {
                cache.insert_slot(&Window { split: split.clone(), start, token_count });
            }
            assert_eq!((cache.slots.len(), cache.token_count), (expected_count, expected_count * token_count));
        }
    }
}
