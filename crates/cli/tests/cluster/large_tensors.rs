//! Tensors and backlogs beyond the transport's fixed limits, and the limits that remain.

use crate::harness::Workspace;

/// Trains one step of two stages with f32 activations, and returns the bytes sent per byte of activations.
fn train_one_step(workspace: &Workspace, width: usize, settings: &str, options: &str) -> f64 {
    let model = format!("stage_count = 2\nblock_count = 1\nwidth = {width}\nffn_width = 32\nkey_value_head_count = 1");
    let codec = "activation_bits = 32\ngradient_bits = 32";
    workspace.write_file("config.toml", &format!("[codec]\n{codec}\n[model]\n{model}\n{settings}"));
    let mut local = workspace.spawn_local(&format!("--replicas 2 --steps 1 --seed 1 --rotation-interval 1h {options}"));
    local.wait_for_success();
    let report = workspace.read_json("report.json");
    assert_eq!((&report["saved_step"], &report["rejected_message_count"]), (&1.into(), &0.into()));
    report["uplink_bytes_per_saved_token"].as_f64().unwrap() / (4 * width) as f64
}

#[test]
fn trains_with_one_sequence_whose_message_exceeds_32_mebibytes() {
    let settings =
        "head_count = 16\nsequence_length = 4096\n[training]\nbatch_tokens = 4096\n[optimizer]\nmuon_group_size = 128";
    assert!(train_one_step(&Workspace::new(), 2048, settings, "") > 2.0);
}

#[test]
fn sends_a_backlog_of_several_windows_without_loss() {
    let workspace = Workspace::new();
    // Each replica of stage 0 computes 48 MiB of activations faster than its link carries them.
    let settings =
        "head_count = 4\nsequence_length = 16\n[training]\nbatch_tokens = 294912\nmicrobatch_sequences = 128";
    assert!(train_one_step(&workspace, 128, settings, "--link 100mbit,20ms") > 2.0);
    workspace.assert_matches_reference(1);
}
