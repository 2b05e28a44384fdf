//! Chooses among the paths of iroh's connections: a direct one before the relay, unless it is throttled.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use iroh::endpoint::transports::{FourTuple, PathSelection, PathSelectionContext, PathSelector};
use parking_lot::Mutex;

use crate::PeerId;

/// A path replaces the selected one of its class only if its round trip is this much shorter.
const MIN_SWITCHING_GAIN: Duration = Duration::from_millis(5);
/// IPv6 is preferred, because it has no NAT mapping that can expire.
const IPV4_PENALTY: Duration = Duration::from_millis(3);

/// In the order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PathClass {
    Direct,
    Relayed,
    Throttled,
}

#[derive(Debug, Default)]
pub(crate) struct ThrottlingAwareSelector {
    throttled_addresses: Mutex<HashMap<PeerId, SocketAddr>>,
}

impl ThrottlingAwareSelector {
    /// Takes effect at the peer's next connection or path.
    pub fn set_throttled_address(&self, peer: PeerId, address: Option<SocketAddr>) {
        let mut addresses = self.throttled_addresses.lock();
        addresses.remove(&peer);
        addresses.extend(address.map(|address| (peer, address)));
    }

    fn rank_path(&self, path: &FourTuple, round_trip_time: Duration) -> (PathClass, Duration) {
        let FourTuple::Ip { remote, .. } = path else { return (PathClass::Relayed, round_trip_time) };
        let is_throttled = self.throttled_addresses.lock().values().any(|address| address == remote);
        let penalty = if remote.is_ipv4() { IPV4_PENALTY } else { Duration::ZERO };
        (if is_throttled { PathClass::Throttled } else { PathClass::Direct }, round_trip_time + penalty)
    }
}

impl PathSelector for ThrottlingAwareSelector {
    fn select(&self, context: &PathSelectionContext<'_>) -> PathSelection {
        let ranked_paths = context.paths().filter_map(|path| {
            let (class, time) = self.rank_path(path.network_path(), path.stats()?.rtt);
            let is_selected = context.current() == Some(path.network_path());
            Some(((class, if is_selected { time } else { time + MIN_SWITCHING_GAIN }), path))
        });
        let mut selection = PathSelection::none();
        ranked_paths.min_by_key(|(rank, _)| *rank).inspect(|(_, path)| selection.set(path));
        selection
    }
}
