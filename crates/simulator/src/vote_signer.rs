//! Signs votes with the real keys, and spares the nodes of one world the verification of each other's signatures.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use shapeshift_bft::{Digest, NodeId, Signature, SignedDigest, Signer};
use shapeshift_protocol::identity;

/// The set is emptied at this size, after which older signatures are verified again.
const MAX_SIGNATURE_COUNT: usize = 1 << 16;

/// The signatures that the nodes have made.
pub(crate) type KnownSignatures = Arc<Mutex<HashSet<(NodeId, Digest, [[u8; 32]; 2])>>>;

pub(crate) struct VoteSigner {
    pub key: identity::Signer,
    pub known_signatures: KnownSignatures,
}

impl Signer for VoteSigner {
    fn get_node_id(&self) -> NodeId {
        self.key.get_node_id()
    }

    fn sign_digest(&self, digest: Digest) -> Signature {
        let (signature, mut known) =
            (self.key.sign_digest(digest), self.known_signatures.lock().expect("no holder panics"));
        if known.len() >= MAX_SIGNATURE_COUNT {
            known.clear();
        }
        known.insert((self.get_node_id(), digest, signature.0));
        signature
    }

    fn verify_batch(&self, items: &[SignedDigest]) -> bool {
        let known = self.known_signatures.lock().expect("no holder panics");
        items.iter().all(|item| known.contains(&(item.signer, item.digest, item.signature.0)))
            || self.key.verify_batch(items)
    }
}
