//! Accepts inbound connections at a rate that leaves the network thread time for the established ones.
//!
//! Without a limit, a surge of dials makes every handshake slower than the dialers' timeouts, so that none completes
//! and each is repeated (journal/headroom.md).

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time,
};

use crate::{endpoint::Handshake, network::Shared};

/// The number of queued handshakes that run at once.
const HANDSHAKE_WINDOW: usize = 64;
/// A handshake that takes longer continues outside the window, so that silent dialers cannot block the queue.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(500);
/// After a queued handshake has started, the next waits for this multiple of the time that the thread's other tasks
/// then took. The rate therefore falls as the thread gets busier or the machine slower.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// Shorter pauses accumulate, because a timer cannot measure them.
const MIN_PAUSE: Duration = Duration::from_millis(4);
const MAX_HANDSHAKE_COUNT: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUEUED_COUNT: usize = 2048;
/// By then most dialers have abandoned the attempt.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Accepts connections until the endpoint closes.
///
/// The newest attempt goes first, because it is furthest from its timeout. An address that this node is dialing
/// bypasses the queue, so peers that need each other, such as voters, do not wait behind applicants.
pub(crate) async fn accept_connections(shared: Arc<Shared>) {
    let window = Arc::new(Semaphore::new(HANDSHAKE_WINDOW));
    let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    let mut queue = VecDeque::<(Instant, Handshake)>::new();
    let mut resume_time = Instant::now();
    loop {
        let wait_for_turn = async {
            if resume_time > Instant::now() + MIN_PAUSE {
                time::sleep_until(resume_time.into()).await;
            }
            window.clone().acquire_owned().await
        };
        tokio::select! {
            biased;
            incoming = shared.endpoint.wait_for_handshake() => {
                let Some(incoming) = incoming else { return };
                if incoming.bypasses_required_relay() {
                    incoming.ignore();
                } else if shared.dialed_addresses.contains(&incoming.get_remote_address()) {
                    start_handshake(&shared, incoming, &handshake_permits, None);
                } else {
                    queue.push_back((Instant::now(), incoming));
                }
            }
            Ok(window_permit) = wait_for_turn, if !queue.is_empty() => {
                if let Some((_, incoming)) = queue.pop_back() {
                    start_handshake(&shared, incoming, &handshake_permits, Some(window_permit));
                }
                let start_time = Instant::now();
                tokio::task::yield_now().await;
                resume_time = resume_time.max(start_time) + (PAUSE_FACTOR * start_time.elapsed()).min(MAX_PAUSE);
            }
        }
        while queue.len() > MAX_QUEUED_COUNT || queue.front().is_some_and(|(time, _)| time.elapsed() > QUEUE_TIMEOUT) {
            queue.pop_front().into_iter().for_each(|(_, incoming)| incoming.ignore());
        }
    }
}

fn start_handshake(
    shared: &Arc<Shared>,
    incoming: Handshake,
    handshake_permits: &Arc<Semaphore>,
    window_permit: Option<OwnedSemaphorePermit>,
) {
    let Ok(permit) = handshake_permits.clone().try_acquire_owned() else { return incoming.ignore() };
    let task_shared = shared.clone();
    shared.spawn_task(async move {
        let addresses = [incoming.get_remote_address()];
        let _guard = task_shared.accepted_addresses.insert(&addresses);
        let release_window = async {
            time::sleep(WINDOW_TIMEOUT).await;
            drop(window_permit);
            time::sleep(HANDSHAKE_TIMEOUT - WINDOW_TIMEOUT).await;
        };
        tokio::select! {
            result = task_shared.endpoint.accept(incoming) => match result {
                Ok(connection) => task_shared.peers.add_session(&task_shared, connection),
                Err(error) => tracing::debug!(%error, "inbound handshake failed"),
            },
            () = release_window => tracing::debug!("inbound handshake timed out"),
        }
        drop(permit);
    });
}
