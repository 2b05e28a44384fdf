//! The part of the memory budget that `--http` takes (`journal/overload.md`).

/// What the API holds at its full limits: 4,096 connections of 96 KiB, 64 MiB of bodies and as much for their tokens,
/// 56 MiB of stored answers, and 120 MiB while it builds its n-gram model.
pub(super) const MAX_API_BYTES: u64 = 688 << 20;
/// Allows 142 connections.
pub(super) const MIN_API_BYTES: u64 = 24 << 20;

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
