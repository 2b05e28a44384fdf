//! A device for rehearsals: it takes a GPU's time and returns noise (`journal/rehearsal.md`).
//!
//! Codecs, reductions, digests, folds, inference and Adam run for real. Replicas stay bit-identical, but learn nothing.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rayon::prelude::*;
use shapeshift_model::compute::{CpuDevice, Device, JobError, StageConfig, WarmUpJob};
use shapeshift_model::{
    Buffer, GradientSum, InferenceRequest, KeyValueCache, MatrixLayout, MatrixUpdate, PartialUpdate, Seed, StageInput,
    StageSizes, StageState, compute_squared_norm,
};

use crate::busy_time::record_busy_duration;
use crate::{DeviceWorkload, GpuProfile, generate_values};

/// The number of values that `fill_with_noise` computes from one pair of offsets.
const NOISE_WINDOW_LENGTH: usize = 1 << 12;
const NOISE_TABLE_LENGTH: usize = 1 << 15;
/// The number of gradient values that one thread fills at a time.
const PARALLEL_CHUNK_LENGTH: usize = 1 << 21;
const ACTIVATION_GRADIENT_RMS: f32 = 1e-9;
const WEIGHT_GRADIENT_RMS: f32 = 1e-6;
/// Over the gradient's RMS.
const DITHER_RMS: f32 = 0.7;
/// The weights and the momentum in both directions, the gradient, and the weights for the next passes.
const UPDATE_TRANSFER_BYTES_PER_VALUE: usize = 2 * (4 + 2) + 4 + 4;

pub struct EmulatedGpu {
    pub profile: GpuProfile,
    /// Held while the GPU is busy.
    queue: Mutex<()>,
    /// Each tape that the GPU holds has a clone.
    tape_marker: Arc<()>,
    /// The sum of a value from each is nearly Gaussian with variance 1, which is the distribution that compresses least.
    noise_tables: [Vec<f32>; 2],
}

pub struct EmulatedTape {
    row_count: usize,
    /// Absent if the tape must be recomputed.
    marker: Option<Arc<()>>,
}

pub struct EmulatedSum {
    state: Arc<StageState>,
    /// The matrices that were last requested, which a GPU would have copied to the host.
    window: Option<GradientSum>,
}

fn get_sizes(state: &StageState, row_count: usize) -> StageSizes {
    StageSizes::new(state.get_weights().get_config(), state.get_weights().get_stage_index(), row_count)
}

