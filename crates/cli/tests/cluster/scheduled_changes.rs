//! Mid-run changes that the nodes cannot follow, and their correction.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use shapeshift_data::DatasetManifest;

use crate::checkpoints::propose_action;
use crate::harness::{
    NodeEntry, Process, Workspace, allocate_address, copy_directory, send_signal, wait_for, wait_until,
};
use crate::restarts::{get_saved_step, kill_nodes};

fn wait_for_text(workspace: &Workspace, directory: &str, field: &str, text: &str) {
    workspace.wait_for_status(directory, |status| status[field].to_string().contains(text));
}

#[test]
fn founders_can_undo_sequences_that_exceed_the_memory_of_every_voter() {
    undo_oversized_settings(
        "model.sequence_length=1048576 training.batch_tokens=1048576",
        "microbatches of 1048576 tokens",
        300,
    );
}

#[test]
fn founders_can_undo_a_batch_that_exceeds_the_memory_of_every_voter() {
    undo_oversized_settings("training.batch_tokens=2097152", "batches of 2097152 tokens", 200);
}

/// Restarts all nodes with `--max-memory`.
fn limit_memory(workspace: &Workspace, max_megabytes: u64) -> (Vec<NodeEntry>, Vec<Process>) {
    let mut nodes = workspace.read_nodes();
    nodes.iter_mut().for_each(|node| node.command.push(format!("--max-memory={max_megabytes}MB")));
    kill_nodes(&nodes);
    let processes = Vec::from_iter(nodes.iter().map(|node| workspace.restart_node(node)));
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    (nodes, processes)
}

#[test]
fn settings_that_exceed_the_memory_of_a_stage_are_refused() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    let (nodes, _processes) = limit_memory(&workspace, 300);
    wait_until("every memory report", || {
        let ledger = crate::large_datasets::read_node_ledger(&workspace, &nodes[0].data_dir);
        ledger.members.keys().all(|id| ledger.get_memory_report(*id).is_some_and(|report| report.megabytes <= 300))
    });
    for settings in [
        "training.batch_tokens=16777216 training.microbatch_sequences=16",
        "model.sequence_length=1048576 training.batch_tokens=1048576 --from-step 8",
    ] {
        workspace.assert_failure(&format!("propose --data-dir cluster configure {settings}"), "lack the memory");
    }
    propose_action(&workspace, "configure training.batch_tokens=2048");
    propose_action(&workspace, "extend --steps 10");
    workspace.wait_for_status(&nodes[0].data_dir, |status| get_saved_step(status) == 10);
}

#[test]
fn gateways_without_memory_for_their_api_train_a_raised_batch() {
    let workspace = Workspace::new();
    let mut local =
        workspace.spawn_local(&format!("--stages 2 --steps 5 --keep-running --http {}", allocate_address()));
    local.wait_for_output("Rotating and serving");
    propose_action(&workspace, "configure training.batch_tokens=512");
    let (nodes, _processes) = limit_memory(&workspace, 150);
    let gateway = nodes.iter().find(|node| node.data_dir.ends_with("node-000")).unwrap();
    workspace
        .assert_failure(&format!("limit --data-dir {} --max-memory 151MB", gateway.data_dir), "--max-memory is 151 MB");
    propose_action(&workspace, "extend --steps 30");
    let status = workspace.wait_for_status(&gateway.data_dir, |status| get_saved_step(status) == 30);
    assert!(status["warnings"].to_string().contains("with --http"), "{status}");
    assert_eq!(status["stages"][0]["available_replica_count"], 3, "{status}");
}

/// The nodes lower their limits after the proposal, which would otherwise be refused.
fn undo_oversized_settings(settings: &str, expected_reason: &str, max_megabytes: u64) {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    propose_action(&workspace, &format!("configure {settings} --from-step 8"));
    let (nodes, mut processes) = limit_memory(&workspace, max_megabytes);

    propose_action(&workspace, "extend --steps 10");
    wait_for_text(&workspace, &nodes[0].data_dir, "wait_reasons", expected_reason);
    drop(processes.remove(0));
    let _restarted = workspace.restart_node(&nodes[0]);
    workspace.wait_for_status(&nodes[0].data_dir, |status| status["is_registered"] == true);

    propose_action(&workspace, "configure model.sequence_length=32 training.batch_tokens=512");
    let status = workspace.wait_for_status(&nodes[0].data_dir, |status| get_saved_step(status) == 10);
    assert_eq!(status["saved_tokens"], 7 * 256 + 3 * 512);
}

