//! Starts, stops and resumes the thread of the HTTP server.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use shapeshift_protocol::inference::{ServingRequest, ServingResponse};
use tokio::net::TcpSocket;

use super::delivery_log::create_http_runtime;
use super::{Inference, SETTLEMENT_TIMEOUT};
use crate::error::NodeError;

/// A burst of connections beyond the backlog would wait a second for retransmission.
const LISTEN_BACKLOG: u32 = 4096;
/// The server gives its clients a second, and then writes the dashboard's curves to a disk that may hang.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct HttpServer {
    address: SocketAddr,
    curves_path: PathBuf,
    thread: JoinHandle<()>,
    /// Until when callers wait for the end of `thread`. `None` while it serves.
    stop_deadline: Option<Instant>,
    can_resume: bool,
}

impl Inference {
    /// Serves the API and the dashboard until the node stops, on a thread of their own, so that clients cannot delay
    /// the network thread.
    pub fn start_http(self: &Arc<Self>, address: SocketAddr, curves_path: PathBuf) -> Result<(), NodeError> {
        let thread = self.spawn_http_thread(address, curves_path.clone())?;
        *self.http_server.lock() =
            Some(HttpServer { address, curves_path, thread, stop_deadline: None, can_resume: true });
        Ok(())
    }

    fn spawn_http_thread(
        self: &Arc<Self>,
        address: SocketAddr,
        curves_path: PathBuf,
    ) -> Result<JoinHandle<()>, NodeError> {
        let runtime = create_http_runtime().map_err(NodeError::Thread)?;
        let bind_listener = || {
            let _guard = runtime.enter();
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let (listener, inference) = (bind_listener(), self.clone());
        let serve_requests = move || match listener {
            Ok(listener) => {
                let server = inference.clone().serve_http(listener, curves_path);
                match inference.delivery_writer.get() {
                    Some(writer) => writer.run_server(runtime, server),
                    None => runtime.block_on(server),
                }
            }
            Err(error) => inference
                .handle
                .post_call(move |driver| driver.state.failure = Some(NodeError::Http { address, error })),
        };
        std::thread::Builder::new().name("http".into()).spawn(serve_requests).map_err(NodeError::Thread)
    }

    pub fn has_http_server(&self) -> bool {
        self.http_server.lock().is_some()
    }

    pub(super) async fn wait_for_http_shutdown(&self) {
        let _ = self.http_shutdown.subscribe().wait_for(|is_stopping| *is_stopping).await;
    }

    /// Ends the answers in progress with an error, and waits up to `STOP_TIMEOUT` until the HTTP server has stopped.
    pub async fn stop_http(&self) {
        self.http_server.lock().iter_mut().for_each(|server| server.can_resume = false);
        self.join_http_thread().await;
    }

    /// Like [`Self::stop_http`], and then waits for the lease updates that carry the last charges, as long as they commit.
    pub async fn stop_http_and_settle(self: &Arc<Self>) {
        self.stop_http().await;
        self.suspend_http_and_settle().await;
    }

    /// Like [`Self::stop_http_and_settle`], until [`Self::resume_http`].
    pub async fn suspend_http_and_settle(self: &Arc<Self>) {
        if self.has_http_server() {
            self.join_http_thread().await;
            let mut barrier = self.submit_request(ServingRequest::Synchronize);
            while let Ok(Ok(ServingResponse::Progress)) =
                tokio::time::timeout(SETTLEMENT_TIMEOUT, barrier.receive_response()).await
            {}
        }
    }

    /// Starts a suspended server again, if its thread has ended.
    pub fn resume_http(self: &Arc<Self>) -> Result<(), NodeError> {
        if let Some(server) = &mut *self.http_server.lock()
            && (server.can_resume && server.stop_deadline.is_some() && server.thread.is_finished())
        {
            self.http_shutdown.send_replace(false);
            server.thread = self.spawn_http_thread(server.address, server.curves_path.clone())?;
            server.stop_deadline = None;
        }
        Ok(())
    }

    /// Polls, so that concurrent callers also wait for the last charges, and a cancelled one changes nothing.
    async fn join_http_thread(&self) {
        self.http_shutdown.send_replace(true);
        let is_awaited = |server: &mut HttpServer| {
            let deadline = *server.stop_deadline.get_or_insert(Instant::now() + STOP_TIMEOUT);
            !server.thread.is_finished() && Instant::now() < deadline
        };
        while self.http_server.lock().as_mut().is_some_and(is_awaited) {
            tokio::time::sleep(STOP_POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::handle::NodeHandle;

    #[tokio::test]
    async fn wait_for_charges_after_another_caller_has_stopped_http() {
        let (directory, (sender, _commands)) = (tempfile::tempdir().unwrap(), tokio::sync::mpsc::unbounded_channel());
        let inference = Inference::new(NodeHandle(sender));
        inference.start_http(([127, 0, 0, 1], 0).into(), directory.path().join("curves")).unwrap();
        inference.stop_http().await;
        let mut settlement = Box::pin(inference.stop_http_and_settle());
        assert!((&mut settlement).now_or_never().is_none(), "the caller did not wait for a barrier");
        inference.deliver_response(0, ServingResponse::Settled);
        assert!(settlement.now_or_never().is_some());
    }
}
