//! Tests of the public API over loopback.

mod connections;
mod messages;
mod relay;
mod support;
