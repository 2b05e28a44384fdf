//! Tests of the `shapeshift` binary, on real processes, sockets and disks.

mod harness;
mod lifecycle;
mod options;
mod scenarios;
mod training;
mod volunteer;
