//! Structured logs. `SHAPESHIFT_LOG` holds a `tracing` filter, such as `shapeshift_network=debug`.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;

use anyhow::Context;
use shapeshift_node::{BackgroundWriter, QueuedItem, RollingFile, flush_background_writers};
use tracing_subscriber::EnvFilter;

/// The size of each of the two log files.
const MAX_LOG_BYTES: u64 = 4 << 20;

fn build_filter() -> EnvFilter {
    EnvFilter::try_from_env("SHAPESHIFT_LOG").unwrap_or_else(|_| EnvFilter::new("error,shapeshift=info"))
}

/// Queues the line of each `write` call.
struct LogQueue(BackgroundWriter<Vec<u8>>);

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.queue_item(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes JSON Lines to `output`, on a thread of its own.
pub fn log_to_writer(mut output: impl Write + Send + 'static) -> anyhow::Result<()> {
    let write_batch = move |batch: Vec<QueuedItem<Vec<u8>>>| {
        let line_count: u64 = batch.iter().map(|queued| queued.dropped_count).sum();
        let _ = output.write_all(&Vec::from_iter(batch.into_iter().flat_map(|queued| queued.item)));
        if line_count > 0 {
            tracing::warn!(line_count, "dropped log lines because their queue was full");
        }
    };
    let writer = BackgroundWriter::start_thread("log", write_batch).context("cannot start the log thread")?;
    let builder = tracing_subscriber::fmt().log_internal_errors(false).json();
    builder.with_env_filter(build_filter()).with_writer(Mutex::new(LogQueue(writer))).init();
    Ok(())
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
    log_to_writer(file)?;
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        tracing::error!(%panic, "aborting");
        flush_background_writers();
        std::process::abort();
    }));
    Ok(())
}
