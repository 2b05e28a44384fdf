//! Voters return with a generation that a recovery has ended.

use std::path::Path;

use serde_json::Value;

use crate::harness::{NodeEntry, Process, Workspace};
use crate::outages::{ENDLESS_RUN, set_partition};
use crate::restarts::{get_saved_step, kill_nodes};

#[test]
fn lost_voters_follow_a_recovery_whose_sole_voter_has_crashed() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(1);
    workspace.run_successfully("propose rotation-interval 1h --data-dir cluster");
    workspace.run_successfully("propose pause --data-dir cluster");
    let voters = workspace.read_stage_nodes(0);
    let (survivor, lost_voters) = (&voters[0], &voters[1..]);
    workspace.wait_for_status(&survivor.data_dir, |status| {
        let held = &status["held_position"];
        status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
    });
    kill_nodes(lost_voters);
    workspace.run_successfully(&format!("propose recover --voter {} --data-dir cluster", survivor.identity));
    survivor.kill_process();

    let _returned = Vec::from_iter(lost_voters.iter().map(|node| workspace.restart_node(node)));
    let is_recovered = |status: &Value| status["ledger_index"].as_u64() >= Some(1 << 40);
    lost_voters.iter().for_each(|node| drop(workspace.wait_for_status(&node.data_dir, is_recovered)));
    let _survivor = workspace.restart_node(survivor);
    voters.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    workspace.run_successfully("propose rotation-interval 500ms --data-dir cluster");
    workspace.run_successfully("propose resume --data-dir cluster");
    workspace.wait_for_progress("cluster");
    workspace.check_history();
}

/// Names the first three nodes of `side` as the voters.
fn recover_side(workspace: &Workspace, side: &[NodeEntry], generation: u64) {
    let voters = String::from_iter(side[..3].iter().map(|voter| format!(" --voter {}", voter.identity)));
    let keys = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";
    let directory = &side[0].data_dir;
    let options = format!("--generation {generation} --accept-loss");
    workspace.run_successfully(&format!("propose recover{voters} {options} --data-dir {directory} {keys}"));
}

/// Recovers on both sides of a partition, heals it, and returns the sides once every node reports the fork.
fn create_fork_of_two_recoveries(workspace: &Workspace) -> (Process, [Vec<NodeEntry>; 2]) {
    workspace.append_config("[membership]\neviction_timeout = \"3s\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 6"));
    local.wait_for_step(1);
    workspace.run_successfully("propose rotation-interval 1h --data-dir cluster");
    workspace.run_successfully("propose pause --data-dir cluster");
    let nodes = workspace.read_nodes();
    for node in &nodes {
        workspace.wait_for_status(&node.data_dir, |status| {
            let held = &status["held_position"];
            status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
        });
    }
    let [voters, last_stage] = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
    let sides = [0..3, 3..6].map(|range| [&voters[range.clone()], &last_stage[range]].concat());
    sides[0].iter().for_each(|node| set_partition(node, 1));
    sides.iter().for_each(|side| recover_side(workspace, side, 1));
    // Once the sides have evicted each other, no heartbeat crosses the partition.
    for node in &nodes {
        workspace.wait_for_status(&node.data_dir, |status| {
            status["stages"].as_array().is_some_and(|stages| stages.iter().all(|stage| stage["replica_count"] == 3))
        });
    }

    sides[0].iter().for_each(|node| set_partition(node, 0));
    for node in &nodes {
        workspace.wait_for_status(&node.data_dir, |status| status["wait_reasons"].to_string().contains("has forked"));
    }
    (local, sides)
}

#[test]
fn two_recoveries_report_their_fork_once_a_partition_has_healed() {
    let workspace = Workspace::new();
    let (_local, sides) = create_fork_of_two_recoveries(&workspace);
    recover_side(&workspace, &sides[1], 2);
    sides.iter().flatten().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    assert!(Path::new(&sides[0][0].data_dir).join("state/superseded-ledger.log").exists());
}

#[test]
fn restarted_nodes_of_a_fork_follow_the_recovery_of_the_other_side() {
    let workspace = Workspace::new();
    let (_local, sides) = create_fork_of_two_recoveries(&workspace);
    let nodes = sides.concat();
    kill_nodes(&nodes);
    let chosen_nodes = Vec::from_iter(sides[1].iter().map(|node| workspace.restart_node(node)));
    for node in &sides[1] {
        workspace.wait_for_status(&node.data_dir, |status| status["wait_reasons"].to_string().contains("has forked"));
    }
    recover_side(&workspace, &sides[1], 2);
    sides[1].iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    // This discards the recovery's messages that are still queued for the other side.
    drop(chosen_nodes);
    let _recovered_nodes = Vec::from_iter(sides[1].iter().map(|node| workspace.restart_node(node)));
    sides[1].iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    let _other_nodes = Vec::from_iter(sides[0].iter().map(|node| workspace.restart_node(node)));
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
}

#[test]
fn founders_return_to_the_history_that_a_recovery_without_holders_has_replaced() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(1);
    let [voters, last_stage] = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
    let keys = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";
    let propose_action = |node: &NodeEntry, action: &str| {
        workspace.run_successfully(&format!("propose {action} --data-dir {} {keys}", node.data_dir))
    };
    let (minority, majority) = ([voters[0].clone(), last_stage[0].clone()], [&voters[1..], &last_stage[1..]].concat());
    ["rotation-interval 1h", "pause"].iter().for_each(|action| drop(propose_action(&voters[0], action)));
    for node in &minority {
        workspace.wait_for_status(&node.data_dir, |status| {
            let held = &status["held_position"];
            status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
        });
    }
    minority.iter().for_each(|node| set_partition(node, 1));
    propose_action(&voters[0], &format!("recover --voter {} --accept-loss", voters[0].identity));
    last_stage[0].kill_process();
    ["rotation-interval 500ms", "resume"].iter().for_each(|action| drop(propose_action(&voters[1], action)));
    workspace.wait_for_progress(&voters[1].data_dir);
    workspace.wait_for_progress(&voters[1].data_dir);
    let confirmed_step = workspace.wait_for_status(&voters[1].data_dir, |_| true)["confirmed_step"].as_u64().unwrap();

    set_partition(&voters[0], 0);
    for node in &majority {
        let status =
            workspace.wait_for_status(&node.data_dir, |status| status["ledger_index"].as_u64() >= Some(1 << 40));
        assert!(get_saved_step(&status) < confirmed_step, "{status}");
    }
    let report = propose_action(&voters[1], "recover --dry-run");
    let ledger = report.lines().skip_while(|line| !line.starts_with("Archived history")).nth(1).expect(&report);
    let names = String::from_iter(voters[1..].iter().map(|voter| format!(" --voter {}", voter.identity)));
    propose_action(&voters[1], &format!("recover{names} {ledger} --accept-loss"));
    assert!(get_saved_step(&workspace.wait_for_status(&voters[1].data_dir, |_| true)) >= confirmed_step);
    workspace.wait_for_progress(&voters[1].data_dir);
}
