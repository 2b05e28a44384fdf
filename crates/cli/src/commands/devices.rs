//! `shapeshift devices`.

use std::io::Write;

use serde::Serialize;
use shapeshift_backend_gpu::{
    Adapter, DeviceError, DeviceKind, DeviceProperties, DeviceSelection, GpuDevice, create_benchmark_stage,
    list_adapters, rank_auto_candidates,
};

/// The block that is timed is the 8B model's, with its sizes divided by these numbers.
const HARDWARE_SIZE_DIVISOR: usize = 1;
const SOFTWARE_SIZE_DIVISOR: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum SelfTestResult {
    Passed,
    /// Updates and inference run on the CPU.
    PassesOnly,
    Failed,
}

#[derive(Serialize)]
struct DeviceReport {
    device: DeviceSelection,
    id: DeviceSelection,
    #[serde(flatten)]
    properties: DeviceProperties,
    is_auto_choice: bool,
    self_test: SelfTestResult,
    teraflops: Option<f64>,
    error: Option<String>,
}

fn examine_adapter((index, adapter): (usize, Adapter)) -> DeviceReport {
    let (properties, device) = (adapter.properties.clone(), GpuDevice::open(adapter));
    let divisor = if properties.kind == DeviceKind::Software { SOFTWARE_SIZE_DIVISOR } else { HARDWARE_SIZE_DIVISOR };
    let (self_test, self_test_error) = match device.as_ref().map(GpuDevice::check_exactness) {
        Ok(Ok(())) => (SelfTestResult::Passed, None),
        Ok(Err(error)) => (SelfTestResult::PassesOnly, Some(error)),
        Err(_) => (SelfTestResult::Failed, None),
    };
    let speed = device.and_then(|device| device.measure_block(create_benchmark_stage(divisor).get_weights()));
    let error = speed.as_ref().err().or(self_test_error.as_ref()).map(DeviceError::to_string);
    let (device, teraflops) = (DeviceSelection::Gpu(index), speed.ok().map(|speed| speed.teraflops));
    DeviceReport { device, id: properties.get_id(), properties, is_auto_choice: false, self_test, teraflops, error }
}

fn format_report(DeviceReport { device, id, properties, self_test, teraflops, error, .. }: &DeviceReport) -> String {
    let DeviceProperties { name, api, kind, memory_bytes, .. } = properties;
    let features = format!("{kind:?}, {:?} products", properties.get_operand_type()).to_lowercase();
    let self_test = match self_test {
        SelfTestResult::Passed => "passed",
        SelfTestResult::PassesOnly => "passed for training passes; updates and inference would run on the CPU",
        SelfTestResult::Failed => "failed",
    };
    let mut lines = vec![
        format!("{device}  {name} ({api}, {} GiB, {features})", memory_bytes >> 30),
        format!("id: {id}"),
        format!("self-test: {self_test}"),
    ];
    if let Some(teraflops) = *teraflops {
        let (speed, unit) = if teraflops < 1.0 { (1e3 * teraflops, "GFLOP/s") } else { (teraflops, "TFLOP/s") };
        lines.push(format!("speed: {speed:.1} {unit} in a block's passes"));
    }
    lines.extend(error.iter().map(|error| format!("error: {error}")));
    lines.join("\n       ")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut reports = Vec::from_iter(list_adapters().into_iter().enumerate().map(examine_adapter));
    let usable_reports = reports.iter_mut().filter(|report| !matches!(report.self_test, SelfTestResult::Failed));
    let mut auto_choice = DeviceSelection::Cpu;
    if let Some(report) = rank_auto_candidates(usable_reports, |report| &report.properties).into_iter().next() {
        (report.is_auto_choice, auto_choice) = (true, report.device);
    }
    let mut output = std::io::stdout().lock();
    if arguments.json {
        return Ok(writeln!(output, "{}", serde_json::to_string_pretty(&reports)?)?);
    }
    if reports.is_empty() {
        writeln!(output, "No GPU was found. A GPU needs a Vulkan 1.3 driver and the Vulkan loader, libvulkan.so.1.")?;
    }
    reports.iter().try_for_each(|report| writeln!(output, "{}", format_report(report)))?;
    Ok(writeln!(output, "--device auto computes large stages on {auto_choice}.")?)
}
