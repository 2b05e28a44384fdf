//! The peer table: addresses, send queues, and the choice of the connection that carries each peer's messages.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::{Arc, atomic::AtomicUsize},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Incompatibility, LinkStatistics, PeerId, Priority, SendOrder, Traffic, dialer,
    endpoint::Connection,
    network::Shared,
    queue::{Outgoing, SendQueue},
    session::Session,
    throttling::PathSample,
};

const MAX_PEER_COUNT: usize = 16_384;
/// From this count on, inbound connections are refused.
const MAX_CONNECTION_COUNT: usize = 4096;
/// The same for peers without a known address, so that applicants cannot lock out members.
const MAX_CONNECTION_COUNT_FOR_UNKNOWN_PEERS: usize = 2048;
const MAX_SESSIONS_PER_PEER: usize = 4;
/// Without a responsive connection, queued messages and requests to connect expire after this long.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// iroh dials only the path of an existing connection. An unresponsive connection to a peer that has other addresses
/// or a relay is therefore closed after this long plus two round trips.
const ALTERNATIVE_ADDRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for any other connection of iroh, which also imposes its dead path on a new one.
const STALE_PATH_TIMEOUT: Duration = Duration::from_secs(3);
const REPLACEMENT_DELAY: Duration = Duration::from_millis(150);
const SUPERSESSION_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Peer {
    addresses: Vec<String>,
    /// The addresses changed after the current session was established.
    has_new_addresses: bool,
    queues: [SendQueue; 4],
    /// All sessions deliver incoming messages. Only the first, the current session, carries outgoing ones.
    sessions: Vec<Arc<Session>>,
    last_request_time: Option<Instant>,
    /// When `check_peers` last found a responsive session.
    last_responsive_time: Option<Instant>,
    is_dialing: bool,
    has_connected: bool,
    /// The connection was requested ahead of its first message or is not the first, so it is not transient.
    is_retained: bool,
    unreachable_since: Option<Instant>,
    incompatibility: Option<Incompatibility>,
    supersession_time: Option<Instant>,
}

