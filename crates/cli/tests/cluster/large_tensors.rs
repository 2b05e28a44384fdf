//! Tensors and backlogs beyond the transport's fixed limits, and the limits that remain.

use rustix::process::Signal;

use crate::harness::{Workspace, send_signal};

/// Trains one step of two stages with f32 activations, and returns the bytes sent per byte of activations.
fn train_one_step(workspace: &Workspace, width: usize, settings: &str, options: &str) -> f64 {
    let model = format!("stage_count = 2\nblock_count = 1\nwidth = {width}\nffn_width = 32\nkey_value_head_count = 1");
    let codec = "activation_bits = 32\ngradient_bits = 32";
    workspace.write_file("config.toml", &format!("[codec]\n{codec}\n[model]\n{model}\n{settings}"));
    let mut local = workspace.spawn_local(&format!("--replicas 2 --steps 1 --seed 1 --rotation-interval 1h {options}"));
    // The signal skips the final validation, which would take longer than the step.
    local.wait_for_step(1);
    send_signal(local.get_id(), Signal::TERM);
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

#[test]
fn init_refuses_runs_that_cannot_train_and_accepts_eight_billion_parameters() {
    let workspace = Workspace::new();
    workspace.write_file("corpus.txt", &"A line of text.\n".repeat(10_000));
    workspace.run_successfully("prepare --corpus corpus.txt --output dataset");
    let mut command = "init --config config.toml --dataset dataset".to_owned();
    for index in 1..=3 {
        let key = workspace.run_successfully(&format!("keygen --output {index}.key"));
        command += &format!(" --founder {key} --voter {}@127.0.0.1:{index}", key.trim());
    }
    let large_model = "model = { width = 4096, ffn_width = 14336, vocabulary_size = 128256, sequence_length = 4096 }";
    let long_batch = "training.batch_tokens = 1048576\nmodel.sequence_length = 1048576";
    for (config, expected_text) in [
        ("model = { width = 32768, ffn_width = 131072 }", "the number of parameters of one stage"),
        ("model.width = 262144", "the boundary's width is 262144"),
        ("training.batch_tokens = 65536\nmodel = { sequence_length = 65536, width = 131072 }", "of one sequence"),
        ("training.steps = 9000000000000000000", "must fit 64 bits"),
        ("placement.formation_size = 1000", "the number of members is 32000"),
        ("model.stage_count = 2\nplacement.formation_size = 4000", "a stage's report"),
        ("model.stage_count = 4096", "a save and a plan"),
        (&format!("{large_model}\ntraining.reduction_stripe_bytes = 256"), "raise training.reduction_stripe_bytes"),
        (long_batch, "too few for model.sequence_length"),
    ] {
        workspace.write_file("config.toml", config);
        workspace.assert_failure(&command, expected_text);
    }
    let deployment = "codec.activation_bits = 16\ntraining.batch_tokens = 8388608\nplacement.formation_size = 64";
    workspace.write_file("config.toml", &format!("{large_model}\n{deployment}"));
    workspace.run_successfully(&command);
    workspace.write_file("config.toml", include_str!("../../../../configs/dorado-8b.toml"));
    crate::document_masks::write_documents(&workspace, false);
    workspace.run_successfully("prepare --corpus documents.jsonl --tokenizer tokenizer.json --output documents");
    workspace.run_successfully(&command.replace("--dataset dataset", "--dataset documents --output dorado-8b.json"));
}
