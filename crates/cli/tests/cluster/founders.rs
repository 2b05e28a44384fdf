//! The founders' commands, with one key per invocation as on separate machines.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Process, Workspace, allocate_address, send_signal, snapshot_directory};

pub fn generate_key(workspace: &Workspace, name: &str) -> String {
    workspace.run_successfully(&format!("keygen --output {name}.key")).trim().to_owned()
}

/// Founder 0 runs `command`, and founder 1 adds the second signature.
pub fn sign_by_majority(workspace: &Workspace, command: &str) -> String {
    let token = workspace.run_successfully(&format!("{command} --genesis genesis.json --key founder-0.key"));
    workspace.run_successfully(&format!("sign --genesis genesis.json --key founder-1.key {token}"))
}

/// Returns the options of `init` that name three founders and three voters, and the voters' keys and addresses.
pub fn generate_genesis_keys(workspace: &Workspace) -> (String, [(String, SocketAddr); 3]) {
    let founders = (0..3).map(|index| format!("--founder {} ", generate_key(workspace, &format!("founder-{index}"))));
    let voters = [0, 1, 2].map(|index| (generate_key(workspace, &format!("voter-{index}")), allocate_address()));
    let voter_options = voters.iter().map(|(key, address)| format!("--voter {key}@{address} "));
    (founders.chain(voter_options).collect(), voters)
}

/// Creates a run from `config.toml`, and returns its first voters once they have registered.
pub fn start_voters(workspace: &Workspace, init_options: &str, node_options: &str) -> Vec<Process> {
    workspace.run_successfully("prepare --output dataset");
    let (options, voters) = generate_genesis_keys(workspace);
    workspace.run_successfully(&format!("init --config config.toml --dataset dataset {options} {init_options}"));
    let processes = Vec::from_iter(voters.iter().enumerate().map(|(index, (_, address))| {
        let options = format!("--genesis genesis.json --dataset dataset --listen {address} {node_options}");
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    }));
    for index in 0..voters.len() {
        workspace.wait_for_status(&format!("voter-{index}"), |status| status["is_registered"] == true);
    }
    processes
}

pub fn spawn_vetted_node(workspace: &Workspace, name: &str, options: &str) -> Process {
    let token = sign_by_majority(workspace, &format!("invite --vetted {} {options}", generate_key(workspace, name)));
    workspace.spawn_process(&format!("node --data-dir {name} --key {name}.key --listen 127.0.0.1:0 --invite {token}"))
}

fn get_saved_step(status: &Value) -> u64 {
    status["saved_step"].as_u64().unwrap()
}

