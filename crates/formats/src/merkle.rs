//! A binary Merkle tree, which lets one set of signatures certify a whole batch of assignments.

use crate::identity::compute_digest;

type Digest = [u8; 32];

/// Every level of the tree, from the leaves to the root. A node without a sibling is paired with itself.
pub struct MerkleTree(Vec<Vec<Digest>>);

/// Siblings are hashed in ascending order, so a proof needs no leaf index.
fn hash_siblings(first: Digest, second: Digest) -> Digest {
    compute_digest("shapeshift merkle node v1", &(first.min(second), first.max(second)))
}

/// Returns the root that `leaf` and its `proof` lead to.
pub fn compute_root(leaf: Digest, proof: &[Digest]) -> Digest {
    proof.iter().copied().fold(leaf, hash_siblings)
}

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let hash_level = |level: &Vec<Digest>| {
            (level.len() > 1)
                .then(|| level.chunks(2).map(|pair| hash_siblings(pair[0], pair[pair.len() - 1])).collect())
        };
        Self(std::iter::successors(Some(leaves), hash_level).collect())
    }

    /// Returns the root, or zeros for an empty tree.
    pub fn get_root(&self) -> Digest {
        self.0.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    pub fn get_leaf(&self, leaf_index: usize) -> Option<Digest> {
        self.0[0].get(leaf_index).copied()
    }

    pub fn get_proof(&self, leaf_index: usize) -> Vec<Digest> {
        let levels = self.0[..self.0.len() - 1].iter().enumerate();
        levels.map(|(height, level)| level[((leaf_index >> height) ^ 1).min(level.len() - 1)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_leads_to_the_root_only_from_its_leaf() {
        for leaf_count in 1..20_u8 {
            let tree = MerkleTree::new((0..leaf_count).map(|index| [index; 32]).collect());
            for index in 0..leaf_count {
                let proof = tree.get_proof(index.into());
                assert_eq!(compute_root([index; 32], &proof), tree.get_root());
                assert_ne!(compute_root([255; 32], &proof), tree.get_root());
            }
        }
    }
}
