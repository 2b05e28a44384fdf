//! The write of a gateway's uncommitted charges before an exit without a handover.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use shapeshift_network::LinkConditions;
use shapeshift_node::control::{ControlClient, ControlRequest};

use crate::harness::{NodeEntry, Process, Workspace, copy_directory, is_running, send_signal, wait_until};

fn get_charge_log_path(gateway: &NodeEntry) -> PathBuf {
    Path::new(&gateway.data_dir).join("state/charges.log")
}

fn read_stderr(gateway: &NodeEntry) -> String {
    std::fs::read_to_string(Path::new(&gateway.data_dir).join("stderr.txt")).unwrap()
}

pub fn set_partition(gateway: &NodeEntry, is_partitioned: bool) {
    let conditions = LinkConditions { partition: is_partitioned.into(), ..LinkConditions::default() };
    let (request, runtime) = (ControlRequest::SetLinkConditions(conditions), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(ControlClient::query_node::<()>(gateway.data_dir.as_ref(), &request)).unwrap();
}

/// Returns the `local` process, a gateway and its HTTP address.
pub fn start_gateway(workspace: &Workspace) -> (Process, NodeEntry, SocketAddr) {
    let model = "[model]\nstage_count = 3\nwidth = 16\nffn_width = 32\nhead_count = 2\nsequence_length = 4096";
    workspace.write_file("config.toml", &format!("{model}\n[training]\nbatch_tokens = 4096\n"));
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let options = format!("--config config.toml --steps 1 --link 100mbit,80ms --http {address}");
    let local = workspace.spawn_process(&format!("local --data-dir cluster --keep-running {options}"));
    wait_until("the API key", || workspace.get_path("cluster/api-key").exists());
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    workspace.wait_for_status("cluster", |status| status["saved_step"] == 1);
    (local, workspace.read_nodes().remove(0), address)
}

/// Gives `gateway` one charge that it can neither commit, because it is partitioned, nor store, because a directory has
/// the path of `charges.log`. The workspace's `copy` is its data directory before that charge.
fn create_unstored_charge(workspace: &Workspace, gateway: &NodeEntry, address: SocketAddr) {
    copy_directory(gateway.data_dir.as_ref(), &workspace.get_path("copy"));
    std::fs::create_dir(get_charge_log_path(gateway)).unwrap();

    let api_key = std::fs::read_to_string(workspace.get_path("cluster/api-key")).unwrap();
    let body = r#"{"prompt": "The ", "max_tokens": 4000, "temperature": 0, "stream": true}"#;
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", api_key.trim(), body.len());
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "POST /v1/completions HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
    // A chunk with only the start of a character has no text, and its token is not charged yet.
    let has_text = |line: String| line.contains(r#""choices""#) && !line.contains(r#""text":"""#);
    assert!(BufReader::new(&stream).lines().any(|line| has_text(line.unwrap())));
    set_partition(gateway, true);
    // A cancelled answer is charged for its delivered tokens.
    drop(stream);
    let copy_path = get_charge_log_path(gateway).with_file_name("charges-copy.log");
    wait_until("the copy of the charge", || std::fs::remove_file(&copy_path).is_ok());
}

fn start_gateway_with_unstored_charge(workspace: &Workspace) -> (Process, NodeEntry, SocketAddr) {
    let (local, gateway, address) = start_gateway(workspace);
    create_unstored_charge(workspace, &gateway, address);
    (local, gateway, address)
}

/// Returns once `gateway` reports that it waits for its charges.
fn send_two_signals(gateway: &NodeEntry) {
    // Two signals of one kind could be merged.
    [Signal::INT, Signal::TERM].into_iter().for_each(|signal| send_signal(gateway.pid, signal));
    let has_notice = || read_stderr(gateway).contains("to store uncommitted charges");
    wait_until("the notice or the exit", || has_notice() || !is_running(gateway.pid));
    assert!(is_running(gateway.pid), "the gateway exited without its charge: {}", read_stderr(gateway));
}

fn wait_for_charge(workspace: &Workspace) {
    wait_until("the charge", || {
        workspace.query_json("usage", "cluster").is_some_and(|usage| usage["members"][0]["request_count"] == 1)
    });
}

#[test]
fn second_signal_waits_for_a_delayed_write_of_charges() {
    let workspace = Workspace::new();
    let (_local, gateway, _) = start_gateway_with_unstored_charge(&workspace);
    send_two_signals(&gateway);
    std::fs::remove_dir(get_charge_log_path(&gateway)).unwrap();
    wait_until("the gateway to exit", || !is_running(gateway.pid));
    assert!(get_charge_log_path(&gateway).is_file(), "{}", read_stderr(&gateway));
    let _gateway = workspace.restart_node(&gateway);
    wait_for_charge(&workspace);
}

#[test]
fn third_signal_ends_the_wait_for_a_write_of_charges() {
    let workspace = Workspace::new();
    let (_local, gateway, _) = start_gateway_with_unstored_charge(&workspace);
    send_two_signals(&gateway);
    send_signal(gateway.pid, Signal::INT);
    wait_until("the gateway to exit", || !is_running(gateway.pid));
    let messages = read_stderr(&gateway);
    assert!(messages.contains("no write of uncommitted charges was confirmed before another SIGINT"), "{messages}");
}

#[test]
fn second_signal_waits_for_the_last_charges_of_a_replaced_gateway() {
    let workspace = Workspace::new();
    let (_local, gateway, address) = start_gateway_with_unstored_charge(&workspace);
    let mut other_voters = workspace.read_stage_nodes(0);
    other_voters.retain(|node| node.pid != gateway.pid);
    let _copy = workspace.spawn_process("node --data-dir copy --listen 127.0.0.1:0 --http 127.0.0.1:0");
    workspace.wait_for_status("copy", |status| status["is_registered"] == true);
    other_voters.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    set_partition(&gateway, false);
    wait_until("the replaced gateway to close its HTTP port", || TcpStream::connect(address).is_err());
    send_two_signals(&gateway);
    other_voters.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    wait_until("the gateway to exit", || !is_running(gateway.pid));
    assert!(read_stderr(&gateway).contains("error: a newer process"), "{}", read_stderr(&gateway));
    wait_for_charge(&workspace);
}

#[test]
fn replaced_gateway_exits_with_10_after_a_third_signal() {
    let workspace = Workspace::new();
    let (_local, gateway, address) = start_gateway(&workspace);
    // Only the parent of a process gets its exit code.
    gateway.kill_process();
    let mut process = workspace.restart_node(&gateway);
    workspace.wait_for_status(&gateway.data_dir, |status| status["is_registered"] == true);
    workspace.wait_for_available_replica(&gateway.data_dir);
    create_unstored_charge(&workspace, &gateway, address);
    let mut other_voters = workspace.read_stage_nodes(0);
    other_voters.retain(|node| node.data_dir != gateway.data_dir);
    let _copy = workspace.spawn_process("node --data-dir copy --listen 127.0.0.1:0 --http 127.0.0.1:0");
    workspace.wait_for_status("copy", |status| status["is_registered"] == true);
    other_voters.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    set_partition(&gateway, false);
    wait_until("the replaced gateway to close its HTTP port", || TcpStream::connect(address).is_err());
    [Signal::INT, Signal::TERM].into_iter().for_each(|signal| send_signal(process.get_id(), signal));
    process.wait_for_output("to store uncommitted charges");
    send_signal(process.get_id(), Signal::INT);
    let exit_code = process.wait_for_exit().code();
    other_voters.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    let output = process.read_output();
    assert!(output.contains("before another SIGINT"), "{output}");
    assert_eq!(exit_code, Some(10), "{output}");
}

#[test]
fn gateway_that_is_removed_after_a_crash_sends_its_stored_charges() {
    let workspace = Workspace::new();
    let (_local, gateway, _) = start_gateway_with_unstored_charge(&workspace);
    std::fs::remove_dir(get_charge_log_path(&gateway)).unwrap();
    wait_until("the write of the charge", || get_charge_log_path(&gateway).is_file());
    gateway.kill_process();
    workspace.run_successfully(&format!("propose remove {} --data-dir cluster", gateway.identity));
    let mut process = workspace.restart_node(&gateway);
    assert_eq!(process.wait_for_exit().code(), Some(11), "{}", process.read_output());
    wait_for_charge(&workspace);
}
