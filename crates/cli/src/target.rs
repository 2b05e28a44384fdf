//! Resolves `--data-dir`, which is a node's directory or a local cluster's, to a running node.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_node::{NodeDirectory, NodeError, NodeStatus, StoppedNode};
use shapeshift_protocol::status::Status;
use shapeshift_testbed::cluster::{ClusterDirectory, rank_status};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// How long to wait for other nodes once one has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);
/// How long to wait for charges, which a paused or partitioned gateway cannot commit.
const CHARGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, clap::Args)]
pub struct TargetOptions {
    /// A node's directory, or a local cluster's.
    #[arg(long, value_name = "DIR", default_value = shapeshift_testbed::cluster::DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
}

/// Returns whether `directory` is a node's rather than a cluster's.
pub fn is_node_directory(directory: &Path) -> bool {
    NodeDirectory(directory.to_owned()).get_settings_path().exists()
}

/// Lists the node itself, or a cluster's nodes with the first voters first.
pub fn list_node_directories(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if is_node_directory(directory) {
        return Ok(vec![directory.to_owned()]);
    }
    let cluster = ClusterDirectory(directory.to_owned());
    if !cluster.get_manifest_path().exists() {
        bail!("--data-dir {} is neither a node's directory nor a local cluster's", directory.display());
    }
    Ok((0..cluster.read_manifest()?.nodes.len()).map(|index| cluster.get_node_directory(index).0).collect())
}

/// Returns the directory of the node to ask. In a cluster that is the running node with the newest ledger, preferring
/// stage 0. `None` means that no node is running. It fails if some are running and none answers.
async fn find_running_node(directory: &Path) -> anyhow::Result<Option<PathBuf>> {
    let directories = list_node_directories(directory)?;
    let (first_voters, others) =
        directories.split_at(directories.len().min(shapeshift_protocol::ledger::admission::MINIMUM_VOTER_COUNT));
    let mut errors = Vec::new();
    let mut replies = query_nodes(first_voters, &mut errors).await;
    // A coordinator that was paused or cut off still claims the role, so every first voter must confirm it.
    let is_confirmed = |claimant: &NodeStatus| {
        let confirmations = replies.iter().filter(|(_, reply)| reply.status.coordinator == Some(claimant.identity));
        claimant.status.is_coordinator && confirmations.count() == first_voters.len()
    };
    if !replies.iter().any(|(_, reply)| is_confirmed(reply)) {
        replies.extend(query_nodes(others, &mut errors).await);
    }
    if let Some(error) = errors.into_iter().find(is_from_running_node).filter(|_| replies.is_empty()) {
        bail!("a node is running, but does not answer: {error}");
    }
    let best = replies.into_iter().max_by_key(|(_, reply)| rank_ledger(&reply.status));
    Ok(best.map(|(directory, _)| directory))
}

/// Whether a process still listens on the control socket. `WouldBlock` means that its backlog is full.
fn is_from_running_node(error: &NodeError) -> bool {
    let kinds = [ErrorKind::TimedOut, ErrorKind::WouldBlock, ErrorKind::InvalidData];
    matches!(error, NodeError::Io { error, .. } if kinds.contains(&error.kind()))
}

fn rank_ledger(status: &Status) -> impl Ord + use<> {
    rank_status(status, status.ledger_index)
}

/// Returns the stopped node in `directory` whose stored ledger is the newest.
pub fn read_newest_stopped_node(directory: &Path) -> anyhow::Result<Option<(NodeDirectory, StoppedNode)>> {
    // Only the newest ledger is replayed, because that verifies its signatures. An unreadable ledger ranks between
    // a missing and a readable one, so it is an error only if no other is readable.
    let directories = list_node_directories(directory)?.into_iter().map(NodeDirectory);
    let newest_directory = directories.max_by_key(|directory| match StoppedNode::read_ledger_index(directory) {
        Ok(index) => (index, false),
        Err(_) => (None, true),
    });
    let Some(node_directory) = newest_directory else { return Ok(None) };
    Ok(StoppedNode::read(&node_directory)?.map(|node| (node_directory, node)))
}

/// The error of [`find_node`] for a directory whose nodes have all stopped.
#[derive(Debug)]
pub struct NoRunningNode(PathBuf);

impl std::fmt::Display for NoRunningNode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "no running node answers in --data-dir {}", self.0.display())
    }
}

/// Like `find_running_node`, but fails if no node answers.
pub async fn find_node(directory: &Path) -> anyhow::Result<PathBuf> {
    let node_directory = find_running_node(directory).await?;
    node_directory.with_context(|| NoRunningNode(directory.to_owned()))
}

/// Runs `query` on the directory that [`find_node`] selects. After a failure it selects again, until one node has failed twice.
pub async fn query_with_failover<T, Reply: Future<Output = Result<T, NodeError>>>(
    directory: &Path,
    query: impl Fn(PathBuf) -> Reply,
) -> anyhow::Result<T> {
    let mut failed_nodes = BTreeSet::new();
    loop {
        let node_directory = find_node(directory).await?;
        let result = query(node_directory.clone()).await;
        if result.is_ok() || !failed_nodes.insert(node_directory) {
            return Ok(result?);
        }
    }
}

/// Sends `request` to the node that [`find_node`] selects.
pub async fn send_request(directory: &Path, request: &ControlRequest) -> anyhow::Result<ControlClient> {
    Ok(ControlClient::send_request(&find_node(directory).await?, request).await?)
}

/// Waits until the node in `directory`, or the first voters of the cluster there, have committed the charges for the
/// answers that they have delivered.
pub async fn wait_for_charges(directory: &Path) {
    let mut queries = JoinSet::new();
    let directories = list_node_directories(directory).unwrap_or_default();
    for directory in directories.into_iter().take(shapeshift_protocol::ledger::admission::MINIMUM_VOTER_COUNT) {
        queries
            .spawn(async move { ControlClient::query_node::<()>(&directory, &ControlRequest::WaitForCharges).await });
    }
    let _ = tokio::time::timeout(CHARGE_TIMEOUT, queries.join_all()).await;
}

/// Appends the failures that precede the first reply to `errors`.
async fn query_nodes(directories: &[PathBuf], errors: &mut Vec<NodeError>) -> Vec<(PathBuf, NodeStatus)> {
    let mut queries = JoinSet::new();
    for directory in directories.iter().cloned() {
        queries.spawn(async move {
            let reply = ControlClient::query_node(&directory, &ControlRequest::GetBriefStatus).await;
            reply.map(|reply| (directory, reply))
        });
    }
    let mut replies = Vec::new();
    while replies.is_empty()
        && let Some(reply) = queries.join_next().await
    {
        replies.extend(reply.ok().and_then(|reply| reply.map_err(|error| errors.push(error)).ok()));
    }
    let deadline = Instant::now() + STRAGGLER_TIMEOUT;
    while let Ok(Some(reply)) = tokio::time::timeout_at(deadline, queries.join_next()).await {
        replies.extend(reply.ok().and_then(Result::ok));
    }
    replies
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_ledger_outranks_a_deposed_coordinator() {
        let voter = Status { stage_index: Some(0), is_registered: true, ledger_index: 9, ..Status::default() };
        let deposed = Status { is_coordinator: true, ledger_index: 8, ..voter.clone() };
        let coordinator = Status { is_coordinator: true, ..voter.clone() };
        assert!(rank_ledger(&deposed) < rank_ledger(&voter) && rank_ledger(&voter) < rank_ledger(&coordinator));
    }
}
