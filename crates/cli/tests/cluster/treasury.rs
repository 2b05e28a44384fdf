//! The treasurer's key.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;

use crate::founders::generate_key;
use crate::harness::{Workspace, allocate_address, wait_until};

const TREASURER: &str = "--data-dir cluster --key treasurer.key";

/// Returns the HTTP status of a completion request with the API key in `key_file`.
fn request_completion(workspace: &Workspace, address: SocketAddr, key_file: &str) -> u16 {
    let (api_key, body) =
        (std::fs::read_to_string(workspace.get_path(key_file)).unwrap(), r#"{"prompt": "a", "max_tokens": 2}"#);
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", api_key.trim(), body.len());
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "POST /v1/completions HTTP/1.0\r\nContent-Type: application/json\r\n{headers}\r\n\r\n{body}")
        .unwrap();
    stream.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn treasurer_creates_accounts_revokes_single_keys_and_reads_statements() {
    let (workspace, address) = (Workspace::new(), allocate_address());
    let mut local = workspace.spawn_local(&format!("--steps 2 --stages 2 --keep-running --http {address}"));
    local.wait_for_step(2);
    wait_until("an answer", || {
        workspace.get_path("cluster/api-key").exists()
            && request_completion(&workspace, address, "cluster/api-key") == 200
    });
    let treasurer_key = generate_key(&workspace, "treasurer");
    let run_treasury = |arguments: &str| -> Value {
        serde_json::from_str(&workspace.run_successfully(&format!("treasury {arguments} {TREASURER}")))
            .unwrap_or_default()
    };
    workspace.assert_failure(&format!("treasury account alice --api-key-file a {TREASURER}"), "is not the treasurer");
    workspace.run_successfully(&format!("propose treasurer {treasurer_key} --data-dir cluster"));

    let first_id = run_treasury("account alice --api-key-file first")["key_ids"][0].as_str().unwrap().to_owned();
    run_treasury("account alice --api-key-file second");
    assert_eq!(run_treasury("account alice --api-key-file second")["key_ids"].as_array().unwrap().len(), 2);
    workspace.assert_failure(&format!("treasury account alicee --api-key-file a {TREASURER}"), "pass --create");
    workspace.assert_failure(&format!("treasury account local --api-key-file a {TREASURER}"), "founders have created");
    assert!(!workspace.get_path("a").exists());
    workspace.assert_failure(&format!("propose account alice --deposit 9 {TREASURER}"), "is not a founder");
    workspace.run_successfully("propose account alice --deposit 1000 --data-dir cluster");
    assert_eq!(request_completion(&workspace, address, "first"), 200);

    let output = workspace.run_command(&format!("treasury revoke-key {first_id} {TREASURER}"));
    let notice = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && notice.contains("repeat this command") && !notice.contains("--id"), "{notice}");
    assert_eq!(["first", "second"].map(|file| request_completion(&workspace, address, file)), [401, 200]);
    workspace.assert_failure(&format!("treasury revoke-key {first_id} {TREASURER}"), "0 valid API keys");
    run_treasury("revoke-key --api-key-file cluster/api-key");
    assert_eq!(request_completion(&workspace, address, "cluster/api-key"), 401);

    let read_statement = |options: &str| workspace.query_json(&format!("statement {options}"), "cluster").unwrap();
    assert!(!read_statement("--key treasurer.key")["members"].to_string().contains("local"));
    run_treasury("account local");
    workspace.run_successfully("propose close-period --data-dir cluster");
    let statement = read_statement("--period 1 --key treasurer.key");
    assert_eq!((&statement["members"][0]["member"], &statement), (&"alice".into(), &read_statement("--period 1")));

    workspace.run_successfully("propose treasurer --remove --data-dir cluster");
    workspace.assert_failure(&format!("treasury revoke-key --api-key-file second {TREASURER}"), "is not the treasurer");
    workspace.assert_failure(&format!("statement {TREASURER}"), "is not a founder");
}