#[test]
fn missing_dataset_is_reported_before_its_step_and_conversations_are_validated() {
    let workspace = Workspace::new();
    let create_record = |index: u32| {
        let prompt = format!("{:08x}", index.wrapping_mul(0x9e37_79b9));
        format!(
            "{}\n",
            serde_json::json!({"messages": [{"role": "user", "content": prompt}, {"role": "assistant", "content": "ok"}]})
        )
    };
    workspace.write_file("chat.jsonl", &String::from_iter((0..2000).map(create_record)));
    workspace.run_successfully("prepare --corpus chat.jsonl --output chat");
    let options = "--stages 2 --steps 5 --keep-running";
    let mut local = workspace.spawn_local(options);
    local.wait_for_output("Rotating and serving");
    for (action, expected_error) in [
        ("dataset chat cluster/dataset=1", "needs a weight"),
        ("dataset chat=1 chat=2", "more than once"),
        ("dataset chat=nan", "positive number"),
        ("dataset chat --uploaded --from-step 5", "at least 6"),
        ("configure model.width=8", "cannot be changed"),
        ("rollback --step 0 --epoch 99", "has epoch 99"),
    ] {
        workspace.assert_failure(&format!("propose {action} --data-dir cluster"), expected_error);
    }

    let voter = &workspace.read_stage_nodes(0)[0].data_dir;
    propose_action(&workspace, "dataset chat --uploaded --from-step 8");
    propose_action(&workspace, "configure model.sequence_length=64 --from-step 8");
    wait_for_text(&workspace, voter, "warnings", "for a scheduled dataset");
    propose_action(&workspace, "extend --steps 80");
    wait_for_text(&workspace, voter, "wait_reasons", "/manifest.json");
    // The proposal copies the dataset first, after which a running cluster could save step 8 before the commit.
    for action in ["pause", "dataset chat --from-step 8", "resume"] {
        propose_action(&workspace, action);
    }
    let status = workspace.wait_for_status(voter, |status| get_saved_step(status) == 80);

    // The random prompts would add 0.65 nats to a mean over all tokens.
    assert!(status["training_loss"].as_f64().unwrap() < 0.3, "{status}");
    let scores = wait_for("a validation", || workspace.query_json("probe --validation-sequences 4", "cluster"));
    // Each sequence has one reply of nine tokens, and six tokens of the next.
    assert_eq!(scores["log_probabilities"].as_array().unwrap().len(), 4 * 15);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    workspace.check_history();
}

#[test]
fn final_validation_keeps_its_size_after_a_change_of_the_sequence_length() {
    let workspace = Workspace::new();
    workspace.write_file("validation.txt", &"validation\n".repeat(30_000));
    let start_run = |step_count: u64| {
        let mut local = workspace
            .spawn_local(&format!("--stages 2 --steps {step_count} --validation-corpus validation.txt --keep-running"));
        local.wait_for_output("Rotating and serving");
        local
    };
    let mut local = start_run(1);
    propose_action(&workspace, "configure model.sequence_length=128");
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    let _local = start_run(3);
    let status =
        workspace.wait_for_status("cluster", |status| status["serving"]["validation"]["position"]["step"] == 3);
    assert_eq!(status["serving"]["validation"]["token_count"], 65_536);
}

/// Prepares the dataset `name` from a corpus that repeats `name`.
fn prepare_named_dataset(workspace: &Workspace, name: &str) {
    workspace.write_file("corpus.txt", &format!("{name}\n").repeat(20_000));
    workspace.run_successfully(&format!("prepare --corpus corpus.txt --output {name}"));
}

#[test]
fn changed_validation_covers_each_dataset_of_a_mixture() {
    let workspace = Workspace::new();
    workspace.append_config("[serving]\nvalidation_interval = '0s'");
    let mut local = workspace.spawn_local("--stages 2 --steps 1 --keep-running");
    local.wait_for_output("Rotating and serving");
    prepare_named_dataset(&workspace, "word");
    propose_action(&workspace, "dataset cluster/dataset=1 word=3");
    propose_action(&workspace, "configure serving.validation_interval=100ms serving.validation_tokens=160");
    propose_action(&workspace, "extend --steps 40");
    let status =
        workspace.wait_for_status("cluster", |status| status["serving"]["validation"]["position"]["step"] == 40);
    let validation = &status["serving"]["validation"];
    let [text_loss, word_loss] = [0, 1].map(|index| validation["dataset_losses"][index].as_f64().unwrap());
    assert!(text_loss > 2.0 && word_loss < 0.5 && validation["token_count"] == 160, "{validation}");
    assert!((validation["loss"].as_f64().unwrap() - 0.25 * text_loss - 0.75 * word_loss).abs() < 1e-9, "{validation}");
}

