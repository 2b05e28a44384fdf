//! Starts `shapeshift` processes in a temporary directory, and observes them.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde::Deserialize;
use serde_json::Value;
use shapeshift_node::{HistoryReader, HistoryRecord};
use shapeshift_protocol::Event;
use tempfile::TempDir;

/// Only a hang reaches this limit, even on two busy cores.
const TIMEOUT: Duration = Duration::from_secs(240);

/// Three stages of a model that is small enough for any machine.
const CONFIG: &str = "
[model]
stage_count = 3
width = 16
ffn_width = 32
head_count = 2
sequence_length = 16

[training]
batch_tokens = 256
microbatch_sequences = 2
";

/// A temporary working directory that holds `config.toml`.
pub struct Workspace(TempDir);

/// A process with its output in a file. Dropping it kills the process.
pub struct Process {
    child: Child,
    output_path: PathBuf,
}

/// An entry of `nodes.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeEntry {
    pub identity: String,
    pub stage_index: Option<usize>,
    pub pid: u32,
    pub data_dir: String,
    pub command: Vec<String>,
}

/// Polls `get_value` until it returns something.
#[track_caller]
pub fn wait_for<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for(description, || condition().then_some(()));
}

/// Returns a loopback address for a process that binds it later. Its port is below the ephemeral range and differs in
/// each call, so that no parallel test takes it meanwhile.
pub fn allocate_address() -> SocketAddr {
    static NEXT_PORT: LazyLock<AtomicU16> = LazyLock::new(|| AtomicU16::new(rand::random_range(10_000..30_000)));
    std::iter::repeat_with(|| SocketAddr::from((Ipv4Addr::LOCALHOST, NEXT_PORT.fetch_add(1, Ordering::Relaxed))))
        .find(|address| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok())
        .unwrap()
}

pub fn send_signal(process_id: u32, signal: Signal) {
    let _ = rustix::process::kill_process(Pid::from_raw(process_id as i32).unwrap(), signal);
}

