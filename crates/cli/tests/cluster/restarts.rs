//! P1 across restarts of validators: old disks, bare majorities, and the founders' recovery from a fork.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_protocol::Event;

use crate::harness::{NodeEntry, Process, Workspace, copy_directory, send_signal, wait_until};
use crate::outages::{ENDLESS_RUN, set_partition};

/// Several rounds of consensus.
const OBSERVATION_DURATION: Duration = Duration::from_secs(12);

/// A run of two stages, whose six validators have a quorum of four and tolerate one old disk.
/// Each group has one replica of stage 0 and one of stage 1, in that order.
struct Run {
    /// Takes part in every save, and keeps its disks.
    holders: [NodeEntry; 2],
    /// Takes part in every save, and may get old disks.
    restored: [NodeEntry; 2],
    /// May miss saves.
    lagging: [NodeEntry; 2],
    _local: Process,
    workspace: Workspace,
}

pub fn get_saved_step(status: &Value) -> u64 {
    status["saved_step"].as_u64().unwrap()
}

pub fn kill_nodes(nodes: &[NodeEntry]) {
    nodes.iter().for_each(NodeEntry::kill_process);
}

fn list_state_directories(nodes: &[NodeEntry]) -> Vec<PathBuf> {
    nodes.iter().flat_map(crate::disks::list_state_directories).collect()
}

/// Pauses the nodes meanwhile, so that each copy is consistent.
pub fn back_up_disks(nodes: &[NodeEntry], backup_name: &str) {
    nodes.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    copy_disks(nodes, backup_name);
    nodes.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
}

fn copy_disks(nodes: &[NodeEntry], backup_name: &str) {
    list_state_directories(nodes).iter().for_each(|path| copy_directory(path, &path.with_extension(backup_name)));
}

pub fn restore_disks(nodes: &[NodeEntry], backup_name: &str) {
    for path in list_state_directories(nodes) {
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::rename(path.with_extension(backup_name), path).unwrap();
    }
}

impl Run {
    fn start_run() -> Self {
        let workspace = Workspace::new();
        workspace.append_config("[membership]\neviction_timeout = \"1h\"");
        let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
        local.wait_for_step(3);
        let stages = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
        let [holders, restored, lagging] = [0, 1, 2].map(|index| stages.each_ref().map(|nodes| nodes[index].clone()));
        Self { holders, restored, lagging, _local: local, workspace }
    }

    fn start_nodes(&self, nodes: &[NodeEntry]) -> Vec<Process> {
        nodes.iter().map(|node| self.workspace.restart_node(node)).collect()
    }

    fn read_saved_step(&self) -> u64 {
        get_saved_step(&self.workspace.wait_for_status(&self.holders[1].data_dir, |_| true))
    }

    /// Waits until every node is an available replica at `saved_step` or later, and the run advances.
    fn wait_for_every_node(&self, saved_step: u64) {
        for node in self.workspace.read_nodes() {
            assert!(get_saved_step(&self.workspace.wait_for_available_replica(&node.data_dir)) >= saved_step);
        }
        self.workspace.wait_for_progress("cluster");
    }

    #[track_caller]
    fn wait_for_reason(&self, directory: &str, text: &str) -> Value {
        self.workspace.wait_for_status(directory, |status| status["wait_reasons"].to_string().contains(text))
    }

    /// Asserts that the ledger commits nothing, and that the cluster's status stays at `saved_step` or later.
    #[track_caller]
    fn assert_run_waits(&self, saved_step: u64) {
        let start_time = Instant::now();
        while start_time.elapsed() < OBSERVATION_DURATION {
            let status = self.workspace.wait_for_status(&self.restored[0].data_dir, |_| true);
            assert_eq!(status["is_registered"], false, "the run resumed before step {saved_step}: {status}");
            std::thread::sleep(Duration::from_millis(200));
        }
        let status = self.wait_for_reason("cluster", "propose recover");
        assert!(get_saved_step(&status) >= saved_step, "status went back from step {saved_step}: {status}");
    }
}

