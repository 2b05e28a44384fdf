//! Builds the iroh endpoint without public relays, fallback DNS servers, port mapping or discovery.

use std::{sync::Arc, time::Duration};

use iroh::{
    Endpoint, RelayMode, SecretKey,
    dns::DnsResolver,
    endpoint::{Builder, ControllerFactory, NetReportConfig, PortmapperConfig, QuicTransportConfig, VarInt},
};

use crate::{
    NetworkConfig, NetworkError, Priority, address,
    emulator::{EmulatedTransport, Emulator},
    relay,
};

/// The same in every protocol version; the version is negotiated in the hello message.
pub(crate) const ALPN: &[u8] = b"shapeshift";
/// A connection that receives nothing for this long is closed. iroh sends a keep-alive packet every 5 s.
const IDLE_TIMEOUT_MILLISECONDS: u32 = 15_000;
/// Covers a retransmission at 200 Mbit/s and 120 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// One stream per priority, and one for the hello message.
const STREAM_COUNT: u32 = Priority::ALL.len() as u32 + 1;
/// The UDP payload of a 1,500-byte IPv6 packet.
const EMULATED_MTU: u16 = 1452;

pub(crate) async fn bind_endpoint(
    config: &NetworkConfig,
    emulator: Option<Arc<Emulator>>,
    controller_factory: Arc<dyn ControllerFactory + Send + Sync>,
) -> Result<Endpoint, NetworkError> {
    // The latency probe of the configured relay selects it even when UDP is blocked.
    let mut report_config = NetReportConfig::minimal();
    report_config.https_probes = config.relay.is_some();
    let mut builder = Builder::empty()
        .crypto_provider(iroh_relay::tls::default_provider())
        .secret_key(SecretKey::from_bytes(&config.secret_key))
        .alpns(vec![ALPN.to_vec()])
        .portmapper_config(PortmapperConfig::Disabled)
        .net_report_config(report_config)
        .dns_resolver(DnsResolver::builder().with_system_defaults().disable_fallback().build())
        .ca_tls_config(relay::build_client_tls_config())
        .transport_config(build_transport_config(emulator.is_some(), controller_factory))
        .clear_ip_transports();
    if let Some(emulator) = emulator {
        // Without any candidate address iroh retries hole punching every 100 ms on every connection. No probe is
        // sent to this one, because an emulated endpoint has no IP transport.
        builder = builder.external_addr(emulator.get_local_address());
        builder = builder.add_custom_transport(Arc::new(EmulatedTransport(emulator)));
    } else {
        // Even without a relay of its own, a node needs the relay transport to dial peers through theirs.
        let relay = config.relay.as_deref().map(relay::build_client_config).transpose()?;
        builder = builder.relay_mode(RelayMode::Custom(relay.into_iter().collect()));
        if !config.is_relay_only {
            builder = builder
                .bind_addr(config.listen)
                .map_err(|error| NetworkError::from_bind_error(config.listen, &error))?;
        }
        for advertised in config.advertise.iter().filter(|address| !address::is_relay_url(address)) {
            // A name that resolves only outside this network is still published.
            for socket_address in address::resolve_socket_addresses(advertised).await.unwrap_or_default() {
                builder = builder.external_addr(socket_address);
            }
        }
    }
    builder.bind().await.map_err(|error| NetworkError::from_bind_error(config.listen, &error))
}

fn build_transport_config(
    is_emulated: bool,
    controller_factory: Arc<dyn ControllerFactory + Send + Sync>,
) -> QuicTransportConfig {
    // The ACK frequency extension stays off: noq 1.7 panics when it retransmits that frame in a small loss probe.
    let mut builder = QuicTransportConfig::builder()
        .congestion_controller_factory(controller_factory)
        .initial_rtt(Duration::from_millis(100))
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MILLISECONDS).into()))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(STREAM_COUNT))
        .stream_receive_window(VarInt::from_u32(STREAM_WINDOW_BYTES))
        // Only the stream windows may block a write. A shared limit would let tensors block control messages.
        .send_window(u64::from(STREAM_COUNT * STREAM_WINDOW_BYTES))
        .datagram_receive_buffer_size(None);
    if is_emulated {
        builder = builder.initial_mtu(EMULATED_MTU).min_mtu(EMULATED_MTU).mtu_discovery_config(None);
    }
    builder.build()
}
