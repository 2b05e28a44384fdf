//! Plain QUIC on one UDP socket or on the link emulator.

use std::{io, net::SocketAddr, sync::Arc};

use iroh::TransportAddr;
use noq::{ClientConfig, EndpointConfig, MtuDiscoveryConfig, ServerConfig, TransportConfig};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::{
    Connection, ControllerFactory, DialError, KEEP_ALIVE_INTERVAL, apply_transport_settings,
    jumbo::{JUMBO_MTU, has_jumbo_route},
    runtime::QuicRuntime,
    socket::QuicSocket,
    tls,
};
use crate::{NetworkConfig, PeerId, congestion::UplinkEstimator, emulator::Emulator, timers::Timers};

/// The UDP payload of a 1,500-byte IPv6 packet.
const EMULATED_MTU: u16 = 1452;

/// The configurations for the paths of one kind.
struct PathConfig {
    transport: Arc<TransportConfig>,
    server: Arc<ServerConfig>,
}

pub(super) struct DirectEndpoint {
    pub endpoint: noq::Endpoint,
    credentials: tls::Credentials,
    standard_path: PathConfig,
    /// `None` on the emulator.
    jumbo_path: Option<PathConfig>,
}

impl DirectEndpoint {
    pub fn bind(
        config: &NetworkConfig,
        local_id: &PeerId,
        emulator: Option<&Arc<Emulator>>,
        controller_factory: &ControllerFactory,
        estimator: &Arc<Mutex<UplinkEstimator>>,
        timers: &Timers,
    ) -> io::Result<Self> {
        let runtime = Arc::new(QuicRuntime(timers.clone()));
        let credentials = tls::Credentials::new(&config.secret_key, local_id);
        let build_path_config = |configure_mtu: &dyn Fn(&mut TransportConfig)| {
            // The dialer's keep-alives and their acknowledgements refresh both sides.
            let [transport, server_transport] = [Some(KEEP_ALIVE_INTERVAL), None].map(|keep_alive_interval| {
                let mut transport = TransportConfig::default();
                apply_transport_settings!(transport, controller_factory).keep_alive_interval(keep_alive_interval);
                configure_mtu(&mut transport);
                Arc::new(transport)
            });
            let mut server = ServerConfig::with_crypto(credentials.build_server_config());
            server.transport_config(server_transport);
            PathConfig { transport, server: Arc::new(server) }
        };
        let mut endpoint_config = EndpointConfig::default();
        let (socket, standard_path, jumbo_path) = if let Some(emulator) = emulator {
            let path = build_path_config(&|transport| {
                transport.initial_mtu(EMULATED_MTU).min_mtu(EMULATED_MTU).mtu_discovery_config(None);
            });
            (emulator.create_socket(timers)?, path, None)
        } else {
            endpoint_config.max_udp_payload_size(JUMBO_MTU).map_err(io::Error::other)?;
            let jumbo_path = build_path_config(&|transport| {
                transport.mtu_discovery_config(Some(MtuDiscoveryConfig::default().upper_bound(JUMBO_MTU).clone()));
            });
            (
                Box::new(QuicSocket::bind(config.listen, estimator, timers)?) as _,
                build_path_config(&|_| {}),
                Some(jumbo_path),
            )
        };
        let server_config = Some((*standard_path.server).clone());
        let endpoint = noq::Endpoint::new_with_abstract_socket(endpoint_config, server_config, socket, runtime)?;
        Ok(Self { endpoint, credentials, standard_path, jumbo_path })
    }

    /// A search for the path MTU from `JUMBO_MTU` down loses a dozen probes on an ordinary link, so it runs only
    /// where the first hop carries larger frames.
    fn select_path_config(&self, remote: SocketAddr) -> &PathConfig {
        self.jumbo_path.as_ref().filter(|_| has_jumbo_route(remote)).unwrap_or(&self.standard_path)
    }

    /// Dials all `addresses` at once, and returns the first connection to `peer`.
    pub async fn connect(&self, peer: PeerId, addresses: &[TransportAddr]) -> Result<Connection, DialError> {
        let mut config = ClientConfig::new(self.credentials.build_client_config(peer));
        let mut attempts = JoinSet::new();
        let mut error = DialError::from("the peer has no usable address");
        for address in addresses {
            let TransportAddr::Ip(address) = *address else { continue };
            config.transport_config(self.select_path_config(address).transport.clone());
            match self.endpoint.connect_with(config.clone(), address, "peer.invalid") {
                Ok(connecting) => drop(attempts.spawn(connecting)),
                Err(reason) => error = reason.into(),
            }
        }
        while let Some(result) = attempts.join_next().await {
            match result? {
                Ok(connection) => return Ok(Connection::Direct(connection, peer)),
                Err(reason) => error = reason.into(),
            }
        }
        Err(error)
    }

