//! The Shapeshift protocol as state machines without I/O.
