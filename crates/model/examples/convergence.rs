//! Trains like `shapeshift reference`, with an emulated cluster's codecs, replicas, rotation and staleness.
//!
//! `convergence DATASET RUN...`, where `DATASET` is the output of `shapeshift prepare` and each `RUN` is a list of TOML
//! assignments separated by spaces, such as `"steps=50 optimizer.muon_momentum=0.9 emulation.codec.gradient_bits=4"`.
//! The defaults are the `peer` benchmark's reference run, except that naming one codec width sets the others to the
//! cluster's defaults. Prints each run's training losses and its validation loss. `RAYON_NUM_THREADS` limits the cores.

use std::time::Instant;

use anyhow::ensure;
use serde::Deserialize;
use shapeshift_data::Dataset;
use shapeshift_model::{ClusterEmulation, ModelConfig, OptimizerConfig, ReferenceTrainer, compute_mean_loss};

const VALIDATION_TOKEN_COUNT: usize = 1 << 16;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Experiment {
    seed: u64,
    steps: u64,
    batch_tokens: usize,
    model: ModelConfig,
    optimizer: OptimizerConfig,
    emulation: ClusterEmulation,
}

impl Default for Experiment {
    fn default() -> Self {
        let (model, optimizer, emulation) = Default::default();
        Self { seed: 1, steps: 100, batch_tokens: 32_768, model, optimizer, emulation }
    }
}

fn run_experiment(dataset: &Dataset, mut experiment: Experiment) -> anyhow::Result<f64> {
    let model = &mut experiment.model;
    model.vocabulary_size = model.vocabulary_size.max(dataset.get_tokenizer().get_vocabulary_size());
    let mut trainer = ReferenceTrainer::new(model, &experiment.optimizer, experiment.seed, experiment.steps)?
        .with_emulation(experiment.emulation)?;
    let length = model.sequence_length;
    let sequence_count = (experiment.batch_tokens / length) as u64;
    for step in 0..experiment.steps {
        let sequences = step * sequence_count..(step + 1) * sequence_count;
        let batch = dataset.read_training_sequences(&trainer.get_data_seed(), sequences, length)?;
        eprint!("{:.3} ", trainer.train_step(&batch.inputs, &batch.targets)?);
    }
    eprintln!();
    let validation = dataset.read_validation_sequences(VALIDATION_TOKEN_COUNT.div_ceil(length), length)?;
    Ok(compute_mean_loss(trainer.get_stages(), &validation.inputs, &validation.targets)?)
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    ensure!(arguments.len() > 1, "usage: convergence DATASET RUN...");
    let dataset = Dataset::open(arguments[0].as_ref())?;
    for run in &arguments[1..] {
        let start_time = Instant::now();
        let loss = run_experiment(&dataset, toml::from_str(&run.replace(' ', "\n"))?)?;
        println!("{run}: {loss:.4} ({:.0} s)", start_time.elapsed().as_secs_f64());
    }
    Ok(())
}
