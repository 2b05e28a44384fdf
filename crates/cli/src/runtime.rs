//! The async runtime and the signals of long-running commands.

use shapeshift_platform::process::StopSignalListener;
pub use shapeshift_platform::process::raise_process_limits;

/// Runs `future` on a single-threaded runtime on the calling thread.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Receives SIGINT and SIGTERM, from its creation on.
pub struct StopSignals {
    listener: StopSignalListener,
    received_signal: Option<&'static str>,
}

impl StopSignals {
    pub fn register() -> std::io::Result<Self> {
        Ok(Self { listener: StopSignalListener::register()?, received_signal: None })
    }

    /// Returns the name of the next signal.
    pub async fn wait_for_signal(&mut self) -> &'static str {
        let name = self.listener.wait_for_signal().await;
        self.received_signal = Some(name);
        name
    }

    /// Returns the name of the last signal that ended a wait.
    pub fn get_received_signal(&self) -> Option<&'static str> {
        self.received_signal
    }

    /// Returns the output of `future`, or `None` if a signal arrives first or has already ended a wait.
    pub async fn run_until_signal<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        if self.received_signal.is_some() {
            return None;
        }
        tokio::select! {
            output = future => Some(output),
            _ = self.wait_for_signal() => None,
        }
    }
}
