//! Allocator and scheduler settings that have no safe wrapper (journal/node-runtime.md).

#![allow(unsafe_code)]

use libmimalloc_sys::mi_option_t;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 10_000;

/// Keeps freed memory between two steps, because a page fault on a virtual machine costs more than the work on the
/// page. `MIMALLOC_PURGE_DELAY` takes precedence. Call this before any thread starts.
pub fn retain_freed_memory() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        // SAFETY: the option exists, and no other thread reads it yet.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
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
