//! Changes the controls of one node, running or not.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_node::{ControlChange, ControlState, Controls, NodeDirectory, NodeError, NodeSettings, NodeStatus};

use crate::data_directory::try_lock_directory;
use crate::founder::read_key;
use crate::target::is_node_directory;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a handover, the write of a gateway's charges, and the start of the next process.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(90);
/// A restarting node releases its directory's lock for less than this.
const RESTART_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct NodeTarget {
    /// The node's directory.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

/// Whether `error` can be that of a process that is starting, restarting or ending.
fn is_transient(error: &NodeError) -> bool {
    match error {
        NodeError::Io { error, .. } => {
            matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
        }
        NodeError::Refused(reason) => *reason == NodeError::Stopped.to_string(),
        error => matches!(error, NodeError::NotRunning { .. }),
    }
}

impl NodeTarget {
    /// Stores `changes` through the process that holds the directory's lock, or else under that lock. Also returns
    /// whether the node is running.
    pub async fn apply_changes(&self, changes: Vec<ControlChange>) -> anyhow::Result<(ControlState, bool)> {
        let (path, deadline) = (&self.data_dir, Instant::now() + TRANSITION_TIMEOUT);
        ensure!(
            is_node_directory(path),
            "--data-dir {} is not one node's directory: it has no node.json",
            path.display()
        );
        let request = ControlRequest::ChangeControls(changes.clone());
        loop {
            match ControlClient::query_node(path, &request).await {
                Ok(state) => return Ok((state, true)),
                Err(error) if !is_transient(&error) || Instant::now() >= deadline => bail!(error),
                Err(_) => {}
            }
            if let Some(_lock) = try_lock_directory(path)? {
                let directory = NodeDirectory(path.clone());
                let identity = read_key(&directory.get_key_path())?.get_public_key();
                let controls = Controls::open(directory.clone(), identity, NodeSettings::read(&directory)?)?;
                return Ok((controls.apply_changes(changes).await?, false));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the first status that meets `condition`, or `None` if the node has exited.
    pub async fn wait_for_status(&self, condition: impl Fn(&NodeStatus) -> bool) -> anyhow::Result<Option<NodeStatus>> {
        let (start_time, mut lock_time) = (Instant::now(), Instant::now());
        while start_time.elapsed() < TRANSITION_TIMEOUT {
            match ControlClient::query_node(&self.data_dir, &ControlRequest::GetBriefStatus).await {
                Ok(status) if condition(&status) => return Ok(Some(status)),
                Err(NodeError::NotRunning { .. }) if try_lock_directory(&self.data_dir)?.is_some() => {
                    if lock_time.elapsed() >= RESTART_TIMEOUT {
                        return Ok(None);
                    }
                }
                _ => lock_time = Instant::now(),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("the change is stored, but the node has not followed it within {TRANSITION_TIMEOUT:?}")
    }
}
