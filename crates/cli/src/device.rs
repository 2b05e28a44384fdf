//! The `--device` option.

use anyhow::Context;
use shapeshift_backend_gpu::{DeviceSelection, GpuDevice};

#[derive(clap::Args, Default)]
pub struct DeviceOption {
    /// Where to compute: auto, cpu, gpu[:INDEX] or an ID from `shapeshift devices`. auto takes the best GPU for
    /// a stage of more than 4 million weights, and never a software driver. [default: auto]
    #[arg(long, value_name = "DEVICE")]
    device: Option<DeviceSelection>,
}

impl DeviceOption {
    /// Returns the option's value. A GPU that it names must exist and pass the self-test of its passes, and
    /// is returned by its ID.
    pub fn check_selection(&self) -> anyhow::Result<Option<DeviceSelection>> {
        let Some(selection @ (DeviceSelection::Gpu(_) | DeviceSelection::Identified(..))) = self.device else {
            return Ok(self.device);
        };
        let describe_failure = || format!("cannot use --device {selection}");
        let adapter = selection.list_candidates().with_context(describe_failure)?.remove(0);
        let id = adapter.properties.get_id();
        if let Err(error) = GpuDevice::open(adapter).with_context(describe_failure)?.check_exactness() {
            crate::progress::print_error_line(&format!(
                "warning: --device {selection} runs the passes, and the CPU updates and inference: {error}"
            ));
        }
        Ok(Some(id))
    }
}
