//! Tests of the public API over loopback.

mod connections;
mod faults;
mod messages;
mod relay;
mod support;
