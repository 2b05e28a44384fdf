//! The public handle.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    CongestionControl, Incoming, LinkConditions, LinkStatistics, MAX_MESSAGE_BYTES, NetworkConfig, NetworkError,
    NetworkProblem, PeerId, Priority, SendOrder, Traffic, acceptor,
    address::{self, MAX_ADDRESS_COUNT},
    busy_time::BusyTimer,
    congestion::UplinkEstimator,
    diagnosis::Diagnosis,
    dial_policy::{DialPolicy, rank_own_address},
    dialer::HandshakeAddresses,
    emulator::Emulator,
    endpoint::Endpoint,
    hello::Hello,
    peer::PeerTable,
    receive_buffer::ReceiveBudget,
    scheduler::Scheduler,
    successor_probe,
    throttling::ThrottlingMonitor,
    timers::{Timer, Timers},
};

const INCOMING_CHANNEL_CAPACITY: usize = 1024;
/// The shortest and the longest interval between checks of the connections.
const MAINTENANCE_INTERVALS: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(300)];
/// The limit for each phase of [`Network::close`].
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The state that the handle and the background tasks share.
pub(crate) struct Shared {
    pub endpoint: Endpoint,
    pub emulator: Option<Arc<Emulator>>,
    pub hello: Hello,
    pub peers: PeerTable,
    pub diagnosis: Diagnosis,
    pub dial_policy: DialPolicy,
    pub dialed_addresses: HandshakeAddresses,
    pub accepted_addresses: HandshakeAddresses,
    pub scheduler: Scheduler,
    pub incoming: mpsc::Sender<Incoming>,
    pub receive_budgets: [ReceiveBudget; 4],
    max_tensor_bytes: AtomicUsize,
    pub sent_bytes: [AtomicU64; 4],
    pub received_bytes: [AtomicU64; 4],
    /// Runs while a `Tensor` message has arrived in part.
    pub reception_timer: BusyTimer,
    advertised_addresses: Vec<String>,
    relay_url: Option<String>,
    pub timers: Timers,
    runtime: tokio::runtime::Handle,
    cancellation: CancellationToken,
}

impl Shared {
    pub fn get_max_message_bytes(&self, priority: Priority) -> usize {
        if priority == Priority::Tensor { self.max_tensor_bytes.load(Ordering::Relaxed) } else { MAX_MESSAGE_BYTES }
    }

    pub fn get_timeout_margin(&self) -> Duration {
        self.timers.get_timeout_margin().max(self.scheduler.get_timeout_margin())
    }

    /// Runs `task` until it finishes or the network stops.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.cancellation.clone().run_until_cancelled_owned(task));
    }
}

/// A node's connections to its peers. Clones share them, and may be used from any thread. Dropping the last clone
/// stops the network.
#[derive(Clone)]
pub struct Network {
    shared: Arc<Shared>,
    _cancel_on_drop: Arc<DropGuard>,
}

impl Network {
    /// Starts listening on the current Tokio runtime, and returns the handle and the channel of incoming messages.
    pub async fn bind(mut config: NetworkConfig) -> Result<(Self, mpsc::Receiver<Incoming>), NetworkError> {
        config.validate()?;
        if config.is_relay_only {
            config.advertise.clear();
        }
        let emulator = config.emulated_link.clone().map(|conditions| Emulator::bind(config.listen, conditions));
        let emulator = emulator.transpose().map_err(|error| NetworkError::from_bind_error(config.listen, &error))?;
        let estimator = Arc::new(Mutex::new(UplinkEstimator::new(Instant::now())));
        if let Some(bits_per_second) = config.declared_uplink_bits_per_second {
            estimator.lock().set_declared_rate(Instant::now(), bits_per_second as f64 / 8.0);
        }
        let timers = Timers::start().map_err(|error| NetworkError::from_bind_error(config.listen, &error))?;
        let endpoint = Endpoint::bind(&config, emulator.as_ref(), &estimator, &timers).await?;
        let estimator = (config.congestion_control == CongestionControl::SharedUplink).then_some(estimator);
        let (incoming, receiver) = mpsc::channel(INCOMING_CHANNEL_CAPACITY);
        let shared = Arc::new(Shared {
            peers: PeerTable::new(endpoint.get_local_id()),
            diagnosis: Diagnosis::default(),
            dial_policy: DialPolicy::new(&config),
            dialed_addresses: HandshakeAddresses::default(),
            accepted_addresses: HandshakeAddresses::default(),
            endpoint,
            emulator,
            hello: Hello::new(&config),
            scheduler: Scheduler::new(estimator, config.upload_limit_bits_per_second),
            incoming,
            receive_budgets: Default::default(),
            max_tensor_bytes: MAX_MESSAGE_BYTES.into(),
            sent_bytes: Default::default(),
            received_bytes: Default::default(),
            reception_timer: BusyTimer::default(),
            advertised_addresses: config.advertise,
            relay_url: config.relay,
            timers,
            runtime: tokio::runtime::Handle::current(),
            cancellation: CancellationToken::new(),
        });
        shared.spawn_task(acceptor::accept_connections(shared.clone()));
        if shared.relay_url.is_some() {
            shared.spawn_task(successor_probe::detect_successor(shared.clone()));
        }
        tokio::spawn(run_maintenance(shared.clone()));
        let cancel_on_drop = Arc::new(shared.cancellation.clone().drop_guard());
        Ok((Self { shared, _cancel_on_drop: cancel_on_drop }, receiver))
    }

