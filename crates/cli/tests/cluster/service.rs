//! A node as an unattended service: its unit, exit codes, memory limit, log and history.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::Value;

use crate::harness::{Process, Workspace, copy_directory, send_signal, snapshot_directory, wait_until};
use crate::outages::ENDLESS_RUN;

const UNIT: &str = include_str!("../../../../packaging/shapeshift.service");

#[track_caller]
fn assert_permanent_exit(process: &mut Process, expected_code: i32) {
    assert_eq!(process.wait_for_exit().code(), Some(expected_code));
    let codes = UNIT.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus=")).unwrap();
    assert!(codes.split(' ').any(|code| code.parse() == Ok(expected_code)), "{codes}");
}

/// Waits for a line with `message` whose fields contain `text`.
#[track_caller]
fn wait_for_log_line(directory: &str, message: &str, text: &str) {
    wait_until(&format!("the log line {message:?} with {text:?}"), || {
        let log = std::fs::read_to_string(Path::new(directory).join("log.jsonl")).unwrap();
        let mut lines = log.lines().filter(|line| line.contains(text)).flat_map(serde_json::from_str::<Value>);
        lines.any(|line| line["fields"]["message"] == message)
    });
}

#[test]
fn systemd_accepts_the_unit() {
    let workspace = Workspace::new();
    let unit = UNIT.replace("/usr/local/bin/shapeshift", env!("CARGO_BIN_EXE_shapeshift"));
    workspace.write_file("shapeshift.service", &unit);
    let output = Command::new("systemd-analyze").arg("verify").arg(workspace.get_path("shapeshift.service")).output();
    let output = output.expect("systemd-analyze is installed");
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !warnings.contains("shapeshift"), "{warnings}");
}

#[test]
fn reads_a_key_with_the_owner_and_mode_of_a_systemd_credential() {
    let workspace = Workspace::new();
    let public_key = workspace.run_successfully("keygen --output key");
    for (mode, expected_text) in [(0o440, public_key.as_str()), (0o444, "chmod 600"), (0o660, "chmod 600")] {
        std::fs::set_permissions(workspace.get_path("key"), PermissionsExt::from_mode(mode)).unwrap();
        let mut process =
            workspace.spawn_wrapped_process(&["unshare", "--user", "--map-root-user"], "keygen --show key");
        process.wait_for_output(expected_text);
    }
}

#[test]
fn refused_and_removed_nodes_exit_with_codes_that_prevent_a_restart() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(ENDLESS_RUN);
    local.wait_for_step(1);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    let mut node = workspace.spawn_process(&format!("node --data-dir volunteer --invite {token}"));
    let status = workspace.wait_for_available_replica("volunteer");
    assert_permanent_exit(&mut workspace.spawn_process(&format!("node --data-dir second --invite {token}")), 12);
    workspace.run_successfully(&format!("propose remove {} --data-dir cluster", status["identity"].as_str().unwrap()));
    assert_permanent_exit(&mut node, 11);
    assert_permanent_exit(&mut workspace.spawn_process("node --data-dir volunteer"), 11);
}

#[test]
fn process_that_was_paused_while_a_copy_replaced_it_exits() {
    let workspace = Workspace::new();
    // The eviction shows that the pause has outlasted the idle timeout of the connections.
    workspace.append_config("[membership]\neviction_timeout = \"20s\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 4"));
    local.wait_for_step(1);
    let nodes = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index).remove(0));
    let mut processes = nodes.each_ref().map(|node| {
        node.kill_process();
        let process = workspace.restart_node(node);
        workspace.wait_for_available_replica(&node.data_dir);
        process
    });
    processes.iter().for_each(|process| send_signal(process.get_id(), Signal::STOP));
    let observer = workspace.read_stage_nodes(0).pop().unwrap().data_dir;
    workspace.wait_for_status(&observer, |status| (0..2).all(|index| status["stages"][index]["replica_count"] == 3));
    let _copies = [0, 1].map(|index| {
        let name = format!("copy-{index}");
        copy_directory(Path::new(&nodes[index].data_dir), &workspace.get_path(&name));
        let process = workspace.spawn_process(&format!("node --data-dir {name} --listen 127.0.0.1:0"));
        workspace.wait_for_available_replica(&name);
        process
    });
    processes.iter().for_each(|process| send_signal(process.get_id(), Signal::CONT));
    processes.iter_mut().for_each(|process| assert_permanent_exit(process, 10));
    ["copy-0", "copy-1"].into_iter().for_each(|name| workspace.wait_for_progress(name));
    workspace.check_history();
}

