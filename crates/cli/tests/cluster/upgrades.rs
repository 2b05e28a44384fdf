//! A rolling upgrade from the first tagged protocol version to the newest, which differs at least in its entry format.

use shapeshift_protocol::feature::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION};

use crate::harness::{Process, Workspace, copy_directory};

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

#[test]
fn training_cluster_is_upgraded_node_by_node_and_then_refuses_old_nodes() {
    let workspace = Workspace::new();
    let options = "--config config.toml --report report.json --steps 1000000 --link 100mbit,20ms";
    let mut local = spawn_old_process(&workspace, &format!("local --data-dir cluster {options}"));
    local.wait_for_step(1);
    let nodes = workspace.read_nodes();
    let last_node = &nodes[nodes.len() - 1];
    let mut upgraded_processes = Vec::new();
    for node in &nodes {
        let status = workspace.wait_for_available_replica(&node.data_dir);
        assert_eq!(status["protocol_version"], BASE_PROTOCOL_VERSION);
        node.kill_process();
        if node.identity == last_node.identity {
            copy_directory(node.data_dir.as_ref(), &workspace.get_path("old-disk"));
        }
        upgraded_processes.push(workspace.restart_node(node));
        let saved_step = workspace.wait_for_available_replica(&node.data_dir)["saved_step"].as_u64();
        assert!(saved_step >= status["saved_step"].as_u64());
        local.wait_for_step(saved_step.unwrap() + 3);
    }
    for node in &nodes {
        workspace.wait_for_status(&node.data_dir, |status| status["protocol_version"] == PROTOCOL_VERSION);
    }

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
