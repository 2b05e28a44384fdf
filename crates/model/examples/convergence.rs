//! Trains on a file of bytes with an emulated cluster's codecs, replicas, rotation and staleness.
//!
//! `convergence CORPUS RUN...`, where each `RUN` is a list of TOML assignments separated by spaces, such as
//! `"steps=50 optimizer.muon_momentum=0.9 emulation.codec.gradient_bits=4"`. The defaults are the `peer` benchmark's
//! reference run, except that naming one codec width sets the others to the cluster's defaults. Prints each run's
//! validation loss. `RAYON_NUM_THREADS` limits the cores.

use std::time::Instant;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use serde::Deserialize;
use shapeshift_model::{ClusterEmulation, ModelConfig, OptimizerConfig, ReferenceTrainer, compute_mean_loss};

/// One sequence in this many is held out for validation.
const VALIDATION_STRIDE: usize = 512;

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
        Self { seed: 0, steps: 100, batch_tokens: 32_768, model, optimizer, emulation }
    }
}

/// Returns the inputs and the targets of the sequences with the given indices.
fn read_sequences(corpus: &[u8], length: usize, indices: impl Iterator<Item = usize>) -> (Vec<u32>, Vec<u32>) {
    let pairs = indices.flat_map(|index| corpus[index * length..][..=length].windows(2));
    pairs.map(|pair| (u32::from(pair[0]), u32::from(pair[1]))).unzip()
}

fn run_experiment(corpus: &[u8], experiment: Experiment) -> anyhow::Result<f64> {
    let mut trainer =
        ReferenceTrainer::new(&experiment.model, &experiment.optimizer, experiment.seed, experiment.steps)?
            .with_emulation(experiment.emulation)?;
    let length = experiment.model.sequence_length;
    let (validation, mut training): (Vec<usize>, Vec<usize>) =
        (0..corpus.len().saturating_sub(1) / length).partition(|index| index % VALIDATION_STRIDE == 0);
    training.shuffle(&mut rand_chacha::ChaCha8Rng::from_seed(trainer.get_data_seed()));
    let mut order = training.into_iter().cycle();
    for _ in 0..experiment.steps {
        let (inputs, targets) = read_sequences(corpus, length, order.by_ref().take(experiment.batch_tokens / length));
        trainer.train_step(&inputs, &targets)?;
    }
    let (inputs, targets) = read_sequences(corpus, length, validation.into_iter());
    Ok(compute_mean_loss(trainer.get_stages(), &inputs, &targets)?)
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    ensure!(arguments.len() > 1, "usage: convergence CORPUS RUN...");
    let corpus = std::fs::read(&arguments[0]).with_context(|| format!("cannot read corpus {}", arguments[0]))?;
    for run in &arguments[1..] {
        let start_time = Instant::now();
        let loss = run_experiment(&corpus, toml::from_str(&run.replace(' ', "\n"))?)?;
        println!("{run}: {loss:.4} ({:.0} s)", start_time.elapsed().as_secs_f64());
    }
    Ok(())
}
