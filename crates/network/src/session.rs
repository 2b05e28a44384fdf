//! One QUIC connection: its hello exchange, its stream tasks and its liveness.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use noq::{ConnectionError, ConnectionStats, VarInt};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
};

use crate::{
    PeerId, Priority,
    endpoint::{Connection, MIN_FULL_DATAGRAM_BYTES},
    hello::Hello,
    network::Shared,
    stream::{self, StreamError},
};

const NORMAL_CLOSE_CODE: VarInt = VarInt::from_u32(0);
/// The reason of a close with this code is the sender's hello message.
const INCOMPATIBLE_CLOSE_CODE: VarInt = VarInt::from_u32(1);
/// A process with the receiver's key and a later start time has connected to the sender.
const SUPERSEDED_CLOSE_CODE: VarInt = VarInt::from_u32(2);
const HELLO_TIMEOUT: Duration = Duration::from_secs(15);
/// A session is unresponsive after this long plus two round trips without a packet in reply.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);
/// Responsiveness is tracked for this long after a write.
const MONITORING_DURATION: Duration = Duration::from_secs(20);
/// Reading QUIC's counters is costly, so a responsive session without a write for this long is checked this often.
const QUIET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A connection without messages for this long is closed.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(120);
/// The same for an outbound connection that was not retained, such as a joiner's connection to its first contact.
const TRANSIENT_UNUSED_TIMEOUT: Duration = Duration::from_secs(10);
/// By then the peer has chosen between the connections of simultaneous dials.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(3);
/// A responsive connection that sends no full packet for this long has an empty send buffer.
const BUFFER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long received messages may still be delivered after the connection has closed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Session {
    pub peer: PeerId,
    pub connection: Connection,
    /// The start time of the remote process, once its hello message has arrived.
    pub remote_start_time: OnceLock<u64>,
    /// The most parity stripes that the peer can read, once its hello message has arrived.
    pub max_stripe_count: OnceLock<usize>,
    pub creation_time: Instant,
    /// For each priority, the lowest rank of the message that is being written and those that wait behind it.
    pub ranks: [watch::Sender<u64>; 4],
    wakeups: [Notify; 4],
    /// The unwritten part of the `Tensor` message that has left the queue.
    unwritten_tensor_bytes: AtomicUsize,
    has_inbound_stream: AtomicBool,
    activity: Mutex<Activity>,
}

struct Activity {
    last_use_time: Instant,
    is_retained: bool,
    last_write_time: Option<Instant>,
    last_receive_time: Option<Instant>,
    check_time: Instant,
    /// An acknowledgement has arrived after this time.
    last_response_time: Instant,
    ack_frame_count: u64,
    sent_frame_count: u64,
    /// The bytes of sent datagrams that were not lost.
    transmitted_bytes: u64,
    /// A lower bound on the `Tensor` bytes in QUIC's send buffer when its counters were last read.
    buffered_tensor_bytes: u64,
    /// The `Tensor` bytes written since then.
    new_tensor_bytes: u64,
    /// When more than control traffic was last written, sent or lost.
    busy_time: Instant,
    /// When sent frames were first observed without a later acknowledgement.
    unanswered_since: Option<Instant>,
    is_unresponsive: bool,
    /// The last result of `get_path_state`, and when it was read.
    path_state: Option<((Duration, bool), Instant)>,
}

impl Activity {
    fn update_buffered_bytes(&mut self, now: Instant, statistics: &ConnectionStats) {
        let transmitted_bytes = statistics.udp_tx.bytes.saturating_sub(statistics.lost_bytes);
        if transmitted_bytes.abs_diff(self.transmitted_bytes) >= MIN_FULL_DATAGRAM_BYTES as u64
            || self.new_tensor_bytes > 0
            || self.unanswered_since.is_some()
        {
            self.busy_time = now;
        }
        let required_bytes = std::mem::replace(&mut self.transmitted_bytes, transmitted_bytes)
            + self.buffered_tensor_bytes
            + std::mem::take(&mut self.new_tensor_bytes);
        // Some lost packets need no retransmission, so the difference alone might never reach zero.
        let is_idle = now - self.busy_time > BUFFER_IDLE_TIMEOUT;
        self.buffered_tensor_bytes = if is_idle { 0 } else { required_bytes.saturating_sub(transmitted_bytes) };
    }
}

