//! `pause`, `resume` and `limit`.

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_protocol::Event;
use shapeshift_protocol::version::{Position, Version};

use crate::harness::{Process, Workspace, send_signal, snapshot_directory, wait_for, wait_until};

const VOLUNTEER: &str = "--data-dir volunteer";

/// Returns `local`, and the process of a volunteer that is the fourth replica of stage 1.
fn start_cluster_with_volunteer(workspace: &Workspace) -> (Process, Process) {
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 1s --link 100mbit,40ms");
    local.wait_for_step(1);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    let arguments = format!("node {VOLUNTEER} --invite {token} --threads 1 --max-upload 50mbit");
    let node = workspace.spawn_wrapped_process(&["env", "TZ=UTC"], &arguments);
    workspace.wait_for_available_replica("volunteer");
    (local, node)
}

#[track_caller]
fn wait_for_standby(workspace: &Workspace, expected_activity: &str) -> Value {
    let status = workspace.wait_for_status("volunteer", |status| status["is_standby"] == true);
    assert!(status["activity"].as_str().unwrap().contains(expected_activity), "{status}");
    status
}

fn count_threads(process: &Process) -> usize {
    std::fs::read_dir(format!("/proc/{}/task", process.get_id())).unwrap().count()
}

#[test]
fn pause_hands_over_survives_a_kill_and_ends_with_resume_or_its_duration() {
    let workspace = Workspace::new();
    let (_local, mut node) = start_cluster_with_volunteer(&workspace);
    node.wait_for_output("microbatches a step | earned 0 for ");
    workspace.wait_for_status("volunteer", |status| status["work"]["credited_tokens"].as_u64() > Some(0));
    let working_thread_count = count_threads(&node);

    let output = workspace.run_successfully(&format!("pause {VOLUNTEER}"));
    assert_eq!(output, "The node is paused until `shapeshift resume`.\n");
    let status = workspace.query_json("status", "volunteer").unwrap();
    assert_eq!((&status["is_standby"], &status["stage_index"]), (&true.into(), &1.into()), "{status}");
    assert_eq!((&status["pid"], &status["handover_wait_reason"]), (&node.get_id().into(), &Value::Null));
    assert!(count_threads(&node) < working_thread_count);
    node.wait_for_output("stage 1 | paused until `shapeshift resume` | earned 0 for ");
    workspace.assert_failure(&format!("probe {VOLUNTEER}"), "the node is paused");
    workspace.wait_for_status("cluster", |status| status["stages"][1]["replica_count"] == 3);
    workspace.wait_for_progress("cluster");

    drop(node);
    let mut node = workspace.spawn_process(&format!("node {VOLUNTEER}"));
    wait_for_standby(&workspace, "paused until `shapeshift resume`");
    assert_eq!(workspace.run_successfully(&format!("resume {VOLUNTEER}")), "The node has resumed.\n");
    assert_eq!(workspace.wait_for_available_replica("volunteer")["stage_index"], 1);

    workspace.run_successfully(&format!("pause {VOLUNTEER} --for 1h"));
    wait_for_standby(&workspace, "paused until 2");
    workspace.run_successfully(&format!("pause {VOLUNTEER} --for 1s"));
    workspace.wait_for_available_replica("volunteer");
    workspace.run_successfully(&format!("pause {VOLUNTEER}"));
    send_signal(node.get_id(), Signal::TERM);
    node.wait_for_success();
    assert!(workspace.run_successfully(&format!("resume {VOLUNTEER}")).contains("not running"));
    assert_eq!(workspace.read_json("volunteer/node.json")["settings"]["pause"], Value::Null);
    workspace.check_history();
}

