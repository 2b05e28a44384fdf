//! Open members decide nothing, holders hand over before they exit, and runs that can be recovered continue.

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_protocol::Event;

use crate::harness::{NodeEntry, Process, Workspace, send_signal, wait_for, wait_until};
use crate::outages::ENDLESS_RUN;
use crate::released_data::extract_fixture;

/// Starts a cluster in which no timeout evicts anyone, and waits for its third step.
fn start_cluster(placement: &str, options: &str) -> (Workspace, Process) {
    let workspace = Workspace::new();
    workspace.append_config(&format!("[membership]\neviction_timeout = \"1h\"\n[placement]\n{placement}"));
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} {options}"));
    local.wait_for_step(3);
    (workspace, local)
}

pub fn spawn_joiner(workspace: &Workspace, name: &str, is_vetted: bool) -> Process {
    let identity = workspace.run_successfully(&format!("keygen --output {name}.key"));
    let options = if is_vetted { format!("--vetted {identity}") } else { String::new() };
    let token = workspace.run_successfully(&format!("invite --data-dir cluster {options}"));
    workspace.spawn_process(&format!("node --data-dir {name} --key {name}.key --threads 1 --invite {token}"))
}

#[track_caller]
fn wait_for_reason(workspace: &Workspace, directory: &str, reason: &str) -> Value {
    workspace.wait_for_status(directory, |status| status["wait_reasons"].to_string().contains(reason))
}

/// Replaces a child of `local` with a process whose exit status the test can read.
fn adopt_node(workspace: &Workspace, node: &NodeEntry) -> Process {
    node.kill_process();
    wait_until("`local` to reap the node", || workspace.read_nodes().iter().all(|it| it.pid != node.pid));
    let process = workspace.restart_node(node);
    workspace.wait_for_available_replica(&node.data_dir);
    process
}

#[test]
fn open_majority_saves_nothing_and_takes_nothing_away() {
    let (workspace, _local) = start_cluster("", "");
    let names = ["open-0", "open-1", "open-2", "open-3"];
    let mut joiners = names.map(|name| spawn_joiner(&workspace, name, false));
    workspace.wait_for_status("cluster", |status| status["stages"][1]["available_replica_count"] == 7);

    let vetted_nodes = workspace.read_stage_nodes(1);
    let observer = &workspace.read_stage_nodes(0)[0].data_dir;
    vetted_nodes.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    let get_step = |event| if let Event::VersionComputed { record } = event { record.version.position.step } else { 0 };
    // A paused process may not have flushed its newest events.
    let max_held_step = vetted_nodes.iter().flat_map(NodeEntry::read_events).map(get_step).max().unwrap() + 10;
    workspace.wait_for_status(observer, |status| {
        assert!(status["saved_step"].as_u64() <= Some(max_held_step), "open members saved a step: {status}");
        status["wait_reasons"].to_string().contains("stage 1 has")
    });
    for (name, joiner) in names.iter().zip(&joiners) {
        assert_eq!(workspace.wait_for_status(name, |_| true)["is_lead"], false);
        send_signal(joiner.get_id(), Signal::TERM);
    }
    joiners.iter_mut().for_each(Process::wait_for_success);

    // Two of the stage's seven replicas are a majority of the vetted ones.
    vetted_nodes[..2].iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    workspace.wait_for_progress(observer);
    workspace.check_history();
}

#[test]
fn vetted_joiners_take_over_the_open_stage_of_a_version_1_run() {
    let (_lock, workspace) = extract_fixture("v1/crashed");
    let _local = workspace.spawn_process("local --data-dir cluster --keep-running");
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    workspace.wait_for_status("cluster", |status| status["warnings"].to_string().contains("depend on open members"));
    workspace.run_successfully("propose resume --data-dir cluster");
    let _joiners = ["vetted-0", "vetted-1", "vetted-2"].map(|name| spawn_joiner(&workspace, name, true));
    workspace.wait_for_status("cluster", |status| {
        let stage = &status["stages"][1];
        stage["available_replica_count"] == 6 && stage["quorum_replica_count"] == 3
    });
    workspace.read_stage_nodes(1).iter().for_each(NodeEntry::kill_process);
    workspace.wait_for_progress("vetted-0");
    workspace.check_history();
}

#[test]
fn open_identity_waits_for_a_vacancy() {
    let (workspace, _local) = start_cluster("max_open_members_per_stage = 1", "--replicas 2");
    let mut first = spawn_joiner(&workspace, "first", false);
    workspace.wait_for_available_replica("first");
    let _second = spawn_joiner(&workspace, "second", false);
    wait_for_reason(&workspace, "second", "max_open_members_per_stage = 1");

    send_signal(first.get_id(), Signal::TERM);
    first.wait_for_success();
    workspace.wait_for_available_replica("second");
    let _first = workspace.spawn_process("node --data-dir first");
    let status = wait_for_reason(&workspace, "first", "max_open_members_per_stage = 1");
    assert_eq!(status["stages"][1]["replica_count"], 3);
}

