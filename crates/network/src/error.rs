//! Error types.

use std::net::SocketAddr;

/// A failure to configure or start the network.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// An address is neither `HOST:PORT` nor a relay URL, or does not resolve.
    #[error("invalid address {address:?}: {reason}")]
    InvalidAddress { address: String, reason: String },
    /// A configuration value is out of range or conflicts with another.
    #[error("invalid network configuration: {0}")]
    InvalidConfig(String),
    /// A socket could not be opened.
    #[error("cannot listen on {address}: {reason}")]
    Bind { address: SocketAddr, reason: String },
}

impl NetworkError {
    /// Builds a [`NetworkError::Bind`] whose reason is the root cause of `error`.
    pub(crate) fn from_bind_error(address: SocketAddr, error: &(dyn std::error::Error + 'static)) -> Self {
        let root_cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Self::Bind { address, reason: root_cause.to_string() }
    }
}

/// The reason why a peer and this node refuse each other's messages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatibility {
    /// This node's newest protocol version is below the peer's oldest.
    #[error("the peer requires protocol version {required}, but this node supports versions up to {local}")]
    OutdatedNode { required: u32, local: u32 },
    /// The peer's newest protocol version is below this node's oldest.
    #[error("the peer must be upgraded: it supports protocol versions up to {remote}, but {required} is required")]
    OutdatedPeer { required: u32, remote: u32 },
    /// The peers belong to different runs.
    #[error("the peer belongs to run {}, but this node belongs to run {}", hex::encode(.remote), hex::encode(.local))]
    Run { remote: [u8; 32], local: [u8; 32] },
}
