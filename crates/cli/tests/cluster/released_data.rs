//! Opens the clusters that a released binary wrote. `tests/fixtures/create.sh` describes them.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Workspace, send_signal, wait_for, wait_until};

/// Also returns a lock for the voters' ports, which the fixture's genesis fixes.
pub fn extract_fixture(name: &str) -> (File, Workspace) {
    let lock = File::create(
        std::env::temp_dir().join(format!("shapeshift-fixture-{}.lock", name.rsplit('/').next().unwrap())),
    )
    .unwrap();
    lock.lock().unwrap();
    let workspace = Workspace::new();
    let archive_path = format!("{}/../../tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let exit_status = Command::new("tar").args(["xzpf", &archive_path]).current_dir(workspace.get_path(".")).status();
    assert!(exit_status.unwrap().success());
    let nodes_path = workspace.get_path("cluster/nodes.json");
    if nodes_path.exists() {
        std::fs::remove_file(nodes_path).unwrap();
    }
    (lock, workspace)
}

pub fn request_completion(address: SocketAddr, api_key: &str) -> String {
    let body = r#"{"prompt": "The ", "max_tokens": 8, "temperature": 0}"#;
    let headers = format!(
        "Host: {address}\r\nAuthorization: Bearer {api_key}\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    send_http_request(address, &format!("POST /v1/completions HTTP/1.0\r\n{headers}\r\n\r\n{body}"))
}

pub fn send_http_request(address: SocketAddr, request: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn find_account<'a>(usage: &'a Value, name: &Value) -> &'a Value {
    usage["members"].as_array().unwrap().iter().find(|account| account["member"] == *name).unwrap()
}

#[track_caller]
pub fn assert_same_accounts(usage: &Value, expected: &Value) {
    assert_eq!((&usage["prices"], &usage["revenue"]), (&expected["prices"], &expected["revenue"]));
    for expected_account in expected["members"].as_array().unwrap() {
        let account = find_account(usage, &expected_account["member"]);
        for (field, expected_value) in expected_account.as_object().unwrap() {
            assert_eq!(account[field], *expected_value, "{field} of {account}");
        }
    }
}

#[track_caller]
fn assert_same_probe(probe: &Value, expected: &Value) {
    assert_eq!(probe["step"], expected["step"]);
    let [values, expected_values] = [probe, expected].map(|probe| probe["log_probabilities"].as_array().unwrap());
    assert_eq!(values.len(), expected_values.len());
    for (value, expected) in values.iter().zip(expected_values) {
        assert!((value.as_f64().unwrap() - expected.as_f64().unwrap()).abs() < 1e-3, "{value}, expected {expected}");
    }
}

/// `continuation` is the proposal that lets the stopped run train again.
fn open_fixture(name: &str, continuation: &str) {
    let (_lock, workspace) = extract_fixture(name);
    let read_text = |name| std::fs::read_to_string(workspace.get_path(name)).unwrap().trim().to_owned();
    let query = |command| wait_for(command, || workspace.query_json(command, "cluster"));
    let expected_usage = workspace.read_json("expected/usage.json");
    let saved_step = workspace.read_json("expected/status.json")["saved_step"].as_u64().unwrap();
    assert_eq!(query("status")["saved_step"], saved_step);

    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut local = workspace.spawn_process(&format!("local --data-dir cluster --keep-running --http {address}"));
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    assert_eq!(query("status")["saved_step"], saved_step);
    assert_same_probe(&query("probe"), &workspace.read_json("expected/probe.json"));
    assert_same_accounts(&query("usage"), &expected_usage);

    let get_balance = |usage: &Value| find_account(usage, &"bob".into())["balance"].as_u64().unwrap();
    workspace.run_successfully(&format!("submit --data-dir cluster {}", read_text("proposal.txt")));
    assert_eq!(get_balance(&query("usage")), get_balance(&expected_usage) + 7);
    let expected_text = workspace.read_json("expected/bob-completion.json")["choices"][0]["text"].to_string();
    for key_name in ["alice.key", "bob.key"] {
        let response = request_completion(address, &read_text(key_name));
        assert!(response.contains(" 200 OK") && response.contains(&expected_text), "{response}");
    }

    let _volunteer =
        workspace.spawn_process(&format!("node --data-dir joiner --invite {}", read_text("invitation.txt")));
    workspace.wait_for_available_replica("joiner");
    workspace.run_successfully(&format!("propose {continuation} --data-dir cluster"));
    workspace.wait_for_status("joiner", |status| status["held_position"]["step"].as_u64() >= Some(saved_step + 5));
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_exit();
    workspace.check_history();
    assert!(query("status")["saved_step"].as_u64() > Some(saved_step));
}

#[test]
fn finished_cluster_of_version_1_opens_whole() {
    open_fixture("v1/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_1_opens_whole() {
    open_fixture("v1/crashed", "resume");
}

#[test]
fn cluster_of_version_1_with_a_trained_boundary_opens_whole() {
    open_fixture("v1/narrow", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_2_opens_whole() {
    open_fixture("v2/finished", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_11_opens_whole() {
    open_fixture("v11/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_11_opens_whole() {
    open_fixture("v11/crashed", "resume");
}

#[test]
fn cluster_of_version_11_with_a_skip_boundary_opens_whole() {
    open_fixture("v11/narrow", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_33_opens_whole() {
    open_fixture("v33/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_33_opens_whole() {
    open_fixture("v33/crashed", "resume");
}

#[test]
fn cluster_of_version_33_with_a_skip_boundary_opens_whole() {
    open_fixture("v33/narrow", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_37_opens_whole() {
    open_fixture("v37/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_37_opens_whole() {
    open_fixture("v37/crashed", "resume");
}

#[test]
fn cluster_of_version_37_with_a_skip_boundary_opens_whole() {
    open_fixture("v37/narrow", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_38_opens_whole() {
    open_fixture("v38/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_38_opens_whole() {
    open_fixture("v38/crashed", "resume");
}

#[test]
fn cluster_of_version_38_with_a_skip_boundary_opens_whole() {
    open_fixture("v38/narrow", "extend --steps 40");
}

#[test]
fn finished_cluster_of_version_39_opens_whole() {
    open_fixture("v39/finished", "extend --steps 40");
}

#[test]
fn crashed_cluster_of_version_39_opens_whole() {
    open_fixture("v39/crashed", "resume");
}

#[test]
fn cluster_of_version_39_with_a_skip_boundary_opens_whole() {
    open_fixture("v39/narrow", "extend --steps 40");
}

#[test]
fn plain_nodes_of_a_crashed_cluster_continue_after_the_founders_have_signed_the_upgrade() {
    let (_lock, workspace) = extract_fixture("v37/crashed");
    let saved_step = workspace.read_json("expected/status.json")["saved_step"].as_u64().unwrap();
    let directories = Vec::from_iter((0..9).map(|index| format!("cluster/node-{index:03}")));
    let start_node = |directory: &String| {
        let process = workspace.spawn_process(&format!("node --data-dir {directory}"));
        workspace.wait_for_status(directory, |status| status["wait_reasons"].to_string().contains("propose upgrade"));
        process
    };
    let upgrade = format!("propose upgrade --data-dir {} --key cluster/founders/founder-0.key", directories[0]);
    let _voters = Vec::from_iter(directories[..3].iter().map(start_node));
    workspace.assert_failure(&upgrade, "needs a running majority of every stage");

    let _others = Vec::from_iter(directories[3..8].iter().map(start_node));
    let proposal = wait_for("the answers of the nodes", || {
        let output = workspace.run_command(&upgrade);
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    });
    let target = format!("--data-dir {}", directories[0]);
    let signed = workspace.run_successfully(&format!("sign {target} --key cluster/founders/founder-1.key {proposal}"));
    workspace.run_successfully(&format!("submit {target} {signed}"));
    workspace.assert_failure(&upgrade, "needs no upgrade");

    let _late_node = workspace.spawn_process(&format!("node --data-dir {}", directories[8]));
    for directory in &directories {
        assert_eq!(workspace.wait_for_available_replica(directory)["saved_step"], saved_step);
        wait_until("the deletion of the Raft log", || !workspace.get_path(directory).join("consensus").exists());
    }
    assert_same_accounts(
        &workspace.query_json("usage", "cluster").unwrap(),
        &workspace.read_json("expected/usage.json"),
    );
    workspace.run_successfully("propose resume --data-dir cluster");
}

#[test]
fn file_of_an_unknown_version_is_refused_and_kept() {
    let (_lock, workspace) = extract_fixture("v1/finished");
    let (node, local) = ("node --data-dir cluster/node-000", "local --data-dir cluster");
    let json_version = [r#""format_version": 1"#, r#""format_version": 99"#];
    for (name, [marker, newer_marker], command, expected_text) in [
        ("cluster.json", json_version, local, "format_version 99"),
        ("dataset/manifest.json", json_version, local, "format_version is 99"),
        ("genesis.json", [r#""nonce""#, r#""protocol_version": 99, "nonce""#], local, "protocol version 99"),
        ("steps.jsonl", [r#"{"step""#, r#"{"format_version":99,"step""#], local, "format_version 99"),
        ("node-000/node.json", json_version, node, "format_version is 99"),
        ("node-000/identity.key", ["secret1_", "secret2_"], "keygen --show cluster/node-000/identity.key", "secret1_"),
        (
            "node-000/events.jsonl",
            [r#"_version":1"#, r#"_version":99"#],
            "check-history --data-dir cluster",
            "version 99",
        ),
    ] {
        let path = workspace.get_path("cluster").join(name);
        let text = std::fs::read_to_string(&path).unwrap();
        let newer_text = text.replace(marker, newer_marker);
        assert_ne!(newer_text, text, "{name}");
        std::fs::write(&path, &newer_text).unwrap();
        workspace.assert_failure(command, expected_text);
        assert_eq!(std::fs::read_to_string(&path).unwrap(), newer_text);
        std::fs::write(&path, text).unwrap();
    }
}

#[test]
fn local_continues_if_the_founders_upgrade_its_run_first() {
    let (_lock, workspace) = extract_fixture("v38/finished");
    let mut local = workspace.spawn_process("local --data-dir cluster --keep-running");
    local.wait_for_output("Upgrading the run");
    let nodes = workspace.read_nodes();
    send_signal(local.get_id(), Signal::STOP);
    wait_until("the founders' upgrade", || {
        let output = workspace.run_command("propose upgrade --data-dir cluster");
        output.status.success() || String::from_utf8_lossy(&output.stderr).contains("needs no upgrade")
    });
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    send_signal(local.get_id(), Signal::CONT);
    local.wait_for_output("Rotating and serving");
}
