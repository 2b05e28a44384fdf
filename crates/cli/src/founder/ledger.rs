//! Reads a running node's ledger, and submits proposals through that node.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::admission::Proposal;
use shapeshift_protocol::ledger::Ledger;

use super::get_unix_time;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// Polls start at this interval and back off, so that a file of proposals takes one commit's latency for each.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// At this interval every poll also submits the proposal again.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the ledger of the node in `directory`, or of a running node of the local cluster there.
pub fn fetch_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    crate::runtime::block_on(async {
        Ok(ControlClient::get_ledger(&crate::target::find_node(directory).await?).await?)
    })
}

/// Like [`fetch_ledger`], but falls back to the newest stored ledger, with a notice, if no node answers.
pub fn fetch_or_read_ledger(directory: &Path) -> anyhow::Result<Ledger> {
    fetch_ledger(directory).or_else(|error| {
        let Some((_, node)) = crate::target::read_newest_stopped_node(directory)? else { return Err(error) };
        eprintln!("No node is running in {}; this is the last stored state.", directory.display());
        Ok(node.ledger)
    })
}

/// Submits `proposal` until the ledger has executed it. A proposal that the ledger refuses is an error.
pub fn submit_proposal(directory: &Path, proposal: &Proposal) -> anyhow::Result<()> {
    let deadline = Instant::now() + SUBMISSION_TIMEOUT;
    let (mut is_submitted, mut poll_interval) = (false, MIN_POLL_INTERVAL);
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
            if !is_submitted || poll_interval == MAX_POLL_INTERVAL {
                let request = ControlRequest::SubmitProposal(proposal.to_string());
                ControlClient::query_node::<()>(&node_directory, &request).await?;
                is_submitted = true;
            }
            tokio::time::sleep(poll_interval).await;
            poll_interval = (poll_interval * 2).min(MAX_POLL_INTERVAL);
        }
    })
}
