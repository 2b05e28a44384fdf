//! The `shapeshift` command.

fn main() {}
