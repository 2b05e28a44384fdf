//! The jobs of a node. States stay in host memory, where they are hashed, stored and sent.

use std::ops::Range;
use std::sync::Arc;

use shapeshift_model::compute::{CpuDevice, Device, JobError, StageConfig, WarmUpJob};
use shapeshift_model::{
    Buffer, GradientAccumulator, GradientSum, InferenceRequest, KeyValueCache, PartialUpdate, Seed, StageInput,
    StageState, Tape, WeightTape,
};

use crate::gradient_sum::DeviceSum;
use crate::inference::DeviceCache;
use crate::passes::RecomputableTape;
use crate::placement::Placed;
use crate::stage::Stage;
use crate::training::DeviceWeightTape;
use crate::{ElementType, GpuDevice};

/// The sum of the microbatches that ran on the CPU, and of those on the GPU.
pub struct SplitSum {
    state: Arc<StageState>,
    /// Absent until a microbatch has run on the CPU.
    host: Option<GradientAccumulator>,
    device: DeviceSum,
    /// The total of both for the matrices that were last requested.
    window: Option<GradientSum>,
}

impl Device for GpuDevice {
    type State = Arc<StageState>;
    /// With its parent.
    type Update = (Arc<StageState>, PartialUpdate);
    type Tape = Placed<Tape, RecomputableTape>;
    type WeightTape = Placed<WeightTape, DeviceWeightTape>;
    type GradientSum = SplitSum;
    type Cache = Placed<KeyValueCache, DeviceCache>;

    fn create_state(&self, state: StageState) -> Self::State {
        Arc::new(state)
    }

    fn get_host_state(state: &Self::State) -> &Arc<StageState> {
        state
    }

