//! Bounds the host memory of a replica under given [`MemoryLimits`]. Admission, the budget and `estimate` share it.

use shapeshift_backend_gpu::{DeviceWorkload, ElementType};
use shapeshift_model::{Layout, MatrixLayout, MatrixRole, ReductionCodec, StageSizes, get_encoded_byte_count};
use shapeshift_protocol::ledger::disk_budget::LOG_BYTES_PER_PARAMETER;
use shapeshift_protocol::ledger::serving::get_cache_bytes;
use shapeshift_protocol::{MemoryLimits, RunConfig};

use crate::settings::Limits;

/// Code, stacks, connections, the ledger and the tokenizer.
const BASE_BYTES: usize = 96 << 20;
/// A GPU's driver, its compiler and the staging memory.
const GPU_DRIVER_BYTES: usize = 512 << 20;
const MAX_SCRATCH_BYTES: usize = 128 << 20;
/// More tapes in a step, or more weight tapes, need an explicit `--max-memory`.
const DEFAULT_TAPE_BYTES: usize = 1 << 30;
const MAX_DEFERRED_BYTES: usize = 512 << 20;
/// Scoring pins up to this many versions besides the required ones.
const SCORED_VERSION_COUNT: usize = 2;
/// Verification keeps at least one closed step, and further ones up to these limits.
const MAX_CLOSED_STEP_COUNT: usize = 16;
const MAX_CLOSED_STEP_BYTES: usize = 24 << 20;
const MIN_CACHE_BYTES: usize = 16 << 20;
/// One shard's entry in a manifest, in its JSON text while that is parsed or served, and in the indices of the shards.
const MANIFEST_BYTES_PER_SHARD: usize = 640;
/// A share is rounded up to a multiple of this fraction of the equal one, so that the limits rarely change with a plan.
const SHARE_FRACTION_DIVISOR: usize = 4;
/// The required memory covers the tensors of the whole batch, up to this size for one step.
const MIN_TENSOR_BYTES: usize = 2 << 20;
/// The resolution of the limits between the minimal and the preferred ones.
const LEVEL_COUNT: usize = 256;

/// Where a replica computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Processor {
    pub thread_count: usize,
    pub has_gpu: bool,
    /// Whether passes on the CPU pack the weights in bf16.
    pub has_bf16: bool,
}

impl Processor {
    pub(crate) fn describe_local(config: &RunConfig, limits: &Limits, has_gpu: bool) -> Self {
        Self { thread_count: limits.get_thread_count().get(), has_gpu, has_bf16: config.model.has_bf16_passes() }
    }
}

/// What a replica learns only after its admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReplicaWorkload {
    /// The shards in the manifests of its open datasets.
    pub shard_count: usize,
    /// The tokens of its share of a batch beyond an equal share.
    pub extra_token_count: usize,
    /// The checkpoints that wait in memory after a failed write.
    pub unwritten_checkpoint_count: usize,
    /// The published checkpoints that it may hold.
    pub published_model_count: usize,
}

fn count_equal_share_tokens(config: &RunConfig, stage_index: usize) -> usize {
    config.training.batch_tokens.div_ceil(config.placement.get_formation_size(stage_index))
}

impl ReplicaWorkload {
    pub fn count_manifest_bytes(&self) -> usize {
        self.shard_count * MANIFEST_BYTES_PER_SHARD
    }

    pub fn new(config: &RunConfig, stage_index: usize, microbatch_count: usize, shard_count: usize) -> Self {
        let (equal_count, microbatch_tokens) =
            (count_equal_share_tokens(config, stage_index), config.get_microbatch_tokens());
        let extra_count = (microbatch_count * microbatch_tokens).saturating_sub(equal_count);
        // A batch that the replicas cannot divide evenly leaves some of them part of a microbatch more.
        let extra_count = if extra_count < microbatch_tokens { 0 } else { extra_count };
        Self {
            shard_count,
            extra_token_count: extra_count.next_multiple_of(equal_count.div_ceil(SHARE_FRACTION_DIVISOR)),
            ..Self::default()
        }
    }
}

