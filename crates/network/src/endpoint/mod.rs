//! Binds the node's QUIC endpoint, and opens authenticated connections on it.
//!
//! A node with a fixed address and no relay uses plain QUIC, which costs less CPU time and can use jumbo frames. Any
//! other node uses iroh, which follows address changes and traverses NAT. Either kind can dial the other.

mod connection;
mod direct;
mod jumbo;
mod path_selector;
mod resolver;
mod runtime;
mod socket;
mod tls;
mod traversing;

use std::{net::SocketAddr, pin::pin, sync::Arc, time::Duration};

pub(crate) use connection::Connection;
use direct::DirectEndpoint;
use iroh::{EndpointAddr, EndpointId, TransportAddr, Watcher, endpoint::ConnectOptions};
use parking_lot::Mutex;
use path_selector::ThrottlingAwareSelector;
use tokio::sync::OnceCell;

use crate::{
    NetworkConfig, NetworkError, PeerId, Priority,
    congestion::{UplinkEstimator, build_controller_factory},
    emulator::Emulator,
    timers::Timers,
};

/// The UDP payload of a 1,500-byte IPv4 packet.
pub(crate) const MAX_STANDARD_DATAGRAM_BYTES: u16 = 1472;
/// Shorter datagrams are mostly acknowledgements and control messages.
pub(crate) const MIN_FULL_DATAGRAM_BYTES: usize = 1200;
/// The same in every protocol version; the version is in the hello message.
const ALPN: &[u8] = b"shapeshift";
/// Offered beside [`ALPN`] by a handshake that may be answered only through a relay. Omitting the UDP addresses would not
/// suffice, because iroh sends every handshake to all addresses that it has known for the peer.
const RELAYED_ALPN: &[u8] = b"shapeshift-relayed";
/// A dial adds a relayed handshake if the first has not finished after this long.
const RELAYED_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);
/// A connection that receives nothing for this long is closed.
const IDLE_TIMEOUT_MILLISECONDS: u32 = 48_000;
/// For plain connections; iroh's is fixed at 5 s. Home routers keep a UDP mapping for at least 30 s, and
/// `runtime::ALIGNMENT` adds up to 8 s.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(12);
/// Covers a retransmission at 200 Mbit/s and 120 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// One stream per priority, and one for the hello message.
const STREAM_COUNT: u32 = Priority::ALL.len() as u32 + 1;

pub(crate) type ControllerFactory = Arc<dyn noq::congestion::ControllerFactory + Send + Sync>;
/// Why an inbound or outbound handshake failed.
pub(crate) type DialError = Box<dyn std::error::Error + Send + Sync>;

/// Configures noq's or iroh's transport builder. They have the same methods, but no common trait.
macro_rules! apply_transport_settings {
    ($builder:expr, $controller_factory:expr) => {
        $builder
            .congestion_controller_factory($controller_factory.clone())
            .initial_rtt(std::time::Duration::from_millis(100))
            .max_idle_timeout(Some(noq::VarInt::from_u32(super::IDLE_TIMEOUT_MILLISECONDS).into()))
            .max_concurrent_bidi_streams(0_u32.into())
            .max_concurrent_uni_streams(super::STREAM_COUNT.into())
            .stream_receive_window(super::STREAM_WINDOW_BYTES.into())
            // Only the stream windows may block a write. A shared limit would let tensors block control messages.
            .send_window(u64::from(super::STREAM_COUNT * super::STREAM_WINDOW_BYTES))
            .datagram_receive_buffer_size(None)
    };
}
use apply_transport_settings;

/// A connection attempt that has not been answered yet.
pub(crate) enum Handshake {
    Direct(Box<noq::Incoming>),
    Traversing(Box<iroh::endpoint::Incoming>),
}

impl Handshake {
    pub fn get_remote_address(&self) -> TransportAddr {
        match self {
            Self::Direct(incoming) => {
                // A dual-stack socket reports an IPv4 peer at a mapped address.
                let address = incoming.remote_address();
                TransportAddr::Ip((address.ip().to_canonical(), address.port()).into())
            }
            Self::Traversing(incoming) => incoming.remote_addr().into(),
        }
    }

    /// Whether this is a copy of a relayed handshake that has arrived over UDP.
    pub fn bypasses_required_relay(&self) -> bool {
        let packet = match self {
            _ if self.get_remote_address().is_relay() => return false,
            Self::Direct(incoming) => incoming.decrypt(),
            Self::Traversing(incoming) => incoming.decrypt(),
        };
        let alpns = packet.and_then(|packet| packet.alpns());
        alpns.into_iter().flatten().map_while(Result::ok).any(|alpn| alpn == RELAYED_ALPN)
    }

    /// Sends no reply, so that the client retransmits.
    pub fn ignore(self) {
        match self {
            Self::Direct(incoming) => incoming.ignore(),
            Self::Traversing(incoming) => incoming.ignore(),
        }
    }
}

pub(crate) struct Endpoint {
    local_id: PeerId,
    direct: Option<DirectEndpoint>,
    /// Beside `direct`, it is bound to a free port when a peer with a relay is first dialed, and accepts nothing.
    traversing: OnceCell<iroh::Endpoint>,
    config: NetworkConfig,
    controller_factory: ControllerFactory,
    pub path_selector: Arc<ThrottlingAwareSelector>,
}

