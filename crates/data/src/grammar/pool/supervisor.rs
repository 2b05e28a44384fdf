//! Kills a worker that has stopped responding, and thereby ends the blocking reads and writes on its pipes.

use std::io;
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;

use parking_lot::Mutex;

use crate::grammar::worker::HEARTBEAT_INTERVAL;

/// Intervals are counted instead of time, so that a suspension of the whole machine kills no worker.
const MAX_SILENT_INTERVAL_COUNT: u32 = 8;

/// A thread that owns a worker process. Dropping this kills the process without waiting, as the event loop requires.
pub(super) struct Supervisor {
    /// The heartbeat intervals since the last message. `None` while no response is expected.
    silent_interval_count: Arc<Mutex<Option<u32>>>,
    /// Dropping the sender ends the thread. `None` once the process is reaped.
    thread: Option<(mpsc::Sender<()>, JoinHandle<Option<ExitStatus>>)>,
}

impl Supervisor {
    pub(super) fn start_thread(mut child: Child) -> io::Result<Self> {
        let (silent_interval_count, (sender, receiver)) = (Arc::new(Mutex::new(None)), mpsc::channel());
        let shared_count = Arc::clone(&silent_interval_count);
        let thread = std::thread::Builder::new().spawn(move || {
            while receiver.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                match &mut *shared_count.lock() {
                    Some(MAX_SILENT_INTERVAL_COUNT) => break,
                    Some(count) => *count += 1,
                    None => {}
                }
            }
            let _ = child.kill();
            child.wait().ok().filter(|_| *shared_count.lock() != Some(MAX_SILENT_INTERVAL_COUNT))
        })?;
        Ok(Self { silent_interval_count, thread: Some((sender, thread)) })
    }

    pub(super) fn restart_timeout(&self) {
        *self.silent_interval_count.lock() = Some(0);
    }

    pub(super) fn cancel_timeout(&self) {
        *self.silent_interval_count.lock() = None;
    }

    /// Waits for the process's exit. Returns its status, unless the timeout has caused the exit.
    pub(super) fn kill_process(&mut self) -> Option<ExitStatus> {
        let (sender, thread) = self.thread.take()?;
        drop(sender);
        thread.join().ok()?
    }
}
