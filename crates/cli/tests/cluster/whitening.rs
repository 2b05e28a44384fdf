//! The whitened reduction under a crash, a join, rotations and a restart.

use rustix::process::Signal;
use shapeshift_data::Dataset;
use shapeshift_model::{ClusterEmulation, ReductionCodec, compute_mean_loss};
use shapeshift_protocol::Event;

use crate::emulation::{read_config, train_in_process};
use crate::founders::generate_genesis_keys;
use crate::harness::{Workspace, send_signal};
use crate::quorums::spawn_joiner;

/// The model is far below the default threshold. The step is the default of a longer run, which is coarser.
const CONFIG: &str = "
[model]
stage_count = 3
width = 64
ffn_width = 128
head_count = 2
sequence_length = 16

[codec]
whitening_threshold = 0
whitening_step = 1.0

[training]
batch_tokens = 256
microbatch_sequences = 2
reduction_stripe_bytes = 20000
";
const SEED: u64 = 3;
const OPTIONS: &str = "--steps 120 --rotation-interval 700ms --link 100mbit,20ms --keep-running";
/// What the 8-bit codec needs for the reduction alone: three replicas send 155,648 values four times a step.
const FIXED_WIDTH_BYTES_PER_TOKEN: f64 = 155_648.0 * 4.0 / 256.0;

#[test]
fn trains_like_one_process_despite_a_crash_a_join_and_a_restart() {
    check_training_under_faults(CONFIG);
}

#[test]
fn rounded_state_trains_like_one_process_despite_a_crash_a_join_and_a_restart() {
    let workspace = check_training_under_faults(&CONFIG.replace("[codec]", "[codec]\nstate_rounding_threshold = 0"));
    workspace.run_successfully("export-stage --data-dir joiner --output stage.safetensors");
    let files = std::fs::read_dir(workspace.get_path("joiner/state")).unwrap().map(|entry| entry.unwrap().path());
    let snapshot = files.into_iter().find(|path| path.extension().is_some_and(|it| it == "safetensors")).unwrap();
    let [snapshot_bytes, export_bytes] =
        [snapshot, workspace.get_path("stage.safetensors")].map(|path| path.metadata().unwrap().len());
    assert!(
        2 * snapshot_bytes < export_bytes,
        "the snapshot has {snapshot_bytes} bytes, and the export {export_bytes}"
    );
}

fn check_training_under_faults(config_text: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", config_text);
    let options = format!("{OPTIONS} --seed {SEED}");
    let mut local = workspace.spawn_local(&options);
    local.wait_for_step(5);
    let _joiner = spawn_joiner(&workspace, "joiner", false);
    workspace.wait_for_available_replica("joiner");
    workspace.read_stage_nodes(1)[0].kill_process();
    local.wait_for_step((local.get_reported_step() + 10).min(120));

    // Every replica restores a snapshot with its whitening state, and replays whitened updates.
    let nodes = workspace.read_nodes();
    send_signal(local.get_id(), Signal::KILL);
    local.wait_for_exit();
    nodes.iter().for_each(|node| node.kill_process());
    let mut local = workspace.spawn_local(&options);
    local.wait_for_output("until SIGINT");

    let report = workspace.read_json("report.json");
    let (config, dataset) = (read_config(&workspace), Dataset::open(&workspace.get_path("cluster/dataset")).unwrap());
    let emulation = ClusterEmulation { codec: config.codec, replica_count: 3, ..Default::default() };
    let (_, expected_losses) = train_in_process(&config, &dataset, SEED, emulation);
    let losses: Vec<f64> = serde_json::from_value(report["loss_curve"].clone()).unwrap();
    let ratio = losses.iter().sum::<f64>() / expected_losses.iter().sum::<f64>();
    assert!((ratio - 1.0).abs() < 0.02, "the mean loss is {ratio} times that of one process");
    let byte_count = report["uplink_bytes_per_saved_token"].as_f64().unwrap();
    assert!(
        (FIXED_WIDTH_BYTES_PER_TOKEN / 8.0..FIXED_WIDTH_BYTES_PER_TOKEN).contains(&byte_count),
        "all traffic took {byte_count} bytes a token"
    );
    workspace.wait_for_status("joiner", |status| status["saved_step"] == 120 && status["epoch"].as_u64() > Some(2));
    let mut events = workspace.read_histories().into_iter().flatten().map(|record| record.event);
    assert_eq!(events.find(|event| matches!(event, Event::Quarantined { .. })), None);
    workspace.check_history();
    workspace
}

#[test]
fn default_whitening_costs_at_most_two_percent_on_each_of_three_seeds() {
    check_default_whitening(100, 1);
}

#[test]
fn default_whitening_costs_at_most_two_percent_while_the_loss_falls_steeply() {
    check_default_whitening(40, 2);
}

fn check_default_whitening(step_count: u64, stage_count: usize) {
    let workspace = Workspace::new();
    // About the smallest stage that is whitened by default. With f32, the result is the same on every CPU.
    let model = "stage_count = 2, width = 256, ffn_width = 1024, sequence_length = 32, training_precision = \"f32\"";
    workspace.write_file("cluster/config.toml", &format!("model = {{ {model} }}"));
    workspace.run_successfully("prepare --output dataset");
    let keys = generate_genesis_keys(&workspace).0;
    let options = format!("--dataset dataset --steps {step_count} --batch-tokens 1024");
    workspace
        .run_successfully(&format!("init --config cluster/config.toml --output cluster/genesis.json {options} {keys}"));
    let (mut config, dataset) = (read_config(&workspace), Dataset::open(&workspace.get_path("dataset")).unwrap());
    config.model.stage_count = stage_count;
    assert!(matches!(ReductionCodec::new(&config.model, 0, &config.codec), ReductionCodec::Whitened(_)));
    let validation = dataset.read_validation_sequences(512, config.model.sequence_length).unwrap();
    let whitened = ClusterEmulation { codec: config.codec, replica_count: 3, ..Default::default() };
    let ratios = [1, 2, 3].map(|seed| {
        let [loss, exact_loss] = [whitened.clone(), ClusterEmulation::default()].map(|emulation| {
            let (trainer, _) = train_in_process(&config, &dataset, seed, emulation);
            compute_mean_loss(trainer.get_stages(), &validation.inputs, &validation.targets).unwrap()
        });
        loss / exact_loss
    });
    assert!(ratios.iter().all(|ratio| *ratio < 1.02), "the losses are {ratios:?} times those without compression");
}
