//! Times a middle stage of the 8B model on a GPU, and prints JSON. `benchmarks/compare_gpu.py` runs it.
//!
//! Usage: `time_stage GPU_INDEX block|stage [SIZE_DIVISOR]`. `block` times the passes of its block. `stage` times whole
//! jobs from host memory to host memory, and compares their results with the CPU's.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail};
use serde_json::{Value, json};
use shapeshift_backend_gpu::{
    GpuDevice, compute_relative_error, create_benchmark_stage, find_adapter, generate_values,
};
use shapeshift_model::compute::{CpuDevice, Device, JobError, StageConfig};
use shapeshift_model::{InferenceRequest, Seed, StageInput, StageState};

/// The allocator of a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: usize = 64;

#[derive(Default)]
struct StageResults {
    seconds: Value,
    input_gradient: Vec<f32>,
    weight_gradient: Vec<f32>,
    encoded_gradient: Vec<u8>,
    digest: [u8; 32],
    inference_outputs: Vec<Vec<f32>>,
}

/// Appends the duration of `job` to the array `seconds[name]`.
fn time_job<T>(seconds: &mut Value, name: &str, job: impl FnOnce() -> Result<T, JobError>) -> Result<T, JobError> {
    let (start_time, result) = (Instant::now(), job());
    let earlier_durations = seconds[name].as_array().into_iter().flatten().cloned();
    seconds[name] = earlier_durations.chain([json!(start_time.elapsed().as_micros() as f64 / 1e6)]).collect();
    result
}

/// Runs three steps of one microbatch. The updates apply `given_gradient` or else that of the first step.
fn run_steps(
    device: &impl Device<State = Arc<StageState>>,
    config: StageConfig,
    mut state: Arc<StageState>,
    given_gradient: Option<&[u8]>,
) -> Result<StageResults, JobError> {
    let (mut results, codec, width) =
        (StageResults::default(), config.create_gradient_codec(), config.model.get_boundary_width());
    let [input, output_gradient] = [1, 2].map(|seed| generate_values(config.model.sequence_length * width, seed));
    let seconds = &mut results.seconds;
    for step in 0..3 {
        if step == 0 || given_gradient.is_none() {
            time_job(seconds, "prepare", || device.prepare_weights(&state))?;
            let mut sum = time_job(seconds, "create_sum", || device.create_sum(&state, 0))?;
            let input_gradient = time_job(seconds, "microbatch", || {
                let (_, tape) = device.run_forward(&state, StageInput::Activations(&input))?;
                let (input_gradient, tape) = device.run_backward(&state, tape, &output_gradient)?;
                device.add_microbatch(&mut sum, tape).map(|()| input_gradient)
            })?;
            let gradient = time_job(seconds, "read_sum", || {
                device.complete_values(&mut sum, codec.get_value_indices(0..codec.get_block_count()))
            })?;
            if step == 0 {
                (results.input_gradient, results.weight_gradient) =
                    (input_gradient.to_vec(), gradient.as_slice().to_vec());
                let encode_shard = |index: usize| {
                    let [start, end] = [index, index + 1].map(|index| index * codec.get_block_count() / SHARD_COUNT);
                    codec.encode(&state, gradient, &Default::default(), start..end).0
                };
                results.encoded_gradient =
                    time_job(seconds, "encode", || Ok((0..SHARD_COUNT).flat_map(encode_shard).collect()))?;
            }
        }
        let gradient = given_gradient.unwrap_or(&results.encoded_gradient);
        state =
            time_job(seconds, "update", || device.finish_update(device.start_update(config, &state, 0.1)?, gradient))?;
    }
    let seed = Seed::derive_stage_seed(1, 1);
    state = time_job(seconds, "fold", || device.fold_state(&state, &seed, Some(&seed)))?;
    results.digest = state.get_digest();
    let (cache, prompt_length) = (&mut device.create_cache(&state), config.model.sequence_length / 4);
    for (name, row_count) in [("prefill", prompt_length), ("prefill", prompt_length), ("decode", 1), ("decode", 1)] {
        let input = StageInput::Activations(&input[..row_count * width]);
        let request = InferenceRequest { cache, input, parents: None, first_output_row: 0 };
        results.inference_outputs.extend(time_job(seconds, name, || device.run_inference(&state, &mut [request]))?);
    }
    Ok(results)
}

fn compare_stage(device: &GpuDevice, state: Arc<StageState>) -> anyhow::Result<Value> {
    let (model, optimizer, containment) = (state.get_weights().get_config(), &Default::default(), &Default::default());
    let codec = &Default::default();
    let config = StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index: 1, is_stale: false };
    let actual = run_steps(device, config, state.clone(), None)?;
    device.check_exactness()?;
    let expected = run_steps(&CpuDevice, config, state.clone(), Some(&actual.encoded_gradient))?;
    Ok(json!({
        "gpu_seconds": actual.seconds,
        "cpu_seconds": expected.seconds,
        "input_gradient_error": compute_relative_error(&actual.input_gradient, &expected.input_gradient),
        "weight_gradient_error": compute_relative_error(&actual.weight_gradient, &expected.weight_gradient),
        "has_equal_digest": actual.digest == expected.digest,
        "has_equal_inference": actual.inference_outputs == expected.inference_outputs,
    }))
}

fn main() -> anyhow::Result<()> {
    let get_argument = |index| std::env::args().nth(index);
    let adapter = find_adapter(get_argument(1).context("GPU_INDEX is missing")?.parse()?)?;
    let (properties, device) = (adapter.properties.clone(), GpuDevice::open(adapter)?);
    let state = create_benchmark_stage(get_argument(3).map_or(Ok(1), |divisor| divisor.parse())?);
    let mut report = match get_argument(2).as_deref() {
        Some("block") => json!(device.measure_block(state.get_weights())?),
        Some("stage") => compare_stage(&device, Arc::new(state))?,
        mode => bail!("the mode {mode:?} must be block or stage"),
    };
    report["device"] = json!(properties);
    println!("{report}");
    Ok(())
}
