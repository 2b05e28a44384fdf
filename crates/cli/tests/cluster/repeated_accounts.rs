//! An account name, an API key and a payment's reference are each used once, whoever signs the command.

use crate::founders::generate_key;
use crate::harness::{Process, Workspace};

const FOUNDERS: &str = "--data-dir cluster";
const TREASURER: &str = "--data-dir cluster --key treasurer.key";

fn start_run_with_treasurer() -> (Workspace, Process) {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 2 --stages 2 --keep-running");
    local.wait_for_step(2);
    workspace.run_successfully(&format!("propose treasurer {} {FOUNDERS}", generate_key(&workspace, "treasurer")));
    (workspace, local)
}

#[test]
fn creation_never_joins_an_existing_account() {
    let (workspace, _local) = start_run_with_treasurer();
    workspace.run_successfully(&format!("treasury account bob --create --api-key-file bob {TREASURER}"));
    workspace.run_successfully(&format!("propose account alice --create --api-key-file alice {FOUNDERS}"));
    for name in ["alice", "bob"] {
        let creation = format!("account {name} --create --api-key-file other");
        workspace.assert_failure(&format!("propose {creation} {FOUNDERS}"), "exists");
        workspace.assert_failure(&format!("treasury {creation} {TREASURER}"), "exists");
        assert!(!workspace.get_path("other").exists());
    }
    let keys = "--key cluster/founders/founder-0.key --key cluster/founders/founder-1.key";
    let proposal = workspace.run_successfully(&format!(
        "propose account alice --create --api-key-file other --genesis cluster/genesis.json {keys}"
    ));
    workspace.assert_failure(&format!("submit {FOUNDERS} {proposal}"), "exists");
    workspace.run_successfully(&format!("treasury account bob --create --api-key-file bob {TREASURER}"));
}

#[test]
fn revoked_api_key_never_becomes_valid_again() {
    let (workspace, _local) = start_run_with_treasurer();
    for (key_file, revocation) in [
        ("first", format!("propose account bob --revoke-keys {FOUNDERS}")),
        ("second", format!("propose account bob --revoke-keys --api-key-file replacement {FOUNDERS}")),
        ("third", format!("treasury revoke-key --api-key-file third {TREASURER}")),
    ] {
        let addition = format!("account bob --api-key-file {key_file}");
        workspace.run_successfully(&format!("treasury {addition} {TREASURER}"));
        workspace.run_successfully(&revocation);
        workspace.assert_failure(&format!("treasury {addition} {TREASURER}"), "was revoked");
        workspace.assert_failure(&format!("propose {addition} {FOUNDERS}"), "was revoked");
    }
}

#[test]
fn payment_counts_once_for_the_founders_and_a_billing_key() {
    let (workspace, _local) = start_run_with_treasurer();
    let billing_key = generate_key(&workspace, "billing");
    workspace.run_successfully(&format!("propose billing-key {billing_key} --allowance 1000 {FOUNDERS}"));
    workspace.run_successfully(&format!("propose account alice --api-key-file alice --id order-1 {FOUNDERS}"));
    let get_account = || workspace.query_json("usage", "cluster").unwrap()["members"][0].clone();
    let top_up =
        format!("top-up --billing-key billing.key --account {}", get_account()["account_id"].as_str().unwrap());
    for (reference, [first, second]) in
        [("payment-1", [&top_up, "propose account alice"]), ("payment-2", ["propose account alice", &top_up])]
    {
        workspace.run_successfully(&format!("{first} --deposit 100 --id {reference} {FOUNDERS}"));
        workspace.assert_failure(&format!("{second} --deposit 100 --id {reference} {FOUNDERS}"), "already");
    }
    // The creation of the account was no deposit.
    workspace.run_successfully(&format!("{top_up} --deposit 100 --id order-1 {FOUNDERS}"));
    assert_eq!(get_account()["balance"], 300);
}

#[test]
fn concurrent_creations_give_an_account_one_key() {
    let (workspace, _local) = start_run_with_treasurer();
    let mut commands = ["first", "second", "third"].map(|file| {
        workspace.spawn_process(&format!("treasury account bob --create --api-key-file {file} {TREASURER}"))
    });
    assert_eq!(commands.iter_mut().map(Process::wait_for_exit).filter(|status| status.success()).count(), 1);
}
