//! The audited model, and what it costs to train from scratch or to distill. All are cached, so that audits of several
//! placements share them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use serde::Serialize;
use shapeshift_audit::{Baseline, Benchmark, DistillationCost, LOSS_TOLERANCE, Pipeline, measure_distillation_cost};
use shapeshift_model::StageState;
use shapeshift_node::{get_stage_file_name, read_json, write_json};
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::version::Digest;

use crate::import::write_stages;
use crate::progress::print_line;

/// The cache directory of one model.
pub struct ModelCache(PathBuf);

impl ModelCache {
    /// `inputs` identifies the dataset and the seed.
    pub fn new(directory: &Path, config: &RunConfig, inputs: impl Serialize) -> Self {
        let key =
            encode_versioned(&(env!("CARGO_PKG_VERSION"), &config.model, &config.optimizer, &config.training, inputs));
        Self(directory.join(format!("model-{:?}", Digest::from_content(&key))))
    }

    /// Returns the cost of distilling the `served` model.
    pub fn obtain_distillation_cost(
        &self,
        benchmark: &Benchmark,
        served: &Pipeline,
        baseline: Baseline,
    ) -> anyhow::Result<DistillationCost> {
        let path = self.0.join("distillation.json");
        if !path.exists() {
            print_line("Distilling the model from its answers alone");
            write_json(&path, &measure_distillation_cost(benchmark, served, baseline)?)?;
        }
        Ok(read_json(&path)?)
    }

    /// Returns the served model and its baseline.
    pub fn obtain_model(&self, config: &RunConfig, benchmark: &Benchmark) -> anyhow::Result<(Pipeline, Baseline)> {
        let baseline_path = self.0.join("baseline.json");
        if !baseline_path.exists() {
            print_line(&format!("Training the model for {} steps", config.training.steps));
            let stages = benchmark.train_model(config.training.steps)?;
            let served_loss = benchmark.compute_loss(&stages)?;
            let target_loss = served_loss * (1.0 + LOSS_TOLERANCE);
            print_line(&format!("Training another model from scratch to a loss of {target_loss:.4}"));
            let [untuned_scratch_steps, scratch_steps] = benchmark.count_scratch_steps(target_loss)?;
            let baseline = Baseline { served_loss, target_loss, scratch_steps, untuned_scratch_steps };
            write_stages(&stages, &self.0)?;
            write_json(&baseline_path, &baseline)?;
        }
        let read_stage = |stage_index| {
            let path = self.0.join(get_stage_file_name(stage_index));
            let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let stage = StageState::from_safetensors(&config.model, stage_index, &bytes);
            stage.map(Arc::new).with_context(|| format!("invalid {}", path.display()))
        };
        Ok(((0..config.model.stage_count).map(read_stage).collect::<anyhow::Result<_>>()?, read_json(&baseline_path)?))
    }
}
