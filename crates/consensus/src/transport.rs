//! Message encoding, request matching, and detection of peers whose disks went backward.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::durable_state::DiskPosition;
use crate::event::EventHandler;
use crate::message::{Body, Header, Request, Response, WIRE_VERSION};
use crate::types::{RaftId, encode_value, lock_mutex};
use crate::{Event, PeerId};

const MAX_OBSERVED_DISK_COUNT: usize = 1024;

/// The newest accepted header of one Raft ID.
struct ObservedDisk {
    session_id: u64,
    sequence: u64,
    /// The value of `received_count` at that header.
    message_number: u64,
}

#[derive(Default)]
struct TransportState {
    header: Header,
    next_request_id: u64,
    pending_requests: BTreeMap<(RaftId, u64), oneshot::Sender<Option<Response>>>,
    observed_disks: BTreeMap<RaftId, ObservedDisk>,
    received_count: u64,
}

impl TransportState {
    /// Records `header`, or returns false if its session started before a write that `sender` had already reported.
    fn observe_header(&mut self, sender: RaftId, header: Header) -> bool {
        let mut sequence = header.position.sequence;
        if let Some(disk) = self.observed_disks.get(&sender) {
            if disk.session_id != header.session_id && header.start_sequence < disk.sequence {
                return false;
            }
            sequence = sequence.max(disk.sequence);
        }
        self.received_count += 1;
        let disk = ObservedDisk { session_id: header.session_id, sequence, message_number: self.received_count };
        self.observed_disks.insert(sender, disk);
        if self.observed_disks.len() > MAX_OBSERVED_DISK_COUNT {
            let oldest_number = self.observed_disks.values().map(|disk| disk.message_number).min();
            self.observed_disks.retain(|_, disk| Some(disk.message_number) != oldest_number);
        }
        true
    }
}

/// A member's message endpoint. It outlives the sessions.
pub(crate) struct Transport {
    on_event: EventHandler,
    state: Mutex<TransportState>,
}

/// Removes a pending request when its future is dropped.
struct PendingRequestGuard {
    transport: Arc<Transport>,
    key: (RaftId, u64),
}

impl Drop for PendingRequestGuard {
    fn drop(&mut self) {
        lock_mutex(&self.transport.state).pending_requests.remove(&self.key);
    }
}

impl Transport {
    pub fn new(on_event: EventHandler) -> Self {
        Self { on_event, state: Mutex::default() }
    }

    /// Starts a session at `position` and fails the previous session's requests.
    pub fn start_session(&self, position: DiskPosition) {
        let mut state = lock_mutex(&self.state);
        state.header = Header { position, session_id: rand::random(), start_sequence: position.sequence };
        // A random start keeps a delayed response to an earlier process from matching a new request.
        state.next_request_id = rand::random();
        state.pending_requests.clear();
    }

    pub fn get_position(&self) -> DiskPosition {
        lock_mutex(&self.state).header.position
    }

    pub fn get_session_id(&self) -> u64 {
        lock_mutex(&self.state).header.session_id
    }

    pub fn set_sequence(&self, sequence: u64) {
        lock_mutex(&self.state).header.position.sequence = sequence;
    }

    /// Returns the Raft ID in the last message from `peer`.
    pub fn get_latest_id(&self, peer: PeerId) -> Option<RaftId> {
        let state = lock_mutex(&self.state);
        let disks = state.observed_disks.range(RaftId { peer, nonce: 0 }..=RaftId { peer, nonce: u64::MAX });
        disks.max_by_key(|(_, disk)| disk.message_number).map(|(id, _)| *id)
    }

    /// Sends `body` and returns the size of the message.
    pub fn send_message(&self, peer: PeerId, body: Body) -> usize {
        let header = lock_mutex(&self.state).header;
        let bytes = encode_value(&(WIRE_VERSION, header, body));
        let byte_count = bytes.len();
        (self.on_event)(Event::Send { peer, bytes });
        byte_count
    }

    /// Sends `request` at once. The future yields `None` on a refusal, or after `timeout` plus a transfer allowance.
    pub fn send_request(
        self: &Arc<Self>,
        target: RaftId,
        request: Request,
        timeout: Duration,
    ) -> impl Future<Output = Option<Response>> + use<> {
        /// Allows for 64 KB/s, a follower's share of a busy leader's uplink.
        const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_micros(16);
        let (sender, receiver) = oneshot::channel();
        let request_id = {
            let mut state = lock_mutex(&self.state);
            let request_id = state.next_request_id;
            state.next_request_id = request_id.wrapping_add(1);
            state.pending_requests.insert((target, request_id), sender);
            request_id
        };
        let guard = PendingRequestGuard { transport: self.clone(), key: (target, request_id) };
        let byte_count =
            self.send_message(target.peer, Body::Request { request_id, target_nonce: target.nonce, request });
        let response = tokio::time::timeout(timeout + TRANSFER_TIME_PER_BYTE * byte_count as u32, receiver);
        async move {
            let _guard = guard;
            response.await.ok()?.ok()?
        }
    }

    /// Decodes and checks a message. Completes the matching request if it is a response, and returns it otherwise.
    pub fn receive_message(&self, peer: PeerId, bytes: &[u8]) -> Option<(RaftId, Body)> {
        let Ok((WIRE_VERSION, header, body)) = postcard::from_bytes::<(u8, Header, Body)>(bytes) else {
            tracing::debug!(peer = hex::encode(peer), byte_count = bytes.len(), "dropped an undecodable message");
            return None;
        };
        let sender = RaftId { peer, nonce: header.position.nonce };
        let mut state = lock_mutex(&self.state);
        if header.position.generation != state.header.position.generation {
            return None;
        }
        if !state.observe_header(sender, header) {
            drop(state);
            if !matches!(body, Body::Outdated { .. }) {
                self.send_message(peer, Body::Outdated { session_id: header.session_id });
            }
            return None;
        }
        match body {
            Body::Response { request_id, response } => {
                state.pending_requests.remove(&(sender, request_id))?.send(response).ok();
                None
            }
            Body::Request { ref request, .. } if !request.is_well_formed(sender) => None,
            body => Some((sender, body)),
        }
    }
}