impl Peer {
    fn has_queued_messages(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn needs_connection(&self) -> bool {
        (self.last_request_time.is_some_and(|time| time.elapsed() < QUEUE_TIMEOUT) || self.has_queued_messages())
            && self.sessions.first().is_none_or(|session| session.get_unresponsive_since().is_some())
    }

    fn is_superseded(&self) -> bool {
        self.supersession_time.is_some_and(|time| time.elapsed() < SUPERSESSION_RETENTION)
    }

    fn start_dialing(&mut self, shared: &Arc<Shared>, id: PeerId) {
        if !self.is_dialing && self.needs_connection() {
            self.is_dialing = true;
            shared.spawn_task(dialer::dial_peer(shared.clone(), id, self.has_connected));
        }
    }

    fn select_session(&mut self, index: usize) {
        if index < self.sessions.len() {
            self.sessions[..=index].rotate_right(1);
            self.has_new_addresses = false;
            Priority::ALL.into_iter().for_each(|priority| self.sessions[0].wake_writer(priority));
        }
    }

    /// After a change of the local address, iroh keeps selecting the old path until a peer's last connection has closed.
    /// The peer cannot dial the new address yet, so this side does even if it has nothing to send.
    fn replace_unrelayed_sessions(&mut self, now: Instant) {
        let is_unrelayed =
            |session: &&Arc<Session>| session.connection.is_traversing() && !session.connection.has_relay_path();
        for session in self.sessions.iter().filter(is_unrelayed) {
            session.close("address changed");
            self.last_request_time = Some(now);
        }
    }

    /// Closes unused and unresponsive sessions. A paused peer keeps its session, and so loses no messages.
    fn check_sessions(&mut self, now: Instant, timeout_margin: Duration) {
        for session in &self.sessions {
            if session.is_unused(now) {
                session.close("unused");
            }
        }
        let Some(current) = self.sessions.first() else { return };
        current.update_responsiveness(now, timeout_margin);
        // A process that was paused or cut off when its successor connected has not been told yet.
        let superseded_sessions = self.sessions[1..].iter().filter(|other| current.supersedes_session(other));
        superseded_sessions.for_each(|session| session.close_as_superseded());
        let Some(unresponsive_since) = current.get_unresponsive_since() else {
            let duplicate_sessions = self.sessions[1..].iter().filter(|other| other.duplicates_session(current));
            duplicate_sessions.for_each(|session| session.close("duplicate"));
            if current.remote_start_time.get().is_some() {
                self.unreachable_since = None;
            }
            return;
        };
        // A peer with a new IP address redials before this side has noticed that the old connection is dead.
        if let Some(index) = self.sessions.iter().rposition(|other| other.replaces_session(current)) {
            // A peer that resumes from a pause may answer the redial just before the old connection.
            if now - self.sessions[index].creation_time >= REPLACEMENT_DELAY {
                current.close("replaced");
                self.select_session(index);
            }
            return;
        }
        self.unreachable_since.get_or_insert(unresponsive_since);
        let has_alternatives = self.addresses.len() > 1 || current.connection.has_relay_path();
        let timeout = if has_alternatives { ALTERNATIVE_ADDRESS_TIMEOUT } else { STALE_PATH_TIMEOUT };
        let timeout = timeout + timeout_margin + 2 * current.get_path_state().unwrap_or_default().0;
        if self.has_new_addresses
            || ((has_alternatives || current.connection.is_traversing()) && now - unresponsive_since >= timeout)
        {
            self.sessions.iter().for_each(|session| session.close("unresponsive"));
        }
    }
}

#[derive(Default)]
struct State {
    peers: HashMap<PeerId, Peer>,
    /// The peers that `check_peers` visits: those with a session, a recent request or a recent supersession.
    active_peers: HashSet<PeerId>,
    connection_count: usize,
    detected_addresses: Vec<SocketAddr>,
    /// The counters of closed connections, and the dropped messages.
    past_traffic: Traffic,
}

impl State {
    /// Returns the entry of `id`, for which a full table evicts its least recently used inactive entry. Entries
    /// with addresses go last, because nothing announces them again.
    fn get_or_insert_peer(&mut self, id: PeerId) -> Option<&mut Peer> {
        if self.peers.len() >= MAX_PEER_COUNT && !self.peers.contains_key(&id) {
            let inactive_peers = self.peers.iter().filter(|(id, _)| !self.active_peers.contains(*id));
            let evicted =
                *inactive_peers.min_by_key(|(_, peer)| (!peer.addresses.is_empty(), peer.last_request_time))?.0;
            self.peers.remove(&evicted);
        }
        Some(self.peers.entry(id).or_default())
    }

    fn activate_peer(&mut self, id: PeerId) -> Option<&mut Peer> {
        self.get_or_insert_peer(id)?;
        self.active_peers.insert(id);
        self.peers.get_mut(&id)
    }

    fn request_connection(&mut self, shared: &Arc<Shared>, id: PeerId) -> Option<&mut Peer> {
        let peer = self.activate_peer(id)?;
        peer.last_request_time = Some(Instant::now());
        peer.start_dialing(shared, id);
        Some(peer)
    }
}

pub(crate) struct PeerTable {
    pub local_id: PeerId,
    state: Mutex<State>,
    queued_bytes: [Arc<AtomicUsize>; 4],
}

impl PeerTable {
    pub fn new(local_id: PeerId) -> Self {
        Self { local_id, state: Mutex::default(), queued_bytes: Default::default() }
    }

    pub fn set_addresses(&self, id: PeerId, addresses: Vec<String>) {
        if let Some(peer) = self.state.lock().get_or_insert_peer(id)
            && peer.addresses != addresses
        {
            peer.has_new_addresses = !peer.addresses.is_empty();
            peer.addresses = addresses;
        }
    }

    pub fn request_connection(&self, shared: &Arc<Shared>, id: PeerId) {
        if let Some(peer) = self.state.lock().request_connection(shared, id) {
            peer.is_retained = true;
            peer.sessions.first().inspect(|session| session.record_use(true));
        }
    }

    pub fn add_dequeue_waiter(&self, id: PeerId, priority: Priority, waiter: oneshot::Sender<()>) {
        if let Some(peer) = self.state.lock().peers.get_mut(&id) {
            peer.queues[priority as usize].add_dequeue_waiter(waiter);
        }
    }

