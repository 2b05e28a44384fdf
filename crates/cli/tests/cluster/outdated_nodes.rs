//! The exit code of a node whose run has a newer protocol version, on which a service manager does not restart it.

use serde_json::json;
use shapeshift_network::{Network, NetworkConfig};
use shapeshift_node::NodeDirectory;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredRecord};
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::message::Snapshot;
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;
use shapeshift_storage::{OsFileSystem, Store};

use crate::founders::generate_genesis_keys;
use crate::harness::Workspace;
use crate::test_peer::read_secret_key;

const NEWER_VERSION: u32 = PROTOCOL_VERSION + 1;

fn assert_outdated_exit(workspace: &Workspace, arguments: &str) {
    let mut node = workspace.spawn_process(arguments);
    let (exit_code, output) = (node.wait_for_exit().code(), node.read_output());
    assert_eq!(exit_code, Some(13), "{output}");
    assert!(output.contains(&format!("the run uses protocol version {NEWER_VERSION}")), "{output}");
}

#[test]
fn node_exits_with_code_13_for_a_newer_voter_and_for_a_newer_snapshot() {
    let workspace = Workspace::new();
    workspace.run_successfully("prepare --output dataset");
    let (options, voters) = generate_genesis_keys(&workspace);
    workspace.run_successfully(&format!("init --config config.toml --dataset dataset {options}"));
    let options = format!("--key voter-0.key --listen {} --http 127.0.0.1:0", voters[0].1);
    let arguments = format!("node --data-dir node --genesis genesis.json --dataset dataset {options}");

    let genesis: Genesis = shapeshift_node::read_json(&workspace.get_path("genesis.json")).unwrap();
    let secret_key = read_secret_key(&workspace.get_path("voter-1.key")).to_bytes();
    let config =
        NetworkConfig { listen: voters[1].1, ..NetworkConfig::new(secret_key, genesis.get_run_id(), NEWER_VERSION) };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let newer_voter = runtime.block_on(Network::bind(config)).unwrap();
    assert_outdated_exit(&workspace, &arguments);
    drop((newer_voter, runtime));

    let snapshot = encode_versioned(&json!({ "index": 1, "protocol_version": NEWER_VERSION }));
    let record =
        encode_versioned(&StoredRecord::State(Box::new(Snapshot { bytes: snapshot.into(), endorsement: None })));
    let (mut store, _) =
        Store::open(OsFileSystem::open(NodeDirectory(workspace.get_path("node")).get_state_path()).unwrap()).unwrap();
    store.replace_log(LEDGER_LOG_NAME, &[record.into()]).unwrap();
    drop(store);
    assert_outdated_exit(&workspace, &arguments);
}
