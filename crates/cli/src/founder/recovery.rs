//! `shapeshift propose recover`: reads the ledgers of the reachable nodes, and writes the restart that founders sign.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{FounderAction, ProposalTerms};
use shapeshift_protocol::ledger::recovery::{LedgerId, RestartTerms, format_generation_id};
use shapeshift_protocol::status::{HistoryStatus, LedgerQueryResult};

use super::pending::PendingProposal;

#[derive(clap::Args)]
pub struct RecoveryOptions {
    /// Print the histories that the reachable nodes hold and who is silent, and change nothing. Needs --data-dir.
    #[arg(long)]
    pub dry_run: bool,
    /// A surviving replica of stage 0. Name one running machine of each operator, as --dry-run lists them.
    #[arg(long = "voter", value_name = "PUBLIC_KEY", required_unless_present = "dry_run")]
    voters: Vec<PublicKey>,
    /// The history to continue, as --dry-run prints it. [default: that of the first --voter]
    #[arg(long, value_name = "LEDGER")]
    ledger: Option<LedgerId>,
    /// The number after those of the run's earlier recoveries. [default: the next one with --data-dir, else 1]
    #[arg(long, value_name = "N")]
    generation: Option<u64>,
    /// Recover even if silent nodes or another history may have later saves, deposits, charges or revocations, which are
    /// then lost. Unused invitations become void. Without it, such a recovery is refused.
    #[arg(long)]
    accept_loss: bool,
}

impl RecoveryOptions {
    /// With `directory`, its node's query supplies the ledger and the generation that the options omit.
    pub fn create_action(self, directory: Option<&Path>, id: Option<[u8; 16]>) -> anyhow::Result<FounderAction> {
        let Self { voters, mut ledger, mut generation, accept_loss: accepts_loss, .. } = self;
        let mut committee = None;
        if let Some(directory) = directory {
            let has_same_options = |pending: &RestartTerms| {
                (&pending.voters, pending.accepts_loss) == (&voters, accepts_loss)
                    && generation.is_none_or(|generation| generation == pending.generation)
                    && (ledger.is_none() || ledger == pending.ledger)
            };
            if let Some((action, _)) = find_pending_restart(directory, id, has_same_options)? {
                return Ok(action);
            }
            let result = query_ledgers(directory)?;
            eprint!("{}", describe_ledgers(&result));
            // An earlier attempt may have committed during the query, after the members' reports.
            let repeated = find_pending_restart(directory, id, has_same_options)?;
            if let Some((action, _)) =
                repeated.or_else(|| find_restart_by_id(&result.latest_restart, id, has_same_options))
            {
                return Ok(action);
            }
            generation.get_or_insert(result.next_generation);
            if ledger.is_none() {
                let history = result.find_history(&voters[0]).with_context(|| {
                    format!("the first voter {} does not determine one history; name one with --ledger", voters[0])
                })?;
                ledger = Some(history.newest_ledger.clone());
            }
            // The run may have continued since the --dry-run that has printed `ledger`.
            committee = result.find_history(&voters[0]).and_then(|history| history.verifying_committee.clone());
        }
        if accepts_loss {
            eprintln!(
                "Warning: this recovery gives up whatever the silent nodes have saved until it takes effect. If they \
                 save more before they hear of it, they stop and keep their history until you recover again."
            );
        }
        let terms = RestartTerms { generation: generation.unwrap_or(1), voters, ledger, accepts_loss };
        Ok(FounderAction::create_restart(terms, committee))
    }
}

/// Returns the one of `restarts` that has `id` and satisfies `is_match`.
fn find_restart_by_id<'a>(
    restarts: impl IntoIterator<Item = &'a ProposalTerms>,
    id: Option<[u8; 16]>,
    is_match: impl Fn(&RestartTerms) -> bool,
) -> Option<(FounderAction, RestartTerms)> {
    let action = &restarts.into_iter().find(|restart| Some(restart.id) == id)?.action;
    Some((action.clone(), action.get_restart_terms().filter(is_match)?))
}

/// Returns the restart that a command with `id` repeats: one that the ledger has executed under `id`, or one with an unknown
/// outcome that has taken effect, or still can. A new query would name another generation, and so start a second restart.
pub(super) fn find_pending_restart(
    directory: &Path,
    id: Option<[u8; 16]>,
    is_match: impl Fn(&RestartTerms) -> bool,
) -> anyhow::Result<Option<(FounderAction, RestartTerms)>> {
    let ledger = super::fetch_ledger(directory)?;
    let executed_restarts = ledger.admission.list_recoveries().map(|proposal| &proposal.terms);
    if let Some(restart) = find_restart_by_id(executed_restarts, id, &is_match) {
        return Ok(Some(restart));
    }
    let record = PendingProposal::find_retry(directory, id, |pending| {
        pending.terms.action.get_restart_terms().is_some_and(|terms| {
            is_match(&terms)
                && (terms.generation > ledger.get_generation_number() || ledger.has_executed_proposal(pending))
        })
    })?;
    let action = record.map(|record| record.proposal.terms.action);
    let terms = action.as_ref().and_then(FounderAction::get_restart_terms).filter(is_match);
    Ok(action.zip(terms))
}

