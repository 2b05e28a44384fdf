//! Establishes outbound and inbound connections.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::{EndpointAddr, EndpointId};
use tokio::{sync::Semaphore, time};

use crate::{PeerId, address, endpoint::ALPN, network::Shared};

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
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a connection is established or refused. It limits the rate of dials to a peer that closes them.
const REDIAL_DELAY: Duration = Duration::from_millis(500);
const MAX_INBOUND_HANDSHAKE_COUNT: usize = 1024;
const INBOUND_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Dials `id` for as long as the peer table needs a connection to it.
pub(crate) async fn dial_peer(shared: Arc<Shared>, id: PeerId) {
    for timeout in ATTEMPT_TIMEOUTS.into_iter().cycle() {
        let Some(addresses) = shared.peers.begin_dial(id) else { return };
        let start_time = Instant::now();
        let wait_for_address_change = async {
            while shared.peers.continue_dial(id, &addresses, start_time) {
                time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = attempt_connection(&shared, id, &addresses, timeout) => {}
            () = wait_for_address_change => {}
        }
    }
}

async fn attempt_connection(shared: &Arc<Shared>, id: PeerId, addresses: &[String], timeout: Duration) {
    let Ok(endpoint_id) = EndpointId::from_bytes(&id) else { return time::sleep(timeout).await };
    let addresses = address::resolve_transport_addresses(addresses, shared.emulator.is_some()).await;
    match time::timeout(timeout, shared.endpoint.connect(EndpointAddr::from_parts(endpoint_id, addresses), ALPN)).await
    {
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

/// Accepts connections until the endpoint closes.
pub(crate) async fn accept_connections(shared: Arc<Shared>) {
    let handshake_permits = Arc::new(Semaphore::new(MAX_INBOUND_HANDSHAKE_COUNT));
    while let Some(incoming) = shared.endpoint.accept().await {
        let Ok(permit) = handshake_permits.clone().try_acquire_owned() else {
            incoming.ignore();
            continue;
        };
        let task_shared = shared.clone();
        shared.spawn_task(async move {
            match time::timeout(INBOUND_HANDSHAKE_TIMEOUT, incoming).await {
                Ok(Ok(connection)) => task_shared.peers.add_session(&task_shared, connection),
                Ok(Err(error)) => tracing::debug!(%error, "inbound handshake failed"),
                Err(_) => tracing::debug!("inbound handshake timed out"),
            }
            drop(permit);
        });
    }
}