#[test]
fn limits_apply_to_a_running_node_and_survive_a_kill() {
    let workspace = Workspace::new();
    let (_local, node) = start_cluster_with_volunteer(&workspace);
    let set_limits = |options: &str| workspace.query_json(&format!("limit {options}"), "volunteer").unwrap();
    let get_history_id = || workspace.wait_for_available_replica("volunteer")["history_id"].clone();

    let history_id = get_history_id();
    assert_eq!(set_limits("--max-upload 20mbit")["limits"]["upload_bits_per_second"], 20_000_000);
    workspace.wait_for_progress("volunteer");
    assert_eq!(get_history_id(), history_id, "a new rate has restarted the node");

    let settings = workspace.read_json("volunteer/node.json");
    workspace.assert_failure(&format!("limit {VOLUNTEER} --threads 2 --max-memory 1MB"), "--max-memory is 1 MB");
    workspace.assert_failure(&format!("limit {VOLUNTEER} --max-disk 1MB"), "--max-disk is 1 MB");
    workspace.assert_failure(&format!("limit {VOLUNTEER} --max-upload 1bit"), "--max-upload in bit/s is 1");
    assert_eq!(workspace.read_json("volunteer/node.json"), settings);

    // The restart must not repeat the first command's --max-upload.
    set_limits("--max-memory 3GB");
    let status = workspace.wait_for_status("volunteer", |status| status["memory_budget_bytes"] == 3_000_000_000_u64);
    assert_eq!(status["controls"]["limits"]["upload_bits_per_second"], 20_000_000);

    let hour = shapeshift_node::get_unix_seconds() as u64 / 3600;
    let format_hours = |start: u64, end: u64| format!("{:02}:00-{:02}:00", (hour + start) % 24, (hour + end) % 24);
    set_limits(&format!("--schedule {}", format_hours(3, 4)));
    wait_for_standby(&workspace, &format!("paused until {:02}:00 by --schedule", (hour + 3) % 24));
    workspace.assert_failure(&format!("resume {VOLUNTEER}"), "still paused until");
    set_limits(&format!("--schedule {}", format_hours(23, 2)));
    workspace.wait_for_available_replica("volunteer");

    let cap = set_limits("")["monthly_traffic_bytes"].as_u64().unwrap() + 300_000;
    set_limits(&format!("--schedule none --max-monthly-traffic {cap}B"));
    let traffic = wait_for_standby(&workspace, "--max-monthly-traffic")["controls"]["monthly_traffic_bytes"].clone();
    assert!(traffic.as_u64() >= Some(cap - cap / 100), "{traffic} of {cap}");
    drop(node);
    let _node = workspace.spawn_process(&format!("node {VOLUNTEER}"));
    assert_eq!(wait_for_standby(&workspace, "--max-monthly-traffic")["controls"]["monthly_traffic_bytes"], traffic);
    set_limits("--max-monthly-traffic none");
    workspace.wait_for_available_replica("volunteer");
    workspace.check_history();
}

#[test]
fn local_cluster_finishes_while_one_of_its_voters_is_paused() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 40 --stages 2 --link 100mbit,40ms");
    local.wait_for_step(1);
    workspace.assert_failure("pause --data-dir cluster", "is not one node's directory");
    workspace.run_successfully(&format!("pause --data-dir {}", workspace.read_stage_nodes(0)[0].data_dir));
    local.wait_for_success();
    assert_eq!(workspace.read_json("report.json")["saved_step"], 40);
}

#[test]
fn paused_holder_exits_successfully_only_after_a_handover() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --stages 2 --rotation-interval 1s --link 100mbit,40ms");
    local.wait_for_step(1);
    let holder = workspace.read_stage_nodes(1).remove(0);
    let directory = &holder.data_dir;
    holder.kill_process();
    wait_until("`local` to reap the node", || workspace.read_nodes().iter().all(|it| it.pid != holder.pid));
    workspace.run_successfully(&format!("pause --data-dir {directory}"));
    // Without a coordinator, nothing confirms the handover that follows the start.
    let peers = workspace.read_nodes();
    peers.iter().for_each(|peer| peer.send_signal(Signal::STOP));
    let mut process = workspace.restart_node(&holder);
    let status = workspace.wait_for_status(directory, |status| status["is_standby"] == true);
    assert!(status["warnings"].to_string().contains("the run may need this node"), "{status}");
    send_signal(process.get_id(), Signal::INT);
    assert_eq!(process.wait_for_exit().code(), Some(1), "{}", process.read_output());
    assert!(process.read_output().contains("Keep its --data-dir"));

    peers.iter().for_each(|peer| peer.send_signal(Signal::CONT));
    workspace.wait_for_progress("cluster");
    let mut process = workspace.restart_node(&holder);
    let status = workspace.wait_for_status(directory, |status| status["is_standby"] == true);
    assert_eq!(status["handover_wait_reason"], Value::Null, "{status}");
    send_signal(process.get_id(), Signal::INT);
    process.wait_for_success();
}

