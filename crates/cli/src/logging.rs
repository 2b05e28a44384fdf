//! Structured logs. `SHAPESHIFT_LOG` holds a `tracing` filter, such as `shapeshift_network=debug`.

use std::path::Path;
use std::sync::Mutex;

use anyhow::Context;
use shapeshift_node::RollingFile;
use tracing_subscriber::EnvFilter;

/// The size of each of the two log files.
const MAX_LOG_BYTES: u64 = 4 << 20;

fn build_filter() -> EnvFilter {
    EnvFilter::try_from_env("SHAPESHIFT_LOG").unwrap_or_else(|_| EnvFilter::new("error,shapeshift=info"))
}

/// Writes JSON Lines to standard error.
pub fn log_to_standard_error() {
    tracing_subscriber::fmt()
        .log_internal_errors(false)
        .json()
        .with_env_filter(build_filter())
        .with_writer(std::io::stderr)
        .init();
}

/// Tells on standard error which GPU computes, and when the CPU takes over.
pub fn show_device_messages() {
    let builder =
        tracing_subscriber::fmt().log_internal_errors(false).without_time().with_target(false).with_ansi(false);
    builder.with_env_filter("shapeshift_backend_gpu=info").with_writer(std::io::stderr).init();
}

/// Writes JSON Lines to a file of bounded size. A panic on any thread is logged and then aborts the process, because
/// a node without one of its threads would stay in the run and do no work.
pub fn log_to_file(path: &Path) -> anyhow::Result<()> {
    let file = RollingFile::open(path, MAX_LOG_BYTES).with_context(|| format!("cannot open {}", path.display()))?;
    let builder = tracing_subscriber::fmt().log_internal_errors(false).json();
    builder.with_env_filter(build_filter()).with_writer(Mutex::new(file)).init();
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        tracing::error!(%panic, "aborting");
        std::process::abort();
    }));
    Ok(())
}
