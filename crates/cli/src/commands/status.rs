//! `shapeshift status`: the run as a node sees it, or as it last saw it.

use std::path::Path;

use serde_json::json;
use shapeshift_node::control::ControlClient;
use shapeshift_node::{NodeMetrics, NodeStatus};
use shapeshift_protocol::status::Status;

use crate::founder::read_key;
use crate::progress::print_line;
use crate::runtime::block_on;
use crate::status_line::format_status_line;
use crate::target::{NoRunningNode, TargetOptions, is_node_directory, query_with_failover, read_newest_stopped_node};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetOptions,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory = &arguments.target.data_dir;
    let reply = match block_on(query_with_failover(directory, |node_directory| async move {
        ControlClient::get_status(&node_directory).await
    })) {
        Err(error) if error.is::<NoRunningNode>() => None,
        result => Some(result?),
    };
    let is_node = is_node_directory(directory);
    let mut status = reply.as_ref().map_or_else(|| read_stopped_status(directory), |reply| Ok(reply.status.clone()))?;
    if !is_node {
        status.stage_index = None;
        if reply.is_some() && !status.is_coordinator {
            raise_to_stored_progress(&mut status, directory)?;
        }
    }
    if reply.as_ref().is_some_and(|reply| !reply.metrics.is_standby) && status.has_unconfirmed_step() {
        let step = status.saved_step;
        status.warnings.push(format!("this node has not registered since its start, so step {step} may be outdated"));
    }
    if arguments.json {
        let is_running = reply.is_some();
        let mut value = match reply {
            Some(reply) if is_node => serde_json::to_value(NodeStatus { status, ..reply })?,
            _ => serde_json::to_value(&status)?,
        };
        value["is_running"] = json!(is_running);
        print_line(&serde_json::to_string_pretty(&value)?);
    } else {
        if let Some(reply) = reply.as_ref().filter(|_| is_node) {
            print_resources(&reply.metrics);
        }
        if is_node {
            let metrics = reply.map(|reply| reply.metrics).unwrap_or_default();
            let line = format_status_line(&Status { wait_reasons: Vec::new(), ..status.clone() }, &metrics);
            print_line(&format!("Node:   {line}"));
        }
        print_status(&status);
    }
    Ok(())
}

/// Returns the newest status that a stored ledger in `directory` gives.
fn read_stopped_status(directory: &Path) -> anyhow::Result<Status> {
    let mut newest = Status::default();
    if let Some((node_directory, node)) = read_newest_stopped_node(directory)? {
        let stage_index = node.get_stage_index(&read_key(&node_directory.get_key_path())?.get_public_key());
        newest = Status { stage_index, ..Status::from_ledger(&node.ledger) };
    }
    let reason =
        format!("no node answers in {}; this is the last stored state, which may be outdated", directory.display());
    Ok(Status { activity: "not running".into(), wait_reasons: vec![reason], is_availability_unknown: true, ..newest })
}

/// Without a coordinator, the node that answers may have an old disk while a stopped one holds later saves.
fn raise_to_stored_progress(status: &mut Status, directory: &Path) -> anyhow::Result<()> {
    let Some((node_directory, node)) = read_newest_stopped_node(directory)? else { return Ok(()) };
    let stored = Status::from_ledger(&node.ledger);
    if stored.ledger_index > status.ledger_index
        && (stored.epoch, stored.saved_step) > (status.epoch, status.saved_step)
    {
        let Status {
            ledger_index, is_initialized, saved_step, saved_tokens, epoch, rotation_count, training_loss, ..
        } = stored;
        if !status.wait_reasons.is_empty() {
            status.wait_reasons.push(format!(
                "the node that answers knows only step {}; {} holds the ledger of step {saved_step}",
                status.saved_step,
                node_directory.0.display()
            ));
        }
        *status = Status {
            ledger_index,
            is_initialized,
            saved_step,
            saved_tokens,
            epoch,
            rotation_count,
            training_loss,
            ..std::mem::take(status)
        };
    }
    Ok(())
}

