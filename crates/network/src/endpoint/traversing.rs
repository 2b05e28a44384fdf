//! QUIC with relays and hole punching: iroh, without public relays, fallback DNS servers, port mapping or discovery.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use iroh::{
    Endpoint, RelayMode, SecretKey,
    dns::DnsResolver,
    endpoint::{BindOpts, Builder, NetReportConfig, PortmapperConfig, QuicTransportConfig},
};

use super::{
    ALPN, ControllerFactory, ThrottlingAwareSelector, apply_transport_settings, resolver::ReloadingResolver, tls,
};
use crate::{NetworkConfig, NetworkError, address, relay};

pub(super) async fn bind_endpoint(
    config: &NetworkConfig,
    controller_factory: &ControllerFactory,
    path_selector: &Arc<ThrottlingAwareSelector>,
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
        .dns_resolver(DnsResolver::custom(ReloadingResolver::default()))
        .ca_tls_config(relay::build_client_tls_config())
        .transport_config(apply_transport_settings!(QuicTransportConfig::builder(), controller_factory).build())
        .path_selector(path_selector.clone())
        .clear_ip_transports()
        .relay_mode(RelayMode::Custom(relay.into_iter().collect()));
    for (address, is_required) in list_bind_addresses(config) {
        let result = builder.bind_addr_with_opts(address, BindOpts::default().set_is_required(is_required));
        builder = result.map_err(|error| NetworkError::from_bind_error(address, &error))?;
    }
    for socket_address in address::resolve_udp_addresses(&config.advertise).await {
        builder = builder.external_addr(socket_address);
    }
    builder.bind().await.map_err(|error| NetworkError::from_bind_error(config.listen, &error))
}

/// Returns each address with whether it is required. iroh's IPv6 sockets carry no IPv4, and a kernel may lack IPv6.
fn list_bind_addresses(config: &NetworkConfig) -> Vec<(SocketAddr, bool)> {
    match config.listen {
        _ if config.is_relay_only => Vec::new(),
        listen if listen.ip() == Ipv6Addr::UNSPECIFIED => {
            vec![((Ipv4Addr::UNSPECIFIED, listen.port()).into(), true), (listen, false)]
        }
        listen => vec![(listen, true)],
    }
}
