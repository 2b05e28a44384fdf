//! The bounds that keep a node within its memory budget.

/// The driver derives these from the budget. A node that reaches one waits, recomputes or declines a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The tapes of one step. Further ones are recomputed in the backward pass.
    pub tape_byte_count: usize,
    /// The backward passes of one step that have started and whose weight gradients are not yet summed. At least 1.
    /// The steps in flight pool this limit.
    pub weight_tape_count: usize,
    /// The operands of one step's weight gradients that wait for a striped reduction.
    pub deferred_byte_count: usize,
    /// The largest microbatch that these limits allow for. It is 0 if a proposal has made microbatches or batches too
    /// large for this node, which then takes no training work.
    pub microbatch_token_count: usize,
    /// The microbatches of one step whose tensors the node can keep.
    pub max_microbatch_count: u32,
    /// The checkpoints that wait in memory after a failed write. At least 1.
    pub unwritten_checkpoint_count: usize,
    /// The updates that are computed ahead of the saved step. At least 1.
    pub unsaved_update_count: usize,
    /// The superseded versions that are kept for requests: pinned ones, the served one and its candidate.
    pub pinned_version_count: usize,
    /// The published checkpoints that are kept in memory.
    pub published_model_count: usize,
    /// The closed steps whose weights and tensors are kept for verification.
    pub closed_step_count: usize,
    /// The key-value caches of all requests.
    pub cache_byte_count: usize,
    /// The buffers that all compute threads keep for reuse. The driver applies this bound.
    pub pool_byte_count: usize,
}

impl MemoryLimits {
    /// Leaves only the bounds of the run's configuration.
    pub const UNLIMITED: Self = Self {
        tape_byte_count: usize::MAX,
        weight_tape_count: usize::MAX,
        deferred_byte_count: usize::MAX,
        microbatch_token_count: usize::MAX,
        max_microbatch_count: u32::MAX,
        unwritten_checkpoint_count: usize::MAX,
        unsaved_update_count: usize::MAX,
        pinned_version_count: usize::MAX,
        published_model_count: usize::MAX,
        closed_step_count: usize::MAX,
        cache_byte_count: usize::MAX,
        pool_byte_count: usize::MAX,
    };

    /// The lowest bounds under which training advances.
    pub const MINIMAL_TRAINING: Self = Self {
        tape_byte_count: 0,
        weight_tape_count: 1,
        deferred_byte_count: 0,
        unsaved_update_count: 1,
        ..Self::UNLIMITED
    };
}
