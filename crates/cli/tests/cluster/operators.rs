//! A vetter admits an operator, which adds and revokes machines while no founder's key is present.

use crate::harness::{Workspace, wait_until};

#[test]
fn operator_adds_and_revokes_machines_without_founders() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 2s --link 100mbit,40ms");
    local.wait_for_step(1);
    let [vetter, operator, stranger] = ["vetter", "operator", "stranger"]
        .map(|name| workspace.run_successfully(&format!("keygen --output {name}.key")).trim().to_owned());
    workspace.assert_failure(&format!("propose vetter {vetter} --quota 1 --stages 3 --data-dir cluster"), "below 3");
    workspace.run_successfully(&format!("propose vetter {vetter} --quota 1 --stages 2 --data-dir cluster"));
    std::fs::remove_dir_all(workspace.get_path("cluster/founders")).unwrap();

    let issue_invitation = |options: &str| workspace.run_successfully(&format!("invite {options}"));
    let vet_key = |key: &str| issue_invitation(&format!("--data-dir cluster --vetter-key vetter.key --vetted {key}"));
    let start_machine = |directory: &str, options: &str, expected_stage_index: usize| {
        let token = issue_invitation(options);
        let process = workspace.spawn_process(&format!("node --data-dir {directory} --threads 1 --invite {token}"));
        let status = workspace.wait_for_available_replica(directory);
        assert_eq!(status["stage_index"], expected_stage_index);
        (process, status["identity"].as_str().unwrap().to_owned())
    };
    workspace.assert_failure("invite --data-dir cluster --operator-key operator.key", "--vetting");
    let options = format!("--data-dir cluster --operator-key operator.key --vetting {}", vet_key(&operator));
    let (mut first, first_identity) = start_machine("first", &options, 2);
    let _second = start_machine("second", "--data-dir first --operator-key operator.key --count 1", 2);
    let stage = &workspace.query_json("status", "second").unwrap()["stages"][2];
    assert_eq!([&stage["replica_count"], &stage["quorum_replica_count"]], [5, 4]);
    let table = workspace.run_successfully("status --data-dir second");
    let stage_row = table.lines().find(|line| line.starts_with("    2  ")).unwrap();
    assert!(stage_row.ends_with(" 4"), "the Vetted column must count operators: {table}");
    let arguments = format!("node --data-dir refused --key stranger.key --invite {}", vet_key(&stranger));
    workspace.assert_exit_code(&arguments, &[12], "quota of 1");

    let record = workspace.query_json(&format!("exposure --identity {operator}"), "second").unwrap();
    assert_eq!(
        Vec::from_iter(record.as_array().unwrap().iter().map(|row| row["vetter"].as_str())),
        [Some(&*vetter); 2]
    );
    wait_until("the operator's credit", || {
        workspace.query_json("usage", "second").is_some_and(|usage| usage["volunteers"][0]["identity"] == operator)
    });

    let revocation = format!("revoke-machine {first_identity} --data-dir second --operator-key");
    workspace.assert_failure(&format!("{revocation} stranger.key"), "no vetted machine");
    workspace.run_successfully(&format!("{revocation} operator.key"));
    assert_eq!(first.wait_for_exit().code(), Some(11));

    // A first voter replaces its machine, whose successor must then vote for consensus to keep a majority.
    let voters = workspace.read_stage_nodes(0);
    let voter_key = shapeshift_node::NodeDirectory(voters[1].data_dir.clone().into()).get_key_path();
    let voter_options = format!("--data-dir second --operator-key {}", voter_key.display());
    let _successor = start_machine("successor", &voter_options, 0);
    workspace.wait_for_progress("successor");
    workspace.run_successfully(&format!("revoke-machine {} {voter_options}", voters[1].identity));
    workspace.wait_for_status("successor", |status| status["stages"][0]["replica_count"] == 3);
    workspace.wait_for_progress("successor");
    voters[2].kill_process();
    workspace.wait_for_progress("successor");
    workspace.check_history();
}
