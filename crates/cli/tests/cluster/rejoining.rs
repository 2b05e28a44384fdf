//! Members find their run again after addresses have changed, disks were lost, and the first voters have left.

use std::net::UdpSocket;

use rustix::process::Signal;
use shapeshift_protocol::ledger::admission::InvitationToken;

use crate::founders::{generate_genesis_keys, spawn_vetted_node};
use crate::harness::{Process, Workspace, copy_directory, send_signal, wait_until};
use crate::lifecycle::spawn_with_clock_offset;

/// Writes the genesis of a run with two stages, and returns the first voters' command lines.
fn create_run(workspace: &Workspace, init_options: &str) -> [String; 3] {
    workspace.append_config("[rotation]\ninterval = \"1s\"");
    workspace.run_successfully("prepare --output dataset");
    let (options, voters) = generate_genesis_keys(workspace);
    let run_options = "--config config.toml --dataset dataset --stages 2 --steps 1000000";
    workspace.run_successfully(&format!("init {run_options} {options} {init_options}"));
    [0, 1, 2].map(|index| {
        let options = format!("--genesis genesis.json --dataset dataset --listen {} --threads 1", voters[index].1);
        format!("node --data-dir voter-{index} --key voter-{index}.key {options}")
    })
}

/// Forms a run with three further voters, and lets the first voters leave. Returns the volunteers of each stage.
fn replace_first_voters(workspace: &Workspace) -> ([String; 3], [Vec<(String, Process)>; 2]) {
    workspace.append_config("[placement]\nformation_sizes = [6, 2]");
    let commands = create_run(workspace, "");
    let voters = commands.each_ref().map(|command| workspace.spawn_process(command));
    let names = (0..5).map(|index| format!("vetted-{index}"));
    let volunteers: Vec<_> = names.map(|name| (name.clone(), spawn_vetted_node(workspace, &name, ""))).collect();
    let (later_voters, replicas) =
        volunteers.into_iter().partition(|(name, _)| workspace.wait_for_available_replica(name)["stage_index"] == 0);
    workspace.wait_for_progress("vetted-0");
    for mut voter in voters {
        send_signal(voter.get_id(), Signal::TERM);
        voter.wait_for_success();
    }
    workspace.wait_for_progress("vetted-0");
    (commands, [later_voters, replicas])
}

#[test]
fn voters_that_all_change_their_ports_find_each_other_through_another_stage() {
    let workspace = Workspace::new();
    let (_, [later_voters, _replicas]) = replace_first_voters(&workspace);
    let names: Vec<_> = later_voters.into_iter().map(|(name, _)| name).collect();
    // Their stored --listen has port 0.
    let _voters: Vec<_> =
        names.iter().map(|name| workspace.spawn_process(&format!("node --data-dir {name}"))).collect();
    workspace.wait_for_progress(&names[0]);
    workspace.check_history();
}

#[test]
fn invitation_from_a_stopped_node_names_the_voters_of_its_stored_ledger() {
    let workspace = Workspace::new();
    let (_, [later_voters, _replicas]) = replace_first_voters(&workspace);
    let read_identity = |(name, _): &(String, Process)| workspace.wait_for_available_replica(name)["identity"].clone();
    let identities = Vec::from_iter(later_voters.iter().map(read_identity));
    let name = later_voters[0].0.clone();
    drop(later_voters);
    let invitee = workspace.run_successfully("keygen --output invitee.key");
    let output = workspace.run_command(&format!(
        "invite --genesis genesis.json --key founder-0.key --data-dir {name} --vetted {invitee}"
    ));
    let [token, messages] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let token: InvitationToken = token.trim().parse().expect(&messages);
    for identity in identities {
        assert!(
            token.contacts.iter().any(|contact| identity == contact.public_key.to_string()),
            "{identity} is missing"
        );
    }
    assert!(messages.contains("the voters of the stored ledger"), "{messages}");
}

#[test]
fn members_without_a_ledger_rejoin_the_run_after_the_first_voters_have_left() {
    let workspace = Workspace::new();
    let (commands, [later_voters, mut replicas]) = replace_first_voters(&workspace);
    let saved_step = workspace.wait_for_available_replica(&later_voters[0].0)["saved_step"].as_u64();
    (0..3).for_each(|index| std::fs::remove_dir_all(workspace.get_path(&format!("voter-{index}"))).unwrap());
    let _first_voters = commands.map(|command| workspace.spawn_process(&command));
    // No peer can dial its new port, and its token names only the first voters.
    let (name, _) = replicas.pop().map(|(name, process)| (name, drop(process))).unwrap();
    std::fs::remove_dir_all(workspace.get_path(&format!("{name}/state"))).unwrap();
    let _replica = workspace.spawn_process(&format!("node --data-dir {name}"));
    for name in ["voter-0", "voter-1", "voter-2", &name] {
        let status = workspace.wait_for_available_replica(name);
        assert!(status["saved_step"].as_u64() >= saved_step, "{name} is in a second history: {status}");
    }
}