    pub fn push_message(
        &self,
        shared: &Arc<Shared>,
        id: PeerId,
        priority: Priority,
        order: SendOrder,
        parts: [Bytes; 2],
    ) {
        let message = Outgoing::new(order, parts, &self.queued_bytes[priority as usize]);
        let (byte_count, limit) = (message.get_length(), shared.get_max_message_bytes(priority));
        let mut state = self.state.lock();
        if byte_count > limit {
            tracing::error!(byte_count, limit, "dropping an oversized message");
        } else if let Some(peer) = state.request_connection(shared, id)
            && peer.queues[priority as usize].push(priority, message)
        {
            if let Some(session) = peer.sessions.first() {
                session.ranks[priority as usize]
                    .send_if_modified(|lowest| std::mem::replace(lowest, order.rank.min(*lowest)) > order.rank);
                session.wake_writer(priority);
            }
            return;
        }
        state.past_traffic.dropped_message_count += 1;
    }

    /// Returns the next message if `session` is current. Messages wait while it is unresponsive, so that they are
    /// not lost with it if the peer has restarted.
    pub fn pop_message(&self, session: &Session, priority: Priority) -> Option<Outgoing> {
        let mut state = self.state.lock();
        let peer = state.peers.get_mut(&session.peer)?;
        if !std::ptr::eq(&**peer.sessions.first()?, session) || session.get_unresponsive_since().is_some() {
            return None;
        }
        let message = peer.queues[priority as usize].pop()?;
        session.ranks[priority as usize].send_replace(message.order.rank);
        session.record_write(priority, message.bytes.len());
        Some(message)
    }

    pub fn needs_connection(&self, id: PeerId) -> bool {
        self.state.lock().peers.get(&id).is_some_and(Peer::needs_connection)
    }

    /// Returns the addresses for the next dial, or `None` if the dialer should exit.
    pub fn begin_dial(&self, id: PeerId) -> Option<Vec<String>> {
        let mut state = self.state.lock();
        let peer = state.peers.get_mut(&id)?;
        peer.is_dialing = peer.needs_connection();
        peer.is_dialing.then(|| peer.addresses.clone())
    }

    /// Returns whether a dial to `addresses` is still useful, and marks the peer as unreachable since `start_time`.
    pub fn continue_dial(&self, id: PeerId, addresses: &[String], start_time: Instant) -> bool {
        let mut state = self.state.lock();
        let Some(peer) = state.peers.get_mut(&id) else { return false };
        if peer.needs_connection() && start_time.elapsed() > dialer::EXPECTED_DIAL_DURATION {
            peer.unreachable_since.get_or_insert(start_time);
        }
        peer.addresses == addresses
    }

    /// Starts a session on an inbound or outbound connection.
    pub fn add_session(&self, shared: &Arc<Shared>, connection: Connection) {
        let session = Session::new(connection);
        let mut state = self.state.lock();
        let is_known = state.peers.get(&session.peer).is_some_and(|peer| !peer.addresses.is_empty());
        let max_count = if is_known { MAX_CONNECTION_COUNT } else { MAX_CONNECTION_COUNT_FOR_UNKNOWN_PEERS };
        // Outbound connections are exempt, so that inbound ones cannot isolate this node.
        if state.connection_count >= max_count && session.connection.side().is_server() {
            return session.close("too many connections");
        }
        let Some(peer) = state.activate_peer(session.peer) else { return session.close("too many peers") };
        if peer.sessions.len() >= MAX_SESSIONS_PER_PEER {
            let evicted = peer.sessions[1..].iter().min_by_key(|session| session.get_last_use_time());
            evicted.inspect(|session| session.close("too many connections from one peer"));
        }
        session.record_use(peer.is_retained);
        peer.has_connected = true;
        peer.sessions.push(session.clone());
        if peer.sessions.len() == 1 {
            peer.select_session(0);
        }
        state.connection_count += 1;
        shared.spawn_task(session.run(shared.clone()));
    }

