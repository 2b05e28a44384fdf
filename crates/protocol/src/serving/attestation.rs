//! A replica's authenticated statement to a gateway that one input gave one output.
//!
//! Attestations travel with their chunk through the later stages, so each has a MAC under a key that only its replica
//! and the gateway share. Signatures would cost the gateway 3 ms a traversal of 32 stages, so only disputes have them.
//! A MAC also covers the route and the attestations before it, which shows the gateway where they were altered.
//!
//! A [`Transcript`] covers all chunks of a stream so far, and thereby also the key-value cache that they have built.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::identity::{PublicKey, compute_digest};
use crate::inference::SampledToken;
use crate::ledger::MemberId;
use crate::message::Chunk;
use crate::version::Position;

const KEY_DOMAIN: &str = "shapeshift answer attestation v1";
const TRANSCRIPT_DOMAIN: &str = "shapeshift answer transcript v1";
/// A forger needs a second preimage of an honest replica's digest or a MAC, never just a collision.
const DIGEST_BYTES: usize = 16;
/// The transcript of a replica's output, then the MAC.
pub(super) const ATTESTATION_BYTES: usize = 2 * DIGEST_BYTES;

pub(super) type Attestation = [u8; ATTESTATION_BYTES];

/// A running digest of everything that has crossed one boundary in one stream. It is the same in every correct lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Transcript([u8; DIGEST_BYTES]);

fn truncate_digest(digest: &[u8; 32]) -> [u8; DIGEST_BYTES] {
    std::array::from_fn(|index| digest[index])
}

impl Transcript {
    pub fn from_attestation(attestation: &Attestation) -> Self {
        Self(truncate_digest(attestation))
    }

    pub fn to_bytes(self) -> [u8; DIGEST_BYTES] {
        self.0
    }

    /// Appends every field of `chunk` on which a stage's output depends.
    pub fn append_chunk(&mut self, position: Position, chunk: &Chunk) {
        let header = (
            (position, chunk.checkpoint, chunk.resumed_length),
            &chunk.accepted_nodes,
            chunk.token_count,
            &chunk.draft_parents,
            chunk.output,
        );
        let payload_digest = *blake3::hash(&chunk.payload).as_bytes();
        self.0 = truncate_digest(&compute_digest(TRANSCRIPT_DOMAIN, &(self.0, header, payload_digest)));
    }

    /// Returns the digest of one result of the last stage, which no cache depends on.
    pub fn from_tokens(tokens: &[SampledToken]) -> Self {
        Self(truncate_digest(&compute_digest(TRANSCRIPT_DOMAIN, tokens)))
    }
}

/// A running digest of what one chunk says about the stages that have computed it.
#[derive(Default)]
pub(super) struct Provenance(blake3::Hasher);

impl Provenance {
    pub fn from_chunk(chunk: &Chunk) -> Self {
        let mut provenance = Self::default();
        for (stage_index, attestation) in chunk.attestations.as_chunks().0.iter().enumerate() {
            provenance.append_stage(chunk.index, chunk.route.get(stage_index).copied(), attestation);
        }
        provenance
    }

    /// Only the first chunk of a stream has a route.
    pub fn append_stage(&mut self, chunk_index: u32, member_id: Option<MemberId>, attestation: &Attestation) {
        let member_id = member_id.filter(|_| chunk_index == 0).map_or(u64::MAX, |id| id.0.into());
        self.0.update(&member_id.to_le_bytes()).update(attestation);
    }
}

/// The MAC keys that this node shares with members.
#[derive(Default)]
pub(super) struct AttestationKeys(BTreeMap<PublicKey, Option<[u8; 32]>>);

impl AttestationKeys {
    /// Returns the attestation that `input` gave `output`, under the key shared with `peer`: the gateway if this node
    /// has computed the output, and otherwise the replica that has. Returns `None` if `peer` has no valid key.
    pub fn create_attestation(
        &mut self,
        context: &Context,
        peer: MemberId,
        provenance: &Provenance,
        input: Transcript,
        output: Transcript,
    ) -> Option<Attestation> {
        let public_key = context.ledger.members.get(&peer)?.public_key;
        let key = (*self.0.entry(public_key).or_insert_with(|| {
            context.environment.signer.derive_shared_key(&public_key, KEY_DOMAIN, &context.ledger.get_run_id())
        }))?;
        let content = [truncate_digest(provenance.0.finalize().as_bytes()), input.0, output.0];
        let mac = truncate_digest(blake3::keyed_hash(&key, content.as_flattened()).as_bytes());
        [output.0, mac].as_flattened().try_into().ok()
    }
}
