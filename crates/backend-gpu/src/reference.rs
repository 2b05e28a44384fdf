//! Lets the single-process reference train on a GPU.

use shapeshift_model::ReferenceTrainer;
use shapeshift_model::compute::JobError;

use crate::GpuDevice;

impl GpuDevice {
    /// Runs the next step of `trainer`. It repeats the step while the GPU fails, which ends on the CPU at the latest.
    pub fn train_step(&self, trainer: &mut ReferenceTrainer, inputs: &[u32], targets: &[u32]) -> Result<f64, JobError> {
        loop {
            match trainer.train_step_on(self, inputs, targets) {
                Err(JobError::DeviceFailed(_)) => {}
                result => return result,
            }
        }
    }
}
