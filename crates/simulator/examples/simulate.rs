//! Runs a range of seeds, or replays one with a trace.

use std::process::ExitCode;

use clap::Parser;
use shapeshift_simulator::{Options, simulate_seeds};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Prints every fault, ledger command and event.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, trace } = Arguments::parse();
    let (totals, failures) = simulate_seeds(first_seed..first_seed + seed_count, Options { planted_bug: None, trace });
    for (seed, violation) in &failures {
        println!("seed {seed}: {violation}");
    }
    println!("{} of {seed_count} seeds failed; the others: {totals:?}", failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
