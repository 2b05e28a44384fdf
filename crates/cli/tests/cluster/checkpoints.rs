//! Checkpoints, rollbacks and divergence.

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_protocol::ledger::admission::InvitationToken;

use crate::harness::{NodeEntry, Workspace, send_signal, wait_for, wait_until};
use crate::outages::ENDLESS_RUN;
use crate::restarts::{back_up_disks, get_saved_step, kill_nodes, restore_disks};

/// Returns the step that answers, and its log-probabilities.
pub fn probe_model(workspace: &Workspace) -> (u64, Vec<f64>) {
    let probe = wait_for("a probe", || workspace.query_json("probe", "cluster"));
    (probe["step"].as_u64().unwrap(), serde_json::from_value(probe["log_probabilities"].clone()).unwrap())
}

#[track_caller]
pub fn assert_same_probe(workspace: &Workspace, (expected_step, expected): &(u64, Vec<f64>)) {
    let (step, actual) = probe_model(workspace);
    assert_eq!((step, actual.len()), (*expected_step, expected.len()));
    assert!(actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() < 1e-3));
}

pub fn propose_action(workspace: &Workspace, action: &str) {
    workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
}

pub fn has_checkpoint(status: &Value, step: u64, min_holder_count: usize) -> bool {
    let mut checkpoints = status["checkpoints"].as_array().into_iter().flatten();
    checkpoints.any(|checkpoint| checkpoint["step"] == step && checkpoint["min_holder_count"] == min_holder_count)
}

#[test]
fn one_backup_of_a_pinned_checkpoint_rescues_a_lost_stage() {
    let workspace = Workspace::new();
    workspace.append_config("[checkpoints]\ninterval_steps = 3");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(4);
    ["pause", "checkpoint"].iter().for_each(|action| propose_action(&workspace, action));
    let (probe, nodes) = (probe_model(&workspace), workspace.read_stage_nodes(1));
    let step = probe.0;
    workspace.wait_for_status("cluster", |status| has_checkpoint(status, step, 3));
    back_up_disks(&nodes[..1], "old");
    propose_action(&workspace, "resume");
    local.wait_for_step(step + 15);
    propose_action(&workspace, "pause");
    workspace.assert_failure("propose rollback --step 1 --data-dir cluster", "step 1 is not among");

    kill_nodes(&nodes);
    restore_disks(&nodes[..1], "old");
    nodes[1..]
        .iter()
        .flat_map(crate::disks::list_state_directories)
        .for_each(|path| std::fs::remove_dir_all(path).unwrap());
    let _nodes = Vec::from_iter(nodes.iter().map(|node| workspace.restart_node(node)));
    nodes
        .iter()
        .for_each(|node| drop(workspace.wait_for_status(&node.data_dir, |status| status["is_registered"] == true)));
    workspace.wait_for_status("cluster", |status| has_checkpoint(status, step, 1));
    propose_action(&workspace, &format!("rollback --step {step} --skip-steps 2"));
    assert_eq!(get_saved_step(&workspace.wait_for_status("cluster", |_| true)), step);
    assert_same_probe(&workspace, &probe);
    workspace.wait_for_status("cluster", |status| has_checkpoint(status, step, 3));
    propose_action(&workspace, "resume");
    workspace.wait_for_progress("cluster");
    workspace.check_history();
}

/// Loses a stage with a third of the validators, and calls `roll_back` with the step that a departed member holds.
fn revive_stage_from_departed_member(roll_back: impl FnOnce(&Workspace, u64)) {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"8s\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 3"));
    local.wait_for_step(2);
    ["pause", "checkpoint"].iter().for_each(|action| propose_action(&workspace, action));
    let step = probe_model(&workspace).0;
    let spawn_volunteer = |name: &str| {
        let identity = workspace.run_successfully(&format!("keygen --output {name}.key"));
        let token = workspace.run_successfully(&format!("invite --data-dir cluster --vetted {identity}"));
        assert!(token.parse::<InvitationToken>().unwrap().anchor.is_some());
        workspace
            .spawn_process(&format!("node --data-dir {name} --key {name}.key --listen 127.0.0.1:0 --invite {token}"))
    };
    let join_and_leave = |name: String| {
        let mut process = spawn_volunteer(&name);
        let stage_index = workspace.wait_for_available_replica(&name)["stage_index"].as_u64().unwrap() as usize;
        wait_until("the checkpoint's file", || {
            let names = std::fs::read_dir(workspace.get_path(&name).join("state")).unwrap().flatten();
            let mut names = names.map(|entry| entry.file_name().to_string_lossy().into_owned());
            names.any(|name| name.starts_with(&format!("checkpoint-stage-{step}-")) && name.ends_with(".archive"))
        });
        send_signal(process.get_id(), Signal::TERM);
        process.wait_for_success();
        (stage_index > 0).then_some((name, stage_index))
    };
    let (name, stage_index) = (0..).map(|index| format!("departed-{index}")).find_map(join_and_leave).unwrap();
    propose_action(&workspace, "resume");
    local.wait_for_step(step + 5);

    kill_nodes(&workspace.read_stage_nodes(stage_index));
    workspace.wait_for_status("cluster", |status| status["wait_reasons"].to_string().contains("no reachable replica"));
    let _restored = workspace.spawn_process(&format!("node --data-dir {name}"));
    workspace.wait_for_status(&name, |status| status["is_registered"] == true);
    roll_back(&workspace, step);
    let _volunteers = ["first", "second"].map(spawn_volunteer);
    workspace.wait_for_progress("cluster");
    workspace.check_history();
}

