//! The exit code of a command that has failed.

use std::fmt;

use shapeshift_node::NodeError;

/// The code that `clap` uses for its own errors, and on which the service does not restart.
const INVALID_OPTION_CODE: u8 = 2;

/// An option's value that the same command can never accept.
#[derive(Debug)]
pub struct InvalidOption(pub String);

impl fmt::Display for InvalidOption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for InvalidOption {}

pub fn get_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<InvalidOption>() {
        INVALID_OPTION_CODE
    } else {
        error.downcast_ref().map_or(1, NodeError::get_exit_code)
    }
}
