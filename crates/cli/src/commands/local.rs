//! `shapeshift local`: starts a cluster of node processes, trains and stops.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_data::Dataset;
use shapeshift_node::control::ControlRequest;
use shapeshift_node::{AnswerPart, Prompt, PromptRequest};
use shapeshift_protocol::inference::{MAX_TOP_COUNT, Sampling};
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::metering::AccountUpdate;
use shapeshift_testbed::cluster::{Cluster, Supervisor};
use tokio::time::Instant;

use crate::address::check_http_address;
use crate::cluster::{AppliedOptions, ClusterOptions, open_cluster};
use crate::corpus::get_validation_sequence_count;
use crate::founder::{
    Execution, Founders, apply_founder_changes, create_upgrade_action, fetch_ledger, get_unix_time, request_ledger,
    submit_action,
};
use crate::inference::{ensure_api_key, escape_control_characters, request_answer, request_scores};
use crate::progress::{start_output_threads, wait_for_queued_output};
use crate::report::ReportOptions;
use crate::runtime::{StopSignals, block_on, raise_process_limits};
use crate::target::read_newest_stopped_node;

const PROPOSAL_VALIDITY: Duration = Duration::from_secs(3600);
/// How long the nodes may take to start before an upgrade.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(60);
const UPGRADE_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Long enough for three rotations at the default interval, and short enough to end within two minutes on any machine.
const DEMONSTRATION_TIME_LIMIT: Duration = Duration::from_secs(95);
/// The balance of the account behind `DIR/api-key`.
const LOCAL_DEPOSIT: u64 = 1_000_000_000;
const SAMPLE_PROMPT: &str = "The ";
const SAMPLE_TOKEN_COUNT: usize = 100;
const SAMPLE_DURATION: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// End training after this much training time, even if steps remain. [default: 95s for a run without --steps,
    /// --config, --scenario and --corpus; otherwise none]
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    time_limit: Option<Duration>,
    /// Stay up after the last step, rotating and serving, until SIGINT or SIGTERM.
    #[arg(long)]
    keep_running: bool,
    #[command(flatten)]
    report: ReportOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    raise_process_limits();
    arguments.report.check_path(Some(&std::path::absolute(&arguments.cluster.data_dir)?))?;
    arguments.cluster.http.map(check_http_address).transpose()?;
    let cluster = open_cluster(&arguments.cluster)?;
    start_output_threads()?;
    block_on(async {
        let mut signals = StopSignals::register()?;
        let mut supervisor = Supervisor::start(cluster)?;
        let result = supervise_run(&mut supervisor, &arguments, &mut signals).await;
        supervisor.stop_gateways().await;
        drop(supervisor);
        signals.run_until_signal(wait_for_queued_output()).await;
        result
    })
}

async fn supervise_run(
    supervisor: &mut Supervisor,
    arguments: &Arguments,
    signals: &mut StopSignals,
) -> anyhow::Result<()> {
    let mut is_training = false;
    let training = async {
        prepare_run(supervisor, arguments).await?;
        is_training = true;
        run_training(supervisor, arguments).await
    };
    signals.run_until_signal(training).await.transpose()?;
    if let Some(signal) = signals.get_received_signal().filter(|_| !(is_training && supervisor.has_saved_last_step())) {
        check_divergence(supervisor, arguments).await?;
        let message = format!("stopped by {signal} before the last step; the same command resumes the run");
        // With --keep-running a signal is the regular way to stop.
        ensure!(arguments.keep_running, message);
        supervisor.display.show_message(&message);
        return Ok(());
    }
    check_divergence(supervisor, arguments).await?;
    finish_training(supervisor, arguments, signals).await?;
    if let Some(signal) = signals.get_received_signal() {
        supervisor.display.show_message(&format!("Stopped by {signal} after the last step"));
    } else if arguments.keep_running {
        supervisor.display.show_message("Rotating and serving until SIGINT or SIGTERM");
        supervisor.supervise_during(signals.wait_for_signal()).await?;
    }
    Ok(())
}