#[test]
fn chat_template_changes_by_itself_and_with_a_dataset() {
    let workspace = Workspace::new();
    let vocabulary = serde_json::Map::from_iter(('a'..='z').zip(0..).map(|(name, id)| (name.into(), id.into())));
    let model = serde_json::json!({"type": "BPE", "vocab": vocabulary, "merges": []});
    workspace.write_file("tokenizer.json", &serde_json::json!({"version": "1.0", "model": model}).to_string());
    workspace.write_file("corpus.txt", &"abcdefgh".repeat(5000));
    let record =
        serde_json::json!({"messages": [{"role": "user", "content": "a"}, {"role": "assistant", "content": "gh"}]});
    workspace.write_file("chat.jsonl", &format!("{record}\n").repeat(2000));
    for (name, separator) in [("first", "bc"), ("second", "bcdef"), ("invalid", "{{ raise_exception('refused') }}")] {
        let template = format!("{{% for message in messages %}}{{{{ message.content }}}}{separator}{{% endfor %}}");
        workspace.write_file(&format!("{name}.jinja"), &template);
    }
    let mut local = workspace
        .spawn_local("--stages 2 --steps 30 --seed 1 --corpus corpus.txt --tokenizer tokenizer.json --keep-running");
    local.wait_for_output("Rotating and serving");
    let wait_for_reply = |expected: &str| {
        let command = "generate --chat a --temperature 0 --max-tokens 1 --data-dir cluster";
        wait_until(&format!("the reply {expected}"), || workspace.run_successfully(command).trim() == expected);
    };
    workspace.assert_failure("propose configure --chat-template invalid.jinja --data-dir cluster", "refused");
    let has_rotated = |status: &serde_json::Value| status["rotation_count"].as_u64() > Some(0);
    workspace.wait_for_status("cluster", has_rotated);
    propose_action(&workspace, "publish base --step 30");
    let command = "generate --model base --chat a --temperature 0 --max-tokens 1 --data-dir cluster";
    let base_reply = workspace.run_successfully(command).trim().to_owned();
    assert!(base_reply != "d" && base_reply != "g", "base_reply={base_reply}");
    propose_action(&workspace, "configure --chat-template first.jinja");
    wait_for_reply("d");

    for name in ["first", "second"] {
        let options = format!("--tokenizer cluster/dataset --chat-template {name}.jinja --output {name}");
        workspace.run_successfully(&format!("prepare --corpus chat.jsonl {options}"));
    }
    workspace.assert_failure("propose dataset first=1 second=1 --data-dir cluster", "the same --chat-template");
    propose_action(&workspace, "publish tuned --step 30");
    propose_action(&workspace, "dataset cluster/dataset=1 second=1");
    wait_for_reply("g");
    propose_action(&workspace, "dataset second");

    // The restarted gateway reads the template of "base" from the manifest of the replaced dataset.
    let voter = workspace.read_stage_nodes(0).remove(1);
    kill_nodes(std::slice::from_ref(&voter));
    let _restarted = workspace.restart_node(&voter);
    for (name, expected) in [("base", &base_reply[..]), ("tuned", "d")] {
        let command =
            format!("generate --model {name} --chat a --temperature 0 --max-tokens 1 --data-dir {}", voter.data_dir);
        wait_until("an answer", || workspace.run_command(&command).status.success());
        assert_eq!(workspace.run_successfully(&command).trim(), expected);
    }
}

/// Returns the directory in which `node` stores the later dataset `name`.
fn locate_copy(workspace: &Workspace, node: &NodeEntry, name: &str) -> PathBuf {
    let digest = DatasetManifest::read(&workspace.get_path(name)).unwrap().get_digest();
    workspace.get_path(&node.data_dir).join("dataset").join(hex::encode(digest))
}

#[test]
fn nodes_open_the_datasets_of_every_scheduled_mixture_and_of_checkpoints() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    let voters = workspace.read_stage_nodes(0);
    let wait_for_manifest = |name| {
        let path = locate_copy(&workspace, &voters[0], name).join(DatasetManifest::FILE_NAME);
        wait_until(&format!("the manifest of the dataset {name}"), || path.exists());
    };
    for (name, first_step) in [("second", 6), ("third", 8), ("fourth", 1000), ("fifth", 2000)] {
        prepare_named_dataset(&workspace, name);
        propose_action(&workspace, &format!("dataset {name} --from-step {first_step}"));
    }
    wait_for_manifest("fifth");

    propose_action(&workspace, "checkpoint");
    propose_action(&workspace, "extend --steps 10");
    workspace.wait_for_status(&voters[0].data_dir, |status| get_saved_step(status) == 10);
    kill_nodes(&voters[..1]);
    std::fs::remove_dir_all(locate_copy(&workspace, &voters[0], "second")).unwrap();
    let _restarted = workspace.restart_node(&voters[0]);
    wait_for_manifest("second");
}

