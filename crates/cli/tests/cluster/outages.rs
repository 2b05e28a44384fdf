//! P5 and the life of a process: pauses, partitions, stragglers, clones, new addresses and leaving.

use std::path::Path;

use rustix::process::Signal;
use shapeshift_network::LinkConditions;
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_node::{NodeDirectory, NodeSettings};
use shapeshift_protocol::event::{Event, QuarantineCause};

use crate::harness::{NodeEntry, Workspace, copy_directory, is_running, send_signal, wait_for, wait_until};

pub const ENDLESS_RUN: &str = "--steps 1000000 --rotation-interval 500ms --link 100mbit,10ms";

pub fn set_partition(node: &NodeEntry, partition: u32) {
    set_link_conditions(node, LinkConditions { partition, ..LinkConditions::default() });
}

pub fn set_link_conditions(node: &NodeEntry, conditions: LinkConditions) {
    let request = ControlRequest::SetLinkConditions(conditions);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(ControlClient::query_node::<()>(Path::new(&node.data_dir), &request)).unwrap();
}

/// Orders a stage's nodes by how much the run relies on them: the coordinator, then the holders of the last save.
fn rank_replicas(workspace: &Workspace, stage_index: usize) -> Vec<NodeEntry> {
    let mut nodes = workspace.read_stage_nodes(stage_index);
    let status = workspace.wait_for_status(&nodes[0].data_dir, |status| status["coordinator"].is_string());
    let find_holders = |event| match event {
        Event::Saved { holders, .. } => Some(holders),
        _ => None,
    };
    let holders = wait_for("a save", || nodes[0].read_events().into_iter().rev().find_map(find_holders));
    let is_holder = |node: &NodeEntry| holders.iter().any(|holder| holder.to_string() == node.identity);
    nodes.sort_by_key(|node| (status["coordinator"] != node.identity, !is_holder(node)));
    nodes
}

/// Takes two of every stage's five replicas away, then a third in one stage after another. Nobody is evicted.
fn check_majority_rule(disconnect: impl Fn(&NodeEntry), reconnect: impl Fn(&NodeEntry)) {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 5"));
    local.wait_for_step(3);
    let stages = [0, 1].map(|stage_index| rank_replicas(&workspace, stage_index));
    let observer = &stages[0][4].data_dir;
    stages.iter().flat_map(|nodes| &nodes[..2]).for_each(&disconnect);
    workspace.wait_for_progress(observer);

    for (nodes, expected_reason) in [(&stages[1], "stage 1 has 2 of 5 replicas"), (&stages[0], "no coordinator")] {
        disconnect(&nodes[2]);
        workspace.wait_for_status(observer, |status| status["wait_reasons"].to_string().contains(expected_reason));
        // The replica that returns has missed everything since the first outage.
        reconnect(&nodes[0]);
        workspace.wait_for_progress(observer);
    }
    workspace.check_history();
}

#[test]
fn rotates_with_a_paused_minority_and_waits_without_a_majority() {
    check_majority_rule(|node| send_signal(node.pid, Signal::STOP), |node| send_signal(node.pid, Signal::CONT));
}

#[test]
fn rotates_with_a_partitioned_minority_and_waits_without_a_majority() {
    check_majority_rule(|node| set_partition(node, 1), |node| set_partition(node, 0));
}

#[test]
fn quarantines_nobody_for_links_that_a_healed_partition_had_cut() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --replicas 4"));
    local.wait_for_step(10);
    let minority = [0, 1, 2].map(|stage_index| rank_replicas(&workspace, stage_index).remove(0));
    minority.iter().for_each(|node| set_partition(node, 1));
    // Longer than the 5 s after which a node calls a link broken.
    std::thread::sleep(std::time::Duration::from_secs(8));
    minority.iter().for_each(|node| set_partition(node, 0));
    for node in &minority {
        workspace.wait_for_progress(&node.data_dir);
        workspace.wait_for_available_replica(&node.data_dir);
    }
    let events = workspace.read_nodes().into_iter().flat_map(|node| node.read_events());
    // A busy machine can make a node a true straggler.
    let is_link_quarantine =
        |event: &Event| matches!(event, Event::Quarantined { cause, .. } if *cause != QuarantineCause::Straggler);
    assert_eq!(events.filter(is_link_quarantine).collect::<Vec<_>>(), []);
}

/// Starts a copy of `node` in the directory `name`, on a new port.
fn start_copy(workspace: &Workspace, node: &NodeEntry, name: &str) -> crate::harness::Process {
    copy_directory(Path::new(&node.data_dir), &workspace.get_path(name));
    workspace.spawn_process(&format!("node --data-dir {name} --listen 127.0.0.1:0"))
}

#[test]
fn fences_the_older_process_of_a_cloned_identity() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(ENDLESS_RUN);
    local.wait_for_step(3);
    let mut clones = Vec::new();
    // At stage 0 the clone is that of the coordinator, so it is also a second voter.
    for stage_index in [1, 0] {
        let (node, name) = (&rank_replicas(&workspace, stage_index)[0], format!("clone-{stage_index}"));
        clones.push(start_copy(&workspace, node, &name));
        wait_until("the older process to exit", || !is_running(node.pid));
        assert!(std::fs::read_to_string(format!("{}/stderr.txt", node.data_dir)).unwrap().contains("a newer process"));
        let status = workspace.wait_for_available_replica(&name);
        assert_eq!(status["stages"][stage_index]["replica_count"], 3);
        workspace.wait_for_progress(&name);
    }
    workspace.check_history();
}

