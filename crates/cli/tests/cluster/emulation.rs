//! Repeats a run in the test's process, with a cluster's numerical effects.

use shapeshift_data::Dataset;
use shapeshift_model::{ClusterEmulation, ReferenceTrainer};
use shapeshift_protocol::RunConfig;

use crate::harness::Workspace;

pub fn read_config(workspace: &Workspace) -> RunConfig {
    serde_json::from_value(workspace.read_json("cluster/genesis.json")["config"].take()).unwrap()
}

/// Returns the trainer after the last step, and the training loss of each step.
pub fn train_in_process(
    config: &RunConfig,
    dataset: &Dataset,
    seed: u64,
    emulation: ClusterEmulation,
) -> (ReferenceTrainer, Vec<f64>) {
    let trainer = ReferenceTrainer::new(&config.model, &config.optimizer, seed, config.training.steps).unwrap();
    let mut trainer = trainer.with_emulation(emulation).unwrap();
    let (sequence_count, length) = (config.get_sequences_per_step() as u64, config.model.sequence_length);
    let losses = Vec::from_iter((0..config.training.steps).map(|index| {
        let sequences = index * sequence_count..(index + 1) * sequence_count;
        let batch = dataset.read_training_sequences(&trainer.get_data_seed(), sequences, length).unwrap();
        trainer.train_step(&batch.inputs, &batch.targets).unwrap()
    }));
    (trainer, losses)
}
