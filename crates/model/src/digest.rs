//! The digest of a stage state. Each matrix is hashed by itself, so that an update can hash it as soon as it is done.

use crate::numeric::Element;
use crate::optimizer::OptimizerState;

const _: () = assert!(cfg!(target_endian = "little"), "digests and wire formats use the in-memory byte order");

/// The size above which hashing on several threads pays.
const PARALLEL_HASH_BYTE_COUNT: usize = 1 << 22;

/// The hashes of one matrix's weights and of its momentum.
pub(crate) type MatrixDigest = [[u8; 32]; 2];

/// Hashing each buffer from offset 0 keeps BLAKE3's widest SIMD path available.
pub(crate) fn hash_values<T: Element>(values: &[T]) -> [u8; 32] {
    let (mut hasher, bytes) = (blake3::Hasher::new(), bytemuck::cast_slice(values));
    if bytes.len() < PARALLEL_HASH_BYTE_COUNT { hasher.update(bytes) } else { hasher.update_rayon(bytes) }
        .finalize()
        .into()
}

pub(crate) fn compute_state_digest(
    stage_index: usize,
    data_seed: &[u8; 32],
    optimizer: &OptimizerState,
    matrix_digests: &[MatrixDigest],
) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("shapeshift v1 stage state");
    hasher.update(bytemuck::cast_slice(&[stage_index as u64, optimizer.update_count])).update(data_seed);
    hasher.update(&hash_values(&optimizer.second_moments)).update(bytemuck::cast_slice(matrix_digests));
    for subspace in &optimizer.subspaces {
        hasher.update(&hash_values(&subspace.directions)).update(&hash_values(&subspace.eigenvalues));
    }
    if let Some(rope_theta) = optimizer.rope_theta {
        hasher.update(&rope_theta.to_le_bytes());
    }
    hasher.finalize().into()
}

/// Returns the digest of a version from that of its interior and, if it has bases, theirs.
pub(crate) fn combine_digests(interior_digest: [u8; 32], basis_digest: Option<[u8; 32]>) -> [u8; 32] {
    basis_digest.map_or(interior_digest, |basis_digest| {
        blake3::derive_key("shapeshift v1 stage state with bases", [interior_digest, basis_digest].as_flattened())
    })
}
