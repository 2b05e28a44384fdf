//! Message encoding, request matching, and detection of peers whose disks went backward.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::durable_state::DiskPosition;
use crate::event::EventHandler;
use crate::member::Interruption;
use crate::message::{Body, Header, Request, Response, WIRE_VERSION};
use crate::restart_notices::{NoticeExchange, RestartNotice, RestartNotices};
use crate::types::{RaftId, encode_value, get_index, lock_mutex};
use crate::{Event, PeerId};

const MAX_OBSERVED_DISK_COUNT: usize = 1024;
const MAX_CHECKED_SESSION_COUNT: usize = 4096;

/// The newest accepted header of one Raft ID.
#[derive(Default)]
struct ObservedDisk {
    session_id: u64,
    sequence: u64,
    /// The value of `received_count` at the last header that was not relayed in a notice, or 0.
    message_number: u64,
    /// The highest index that the disk has acknowledged to this member.
    appended_index: u64,
    /// When its latest acknowledgement arrived.
    acknowledgement_time: Option<Instant>,
}

#[derive(Default)]
struct TransportState {
    header: Header,
    next_request_id: u64,
    pending_requests: BTreeMap<(RaftId, u64), oneshot::Sender<Option<Response>>>,
    observed_disks: BTreeMap<RaftId, ObservedDisk>,
    received_count: u64,
    notices: RestartNotices,
    /// The sessions whose start cannot invalidate a reply that this member counts, newest first.
    checked_session_ids: VecDeque<u64>,
}

impl TransportState {
    /// Records `header`, or returns false if its session started before a write that `sender` had already reported.
    fn observe_header(&mut self, sender: RaftId, header: Header, is_relayed: bool) -> bool {
        let mut sequence = header.position.sequence;
        if let Some(disk) = self.observed_disks.get(&sender) {
            if disk.session_id != header.session_id && header.start_sequence < disk.sequence {
                return false;
            }
            sequence = sequence.max(disk.sequence);
        }
        if self.observed_disks.get(&sender).is_none_or(|disk| disk.session_id != header.session_id) {
            self.record_checked_session(header.session_id);
        }
        self.received_count += 1;
        let disk = self.observed_disks.entry(sender).or_default();
        (disk.session_id, disk.sequence) = (header.session_id, sequence);
        if !is_relayed {
            disk.message_number = self.received_count;
        }
        if self.observed_disks.len() > MAX_OBSERVED_DISK_COUNT {
            let oldest_number = self.observed_disks.values().map(|disk| disk.message_number).min();
            self.observed_disks.retain(|_, disk| Some(disk.message_number) != oldest_number);
        }
        true
    }

    /// Returns whether `session_id` is new.
    fn record_checked_session(&mut self, session_id: u64) -> bool {
        let is_new = !self.checked_session_ids.contains(&session_id);
        if is_new {
            self.checked_session_ids.push_front(session_id);
            self.checked_session_ids.truncate(MAX_CHECKED_SESSION_COUNT);
        }
        is_new
    }

    /// Returns a member that has restarted without a reply that this one may still count, once per restart.
    fn find_reverted_disk(&mut self, notices: Vec<RestartNotice>, first_pending_index: u64) -> Option<RaftId> {
        let mut reverted_id = None;
        for RestartNotice { id, session_id, start_sequence } in notices {
            let position = DiskPosition { nonce: id.nonce, sequence: start_sequence, ..self.header.position };
            // An accepted notice counts as a header, which rejects forgotten replies that are still in transit.
            if self.record_checked_session(session_id)
                && !self.observe_header(id, Header { position, session_id, start_sequence }, true)
                && self.observed_disks[&id].appended_index >= first_pending_index
            {
                reverted_id = Some(id);
            }
        }
        reverted_id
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
        disks.filter(|(_, disk)| disk.message_number > 0).max_by_key(|(_, disk)| disk.message_number).map(|(id, _)| *id)
    }

    /// Returns the time since `id` last acknowledged an append or a heartbeat.
    pub fn get_acknowledgement_age(&self, id: RaftId) -> Option<Duration> {
        Some(lock_mutex(&self.state).observed_disks.get(&id)?.acknowledgement_time?.elapsed())
    }

    /// Sends `body` and returns the size of the message.
    pub fn send_message(&self, peer: PeerId, body: Body) -> usize {
        let (header, exchange) = {
            let mut state = lock_mutex(&self.state);
            (state.header, state.notices.create_exchange(peer, matches!(body, Body::Response { .. })))
        };
        let bytes = encode_value(&(WIRE_VERSION, header, exchange, body));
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
    ///
    /// `first_pending_index` is the first entry for which this member is collecting a quorum, or 0 if it collects votes.
    pub fn receive_message(
        &self,
        peer: PeerId,
        bytes: &[u8],
        first_pending_index: u64,
    ) -> Result<Option<(RaftId, Body)>, Interruption> {
        let message = postcard::from_bytes::<(u8, Header, NoticeExchange, Body)>(bytes);
        let Ok((WIRE_VERSION, header, exchange, body)) = message else {
            tracing::debug!(peer = hex::encode(peer), byte_count = bytes.len(), "dropped an undecodable message");
            return Ok(None);
        };
        let Header { position, session_id, start_sequence } = header;
        let sender = RaftId { peer, nonce: position.nonce };
        let mut state = lock_mutex(&self.state);
        if position.generation != state.header.position.generation {
            return Ok(None);
        }
        if !state.observe_header(sender, header, false) {
            drop(state);
            if !matches!(body, Body::Outdated { .. }) {
                self.send_message(peer, Body::Outdated { session_id });
            }
            return Ok(None);
        }
        let notices = state.notices.receive_exchange(peer, exchange);
        if let Some(id) = state.find_reverted_disk(notices, first_pending_index) {
            return Err(Interruption::RevertedPeer(id));
        }
        Ok(match body {
            Body::Response { request_id, response } => {
                if let (Some(Response::Appended(log_id)), Some(disk)) =
                    (&response, state.observed_disks.get_mut(&sender))
                {
                    disk.appended_index = disk.appended_index.max(get_index(*log_id));
                    disk.acknowledgement_time = Some(Instant::now());
                }
                if let Some(request) = state.pending_requests.remove(&(sender, request_id)) {
                    request.send(response).ok();
                }
                None
            }
            Body::Request { ref request, .. } if !request.is_well_formed(sender) => None,
            Body::Inquiry(_) => {
                state.notices.add_notice(RestartNotice { id: sender, session_id, start_sequence });
                Some((sender, body))
            }
            body => Some((sender, body)),
        })
    }
}
