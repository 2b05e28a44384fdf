//! Digests, node identities and signatures.

use std::fmt;

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes the encoding of `value`. Each type of value has its own `domain`.
    pub fn compute(domain: &str, value: &impl Serialize) -> Self {
        let encoding = postcard::to_stdvec(&("shapeshift-bft", domain, value)).expect("the value is serializable");
        Self(blake3::hash(&encoding).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// A node's public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub [u8; 32]);

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Digest(self.0).fmt(formatter)
    }
}

/// The `R` and `s` components of a signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// One item of a batch verification.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SignedDigest {
    pub signer: NodeId,
    pub digest: Digest,
    pub signature: Signature,
}

/// A node's private key and its signature scheme.
pub trait Signer {
    fn get_node_id(&self) -> NodeId;

    fn sign_digest(&self, digest: Digest) -> Signature;

    /// Returns whether all `items` are valid. An item's validity must not depend on the other items.
    fn verify_batch(&self, items: &[SignedDigest]) -> bool;
}

/// Ed25519 with the ZIP 215 rules, under which single and batch verification accept the same signatures. Otherwise a
/// validator could craft a vote that is valid alone and invalidates the certificate that includes it.
pub struct Ed25519Signer(SigningKey);

impl Ed25519Signer {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }
}

impl Signer for Ed25519Signer {
    fn get_node_id(&self) -> NodeId {
        NodeId(VerificationKeyBytes::from(&self.0).into())
    }

    fn sign_digest(&self, digest: Digest) -> Signature {
        let signature = self.0.sign(&digest.0);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }

    fn verify_batch(&self, items: &[SignedDigest]) -> bool {
        let convert_signature = |Signature([r, s])| ed25519_zebra::Signature::from_components(r, s);
        match items {
            [] => true,
            [item] => VerificationKey::try_from(item.signer.0)
                .and_then(|key| key.verify(&convert_signature(item.signature), &item.digest.0))
                .is_ok(),
            _ => {
                let mut verifier = batch::Verifier::new();
                for item in items {
                    verifier.queue((item.signer.0.into(), convert_signature(item.signature), &item.digest.0));
                }
                // The coefficients depend on every item (Fiat-Shamir), so verification needs no entropy.
                verifier.verify(ChaCha20Rng::from_seed(Digest::compute("batch", &items).0)).is_ok()
            }
        }
    }
}
