//! Training, rotation and resumption.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Workspace, send_signal, wait_for};

pub fn probe_cluster(workspace: &Workspace) -> Value {
    wait_for("a probe", || workspace.query_json("probe", "cluster"))
}

pub fn assert_close_probes(probe: &Value, expected: &Value) {
    assert_eq!(probe["step"], expected["step"]);
    let [values, expected_values] = [probe, expected].map(|probe| probe["log_probabilities"].as_array().unwrap());
    assert!(!values.is_empty() && values.len() == expected_values.len());
    for (value, expected_value) in values.iter().zip(expected_values) {
        assert!((value.as_f64().unwrap() - expected_value.as_f64().unwrap()).abs() < 1e-3);
    }
}

#[test]
fn trains_and_rotates_like_the_reference() {
    let workspace = Workspace::new();
    let options = "--steps 40 --seed 3 --rotation-interval 300ms --link 100mbit,20ms --keep-running";
    let mut local = workspace.spawn_local(options);
    local.wait_for_output("until SIGINT");
    let report = workspace.read_json("report.json");
    assert_eq!((&report["saved_step"], &report["saved_tokens"]), (&40.into(), &10_240.into()));
    assert!(report["rotation_count"].as_u64().unwrap() >= 2);
    for field in
        ["training_seconds", "saved_tokens_per_second", "uplink_bytes_per_saved_token", "peak_node_memory_bytes"]
    {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    workspace.assert_matches_reference(3);
    let [loss, expected_loss] =
        ["report.json", "reference.json"].map(|name| workspace.read_json(name)["validation_loss"].as_f64().unwrap());
    assert!((loss / expected_loss - 1.0).abs() < 0.02 && loss < 0.7 * report["loss_curve"][0].as_f64().unwrap());

    let probe = probe_cluster(&workspace);
    let status = workspace.wait_for_status("cluster", |status| status["epoch"].as_u64() > probe["epoch"].as_u64());
    assert_eq!(status["stages"][0]["guarded"], true);
    assert_eq!(status["stages"][1]["guarded"], false);
    assert_eq!(status["stages"][1]["replica_count"], 3);
    assert_close_probes(&probe_cluster(&workspace), &probe);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
}

#[test]
fn resumes_after_sigkill_of_every_process() {
    let workspace = Workspace::new();
    let options = "--steps 60 --seed 5 --rotation-interval 500ms --link 100mbit,20ms --keep-running";
    let kill_everything = |local: &mut crate::harness::Process| {
        let process_ids = workspace.read_nodes().into_iter().map(|node| node.pid).chain([local.get_id()]);
        process_ids.for_each(|process_id| send_signal(process_id, Signal::KILL));
        local.wait_for_exit();
    };
    let mut reported_step = 0;
    for step in [7, 25] {
        let mut local = workspace.spawn_local(options);
        local.wait_for_step(step.max(reported_step + 1));
        kill_everything(&mut local);
        assert!(!local.read_output().contains(&format!("saved step {reported_step}/")), "a step was repeated");
        reported_step = local.get_reported_step();
    }
    let mut local = workspace.spawn_local(options);
    local.wait_for_output("until SIGINT");
    assert!(workspace.read_json("report.json")["resumed_from_step"].as_u64().unwrap() >= reported_step);
    workspace.assert_matches_reference(5);

    let probe = probe_cluster(&workspace);
    kill_everything(&mut local);
    let _local = workspace.spawn_local(options);
    assert_close_probes(&probe_cluster(&workspace), &probe);
    workspace.check_history();
}

#[test]
fn time_limit_ends_training_early() {
    let workspace = Workspace::new();
    workspace.spawn_local("--steps 1000000 --time-limit 500ms").wait_for_success();
    let report = workspace.read_json("report.json");
    assert!(report["training_seconds"].as_f64().unwrap() >= 0.5 && report["saved_step"].as_u64().unwrap() < 1_000_000);
}

#[test]
fn exports_the_same_stage_from_running_and_stopped_replicas_and_extends_the_run() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 3 --rotation-interval 1h --keep-running");
    local.wait_for_output("until SIGINT");
    let probe = probe_cluster(&workspace);
    let replicas: Vec<_> = workspace.read_nodes().into_iter().filter(|node| node.stage_index == Some(1)).collect();
    let export_stage = |directory: &str| {
        let output = workspace.run_command(&format!("export-stage --data-dir {directory} --output stage.safetensors"));
        let is_final = String::from_utf8_lossy(&output.stdout).contains("step 3 of epoch 0");
        is_final.then(|| std::fs::read(workspace.get_path("stage.safetensors")).unwrap())
    };
    let exports: Vec<_> = replicas.iter().map(|node| wait_for("an export", || export_stage(&node.data_dir))).collect();
    assert!(exports.len() == 3 && exports.iter().all(|export| *export == exports[0]));
    send_signal(local.get_id(), Signal::INT);
    local.wait_for_success();

    assert!(replicas.iter().any(|node| export_stage(&node.data_dir).as_ref() == Some(&exports[0])));
    let status = workspace.query_json("status", "cluster").unwrap();
    assert_eq!((&status["is_running"], &status["saved_step"]), (&false.into(), &3.into()));
    let local = workspace.spawn_local("--steps 3 --rotation-interval 1h --keep-running");
    assert_eq!(probe_cluster(&workspace), probe, "probes of one epoch must be bit-identical");
    drop(local);

    workspace.spawn_local("--steps 6").wait_for_success();
    assert_eq!(workspace.read_json("report.json")["saved_step"], 6);
}
