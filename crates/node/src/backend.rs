//! Chooses the backend that executes a node's jobs.

use std::sync::Arc;

use shapeshift_backend_gpu::{DeviceStatus, EmulatedGpu, GpuDevice};
use shapeshift_model::compute::{ArithmeticFault, Backend, Device, Executor, FaultKind};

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
        let memory_bytes = self.get_device().profile.memory_bytes as usize;
        DeviceStatus { gpu_name: Some("emulated GPU".into()), memory_bytes, fallback }
    }
}

fn create_executor<D: Device>(device: D, fault: Option<ArithmeticFault>) -> Arc<Executor<D>> {
    let executor = Executor::new(device);
    executor.inject_fault(fault);
    Arc::new(executor)
}

pub(crate) fn create_backend(settings: &NodeSettings) -> Arc<dyn NodeBackend> {
    match settings.get_emulated_gpu() {
        // Emulated passes return noise, so their checks take the real time but approve every result.
        Some(profile) => create_executor(EmulatedGpu::new(profile), Some(FaultKind::FalseApproval.into())),
        None => create_executor(
            GpuDevice::new(settings.device),
            settings.supervision.as_ref().and_then(|it| it.arithmetic_fault),
        ),
    }
}
