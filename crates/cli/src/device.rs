//! The `--device` option.

use anyhow::Context;
use shapeshift_backend_gpu::{DeviceSelection, GpuDevice, find_adapter};

#[derive(clap::Args, Default)]
pub struct DeviceOption {
    /// Where to compute: auto, cpu, or gpu[:INDEX] with an index from `shapeshift devices`. auto takes the best GPU for
    /// a stage of more than 4 million weights, and never a software driver. [default: auto]
    #[arg(long, value_name = "DEVICE")]
    device: Option<DeviceSelection>,
}

impl DeviceOption {
    /// Returns the option's value. A GPU that it names must exist and pass the self-test of its passes.
    pub fn check_selection(&self) -> anyhow::Result<Option<DeviceSelection>> {
        if let Some(selection @ DeviceSelection::Gpu(index)) = self.device {
            let device = find_adapter(index).and_then(GpuDevice::open);
            if let Err(error) = device.with_context(|| format!("cannot use --device {selection}"))?.check_exactness() {
                eprintln!("warning: --device {selection} runs the passes, and the CPU updates and inference: {error}");
            }
        }
        Ok(self.device)
    }
}
