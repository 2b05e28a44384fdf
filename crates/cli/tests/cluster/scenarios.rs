//! `--scenario`: the shipped fault scenarios, uneven nodes and churn.

use std::collections::BTreeSet;

use rustix::process::Signal;
use shapeshift_protocol::event::Event;
use shapeshift_protocol::version::Position;

use crate::harness::{Workspace, send_signal, wait_until};

fn run_shipped_scenario(name: &str, last_fault_index: usize, step_count: u64) {
    let workspace = Workspace::new();
    complete_scenario(&workspace, name, last_fault_index, step_count);
    workspace.assert_matches_reference(7);
}

/// Runs a shipped scenario until its last fault has fired and the cluster has rotated twice more.
fn complete_scenario(workspace: &Workspace, name: &str, last_fault_index: usize, step_count: u64) {
    let scenario = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    workspace.write_file("scenario.toml", &std::fs::read_to_string(scenario).unwrap());
    let options = "--scenario scenario.toml --seed 7 --rotation-interval 300ms --link 100mbit,20ms --keep-running";
    let mut local = workspace.spawn_local(&format!("{options} --steps {step_count}"));
    local.wait_for_output(&format!("fault {last_fault_index}:"));
    local.wait_for_output("until SIGINT");
    let get_rotation_count = |status: &serde_json::Value| status["rotation_count"].as_u64().unwrap();
    let rotation_count =
        get_rotation_count(&workspace.wait_for_status("cluster", |status| status["is_registered"] == true));
    workspace.wait_for_status("cluster", |status| get_rotation_count(status) >= rotation_count + 2);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    assert!(!local.read_output().contains("warning: the node"), "a node failed");
    assert!(!local.read_output().contains("on nodes []"), "a fault had no target");
    workspace.check_history();
}

#[test]
fn overlapped_steps_survive_a_crash_at_each_point_of_a_rotation() {
    let workspace = Workspace::new();
    workspace.append_config("overlap_steps = true\nmax_unsaved_steps = 3");
    complete_scenario(&workspace, "rotation-crashes", 6, 80);
    let report = workspace.read_json("report.json");
    assert!(report["validation_loss"].as_f64().unwrap() < 0.7 * report["loss_curve"][0].as_f64().unwrap());
    let mut overlap_count = 0;
    for history in workspace.read_histories() {
        let mut computed_positions = BTreeSet::new();
        for record in history {
            match record.event {
                Event::VersionComputed { record } => drop(computed_positions.insert(record.version.position)),
                Event::StepStarted { position, .. } => {
                    let is_computed =
                        |age| computed_positions.contains(&Position { step: position.step - age, ..position });
                    overlap_count += usize::from(position.step >= 2 && !is_computed(1) && is_computed(2));
                }
                _ => {}
            }
        }
    }
    assert!(overlap_count > 0, "no step started before its parent was computed");
}

#[test]
fn survives_a_crash_at_each_point_of_a_rotation() {
    run_shipped_scenario("rotation-crashes", 6, 40);
}

#[test]
fn survives_a_minority_outage() {
    run_shipped_scenario("minority-outage", 1, 40);
}

#[test]
fn survives_a_power_loss_and_wiped_disks() {
    run_shipped_scenario("power-loss", 1, 30);
}

#[test]
fn trains_on_uneven_nodes_while_churn_replaces_identities() {
    let workspace = Workspace::new();
    let scenario = r#"
        replicas = [5, 5, 6]
        regions = { names = ["east", "west"], round_trip_within = "4ms", round_trip_between = "30ms" }
        links = [{ uplink = "50mbit" }, { uplink = "5mbit", loss = 0.002, jitter = "1ms" }]
        compute = [{ weight = 3 }, { slowdown = 4 }]
        disks = [{}, { sync_latency = "5ms", write_per_second = "10MB" }]
        churn = { hourly_rate = 45, return_fraction = 0, graceful_fraction = 0.5, downtime = "1s" }
    "#;
    workspace.write_file("scenario.toml", scenario);
    let mut local = workspace.spawn_local("--scenario scenario.toml --steps 1000000 --rotation-interval 2s");
    let nodes = workspace.read_nodes();
    let count_replicas = |stage_index| nodes.iter().filter(|node| node.stage_index == Some(stage_index)).count();
    assert_eq!([0, 1, 2].map(count_replicas), [5, 5, 6]);
    let is_newcomer = |identity: &String| nodes.iter().all(|node| node.identity != *identity);
    wait_until("a newcomer to become a replica", || {
        let Some(status) = workspace.query_json("status", "cluster") else { return false };
        let mut members = status["stages"].as_array().unwrap().iter().flat_map(|it| it["members"].as_array().unwrap());
        members.any(|member| member["is_replica"] == true && is_newcomer(&member["identity"].as_str().unwrap().into()))
    });
    local.wait_for_step(local.get_reported_step() + 3);
    workspace.check_history();
}

#[test]
fn validation_finishes_on_slow_uplinks() {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", "model = { stage_count = 2, width = 32 }\ntraining.batch_tokens = 1024");
    workspace.write_file("scenario.toml", "[[links]]\nuplink = \"3mbit\"\ndownlink = \"100mbit\"");
    workspace.spawn_local("--steps 1 --scenario scenario.toml").wait_for_success();
    assert!(workspace.read_json("report.json")["validation_loss"].is_f64());
}
