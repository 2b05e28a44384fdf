//! Reuses device memory. Kernels run in the order of their launches, so a dropped block can be given out again at once.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A block of device memory, which returns to its pool when it is dropped.
pub struct Allocation {
    pub address: u64,
    byte_count: usize,
    pool: Weak<Mutex<Blocks>>,
}

impl Allocation {
    /// Stands in for a failed allocation. No kernel is launched on it.
    pub const LOST: Self = Self { address: 0, byte_count: 0, pool: Weak::new() };

    /// Returns whether the device was closed, which freed the memory.
    pub fn is_lost(&self) -> bool {
        self.pool.strong_count() == 0
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.upgrade() {
            let mut blocks = pool.lock();
            blocks.used_byte_count -= self.byte_count;
            blocks.free_blocks.entry(self.byte_count).or_default().push((self.address, Instant::now()));
        }
    }
}

#[derive(Default)]
struct Blocks {
    /// The addresses and release times of the unused blocks of each size.
    free_blocks: HashMap<usize, Vec<(u64, Instant)>>,
    used_byte_count: usize,
}

#[derive(Default)]
pub struct MemoryPool(Arc<Mutex<Blocks>>);

/// Rounds up by at most an eighth, so that similar tensors share blocks. Kernels may access a whole last vector.
pub fn get_block_size(byte_count: usize) -> usize {
    byte_count.max(1).next_multiple_of((byte_count.next_power_of_two() / 16).max(256))
}

impl MemoryPool {
    pub fn take_free_block(&self, byte_count: usize) -> Option<u64> {
        Some(self.0.lock().free_blocks.get_mut(&byte_count)?.pop()?.0)
    }

    pub fn wrap_block(&self, address: u64, byte_count: usize) -> Allocation {
        self.0.lock().used_byte_count += byte_count;
        Allocation { address, byte_count, pool: Arc::downgrade(&self.0) }
    }

    /// Removes the blocks that were unused for `min_idle_time`, and returns their addresses.
    pub fn take_idle_blocks(&self, min_idle_time: Duration) -> Vec<u64> {
        let (mut blocks, now) = (self.0.lock(), Instant::now());
        let is_idle = |(_, release_time): &mut (u64, Instant)| now - *release_time >= min_idle_time;
        blocks.free_blocks.values_mut().flat_map(|list| list.extract_if(.., is_idle)).map(|block| block.0).collect()
    }

    pub fn get_idle_byte_count(&self) -> usize {
        self.0.lock().free_blocks.iter().map(|(byte_count, blocks)| byte_count * blocks.len()).sum()
    }

    pub fn get_used_byte_count(&self) -> usize {
        self.0.lock().used_byte_count
    }

    pub fn owns_allocation(&self, allocation: &Allocation) -> bool {
        allocation.pool.as_ptr() == Arc::as_ptr(&self.0)
    }
}
