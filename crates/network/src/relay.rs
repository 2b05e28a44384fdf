//! The collective's own relay, and the client settings for it.
//!
//! A relay forwards end-to-end encrypted QUIC packets over TCP, and tells nodes their public UDP address for hole
//! punching. It is not trusted, so it needs no certificate authority or domain name.

use std::{net::SocketAddr, num::NonZeroU32, sync::Arc};

use iroh_relay::{RelayQuicConfig, server, tls::CaTlsConfig};
use rustls::{
    DigitallySignedStruct, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
};

use crate::{NetworkError, address, config::validate_rate};

const KEY_CACHE_CAPACITY: usize = 4096;

/// The parameters of [`Relay::bind`].
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// The address to bind, for both TCP and UDP. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The rate at which each client may send through the relay; `None` is unlimited.
    pub client_limit_bits_per_second: Option<u64>,
}

/// A running relay. Dropping it stops the relay.
#[derive(Debug)]
pub struct Relay {
    server: server::Server,
    local_address: SocketAddr,
}

impl Relay {
    /// Starts a relay on the current Tokio runtime.
    pub async fn bind(config: RelayConfig) -> Result<Self, NetworkError> {
        validate_rate("client_limit_bits_per_second", config.client_limit_bits_per_second)?;
        Self::start_server(&config).await.map_err(|error| NetworkError::from_bind_error(config.listen, &*error))
    }

    async fn start_server(config: &RelayConfig) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let listener = std::net::TcpListener::bind(config.listen)?;
        let local_address = listener.local_addr()?;
        let mut relay_config = server::RelayConfig::from_http_listener(listener)?;
        relay_config.key_cache_capacity = Some(KEY_CACHE_CAPACITY);
        relay_config.limits.client_rx = config
            .client_limit_bits_per_second
            .and_then(|rate| NonZeroU32::new(u32::try_from(rate / 8).unwrap_or(u32::MAX)))
            .map(server::ClientRateLimit::new);

        let certified_key = rcgen::generate_simple_self_signed(["shapeshift-relay".to_owned()])?;
        let private_key = PrivatePkcs8KeyDer::from(certified_key.signing_key.serialize_der());
        let tls_config = rustls::ServerConfig::builder_with_provider(iroh_relay::tls::default_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certified_key.cert.der().clone()], private_key.into())?;
        let mut quic_config = server::QuicConfig::new(local_address);
        quic_config.server_config = Some(tls_config);

        let mut server_config = server::ServerConfig::default();
        server_config.relay = Some(relay_config);
        server_config.quic = Some(quic_config);
        Ok(Self { server: server::Server::spawn(server_config).await?, local_address })
    }

    /// Returns the value for [`crate::NetworkConfig::relay`], provided that the bound address is reachable as it is.
    pub fn get_url(&self) -> String {
        format!("http://{}", self.local_address)
    }

    /// Disconnects all clients and releases the port.
    pub async fn shut_down(self) {
        if let Err(error) = self.server.shutdown().await {
            tracing::warn!(%error, "the relay did not shut down cleanly");
        }
    }
}

/// Describes the relay at `url`, which answers address queries on the UDP port with the number of its TCP port.
pub(crate) fn build_client_config(url: &str) -> Result<iroh_relay::RelayConfig, NetworkError> {
    let url = address::parse_relay_url(url)?;
    let quic_config = url.port_or_known_default().map(RelayQuicConfig::new);
    Ok(iroh_relay::RelayConfig::new(url, quic_config))
}

/// Accepts the self-signed certificate of a relay's address discovery. Peers authenticate each other by public key,
/// independently of this setting; a false answer can only make hole punching fail.
pub(crate) fn build_client_tls_config() -> CaTlsConfig {
    CaTlsConfig::custom_server_cert_verifier(Arc::new(|provider| {
        Ok(Arc::new(SelfSignedVerifier(provider.signature_verification_algorithms)))
    }))
}

#[derive(Debug)]
struct SelfSignedVerifier(WebPkiSupportedAlgorithms);

type VerificationResult<T> = Result<T, rustls::Error>;

impl ServerCertVerifier for SelfSignedVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> VerificationResult<ServerCertVerified> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> VerificationResult<HandshakeSignatureValid> {
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> VerificationResult<HandshakeSignatureValid> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: address discovery accepts any certificate")]
    fn known_issue_certificate_of_another_host_is_refused() {
        let certified_key = rcgen::generate_simple_self_signed(["other.invalid".to_owned()]).unwrap();
        let verifier = SelfSignedVerifier(iroh_relay::tls::default_provider().signature_verification_algorithms);
        let name = ServerName::try_from("relay.invalid").unwrap();
        let result = verifier.verify_server_cert(certified_key.cert.der(), &[], &name, &[], UnixTime::now());
        assert!(result.is_err(), "known issue: address discovery accepts any certificate");
    }
}
