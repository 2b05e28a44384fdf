//! Reads request bodies within a bound on their total memory.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;
use crate::server::GatewayConfig;

/// The budget of one API key, in bodies of `max_request_bytes`.
const KEY_BODY_COUNT: usize = 8;
/// The budget of all API keys together.
const TOTAL_BODY_COUNT: usize = 128;
/// A body up to this size costs no more than its connection's buffers, and never waits.
const SMALL_BODY_BYTES: usize = 8 << 10;

pub(crate) struct BodyReader {
    config: GatewayConfig,
    /// One permit is one byte at the full limits.
    total_budget: Arc<Semaphore>,
    /// The budgets of the API keys that have uploads in progress.
    key_budgets: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// A request body, which holds its part of both budgets until it is dropped.
pub(crate) struct BufferedBody {
    bytes: Vec<u8>,
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

impl BufferedBody {
    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns the semaphore of `key`, which starts with `permit_count` permits and lasts while it is in use.
pub(crate) fn get_keyed_semaphore(
    semaphores: &Mutex<HashMap<String, Weak<Semaphore>>>,
    key: &str,
    permit_count: usize,
) -> Arc<Semaphore> {
    let mut semaphores = semaphores.lock();
    semaphores.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        let semaphore = Arc::new(Semaphore::new(permit_count));
        semaphores.insert(key.to_owned(), Arc::downgrade(&semaphore));
        semaphore
    })
}

impl BodyReader {
    pub(crate) fn new(config: GatewayConfig) -> Self {
        let total_budget = Arc::new(Semaphore::new(TOTAL_BODY_COUNT * config.max_request_bytes));
        Self { config, total_budget, key_budgets: Mutex::default() }
    }

    /// Leaves `body` in its socket until the budget of `api_key` and the total one have room for it. Both shrink
    /// to `memory_fraction`, but a key's always holds one body.
    pub(crate) async fn read_body(
        &self,
        body: Body,
        api_key: &str,
        memory_fraction: f64,
    ) -> Result<BufferedBody, ApiError> {
        let GatewayConfig { max_request_bytes, client_timeout, .. } = self.config;
        let declared_bytes = body.size_hint().exact().map(|count| usize::try_from(count).unwrap_or(usize::MAX));
        let capacity = self.check_length(declared_bytes.unwrap_or(max_request_bytes))?;
        let permits = match capacity {
            ..=SMALL_BODY_BYTES => None,
            _ => Some(self.acquire_budget(api_key, capacity, memory_fraction).await?),
        };
        let collect_frames = async {
            let (mut bytes, mut frames) = (Vec::with_capacity(capacity), body.into_data_stream());
            while let Some(frame) = frames.next().await {
                let frame = frame.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, "invalid_body", error))?;
                self.check_length(bytes.len() + frame.len())?;
                bytes.extend_from_slice(&frame);
            }
            Ok(BufferedBody { bytes, _permits: permits })
        };
        tokio::time::timeout(client_timeout, collect_frames).await.map_err(|_| {
            let message = format!("the body did not arrive within client_timeout {client_timeout:?}");
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })?
    }

    fn get_key_budget(&self, api_key: &str) -> Arc<Semaphore> {
        get_keyed_semaphore(&self.key_budgets, api_key, KEY_BODY_COUNT * self.config.max_request_bytes)
    }

    async fn acquire_budget(
        &self,
        api_key: &str,
        byte_count: usize,
        memory_fraction: f64,
    ) -> Result<[OwnedSemaphorePermit; 2], ApiError> {
        let [key_permit_count, total_permit_count] = [KEY_BODY_COUNT, TOTAL_BODY_COUNT].map(|body_count| {
            ((byte_count as f64 / memory_fraction) as usize).min(body_count * self.config.max_request_bytes) as u32
        });
        let acquire_permits = async {
            let key_permit = self.get_key_budget(api_key).acquire_many_owned(key_permit_count).await?;
            Ok([key_permit, Arc::clone(&self.total_budget).acquire_many_owned(total_permit_count).await?])
        };
        let timeout = self.config.client_timeout;
        match tokio::time::timeout(timeout, acquire_permits).await {
            Ok(permits) => permits.map_err(|error: AcquireError| ApiError::from_internal(error)),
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
