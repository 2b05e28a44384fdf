//! A recovery from minorities loses a confirmed deposit, and the founders replay it by its ID.

use crate::harness::{NodeEntry, Process, Workspace, wait_for};
use crate::outages::ENDLESS_RUN;
use crate::restarts::kill_nodes;

const FOUNDER_KEYS: &str = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";
const DEPOSIT: &str = "account alice --deposit 5000";

/// Returns the run, the account's ID, and two sides: one node of each stage, and the others, which alone have `DEPOSIT`.
fn deposit_behind_partition(workspace: &Workspace) -> (Process, serde_json::Value, [Vec<NodeEntry>; 2]) {
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(1);
    let propose_action = |action: &str| workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    for action in ["account alice --api-key-file alice.key --deposit 100", "rotation-interval 1h", "pause"] {
        propose_action(action);
    }
    let billing_key = workspace.run_successfully("keygen --output billing.key");
    propose_action(&format!("billing-key {billing_key} --allowance 1000"));
    let account_id = workspace.query_json("usage", "cluster").unwrap()["members"][0]["account_id"].take();
    let stages = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index));
    let [minority, majority] = [0..1, 1..3].map(|range| [&stages[0][range.clone()], &stages[1][range]].concat());
    for node in &minority {
        workspace.wait_for_status(&node.data_dir, |status| {
            let held = &status["held_position"];
            status["is_paused"] == true && held["step"] == status["saved_step"] && held["epoch"] == status["epoch"]
        });
    }
    minority.iter().for_each(|node| crate::outages::set_partition(node, 1));
    workspace.run_successfully(&format!("propose {DEPOSIT} --data-dir {} {FOUNDER_KEYS}", majority[0].data_dir));
    (local, account_id, [minority, majority])
}

#[test]
fn deposit_that_a_recovery_has_lost_is_listed_and_replayed_once() {
    let workspace = Workspace::new();
    let (_local, account_id, [minority, majority]) = deposit_behind_partition(&workspace);
    let propose_action = |action: &str| workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    let create_top_up = |directory: &str, id: &str| {
        let account = account_id.as_str().unwrap();
        format!("top-up --data-dir {directory} --billing-key billing.key --account {account} --deposit 30 --id {id}")
    };
    let top_up_output = workspace.run_command(&create_top_up(&majority[0].data_dir, "transfer-1"));
    kill_nodes(&majority);

    let invitee = workspace.run_successfully("keygen --output early.key");
    let early_invitation = workspace.run_successfully(&format!("invite --data-dir cluster --vetted {invitee}"));
    let report = propose_action("recover --dry-run");
    for expected in [&format!("--voter {}", minority[0].identity), "Next generation: 1", "needs --accept-loss"] {
        assert!(report.contains(expected), "{report}");
    }
    assert!(majority.iter().all(|node| report.contains(&format!(": {}", node.identity))), "{report}");
    let recovery = format!("recover --voter {}", minority[0].identity);
    let output = workspace.run_command(&format!("propose {recovery} --data-dir cluster"));
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("cannot recover") && error.contains("--accept-loss"), "{error}");
    assert!(!error.contains("is unknown"), "{error}");
    propose_action(&format!("{recovery} --accept-loss"));
    let get_balance = || workspace.query_json("usage", "cluster").unwrap()["members"][0]["balance"].clone();
    assert_eq!(get_balance(), 100);

    minority.iter().for_each(|node| crate::outages::set_partition(node, 0));
    let returned = Vec::from_iter(majority.iter().map(|node| workspace.restart_node(node)));
    let find_lost_ids = |status: &serde_json::Value| {
        let mut warnings = status["warnings"].as_array()?.iter().filter_map(|warning| warning.as_str());
        Some(warnings.find(|warning| warning.contains("with its --id"))?.rsplit_once(": ")?.1.to_owned())
    };
    let directory = &majority[0].data_dir;
    let commands = wait_for("the lost deposits' IDs", || find_lost_ids(&workspace.query_json("status", directory)?));
    majority.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    drop(returned);
    let _restarted = Vec::from_iter(majority.iter().map(|node| workspace.restart_node(node)));
    assert_eq!(find_lost_ids(&workspace.wait_for_available_replica(directory)), Some(commands.clone()));
    let [id, top_up_id] = ["propose --id ", "top-up --id "]
        .map(|prefix| commands.split(", ").find_map(|command| command.strip_prefix(prefix)).expect(&commands));
    assert!(String::from_utf8_lossy(&top_up_output.stderr).contains(top_up_id), "{top_up_output:?}");
    workspace.run_successfully(&create_top_up("cluster", top_up_id));
    workspace.assert_failure(&create_top_up("cluster", "transfer-1"), "already executed");
    propose_action(&format!("{DEPOSIT} --id {id}"));
    workspace.assert_failure(&format!("propose {DEPOSIT} --id {id} --data-dir cluster"), "already executed");
    assert_eq!(get_balance(), 5130);
    workspace.wait_for_status(directory, |status| find_lost_ids(status).is_none());

    // The lost entries may have spent an earlier invitation.
    workspace.assert_exit_code(
        &format!("node --data-dir early --key early.key --invite {early_invitation}"),
        &[12],
        "--generation 1",
    );
    let _joiner = crate::quorums::spawn_joiner(&workspace, "joiner", true);
    workspace.wait_for_available_replica("joiner");
}

#[test]
fn removed_node_prints_its_lost_deposit() {
    let workspace = Workspace::new();
    let (_local, _, [minority, majority]) = deposit_behind_partition(&workspace);
    kill_nodes(&majority);
    for action in
        [format!("recover --voter {} --accept-loss", minority[0].identity), format!("remove {}", majority[0].identity)]
    {
        workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    }
    minority.iter().for_each(|node| crate::outages::set_partition(node, 0));
    let mut removed = workspace.restart_node(&majority[0]);
    assert_eq!(removed.wait_for_exit().code(), Some(11));
    let output = removed.read_output();
    assert!(output.contains("has lost 1 deposits") && output.contains("deposited 5000"), "{output}");
}
