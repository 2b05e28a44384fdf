//! Volunteers apply with one token, and founders or a vetter decide.

use serde_json::{Value, json};

use crate::founders::{generate_key, sign_by_majority, start_voters};
use crate::harness::{Process, Workspace, allocate_address, wait_for};

const FIRST_FOUNDER: &str = "--genesis genesis.json --key founder-0.key";
const SECOND_FOUNDER: &str = "--genesis genesis.json --key founder-1.key";

fn list_applications(workspace: &Workspace) -> Vec<Value> {
    serde_json::from_str(&workspace.run_successfully(&format!("applications list --all --json {FIRST_FOUNDER}")))
        .unwrap()
}

/// Returns the applicant's process and identity once it is in the queue.
fn spawn_applicant(workspace: &Workspace, token: &str, name: &str, ip: &str) -> (Process, String) {
    // The node must be able to bind its port right after the approval.
    let port = allocate_address().port();
    let process =
        workspace.spawn_process(&format!("node --data-dir {name} --invite {token} --name {name} --listen {ip}:{port}"));
    let status = workspace.wait_for_status(name, |status| status["activity"].to_string().contains("applying: pending"));
    (process, status["identity"].as_str().unwrap().to_owned())
}

#[test]
fn paused_applicant_closes_its_socket_and_applies_again_later() {
    let workspace = Workspace::new();
    let _voters = start_voters(&workspace, "--replicas 2 --steps 1000000", "");
    let token = workspace.run_successfully(&format!("invite --applications {FIRST_FOUNDER}"));
    let ip = "127.0.77.1";
    let (_alice, key) = spawn_applicant(&workspace, &token, "alice", ip);
    let has_socket = || std::fs::read_to_string("/proc/net/udp").unwrap().contains("014D007F:");
    assert!(has_socket());
    workspace.run_successfully("pause --data-dir alice");
    wait_for(&format!("the end of all sockets on {ip}"), || (!has_socket()).then_some(()));
    for founder in [FIRST_FOUNDER, SECOND_FOUNDER] {
        workspace.run_successfully(&format!("applications approve {key} {founder}"));
    }
    workspace.run_successfully("resume --data-dir alice");
    workspace.wait_for_status("alice", |status| status["is_registered"] == true);
}

#[test]
fn second_approval_keeps_the_first_and_a_backup_needs_no_queue() {
    let workspace = Workspace::new();
    let _voters = start_voters(&workspace, "--replicas 2 --steps 1000000", "");
    let token = workspace.run_successfully(&format!("invite --applications {FIRST_FOUNDER}"));
    let (alice, key) = spawn_applicant(&workspace, &token, "alice", "127.0.0.1");
    workspace.run_successfully(&format!("applications approve {key} --expires-in 30d {FIRST_FOUNDER}"));
    let options = "--expires-in 30d --generation 0";
    workspace.assert_failure(&format!("applications approve {key} {SECOND_FOUNDER}"), options);
    workspace.run_successfully(&format!("applications approve {key} {options} {SECOND_FOUNDER}"));
    workspace.wait_for_status("alice", |status| status["is_registered"] == true);

    drop(alice);
    std::fs::create_dir(workspace.get_path("restored")).unwrap();
    for name in ["identity.key", "node.json"] {
        let [source, target] = ["alice", "restored"].map(|it| workspace.get_path(&format!("{it}/{name}")));
        std::fs::copy(source, target).unwrap();
    }
    for index in 0..3 {
        std::fs::remove_file(workspace.get_path(&format!("voter-{index}/applications.json"))).unwrap();
    }
    let _alice = workspace.spawn_process("node --data-dir restored");
    let has_answer = |it: &Value| it["is_registered"] == true || it["activity"].to_string().contains("pending");
    assert_eq!(workspace.wait_for_status("restored", has_answer)["is_registered"], true);
}