#[test]
fn follows_nodes_to_new_addresses() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(3);
    // In the end, no address of the genesis or of an invitation is valid.
    let mut processes = Vec::new();
    for (index, node) in workspace.read_nodes().iter().enumerate() {
        node.kill_process();
        processes.push(start_copy(&workspace, node, &format!("moved-{index}")));
        workspace.wait_for_available_replica(&format!("moved-{index}"));
    }
    workspace.wait_for_progress("moved-0");
    workspace.check_history();
}

#[test]
fn validators_find_each_other_at_new_addresses_while_nothing_commits() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 3"));
    local.wait_for_step(3);
    let stages = [0, 1, 2].map(|stage_index| workspace.read_stage_nodes(stage_index));
    // Five of nine are no quorum, and only the voter keeps its address.
    stages.iter().flatten().filter(|node| node.pid != stages[0][0].pid).for_each(NodeEntry::kill_process);
    let moved_nodes = stages[1..].iter().flat_map(|nodes| &nodes[..2]).enumerate();
    let _processes =
        Vec::from_iter(moved_nodes.map(|(index, node)| start_copy(&workspace, node, &format!("moved-{index}"))));
    wait_until("a survey that hears all running nodes", || {
        let output = workspace.run_command("propose recover --dry-run --data-dir moved-3");
        String::from_utf8_lossy(&output.stdout).matches("Silent in stage").count() == 4
    });
}

#[test]
fn hands_over_when_the_coordinator_and_a_lead_leave() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 4"));
    local.wait_for_step(3);
    let stages = [0, 1].map(|stage_index| rank_replicas(&workspace, stage_index));
    let observer = &stages[0][3].data_dir;
    for (stage_index, nodes) in stages.iter().enumerate() {
        send_signal(nodes[0].pid, Signal::TERM);
        wait_until("the node to exit", || !is_running(nodes[0].pid));
        workspace.wait_for_status(observer, |status| status["stages"][stage_index]["replica_count"] == 3);
    }
    // Two of four would be no majority.
    stages.iter().for_each(|nodes| nodes[1].kill_process());
    workspace.wait_for_progress(observer);
    workspace.check_history();
}

#[test]
fn moves_the_work_of_a_straggler_to_its_peers() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", "compute = [{ weight = 5 }, { slowdown = 1000 }]");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --scenario scenario.toml"));
    local.wait_for_step(1);
    let is_slow = |node: &NodeEntry| {
        let settings = NodeSettings::read(&NodeDirectory(node.data_dir.clone().into())).unwrap();
        settings.supervision.unwrap().compute_slowdown > 1.0
    };
    check_work_moves(&workspace, &workspace.read_nodes().into_iter().find(is_slow).unwrap());
}

#[test]
fn moves_the_work_of_a_replica_that_returns_as_a_straggler() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(3);
    let node = &workspace.read_stage_nodes(1)[0];
    let _process = restart_as_straggler(&workspace, node, 3000.0);
    check_work_moves(&workspace, node);
}

#[test]
fn keeps_the_majority_of_a_stage_that_needs_its_straggler() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 2"));
    local.wait_for_step(10);
    let _process = restart_as_straggler(&workspace, &workspace.read_stage_nodes(1)[0], 5000.0);
    let (voters, last_step) = (workspace.read_stage_nodes(0), local.get_reported_step() + 2);
    workspace.wait_for_status("cluster", |status| {
        // A busy machine can also cost a stage its majority, by delaying heartbeats.
        if status["wait_reasons"].to_string().contains("stage 1 has 1 of 2 replicas") {
            let mut events = voters.iter().flat_map(NodeEntry::read_events);
            let is_quarantine = |event: &Event| matches!(event, Event::Quarantined { member, .. } if status["stages"][1].to_string().contains(&member.to_string()));
            assert_eq!(events.find(is_quarantine), None, "{}", status["wait_reasons"]);
        }
        status["saved_step"].as_u64() >= Some(last_step)
    });
    workspace.check_history();
}

/// Restarts `node` with jobs that take `slowdown` times their CPU time.
fn restart_as_straggler(workspace: &Workspace, node: &NodeEntry, slowdown: f64) -> crate::harness::Process {
    // So slow a node never catches up with a moving stage, and would never get work.
    let submit_proposal =
        |action: &str| drop(workspace.run_successfully(&format!("propose {action} --data-dir cluster")));
    ["pause", "rotation-interval 1h"].into_iter().for_each(submit_proposal);
    node.kill_process();
    let directory = NodeDirectory(node.data_dir.clone().into());
    let mut settings = NodeSettings::read(&directory).unwrap();
    settings.supervision.as_mut().unwrap().compute_slowdown = slowdown;
    settings.write(&directory).unwrap();
    let process = workspace.restart_node(node);
    workspace.wait_for_available_replica(&node.data_dir);
    ["resume", "rotation-interval 500ms"].into_iter().for_each(submit_proposal);
    process
}

/// Waits for a plan in which the peers of `straggler` have all of its stage's work, and then for progress.
fn check_work_moves(workspace: &Workspace, straggler: &NodeEntry) {
    workspace.wait_for_status("cluster", |status| {
        let members = status["stages"][straggler.stage_index.unwrap()]["members"].as_array().unwrap();
        let owners: Vec<_> = members.iter().filter(|member| member["microbatch_count"] != 0).collect();
        !owners.is_empty() && owners.iter().all(|member| member["identity"] != straggler.identity)
    });
    workspace.wait_for_progress("cluster");
    workspace.check_history();
}
