//! Reads request bodies within a bound on their total memory.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures_util::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;
use crate::server::GatewayConfig;

/// API keys are hashed to this many budgets, so that one member's stalled uploads delay few other members.
const BUDGET_COUNT: usize = 16;
/// The size of one budget, in bodies of `max_request_bytes`.
const BUDGET_BODY_COUNT: usize = 8;
/// A body up to this size costs no more than its connection's buffers, and never waits.
const SMALL_BODY_BYTES: usize = 8 << 10;

pub(crate) struct BodyReader {
    config: GatewayConfig,
    /// One permit is one byte.
    budgets: [Arc<Semaphore>; BUDGET_COUNT],
    hasher: RandomState,
}

/// A request body, which holds its part of a budget until it is dropped.
pub(crate) struct BufferedBody {
    bytes: Vec<u8>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl BufferedBody {
    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl BodyReader {
    pub(crate) fn new(config: GatewayConfig) -> Self {
        let create_budget = |_| Arc::new(Semaphore::new(BUDGET_BODY_COUNT * config.max_request_bytes));
        Self { config, budgets: std::array::from_fn(create_budget), hasher: RandomState::new() }
    }

    /// Leaves `body` in its socket until the budget of `api_key` has room for it.
    pub(crate) async fn read_body(&self, body: Body, api_key: &str) -> Result<BufferedBody, ApiError> {
        let GatewayConfig { max_request_bytes, client_timeout, .. } = self.config;
        let declared_bytes = body.size_hint().exact().map(|count| usize::try_from(count).unwrap_or(usize::MAX));
        let capacity = self.check_length(declared_bytes.unwrap_or(max_request_bytes))?;
        let permit = match capacity {
            ..=SMALL_BODY_BYTES => None,
            _ => Some(self.acquire_budget(api_key, capacity).await?),
        };
        let collect_frames = async {
            let (mut bytes, mut frames) = (Vec::with_capacity(capacity), body.into_data_stream());
            while let Some(frame) = frames.next().await {
                let frame = frame.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, "invalid_body", error))?;
                self.check_length(bytes.len() + frame.len())?;
                bytes.extend_from_slice(&frame);
            }
            Ok(BufferedBody { bytes, _permit: permit })
        };
        tokio::time::timeout(client_timeout, collect_frames).await.map_err(|_| {
            let message = format!("the body did not arrive within client_timeout {client_timeout:?}");
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })?
    }

    async fn acquire_budget(&self, api_key: &str, byte_count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let budget = Arc::clone(&self.budgets[self.hasher.hash_one(api_key) as usize % BUDGET_COUNT]);
        let timeout = self.config.client_timeout;
        match tokio::time::timeout(timeout, budget.acquire_many_owned(byte_count as u32)).await {
            Ok(permit) => permit.map_err(ApiError::from_internal),
            Err(_) => Err(ApiError::from_unavailable(format!(
                "the gateway had no room for a body of {byte_count} bytes within client_timeout {timeout:?}"
            ))),
        }
    }

    fn check_length(&self, byte_count: usize) -> Result<usize, ApiError> {
        let max_request_bytes = self.config.max_request_bytes;
        if byte_count > max_request_bytes {
            let message = format!("the body exceeds max_request_bytes {max_request_bytes}");
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message));
        }
        Ok(byte_count)
    }
}
