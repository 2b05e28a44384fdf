//! Allocator and scheduler settings that have no safe wrapper (journal/node-runtime.md).

#![allow(unsafe_code)]

use std::process::Command;
use std::time::Duration;

use libmimalloc_sys::mi_option_t;
use shapeshift_model::{Layout, ModelConfig};
use shapeshift_node::{get_available_memory_bytes, get_peak_memory_bytes, get_total_memory_bytes};
use shapeshift_testbed::cluster::is_supervised_child;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// mimalloc returns all free memory at this interval, however recently it was freed, so it must span several steps.
const PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 300_000;
/// A process with a lower peak retains too little to relieve its machine.
const MIN_PURGING_BYTES: u64 = 1 << 30;
const PURGE_INTERVAL: Duration = Duration::from_millis(500);
/// With more nodes a core, context switches cost more than the latency that they save.
const MAX_PREEMPTING_NODES_PER_CORE: usize = 10;
const MAX_SMALL_STAGE_PARAMETER_COUNT: usize = 1 << 20;
const PURGE_DELAY_VARIABLE: &str = "MIMALLOC_PURGE_DELAY";
/// Zeroing a huge page for each thread's heap costs more than it saves, and freed memory would be a quarter of the process.
const SMALL_STAGE_VARIABLES: [(&str, &str); 2] = [("MIMALLOC_ALLOW_THP", "0"), (PURGE_DELAY_VARIABLE, "1000")];

/// Limits a small stage's process in a local cluster to the huge pages that it requests, for its tapes, and to the
/// memory that it has just used. mimalloc reads the variables before `main`, so the parent sets them, unless the user has.
pub fn restrict_small_stage_heap(command: &mut Command, model: &ModelConfig) {
    if Layout::new(model, 0).get_value_count() <= MAX_SMALL_STAGE_PARAMETER_COUNT {
        command.envs(SMALL_STAGE_VARIABLES.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    }
}

/// The child's half of [`restrict_small_stage_heap`]. mimalloc has disabled requested huge pages too, so this restores them if
/// the kernel grants no others (journal/small-stage-passes.md). A refusal costs only speed.
fn allow_requested_huge_pages() {
    #[cfg(target_os = "linux")]
    if std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|mode| mode.contains("[madvise]"))
    {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
}

/// Applies a node's memory settings. Call this before any thread starts.
pub fn configure_node_memory() {
    retain_freed_memory();
    if is_supervised_child() {
        allow_requested_huge_pages();
    }
}

/// Keeps freed memory between two steps, because a page fault on a virtual machine costs more than the work on the
/// page (journal/cpu-cost.md). The memory budget and `MIMALLOC_PURGE_DELAY` take precedence.
fn retain_freed_memory() {
    if std::env::var_os(PURGE_DELAY_VARIABLE).is_none() {
        // SAFETY: the option exists, and no other thread reads it yet.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
    }
}

/// Runs forever. Returns freed memory while less than a quarter of the machine's is available, because the budgets of
/// several large nodes on one machine can add up to more than it has.
pub async fn purge_heap_under_pressure() {
    while get_peak_memory_bytes() < Some(MIN_PURGING_BYTES) {
        tokio::time::sleep(10 * PURGE_INTERVAL).await;
    }
    loop {
        if is_under_pressure(get_available_memory_bytes(), get_total_memory_bytes()) {
            let _ = tokio::task::spawn_blocking(crate::allocator::purge_freed_memory).await;
        }
        tokio::time::sleep(PURGE_INTERVAL).await;
    }
}

fn is_under_pressure(available_bytes: Option<u64>, total_bytes: Option<u64>) -> bool {
    available_bytes.zip(total_bytes).is_some_and(|(available_bytes, total_bytes)| available_bytes < total_bytes / 4)
}

/// Keeps the calling thread, and the processes that it starts, from preempting others when they wake. On an
/// oversubscribed machine each then handles more messages at once. A refusal only costs speed.
pub fn select_scheduling_policy(node_count: usize) {
    if node_count > MAX_PREEMPTING_NODES_PER_CORE * std::thread::available_parallelism().map_or(1, usize::from) {
        #[cfg(target_os = "linux")]
        // SAFETY: the parameter is a valid `sched_param`, for which all zeros is the priority that `SCHED_BATCH` requires.
        unsafe {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_only_if_little_memory_is_known_to_be_available() {
        let available_counts = [Some(24), Some(25), None];
        assert_eq!(available_counts.map(|count| is_under_pressure(count, Some(100))), [true, false, false]);
    }

    #[test]
    fn option_index_is_that_of_the_purge_delay() {
        // SAFETY: the option exists, and no test writes it.
        let default_milliseconds = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(default_milliseconds, 1000);
    }
}
