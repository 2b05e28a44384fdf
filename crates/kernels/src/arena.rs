//! Process-wide memory for the buffers that a small stage needs again in every step: tapes, packed weights and the
//! gradient sum. It lies on huge pages and is never freed, so its size is the peak of each length's simultaneous use.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::buffer::{CacheLine, HUGE_PAGE_SIZE, advise_huge_pages};

/// The address space that is requested at once. Only the part in use is touched.
const SLAB_LINE_COUNT: usize = (32 << 20) / size_of::<CacheLine>();

struct Arena {
    /// By line count. Each list is a stack, so the allocation most likely to be cached is reused first.
    free_lists: BTreeMap<usize, Vec<&'static mut [CacheLine]>>,
    unused_lines: &'static mut [MaybeUninit<CacheLine>],
}

fn lock_arena() -> MutexGuard<'static, Arena> {
    static ARENA: Mutex<Arena> = Mutex::new(Arena { free_lists: BTreeMap::new(), unused_lines: &mut [] });
    ARENA.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns `line_count` initialized lines.
pub(crate) fn take_lines(line_count: usize) -> &'static mut [CacheLine] {
    let mut arena = lock_arena();
    if let Some(lines) = arena.free_lists.get_mut(&line_count).and_then(Vec::pop) {
        return lines;
    }
    if arena.unused_lines.len() < line_count {
        let padding = HUGE_PAGE_SIZE / size_of::<CacheLine>();
        let slab = Box::leak(Box::new_uninit_slice(line_count.max(SLAB_LINE_COUNT) + padding));
        advise_huge_pages(slab);
        let offset = slab.as_ptr().align_offset(HUGE_PAGE_SIZE).min(padding);
        arena.unused_lines = &mut slab[offset..];
    }
    let lines = arena.unused_lines.split_off_mut(..line_count).expect("the slab holds line_count lines");
    drop(arena);
    lines.fill(MaybeUninit::new(CacheLine::ZERO));
    // SAFETY: every line was just initialized.
    unsafe { lines.assume_init_mut() }
}

/// Makes lines from [`take_lines`] available again, to any thread.
pub(crate) fn return_lines(lines: &'static mut [CacheLine]) {
    lock_arena().free_lists.entry(lines.len()).or_default().push(lines);
}