#[test]
fn last_holders_exit_successfully_only_after_a_handover() {
    let (workspace, _local) = start_cluster("", "--stages 2 --replicas 2");
    let nodes = workspace.read_stage_nodes(1);
    let mut holders: Vec<_> = nodes.iter().map(|node| adopt_node(&workspace, node)).collect();
    holders.iter().for_each(|holder| send_signal(holder.get_id(), Signal::TERM));
    for holder in &mut holders {
        assert_eq!(holder.wait_for_exit().code(), Some(1), "{}", holder.read_output());
        assert!(holder.read_output().contains("stopped before it had handed over"));
    }

    let mut holders: Vec<_> = nodes.iter().map(|node| workspace.restart_node(node)).collect();
    workspace.wait_for_progress(&nodes[0].data_dir);
    send_signal(holders[0].get_id(), Signal::TERM);
    wait_for_reason(&workspace, &nodes[0].data_dir, "has 1 of the 2 reachable vetted holders");
    wait_for_reason(&workspace, "cluster", "stage 1 has 1 of 2 replicas");
    let _successor = spawn_joiner(&workspace, "successor", true);
    holders[0].wait_for_success();
    workspace.wait_for_progress("successor");
    workspace.check_history();
}

#[test]
fn holder_does_not_hand_over_to_crashed_replicas() {
    let (workspace, _local) = start_cluster("", "--stages 2");
    let nodes = workspace.read_stage_nodes(1);
    nodes[0].kill_process();
    workspace.wait_for_progress(&nodes[1].data_dir);
    workspace.run_successfully("propose rotation-interval 1h --data-dir cluster");
    workspace.run_successfully("propose pause --data-dir cluster");
    // The last save names only the two replicas that now crash as its holders.
    let mut holder = workspace.restart_node(&nodes[0]);
    workspace.wait_for_available_replica(&nodes[0].data_dir);
    nodes[1..].iter().for_each(NodeEntry::kill_process);
    wait_for_reason(&workspace, &nodes[0].data_dir, "stage 1 has 1 of 3 replicas");

    send_signal(holder.get_id(), Signal::TERM);
    holder.wait_for_output("has 0 of the 2 reachable vetted holders");
    send_signal(holder.get_id(), Signal::INT);
    assert_eq!(holder.wait_for_exit().code(), Some(1));
}

#[test]
fn recovery_continues_after_several_stages_have_lost_their_majorities() {
    let (workspace, _local) = start_cluster("formation_sizes = [5, 2, 5]", "");
    workspace.run_successfully("propose rotation-interval 1h --data-dir cluster");
    workspace.run_successfully("propose pause --data-dir cluster");
    let stages = [0, 2].map(|stage_index| workspace.read_stage_nodes(stage_index));
    for survivor in stages.iter().flat_map(|nodes| &nodes[3..]) {
        workspace.wait_for_status(&survivor.data_dir, |status| {
            let held = &status["held_position"];
            status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
        });
    }
    let observer = &stages[0][3].data_dir;
    let fetch_probe = || wait_for("a probe", || workspace.query_json("probe", observer));
    let expected_probe = fetch_probe();
    stages.iter().flat_map(|nodes| &nodes[..3]).for_each(NodeEntry::kill_process);

    let voters: String = stages[0][3..].iter().map(|node| format!("--voter {} ", node.identity)).collect();
    workspace.run_successfully(&format!("propose recover --accept-loss {voters} --data-dir cluster"));
    assert_eq!(fetch_probe(), expected_probe);
    workspace.run_successfully("propose rotation-interval 500ms --data-dir cluster");
    workspace.run_successfully("propose resume --data-dir cluster");
    workspace.wait_for_progress(observer);

    let _returned = workspace.restart_node(&stages[1][0]);
    workspace.wait_for_available_replica(&stages[1][0].data_dir);
    workspace.check_history();
}

#[test]
fn voter_is_replaced_after_the_voters_have_shrunk() {
    let (workspace, _local) = start_cluster("formation_sizes = [4, 2]", "--stages 2");
    let voters = workspace.read_stage_nodes(0);
    let observer = &voters[0].data_dir;
    send_signal(voters[3].pid, Signal::TERM);
    workspace.wait_for_status(observer, |status| status["stages"][0]["replica_count"] == 3);
    workspace.wait_for_progress(observer);
    voters[2].kill_process();
    workspace.wait_for_status(observer, |status| status["stages"][0]["available_replica_count"] == 2);

    let _replacement = spawn_joiner(&workspace, "replacement", true);
    assert_eq!(workspace.wait_for_available_replica("replacement")["stage_index"], 0);
    workspace.wait_for_progress("replacement");
    workspace.check_history();
}

#[test]
fn voter_leaves_while_another_is_down() {
    let (workspace, _local) = start_cluster("formation_sizes = [4, 2]", "--stages 2");
    let voters = workspace.read_stage_nodes(0);
    let observer = &voters[0].data_dir;
    let mut leaver = adopt_node(&workspace, &voters[3]);
    voters[2].kill_process();
    workspace.wait_for_progress(observer);
    send_signal(leaver.get_id(), Signal::TERM);
    leaver.wait_for_success();
    workspace.wait_for_progress(observer);
    workspace.check_history();
}
