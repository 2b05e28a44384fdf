//! Decides which of the addresses that a peer publishes this node contacts (journal/dial-policy.md).

use std::{collections::BTreeSet, net::IpAddr};

use iroh::TransportAddr;
use parking_lot::Mutex;

use crate::{
    NetworkConfig,
    address::{is_relay_url, parse_relay_url, resolve_udp_addresses},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum AddressScope {
    Public,
    /// RFC 1918, the shared address space of RFC 6598, and IPv6 unique local addresses.
    Private,
    Loopback,
    LinkLocal,
    NotUnicast,
}

fn get_scope(ip: IpAddr) -> AddressScope {
    match ip.to_canonical() {
        ip if ip.is_loopback() => AddressScope::Loopback,
        ip if ip.is_multicast() || ip.is_unspecified() => AddressScope::NotUnicast,
        IpAddr::V4(ip) if ip.is_broadcast() => AddressScope::NotUnicast,
        IpAddr::V4(ip) if ip.is_link_local() => AddressScope::LinkLocal,
        IpAddr::V6(ip) if ip.is_unicast_link_local() => AddressScope::LinkLocal,
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => AddressScope::Private,
        IpAddr::V6(ip) if ip.is_unique_local() => AddressScope::Private,
        _ => AddressScope::Public,
    }
}

/// Returns whether `address` is a host name or an IP address that the internet routes, with a port.
pub fn is_public_address(address: &str) -> bool {
    match address.parse::<std::net::SocketAddr>() {
        Ok(address) => get_scope(address.ip()) == AddressScope::Public,
        Err(_) => !address.contains("://") && !address.starts_with("localhost:"),
    }
}

/// Orders a node's own addresses by how many peers can use them, because it publishes only the first ones.
pub(crate) fn rank_own_address(address: &std::net::SocketAddr) -> u8 {
    match (get_scope(address.ip()), address.ip().to_canonical()) {
        (AddressScope::Public, _) => 0,
        // Container bridges take their addresses from 172.16.0.0/12 first.
        (AddressScope::Private, IpAddr::V4(ip)) if ip.octets()[0] == 172 => 2,
        (AddressScope::Private, _) => 1,
        _ => 3,
    }
}

pub(crate) struct DialPolicy {
    is_relay_only: bool,
    /// The scopes that need no trusted address.
    default_scopes: &'static [AddressScope],
    /// The addresses that the node's configuration or the genesis names.
    trusted_addresses: Mutex<BTreeSet<String>>,
}

impl DialPolicy {
    pub fn new(config: &NetworkConfig) -> Self {
        let own_addresses = config.relay.iter().cloned().chain([config.listen.to_string()]);
        let advertised_addresses = config.advertise.iter().filter(|address| !is_relay_url(address)).cloned();
        // Peers in one home network reach each other at private addresses, and hole punching would probe those anyway.
        let default_scopes: &[_] = if config.uses_plain_quic() {
            &[AddressScope::Public]
        } else {
            &[AddressScope::Public, AddressScope::Private]
        };
        let trusted_addresses = Mutex::new(own_addresses.chain(advertised_addresses).collect());
        Self { is_relay_only: config.is_relay_only, default_scopes, trusted_addresses }
    }

    pub fn trust_addresses(&self, addresses: impl IntoIterator<Item = String>) {
        self.trusted_addresses.lock().extend(addresses);
    }

    /// Returns whether `address` is a relay that no trusted address names.
    pub fn is_untrusted_relay(&self, address: &str) -> bool {
        parse_relay_url(address).is_ok_and(|url| {
            !self.trusted_addresses.lock().iter().any(|trusted| parse_relay_url(trusted).is_ok_and(|it| it == url))
        })
    }

    /// Resolves those of a peer's `addresses` that may be dialed.
    pub async fn resolve_addresses(&self, addresses: &[String]) -> Vec<TransportAddr> {
        // Even a name lookup would identify a relay-only node's resolver to the owner of the name.
        let mut udp_addresses = if self.is_relay_only { Vec::new() } else { resolve_udp_addresses(addresses).await };
        if udp_addresses.iter().any(|address| !self.default_scopes.contains(&get_scope(address.ip()))) {
            let scopes = self.list_allowed_scopes().await;
            udp_addresses.retain(|address| scopes.contains(&get_scope(address.ip())));
        }
        let relays = addresses.iter().filter(|address| !self.is_untrusted_relay(address));
        let relays = relays.filter_map(|address| parse_relay_url(address).ok()).map(TransportAddr::Relay);
        udp_addresses.into_iter().map(TransportAddr::Ip).chain(relays).collect()
    }

    async fn list_allowed_scopes(&self) -> Vec<AddressScope> {
        let trusted_addresses: Vec<_> = self.trusted_addresses.lock().iter().cloned().collect();
        let scopes = resolve_udp_addresses(&trusted_addresses).await.into_iter().map(|address| get_scope(address.ip()));
        scopes.filter(|scope| *scope != AddressScope::NotUnicast).chain(self.default_scopes.iter().copied()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_public_and_home_addresses_before_container_bridges() {
        let expected = ["198.51.100.1:1", "192.168.1.2:1", "172.17.0.1:1", "127.0.0.1:1"].map(|it| it.parse().unwrap());
        let mut addresses = expected;
        addresses.sort();
        addresses.sort_by_key(rank_own_address);
        assert_eq!(addresses, expected);
    }

    /// The addresses are literals and are only filtered, so nothing is sent.
    #[tokio::test]
    async fn allows_local_scopes_and_relays_only_once_they_are_trusted() {
        let config = NetworkConfig { listen: "[::]:0".parse().unwrap(), ..NetworkConfig::new([1; 32], [0; 32], 1) };
        let policy = DialPolicy::new(&config);
        let is_allowed = async |address: &str| !policy.resolve_addresses(&[address.to_owned()]).await.is_empty();
        assert!(is_allowed("192.0.2.1:1").await && is_allowed("[2001:db8::1]:1").await);
        for (address, trusted_address) in [
            ("[::ffff:127.0.0.2]:1", "127.0.0.1:7000"),
            ("[fe80::2]:1", "[fe80::1]:7000"),
            ("http://192.0.2.1:3340", "http://192.0.2.1:3340/"),
        ] {
            assert!(!is_allowed(address).await, "{address}");
            policy.trust_addresses([trusted_address.to_owned()]);
            assert!(is_allowed(address).await, "{address}");
        }
        for address in ["http://192.0.2.1:3341", "224.0.0.1:1", "255.255.255.255:1", "[::]:1"] {
            assert!(!is_allowed(address).await, "{address}");
        }
    }

    /// The addresses are literals and are only filtered, so nothing is sent.
    #[tokio::test]
    async fn node_with_plain_quic_dials_private_addresses_only_if_one_is_trusted() {
        let addresses = ["10.0.0.1:1", "[::ffff:192.168.0.1]:1", "100.64.0.1:1", "[fd00::1]:1"].map(String::from);
        for (listen, advertised_address, contact_address, expected_count) in [
            ("[::]:7000", "192.0.2.1:7000", "192.0.2.2:7000", 0),
            ("10.0.0.2:7000", "192.0.2.1:7000", "192.0.2.2:7000", addresses.len()),
            ("[::]:7000", "10.0.0.2:7000", "192.0.2.2:7000", addresses.len()),
            ("[::]:7000", "192.0.2.1:7000", "10.0.0.2:7000", addresses.len()),
        ] {
            let mut config = NetworkConfig::new([1; 32], [0; 32], 1);
            (config.listen, config.advertise) = (listen.parse().unwrap(), vec![advertised_address.to_owned()]);
            let policy = DialPolicy::new(&config);
            policy.trust_addresses([contact_address.to_owned()]);
            assert_eq!(policy.resolve_addresses(&addresses).await.len(), expected_count, "{listen} {contact_address}");
        }
    }

    #[tokio::test]
    async fn relay_only_node_resolves_only_its_relay() {
        let relay = "http://192.0.2.1:3340".to_owned();
        let mut config = NetworkConfig::new([1; 32], [0; 32], 1);
        (config.relay, config.is_relay_only) = (Some(relay.clone()), true);
        let addresses = ["localhost:1".to_owned(), "192.0.2.2:1".to_owned(), relay];
        assert!(matches!(DialPolicy::new(&config).resolve_addresses(&addresses).await[..], [TransportAddr::Relay(_)]));
    }

    /// The address is a literal and is only filtered, so nothing is sent.
    #[tokio::test]
    #[should_panic(expected = "known issue: a member's published address may be in the dialer's private network")]
    async fn known_issue_untrusted_private_address_is_not_dialed() {
        let config = NetworkConfig { listen: "[::]:0".parse().unwrap(), ..NetworkConfig::new([1; 32], [0; 32], 1) };
        let addresses = DialPolicy::new(&config).resolve_addresses(&["10.0.0.1:1".to_owned()]).await;
        assert!(
            addresses.is_empty(),
            "known issue: a member's published address may be in the dialer's private network"
        );
    }
}
