//! Lets HTTP requests wait for the current ledger. Concurrent requests share one barrier.

use std::sync::Arc;
use std::time::Duration;

use shapeshift_gateway::Refusal;
use shapeshift_protocol::inference::{ServingError, ServingRequest, ServingResponse};
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use super::Inference;
use super::backend::convert_error;

/// How long a request waits without a commit of this gateway, for example while stage 0 has no majority.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ReadBarrier {
    /// The local ledger holds every entry that was committed before this time.
    synchronization_time: Mutex<Option<Instant>>,
    /// Signals a commit that had no room for all the charges that precede the barrier.
    progress: Notify,
}

impl Inference {
    /// Waits until the local ledger holds every entry that is committed now. `cause` begins the message for a timeout.
    pub(super) async fn wait_for_current_ledger(self: &Arc<Self>, cause: &str) -> Result<(), Refusal> {
        let wait_for_timeout = async {
            while tokio::time::timeout(SYNCHRONIZATION_TIMEOUT, self.read_barrier.progress.notified()).await.is_ok() {}
        };
        tokio::select! {
            biased;
            result = self.synchronize_ledger() => result.map_err(convert_error),
            () = wait_for_timeout => Err(Refusal::Unavailable(format!(
                "{cause} this gateway's ledger, which could not be synchronized within {SYNCHRONIZATION_TIMEOUT:?}"
            ))),
        }
    }

    async fn synchronize_ledger(self: &Arc<Self>) -> Result<(), ServingError> {
        let call_time = Instant::now();
        let mut synchronization_time = self.read_barrier.synchronization_time.lock().await;
        if *synchronization_time < Some(call_time) {
            let start_time = Instant::now();
            let mut barrier = self.submit_request(ServingRequest::Synchronize);
            while barrier.receive_response().await? != ServingResponse::Settled {
                self.read_barrier.progress.notify_waiters();
            }
            *synchronization_time = Some(start_time);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handle::NodeHandle;

    #[tokio::test(start_paused = true)]
    async fn restart_timeout_of_all_callers_after_each_commit() {
        for is_settled in [true, false] {
            let (sender, _inputs) = tokio::sync::mpsc::unbounded_channel();
            let inference = Inference::new(NodeHandle(sender));
            let commit_charges = async {
                let responses = std::iter::repeat_n(ServingResponse::Progress, 5);
                for response in responses.chain(is_settled.then_some(ServingResponse::Settled)) {
                    tokio::time::sleep(SYNCHRONIZATION_TIMEOUT / 2).await;
                    inference.deliver_response(0, response);
                }
            };
            let wait_for_ledger = || inference.wait_for_current_ledger("the API key is not in");
            let (first, second, ()) = tokio::join!(wait_for_ledger(), wait_for_ledger(), commit_charges);
            assert_eq!([first.is_ok(), second.is_ok()], [is_settled; 2]);
        }
    }
}
