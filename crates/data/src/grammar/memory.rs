//! Divides the memory that this process has for its grammar workers.

use parking_lot::Mutex;

const MAX_WORKER_COUNT: u64 = 4;
/// What a worker's grammars may add to its resident memory, at most and at least.
pub(super) const MAX_GRAMMAR_BYTES: u64 = 256 << 20;
pub(super) const MIN_GRAMMAR_BYTES: u64 = 16 << 20;
/// A further worker may start once each has this much for its grammars.
const PREFERRED_GRAMMAR_BYTES: u64 = 64 << 20;
/// A worker's code and stacks, and its index for each token of the vocabulary.
const WORKER_BASE_BYTES: u64 = 40 << 20;
const INDEX_BYTES_PER_TOKEN: u64 = 400;

static LIMITS: Mutex<GrammarLimits> =
    Mutex::new(GrammarLimits { worker_count: MAX_WORKER_COUNT as usize, resident_bytes: u64::MAX });

/// The bounds on all grammar workers of this process.
#[derive(Clone, Copy)]
pub struct GrammarLimits {
    pub(super) worker_count: usize,
    /// Of each worker.
    pub(super) resident_bytes: u64,
}

impl GrammarLimits {
    /// Returns the memory of one minimal worker, and the most that all can use, with `token_count` in the vocabulary.
    pub fn estimate_byte_range(token_count: usize) -> [u64; 2] {
        let base_bytes = WORKER_BASE_BYTES + INDEX_BYTES_PER_TOKEN * token_count as u64;
        [base_bytes + MIN_GRAMMAR_BYTES, MAX_WORKER_COUNT * (base_bytes + MAX_GRAMMAR_BYTES)]
    }

    /// Makes the workers stay within `byte_count`, which is in [`Self::estimate_byte_range`], from their next operation on.
    pub fn set_budget(byte_count: u64, token_count: usize) {
        let worker_bytes = Self::estimate_byte_range(token_count)[0] - MIN_GRAMMAR_BYTES + PREFERRED_GRAMMAR_BYTES;
        let worker_count = (byte_count / worker_bytes).clamp(1, MAX_WORKER_COUNT);
        *LIMITS.lock() = Self { worker_count: worker_count as usize, resident_bytes: byte_count / worker_count };
    }

    pub(super) fn get_limits() -> Self {
        *LIMITS.lock()
    }
}
