//! Detects a newer process with this node's key at its relay (journal/bugs/relay-only-clone.md).
//!
//! A relay delivers a key's packets only to its latest connection, so no peer can tell the older process. That process
//! dials its own key from a temporary one instead. The handshake proves that whoever answers has the secret key.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::time;

use crate::{hello::Hello, network::Shared};

/// The interval doubles after each probe of one outage.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Shorter than the time for which the peer table retains a supersession.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Probes whenever a peer is unreachable and no message has arrived for an interval.
pub(crate) async fn detect_successor(shared: Arc<Shared>) {
    let count_received_bytes = || shared.received_bytes.iter().map(|count| count.load(Ordering::Relaxed)).sum::<u64>();
    let mut interval = MIN_PROBE_INTERVAL;
    loop {
        let previous_byte_count = count_received_bytes();
        time::sleep(interval + shared.get_timeout_margin()).await;
        if count_received_bytes() != previous_byte_count || !shared.peers.has_unreachable_peer() {
            interval = MIN_PROBE_INTERVAL;
            continue;
        }
        if fetch_own_hello(&shared).await.is_some_and(|hello| shared.hello.is_superseded_by(&hello)) {
            shared.peers.record_supersession(shared.endpoint.get_local_id());
        }
        interval = MAX_PROBE_INTERVAL.min(2 * interval);
    }
}

/// Returns the hello message of the process to which the relay delivers this node's packets.
async fn fetch_own_hello(shared: &Shared) -> Option<Hello> {
    let endpoint = shared.endpoint.bind_temporary_endpoint().await.ok()?;
    let read_hello = async { Hello::read_from(&shared.endpoint.connect_to_own_key(&endpoint).await.ok()?).await };
    let hello = time::timeout(PROBE_TIMEOUT, read_hello).await;
    endpoint.close().await;
    hello.ok().flatten()
}
