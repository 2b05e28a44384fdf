//! Cache-line-aligned scratch buffers, recycled per thread so that steady-state passes cause no page faults.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;

use crate::{Scalar, arena};

/// The most memory that one thread keeps for reuse.
const MAX_POOLED_BYTE_COUNT: usize = 64 << 20;
/// The largest allocation that is kept for reuse.
const MAX_POOLED_LINE_COUNT: usize = MAX_POOLED_BYTE_COUNT / 8 / size_of::<CacheLine>();
/// Size classes per power of two, which bounds a buffer's unused capacity to an eighth.
const CLASSES_PER_OCTAVE: usize = 8;
pub(crate) const HUGE_PAGE_SIZE: usize = 2 << 20;

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct CacheLine([u8; 64]);

impl CacheLine {
    pub(crate) const ZERO: Self = Self([0; 64]);
}

/// Free allocations by size class. Each list is a stack, so the allocation most likely to be cached is reused first.
#[derive(Default)]
struct Pool {
    free_lists: Vec<Vec<Box<[CacheLine]>>>,
    byte_count: usize,
    /// By size class, the allocations that this thread has made and not dropped. It keeps no more than that, because it
    /// would never reuse those that it only drops for other threads.
    lent_counts: Vec<usize>,
    /// This pool's part of `RESERVED_BYTE_COUNT`: the most that it has held.
    reserved_byte_count: usize,
}

static TOTAL_BYTE_LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESERVED_BYTE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Stops the growth of the threads' pools once they have reached `byte_count` together.
pub fn limit_buffer_pools(byte_count: usize) {
    TOTAL_BYTE_LIMIT.store(byte_count, Relaxed);
}

impl Drop for Pool {
    fn drop(&mut self) {
        RESERVED_BYTE_COUNT.fetch_sub(self.reserved_byte_count, Relaxed);
    }
}

thread_local! {
    static POOL: RefCell<Pool> = RefCell::default();
}

/// Returns the index and the line count of the smallest size class that holds `line_count` lines.
fn get_size_class(line_count: usize) -> (usize, usize) {
    let shift = (line_count / CLASSES_PER_OCTAVE).max(1).ilog2() as usize;
    let mantissa = line_count.div_ceil(1 << shift);
    (shift * CLASSES_PER_OCTAVE + mantissa, mantissa << shift)
}

/// Requests huge pages where they fit in `lines`: those take fewer page faults and TLB misses.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn advise_huge_pages(lines: &mut [MaybeUninit<CacheLine>]) {
    #[cfg(target_os = "linux")]
    {
        let pointer = lines.as_mut_ptr().cast::<u8>();
        let offset = pointer.align_offset(HUGE_PAGE_SIZE);
        let length = size_of_val(lines).saturating_sub(offset) / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE;
        if length > 0 {
            // SAFETY: the range is inside the allocation, and the advice changes no contents. A refusal is harmless.
            unsafe { libc::madvise(pointer.add(offset).cast(), length, libc::MADV_HUGEPAGE) };
        }
    }
}

/// Allocates lines with arbitrary contents. Zeroing them would be a further pass over memory, on a single thread.
fn allocate_lines(line_count: usize) -> Box<[CacheLine]> {
    let mut lines = Box::new_uninit_slice(line_count);
    advise_huge_pages(&mut lines);
    // SAFETY: the compiler must assume that the assembly has written every line, and all bit patterns are valid.
    unsafe {
        std::arch::asm!("/* {0} */", in(reg) lines.as_mut_ptr(), options(nostack, preserves_flags));
        lines.assume_init()
    }
}

impl Pool {
    fn take_allocation(&mut self, class_index: usize) -> Option<Box<[CacheLine]>> {
        let lines = self.free_lists.get_mut(class_index)?.pop()?;
        self.byte_count -= size_of_val(&*lines);
        Some(lines)
    }

    fn lend_allocation(&mut self, class_index: usize) -> Option<Box<[CacheLine]>> {
        self.lent_counts.resize(self.lent_counts.len().max(class_index + 1), 0);
        self.lent_counts[class_index] += 1;
        self.take_allocation(class_index)
    }

    fn return_allocation(&mut self, lines: Box<[CacheLine]>) {
        let (class_index, _) = get_size_class(lines.len());
        if let Some(lent_count @ 1..) = self.lent_counts.get_mut(class_index) {
            *lent_count -= 1;
            self.store_allocation(lines);
        }
    }

