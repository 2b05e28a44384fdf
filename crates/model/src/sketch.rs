//! Count sketches: random linear maps to a few values that preserve distances (`journal/verified-work.md`).

use serde::{Deserialize, Serialize};
use shapeshift_kernels::{add_values, run_vectorized};

use crate::numeric::{add_multiple, are_all_finite, compute_squared_norm};
use crate::sampler::mix_bits;

/// The norm of a sketch has a standard deviation of at most `1 / sqrt(2 * BUCKET_COUNT)`, or 6%.
const BUCKET_COUNT: usize = 128;
const SIGNS_PER_WORD: usize = 32;

/// The image of a vector under the linear map of one seed. The vector must be fixed before the seed is known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<f32>")]
pub struct Sketch(Vec<f32>);

impl Default for Sketch {
    fn default() -> Self {
        Self(vec![0.0; BUCKET_COUNT])
    }
}

impl TryFrom<Vec<f32>> for Sketch {
    type Error = String;

    fn try_from(values: Vec<f32>) -> Result<Self, String> {
        let is_valid = values.len() == BUCKET_COUNT && are_all_finite(&values);
        if is_valid { Ok(Self(values)) } else { Err(format!("a sketch must have {BUCKET_COUNT} finite values")) }
    }
}

impl Sketch {
    /// Bounds the size of a serialized sketch.
    pub const MAX_BYTE_COUNT: usize = 5 * (BUCKET_COUNT + 1);

    /// Each chunk of `values` gets random signs and a random cyclic shift.
    pub fn from_values(values: &[f32], seed: u64) -> Self {
        let (mut buckets, mut counter) = ([0.0; 2 * BUCKET_COUNT], 0);
        let mut draw_bits = || {
            counter += 1;
            mix_bits(seed ^ mix_bits(counter))
        };
        run_vectorized(
            #[inline(always)]
            || {
                for chunk in values.chunks(BUCKET_COUNT) {
                    let buckets = buckets[draw_bits() as usize % BUCKET_COUNT..].chunks_mut(SIGNS_PER_WORD);
                    for (buckets, values) in buckets.zip(chunk.chunks(SIGNS_PER_WORD)) {
                        let signs = draw_bits() as u32;
                        for (index, (bucket, value)) in buckets.iter_mut().zip(values).enumerate() {
                            *bucket += f32::from_bits(value.to_bits() ^ (signs.wrapping_shl(index as u32) & 1 << 31));
                        }
                    }
                }
            },
        );
        let (sums, wrapped) = buckets.split_at_mut(BUCKET_COUNT);
        add_values(sums, wrapped);
        Self(sums.to_vec())
    }

    pub fn as_slice(&self) -> &[f32] {
        &self.0
    }

    pub fn add_multiple(&mut self, factor: f32, other: &Self) {
        add_multiple(&mut self.0, factor, &other.0);
    }

    pub fn compute_norm(&self) -> f64 {
        compute_squared_norm(&self.0).sqrt()
    }
}

/// Returns the Euclidean distance between two vectors of one length.
pub fn compute_distance(left: &[f32], right: &[f32]) -> f64 {
    let differences = left.iter().zip(right).map(|(left, right)| f64::from(*left) - f64::from(*right));
    differences.map(|difference| difference * difference).sum::<f64>().sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sketch_is_linear_and_preserves_the_norms_of_dense_and_periodic_vectors() {
        let dense = vec![1.0; 5000];
        let periodic = Vec::from_iter((0..5000).map(|index| f32::from(index % BUCKET_COUNT == 3)));
        let sum = Vec::from_iter(periodic.iter().map(|value| 1.0 + 2.0 * value));
        for seed in 0..1000 {
            let [mut first, second, expected] = [&dense, &periodic, &sum].map(|values| {
                let sketch = Sketch::from_values(values, seed);
                let ratio = sketch.compute_norm() / compute_squared_norm(values).sqrt();
                assert!((0.7..1.3).contains(&ratio), "seed {seed} scales the norm by {ratio}");
                sketch
            });
            first.add_multiple(2.0, &second);
            assert_eq!(first, expected);
        }
    }
}
