//! A CPU that fails on demand, as a GPU does when it is lost or runs out of memory, or that computes wrong answers.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use shapeshift_model::compute::{CpuDevice, Device, JobError, StageConfig, WarmUpJob};
use shapeshift_model::{Buffer, GradientSum, InferenceRequest, Seed, StageInput, StageState};

#[derive(Default)]
pub struct FaultyDevice {
    next_error: Mutex<Option<JobError>>,
    pub(crate) last_completed_sum: Mutex<Vec<f32>>,
    inference_scale: Mutex<Option<f32>>,
    inference_count: AtomicUsize,
}

impl FaultyDevice {
    /// Makes the next call that can fail return `error`.
    pub fn inject_error(&self, error: JobError) {
        *self.next_error.lock().unwrap() = Some(error);
    }

    /// Multiplies all later inference outputs by `scale`.
    pub fn set_inference_scale(&self, scale: Option<f32>) {
        *self.inference_scale.lock().unwrap() = scale;
    }

    pub fn count_inference_passes(&self) -> usize {
        self.inference_count.load(Ordering::Relaxed)
    }

    fn take_error(&self) -> Result<(), JobError> {
        self.next_error.lock().unwrap().take().map_or(Ok(()), Err)
    }
}

macro_rules! delegate_fallible_methods {
    ($($method:ident($($argument:ident: $argument_type:ty),*) -> $output:ty;)*) => {$(
        fn $method(&self, $($argument: $argument_type),*) -> Result<$output, JobError> {
            self.take_error()?;
            CpuDevice.$method($($argument),*)
        }
    )*};
}

impl Device for FaultyDevice {
    type State = <CpuDevice as Device>::State;
    type Update = <CpuDevice as Device>::Update;
    type Tape = <CpuDevice as Device>::Tape;
    type WeightTape = <CpuDevice as Device>::WeightTape;
    type GradientSum = <CpuDevice as Device>::GradientSum;
    type Cache = <CpuDevice as Device>::Cache;

    fn create_state(&self, state: StageState) -> Self::State {
        CpuDevice.create_state(state)
    }

    fn get_host_state(state: &Self::State) -> &Arc<StageState> {
        CpuDevice::get_host_state(state)
    }

    fn get_tape_byte_count(tape: &Self::Tape) -> usize {
        CpuDevice::get_tape_byte_count(tape)
    }

    fn create_cache(&self, state: &Self::State) -> Self::Cache {
        CpuDevice.create_cache(state)
    }

    fn run_inference(&self, state: &Self::State, requests: &mut [InferenceRequest]) -> Result<Vec<Vec<f32>>, JobError> {
        self.take_error()?;
        self.inference_count.fetch_add(1, Ordering::Relaxed);
        let mut outputs = CpuDevice.run_inference(state, requests)?;
        if let Some(scale) = *self.inference_scale.lock().unwrap() {
            outputs.iter_mut().flatten().for_each(|value| *value *= scale);
        }
        Ok(outputs)
    }

    fn complete_values<'a>(
        &self,
        sum: &'a mut Self::GradientSum,
        value_indices: Range<usize>,
    ) -> Result<&'a GradientSum, JobError> {
        self.take_error()?;
        let gradient = CpuDevice.complete_values(sum, value_indices)?;
        gradient.as_slice().clone_into(&mut self.last_completed_sum.lock().unwrap());
        Ok(gradient)
    }

    delegate_fallible_methods! {
        fold_state(parent: &Self::State, incoming: &Seed, outgoing: Option<&Seed>) -> Self::State;
        start_update(config: StageConfig, parent: &Self::State, learning_rate_scale: f32) -> Self::Update;
        apply_prefix(update: &mut Self::Update, encoded_prefix: &[u8]) -> ();
        finish_update(update: Self::Update, encoded_gradient: &[u8]) -> Self::State;
        warm_up_passes(state: &Self::State, job: &WarmUpJob) -> ();
        prepare_weights(state: &Self::State) -> ();
        run_forward(state: &Self::State, input: StageInput) -> (Buffer, Self::Tape);
        run_backward(state: &Self::State, tape: Self::Tape, output_gradient: &[f32]) -> (Buffer, Self::WeightTape);
        compute_loss(state: &Self::State, input: StageInput, targets: &[u32], token_weight: f32)
            -> (f64, Buffer, Self::WeightTape);
        create_sum(state: &Self::State, max_deferred_byte_count: usize) -> Self::GradientSum;
        add_microbatch(sum: &mut Self::GradientSum, tape: Self::WeightTape) -> ();
        retain_prefix(cache: &mut Self::Cache, rows: &[u32], max_length: usize) -> usize;
    }
}
