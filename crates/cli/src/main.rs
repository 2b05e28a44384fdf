//! The `shapeshift` command line.

mod accounting;
mod address;
mod allocator;
mod audit;
mod cluster;
mod commands;
mod corpus;
mod data_directory;
mod device;
mod estimate;
mod exit_code;
mod founder;
mod import;
mod inference;
mod limit_options;
mod logging;
mod node_controls;
mod node_process;
mod process_tuning;
mod progress;
mod report;
mod run_config;
mod runtime;
mod status_line;
mod target;
mod token_value;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: allocator::BudgetedAllocator = allocator::BudgetedAllocator;

/// Train and serve a language model on volunteers' machines, each of which receives only one stage.
#[derive(Parser)]
#[command(name = "shapeshift", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let result = commands::run_command(CommandLine::parse().command);
    shapeshift_node::flush_background_writers();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output, such as `head`, has exited.
        Err(error) if is_broken_pipe(&error) => ExitCode::FAILURE,
        Err(error) => {
            progress::print_error_line(&format!("error: {error:#}"));
            shapeshift_node::flush_background_writers();
            exit_code::get_exit_code(&error).into()
        }
    }
}

/// Returns whether `error` is a bare EPIPE. Errors of sockets and files carry context, and are not matched.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let outermost = error.chain().next().and_then(|error| error.downcast_ref::<std::io::Error>());
    outermost.is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
}
