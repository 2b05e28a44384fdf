//! Accepts connections, and bounds what each client can hold.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use shapeshift_platform::process::get_descriptor_limit;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_io_timeout::TimeoutStream;

use crate::backend::Backend;
use crate::dashboard::Dashboard;
use crate::delivery::{ClientStream, UnflushedFrames};
use crate::error::{ApiError, draw_retry_seconds};
use crate::metrics::Metrics;
use crate::overview::Overview;
use crate::routes;

/// Connections over a limit get a 503 response. Beyond this many at once, and the descriptors that a lack of memory leaves
/// unused, they get it only if their request has already arrived.
const MAX_REFUSED_CONNECTION_COUNT: usize = 256;
/// One account leaves the others this many of an address's connections, or a quarter of a lower limit.
const MAX_SPARE_CONNECTION_COUNT: usize = 64;
/// The file descriptors that HTTP connections leave to the rest of the node, or half of a lower limit.
const RESERVED_DESCRIPTOR_COUNT: usize = 1024;
/// Bounds a request's headers, the read-ahead of a waiting body, and the response bytes buffered for a slow client.
const CONNECTION_BUFFER_BYTES: usize = 16 << 10;
/// Keeps the task of a refused connection small, because thousands can exist beside the memory budget's connections.
const REFUSAL_BUFFER_BYTES: usize = 512;
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a slow client can delay the shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The gateway's limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayConfig {
    /// The limit on a request body.
    pub max_request_bytes: usize,
    /// The limit on open connections. One IP address may hold half of them.
    pub max_connection_count: usize,
    /// How long a client may take to send its headers or its body, and how long it may leave a response unread.
    pub client_timeout: Duration,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self { max_request_bytes: 512 << 10, max_connection_count: 4096, client_timeout: Duration::from_secs(30) }
    }
}

impl GatewayConfig {
    /// Returns `max_connection_count`, lowered so that accepted and refused connections cannot exhaust the process's
    /// descriptors. Their limit can change while it runs.
    fn compute_connection_limit(&self) -> usize {
        let descriptor_limit = get_descriptor_limit().unwrap_or(u64::MAX) as usize;
        let available_count = descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2);
        let connection_count = available_count.saturating_sub(MAX_REFUSED_CONNECTION_COUNT).max(available_count / 2);
        self.max_connection_count.min(connection_count)
    }

    /// Like [`Self::compute_connection_limit`], within `memory_fraction` of `max_connection_count`.
    fn compute_scaled_limit(&self, memory_fraction: f64) -> usize {
        self.compute_connection_limit().min((self.max_connection_count as f64 * memory_fraction) as usize)
    }

    /// Returns how many refused connections may wait for their request, beside `scaled_limit` accepted ones.
    fn compute_refusal_limit(&self, scaled_limit: usize) -> usize {
        let connection_limit = self.compute_connection_limit();
        MAX_REFUSED_CONNECTION_COUNT.min(connection_limit) + connection_limit.saturating_sub(scaled_limit)
    }

    /// Returns how many requests one account may have open. Behind a proxy, all accounts share one address's connections.
    pub(crate) fn compute_account_limit(&self, memory_fraction: f64) -> usize {
        let address_limit = self.compute_scaled_limit(memory_fraction).div_ceil(2);
        address_limit - MAX_SPARE_CONNECTION_COUNT.min(address_limit / 4)
    }
}

/// Serves HTTP on `listener` until `shutdown_signal` completes, and then lets the responses in progress end.
/// `overview` should be updated about once a second. The dashboard's curves are stored in `curves_path`.
pub async fn serve(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    overview: watch::Receiver<Overview>,
    curves_path: &Path,
    config: GatewayConfig,
    shutdown_signal: impl Future<Output = ()>,
) {
    let metrics = Arc::new(Metrics::new());
    let dashboard = Dashboard::new(overview, Arc::clone(&metrics), Arc::clone(&backend));
    let is_aborting = Arc::new(AtomicBool::new(false));
    let router = routes::create_router(
        Arc::clone(&backend),
        metrics,
        config,
        dashboard.create_router(),
        Arc::clone(&is_aborting),
    );
    let (shutdown_sender, shutdown) = watch::channel(());
    let serve_clients = async {
        let mut connections = JoinSet::new();
        let acceptor = accept_connections(listener, router, config, &*backend, &mut connections, &shutdown);
        tokio::select! {
            _ = async { tokio::join!(acceptor, dashboard.record_history()) } => {}
            () = shutdown_signal => {}
        }
        drop(shutdown_sender);
        let _ =
            tokio::time::timeout(SHUTDOWN_TIMEOUT, async { while connections.join_next().await.is_some() {} }).await;
        is_aborting.store(true, Ordering::Relaxed);
    };
    // The curves must be restored before the first overview is recorded.
    tokio::join!(biased; dashboard.persist_curves(curves_path, shutdown.clone()), serve_clients);
}