#[derive(Clone)]
pub struct MemoryModel<'a> {
    config: &'a RunConfig,
    stage_index: usize,
    processor: Processor,
    sizes: StageSizes,
    encoded_gradient_bytes: usize,
    version_bytes: usize,
    /// The scratch space of an update or a fold.
    update_bytes: usize,
    workload: ReplicaWorkload,
}

/// Returns the sum of the `count` largest results of `count_bytes` for the trainable matrices of `layout`.
fn sum_largest(layout: &Layout, count: usize, count_bytes: impl Fn(&MatrixLayout) -> usize) -> usize {
    let mut byte_counts = Vec::from_iter(layout.get_trainable_matrices().iter().map(count_bytes));
    byte_counts.sort_unstable();
    byte_counts.iter().rev().take(count).sum()
}

impl<'a> MemoryModel<'a> {
    pub fn new(config: &'a RunConfig, stage_index: usize, processor: Processor) -> Self {
        let sizes = StageSizes::new(&config.model, stage_index, config.get_microbatch_tokens());
        let codec = ReductionCodec::new(&config.model, stage_index, &config.codec);
        let encoded_gradient_bytes = codec.estimate_byte_count() as usize;
        // Error feedback takes a byte for each value that the replica contributes, and one for each that it sums. The
        // whitening directions take up to a quarter.
        let (error_bytes, direction_bytes) = match codec {
            ReductionCodec::Whitened(_) => {
                let count = sizes.trainable_count;
                (count + count / config.placement.get_formation_size(stage_index), count / 4)
            }
            ReductionCodec::FixedWidth(_) => (0, 0),
        };
        let layout = Layout::new(&config.model, stage_index);
        let count_scratch_bytes = |matrix: &MatrixLayout| {
            let value_count = matrix.get_range().len();
            let is_adam = matches!(matrix.role, MatrixRole::Embedding | MatrixRole::Head);
            let decoded_bytes = if config.codec.rounds_state(&layout) { 6 * value_count } else { 0 };
            decoded_bytes
                + 4 * if is_adam || processor.has_gpu { value_count } else { StageSizes::count_muon_values(matrix) }
        };
        let parallel_count = processor.thread_count.min(config.codec.count_parallel_matrices(&layout));
        let mut update_bytes = sum_largest(&layout, parallel_count, count_scratch_bytes);
        if processor.has_gpu {
            // A stripe of the gradient sum spans two large matrices, unless the stage is small.
            update_bytes += sum_largest(&layout, 2, |matrix| 4 * matrix.get_range().len());
        }
        let version_bytes = if config.has_compact_state(stage_index) {
            // Only the newest two versions keep their errors, and a fold copies no matrix.
            update_bytes += 2 * error_bytes;
            config.estimate_snapshot_bytes(stage_index) as usize + direction_bytes / 2
        } else {
            let byte_count = 4 * sizes.parameter_count
                + 2 * sizes.trainable_count
                + error_bytes
                + direction_bytes
                + encoded_gradient_bytes;
            update_bytes = update_bytes.max(byte_count);
            byte_count
        };
        let workload = ReplicaWorkload::default();
        Self { config, stage_index, processor, sizes, encoded_gradient_bytes, version_bytes, update_bytes, workload }
    }

    pub(super) fn get_config(&self) -> &RunConfig {
        self.config
    }

    pub(crate) fn set_workload(&mut self, workload: ReplicaWorkload) {
        self.workload = workload;
    }

    /// Lowers the workload's share to `max_count` microbatches, because the replica refuses a larger one.
    pub(super) fn limit_share(&mut self, max_count: u32) {
        let token_count = (max_count as usize).saturating_mul(self.config.get_microbatch_tokens());
        let max_extra_count = token_count.saturating_sub(count_equal_share_tokens(self.config, self.stage_index));
        self.workload.extra_token_count = self.workload.extra_token_count.min(max_extra_count);
    }

