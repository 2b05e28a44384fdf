//! A volunteer's node that joins a local cluster from outside.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{Workspace, allocate_address, send_signal, wait_until};

/// Runs a command whose standard output and error are a full pipe that nothing reads. `dd` fails once it is full.
const BLOCKED_OUTPUT_WRAPPER: [&str; 4] =
    ["sh", "-c", "mkfifo pipe; exec 1<>pipe; dd if=/dev/zero of=pipe oflag=nonblock; exec \"$@\" 2>&1", "sh"];

#[test]
fn joins_within_its_limits_leaves_on_sigint_and_returns_to_its_stage() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 1s --link 100mbit,40ms");
    local.wait_for_step(1);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    workspace
        .assert_failure(&format!("node --data-dir small --invite {token} --max-memory 1MB"), "--max-memory is 1 MB");

    // The failed check has not spent the invitation.
    let limits = "--threads 1 --max-upload 20mbit --max-memory 1GB --max-disk 1GB";
    let mut node = workspace.spawn_process(&format!("node --data-dir volunteer --invite {token} {limits}"));
    let has_replica_count =
        |count: usize| move |status: &serde_json::Value| status["stages"][1]["available_replica_count"] == count;
    workspace.wait_for_status("cluster", has_replica_count(4));
    node.wait_for_output("stage 1 | ");
    workspace.assert_failure("node --data-dir volunteer", "in use by another process");

    send_signal(node.get_id(), Signal::INT);
    node.wait_for_success();
    assert!(node.read_output().contains("Left the run"));
    workspace.wait_for_status("cluster", has_replica_count(3));

    let mut node = workspace.spawn_process("node --data-dir volunteer");
    workspace.wait_for_status("cluster", has_replica_count(4));
    assert_eq!(workspace.query_json("status", "volunteer").unwrap()["stage_index"], 1);
    assert_eq!(workspace.read_json("volunteer/node.json")["settings"]["limits"]["upload_bits_per_second"], 20_000_000);

    // A second signal ends the process during the handover.
    send_signal(node.get_id(), Signal::INT);
    send_signal(node.get_id(), Signal::TERM);
    node.wait_for_success();
    assert!(!node.read_output().contains("panicked"));
}

#[test]
fn trains_and_leaves_while_its_standard_output_blocks() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 1s --link 100mbit,40ms");
    local.wait_for_step(1);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    let arguments = format!("node --data-dir volunteer --invite {token}");
    let mut node = workspace.spawn_wrapped_process(&BLOCKED_OUTPUT_WRAPPER, &arguments);
    workspace.wait_for_available_replica("volunteer");
    workspace.wait_for_progress("volunteer");
    send_signal(node.get_id(), Signal::TERM);
    node.wait_for_success();
}

#[test]
fn local_stops_while_its_output_blocks() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_wrapped_process(
        &BLOCKED_OUTPUT_WRAPPER,
        "local --data-dir cluster --config config.toml --steps 1000000 --rotation-interval 1s",
    );
    workspace.wait_for_progress("cluster");
    send_signal(local.get_id(), Signal::TERM);
    assert_eq!(local.wait_for_exit().code(), Some(1));
}

#[test]
fn keeps_its_exit_code_when_standard_error_is_unwritable() {
    let workspace = Workspace::new();
    let [expected_status, actual_status] = ["null", "full"].map(|device| {
        let script = format!("exec \"$@\" 2>/dev/{device}");
        workspace
            .spawn_wrapped_process(&["sh", "-c", &script, "sh"], &format!("node --data-dir {device}"))
            .wait_for_exit()
    });
    assert!(matches!(expected_status.code(), Some(1 | 2)), "{expected_status}");
    assert_eq!(actual_status, expected_status);
}

#[test]
fn relay_stops_while_its_standard_output_blocks() {
    let (workspace, address) = (Workspace::new(), allocate_address());
    let relay = workspace.spawn_wrapped_process(&BLOCKED_OUTPUT_WRAPPER, &format!("relay --listen {address}"));
    wait_until("the relay's listener", || TcpStream::connect(address).is_ok());
    send_signal(relay.get_id(), Signal::TERM);
    let deadline = Instant::now() + Duration::from_secs(15);
    wait_until("the relay's exit", || {
        assert!(Instant::now() < deadline, "a relay whose output blocks ignores SIGTERM");
        std::net::TcpListener::bind(address).is_ok()
    });
}

#[test]
fn relay_serves_while_its_log_is_unwritable() {
    let (workspace, address) = (Workspace::new(), allocate_address());
    let script = "export SHAPESHIFT_LOG=debug; exec \"$@\" 2>/dev/full";
    let mut relay = workspace.spawn_wrapped_process(&["sh", "-c", script, "sh"], &format!("relay --listen {address}"));
    relay.wait_for_output(&address.to_string());
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.0 200 OK"), "{response}");
}

#[test]
fn status_names_a_stopped_replica() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{} --stages 2", crate::outages::ENDLESS_RUN));
    local.wait_for_step(1);
    let node = &workspace.read_stage_nodes(1)[0];
    node.kill_process();
    let expected = format!("Absent: replica {} of stage 1", node.identity);
    crate::harness::wait_until(&expected, || {
        let output = workspace.run_successfully("status --data-dir cluster");
        output.lines().filter(|line| line.starts_with("Absent:")).eq([&expected])
    });
}
