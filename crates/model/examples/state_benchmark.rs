//! Times the codecs, the update and the fold of one middle stage.
//!
//! `state_benchmark [CONFIG]`, where `CONFIG` is a list of `ModelConfig` assignments separated by spaces, such as
//! `"width=2048 ffn_width=6912 head_count=16"`. `RAYON_NUM_THREADS` limits the cores.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use shapeshift_model::{
    CodecConfig, FoldKind, GradientSum, ModelConfig, OptimizerConfig, ReductionCodec, Residual, RowCodec, RowCoding,
    Seed, StageState,
};

/// Prints the fastest and the median of at least three runs.
fn measure_operation<T>(name: &str, operation: impl Fn() -> T) {
    let mut durations: Vec<Duration> = Vec::new();
    let start_time = Instant::now();
    while durations.len() < 3 || start_time.elapsed() < Duration::from_millis(200) {
        let run_start_time = Instant::now();
        black_box(operation());
        durations.push(run_start_time.elapsed());
    }
    durations.sort();
    println!("{name:<36} fastest {:>9.2?}  median {:>9.2?}", durations[0], durations[durations.len() / 2]);
}

fn run_benchmark(model: &ModelConfig) -> anyhow::Result<()> {
    let (seed, optimizer, codec_config) =
        (Seed::from_bytes([1; 32]), OptimizerConfig::default(), CodecConfig::default());
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let row_count = model.sequence_length;
    let rows = Vec::from_iter((0..row_count * model.get_boundary_width()).map(|_| random.random_range(-1.0..1.0)));
    for (row_coding, gradient_bits) in [(RowCoding::Fixed, 8), (RowCoding::Fixed, 6), (RowCoding::Whitened, 5)] {
        let codec = RowCodec::for_gradients(model, &CodecConfig { gradient_bits, row_coding, ..codec_config });
        let (bytes, name) = (codec.encode(&rows), format!("{row_count} rows, {row_coding:?}, {gradient_bits} bits"));
        measure_operation(&format!("encode {name}"), || codec.encode(&rows));
        measure_operation(&format!("decode {name}"), || codec.decode(&bytes, row_count));
    }

    measure_operation("initialize", || StageState::initialize(model, 1, &seed));
    let state = StageState::initialize(model, 1, &seed);
    let mut gradient = GradientSum::new(state.get_weights());
    gradient.as_mut_slice().fill_with(|| random.random_range(-1.0..1.0));
    let (codec, residual) = (ReductionCodec::new(model, 1, &codec_config), Residual::default());
    let (blocks, shard) = (0..codec.get_block_count(), 0..codec.get_block_count() / 4);
    let [(bytes, _), (contribution, _)] =
        [&blocks, &shard].map(|blocks| codec.encode(&state, &gradient, &residual, blocks.clone()));
    measure_operation("encode gradient", || codec.encode(&state, &gradient, &residual, blocks.clone()));
    measure_operation("validate gradient", || codec.compute_norm(&bytes, blocks.clone()));
    measure_operation("reduce a quarter from 4 replicas", || codec.reduce(&[&contribution[..]; 4], shard.clone()));

    let state = state.apply_update(&optimizer, &codec_config, 1.0, &bytes)?;
    measure_operation("update", || state.apply_update(&optimizer, &codec_config, 1.0, &bytes));
    measure_operation("full fold", || state.fold(&seed, Some(&seed), FoldKind::Full));
    measure_operation("first boundary fold", || state.fold(&seed, Some(&seed), FoldKind::Boundary));
    let state = state.fold(&seed, Some(&seed), FoldKind::Boundary);
    measure_operation("boundary fold", || state.fold(&seed, Some(&seed), FoldKind::Boundary));
    measure_operation("serialize", || state.to_safetensors(1, 1));
    println!("gradient: {} bytes; stage file: {} bytes", bytes.len(), state.to_safetensors(1, 1).len());
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let model: ModelConfig = toml::from_str(&std::env::args().nth(1).unwrap_or_default().replace(' ', "\n"))?;
    model.validate()?;
    anyhow::ensure!(model.stage_count > 1, "stage_count is 1, expected at least 2");
    rayon::scope(|_| run_benchmark(&model))
}
