//! The part of the memory budget that `--http` takes (`journal/overload.md`).

use shapeshift_data::GrammarLimits;
use shapeshift_protocol::RunConfig;

/// What the API holds at its full limits: 4,096 connections of 96 KiB, 64 MiB of bodies and as much for their tokens,
/// 56 MiB of stored answers, and 120 MiB while it builds its n-gram model.
pub(super) const MAX_API_BYTES: u64 = 688 << 20;
/// Allows 142 connections.
pub(super) const MIN_API_BYTES: u64 = 24 << 20;

/// A `GeneratedToken` with its allocation, and the pointers to it in vectors that double their capacity.
const BYTES_PER_ANSWER_TOKEN: u64 = 160;
const BYTES_PER_ALTERNATIVE: u64 = 10;
/// The most alternatives that a request can ask for.
const MAX_TOP_COUNT: u8 = 20;
const MIN_ANSWER_BYTES: u64 = 4 << 20;
/// Holds 3,072 answers of 4,096 tokens.
const MAX_ANSWER_BYTES: u64 = 2 << 30;
/// The grammar workers and the answers each get this fraction of the memory that the node does not require.
const SURPLUS_DIVISOR: u64 = 8;

/// Returns the memory for `token_count` tokens of an answer, each with `top_count` alternatives.
pub(crate) fn estimate_answer_bytes(token_count: usize, top_count: u8) -> u64 {
    token_count as u64 * (BYTES_PER_ANSWER_TOKEN + BYTES_PER_ALTERNATIVE * u64::from(top_count))
}

/// The memory that only some requests use. It counts against a limit of the machine, but not against a default budget.
#[derive(Clone, Copy, Default)]
pub(super) struct RequestMemory {
    pub grammar_bytes: u64,
    pub answer_bytes: u64,
}

impl RequestMemory {
    /// `surplus_bytes` is what the node's limit leaves if it has the minimum, which is the result for 0.
    pub fn new(config: &RunConfig, surplus_bytes: u64) -> Self {
        let [min_grammar_bytes, max_grammar_bytes] = GrammarLimits::estimate_byte_range(config.model.vocabulary_size);
        let min_answer_bytes = 2 * estimate_answer_bytes(config.model.sequence_length, MAX_TOP_COUNT);
        let part_bytes = surplus_bytes / SURPLUS_DIVISOR;
        Self {
            grammar_bytes: (min_grammar_bytes + part_bytes).min(max_grammar_bytes),
            answer_bytes: min_answer_bytes.max(MIN_ANSWER_BYTES) + part_bytes.min(MAX_ANSWER_BYTES),
        }
    }

    pub fn count_bytes(self) -> u64 {
        self.grammar_bytes + self.answer_bytes
    }
}

/// Returns the memory that `--http` requires beyond the stage. Only stage 0 answers requests.
pub(crate) fn estimate_min_api_bytes(config: &RunConfig, stage_index: usize) -> u64 {
    MIN_API_BYTES + u64::from(stage_index == 0) * RequestMemory::new(config, 0).count_bytes()
}

/// Returns the API's part of `budget_bytes`: half of what the stage does not require, or all that it does not prefer.
pub(super) fn select_api_bytes(budget_bytes: u64, required_bytes: u64, preferred_bytes: u64) -> u64 {
    let surplus_bytes =
        (budget_bytes.saturating_sub(required_bytes) / 2).max(budget_bytes.saturating_sub(preferred_bytes));
    surplus_bytes.clamp(MIN_API_BYTES, MAX_API_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn api_leaves_the_stage_its_required_memory_and_both_grow_with_the_budget() {
        for (required_bytes, preferred_bytes) in [(120 << 20, 800 << 20), (7 << 30, 12 << 30)] {
            let (mut api_bytes, mut stage_bytes) = (0, required_bytes);
            for budget_bytes in (required_bytes + MIN_API_BYTES..=preferred_bytes + MAX_API_BYTES).step_by(1 << 20) {
                let next_bytes = select_api_bytes(budget_bytes, required_bytes, preferred_bytes);
                assert!(
                    next_bytes >= api_bytes && budget_bytes - next_bytes >= stage_bytes,
                    "budget_bytes={budget_bytes}"
                );
                (api_bytes, stage_bytes) = (next_bytes, budget_bytes - next_bytes);
            }
            assert_eq!((api_bytes, stage_bytes), (MAX_API_BYTES, preferred_bytes));
        }
    }
}
