//! The life of a node's process: standby, work, the handover, and the exit or the restart.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use shapeshift_node::{
    ControlChange, ControlMonitor, Controls, NodeError, NodeHandle, Standby, StartOptions, StartedNode,
    wait_for_approval,
};
use shapeshift_platform::process::Restarter;
use shapeshift_protocol::Input;
use shapeshift_protocol::io::TICK_INTERVAL;

use crate::progress::{print_error_line, print_line, write_with_timeout};
use crate::runtime::StopSignals;
use crate::status_line::StatusDisplay;

/// The runtime needs a turn to deliver a signal that has already arrived.
const SIGNAL_DELIVERY_DELAY: Duration = Duration::from_millis(10);
const FILE_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a graceful leave may take before the process exits anyway.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a restart without a handover waits for a gateway's charges to commit.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an exit without a handover waits for the write of a gateway's uncommitted charges.
const CHARGE_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// After this part of `CHARGE_WRITE_TIMEOUT`, the wait is reported and a signal can end it.
const CHARGE_NOTICE_DELAY: Duration = Duration::from_secs(2);

type NodeTask = tokio::task::JoinHandle<Result<(), NodeError>>;

/// Says why the stage of a leaving node may still need its copy. A node that has just left no longer answers.
async fn find_handover_failure(handle: &NodeHandle) -> Option<String> {
    // A second signal can arrive while a gateway still settles its requests, before it has started to leave.
    handle.send_input(Input::Leave);
    match tokio::time::timeout(STATUS_TIMEOUT, handle.get_status()).await {
        Ok(reply) => reply.ok()?.status.handover_wait_reason,
        Err(_) => Some(format!("it did not report its state within {STATUS_TIMEOUT:?}")),
    }
}

/// Waits until a gateway's uncommitted charges are on disk. If its event loop has ended, returns the result of
/// `node_task`, in which a replaced or removed gateway sends them to the voters.
async fn wait_for_stored_charges(handle: &NodeHandle, node_task: NodeTask) -> anyhow::Result<()> {
    while let Ok(reply) = handle.get_status().await {
        if !reply.status.serving.has_unstored_charges {
            return Ok(());
        }
        tokio::time::sleep(TICK_INTERVAL).await;
    }
    Ok(node_task.await??)
}

/// Returns whether `wait_for_stored_charges` ends before `CHARGE_WRITE_TIMEOUT` and a further signal. The write may be
/// queued behind that of a snapshot.
async fn confirm_stored_charges(
    handle: &NodeHandle,
    node_task: NodeTask,
    signals: &mut StopSignals,
) -> anyhow::Result<bool> {
    let wait_for_signal = async {
        tokio::time::sleep(CHARGE_NOTICE_DELAY).await;
        let notice = format!("Waiting up to {CHARGE_WRITE_TIMEOUT:?} to store uncommitted charges.");
        write_with_timeout(move || print_error_line(&format!("{notice} Another signal exits at once."))).await;
        signals.wait_for_signal().await
    };
    let limit = tokio::select! {
        result = wait_for_stored_charges(handle, node_task) => return result.map(|()| true),
        signal = wait_for_signal => format!("before another {signal}"),
        () = tokio::time::sleep(CHARGE_WRITE_TIMEOUT) => format!("within {CHARGE_WRITE_TIMEOUT:?}"),
    };
    write_with_timeout(move || {
        print_error_line(&format!("warning: no write of uncommitted charges was confirmed {limit}"))
    })
    .await;
    Ok(false)
}

/// Says that the run may need this node because of `reason`, and exits with code 1.
async fn exit_without_handover(reason: String) -> ! {
    tracing::error!(reason, "stopped without a handover");
    let message = format!(
        "error: the node stopped before it had handed over: {reason}. Keep its --data-dir and start it again, because the run \
         may need this copy."
    );
    write_with_timeout(move || print_error_line(&message)).await;
    shapeshift_node::flush_background_writers();
    std::process::exit(1)
}

enum StandbyOutcome {
    Start,
    /// A signal has ended the wait. The run may need this node because of `handover_failure`.
    Stop {
        handover_failure: Option<String>,
    },
}

/// Waits for the approval of an application, and while the node is paused.
async fn wait_in_standby(
    options: &mut StartOptions,
    controls: &Arc<Controls>,
    is_restart: bool,
    display: Option<&StatusDisplay>,
    signals: &mut StopSignals,
) -> anyhow::Result<StandbyOutcome> {
    let (needs_approval, reason) =
        (options.settings.needs_approval(&options.directory), controls.get_state().pause_reason);
    if !needs_approval && reason.is_none() {
        return Ok(StandbyOutcome::Start);
    }
    tracing::info!(needs_approval, reason, "in standby");
    let standby = Standby::new(controls.clone(), is_restart);
    let wait_for_start = async {
        if needs_approval {
            let invitation = loop {
                standby.wait_for_resumption().await;
                let report_activity = |activity| standby.set_activity(activity);
                if let Some(invitation) = wait_for_approval(options, report_activity, standby.wait_for_pause()).await? {
                    break invitation;
                }
            };
            controls.clone().apply_changes(vec![ControlChange::Invitation(invitation.to_string())]).await?;
            options.invitation = Some(invitation);
        }
        standby.wait_for_resumption().await;
        Ok(StandbyOutcome::Start)
    };
    tokio::select! {
        result = wait_for_start => result,
        error = standby.serve_control() => bail!(error),
        _ = signals.wait_for_signal() => {
            Ok(StandbyOutcome::Stop { handover_failure: standby.get_status().status.handover_wait_reason })
        }
        Some(never) = async { Some(display?.show_standby_line(&standby).await) } => match never {},
    }
}

