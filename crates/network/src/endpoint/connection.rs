//! An established connection of either endpoint.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use noq::{AcceptUni, ConnectionError, ConnectionStats, OpenUni, PathId, Side, VarInt};

use crate::PeerId;

pub(crate) enum Connection {
    /// With the authenticated key of the remote side.
    Direct(noq::Connection, PeerId),
    Traversing(iroh::endpoint::Connection),
}

/// Defines methods that both kinds of connection have under the same name.
macro_rules! delegate_methods {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        pub fn $name(&self, $($argument: $type),*) -> $output {
            match self {
                Self::Direct(connection, _) => connection.$name($($argument),*),
                Self::Traversing(connection) => connection.$name($($argument),*),
            }
        }
    )*};
}

impl Connection {
    delegate_methods! {
        open_uni() -> OpenUni<'_>;
        accept_uni() -> AcceptUni<'_>;
        close(code: VarInt, reason: &[u8]) -> ();
        close_reason() -> Option<ConnectionError>;
        side() -> Side;
        stats() -> ConnectionStats;
    }

    pub fn get_remote_id(&self) -> PeerId {
        match self {
            Self::Direct(_, peer) => *peer,
            Self::Traversing(connection) => *connection.remote_id().as_bytes(),
        }
    }

    /// Returns the round-trip time of the path in use, and whether that path is relayed.
    pub fn get_path_state(&self) -> Option<(Duration, bool)> {
        match self {
            Self::Direct(connection, _) => Some((connection.rtt(PathId::ZERO)?, false)),
            Self::Traversing(connection) => {
                let paths = connection.paths();
                let path = paths.iter().min_by_key(|path| (!path.is_selected(), path.is_relay()))?;
                Some((path.rtt(), path.is_relay()))
            }
        }
    }

    /// Returns the peer's address on a direct path, if there is one.
    pub fn get_remote_ip(&self) -> Option<IpAddr> {
        let address = match self {
            Self::Direct(connection, _) => connection.path(PathId::ZERO)?.remote_address().ok()?,
            Self::Traversing(connection) => {
                let paths = connection.paths();
                let path = paths.iter().min_by_key(|path| (path.is_relay(), !path.is_selected()))?;
                let iroh::TransportAddr::Ip(address) = *path.remote_addr() else { return None };
                address
            }
        };
        Some(address.ip().to_canonical())
    }

    /// Returns the remote address of iroh's selected path, unless that is relayed.
    pub fn get_selected_address(&self) -> Option<SocketAddr> {
        let Self::Traversing(connection) = self else { return None };
        match *connection.paths().iter().find(|path| path.is_selected())?.remote_addr() {
            iroh::TransportAddr::Ip(address) => Some(address),
            _ => None,
        }
    }

    pub fn is_traversing(&self) -> bool {
        matches!(self, Self::Traversing(_))
    }

    pub fn has_relay_path(&self) -> bool {
        matches!(self, Self::Traversing(connection) if connection.paths().iter().any(|path| path.is_relay()))
    }
}
