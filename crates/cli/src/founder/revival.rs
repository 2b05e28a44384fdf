//! The recovery that follows a rollback, if a lost stage has taken so many validators with it that no newcomer could copy
//! its checkpoint.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::FounderAction;

use super::recovery::{
    can_continue_restart, create_lossless_restart, find_pending_restart, list_running_voters, query_ledgers,
};
use super::submission::{Execution, describe_replay, execute_action};
use super::{Founders, fetch_ledger};

fn has_lost_stage(ledger: &Ledger) -> bool {
    (0..ledger.get_stage_count()).any(|index| ledger.count_available_quorum_replicas(index) == 0)
}

/// Returns the restart that the founders sign together with a rollback, if the node in `directory` runs and shows the need.
pub fn create_revival_restart(directory: &Path) -> anyhow::Result<Option<FounderAction>> {
    match fetch_ledger(directory) {
        Ok(ledger) if has_lost_stage(&ledger) => find_needed_restart(directory),
        _ => Ok(None),
    }
}

/// Returns a restart whose outcome is unknown, or a new one if the running validators cannot ratify a committee.
fn find_needed_restart(directory: &Path) -> anyhow::Result<Option<FounderAction>> {
    let result = query_ledgers(directory)?;
    let ledger = fetch_ledger(directory)?;
    let pending = find_pending_restart(directory, None, |terms| {
        !terms.accepts_loss
            && (terms.generation == ledger.get_generation_number() || can_continue_restart(terms, &ledger, &result))
    })?;
    if let Some((restart, _)) = pending {
        return Ok(Some(restart));
    }
    let ([history], None) = (&result.histories[..], &result.possible_loss) else { return Ok(None) };
    let is_absent = |key: &&PublicKey| history.holders.iter().all(|(holder, _)| holder != *key);
    let can_ratify = ledger.ratifications.list_signing_committees().iter().all(|(committee, missing_signers)| {
        committee.get_validators().len() - missing_signers.iter().filter(is_absent).count()
            >= committee.get_supermajority()
    });
    let voters = list_running_voters(&ledger, history);
    if can_ratify || voters.is_empty() {
        return Ok(None);
    }
    eprintln!(
        "A third of the validators is lost, so a recovery without --accept-loss follows, which lets newcomers join."
    );
    Ok(Some(create_lossless_restart(result.next_generation, voters, history)))
}

/// Submits `rollback`, and then the restart that it needs. The rollback's record stays until both outcomes are known, so a
/// repeated command confirms the rollback and continues with the restart.
pub fn submit_rollback(
    directory: &Path,
    signers: (&Genesis, &Founders),
    rollback: &FounderAction,
    id: Option<[u8; 16]>,
    validity: Duration,
) -> anyhow::Result<Execution> {
    let had_lost_stage = has_lost_stage(&fetch_ledger(directory)?);
    let (proposal, mut outcome) = execute_action(directory, signers, rollback, (id, None), validity)?;
    let submit_restart = || {
        let Some(restart) = find_needed_restart(directory)? else { return Ok(None) };
        let (_, outcome) = execute_action(directory, signers, &restart, (None, Some(proposal.terms.id)), validity)?;
        outcome.remove_record().map(Some)
    };
    // An earlier attempt's rollback has already revived the stage.
    if had_lost_stage || outcome.execution != Execution::Committed {
        let context = "the rollback is committed, and repeating this command only continues its recovery";
        if submit_restart().context(context)? == Some(Execution::Committed) {
            outcome.execution = Execution::Committed;
        }
    }
    ensure!(outcome.execution != Execution::Replayed, describe_replay(&proposal));
    outcome.remove_record()
}
