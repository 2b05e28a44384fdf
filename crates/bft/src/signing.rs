//! Digests, node identities and signatures.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use shapeshift_formats::identity;

const SIGNATURE_DOMAIN: &str = "shapeshift consensus";

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "serde_bytes")] pub [u8; 32]);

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
pub struct NodeId(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Digest(self.0).fmt(formatter)
    }
}

/// The `R` and `s` components of a signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ByteArray<64>", into = "ByteArray<64>")]
pub struct Signature(pub [[u8; 32]; 2]);

impl From<ByteArray<64>> for Signature {
    fn from(bytes: ByteArray<64>) -> Self {
        Self([0, 32].map(|offset| std::array::from_fn(|index| bytes[offset + index])))
    }
}

impl From<Signature> for ByteArray<64> {
    fn from(signature: Signature) -> Self {
        Self::new(std::array::from_fn(|index| signature.0[index / 32][index % 32]))
    }
}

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

impl<T: Signer + ?Sized> Signer for std::sync::Arc<T> {
    fn get_node_id(&self) -> NodeId {
        (**self).get_node_id()
    }

    fn sign_digest(&self, digest: Digest) -> Signature {
        (**self).sign_digest(digest)
    }

    fn verify_batch(&self, items: &[SignedDigest]) -> bool {
        (**self).verify_batch(items)
    }
}

impl Signer for identity::Signer {
    fn get_node_id(&self) -> NodeId {
        NodeId(self.get_public_key().0)
    }

    fn sign_digest(&self, digest: Digest) -> Signature {
        Signature(self.sign(SIGNATURE_DOMAIN, &digest).0)
    }

    fn verify_batch(&self, items: &[SignedDigest]) -> bool {
        let convert_item = |item: &SignedDigest| identity::SignedDigest {
            signer: identity::PublicKey(item.signer.0),
            digest: identity::compute_digest(SIGNATURE_DOMAIN, &item.digest),
            signature: identity::Signature(item.signature.0),
        };
        identity::verify_batch(&Vec::from_iter(items.iter().map(convert_item)))
    }
}
