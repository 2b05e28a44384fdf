//! The one deadline of an API request, which covers every wait for the backend. Only progress restarts it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::backend::Backend;
use crate::error::ApiError;

/// All clones share one start time.
#[derive(Clone)]
pub(crate) struct Deadline {
    timeout: Duration,
    /// `None` while the request waits for its client.
    start_time: watch::Sender<Option<Instant>>,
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
        Self { timeout, start_time: watch::Sender::new(Some(Instant::now())) }
    }

    pub(crate) fn restart_timeout(&self) {
        // A waiter needs no notification, because it reads `start_time` again after its sleep.
        self.start_time.send_if_modified(|start_time| {
            *start_time = Some(Instant::now());
            false
        });
    }

    /// Runs `future`, which has a timeout of its own, and postpones the deadline by its duration.
    pub(crate) async fn suspend_during<T>(&self, future: impl Future<Output = T>) -> T {
        let (start_time, suspension_time) = (self.start_time.send_replace(None), Instant::now());
        let output = future.await;
        self.start_time.send_replace(start_time.map(|time| time + suspension_time.elapsed()));
        output
    }

    /// Polls `future` first, so that a nested call expires before the enclosing one.
    pub(crate) async fn run_until_expiry<T>(&self, future: impl Future<Output = T>) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.wait_for_expiry() => {
                Err(ApiError::from_unavailable(format!("the request has made no progress for {:?}", self.timeout)))
            }
        }
    }

    async fn wait_for_expiry(&self) {
        let mut start_time = self.start_time.subscribe();
        loop {
            let expiry_time = start_time.borrow_and_update().and_then(|time| time.checked_add(self.timeout));
            match expiry_time {
                Some(time) if time <= Instant::now() => return,
                Some(time) => tokio::time::sleep_until(time).await,
                None => drop(start_time.changed().await),
            }
        }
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
    #[should_panic(expected = "known issue: the enclosing call has expired first")]
    async fn known_issue_nested_call_expires_first_after_progress_in_the_first_millisecond() {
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
        assert!(result.is_ok(), "known issue: the enclosing call has expired first");
    }

    #[tokio::test(start_paused = true)]
    async fn largest_timeout_never_expires() {
        assert!(Deadline::new(Duration::MAX).run_until_expiry(sleep(1_000_000 * SECOND)).await.is_ok());
    }
}
