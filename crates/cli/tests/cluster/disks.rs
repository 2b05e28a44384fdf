//! P1 and F2: empty, old, corrupt and full disks, and copies that are fetched while the stage moves or stands still.

use std::path::{Path, PathBuf};

use shapeshift_protocol::Event;
use shapeshift_protocol::feed::LEDGER_LOG_NAME;

use crate::checkpoints::propose_action;
use crate::harness::{NodeEntry, Workspace, copy_directory, snapshot_directory, wait_for, wait_until};
use crate::outages::ENDLESS_RUN;
use crate::restarts::get_saved_step;

pub fn list_state_directories(node: &NodeEntry) -> Vec<PathBuf> {
    let paths = [Path::new(&node.data_dir).join("state")];
    paths.into_iter().filter(|path| path.exists()).collect()
}

/// Damages the disk of one node in each stage, and then lets the run depend on those nodes.
fn check_recovery(prepare: impl Fn(&NodeEntry), damage: impl Fn(&NodeEntry)) {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(3);
    let stages = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
    stages.iter().for_each(|nodes| prepare(&nodes[0]));
    workspace.wait_for_progress("cluster");
    let mut processes = Vec::new();
    for nodes in &stages {
        nodes[0].kill_process();
        damage(&nodes[0]);
        processes.push(workspace.restart_node(&nodes[0]));
    }
    for nodes in &stages {
        workspace.wait_for_available_replica(&nodes[0].data_dir);
    }
    workspace.wait_for_progress(&stages[0][0].data_dir);
    stages.iter().for_each(|nodes| nodes[1].kill_process());
    workspace.wait_for_progress(&stages[0][0].data_dir);
    workspace.check_history();
}

#[test]
fn recovers_from_an_old_disk() {
    let copy_state = |node: &NodeEntry| {
        list_state_directories(node).iter().for_each(|path| copy_directory(path, &path.with_extension("old")));
    };
    check_recovery(copy_state, |node| {
        for path in list_state_directories(node) {
            std::fs::remove_dir_all(&path).unwrap();
            std::fs::rename(path.with_extension("old"), path).unwrap();
        }
    });
}

#[test]
fn recovers_from_a_flipped_bit_in_every_file() {
    let flip_bits = |node: &NodeEntry| {
        for (path, mut bytes) in list_state_directories(node).iter().flat_map(|path| snapshot_directory(path)) {
            let index = bytes.len() / 2;
            bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
            std::fs::write(path, bytes).unwrap();
        }
    };
    check_recovery(|_| {}, flip_bits);
}

#[test]
fn elects_a_coordinator_when_the_stored_ledgers_predate_a_voter() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 4"));
    local.wait_for_step(3);
    workspace.wait_for_progress("cluster");
    let mut voters = workspace.read_stage_nodes(0);
    voters.sort_by(|first, second| first.data_dir.cmp(&second.data_dir));
    voters.iter().for_each(NodeEntry::kill_process);
    // The two remaining first voters restart from the genesis, and need the fourth voter for a majority.
    for node in &voters[1..3] {
        std::fs::remove_file(Path::new(&node.data_dir).join("state").join(LEDGER_LOG_NAME)).unwrap();
    }
    let _processes: Vec<_> = voters[1..].iter().map(|node| workspace.restart_node(node)).collect();
    workspace.wait_for_progress(&voters[1].data_dir);
    workspace.check_history();
}

#[test]
fn counts_no_copy_on_a_full_disk() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(3);
    let nodes = workspace.read_stage_nodes(1);
    let (full_directory, observer) = (&nodes[0].data_dir, &workspace.read_stage_nodes(0)[0].data_dir);
    let has_reason = |text| move |status: &serde_json::Value| status["wait_reasons"].to_string().contains(text);
    nodes[0].kill_process();
    let process = workspace.spawn_process(&format!("node --data-dir {full_directory} --max-disk 10kB"));
    workspace.wait_for_status(full_directory, has_reason("cannot write to its disk"));
    workspace.wait_for_progress(observer);

    nodes[1].kill_process();
    workspace.wait_for_status(observer, has_reason("stage 1 has 1 of"));
    drop(process);
    let _process = workspace.spawn_process(&format!("node --data-dir {full_directory} --max-disk 1GB"));
    workspace.wait_for_progress(observer);
    workspace.check_history();
}

