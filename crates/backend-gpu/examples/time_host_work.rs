//! Times what one GPU replica computes on its CPU in a step: the row codec, the reduction and the update's host part.
//!
//! Usage: `time_host_work CONFIG STAGE_INDEX REPLICA_COUNT`, where `CONFIG` is a run's TOML file. The GPU is emulated
//! and takes no time. `RAYON_NUM_THREADS` limits the cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Deserialize;
use shapeshift_backend_gpu::{EmulatedGpu, GpuProfile, generate_values};
use shapeshift_model::compute::*;
use shapeshift_model::{Buffer, CodecConfig, Layout, ModelConfig, Residual, RowCodec, Seed};

/// The allocator of a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The default of `training.reduction_stripe_bytes`.
const STRIPE_BYTES: usize = 2 << 20;
const MICROBATCH_COUNT: usize = 10;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Settings {
    model: ModelConfig,
    codec: CodecConfig,
}

#[derive(Default)]
struct JobTimer(BTreeMap<&'static str, Duration>);

impl JobTimer {
    fn time_job<T>(&mut self, name: &'static str, job: impl FnOnce() -> T) -> T {
        let (start_time, result) = (Instant::now(), job());
        *self.0.entry(name).or_default() += start_time.elapsed();
        result
    }
}

fn divide_range(range: Range<usize>, count: usize) -> impl Iterator<Item = Range<usize>> {
    let get_start = move |index: usize| range.start + index * range.len() / count;
    (0..count).map(move |index| get_start(index)..get_start(index + 1))
}

/// Runs a step in which every replica contributes the same bytes, and prints the time of each kind of job.
fn run_step(
    backend: &dyn Backend,
    config: StageConfig,
    state: StateId,
    replica_count: usize,
) -> Result<StateId, JobError> {
    let (mut timer, sum, model) = (JobTimer::default(), GradientSumId::default(), config.model);
    let rows = generate_values(model.sequence_length * model.get_boundary_width(), 1);
    let rows = Vec::from_iter(rows.iter().map(|value| 1e-9 * value));
    let tensor = bytes::Bytes::from(RowCodec::for_gradients(model, config.codec).encode(&rows));
    let rows = model.append_token_column(Buffer::copy_from(&rows), &vec![0; model.sequence_length]);
    let mut activation = bytes::Bytes::from(RowCodec::for_activations(model, config.codec).encode(&rows));
    let is_middle_stage = (1..model.stage_count - 1).contains(&config.stage_index);
    for _ in (0..MICROBATCH_COUNT).filter(|_| is_middle_stage) {
        let [job, forward] = [(); 2].map(|()| ForwardJob {
            state: state.clone(),
            sequences: 0..1,
            input: PassInput::Activation(activation.clone()),
        });
        let output = timer.time_job("10 forward jobs", || backend.run_forward(config, job))?;
        let job = BackwardJob { forward, tape: Some(output.tape), output_gradient: tensor.clone() };
        timer.time_job("10 backward jobs", || backend.run_backward(config, job))?;
        activation = output.activation;
    }
    let target = SumTarget { state: state.clone(), sum: sum.clone(), max_deferred_byte_count: 0 };
    backend.accumulate_gradients(config, AccumulateJob { target, tapes: Vec::new() })?;

    let (codec, progress) = (config.create_gradient_codec(), UpdateId::default());
    let (block_count, mut shards, mut residual) = (codec.get_block_count(), Vec::new(), Residual::default());
    let matrix_ends = codec.list_matrix_ends(&Layout::new(model, config.stage_index));
    let create_inputs =
        |shards, residual| UpdateInputs { parent: state.clone(), learning_rate_scale: 0.1, shards, residual };
    for stripe in divide_range(0..block_count, block_count.div_ceil(codec.count_fitting_blocks(STRIPE_BYTES))) {
        let list_formats =
            || divide_range(stripe.clone(), replica_count).map(|blocks| ShardFormat { blocks, is_compressed: true });
        let job = EncodeJob { parent: state.clone(), sum: sum.clone(), shards: list_formats().collect() };
        let mut parts = timer.time_job("encode", || backend.encode_shards(config, job))?;
        let shard = list_formats().next().expect("replica_count is positive");
        let job = ReduceJob { contributions: vec![parts[0].bytes.clone(); replica_count], shard };
        let own_sum = timer.time_job("reduce", || backend.reduce_shard(config, job))?;
        parts[0].bytes = own_sum.bytes;
        residual.add_residual(own_sum.residual);
        for (part, ShardFormat { blocks, .. }) in parts.into_iter().zip(list_formats()) {
            let shard = timer.time_job("verify", || verify_shard(&codec, config.containment, part.bytes, blocks));
            shards.push(shard.expect("the emulated gradient is within the limits"));
            residual.add_residual(part.residual);
        }
        if stripe.end < block_count && matrix_ends.iter().any(|end| stripe.contains(&(end - 1))) {
            let inputs = create_inputs(shards.clone(), Residual::default());
            let job = PartialUpdateJob { inputs, progress: progress.downgrade() };
            timer.time_job("update before the last stripe", || backend.advance_update(config, job))?;
        }
    }
    let job = DeriveJob::Update { inputs: create_inputs(shards, residual), progress };
    let derived = timer.time_job("update after the last stripe", || backend.derive_state(config, job))?;
    println!("{:.2?}, {} bytes", timer.0, derived.gradient.len());
    Ok(derived.state)
}

fn main() -> anyhow::Result<()> {
    let get_argument = |index| std::env::args().nth(index).context("expected CONFIG STAGE_INDEX REPLICA_COUNT");
    let Settings { model, codec } = &toml::from_str(&std::fs::read_to_string(get_argument(1)?)?)?;
    let (stage_index, replica_count) = (get_argument(2)?.parse()?, get_argument(3)?.parse()?);
    let (optimizer, containment) = (&Default::default(), &Default::default());
    let config = StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index, is_stale: false };
    let backend = Executor::new(EmulatedGpu::new(GpuProfile {
        teraflops: f64::INFINITY,
        memory_bytes: u64::MAX,
        host_delay: Duration::ZERO,
    }));
    let mut state = backend.derive_state(config, DeriveJob::Initialize(Seed::from_bytes([1; 32])))?.state;
    for _ in 0..3 {
        state = rayon::scope(|_| run_step(&backend, config, state, replica_count))?;
        drop(backend.take_garbage());
    }
    Ok(())
}
