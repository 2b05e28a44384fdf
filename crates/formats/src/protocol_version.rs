//! The protocol version. A release has one, and its nodes connect to no other.

/// The version of this build's rules and formats.
pub const PROTOCOL_VERSION: u32 = 39;
/// Stands for the version of a genesis or a snapshot that names none, as those of release 0.1.0.
pub const BASE_PROTOCOL_VERSION: u32 = 2;

/// A run whose protocol version is newer than this node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this node is too old: the run uses protocol version {run_version}, but the node has version {PROTOCOL_VERSION}; \
     upgrade shapeshift and start the node again"
)]
pub struct UnsupportedProtocolVersion {
    pub run_version: u32,
}

/// Checks that `run_version` is not newer than this build.
pub fn check_protocol_version(run_version: u32) -> Result<(), UnsupportedProtocolVersion> {
    if run_version <= PROTOCOL_VERSION { Ok(()) } else { Err(UnsupportedProtocolVersion { run_version }) }
}
