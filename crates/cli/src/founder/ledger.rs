//! Reads a node's ledger.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::ledger::Ledger;

const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(6);

/// Returns the ledger of the node in `directory`, or of a running node of the local cluster there.
pub fn fetch_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::runtime::block_on(request_ledger(directory))
}

/// The asynchronous form of [`fetch_ledger`]. Asks another node if the selected one fails before it answers.
pub async fn request_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::target::query_with_failover(directory, |path| async move { ControlClient::get_ledger(&path).await }).await
}

/// Like [`fetch_ledger`], but the ledger has every entry that was committed before this call.
pub fn fetch_synchronized_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::runtime::block_on(async {
        let node_directory = crate::target::find_node(directory).await?;
        let request = ControlRequest::SynchronizeLedger(SYNCHRONIZATION_TIMEOUT);
        let is_synchronized: bool = ControlClient::query_node(&node_directory, &request).await?;
        let path = node_directory.display();
        ensure!(is_synchronized, "the node in {path} has reached no coordinator within {SYNCHRONIZATION_TIMEOUT:?}");
        Ok(ControlClient::get_ledger(&node_directory).await?)
    })
}

/// Like [`fetch_ledger`], but waits until the ledger is current. Otherwise it returns the newest one in
/// `directory`, with a notice. It refuses a ledger that a restarted node has not been able to compare with its run's.
pub fn fetch_or_read_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    let read_stored = || anyhow::Ok(crate::target::read_newest_stopped_node(directory)?.map(|(_, node)| node.ledger));
    let result = crate::runtime::block_on(async {
        let node_directory = crate::target::find_node(directory).await?;
        // A registration shows that the ledger is not an old copy. It may still be behind, as after a partition.
        let status = ControlClient::wait_for_registration(&node_directory, SYNCHRONIZATION_TIMEOUT).await?;
        let request = ControlRequest::SynchronizeLedger(SYNCHRONIZATION_TIMEOUT);
        let synchronization =
            if status.is_registered { ControlClient::query_node(&node_directory, &request).await } else { Ok(false) };
        let ledger = ControlClient::get_ledger(&node_directory).await?;
        let path = node_directory.display();
        let notice = match synchronization {
            Ok(true) => None,
            Ok(false) => Some(format!("Too few validators confirm the ledger in {path}")),
            Err(error) => Some(format!("The node in {path} has not compared its ledger with the run's ({error})")),
        };
        Ok((ledger, notice, status, node_directory))
    });
    let (ledger, notice, status, node_directory) = match result {
        Ok(reply) => reply,
        Err(error) => {
            let Some(ledger) = read_stored()? else { return Err(error) };
            if error.is::<crate::target::NoRunningNode>() {
                eprintln!("No node is running in {}; this is the last stored state.", directory.display());
            } else {
                eprintln!("Warning: {error:#}; this is the last stored state, which may be outdated.");
            }
            return Ok(ledger);
        }
    };
    let path = node_directory.display();
    ensure!(
        status.is_registered,
        "the ledger in {path} may be outdated, because the node has not registered since its start. It is {}",
        status.activity
    );
    let Some(notice) = notice else { return Ok(ledger) };
    eprintln!("{notice}; this state may be outdated.");
    Ok(read_stored()?.filter(|stored| stored.index > ledger.index).unwrap_or(ledger))
}