#[test]
fn restarted_gateway_without_the_first_dataset_serves_while_training_data_is_missing() {
    let workspace = Workspace::new();
    ["second", "third"].into_iter().for_each(|name| prepare_named_dataset(&workspace, name));
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    let voter = workspace.read_stage_nodes(0).remove(0);
    propose_action(&workspace, "dataset second");
    propose_action(&workspace, "extend --steps 10");
    let path = locate_copy(&workspace, &voter, "second").join(DatasetManifest::FILE_NAME);
    wait_until("the manifest of the second dataset", || path.exists());
    workspace.wait_for_status(&voter.data_dir, |status| get_saved_step(status) == 10);
    propose_action(&workspace, "dataset third --uploaded");
    propose_action(&workspace, "extend --steps 20");
    wait_for_text(&workspace, &voter.data_dir, "wait_reasons", "/manifest.json");

    // A node that has joined after the first change has no manifest of the first dataset.
    kill_nodes(std::slice::from_ref(&voter));
    for directory in [workspace.get_path(&voter.data_dir), workspace.get_path("cluster")] {
        std::fs::remove_file(directory.join("dataset").join(DatasetManifest::FILE_NAME)).unwrap();
    }
    let _restarted = workspace.restart_node(&voter);
    let command = format!("generate --data-dir {} abc --max-tokens 4", voter.data_dir);
    wait_until("an answer", || workspace.run_command(&command).status.success());
}

#[test]
fn gateway_without_any_dataset_serves_while_training_data_is_missing() {
    let workspace = Workspace::new();
    prepare_named_dataset(&workspace, "second");
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    let voter = workspace.read_stage_nodes(0).remove(0);
    propose_action(&workspace, "dataset second --uploaded");
    propose_action(&workspace, "extend --steps 10");
    wait_for_text(&workspace, &voter.data_dir, "wait_reasons", "/manifest.json");

    kill_nodes(std::slice::from_ref(&voter));
    std::fs::remove_dir_all(workspace.get_path(&voter.data_dir).join("dataset")).unwrap();
    std::fs::remove_file(workspace.get_path("cluster/dataset").join(DatasetManifest::FILE_NAME)).unwrap();
    let _restarted = workspace.restart_node(&voter);
    let command = format!("generate --data-dir {} abc --max-tokens 4", voter.data_dir);
    wait_until("an answer", || workspace.run_command(&command).status.success());
}

#[test]
fn gateway_without_any_dataset_serves_while_the_first_and_the_present_one_are_missing() {
    let workspace = Workspace::new();
    ["second", "third"].into_iter().for_each(|name| prepare_named_dataset(&workspace, name));
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    let voters = workspace.read_stage_nodes(0);
    propose_action(&workspace, "dataset second");
    propose_action(&workspace, "extend --steps 10");
    for voter in &voters {
        let path = locate_copy(&workspace, voter, "second").join(DatasetManifest::FILE_NAME);
        wait_until("the manifest of the second dataset", || path.exists());
        workspace.wait_for_status(&voter.data_dir, |status| get_saved_step(status) == 10);
    }
    copy_directory(&workspace.get_path("cluster/dataset"), &workspace.get_path("first"));
    // Nodes that have joined after the first change have no manifest of the first dataset.
    for directory in voters.iter().map(|voter| voter.data_dir.as_str()).chain(["cluster"]) {
        std::fs::remove_file(workspace.get_path(directory).join("dataset").join(DatasetManifest::FILE_NAME)).unwrap();
    }
    propose_action(&workspace, "dataset third --uploaded --first-dataset first");
    propose_action(&workspace, "extend --steps 20");
    voters.iter().for_each(|voter| wait_for_text(&workspace, &voter.data_dir, "wait_reasons", "/manifest.json"));

    kill_nodes(&voters[..1]);
    std::fs::remove_dir_all(workspace.get_path(&voters[0].data_dir).join("dataset")).unwrap();
    let _restarted = workspace.restart_node(&voters[0]);
    wait_for_text(&workspace, &voters[0].data_dir, "wait_reasons", "/manifest.json");
    let can_generate = |voter: &NodeEntry| {
        workspace.run_command(&format!("generate --data-dir {} abc --max-tokens 4", voter.data_dir)).status.success()
    };
    wait_until("an answer of another gateway", || can_generate(&voters[1]));
    let deadline = Instant::now() + Duration::from_secs(20);
    wait_until("an answer or the deadline", || can_generate(&voters[0]) || Instant::now() >= deadline);
    assert!(can_generate(&voters[0]), "the restarted gateway has not answered within 20 s");
}
