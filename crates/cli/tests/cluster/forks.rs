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
    propose_action(workspace, &side[0], &format!("recover{voters} --generation {generation} --accept-loss"));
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

fn format_proposal_command(node: &NodeEntry, action: &str) -> String {
    let keys = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";
    format!("propose {action} --data-dir {} {keys}", node.data_dir)
}

fn propose_action(workspace: &Workspace, node: &NodeEntry, action: &str) -> String {
    workspace.run_successfully(&format_proposal_command(node, action))
}

/// A paused run with one replica of each stage behind a partition. Both sides begin with their voters.
struct PartitionedRun {
    workspace: Workspace,
    minority: [NodeEntry; 2],
    majority: Vec<NodeEntry>,
}

impl PartitionedRun {
    fn start() -> (Self, Process) {
        let workspace = Workspace::new();
        workspace.append_config("[membership]\neviction_timeout = \"1h\"");
        let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
        local.wait_for_step(1);
        let [voters, last_stage] = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
        let minority = [voters[0].clone(), last_stage[0].clone()];
        for action in ["rotation-interval 1h", "pause"] {
            propose_action(&workspace, &voters[0], action);
        }
        for node in &minority {
            workspace.wait_for_status(&node.data_dir, |status| {
                let held = &status["held_position"];
                status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
            });
        }
        minority.iter().for_each(|node| set_partition(node, 1));
        (Self { workspace, minority, majority: [&voters[1..], &last_stage[1..]].concat() }, local)
    }

    /// Begins generation 1, and kills its only holder of stage 1.
    fn recover_minority(&self) {
        let [voter, holder] = &self.minority;
        propose_action(&self.workspace, voter, &format!("recover --voter {} --accept-loss", voter.identity));
        holder.kill_process();
    }

    /// Returns the confirmed step.
    fn train_majority(&self) -> u64 {
        let voter = &self.majority[0];
        for action in ["rotation-interval 500ms --id interval", "resume"] {
            propose_action(&self.workspace, voter, action);
        }
        (0..2).for_each(|_| self.workspace.wait_for_progress(&voter.data_dir));
        self.workspace.wait_for_status(&voter.data_dir, |_| true)["confirmed_step"].as_u64().unwrap()
    }

    fn recover_majority(&self, ledger_option: &str, confirmed_step: u64) {
        let voters = &self.majority[..2];
        let names = String::from_iter(voters.iter().map(|voter| format!(" --voter {}", voter.identity)));
        propose_action(&self.workspace, &voters[0], &format!("recover{names} {ledger_option} --accept-loss"));
        assert!(get_saved_step(&self.workspace.wait_for_status(&voters[0].data_dir, |_| true)) >= confirmed_step);
    }
}

#[test]
fn founders_return_to_the_history_that_a_recovery_without_holders_has_replaced() {
    let (run, _local) = PartitionedRun::start();
    let (workspace, voter) = (&run.workspace, &run.majority[0]);
    let confirmed_step = run.train_majority();
    // Generation 0 has no quorum from here on, so none of its entries follows the seal.
    run.majority.iter().for_each(|node| set_partition(node, 2));
    set_partition(voter, 3);
    run.recover_minority();

    set_partition(&run.minority[0], 0);
    for node in &run.majority {
        set_partition(node, 0);
        let status =
            workspace.wait_for_status(&node.data_dir, |status| status["ledger_index"].as_u64() >= Some(1 << 40));
        assert!(get_saved_step(&status) < confirmed_step, "{status}");
    }
    let report = propose_action(workspace, voter, "recover --dry-run");
    let ledger = report.lines().skip_while(|line| !line.starts_with("Archived history")).nth(1).expect(&report);
    run.recover_majority(ledger, confirmed_step);
    workspace.wait_for_progress(&voter.data_dir);
}

#[test]
fn founders_choose_the_history_that_has_continued_after_a_recovery() {
    let (run, _local) = PartitionedRun::start();
    let (workspace, recovered_voter) = (&run.workspace, &run.minority[0]);
    run.recover_minority();
    let confirmed_step = run.train_majority();

    set_partition(recovered_voter, 0);
    for node in &run.majority {
        let is_halted = |status: &Value| status["wait_reasons"].to_string().contains("has continued after a recovery");
        let status = workspace.wait_for_status(&node.data_dir, is_halted);
        assert!(status["ledger_index"].as_u64() < Some(1 << 40), "{status}");
    }
    workspace.wait_for_status(&recovered_voter.data_dir, |it| it["warnings"].to_string().contains("another history"));
    // Only the stopped history has executed this ID.
    let repetition = format_proposal_command(&run.majority[0], "rotation-interval 500ms --id interval");
    workspace.assert_failure(&repetition, "has stopped because of a fork");
    // The histories are listed by descending index.
    let report = propose_action(workspace, recovered_voter, "recover --dry-run");
    let ledgers = Vec::from_iter(report.lines().filter(|line| line.contains("--ledger")));
    let [_, ledger] = ledgers[..] else { panic!("{report}") };
    run.recover_majority(ledger, confirmed_step);
    workspace.wait_for_progress(&run.majority[0].data_dir);
    workspace.wait_for_available_replica(&recovered_voter.data_dir);
}
