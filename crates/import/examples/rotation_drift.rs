//! Imports a model, rotates it repeatedly, and prints how its predictions move.
//!
//! `rotation_drift MODEL STAGE_COUNT ROTATION_COUNT < TOKENS`, where `TOKENS` is a JSON list of token ids. Prints one
//! JSON line after 0, 1, 10, 100, ... rotations and after the last. `benchmarks/check_import.py` runs it.

use std::sync::Arc;

use anyhow::{Context, bail};
use shapeshift_import::ImportedModel;
use shapeshift_model::{
    FoldKind, ModelConfig, Seed, StageState, StageWeights, compute_log_probabilities, rotate_stages,
};

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [source, stage_count, rotation_count] = arguments.as_slice() else {
        bail!("usage: rotation_drift MODEL STAGE_COUNT ROTATION_COUNT < TOKENS");
    };
    let rotation_count: u64 = rotation_count.parse().context("ROTATION_COUNT")?;
    let model = ImportedModel::open(source, stage_count.parse().context("STAGE_COUNT")?)?;
    let tokens: Vec<u32> = serde_json::from_reader(std::io::stdin().lock()).context("TOKENS")?;
    let config = ModelConfig { sequence_length: tokens.len().max(2) - 1, ..model.get_config().clone() };
    let seed = Seed::from_bytes([0; 32]);
    let mut stages = Vec::new();
    for stage_index in 0..config.stage_count {
        let values = model.load_stage(stage_index, &seed)?.get_weights().as_slice().to_vec();
        stages.push(Arc::new(StageState::from_weights(StageWeights::new(&config, stage_index, values)?, &seed)));
    }
    for epoch in 0..=rotation_count {
        if epoch == 0 || epoch == rotation_count || epoch == 10u64.pow(epoch.ilog10()) {
            let values = compute_log_probabilities(&stages, &tokens[..tokens.len() - 1], &tokens[1..])?;
            println!("{}", serde_json::json!({ "rotation_count": epoch, "log_probabilities": values }));
        }
        stages = rotate_stages(&stages, &seed.derive_child("epoch", epoch), FoldKind::Boundary);
    }
    Ok(())
}
