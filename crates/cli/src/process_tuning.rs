//! Allocator and scheduler settings that have no safe wrapper (journal/node-runtime.md).

#![allow(unsafe_code)]

use std::time::Duration;

use libmimalloc_sys::mi_option_t;
use shapeshift_node::get_peak_memory_bytes;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 10_000;
/// A process whose peak memory exceeds this returns freed memory at `PURGE_INTERVAL` instead.
const MAX_RETAINING_BYTES: u64 = 1 << 30;
const PURGE_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps freed memory between two steps, because a page fault on a virtual machine costs more than the work on the
/// page. `MIMALLOC_PURGE_DELAY` takes precedence. Call this before any thread starts.
pub fn retain_freed_memory() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        // SAFETY: the option exists, and no other thread reads it yet.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
    }
}

/// Runs forever. A large stage frees whole copies of its weights, and retaining those would raise its peak memory.
/// It overrides any purge delay, and also applies where the peak is unknown.
pub async fn purge_large_heap() {
    while get_peak_memory_bytes().is_some_and(|byte_count| byte_count <= MAX_RETAINING_BYTES) {
        tokio::time::sleep(10 * PURGE_INTERVAL).await;
    }
    loop {
        // SAFETY: `mi_collect` may be called on any thread at any time.
        let _ = tokio::task::spawn_blocking(|| unsafe { libmimalloc_sys::mi_collect(true) }).await;
        tokio::time::sleep(PURGE_INTERVAL).await;
    }
}

/// Keeps the calling thread, and the processes that it starts, from preempting others when they wake. On an
/// oversubscribed machine each then handles more messages at once. A refusal only costs speed.
pub fn select_batch_scheduling() {
    #[cfg(target_os = "linux")]
    // SAFETY: the parameter is a valid `sched_param`, for which all zeros is the priority that `SCHED_BATCH` requires.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn option_index_is_that_of_the_purge_delay() {
        // SAFETY: the option exists, and no test writes it.
        let default_milliseconds = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(default_milliseconds, 1000);
    }
}
