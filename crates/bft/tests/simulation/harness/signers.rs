//! Signature schemes of simulated nodes.

use shapeshift_bft::{Digest, NodeId, Signature, SignedDigest, Signer};
use shapeshift_formats::identity;

#[derive(Clone, Copy, Debug)]
pub enum Scheme {
    Ed25519,
    /// A hash of the signer and the digest, which is much faster. The adversary uses only its own signers.
    Hash,
}

impl Scheme {
    pub fn create_signer(self, key_index: usize) -> Box<dyn Signer + Send> {
        let seed = Digest::compute("test key", &key_index).0;
        match self {
            Self::Ed25519 => Box::new(identity::Signer::clone(&identity::SecretKey::from_bytes(seed))),
            Self::Hash => Box::new(HashSigner(NodeId(seed))),
        }
    }
}

struct HashSigner(NodeId);

impl Signer for HashSigner {
    fn get_node_id(&self) -> NodeId {
        self.0
    }

    fn sign_digest(&self, digest: Digest) -> Signature {
        Signature([blake3::keyed_hash(&self.0.0, &digest.0).into(); 2])
    }

    fn verify_batch(&self, items: &[SignedDigest]) -> bool {
        items.iter().all(|item| Self(item.signer).sign_digest(item.digest) == item.signature)
    }
}
