//! The part of a backend that is the same for every device.

mod inference;
mod passes;
mod reduction;
mod resources;
mod states;
mod verification;

use std::sync::Arc;

use bytes::Bytes;

pub use self::reduction::verify_shard;
use self::resources::Resources;
use super::fault_injection::FaultInjector;
use super::*;

/// A [`Backend`] that computes on `D`. Jobs that name the same transient resource must not run at the same time.
#[derive(Default)]
pub struct Executor<D> {
    device: D,
    resources: Resources,
    fault_injector: FaultInjector,
}

impl<D: Device> Executor<D> {
    pub fn new(device: D) -> Self {
        Self { device, resources: Resources::default(), fault_injector: FaultInjector::default() }
    }

    /// For tests: makes later training results or checks wrong.
    pub fn inject_fault(&self, fault: Option<ArithmeticFault>) {
        self.fault_injector.set_fault(fault);
    }

    pub fn get_device(&self) -> &D {
        &self.device
    }

    /// Returns the number of handles for which the executor has an entry.
    pub fn count_resources(&self) -> usize {
        self.resources.count_entries()
    }

    fn get_state(&self, state: &StateId) -> Result<D::State, JobError> {
        self.resources.get_state(state)
    }

    /// Returns `handle`'s state for sequences of `config`'s length, which a proposal may have changed.
    fn get_pass_state(&self, config: StageConfig, handle: &StateId) -> Result<D::State, JobError> {
        let (state, sequence_length) = (self.get_state(handle)?, config.model.sequence_length);
        let host_state = D::get_host_state(&state);
        if host_state.get_weights().get_config().sequence_length == sequence_length {
            return Ok(state);
        }
        let state = self.device.create_state(host_state.with_sequence_length(sequence_length));
        self.resources.replace_state(handle, state.clone());
        Ok(state)
    }

    fn handle_device_loss<T>(&self, result: Result<T, JobError>) -> Result<T, JobError> {
        if matches!(result, Err(JobError::DeviceLost(_))) {
            self.resources.discard_transients();
        }
        result
    }
}

impl<D: Device> Backend for Executor<D> {
    fn derive_state(&self, config: StageConfig, job: DeriveJob) -> Result<DerivedState, JobError> {
        self.execute_derivation(config, job)
    }

    fn encode_snapshot(&self, _: StageConfig, job: SnapshotJob) -> Result<Vec<Bytes>, JobError> {
        Ok(self.get_host_state(&job.state)?.to_safetensors_parts(job.step, job.epoch, job.includes_bases))
    }

    fn advance_update(&self, config: StageConfig, job: PartialUpdateJob) -> Result<(), JobError> {
        self.handle_device_loss(self.execute_partial_update(config, job))
    }

    fn warm_up_passes(&self, config: StageConfig, job: WarmUpJob) -> Result<(), JobError> {
        self.handle_device_loss(self.device.warm_up_passes(&self.get_pass_state(config, &job.state)?, &job))
    }

    fn prepare_step(&self, _: StageConfig, job: PrepareJob) -> Result<(), JobError> {
        self.handle_device_loss(self.execute_preparation(job))
    }

    fn run_forward(&self, config: StageConfig, job: ForwardJob) -> Result<ForwardOutput, JobError> {
        self.handle_device_loss(self.execute_forward(config, &job))
    }

    fn run_backward(&self, config: StageConfig, job: BackwardJob) -> Result<BackwardOutput, JobError> {
        self.handle_device_loss(self.execute_backward(config, &job))
    }

    fn run_loss(&self, config: StageConfig, job: LossJob) -> Result<BackwardOutput, JobError> {
        self.handle_device_loss(self.execute_loss(config, &job))
    }

    fn accumulate_gradients(&self, _: StageConfig, job: AccumulateJob) -> Result<(), JobError> {
        self.handle_device_loss(self.execute_accumulation(&job))
    }

    fn encode_shards(&self, config: StageConfig, job: EncodeJob) -> Result<Vec<EncodedShard>, JobError> {
        self.handle_device_loss(self.execute_encoding(config, &job))
    }

    fn reduce_shard(&self, config: StageConfig, job: ReduceJob) -> Result<EncodedShard, JobError> {
        reduction::reduce_contributions(config, self.fault_injector.alter_reduction(job))
    }

    fn sketch_gradient(&self, config: StageConfig, job: SketchJob) -> Result<Sketch, JobError> {
        self.handle_device_loss(self.execute_sketch(config, &job))
    }

    fn check_work(&self, config: StageConfig, job: CheckJob) -> Result<Check, JobError> {
        self.handle_device_loss(self.execute_check(config, job)).map(|check| self.fault_injector.alter_check(check))
    }

    fn run_inference(&self, config: StageConfig, job: InferenceJob) -> Result<Vec<InferenceOutput>, JobError> {
        self.handle_device_loss(self.execute_inference(config, &job))
    }

    fn get_host_state(&self, state: &StateId) -> Result<Arc<StageState>, JobError> {
        Ok(D::get_host_state(&self.get_state(state)?).clone())
    }

    fn take_garbage(&self) -> Garbage {
        self.resources.take_garbage()
    }
}