#[test]
fn bare_majority_with_an_old_disk_keeps_the_saved_step_and_waits_for_its_holder() {
    let run = Run::start_run();
    kill_nodes(&run.lagging);
    back_up_disks(&run.restored[..1], "old");
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    let saved_step = run.read_saved_step();
    kill_nodes(&run.restored);
    kill_nodes(&run.holders);
    restore_disks(&run.restored[..1], "old");
    let _majority = [run.start_nodes(&run.restored), run.start_nodes(&run.lagging)];
    for node in run.restored.iter().chain(&run.lagging) {
        let status = run.workspace.wait_for_status(&node.data_dir, |status| status["is_registered"] == true);
        assert!(get_saved_step(&status) >= saved_step, "{status}");
    }

    let _holders = run.start_nodes(&run.holders);
    run.wait_for_every_node(saved_step);
    run.workspace.check_history();
}

#[test]
fn deposit_is_not_reported_without_a_quorum_of_the_validators() {
    let run = Run::start_run();
    let workspace = &run.workspace;
    workspace.run_successfully("propose account alice --api-key-file alice.key --deposit 100 --data-dir cluster");
    kill_nodes(&run.lagging);
    let last_stage = [&run.holders[1], &run.restored[1]];
    last_stage.iter().for_each(|node| set_partition(node, 1));
    let deposit = "propose account alice --deposit 5000 --data-dir cluster";
    workspace.assert_failure(deposit, "no commit was seen");

    last_stage.iter().for_each(|node| set_partition(node, 0));
    workspace.run_successfully(deposit);
    assert_eq!(workspace.query_json("usage", "cluster").unwrap()["members"][0]["balance"], 5100);
}

#[test]
fn outdated_majority_of_stage_0_takes_the_later_saves_from_the_other_stage() {
    let run = Run::start_run();
    run.lagging[0].kill_process();
    back_up_disks(&run.restored[..1], "old");
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    let saved_step = run.read_saved_step();
    kill_nodes(&[&run.restored, &run.holders, &run.lagging[1..]].concat());
    restore_disks(&run.restored[..1], "old");
    let _voters = run.start_nodes(&[run.restored[0].clone(), run.lagging[0].clone()]);
    run.assert_run_waits(saved_step);
    run.workspace.assert_failure("usage --data-dir cluster", "may be outdated");

    let _last_stage = run.start_nodes(&[&run.holders[1..], &run.restored[1..], &run.lagging[1..]].concat());
    let status = run.workspace.wait_for_status(&run.restored[0].data_dir, |status| status["is_registered"] == true);
    assert!(get_saved_step(&status) >= saved_step, "{status}");

    let _holder = run.start_nodes(&run.holders[..1]);
    run.wait_for_every_node(saved_step);
    run.workspace.check_history();
}

