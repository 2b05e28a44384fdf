//! Requests at a gateway whose voters still commit, although a recovery behind a partition has superseded them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use crate::harness::{Process, Workspace};
use crate::stored_charges::{set_partition, start_gateway};

const FOUNDER_KEY_OPTIONS: &str = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";

/// Returns the HTTP status code. All requests of one account are retries of the first.
pub fn request_completion(workspace: &Workspace, address: SocketAddr, key_file_name: &str) -> u16 {
    let api_key = std::fs::read_to_string(workspace.get_path(key_file_name)).unwrap();
    let body = r#"{"prompt": "The ", "max_tokens": 2}"#;
    let headers =
        format!("Authorization: Bearer {}\r\nIdempotency-Key: 1\r\nContent-Length: {}", api_key.trim(), body.len());
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "POST /v1/completions HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
    // A server that refuses a request without reading its body can reset the connection after the response.
    let result = stream.read_to_string(&mut response);
    response.split(' ').nth(1).unwrap_or_else(|| panic!("no response: {result:?}")).parse().unwrap()
}

/// Returns the `local` process and the gateway's address. The recovered run has replaced `old.key`, for which the
/// gateway has a stored answer, by `new.key`, and has made a deposit for `refilled.key`. If `accepts_loss`, the gateway's
/// side of the partition also has a majority of every other stage.
fn start_superseded_gateway(workspace: &Workspace, accepts_loss: bool) -> (Process, SocketAddr) {
    let (local, gateway, address) = start_gateway(workspace);
    let mut other_voters = workspace.read_stage_nodes(0);
    other_voters.retain(|node| node.pid != gateway.pid);
    let survivor = other_voters.remove(0);
    let submit_proposal = |action: &str| {
        workspace.run_successfully(&format!("propose {action} --data-dir {} {FOUNDER_KEY_OPTIONS}", survivor.data_dir));
    };
    submit_proposal("account alice --api-key-file old.key --deposit 1000");
    submit_proposal("account bob --api-key-file refilled.key --deposit 1");
    assert_eq!(["old.key", "refilled.key"].map(|name| request_completion(workspace, address, name)), [200, 429]);
    other_voters.iter().chain([&gateway]).for_each(|node| set_partition(node, true));
    if accepts_loss {
        let majorities = [1, 2].map(|stage_index| workspace.read_stage_nodes(stage_index).split_off(1));
        majorities.iter().flatten().for_each(|node| set_partition(node, true));
    }
    let loss_option = if accepts_loss { "--accept-loss" } else { "" };
    submit_proposal(&format!("recover --voter {} {loss_option}", survivor.identity));
    submit_proposal("account alice --revoke-keys --api-key-file new.key");
    submit_proposal("account bob --deposit 1000");
    (local, address)
}

#[test]
fn superseded_gateway_gives_no_final_refusal() {
    let workspace = Workspace::new();
    let (_local, address) = start_superseded_gateway(&workspace, false);
    assert_eq!(["new.key", "refilled.key"].map(|name| request_completion(&workspace, address, name)), [503, 503]);
}

#[test]
fn superseded_gateway_does_not_answer_for_a_revoked_key() {
    let workspace = Workspace::new();
    let (_local, address) = start_superseded_gateway(&workspace, false);
    // One request can time out while the superseded voters elect a coordinator.
    for _ in 0..6 {
        assert_eq!(request_completion(&workspace, address, "old.key"), 503);
    }
}

#[test]
#[should_panic(expected = "known issue: a superseded side with a majority of every stage answers for a revoked key")]
fn known_issue_gateway_does_not_answer_for_a_revoked_key_after_an_accepted_loss() {
    let workspace = Workspace::new();
    let (_local, address) = start_superseded_gateway(&workspace, true);
    // One request can time out while the superseded voters elect a coordinator.
    for _ in 0..6 {
        let http_status = request_completion(&workspace, address, "old.key");
        assert_ne!(
            http_status, 200,
            "known issue: a superseded side with a majority of every stage answers for a revoked key"
        );
        assert_eq!(http_status, 503);
    }
}