    /// Returns the memory with which the replica delays no step, although it recomputes every tape, and can take
    /// [`Self::count_required_microbatches`]. It includes the published models, and before the first publication the room
    /// for one.
    pub fn estimate_required_bytes(&self) -> u64 {
        let mut model = self.clone();
        model.workload.published_model_count = self.workload.published_model_count.max(1);
        model.estimate_lowest_bytes().max(model.estimate_share_bytes(self.count_required_microbatches()))
    }

    /// Returns the memory with which the selected limits hold the workload's published models and one answer of
    /// `context_length` tokens, with its drafts. `None` means that admission has already required that much.
    pub(super) fn estimate_publication_bytes(&self, context_length: usize) -> Option<u64> {
        let config = self.config;
        let row_count = context_length + config.serving.get_draft_token_count(&config.model, 1, 1.0);
        let cache_bytes = get_cache_bytes(&config.model, row_count.min(config.get_max_cache_length()));
        let level = (0..LEVEL_COUNT).find(|level| self.interpolate_limits(*level).cache_byte_count >= cache_bytes);
        let limits = self.interpolate_limits(level.unwrap_or(LEVEL_COUNT));
        let needs_more_cache = level != Some(0) && context_length > config.model.sequence_length;
        let cache_peak_bytes = needs_more_cache.then(|| self.estimate_peak_bytes(&limits));
        cache_peak_bytes.max((self.workload.published_model_count > 1).then(|| self.estimate_required_bytes()))
    }

    /// Returns the memory for the workload under the required limits.
    fn estimate_lowest_bytes(&self) -> u64 {
        let published_model_count = self.workload.published_model_count;
        self.estimate_peak_bytes(&MemoryLimits { published_model_count, ..self.interpolate_limits(0) })
    }

    /// Returns the share of a replica whose stage has half of its formation size, so that training outlasts the loss of
    /// any minority.
    pub(crate) fn count_required_microbatches(&self) -> u32 {
        let (config, batch_count) = (self.config, self.config.get_microbatch_count() as usize);
        let worker_count = config.placement.get_formation_size(self.stage_index).div_ceil(2);
        let min_count = MIN_TENSOR_BYTES / self.count_row_bytes(config.get_microbatch_tokens()).max(1);
        batch_count.div_ceil(worker_count).max(min_count).min(batch_count) as u32
    }

    fn with_share(&self, microbatch_count: u32) -> Self {
        let mut model =
            Self { workload: ReplicaWorkload { extra_token_count: usize::MAX, ..self.workload }, ..self.clone() };
        model.limit_share(microbatch_count);
        model
    }

    /// Returns the memory for a share of `microbatch_count` under the required limits.
    fn estimate_share_bytes(&self, microbatch_count: u32) -> u64 {
        self.with_share(microbatch_count).estimate_lowest_bytes()
    }

    /// Returns the largest share that fits in `budget_bytes`, or 0 if an equal one does not.
    pub(crate) fn count_max_microbatches(&self, budget_bytes: u64) -> u32 {
        self.find_largest_share(|count| self.estimate_share_bytes(count) <= budget_bytes)
    }

    /// Like [`Self::count_max_microbatches`], for a replica that does nothing but train.
    pub(super) fn count_trainable_microbatches(&self, budget_bytes: u64) -> u32 {
        let model = Self { workload: ReplicaWorkload::default(), ..self.clone() };
        let limits = MemoryLimits {
            unsaved_update_count: 1,
            pinned_version_count: 0,
            cache_byte_count: 0,
            ..self.interpolate_limits(0)
        };
        self.find_largest_share(|count| model.with_share(count).estimate_peak_bytes(&limits) <= budget_bytes)
    }

    fn find_largest_share(&self, is_permitted: impl Fn(u32) -> bool) -> u32 {
        let (mut lower, mut upper) = (0, self.config.get_microbatch_count());
        while lower < upper {
            let count = upper - (upper - lower) / 2;
            (lower, upper) = if is_permitted(count) { (count, upper) } else { (lower, count - 1) };
        }
        lower
    }

    /// Returns how many checkpoints may wait in memory after a failed write, with `surplus_bytes` beyond the requirement.
    pub(crate) fn count_max_unwritten_checkpoints(&self, surplus_bytes: u64) -> usize {
        self.workload.unwritten_checkpoint_count.max(1) + surplus_bytes as usize / self.version_bytes
    }

