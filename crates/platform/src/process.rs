//! This process and its threads.

use std::io;
use std::process::Command;

/// Replaces this process by `command`, which keeps its ID and its standard streams. Returns only on a failure.
pub fn replace_process(command: &mut Command) -> io::Error {
    std::os::unix::process::CommandExt::exec(command)
}