    /// Returns this node's public key.
    pub fn get_local_id(&self) -> PeerId {
        self.shared.endpoint.get_local_id()
    }

    /// Returns the addresses at which peers can reach this node: the advertised or else the detected UDP addresses,
    /// then the relay. Detected addresses change when the machine moves to another network.
    pub fn get_local_addresses(&self) -> Vec<String> {
        let shared = &self.shared;
        let mut addresses = shared.advertised_addresses.clone();
        if addresses.is_empty() {
            let format_address = |address| match shared.emulator {
                Some(_) => address::format_emulated_address(address),
                None => address.to_string(),
            };
            let mut detected_addresses = shared.endpoint.get_udp_addresses();
            detected_addresses.sort_by_key(rank_own_address);
            addresses.extend(detected_addresses.into_iter().map(format_address));
        }
        addresses.truncate(MAX_ADDRESS_COUNT - 1);
        addresses.extend(shared.relay_url.clone());
        addresses
    }

    /// Allows dials to the relays among `addresses`, and to private, loopback or link-local addresses if one of them is such.
    /// Pass only what the node's configuration or the genesis names. `relay`, `listen` and the UDP addresses in
    /// `advertise` are trusted from the start.
    pub fn trust_addresses(&self, addresses: impl IntoIterator<Item = String>) {
        self.shared.dial_policy.trust_addresses(addresses);
    }

    /// Returns whether `address` is a relay that this node does not connect to.
    pub fn is_untrusted_relay(&self, address: &str) -> bool {
        self.shared.dial_policy.is_untrusted_relay(address)
    }

    /// Replaces the addresses at which `peer` is dialed. Those that are malformed, or that [`Self::trust_addresses`]
    /// would have to allow, are ignored.
    pub fn set_peer_addresses(&self, peer: PeerId, mut addresses: Vec<String>) {
        addresses.retain(|address| address::validate_address(address).is_ok());
        addresses.truncate(MAX_ADDRESS_COUNT);
        self.shared.peers.set_addresses(peer, addresses);
    }

    /// Connects to `peer` ahead of the first message, or keeps the existing connection from closing as unused.
    pub fn connect(&self, peer: PeerId) {
        self.shared.peers.request_connection(&self.shared, peer);
    }

