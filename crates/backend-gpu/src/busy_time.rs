//! The time for which each thread's jobs occupy the GPU. Unlike a job's duration, it excludes the wait for other jobs.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static BUSY_DURATION: Cell<Option<Duration>> = const { Cell::new(None) };
}

pub(crate) fn record_busy_duration<T>(job: impl FnOnce() -> T) -> T {
    let (start_time, result) = (Instant::now(), job());
    BUSY_DURATION.set(Some(BUSY_DURATION.get().unwrap_or_default() + start_time.elapsed()));
    result
}

/// Returns how long the calling thread has occupied the GPU since its previous call, if it has.
pub fn take_busy_duration() -> Option<Duration> {
    BUSY_DURATION.take()
}
