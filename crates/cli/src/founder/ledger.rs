//! Reads a running node's ledger, and submits proposals through that node.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::admission::Proposal;
use shapeshift_protocol::ledger::Ledger;

use super::get_unix_time;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the ledger of the node in `directory`, or of a running node of the local cluster there.
pub fn fetch_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::runtime::block_on(async {
        Ok(ControlClient::get_ledger(&crate::target::find_node(directory).await?).await?)
    })
}

/// Submits `proposal` until the ledger has executed it. A proposal that the ledger refuses is an error.
pub fn submit_proposal(directory: &Path, proposal: &Proposal) -> anyhow::Result<()> {
    let deadline = Instant::now() + SUBMISSION_TIMEOUT;
    let mut is_submitted = false;
    crate::runtime::block_on(async {
        loop {
            let node_directory = crate::target::find_node(directory).await?;
            let ledger = ControlClient::get_ledger(&node_directory).await?;
            if is_submitted && ledger.has_executed_proposal(proposal) {
                eprintln!("Committed: {}.", proposal.terms.action);
                return Ok(());
            }
            let action = &proposal.terms.action;
            ledger.check_proposal(proposal, get_unix_time()).with_context(|| format!("cannot {action}"))?;
            ensure!(
                Instant::now() < deadline,
                "the proposal to {action} was not committed within {SUBMISSION_TIMEOUT:?}; `shapeshift status` says why"
            );
            let request = ControlRequest::SubmitProposal(proposal.to_string());
            ControlClient::query_node::<()>(&node_directory, &request).await?;
            is_submitted = true;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })
}
