//! Textual peer addresses: `HOST:PORT` for UDP, `http://HOST:PORT` for a relay, and `emulated://HOST:PORT` for a
//! node behind the link emulator.

use std::{net::SocketAddr, time::Duration};

use iroh::RelayUrl;

use crate::NetworkError;

/// The number of addresses retained per peer.
pub(crate) const MAX_ADDRESS_COUNT: usize = 16;
const EMULATED_PREFIX: &str = "emulated://";
const MAX_ADDRESS_BYTES: usize = 300;
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Checks the syntax of a peer address without resolving it.
pub fn validate_address(address: &str) -> Result<(), NetworkError> {
    if address.len() > MAX_ADDRESS_BYTES {
        return Err(build_error(address, format!("longer than {MAX_ADDRESS_BYTES} bytes")));
    }
    if is_relay_url(address) {
        return parse_relay_url(address).map(drop);
    }
    match address.strip_prefix(EMULATED_PREFIX).unwrap_or(address).rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0) => Ok(()),
        _ => Err(build_error(address, "expected HOST:PORT with a port from 1 to 65535")),
    }
}

/// Returns the published address of an emulated node that listens on `address`.
pub fn format_emulated_address(address: SocketAddr) -> String {
    format!("{EMULATED_PREFIX}{address}")
}

/// Returns whether only a node with [`crate::NetworkConfig::emulated_link`] can dial `address`.
pub fn is_emulated_address(address: &str) -> bool {
    address.starts_with(EMULATED_PREFIX)
}

/// Returns whether `address` names a relay rather than a UDP socket.
pub fn is_relay_url(address: &str) -> bool {
    address.contains("://") && !is_emulated_address(address)
}

pub(crate) fn parse_relay_url(address: &str) -> Result<RelayUrl, NetworkError> {
    match address.parse::<RelayUrl>() {
        Ok(url) if url.scheme() == "http" && url.has_host() => Ok(url),
        _ => Err(build_error(address, "expected a relay URL of the form http://HOST:PORT")),
    }
}

/// Resolves `HOST:PORT`. Only a host name, not an IP address, causes a query to the system's resolver.
async fn resolve_socket_addresses(address: &str) -> Result<Vec<SocketAddr>, NetworkError> {
    let address = address.strip_prefix(EMULATED_PREFIX).unwrap_or(address);
    match tokio::time::timeout(RESOLUTION_TIMEOUT, tokio::net::lookup_host(address)).await {
        Ok(Ok(resolved)) => Ok(resolved.take(MAX_ADDRESS_COUNT).collect()),
        Ok(Err(error)) => Err(build_error(address, error)),
        Err(_) => Err(build_error(address, format!("name resolution exceeded {RESOLUTION_TIMEOUT:?}"))),
    }
}

/// Resolves the `addresses` that are not relays, and skips those that do not resolve.
pub(crate) async fn resolve_udp_addresses(addresses: &[String]) -> Vec<SocketAddr> {
    let mut resolved = Vec::new();
    for address in addresses.iter().filter(|address| !is_relay_url(address)) {
        match resolve_socket_addresses(address).await {
            Ok(socket_addresses) => resolved.extend(socket_addresses),
            Err(error) => tracing::debug!(%error, "skipping an address"),
        }
    }
    resolved
}

fn build_error(address: &str, reason: impl ToString) -> NetworkError {
    NetworkError::InvalidAddress {
        address: address.chars().take(MAX_ADDRESS_BYTES).collect(),
        reason: reason.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validates_address_syntax() {
        for address in
            ["127.0.0.1:4000", "[::1]:4000", "node.example:1", "emulated://127.0.0.1:1", "http://relay.example:3340"]
        {
            assert!(validate_address(address).is_ok(), "{address}");
        }
        for address in ["", "127.0.0.1", ":4000", "host:0", "host:65536", "https://relay.example", "http://"] {
            assert!(validate_address(address).is_err(), "{address}");
        }
    }
}
