//! Rolling upgrades: from the first tagged protocol version, and from a real build of the previous release.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;
use shapeshift_node::{NodeDirectory, NodeSettings};
use shapeshift_protocol::feature::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION};

use crate::harness::{NodeEntry, Process, Workspace, copy_directory};
use crate::released_data::extract_fixture;

fn spawn_old_process(workspace: &Workspace, arguments: &str) -> Process {
    let mut command = workspace.build_command(arguments);
    command.env("SHAPESHIFT_MAX_PROTOCOL_VERSION", BASE_PROTOCOL_VERSION.to_string());
    workspace.spawn_command(command)
}

#[track_caller]
fn assert_too_old(workspace: &Workspace, arguments: &str) {
    let mut process = spawn_old_process(workspace, arguments);
    assert_eq!(process.wait_for_exit().code(), Some(13));
    let expected_text = format!("this node is too old: the run uses protocol version {PROTOCOL_VERSION}");
    assert!(process.read_output().contains(&expected_text));
}

/// Restarts each node with this build while `local` trains, and keeps a copy of the last one's disk in `old-disk`.
fn upgrade_nodes(workspace: &Workspace, local: &mut Process, nodes: &[NodeEntry], old_version: u32) -> Vec<Process> {
    let mut upgraded_processes = Vec::new();
    for (index, node) in nodes.iter().enumerate() {
        let status = workspace.wait_for_available_replica(&node.data_dir);
        assert_eq!(status["protocol_version"], old_version);
        node.kill_process();
        if index + 1 == nodes.len() {
            copy_directory(node.data_dir.as_ref(), &workspace.get_path("old-disk"));
        }
        upgraded_processes.push(workspace.spawn_process(&node.command[1..].join(" ")));
        let saved_step = workspace.wait_for_available_replica(&node.data_dir)["saved_step"].as_u64();
        assert!(saved_step >= status["saved_step"].as_u64());
        local.wait_for_step(saved_step.unwrap() + 3);
    }
    for node in nodes {
        workspace.wait_for_status(&node.data_dir, |status| status["protocol_version"] == PROTOCOL_VERSION);
    }
    upgraded_processes
}

#[test]
#[ignore = "needs a build of release 0.3.0; scripts/check-upgrade.sh runs it"]
fn cluster_of_the_previous_release_is_upgraded_node_by_node() {
    const PREVIOUS_PROTOCOL_VERSION: u32 = 33;
    let workspace = Workspace::new();
    let spawn_previous_release = |arguments: &str| {
        let mut command = Command::new(std::env::var_os("SHAPESHIFT_PREVIOUS_BINARY").unwrap());
        command.args(arguments.split_whitespace()).current_dir(workspace.get_path("."));
        workspace.spawn_command(command)
    };
    workspace.append_config("overlap_steps = true\n[codec]\nwhitening_threshold = 0");
    let options = "--config config.toml --steps 1000000 --rotation-interval 1s --link 100mbit,20ms";
    let mut local = spawn_previous_release(&format!("local --data-dir cluster {options}"));
    local.wait_for_step(1);
    spawn_previous_release("propose account alice --api-key-file alice.key --deposit 70 --data-dir cluster")
        .wait_for_success();
    // One replica of every stage at a time, so that all stages are mixed. The first also lacks the dataset.
    let stages = [0, 1, 2].map(|stage_index| workspace.read_stage_nodes(stage_index));
    let nodes = Vec::from_iter((0..3).flat_map(|index| stages.each_ref().map(|nodes| nodes[index].clone())));
    let directory = NodeDirectory(nodes[0].data_dir.clone().into());
    NodeSettings { dataset_directory: None, ..NodeSettings::read(&directory).unwrap() }.write(&directory).unwrap();

    let is_upgraded = AtomicBool::new(false);
    let (_processes, probe_count) = std::thread::scope(|scope| {
        let prober = scope.spawn(|| {
            let probes = stages[0].iter().cycle().take(300).take_while(|_| !is_upgraded.load(Ordering::Relaxed));
            probes.filter_map(|node| workspace.query_json("probe", &node.data_dir)).count()
        });
        let processes = upgrade_nodes(&workspace, &mut local, &nodes, PREVIOUS_PROTOCOL_VERSION);
        is_upgraded.store(true, Ordering::Relaxed);
        (processes, prober.join().unwrap())
    });
    assert!(probe_count >= nodes.len(), "the mixed cluster answered {probe_count} probes");
    workspace.wait_for_progress(&nodes[0].data_dir);
    workspace.run_successfully("propose reverse-deposit alice 20 --data-dir cluster");
    assert_eq!(workspace.query_json("usage", "cluster").unwrap()["members"][0]["balance"], 50);
    workspace.check_history();
}

#[test]
fn training_cluster_is_upgraded_node_by_node_and_then_refuses_old_nodes() {
    let workspace = Workspace::new();
    let options = "--config config.toml --report report.json --steps 1000000 --link 100mbit,20ms";
    let mut local = spawn_old_process(&workspace, &format!("local --data-dir cluster {options}"));
    local.wait_for_step(1);
    let nodes = workspace.read_nodes();
    let last_node = &nodes[nodes.len() - 1];
    let mut upgraded_processes = upgrade_nodes(&workspace, &mut local, &nodes, BASE_PROTOCOL_VERSION);

    // A downgraded node, a node that was offline during the upgrade, and a joiner.
    drop(upgraded_processes.pop());
    assert_too_old(&workspace, &format!("node --data-dir {}", last_node.data_dir));
    assert_too_old(&workspace, "node --data-dir old-disk");
    let invitation = workspace.run_successfully("invite --data-dir cluster --count 1");
    assert_too_old(&workspace, &format!("node --data-dir old-joiner --invite {invitation}"));
    let _joiner = workspace.spawn_process(&format!("node --data-dir joiner --invite {invitation}"));
    workspace.wait_for_status("joiner", |status| status["is_registered"] == true);

    local.wait_for_step(local.get_reported_step() + 3);
    workspace.run_successfully("propose end-training --data-dir cluster");
    local.wait_for_success();
    let report = workspace.read_json("report.json");
    let losses = report["loss_curve"].as_array().unwrap();
    assert!(report["saved_step"] == losses.len() && losses.iter().all(|loss| loss.is_f64()), "{report}");
    workspace.check_history();
}

#[test]
fn run_in_the_protocol_version_of_release_0_2_0_has_only_the_fields_of_that_release() {
    fn list_field_paths(value: &Value, prefix: &str) -> BTreeSet<String> {
        let fields = value.as_object().into_iter().flatten().map(|(name, field)| (format!("{prefix}/{name}"), field));
        fields.flat_map(|(path, field)| list_field_paths(field, &path).into_iter().chain([path])).collect()
    }
    let workspace = Workspace::new();
    let mut command = workspace.build_command("local --data-dir cluster --config config.toml --steps 100000");
    command.env("SHAPESHIFT_MAX_PROTOCOL_VERSION", "11");
    workspace.spawn_command(command).wait_for_step(1);
    let (_lock, released) = extract_fixture("v11/finished");
    for (name, table) in [("cluster/genesis.json", "config"), ("cluster/node-000/node.json", "settings")] {
        let [paths, known_paths] = [&workspace, &released].map(|run| list_field_paths(&run.read_json(name)[table], ""));
        assert_eq!(Vec::from_iter(paths.difference(&known_paths)), [] as [&String; 0], "{name}");
    }
}
