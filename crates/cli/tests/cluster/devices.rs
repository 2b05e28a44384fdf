//! GPU nodes beside CPU nodes. Without a GPU, `scripts/test.sh` provides a software driver.

use std::path::Path;

use serde_json::Value;

use crate::harness::{NodeEntry, Workspace, wait_for};

const SMALL_CLUSTER: &str = "--replicas 3 --keep-running";

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file("config.toml", &config.replace("stage_count = 3", "stage_count = 2"));
    workspace
}

/// The only message of the backend must be that it has opened the GPU, because all others report a fallback.
#[track_caller]
fn assert_computes_on_gpu(node: &NodeEntry) {
    let log = std::fs::read_to_string(shapeshift_node::NodeDirectory(Path::new(&node.data_dir).into()).get_log_path())
        .unwrap();
    let messages = Vec::from_iter(log.lines().filter(|line| line.contains("shapeshift_backend_gpu")));
    assert!(!messages.is_empty() && messages.iter().all(|line| line.contains("computing on a GPU")), "{messages:?}");
}

#[test]
fn mixed_cluster_trains_rotates_survives_a_kill_and_serves() {
    let workspace = create_workspace();
    let mut local = workspace.spawn_local(&format!(
        "{SMALL_CLUSTER} --steps 60 --seed 3 --rotation-interval 1s --link 100mbit,40ms --device gpu"
    ));
    local.wait_for_step(3);
    let stages = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
    let restart_on_cpu = |node: &NodeEntry| {
        let mut node = node.clone();
        node.kill_process();
        node.command.extend(["--device", "cpu"].map(String::from));
        workspace.restart_node(&node)
    };
    let _cpu_replica = restart_on_cpu(&stages[1][0]);
    // From here on, every save needs equal digests from the last stage's CPU replica and its one GPU replica.
    stages[1][2].kill_process();
    // Until that replica has confirmed an entry, only three voters that never restarted can rule out a recovery.
    workspace.wait_for_status(&stages[1][0].data_dir, |status| status["confirmed_step"].is_u64());
    let _cpu_voter = restart_on_cpu(&stages[0][0]);
    let [_, status] = stages.each_ref().map(|nodes| workspace.wait_for_available_replica(&nodes[0].data_dir));
    assert!(stages[1].len() == 3 && status["saved_step"].as_u64() < Some(30), "{status}");
    local.wait_for_output("until SIGINT");
    workspace
        .wait_for_status("cluster", |later| later["epoch"].as_u64() > status["epoch"].as_u64().map(|epoch| epoch + 2));
    workspace.assert_matches_reference(3);
    let probes = [(); 2].map(|()| wait_for("a probe", || workspace.query_json("probe", "cluster")));
    crate::training::assert_close_probes(&probes[0], &probes[1]);
    workspace.check_history();
    stages.iter().flat_map(|nodes| &nodes[1..]).for_each(assert_computes_on_gpu);
}

#[test]
fn gpu_and_cpu_nodes_serve_the_same_bits() {
    let workspace = create_workspace();
    let answers = ["gpu", "cpu"].map(|device| {
        let mut local =
            workspace.spawn_local(&format!("{SMALL_CLUSTER} --steps 3 --rotation-interval 1h --device {device}"));
        local.wait_for_output("until SIGINT");
        let probe = wait_for("a probe", || workspace.query_json("probe", "cluster"));
        let text = workspace.run_successfully("generate --data-dir cluster The --max-tokens 12 --temperature 0");
        workspace.read_nodes().iter().filter(|_| device == "gpu").for_each(assert_computes_on_gpu);
        let status = workspace.query_json("status", &workspace.read_nodes()[0].data_dir).unwrap();
        assert_eq!(status["gpu"].is_string(), device == "gpu", "{status}");
        crate::harness::send_signal(local.get_id(), rustix::process::Signal::TERM);
        local.wait_for_success();
        (probe, text)
    });
    assert_eq!(answers[0], answers[1]);
}

#[test]
fn reference_has_the_same_loss_on_the_gpu() {
    let workspace = create_workspace();
    let [loss, expected_loss] = ["gpu:0", "auto"].map(|device| {
        let output = workspace.run_command(&format!(
            "reference --config config.toml --steps 20 --seed 1 --report report.json --device {device}"
        ));
        let messages = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && !messages.contains("CPU"), "{messages}");
        assert_eq!(messages.contains("computing on a GPU"), device != "auto", "{messages}");
        workspace.read_json("report.json")["validation_loss"].as_f64().unwrap()
    });
    assert!((loss / expected_loss - 1.0).abs() < 0.01, "the loss is {loss}, expected {expected_loss}");
}

#[test]
fn lists_devices_and_refuses_missing_ones() {
    let workspace = Workspace::new();
    let devices: Vec<Value> = serde_json::from_str(&workspace.run_successfully("devices --json")).unwrap();
    assert!(devices[0]["device"] == "gpu:0" && devices[0]["self_test"] == "passed", "{devices:?}");
    assert!(devices[0]["teraflops"].as_f64() > Some(0.0));
    assert!(devices.iter().all(|device| device["kind"] != "software" || device["is_auto_choice"] == false));
    for command in ["local --data-dir data", "node --data-dir data", "reference --data-dir data"] {
        workspace.assert_failure(&format!("{command} --device gpu:99"), "no GPU with index 99");
        workspace.assert_failure(&format!("{command} --device tpu"), "must be auto, cpu, gpu or gpu:INDEX");
        assert!(!workspace.get_path("data").exists());
    }
}
