//! Short encodings of the member lists in saves and plans, which the coordinator sends to every voter and lead.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{MemberId, Share};

/// A set of members as the differences between consecutive IDs, which mostly fit one byte.
pub(super) mod member_set {
    use super::*;

    pub fn serialize<S: Serializer>(members: &BTreeSet<MemberId>, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_id = 0;
        let gaps: Vec<u32> = members.iter().map(|id| id.0 - std::mem::replace(&mut previous_id, id.0)).collect();
        gaps.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<MemberId>, D::Error> {
        let mut id = 0u32;
        let add_gap = |gap| {
            id = id.wrapping_add(gap);
            MemberId(id)
        };
        Ok(Vec::<u32>::deserialize(deserializer)?.into_iter().map(add_gap).collect())
    }
}

/// Shares as runs that differ only in their members, whose IDs are differences too.
pub(super) mod shares {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Run {
        microbatch_count: u32,
        /// Twice the shard weight, plus 1 if the shares are active.
        weight_and_activity: u32,
        gaps: Vec<i32>,
    }

    pub fn serialize<S: Serializer>(shares: &[Share], serializer: S) -> Result<S::Ok, S::Error> {
        let get_key = |share: &Share| (share.microbatch_count, share.shard_weight, share.is_active);
        let mut previous_id = 0;
        let mut get_gap =
            |Share { member_id: MemberId(id), .. }: &Share| id.wrapping_sub(std::mem::replace(&mut previous_id, *id));
        let runs = shares.chunk_by(|first, second| get_key(first) == get_key(second)).map(|run| Run {
            microbatch_count: run[0].microbatch_count,
            weight_and_activity: 2 * u32::from(run[0].shard_weight) + u32::from(run[0].is_active),
            gaps: run.iter().map(|share| get_gap(share).cast_signed()).collect(),
        });
        runs.collect::<Vec<_>>().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Share>, D::Error> {
        let (mut shares, mut id) = (Vec::new(), 0u32);
        for Run { microbatch_count, weight_and_activity, gaps } in Vec::deserialize(deserializer)? {
            let shard_weight = u16::try_from(weight_and_activity / 2).map_err(serde::de::Error::custom)?;
            let is_active = weight_and_activity % 2 == 1;
            for gap in gaps {
                id = id.wrapping_add_signed(gap);
                shares.push(Share { member_id: MemberId(id), microbatch_count, shard_weight, is_active });
            }
        }
        Ok(shares)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode_versioned, encode_versioned};
    use crate::version::Digest;
    use crate::{StagePlan, StageSave};

    /// One of 32 stages with 64 replicas.
    fn list_stage_members() -> impl Iterator<Item = MemberId> {
        (0..64).map(|index| MemberId(32 * index + index % 7))
    }

    #[test]
    fn encode_a_holder_in_one_byte() {
        let save = StageSave { parent_digest: None, digest: Digest([0; 32]), holders: list_stage_members().collect() };
        let bytes = postcard::to_stdvec(&save).unwrap();
        assert_eq!(bytes.len(), 34 + 64);
        assert_eq!(postcard::from_bytes::<StageSave>(&bytes).unwrap().holders, save.holders);
    }

    #[test]
    fn encode_an_equal_share_in_one_byte_and_restore_any_other() {
        let build_share = |member_id| Share { member_id, microbatch_count: 16, shard_weight: 8, is_active: true };
        let mut plan = StagePlan { shares: list_stage_members().map(build_share).collect(), ..StagePlan::default() };
        assert!(postcard::to_stdvec(&plan).unwrap().len() < 64 + 16);

        plan.shares.swap(3, 40);
        (plan.shares[5].is_active, plan.shares[6].shard_weight, plan.shares[7].microbatch_count) = (false, u16::MAX, 0);
        plan.shares[8].member_id = MemberId(u32::MAX);
        plan.takeover_weights = vec![127; 64];
        assert_eq!(decode_versioned::<StagePlan>(&encode_versioned(&plan)).unwrap(), plan);
    }
}