impl Session {
    pub fn new(connection: Connection) -> Arc<Self> {
        let activity = Activity {
            last_use_time: Instant::now(),
            is_retained: connection.side().is_server(),
            last_write_time: None,
            last_receive_time: None,
            check_time: Instant::now(),
            last_response_time: Instant::now(),
            ack_frame_count: 0,
            sent_frame_count: 0,
            transmitted_bytes: 0,
            buffered_tensor_bytes: 0,
            new_tensor_bytes: 0,
            busy_time: Instant::now(),
            unanswered_since: None,
            is_unresponsive: false,
            path_state: None,
        };
        Arc::new(Self {
            peer: connection.get_remote_id(),
            connection,
            remote_start_time: OnceLock::new(),
            max_stripe_count: OnceLock::new(),
            creation_time: Instant::now(),
            ranks: Default::default(),
            wakeups: Default::default(),
            unwritten_tensor_bytes: AtomicUsize::new(0),
            has_inbound_stream: AtomicBool::new(false),
            activity: Mutex::new(activity),
        })
    }

    pub fn close(&self, reason: &str) {
        self.connection.close(NORMAL_CLOSE_CODE, reason.as_bytes());
    }

    pub fn close_as_superseded(&self) {
        self.connection.close(SUPERSEDED_CLOSE_CODE, b"superseded");
    }

    pub fn wake_writer(&self, priority: Priority) {
        self.wakeups[priority as usize].notify_one();
    }

    pub async fn wait_for_message(&self, priority: Priority) {
        self.wakeups[priority as usize].notified().await;
    }

    /// `is_retained` selects the longer timeout from now on.
    pub fn record_use(&self, is_retained: bool) {
        let mut activity = self.activity.lock();
        activity.last_use_time = Instant::now();
        activity.is_retained |= is_retained;
    }

    pub fn record_write(&self, priority: Priority, unwritten_bytes: usize) {
        if priority == Priority::Tensor {
            self.unwritten_tensor_bytes.store(unwritten_bytes, Ordering::Relaxed);
        }
        let mut activity = self.activity.lock();
        activity.last_use_time = Instant::now();
        activity.is_retained |= priority != Priority::Control;
        activity.last_write_time = Some(activity.last_use_time);
    }

    pub fn record_buffered_tensor_bytes(&self, byte_count: usize) {
        self.activity.lock().new_tensor_bytes += byte_count as u64;
    }

    /// Returns the `Tensor` bytes that have left the queue and wait for the scheduler or the congestion window.
    pub fn get_unsent_tensor_bytes(&self) -> usize {
        self.unwritten_tensor_bytes.load(Ordering::Relaxed) + self.activity.lock().buffered_tensor_bytes as usize
    }

    /// Returns whether more than `limit_bytes` of `Tensor` data wait for the congestion window. It reads QUIC's counters
    /// only if that many may have accumulated.
    pub fn has_tensor_backlog(&self, limit_bytes: u64) -> bool {
        let mut activity = self.activity.lock();
        if activity.buffered_tensor_bytes + activity.new_tensor_bytes > limit_bytes {
            activity.update_buffered_bytes(Instant::now(), &self.connection.stats());
        }
        activity.buffered_tensor_bytes > limit_bytes
    }

    pub fn get_last_use_time(&self) -> Instant {
        self.activity.lock().last_use_time
    }

