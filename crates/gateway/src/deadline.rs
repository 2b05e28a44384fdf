//! The one deadline of an API request, which covers every wait for the backend. Only progress restarts it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::Backend;
use crate::error::ApiError;

/// All clones share one start time.
#[derive(Clone)]
pub(crate) struct Deadline {
    timeout: Duration,
    /// `None` while the request waits for its client.
    start_time: Arc<Mutex<Option<Instant>>>,
}

/// Gives the handler a [`Deadline`] as an extension, and cancels it with a 503 when that expires.
pub(crate) async fn enforce_deadline(
    State(backend): State<Arc<dyn Backend>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let deadline = Deadline::new(backend.get_progress_timeout());
    request.extensions_mut().insert(deadline.clone());
    deadline.run_until_expiry(next.run(request)).await
}

impl Deadline {
    fn new(timeout: Duration) -> Self {
        Self { timeout, start_time: Arc::new(Some(Instant::now()).into()) }
    }

    pub(crate) fn restart_timeout(&self) {
        *self.start_time.lock() = Some(Instant::now());
    }

    /// Runs `future`, which has a timeout of its own, and postpones the deadline by its duration. The call must be nested
    /// in every pending `run_until_expiry`, because nothing else wakes those.
    pub(crate) async fn suspend_during<T>(&self, future: impl Future<Output = T>) -> T {
        let (start_time, suspension_time) = (self.start_time.lock().take(), Instant::now());
        let output = future.await;
        *self.start_time.lock() = start_time.map(|time| time + suspension_time.elapsed());
        output
    }

    /// Reads the clock before it polls `future`, so that a nested call expires before the enclosing one, in whatever order
    /// their timers fire.
    pub(crate) async fn run_until_expiry<T>(&self, future: impl Future<Output = T>) -> Result<T, ApiError> {
        let (mut future, mut timer) = (pin!(future), pin!(tokio::time::sleep(self.timeout)));
        let output = poll_fn(|context| {
            loop {
                let poll_time = Instant::now();
                if let Poll::Ready(output) = future.as_mut().poll(context) {
                    return Poll::Ready(Some(output));
                }
                match self.start_time.lock().and_then(|time| time.checked_add(self.timeout)) {
                    Some(expiry_time) if expiry_time <= poll_time => return Poll::Ready(None),
                    Some(expiry_time) => timer.as_mut().reset(expiry_time),
                    None => return Poll::Pending,
                }
                ready!(timer.as_mut().poll(context));
            }
        });
        let create_error =
            || ApiError::from_unavailable(format!("the request has made no progress for {:?}", self.timeout));
        output.await.ok_or_else(create_error)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn consecutive_waits_share_the_timeout_except_for_the_upload() {
        let (deadline, start_time) = (Deadline::new(30 * SECOND), Instant::now());
        let handle_request = async {
            sleep(20 * SECOND).await;
            deadline.suspend_during(sleep(100 * SECOND)).await;
            sleep(20 * SECOND).await;
        };
        assert!(deadline.run_until_expiry(handle_request).await.is_err());
        assert_eq!(start_time.elapsed(), 130 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn nested_call_expires_first_after_progress_in_the_first_millisecond() {
        let deadline = Deadline::new(SECOND);
        let wait_for_token = async {
            tokio::time::advance(Duration::from_micros(300)).await;
            deadline.restart_timeout();
            deadline.run_until_expiry(std::future::pending::<()>()).await
        };
        let advance_to_expiry = async {
            for _ in 0..3 {
                tokio::task::yield_now().await;
            }
            tokio::time::advance(SECOND).await;
        };
        let (result, ()) = tokio::join!(biased; deadline.run_until_expiry(wait_for_token), advance_to_expiry);
        assert!(result.is_ok(), "the enclosing call has expired first");
    }

    #[tokio::test(start_paused = true)]
    async fn largest_timeout_never_expires() {
        assert!(Deadline::new(Duration::MAX).run_until_expiry(sleep(1_000_000 * SECOND)).await.is_ok());
    }
}
