//! Tests of real engines on a simulated network.

mod aggregation;
// The examples use the remaining parts of the harness.
#[allow(dead_code)]
mod harness;
mod invalid_input;
mod random;
mod scripted;
