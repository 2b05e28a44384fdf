//! Tests of real engines on a simulated network.

// The examples use the remaining parts of the harness.
#[allow(dead_code)]
mod harness;
mod invalid_input;
mod large_committee;
mod random;
mod scripted;