fn print_resources(metrics: &NodeMetrics) {
    print_line(&format!("Device: {}", metrics.gpu.as_deref().unwrap_or("CPU")));
    let budget = metrics.memory_budget_bytes.map(|byte_count| format!(", budget {} MB", byte_count / 1_000_000));
    print_line(&format!("Memory: peak {} MB{}", metrics.peak_memory_bytes / 1_000_000, budget.unwrap_or_default()));
    print_line(&crate::limit_options::format_traffic(&metrics.controls));
}

/// Names the unavailable replicas that are not quarantined, whose volunteers may need to start their nodes.
fn list_absent_replicas(status: &Status) -> Vec<String> {
    let stages = status.stages.iter().filter(|_| !status.is_availability_unknown);
    let members = stages.flat_map(|stage| stage.members.iter().map(|member| (stage.stage_index, member)));
    members
        .filter(|(_, member)| member.is_replica && !member.is_available && member.quarantine.is_none())
        .map(|(stage_index, member)| format!("replica {} of stage {stage_index}", member.identity))
        .collect()
}

fn print_status(status: &Status) {
    let loss = status.training_loss.map(|loss| format!(", loss {loss:.4}")).unwrap_or_default();
    let pause = if status.is_paused { ", paused" } else { "" };
    let Status { saved_step, total_steps, saved_tokens, epoch, rotation_count, .. } = status;
    print_line(&format!("Saved:  step {saved_step} of {total_steps}, {saved_tokens} tokens{loss}{pause}"));
    status.served_step_reason.iter().for_each(|reason| print_line(&format!("Served: {reason}")));
    let rotation = status.pending_epoch.map(|epoch| format!(", rotating to epoch {epoch}")).unwrap_or_default();
    print_line(&format!("Epoch:  {epoch} (rotations: {rotation_count}){rotation}"));
    if !status.published_models.is_empty() {
        let models = Vec::from_iter(status.published_models.iter().map(ToString::to_string));
        print_line(&format!("Published models: {}", models.join(", ")));
    }
    if !status.checkpoints.is_empty() {
        let checkpoints = Vec::from_iter(status.checkpoints.iter().map(ToString::to_string));
        print_line(&format!("Checkpoints: {}", checkpoints.join(", ")));
    }
    if let Some(bottleneck) = status.bottleneck {
        print_line(&format!("Bottleneck: stage {}, {bottleneck}", bottleneck.stage_index));
    }
    status.pending_changes.iter().for_each(|change| print_line(&format!("Later:  {change}")));
    status.wait_reasons.iter().for_each(|reason| print_line(&format!("Waits:  {reason}")));
    status.warnings.iter().for_each(|warning| print_line(&format!("Notice: {warning}")));
    list_absent_replicas(status).iter().for_each(|replica| print_line(&format!("Absent: {replica}")));
    for identity in &status.serving.wrong_replicas {
        print_line(&format!(
            "Notice: two operators have contradicted an answer of {identity}; it serves again after a restart"
        ));
    }
    if !status.stages.is_empty() {
        print_line("\nStage  Replicas  Available  Others  Guarded  Vetted");
    }
    for stage in &status.stages {
        let other_count = stage.members.iter().filter(|member| !member.is_replica).count();
        let vetted_count = stage.quorum_replica_count;
        let guarded = if stage.guarded { "yes" } else { "no" };
        let (index, replica_count) = (stage.stage_index, stage.replica_count);
        let available_count =
            if status.is_availability_unknown { "unknown".into() } else { stage.available_replica_count.to_string() };
        print_line(&format!(
            "{index:>5}  {replica_count:>8}  {available_count:>9}  {other_count:>6}  {guarded:>7}  {vetted_count:>6}"
        ));
    }
}