impl Endpoint {
    pub async fn bind(
        config: &NetworkConfig,
        emulator: Option<&Arc<Emulator>>,
        estimator: &Arc<Mutex<UplinkEstimator>>,
        timers: &Timers,
    ) -> Result<Self, NetworkError> {
        let local_id = *iroh::SecretKey::from_bytes(&config.secret_key).public().as_bytes();
        let controller_factory = build_controller_factory(config.congestion_control, estimator.clone());
        let (mut direct, mut traversing, path_selector) = (None, None, Arc::default());
        if config.uses_plain_quic() {
            let endpoint = DirectEndpoint::bind(config, &local_id, emulator, &controller_factory, estimator, timers);
            direct = Some(endpoint.map_err(|error| NetworkError::from_bind_error(config.listen, &error))?);
        } else {
            traversing = Some(traversing::bind_endpoint(config, &controller_factory, &path_selector).await?);
        }
        Ok(Self {
            local_id,
            direct,
            traversing: OnceCell::new_with(traversing),
            config: config.clone(),
            controller_factory,
            path_selector,
        })
    }

    pub fn get_local_id(&self) -> PeerId {
        self.local_id
    }

    /// Returns the bound address, or else the detected ones.
    pub fn get_udp_addresses(&self) -> Vec<SocketAddr> {
        match &self.direct {
            Some(direct) => direct.endpoint.local_addr().into_iter().collect(),
            None => self.get_detected_addresses(),
        }
    }

    pub fn get_detected_addresses(&self) -> Vec<SocketAddr> {
        self.traversing.get().map_or(Vec::new(), |endpoint| endpoint.addr().ip_addrs().copied().collect())
    }

    pub fn has_relay_connection(&self) -> bool {
        let mut statuses = self.traversing.get().into_iter().flat_map(|endpoint| endpoint.home_relay_status().get());
        statuses.any(|status| status.is_connected())
    }

    pub async fn connect(&self, peer: PeerId, addresses: &[TransportAddr]) -> Result<Connection, DialError> {
        let needs_relay = self.config.emulated_link.is_none() && addresses.iter().any(TransportAddr::is_relay);
        if let Some(direct) = self.direct.as_ref().filter(|_| !needs_relay) {
            return direct.connect(peer, addresses).await;
        }
        let bind_free_port = async || {
            let listen = SocketAddr::new(self.config.listen.ip(), 0);
            let config = NetworkConfig { listen, advertise: Vec::new(), ..self.config.clone() };
            traversing::bind_endpoint(&config, &self.controller_factory, &self.path_selector).await
        };
        let target = EndpointAddr::from_parts(EndpointId::from_bytes(&peer)?, addresses.iter().cloned());
        let endpoint = self.traversing.get_or_try_init(bind_free_port).await?;
        let mut first_handshake = pin!(endpoint.connect(target.clone(), ALPN));
        if !needs_relay || self.config.is_relay_only {
            return Ok(Connection::Traversing(first_handshake.await?));
        }
        // UDP is faster than the relay, but another node may have the address, or a firewall may drop the reply.
        let mut relayed_handshake = pin!(async {
            let options = ConnectOptions::new().with_additional_alpns(vec![RELAYED_ALPN.to_vec()]);
            Ok::<_, DialError>(endpoint.connect_with_opts(target, ALPN, options).await?.await?)
        });
        let delayed_handshake = async {
            tokio::time::sleep(RELAYED_HANDSHAKE_DELAY).await;
            relayed_handshake.as_mut().await
        };
        let result = tokio::select! {
            biased;
            result = &mut first_handshake => result,
            Ok(connection) = delayed_handshake => Ok(connection),
        };
        Ok(Connection::Traversing(match result {
            Ok(connection) => connection,
            Err(error) => {
                tracing::debug!(peer = hex::encode(peer), %error, "handshake failed; continuing through the relay");
                relayed_handshake.await?
            }
        }))
    }

    /// Binds an endpoint that has a random key, this node's relay and no UDP socket.
    pub async fn bind_temporary_endpoint(&self) -> Result<iroh::Endpoint, NetworkError> {
        let (secret_key, advertise) = (rand::random(), Vec::new());
        let config = NetworkConfig { secret_key, advertise, is_relay_only: true, ..self.config.clone() };
        traversing::bind_endpoint(&config, &self.controller_factory, &self.path_selector).await
    }

    /// Dials this node's key at its relay from `temporary_endpoint`.
    pub async fn connect_to_own_key(&self, temporary_endpoint: &iroh::Endpoint) -> Result<Connection, DialError> {
        let relay = crate::address::parse_relay_url(self.config.relay.as_deref().ok_or("no relay")?)?;
        let target = EndpointAddr::from_parts(EndpointId::from_bytes(&self.local_id)?, [TransportAddr::Relay(relay)]);
        Ok(Connection::Traversing(temporary_endpoint.connect(target, ALPN).await?))
    }

    /// Returns `None` once the endpoint is closed.
    pub async fn wait_for_handshake(&self) -> Option<Handshake> {
        Some(match &self.direct {
            Some(direct) => Handshake::Direct(Box::new(direct.endpoint.accept().await?)),
            None => Handshake::Traversing(Box::new(self.traversing.get()?.accept().await?)),
        })
    }

    pub async fn accept(&self, handshake: Handshake) -> Result<Connection, DialError> {
        match handshake {
            Handshake::Direct(incoming) => self.direct.as_ref().ok_or("no direct endpoint")?.accept(*incoming).await,
            Handshake::Traversing(incoming) => Ok(Connection::Traversing((*incoming).await?)),
        }
    }

    /// Closes all connections, and waits until the peers have been told.
    pub async fn close(&self) {
        if let Some(direct) = &self.direct {
            direct.endpoint.close(0_u32.into(), b"shutdown");
            direct.endpoint.wait_all_draining().await;
        }
        if let Some(endpoint) = self.traversing.get() {
            endpoint.close().await;
        }
    }
}
