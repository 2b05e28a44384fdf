//! Tests of real engines on a simulated network.

// The examples use the remaining parts of the harness.
mod constant_delays;
#[allow(dead_code)]
mod harness;
mod invalid_input;
mod large_committee;
mod old_disks;
mod random;
mod scripted;
