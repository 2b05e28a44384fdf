//! Runs a cluster of real node processes on one machine, injects a scenario's faults, and checks the recorded histories.

pub mod cluster;
pub mod history;
pub mod report;
pub mod scenario;
pub mod units;
