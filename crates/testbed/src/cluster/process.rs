//! Starts and signals node processes, and ties their lifetime to that of `local`.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use shapeshift_platform::Signal;
use shapeshift_platform::files::create_private_options;
use shapeshift_platform::process::{detach_from_terminal, exit_with_parent};

use super::Cluster;

/// Set for the children of `local`. It is absent from `nodes.json`, so a command run by hand does not see it.
const SUPERVISOR_VARIABLE: &str = "SHAPESHIFT_SUPERVISOR_PID";

/// Starts `command` with its standard error appended to `error_path`.
///
/// Call this on the main thread only: Linux sends the parent-death signal when the spawning *thread* exits.
pub fn spawn_node(command: &[String], error_path: &Path, cluster: &Cluster) -> anyhow::Result<Child> {
    let errors = create_private_options().create(true).append(true).open(error_path);
    let errors = errors.with_context(|| format!("cannot open {}", error_path.display()))?;
    let mut process = Command::new(&command[0]);
    cluster.host.configure_process(&mut process, &cluster.genesis.config);
    // Otherwise Ctrl-C would make every node announce a departure.
    detach_from_terminal(&mut process);
    process
        .args(&command[1..])
        .env(SUPERVISOR_VARIABLE, std::process::id().to_string())
        .env_remove("SHAPESHIFT_INVITE")
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(errors)
        .spawn()
        .with_context(|| format!("cannot start `{}`", command.join(" ")))
}

/// Sends `signal` to a process. A process that has already exited is not an error.
pub fn send_signal(process_id: u32, signal: Signal) {
    let _ = shapeshift_platform::process::send_signal(process_id, signal);
}

/// Makes the calling node exit when the `local` process that holds the lock on `lock_path` does.
///
/// A child of `local` asks the kernel for SIGKILL, which also ends a stopped process. A node that was restarted by
/// hand waits for the lock instead, and runs by itself if no `local` held the lock when it started.
pub fn exit_with_supervisor(lock_path: &Path) -> anyhow::Result<()> {
    let supervisor_id = std::env::var(SUPERVISOR_VARIABLE).ok().and_then(|value| value.parse::<u32>().ok());
    if supervisor_id.map(exit_with_parent).transpose()? == Some(true) {
        return Ok(());
    }
    let Ok(lock_file) = File::open(lock_path) else { return Ok(()) };
    if supervisor_id.is_some() || lock_file.try_lock_shared().is_err() {
        std::thread::Builder::new().name("supervisor".into()).spawn(move || {
            if lock_file.lock_shared().is_ok() {
                std::process::exit(0);
            }
        })?;
    }
    Ok(())
}

/// Returns whether `local` started this process.
pub fn is_supervised_child() -> bool {
    std::env::var_os(SUPERVISOR_VARIABLE).is_some()
}