    /// Decides between `session`, which has just proved to be alive, and the peer's other sessions.
    pub fn record_hello(&self, session: &Arc<Session>, start_time: u64) {
        session.remote_start_time.get_or_init(|| start_time);
        let mut state = self.state.lock();
        let Some(peer) = state.peers.get_mut(&session.peer) else { return };
        let Some(index) = peer.sessions.iter().position(|other| Arc::ptr_eq(other, session)) else { return };
        peer.incompatibility = None;
        peer.unreachable_since = None;
        // The process that started last wins. `check_sessions` closes an older process that reconnects.
        let is_superseded = |other: &Session| other.remote_start_time.get().is_some_and(|time| *time < start_time);
        peer.sessions.iter().filter(|other| is_superseded(other)).for_each(|other| other.close_as_superseded());
        let current = peer.sessions[0].clone();
        current.update_responsiveness(Instant::now(), Duration::ZERO);
        if index == 0 {
            return;
        }
        // After simultaneous dials both sides prefer the connection that the lower key dialed.
        let is_preferred = session.connection.side().is_server() == (session.peer < self.local_id);
        let is_same_process = current.remote_start_time.get().is_none_or(|time| *time == start_time);
        let may_resume = current.remote_start_time.get() == Some(&start_time);
        if is_superseded(&current) || (current.get_unresponsive_since().is_some() && !may_resume) {
            current.close("replaced");
            peer.select_session(index);
        } else if is_preferred && is_same_process && !current.has_written() {
            peer.select_session(index);
        }
    }

    pub fn record_supersession(&self, id: PeerId) {
        if let Some(peer) = self.state.lock().activate_peer(id) {
            peer.supersession_time = Some(Instant::now());
        }
    }

    pub fn record_incompatibility(&self, id: PeerId, incompatibility: Incompatibility) {
        if let Some(peer) = self.state.lock().peers.get_mut(&id)
            && peer.incompatibility.as_ref() != Some(&incompatibility)
        {
            tracing::warn!(peer = hex::encode(id), "{incompatibility}");
            peer.incompatibility = Some(incompatibility);
            peer.unreachable_since.get_or_insert_with(Instant::now);
        }
    }

    pub fn remove_session(&self, shared: &Arc<Shared>, session: &Arc<Session>) {
        let mut state = self.state.lock();
        state.connection_count -= 1;
        state.past_traffic.add_connection(&session.connection);
        let Some(peer) = state.peers.get_mut(&session.peer) else { return };
        peer.is_retained = true;
        let was_current = peer.sessions.first().is_some_and(|current| Arc::ptr_eq(current, session));
        peer.sessions.retain(|other| !Arc::ptr_eq(other, session));
        if was_current {
            peer.select_session(peer.sessions.len().saturating_sub(1));
            peer.start_dialing(shared, session.peer);
        }
    }

    /// Applies all timeouts. Called periodically.
    pub fn check_peers(&self, shared: &Arc<Shared>) {
        let timeout_margin = shared.get_timeout_margin();
        let now = Instant::now();
        let addresses = shared.endpoint.get_detected_addresses();
        let State { peers, active_peers, past_traffic, detected_addresses, .. } = &mut *self.state.lock();
        let has_lost_address = detected_addresses.iter().any(|old| addresses.iter().all(|new| new.ip() != old.ip()));
        *detected_addresses = addresses;
        active_peers.retain(|id| {
            let Some(peer) = peers.get_mut(id) else { return false };
            if has_lost_address {
                peer.replace_unrelayed_sessions(now);
            }
            peer.check_sessions(now, timeout_margin);
            peer.start_dialing(shared, *id);
            let current = peer.sessions.first().filter(|session| session.get_unresponsive_since().is_none());
            peer.last_responsive_time = current.map(|_| now).or(peer.last_responsive_time);
            // Time behind a backlog does not count, or a brief interruption would empty a slow link's queue.
            let outage_start = peer.last_responsive_time;
            let is_expired = |time: Instant| now - time.max(outage_start.unwrap_or(time)) > QUEUE_TIMEOUT;
            for (priority, queue) in
                Priority::ALL.into_iter().zip(&mut peer.queues).filter(|(_, queue)| !queue.is_empty())
            {
                match current {
                    Some(session) => session.wake_writer(priority),
                    None => past_traffic.dropped_message_count += queue.drop_expired(is_expired),
                }
            }
            let is_active = peer.is_dialing || !peer.sessions.is_empty() || peer.has_queued_messages();
            if !is_active {
                peer.unreachable_since = None;
                peer.queues = Default::default();
            }
            is_active || peer.is_superseded()
        });
    }

