//! `shapeshift submit`.

use std::path::PathBuf;

use anyhow::{Context, ensure};

use crate::founder::{Execution, describe_replay, read_lines, seal_proposal, submit_proposal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of any running node, or of a local cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Proposals that a majority of founders has signed. Default: one a line from standard input.
    #[arg(value_name = "PROPOSAL")]
    proposals: Vec<String>,
}

/// Skips the proposals that were already executed, so that a file can be submitted again after a failure.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut has_committed = false;
    for (index, line) in read_lines(arguments.proposals, "proposals")?.into_iter().enumerate() {
        let proposal = line.parse().with_context(|| format!("proposal {} is invalid", index + 1))?;
        let proposal = seal_proposal(&arguments.data_dir, proposal)?;
        match submit_proposal(&arguments.data_dir, &proposal)? {
            Execution::Committed | Execution::Confirmed { .. } => has_committed = true,
            Execution::Replayed => eprintln!("Skipped proposal {}: {}.", index + 1, describe_replay(&proposal)),
        }
    }
    ensure!(has_committed, "every proposal was already executed");
    Ok(())
}
