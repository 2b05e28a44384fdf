//! `shapeshift resume`.

use anyhow::{Context, bail};
use shapeshift_node::ControlChange;

use crate::node_controls::NodeTarget;
use crate::progress::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: NodeTarget,
}

pub async fn run_command(Arguments { target }: Arguments) -> anyhow::Result<()> {
    let (state, is_running) = target.apply_changes(vec![ControlChange::Pause(None)]).await?;
    if let Some(reason) = state.pause_reason {
        bail!("the node is still {reason}; change that with `shapeshift limit`");
    }
    if is_running {
        let status =
            target.wait_for_status(|it| !it.metrics.is_standby || it.metrics.controls.pause_reason.is_some()).await?;
        status.context("the pause has ended, but the node has exited; its output says why")?;
    }
    print_line(if is_running { "The node has resumed." } else { "The node is not running. A start resumes it." });
    Ok(())
}
