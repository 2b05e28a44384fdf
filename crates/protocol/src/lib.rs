//! The Shapeshift protocol as state machines without I/O.

pub mod admission;
pub mod identity;
