//! Narrow boundaries on a cluster that trains, rotates and serves.

use rustix::process::Signal;

use crate::harness::{Workspace, send_signal};
use crate::training::{assert_close_probes, probe_cluster};

/// Trains with `model_settings` and the tables in `appended_config`, through the loss of one replica.
fn train_and_serve(model_settings: &str, appended_config: &str) {
    let workspace = Workspace::new();
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file(
        "config.toml",
        &(config.replace("[model]", &format!("[model]\n{model_settings}")) + appended_config),
    );
    let mut local =
        workspace.spawn_local("--steps 40 --seed 3 --rotation-interval 300ms --link 100mbit,20ms --keep-running");
    local.wait_for_step(10);
    workspace.read_stage_nodes(1)[0].kill_process();
    local.wait_for_output("until SIGINT");
    assert!(workspace.read_json("report.json")["rotation_count"].as_u64() >= Some(2));
    workspace.assert_matches_reference(3);

    let probe = probe_cluster(&workspace);
    workspace.wait_for_status("cluster", |status| status["epoch"].as_u64() > probe["epoch"].as_u64());
    assert_close_probes(&probe_cluster(&workspace), &probe);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_exit();
    workspace.check_history();
}

#[test]
fn skip_boundary_trains_like_the_reference() {
    train_and_serve("boundary_width = 8", "");
}

#[test]
fn skip_boundary_with_whitened_rows_trains_like_the_reference() {
    train_and_serve("boundary_width = 8", "[codec]\nrow_coding = 'whitened'\nactivation_bits = 6\ngradient_bits = 5");
}

#[test]
fn token_features_train_like_the_reference() {
    train_and_serve("boundary_width = 8\nboundary_kind = 'token_features'", "");
}

#[test]
fn shifts_qk_norm_and_document_masks_train_like_the_reference() {
    train_and_serve(
        "boundary_width = 8\ntoken_shift_count = 1\nkey_shift = true\nqk_norm = true\ndocument_separator = 10",
        "",
    );
}

#[test]
fn narrow_embedding_trains_like_the_reference() {
    train_and_serve("boundary_width = 8\nembedding_width = 12", "");
}
