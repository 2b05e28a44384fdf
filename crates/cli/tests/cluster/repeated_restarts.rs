//! A recovery or an upgrade that is repeated after an unknown outcome starts one generation.

use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::admission::Proposal;

use crate::harness::{Workspace, wait_for};
use crate::released_data::extract_fixture;

/// Executes `propose ACTION` through the node in `directory`, leaves the record of an unknown outcome, and repeats the command.
/// That removes the record, and the last repetition has only the `--id`.
fn repeat_restart(workspace: &Workspace, directory: &str, action: &str) {
    let [first_key, second_key] = [0, 1].map(|index| format!("--key cluster/founders/founder-{index}.key"));
    let command = format!("propose {action} --data-dir {directory} {first_key}");
    let proposal = wait_for("the answers of the nodes", || {
        let output = workspace.run_command(&command);
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    });
    let signed = workspace.run_successfully(&format!("sign --data-dir {directory} {second_key} {proposal}"));
    workspace.run_successfully(&format!("submit --data-dir {directory} {signed}"));
    let id = hex::encode(signed.trim().parse::<Proposal>().unwrap().terms.id);
    std::fs::write(workspace.get_path(directory).join("pending-proposals/proposal-0.txt"), signed).unwrap();

    let output = workspace.run_command(&format!("{command} {second_key}"));
    let notice = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && notice.contains("Nothing new was applied"), "{notice}");
    let output = workspace.run_command(&format!("{command} {second_key} --id {id}"));
    let notice = String::from_utf8_lossy(&output.stderr);
    assert!(notice.contains("was already executed, so nothing has changed"), "{notice}");
    let ledger_index = workspace.query_json("status", directory).unwrap()["ledger_index"].as_u64().unwrap();
    assert_eq!(Ledger::find_generation_number(ledger_index), 1);
}

#[test]
fn repeated_recovery_is_confirmed() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 2 --stages 2 --keep-running");
    local.wait_for_step(2);
    let voters = workspace.read_stage_nodes(0);
    let options = Vec::from_iter(voters.iter().map(|voter| format!("--voter {}", voter.identity))).join(" ");
    repeat_restart(&workspace, &voters[0].data_dir, &format!("recover --accept-loss {options}"));
}

#[test]
fn repeated_upgrade_is_confirmed() {
    let (_lock, workspace) = extract_fixture("v38/crashed");
    let directories = Vec::from_iter((0..9).map(|index| format!("cluster/node-{index:03}")));
    let _nodes = Vec::from_iter(directories.iter().map(|it| workspace.spawn_process(&format!("node --data-dir {it}"))));
    for directory in &directories {
        workspace.wait_for_status(directory, |status| status["wait_reasons"].to_string().contains("propose upgrade"));
    }
    repeat_restart(&workspace, &directories[0], "upgrade");
}