    pub fn is_unused(&self, now: Instant) -> bool {
        let activity = self.activity.lock();
        now - activity.last_use_time > if activity.is_retained { UNUSED_TIMEOUT } else { TRANSIENT_UNUSED_TIMEOUT }
    }

    /// Returns whether this session's process started after that of `other`, and has responded since `other` connected.
    /// A start time alone proves nothing, because the clock may have been set back between a crash and a restart.
    pub fn supersedes_session(&self, other: &Self) -> bool {
        let start_times = self.remote_start_time.get().zip(other.remote_start_time.get());
        start_times.is_some_and(|(own_time, other_time)| own_time > other_time)
            && self.activity.lock().last_response_time > other.creation_time
    }

    /// Returns whether the same process redialed to replace `other`, and has been heard since `other` last responded.
    pub fn replaces_session(&self, other: &Self) -> bool {
        let last_response_time = other.activity.lock().last_response_time;
        self.remote_start_time.get().is_some_and(|time| Some(time) == other.remote_start_time.get())
            && self.creation_time > other.creation_time + RESPONSE_TIMEOUT
            && self.get_last_use_time() > last_response_time
            && self.connection.close_reason().is_none()
    }

    /// Returns whether neither side has sent a message on this session, and the same process has sent one on `other`
    /// since `DUPLICATE_TIMEOUT` after this one's creation. Closing this session then loses nothing.
    pub fn duplicates_session(&self, other: &Self) -> bool {
        let receive_time = other.activity.lock().last_receive_time;
        self.remote_start_time.get().is_some_and(|time| Some(time) == other.remote_start_time.get())
            && receive_time.is_some_and(|time| time > self.creation_time + DUPLICATE_TIMEOUT)
            && !self.has_written()
            && !self.has_inbound_stream.load(Ordering::Relaxed)
    }

    pub fn record_message(&self, priority: Priority) {
        self.record_use(priority == Priority::Tensor);
        self.activity.lock().last_receive_time = Some(Instant::now());
    }

    pub fn has_written(&self) -> bool {
        self.activity.lock().last_write_time.is_some()
    }

    /// Returns the connection's round-trip time and whether it is relayed, as of at most `QUIET_CHECK_INTERVAL` ago.
    pub fn get_path_state(&self) -> Option<(Duration, bool)> {
        let (mut activity, now) = (self.activity.lock(), Instant::now());
        if activity.path_state.is_none_or(|(_, time)| now - time >= QUIET_CHECK_INTERVAL) {
            activity.path_state = self.connection.get_path_state().map(|state| (state, now));
        }
        activity.path_state.map(|(state, _)| state)
    }

    /// Returns since when the peer has not replied, as of the last `update_responsiveness`.
    pub fn get_unresponsive_since(&self) -> Option<Instant> {
        let activity = self.activity.lock();
        activity.unanswered_since.filter(|_| activity.is_unresponsive)
    }

    /// Compares QUIC's counters with their previous values. A restarted peer does not know the old connection and
    /// cannot reset it, so missing acknowledgements are the only signal.
    pub fn update_responsiveness(&self, now: Instant, timeout_margin: Duration) {
        let mut activity = self.activity.lock();
        let write_age = activity.last_write_time.map_or(Duration::MAX, |time| now - time);
        let is_due = write_age < QUIET_CHECK_INTERVAL
            || (write_age < MONITORING_DURATION && now - activity.check_time >= QUIET_CHECK_INTERVAL);
        if !is_due && activity.unanswered_since.is_none() && activity.buffered_tensor_bytes == 0 {
            return;
        }
        let previous_check_time = std::mem::replace(&mut activity.check_time, now);
        let statistics = self.connection.stats();
        // Loss probes are made of these frames too.
        let sent_frame_count =
            statistics.frame_tx.stream + statistics.frame_tx.ping + statistics.frame_tx.immediate_ack;
        // Path probes still arrive from a peer that can no longer be reached.
        let ack_frame_count = statistics.frame_rx.acks + statistics.frame_rx.path_acks;
        if ack_frame_count != activity.ack_frame_count {
            activity.last_response_time = previous_check_time;
            activity.unanswered_since = None;
        } else if sent_frame_count != activity.sent_frame_count {
            activity.unanswered_since.get_or_insert(now);
        }
        activity.ack_frame_count = ack_frame_count;
        activity.sent_frame_count = sent_frame_count;
        activity.update_buffered_bytes(now, &statistics);
        activity.is_unresponsive = activity.unanswered_since.is_some_and(|time| {
            now - time >= RESPONSE_TIMEOUT + timeout_margin + 2 * self.connection.get_path_state().unwrap_or_default().0
        });
    }