    /// Returns whether the pool may hold `byte_count`.
    fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        if (self.reserved_byte_count + 1..=MAX_POOLED_BYTE_COUNT).contains(&byte_count) {
            let increase = byte_count - self.reserved_byte_count;
            let add_increase =
                |total: usize| Some(total + increase).filter(|total| *total <= TOTAL_BYTE_LIMIT.load(Relaxed));
            if RESERVED_BYTE_COUNT.fetch_update(Relaxed, Relaxed, add_increase).is_ok() {
                self.reserved_byte_count = byte_count;
            }
        }
        byte_count <= self.reserved_byte_count
    }

    fn store_allocation(&mut self, lines: Box<[CacheLine]>) {
        let byte_count = size_of_val(&*lines);
        if !(1..=MAX_POOLED_LINE_COUNT).contains(&lines.len()) {
            return;
        }
        if !self.reserve_bytes(self.byte_count + byte_count) {
            // Evicts from the class with the most bytes, so that sizes no longer in use cannot occupy the pool.
            let get_class_size = |list: &[Box<[CacheLine]>]| list.first().map_or(0, |lines| lines.len() * list.len());
            let largest = (0..self.free_lists.len()).max_by_key(|&index| get_class_size(&self.free_lists[index]));
            if largest.and_then(|class_index| self.take_allocation(class_index)).is_some() {
                self.store_allocation(lines);
            }
            return;
        }
        let (class_index, _) = get_size_class(lines.len());
        if self.free_lists.len() <= class_index {
            self.free_lists.resize_with(class_index + 1, Vec::new);
        }
        self.byte_count += byte_count;
        self.free_lists[class_index].push(lines);
    }
}

/// [`Buffer::allocate`] or [`Buffer::allocate_retained`].
pub type Allocator = fn(usize) -> Buffer;

enum Lines {
    Pooled(Box<[CacheLine]>),
    Retained(&'static mut [CacheLine]),
}

/// A fixed-length slice of floats that is recycled when dropped.
pub struct Buffer<T: Scalar = f32> {
    lines: Lines,
    length: usize,
    element_type: PhantomData<T>,
}

impl<T: Scalar> Buffer<T> {
    /// Returns `length` initialized but arbitrary values, which the caller must overwrite.
    pub fn allocate(length: usize) -> Self {
        let line_count = Self::count_lines(length);
        if line_count > MAX_POOLED_LINE_COUNT {
            return Self { lines: Lines::Pooled(allocate_lines(line_count)), length, element_type: PhantomData };
        }
        let (class_index, line_count) = get_size_class(line_count);
        let pooled = POOL.try_with(|pool| pool.borrow_mut().lend_allocation(class_index)).ok().flatten();
        let lines = Lines::Pooled(pooled.unwrap_or_else(|| allocate_lines(line_count)));
        Self { lines, length, element_type: PhantomData }
    }

    /// Like [`Self::allocate`], but the memory is on huge pages, and the process keeps it forever for the next buffer of
    /// this `length` on any thread. Use it only for lengths that recur in every step.
    pub fn allocate_retained(length: usize) -> Self {
        Self { lines: Lines::Retained(arena::take_lines(Self::count_lines(length))), length, element_type: PhantomData }
    }

    fn count_lines(length: usize) -> usize {
        length.div_ceil(size_of::<CacheLine>() / size_of::<T>())
    }

    /// Returns `length` zeros.
    pub fn allocate_zeroed(length: usize) -> Self {
        let mut buffer = Self::allocate(length);
        buffer.fill(T::default());
        buffer
    }

    /// Like [`Self::allocate_zeroed`], but all threads of the Rayon pool share the page faults of a large buffer.
    pub fn allocate_zeroed_in_parallel(length: usize) -> Self {
        let line_count = Self::count_lines(length);
        if line_count <= MAX_POOLED_LINE_COUNT {
            return Self::allocate_zeroed(length);
        }
        let mut lines = Vec::with_capacity(line_count);
        advise_huge_pages(lines.spare_capacity_mut());
        lines.par_extend(rayon::iter::repeat_n(CacheLine::ZERO, line_count).with_min_len(MAX_POOLED_LINE_COUNT));
        Self { lines: Lines::Pooled(lines.into_boxed_slice()), length, element_type: PhantomData }
    }

