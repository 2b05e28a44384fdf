//! `status` names the stage and the resource that were slowed down.

use serde_json::{Value, json};

use crate::harness::{Process, Workspace};

/// Each tensor has several packets, so that its reception takes time.
const CONFIG: &str = "
model = { stage_count = 3, width = 64, ffn_width = 64, head_count = 2, sequence_length = 64 }
training = { batch_tokens = 3072, microbatch_sequences = 4, steps = 1000000 }
";
const SCENARIO: &str = "
links = [{ uplink = '100mbit', downlink = '100mbit', declares_uplink = true }]
regions = { round_trip_within = '40ms' }
";
/// Far above any resource's time without the slowdown.
const MIN_MILLISECONDS: u64 = 400;

/// Starts a run, and restarts the replicas of stage 1 with `value` at the JSON `pointers` of their settings.
fn start_slow_run(workspace: &Workspace, pointers: &[&str], value: Value) -> Vec<Process> {
    workspace.write_file("config.toml", CONFIG);
    workspace.write_file("scenario.toml", SCENARIO);
    let mut local = workspace.spawn_local("--scenario scenario.toml");
    local.wait_for_step(1);
    let restart_node = |node: &crate::harness::NodeEntry| {
        node.kill_process();
        let path = format!("{}/node.json", node.data_dir);
        let mut file = workspace.read_json(&path);
        for pointer in pointers {
            *file["settings"].pointer_mut(pointer).expect("the setting exists") = value.clone();
        }
        workspace.write_file(&path, &file.to_string());
        workspace.restart_node(node)
    };
    workspace.read_stage_nodes(1).iter().map(restart_node).chain([local]).collect()
}

fn assert_bottleneck(resource: &str, pointers: &[&str], value: Value) {
    let workspace = Workspace::new();
    let _processes = start_slow_run(&workspace, pointers, value);
    let is_expected = |status: &Value| {
        let bottleneck = &status["bottleneck"];
        bottleneck["stage_index"] == 1
            && bottleneck["resource"] == resource
            && bottleneck["milliseconds"].as_u64() > Some(MIN_MILLISECONDS)
    };
    // A later result shows that the first was no effect of the restart, and that it reaches the other stages.
    let step = workspace.wait_for_status("cluster", is_expected)["saved_step"].as_u64().unwrap();
    let is_later = |status: &Value| is_expected(status) && status["saved_step"].as_u64() > Some(step + 4);
    workspace.wait_for_status(&workspace.read_stage_nodes(2)[2].data_dir, is_later);
}

#[test]
fn names_slow_compute() {
    assert_bottleneck("compute", &["/supervision/compute_slowdown"], json!(150.0));
}

#[test]
fn names_a_slow_uplink() {
    assert_bottleneck(
        "uplink",
        &["/uplink_bits_per_second", "/supervision/link/uplink_bits_per_second"],
        json!(1_500_000),
    );
}

#[test]
fn slow_uplink_is_named_despite_a_far_too_high_uplink_option() {
    let workspace = Workspace::new();
    let _processes = start_slow_run(&workspace, &["/supervision/link/uplink_bits_per_second"], json!(1_500_000));
    let mut step = 0;
    for _ in 0..8 {
        let status = workspace.wait_for_status("cluster", |status| {
            let bottleneck = &status["bottleneck"];
            status["saved_step"].as_u64() > Some(step)
                && ["uplink", "downlink"].iter().any(|resource| bottleneck["resource"] == *resource)
                && bottleneck["milliseconds"].as_u64() > Some(MIN_MILLISECONDS)
        });
        let bottleneck = &status["bottleneck"];
        assert!(bottleneck["stage_index"] == 1 && bottleneck["resource"] == "uplink", "{bottleneck}");
        step = status["saved_step"].as_u64().unwrap();
    }
}

#[test]
fn names_a_slow_downlink() {
    assert_bottleneck("downlink", &["/supervision/link/downlink_bits_per_second"], json!(1_500_000));
}

#[test]
fn names_a_long_round_trip() {
    assert_bottleneck("latency", &["/supervision/link/send_delay"], json!("300ms"));
}

#[test]
fn names_a_slow_disk() {
    assert_bottleneck("disk", &["/supervision/disk_sync_latency"], json!("400ms"));
}
