//! Finds the problems of this node's own network, which a failed dial or a slow step would not name.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use iroh::TransportAddr;
use parking_lot::Mutex;

use crate::{is_public_address, network::Shared};

/// Longer than a reconnection.
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than the interval between two dials.
const MISSING_ROUTE_RETENTION: Duration = Duration::from_secs(20);
/// Longer than the start of a burst, in which the congestion controller itself causes loss.
pub(crate) const LOSS_WINDOW: Duration = Duration::from_secs(10);
const MIN_LOST_PACKET_COUNT: u64 = 30;
const MIN_LOSS_PERCENTAGE: u64 = 10;
/// A throttled node soon gets no work, and its few remaining packets pass.
const LOSS_RETENTION: Duration = Duration::from_secs(600);

/// A reason why this node reaches its peers slowly or not at all.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkProblem {
    /// With the relay's URL.
    #[error("the relay {0} is unreachable, and so are the peers without a direct path")]
    UnreachableRelay(String),
    /// With the IP version of the peer's addresses.
    #[error(
        "a peer has only IPv{0} addresses, to which this machine has no route; the run needs a relay with IPv4 and IPv6"
    )]
    MissingRoute(u8),
    /// With the percentage of lost packets.
    #[error(
        "direct connections have lost {0}% of their packets; if this network throttles UDP, restart with --relay-only"
    )]
    HeavyLoss(u64),
}

/// Returns the percentage of lost packets in one [`LOSS_WINDOW`], if it is heavy.
pub(crate) fn find_heavy_loss(sent_count: u64, lost_count: u64) -> Option<u64> {
    let percentage = 100 * lost_count / sent_count.max(lost_count).max(1);
    (lost_count >= MIN_LOST_PACKET_COUNT && percentage >= MIN_LOSS_PERCENTAGE).then_some(percentage)
}

#[derive(Default)]
struct State {
    relay_outage_start: Option<Instant>,
    is_relay_outage_logged: bool,
    missing_route: Option<(u8, Instant)>,
    /// The start of the present window, and the sent and lost packets until then.
    loss_window: Option<(Instant, [u64; 2])>,
    heavy_loss: Option<(u64, Instant)>,
}

impl State {
    fn has_relay_outage(&self, now: Instant) -> bool {
        self.relay_outage_start.is_some_and(|time| now - time >= RELAY_TIMEOUT)
    }

    /// Starts the next window. `packet_counts` are the totals of sent and lost packets.
    fn record_packet_counts(&mut self, now: Instant, packet_counts: [u64; 2], has_direct_path: bool) {
        let Some((_, start_counts)) = self.loss_window.replace((now, packet_counts)) else { return };
        let [sent_count, lost_count] = [0, 1].map(|index| packet_counts[index].saturating_sub(start_counts[index]));
        if has_direct_path && let Some(percentage) = find_heavy_loss(sent_count, lost_count) {
            self.heavy_loss = Some((percentage, now));
        }
    }
}

#[derive(Default)]
pub(crate) struct Diagnosis(Mutex<State>);

/// Asks the kernel's routing table. Nothing is sent.
fn lacks_route(address: SocketAddr) -> bool {
    let local_ip = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let result = UdpSocket::bind(SocketAddr::new(local_ip, 0)).and_then(|socket| socket.connect(address));
    result
        .is_err_and(|error| matches!(error.kind(), io::ErrorKind::NetworkUnreachable | io::ErrorKind::AddrNotAvailable))
}

/// Returns the IP version of the public UDP `addresses`, if they have only one and `lacks_route` holds for all.
fn find_unroutable_version(addresses: &[TransportAddr], lacks_route: impl Fn(SocketAddr) -> bool) -> Option<u8> {
    let mut udp_addresses = addresses.iter().filter_map(|address| match address {
        TransportAddr::Ip(address) if is_public_address(&address.to_string()) => Some(*address),
        _ => None,
    });
    let is_ipv4 = udp_addresses.clone().next()?.is_ipv4();
    udp_addresses.all(|address| address.is_ipv4() == is_ipv4 && lacks_route(address)).then_some(if is_ipv4 {
        4
    } else {
        6
    })
}