#[test]
fn backup_of_a_departed_member_rescues_a_third_of_the_validators() {
    revive_stage_from_departed_member(|workspace, step| propose_action(workspace, &format!("rollback --step {step}")));
}

#[test]
fn rollback_that_is_repeated_during_its_recovery_applies_once() {
    revive_stage_from_departed_member(|workspace, step| {
        let command = format!("propose rollback --step {step} --data-dir cluster");
        let mut process = workspace.spawn_process(&command);
        process.wait_for_output("A third of the validators");
        send_signal(process.get_id(), Signal::KILL);
        process.wait_for_exit();
        workspace.assert_exit_code(&command, &[0], "an earlier attempt whose outcome was unknown: roll back");
        // The kill can interrupt the write of a record, whose temporary file has no extension and is never read.
        let paths = workspace.get_path("cluster/pending-proposals").read_dir().unwrap().map(|it| it.unwrap().path());
        let records = Vec::from_iter(paths.filter(|path| path.extension().is_some()));
        assert!(records.is_empty(), "{records:?}");
    });
}

#[test]
fn rollback_with_an_executed_id_adds_the_missing_recovery() {
    revive_stage_from_departed_member(|workspace, step| {
        let command = format!("propose rollback --step {step} --id revival --data-dir cluster");
        let proposals = workspace.run_successfully(&format!("{command} --key cluster/founders/founder-0.key"));
        let rollback =
            workspace.run_successfully(&format!("sign --data-dir cluster {}", proposals.lines().next().unwrap()));
        workspace.run_successfully(&format!("submit --data-dir cluster {rollback}"));
        workspace.assert_exit_code(&command, &[0], "A third of the validators");
        workspace.assert_failure(&command, "already executed");
    });
}

#[test]
fn rollback_and_its_recovery_pass_through_sign_and_submit() {
    revive_stage_from_departed_member(|workspace, step| {
        let options = |index| format!("--data-dir cluster --key cluster/founders/founder-{index}.key");
        let proposals = workspace.run_successfully(&format!("propose rollback --step {step} {}", options(0)));
        assert_eq!(proposals.lines().count(), 2);
        let proposals = workspace.run_successfully(&format!("sign {} {proposals}", options(1)));
        workspace.run_successfully(&format!("submit --data-dir cluster {proposals}"));
    });
}

#[test]
fn first_recovery_command_succeeds_from_one_backup_of_stage_0() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(4);
    ["pause", "checkpoint"].iter().for_each(|action| propose_action(&workspace, action));
    let (probe, voters) = (probe_model(&workspace), workspace.read_stage_nodes(0));
    let (step, NodeEntry { identity, data_dir, .. }) = (probe.0, &voters[0]);
    workspace.wait_for_status(data_dir, |status| has_checkpoint(status, step, 3));
    back_up_disks(&voters[..1], "old");
    propose_action(&workspace, "resume");
    local.wait_for_step(step + 15);
    propose_action(&workspace, "pause");

    kill_nodes(&voters);
    restore_disks(&voters[..1], "old");
    let _voter = workspace.restart_node(&voters[0]);
    workspace.wait_for_status(data_dir, |status| status["stage_index"] == 0);
    propose_action(&workspace, &format!("recover --voter {identity}"));
    propose_action(&workspace, &format!("rollback --step {step}"));
    // A verified answer needs two operators in stage 0.
    let _joiner = crate::quorums::spawn_joiner(&workspace, "joiner", true);
    assert_same_probe(&workspace, &probe);
}

