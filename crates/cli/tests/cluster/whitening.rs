//! The whitened reduction under a crash, a join, rotations and a restart.

use rustix::process::Signal;
use shapeshift_protocol::Event;

use crate::harness::{Workspace, send_signal};
use crate::quorums::spawn_joiner;

/// The model is far below the default threshold, and its small batch needs a finer step than the default.
const CONFIG: &str = "
[model]
stage_count = 3
width = 64
ffn_width = 128
head_count = 2
sequence_length = 16

[codec]
whitening_threshold = 0
whitening_step = 0.5

[training]
batch_tokens = 256
microbatch_sequences = 2
reduction_stripe_bytes = 20000
";
const OPTIONS: &str = "--steps 120 --seed 3 --rotation-interval 700ms --link 100mbit,20ms --keep-running";
/// What the 8-bit codec needs for the reduction alone: three replicas send 155,648 values four times a step.
const FIXED_WIDTH_BYTES_PER_TOKEN: f64 = 155_648.0 * 4.0 / 256.0;

#[test]
fn trains_like_the_reference_despite_a_crash_a_join_and_a_restart() {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", CONFIG);
    let mut local = workspace.spawn_local(OPTIONS);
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
    let mut local = workspace.spawn_local(OPTIONS);
    local.wait_for_output("until SIGINT");

    let report = workspace.read_json("report.json");
    workspace.run_successfully("reference --config config.toml --seed 3 --steps 120 --report reference.json");
    let [loss, expected_loss] =
        [&report, &workspace.read_json("reference.json")].map(|report| report["validation_loss"].as_f64().unwrap());
    assert!(loss < 1.02 * expected_loss, "the validation loss is {loss}, expected {expected_loss}");
    let byte_count = report["uplink_bytes_per_saved_token"].as_f64().unwrap_or_default();
    assert!(byte_count < FIXED_WIDTH_BYTES_PER_TOKEN, "all traffic took {byte_count} bytes a token");
    workspace.wait_for_status("joiner", |status| status["saved_step"] == 120 && status["epoch"].as_u64() > Some(2));
    let mut events = workspace.read_histories().into_iter().flatten().map(|record| record.event);
    assert_eq!(events.find(|event| matches!(event, Event::Quarantined { .. })), None);
    workspace.check_history();
}
