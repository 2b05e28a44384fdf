//! P1 across restarts of voters: old disks, the evidence that a restart needs, and the founders' recovery.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{NodeEntry, Process, Workspace, copy_directory, snapshot_directory};
use crate::outages::ENDLESS_RUN;

/// Longer than the inquiry timeout and an election together.
const OBSERVATION_DURATION: Duration = Duration::from_secs(12);

/// A run of two stages. Each group has one replica of stage 0 and one of stage 1, in that order.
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

fn get_saved_step(status: &Value) -> u64 {
    status["saved_step"].as_u64().unwrap()
}

fn kill_nodes(nodes: &[NodeEntry]) {
    nodes.iter().for_each(NodeEntry::kill_process);
}

fn list_state_directories(nodes: &[NodeEntry]) -> Vec<PathBuf> {
    nodes.iter().flat_map(crate::disks::list_state_directories).collect()
}

fn back_up_disks(nodes: &[NodeEntry], backup_name: &str) {
    list_state_directories(nodes).iter().for_each(|path| copy_directory(path, &path.with_extension(backup_name)));
}

fn restore_disks(nodes: &[NodeEntry], backup_name: &str) {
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

    /// Trains without `lagging`, kills all nodes, and gives `restored` its disks from before. Returns a saved step that
    /// only `holders` still know.
    fn save_steps_and_restore_disks(&self) -> u64 {
        kill_nodes(&self.lagging);
        back_up_disks(&self.restored, "old");
        self.workspace.wait_for_progress(&self.holders[1].data_dir);
        self.workspace.wait_for_progress(&self.holders[1].data_dir);
        let saved_step = get_saved_step(&self.workspace.wait_for_status(&self.holders[1].data_dir, |_| true));
        kill_nodes(&self.restored);
        kill_nodes(&self.holders);
        restore_disks(&self.restored, "old");
        saved_step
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
fn waits_for_the_holders_of_later_saves_when_a_bare_majority_has_old_disks() {
    let run = Run::start_run();
    let saved_step = run.save_steps_and_restore_disks();
    let _majority = [run.start_nodes(&run.restored), run.start_nodes(&run.lagging)];
    run.assert_run_waits(saved_step);
    run.wait_for_reason(&run.restored[0].data_dir, "waiting for the voters");

    let _holders = run.start_nodes(&run.holders);
    for node in run.restored.iter().chain(&run.lagging).chain(&run.holders) {
        assert!(get_saved_step(&run.workspace.wait_for_available_replica(&node.data_dir)) >= saved_step);
    }
    run.workspace.wait_for_progress("cluster");
    run.workspace.check_history();
}

#[test]
fn resumes_a_restarted_bare_majority_only_after_a_recovery() {
    let run = Run::start_run();
    kill_nodes(&run.lagging);
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    let saved_step = get_saved_step(&run.workspace.wait_for_status(&run.holders[1].data_dir, |_| true));
    kill_nodes(&run.restored);
    kill_nodes(&run.holders);
    let _majority = [run.start_nodes(&run.restored), run.start_nodes(&run.holders)];
    run.assert_run_waits(saved_step);
    run.wait_for_reason(&run.restored[0].data_dir, "cannot rule out an old disk");

    let voters = format!("--voter {} --voter {}", run.holders[0].identity, run.restored[0].identity);
    run.workspace.run_successfully(&format!("propose recover {voters} --data-dir cluster"));
    run.workspace.wait_for_progress(&run.restored[1].data_dir);
    run.workspace.check_history();
}

#[test]
fn resumes_without_one_voter_when_witnesses_confirm_the_ledger() {
    let run = Run::start_run();
    kill_nodes(&run.lagging);
    run.workspace.wait_for_progress(&run.holders[1].data_dir);
    // A running majority of stage 1 confirms the ledger of one restarted voter.
    run.restored[0].kill_process();
    let voter = run.start_nodes(&run.restored[..1]);
    run.workspace.wait_for_progress(&run.restored[0].data_dir);

    // After a restart of all nodes, it takes all three replicas of stage 1, and one of them may have an old disk.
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
fn suggests_a_recovery_when_two_voters_have_corrupt_logs() {
    let run = Run::start_run();
    let voters = [run.restored[0].clone(), run.lagging[0].clone()];
    kill_nodes(&voters);
    let files = voters.iter().flat_map(|node| snapshot_directory(&Path::new(&node.data_dir).join("consensus")));
    for (path, mut bytes) in files.filter(|(path, _)| path.ends_with("raft.log")) {
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    let _voters = run.start_nodes(&voters);
    for directory in ["cluster", &run.holders[1].data_dir, &voters[0].data_dir] {
        let status = run.wait_for_reason(directory, "propose recover");
        assert_eq!(status["stages"][0]["available_replica_count"], 0);
    }
    run.wait_for_reason(&run.holders[0].data_dir, "2 of 3 voters have lost their consensus log");

    run.workspace.run_successfully(&format!("propose recover --voter {} --data-dir cluster", run.holders[0].identity));
    run.workspace.wait_for_progress(&voters[0].data_dir);
    run.workspace.check_history();
}
