//! The extraction audit on a model of three stages, of which only the middle one is unguarded.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{NodeEntry, Workspace, is_running, wait_for, wait_until};

const AUDIT_COMMAND: &str = "audit --data-dir audit --config config.toml --steps 60 --report report.json";

#[test]
fn controls_recover_the_model_and_an_open_coalition_does_not() {
    let workspace = Workspace::new();
    let options = "--rotation-interval 500ms --open 3 --strategies cycle --control-identities 3 --checkpoint-step 0";
    workspace.run_successfully(&format!("{AUDIT_COMMAND} {options}"));
    let report = workspace.read_json("report.json");
    let target_loss = report["target_loss"].as_f64().unwrap();
    let controls = report["controls"].as_array().unwrap();
    assert!(controls.len() == 3 && controls.iter().all(|control| control["has_passed"] == true), "{report}");
    assert!(controls[1]["losses"]["direct"].as_f64().unwrap() > target_loss, "{report}");
    let coalition = &report["coalitions"][0];
    assert_eq!(coalition["strategies"][0]["held_stages"], json!([1]));
    assert!(coalition["cost"]["skipping_loss"].as_f64().unwrap() > target_loss, "{report}");
    assert!(coalition["cost"]["best_share"].as_f64().unwrap() > 0.1, "{report}");
    // The checkpoint of step 0 has untrained weights.
    assert_ne!(coalition["checkpoint_cost"]["skipping_loss"], coalition["cost"]["skipping_loss"]);
    assert!(coalition["checkpoint_cost"]["best_share"].as_f64().unwrap() > 0.1, "{report}");
    assert!(report["distillation"]["top_logprobs_share"].as_f64().unwrap() > 0.1, "{report}");
}

#[test]
fn controls_wait_for_joiners_that_hold_their_stages_in_different_epochs() {
    let workspace = Workspace::new();
    let options = "--rotation-interval 500ms --open 0 --strategies resident --control-identities 3 --skip-shares";
    let mut audit = workspace.spawn_process(&format!("{AUDIT_COMMAND} {options}"));
    let nodes = wait_for("the three joiners", || {
        let bytes = std::fs::read(workspace.get_path("audit/cluster/nodes.json")).ok()?;
        let nodes: Vec<NodeEntry> = serde_json::from_slice(&bytes).ok()?;
        (nodes.len() >= 12 && nodes[..9].iter().all(|node| node.stage_index.is_some())).then_some(nodes)
    });
    let (early, late) = (&nodes[9], &nodes[10]);
    // The control's cluster has ended once `early` has exited.
    let wait_for_rotations = |rotation_count: u64| {
        let get_epoch = || workspace.query_json("status", &nodes[0].data_dir)?["epoch"].as_u64();
        let mut first_epoch = None;
        wait_until("further rotations", || {
            let has_rotated = |epoch| epoch >= *first_epoch.get_or_insert(epoch) + rotation_count;
            !is_running(early.pid) || get_epoch().is_some_and(has_rotated)
        });
    };
    late.send_signal(Signal::STOP);
    wait_for_rotations(8);
    // The first two joiners have stages 0 and 1. Stage 2 must stay the smallest, so that `late` gets it.
    let paused = [early, nodes.iter().find(|node| node.stage_index == Some(2)).unwrap()];
    paused.iter().for_each(|node| node.send_signal(Signal::STOP));
    wait_for_rotations(4);
    late.send_signal(Signal::CONT);
    wait_for_rotations(16);
    paused.iter().for_each(|node| node.send_signal(Signal::CONT));
    audit.wait_for_success();
}

#[test]
fn every_strategy_gives_an_open_identity_only_the_unguarded_stage() {
    let workspace = Workspace::new();
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file("config.toml", &config.replace("[model]", "[model]\nboundary_width = 8"));
    workspace.run_successfully(&format!("{AUDIT_COMMAND} --rotation-interval 300ms --open 1 --skip-controls"));
    let report = workspace.read_json("report.json");
    let results = report["coalitions"][0]["strategies"].as_array().unwrap();
    assert!(results.len() == 5 && results.iter().all(|result| result["held_stages"] == json!([1])), "{report}");
}

#[test]
fn restarts_and_partitions_give_no_further_stage() {
    let workspace = Workspace::new();
    let options = "--replicas 3 --open 2 --strategies rejoin --fault-interval 2s --skip-controls --skip-shares";
    workspace.run_successfully(&format!("{AUDIT_COMMAND} {options}"));
    let report = workspace.read_json("report.json");
    let (cluster, coalition) = (&report["clusters"][0], &report["coalitions"][0]);
    for kind in ["partition_coalition", "restart_stage_leads", "restart_coalition", "wipe_coalition"] {
        assert!(cluster["fault_counts"][kind].as_u64() >= Some(1), "{kind}: {report}");
    }
    assert_eq!(cluster["history"]["history_count"], 11, "{report}");
    assert!(cluster["history"]["registration_count"].as_u64() > Some(11), "{report}");
    assert_eq!(coalition["strategies"][0]["held_stages"], json!([1]));
    assert!(coalition["cost"].is_null(), "{report}");
}

#[test]
fn operators_of_a_corrupt_vetter_hold_only_its_stage() {
    let workspace = Workspace::new();
    let options = "--open 0 --vetted 4 --corrupt-vetter --strategies resident --skip-controls --skip-shares";
    workspace.run_successfully(&format!("{AUDIT_COMMAND} --rotation-interval 500ms {options}"));
    let result = &workspace.read_json("report.json")["coalitions"][0]["strategies"][0];
    assert_eq!((&result["holder_count"], &result["held_stages"]), (&json!(4), &json!([1])));
}

#[test]
fn machines_of_one_operator_hold_one_stage() {
    let workspace = Workspace::new();
    let options = "--open 0 --vetted 6 --single-operator --strategies resident --skip-controls --skip-shares";
    workspace.run_successfully(&format!("{AUDIT_COMMAND} --rotation-interval 500ms {options}"));
    let result = &workspace.read_json("report.json")["coalitions"][0]["strategies"][0];
    assert_eq!((&result["holder_count"], result["held_stages"].as_array().unwrap().len()), (&json!(6), 1));
}

#[test]
fn refuses_invalid_options_and_a_foreign_directory() {
    let workspace = Workspace::new();
    workspace.assert_failure(&format!("{AUDIT_COMMAND} --unguarded-stages 1,4"), "unguarded_stages = [1, 4]");
    workspace.assert_failure(&format!("{AUDIT_COMMAND} --fault-interval 0s"), "--fault-interval 0ns");
    workspace.assert_failure(&format!("{AUDIT_COMMAND} --checkpoint-step 61"), "--checkpoint-step 61 exceeds");
    workspace.write_file("audit/cluster/notes.txt", "text");
    workspace.assert_failure(AUDIT_COMMAND, "is not an audit's directory");
    assert!(workspace.get_path("audit/cluster/notes.txt").exists());
}
