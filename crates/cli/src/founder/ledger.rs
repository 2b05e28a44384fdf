//! Reads a node's ledger.

use std::path::Path;
use std::time::{Duration, Instant};

use shapeshift_node::control::ControlClient;
use shapeshift_protocol::feature::Feature;
use shapeshift_protocol::ledger::Ledger;

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(60);
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the ledger of the node in `directory`, or of a running node of the local cluster there.
pub fn fetch_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::runtime::block_on(async {
        Ok(ControlClient::get_ledger(&crate::target::find_node(directory).await?).await?)
    })
}

/// Returns the ledger once an upgraded run has activated [`Feature::Accounting`], or else after a timeout.
pub async fn wait_for_accounting(directory: &Path) -> anyhow::Result<Ledger> {
    let deadline = Instant::now() + ACTIVATION_TIMEOUT;
    loop {
        let ledger = ControlClient::get_ledger(&crate::target::find_node(directory).await?).await?;
        if ledger.is_active(Feature::Accounting) || Instant::now() >= deadline {
            return Ok(ledger);
        }
        tokio::time::sleep(ACTIVATION_POLL_INTERVAL).await;
    }
}

/// Like [`fetch_ledger`], but falls back to the newest stored ledger, with a notice, if no node answers.
pub fn fetch_or_read_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    fetch_ledger(directory).or_else(|error| {
        let Some((_, node)) = crate::target::read_newest_stopped_node(directory)? else { return Err(error) };
        eprintln!("No node is running in {}; this is the last stored state.", directory.display());
        Ok(node.ledger)
    })
}