/// Writes the report and fails if the run has paused itself.
async fn check_divergence(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    let get_reason = |supervisor: &Supervisor| supervisor.get_run_status()?.divergence.clone();
    if get_reason(supervisor).is_none() {
        return Ok(());
    }
    // This also refreshes the status, which a rollback may have outdated.
    let report = supervisor.build_report().await;
    let Some(reason) = get_reason(supervisor) else { return Ok(()) };
    arguments.report.write_report(&report)?;
    anyhow::bail!("{reason}. Proposals need a running cluster, which the same command with --keep-running provides")
}

async fn prepare_run(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    upgrade_run(supervisor).await?;
    supervisor.supervise_until(|status| status.is_initialized).await?;
    apply_changed_options(supervisor, arguments).await?;
    if let Some(address) = arguments.cluster.http {
        create_api_key(supervisor).await?;
        let key_path = supervisor.cluster.directory.0.join("api-key");
        supervisor
            .display
            .show_message(&format!("Dashboard and API at http://{address}, with the key in {}", key_path.display()));
    }
    Ok(())
}

/// Has the founders continue a run that an earlier release has stored.
async fn upgrade_run(supervisor: &mut Supervisor) -> anyhow::Result<()> {
    let directory = supervisor.cluster.directory.0.clone();
    if read_newest_stopped_node(&directory)?.is_none_or(|(_, node)| !node.ledger.awaits_upgrade()) {
        return Ok(());
    }
    supervisor.display.show_message("Upgrading the run of an earlier release");
    let deadline = Instant::now() + UPGRADE_TIMEOUT;
    loop {
        let Err(error) = attempt_upgrade(supervisor).await else { return Ok(()) };
        // The founders may have signed an upgrade of their own, which then refuses this one.
        let ledger = supervisor.supervise_during(request_ledger(&directory)).await?;
        if ledger.is_ok_and(|ledger| !ledger.awaits_upgrade()) {
            return Ok(());
        } else if Instant::now() >= deadline {
            return Err(error);
        }
        supervisor.supervise_during(tokio::time::sleep(UPGRADE_RETRY_INTERVAL)).await?;
    }
}

async fn attempt_upgrade(supervisor: &mut Supervisor) -> anyhow::Result<()> {
    let directory = supervisor.cluster.directory.0.clone();
    let task = tokio::task::spawn_blocking(move || create_upgrade_action(&directory, None));
    let action = supervisor.supervise_during(task).await???;
    execute_action(supervisor, action).await
}

async fn run_training(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    let mut applied = AppliedOptions::read_record(&supervisor.cluster)?;
    // A limit ends training once, so that it does not undo a later extension.
    let time_limit =
        get_time_limit(&supervisor.cluster, arguments).filter(|limit| applied.reached_time_limit != Some(*limit));
    if let Some(limit) = time_limit {
        supervisor.display.show_message(&format!("Training for at most {}", humantime::format_duration(limit)));
    }
    let mut is_finished = supervisor.supervise_training(time_limit).await?;
    while arguments.keep_running
        && let Some(reason) = supervisor.get_run_status().and_then(|status| status.divergence.clone())
    {
        supervisor.display.show_message(&format!("warning: {reason}"));
        supervisor.supervise_until(|status| status.divergence.is_none()).await?;
        is_finished = supervisor.supervise_training(time_limit).await?;
    }
    if !is_finished {
        supervisor.display.finish_bar();
        supervisor.display.show_message("Ending training at the time limit; a larger --steps continues it");
        execute_action(supervisor, FounderAction::EndTraining).await?;
        applied.reached_time_limit = time_limit;
        applied.write_record(&supervisor.cluster)?;
        supervisor.supervise_training(None).await?;
    }
    Ok(())
}

fn get_time_limit(cluster: &Cluster, arguments: &Arguments) -> Option<Duration> {
    arguments
        .time_limit
        .or((cluster.manifest.is_demonstration && arguments.cluster.is_demonstration())
            .then_some(DEMONSTRATION_TIME_LIMIT))
}