/// Returns the restart that continues a run of an earlier release from the newest ledger of its running nodes.
pub fn create_upgrade_action(directory: &Path, id: Option<[u8; 16]>) -> anyhow::Result<FounderAction> {
    let ledger = super::fetch_ledger(directory)?;
    let pending = find_pending_restart(directory, id, |pending| !pending.accepts_loss)?;
    if !ledger.awaits_upgrade() {
        let executed = pending.filter(|(_, terms)| terms.generation <= ledger.get_generation_number());
        return Ok(executed.with_context(|| format!("the run in {} needs no upgrade", directory.display()))?.0);
    }
    let result = query_ledgers(directory)?;
    // If another upgrade has committed during the query, these terms would start a further generation.
    ensure!(super::fetch_ledger(directory)?.awaits_upgrade(), "the run in {} needs no upgrade", directory.display());
    let pending = pending.or_else(|| find_restart_by_id(&result.latest_restart, id, |terms| !terms.accepts_loss));
    // An earlier release may have left the record of a finished attempt.
    if let Some((action, _)) = pending.filter(|(_, terms)| can_continue_restart(terms, &ledger, &result)) {
        return Ok(action);
    }
    let [history] = &result.histories[..] else {
        bail!("the nodes hold several histories; choose one with `propose recover`\n{}", describe_ledgers(&result));
    };
    let voters = list_running_voters(&ledger, history);
    ensure!(
        result.possible_loss.is_none() && !voters.is_empty(),
        "an upgrade needs a running majority of every stage; start the silent nodes, or use `propose recover`\n{}",
        describe_ledgers(&result)
    );
    Ok(create_lossless_restart(result.next_generation, voters, history))
}

/// An attempt cannot continue without its voters.
pub(super) fn can_continue_restart(terms: &RestartTerms, ledger: &Ledger, result: &LedgerQueryResult) -> bool {
    terms.generation > ledger.get_generation_number() && terms.voters.iter().all(|it| result.find_history(it).is_some())
}

pub(super) fn list_running_voters(ledger: &Ledger, history: &HistoryStatus) -> Vec<PublicKey> {
    let is_voter = |identity: &PublicKey| ledger.find_member_id(identity).is_some_and(|id| ledger.is_voter(id));
    history.holders.iter().map(|(identity, _)| *identity).filter(is_voter).collect()
}

pub(super) fn create_lossless_restart(
    generation: u64,
    voters: Vec<PublicKey>,
    history: &HistoryStatus,
) -> FounderAction {
    let terms = RestartTerms { generation, voters, ledger: Some(history.newest_ledger.clone()), accepts_loss: false };
    FounderAction::create_restart(terms, history.verifying_committee.clone())
}

pub fn print_ledgers(directory: &Path) -> anyhow::Result<()> {
    print!("{}", describe_ledgers(&query_ledgers(directory)?));
    Ok(())
}

pub(super) fn query_ledgers(directory: &Path) -> anyhow::Result<LedgerQueryResult> {
    crate::runtime::block_on(async {
        let node_directory = crate::target::find_node(directory).await?;
        Ok(ControlClient::query_node(&node_directory, &ControlRequest::QueryLedgers).await?)
    })
}

fn describe_ledgers(result: &LedgerQueryResult) -> String {
    let mut text = String::new();
    let mut write_line = |line: String| writeln!(text, "{line}").expect("a string accepts every write");
    for history in &result.histories {
        let kind = if history.is_archived { "Archived history" } else { "History" };
        write_line(format!("{kind} up to {}", history.newest_ledger.describe_ledger()));
        write_line(format!("  --ledger {}", history.newest_ledger));
        history.voters.iter().for_each(|voter| write_line(format!("  --voter {voter}")));
        let other_count = history.holders.iter().filter(|(_, stage_index)| *stage_index > 0).count();
        write_line(format!("  and {other_count} vetted members of other stages"));
    }
    for (identity, stage_index) in &result.silent_replicas {
        write_line(format!("Silent in stage {stage_index}: {identity}"));
    }
    write_line(format!("Next generation: {}", result.next_generation));
    write_line(format!("Invitations until then: --generation {}", format_generation_id(result.generation_id)));
    if let Some(cause) = &result.possible_loss {
        write_line(format!("A recovery needs --accept-loss while {cause}."));
    }
    text
}