#[test]
fn founders_and_a_vetter_decide_from_a_queue_that_marks_shared_networks() {
    let workspace = Workspace::new();
    let voters = start_voters(&workspace, "--replicas 2 --steps 1000000", "");
    let token = workspace.run_successfully(&format!("invite --applications {FIRST_FOUNDER}"));
    workspace.run_successfully(&format!("doctor --invite {token}"));
    workspace.assert_exit_code(&format!("node --data-dir nameless --invite {token}"), &[2], "needs --name");
    let [(alice, alice_key), (_bob, bob_key), (mut carol, carol_key), (_dave, dave_key)] =
        [("alice", "127.0.0.1"), ("bob", "127.0.0.2"), ("carol", "127.0.1.1"), ("dave", "127.0.1.1")]
            .map(|(name, ip)| spawn_applicant(&workspace, &token, name, ip));

    // The queue outlasts its members' processes, and an applicant's.
    drop((voters, alice));
    let _voters = [0, 1, 2].map(|index| workspace.spawn_process(&format!("node --data-dir voter-{index}")));
    workspace.wait_for_status("voter-0", |status| status["is_registered"] == true);
    let applications = list_applications(&workspace);
    let get_counts = |name: &str| {
        let application = applications.iter().find(|application| application["name"] == name).unwrap();
        let counts = ["members", "applicants"].map(|kind| &application[kind]);
        json!(counts.map(|counts| [&counts["same_address_count"], &counts["same_subnet_count"]]))
    };
    let expected_counts = [json!([[3, 3], [0, 1]]), json!([[0, 3], [0, 1]]), json!([[0, 0], [1, 1]])];
    assert_eq!(["alice", "bob", "carol"].map(get_counts), expected_counts);
    let table = workspace.run_successfully(&format!("applications list {SECOND_FOUNDER}"));
    assert!(
        table.contains("! shares its address with members: 3") && table.contains("its subnet with members"),
        "{table}"
    );

    let output = workspace.run_successfully(&format!("applications approve {alice_key} {bob_key} {FIRST_FOUNDER}"));
    assert_eq!(output.matches("signed by 1 of 2 founders").count(), 2, "{output}");
    workspace.run_successfully(&format!("applications approve {bob_key} {FIRST_FOUNDER}"));
    workspace.wait_for_status("bob", |status| status["activity"].to_string().contains("signed by 1 of 2"));
    assert_eq!(workspace.query_json("exposure", "voter-0").unwrap().to_string().matches(&bob_key).count(), 0);
    workspace.run_successfully(&format!("applications approve {alice_key} {bob_key} {SECOND_FOUNDER}"));
    let alice = workspace.spawn_process("node --data-dir alice");
    for name in ["alice", "bob"] {
        workspace.wait_for_status(name, |status| status["is_registered"] == true);
    }
    workspace.assert_failure(&format!("applications reject {bob_key} {FIRST_FOUNDER}"), "use `propose remove`");

    let (vetter_key, vetter) = (generate_key(&workspace, "vetter"), "--genesis genesis.json --vetter-key vetter.key");
    workspace.assert_failure(&format!("applications list {vetter}"), "neither a founder nor a vetter");
    let appointment = sign_by_majority(&workspace, &format!("propose vetter {vetter_key} --quota 1 --stages 1"));
    workspace.run_successfully(&format!("submit --data-dir voter-0 {appointment}"));
    workspace.assert_failure(&format!("applications reject {carol_key} {vetter}"), "only a founder rejects");
    workspace.run_successfully(&format!("applications reject {carol_key} {SECOND_FOUNDER}"));
    assert_eq!(carol.wait_for_exit().code(), Some(12), "{}", carol.read_output());
    workspace.assert_failure(&format!("applications approve {vetter_key} {vetter}"), "has not applied");
    workspace.run_successfully(&format!("applications approve {dave_key} {vetter}"));
    workspace.wait_for_status("dave", |status| status["stage_index"] == 1);

    // A service repeats its token at every start, also after the revocation.
    let revocation = sign_by_majority(&workspace, &format!("propose revoke {token}"));
    workspace.run_successfully(&format!("submit --data-dir voter-0 {revocation}"));
    let ledger_index = workspace.query_json("status", "voter-0").unwrap()["ledger_index"].as_u64();
    for name in ["voter-1", "voter-2"] {
        workspace.wait_for_status(name, |it| it["ledger_index"].as_u64() >= ledger_index);
    }
    workspace.assert_exit_code(&format!("node --data-dir erin --invite {token} --name erin"), &[12], "was revoked");
    drop(alice);
    let _alice = workspace.spawn_process(&format!("node --data-dir alice --invite {token}"));
    workspace.wait_for_status("alice", |status| status["is_registered"] == true);
    wait_for("three joined applicants", || {
        let states = Vec::from_iter(list_applications(&workspace).iter().map(|it| it["state"].to_string()));
        (states.len() == 4 && states.iter().filter(|state| state.contains("joined")).count() == 3).then_some(())
    });
}

#[test]
fn founders_signatures_outlast_a_vetters_approvals_beyond_its_quota() {
    let workspace = Workspace::new();
    let _voters = start_voters(&workspace, "--replicas 3 --steps 1000000", "");
    let token = workspace.run_successfully(&format!("invite --applications {FIRST_FOUNDER}"));
    let (vetter_key, vetter) = (generate_key(&workspace, "vetter"), "--genesis genesis.json --vetter-key vetter.key");
    let appointment = sign_by_majority(&workspace, &format!("propose vetter {vetter_key} --quota 1 --stages 1"));
    workspace.run_successfully(&format!("submit --data-dir voter-0 {appointment}"));
    // Stopped applicants do not use their approvals.
    let [alice, bob, carol] =
        ["alice", "bob", "carol"].map(|it| spawn_applicant(&workspace, &token, it, "127.0.0.1").1);
    workspace.run_successfully(&format!("applications approve {bob} {carol} {FIRST_FOUNDER}"));
    workspace.run_successfully(&format!("applications approve {alice} {bob} {carol} {vetter}"));
    workspace.run_successfully(&format!("applications approve {carol} {SECOND_FOUNDER}"));
    let _alice = workspace.spawn_process("node --data-dir alice");
    workspace.wait_for_status("alice", |status| status["is_registered"] == true);
    let states = wait_for("the lapse of the vetter's other approvals", || {
        let applications = list_applications(&workspace);
        let get_state = |key| applications.iter().find(|it| it["identity"] == key).unwrap()["state"].clone();
        Some([bob.as_str(), carol.as_str()].map(get_state)).filter(|states| states[0] != "approved")
    });
    assert_eq!(states, ["signed by 1 of 2 founders", "approved"]);
    let _carol = workspace.spawn_process("node --data-dir carol");
    workspace.wait_for_status("carol", |status| status["is_registered"] == true);
}
