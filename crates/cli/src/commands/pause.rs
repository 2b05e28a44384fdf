//! `shapeshift pause`.

use std::time::{Duration, Instant};

use anyhow::bail;
use shapeshift_node::{ControlChange, ManualPause, NodeStatus, get_unix_seconds};

use crate::node_controls::NodeTarget;
use crate::node_process::LEAVE_TIMEOUT;
use crate::progress::{print_error_line, print_line};

const MAX_DURATION: Duration = Duration::from_secs(366 * 86_400);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: NodeTarget,
    /// How long the pause lasts, such as 2h. [default: until `resume`]
    #[arg(long = "for", value_name = "D", value_parser = parse_duration)]
    duration: Option<Duration>,
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_in_range = (Duration::from_secs(1)..=MAX_DURATION).contains(&duration);
    is_in_range
        .then_some(duration)
        .ok_or_else(|| "must be from 1s to 366 days; omit --for to pause until `resume`".into())
}

pub async fn run_command(Arguments { target, duration }: Arguments) -> anyhow::Result<()> {
    let end_unix_seconds = duration.map(|duration| (get_unix_seconds() + duration.as_secs_f64()).ceil() as i64);
    let change = ControlChange::Pause(Some(ManualPause { end_unix_seconds }));
    let (state, is_running) = target.apply_changes(vec![change]).await?;
    let reason = state.pause_reason.unwrap_or_else(|| "paused".to_owned());
    if !is_running {
        print_line(&format!("The node is not running. A start leaves it {reason}."));
        return Ok(());
    }
    let start_time = Instant::now();
    let is_decided = |reply: &NodeStatus| {
        let is_needed = reply.status.handover_wait_reason.is_some() && start_time.elapsed() > LEAVE_TIMEOUT;
        reply.metrics.is_standby || reply.metrics.controls.pause_reason.is_none() || is_needed
    };
    let status = target.wait_for_status(is_decided).await?;
    match status {
        Some(reply) if reply.metrics.is_standby => {
            reply.status.warnings.iter().for_each(|warning| print_error_line(&format!("warning: {warning}")));
            print_line(&format!("The node is {reason}."));
        }
        Some(reply) if reply.metrics.controls.pause_reason.is_some() => bail!(
            "the pause is stored, but the run still needs this node: {}. It keeps working, and pauses as soon as it can \
             hand over. Ctrl-C stops it anyway",
            reply.status.handover_wait_reason.unwrap_or_default()
        ),
        Some(_) => print_line("The pause has already ended."),
        None => print_line(&format!("The node has exited. A start leaves it {reason}.")),
    }
    Ok(())
}
