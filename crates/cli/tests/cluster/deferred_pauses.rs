//! A node that the run needs keeps working during its pause, and a gateway stops despite its disk.

use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{NodeEntry, Process, Workspace, allocate_address, send_signal, wait_until};
use crate::superseded_gateways::request_completion;

const ENDLESS_RUN: &str = "--steps 1000000 --stages 2 --rotation-interval 1s --link 100mbit,40ms";

/// Replaces the process of `node` by one that the test owns.
fn respawn_node(workspace: &Workspace, node: &NodeEntry, options: &str) -> Process {
    node.kill_process();
    let process = workspace.spawn_process(&format!("node --data-dir {} {options}", node.data_dir));
    workspace.wait_for_available_replica(&node.data_dir);
    process
}

/// Returns the status once the node is in standby or has deferred its pause.
fn wait_for_pause_decision(workspace: &Workspace, node: &NodeEntry) -> Value {
    workspace.wait_for_status(&node.data_dir, |status| {
        status["is_standby"] == true || status["warnings"].to_string().contains("working vetted replicas")
    })
}

#[test]
fn needed_gateway_keeps_answering_during_its_pause_and_after_a_crash() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --http {}", allocate_address()));
    local.wait_for_step(1);
    wait_until("the API key", || workspace.get_path("cluster/api-key").exists());
    let (voters, addresses) = (workspace.read_stage_nodes(0), [(); 3].map(|()| allocate_address()));
    let respawn_gateway =
        |index: usize| respawn_node(&workspace, &voters[index], &format!("--http {}", addresses[index]));
    let mut processes = [0, 1, 2].map(|index| Some(respawn_gateway(index)));

    let _commands =
        Vec::from_iter(voters.iter().map(|it| workspace.spawn_process(&format!("pause --data-dir {}", it.data_dir))));
    voters.iter().for_each(|voter| drop(wait_for_pause_decision(&workspace, voter)));
    let is_standby =
        |index: &usize| workspace.wait_for_status(&voters[*index].data_dir, |_| true)["is_standby"] == true;
    wait_until("the pause of one gateway", || (0..3).any(|index| is_standby(&index)));
    let wait_for_answer = |index: usize| {
        wait_until("an answer of a needed gateway", || {
            TcpStream::connect(addresses[index]).is_ok()
                && request_completion(&workspace, addresses[index], "cluster/api-key") == 200
        })
    };
    let needed_indices = Vec::from_iter((0..3).filter(|index| !is_standby(index)));
    assert_eq!(needed_indices.len(), 2);
    needed_indices.iter().for_each(|index| drop(wait_for_pause_decision(&workspace, &voters[*index])));
    needed_indices.iter().for_each(|index| wait_for_answer(*index));

    let index = needed_indices[0];
    processes[index] = None;
    processes[index] = Some(workspace.spawn_process(&format!("node --data-dir {}", voters[index].data_dir)));
    assert_eq!(wait_for_pause_decision(&workspace, &voters[index])["is_standby"], false);
    workspace.wait_for_progress(&voters[index].data_dir);
    workspace.check_history();
}

#[test]
fn needed_node_applies_new_limits_and_keeps_working_during_its_pause() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --replicas 2"));
    local.wait_for_step(1);
    let node = workspace.read_stage_nodes(1).remove(0);
    let _process = respawn_node(&workspace, &node, "");
    let _command = workspace.spawn_process(&format!("pause --data-dir {}", node.data_dir));
    assert_eq!(wait_for_pause_decision(&workspace, &node)["is_standby"], false);
    workspace.run_successfully(&format!("limit --data-dir {} --max-memory 3GB", node.data_dir));
    workspace.wait_for_status(&node.data_dir, |status| status["memory_budget_bytes"] == 3_000_000_000_u64);
    assert_eq!(wait_for_pause_decision(&workspace, &node)["is_standby"], false);
    workspace.wait_for_progress(&node.data_dir);
}

#[test]
fn gateway_exits_while_the_write_of_its_curves_hangs() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(ENDLESS_RUN);
    local.wait_for_step(1);
    let voter = workspace.read_stage_nodes(0).remove(2);
    // Opening a FIFO blocks until it has a reader.
    let fifo_path = workspace.get_path(&voter.data_dir).join("curves.json.partial");
    assert!(std::process::Command::new("mkfifo").arg(fifo_path).status().unwrap().success());
    let mut gateway = respawn_node(&workspace, &voter, &format!("--http {}", allocate_address()));
    workspace.wait_for_progress(&voter.data_dir);
    send_signal(gateway.get_id(), Signal::INT);
    gateway.wait_for_success();
}
