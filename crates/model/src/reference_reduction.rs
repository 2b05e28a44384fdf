//! The reduction among the emulated replicas of a [`crate::ReferenceTrainer`].

use rayon::prelude::*;

use crate::{CodecConfig, GradientSum, ModelError, ReductionCodec, Residual, StageState};

const MAX_SHARD_BYTE_COUNT: usize = 512 << 10;

/// Returns the encoded total of the replicas' `sums`, and each replica's next residual. `residuals` may be empty.
pub(crate) fn reduce_sums(
    parent: &StageState,
    config: &CodecConfig,
    sums: &[&GradientSum],
    residuals: &[Residual],
) -> Result<(Vec<u8>, Vec<Residual>), ModelError> {
    let weights = parent.get_weights();
    let codec = ReductionCodec::new(weights.get_config(), weights.get_stage_index(), config);
    let (block_count, empty_residual) = (codec.get_block_count(), Residual::default());
    let shard_length = codec.count_fitting_blocks(MAX_SHARD_BYTE_COUNT).min(block_count / sums.len() + 1);
    let shards = (0..block_count).into_par_iter().step_by(shard_length).map(|start| {
        let blocks = start..block_count.min(start + shard_length);
        let residuals = residuals.iter().chain(std::iter::repeat(&empty_residual));
        let encode_sum = |(sum, residual)| codec.encode(parent, sum, residual, blocks.clone());
        let (mut parts, mut errors): (Vec<_>, Vec<_>) = sums.iter().copied().zip(residuals).map(encode_sum).unzip();
        if parts.len() > 1 {
            let (total, owner_errors) = codec.reduce(&Vec::from_iter(parts.iter().map(Vec::as_slice)), blocks)?;
            errors[start / shard_length % sums.len()].add_residual(owner_errors);
            parts[0] = total;
        }
        Ok((parts.swap_remove(0), errors))
    });
    let (mut gradient, mut next_residuals) = (Vec::new(), vec![Residual::default(); sums.len()]);
    for (shard, errors) in shards.collect::<Result<Vec<_>, ModelError>>()? {
        gradient.extend(shard);
        next_residuals.iter_mut().zip(errors).for_each(|(residual, errors)| residual.add_residual(errors));
    }
    Ok((gradient, next_residuals))
}
