//! Establishes outbound connections.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::TransportAddr;
use parking_lot::Mutex;
use tokio::time;

use crate::{PeerId, network::Shared};

/// A peer counts as unreachable once a dial has taken this long.
pub(crate) const EXPECTED_DIAL_DURATION: Duration = Duration::from_millis(800);
/// The timeouts of successive attempts, repeated. QUIC backs off within an attempt, so short attempts find a restarted
/// peer sooner; the long ones let an overloaded or distant peer finish its handshake.
const ATTEMPT_TIMEOUTS: [Duration; 5] = [
    Duration::from_secs(2),
    Duration::from_secs(1),
    Duration::from_secs(1),
    Duration::from_secs(1),
    Duration::from_secs(5),
];
/// The same for a peer that has never been connected, which may be a contact that thousands of nodes are dialing.
/// Each new attempt would discard the work that it has put into the previous one.
const FIRST_CONTACT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(8)];
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a connection is established or refused. It limits the rate of dials to a peer that closes them.
const REDIAL_DELAY: Duration = Duration::from_millis(500);

/// The number of dials in progress to each address.
#[derive(Default)]
pub(crate) struct DialedAddresses(Mutex<HashMap<TransportAddr, usize>>);

/// Removes one dial's addresses from [`DialedAddresses`] when it is dropped.
struct DialGuard<'a>(&'a DialedAddresses, &'a [TransportAddr]);

impl DialedAddresses {
    pub fn contains(&self, address: &TransportAddr) -> bool {
        self.0.lock().contains_key(address)
    }

    fn insert<'a>(&'a self, addresses: &'a [TransportAddr]) -> DialGuard<'a> {
        addresses.iter().for_each(|address| *self.0.lock().entry(address.clone()).or_default() += 1);
        DialGuard(self, addresses)
    }
}

impl Drop for DialGuard<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        for address in self.1 {
            if let Some(count) = counts.remove(address).filter(|count| *count > 1) {
                counts.insert(address.clone(), count - 1);
            }
        }
    }
}

/// Dials `id` for as long as the peer table needs a connection to it.
pub(crate) async fn dial_peer(shared: Arc<Shared>, id: PeerId, has_connected: bool) {
    let timeouts: &[Duration] = if has_connected { &ATTEMPT_TIMEOUTS } else { &FIRST_CONTACT_TIMEOUTS };
    for &timeout in timeouts.iter().cycle() {
        let Some(addresses) = shared.peers.begin_dial(id) else { return };
        let start_time = Instant::now();
        let wait_for_address_change = async {
            while shared.peers.continue_dial(id, &addresses, start_time) {
                time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = attempt_connection(&shared, id, &addresses, timeout + shared.get_timeout_margin()) => {}
            () = wait_for_address_change => {}
        }
    }
}

async fn attempt_connection(shared: &Arc<Shared>, id: PeerId, addresses: &[String], timeout: Duration) {
    let addresses = shared.dial_policy.resolve_addresses(addresses).await;
    let _guard = shared.dialed_addresses.insert(&addresses);
    match time::timeout(timeout, shared.endpoint.connect(id, &addresses)).await {
        Ok(Ok(connection)) => {
            shared.peers.add_session(shared, connection);
            time::sleep(REDIAL_DELAY).await;
        }
        Ok(Err(error)) => {
            tracing::debug!(peer = hex::encode(id), %error, "dial failed");
            time::sleep(EXPECTED_DIAL_DURATION + 2 * POLL_INTERVAL).await;
        }
        Err(_) => tracing::debug!(peer = hex::encode(id), ?timeout, "dial timed out"),
    }
}
