//! Upgrades a run that a real build of the previous release was training when all of its nodes were stopped.

use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_node::{NodeDirectory, StoppedNode};
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;

use crate::harness::{Process, Workspace, allocate_address, is_running, send_signal, wait_for, wait_until};
use crate::released_data::{assert_same_accounts, request_completion};

fn build_previous_command(workspace: &Workspace, arguments: &str) -> Command {
    let mut command = Command::new(std::env::var_os("SHAPESHIFT_PREVIOUS_BINARY").unwrap());
    command.args(arguments.split_whitespace()).current_dir(workspace.get_path("."));
    command
}

fn spawn_previous_release(workspace: &Workspace, arguments: &str) -> Process {
    workspace.spawn_command(build_previous_command(workspace, arguments))
}

fn query_previous_release(workspace: &Workspace, command: &str) -> Value {
    let output = build_previous_command(workspace, &format!("{command} --data-dir cluster --json")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn list_pinned_steps(status: &Value) -> Vec<u64> {
    let pins = status["checkpoints"].as_array().unwrap().iter().filter(|checkpoint| checkpoint["kind"] == "pinned");
    pins.map(|checkpoint| checkpoint["step"].as_u64().unwrap()).collect()
}

fn upgrade_training_cluster(signal: Signal) {
    let (workspace, address) = (Workspace::new(), allocate_address());
    let propose = |action: &str| {
        spawn_previous_release(&workspace, &format!("propose {action} --data-dir cluster")).wait_for_success()
    };
    let request_answer = || {
        let api_key = std::fs::read_to_string(workspace.get_path("alice.key")).unwrap();
        wait_until("an answer", || request_completion(address, api_key.trim()).contains(" 200 OK"));
    };
    workspace.append_config("overlap_steps = true\n[codec]\nwhitening_threshold = 0");
    let options = "--config config.toml --steps 1000000 --rotation-interval 1s --link 100mbit,20ms";
    let mut local = spawn_previous_release(&workspace, &format!("local --data-dir cluster {options} --http {address}"));
    local.wait_for_step(1);
    let nodes = workspace.read_nodes();
    // A voter and a replica of the last stage miss the later entries.
    let lagging_nodes = [0, 2].map(|stage_index| workspace.read_stage_nodes(stage_index)[2].clone());
    lagging_nodes.iter().for_each(|node| node.kill_process());
    propose("account alice --api-key-file alice.key --deposit 7000");
    propose("prices --prompt 2 --completion 5");
    request_answer();
    propose("checkpoint");
    propose("close-period");
    // A start stores a snapshot, so this node replays fewer entries than the others.
    let restarted_node = &workspace.read_stage_nodes(1)[0];
    restarted_node.kill_process();
    let mut restarted = spawn_previous_release(&workspace, &restarted_node.command[1..].join(" "));
    request_answer();
    local.wait_for_step(local.get_reported_step() + 20);
    let [usage, statement, status] =
        ["usage", "statement --period 1", "status"].map(|command| query_previous_release(&workspace, command));
    let (saved_step, pinned_steps) = (status["saved_step"].as_u64().unwrap(), list_pinned_steps(&status));
    assert_eq!((&usage["members"][0]["request_count"], pinned_steps.len()), (&2.into(), 1));
    [local.get_id(), restarted.get_id()].into_iter().for_each(|process_id| send_signal(process_id, signal));
    nodes.iter().for_each(|node| node.send_signal(signal));
    wait_until("the nodes to end", || !nodes.iter().any(|node| is_running(node.pid)));
    restarted.wait_for_exit();

    let late_node = &lagging_nodes[1];
    let early_nodes = nodes.iter().filter(|node| node.data_dir != late_node.data_dir);
    let mut processes = Vec::from_iter(early_nodes.map(|node| workspace.spawn_process(&node.command[1..].join(" "))));
    for node in nodes.iter().filter(|node| node.data_dir != late_node.data_dir) {
        workspace
            .wait_for_status(&node.data_dir, |status| status["wait_reasons"].to_string().contains("propose upgrade"));
    }
    workspace.run_successfully("propose upgrade --data-dir cluster");
    workspace.assert_failure("propose upgrade --data-dir cluster", "needs no upgrade");
    workspace.wait_for_status(&nodes[0].data_dir, |status| status["saved_step"].as_u64() > Some(saved_step + 10));
    let mut outdated = spawn_previous_release(&workspace, &late_node.command[1..].join(" "));
    assert_eq!(outdated.wait_for_exit().code(), Some(13));
    assert!(outdated.read_output().contains(&format!("the run uses protocol version {PROTOCOL_VERSION}")));
    assert!(outdated.read_output().contains("upgrade shapeshift and start the node again"));
    processes.push(workspace.spawn_process(&late_node.command[1..].join(" ")));
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));

    let query = |command| workspace.query_json(command, "cluster").unwrap();
    assert_same_accounts(&query("usage"), &usage);
    let new_statement = query("statement --period 1");
    for (field, expected) in statement.as_object().unwrap() {
        assert_eq!(new_statement[field], *expected, "{field}");
    }
    request_answer();
    assert_eq!(query("usage")["members"][0]["request_count"], 3);
    workspace.run_successfully("propose pause --data-dir cluster");
    assert_eq!(list_pinned_steps(&query("status")), pinned_steps);
    workspace.run_successfully(&format!("propose rollback --step {} --data-dir cluster", pinned_steps[0]));
    workspace.wait_for_status(&nodes[0].data_dir, |status| status["saved_step"] == pinned_steps[0]);
    let ledgers = wait_for("one ledger index", || {
        let read_ledger =
            |data_dir: &String| StoppedNode::read(&NodeDirectory(data_dir.into())).unwrap().unwrap().ledger;
        let ledgers = Vec::from_iter(nodes.iter().map(|node| read_ledger(&node.data_dir)));
        ledgers.iter().all(|ledger| ledger.index == ledgers[0].index).then_some(ledgers)
    });
    let texts = Vec::from_iter(ledgers.iter().map(|ledger| ledger.to_bytes().escape_ascii().to_string()));
    texts.iter().for_each(|text| assert_eq!(*text, texts[0]));
    workspace.check_history();
}

#[test]
#[ignore = "needs a build of release 0.5.0; scripts/check-upgrade.sh runs it"]
fn killed_cluster_of_the_previous_release_continues_on_one_ledger() {
    upgrade_training_cluster(Signal::KILL);
}

#[test]
#[ignore = "needs a build of release 0.5.0; scripts/check-upgrade.sh runs it"]
fn terminated_cluster_of_the_previous_release_continues_on_one_ledger() {
    upgrade_training_cluster(Signal::TERM);
}
