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
/// The interval at which a dial checks whether an inbound handshake has ended.
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Bounds that wait before a dial, because the source address of a handshake is not authenticated.
const MAX_DIAL_DELAY: Duration = Duration::from_millis(500);

/// The number of handshakes of one direction in progress with each address.
#[derive(Default)]
pub(crate) struct HandshakeAddresses(Mutex<HashMap<TransportAddr, usize>>);

/// Removes one handshake's addresses from [`HandshakeAddresses`] when it is dropped.
pub(crate) struct HandshakeGuard<'a>(&'a HandshakeAddresses, &'a [TransportAddr]);

impl HandshakeAddresses {
    pub fn contains(&self, address: &TransportAddr) -> bool {
        self.0.lock().contains_key(address)
    }

    pub fn insert<'a>(&'a self, addresses: &'a [TransportAddr]) -> HandshakeGuard<'a> {
        addresses.iter().for_each(|address| *self.0.lock().entry(address.clone()).or_default() += 1);
        HandshakeGuard(self, addresses)
    }
}

impl Drop for HandshakeGuard<'_> {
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

/// Waits, for at most `timeout`, until no inbound handshake from one of `addresses` is in progress.
async fn wait_for_inbound_handshakes(shared: &Shared, addresses: &[TransportAddr], timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline && addresses.iter().any(|address| shared.accepted_addresses.contains(address)) {
        time::sleep(HANDSHAKE_POLL_INTERVAL).await;
    }
}

/// If both sides dial at once, both send on the connection that the lower key dialed (journal/many-nodes.md).
async fn attempt_connection(shared: &Arc<Shared>, id: PeerId, addresses: &[String], timeout: Duration) {
    let addresses = shared.dial_policy.resolve_addresses(addresses).await;
    let _guard = shared.dialed_addresses.insert(&addresses);
    wait_for_inbound_handshakes(shared, &addresses, MAX_DIAL_DELAY).await;
    if !shared.peers.needs_connection(id) {
        return;
    }
    let start_time = Instant::now();
    let result = time::timeout(timeout, shared.endpoint.connect(id, &addresses)).await;
    if !matches!(result, Ok(Ok(_))) {
        shared.diagnosis.record_failed_dial(shared, &addresses);
    }
    match result {
        Ok(Ok(connection)) => {
            if id < shared.peers.local_id {
                wait_for_inbound_handshakes(shared, &addresses, start_time.elapsed() * 3 / 2).await;
            }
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
