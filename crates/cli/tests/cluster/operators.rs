//! A vetter admits an operator, which adds and revokes machines while no founder's key is present.

use shapeshift_node::NodeDirectory;

use crate::checkpoints::{assert_same_probe, has_checkpoint, probe_model, propose_action};
use crate::harness::{Workspace, wait_until};
use crate::outages::ENDLESS_RUN;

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
    let voter_key = NodeDirectory(voters[1].data_dir.clone().into()).get_key_path();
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

#[test]
fn pinned_checkpoint_survives_the_revocation_of_all_its_first_holders() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{ENDLESS_RUN} --stages 2"));
    local.wait_for_step(1);
    ["pause", "checkpoint"].iter().for_each(|action| propose_action(&workspace, action));
    let probe @ (step, _) = &probe_model(&workspace);
    workspace.wait_for_status("cluster", |status| has_checkpoint(status, *step, 3));
    propose_action(&workspace, "resume");
    local.wait_for_step(step + 2);

    let (voter_directory, old_nodes) = (&workspace.read_stage_nodes(0)[0].data_dir, workspace.read_stage_nodes(1));
    let old_directories = Vec::from_iter(old_nodes.iter().map(|node| NodeDirectory(node.data_dir.clone().into())));
    let file_names = old_directories[0].get_state_path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let prefix = format!("checkpoint-stage-{step}-");
    let file_name = Vec::from_iter(file_names.filter(|name| name.to_string_lossy().starts_with(&prefix))).remove(0);
    // A directory with the checkpoint's file name makes its write fail, which stands for a long download.
    let get_blocked_path = |index| workspace.get_path(&format!("new-{index}/state")).join(&file_name);
    let format_options = |index: usize, directory: &str| {
        format!("--data-dir {directory} --operator-key {}", old_directories[index].get_key_path().display())
    };
    let _new_nodes = [0, 1, 2].map(|index| {
        let token =
            workspace.run_successfully(&format!("invite {}", format_options(index, &old_nodes[index].data_dir)));
        let process = workspace.spawn_process(&format!("node --data-dir new-{index} --threads 1 --invite {token}"));
        wait_until("the state directory", || get_blocked_path(index).parent().unwrap().exists());
        std::fs::create_dir(get_blocked_path(index)).unwrap();
        workspace.wait_for_available_replica(&format!("new-{index}"));
        process
    });
    let mut revocations = [0, 1, 2].map(|index| {
        workspace.spawn_process(&format!(
            "revoke-machine {} {}",
            old_nodes[index].identity,
            format_options(index, voter_directory)
        ))
    });
    let expected_reason = format!("the checkpoint of step {step} of stage 1 has 1 of the 2");
    workspace.wait_for_status(voter_directory, |status| {
        assert!(!has_checkpoint(status, *step, 0), "the checkpoint of step {step} has lost all holders");
        status["wait_reasons"].to_string().contains(&expected_reason)
    });

    (0..3).for_each(|index| std::fs::remove_dir(get_blocked_path(index)).unwrap());
    revocations.iter_mut().for_each(|process| process.wait_for_success());
    workspace.wait_for_progress(voter_directory);
    ["pause", &format!("rollback --step {step}")].iter().for_each(|action| propose_action(&workspace, action));
    assert_same_probe(&workspace, probe);
    workspace.check_history();
}