    /// Sets the size of the largest [`Priority::Tensor`] message that is sent or accepted.
    pub fn set_max_tensor_bytes(&self, byte_count: usize) {
        self.shared.max_tensor_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Queues a message without blocking, and dials `peer` if necessary. The message is dropped if the peer stays
    /// unreachable for 10 s, the connection fails, or the queue is full. A [`Priority::Tensor`] queue is never full:
    /// the caller bounds it with [`Self::wait_until_dequeued`].
    pub fn send(&self, peer: PeerId, priority: Priority, bytes: Bytes) {
        self.send_parts(peer, priority, SendOrder::default(), [Bytes::new(), bytes]);
    }

    /// Like [`Self::send`] with the concatenation of `parts`, but copies neither.
    pub fn send_parts(&self, peer: PeerId, priority: Priority, order: SendOrder, parts: [Bytes; 2]) {
        self.shared.peers.push_message(&self.shared, peer, priority, order, parts);
    }

    /// Resolves once every message that is now queued for `peer` at `priority` is being written, sent or expired.
    pub fn wait_until_dequeued(&self, peer: PeerId, priority: Priority) -> impl Future<Output = ()> + use<> {
        let (waiter, receiver) = oneshot::channel();
        self.shared.peers.add_dequeue_waiter(peer, priority, waiter);
        async { receiver.await.unwrap_or(()) }
    }

    /// Returns the state of the link to every peer that is connected or being dialed.
    pub fn get_link_statistics(&self) -> Vec<(PeerId, LinkStatistics)> {
        self.shared.peers.get_link_statistics()
    }

    /// Returns a rate that the node cannot exceed: its upload limit, or that of an uplink which it has recently filled.
    /// [`Traffic::uplink_bits_per_second`] may be a mere lower bound instead.
    pub fn get_uplink_bits_per_second(&self) -> Option<u64> {
        self.shared.scheduler.get_confirmed_bits_per_second()
    }

    /// Returns the address from which `peer`'s packets arrive, unless all pass through a relay.
    pub fn get_remote_ip(&self, peer: PeerId) -> Option<std::net::IpAddr> {
        self.shared.peers.get_remote_ip(peer)
    }

    /// Replaces [`NetworkConfig::upload_limit_bits_per_second`].
    pub fn set_upload_limit(&self, bits_per_second: Option<u64>) {
        self.shared.scheduler.set_upload_limit(bits_per_second);
    }

    /// Returns for how long [`Priority::Tensor`] messages have occupied the uplink and the downlink since the previous call.
    pub fn take_tensor_durations(&self) -> (Duration, Duration) {
        (self.shared.scheduler.take_tensor_duration(), self.shared.reception_timer.take_duration())
    }

    /// Returns for how long each peer's [`Priority::Tensor`] messages have been arriving since the previous call.
    pub fn take_reception_durations(&self) -> impl Iterator<Item = (PeerId, Duration)> + use<> {
        self.shared.reception_timer.take_peer_durations().into_iter()
    }

    /// Lists what is known to be wrong with this node's own network.
    pub fn list_problems(&self) -> Vec<NetworkProblem> {
        self.shared.diagnosis.list_problems(self.shared.relay_url.as_deref())
    }

    /// Returns the traffic totals and the estimated uplink rate.
    pub fn get_traffic(&self) -> Traffic {
        let load = |counters: &[AtomicU64; 4]| counters.each_ref().map(|counter| counter.load(Ordering::Relaxed));
        Traffic {
            sent_bytes: load(&self.shared.sent_bytes),
            received_bytes: load(&self.shared.received_bytes),
            uplink_bits_per_second: self.shared.scheduler.get_uplink_bits_per_second(),
            ..self.shared.peers.get_traffic()
        }
    }

    /// Returns a timer that expires at `latest`, or after `earliest` if the network's thread wakes for another timer.
    pub fn create_timer(&self, earliest: Instant, latest: Instant) -> Timer {
        self.shared.timers.create_timer(earliest, latest)
    }

    /// Returns the time to add to failure timeouts. It is zero unless the network's thread keeps waiting for a core, or
    /// packets to all peers keep waiting in a queue.
    pub fn get_timeout_margin(&self) -> Duration {
        self.shared.get_timeout_margin()
    }

    /// Changes the emulated link, including its partition. Fails if the network was bound without `emulated_link`.
    pub fn set_link_conditions(&self, conditions: LinkConditions) -> Result<(), NetworkError> {
        conditions.validate()?;
        let error = || NetworkError::InvalidConfig("link conditions require emulated_link".into());
        self.shared.emulator.as_ref().ok_or_else(error)?.set_conditions(conditions);
        Ok(())
    }

    /// Gives queued messages up to a second to arrive, then tells all peers that the connections are closed.
    pub async fn close(&self) {
        let flush_messages = async {
            while self.shared.peers.has_unsent_messages() {
                time::sleep(Duration::from_millis(10)).await;
            }
            let links = self.get_link_statistics();
            let round_trip_time = links.iter().filter_map(|(_, link)| link.round_trip_time).max();
            time::sleep(round_trip_time.map_or(Duration::ZERO, |time| 2 * time + Duration::from_millis(20))).await;
        };
        let _ = time::timeout(CLOSE_TIMEOUT, flush_messages).await;
        self.shared.cancellation.cancel();
        let _ = time::timeout(CLOSE_TIMEOUT, self.shared.endpoint.close()).await;
    }
}

async fn run_maintenance(shared: Arc<Shared>) {
    let create_timer = || {
        // A check visits every connection, and an overloaded node's timeouts need less precision.
        let start_time = Instant::now() + shared.timers.get_timeout_margin() / 8;
        let [earliest, latest] = MAINTENANCE_INTERVALS.map(|interval| start_time + interval);
        shared.timers.create_timer(earliest, latest)
    };
    let mut throttling_monitor = ThrottlingMonitor::default();
    while shared.cancellation.run_until_cancelled(create_timer()).await.is_some() {
        shared.peers.check_peers(&shared);
        if let Some(url) = &shared.relay_url {
            shared.diagnosis.sample_relay(&shared, url);
            throttling_monitor.check_paths(&shared);
        }
    }
    shared.peers.clear();
    shared.endpoint.close().await;
}
