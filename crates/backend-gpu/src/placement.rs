//! Decides for each job whether it runs on the GPU or on the CPU.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shapeshift_model::compute::JobError;
use shapeshift_model::{GradientSum, MatrixUpdate, ModelConfig, StageState, StageWeights};

use crate::busy_time::record_busy_duration;
use crate::context::MAX_TENSOR_BYTE_COUNT;
use crate::gradient_sum::DeviceSum;
use crate::recovery::{AdapterSource, DeviceStatus, RecoveringSession};
use crate::session::Session;
use crate::stage::Stage;
use crate::training::DeviceWeightTape;
use crate::update::UpdatedMatrix;
use crate::{Adapter, DeviceError, DeviceSelection};

/// Attention keeps whole heads in registers.
const MAX_HEAD_WIDTH: usize = 256;

/// A resource of the CPU or of the GPU.
pub enum Placed<HostResource, DeviceResource> {
    Host(HostResource),
    Device(DeviceResource),
}

/// Computes on a GPU, and on the CPU whatever the GPU cannot: for a while after it has failed, or for good.
pub struct GpuDevice {
    pub(crate) session: Mutex<RecoveringSession>,
    selection: DeviceSelection,
    status: Arc<Mutex<DeviceStatus>>,
    exceeded_limit: OnceLock<String>,
    /// Held until an updated matrix is downloaded, because the memory estimate counts only one.
    update_lock: Mutex<()>,
}

/// Returns why the kernels cannot run the stage of `weights`.
fn find_exceeded_limit(weights: &StageWeights) -> Option<String> {
    // A new parameter that affects the passes must be implemented in this crate, or refused here.
    let config @ ModelConfig {
        stage_count: _,
        block_count: _,
        block_layout: _,
        embedding_width: _,
        width: _,
        ffn_width: _,
        head_count: _,
        key_value_head_count: _,
        head_width: _,
        sequence_length: _,
        vocabulary_size: _,
        rope_theta: _,
        rope_scaling: _,
        norm_epsilon: _,
        qk_norm: _,
        qkv_bias: _,
        qk_gain: _,
        key_shift: _,
        document_separator: _,
        token_shift_count: _,
        first_shifted_stage: _,
        boundary_width: _,
        boundary_kind: _,
        max_haar_width: _,
        training_precision: _,
    } = weights.get_config();
    if config.get_head_width() > MAX_HEAD_WIDTH {
        return Some(format!("the head width {} exceeds {MAX_HEAD_WIDTH}", config.get_head_width()));
    }
    let mut matrices = weights.get_layout().get_matrices().iter();
    let matrix = matrices.find(|matrix| size_of::<f32>() * matrix.get_range().len() > MAX_TENSOR_BYTE_COUNT)?;
    Some(format!("the matrix {} exceeds {MAX_TENSOR_BYTE_COUNT} bytes", matrix.name))
}

impl GpuDevice {
    /// Opens an explicitly selected GPU, and treats a missing one like a lost one. An automatic selection loads no
    /// driver until a job needs it.
    pub fn new(selection: DeviceSelection) -> Self {
        let device = Self::from_source(selection, Box::new(move || selection.list_candidates()));
        if selection.permits_gpu(0) {
            // The session logs a failure, and tries again later.
            let _ = device.session.lock().run_job(|_| Ok(()));
        }
        device
    }

    /// Fails unless the device passes the self-test of its passes.
    pub fn open(adapter: Adapter) -> Result<Self, DeviceError> {
        let device = Self::from_source(adapter.properties.get_id(), Box::new(move || Ok(vec![adapter.clone()])));
        device.session.lock().open_session()?;
        Ok(device)
    }

    pub(crate) fn from_source(selection: DeviceSelection, list_adapters: AdapterSource) -> Self {
        let session = RecoveringSession::new(list_adapters);
        Self {
            status: session.status.clone(),
            session: Mutex::new(session),
            selection,
            exceeded_limit: OnceLock::new(),
            update_lock: Mutex::default(),
        }
    }

