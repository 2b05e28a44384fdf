//! The audited model, and what it costs to train from scratch. Both are cached, so that audits of several placements
//! share them.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use shapeshift_audit::{Benchmark, LOSS_TOLERANCE, Pipeline};
use shapeshift_model::StageState;
use shapeshift_node::{get_stage_file_name, read_json, write_json};
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::version::Digest;

use crate::import::write_stages;
use crate::progress::print_line;

/// What every copy is compared with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Baseline {
    /// The validation loss of the served model, in nats per token.
    pub served_loss: f64,
    /// The loss at which a copy counts as working.
    pub target_loss: f64,
    /// The steps in which new initial weights reach `target_loss`, with the better of two embedding scales.
    pub scratch_steps: f64,
    /// The same with the run's own initialization.
    pub untuned_scratch_steps: f64,
}

/// Returns the served model and its baseline, from the cache in `directory` if it has them. `inputs` identifies the
/// dataset and the seed.
pub fn obtain_model(
    directory: &Path,
    config: &RunConfig,
    benchmark: &Benchmark,
    inputs: impl Serialize,
) -> anyhow::Result<(Pipeline, Baseline)> {
    let key =
        encode_versioned(&(env!("CARGO_PKG_VERSION"), &config.model, &config.optimizer, &config.training, inputs));
    let cache_path = directory.join(format!("model-{:?}", Digest::from_content(&key)));
    let baseline_path = cache_path.join("baseline.json");
    if !baseline_path.exists() {
        print_line(&format!("Training the model for {} steps", config.training.steps));
        let stages = benchmark.train_model()?;
        let served_loss = benchmark.compute_loss(&stages)?;
        let target_loss = served_loss * (1.0 + LOSS_TOLERANCE);
        print_line(&format!("Training another model from scratch to a loss of {target_loss:.4}"));
        let [untuned_scratch_steps, scratch_steps] = benchmark.count_scratch_steps(target_loss)?;
        let baseline = Baseline { served_loss, target_loss, scratch_steps, untuned_scratch_steps };
        write_stages(&stages, &cache_path)?;
        write_json(&baseline_path, &baseline)?;
    }
    let read_stage = |stage_index| {
        let path = cache_path.join(get_stage_file_name(stage_index));
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let stage = StageState::from_safetensors(&config.model, stage_index, &bytes);
        stage.map(Arc::new).with_context(|| format!("invalid {}", path.display()))
    };
    Ok(((0..config.model.stage_count).map(read_stage).collect::<anyhow::Result<_>>()?, read_json(&baseline_path)?))
}