/// Starts a departure after `preparation` on a signal, or `pause` with a `restart_reason` that a later signal clears. Returns
/// once the process should no longer wait for the handover.
async fn leave_on_request(
    preparation: impl Future<Output = ()> + Send + 'static,
    pause: impl Future<Output = ()>,
    handle: &NodeHandle,
    monitor: &ControlMonitor,
    signals: &mut StopSignals,
    restart_reason: &mut Option<String>,
) -> String {
    *restart_reason = signals.run_until_signal(monitor.wait_for_restart()).await;
    tracing::info!(reason = restart_reason, "leaving");
    let timeout_outcome = format!("Stopped after waiting {LEAVE_TIMEOUT:?} to hand over.");
    if let Some(reason) = restart_reason.clone() {
        let wait_for_restart = async {
            tokio::select! {
                () = pause => reason,
                reason = monitor.wait_for_forced_restart(LEAVE_TIMEOUT) => reason,
            }
        };
        *restart_reason = signals.run_until_signal(wait_for_restart).await;
        if restart_reason.is_some() {
            let _ = tokio::time::timeout(SETTLEMENT_TIMEOUT, preparation).await;
            return timeout_outcome;
        }
    }
    let handle = handle.clone();
    tokio::spawn(async move {
        preparation.await;
        handle.send_input(Input::Leave);
    });
    tokio::select! {
        signal = signals.wait_for_signal() => format!("Stopped by a second {signal}."),
        () = tokio::time::sleep(LEAVE_TIMEOUT) => timeout_outcome,
    }
}

pub async fn run_node(mut options: StartOptions, restarter: Restarter, is_restart: bool) -> anyhow::Result<()> {
    tokio::spawn(crate::process_tuning::purge_heap_under_pressure());
    let mut signals = StopSignals::register()?;
    let has_status_line = !shapeshift_testbed::cluster::is_supervised_child();
    let identity = options.secret_key.get_public_key();
    write_with_timeout(move || print_line(&format!("Identity {identity}"))).await;
    let display = has_status_line.then(StatusDisplay::start_thread).transpose()?;
    let controls = Controls::open(options.directory.clone(), identity, options.settings.clone())?;
    let standby_outcome = wait_in_standby(&mut options, &controls, is_restart, display.as_ref(), &mut signals).await;
    if !matches!(standby_outcome, Ok(StandbyOutcome::Start)) {
        StatusDisplay::stop_thread(display).await;
        if let StandbyOutcome::Stop { handover_failure: Some(reason) } = standby_outcome? {
            exit_without_handover(reason).await;
        }
        write_with_timeout(|| print_line("Stopped. Start the node with the same --data-dir to continue.")).await;
        return Ok(());
    }
    options.settings = controls.get_settings();
    let is_gateway = options.settings.http.is_some();
    let node = StartedNode::start(options, controls).await?;
    let (handle, http_shutdown) = (node.get_handle(), node.prepare_http_shutdown());
    let (preparation, exclusion_reason) = (node.prepare_departure(), node.get_exclusion_reason());
    let (monitor, pause, mut restart_reason) = (node.create_control_monitor(), node.prepare_pause(), None);
    let exit_warnings = node.get_exit_warnings();
    let mut node_task = tokio::spawn(node.run_to_exit());
    let (outcome, is_driver_running) = tokio::select! {
        result = &mut node_task => (result?.map(|()| "Left the run.".to_owned()), false),
        outcome = leave_on_request(preparation, pause, &handle, &monitor, &mut signals, &mut restart_reason) => (Ok(outcome), true),
        Some(never) = async { Some(display.as_ref()?.show_status_line(&handle).await) } => match never {},
    };
    let _ = tokio::join!(
        StatusDisplay::stop_thread(display),
        tokio::time::timeout(FILE_WRITE_TIMEOUT, monitor.store_traffic())
    );
    for warning in exit_warnings.lock().iter() {
        crate::progress::print_error_line(&format!("warning: tell the founders that {warning}"));
    }
    let outcome = outcome?;
    http_shutdown.await;
    let mut failure = if is_driver_running { find_handover_failure(&handle).await } else { None };
    if is_driver_running && is_gateway && !confirm_stored_charges(&handle, node_task, &mut signals).await? {
        failure.get_or_insert_with(|| "its last charges are neither committed nor stored".to_owned());
    }
    // After exit code 1 the service would restart this node, which would replace the newer process.
    if let Some(reason) = exclusion_reason.get() {
        bail!(NodeError::Exited(reason.clone()));
    }
    let _ = tokio::time::timeout(FILE_WRITE_TIMEOUT, monitor.store_handover_result(failure.clone())).await;
    if let Some(reason) = restart_reason {
        write_with_timeout(move || print_line(&format!("The node is {reason}."))).await;
        if let Some(failure) = &failure {
            tracing::warn!(reason = failure, "restarting without a handover");
        }
        shapeshift_node::flush_background_writers();
        if signals.run_until_signal(tokio::time::sleep(SIGNAL_DELIVERY_DELAY)).await.is_some() {
            return Err(restarter.restart_process()).context("cannot restart this process");
        }
    }
    if let Some(reason) = failure {
        exit_without_handover(reason).await;
    }
    write_with_timeout(move || print_line(&format!("{outcome} Start the node with the same --data-dir to return.")))
        .await;
    if is_driver_running {
        // The driver's thread would panic on its next timer if the runtime shut down first.
        shapeshift_node::flush_background_writers();
        std::process::exit(0);
    }
    Ok(())
}
