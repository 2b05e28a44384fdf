//! The compute boundary: jobs over handles, and the backends that execute them.
//!
//! The protocol describes work as a [`Job`], and a driver passes it to its [`Backend`]. [`Executor`] is the backend for
//! any [`Device`]: it owns the resources, decodes and checks inputs, and leaves the arithmetic to the device.

pub(crate) mod compression;
mod containment;
mod cpu;
mod device;
mod error;
mod executor;
mod fault_injection;
mod handle;
mod inference_jobs;
mod state_jobs;
mod training_jobs;
mod verification_jobs;

use std::sync::Arc;

use bytes::Bytes;

pub use self::compression::compress_frame;
pub use self::containment::ContainmentConfig;
pub use self::cpu::{CpuBackend, CpuDevice};
pub use self::device::Device;
pub use self::error::JobError;
pub use self::executor::{Executor, verify_shard};
pub use self::fault_injection::{ArithmeticFault, FaultKind};
pub use self::handle::{CacheId, GradientSumId, Handle, StateId, TapeId, UpdateId, WeakHandle, WeightTapeId};
pub use self::inference_jobs::*;
pub use self::state_jobs::*;
pub use self::training_jobs::*;
pub use self::verification_jobs::*;
use crate::{CodecConfig, ModelConfig, OptimizerConfig, ReductionCodec, Sketch, StageState};

/// The settings under which a stage's jobs run.
#[derive(Clone, Copy)]
pub struct StageConfig<'a> {
    pub model: &'a ModelConfig,
    pub optimizer: &'a OptimizerConfig,
    pub codec: &'a CodecConfig,
    pub containment: &'a ContainmentConfig,
    pub batch_tokens: usize,
    pub stage_index: usize,
    /// Whether overlapped steps delay the stage's gradients.
    pub is_stale: bool,
}

impl StageConfig<'_> {
    /// Returns the settings of the stage's updates.
    pub fn get_stage_optimizer(&self) -> OptimizerConfig {
        self.optimizer.with_staleness(self.is_stale)
    }

    /// Returns the codec of the stage's weight gradient.
    pub fn create_gradient_codec(&self) -> ReductionCodec {
        ReductionCodec::new(self.model, self.stage_index, self.codec)
    }
}

/// Values that may be slow to drop.
pub type Garbage = Vec<Box<dyn Send>>;

/// A computation as plain data: handles, encoded bytes and numbers.
pub trait Job: Send + 'static {
    type Output: Send;
    /// Whether the job shares no transient resource with others, so that it may run at the same time as any of them.
    const IS_INDEPENDENT: bool = false;

    /// Calls the method of `backend` that executes this kind of job.
    fn run(self, backend: &dyn Backend, config: StageConfig) -> Result<Self::Output, JobError>;
}

macro_rules! define_backend {
    ($($method:ident($job:ty) -> $output:ty $(, is_independent: $is_independent:literal)?;)*) => {
        /// Executes jobs, from several threads at once, and owns the resources that their handles name.
        ///
        /// A state lasts as long as its handle. Every other resource is transient: a job that fails loses those that it
        /// was changing, and later jobs on them fail with [`JobError::MissingResource`].
        pub trait Backend: Send + Sync {
            $(fn $method(&self, config: StageConfig, job: $job) -> Result<$output, JobError>;)*

            /// Returns the copy of `state` in host memory, in constant time.
            fn get_host_state(&self, state: &StateId) -> Result<Arc<StageState>, JobError>;

            /// Removes the resources whose handles were dropped. The caller chooses the thread that frees them.
            fn take_garbage(&self) -> Garbage;
        }

        $(impl Job for $job {
            type Output = $output;
            $(const IS_INDEPENDENT: bool = $is_independent;)?

            fn run(self, backend: &dyn Backend, config: StageConfig) -> Result<$output, JobError> {
                backend.$method(config, self)
            }
        })*
    };
}

define_backend! {
    derive_state(DeriveJob) -> DerivedState;
    encode_snapshot(SnapshotJob) -> Vec<Bytes>;
    advance_update(PartialUpdateJob) -> ();
    warm_up_passes(WarmUpJob) -> ();
    prepare_step(PrepareJob) -> ();
    run_forward(ForwardJob) -> ForwardOutput, is_independent: true;
    run_backward(BackwardJob) -> BackwardOutput, is_independent: true;
    run_loss(LossJob) -> BackwardOutput, is_independent: true;
    accumulate_gradients(AccumulateJob) -> ();
    encode_shards(EncodeJob) -> Vec<EncodedShard>;
    reduce_shard(ReduceJob) -> EncodedShard;
    sketch_gradient(SketchJob) -> Sketch;
    check_work(CheckJob) -> Check;
    run_inference(InferenceJob) -> Vec<InferenceOutput>;
}