#[test]
fn collective_forms_and_recovers_after_losing_two_of_three_voters() {
    let workspace = Workspace::new();
    workspace.append_config("[placement]\nunguarded_stages = [1]");
    workspace.run_successfully("prepare --output dataset");
    let (options, voters) = generate_genesis_keys(&workspace);
    let run_options = "--config config.toml --dataset dataset --replicas 2 --steps 1000000";
    let summary = workspace.run_successfully(&format!("init {run_options} {options}"));
    assert!(summary.contains("3 voters and 4 vetted volunteers"), "{summary}");
    workspace.assert_failure(&format!("init {run_options} {options}"), "genesis.json exists");

    let spawn_voter = |index: usize| {
        let options = format!("--genesis genesis.json --dataset dataset --listen {}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    };
    let lost_voters = [spawn_voter(0), spawn_voter(1)];
    let mut nodes = vec![spawn_voter(2)];
    let tokens = workspace.run_successfully("invite --genesis genesis.json --key founder-2.key --count 2");
    for (index, token) in tokens.lines().enumerate() {
        nodes.push(
            workspace.spawn_process(&format!("node --data-dir open-{index} --listen 127.0.0.1:0 --invite {token}")),
        );
    }
    workspace
        .wait_for_status("open-0", |status| status["warnings"].to_string().contains("stage 2 needs vetted volunteers"));
    nodes.extend(["vetted-0", "vetted-1", "vetted-2", "vetted-3"].map(|name| spawn_vetted_node(&workspace, name, "")));
    workspace.wait_for_status("open-0", |status| get_saved_step(status) >= 3);

    let pause = workspace.run_successfully("propose pause --genesis genesis.json --key founder-0.key");
    workspace.assert_failure(&format!("submit --data-dir open-0 {pause}"), "1 valid signature, but 2 are required");
    workspace.assert_failure(&format!("sign --genesis genesis.json --key voter-0.key {pause}"), "is not a founder");
    let pause = sign_by_majority(&workspace, "propose pause");
    workspace.run_successfully(&format!("submit --data-dir open-0 {pause}"));
    workspace.assert_failure(&format!("submit --data-dir open-0 {pause}"), "already executed");
    let saved_step = get_saved_step(&workspace.query_json("status", "open-0").unwrap());
    workspace.wait_for_status("voter-2", |status| status["held_position"]["step"] == saved_step);

    drop(lost_voters);
    let (survivor, address) = &voters[2];
    let recovery = sign_by_majority(&workspace, &format!("propose recover --voter {survivor}"));
    workspace.run_successfully(&format!("submit --data-dir voter-2 {recovery}"));
    let contact = format!("--contact {survivor}@{address}");
    nodes.extend(["voter-3", "voter-4"].map(|name| spawn_vetted_node(&workspace, name, &contact)));
    let status = workspace.wait_for_status("voter-2", |status| status["stages"][0]["available_replica_count"] == 3);
    assert_eq!(get_saved_step(&status), saved_step);
    workspace.run_successfully(&format!("submit --data-dir open-1 {}", sign_by_majority(&workspace, "propose resume")));
    workspace.wait_for_status("open-0", |status| get_saved_step(status) >= saved_step + 3);

    // A lost voter that comes back follows the new generation.
    nodes.push(spawn_voter(0));
    workspace.wait_for_status("open-0", |status| status["stages"][0]["available_replica_count"] == 4);
    workspace.check_history();

    for (path, _) in snapshot_directory(&workspace.get_path("voter-3")) {
        let mode = path.metadata().map_or(0, |metadata| metadata.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{} is accessible to other users", path.display());
    }
}

#[test]
fn revoked_spent_and_removed_identities_are_refused_and_recorded() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --link 100mbit,40ms");
    local.wait_for_step(1);
    let tokens = workspace.run_successfully("invite --data-dir cluster --count 2");
    let (revoked, token) = tokens.split_once('\n').unwrap();
    workspace.run_successfully(&format!("propose revoke {revoked} --data-dir cluster"));
    workspace.assert_exit_code(&format!("node --data-dir revoked --invite {revoked}"), &[12], "was revoked");
    workspace.assert_failure(&format!("node --data-dir truncated --invite {}", &token[..100]), "truncated");

    let identity = generate_key(&workspace, "volunteer");
    let mut node = workspace.spawn_process(&format!("node --data-dir volunteer --key volunteer.key --invite {token}"));
    workspace.wait_for_status("cluster", |status| status["stages"][1]["available_replica_count"] == 4);
    workspace.assert_exit_code(&format!("node --data-dir second --invite {token}"), &[12], "already used");

    workspace.run_successfully(&format!("propose remove {identity} --data-dir cluster"));
    assert!(!node.wait_for_exit().success());
    assert!(node.read_output().contains("removed from the run"));
    workspace.assert_exit_code("node --data-dir volunteer", &[11], "removed from the run");
    let record = workspace.query_json(&format!("exposure --identity {identity}"), "cluster").unwrap();
    assert_eq!((&record[0]["stage_index"], &record[0]["standing"]), (&1.into(), &"removed".into()));
    assert_eq!(workspace.run_successfully("exposure --data-dir cluster").lines().count(), 1 + 10);
    send_signal(local.get_id(), Signal::INT);
    local.wait_for_exit();
}

#[test]
fn key_files_are_private_and_never_replaced() {
    let workspace = Workspace::new();
    let public_key = generate_key(&workspace, "founder");
    assert_eq!(workspace.run_successfully("keygen --show founder.key").trim(), public_key);
    workspace.assert_failure("keygen --output founder.key", "exists");
    std::fs::set_permissions(workspace.get_path("founder.key"), PermissionsExt::from_mode(0o644)).unwrap();
    workspace.assert_failure("keygen --show founder.key", "chmod 600");
    workspace.assert_failure("keygen --show config.toml", "is not a key file");
}

#[test]
fn new_founder_signs_and_reads_account_names_and_the_replaced_one_cannot() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 2 --keep-running");
    local.wait_for_output("Rotating and serving");
    workspace.run_successfully("propose account alice --api-key-file alice.key --deposit 100 --data-dir cluster");
    let (genesis, new_key) = (workspace.read_json("cluster/genesis.json"), generate_key(&workspace, "new"));
    let old_key = genesis["founders"][0].as_str().unwrap();
    workspace.run_successfully(&format!("propose replace-founder {old_key} {new_key} --data-dir cluster"));
    let create_account = "propose account bob --api-key-file bob.key --data-dir cluster";
    workspace.assert_failure(create_account, "propose reseal-names");
    workspace.run_successfully("propose reseal-names --data-dir cluster");
    workspace.run_successfully(create_account);

    let deposit = "propose account alice --deposit 5 --genesis cluster/genesis.json";
    workspace.assert_failure(&format!("{deposit} --key cluster/founders/founder-0.key"), "is not a founder");
    let proposal = workspace.run_successfully(&format!("{deposit} --key new.key --key cluster/founders/founder-2.key"));
    workspace.run_successfully(&format!("submit --data-dir cluster {proposal}"));
    let usage = workspace.query_json("usage --key new.key", "cluster").unwrap();
    let mut members = usage["members"].as_array().unwrap().iter();
    assert!(members.any(|member| member["balance"] == 105 && member.to_string().contains("alice")), "{usage}");

    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    workspace.spawn_local("--stages 2 --steps 5").wait_for_success();
    workspace.check_history();
}

#[test]
fn billing_key_deposits_once_per_reference_within_its_allowance() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 2 --keep-running");
    local.wait_for_output("Rotating and serving");
    workspace.run_successfully("propose account alice --api-key-file alice.key --data-dir cluster");
    let read_account = || workspace.query_json("usage", "cluster").unwrap()["members"][0].clone();
    let (billing_key, account) = (generate_key(&workspace, "billing"), read_account());
    let top_up = format!(
        "top-up --data-dir cluster --billing-key billing.key --account {}",
        account["account_id"].as_str().unwrap()
    );
    workspace.assert_failure(&format!("{top_up} --deposit 60 --id first"), "is not a billing key");
    workspace.run_successfully(&format!("propose billing-key {billing_key} --allowance 100 --data-dir cluster"));
    workspace.run_successfully(&format!("{top_up} --deposit 60 --id first"));
    workspace.assert_failure(&format!("{top_up} --deposit 10 --id first"), "already executed");
    workspace.assert_failure(&format!("{top_up} --deposit 60 --id second"), "remaining allowance of 40");
    workspace.assert_failure(&format!("{top_up}0 --deposit 10 --id second"), "cannot deposit 10");
    workspace.run_successfully(&format!("propose billing-key {billing_key} --allowance 0 --data-dir cluster"));
    workspace.assert_failure(&format!("{top_up} --deposit 10 --id second"), "is not a billing key");
    assert_eq!(read_account()["balance"], 60);
}