#[test]
fn every_node_checks_its_memory_limits() {
    // The limit is written at the root of both cgroup versions, in a private mount namespace.
    const SCRIPT: &str = r#"
        mount -t tmpfs none /sys/fs/cgroup
        mkdir /sys/fs/cgroup/memory
        echo 50000000 | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes
        exec "$@"
    "#;
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(ENDLESS_RUN);
    local.wait_for_step(1);
    let voter = workspace.read_nodes().remove(0);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    voter.kill_process();
    let new_voter =
        format!("node --data-dir voter --genesis cluster/genesis.json --key {}/identity.key", voter.data_dir);
    let wrapper = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-ec", SCRIPT, "sh"];
    let joiner = format!("node --data-dir joiner --invite {token}");
    for arguments in [&new_voter, &joiner, &format!("node --data-dir {}", voter.data_dir)] {
        let mut process = workspace.spawn_wrapped_process(&wrapper, arguments);
        process.wait_for_output("cgroup is 50 MB");
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
    workspace.assert_failure(&format!("{new_voter} --max-memory 1MB"), "--max-memory is 1 MB");
}

#[test]
fn logs_an_eviction_an_outage_and_the_returns() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"3s\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2 --replicas 4"));
    local.wait_for_step(1);
    let (nodes, voter) = (workspace.read_stage_nodes(1), &workspace.read_stage_nodes(0)[0].data_dir);
    workspace.wait_for_progress(voter);
    std::fs::write(Path::new(voter).join("log.jsonl"), "").unwrap();
    nodes[0].kill_process();
    wait_for_log_line(voter, "replica evicted", &nodes[0].identity);
    nodes[1..].iter().for_each(|node| node.kill_process());
    wait_for_log_line(voter, "waiting", "stage 1 has ");

    let _processes: Vec<_> = nodes.iter().map(|node| workspace.restart_node(node)).collect();
    wait_for_log_line(voter, "wait ended", "seconds");
    wait_for_log_line(voter, "replica added", &nodes[0].identity);
    wait_for_log_line(&nodes[0].data_dir, "registered", "saved_step");
}

#[test]
fn events_lost_to_failed_writes_are_no_violation() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --stages 2");
    local.wait_for_step(1);
    let nodes = workspace.read_stage_nodes(1);
    // With one replica down, the restarted one holds every saved version.
    nodes[..2].iter().for_each(|node| node.kill_process());
    let wrapper = ["sh", "-c", r#"trap "" XFSZ; exec "$@""#, "sh"];
    let process = workspace.spawn_wrapped_process(&wrapper, &format!("node --data-dir {}", nodes[0].data_dir));
    let directory = Path::new(&nodes[0].data_dir);
    let get_history_bytes = || directory.join("events.jsonl").metadata().unwrap().len();
    // A file size limit then fails only the history's writes, as when a full disk has room in a log's last block.
    wait_until("the history to outgrow the state", || {
        let files = snapshot_directory(&directory.join("state"));
        files.iter().all(|(_, bytes)| 4 * bytes.len() as u64 <= get_history_bytes()) && local.get_reported_step() > 300
    });
    for index in 0..20 {
        for limit in [Some(get_history_bytes() + 2000 + 97 * index), None] {
            let limit = Rlimit { current: limit, maximum: None };
            prlimit(Pid::from_raw(process.get_id() as i32), Resource::Fsize, limit).unwrap();
            local.wait_for_step(local.get_reported_step() + 5);
        }
    }
    assert!(workspace.check_history()["lost_event_count"].as_u64() > Some(0));
}
