//! Datagrams above 1,500 bytes, for routes that carry them: loopback, data centres and tunnels.

use std::net::SocketAddr;

/// The largest UDP payload that is sent or accepted.
pub(super) const JUMBO_MTU: u16 = 21_800;

/// Returns whether the kernel's route to `remote` has an MTU above Ethernet's. Nothing is sent.
#[cfg(target_os = "linux")]
pub(super) fn has_jumbo_route(remote: SocketAddr) -> bool {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};

    let get_mtu = || -> std::io::Result<u32> {
        let socket = socket2::Socket::new(socket2::Domain::for_address(remote), socket2::Type::DGRAM, None)?;
        socket.connect(&remote.into())?;
        Ok(if remote.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }?)
    };
    get_mtu().is_ok_and(|mtu| mtu > 1500)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn has_jumbo_route(_: SocketAddr) -> bool {
    false
}
