//! Files that are damaged while a node uses them.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::path::Path;

use shapeshift_data::DatasetManifest;
use shapeshift_node::{HistoryReader, NodeDirectory, NodeSettings};
use shapeshift_protocol::Event;

use crate::harness::{NodeEntry, Workspace, wait_for};
use crate::quorums::spawn_joiner;
use crate::released_data::extract_fixture;

fn has_detected_corruption(data_directory: &Path) -> bool {
    let records = HistoryReader::new(&data_directory.join("events.jsonl")).read_new_records();
    records.iter().any(|record| matches!(record.event, Event::CorruptionDetected { .. }))
}

#[test]
fn sole_source_rebuilds_a_transfer_file_with_a_flipped_bit() {
    let workspace = Workspace::new();
    // Only the middle stage has a block, whose snapshot exceeds the 64 MiB that a source keeps in memory.
    let model = "stage_count = 3\nblock_count = 1\nwidth = 64\nffn_width = 90112\nsequence_length = 16";
    // A source sends a rounded stage from memory.
    let settings = "codec.state_rounding_threshold = 100_000_000\nmembership.eviction_timeout = \"1h\"";
    workspace.write_file("config.toml", &format!("{settings}\n[model]\n{model}"));
    let _local =
        workspace.spawn_local("--replicas 2 --steps 0 --rotation-interval 1h --link 200mbit,2ms --keep-running");
    workspace.wait_for_status("cluster", |status| status["is_initialized"] == true);
    let sources = workspace.read_stage_nodes(1);
    let _joiner = spawn_joiner(&workspace, "joiner", false);
    let status = workspace.wait_for_status("joiner", |status| status["download"].is_object());
    let snapshot_bytes = status["download"]["total_bytes"].as_u64().unwrap();
    sources[1].kill_process();

    let path = wait_for("the transfer file", || {
        let mut entries = Path::new(&sources[0].data_dir).join("transfer").read_dir().ok()?.flatten();
        entries.find(|entry| entry.metadata().is_ok_and(|it| it.len() == snapshot_bytes)).map(|entry| entry.path())
    });
    let (file, mut byte) = (OpenOptions::new().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, snapshot_bytes - 1).unwrap();
    file.write_all_at(&[byte[0] ^ 1], snapshot_bytes - 1).unwrap();

    let received_bytes = workspace.wait_for_available_replica("joiner")["downlink_bytes"].as_u64().unwrap();
    assert!(received_bytes < snapshot_bytes * 3 / 2, "received {received_bytes} bytes for {snapshot_bytes}");
    assert!(has_detected_corruption(sources[0].data_dir.as_ref()));
}

#[test]
fn training_waits_for_an_intact_copy_of_an_overwritten_token_shard() {
    let workspace = Workspace::new();
    workspace.run_successfully("prepare --output intact");
    let mut local = workspace.spawn_local("--steps 50 --seed 1 --link 100mbit,20ms --keep-running");
    let voters = workspace.read_stage_nodes(0);
    local.wait_for_step(2);
    // All nodes of a local cluster read this one file.
    let manifest = DatasetManifest::read(&workspace.get_path("intact")).unwrap();
    let file = manifest.get_shard_file(&manifest.training[0]);
    let (path, wrong_tokens) =
        (workspace.get_path("cluster/dataset").join(&file.name), vec![200; file.byte_count as usize]);
    OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&wrong_tokens, 0).unwrap();
    wait_for("a node to name the shard", || {
        let mut statuses = voters.iter().filter_map(|voter| workspace.query_json("status", &voter.data_dir));
        statuses.find(|status| status["wait_reasons"].to_string().contains(&file.name))
    });

    voters[0].kill_process();
    let _voter = workspace.spawn_process(&format!("node --data-dir {} --dataset intact", voters[0].data_dir));
    let repaired_voter = wait_for("a repair", || {
        voters.iter().find(|voter| file.verify(&Path::new(&voter.data_dir).join("dataset")).is_ok())
    });
    assert!(has_detected_corruption(repaired_voter.data_dir.as_ref()));
    local.wait_for_output("until SIGINT");
    workspace.assert_matches_reference(1);
    assert!(std::fs::read(path).unwrap() == wrong_tokens, "a node has written to its --dataset");
}

fn edit_settings(node: &NodeEntry, change: impl FnOnce(&mut NodeSettings)) {
    let directory = NodeDirectory(node.data_dir.clone().into());
    let mut settings = NodeSettings::read(&directory).unwrap();
    change(&mut settings);
    settings.write(&directory).unwrap();
}

#[test]
fn voter_returns_although_the_files_of_its_stored_options_are_unusable() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 1000000 --link 100mbit,10ms");
    local.wait_for_step(2);
    let voter = &workspace.read_stage_nodes(0)[0];
    workspace.write_file("truncated/manifest.json", "{");
    let changes: [&dyn Fn(&mut NodeSettings); 4] = [
        &|settings| settings.dataset_directory = Some(workspace.get_path("deleted")),
        &|settings| settings.dataset_directory = Some(workspace.get_path("truncated")),
        &|settings| settings.tensorboard_directory = Some(workspace.get_path("config.toml/events")),
        &|settings| {
            settings.dataset_url = Some("s3://bucket/corpus".into());
            settings.s3_config_path = Some(workspace.get_path("deleted.toml"));
        },
    ];
    voter.kill_process();
    for change in changes {
        edit_settings(voter, change);
        let _process = workspace.restart_node(voter);
        workspace.wait_for_available_replica(&voter.data_dir);
    }
    let options = "--dataset truncated --tensorboard config.toml/events --s3-config deleted.toml";
    let _process = workspace.spawn_process(&format!("node --data-dir {} {options}", voter.data_dir));
    workspace.wait_for_available_replica(&voter.data_dir);
}

#[test]
fn importing_voter_returns_with_an_empty_disk_after_its_import_directory_is_deleted() {
    let (_lock, workspace) = extract_fixture("v1/imported");
    let _local = workspace.spawn_process("local --data-dir cluster --keep-running");
    let voter = &workspace.read_stage_nodes(0)[0];
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    voter.kill_process();
    edit_settings(voter, |settings| settings.import_directory = Some(workspace.get_path("deleted")));
    std::fs::remove_dir_all(Path::new(&voter.data_dir).join("state")).unwrap();
    let _process = workspace.restart_node(voter);
    let status = workspace.wait_for_available_replica(&voter.data_dir);
    workspace.wait_for_status(&voter.data_dir, |status| status["wait_reasons"] == serde_json::json!([]));
    assert_eq!(status["is_initialized"], true);
}
