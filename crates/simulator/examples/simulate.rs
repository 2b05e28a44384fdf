//! Runs a range of seeds, or replays one with a trace.

use std::process::ExitCode;

use clap::Parser;
use shapeshift_simulator::rival_histories::simulate_rival_histories;
use shapeshift_simulator::{Options, PlantedBug, simulate_byzantine_member, simulate_invalid_input, simulate_seeds};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Prints every fault, ledger command and event.
    #[arg(long)]
    trace: bool,
    /// Adds invalid messages and stored records, and checks only that no node panics.
    #[arg(long)]
    invalid_input: bool,
    /// Makes one member of stage 1 forge and withhold ledger entries, snapshots and announcements.
    #[arg(long, conflicts_with = "invalid_input")]
    byzantine_member: bool,
    /// Keeps two steps in flight.
    #[arg(long)]
    overlap_steps: bool,
    /// Makes the planner interleave the shares.
    #[arg(long)]
    slow_uplinks: bool,
    /// Gives some operators several machines.
    #[arg(long)]
    operator_machines: bool,
    /// Makes lasting partitions and restarts with old disks more frequent.
    #[arg(long)]
    rare_faults: bool,
    /// Crashes a voter of a recovery in every seed, and lets the lost voters return.
    #[arg(long)]
    recovery_crashes: bool,
    /// Makes every coordinator propose commands with false evidence.
    #[arg(long)]
    lying_coordinator: bool,
    /// Makes departures and removals frequent, and deletes every machine that is permitted to go.
    #[arg(long)]
    departures: bool,
    /// Ends every seed with two vetted replicas in some stages.
    #[arg(long)]
    lost_stage_majorities: bool,
    /// Lets validators with full disks vote from their reserved space.
    #[arg(long)]
    log_reserves: bool,
    /// Runs another scenario, in which restores and recoveries give several histories. It takes no other scenario's option.
    #[arg(long)]
    rival_histories: bool,
    /// Plants a defect, such as `SkipSync`, to measure on how many seeds a checker detects it.
    #[arg(long)]
    planted_bug: Option<PlantedBug>,
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        seed_count,
        trace,
        invalid_input,
        byzantine_member,
        overlap_steps,
        slow_uplinks,
        operator_machines,
        rare_faults,
        recovery_crashes,
        lying_coordinator,
        departures,
        lost_stage_majorities,
        log_reserves,
        rival_histories,
        planted_bug,
    } = Arguments::parse();
    let (seeds, options) = (
        first_seed..first_seed + seed_count,
        Options {
            planted_bug,
            trace,
            overlaps_steps: overlap_steps,
            reports_slow_uplinks: slow_uplinks,
            favors_rare_faults: rare_faults,
            crashes_recovery_voters: recovery_crashes,
            forges_commands: lying_coordinator,
            deletes_leavers: departures,
            loses_stage_majorities: lost_stage_majorities,
            reserves_log_space: log_reserves,
            adds_operator_machines: operator_machines,
        },
    );
    if rival_histories {
        let (totals, failed_seeds) = simulate_rival_histories(seeds);
        println!("{} of {seed_count} seeds failed: {failed_seeds:?}; the others: {totals:?}", failed_seeds.len());
        return ExitCode::from(u8::from(!failed_seeds.is_empty()));
    }
    if invalid_input {
        let (message_count, failed_seeds) = simulate_invalid_input(seeds, options);
        println!("seeds {failed_seeds:?} panicked; the others received {message_count} invalid messages");
        return ExitCode::from(u8::from(!failed_seeds.is_empty()));
    }
    let (totals, failures) =
        if byzantine_member { simulate_byzantine_member(seeds, options) } else { simulate_seeds(seeds, options) };
    for (seed, violation) in &failures {
        println!("seed {seed}: {violation}");
    }
    println!("{} of {seed_count} seeds failed; the others: {totals:?}", failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
