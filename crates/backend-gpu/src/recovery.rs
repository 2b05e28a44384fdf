//! Gives jobs the device one at a time, closes it when it fails, and opens it again after a backoff.

use std::time::{Duration, Instant};

use crate::session::Session;
use crate::{Adapter, DeviceError, DeviceProperties, DeviceSelection, ElementType};

/// The time on the CPU after a first failure. It doubles with each further one, so that a step completes even if the
/// device fails at every attempt.
const INITIAL_BACKOFF: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(24 * 3600);
/// A device that works for this long returns to the initial backoff.
const STABLE_DURATION: Duration = Duration::from_secs(3600);

pub struct RecoveringSession {
    selection: DeviceSelection,
    /// The candidates in the order of preference. `None` until a job lists them.
    adapters: Option<Vec<Adapter>>,
    pub session: Option<Session>,
    /// The earliest time to open a device.
    pub opening_time: Instant,
    /// The failures since the device last was stable.
    pub failure_count: u32,
}

impl RecoveringSession {
    pub fn new(selection: DeviceSelection, adapters: Option<Vec<Adapter>>) -> Self {
        Self { selection, adapters, session: None, opening_time: Instant::now(), failure_count: 0 }
    }

    /// Returns the session, which it opens if it may.
    pub fn open_session(&mut self) -> Result<&mut Session, DeviceError> {
        if self.adapters.is_none() && Instant::now() >= self.opening_time {
            self.adapters = Some(self.selection.list_candidates()?);
        }
        let mut result = self.session.take().ok_or(DeviceError::Unavailable);
        for adapter in self.adapters.iter().flatten() {
            if result.is_ok() || Instant::now() < self.opening_time {
                break;
            }
            let DeviceProperties { name, api, .. } = &adapter.properties;
            result = Session::open(adapter);
            match &result {
                Ok(Session { exactness: Ok(()), .. }) => tracing::info!(name, api, "computing on a GPU"),
                Ok(Session { exactness: Err(error), .. }) => {
                    tracing::warn!(name, api, %error, "the GPU runs the passes, and the CPU updates and inference");
                }
                Err(error) => tracing::info!(name, api, %error, "cannot open a GPU"),
            }
        }
        Ok(self.session.insert(result?))
    }

    /// Runs `job` and waits for its kernels.
    pub fn run_job<T>(&mut self, job: impl FnOnce(&mut Session) -> Result<T, DeviceError>) -> Result<T, DeviceError> {
        let result = self.open_session().and_then(|session| {
            let result = job(session);
            session.context.finish_work().and(result)
        });
        result.inspect_err(|error| self.handle_error(error))
    }

    fn handle_error(&mut self, error: &DeviceError) {
        match (error, &mut self.session) {
            (DeviceError::Unavailable | DeviceError::LostTensor, _) => {}
            (DeviceError::Overflow, Some(session)) => {
                if std::mem::replace(&mut session.training_type, ElementType::F32) != ElementType::F32 {
                    tracing::warn!(%error, "the GPU continues in f32, without its matrix units");
                }
            }
            _ => {
                if self.session.take().is_some() && self.opening_time.elapsed() >= STABLE_DURATION {
                    self.failure_count = 0;
                }
                let backoff = MAX_BACKOFF.min(INITIAL_BACKOFF * 2u32.saturating_pow(self.failure_count));
                tracing::warn!(%error, retry_after = ?backoff, "the GPU failed; computing on the CPU");
                self.opening_time = Instant::now() + backoff;
                self.failure_count += 1;
            }
        }
    }
}
