//! `shapeshift local`: starts a cluster of node processes, trains and stops.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use shapeshift_node::control::ControlClient;
use shapeshift_protocol::admission::FounderAction;

use crate::cluster::{Cluster, ClusterOptions, Supervisor};
use crate::founder::submit_proposal;
use crate::report::ReportOptions;
use crate::runtime::{StopSignals, block_on, raise_descriptor_limit};
use crate::target::find_node;

const PROPOSAL_VALIDITY: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Stay up after the last step, rotating and serving, until SIGINT or SIGTERM.
    #[arg(long)]
    keep_running: bool,
    #[command(flatten)]
    report: ReportOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    raise_descriptor_limit();
    arguments.report.check_path(Some(&std::path::absolute(&arguments.cluster.data_dir)?))?;
    if let Some(address) = arguments.cluster.http {
        std::net::TcpListener::bind(address).with_context(|| format!("cannot listen on --http {address}"))?;
    }
    let cluster = Cluster::open(&arguments.cluster)?;
    block_on(async {
        let mut signals = StopSignals::register()?;
        let mut supervisor = Supervisor::start(cluster)?;
        tokio::select! {
            result = run_training(&mut supervisor, &arguments) => result?,
            signal = signals.wait_for_signal() => {
                let message = format!("stopped by {signal} before the last step; the same command resumes the run");
                // With --keep-running a signal is the regular way to stop.
                if arguments.keep_running {
                    supervisor.display.show_message(&message);
                    return Ok(());
                }
                bail!(message);
            }
        }
        if arguments.keep_running {
            supervisor.display.show_message("Rotating and serving until SIGINT or SIGTERM");
            supervisor.supervise_during(signals.wait_for_signal()).await?;
        }
        Ok(())
    })
}

async fn run_training(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    supervisor.supervise_until(|status| status.is_initialized).await?;
    apply_changed_options(supervisor, &arguments.cluster).await?;
    supervisor.supervise_until(|status| status.saved_step >= status.total_steps).await?;
    finish_training(supervisor, arguments).await
}

/// Has the founders sign a `--steps` or `--rotation-interval` that differs from the ledger's.
async fn apply_changed_options(supervisor: &mut Supervisor, options: &ClusterOptions) -> anyhow::Result<()> {
    let directory = supervisor.cluster.directory.0.clone();
    let config = options.run.override_config(supervisor.cluster.genesis.config.clone())?;
    let status = supervisor.get_run_status().cloned().unwrap_or_default();
    let has_file = options.run.config.is_some();
    let mut actions = Vec::new();
    let total_steps = config.training.steps;
    if (has_file || options.run.steps.is_some()) && total_steps != status.total_steps {
        ensure!(
            total_steps > status.total_steps,
            "--steps {total_steps} is below the run's total of {}; `shapeshift propose` can end training early",
            status.total_steps
        );
        actions.push(FounderAction::Extend { total_steps });
    }
    let ledger = supervisor
        .supervise_during(async { anyhow::Ok(ControlClient::get_ledger(&find_node(&directory).await?).await?) })
        .await??;
    if (has_file || options.run.rotation_interval.is_some()) && config.rotation.interval != ledger.rotation_interval {
        actions.push(FounderAction::SetRotationInterval(config.rotation.interval));
    }
    for action in actions {
        let is_step_change = matches!(action, FounderAction::Extend { .. });
        let cluster = &supervisor.cluster;
        let proposal = cluster.founders.create_proposal(&cluster.genesis, action, PROPOSAL_VALIDITY)?;
        let directory = directory.clone();
        supervisor
            .supervise_during(tokio::task::spawn_blocking(move || submit_proposal(&directory, &proposal)))
            .await???;
        supervisor.supervise_until(|status| !is_step_change || status.total_steps == total_steps).await?;
    }
    Ok(())
}

async fn finish_training(supervisor: &mut Supervisor, arguments: &Arguments) -> anyhow::Result<()> {
    let report = supervisor.build_report().await;
    supervisor.display.finish_bar();
    supervisor.display.show_message(&report.format_summary());
    let unfired_faults = supervisor.list_unfired_faults();
    if !unfired_faults.is_empty() {
        supervisor.display.show_message(&format!("warning: the faults {unfired_faults:?} have not fired"));
    }
    arguments.report.write_report(&report)
}
