//! Repeats a run in one process, with a cluster's numerical effects.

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

/// Returns the training losses of `reference --emulate-cluster` with the workspace's configuration.
pub fn run_emulated_reference(workspace: &Workspace, options: &str) -> Vec<f64> {
    workspace.run_successfully(&format!(
        "reference --emulate-cluster --config config.toml --report emulated.json {options}"
    ));
    serde_json::from_value(workspace.read_json("emulated.json")["loss_curve"].take()).unwrap()
}

#[test]
fn emulated_reference_applies_the_codecs_to_each_replica() {
    let compute_losses = |codec: &str, replica_count: usize| {
        let workspace = Workspace::new();
        workspace.append_config(&format!("[codec]\n{codec}"));
        run_emulated_reference(&workspace, &format!("--seed 1 --steps 2 --replicas {replica_count}"))
    };
    let default_losses = compute_losses("", 3);
    assert_eq!(compute_losses("", 3), default_losses);
    assert_ne!(compute_losses("activation_bits = 3", 3)[0], default_losses[0]);
    // A reduction affects only the losses after the first update. The batch has eight microbatches.
    let [three, eight, twenty] = [3, 8, 20].map(|replica_count| compute_losses("reduction_bits = 2", replica_count));
    assert_eq!([three[0], eight[0]], [default_losses[0]; 2]);
    assert!(three[1] != default_losses[1] && three[1] != eight[1], "{default_losses:?}, {three:?}, {eight:?}");
    assert_eq!(twenty, eight);
}