    pub async fn accept(&self, incoming: noq::Incoming) -> Result<Connection, DialError> {
        let config = self.select_path_config(incoming.remote_address()).server.clone();
        let connection = incoming.accept_with(config)?.await?;
        let peer = tls::get_remote_id(&connection).ok_or("the client presented no key")?;
        Ok(Connection::Direct(connection, peer))
    }
}

#[cfg(test)]
mod tests {
    use noq::{PathId, congestion::CubicConfig};

    use super::*;

    fn get_id(seed: u8) -> PeerId {
        *iroh::SecretKey::from_bytes(&[seed; 32]).public().as_bytes()
    }

    /// Binds an endpoint that has the key of `seed`, and presents the public key of `claimed_seed`.
    fn bind_endpoint(seed: u8, claimed_seed: u8) -> DirectEndpoint {
        let controller_factory: ControllerFactory = Arc::new(CubicConfig::default());
        let estimator = Arc::new(Mutex::new(UplinkEstimator::new(std::time::Instant::now())));
        let config = NetworkConfig::new([seed; 32], [0; 32], 1);
        DirectEndpoint::bind(
            &config,
            &get_id(claimed_seed),
            None,
            &controller_factory,
            &estimator,
            &Timers::start().unwrap(),
        )
        .unwrap()
    }

    /// Returns the client's and the server's result.
    async fn run_handshake(client: &DirectEndpoint, server: &DirectEndpoint, peer: PeerId) -> [Option<Connection>; 2] {
        let addresses = [TransportAddr::Ip(server.endpoint.local_addr().unwrap())];
        let accept = async { server.accept(server.endpoint.accept().await.unwrap()).await };
        let (outbound, inbound) = tokio::join!(client.connect(peer, &addresses), accept);
        [outbound.ok(), inbound.ok()]
    }

    #[tokio::test]
    async fn each_side_must_own_the_key_that_it_is_taken_for() {
        let (client, server, impostor) = (bind_endpoint(1, 1), bind_endpoint(2, 2), bind_endpoint(3, 2));
        let remote_ids = run_handshake(&client, &server, get_id(2)).await.map(|side| side.unwrap().get_remote_id());
        assert_eq!(remote_ids, [get_id(2), get_id(1)]);
        assert!(run_handshake(&client, &server, get_id(3)).await[0].is_none(), "another key was accepted");
        assert!(run_handshake(&client, &impostor, get_id(2)).await[0].is_none(), "an impostor server was accepted");
        assert!(run_handshake(&impostor, &client, get_id(1)).await[1].is_none(), "an impostor client was accepted");
    }

    /// noq 1.7 panics if it retransmits that frame in the second datagram of a batch that starts with a small loss probe.
    #[tokio::test]
    async fn connection_sends_no_ack_frequency_frame() {
        let (client, server) = (bind_endpoint(1, 1), bind_endpoint(2, 2));
        let [Some(Connection::Direct(outbound, _)), Some(Connection::Direct(inbound, _))] =
            run_handshake(&client, &server, get_id(2)).await
        else {
            panic!("the handshake failed")
        };
        for (sender, receiver) in [(&outbound, &inbound), (&inbound, &outbound)] {
            sender.open_uni().await.unwrap().write_all(b"data").await.unwrap();
            receiver.accept_uni().await.unwrap();
            assert_eq!(sender.stats().frame_tx.ack_frequency, 0);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn loopback_connection_discovers_jumbo_frames() {
        let (client, server) = (bind_endpoint(1, 1), bind_endpoint(2, 2));
        let connections = run_handshake(&client, &server, get_id(2)).await;
        for connection in &connections {
            let Some(Connection::Direct(connection, _)) = connection else { panic!("the handshake failed") };
            // The search stops within 20 bytes of the limit. Probes and keep-alive packets both count as pings.
            while connection.path_stats(PathId::ZERO).unwrap().current_mtu < JUMBO_MTU - 40 {
                let statistics = connection.stats();
                assert!(statistics.frame_tx.ping < 30, "{statistics:?}");
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        }
    }
}
