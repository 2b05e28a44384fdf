//! Submits proposals through a running node. The outcome is committed, refused or unknown.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use shapeshift_node::NodeError;
use shapeshift_node::control::{ControlClient, ControlRequest};
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::ledger::Ledger;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction, Proposal};
use shapeshift_protocol::message::RecoveryRefusal;
use shapeshift_protocol::status::HALTED_ACTIVITY;

use super::key_changes::write_founder_changes;
use super::ledger::fetch_synchronized_ledger;
use super::pending::PendingProposal;
use super::proposal_id::is_generated_id;
use super::{Founders, fetch_ledger, get_unix_time};
use crate::target::find_node;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// Replaces `SUBMISSION_TIMEOUT` for a recovery, whose first voter accepts a checkpoint after 40 s and refuses after 50 s.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(58);
/// A wait without a deadline is explained after this long.
const NOTICE_DELAY: Duration = Duration::from_secs(5);
/// Polls start at this interval and back off, so that a file of proposals takes one commit's latency for each.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Polls at least this far apart submit the proposal again.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A command that matches an older record is probably a new action rather than a retry.
const MAX_RETRY_AGE: Duration = Duration::from_secs(24 * 3600);

/// How a proposal came to be executed.
#[derive(Clone, Copy, PartialEq)]
pub enum Execution {
    /// It committed while this command waited.
    Committed,
    /// It committed after an earlier command had ended with an unknown outcome.
    Confirmed { submitted_at: SystemTime },
    /// It had been executed, and no command was waiting for that.
    Replayed,
}

/// An executed proposal. While its record exists, an equal command is a repetition.
#[must_use]
pub(super) struct Outcome {
    pub execution: Execution,
    record: Option<PendingProposal>,
}

impl Outcome {
    pub fn remove_record(self) -> anyhow::Result<Execution> {
        self.record.map_or(Ok(()), PendingProposal::remove).map(|()| self.execution)
    }
}

/// The ledger has executed a proposal that has not taken effect yet.
#[derive(Debug)]
struct PendingEffect(String);

