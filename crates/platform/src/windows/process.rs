//! Processes, threads and signals.

use std::ffi::OsStr;
use std::io;
use std::os::windows::process::CommandExt;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use tokio::signal::windows::{
    CtrlBreak, CtrlC, CtrlClose, CtrlShutdown, ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown,
};
use windows_sys::Win32::System::Threading::{
    CREATE_NEW_PROCESS_GROUP, THREAD_PRIORITY_BELOW_NORMAL, THREAD_PRIORITY_LOWEST,
};

use super::win32;
use crate::Signal;

pub const HAS_SIGNALS: bool = false;

/// Marks the process that does the work, and holds the ID of the first one.
const WORKER_VARIABLE: &str = "SHAPESHIFT_WORKER";
const RESTART_EXIT_CODE: i32 = 75;
/// What a Unix shell reports after SIGKILL.
const KILLED_EXIT_CODE: i32 = 137;

/// Windows has no `exec`. The first process therefore only starts a worker, and another whenever that one asks for it.
pub struct Restarter(());

impl Restarter {
    /// Returns only in the worker.
    pub fn new(arguments: &[&OsStr]) -> io::Result<Self> {
        if std::env::var_os(WORKER_VARIABLE).is_some() {
            return Ok(Self(()));
        }
        // The console sends its events to the worker too, whose handover this process must outlast.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _signals = runtime.block_on(async { StopSignalListener::register() })?;
        let (_job, executable_path) = (win32::enter_job()?, std::env::current_exe()?);
        let mut next_arguments = Vec::from_iter(std::env::args_os().skip(1));
        loop {
            match Command::new(&executable_path)
                .args(next_arguments)
                .env(WORKER_VARIABLE, std::process::id().to_string())
                .status()?
                .code()
            {
                Some(RESTART_EXIT_CODE) => next_arguments = arguments.iter().map(Into::into).collect(),
                exit_code => std::process::exit(exit_code.unwrap_or(1)),
            }
        }
    }

    pub fn restart_process(self) -> io::Error {
        std::process::exit(RESTART_EXIT_CODE)
    }
}

pub fn create_own_command() -> io::Result<Command> {
    std::env::current_exe().map(Command::new)
}

/// Windows writes none by default.
pub fn disable_core_dumps() {}

pub fn get_process_id() -> u32 {
    std::env::var(WORKER_VARIABLE).ok().and_then(|text| text.parse().ok()).unwrap_or(std::process::id())
}

/// After a closed console or a shutdown, Windows ends the process within about 5 s.
pub struct StopSignalListener(CtrlC, CtrlBreak, CtrlClose, CtrlShutdown);

impl StopSignalListener {
    pub fn register() -> io::Result<Self> {
        Ok(Self(ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?))
    }

    pub async fn wait_for_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.0.recv() => "Ctrl-C",
            _ = self.1.recv() => "Ctrl-Break",
            _ = self.2.recv() => "CTRL_CLOSE_EVENT",
            _ = self.3.recv() => "CTRL_SHUTDOWN_EVENT",
        }
    }
}

pub fn send_signal(process_id: u32, signal: Signal) -> io::Result<()> {
    match signal {
        Signal::Kill => win32::terminate_process(process_id, KILLED_EXIT_CODE as u32),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

pub fn was_killed(exit_status: ExitStatus) -> bool {
    exit_status.code() == Some(KILLED_EXIT_CODE)
}

pub fn detach_from_terminal(command: &mut Command) {
    command.creation_flags(CREATE_NEW_PROCESS_GROUP);
}

pub fn exit_with_parent(_parent_id: u32) -> io::Result<bool> {
    Ok(false)
}

pub fn get_descriptor_limit() -> Option<u64> {
    None
}

/// The default resolution of timers, 15.6 ms, would leave a paced link idle.
pub fn raise_process_limits() {
    win32::set_timer_resolution(1);
}

pub fn get_thread_cpu_time() -> Duration {
    Duration::from_nanos(100 * win32::read_thread_ticks().unwrap_or(0))
}

pub fn get_process_cpu_time() -> Duration {
    Duration::from_nanos(100 * win32::read_process_ticks().unwrap_or(0))
}

pub fn lower_thread_priority(nice_increment: i32) {
    let _ = win32::set_thread_priority(if nice_increment > 1 {
        THREAD_PRIORITY_LOWEST
    } else {
        THREAD_PRIORITY_BELOW_NORMAL
    });
}