    /// Transforms are secret, and a driver's copies of them could not be zeroized.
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
    ) -> Result<Self::Update, JobError> {
        Ok((parent.clone(), CpuDevice.start_update(config, parent, rate_scale)?))
    }

    fn apply_prefix(&self, (parent, update): &mut Self::Update, encoded_prefix: &[u8]) -> Result<(), JobError> {
        update.apply_prefix_with(encoded_prefix, |matrix_update| self.update_matrix(parent, matrix_update))
    }

    fn finish_update(&self, mut update: Self::Update, encoded_gradient: &[u8]) -> Result<Self::State, JobError> {
        self.apply_prefix(&mut update, encoded_gradient)?;
        CpuDevice.finish_update(update.1, encoded_gradient)
    }

    /// Compiles the kernels for this shape.
    fn warm_up_passes(&self, state: &Self::State, job: &WarmUpJob) -> Result<(), JobError> {
        let run_microbatch = |stage: Stage, _| stage.run_example_microbatch(job.token_count);
        self.run_pass(state, run_microbatch).or_else(|_| CpuDevice.warm_up_passes(state, job))
    }

    fn prepare_weights(&self, state: &Self::State) -> Result<(), JobError> {
        self.run_pass(state, |_, _| Ok(())).or_else(|_| CpuDevice.prepare_weights(state))
    }

    fn run_forward(&self, state: &Self::State, input: StageInput) -> Result<(Buffer, Self::Tape), JobError> {
        state.get_weights().check_forward_input(input)?;
        match self.run_pass(state, |stage, _| stage.run_forward(input)) {
            Ok((output, tape)) => Ok((output, Placed::Device(tape))),
            Err(_) => CpuDevice.run_forward(state, input).map(|(output, tape)| (output, Placed::Host(tape))),
        }
    }

    /// Counts host memory only. The device drops its tapes by itself when its memory is scarce.
    fn get_tape_byte_count(tape: &Self::Tape) -> usize {
        match tape {
            Placed::Host(tape) => tape.get_byte_count(),
            Placed::Device(tape) => tape.get_host_byte_count(),
        }
    }

    fn is_tape_recorded(tape: &Self::Tape) -> bool {
        !matches!(tape, Placed::Device(RecomputableTape { tape: None, .. }))
    }

    fn recreate_tape(&self, state: &Self::State, input: StageInput) -> Result<Self::Tape, JobError> {
        let weights = state.get_weights();
        let output_length = weights.check_forward_input(input)? * weights.get_config().get_boundary_width();
        match self.run_pass(state, |_, _| Ok(())) {
            Ok(()) => Ok(Placed::Device(RecomputableTape::from_input(input, output_length))),
            Err(_) => CpuDevice.recreate_tape(state, input).map(Placed::Host),
        }
    }

    fn run_backward(
        &self,
        state: &Self::State,
        tape: Self::Tape,
        output_gradient: &[f32],
    ) -> Result<(Buffer, Self::WeightTape), JobError> {
        match tape {
            Placed::Host(tape) => {
                let (gradient, tape) = CpuDevice.run_backward(state, tape, output_gradient)?;
                Ok((gradient, Placed::Host(tape)))
            }
            Placed::Device(mut tape) => {
                tape.check_gradient(output_gradient)?;
                let (gradient, tape) =
                    self.run_pass(state, |stage, scale| stage.run_backward(&mut tape, output_gradient, scale))?;
                Ok((gradient, Placed::Device(tape)))
            }
        }
    }

    fn compute_loss(
        &self,
        state: &Self::State,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, Self::WeightTape), JobError> {
        state.get_weights().check_loss_input(input, targets)?;
        if let Ok((loss, gradient, tape)) =
            self.run_pass(state, |stage, scale| stage.compute_loss(input, targets, token_weight, scale))
        {
            return Ok((loss, gradient, Placed::Device(tape)));
        }
        let (loss, gradient, tape) = CpuDevice.compute_loss(state, input, targets, token_weight)?;
        Ok((loss, gradient, Placed::Host(tape)))
    }

    fn create_sum(&self, state: &Self::State, _: usize) -> Result<Self::GradientSum, JobError> {
        Ok(SplitSum { state: state.clone(), host: None, device: DeviceSum::default(), window: None })
    }

    fn add_microbatch(&self, sum: &mut Self::GradientSum, tape: Self::WeightTape) -> Result<(), JobError> {
        sum.window = None;
        match tape {
            Placed::Host(tape) => CpuDevice
                .add_microbatch(sum.host.get_or_insert_with(|| GradientAccumulator::new(sum.state.clone(), 0)), tape),
            Placed::Device(tape) => self.add_to_sum(&sum.state, &mut sum.device, tape),
        }
    }

    fn restrict_weight_tape(&self, state: &Self::State, tape: &mut Self::WeightTape, value_indices: Range<usize>) {
        let Placed::Device(tape) = tape else { return };
        let layout = state.get_weights().get_layout();
        let value_indices = layout.extend_to_matrices(&value_indices);
        let is_needed = |index: usize| value_indices.contains(&layout.get_matrices()[index].offset);
        tape.products.retain(|(index, _)| is_needed(*index));
        tape.embedding.take_if(|_| !is_needed(0));
    }

    fn complete_values<'a>(
        &self,
        sum: &'a mut Self::GradientSum,
        value_indices: Range<usize>,
    ) -> Result<&'a GradientSum, JobError> {
        let SplitSum { state, host, device, window } = sum;
        if device.is_empty() {
            let host = host.get_or_insert_with(|| GradientAccumulator::new(state.clone(), 0));
            return CpuDevice.complete_values(host, value_indices);
        }
        if let Some(previous) = window.take().filter(|window| window.contains_values(&value_indices)) {
            return Ok(window.insert(previous));
        }
        let indices = state.get_weights().get_layout().extend_to_matrices(&value_indices);
        let mut values = GradientSum::create_window(indices.clone());
        if let Some(host) = host {
            values.as_mut_slice().copy_from_slice(host.complete_values(indices.clone()).get_values(indices.clone()));
        }
        self.download_sum(state, device, indices, &mut values)?;
        Ok(window.insert(values))
    }

    fn create_cache(&self, state: &Self::State) -> Self::Cache {
        match self.run_exact_job(state, |session| drop(session.load_stage(state, ElementType::F32))) {
            Ok(()) => Placed::Device(DeviceCache::with_blocks(state.get_weights(), Default::default)),
            Err(_) => Placed::Host(CpuDevice.create_cache(state)),
        }
    }

    fn retain_prefix(&self, cache: &mut Self::Cache, rows: &[u32], max_length: usize) -> Result<usize, JobError> {
        match cache {
            Placed::Host(cache) => CpuDevice.retain_prefix(cache, rows, max_length),
            Placed::Device(cache) if cache.get_blocks().iter().any(|block| block.is_lost()) => {
                Err(JobError::MissingResource("key-value cache"))
            }
            Placed::Device(cache) => Ok(cache.retain_prefix(rows, max_length)?),
        }
    }

    fn run_inference(
        &self,
        state: &Self::State,
        requests: &mut [InferenceRequest<Self::Cache>],
    ) -> Result<Vec<Vec<f32>>, JobError> {
        let (mut host_requests, mut device_requests) = (Vec::new(), Vec::new());
        for &mut InferenceRequest { ref mut cache, input, parents, first_output_row } in requests.iter_mut() {
            match cache {
                Placed::Host(cache) => host_requests.push(InferenceRequest { cache, input, parents, first_output_row }),
                Placed::Device(cache) => {
                    device_requests.push(InferenceRequest { cache, input, parents, first_output_row })
                }
            }
        }
        let mut host_outputs = CpuDevice.run_inference(state, &mut host_requests)?.into_iter();
        if device_requests.is_empty() {
            return Ok(host_outputs.collect());
        }
        let device_outputs = self.run_exact_job(state, |session| {
            session.load_stage(state, ElementType::F32).run_inference(&mut device_requests)
        });
        let mut device_outputs = device_outputs??.into_iter();
        let outputs = requests.iter().filter_map(|request| match request.cache {
            Placed::Host(_) => host_outputs.next(),
            Placed::Device(_) => device_outputs.next(),
        });
        Ok(outputs.collect())
    }
}
