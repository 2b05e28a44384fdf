//! A keyed permutation that needs no table, so that a corpus of any size can be shuffled.

const ROUND_COUNT: u64 = 6;

/// The sequence order of one pass over the corpus: a Feistel network with cycle walking.
pub(crate) struct Permutation {
    key: [u8; 32],
    length: u64,
}

impl Permutation {
    /// Creates the permutation of `0..length` for one pass.
    pub(crate) fn new(data_seed: &[u8; 32], pass_index: u64, length: u64) -> Self {
        Self { key: blake3::keyed_hash(data_seed, &pass_index.to_le_bytes()).into(), length }
    }

    /// Maps `index`, which must be below `length`, to its shuffled position.
    pub(crate) fn permute_index(&self, mut index: u64) -> u64 {
        let half_bit_count = (u64::BITS - self.length.leading_zeros()).div_ceil(2);
        let mask = (1 << half_bit_count) - 1;
        loop {
            let (mut left, mut right) = (index >> half_bit_count, index & mask);
            for round_index in 0..ROUND_COUNT {
                (left, right) = (right, left ^ (self.hash_value(round_index, right) & mask));
            }
            index = left << half_bit_count | right;
            if index < self.length {
                return index;
            }
        }
    }

    /// Returns a pseudorandom offset below `limit`, which moves the sequence boundaries between passes.
    pub(crate) fn get_offset(&self, limit: u64) -> u64 {
        self.hash_value(ROUND_COUNT, 0) % limit
    }

    fn hash_value(&self, round_index: u64, value: u64) -> u64 {
        let hash = blake3::keyed_hash(&self.key, [round_index, value].map(u64::to_le_bytes).as_flattened());
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn permutation_is_a_bijection(seed: [u8; 32], length in 1..600u64) {
            let permutation = Permutation::new(&seed, 0, length);
            let mut positions: Vec<u64> = (0..length).map(|index| permutation.permute_index(index)).collect();
            positions.sort_unstable();
            proptest::prop_assert!(positions.into_iter().eq(0..length));
        }
    }
}