impl EmulatedGpu {
    pub fn new(profile: GpuProfile) -> Self {
        let noise_tables = [0..6, 6..12].map(|seeds| {
            let mut table = vec![0.0; NOISE_TABLE_LENGTH];
            for seed in seeds {
                let terms = generate_values(NOISE_TABLE_LENGTH, seed);
                table.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term / 2.0);
            }
            table
        });
        Self { profile, queue: Mutex::default(), tape_marker: Arc::default(), noise_tables }
    }

    fn occupy_gpu(&self, seconds: f64) {
        let _guard = self.queue.lock();
        record_busy_duration(|| std::thread::sleep(Duration::from_secs_f64(seconds)));
    }

    fn emulate_pass(&self, operation_count: f64) {
        self.occupy_gpu(self.profile.estimate_pass_seconds(operation_count));
        std::thread::sleep(self.profile.host_delay);
    }

    /// Adds windows of the two tables at independent offsets, so that the values do not repeat although the tables are small.
    fn fill_with_noise(&self, values: &mut [f32], rms: f32) {
        for chunk in values.chunks_mut(NOISE_WINDOW_LENGTH) {
            let choose_offset = || rand::rng().random_range(..NOISE_TABLE_LENGTH - NOISE_WINDOW_LENGTH);
            let [first, second] = self.noise_tables.each_ref().map(|table| &table[choose_offset()..]);
            chunk
                .iter_mut()
                .zip(first)
                .zip(second)
                .for_each(|((value, first), second)| *value = rms * (first + second));
        }
    }

    fn create_rows(&self, state: &StageState, row_count: usize, rms: f32) -> Buffer {
        let mut rows = Buffer::allocate(row_count * state.get_weights().get_config().get_boundary_width());
        self.fill_with_noise(&mut rows, rms);
        rows
    }

    /// Moves the weights along the gradient by the size of a Muon update, and replaces the momentum with it. Weights that
    /// start near zero get the size of the others at once, so that snapshots have the entropy of a trained stage.
    fn update_matrix(&self, update: MatrixUpdate) -> Result<(), JobError> {
        if !update.is_muon() {
            update.apply_on_host();
            return Ok(());
        }
        let MatrixLayout { row_count, column_count, full_column_count, .. } = *update.matrix;
        let value_count = update.weights.len();
        self.occupy_gpu(
            self.profile.estimate_muon_seconds(StageSizes::count_muon_operations(update.matrix))
                + self.profile.estimate_transfer_seconds(UPDATE_TRANSFER_BYTES_PER_VALUE * value_count),
        );
        // A GPU computes the norms of an update, so a sample suffices here.
        let sample_length = value_count.min(PARALLEL_CHUNK_LENGTH);
        let compute_rms =
            |values: &[f32]| (compute_squared_norm(&values[..sample_length]) / sample_length as f64).sqrt() as f32;
        let trained_rms = column_count as f32 / full_column_count as f32 / (row_count as f32).sqrt();
        let is_untrained = compute_rms(update.weights) < trained_rms / 2.0;
        let step_size = if is_untrained { trained_rms } else { update.get_muon_step_size() };
        let gradient_rms = compute_rms(update.gradient).max(f32::MIN_POSITIVE);
        let factor = step_size / gradient_rms / (1.0 + DITHER_RMS * DITHER_RMS).sqrt();
        // A reduced gradient has few distinct values, unlike a sum of many.
        let dither = DITHER_RMS * gradient_rms;
        // Every replica needs the same values.
        let [first, second] = &self.noise_tables;
        let chunks = update.weights.par_chunks_mut(NOISE_WINDOW_LENGTH);
        let inputs =
            (update.momentum.par_chunks_mut(NOISE_WINDOW_LENGTH), update.gradient.par_chunks(NOISE_WINDOW_LENGTH));
        chunks.zip(inputs).enumerate().with_min_len(PARALLEL_CHUNK_LENGTH / NOISE_WINDOW_LENGTH).for_each(
            |(index, (weights, (momentum, gradient)))| {
                let get_offset = |factor: usize| index * factor % (NOISE_TABLE_LENGTH - NOISE_WINDOW_LENGTH);
                let noise = first[get_offset(7919)..].iter().zip(&second[get_offset(1009)..]);
                for (((weight, momentum), gradient), (first, second)) in
                    weights.iter_mut().zip(momentum).zip(gradient).zip(noise)
                {
                    let direction = *gradient + dither * (first + second);
                    (*weight, *momentum) = (*weight - factor * direction, (direction.to_bits() >> 16) as u16);
                }
            },
        );
        Ok(())
    }
}

impl Device for EmulatedGpu {
    type State = Arc<StageState>;
    type Update = PartialUpdate;
    type Tape = EmulatedTape;
    /// The operations of the weight gradients.
    type WeightTape = f64;
    type GradientSum = EmulatedSum;
    type Cache = KeyValueCache;

    fn create_state(&self, state: StageState) -> Self::State {
        Arc::new(state)
    }

    fn get_host_state(state: &Self::State) -> &Arc<StageState> {
        state
    }

    fn fold_state(
        &self,
        parent: &Self::State,
        incoming: &Seed,
        outgoing: Option<&Seed>,
    ) -> Result<Self::State, JobError> {
        CpuDevice.fold_state(parent, incoming, outgoing)
    }

    fn start_update(
        &self,
        config: StageConfig,
        parent: &Self::State,
        rate_scale: f32,
    ) -> Result<PartialUpdate, JobError> {
        CpuDevice.start_update(config, parent, rate_scale)
    }

    fn apply_prefix(&self, update: &mut PartialUpdate, encoded_prefix: &[u8]) -> Result<(), JobError> {
        update.apply_prefix_with(encoded_prefix, |update| self.update_matrix(update))
    }

    fn finish_update(&self, mut update: PartialUpdate, encoded_gradient: &[u8]) -> Result<Self::State, JobError> {
        self.apply_prefix(&mut update, encoded_gradient)?;
        CpuDevice.finish_update(update, encoded_gradient)
    }

    fn warm_up_passes(&self, _: &Self::State, _: &WarmUpJob) -> Result<(), JobError> {
        Ok(())
    }

    fn prepare_weights(&self, _: &Self::State) -> Result<(), JobError> {
        Ok(())
    }

