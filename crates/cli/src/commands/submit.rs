//! `shapeshift submit`.

use std::path::PathBuf;

use anyhow::Context;

use crate::founder::{read_lines, submit_proposal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of any running node, or of a local cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Proposals that a majority of founders has signed. Default: one a line from standard input.
    #[arg(value_name = "PROPOSAL")]
    proposals: Vec<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    for (index, line) in read_lines(arguments.proposals, "proposals")?.into_iter().enumerate() {
        let proposal = line.parse().with_context(|| format!("proposal {} is invalid", index + 1))?;
        submit_proposal(&arguments.data_dir, &proposal)?;
    }
    Ok(())
}
