//! Chooses the backend that executes a node's jobs.

use std::sync::Arc;

use shapeshift_backend_gpu::{DeviceStatus, EmulatedGpu, GpuDevice};
use shapeshift_model::compute::{Backend, Executor};

use crate::settings::NodeSettings;

pub(crate) trait NodeBackend: Backend {
    fn get_device_status(&self) -> DeviceStatus;
}

impl NodeBackend for Executor<GpuDevice> {
    fn get_device_status(&self) -> DeviceStatus {
        self.get_device().get_status()
    }
}

impl NodeBackend for Executor<EmulatedGpu> {
    fn get_device_status(&self) -> DeviceStatus {
        let fallback = Some("the passes are emulated, so the model does not learn".into());
        DeviceStatus { gpu_name: Some("emulated GPU".into()), fallback }
    }
}

pub(crate) fn create_backend(settings: &NodeSettings) -> Arc<dyn NodeBackend> {
    match settings.get_emulated_gpu() {
        Some(profile) => Arc::new(Executor::new(EmulatedGpu::new(profile))),
        None => Arc::new(Executor::new(GpuDevice::new(settings.device))),
    }
}