    /// Does not wait for a running job.
    pub fn get_status(&self) -> DeviceStatus {
        match self.exceeded_limit.get() {
            Some(reason) => DeviceStatus {
                fallback: Some(format!("the GPU cannot run this stage: {reason}")),
                ..DeviceStatus::default()
            },
            None => self.status.lock().clone(),
        }
    }

    /// Returns why updates and inference do not run on the GPU.
    pub fn check_exactness(&self) -> Result<(), DeviceError> {
        self.session.lock().open_session()?.exactness.clone()
    }

    /// Runs `job` if the stage of `state` belongs on the GPU. `job` must not use Rayon, whose tasks may call this.
    pub(crate) fn run_job<T>(
        &self,
        state: &StageState,
        job: impl FnOnce(&mut Session) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        if !self.selection.permits_gpu(state.get_weights().get_layout().get_value_count()) {
            return Err(DeviceError::Unavailable);
        }
        self.session.lock().run_job(|session| {
            let Some(reason) = find_exceeded_limit(state.get_weights()) else {
                return record_busy_duration(|| {
                    let result = job(session);
                    session.context.finish_work().and(result)
                });
            };
            if self.exceeded_limit.set(reason.clone()).is_ok() {
                tracing::warn!(reason, "the GPU cannot run this stage; computing on the CPU");
            }
            Err(DeviceError::Unavailable)
        })
    }

    /// Like [`Self::run_job`], for a result that must have the CPU's bits.
    pub(crate) fn run_exact_job<T>(
        &self,
        state: &StageState,
        job: impl FnOnce(&mut Session) -> T,
    ) -> Result<T, DeviceError> {
        self.run_job(
            state,
            |session| if session.exactness.is_ok() { Ok(job(session)) } else { Err(DeviceError::Unavailable) },
        )
    }

    /// Calls `pass` with the dynamic scale of the gradients, again and again while it overflows. That ends in f32.
    pub(crate) fn run_pass<T>(
        &self,
        state: &Arc<StageState>,
        mut pass: impl FnMut(Stage, f32) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        self.run_job(state, |session| {
            loop {
                session.context.allow_rounding_differences();
                let (operand_type, scale) =
                    (session.get_training_type(state.get_weights()), session.scaling.gradient_scale);
                let result = pass(session.load_stage(state, operand_type), scale);
                match session.context.finish_work().and(result) {
                    Err(error) if session.scaling.record_error(&error) => {}
                    result => return result.inspect(|_| session.scaling.record_success()),
                }
            }
        })
    }

    pub(crate) fn add_to_sum(
        &self,
        state: &StageState,
        sum: &mut DeviceSum,
        tape: DeviceWeightTape,
    ) -> Result<(), JobError> {
        Ok(self.run_job(state, |session| {
            session.context.allow_rounding_differences();
            sum.add_microbatch(&session.context, state.get_weights().get_layout(), tape);
            Ok(())
        })?)
    }

    /// See [`DeviceSum::add_to_host`].
    pub(crate) fn download_sum(
        &self,
        state: &StageState,
        sum: &DeviceSum,
        value_indices: Range<usize>,
        host_sum: &mut GradientSum,
    ) -> Result<(), JobError> {
        if !sum.is_empty() {
            let layout = state.get_weights().get_layout();
            self.run_job(state, |session| {
                session.context.allow_rounding_differences();
                let result = sum.add_to_host(&session.context, layout, value_indices, host_sum);
                result.inspect_err(|error| _ = session.scaling.record_error(error))
            })?;
        }
        Ok(())
    }

    /// Adam stays on the host, because it reads each value once and the transfers would take longer. So does a matrix
    /// of odd size, whose momentum is no whole number of the 32-bit words that transfers move.
    pub(crate) fn update_matrix(&self, parent: &StageState, update: MatrixUpdate) -> Result<(), JobError> {
        if update.is_muon()
            && update.momentum.len().is_multiple_of(2)
            && let _guard = self.update_lock.lock()
            && let Ok(result) =
                self.run_exact_job(parent, |session| UpdatedMatrix::compute_update(&session.context, &update))
        {
            self.run_exact_job(parent, |session| result.download_values(&session.context, update))?;
        } else {
            update.apply_on_host();
        }
        Ok(())
    }
}