/// Leaves only their keys, and returns their directories.
fn delete_files_of_first_voters(workspace: &Workspace) -> [&'static str; 3] {
    let names = ["voter-0", "voter-1", "voter-2"];
    names.iter().for_each(|name| std::fs::remove_dir_all(workspace.get_path(name)).unwrap());
    let paths = std::fs::read_dir(workspace.get_path(".")).unwrap().map(|entry| entry.unwrap().path());
    let contact_paths = Vec::from_iter(paths.filter(|path| path.to_string_lossy().contains("contacts")));
    assert_eq!(contact_paths.len(), names.len());
    contact_paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    names
}

#[test]
fn second_history_of_first_voters_ends_once_the_run_reaches_them() {
    let workspace = Workspace::new();
    let (commands, [later_voters, _replicas]) = replace_first_voters(&workspace);
    let signal_voters = |signal| later_voters.iter().for_each(|(_, process)| send_signal(process.get_id(), signal));
    signal_voters(Signal::STOP);
    let names = delete_files_of_first_voters(&workspace);
    let _first_voters = commands.map(|command| workspace.spawn_process(&command));
    let has_left_second_history = |status: &serde_json::Value| {
        status["is_initialized"] == true || status["activity"].to_string().contains("forked")
    };
    // A replica that has lost its coordinator may reach them first.
    workspace.wait_for_status(names[0], |status| status["is_registered"] == true || has_left_second_history(status));
    signal_voters(Signal::CONT);
    names.iter().for_each(|name| drop(workspace.wait_for_status(name, has_left_second_history)));
    workspace.wait_for_progress(&later_voters[0].0);
}

#[test]
fn first_voters_without_any_files_form_no_second_history() {
    let workspace = Workspace::new();
    let (commands, [later_voters, _replicas]) = replace_first_voters(&workspace);
    let saved_step = workspace.wait_for_available_replica(&later_voters[0].0)["saved_step"].as_u64();
    let names = delete_files_of_first_voters(&workspace);
    let _first_voters = commands.map(|command| workspace.spawn_process(&command));
    for name in names {
        let status = workspace.wait_for_status(name, |status| status["is_registered"] == true);
        assert!(status["saved_step"].as_u64() >= saved_step, "{name} is in a second history: {status}");
        workspace.wait_for_available_replica(name);
    }
    workspace.check_history();
}

/// The run tolerates three old disks, but those are a quorum of the committee with which it has formed.
#[test]
fn first_voters_with_directories_from_the_formation_commit_nothing_alone() {
    let workspace = Workspace::new();
    workspace.append_config("[placement]\nformation_sizes = [4, 4]");
    let (commands, names) = (create_run(&workspace, ""), ["voter-0", "voter-1", "voter-2"]);
    let spawn_voters = || commands.each_ref().map(|command| workspace.spawn_process(command));
    let voters = spawn_voters();
    names.iter().for_each(|name| _ = workspace.wait_for_available_replica(name));
    drop(voters);
    names
        .iter()
        .for_each(|name| copy_directory(&workspace.get_path(name), &workspace.get_path(&format!("{name}.old"))));

    let voters = spawn_voters();
    let volunteers = Vec::from_iter((0..5).map(|index| spawn_vetted_node(&workspace, &format!("vetted-{index}"), "")));
    for name in names {
        workspace.wait_for_progress(name);
        let read_tolerance = || workspace.read_json(&format!("{name}/contacts.json"))["fault_tolerance"].clone();
        wait_until("the larger committee", || read_tolerance()["validator_count"] == 3);
    }
    names.iter().for_each(|name| workspace.wait_for_progress(name));
    drop((voters, volunteers));
    for name in names {
        std::fs::remove_dir_all(workspace.get_path(name)).unwrap();
        std::fs::rename(workspace.get_path(&format!("{name}.old")), workspace.get_path(name)).unwrap();
    }
    let _voters = spawn_voters();
    let is_waiting = |status: &serde_json::Value| status["wait_reasons"].to_string().contains("empty or old disk");
    let status = workspace.wait_for_status(names[0], |status| status["is_registered"] == true || is_waiting(status));
    assert_eq!(status["is_registered"], false, "{status}");

    let _volunteers = Vec::from_iter((0..5).map(|it| workspace.spawn_process(&format!("node --data-dir vetted-{it}"))));
    names.iter().for_each(|name| workspace.wait_for_progress(name));
}