impl std::fmt::Display for PendingEffect {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Signs `action` and submits it. Without `id`, it continues an equivalent proposal whose outcome is unknown, if that had
/// no supplied ID either.
pub fn submit_action(
    directory: &Path,
    signers: (&Genesis, &Founders),
    action: &FounderAction,
    id: Option<[u8; 16]>,
    validity: Duration,
) -> anyhow::Result<Execution> {
    let (proposal, outcome) = execute_action(directory, signers, action, (id, None), validity)?;
    ensure!(outcome.execution != Execution::Replayed, describe_replay(&proposal));
    outcome.remove_record()
}

/// Like [`submit_action`], but keeps the record and accepts a replay. `command_id` is the `--id` that repeats the command,
/// if that is another proposal's.
pub(super) fn execute_action(
    directory: &Path,
    (genesis, founders): (&Genesis, &Founders),
    action: &FounderAction,
    (id, command_id): (Option<[u8; 16]>, Option<[u8; 16]>),
    validity: Duration,
) -> anyhow::Result<(Proposal, Outcome)> {
    let description = founders.describe_action(genesis, action)?;
    let ledger = fetch_ledger(directory)?;
    let record = PendingProposal::find_retry(directory, id, |pending| ledger.is_repetition(pending, action))?;
    let reused_id = id.or(record.as_ref().map(|record| record.proposal.terms.id));
    let proposal = founders.create_proposal(genesis, action.clone(), reused_id, validity)?;
    let outcome = execute_proposal(directory, &proposal, &description, record, reused_id.is_none(), command_id)?;
    Ok((proposal, outcome))
}

/// Returns the notice for a command that only confirmed the recorded action, as an error after [`MAX_RETRY_AGE`].
pub fn check_retry_age(recorded_description: &str, submitted_at: SystemTime) -> anyhow::Result<String> {
    let notice = format!(
        "Nothing new was applied: this command was treated as a retry of the proposal of {} to \
         {recorded_description}. To apply it as a new action, repeat the command.",
        humantime::format_rfc3339_seconds(submitted_at)
    );
    let age = submitted_at.elapsed().unwrap_or_default();
    ensure!(age <= MAX_RETRY_AGE, "the earlier attempt is more than a day old. {notice}");
    Ok(notice)
}

/// Submits a signed proposal, unless it has a generated ID and may duplicate another one whose outcome is unknown.
pub fn submit_proposal(directory: &Path, proposal: &Proposal) -> anyhow::Result<Execution> {
    let action = &proposal.terms.action;
    let record = PendingProposal::find(directory, |pending| pending.terms.id == proposal.terms.id)?;
    let find_duplicate = |ledger: &Ledger| match ledger.has_executed_proposal(proposal) {
        true => Ok(None),
        false => PendingProposal::find(directory, |pending| ledger.is_repetition(pending, action)),
    };
    let check_duplicates = |ledger: &Ledger| {
        if let Some(earlier) = find_duplicate(ledger)? {
            let (id, path) = (hex::encode(earlier.proposal.terms.id), earlier.path.display());
            bail!(
                "the equal proposal {id} was submitted with an unknown outcome, and both would count. Submit {path} \
                 first, or if that has expired, create it again with `propose --id {id}`. A separate payment can \
                 also be created with its own --id"
            );
        }
        Ok(())
    };
    if record.is_none() && action.is_cumulative() {
        if is_generated_id(proposal.terms.id) {
            fetch_checked_ledger(directory, &action.to_string(), false, check_duplicates)?;
        } else if find_duplicate(&fetch_ledger(directory)?)?.is_some()
            // A node that is behind may lack the execution of `proposal`, which makes the warning false.
            && let Ok(ledger) = fetch_synchronized_ledger(directory)
            && let Some(earlier) = find_duplicate(&ledger)?
        {
            let path = earlier.path.display();
            eprintln!("Warning: this proposal has its own --id, so it counts in addition to the equal one in {path}.");
        }
    }
    execute_proposal(directory, proposal, &action.to_string(), record, false, None)?.remove_record()
}

/// Returns the message for [`Execution::Replayed`].
pub fn describe_replay(proposal: &Proposal) -> String {
    let id =
        if let FounderAction::TopUp { reference, .. } = proposal.terms.action { reference } else { proposal.terms.id };
    format!("a proposal with the ID {} was already executed, so nothing has changed", hex::encode(id))
}

/// Returns the node's ledger if it passes `check_ledger`. A node that is behind may refuse a proposal that has taken
/// effect, so without `has_new_id` only a synchronized ledger refuses it.
fn fetch_checked_ledger(
    directory: &Path,
    description: &str,
    has_new_id: bool,
    check_ledger: impl Fn(&Ledger) -> anyhow::Result<()>,
) -> anyhow::Result<Ledger> {
    let mut ledger = fetch_ledger(directory)?;
    let mut result = check_ledger(&ledger);
    if !has_new_id && let Err(refusal) = result {
        ledger = fetch_synchronized_ledger(directory).with_context(|| {
            format!(
                "the outcome of the proposal to {description} is unknown, and an earlier attempt may have committed. \
                 This command has submitted nothing, because a ledger that may be outdated refuses it ({refusal:#}). \
                 The cause"
            )
        })?;
        result = check_ledger(&ledger);
    }
    result.map(|()| ledger).with_context(|| format!("cannot {description}"))
}

/// Applies the ledger's rules, and checks changed settings and publications against the memory of the replicas.
fn check_new_proposal(ledger: &Ledger, proposal: &Proposal) -> anyhow::Result<()> {
    let unix_time = get_unix_time();
    ledger.check_proposal(proposal, unix_time)?;
    if matches!(
        proposal.terms.action,
        FounderAction::Configure(_) | FounderAction::ScheduleChange(_) | FounderAction::PublishModel { .. }
    ) {
        let (mut changed, proposal) = (ledger.clone(), Box::new(proposal.clone()));
        changed.apply_commands(ledger.index + 1, &[], vec![AdmissionCommand::Execute { proposal, unix_time }.into()]);
        shapeshift_node::check_replica_memory(ledger, &changed)?;
    }
    Ok(())
}

/// `has_new_id` means that no earlier attempt can have had the ID of `proposal`.
fn execute_proposal(
    directory: &Path,
    proposal: &Proposal,
    description: &str,
    record: Option<PendingProposal>,
    has_new_id: bool,
    command_id: Option<[u8; 16]>,
) -> anyhow::Result<Outcome> {
    let id = hex::encode(proposal.terms.id);
    let is_retry =
        |ledger: &Ledger, record: &PendingProposal| ledger.is_repetition(&record.proposal, &proposal.terms.action);
    let has_executed_action =
        |ledger: &Ledger| ledger.has_executed_proposal(proposal) && !ledger.has_executed_other_action(proposal);
    let ledger = fetch_checked_ledger(directory, description, has_new_id, |ledger| match &record {
        Some(record) if is_retry(ledger, record) || has_executed_action(ledger) => Ok(()),
        Some(record) => bail!("the ID {id} belongs to the pending proposal to {}", record.proposal.terms.action),
        // The caller compares the actions.
        None if ledger.has_executed_proposal(proposal) => Ok(()),
        None => check_new_proposal(ledger, proposal),
    })?;
    let was_executed = has_executed_action(&ledger);
    let record = match record.filter(|record| is_retry(&ledger, record)) {
        Some(record) => record,
        None if was_executed => {
            let ledger = crate::runtime::block_on(wait_for_commit(directory, proposal))?;
            check_executed_action(&ledger, proposal, description)?;
            ensure!(
                !ledger.has_unresolved_account(proposal),
                "cannot verify which account the proposal with the ID {id} has changed, because the account name in \
                 this one is sealed for earlier founders; nothing was submitted. Create it again with a present \
                 founder's key and `propose --id {id}`, which compares the accounts and applies nothing twice"
            );
            return Ok(Outcome { execution: Execution::Replayed, record: None });
        }
        None => PendingProposal::create(directory, proposal, has_new_id)?,
    };
    let recorded_action = &record.proposal.terms.action;
    // Even a refusal is not final now: a copy of the proposal may be in the log of a voter that is unreachable.
    let result = crate::runtime::block_on(wait_for_commit(directory, proposal));
    if result.as_ref().is_err_and(|error| error.is::<RecoveryRefusal>()) {
        record.remove()?;
        return Err(result.map(drop).unwrap_err().context(format!("cannot {description}")));
    }
    if let Some(PendingEffect(cause)) = result.as_ref().err().and_then(|error| error.downcast_ref()) {
        bail!(
            "the proposal to {description} is recorded, but has not taken effect yet. Repeat this command with the same \
             --data-dir to keep waiting; it applies nothing twice. The cause: {cause}"
        );
    }
    let ledger = result.with_context(|| {
        let retry = match proposal.terms.action {
            FounderAction::Treasury { .. } => "`treasury`".to_owned(),
            FounderAction::TopUp { .. } => "`top-up` with the same --id".to_owned(),
            FounderAction::RevokeMachine { .. } | FounderAction::RevokeFirstMachine { .. } => {
                "`revoke-machine`".to_owned()
            }
            _ => format!("`propose --id {}`", hex::encode(command_id.unwrap_or(proposal.terms.id))),
        };
        format!(
            "the outcome of the proposal to {description} is unknown, and it may still commit. Repeating this command \
             with the same --data-dir applies it at most once; so does {retry} anywhere. The cause"
        )
    })?;
    if let Err(error) = check_executed_action(&ledger, proposal, description) {
        record.remove()?;
        return Err(error);
    }
    if was_executed {
        let submitted_at = record.read_submission_time()?;
        let time = humantime::format_rfc3339_seconds(submitted_at);
        eprintln!("Committed by an earlier attempt whose outcome was unknown: {recorded_action} (submitted {time}).");
        return Ok(Outcome { execution: Execution::Confirmed { submitted_at }, record: Some(record) });
    }
    eprintln!("Committed: {description}.");
    // A recovery lists a lost proposal only by this value.
    match proposal.terms.action {
        FounderAction::TopUp { reference, .. } => eprintln!("Its --id is {}.", hex::encode(reference)),
        FounderAction::Treasury { .. }
        | FounderAction::RevokeMachine { .. }
        | FounderAction::RevokeFirstMachine { .. } => {
            eprintln!("If a recovery loses it, repeat this command unchanged. Its ID is {id}.")
        }
        _ if command_id.is_some() => {}
        _ => eprintln!("Its --id is {id}."),
    }
    Ok(Outcome { execution: Execution::Committed, record: Some(record) })
}

/// Fails if `ledger` has executed the ID of `proposal` with another action, or has cancelled its rollback.
fn check_executed_action(ledger: &Ledger, proposal: &Proposal, description: &str) -> anyhow::Result<()> {
    ensure!(
        !ledger.has_executed_other_action(proposal),
        "cannot {description}: a proposal with the ID {} and another action was already executed, so this one has \
         not been applied and needs another --id",
        hex::encode(proposal.terms.id)
    );
    ledger.find_cancellation(proposal).map_or(Ok(()), |cancellation| bail!("{cancellation}"))
}

/// Whether every stage has written the checkpoint that the pending `proposal` publishes.
fn awaits_only_check(ledger: &Ledger, proposal: &Proposal) -> bool {
    let FounderAction::PublishModel { step, .. } = proposal.terms.action else { return false };
    let mut checkpoints = ledger.checkpoints.retained.iter().filter(|it| !it.is_abandoned);
    checkpoints.rfind(|it| it.saved.position.step == step).is_some_and(|it| it.is_complete && it.is_unchecked)
}

/// Returns a ledger that has executed the ID of `proposal`. In a local cluster it continues with another node
/// if the selected one fails, as one does that `proposal` removes.
async fn wait_for_commit(directory: &Path, proposal: &Proposal) -> anyhow::Result<Ledger> {
    let max_duration = if proposal.get_recovery_voters().is_some() { RECOVERY_TIMEOUT } else { SUBMISSION_TIMEOUT };
    let deadline = std::cell::Cell::new(Instant::now() + max_duration);
    let (start_time, mut has_reported_replay, mut has_reported_check) = (Instant::now(), false, false);
    let mut poll_interval = MIN_POLL_INTERVAL;
    let mut submission_time: Option<Instant> = None;
    let mut poll_node = async |node_directory: &Path| {
        let ledger = ControlClient::get_ledger(node_directory).await?;
        // A restart is not repeated in another history, and its record must not block the recovery that ends the fork.
        if submission_time.is_none()
            && ledger.has_executed_proposal(proposal)
            && proposal.get_recovery_voters().is_none()
        {
            ensure!(
                ControlClient::get_status(node_directory).await?.status.activity != HALTED_ACTIVITY,
                "the node in {} has stopped because of a fork. Its history has executed the proposal, but the one that \
                 continues may lack it; repeat the command with the same --id through a node of that history",
                node_directory.display()
            );
        }
        if ledger.has_executed_proposal(proposal) && ledger.awaits_checkpoint(proposal) {
            let reasons = ControlClient::get_status(node_directory).await?.status.wait_reasons;
            let mut cause = "some stage has not prepared the checkpoint";
            if awaits_only_check(&ledger, proposal) {
                cause = "the checkpoint is written, but has not been checked for a divergence";
                // The losses of later steps are the check, and a step can take minutes.
                if ledger.is_training() && reasons.is_empty() {
                    deadline.set(Instant::now() + max_duration);
                    if start_time.elapsed() >= NOTICE_DELAY && !std::mem::replace(&mut has_reported_check, true) {
                        crate::progress::print_error_line(
                            "note: recorded; waiting for the losses of later steps, which check the checkpoint",
                        );
                    }
                }
            }
            let timeout = format!("{cause} within {max_duration:?}");
            ensure!(Instant::now() < deadline.get(), PendingEffect([vec![timeout], reasons].concat().join("; ")));
            tokio::time::sleep(MAX_POLL_INTERVAL / 5).await;
            return Ok(None);
        }
        if ledger.has_executed_proposal(proposal) {
            // One voter seals a restart's first ledger, which no quorum holds before the next entry.
            if ledger.index == ledger.get_generation().first_index {
                let reasons = ControlClient::get_status(node_directory).await?.status.wait_reasons;
                let timeout = format!("the new validators have committed no entry within {max_duration:?}");
                ensure!(Instant::now() < deadline.get(), "{}", [vec![timeout], reasons].concat().join("; "));
                tokio::time::sleep(MAX_POLL_INTERVAL / 5).await;
                return Ok(None);
            }
            if matches!(
                proposal.terms.action,
                FounderAction::ReplaceFounder { .. } | FounderAction::ReplaceFounderAndNameKeys { .. }
            ) {
                write_founder_changes(&ledger, directory)?;
            }
            return Ok(Some(ledger));
        }
        ledger.check_proposal(proposal, get_unix_time())?;
        if submission_time.is_none_or(|time| time.elapsed() >= MAX_POLL_INTERVAL) {
            let status = ControlClient::get_status(node_directory).await?.status;
            if let Some(notice) = status.expiry_notice.filter(|notice| notice.proposal_id == proposal.terms.id) {
                let result = ledger.check_proposal(proposal, notice.unix_time);
                result.context("the coordinator's clock is ahead of this machine's")?;
            }
            if let Some(refusal) =
                status.recovery_refusal.filter(|it| it.restart_digest == proposal.compute_restart_digest())
            {
                return Err(refusal.into());
            }
            if let Some(reason) =
                status.wait_reasons.iter().find(|reason| *reason == shapeshift_protocol::status::REPLAY_WAIT_REASON)
            {
                deadline.set(Instant::now() + max_duration);
                if !std::mem::replace(&mut has_reported_replay, true) {
                    crate::progress::print_error_line(&format!("note: {reason}"));
                }
            }
            if Instant::now() >= deadline.get() {
                let timeout = format!("no commit was seen within {max_duration:?}");
                bail!("{}", [vec![timeout], status.wait_reasons].concat().join("; "));
            }
            let request = ControlRequest::SubmitProposal(proposal.to_string());
            ControlClient::query_node::<()>(node_directory, &request).await?;
            submission_time = Some(Instant::now());
        }
        tokio::time::sleep(poll_interval).await;
        poll_interval = (poll_interval * 2).min(MAX_POLL_INTERVAL);
        Ok(None)
    };
    let mut failure: Option<(PathBuf, anyhow::Error)> = None;
    loop {
        let node_directory = match (find_node(directory).await, failure.take()) {
            (result, None) => result?,
            (Ok(node_directory), Some((failed_directory, _))) if node_directory != failed_directory => node_directory,
            (_, Some((_, error))) => return Err(error),
        };
        match poll_node(&node_directory).await {
            Ok(Some(ledger)) => return Ok(ledger),
            Ok(None) => {}
            Err(error) if error.is::<NodeError>() && Instant::now() < deadline.get() => {
                failure = Some((node_directory, error))
            }
            Err(error) => return Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_node::{MemoryModel, Processor};
    use shapeshift_protocol::genesis::Contact;
    use shapeshift_protocol::identity::SecretKey;
    use shapeshift_protocol::ledger::{Command, MemoryReport, SavedStage, SavedVersion};
    use shapeshift_protocol::version::{Digest, Position};
    use shapeshift_protocol::{GenesisContents, PublicKey, RunConfig};

    use super::*;

    /// A run in a private basis, whose only stage has three replicas.
    struct PublishingRun {
        founders: Founders,
        ledger: Ledger,
    }

    impl PublishingRun {
        fn new() -> Self {
            let keys = Vec::from_iter((1..=3).map(|byte| SecretKey::from_bytes([byte; 32])));
            let (mut config, dataset_digest, nonce): (RunConfig, _, _) = Default::default();
            config.model.stage_count = 1;
            let founders = keys.iter().map(SecretKey::get_public_key).collect();
            let voters = (4..=6).map(|byte| Contact { public_key: PublicKey([byte; 32]), addresses: vec![] }).collect();
            let genesis = Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce });
            let mut ledger = Ledger::new(genesis.into());
            let mut checkpoints = serde_json::to_value(&ledger.checkpoints).unwrap();
            checkpoints["basis_epoch"] = 0.into();
            ledger.checkpoints = serde_json::from_value(checkpoints).unwrap();
            Self { founders: Founders { keys }, ledger }
        }

        /// The replicas report the required memory, rounded down, plus `surplus_megabytes`.
        fn report_memory(&mut self, surplus_megabytes: [u32; 3]) {
            let config = self.ledger.get_config();
            let processor = Processor { thread_count: 1, has_gpu: false, has_bf16: config.model.has_bf16_passes() };
            let megabytes = (MemoryModel::new(config, 0, processor).estimate_required_bytes() / 1_000_000) as u32;
            let commands = self.ledger.members.keys().zip(surplus_megabytes).map(|(member_id, surplus)| {
                let report = MemoryReport { megabytes: megabytes + surplus, thread_count: 1, has_gpu: false };
                Command::ReportMemory(*member_id, report)
            });
            self.ledger.apply_commands(self.ledger.index + 1, &[], commands.collect());
        }

        /// Makes `step` the saved one, and publishes it unless the check refuses that.
        fn publish_step(&mut self, name: &str, step: u64, context_length: Option<usize>) -> Result<(), String> {
            let stage = SavedStage { digest: Digest([0; 32]), holders: Default::default() };
            let (position, stages) = (Position { epoch: 0, step }, vec![stage; self.ledger.get_stage_count()]);
            self.ledger.saved = Some(SavedVersion { position, stages, training_loss: None });
            let action = FounderAction::PublishModel { name: name.into(), step, epoch: None, context_length };
            let proposal = self.founders.create_proposal(&self.ledger.genesis, action, None, MAX_RETRY_AGE).unwrap();
            check_new_proposal(&self.ledger, &proposal).map_err(|error| error.to_string())?;
            self.ledger.execute_proposal(&proposal, 0).map_err(|error| error.to_string())
        }
    }

    #[test]
    fn further_published_checkpoint_needs_memory_at_two_operators() {
        let mut run = PublishingRun::new();
        run.report_memory([0, 0, 10_000]);
        for (name, step) in [("production", 1), ("production", 2), ("alias", 2)] {
            assert_eq!(run.publish_step(name, step, None), Ok(()));
        }
        for name in ["comparison", "alias"] {
            let error = run.publish_step(name, 3, None).unwrap_err();
            assert!(error.contains("stage 0") && error.contains("2 published checkpoints"), "{error}");
        }
        run.report_memory([0, 10_000, 10_000]);
        assert_eq!(run.publish_step("comparison", 3, None), Ok(()));

        // An earlier release has accepted the shortage. A moved name would change which checkpoint answers.
        run.report_memory([0; 3]);
        assert_eq!(run.publish_step("second-alias", 3, None), Ok(()));
        assert!(run.publish_step("production", 4, None).is_err());
        assert_eq!(run.publish_step("production", 3, None), Ok(()));
    }

    #[test]
    fn published_context_needs_cache_memory_at_two_operators() {
        let mut run = PublishingRun::new();
        let context_length = run.ledger.get_config().get_max_cache_length() / 2;
        run.report_memory([0, 0, 10_000]);
        let error = run.publish_step("long", 1, Some(context_length)).unwrap_err();
        assert!(error.contains(&format!("context_length={context_length}")), "{error}");
        run.report_memory([0, 10_000, 10_000]);
        assert_eq!(run.publish_step("long", 1, Some(context_length)), Ok(()));
        run.report_memory([0; 3]);
        assert!(run.publish_step("long", 1, Some(context_length + 1)).is_err());
        assert_eq!(run.publish_step("long", 1, Some(context_length - 1)), Ok(()));
    }

    #[test]
    fn confirmation_reports_that_nothing_was_applied_and_fails_after_a_day() {
        let notice = check_retry_age("deposit 5", SystemTime::now() - MAX_RETRY_AGE / 2).unwrap();
        let error = check_retry_age("deposit 5", SystemTime::UNIX_EPOCH).unwrap_err().to_string();
        assert!(error.contains("1970-01-01T00:00:00Z"), "{error}");
        for expected in ["Nothing new was applied", "deposit 5", "repeat the command"] {
            assert!(notice.contains(expected) && error.contains(expected), "{notice}\n{error}");
        }
    }
}
