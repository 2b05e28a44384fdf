//! Network configuration.

use std::net::{Ipv4Addr, SocketAddr};

use crate::{LinkConditions, NetworkError};

/// The lowest accepted upload limit and emulated link rate, in bits per second.
pub(crate) const MIN_BITS_PER_SECOND: u64 = 100_000;

/// The congestion control algorithm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CongestionControl {
    /// One rate estimate for the node's uplink, shared by all connections and retained while idle.
    #[default]
    SharedUplink,
    /// BBRv3 per connection. It competes harder with other traffic on the uplink, but ramps up again for every peer
    /// and does not enforce priorities between connections. Use it as a baseline (journal/congestion-control.md).
    Bbr,
    /// CUBIC per connection. It shares a link evenly with TCP, but collapses under random loss. Use it as a baseline
    /// (journal/congestion-control.md).
    Cubic,
}

/// The parameters of [`crate::Network::bind`]. It has no `Debug` implementation because it holds the secret key.
#[derive(Clone)]
pub struct NetworkConfig {
    /// The Ed25519 seed of this node's identity.
    pub secret_key: [u8; 32],
    /// The UDP address to bind. Port 0 selects a free port, and `[::]` both IPv4 and IPv6.
    pub listen: SocketAddr,
    /// `HOST:PORT` addresses to publish instead of the detected ones. A relay-only node publishes none.
    pub advertise: Vec<String>,
    /// The URL of this node's relay, `http://HOST:PORT`.
    pub relay: Option<String>,
    /// Opens no UDP socket, so that all traffic passes through `relay`. It hides the node's IP address from its peers,
    /// and is off because it adds latency and loads the relay (journal/home-networks.md).
    pub is_relay_only: bool,
    /// Peers with another run identifier are refused.
    pub run_id: [u8; 32],
    /// Peers of another protocol version are refused.
    pub protocol_version: u32,
    /// Sends all datagrams through the link emulator. An emulated node reaches only other emulated nodes.
    pub emulated_link: Option<LinkConditions>,
    /// The volunteer's upload limit. It covers messages and their packet headers, but not acknowledgements.
    pub upload_limit_bits_per_second: Option<u64>,
    /// The volunteer's statement of the uplink's rate. It is the initial estimate, and no limit.
    pub declared_uplink_bits_per_second: Option<u64>,
    /// The congestion control algorithm.
    pub congestion_control: CongestionControl,
}

impl NetworkConfig {
    /// Returns a configuration that listens on a free loopback port, without relay, emulation or upload limit.
    pub fn new(secret_key: [u8; 32], run_id: [u8; 32], protocol_version: u32) -> Self {
        Self {
            secret_key,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            advertise: Vec::new(),
            relay: None,
            is_relay_only: false,
            run_id,
            protocol_version,
            emulated_link: None,
            upload_limit_bits_per_second: None,
            declared_uplink_bits_per_second: None,
            congestion_control: CongestionControl::default(),
        }
    }

    /// Returns whether the node needs neither a relay nor address detection, and so accepts connections with plain QUIC.
    pub(crate) fn uses_plain_quic(&self) -> bool {
        let has_fixed_address = !self.advertise.is_empty() || !self.listen.ip().is_unspecified();
        self.emulated_link.is_some() || (has_fixed_address && self.relay.is_none())
    }

    /// Checks the values that do not depend on the machine.
    pub fn validate(&self) -> Result<(), NetworkError> {
        validate_rate("upload_limit_bits_per_second", self.upload_limit_bits_per_second)?;
        self.advertise.iter().try_for_each(|address| crate::validate_address(address))?;
        if self.is_relay_only && self.relay.is_none() {
            return Err(NetworkError::InvalidConfig(
                "is_relay_only (--relay-only) requires a relay (--relay URL)".into(),
            ));
        }
        if self.emulated_link.is_some() && self.relay.is_some() {
            return Err(NetworkError::InvalidConfig("emulated_link cannot be combined with a relay".into()));
        }
        self.emulated_link.as_ref().map_or(Ok(()), LinkConditions::validate)
    }
}

pub fn validate_rate(name: &str, bits_per_second: Option<u64>) -> Result<(), NetworkError> {
    match bits_per_second {
        Some(rate) if rate < MIN_BITS_PER_SECOND => {
            Err(NetworkError::InvalidConfig(format!("{name} is {rate}, but must be at least {MIN_BITS_PER_SECOND}")))
        }
        _ => Ok(()),
    }
}