    /// Returns the memory that the replica may use without `--max-memory`.
    pub fn estimate_preferred_bytes(&self) -> u64 {
        self.estimate_peak_bytes(&self.interpolate_limits(LEVEL_COUNT)).max(self.estimate_required_bytes())
    }

    /// Returns the memory that the stage needs on a GPU whose fastest operands have `operand_type`.
    pub fn estimate_gpu_bytes(&self, operand_type: ElementType) -> u64 {
        self.describe_device_workload().estimate_memory_bytes(operand_type) as u64
    }

    /// Returns the further weight tapes of each step on a GPU of `gpu_bytes`.
    pub(crate) fn count_spare_weight_tapes(&self, gpu_bytes: usize) -> usize {
        self.describe_device_workload().count_spare_weight_tapes(gpu_bytes) / self.count_computing_steps()
    }

    fn describe_device_workload(&self) -> DeviceWorkload<'_> {
        let (model, microbatch_tokens) = (&self.config.model, self.config.get_microbatch_tokens());
        DeviceWorkload {
            model,
            stage_index: self.stage_index,
            microbatch_tokens,
            step_count: self.count_computing_steps(),
        }
    }

    /// Returns the memory for reading a snapshot and a full log, and for replaying the log.
    pub fn estimate_restoration_bytes(&self) -> u64 {
        let log_bytes = (LOG_BYTES_PER_PARAMETER + 4) * self.sizes.parameter_count as u64;
        (BASE_BYTES / 2) as u64 + 3 * self.config.estimate_snapshot_bytes(self.stage_index) + log_bytes
    }

    /// Bounds the buffer pools of two threads, and likewise the partly used pages of the allocator.
    fn get_scratch_bytes(&self) -> usize {
        MAX_SCRATCH_BYTES.min(64 * self.sizes.parameter_count + 8 * self.sizes.host_weight_tape_value_count)
    }

    /// Returns the largest limits that fit in `budget_bytes`, or else the lowest ones without training work.
    pub fn select_limits(&self, budget_bytes: u64) -> MemoryLimits {
        let required = MemoryLimits { published_model_count: 0, ..self.interpolate_limits(0) };
        let reduced =
            (1..required.unsaved_update_count).map(|count| MemoryLimits { unsaved_update_count: count, ..required });
        let with_fewer_models = (0..self.workload.published_model_count).flat_map(|count| {
            // The first published model precedes the pinned versions, whose absence ends only long answers.
            let version_counts = self.config.count_min_serving_versions()..required.pinned_version_count;
            let with_first_model = version_counts.filter(move |_| count == 0).map(move |pinned_version_count| {
                MemoryLimits { published_model_count: 1, pinned_version_count, ..required }
            });
            std::iter::once(MemoryLimits { published_model_count: count, ..required }).chain(with_first_model)
        });
        let mut candidates =
            reduced.chain(with_fewer_models).chain((0..=LEVEL_COUNT).map(|level| self.interpolate_limits(level)));
        let lowest = MemoryLimits { microbatch_token_count: 0, ..candidates.clone().next().unwrap_or(required) };
        let mut limits = candidates.rfind(|limits| self.estimate_peak_bytes(limits) <= budget_bytes).unwrap_or(lowest);
        let surplus_bytes = budget_bytes.saturating_sub(self.estimate_preferred_bytes());
        limits.tape_byte_count += surplus_bytes as usize / (2 * self.count_computing_steps());
        limits
    }

    /// Returns `limits` with at most `byte_count` for the tapes and weight tapes of all steps.
    pub fn limit_tapes(&self, limits: MemoryLimits, byte_count: u64) -> MemoryLimits {
        let step_bytes = byte_count as usize / self.count_computing_steps();
        let operand_bytes = step_bytes / 8;
        let weight_tape_count =
            (operand_bytes / self.get_weight_tape_bytes()).max(DeviceWorkload::count_weight_tapes(1));
        MemoryLimits {
            tape_byte_count: limits.tape_byte_count.min(step_bytes - 2 * operand_bytes),
            weight_tape_count: limits.weight_tape_count.min(weight_tape_count),
            deferred_byte_count: limits.deferred_byte_count.min(operand_bytes),
            ..limits
        }
    }

    /// Level 0 gives the required limits, and `LEVEL_COUNT` the preferred ones.
    fn interpolate_limits(&self, level: usize) -> MemoryLimits {
        let Self { config, stage_index, processor, .. } = *self;
        let interpolate =
            |required: usize, preferred: usize| required + preferred.saturating_sub(required) * level / LEVEL_COUNT;
        let weight_tape_bytes = self.get_weight_tape_bytes();
        let step_bytes = weight_tape_bytes.saturating_mul(config.get_microbatch_count() as usize);
        let tape_bytes = step_bytes.min(DEFAULT_TAPE_BYTES);
        let cache_bytes = config.get_node_cache_bytes();
        let required_cache_bytes = 2 * get_cache_bytes(&config.model, config.model.sequence_length);
        let required_update_count = config.get_max_depth().saturating_sub(config.get_max_lag(stage_index)).max(1);
        MemoryLimits {
            tape_byte_count: interpolate(0, tape_bytes),
            microbatch_token_count: config.get_microbatch_tokens(),
            weight_tape_count: if processor.has_gpu {
                DeviceWorkload::count_weight_tapes(self.count_computing_steps())
            } else {
                interpolate(1, tape_bytes / weight_tape_bytes)
            },
            deferred_byte_count: if processor.has_gpu { 0 } else { interpolate(0, step_bytes.min(MAX_DEFERRED_BYTES)) },
            unsaved_update_count: interpolate(
                required_update_count as usize,
                config.training.max_unsaved_steps as usize,
            ),
            pinned_version_count: config.count_required_serving_versions() + interpolate(0, SCORED_VERSION_COUNT),
            published_model_count: self.workload.published_model_count,
            closed_step_count: (MAX_CLOSED_STEP_BYTES / self.count_closed_step_bytes()).clamp(1, MAX_CLOSED_STEP_COUNT),
            cache_byte_count: interpolate(required_cache_bytes.max(MIN_CACHE_BYTES).min(cache_bytes), cache_bytes),
            pool_byte_count: interpolate(
                self.get_scratch_bytes() / 2,
                MAX_SCRATCH_BYTES * (3 + processor.thread_count) / 4,
            ),
            ..MemoryLimits::UNLIMITED
        }
    }

    /// Returns the number of steps whose passes can be under way at the same time.
    fn count_computing_steps(&self) -> usize {
        self.config.get_max_lag(self.stage_index) as usize + 1
    }

    fn get_weight_tape_bytes(&self) -> usize {
        4 * self.sizes.host_weight_tape_value_count
    }

    pub fn estimate_peak_bytes(&self, limits: &MemoryLimits) -> u64 {
        let (has_work, closed_step_bytes) = (limits.microbatch_token_count > 0, self.count_closed_step_bytes());
        let parts = [
            BASE_BYTES + self.get_scratch_bytes() + limits.pool_byte_count,
            self.count_version_bytes(limits),
            self.count_pass_bytes(limits),
            self.count_transition_bytes(),
            usize::from(has_work) * self.count_open_steps(limits) * self.count_tensor_bytes(),
            // Unlike the product with `closed_step_count`, this bound grows with the share.
            usize::from(has_work && self.config.training.verify_work)
                * MAX_CLOSED_STEP_BYTES.clamp(closed_step_bytes, MAX_CLOSED_STEP_COUNT * closed_step_bytes),
            // The first one takes the memory of a transfer, which waits meanwhile.
            self.workload.unwritten_checkpoint_count.saturating_sub(1) * self.version_bytes,
            limits.cache_byte_count + self.count_shift_bytes(limits.cache_byte_count),
            self.workload.count_manifest_bytes(),
            // The file and the state of a checkpoint that is being transferred or, without a GPU, the gradient sums of a
            // proof and a check, and the check's perturbed weights.
            (2 * self.config.estimate_snapshot_bytes(self.stage_index) as usize)
                .max(usize::from(!self.processor.has_gpu) * 12 * self.sizes.parameter_count),
        ];
        self.estimate_restoration_bytes().max(parts.iter().sum::<usize>() as u64)
    }

    fn count_version_bytes(&self, limits: &MemoryLimits) -> usize {
        let ancestor_count = self.config.get_ancestor_count(self.stage_index) as usize;
        // A published model has the bases of its checkpoint, of the saved epoch and of two pinned ones.
        let served_count = limits.pinned_version_count + 4 * limits.published_model_count;
        let version_count = ancestor_count + 1 + limits.unsaved_update_count + served_count;
        let is_extrapolated = ancestor_count >= self.count_computing_steps();
        let copy_count = if is_extrapolated { self.count_open_steps(limits) } else { 0 };
        // Each version may have bases of its own: encoded, decoded and packed in both directions.
        let basis_bytes = (version_count + 1) * 16 * self.sizes.basis_value_count;
        // A compact stage keeps only the weights of its ancestors and of pinned versions.
        let weight_bytes = match self.config.has_compact_state(self.stage_index) {
            true => Layout::new(&self.config.model, self.stage_index)
                .estimate_rounded_weight_bytes(&self.config.optimizer) as usize,
            false => self.version_bytes,
        };
        (1 + limits.unsaved_update_count + limits.published_model_count) * self.version_bytes
            + (ancestor_count + limits.pinned_version_count) * weight_bytes
            + basis_bytes
            + copy_count * 4 * self.sizes.parameter_count
    }

    /// Packed weights, tapes and gradient sums.
    fn count_pass_bytes(&self, limits: &MemoryLimits) -> usize {
        let (sizes, step_count) = (&self.sizes, self.count_computing_steps());
        // The buffer pool rounds sizes up by at most an eighth.
        let tape_bytes = limits.tape_byte_count + limits.tape_byte_count / 8;
        if self.processor.has_gpu {
            return GPU_DRIVER_BYTES + step_count * tape_bytes;
        }
        let is_compact = self.config.has_compact_state(self.stage_index);
        let embedding_bytes = usize::from(is_compact) * 4 * (sizes.parameter_count - sizes.operand_count);
        let packed_bytes = if self.processor.has_bf16 { 4 } else { 8 } * sizes.operand_count + embedding_bytes;
        let operand_bytes = limits.weight_tape_count * self.get_weight_tape_bytes() + limits.deferred_byte_count;
        let step_bytes = packed_bytes + 4 * sizes.trainable_count + tape_bytes + operand_bytes;
        let inference_bytes =
            (limits.pinned_version_count + limits.published_model_count) * (4 * sizes.operand_count + embedding_bytes);
        step_count * step_bytes + self.get_weight_tape_bytes() + inference_bytes
    }

    /// The rows that key shift and token shift keep beside caches of `cache_bytes`, so that those can be rewound.
    fn count_shift_bytes(&self, cache_bytes: usize) -> usize {
        let model = &self.config.model;
        let key_bytes = usize::from(model.key_shift) * model.get_cache_bytes_per_position(self.stage_index) / 2;
        let position_count = cache_bytes / get_cache_bytes(model, 1);
        // `get_rewind_length` rounds down to a multiple of the interval between two kept rows.
        let row_count = position_count / (1 << model.get_rewind_length(usize::MAX).trailing_zeros());
        row_count * (key_bytes + 4 * model.get_token_shift_count(self.stage_index) * model.width)
    }

    /// An update or a fold, besides the version that an update gives.
    fn count_transition_bytes(&self) -> usize {
        // The contributions that are sent and received, the sums, a log record and the history for learners.
        5 * self.encoded_gradient_bytes + self.update_bytes
    }

    fn count_open_steps(&self, limits: &MemoryLimits) -> usize {
        let training = &self.config.training;
        let max_count = training.max_unsaved_steps.min(training.steps) as usize;
        max_count.min(limits.unsaved_update_count + self.count_computing_steps())
    }

    /// A replica keeps the activations and gradients of both its boundaries until their step is saved. Without a
    /// workload, the count is for an equal share in a stage of the formation size.
    fn count_tensor_bytes(&self) -> usize {
        self.count_row_bytes(count_equal_share_tokens(self.config, self.stage_index) + self.workload.extra_token_count)
    }

    /// The tensors of `row_count` tokens.
    fn count_row_bytes(&self, row_count: usize) -> usize {
        let Self { config, stage_index, .. } = *self;
        let boundary_count = usize::from(stage_index > 0) + usize::from(stage_index + 1 < config.model.stage_count);
        let count_bytes = |bits| get_encoded_byte_count(row_count, config.model.get_activation_width(), bits);
        let boundary_bytes = count_bytes(config.codec.activation_bits) + count_bytes(config.codec.gradient_bits);
        boundary_count * boundary_bytes
    }

    /// The version of a closed step and its tensors. The parts that the replica has sent and summed replace the update.
    fn count_closed_step_bytes(&self) -> usize {
        self.version_bytes + self.count_tensor_bytes() + self.encoded_gradient_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gpu_with_spare_memory_gets_two_more_weight_tapes() {
        for (overlap_steps, step_count) in [(false, 1), (true, 2)] {
            let mut config = RunConfig::default();
            (config.training.overlap_steps, config.training.max_steps_in_flight) = (overlap_steps, 2);
            let model = MemoryModel::new(&config, 0, Processor { thread_count: 4, has_gpu: true, has_bf16: false });
            let required_bytes = model.estimate_gpu_bytes(ElementType::Bf16) as usize;
            let counts = [0, 2, 5].map(|factor| step_count * model.count_spare_weight_tapes(factor * required_bytes));
            assert_eq!(counts, [0, 0, 2]);
        }
    }

    #[test]
    fn selected_limits_fit_the_budget_and_grow_with_it() {
        let mut config = RunConfig::default();
        (config.model.stage_count, config.model.width, config.model.vocabulary_size) = (4, 512, 49_152);
        (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 4);
        let model = MemoryModel::new(&config, 3, Processor { thread_count: 4, has_gpu: false, has_bf16: true });
        let (required_bytes, preferred_bytes) = (model.estimate_required_bytes(), model.estimate_preferred_bytes());
        let lowest = model.select_limits(0);
        assert_eq!((lowest.tape_byte_count, lowest.weight_tape_count, lowest.unsaved_update_count), (0, 1, 1));
        let lowest_with_work = MemoryLimits { microbatch_token_count: config.get_microbatch_tokens(), ..lowest };
        assert_ne!(model.select_limits(model.estimate_peak_bytes(&lowest_with_work)).microbatch_token_count, 0);
        let mut previous_bytes = 0;
        for budget_bytes in (required_bytes..2 * preferred_bytes).step_by(500 << 20) {
            let peak_bytes = model.estimate_peak_bytes(&model.select_limits(budget_bytes));
            assert!(previous_bytes < peak_bytes && peak_bytes <= budget_bytes, "{peak_bytes} of {budget_bytes}");
            previous_bytes = peak_bytes;
        }
        let shared = model.limit_tapes(model.select_limits(preferred_bytes), 100 << 20);
        assert_eq!((shared.unsaved_update_count, shared.tape_byte_count), (4, 75 << 20));
    }

    #[test]
    fn selected_limits_fit_the_budget_after_the_batch_has_grown() {
        let processor = Processor { thread_count: 4, has_gpu: false, has_bf16: true };
        let mut config = RunConfig::default();
        let budget_bytes = MemoryModel::new(&config, 1, processor).estimate_required_bytes();
        config.training.batch_tokens *= 64;
        let model = MemoryModel::new(&config, 1, processor);
        let peak_bytes = model.estimate_peak_bytes(&model.select_limits(budget_bytes));
        assert!(peak_bytes <= budget_bytes, "{peak_bytes} of {budget_bytes}");
    }

    #[test]
    fn peak_covers_the_rows_of_key_shift() {
        let [plain_bytes, shifted_bytes] = [false, true].map(|key_shift| {
            let mut config = RunConfig::default();
            config.model.key_shift = key_shift;
            let model = MemoryModel::new(&config, 1, Processor { thread_count: 4, has_gpu: false, has_bf16: true });
            let [low, high] = [0, 1 << 30].map(|cache_byte_count| {
                model.estimate_peak_bytes(&MemoryLimits { cache_byte_count, ..model.interpolate_limits(0) })
            });
            high - low
        });
        // A cache has a key and a value for each position, and every 16th key is kept again.
        assert_eq!((plain_bytes, shifted_bytes), (1 << 30, (1 << 30) + (1 << 25)));
    }

    #[test]
    fn selected_limits_leave_room_for_a_larger_share() {
        let processor = Processor { thread_count: 4, has_gpu: false, has_bf16: true };
        let mut config = RunConfig::default();
        config.training.batch_tokens *= 64;
        let mut model = MemoryModel::new(&config, 1, processor);
        let budget_bytes = model.estimate_preferred_bytes();
        let equal_share_limits = model.select_limits(budget_bytes);
        model.set_workload(ReplicaWorkload::new(&config, 1, config.get_microbatch_count() as usize, 0));
        assert!(model.estimate_peak_bytes(&equal_share_limits) > budget_bytes);
        let limits = model.select_limits(budget_bytes);
        assert!(limits.microbatch_token_count > 0 && model.estimate_peak_bytes(&limits) <= budget_bytes);
    }

    #[test]
    fn required_memory_covers_the_published_models() {
        let config = RunConfig::default();
        let mut model = MemoryModel::new(&config, 1, Processor { thread_count: 4, has_gpu: false, has_bf16: true });
        let initial_bytes = model.estimate_required_bytes();
        for published_model_count in 1..=4 {
            model.set_workload(ReplicaWorkload { published_model_count, ..ReplicaWorkload::default() });
            let counts = [initial_bytes, model.estimate_required_bytes()]
                .map(|budget_bytes| model.select_limits(budget_bytes).published_model_count);
            assert_eq!(counts, [1, published_model_count]);
        }
    }

    #[test]
    fn first_published_model_precedes_pinned_versions_below_the_required_memory() {
        let config = RunConfig::default();
        let mut model = MemoryModel::new(&config, 1, Processor { thread_count: 4, has_gpu: false, has_bf16: true });
        for published_model_count in [1, 3] {
            model.set_workload(ReplicaWorkload { published_model_count, ..ReplicaWorkload::default() });
            for pinned_version_count in config.count_min_serving_versions()..=config.count_required_serving_versions() {
                let expected =
                    MemoryLimits { published_model_count: 1, pinned_version_count, ..model.interpolate_limits(0) };
                assert_eq!(model.select_limits(model.estimate_peak_bytes(&expected)), expected);
            }
        }
    }

    #[test]
    fn largest_share_fits_the_budget_and_half_of_a_stage_holds_the_batch() {
        let processor = Processor { thread_count: 4, has_gpu: false, has_bf16: true };
        for (batch_factor, stage_size) in
            [1, 8, 64, 512].into_iter().flat_map(|factor| [2, 3, 7, 20].map(|it| (factor, it)))
        {
            let mut config = RunConfig::default();
            config.training.batch_tokens *= batch_factor;
            config.placement.formation_sizes = vec![stage_size; config.model.stage_count];
            let model = MemoryModel::new(&config, 1, processor);
            let (required_bytes, batch_count) = (model.estimate_required_bytes(), config.get_microbatch_count());
            assert!(model.count_max_microbatches(required_bytes) * stage_size.div_ceil(2) as u32 >= batch_count);
            for budget_bytes in (0..32).map(|index| required_bytes + required_bytes * index / 16) {
                let max_count = model.count_max_microbatches(budget_bytes);
                assert!((0..=max_count).step_by(7).all(|count| model.estimate_share_bytes(count) <= budget_bytes));
                assert!(max_count == batch_count || model.estimate_share_bytes(max_count + 1) > budget_bytes);
            }
        }
    }
}
