//! Mutual TLS 1.3 authentication with raw Ed25519 public keys (RFC 7250), which is also what iroh speaks.

use std::sync::Arc;

use noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use super::ALPN;
use crate::PeerId;

/// The DER bytes that precede an Ed25519 seed in PKCS #8, and an Ed25519 public key in a SubjectPublicKeyInfo
/// (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Offers only X25519. The default's first choice is P-384, which is then most of a handshake's CPU time.
pub(super) fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![ring::kx_group::X25519],
        ..(*iroh_relay::tls::default_provider()).clone()
    })
}

/// This node's key, from which both sides' TLS configurations are built.
pub(super) struct Credentials {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

impl Credentials {
    pub fn new(secret_key: &[u8; 32], local_id: &PeerId) -> Self {
        let provider = create_provider();
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, secret_key].concat());
        let signer = provider.key_provider.load_private_key(private_key.into()).expect("any 32 bytes are a valid seed");
        let key = Arc::new(CertifiedKey::new(vec![[PUBLIC_KEY_PREFIX, local_id].concat().into()], signer));
        Self { provider, key }
    }

    /// Accepts any client that proves possession of an Ed25519 key.
    pub fn build_server_config(&self) -> Arc<QuicServerConfig> {
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(KeyVerifier { provider: self.provider.clone(), expected_id: None }))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![ALPN.to_vec()];
        config.send_tls13_tickets = 0;
        Arc::new(config.try_into().expect("the provider has QUIC's initial cipher suite"))
    }

    /// Accepts only a server that proves possession of `peer`'s key.
    pub fn build_client_config(&self, peer: PeerId) -> Arc<QuicClientConfig> {
        let verifier = KeyVerifier { provider: self.provider.clone(), expected_id: Some(peer) };
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![ALPN.to_vec()];
        config.enable_sni = false;
        config.resumption = Resumption::disabled();
        Arc::new(config.try_into().expect("the provider has QUIC's initial cipher suite"))
    }
}

/// Returns the key that the remote side of an established connection has authenticated with.
pub(super) fn get_remote_id(connection: &noq::Connection) -> Option<PeerId> {
    parse_public_key(connection.peer_identity()?.downcast_ref::<Vec<CertificateDer>>()?.first()?)
}

fn parse_public_key(encoded_key: &[u8]) -> Option<PeerId> {
    encoded_key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}

#[derive(Debug)]
struct KeyVerifier {
    provider: Arc<CryptoProvider>,
    expected_id: Option<PeerId>,
}

impl KeyVerifier {
    fn check_key(&self, encoded_key: &[u8], intermediates: &[CertificateDer]) -> Result<(), Error> {
        match parse_public_key(encoded_key).filter(|_| intermediates.is_empty()) {
            Some(id) if self.expected_id.is_none_or(|expected_id| expected_id == id) => Ok(()),
            Some(_) => Err(CertificateError::NotValidForName.into()),
            None => Err(CertificateError::BadEncoding.into()),
        }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        intermediates: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key, intermediates).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        intermediates: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key, intermediates).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
