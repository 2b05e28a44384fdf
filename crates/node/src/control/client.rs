//! A command's end of the control channel.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use shapeshift_model::StageState;
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Ledger, Status};

use super::{Connection, ControlRequest, EXPORT_TIMEOUT, ExportHeader};
use crate::error::NodeError;
use crate::handle::NodeStatus;

/// How long a node may take for a request that involves no other node. A stopped process never answers.
const LOCAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One request to the node that runs in a directory.
pub struct ControlClient {
    connection: Connection,
    directory: PathBuf,
}

impl ControlClient {
    /// Sends `request`. Dropping the client cancels it.
    pub async fn send_request(directory: &Path, request: &ControlRequest) -> Result<Self, NodeError> {
        let directory = directory.to_owned();
        match Connection::connect(&directory).await {
            Ok(connection) => {
                let mut client = Self { connection, directory };
                client.connection.write_frame(request).await.map_err(|error| client.describe_error(error))?;
                Ok(client)
            }
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
                Err(NodeError::NotRunning { directory, error })
            }
            Err(error) => Err(NodeError::describe_io("connect to the node in", &directory)(error)),
        }
    }

    /// Waits for the next reply.
    pub async fn read_reply<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T, NodeError> {
        let reply = tokio::time::timeout(timeout, self.connection.read_frame::<Result<T, String>>()).await;
        let reply =
            reply.unwrap_or_else(|_| Err(io::Error::new(ErrorKind::TimedOut, format!("no reply in {timeout:?}"))));
        reply.map_err(|error| self.describe_error(error))?.map_err(NodeError::Refused)
    }

    /// Sends a request that the node answers by itself, and returns the reply.
    pub async fn query_node<T: DeserializeOwned>(directory: &Path, request: &ControlRequest) -> Result<T, NodeError> {
        Self::send_request(directory, request).await?.read_reply(LOCAL_REQUEST_TIMEOUT).await
    }

    /// Returns the node's status.
    pub async fn get_status(directory: &Path) -> Result<NodeStatus, NodeError> {
        Self::query_node(directory, &ControlRequest::GetStatus).await
    }

    /// Returns the node's status once the run has registered its process, or after `timeout`.
    pub async fn wait_for_registration(directory: &Path, timeout: Duration) -> Result<Status, NodeError> {
        let deadline = Instant::now() + timeout;
        loop {
            let status = Self::get_status(directory).await?.status;
            if status.is_registered || Instant::now() >= deadline {
                return Ok(status);
            }
            tokio::time::sleep(REGISTRATION_POLL_INTERVAL).await;
        }
    }

    /// Returns the node's copy of the ledger.
    pub async fn get_ledger(directory: &Path) -> Result<Ledger, NodeError> {
        let mut client = Self::send_request(directory, &ControlRequest::GetLedger).await?;
        let byte_count = client.read_reply(LOCAL_REQUEST_TIMEOUT).await?;
        let bytes = client.connection.read_bytes(byte_count).await.map_err(|error| client.describe_error(error))?;
        Ledger::from_bytes(&bytes).map_err(|error| client.describe_error(io::Error::other(error)))
    }

    /// Returns the node's saved stage as a `safetensors` file.
    pub async fn export_stage(directory: &Path) -> Result<(Position, Vec<u8>), NodeError> {
        let mut client = Self::send_request(directory, &ControlRequest::ExportStage).await?;
        let ExportHeader { position, byte_count, unmerged_stage } = client.read_reply(EXPORT_TIMEOUT).await?;
        let bytes = client.connection.read_bytes(byte_count).await.map_err(|error| client.describe_error(error))?;
        let Some((config, stage_index)) = unmerged_stage else { return Ok((position, bytes)) };
        let state = StageState::from_safetensors(&config, stage_index, &bytes);
        drop(bytes);
        let state = Arc::new(state.map_err(|error| client.describe_error(io::Error::other(error)))?);
        Ok((position, state.merge_bases().to_safetensors(position.step, position.epoch)))
    }

    fn describe_error(&self, error: io::Error) -> NodeError {
        NodeError::describe_io("query the node in", &self.directory)(error)
    }
}
