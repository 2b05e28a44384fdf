//! Gives jobs the device one at a time, closes it when it fails, and opens it again after a backoff.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::session::Session;
use crate::{Adapter, DeviceError, DeviceProperties};

/// The time on the CPU after a first failure. It doubles with each further one, so that a step completes even if the
/// device fails at every attempt.
const INITIAL_BACKOFF: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(24 * 3600);
/// A device that works for this long returns to the initial backoff.
const STABLE_DURATION: Duration = Duration::from_secs(3600);

/// Where a node computes at present.
#[derive(Clone, Debug, Default)]
pub struct DeviceStatus {
    /// The name and the API of the open GPU.
    pub gpu_name: Option<String>,
    /// The memory that was available on that GPU when it was opened.
    pub memory_bytes: usize,
    /// What does not run on the GPU or on its matrix units, and why.
    pub fallback: Option<String>,
}

/// Lists the candidates in the order of preference.
pub type AdapterSource = Box<dyn Fn() -> Result<Vec<Adapter>, DeviceError> + Send>;

pub struct RecoveringSession {
    /// Called for every opening, because a driver may be loaded after the node has started.
    list_adapters: AdapterSource,
    pub session: Option<Session>,
    /// Has a lock of its own, so that a reader does not wait for a job.
    pub status: Arc<Mutex<DeviceStatus>>,
    /// The earliest time to open a device.
    pub opening_time: Instant,
    /// The failures since the device last was stable.
    pub failure_count: u32,
    /// How many of those were failed allocations.
    allocation_failure_count: usize,
}

impl RecoveringSession {
    pub fn new(list_adapters: AdapterSource) -> Self {
        let (session, status, failure_count, allocation_failure_count) = Default::default();
        Self { list_adapters, session, status, opening_time: Instant::now(), failure_count, allocation_failure_count }
    }

    /// Returns the session, which it opens if it may.
    pub fn open_session(&mut self) -> Result<&mut Session, DeviceError> {
        if self.session.is_none() && Instant::now() >= self.opening_time {
            self.session = Some(self.open_first_adapter()?);
        }
        self.session.as_mut().ok_or(DeviceError::Unavailable)
    }

    fn open_first_adapter(&self) -> Result<Session, DeviceError> {
        let mut last_error = DeviceError::NoCandidate;
        for adapter in (self.list_adapters)()? {
            let DeviceProperties { name, api, .. } = &adapter.properties;
            match Session::open(&adapter) {
                Ok(mut session) => {
                    match &session.exactness {
                        Ok(()) => tracing::info!(name, %api, "computing on a GPU"),
                        Err(error) => {
                            tracing::warn!(name, %api, %error, "the GPU runs the passes, and the CPU updates and inference");
                        }
                    }
                    // The driver has reported more free memory than it could allocate.
                    session.context.margin_bytes =
                        self.allocation_failure_count * (adapter.properties.memory_bytes / 8);
                    let mut status = self.status.lock();
                    status.gpu_name = Some(format!("{name} ({api})"));
                    status.memory_bytes = session.context.count_available_bytes().min(adapter.properties.memory_bytes);
                    return Ok(session);
                }
                Err(error) => {
                    tracing::info!(name, %api, %error, "cannot open a GPU");
                    last_error = error;
                }
            }
        }
        Err(last_error)
    }

    /// Runs `job` and waits for its kernels.
    pub fn run_job<T>(&mut self, job: impl FnOnce(&mut Session) -> Result<T, DeviceError>) -> Result<T, DeviceError> {
        let result = self.open_session().and_then(|session| {
            let result = job(session);
            session.context.finish_work().and(result)
        });
        if let Some(session) = &self.session {
            self.status.lock().fallback = session.describe_fallback();
        }
        result.inspect_err(|error| self.handle_error(error))
    }

    fn handle_error(&mut self, error: &DeviceError) {
        use DeviceError::{ActivationOverflow, GradientOverflow, LostTensor, Unavailable};
        if matches!(error, Unavailable | LostTensor | ActivationOverflow | GradientOverflow) {
            return;
        }
        if self.session.take().is_some() && self.opening_time.elapsed() >= STABLE_DURATION {
            (self.failure_count, self.allocation_failure_count) = (0, 0);
        }
        let backoff = MAX_BACKOFF.min(INITIAL_BACKOFF * 2u32.saturating_pow(self.failure_count));
        let mut fallback = None;
        if matches!(error, DeviceError::NoCandidate) {
            tracing::info!(%error, retry_after = ?backoff, "computing on the CPU");
        } else {
            tracing::warn!(%error, retry_after = ?backoff, "the GPU failed; computing on the CPU");
            fallback = Some(format!("the CPU replaces the GPU for {backoff:?}: {error}"));
        }
        *self.status.lock() = DeviceStatus { fallback, ..DeviceStatus::default() };
        self.opening_time = Instant::now() + backoff;
        self.failure_count += 1;
        self.allocation_failure_count += usize::from(matches!(error, DeviceError::Allocation { .. }));
    }
}
