//! One module per subcommand. Each exports `Arguments` and `run_command`.

mod completions;
mod prepare;

/// The subcommands, in the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn a corpus into hashed token shards.
    Prepare(prepare::Arguments),
    /// Print a shell completion script.
    Completions(completions::Arguments),
}

/// Runs one subcommand to completion.
pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Prepare(arguments) => prepare::run_command(arguments),
        Command::Completions(arguments) => completions::run_command(arguments),
    }
}
