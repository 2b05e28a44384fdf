//! Processes, threads and signals.

use std::ffi::OsStr;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal as UnixSignal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::Signal;

/// Whether [`send_signal`] supports more than [`Signal::Kill`].
pub const HAS_SIGNALS: bool = true;

/// Replaces this process by a new start of its executable. Its parent and its terminal see one process.
pub struct Restarter(io::Result<Command>);

impl Restarter {
    /// Call this before the process acquires anything. `arguments` are those of every later start.
    pub fn new(arguments: &[&OsStr]) -> io::Result<Self> {
        // Linux gives no usable path once an upgrade has replaced the file.
        let mut command = std::env::current_exe().map(Command::new);
        command.iter_mut().for_each(|command| _ = command.args(arguments));
        Ok(Self(command))
    }

    /// Returns only on a failure.
    pub fn restart_process(self) -> io::Error {
        self.0.map_or_else(|error| error, |mut command| command.exec())
    }
}

/// Returns a command that starts this process's executable. On Linux, it does so even after an upgrade has replaced the file.
pub fn create_own_command() -> io::Result<Command> {
    let path = std::env::current_exe()?;
    let mut command = Command::new(if path.exists() { path } else { "/proc/self/exe".into() });
    command.arg0("shapeshift");
    Ok(command)
}

/// Keeps a crash of this process from writing its memory to disk.
pub fn disable_core_dumps() {
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
}

/// Returns the ID that this process's parent knows, which a restart keeps.
pub fn get_process_id() -> u32 {
    std::process::id()
}

/// Receives the requests to stop, from its creation on.
pub struct StopSignalListener {
    interrupt: tokio::signal::unix::Signal,
    terminate: tokio::signal::unix::Signal,
}

impl StopSignalListener {
    pub fn register() -> io::Result<Self> {
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    /// Returns the name of the next signal.
    pub async fn wait_for_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        }
    }
}

pub fn send_signal(process_id: u32, signal: Signal) -> io::Result<()> {
    let pid = i32::try_from(process_id).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
    let signal = match signal {
        Signal::Kill => UnixSignal::KILL,
        Signal::Terminate => UnixSignal::TERM,
        Signal::Stop => UnixSignal::STOP,
        Signal::Continue => UnixSignal::CONT,
    };
    Ok(rustix::process::kill_process(pid, signal)?)
}

/// Whether another process or the terminal has ended the process.
pub fn was_killed(exit_status: ExitStatus) -> bool {
    let signals = [UnixSignal::KILL, UnixSignal::TERM, UnixSignal::INT, UnixSignal::HUP];
    signals.iter().any(|signal| exit_status.signal() == Some(signal.as_raw()))
}

/// Keeps the terminal's Ctrl-C from reaching the process of `command`.
pub fn detach_from_terminal(command: &mut Command) {
    command.process_group(0);
}

/// Asks the kernel to kill this process when its parent exits. Returns false if the system cannot do that.
pub fn exit_with_parent(parent_id: u32) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(UnixSignal::KILL))?;
    if std::os::unix::process::parent_id() != parent_id {
        return Err(io::Error::other(format!("the parent process {parent_id} has exited")));
    }
    Ok(cfg!(target_os = "linux"))
}

/// Returns the present limit on open descriptors, if there is one.
pub fn get_descriptor_limit() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Prepares for many connections or child processes, and for timers of a few milliseconds.
pub fn raise_process_limits() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    let _ = setrlimit(Resource::Nofile, limit);
}

pub fn get_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub fn get_process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Sets the calling thread's nice value to the process's plus `nice_increment`. A refusal costs only responsiveness.
pub fn lower_thread_priority(nice_increment: i32) {
    // On Linux the value belongs to a thread, and the process's is that of its main thread.
    if cfg!(target_os = "linux")
        && let Ok(nice_value) = rustix::process::getpriority_process(Some(rustix::process::getpid()))
    {
        let _ = rustix::process::setpriority_process(None, nice_value + nice_increment);
    }
}