impl Diagnosis {
    pub fn record_failed_dial(&self, shared: &Shared, addresses: &[TransportAddr]) {
        let has_working_relay = addresses.iter().any(TransportAddr::is_relay) && shared.endpoint.has_relay_connection();
        if !has_working_relay && let Some(version) = find_unroutable_version(addresses, lacks_route) {
            self.0.lock().missing_route = Some((version, Instant::now()));
        }
    }

    /// Samples the connection to the relay at `url`, and the loss of the paths that it could replace.
    pub fn sample_relay(&self, shared: &Shared, url: &str) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_connected = shared.endpoint.has_relay_connection();
        state.relay_outage_start = (!is_connected).then(|| state.relay_outage_start.unwrap_or(now));
        let has_outage = state.has_relay_outage(now);
        match (std::mem::replace(&mut state.is_relay_outage_logged, has_outage), has_outage) {
            (false, true) => tracing::warn!(relay = url, "the relay is unreachable"),
            (true, false) => tracing::info!(relay = url, "the relay is reachable again"),
            _ => {}
        }
        if state.loss_window.is_none_or(|(start_time, _)| now - start_time >= LOSS_WINDOW) {
            let (traffic, links) = (shared.peers.get_traffic(), shared.peers.get_link_statistics());
            let has_direct_path = links.iter().any(|(_, link)| link.round_trip_time.is_some() && !link.is_relayed);
            state.record_packet_counts(now, [traffic.sent_packet_count, traffic.lost_packet_count], has_direct_path);
        }
    }

    pub fn list_problems(&self, relay_url: Option<&str>) -> Vec<NetworkProblem> {
        let (state, now) = (self.0.lock(), Instant::now());
        let relay = relay_url.filter(|_| state.has_relay_outage(now));
        let route = state.missing_route.filter(|(_, time)| now - *time < MISSING_ROUTE_RETENTION);
        let loss = state.heavy_loss.filter(|(_, time)| now - *time < LOSS_RETENTION && relay.is_none());
        let problems = [
            relay.map(|url| NetworkProblem::UnreachableRelay(url.to_owned())),
            route.map(|(version, _)| NetworkProblem::MissingRoute(version)),
            loss.map(|(percentage, _)| NetworkProblem::HeavyLoss(percentage)),
        ];
        problems.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_an_ip_version_only_if_no_address_has_a_route() {
        let [ipv4, ipv6] = ["192.0.2.1:1", "[2001:db8::1]:1"].map(|text| TransportAddr::Ip(text.parse().unwrap()));
        let find_version =
            |addresses: &[TransportAddr]| find_unroutable_version(addresses, |address| address.is_ipv4());
        assert_eq!(find_version(&[TransportAddr::Ip("10.0.0.1:1".parse().unwrap())]), None);
        assert_eq!(find_version(std::slice::from_ref(&ipv4)), Some(4));
        assert_eq!([find_version(&[]), find_version(&[ipv4, ipv6.clone()]), find_version(&[ipv6])], [None; 3]);
    }

    #[test]
    fn report_only_heavy_loss_of_direct_paths() {
        let list_problems = |packet_counts, has_direct_path| {
            let diagnosis = Diagnosis::default();
            diagnosis.0.lock().record_packet_counts(Instant::now(), [1000, 500], true);
            diagnosis.0.lock().record_packet_counts(Instant::now(), packet_counts, has_direct_path);
            diagnosis.list_problems(None)
        };
        assert_eq!(list_problems([2000, 750], true), [NetworkProblem::HeavyLoss(25)]);
        for (packet_counts, has_direct_path) in [([2000, 750], false), ([2000, 550], true), ([1010, 505], true)] {
            assert_eq!(list_problems(packet_counts, has_direct_path), []);
        }
    }
}