    /// Runs the session until its connection closes, then removes it from the peer table.
    pub async fn run(self: Arc<Self>, shared: Arc<Shared>) {
        let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
        if let Err(error) = self.serve_streams(&shared, &mut writers, &mut readers).await {
            tracing::debug!(peer = hex::encode(self.peer), %error, "connection ended");
            if self.connection.close_reason().is_none() {
                self.close(&error.to_string());
            }
        }
        drop(writers);
        if let Some(ConnectionError::ApplicationClosed(close)) = self.connection.close_reason()
            && close.error_code == INCOMPATIBLE_CLOSE_CODE
            && let Some(incompatibility) =
                Hello::decode(&close.reason).and_then(|hello| shared.hello.find_incompatibility(&hello))
        {
            shared.peers.record_incompatibility(self.peer, incompatibility);
        }
        if matches!(self.connection.close_reason(), Some(ConnectionError::ApplicationClosed(close)) if close.error_code == SUPERSEDED_CLOSE_CODE)
        {
            shared.peers.record_supersession(self.peer);
        }
        shared.peers.remove_session(&shared, &self);
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, async { while readers.join_next().await.is_some() {} }).await;
    }

    async fn serve_streams(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        writers: &mut JoinSet<Result<(), StreamError>>,
        readers: &mut JoinSet<Result<(), StreamError>>,
    ) -> Result<(), StreamError> {
        let mut hello_stream = self.connection.open_uni().await?;
        hello_stream.write_all(&shared.hello.encode()).await?;
        // Dropping a stream finishes it.
        drop(hello_stream);
        // Messages follow without waiting for the reply; the peer reads them only after it has checked the hello.
        for priority in Priority::ALL {
            let (shared, session) = (shared.clone(), self.clone());
            writers.spawn(async move { stream::write_messages(&shared, &session, priority).await });
        }
        let hello = tokio::time::timeout(HELLO_TIMEOUT, Hello::read_from(&self.connection))
            .await
            .ok()
            .flatten()
            .ok_or(StreamError::InvalidHello)?;
        if self.refuse_if_incompatible(shared, &hello) {
            return Ok(());
        }
        self.max_stripe_count.get_or_init(|| hello.max_stripe_count);
        shared.peers.record_hello(self, hello.start_time);
        loop {
            tokio::select! {
                biased;
                stream = self.connection.accept_uni() => {
                    self.has_inbound_stream.store(true, Ordering::Relaxed);
                    let (shared, session, stream) = (shared.clone(), self.clone(), stream?);
                    readers.spawn(async move { stream::read_messages(&shared, &session, stream).await });
                }
                Some(Ok(result)) = readers.join_next() => result?,
                Some(Ok(result)) = writers.join_next() => result?,
            }
        }
    }

    /// Returns whether it closed the connection.
    fn refuse_if_incompatible(&self, shared: &Shared, remote_hello: &Hello) -> bool {
        let Some(incompatibility) = shared.hello.find_incompatibility(remote_hello) else { return false };
        self.connection.close(INCOMPATIBLE_CLOSE_CODE, &shared.hello.encode());
        shared.peers.record_incompatibility(self.peer, incompatibility);
        true
    }
}
