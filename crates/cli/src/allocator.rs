//! mimalloc, with a check that the freed memory which it retains does not take a node beyond its budget
//! (`journal/memory-budget.md`).

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use mimalloc::MiMalloc;
use shapeshift_node::{get_memory_budget_bytes, read_resident_bytes};

/// Smaller allocations mostly reuse the pages of their size class.
const MIN_COUNTED_BYTES: usize = 32 << 10;
/// The least that is allocated between two checks, and the part of the budget that is left for it.
const MIN_CHECK_INTERVAL_BYTES: u64 = 16 << 20;
/// What may be resident beyond the most that a large node has needed.
const PEAK_SLACK_BYTES: u64 = 128 << 20;

/// The resident set size above which freed memory is returned, even within the budget. It starts above that of a small
/// node, and rises only with what remains after a purge.
static MAX_RESIDENT_BYTES: AtomicU64 = AtomicU64::new(2 << 30);
/// What can be allocated before the next check.
static REMAINING_BYTES: AtomicU64 = AtomicU64::new(0);

pub struct BudgetedAllocator;

/// Returns freed memory to the kernel if `byte_count` more could exceed the budget, or raise a large peak.
#[inline]
fn reserve_bytes(byte_count: usize) {
    let subtract_bytes = |remaining_bytes: u64| remaining_bytes.checked_sub(byte_count as u64);
    if byte_count >= MIN_COUNTED_BYTES
        && REMAINING_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_bytes).is_err()
    {
        check_budget(byte_count as u64);
    }
}

#[cold]
fn check_budget(byte_count: u64) {
    let Some(budget_bytes) = get_memory_budget_bytes() else {
        return REMAINING_BYTES.store(MIN_CHECK_INTERVAL_BYTES, Ordering::Relaxed);
    };
    // Other threads' new allocations are not resident until they are written.
    let margin_bytes = MIN_CHECK_INTERVAL_BYTES + budget_bytes / 4;
    let max_bytes = budget_bytes.saturating_sub(margin_bytes).min(MAX_RESIDENT_BYTES.load(Ordering::Relaxed));
    let count_needed_bytes = || read_resident_bytes().unwrap_or(0) + byte_count;
    let unused_bytes = max_bytes.saturating_sub(count_needed_bytes());
    REMAINING_BYTES.store((unused_bytes / 2).max(MIN_CHECK_INTERVAL_BYTES), Ordering::Relaxed);
    if unused_bytes == 0 {
        purge_freed_memory();
        MAX_RESIDENT_BYTES.fetch_max(count_needed_bytes() + PEAK_SLACK_BYTES, Ordering::Relaxed);
    }
}

/// Returns all freed memory to the kernel.
pub fn purge_freed_memory() {
    // mimalloc skips a purge while another thread's is in progress.
    static PURGE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = PURGE_LOCK.lock();
    // SAFETY: `mi_collect` may be called on any thread outside mimalloc.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

// SAFETY: every method passes its arguments to `MiMalloc`, and `reserve_bytes` does not allocate.
unsafe impl GlobalAlloc for BudgetedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        reserve_bytes(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        reserve_bytes(layout.size());
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        reserve_bytes(new_size);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}