#[test]
fn stops_at_a_fork_and_keeps_both_histories_until_the_founders_choose() {
    let run = Run::start_run();
    let (workspace, nodes) = (&run.workspace, run.workspace.read_nodes());
    let export_stages = || {
        run.holders.each_ref().map(|node| {
            let name = format!("{}.safetensors", node.identity);
            workspace.run_successfully(&format!("export-stage --data-dir {} --output {name}", node.data_dir));
            let bytes = std::fs::read(workspace.get_path(&name)).unwrap();
            std::fs::remove_file(workspace.get_path(&name)).unwrap();
            bytes
        })
    };
    back_up_disks(&nodes, "old");
    workspace.wait_for_progress(&run.holders[1].data_dir);
    for action in ["rotation-interval 1h", "pause"] {
        workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    }
    for node in &run.holders {
        let status = workspace.wait_for_status(&node.data_dir, |status| status["is_paused"] == true);
        let is_saved_version = |event: &Event| {
            matches!(event, Event::VersionDurable { version }
                if status["saved_step"] == version.position.step && status["epoch"] == version.position.epoch)
        };
        wait_until("the saved version to be on disk", || node.read_events().iter().any(is_saved_version));
    }
    let saved_step = run.read_saved_step();
    kill_nodes(&nodes);
    copy_disks(&run.holders, "later");
    let expected_stages = export_stages();

    // With every disk old, nothing shows the rollback. The second history grows beyond the first.
    restore_disks(&nodes, "old");
    let mut processes = [&run.holders, &run.restored, &run.lagging].map(|nodes| run.start_nodes(nodes));
    workspace.wait_for_status(&run.restored[1].data_dir, |status| get_saved_step(status) > saved_step + 20);
    processes[0].clear();
    restore_disks(&run.holders, "later");
    processes[0] = run.start_nodes(&run.holders);
    nodes.iter().for_each(|node| drop(run.wait_for_reason(&node.data_dir, "the ledger has forked")));
    drop(processes);
    assert!(export_stages() == expected_stages, "the holders' stages have changed");

    let _others = [run.start_nodes(&run.restored), run.start_nodes(&run.lagging)];
    run.wait_for_reason(&run.restored[0].data_dir, "the ledger has forked");
    let _holders = run.start_nodes(&run.holders);
    let voters = [&run.holders, &run.restored, &run.lagging].map(|nodes| format!("--voter {}", nodes[0].identity));
    workspace.run_successfully(&format!("propose recover --accept-loss {} --data-dir cluster", voters.join(" ")));
    for node in &nodes {
        assert_eq!(get_saved_step(&workspace.wait_for_available_replica(&node.data_dir)), saved_step);
    }
    workspace.run_successfully("propose resume --data-dir cluster");
    workspace.wait_for_status(&run.restored[1].data_dir, |status| get_saved_step(status) > saved_step + 3);
}

#[test]
fn bare_majority_resumes_after_a_restart_of_every_node() {
    let run = Run::start_run();
    kill_nodes(&run.lagging);
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    let saved_step = run.read_saved_step();
    kill_nodes(&run.restored);
    kill_nodes(&run.holders);
    let _majority = [run.start_nodes(&run.restored), run.start_nodes(&run.holders)];
    assert!(get_saved_step(&run.workspace.wait_for_available_replica(&run.restored[0].data_dir)) >= saved_step);
    run.workspace.wait_for_progress(&run.restored[1].data_dir);
    run.workspace.check_history();
}

#[test]
fn resumes_without_one_voter_and_with_an_old_disk_in_the_other_stage() {
    let run = Run::start_run();
    kill_nodes(&run.lagging);
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    run.restored[0].kill_process();
    let voter = run.start_nodes(&run.restored[..1]);
    run.workspace.wait_for_progress(&run.restored[0].data_dir);

    back_up_disks(&run.restored[1..], "old");
    run.workspace.wait_for_progress(&run.restored[0].data_dir);
    drop(voter);
    kill_nodes(&run.restored[1..]);
    kill_nodes(&run.holders);
    restore_disks(&run.restored[1..], "old");
    let _nodes = [run.start_nodes(&run.restored), run.start_nodes(&run.holders), run.start_nodes(&run.lagging[1..])];
    run.workspace.wait_for_progress(&run.restored[0].data_dir);
    run.workspace.check_history();
}

#[test]
fn continues_without_the_founders_when_two_voters_have_corrupt_logs() {
    let run = Run::start_run();
    let voters = [run.restored[0].clone(), run.lagging[0].clone()];
    kill_nodes(&voters);
    let saved_step = run.read_saved_step();
    for node in &voters {
        let path = Path::new(&node.data_dir).join("state/votes.log");
        let mut bytes = std::fs::read(&path).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    let _voters = run.start_nodes(&voters);
    run.wait_for_every_node(saved_step);
    run.workspace.check_history();
}