#[test]
fn run_continues_on_a_proposed_dataset_that_one_voter_supplies() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--stages 2 --steps 5 --keep-running");
    local.wait_for_output("Rotating and serving");
    // The period does not divide the sequence length, so training sequences start at every offset that validation does.
    workspace.write_file("periodic.txt", &"abcde".repeat(40_000));
    workspace.run_successfully("prepare --corpus periodic.txt --output periodic");
    let voter_dataset = format!("{}/dataset", workspace.read_stage_nodes(0)[0].data_dir);
    crate::harness::copy_directory(&workspace.get_path("cluster/dataset"), voter_dataset.as_ref());
    workspace.assert_failure(
        "propose dataset periodic --first-dataset periodic --data-dir cluster",
        "does not hold the manifest",
    );
    workspace.run_successfully(&format!("propose dataset periodic --first-dataset {voter_dataset} --data-dir cluster"));
    // Like the output of `prepare`, the new subdirectory must follow the umask.
    let get_permissions = |path: &std::path::Path| path.metadata().unwrap().permissions();
    let paths = std::fs::read_dir(&voter_dataset).unwrap().map(|entry| entry.unwrap().path());
    let permissions = Vec::from_iter(paths.filter(|path| path.is_dir()).map(|path| get_permissions(&path)));
    assert_eq!(permissions, [get_permissions(&workspace.get_path("periodic"))]);
    workspace.run_successfully("propose extend --steps 40 --data-dir cluster");
    let status = workspace.wait_for_status("cluster", |status| status["confirmed_step"] == 40);
    // The first dataset's entropy is far above this.
    assert!(status["training_loss"].as_f64().unwrap() < 0.5, "{status}");
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    workspace.spawn_local("--stages 2 --steps 45").wait_for_success();
    assert!(workspace.read_json("report.json")["validation_loss"].as_f64().unwrap() < 0.5);
    workspace.check_history();
}

#[test]
fn founders_start_a_run_with_fewer_volunteers_than_planned() {
    let workspace = Workspace::new();
    let mut nodes = start_voters(&workspace, "--replicas 5 --steps 1000000", "");
    nodes.extend((0..4).map(|index| spawn_vetted_node(&workspace, &format!("vetted-{index}"), "")));
    workspace
        .wait_for_status("voter-0", |status| status["wait_reasons"].to_string().matches("2 of the 5").count() == 2);
    let submit_start = |options: &str| {
        format!("submit --data-dir voter-0 {}", sign_by_majority(&workspace, &format!("propose start {options}")))
    };
    workspace.assert_failure(&submit_start("--replicas 6"), "from 2 to the formation size of 5");

    workspace.run_successfully(&submit_start(""));
    let status = workspace.query_json("status", "voter-0").unwrap();
    assert_eq!(status["wait_reasons"].to_string().matches("2 of the 3").count(), 2, "{status}");
    workspace.run_successfully(&submit_start("--replicas 2"));
    workspace.wait_for_status("voter-0", |status| get_saved_step(status) >= 3);
    workspace.assert_failure(&submit_start(""), "the run has already started");

    nodes.push(spawn_vetted_node(&workspace, "late", ""));
    workspace.wait_for_available_replica("late");
    workspace.check_history();
}
