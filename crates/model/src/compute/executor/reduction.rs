//! Sums weight gradients: over a replica's microbatches, then over the replicas' contributions to a shard.

use std::ops::Range;

use bytes::Bytes;

use super::Executor;
use crate::compute::compression::{compress_part, decompress_part};
use crate::compute::{
    AccumulateJob, Backend, ContainmentConfig, Device, EncodeJob, EncodedShard, JobError, PrepareJob, ReduceJob,
    ShardFormat, StageConfig,
};
use crate::numeric::join_ranges;
use crate::{ReductionCodec, Residual};

impl ShardFormat {
    fn finish_encoding(&self, codec: &ReductionCodec, (bytes, residual): (Vec<u8>, Residual)) -> EncodedShard {
        let is_compressed = self.is_compressed && matches!(codec, ReductionCodec::FixedWidth(_));
        EncodedShard { bytes: if is_compressed { compress_part(bytes) } else { bytes.into() }, residual }
    }
}

/// Inverts the entropy coding of [`ShardFormat::finish_encoding`].
pub(super) fn decompress_shard(codec: &ReductionCodec, shard: Bytes, blocks: &Range<usize>) -> Result<Bytes, String> {
    match codec {
        ReductionCodec::FixedWidth(codec) => decompress_part(shard, codec.get_byte_count(blocks.clone())),
        ReductionCodec::Whitened(_) => Ok(shard),
    }
}

impl<D: Device> Executor<D> {
    pub(super) fn execute_preparation(&self, PrepareJob(target): PrepareJob) -> Result<(), JobError> {
        let state = self.get_state(&target.state)?;
        self.device.prepare_weights(&state)?;
        // A large sum would add to the peak memory while the previous step's is alive.
        if D::get_host_state(&state).get_weights().retains_step_memory() {
            self.execute_accumulation(&AccumulateJob { target, tapes: Vec::new() })?;
        }
        Ok(())
    }

    pub(super) fn execute_accumulation(&self, AccumulateJob { target, tapes }: &AccumulateJob) -> Result<(), JobError> {
        let mut sum = match self.resources.take_optional(&target.sum)? {
            Some(sum) => sum,
            None => self.device.create_sum(&self.get_state(&target.state)?, target.max_deferred_byte_count)?,
        };
        for tape in tapes {
            self.device.add_microbatch(&mut sum, self.resources.take_transient(tape)?)?;
        }
        self.resources.put_transient(&target.sum, sum);
        Ok(())
    }

    pub(super) fn execute_encoding(&self, config: StageConfig, job: &EncodeJob) -> Result<Vec<EncodedShard>, JobError> {
        let (codec, parent) = (config.create_gradient_codec(), self.get_host_state(&job.parent)?);
        let residual = &parent.acquire_residual();
        let mut sum = self.resources.take_transient(&job.sum)?;
        let shards = Vec::from_iter(job.shards.iter().map(|shard| shard.blocks.clone()));
        let value_indices = codec.get_value_indices(join_ranges(shards.iter().cloned()));
        let gradient = self.device.complete_values(&mut sum, value_indices)?;
        let altered_gradient = self.fault_injector.alter_gradient(gradient);
        let gradient = altered_gradient.as_ref().unwrap_or(gradient);
        let (parts, mut errors) = codec.encode_shards(&parent, gradient, residual, &shards);
        self.resources.put_transient(&job.sum, sum);
        // The first part carries the rounding errors of all.
        let parts = job.shards.iter().zip(parts);
        Ok(parts.map(|(shard, bytes)| shard.finish_encoding(&codec, (bytes, std::mem::take(&mut errors)))).collect())
    }
}

/// If the sum is invalid, the error names the contribution with the largest norm.
pub(super) fn reduce_contributions(config: StageConfig, job: ReduceJob) -> Result<EncodedShard, JobError> {
    let (codec, blocks) = (config.create_gradient_codec(), &job.shard.blocks);
    let parts = job.contributions.into_iter().enumerate().map(|(index, part)| {
        decompress_shard(&codec, part, blocks).map_err(|reason| JobError::InvalidContribution { index, reason })
    });
    let parts = parts.collect::<Result<Vec<_>, _>>()?;
    let parts: Vec<_> = parts.iter().map(|part| &part[..]).collect();
    let sum = codec.reduce(&parts, blocks.clone()).map_err(|error| error.to_string());
    let sum = sum.and_then(|sum| check_norm(&codec, config.containment, &sum.0, blocks.clone()).map(|()| sum));
    sum.map(|sum| job.shard.finish_encoding(&codec, sum)).map_err(|reason| {
        let norms = parts.iter().map(|part| codec.compute_norm(part, blocks.clone()).unwrap_or(f64::INFINITY));
        let largest = norms.enumerate().max_by(|left, right| left.1.total_cmp(&right.1));
        JobError::InvalidContribution { index: largest.map_or(0, |(index, _)| index), reason }
    })
}

/// Returns the encoded `blocks` in a shard that may be entropy-coded, if they are finite and within the norm limit.
pub fn verify_shard(
    codec: &ReductionCodec,
    limits: &ContainmentConfig,
    shard: Bytes,
    blocks: Range<usize>,
) -> Result<Bytes, String> {
    let bytes = decompress_shard(codec, shard, &blocks)?;
    check_norm(codec, limits, &bytes, blocks).map(|()| bytes)
}

fn check_norm(
    codec: &ReductionCodec,
    limits: &ContainmentConfig,
    bytes: &[u8],
    blocks: Range<usize>,
) -> Result<(), String> {
    let norm = codec.compute_norm(bytes, blocks).map_err(|error| error.to_string())?;
    limits.check_weight_gradient(norm).map_err(|error| error.to_string())
}