#[test]
fn diverged_run_serves_a_good_checkpoint_and_finishes_with_a_lower_rate() {
    let workspace = Workspace::new();
    workspace.append_config("[optimizer]\nhead_learning_rate = 100\nwarmup_fraction = 1");
    let mut local = workspace.spawn_local("--stages 2 --steps 100 --seed 1");
    assert!(!local.wait_for_exit().success());
    assert!(local.read_output().contains("has diverged"), "{}", local.read_output());
    assert!(get_saved_step(&workspace.read_json("report.json")) < 100);

    let mut local = workspace.spawn_local("--stages 2 --steps 100 --seed 1 --keep-running");
    local.wait_for_output("the loss rose from");
    let status = workspace.wait_for_status("cluster", |status| status["is_paused"] == true);
    let probe @ (step, _) = &probe_model(&workspace);
    let loss = -probe.1.iter().sum::<f64>() / probe.1.len() as f64;
    assert!(*step < get_saved_step(&status) && loss < status["training_loss"].as_f64().unwrap(), "{loss}: {status}");
    assert!(status["wait_reasons"].to_string().contains(&format!("rollback --step {step}`")), "{status}");

    // A restarted replica that removals leave alone in an unretired set rules out a recovery only if it is verified.
    for node in workspace.read_stage_nodes(1) {
        workspace.wait_for_status(&node.data_dir, |status| status["confirmed_step"].is_u64());
    }
    // Newcomers replace every member of the last stage that has written the checkpoint.
    let replace_node = |node: NodeEntry| {
        propose_action(&workspace, &format!("remove {}", node.identity));
        let name = &node.identity[..8];
        let identity = workspace.run_successfully(&format!("keygen --output {name}.key"));
        let token = workspace.run_successfully(&format!("invite --data-dir cluster --vetted {identity}"));
        let process = workspace
            .spawn_process(&format!("node --data-dir {name} --key {name}.key --listen 127.0.0.1:0 --invite {token}"));
        assert_eq!(workspace.wait_for_available_replica(name)["stage_index"], 1);
        workspace.wait_for_status(name, |status| has_checkpoint(status, *step, 3));
        process
    };
    let _newcomers = Vec::from_iter(workspace.read_stage_nodes(1).into_iter().map(replace_node));
    propose_action(&workspace, &format!("rollback --step {step}"));
    workspace.wait_for_status("cluster", |status| get_saved_step(status) == *step && status["divergence"].is_null());
    assert_same_probe(&workspace, probe);

    // With a lower rate the run finishes, and its report has each step of the new timeline once.
    ["learning-rate --factor 0.03", "resume"].iter().for_each(|action| propose_action(&workspace, action));
    local.wait_for_output("Rotating and serving");
    let report = workspace.read_json("report.json");
    assert!(report["validation_loss"].as_f64().unwrap() < 4.0, "{report}");
    assert_eq!(report["loss_curve"].as_array().unwrap().iter().filter(|loss| loss.is_number()).count(), 100);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    workspace.check_history();
}

#[test]
fn run_that_reaches_a_containment_limit_continues_once_that_is_raised() {
    let workspace = Workspace::new();
    workspace.append_config("[containment]\nmax_activation_rms = 1.5");
    let mut local = workspace.spawn_local("--stages 2 --steps 60 --seed 1 --keep-running");
    local.wait_for_output("exceed containment.max_activation_rms");
    let status = workspace.wait_for_status("cluster", |status| status["stages"][0]["available_replica_count"] == 3);
    assert!(get_saved_step(&status) > 0, "{status}");
    ["configure containment.max_activation_rms=1e6", "resume"]
        .iter()
        .for_each(|action| propose_action(&workspace, action));
    local.wait_for_step(60);
    workspace.check_history();
}

#[test]
fn replaced_rollback_is_reported_as_cancelled() {
    let workspace = Workspace::new();
    workspace.append_config("[checkpoints]\ninterval_steps = 2");
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    workspace.wait_for_status("cluster", |status| has_checkpoint(status, 2, 3) && has_checkpoint(status, 4, 3));
    propose_action(&workspace, "pause");
    let suspended_nodes = &workspace.read_stage_nodes(1)[..2];
    suspended_nodes.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    let [mut first, mut second] = [4, 2].map(|step| {
        let process = workspace.spawn_process(&format!("propose rollback --step {step} --data-dir cluster"));
        let reason = format!("to load step {step}");
        workspace.wait_for_status("cluster", |status| status["wait_reasons"].to_string().contains(&reason));
        process
    });
    suspended_nodes.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    second.wait_for_success();
    assert_eq!(first.wait_for_exit().code(), Some(1));
    assert!(first.read_output().contains("cancelled by a later rollback to step 2"), "{}", first.read_output());
    workspace.wait_for_status("cluster", |status| get_saved_step(status) == 2);
}

/// The link makes a step take several seconds, so the eight steps that check the checkpoint exceed a submission's timeout.
#[test]
fn publication_of_the_saved_step_waits_for_long_steps() {
    let workspace = Workspace::new();
    let model = "stage_count = 2, width = 64, ffn_width = 64, head_count = 2, sequence_length = 64";
    let training = "batch_tokens = 24576, microbatch_sequences = 8, overlap_steps = true, max_steps_in_flight = 8";
    workspace.write_file("config.toml", &format!("model = {{ {model} }}\ntraining = {{ {training} }}"));
    let _local = workspace.spawn_local("--steps 1000000 --rotation-interval 1s --link 1mbit,20ms");
    let output = wait_for("a publication that names the saved step in time", || {
        let status = workspace.wait_for_status("cluster", |status| {
            status["rotation_count"].as_u64() > Some(0) && status["saved_step"].as_u64() > Some(0)
        });
        let output =
            workspace.run_command(&format!("propose publish base --step {} --data-dir cluster", status["saved_step"]));
        Some(String::from_utf8(output.stderr).unwrap()).filter(|output| !output.contains("cannot publish"))
    });
    assert!(output.contains("waiting for the losses of later steps") && output.contains("Committed"), "{output}");
}