    /// Returns whether any message for a connected peer has not been passed to QUIC yet.
    pub fn has_unsent_messages(&self) -> bool {
        let state = self.state.lock();
        let mut reachable_peers = state.peers.values().filter(|peer| peer.unreachable_since.is_none());
        reachable_peers.any(Peer::has_queued_messages)
    }

    pub fn has_unreachable_peer(&self) -> bool {
        let state = self.state.lock();
        state.active_peers.iter().filter_map(|id| state.peers.get(id)).any(|peer| peer.unreachable_since.is_some())
    }

    pub fn get_link_statistics(&self) -> Vec<(PeerId, LinkStatistics)> {
        let state = self.state.lock();
        let describe_link = |peer: &Peer| {
            let current = peer.sessions.first();
            let path_state = current.and_then(|session| session.get_path_state());
            let queued_tensor_bytes = peer.queues[Priority::Tensor as usize].get_payload_bytes()
                + current.map_or(0, |session| session.get_unsent_tensor_bytes());
            LinkStatistics {
                round_trip_time: path_state.map(|(round_trip_time, _)| round_trip_time),
                queued_tensor_bytes: queued_tensor_bytes as u64,
                unreachable_duration: peer.unreachable_since.map_or(Duration::ZERO, |time| time.elapsed()),
                is_relayed: path_state.is_some_and(|(_, is_relayed)| is_relayed),
                incompatibility: peer.incompatibility.clone(),
                is_superseded: peer.is_superseded(),
            }
        };
        state.active_peers.iter().filter_map(|id| Some((*id, describe_link(state.peers.get(id)?)))).collect()
    }

    /// Describes the current connections that have a path through a relay.
    pub fn sample_relayable_paths(&self) -> HashMap<PeerId, PathSample> {
        let state = self.state.lock();
        let sample_path = |peer: &Peer| {
            let session = peer.sessions.first().filter(|session| session.connection.has_relay_path())?;
            let statistics = session.connection.stats();
            let sent = statistics.udp_tx;
            Some(PathSample {
                creation_time: session.creation_time,
                direct_address: session.connection.get_selected_address(),
                totals: [sent.datagrams, statistics.lost_packets, sent.bytes, statistics.lost_bytes],
                has_backlog: peer.has_queued_messages() || session.get_unsent_tensor_bytes() > 0,
            })
        };
        state.active_peers.iter().filter_map(|id| Some((*id, sample_path(state.peers.get(id)?)?))).collect()
    }

    /// Replaces the connections to a connected peer. The messages in flight are lost.
    pub fn reconnect_peer(&self, shared: &Arc<Shared>, id: PeerId) {
        let mut state = self.state.lock();
        if let Some(peer) = state.peers.get(&id).filter(|peer| !peer.sessions.is_empty()) {
            peer.sessions.iter().for_each(|session| session.close("path changed"));
            state.request_connection(shared, id);
        }
    }

    pub fn get_remote_ip(&self, id: PeerId) -> Option<std::net::IpAddr> {
        self.state.lock().peers.get(&id)?.sessions.iter().find_map(|session| session.connection.get_remote_ip())
    }

    /// Returns the connection-level fields of [`Traffic`].
    pub fn get_traffic(&self) -> Traffic {
        let state = self.state.lock();
        let mut traffic = Traffic { connection_count: state.connection_count, ..state.past_traffic.clone() };
        for peer in state.active_peers.iter().filter_map(|id| state.peers.get(id)) {
            peer.sessions.iter().for_each(|session| traffic.add_connection(&session.connection));
        }
        traffic
    }

    /// Releases every connection and queued message.
    pub fn clear(&self) {
        let mut state = self.state.lock();
        state.peers.drain().flat_map(|(_, peer)| peer.sessions).for_each(|session| session.close("shutdown"));
        state.active_peers.clear();
    }
}
