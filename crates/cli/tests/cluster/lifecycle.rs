//! The processes of `local`: none outlives it, and `nodes.json` describes them.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{Process, Workspace, copy_directory, is_running, send_signal, wait_until};

const LONG_RUN: &str = "--steps 1000000 --link 100mbit,40ms";

#[test]
fn leaves_no_process_behind() {
    let workspace = Workspace::new();
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut local = workspace.spawn_local(LONG_RUN);
        local.wait_for_output("saved step");
        let nodes = workspace.read_nodes();
        assert!(nodes.len() == 9 && nodes.iter().all(|node| is_running(node.pid)));
        // A process that has begun to exit has no command line.
        assert!(nodes.iter().all(|node| !std::fs::read(format!("/proc/{}/cmdline", node.pid)).unwrap().is_empty()));
        send_signal(nodes[4].pid, Signal::STOP);
        send_signal(local.get_id(), signal);
        assert!(!local.wait_for_exit().success());
        wait_until("every node to exit", || !nodes.iter().any(|node| is_running(node.pid)));
    }
}

#[test]
fn status_succeeds_if_the_selected_node_exits_before_its_second_reply() {
    let workspace = Workspace::new();
    let _local = workspace.spawn_local("--steps 1 --keep-running");
    workspace.wait_for_status("cluster", |status| status["saved_step"] == 1);
    let node = workspace.read_nodes().remove(0);
    send_signal(node.pid, Signal::STOP);
    copy_directory(node.data_dir.as_ref(), &workspace.get_path("copy"));
    send_signal(node.pid, Signal::CONT);
    // The socket of `copy` forwards one connection to `node`, and closes during the second.
    let listener = UnixListener::bind(workspace.get_path("copy/control.sock")).unwrap();
    let proxy = std::thread::spawn(move || {
        let client = listener.accept().unwrap().0;
        let server = UnixStream::connect(Path::new(&node.data_dir).join("control.sock")).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &server, &mut &client));
            let _ = std::io::copy(&mut &client, &mut &server);
            let _ = server.shutdown(Shutdown::Both);
        });
        let _second_client = listener.accept().unwrap();
        drop(listener);
    });
    let status: serde_json::Value =
        serde_json::from_str(&workspace.run_successfully("status --json --data-dir copy")).unwrap();
    assert_eq!(status["is_running"], false);
    proxy.join().unwrap();
}

#[test]
fn killed_stage_stays_down_until_it_is_restarted_by_hand() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(LONG_RUN);
    local.wait_for_step(2);
    workspace.assert_failure("local --data-dir cluster", "in use by another process");
    let mut killed_nodes = workspace.read_nodes();
    killed_nodes.retain(|node| node.stage_index == Some(1));
    killed_nodes.iter().for_each(|node| send_signal(node.pid, Signal::KILL));
    let status = workspace.wait_for_status("cluster", |status| status["wait_reasons"].to_string().contains("stage 1"));
    wait_until("nodes.json to drop the stage", || workspace.read_nodes().len() == 6);

    let mut processes: Vec<_> = killed_nodes.iter().map(|node| workspace.restart_node(node)).collect();
    local.wait_for_step(status["saved_step"].as_u64().unwrap() + 5);
    for (node, process) in killed_nodes.iter().zip(&processes) {
        let is_listed =
            || workspace.read_nodes().iter().any(|it| it.identity == node.identity && it.pid == process.get_id());
        wait_until("nodes.json to list the new process", is_listed);
    }
    workspace.check_history();
    send_signal(local.get_id(), Signal::KILL);
    for process in &mut processes {
        process.wait_for_exit();
    }
}

#[test]
fn sigterm_directly_after_the_last_step_is_a_success_with_a_report() {
    let workspace = Workspace::new();
    // The validation and the sample take several round trips.
    let mut local = workspace.spawn_local("--steps 2 --link 100mbit,300ms");
    local.wait_for_step(2);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_success();
    assert!(!local.read_output().contains("before the last step"));
    assert_eq!(workspace.read_json("report.json")["saved_step"], 2);
}

/// Starts `shapeshift` with a clock that is 30 days ahead, until the file `offset` changes.
pub fn spawn_with_clock_offset(workspace: &Workspace, arguments: &str) -> Process {
    let library = std::process::Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output();
    workspace.write_file("offset", "+30d");
    let mut command = workspace.build_command(arguments);
    command.env("LD_PRELOAD", String::from_utf8(library.unwrap().stdout).unwrap().trim());
    command.env("FAKETIME_TIMESTAMP_FILE", workspace.get_path("offset"));
    command.envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
    workspace.spawn_command(command)
}

#[test]
fn nodes_follow_a_wall_clock_that_is_corrected_after_their_start() {
    let workspace = Workspace::new();
    let mut local =
        spawn_with_clock_offset(&workspace, &format!("local --data-dir cluster --config config.toml {LONG_RUN}"));
    local.wait_for_step(1);
    let unix_seconds = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    assert!(workspace.read_histories().iter().all(|records| records[0].time > unix_seconds + 29.0 * 86_400.0));
    workspace.write_file("offset", "+0");
    wait_until("a proposal to commit", || workspace.run_command("propose pause --data-dir cluster").status.success());
}

#[test]
fn second_signal_to_a_gateway_reports_the_missing_handover() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(&format!("{LONG_RUN} --stages 2"));
    local.wait_for_step(1);
    let voters = workspace.read_stage_nodes(0);
    let directory = &voters[2].data_dir;
    voters[2].kill_process();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut gateway = workspace.spawn_process(&format!("node --data-dir {directory} --http {address}"));
    workspace.wait_for_available_replica(directory);
    voters[..2].iter().for_each(|voter| voter.kill_process());
    send_signal(gateway.get_id(), Signal::INT);
    wait_until("the end of the HTTP server", || TcpStream::connect(address).is_err());
    send_signal(gateway.get_id(), Signal::INT);
    assert_eq!(gateway.wait_for_exit().code(), Some(1));
    assert!(gateway.read_output().contains("stopped before it had handed over"), "{}", gateway.read_output());
}

#[test]
fn suspended_node_is_not_reported_as_stopped() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local(LONG_RUN);
    local.wait_for_step(2);
    let nodes = workspace.read_nodes();
    nodes.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    let commands = [("status --json", false), ("probe", false), ("usage", true)];
    let processes = [nodes[0].data_dir.as_str(), "cluster"].map(|directory| {
        commands.map(|(command, is_successful)| {
            (workspace.spawn_process(&format!("{command} --data-dir {directory}")), is_successful)
        })
    });
    for (mut process, is_successful) in processes.into_iter().flatten() {
        let (exit_status, output) = (process.wait_for_exit(), process.read_output());
        assert!(
            exit_status.success() == is_successful && output.contains("is running, but"),
            "{exit_status}: {output}"
        );
    }

    send_signal(local.get_id(), Signal::KILL);
    workspace.wait_for_status("cluster", |status| status["is_running"] == false);
}