async fn accept_connections(
    listener: TcpListener,
    router: Router,
    config: GatewayConfig,
    backend: &dyn Backend,
    connections: &mut JoinSet<()>,
    shutdown: &watch::Receiver<()>,
) {
    let max_connection_count = config.compute_connection_limit();
    if max_connection_count < config.max_connection_count {
        tracing::warn!(max_connection_count, "RLIMIT_NOFILE lowers the limit on HTTP connections");
    }
    let mut refusals = JoinSet::new();
    let mut addresses: HashMap<tokio::task::Id, IpAddr> = HashMap::new();
    loop {
        let (stream, address) = match listener.accept().await {
            Ok((stream, address)) => (stream, address.ip()),
            Err(error) => {
                tracing::warn!(%error, "failed to accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while let Some(result) = connections.try_join_next_with_id() {
            addresses.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        }
        while refusals.try_join_next().is_some() {}
        let address_count = addresses.values().filter(|&&other| other == address).count();
        let max_connection_count = config.compute_scaled_limit(backend.get_memory_fraction());
        if connections.len() < max_connection_count && address_count < max_connection_count.div_ceil(2) {
            let task =
                connections.spawn(serve_connection(stream, router.clone(), config.client_timeout, shutdown.clone()));
            addresses.insert(task.id(), address);
        } else if refusals.len() < config.compute_refusal_limit(max_connection_count) {
            refusals.spawn(refuse_connection(stream, config.client_timeout));
        } else if let Err(error) = refuse_without_waiting(stream) {
            tracing::debug!(%error, "closed an HTTP connection without a response");
        }
    }
}

fn encode_refusal() -> String {
    let body = ApiError::from_unavailable("the gateway has too many connections").to_json().to_string();
    let headers =
        format!("content-type: application/json\r\nconnection: close\r\nretry-after: {}", draw_retry_seconds());
    format!("HTTP/1.1 503 Service Unavailable\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// Answers a request once its first bytes arrive. It then discards the rest, because unread input resets a connection.
async fn refuse_connection(mut stream: TcpStream, client_timeout: Duration) -> std::io::Result<()> {
    let mut buffer = [0; REFUSAL_BUFFER_BYTES];
    if tokio::time::timeout(client_timeout, stream.read(&mut buffer)).await?? == 0 {
        return Ok(());
    }
    let respond = async {
        stream.write_all(encode_refusal().as_bytes()).await?;
        stream.shutdown().await?;
        while stream.read(&mut buffer).await? > 0 {}
        Ok(())
    };
    tokio::time::timeout(LINGER_TIMEOUT, respond).await?
}

/// Answers a request that has already arrived, and closes its connection. The socket does not block.
fn refuse_without_waiting(stream: TcpStream) -> std::io::Result<()> {
    let mut stream = stream.into_std()?;
    if stream.read(&mut [0; CONNECTION_BUFFER_BYTES])? == 0 {
        return Ok(());
    }
    stream.write_all(encode_refusal().as_bytes())
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    client_timeout: Duration,
    mut shutdown: watch::Receiver<()>,
) {
    // Each token is a small write, which Nagle's algorithm would delay.
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!(%error, "failed to set TCP_NODELAY");
    }
    let (router, unflushed_frames) = (TowerToHyperService::new(router), UnflushedFrames::default());
    let mut stream = TimeoutStream::new(ClientStream { socket: stream, unflushed_frames: unflushed_frames.clone() });
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(unflushed_frames.clone());
        router.call(request)
    });
    stream.set_write_timeout(Some(client_timeout));
    let mut stream = std::pin::pin!(stream);
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(client_timeout)
        .max_buf_size(CONNECTION_BUFFER_BYTES)
        // `ClientStream` needs the whole write buffer in each write.
        .writev(false)
        .serve_connection(TokioIo::new(&mut stream), service);
    let result = {
        let mut connection = std::pin::pin!(connection);
        tokio::select! {
            result = &mut connection => result,
            _ = shutdown.changed() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection ended with an error");
        return;
    }
    // Closing with unread input resets the connection, so a client that is still sending a refused body would see a
    // broken pipe instead of the response.
    let _ = tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
}
