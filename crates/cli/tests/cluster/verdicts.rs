//! Replicas with wrong results or false accusations are removed without the founders.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::Value;
use shapeshift_node::{NodeDirectory, NodeSettings};

use crate::harness::{Workspace, send_signal, wait_for, wait_until};

/// Wherever the two faulty nodes are placed, every stage keeps an honest majority.
const SCENARIO: &str = r#"
replicas = 5
compute = [
    { weight = 13 },
    { fault = { kind = "sign_flip", result = "weight_gradient", first_step = 5 } },
    { fault = { kind = "false_accusation" } },
]
"#;

#[test]
fn remove_exactly_the_faulty_nodes_and_cancel_their_credit() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", SCENARIO);
    // Measured routes can leave a faulty node without work, and so without a wrong result.
    workspace.append_config(r#"routing = "random""#);
    let mut local = workspace.spawn_local("--scenario scenario.toml --steps 100000 --rotation-interval 1s");
    let status = workspace.wait_for_status("cluster", |status| {
        let verdicts = status["verification"]["verdicts"].as_array().into_iter().flatten();
        verdicts.filter(|verdict| verdict["is_removed"] == true).count() >= 2
    });
    local.wait_for_step(status["saved_step"].as_u64().unwrap() + 5);
    let index_by_identity = |rows: &Value| -> BTreeMap<String, Value> {
        rows.as_array().unwrap().iter().map(|row| (row["identity"].as_str().unwrap().into(), row.clone())).collect()
    };
    let verdicts = index_by_identity(&status["verification"]["verdicts"]);
    let usage = wait_for("the usage report", || workspace.query_json("usage", "cluster"));
    let volunteers = index_by_identity(&usage["volunteers"]);
    assert_eq!(verdicts.len(), 2, "{verdicts:?}");
    let directories = std::fs::read_dir(workspace.get_path("cluster")).unwrap();
    let faulty_nodes = directories
        .map(|entry| NodeDirectory(entry.unwrap().path()))
        .filter_map(|directory| Some((NodeSettings::read(&directory).ok()?.supervision?.arithmetic_fault?, directory)));
    let faulty_nodes = Vec::from_iter(faulty_nodes);
    assert_eq!(faulty_nodes.len(), 2);
    for (fault, directory) in faulty_nodes {
        let identity = workspace.run_successfully(&format!("keygen --show {}", directory.get_key_path().display()));
        let offense = &verdicts[identity.trim()]["offense"];
        assert_eq!(offense["is_false_accusation"], fault.result.is_none());
        // An abort can make the faulty node repeat the two unsaved steps before its first.
        assert!(offense["step"].as_u64().unwrap() + 2 >= fault.first_step, "{offense}");
        assert!(volunteers.get(identity.trim()).is_none_or(|volunteer| volunteer["share"] == 0.0), "{usage}");
        workspace.wait_for_status(directory.0.to_str().unwrap(), |status| status["is_running"] == false);
    }
}

#[test]
fn local_continues_after_a_removal_before_its_first_status() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", SCENARIO);
    workspace.append_config(r#"routing = "random""#);
    let mut local = workspace.spawn_local("--scenario scenario.toml --steps 100000");
    let directories = Vec::from_iter((0..15).map(|index| format!("cluster/node-{index:03}")));
    wait_until("the start of the last node", || workspace.get_path(&directories[14]).join("log.jsonl").exists());
    send_signal(local.get_id(), Signal::STOP);
    workspace.wait_for_status(&directories[0], |status| status["saved_step"].as_u64() > Some(0));
    let has_exited = |directory: &String| {
        workspace.query_json("status", directory).is_some_and(|status| status["is_running"] == false)
    };
    wait_until("the exit of a removed node", || directories.iter().any(has_exited));
    send_signal(local.get_id(), Signal::CONT);
    local.wait_for_output("the identity was removed from the run");
    local.wait_for_step(local.get_reported_step() + 5);
}