/// Such voters cannot tell whether they have lost the files of a run that they do not reach.
#[test]
fn first_voters_start_no_history_after_the_deadline_of_the_genesis() {
    let workspace = Workspace::new();
    let (commands, path) = (create_run(&workspace, ""), workspace.get_path("genesis.json"));
    let mut genesis: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    genesis["start_deadline"] = (genesis["start_deadline"].as_u64().unwrap() - 8 * 24 * 3600).into();
    std::fs::write(&path, genesis.to_string()).unwrap();
    let _voters = commands.map(|command| workspace.spawn_process(&command));
    for name in ["voter-0", "voter-1", "voter-2"] {
        let is_waiting = |status: &serde_json::Value| status["wait_reasons"].to_string().contains("shapeshift init");
        let status = workspace.wait_for_status(name, |status| status["is_registered"] == true || is_waiting(status));
        assert_eq!(status["is_registered"], false, "{name} has started a history: {status}");
    }
}

#[test]
fn first_voter_forms_the_run_once_its_clock_is_corrected_to_before_the_deadline() {
    let workspace = Workspace::new();
    let [first, second, third] = create_run(&workspace, "");
    let _voters = [
        workspace.spawn_process(&first),
        workspace.spawn_process(&second),
        spawn_with_clock_offset(&workspace, &third),
    ];
    workspace.wait_for_status("voter-2", |status| status["wait_reasons"].to_string().contains("shapeshift init"));
    workspace.write_file("offset", "+0");
    workspace.wait_for_status("voter-2", |status| status["is_registered"] == true);
}

#[test]
fn first_voters_that_publish_private_addresses_restart_and_return_from_a_backup() {
    let workspace = Workspace::new();
    // This socket answers nothing, like the address of a machine behind a forwarded port.
    let closed_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let options = format!("--advertise {}", closed_socket.local_addr().unwrap());
    let commands = create_run(&workspace, "");
    let spawn_voters = || commands.each_ref().map(|command| workspace.spawn_process(&format!("{command} {options}")));
    let voters = spawn_voters();
    (0..3).for_each(|index| _ = workspace.wait_for_available_replica(&format!("voter-{index}")));
    drop(voters);
    let [voter, _second, _third] = spawn_voters();
    (0..3).for_each(|index| _ = workspace.wait_for_available_replica(&format!("voter-{index}")));

    drop(voter);
    std::fs::create_dir(workspace.get_path("restored")).unwrap();
    for name in ["identity.key", "node.json"] {
        let [source, copy] = ["voter-0", "restored"].map(|directory| workspace.get_path(directory).join(name));
        std::fs::copy(source, copy).unwrap();
    }
    let mut voter = workspace.spawn_process("node --data-dir restored");
    voter.wait_for_output("Identity");
    workspace.wait_for_available_replica("restored");
}

#[test]
fn contacts_of_another_run_do_not_prevent_formation() {
    let [old_workspace, workspace] = [Workspace::new(), Workspace::new()];
    let path = "voter-0/contacts.json";
    let old_voters = create_run(&old_workspace, "").map(|command| old_workspace.spawn_process(&command));
    wait_until(path, || old_workspace.get_path(path).exists());
    drop(old_voters);

    let commands = create_run(&workspace, "");
    std::fs::create_dir(workspace.get_path("voter-0")).unwrap();
    std::fs::copy(workspace.get_path("voter-0.key"), workspace.get_path("voter-0/identity.key")).unwrap();
    std::fs::copy(old_workspace.get_path(path), workspace.get_path(path)).unwrap();
    let _voters = commands.map(|command| workspace.spawn_process(&command));
    (0..3).for_each(|index| _ = workspace.wait_for_available_replica(&format!("voter-{index}")));
    let old_run_id = &old_workspace.read_json(path)["run_id"];
    wait_until("the new run_id in contacts.json", || workspace.read_json(path)["run_id"] != *old_run_id);
}

#[test]
fn default_port_survives_a_restart_unless_it_is_in_use() {
    let workspace = Workspace::new();
    create_run(&workspace, "");
    let read_bound_address = || {
        let _node = workspace.spawn_process("node --data-dir node --key voter-0.key --genesis genesis.json");
        workspace.wait_for_status("node", |status| status["is_running"] == true)["addresses"][0].clone()
    };
    let address = read_bound_address();
    assert_eq!(read_bound_address(), address);
    let _socket = UdpSocket::bind(address.as_str().unwrap()).unwrap();
    assert_ne!(read_bound_address(), address);
}

#[test]
fn token_with_a_given_contact_names_the_relay() {
    let workspace = Workspace::new();
    workspace.append_config("[placement]\nunguarded_stages = [1]");
    let relay_url = "http://127.0.0.1:3340";
    create_run(&workspace, &format!("--relay {relay_url}"));
    let contact = format!("{}@127.0.0.1:7000", workspace.run_successfully("keygen --show voter-0.key").trim());
    let token =
        workspace.run_successfully(&format!("invite --genesis genesis.json --key founder-0.key --contact {contact}"));
    assert_eq!(token.trim().parse::<InvitationToken>().unwrap().contacts[0].addresses, ["127.0.0.1:7000", relay_url]);
}