/// Waits until the nodes in `directories` export the same bytes.
fn wait_for_equal_exports(workspace: &Workspace, directories: [&str; 2]) {
    let export_stage = |directory: &str| {
        let output = workspace.run_command(&format!("export-stage --data-dir {directory} --output stage.safetensors"));
        output.status.success().then(|| std::fs::read(workspace.get_path("stage.safetensors")).unwrap())
    };
    wait_until(
        "equal exports",
        || matches!(directories.map(export_stage), [Some(first), Some(second)] if first == second),
    );
}

#[test]
fn restores_copies_while_training_is_stopped() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"3s\"");
    let mut local = workspace.spawn_local("--steps 5 --rotation-interval 1h --keep-running");
    local.wait_for_output("until SIGINT");
    let probe = wait_for("a probe", || workspace.query_json("probe", "cluster"));
    // One by one, every original holder of stage 1 is replaced by a vetted newcomer.
    let mut processes = Vec::new();
    for (index, node) in workspace.read_stage_nodes(1).iter().enumerate() {
        node.kill_process();
        // A vetted joiner draws any stage until the ledger shows one as depleted.
        workspace.wait_for_status("cluster", |status| status["stages"][1]["available_replica_count"] == 2);
        processes.push(crate::quorums::spawn_joiner(&workspace, &format!("newcomer-{index}"), true));
        workspace.wait_for_available_replica(&format!("newcomer-{index}"));
        workspace.wait_for_status("cluster", |status| status["stages"][1]["replica_count"] == 3);
    }
    wait_for_equal_exports(&workspace, ["newcomer-0", "newcomer-2"]);
    crate::training::assert_close_probes(&wait_for("a probe", || workspace.query_json("probe", "cluster")), &probe);
    workspace.check_history();
}

#[test]
fn joins_a_moving_stage_through_the_loss_of_a_source_and_a_restart() {
    let workspace = Workspace::new();
    // A snapshot of stage 1 has about 20 chunks, and takes seconds to download.
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file("config.toml", &config.replace("ffn_width = 32", "ffn_width = 16384"));
    workspace.write_file("scenario.toml", "replicas = [3, 4, 2]\nlinks = [{ uplink = \"10mbit\" }]");
    let mut local = workspace.spawn_local("--scenario scenario.toml --steps 1000000 --rotation-interval 1ms");
    local.wait_for_step(1);
    let sources = workspace.read_stage_nodes(1);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    let process = workspace.spawn_process(&format!("node --data-dir joiner --invite {token}"));
    let has_sent_state = |node: &&NodeEntry| node.read_events().iter().any(|it| matches!(it, Event::StateSent { .. }));
    workspace.wait_for_status("joiner", |status| status["download"]["received_bytes"].as_u64() > Some(0));
    let lost_source = sources.iter().find(has_sent_state).unwrap();
    lost_source.kill_process();
    drop(process);

    let _process = workspace.spawn_process("node --data-dir joiner");
    workspace.wait_for_available_replica("joiner");
    let peer = sources.iter().find(|node| node.pid != lost_source.pid).unwrap();
    wait_for_equal_exports(&workspace, ["joiner", &peer.data_dir]);
    workspace.check_history();
}

/// Unlike [`Workspace::wait_for_progress`], this needs no rotation.
pub fn wait_for_steps(workspace: &Workspace, directory: &str, step_count: u64) {
    let step = get_saved_step(&workspace.wait_for_status(directory, |_| true)) + step_count;
    workspace.wait_for_status(directory, |status| get_saved_step(status) >= step);
}

