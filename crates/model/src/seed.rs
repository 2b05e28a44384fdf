//! Secret seeds and the random streams expanded from them.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// A 32-byte secret that determines a stage's initial weights or a boundary's transform.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Seed([u8; 32]);

impl Seed {
    /// Wraps `bytes`, which should come from a cryptographic random source.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the secret bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns a public hash that identifies this seed without revealing it.
    pub fn get_commitment(&self) -> [u8; 32] {
        blake3::derive_key("shapeshift v1 seed commitment", &self.0)
    }

    /// Returns the initial seed of stage `stage_index` for a run started with `--seed user_seed`.
    pub fn derive_stage_seed(user_seed: u64, stage_index: usize) -> Self {
        let material = [user_seed.to_le_bytes(), (stage_index as u64).to_le_bytes()];
        Self(blake3::derive_key("shapeshift v1 stage seed", material.as_flattened()))
    }

    /// Returns an independent seed for each distinct (`purpose`, `index`).
    pub fn derive_child(&self, purpose: &str, index: u64) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        let child = Self(hasher.update(&index.to_le_bytes()).update(purpose.as_bytes()).finalize().into());
        hasher.zeroize();
        child
    }

    /// Returns a seed that cannot be computed without both `self` and `other`.
    pub(crate) fn mix_seed(&self, other: &Self) -> Self {
        Self(blake3::keyed_hash(self.derive_child("mix", 0).as_bytes(), &other.0).into())
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Seed(redacted)")
    }
}

const BUFFER_BYTE_COUNT: usize = 1024;

/// The BLAKE3 output stream of a seed. Samples have the same bits on every platform and library version.
#[derive(ZeroizeOnDrop)]
pub(crate) struct RandomStream {
    reader: blake3::OutputReader,
    buffer: [u8; BUFFER_BYTE_COUNT],
    offset: usize,
}

impl RandomStream {
    pub(crate) fn new(seed: &Seed) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(seed.as_bytes());
        let reader = hasher.finalize_xof();
        hasher.zeroize();
        Self { reader, buffer: [0; BUFFER_BYTE_COUNT], offset: BUFFER_BYTE_COUNT }
    }

    pub(crate) fn sample_u64(&mut self) -> u64 {
        if self.offset == BUFFER_BYTE_COUNT {
            self.reader.fill(&mut self.buffer);
            self.offset = 0;
        }
        let value = u64::from_le_bytes(self.buffer.as_chunks().0[self.offset / 8]);
        self.offset += 8;
        value
    }

    /// Samples from `0..bound`. The bias is below `bound / 2^64`.
    pub(crate) fn sample_index(&mut self, bound: usize) -> usize {
        ((u128::from(self.sample_u64()) * bound as u128) >> 64) as usize
    }

    /// Samples -1 or 1.
    pub(crate) fn sample_sign(&mut self) -> f64 {
        if self.sample_u64() & 1 == 0 { 1.0 } else { -1.0 }
    }

    /// Returns an endless iterator of standard normal samples (Marsaglia's polar method).
    pub(crate) fn sample_normals(&mut self) -> impl Iterator<Item = f64> {
        std::iter::repeat_with(|| {
            let bits = self.sample_u64();
            let [x, y] = [bits as i32, (bits >> 32) as i32].map(|half| (f64::from(half) + 0.5) / 2_147_483_648.0);
            let squared_radius = x * x + y * y;
            (squared_radius < 1.0).then(|| {
                let factor = (-2.0 * libm::log(squared_radius) / squared_radius).sqrt();
                [x * factor, y * factor]
            })
        })
        .flatten()
        .flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redact_debug_output() {
        assert_eq!(format!("{:?}", Seed::from_bytes([7; 32])), "Seed(redacted)");
    }

    #[test]
    fn derive_distinct_values() {
        let seed = Seed::derive_stage_seed(1, 0);
        let values = std::collections::BTreeSet::from([
            *seed.as_bytes(),
            seed.get_commitment(),
            *Seed::derive_stage_seed(0, 1).as_bytes(),
            *seed.derive_child("a", 0).as_bytes(),
            *seed.derive_child("a", 1).as_bytes(),
            *seed.derive_child("b", 0).as_bytes(),
        ]);
        assert_eq!(values.len(), 6);
    }

    #[test]
    fn match_normal_moments() {
        let samples: Vec<f64> = RandomStream::new(&Seed::from_bytes([1; 32])).sample_normals().take(200_000).collect();
        for (order, expected, tolerance) in [(1, 0.0, 0.01), (2, 1.0, 0.02), (4, 3.0, 0.1)] {
            let moment = samples.iter().map(|sample| sample.powi(order)).sum::<f64>() / samples.len() as f64;
            assert!((moment - expected).abs() < tolerance, "moment of order {order} is {moment}");
        }
    }
}
