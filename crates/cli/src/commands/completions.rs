//! `shapeshift completions`.

use std::io::Write;

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that will load the script.
    shell: clap_complete::Shell,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::CommandLine::command(), "shapeshift", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
