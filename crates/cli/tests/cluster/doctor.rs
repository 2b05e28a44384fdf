//! `doctor`, and the check of a machine's speed before it joins.

use serde_json::Value;

use crate::harness::{Process, Workspace, allocate_address, wait_until};

/// Starts the first voters of a run whose stage 1 is open, and returns them with an open invitation.
fn start_voters(workspace: &Workspace, init_options: &str, node_options: &str) -> (Vec<Process>, String) {
    workspace.append_config("[placement]\nunguarded_stages = [1]");
    let processes = crate::founders::start_voters(workspace, init_options, node_options);
    (processes, workspace.run_successfully("invite --genesis genesis.json --key founder-0.key --count 1"))
}

/// Returns the report, after checking that the exit code reflects its problems.
fn run_doctor(workspace: &Workspace, options: &str) -> Value {
    let output = workspace.run_command(&format!("doctor --json {options}"));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(output.status.success(), report["problems"].as_array().unwrap().is_empty(), "{report}");
    report
}

#[test]
fn reports_requirements_and_reachability_without_spending_the_invitation() {
    let (workspace, relay_address) = (Workspace::new(), allocate_address());
    let report = run_doctor(&workspace, "--device cpu --threads 2");
    assert_eq!((&report["device"], &report["thread_count"], &report["run"]), (&"cpu".into(), &2.into(), &Value::Null));

    let mut relay = workspace.spawn_process(&format!("relay --listen {relay_address}"));
    relay.wait_for_output(&relay_address.to_string());
    let (voters, token) = start_voters(&workspace, &format!("--relay http://{relay_address}"), "");
    let report = run_doctor(&workspace, &format!("--invite {token} --data-dir volunteer --max-monthly-traffic 1MB"));
    assert_eq!((&report["problems"], &report["run"]["stage_indices"]), (&Value::Array(Vec::new()), &[1].into()));
    assert_eq!(report["network"]["reachability"], "relay");
    assert!(report["run"]["traffic_bytes_per_month"].as_u64() > Some(1_000_000), "{report}");
    assert!(report["warnings"][0].as_str().unwrap().contains("--max-monthly-traffic lasts"), "{report}");
    let estimate: Value =
        serde_json::from_str(&workspace.run_successfully("estimate --config config.toml --json")).unwrap();
    assert_eq!(report["run"]["disk_bytes"], estimate["stages"][1]["disk_bytes"]);
    assert!(!workspace.get_path("volunteer").exists());
    workspace.assert_exit_code(&format!("doctor --invite {token} --max-disk 1MB"), &[1], "--max-disk is 1 MB");
    workspace.assert_exit_code("doctor --invite invite1_x", &[2], "invalid --invite");

    let _node = workspace.spawn_process(&format!("node --data-dir volunteer --invite {token}"));
    workspace.wait_for_status("volunteer", |status| status["stage_index"] == 1);

    drop((voters, relay));
    let report = run_doctor(&workspace, &format!("--invite {token}"));
    assert!(report["problems"][0].as_str().unwrap().contains("none of the run's 3 contacts"), "{report}");
    assert!(report["warnings"][0].as_str().unwrap().contains("has not delivered a test message"), "{report}");
    assert_eq!(report["network"]["reachability"], "unreachable");
}

#[test]
fn reports_a_missing_signature_and_an_expiry() {
    let workspace = Workspace::new();
    let _voters = crate::founders::start_voters(&workspace, "", "");
    let invitee = crate::founders::generate_key(&workspace, "invitee");
    let create_token = |options: &str| {
        workspace.run_successfully(&format!("invite --genesis genesis.json --key founder-0.key {options}"))
    };
    let list_problems = |token: String| run_doctor(&workspace, &format!("--invite {token}"))["problems"].to_string();
    let problems = list_problems(create_token(&format!("--vetted {invitee}")));
    assert!(problems.contains("1 valid signature, but 2 are required"), "{problems}");
    for options in [&format!("--vetted {invitee} --key founder-1.key"), "--applications"] {
        assert_eq!(list_problems(create_token(options)), "[]");
    }
    let token = create_token("--applications --expires-in 1s");
    wait_until("the expiry in RFC 3339", || list_problems(token.clone()).contains("Z; ask for a new one"));
}

#[test]
fn reports_a_spent_a_revoked_and_a_wrongly_signed_token() {
    let workspace = Workspace::new();
    let (_voters, token) = start_voters(&workspace, "", "");
    let list_problems = |options: &str| run_doctor(&workspace, &format!("--invite {options}"))["problems"].to_string();
    let submit_proposal = |action: &str| {
        let proposal = crate::founders::sign_by_majority(&workspace, &format!("propose {action}"));
        workspace.run_successfully(&format!("submit --data-dir voter-0 {proposal}"));
    };
    let create_token = |options: &str| workspace.run_successfully(&format!("invite --genesis genesis.json {options}"));
    assert_eq!(list_problems(&token), "[]");
    let _node = workspace.spawn_process(&format!("node --data-dir volunteer --invite {token}"));
    workspace.wait_for_status("volunteer", |status| status["stage_index"] == 1);
    let problems = list_problems(&token);
    assert!(problems.contains("already"), "{problems}");
    assert_eq!(list_problems(&format!("{token} --data-dir volunteer")), "[]");

    for token in ["--count 1", "--applications"].map(|it| create_token(&format!("--key founder-0.key {it}"))) {
        submit_proposal(&format!("revoke {token}"));
        let problems = list_problems(&token);
        assert!(problems.contains("revoked"), "{problems}");
    }

    // The number of signatures is the same before and after the replacement.
    let old_token = create_token("--key founder-2.key --count 1");
    let old_key = workspace.run_successfully("keygen --show founder-2.key");
    submit_proposal(&format!("replace-founder {old_key} {}", crate::founders::generate_key(&workspace, "successor")));
    let problems = list_problems(&old_token);
    assert!(problems.contains("0 valid signatures"), "{problems}");
    let new_token = workspace.run_successfully("invite --data-dir voter-0 --key successor.key --count 1");
    assert_eq!(list_problems(&new_token), "[]");
}

#[test]
fn far_too_slow_machine_joins_only_with_the_explicit_option() {
    let workspace = Workspace::new();
    let model = "stage_count = 3\nwidth = 16\nffn_width = 65536\nhead_count = 2\nsequence_length = 256";
    workspace.write_file("config.toml", &format!("[model]\n{model}\n[training]\nbatch_tokens = 8388608\n"));
    let (_voters, token) = start_voters(&workspace, "", "--allow-slow");
    let options = format!("--invite {token} --device cpu --threads 1");
    let report = run_doctor(&workspace, &options);
    assert!(report["problems"][0].as_str().unwrap().contains("far too slow"), "{report}");
    assert_eq!(report["network"]["reachability"], "private_network");
    workspace.assert_exit_code(&format!("node --data-dir first {options}"), &[2], "pass --allow-slow");

    // The refusal has not spent the invitation.
    let _node = workspace.spawn_process(&format!("node --data-dir second {options} --allow-slow"));
    workspace.wait_for_status("second", |status| status["stage_index"] == 1);
}
