//! Submits proposals through a running node. The outcome is committed, refused or unknown.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};

use super::ledger::CONFIRMATION_TIMEOUT;
use super::pending::PendingProposal;
use super::{Founders, fetch_ledger, get_unix_time};
use crate::target::find_node;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// Polls start at this interval and back off, so that a file of proposals takes one commit's latency for each.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// At this interval every poll also submits the proposal again.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How a proposal came to be executed.
#[derive(Clone, Copy, PartialEq)]
pub enum Execution {
    /// It committed while this command waited.
    Committed,
    /// It committed after an earlier command had ended with an unknown outcome.
    Confirmed,
    /// It had been executed, and no command was waiting for that.
    Replayed,
}

/// Signs `action` and submits it. Without `id`, it continues an equivalent proposal whose outcome is unknown.
pub fn submit_action(
    directory: &Path,
    (genesis, founders): (&Genesis, &Founders),
    action: &FounderAction,
    id: Option<[u8; 16]>,
    validity: Duration,
) -> anyhow::Result<()> {
    let description = founders.describe_action(genesis, action)?;
    let record = PendingProposal::find(directory, |pending| {
        id.map_or_else(|| pending.terms.action.is_equivalent(action), |id| pending.terms.id == id)
    })?;
    let reused_id = id.or(record.as_ref().map(|record| record.proposal.terms.id));
    let proposal = founders.create_proposal(genesis, action.clone(), reused_id, validity)?;
    match execute_proposal(directory, &proposal, &description, record)? {
        Execution::Replayed => bail!("{}", describe_replay(&proposal)),
        // Later proposals may have reverted a setting, as `resume` reverts `pause`.
        Execution::Confirmed if id.is_none() && !action.is_cumulative() => {
            let proposal = founders.create_proposal(genesis, action.clone(), None, validity)?;
            if fetch_ledger(directory)?.check_proposal(&proposal, get_unix_time()).is_ok() {
                execute_proposal(directory, &proposal, &description, None)?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// Submits a signed proposal, unless it may duplicate another one whose outcome is unknown.
pub fn submit_proposal(directory: &Path, proposal: &Proposal) -> anyhow::Result<Execution> {
    let action = &proposal.terms.action;
    let record = PendingProposal::find(directory, |pending| pending.terms.id == proposal.terms.id)?;
    if record.is_none()
        && action.is_cumulative()
        && let Some(earlier) = PendingProposal::find(directory, |pending| pending.terms.action.is_equivalent(action))?
    {
        let (id, path) = (hex::encode(earlier.proposal.terms.id), earlier.path.display());
        bail!(
            "cannot {action}: the equal proposal {id} was submitted with an unknown outcome, and both would count. \
             Submit {path} first, or if that has expired, create it again with `propose --id {id}`"
        );
    }
    execute_proposal(directory, proposal, &action.to_string(), record)
}

/// Returns the message for [`Execution::Replayed`].
pub fn describe_replay(proposal: &Proposal) -> String {
    format!("a proposal with the ID {} was already executed, so nothing has changed", hex::encode(proposal.terms.id))
}

fn execute_proposal(
    directory: &Path,
    proposal: &Proposal,
    description: &str,
    record: Option<PendingProposal>,
) -> anyhow::Result<Execution> {
    let id = hex::encode(proposal.terms.id);
    let ledger = fetch_ledger(directory)?;
    let was_executed = ledger.has_executed_proposal(proposal);
    let record = match record {
        Some(record) => record,
        None if was_executed => {
            return crate::runtime::block_on(wait_for_commit(directory, proposal)).map(|()| Execution::Replayed);
        }
        None => {
            ledger.check_proposal(proposal, get_unix_time()).with_context(|| format!("cannot {description}"))?;
            PendingProposal::create(directory, proposal)?
        }
    };
    let recorded_action = &record.proposal.terms.action;
    ensure!(
        recorded_action.is_equivalent(&proposal.terms.action),
        "cannot {description}: the ID {id} belongs to the pending proposal to {recorded_action}"
    );
    // Even a refusal is not final now: a copy of the proposal may be in the log of a voter that is unreachable.
    crate::runtime::block_on(wait_for_commit(directory, proposal)).with_context(|| {
        format!(
            "the outcome of the proposal to {description} is unknown, and it may still commit. Repeating this command \
             with the same --data-dir applies it at most once; so does `propose --id {id}` anywhere. The cause"
        )
    })?;
    if was_executed {
        eprintln!("Committed by an earlier attempt whose outcome was unknown: {description}.");
        return record.remove().map(|()| Execution::Confirmed);
    }
    eprintln!("Committed: {description}.");
    record.remove().map(|()| Execution::Committed)
}

async fn wait_for_commit(directory: &Path, proposal: &Proposal) -> anyhow::Result<()> {
    let deadline = Instant::now() + SUBMISSION_TIMEOUT;
    let mut poll_interval = MIN_POLL_INTERVAL;
    loop {
        let node_directory = find_node(directory).await?;
        let ledger = ControlClient::get_ledger(&node_directory).await?;
        if ledger.has_executed_proposal(proposal) {
            let status =
                ControlClient::wait_for_confirmation(&node_directory, ledger.index, CONFIRMATION_TIMEOUT).await?;
            if status.confirmed_ledger_index >= ledger.index {
                return Ok(());
            }
            let timeout = format!("too few replicas have confirmed its entry within {SUBMISSION_TIMEOUT:?}");
            ensure!(Instant::now() < deadline, "{}", [vec![timeout], status.wait_reasons].concat().join("; "));
            continue;
        }
        ledger.check_proposal(proposal, get_unix_time())?;
        if [MIN_POLL_INTERVAL, MAX_POLL_INTERVAL].contains(&poll_interval) {
            let status = ControlClient::get_status(&node_directory).await?.status;
            if let Some(notice) = status.expiry_notice.filter(|notice| notice.proposal_id == proposal.terms.id) {
                let result = ledger.check_proposal(proposal, notice.unix_time);
                result.context("the coordinator's clock is ahead of this machine's")?;
            }
            if Instant::now() >= deadline {
                let timeout = format!("no commit was seen within {SUBMISSION_TIMEOUT:?}");
                bail!("{}", [vec![timeout], status.wait_reasons].concat().join("; "));
            }
            let request = ControlRequest::SubmitProposal(proposal.to_string());
            ControlClient::query_node::<()>(&node_directory, &request).await?;
        }
        tokio::time::sleep(poll_interval).await;
        poll_interval = (poll_interval * 2).min(MAX_POLL_INTERVAL);
    }
}
