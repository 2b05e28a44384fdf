//! Random proposal IDs that differ recognizably from those of `--id`, because a signed proposal has no flag for that.

use shapeshift_protocol::identity::compute_digest;

use super::generate_random_bytes;

/// The remaining bytes of a generated ID are a checksum of these.
const RANDOM_BYTE_COUNT: usize = 12;

fn set_checksum(mut id: [u8; 16]) -> [u8; 16] {
    let (random_bytes, checksum) = id.split_at_mut(RANDOM_BYTE_COUNT);
    let digest = compute_digest("shapeshift generated proposal id v1", &*random_bytes);
    checksum.copy_from_slice(&digest[..checksum.len()]);
    id
}

pub(super) fn generate_proposal_id() -> anyhow::Result<[u8; 16]> {
    generate_random_bytes().map(set_checksum)
}

pub(super) fn is_generated_id(id: [u8; 16]) -> bool {
    set_checksum(id) == id
}