/// A zombie counts as ended once its other threads have exited, because they keep its sockets and locks open.
pub fn is_running(process_id: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{process_id}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

impl NodeEntry {
    fn read_command_line(&self) -> Option<String> {
        std::fs::read_to_string(format!("/proc/{}/cmdline", self.pid)).ok()
    }

    /// If the node has ended, `pid` may name another process, which gets no signal.
    pub fn send_signal(&self, signal: Signal) {
        if self.read_command_line().is_some_and(|line| line.contains(&self.data_dir)) {
            send_signal(self.pid, signal);
        }
    }

    /// Sends SIGKILL, and waits until the process has ended.
    pub fn kill_process(&self) {
        self.send_signal(Signal::KILL);
        // An exiting process loses its command line before it releases its sockets and locks.
        let may_be_node = |line: String| line.is_empty() || line.contains(&self.data_dir);
        wait_until("the node to end", || !(self.read_command_line().is_some_and(may_be_node) && is_running(self.pid)));
    }

    pub fn read_events(&self) -> Vec<Event> {
        let records = HistoryReader::new(&Path::new(&self.data_dir).join("events.jsonl")).read_new_records();
        records.into_iter().map(|record| record.event).collect()
    }
}

impl Workspace {
    pub fn new() -> Self {
        crate::concurrency::acquire_permit();
        let workspace = Self(tempfile::tempdir().unwrap());
        workspace.write_file("config.toml", CONFIG);
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: &str) {
        let path = self.get_path(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }

    /// Appends to `config.toml`, whose last table is `[training]`.
    pub fn append_config(&self, text: &str) {
        self.write_file("config.toml", &(std::fs::read_to_string(self.get_path("config.toml")).unwrap() + text + "\n"));
    }

    /// Holds all histories in the workspace against the promises, and returns the checker's counts.
    #[track_caller]
    pub fn check_history(&self) -> Value {
        let output = self.run_command("check-history --data-dir . --json");
        let [text, error] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(output.status.success(), "{error}{text}");
        let findings: Value = serde_json::from_str(&text).unwrap();
        let histories = self.get_path("cluster").exists().then(|| self.read_histories());
        let mut events = histories.into_iter().flatten().flatten().map(|record| record.event);
        assert_eq!(events.find(|event| matches!(event, Event::WorkDisputed { .. })), None);
        assert!(findings["saved_step_count"].as_u64() > Some(0), "{findings}");
        findings
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    /// `arguments` are separated by spaces. `SHAPESHIFT_BINARY` selects another build, such as a release.
    pub fn build_command(&self, arguments: &str) -> Command {
        let binary_path = std::env::var_os("SHAPESHIFT_BINARY").unwrap_or(env!("CARGO_BIN_EXE_shapeshift").into());
        let mut command = Command::new(binary_path);
        command.args(arguments.split_whitespace()).current_dir(self.0.path()).stdin(Stdio::null());
        command
    }

    pub fn spawn_command(&self, mut command: Command) -> Process {
        let (file, output_path): (File, _) = tempfile::NamedTempFile::new_in(self.0.path()).unwrap().keep().unwrap();
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
        Process { child, output_path }
    }

    pub fn spawn_process(&self, arguments: &str) -> Process {
        self.spawn_command(self.build_command(arguments))
    }

    /// Starts `shapeshift` through `wrapper`, a command that replaces itself with its remaining arguments.
    pub fn spawn_wrapped_process(&self, wrapper: &[&str], arguments: &str) -> Process {
        let (wrapped, mut command) = (self.build_command(arguments), Command::new(wrapper[0]));
        command.args(&wrapper[1..]).arg(wrapped.get_program()).args(wrapped.get_args());
        command.current_dir(self.0.path()).stdin(Stdio::null());
        self.spawn_command(command)
    }

    /// Starts `local` on the directory `cluster`, with the report in `report.json`.
    pub fn spawn_local(&self, options: &str) -> Process {
        self.spawn_process(&format!("local --data-dir cluster --config config.toml --report report.json {options}"))
    }

    /// Runs the command that `nodes.json` lists for a node.
    pub fn restart_node(&self, node: &NodeEntry) -> Process {
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]);
        self.spawn_command(command)
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_successfully(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that a command fails with an error that contains `expected_text`.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_text: &str) {
        self.assert_exit_code(arguments, &[1, 2], expected_text);
    }

    #[track_caller]
    pub fn assert_exit_code(&self, arguments: &str, expected_codes: &[i32], expected_text: &str) {
        let mut process = self.spawn_process(arguments);
        let (exit_status, output) = (process.wait_for_exit(), process.read_output());
        let is_expected = exit_status.code().is_some_and(|code| expected_codes.contains(&code));
        assert!(is_expected, "`{arguments}` ended with {exit_status}, expected one of {expected_codes:?}: {output}");
        assert!(output.contains(expected_text), "`{arguments}` does not mention {expected_text:?}: {output}");
    }

    /// Returns the output of `COMMAND --data-dir DIRECTORY --json`, or `None` if the command fails.
    pub fn query_json(&self, command: &str, directory: &str) -> Option<Value> {
        let output = self.run_command(&format!("{command} --data-dir {directory} --json"));
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
    }

    #[track_caller]
    pub fn wait_for_status(&self, directory: &str, condition: impl Fn(&Value) -> bool) -> Value {
        wait_for("a matching status", || self.query_json("status", directory).filter(&condition))
    }

    /// Waits for `nodes.json` and returns its entries.
    pub fn read_nodes(&self) -> Vec<NodeEntry> {
        let bytes = wait_for("nodes.json", || std::fs::read(self.get_path("cluster/nodes.json")).ok());
        serde_json::from_slice(&bytes).unwrap()
    }

    pub fn read_stage_nodes(&self, stage_index: usize) -> Vec<NodeEntry> {
        let is_complete = |nodes: &Vec<NodeEntry>| nodes.iter().all(|node| node.stage_index.is_some());
        let nodes = wait_for("every node's stage", || Some(self.read_nodes()).filter(is_complete));
        nodes.into_iter().filter(|node| node.stage_index == Some(stage_index)).collect()
    }

    /// Waits for more steps and rotations than can have been under way.
    #[track_caller]
    pub fn wait_for_progress(&self, directory: &str) {
        let start = self.wait_for_status(directory, |status| status["is_registered"] == true);
        let has_grown = |status: &Value, field, increase| {
            status[field].as_u64() >= start[field].as_u64().map(|count| count + increase)
        };
        self.wait_for_status(directory, |status| {
            has_grown(status, "saved_step", 4) && has_grown(status, "rotation_count", 2)
        });
    }

    /// Waits until the ledger names the process that runs in `directory` as an available replica.
    #[track_caller]
    pub fn wait_for_available_replica(&self, directory: &str) -> Value {
        self.wait_for_status(directory, |status| {
            let stages = status["stages"].as_array().into_iter().flatten();
            let mut members = stages.flat_map(|stage| stage["members"].as_array().unwrap());
            status["is_registered"] == true
                && members.any(|member| member["identity"] == status["identity"] && member["is_available"] == true)
        })
    }

    /// Returns the event history of every node of the cluster.
    pub fn read_histories(&self) -> Vec<Vec<HistoryRecord>> {
        let paths = std::fs::read_dir(self.get_path("cluster")).unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.map(|path| path.join("events.jsonl")).filter(|path| path.exists());
        paths.map(|path| HistoryReader::new(&path).read_new_records()).collect()
    }

    /// Asserts that every step of `report.json` has the training loss of `reference`, which shows that each step had
    /// the right batch and weights. The tolerance covers 8-bit traffic.
    #[track_caller]
    pub fn assert_matches_reference(&self, seed: u64) {
        let report = self.read_json("report.json");
        let options = format!("--config config.toml --seed {seed} --steps {}", report["saved_step"]);
        self.run_successfully(&format!("reference {options} --report reference.json"));
        let reference = self.read_json("reference.json");
        let [losses, expected_losses] = [&report, &reference].map(|report| report["loss_curve"].as_array().unwrap());
        assert_eq!(losses.len(), expected_losses.len());
        for (index, (loss, expected)) in losses.iter().zip(expected_losses).enumerate() {
            let ratio = loss.as_f64().unwrap_or(f64::NAN) / expected.as_f64().unwrap();
            assert!((ratio - 1.0).abs() < 0.02, "step {} has loss {loss}, expected {expected}", index + 1);
        }
    }
}

impl Process {
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn read_output(&self) -> String {
        std::fs::read_to_string(&self.output_path).unwrap_or_default()
    }

    /// Waits until the output contains `text`. Fails at once if the process ends without printing it.
    #[track_caller]
    pub fn wait_for_output(&mut self, text: &str) {
        wait_until(text, || {
            let exit_status = self.child.try_wait().unwrap();
            let is_found = self.read_output().contains(text);
            assert!(is_found || exit_status.is_none(), "the process ended with {exit_status:?} before {text:?}");
            is_found
        });
    }

    /// Returns the last step that `local` has reported as saved.
    pub fn get_reported_step(&self) -> u64 {
        let parse_step = |line: &str| line.strip_prefix("saved step ")?.split_once('/')?.0.parse().ok();
        self.read_output().lines().rev().find_map(parse_step).unwrap_or(0)
    }

    #[track_caller]
    pub fn wait_for_step(&mut self, step: u64) {
        wait_until(&format!("step {step}"), || {
            let exit_status = self.child.try_wait().unwrap();
            let is_saved = self.get_reported_step() >= step;
            assert!(is_saved || exit_status.is_none(), "local ended with {exit_status:?} before step {step}");
            is_saved
        });
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for("the process to exit", || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn wait_for_success(&mut self) {
        let exit_status = self.wait_for_exit();
        assert!(exit_status.success(), "the process ended with {exit_status}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            let output = self.read_output();
            let lines: Vec<_> = output.lines().collect();
            eprintln!(
                "Last output of process {}:\n{}",
                self.get_id(),
                lines[lines.len().saturating_sub(30)..].join("\n")
            );
        }
    }
}

/// Copies the regular files under `source`, except histories and those that a running node deletes meanwhile.
pub fn copy_directory(source: &Path, destination: &Path) {
    shapeshift_node::create_private_directory(destination).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (path, copy_path) = (entry.path(), destination.join(entry.file_name()));
        if path.is_dir() {
            copy_directory(&path, &copy_path);
        } else if path.is_file() && entry.file_name() != "events.jsonl" {
            let _ = std::fs::copy(path, copy_path);
        }
    }
}

/// Returns the names and contents of all files under `directory`.
pub fn snapshot_directory(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let snapshot_path = |path: PathBuf| match path.is_dir() {
        true => snapshot_directory(&path),
        false => vec![(path.clone(), std::fs::read(path).unwrap_or_default())],
    };
    paths.into_iter().flat_map(snapshot_path).collect()
}

#[test]
fn kill_process_ignores_a_process_that_has_the_pid_of_an_ended_node() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --stages 2");
    local.wait_for_step(1);
    let mut node = workspace.read_nodes().remove(0);
    node.pid = local.get_id();
    node.kill_process();
    assert!(is_running(local.get_id()));
}