    /// Returns a copy of `values`.
    pub fn copy_from(values: &[T]) -> Self {
        let mut buffer = Self::allocate(values.len());
        buffer.copy_from_slice(values);
        buffer
    }
}

impl<T: Scalar> Clone for Buffer<T> {
    fn clone(&self) -> Self {
        let mut copy = match self.lines {
            Lines::Pooled(_) => Self::allocate(self.length),
            Lines::Retained(_) => Self::allocate_retained(self.length),
        };
        copy.copy_from_slice(self);
        copy
    }
}

impl<T: Scalar + PartialEq> PartialEq for Buffer<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

/// Omits the values, which may be secret.
impl<T: Scalar> std::fmt::Debug for Buffer<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Buffer").field("length", &self.length).finish_non_exhaustive()
    }
}

impl<T: Scalar> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        let lines = match &self.lines {
            Lines::Pooled(lines) => lines.as_ptr(),
            Lines::Retained(lines) => lines.as_ptr(),
        };
        // SAFETY: `lines` holds at least `length` aligned elements, and every bit pattern is a valid `Scalar`.
        unsafe { std::slice::from_raw_parts(lines.cast(), self.length) }
    }
}

impl<T: Scalar> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        let lines = match &mut self.lines {
            Lines::Pooled(lines) => lines.as_mut_ptr(),
            Lines::Retained(lines) => lines.as_mut_ptr(),
        };
        // SAFETY: as in `deref`, with exclusive access through `&mut self`.
        unsafe { std::slice::from_raw_parts_mut(lines.cast(), self.length) }
    }
}

impl<T: Scalar> Drop for Buffer<T> {
    fn drop(&mut self) {
        match std::mem::replace(&mut self.lines, Lines::Retained(&mut [])) {
            // During thread exit the pool is gone, and the allocation is freed instead.
            Lines::Pooled(lines) => _ = POOL.try_with(|pool| pool.borrow_mut().return_allocation(lines)),
            Lines::Retained(lines) => arena::return_lines(lines),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_index_has_one_sufficient_size() {
        let mut sizes = std::collections::BTreeMap::new();
        for line_count in 0..10_000 {
            let (class_index, size) = get_size_class(line_count);
            assert!(size >= line_count && size <= line_count + line_count / 8);
            assert_eq!(*sizes.entry(class_index).or_insert(size), size);
            assert_eq!(get_size_class(size), (class_index, size));
        }
    }

    #[test]
    fn retained_buffers_are_disjoint_and_reused_across_threads_beyond_the_pool_limit() {
        let allocate_buffers = || Vec::from_iter((0..100).map(|_| Buffer::<f32>::allocate_retained(200_001)));
        let list_addresses = |buffers: &[Buffer]| {
            std::collections::BTreeSet::from_iter(buffers.iter().map(|buffer| buffer.as_ptr().addr()))
        };
        let mut buffers = allocate_buffers();
        buffers.iter_mut().enumerate().for_each(|(index, buffer)| buffer.fill(index as f32));
        assert!(buffers.iter().enumerate().all(|(index, buffer)| buffer.iter().all(|&value| value == index as f32)));
        let addresses = list_addresses(&buffers);
        std::thread::spawn(move || drop(buffers)).join().unwrap();
        assert_eq!(list_addresses(&allocate_buffers()), addresses);
    }

    #[test]
    fn thread_that_only_drops_buffers_pools_none() {
        let buffers = Vec::from_iter((0..10).map(|_| Buffer::<f32>::allocate(1000)));
        let drop_buffers = move || {
            drop(buffers);
            POOL.with_borrow(|pool| pool.byte_count)
        };
        assert_eq!(std::thread::spawn(drop_buffers).join().unwrap(), 0);
    }

    #[test]
    fn pool_reuses_allocations_and_stays_bounded() {
        let address = Buffer::<f32>::allocate(1000).as_ptr();
        assert_eq!(Buffer::<f32>::allocate(1000).as_ptr(), address);
        drop((0..100).map(|index| Buffer::<f64>::allocate(100_000 + 1000 * index)).collect::<Vec<_>>());
        assert!(POOL.with_borrow(|pool| pool.byte_count) <= MAX_POOLED_BYTE_COUNT);
    }
}