#[test]
fn paused_node_exports_the_stage_that_it_held() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 2 --stages 2 --keep-running --rotation-interval 1h");
    local.wait_for_step(2);
    let holder = workspace.read_stage_nodes(1).remove(0);
    let directory = &holder.data_dir;
    let export_stage = |name: &str| {
        let output = workspace.run_command(&format!("export-stage --data-dir {directory} --output {name}"));
        output.stdout.starts_with(b"Wrote step 2 ").then(|| std::fs::read(workspace.get_path(name)).unwrap())
    };
    wait_until("a durable step", || {
        holder
            .read_events()
            .iter()
            .any(|it| matches!(it, Event::VersionDurable { version } if version.position.step == 2))
    });
    let expected_bytes = wait_for("the running node's export", || export_stage("running"));
    workspace.run_successfully(&format!("pause --data-dir {directory}"));
    assert_eq!(export_stage("paused"), Some(expected_bytes));
}

#[test]
fn stopped_node_exports_a_saved_version_that_precedes_its_ledger() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --stages 2 --rotation-interval 1s");
    local.wait_for_step(3);
    let [stopped, peer, _]: [_; 3] = workspace.read_stage_nodes(1).try_into().ok().unwrap();
    workspace.wait_for_progress(&stopped.data_dir);
    stopped.kill_process();
    // The second ledger has a snapshot after every version that the stopped node holds.
    let stop_step = workspace.wait_for_status(&peer.data_dir, |_| true)["saved_step"].as_u64().unwrap();
    for step_count in [10, 300] {
        workspace.wait_for_status(&peer.data_dir, |it| it["saved_step"].as_u64() > Some(stop_step + step_count));
        let [source, target] = [&peer, &stopped].map(|it| workspace.get_path(&it.data_dir).join("state/ledger.log"));
        std::fs::copy(source, target).unwrap();
        let output =
            workspace.run_successfully(&format!("export-stage --data-dir {} --output stage", stopped.data_dir));
        let is_exported =
            |Position { step, epoch }| output.starts_with(&format!("Wrote step {step} of epoch {epoch} "));
        let saved_version = peer.read_events().into_iter().find_map(|event| match event {
            Event::Saved { position, digest, .. } if is_exported(position) => Some(Version { position, digest }),
            _ => None,
        });
        let version = saved_version.unwrap_or_else(|| panic!("the version was never saved: {output}"));
        let durable_versions = Vec::from_iter(stopped.read_events().into_iter().filter_map(|event| match event {
            Event::VersionDurable { version } => Some(version),
            _ => None,
        }));
        // The kill can fall between a write and its event.
        let last_position = durable_versions.last().unwrap().position;
        let is_unrecorded = last_position < version.position && version.position.step <= last_position.step + 1;
        assert!(durable_versions.contains(&version) || is_unrecorded, "{output}, after {last_position:?}");
    }
}

#[test]
fn refuses_invalid_values_and_directories_without_writing() {
    let workspace = Workspace::new();
    let files = snapshot_directory(&workspace.get_path("."));
    for (arguments, expected_text) in [
        ("pause --data-dir missing", "--data-dir missing is not one node's directory"),
        ("limit --data-dir . --threads 1", "is not one node's directory"),
        ("limit --data-dir . --threads 100000", "must be at most 1024"),
        ("pause --data-dir . --for 0s", "from 1s to 366 days"),
        ("pause --data-dir . --for 99999years", "from 1s to 366 days"),
        ("limit --data-dir . --schedule 25:00-07:00", "`25:00-07:00` is not an interval"),
        ("limit --data-dir . --max-monthly-traffic 0GB", "`0GB` is not a positive number"),
    ] {
        let output = workspace.run_command(arguments);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(expected_text), "`{arguments}`: {error}");
    }
    assert_eq!(snapshot_directory(&workspace.get_path(".")), files);
}
