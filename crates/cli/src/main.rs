//! The `shapeshift` command line.

mod audit;
mod cluster;
mod commands;
mod corpus;
mod data_directory;
mod founder;
mod history;
mod import;
mod inference;
mod logging;
mod progress;
mod report;
mod run_config;
mod runtime;
mod scenario;
mod status_line;
mod target;
mod units;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Train and serve a language model that no participant can copy.
#[derive(Parser)]
#[command(name = "shapeshift", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match commands::run_command(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