#[test]
fn training_continues_after_a_rollback_on_disks_that_pins_have_filled() {
    let workspace = Workspace::new();
    // The ledger is small beside a snapshot of this size.
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file("config.toml", &config.replace("ffn_width = 32", "ffn_width = 8192"));
    workspace.append_config("[checkpoints]\ninterval_steps = 4");
    let mut local = workspace.spawn_local("--stages 2 --steps 1000000 --rotation-interval 1h");
    local.wait_for_step(13);
    let (observer, nodes) = (&workspace.read_stage_nodes(0)[0].data_dir, workspace.read_stage_nodes(1));
    let list_archives = |node: &NodeEntry, prefix: &str| {
        let entries = Path::new(&node.data_dir).join("state").read_dir().unwrap().flatten();
        let is_match = |name: &str| name.starts_with(prefix) && name.ends_with(".archive");
        Vec::from_iter(entries.filter(|entry| is_match(&entry.file_name().to_string_lossy())))
    };
    let snapshot_bytes = wait_for("a checkpoint with momentum, which that of step 0 lacks", || {
        let mut archives = list_archives(&nodes[0], "checkpoint").into_iter();
        let archive = archives.find(|entry| !entry.file_name().to_string_lossy().starts_with("checkpoint-stage-0-"))?;
        Some(archive.metadata().ok()?.len())
    });
    // The segments take 32/6 snapshots, and the disk check adds five.
    let max_disk_bytes = snapshot_bytes * 21 / 2;
    nodes.iter().for_each(NodeEntry::kill_process);
    let start_node = |node: &NodeEntry| {
        workspace.spawn_process(&format!("node --data-dir {} --max-disk {max_disk_bytes}B", node.data_dir))
    };
    let _processes = Vec::from_iter(nodes.iter().map(start_node));
    let count_pins = |status: &serde_json::Value| status["checkpoints"].to_string().matches("pinned").count();
    let _pins = [1, 2].map(|pin_count| {
        wait_for_steps(&workspace, observer, 16);
        let process = workspace.spawn_process("propose checkpoint --data-dir cluster");
        workspace.wait_for_status(&nodes[0].data_dir, |status| {
            count_pins(status) == pin_count
                || (pin_count > 1 && status["warnings"].to_string().contains("cannot retain"))
        });
        process
    });

    propose_action(&workspace, "pause");
    // The target expires if a later checkpoint becomes complete after the pause.
    let step = wait_for("a rollback to the second checkpoint", || {
        let status = workspace.wait_for_status(observer, |status| status["is_paused"] == true);
        let step = status["checkpoints"][1]["step"].as_u64().unwrap();
        let output = workspace.run_command(&format!("propose rollback --step {step} --data-dir cluster"));
        let messages = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || messages.contains("not among the eligible checkpoints"), "{messages}");
        output.status.success().then_some(step)
    });
    propose_action(&workspace, "resume");
    workspace.wait_for_status(observer, |status| {
        let checkpoints = status["checkpoints"].as_array().unwrap();
        for node in &nodes {
            let is_held = |checkpoint: &&serde_json::Value| {
                let prefix = format!("checkpoint-stage-{}-{}-", checkpoint["step"], checkpoint["epoch"]);
                !list_archives(node, &prefix).is_empty()
            };
            // A sixth checkpoint would take the space of the segments, which a larger stage needs to continue.
            assert!(checkpoints.iter().filter(is_held).count() <= 5, "{}: {checkpoints:?}", node.data_dir);
            // Unlisted files count too. A sixth file replaces another, but a seventh would keep that space.
            let archives = list_archives(node, "checkpoint");
            assert!(archives.len() <= 6, "{archives:?}");
        }
        get_saved_step(status) >= step + 40
    });
    workspace.check_history();
}
