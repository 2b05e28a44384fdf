//! Follows the replicas' exact gradient sums through the encoded bytes of a reduction.
//!
//! The default whitening adds more noise to a tiny model's gradient than a lost microbatch does. The checker therefore
//! compares the sums from which a version's shards were encoded, not their rounded values (`journal/simulator.md`).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use shapeshift_model::compute::*;
use shapeshift_model::{CodecConfig, GradientSum, ReductionCodec, Residual, StageState, compute_squared_norm};

use crate::faulty_device::FaultyDevice;

/// Shards of one matrix may come from sums that were accumulated in different orders.
const MAX_RELATIVE_SQUARED_DIFFERENCE: f64 = 1e-8;

/// The exact gradient of the whole matrices that one shard overlaps.
#[derive(Clone)]
struct ShardSum {
    /// The digest of the version that the step updates.
    parent_digest: [u8; 32],
    offset: usize,
    /// NaN where the shard's bytes do not determine the value.
    values: Vec<f32>,
}

impl ShardSum {
    /// Shards of unused embedding rows have equal bytes although the rest of their matrices differs.
    fn mask_differences(&mut self, other: &Self) {
        let limit = MAX_RELATIVE_SQUARED_DIFFERENCE * compute_squared_norm(&self.values) / self.values.len() as f64;
        for (value, other) in self.values.iter_mut().zip(&other.values) {
            if other.is_nan() || f64::from(*value - other).powi(2) > limit {
                *value = f32::NAN;
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct UnroundedSums {
    shards: BTreeMap<Bytes, ShardSum>,
    /// The learning-rate scale and the shards of each update, by the digest of its result.
    updates: BTreeMap<[u8; 32], (f32, Vec<ShardSum>)>,
}

impl UnroundedSums {
    /// Returns what `result` would be if its reduction had not rounded.
    pub fn repeat_update(
        &self,
        config: StageConfig,
        parent: &StageState,
        result: &StageState,
    ) -> Result<StageState, String> {
        let (learning_rate_scale, shards) =
            self.updates.get(&result.get_digest()).ok_or("no replica has reduced its gradient")?;
        let mut gradient = GradientSum::new(parent.get_weights());
        for ShardSum { offset, values, .. } in shards {
            let pairs = gradient.as_mut_slice()[*offset..].iter_mut().zip(values);
            pairs.filter(|(_, value)| !value.is_nan()).for_each(|(slot, value)| *slot = *value);
        }
        for ShardSum { offset, values, .. } in shards {
            let pairs = values.iter().zip(&gradient.as_slice()[*offset..]).filter(|(own, _)| !own.is_nan());
            let (values, differences): (Vec<f32>, Vec<f32>) = pairs.map(|(own, other)| (*own, own - other)).unzip();
            if compute_squared_norm(&differences) > MAX_RELATIVE_SQUARED_DIFFERENCE * compute_squared_norm(&values) {
                return Err(format!("the shards of the matrix at offset {offset} come from different sums"));
            }
        }
        let codec = ReductionCodec::new(config.model, config.stage_index, &CodecConfig::UNCOMPRESSED);
        let (bytes, _) = codec.encode(parent, &gradient, &Residual::default(), 0..codec.get_block_count());
        let result = parent.apply_update(
            &config.get_stage_optimizer(),
            &CodecConfig::UNCOMPRESSED,
            *learning_rate_scale,
            &bytes,
        );
        result.map_err(|error| error.to_string())
    }
}

/// Runs jobs on `backend`, and records their reductions in `sums`.
pub(crate) struct RecordingBackend<'a> {
    pub backend: &'a Executor<FaultyDevice>,
    pub sums: &'a Mutex<UnroundedSums>,
}

macro_rules! delegate_jobs {
    ($($method:ident($job:ty);)*) => {$(
        fn $method(&self, config: StageConfig, job: $job) -> Result<<$job as Job>::Output, JobError> {
            self.backend.$method(config, job)
        }
    )*};
}

impl Backend for RecordingBackend<'_> {
    fn encode_shards(&self, config: StageConfig, job: EncodeJob) -> Result<Vec<EncodedShard>, JobError> {
        let codec = config.create_gradient_codec();
        let ranges = Vec::from_iter(job.shards.iter().map(|shard| codec.get_value_indices(shard.blocks.clone())));
        let parent = job.parent.clone();
        let shards = self.backend.encode_shards(config, job)?;
        let parent_digest = self.backend.get_host_state(&parent)?.get_digest();
        let values = self.backend.get_device().last_completed_sum.lock().unwrap();
        for (shard, range) in shards.iter().zip(ranges) {
            let mut sum = ShardSum { parent_digest, offset: range.start, values: values[range].to_vec() };
            let recorded_shards = &mut self.sums.lock().unwrap().shards;
            // A repeated step whose parent differs slightly gives equal bytes for other values, which replace the earlier ones.
            let is_same_step =
                |earlier: &&ShardSum| (earlier.parent_digest, earlier.offset) == (parent_digest, sum.offset);
            if let Some(earlier) = recorded_shards.get(&shard.bytes).filter(is_same_step) {
                sum.mask_differences(earlier);
            }
            recorded_shards.insert(shard.bytes.clone(), sum);
        }
        Ok(shards)
    }

    fn reduce_shard(&self, config: StageConfig, job: ReduceJob) -> Result<EncodedShard, JobError> {
        let shards = &mut self.sums.lock().unwrap().shards;
        let total =
            job.contributions.iter().filter_map(|bytes| shards.get(bytes).cloned()).reduce(|mut total, part| {
                total.values.iter_mut().zip(part.values).for_each(|(total, value)| *total += value);
                total
            });
        let shard = self.backend.reduce_shard(config, job)?;
        shards.extend(total.map(|total| (shard.bytes.clone(), total)));
        Ok(shard)
    }

    fn derive_state(&self, config: StageConfig, job: DeriveJob) -> Result<DerivedState, JobError> {
        let DeriveJob::Update { inputs, .. } = &job else { return self.backend.derive_state(config, job) };
        let mut sums = self.sums.lock().unwrap();
        // A fetched update consists of chunks, and is already recorded.
        let shards: Option<Vec<_>> = inputs.shards.iter().map(|bytes| sums.shards.get(bytes).cloned()).collect();
        let update = shards.map(|shards| (inputs.learning_rate_scale, shards));
        let derived = self.backend.derive_state(config, job)?;
        sums.updates.extend(update.map(|update| (derived.digest, update)));
        Ok(derived)
    }

    fn get_host_state(&self, state: &StateId) -> Result<Arc<StageState>, JobError> {
        self.backend.get_host_state(state)
    }

    fn take_garbage(&self) -> Garbage {
        self.backend.take_garbage()
    }

    delegate_jobs! {
        encode_snapshot(SnapshotJob);
        advance_update(PartialUpdateJob);
        warm_up_passes(WarmUpJob);
        prepare_step(PrepareJob);
        run_forward(ForwardJob);
        run_backward(BackwardJob);
        run_loss(LossJob);
        accumulate_gradients(AccumulateJob);
        sketch_gradient(SketchJob);
        check_work(CheckJob);
        run_inference(InferenceJob);
    }
}
