//! Upgrades a run that a real build of the previous release was training when all of its nodes were killed.

use std::process::Command;

use shapeshift_node::{NodeDirectory, StoppedNode};
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;

use crate::harness::Workspace;

#[test]
#[ignore = "needs a build of release 0.4.0; scripts/check-upgrade.sh runs it"]
fn training_cluster_of_the_previous_release_continues_on_one_ledger() {
    let workspace = Workspace::new();
    let spawn_previous_release = |arguments: &str| {
        let mut command = Command::new(std::env::var_os("SHAPESHIFT_PREVIOUS_BINARY").unwrap());
        command.args(arguments.split_whitespace()).current_dir(workspace.get_path("."));
        workspace.spawn_command(command)
    };
    workspace.append_config("overlap_steps = true\n[codec]\nwhitening_threshold = 0");
    let options = "--config config.toml --steps 1000000 --rotation-interval 1s --link 100mbit,20ms";
    let mut local = spawn_previous_release(&format!("local --data-dir cluster {options}"));
    local.wait_for_step(1);
    let nodes = workspace.read_nodes();
    // A voter and a replica of the last stage miss the later entries.
    let lagging_nodes = [0, 2].map(|stage_index| workspace.read_stage_nodes(stage_index)[2].clone());
    lagging_nodes.iter().for_each(|node| node.kill_process());
    spawn_previous_release("propose account alice --api-key-file alice.key --deposit 70 --data-dir cluster")
        .wait_for_success();
    local.wait_for_step(local.get_reported_step() + 20);
    let saved_step = local.get_reported_step();
    let is_running = |data_dir: &String| lagging_nodes.iter().all(|lagging| lagging.data_dir != *data_dir);
    nodes.iter().filter(|node| is_running(&node.data_dir)).for_each(|node| node.kill_process());

    let late_node = &lagging_nodes[1];
    let early_nodes = nodes.iter().filter(|node| node.data_dir != late_node.data_dir);
    let mut processes = Vec::from_iter(early_nodes.map(|node| workspace.spawn_process(&node.command[1..].join(" "))));
    workspace.wait_for_status(&nodes[0].data_dir, |status| status["saved_step"].as_u64() > Some(saved_step + 10));
    let mut outdated = spawn_previous_release(&late_node.command[1..].join(" "));
    assert_eq!(outdated.wait_for_exit().code(), Some(13));
    assert!(outdated.read_output().contains(&format!("the run uses protocol version {PROTOCOL_VERSION}")));
    processes.push(workspace.spawn_process(&late_node.command[1..].join(" ")));
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));

    workspace.run_successfully("propose reverse-deposit alice 20 --data-dir cluster");
    assert_eq!(workspace.query_json("usage", "cluster").unwrap()["members"][0]["balance"], 50);
    workspace.run_successfully("propose pause --data-dir cluster");
    let ledgers = crate::harness::wait_for("one ledger index", || {
        let read_ledger =
            |data_dir: &String| StoppedNode::read(&NodeDirectory(data_dir.into())).unwrap().unwrap().ledger;
        let ledgers = Vec::from_iter(nodes.iter().map(|node| read_ledger(&node.data_dir)));
        ledgers.iter().all(|ledger| ledger.index == ledgers[0].index).then_some(ledgers)
    });
    let texts = Vec::from_iter(ledgers.iter().map(|ledger| ledger.to_bytes().escape_ascii().to_string()));
    texts.iter().for_each(|text| assert_eq!(*text, texts[0]));
    workspace.check_history();
}
