//! A volunteer's node that joins a local cluster from outside.

use rustix::process::Signal;

use crate::harness::{Workspace, send_signal};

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
    // `dd` fails once the pipe is full, and nothing reads from it.
    let script = "mkfifo pipe; exec 1<>pipe; dd if=/dev/zero of=pipe oflag=nonblock; exec \"$@\"";
    let arguments = format!("node --data-dir volunteer --invite {token}");
    let mut node = workspace.spawn_wrapped_process(&["sh", "-c", script, "sh"], &arguments);
    workspace.wait_for_available_replica("volunteer");
    workspace.wait_for_progress("volunteer");
    send_signal(node.get_id(), Signal::TERM);
    node.wait_for_success();
}