    fn run_forward(&self, state: &Self::State, input: StageInput) -> Result<(Buffer, EmulatedTape), JobError> {
        let (weights, row_count) = (state.get_weights(), state.get_weights().check_forward_input(input)?);
        let (model, stage_index) = (weights.get_config(), weights.get_stage_index());
        self.emulate_pass(get_sizes(state, row_count).forward_operations);
        let workload = DeviceWorkload { model, stage_index, microbatch_tokens: row_count, step_count: 2 };
        let has_memory = Arc::strong_count(&self.tape_marker) <= self.profile.count_fitting_tapes(workload);
        let tape = EmulatedTape { row_count, marker: has_memory.then(|| self.tape_marker.clone()) };
        Ok((model.append_token_column(self.create_rows(state, row_count, 1.0), &vec![0; row_count]), tape))
    }

    fn get_tape_byte_count(_: &EmulatedTape) -> usize {
        0
    }

    fn is_tape_recorded(tape: &EmulatedTape) -> bool {
        tape.marker.is_some()
    }

    fn recreate_tape(&self, state: &Self::State, input: StageInput) -> Result<EmulatedTape, JobError> {
        Ok(EmulatedTape { row_count: state.get_weights().check_forward_input(input)?, marker: None })
    }

    fn run_backward(&self, state: &Self::State, tape: EmulatedTape, _: &[f32]) -> Result<(Buffer, f64), JobError> {
        let sizes = get_sizes(state, tape.row_count);
        let repeated_operations = if tape.marker.is_some() { 0.0 } else { sizes.forward_operations };
        self.emulate_pass(repeated_operations + sizes.backward_operations);
        Ok((self.create_rows(state, tape.row_count, ACTIVATION_GRADIENT_RMS), sizes.weight_gradient_operations))
    }

    fn compute_loss(
        &self,
        state: &Self::State,
        input: StageInput,
        targets: &[u32],
        _: f32,
    ) -> Result<(f64, Buffer, f64), JobError> {
        let row_count = state.get_weights().check_loss_input(input, targets)?;
        let sizes = get_sizes(state, row_count);
        self.emulate_pass(sizes.forward_operations + sizes.backward_operations);
        let uniform_loss = (state.get_weights().get_config().vocabulary_size as f64).ln();
        let gradient = self.create_rows(state, row_count, ACTIVATION_GRADIENT_RMS);
        Ok((row_count as f64 * uniform_loss, gradient, sizes.weight_gradient_operations))
    }

    fn create_sum(&self, state: &Self::State, _: usize) -> Result<EmulatedSum, JobError> {
        Ok(EmulatedSum { state: state.clone(), window: None })
    }

    fn add_microbatch(&self, sum: &mut EmulatedSum, operation_count: f64) -> Result<(), JobError> {
        sum.window = None;
        self.occupy_gpu(self.profile.estimate_pass_seconds(operation_count));
        Ok(())
    }

    fn restrict_weight_tape(&self, state: &Self::State, operation_count: &mut f64, value_indices: Range<usize>) {
        let layout = state.get_weights().get_layout();
        let value_count = layout.extend_to_matrices(&value_indices).len();
        *operation_count *= value_count as f64 / layout.get_trainable_value_count().max(1) as f64;
    }

    fn complete_values<'a>(
        &self,
        sum: &'a mut EmulatedSum,
        value_indices: Range<usize>,
    ) -> Result<&'a GradientSum, JobError> {
        let window = sum.window.take().filter(|window| window.contains_values(&value_indices));
        Ok(sum.window.insert(window.unwrap_or_else(|| {
            let indices = sum.state.get_weights().get_layout().extend_to_matrices(&value_indices);
            self.occupy_gpu(self.profile.estimate_transfer_seconds(size_of::<f32>() * indices.len()));
            let mut window = GradientSum::create_window(indices);
            let chunks = window.as_mut_slice().par_chunks_mut(PARALLEL_CHUNK_LENGTH);
            chunks.for_each(|chunk| self.fill_with_noise(chunk, WEIGHT_GRADIENT_RMS));
            window
        })))
    }

    fn create_cache(&self, state: &Self::State) -> KeyValueCache {
        CpuDevice.create_cache(state)
    }

    fn retain_prefix(&self, cache: &mut KeyValueCache, rows: &[u32], max_length: usize) -> Result<usize, JobError> {
        CpuDevice.retain_prefix(cache, rows, max_length)
    }

    fn run_inference(&self, state: &Self::State, requests: &mut [InferenceRequest]) -> Result<Vec<Vec<f32>>, JobError> {
        CpuDevice.run_inference(state, requests)
    }
}