/// Has the founders sign a step count or a rotation interval that differs from the one in the previous command.
async fn apply_changed_options(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    let (directory, run) = (supervisor.cluster.directory.0.clone(), &arguments.cluster.run);
    let config = run.override_config(supervisor.cluster.genesis.config.clone())?;
    let (total_steps, interval) = (config.training.steps, config.rotation.interval);
    let mut applied = AppliedOptions::read_record(&supervisor.cluster)?;
    let current_steps = supervisor.get_run_status().map_or(0, |status| status.total_steps);
    let ledger = supervisor.supervise_during(request_ledger(&directory)).await??;
    if run.has_setting("training", "steps")? {
        let time_limit = get_time_limit(&supervisor.cluster, arguments);
        let is_limit_raised =
            applied.reached_time_limit.is_some_and(|reached| time_limit.is_none_or(|limit| limit > reached));
        if total_steps != applied.total_steps || (is_limit_raised && total_steps > current_steps) {
            ensure!(
                total_steps >= current_steps,
                "--steps {total_steps} is below the run's total of {current_steps}; `shapeshift propose` can end training early"
            );
            if total_steps > current_steps {
                execute_action(supervisor, FounderAction::Extend { total_steps }).await?;
                supervisor.supervise_until(|status| status.total_steps == total_steps).await?;
            }
            (applied.total_steps, applied.reached_time_limit) = (total_steps, None);
            applied.write_record(&supervisor.cluster)?;
        } else if total_steps != current_steps {
            supervisor.display.show_message(&format!(
                "Keeping the founders' total of {current_steps} steps, which replaced --steps {total_steps}"
            ));
        }
    }
    let has_interval = run.has_setting("rotation", "interval")?;
    if has_interval && interval != applied.rotation_interval {
        if interval != ledger.rotation_interval {
            execute_action(supervisor, FounderAction::SetRotationInterval(interval)).await?;
        }
        applied.rotation_interval = interval;
        applied.write_record(&supervisor.cluster)?;
    }
    Ok(())
}

/// Has the founders sign `action`, and waits until the ledger has executed it.
async fn execute_action(supervisor: &mut Supervisor, action: FounderAction) -> anyhow::Result<()> {
    let cluster = &supervisor.cluster;
    let (directory, genesis, founders) = (
        cluster.directory.0.clone(),
        apply_founder_changes(&cluster.genesis, &cluster.directory.0)?,
        Founders::open(&cluster.directory.0)?,
    );
    let submit = move || {
        let submit_once = || submit_action(&directory, (&genesis, &founders), &action, None, PROPOSAL_VALIDITY);
        // The caller has seen that the ledger lacks a setting, so a later proposal has reverted an interrupted attempt.
        if matches!(submit_once()?, Execution::Confirmed { .. }) && !action.is_cumulative() {
            let proposal = founders.create_proposal(&genesis, action.clone(), None, PROPOSAL_VALIDITY)?;
            if fetch_ledger(&directory)?.check_proposal(&proposal, get_unix_time()).is_ok() {
                submit_once()?;
            }
        }
        anyhow::Ok(())
    };
    supervisor.supervise_during(tokio::task::spawn_blocking(submit)).await??
}

/// Creates `DIR/api-key` and its account. The file appears only once the ledger accepts the key.
async fn create_api_key(supervisor: &mut Supervisor) -> anyhow::Result<()> {
    let path = supervisor.cluster.directory.0.join("api-key");
    if path.exists() {
        return Ok(());
    }
    let pending_path = path.with_extension("pending");
    let key_hash = ensure_api_key(&pending_path)?;
    let directory = supervisor.cluster.directory.0.clone();
    let ledger = supervisor.supervise_during(request_ledger(&directory)).await??;
    // An interrupted start may have committed the key and its deposit.
    if ledger.metering.get_member(&key_hash).is_err() {
        let (cluster, new_key) = (&supervisor.cluster, Some(key_hash));
        let update = AccountUpdate { member: "local".into(), new_key, deposit: LOCAL_DEPOSIT, ..Default::default() };
        let action =
            Founders::open(&cluster.directory.0)?.create_account_action(&ledger.genesis, Some(&ledger), &update)?;
        execute_action(supervisor, action).await?;
    }

    let (founders, genesis) = (Founders::open(&directory)?, ledger.genesis.clone());
    let ledger = supervisor.supervise_during(request_ledger(&directory)).await??;
    // The node that answers may not have the new account yet. Only a converted account's name must be looked up.
    let ledger = Some(&ledger).filter(|ledger| ledger.metering.get_member(&key_hash).is_ok());
    execute_action(supervisor, founders.create_top_count_action(&genesis, ledger, "local".into(), MAX_TOP_COUNT)?)
        .await?;
    std::fs::rename(&pending_path, &path).with_context(|| format!("cannot write {}", path.display()))
}

