//! One node of a local cluster, across its processes.

use std::path::PathBuf;
use std::process::Child;
use std::time::Instant;

use shapeshift_node::{NodeDirectory, NodeStatus};
use shapeshift_platform::Signal;
use shapeshift_protocol::PublicKey;

use super::Cluster;
use super::process::{send_signal, spawn_node};

/// The exit code of a node that the run has removed for good.
const REMOVED_EXIT_CODE: i32 = 11;

/// A process that `local` started, or one that someone restarted by hand.
enum Process {
    Child(Child),
    Adopted(u32),
}

/// Counters that survive a node's restarts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub uplink_bytes: u64,
    pub control_uplink_bytes: u64,
    pub rejected_message_count: u64,
    pub peak_memory_bytes: u64,
    pub peak_connection_count: usize,
}

pub struct ClusterNode {
    pub identity: PublicKey,
    pub directory: NodeDirectory,
    pub command: Vec<String>,
    pub stage_index: Option<usize>,
    /// The latest status of the running process.
    pub status: Option<NodeStatus>,
    pub totals: Totals,
    /// When to request the next status. `None` while a request is outstanding.
    pub next_poll_time: Option<Instant>,
    /// Whether `local` has sent SIGTERM to the running process.
    pub is_leaving: bool,
    /// Whether the last child has exited because the run had removed its identity.
    pub is_removed: bool,
    process: Option<Process>,
    /// The last process that ended. A late reply from it must not be taken for a restart.
    ended_process_id: Option<u32>,
}

impl ClusterNode {
    pub fn new(identity: PublicKey, directory: NodeDirectory) -> anyhow::Result<Self> {
        let to_text = |path: PathBuf| {
            path.into_os_string().into_string().map_err(|path| anyhow::anyhow!("the path {path:?} is not UTF-8"))
        };
        let executable = to_text(std::env::current_exe()?)?;
        let command = vec![executable, "node".into(), "--data-dir".into(), to_text(directory.0.clone())?];
        Ok(Self {
            identity,
            directory,
            command,
            stage_index: None,
            status: None,
            totals: Totals::default(),
            next_poll_time: Some(Instant::now()),
            is_leaving: false,
            is_removed: false,
            process: None,
            ended_process_id: None,
        })
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.process.as_ref().map(|process| match process {
            Process::Child(child) => child.id(),
            Process::Adopted(process_id) => *process_id,
        })
    }

    fn get_error_path(&self) -> PathBuf {
        self.directory.0.join("stderr.txt")
    }

    /// Starts a process, unless one is running.
    pub fn start_process(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        if self.process.is_none() {
            self.process = Some(Process::Child(spawn_node(&self.command, &self.get_error_path(), cluster)?));
        }
        Ok(())
    }

    pub fn send_signal(&self, signal: Signal) {
        self.get_process_id().into_iter().for_each(|process_id| send_signal(process_id, signal));
    }

    /// Sends SIGKILL, and returns once a child has released its files.
    pub fn kill_process(&mut self) {
        self.send_signal(Signal::Kill);
        if let Some(Process::Child(child)) = &mut self.process {
            let _ = child.wait();
        }
        self.forget_process();
    }

    fn forget_process(&mut self) {
        self.ended_process_id = self.get_process_id().or(self.ended_process_id);
        (self.process, self.status, self.is_leaving) = (None, None, false);
    }

    /// Notices that a child has ended. Returns its error output if it failed by itself, not by someone's signal.
    pub fn reap_child(&mut self) -> Option<String> {
        let Some(Process::Child(child)) = &mut self.process else { return None };
        let exit_status = child.try_wait().ok()??;
        self.forget_process();
        self.is_removed = exit_status.code() == Some(REMOVED_EXIT_CODE);
        if exit_status.success() || shapeshift_platform::process::was_killed(exit_status) {
            return None;
        }
        let errors = std::fs::read_to_string(self.get_error_path()).unwrap_or_default();
        let last_lines: Vec<_> = errors.lines().rev().filter(|line| !line.is_empty()).take(3).collect();
        let last_lines: Vec<_> = last_lines.into_iter().rev().collect();
        Some(format!("the node in {} failed ({exit_status}): {}", self.directory.0.display(), last_lines.join(" ")))
    }

    /// Records that nothing listens on the node's control socket.
    pub fn record_absence(&mut self) {
        if matches!(self.process, Some(Process::Adopted(_))) {
            self.forget_process();
        }
    }

    pub fn record_status(&mut self, reply: NodeStatus) {
        let process_id = reply.metrics.pid;
        match &self.process {
            _ if self.ended_process_id == Some(process_id) => return,
            Some(Process::Child(child)) if child.id() != process_id => return,
            Some(Process::Child(_)) => {}
            _ => self.process = Some(Process::Adopted(process_id)),
        }
        let previous = self.status.take().filter(|previous| previous.metrics.pid == process_id);
        let get_increase = |get_value: fn(&NodeStatus) -> u64| {
            get_value(&reply).saturating_sub(previous.as_ref().map_or(0, get_value))
        };
        let totals = &mut self.totals;
        totals.uplink_bytes += get_increase(|reply| reply.metrics.uplink_bytes);
        totals.control_uplink_bytes += get_increase(|reply| reply.metrics.control_uplink_bytes);
        totals.rejected_message_count += get_increase(|reply| reply.status.rejected_message_count);
        totals.peak_memory_bytes = totals.peak_memory_bytes.max(reply.metrics.peak_memory_bytes);
        totals.peak_connection_count = totals.peak_connection_count.max(reply.metrics.connection_count);
        self.stage_index = reply.status.stage_index.or(self.stage_index);
        self.status = Some(reply);
    }
}
