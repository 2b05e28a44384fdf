//! `shapeshift limit`.

use crate::limit_options::{LimitOptions, format_limits, format_traffic};
use crate::node_controls::NodeTarget;
use crate::progress::print_line;

/// Without a limit, the command only prints the present ones. A change of --threads, --max-memory or --max-disk
/// restarts the node after a handover.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: NodeTarget,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    limits: LimitOptions,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (state, _) = arguments.target.apply_changes(arguments.limits.list_changes()).await?;
    if arguments.json {
        print_line(&serde_json::to_string_pretty(&state)?);
    } else {
        print_line(&format!("{}\n{}", format_limits(&state.limits), format_traffic(&state)));
        state.pause_reason.iter().for_each(|reason| print_line(&format!("The node is {reason}.")));
    }
    Ok(())
}
