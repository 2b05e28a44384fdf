//! Spreads the fallbacks that all followers would start at once, and that would connect each of them to stage 0.
//!
//! A slow coordinator looks like a faulty lead to every member. Their handshakes would then keep it slow.

use std::time::Duration;

use rand::Rng;

use crate::context::Context;

/// A run of up to this many members starts its fallbacks without a delay.
const MAX_SIMULTANEOUS_COUNT: usize = 64;
/// The mean interval between the fallbacks of any two members of a larger run.
const FALLBACK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns a random delay for this member's next fallback. It visits every member.
pub(crate) fn draw_fallback_delay(context: &mut Context) -> Duration {
    match context.ledger.admission.records.list_present_ids().count().saturating_sub(MAX_SIMULTANEOUS_COUNT) {
        0 => Duration::ZERO,
        excess_count => FALLBACK_INTERVAL * context.environment.rng.random_range(0..2 * excess_count) as u32,
    }
}
