//! No message from a member and no stored record makes a node panic or allocate without bound.

use std::alloc::System;

use cap::Cap;
use shapeshift_simulator::{Options, draw_mutated_sample, run_decoders, simulate_invalid_input};

/// A larger total aborts the test. A simulated cluster needs a few megabytes.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 1 << 30);

#[test]
fn survive_invalid_messages_and_records() {
    let (message_count, failed_seeds) = simulate_invalid_input(0..500, Options::default());
    assert_eq!(failed_seeds, [0; 0], "replay with the example `simulate --invalid-input --trace --first-seed N`");
    assert!(message_count > 50_000, "only {message_count} invalid messages were sent");
}

#[test]
fn decode_mutated_messages_and_files() {
    let sample_count = 30_000;
    let accepted_count = (0..sample_count).filter(|seed| run_decoders(&draw_mutated_sample(*seed)) > 0).count() as u64;
    assert!((sample_count / 20..sample_count * 19 / 20).contains(&accepted_count), "{accepted_count} were accepted");
}
