//! QUIC with relays and hole punching: iroh, without public relays, fallback DNS servers, port mapping or discovery.

use iroh::{
    Endpoint, RelayMode, SecretKey,
    dns::DnsResolver,
    endpoint::{Builder, NetReportConfig, PortmapperConfig, QuicTransportConfig},
};

use super::{ALPN, ControllerFactory, apply_transport_settings, tls};
use crate::{NetworkConfig, NetworkError, address, relay};

pub(super) async fn bind_endpoint(
    config: &NetworkConfig,
    controller_factory: &ControllerFactory,
) -> Result<Endpoint, NetworkError> {
    // The latency probe of the configured relay selects it even when UDP is blocked.
    let mut report_config = NetReportConfig::minimal();
    report_config.https_probes = config.relay.is_some();
    // Even without a relay of its own, a node needs the relay transport to dial peers through theirs.
    let relay = config.relay.as_deref().map(relay::build_client_config).transpose()?;
    let mut builder = Builder::empty()
        .crypto_provider(tls::create_provider())
        .secret_key(SecretKey::from_bytes(&config.secret_key))
        .alpns(vec![ALPN.to_vec()])
        .portmapper_config(PortmapperConfig::Disabled)
        .net_report_config(report_config)
        .dns_resolver(DnsResolver::builder().with_system_defaults().disable_fallback().build())
        .ca_tls_config(relay::build_client_tls_config())
        .transport_config(apply_transport_settings!(QuicTransportConfig::builder(), controller_factory).build())
        .clear_ip_transports()
        .relay_mode(RelayMode::Custom(relay.into_iter().collect()));
    if !config.is_relay_only {
        builder =
            builder.bind_addr(config.listen).map_err(|error| NetworkError::from_bind_error(config.listen, &error))?;
    }
    for socket_address in address::resolve_udp_addresses(&config.advertise).await {
        builder = builder.external_addr(socket_address);
    }
    builder.bind().await.map_err(|error| NetworkError::from_bind_error(config.listen, &error))
}
