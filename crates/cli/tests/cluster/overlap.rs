//! Overlapped steps: the losses follow from the settings and the seed, whatever the timing.

use shapeshift_data::Dataset;
use shapeshift_model::ClusterEmulation;

use crate::emulation::{read_config, run_emulated_reference, train_in_process};
use crate::harness::Workspace;

const SEED: u64 = 7;
/// Training amplifies rounding to about 1%, so the passes and codecs use f32, and the bf16 momentum has no effect.
const CONFIG: &str = r#"
model = { stage_count = 3, width = 16, ffn_width = 32, head_count = 2, sequence_length = 16, training_precision = "f32" }
training = { batch_tokens = 256, microbatch_sequences = 2, overlap_steps = true, stale_stage_fraction = 0.53, DEPTH_SETTINGS }
codec = { activation_bits = 32, gradient_bits = 32, reduction_bits = 32 }

[optimizer]
muon_momentum = 0.0
adam_beta1 = 0.0
muon_learning_rate = 0.02
head_learning_rate = 1.0
"#;

/// Returns the largest relative difference between the cluster's losses and those of one process.
fn compare_with_emulation(workspace: &Workspace, steps_in_flight: u64) -> f64 {
    let config = read_config(workspace);
    let dataset = Dataset::open(&workspace.get_path("cluster/dataset")).unwrap();
    let emulation = ClusterEmulation {
        microbatch_tokens: Some(config.get_microbatch_tokens()),
        stale_stage_count: 2,
        stale_microbatch_fraction: config.training.stale_microbatch_fraction,
        steps_in_flight,
        ..Default::default()
    };
    let (_, expected_losses) = train_in_process(&config, &dataset, SEED, emulation);
    compare_losses(workspace, expected_losses)
}

fn compare_losses(workspace: &Workspace, expected_losses: Vec<f64>) -> f64 {
    let losses: Vec<f64> = serde_json::from_value(workspace.read_json("report.json")["loss_curve"].take()).unwrap();
    assert_eq!(losses.len(), expected_losses.len());
    losses.iter().zip(expected_losses).map(|(loss, expected)| (loss / expected - 1.0).abs()).fold(0.0, f64::max)
}

#[test]
fn overlapped_steps_match_one_process_across_rotations_and_a_crash() {
    check_losses_at_depth(2, "");
}

#[test]
fn partly_stale_steps_match_one_process_across_rotations_and_a_crash() {
    check_losses_at_depth(2, ", stale_microbatch_fraction = 0.7");
}

#[test]
fn six_extrapolated_steps_in_flight_match_one_process_across_rotations_and_a_crash() {
    check_losses_at_depth(6, "");
}

fn check_losses_at_depth(depth: u64, further_settings: &str) {
    let workspace = Workspace::new();
    let depth_settings = format!("min_steps_in_flight = {depth}, max_steps_in_flight = {depth}{further_settings}");
    workspace.write_file("config.toml", &CONFIG.replace("DEPTH_SETTINGS", &depth_settings));
    let options = format!("--seed {SEED} --steps 60 --rotation-interval 500ms --link 100mbit,40ms");
    let mut local = workspace.spawn_local(&options);
    local.wait_for_step(10);
    workspace.read_stage_nodes(1)[0].kill_process();
    local.wait_for_success();
    workspace.check_history();
    let rotation_count = workspace.read_json("report.json")["rotation_count"].as_u64().unwrap();
    assert!(rotation_count >= 2, "only {rotation_count} rotations");
    let [same, shallower] = [depth, depth - 1].map(|depth| compare_with_emulation(&workspace, depth));
    assert!(same < 0.001 && shallower > 0.02, "differences: {same} at depth {depth}, {shallower} at one less");
    let difference =
        compare_losses(&workspace, run_emulated_reference(&workspace, &format!("--seed {SEED} --steps 60")));
    assert!(difference < 0.001, "`reference --emulate-cluster` differs by {difference}");
}
