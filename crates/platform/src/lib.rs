//! The operating system's interfaces that differ between Unix and Windows.

pub mod process;