/// Generates a short text with the trained model.
async fn generate_sample(directory: &Path) -> anyhow::Result<String> {
    let request = PromptRequest {
        model: None,
        prompt: Prompt::Text(SAMPLE_PROMPT.into()),
        max_token_count: SAMPLE_TOKEN_COUNT,
        sampling: Sampling { temperature: 0.6, top_p: 0.95, seed: 0 },
        max_draft_tokens: None,
    };
    let (mut text, deadline) = (SAMPLE_PROMPT.to_owned(), Instant::now() + SAMPLE_DURATION);
    let append_part = |part: AnswerPart| {
        text += &part.text;
        Ok(())
    };
    // On slow links the sample is cut short, so that it does not prolong the run.
    let result = tokio::time::timeout_at(deadline, request_answer(directory, request, append_part)).await;
    let is_complete = result.ok().transpose()?.is_some();
    ensure!(is_complete || text != SAMPLE_PROMPT, "no token arrived within {SAMPLE_DURATION:?}");
    Ok(escape_control_characters(&text) + if is_complete { "" } else { " [cut short]" })
}

/// Release 0.3.0 could hold out a part of one prompt, so that repeating the validation cannot help.
fn lacks_validation_targets(cluster: &Cluster) -> bool {
    let read_sequence =
        |dataset: Dataset| dataset.read_validation_sequences(1, cluster.genesis.config.model.sequence_length);
    Dataset::open(&cluster.directory.get_dataset_path())
        .and_then(read_sequence)
        .is_ok_and(|sequence| !sequence.has_targets())
}

/// A signal skips the validation and the sample, but not the report.
async fn finish_training(
    supervisor: &mut Supervisor,
    arguments: &Arguments,
    signals: &mut StopSignals,
) -> anyhow::Result<()> {
    let mut report = supervisor.build_report().await;
    supervisor.display.finish_bar();
    let directory = supervisor.cluster.directory.0.clone();
    let mut validation_result = Ok(());
    if report.saved_step > 0 {
        let validation = async {
            // A proposal may have changed the sequence length.
            let max_sequence_count = get_validation_sequence_count(request_ledger(&directory).await?.get_config());
            request_scores(&directory, &ControlRequest::Validate { max_sequence_count }).await
        };
        // Training has succeeded, so the report is written even if faults keep a stage away.
        match supervisor.supervise_during(signals.run_until_signal(validation)).await? {
            Some(Ok(scores)) => report.validation_loss = Some(scores.compute_loss()),
            Some(Err(error)) if !arguments.keep_running && !lacks_validation_targets(&supervisor.cluster) => {
                validation_result = Err(error)
            }
            Some(Err(error)) => supervisor.display.show_message(&format!("warning: no validation loss: {error:#}")),
            None => {}
        }
    }
    supervisor.display.show_message(&report.format_summary());
    let unfired_faults = supervisor.list_unfired_faults();
    if !unfired_faults.is_empty() {
        supervisor.display.show_message(&format!("warning: the faults {unfired_faults:?} have not fired"));
    }
    arguments.report.write_report(&report)?;
    validation_result.context("all steps are saved, but the validation has failed; the same command repeats it")?;
    match supervisor.supervise_during(signals.run_until_signal(generate_sample(&directory))).await? {
        Some(Ok(text)) => supervisor.display.show_message(&format!("Sample: {text}")),
        Some(Err(error)) => supervisor.display.show_message(&format!("warning: no sample: {error:#}")),
        None => {}
    }
    Ok(())
}
