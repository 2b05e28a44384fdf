//! `shapeshift pause`.

use std::time::Duration;

use shapeshift_node::{ControlChange, ManualPause, get_unix_seconds};

use crate::node_controls::NodeTarget;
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
    let status =
        target.wait_for_status(|it| it.metrics.is_standby || it.metrics.controls.pause_reason.is_none()).await?;
    match status {
        Some(reply) if reply.metrics.is_standby => {
            reply.status.warnings.iter().for_each(|warning| print_error_line(&format!("warning: {warning}")));
            print_line(&format!("The node is {reason}."));
        }
        Some(_) => print_line("The pause has already ended."),
        None => print_line(&format!("The node has exited. A start leaves it {reason}.")),
    }
    Ok(())
}
