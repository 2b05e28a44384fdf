//! Runs random fault scenarios, and exits with an error if any violates an invariant.
//!
//! Usage: `simulate_bft FIRST_SEED SEED_COUNT [quorum|lock|evidence]`. The last argument plants a bug.

// The example uses only part of the test harness.
#[allow(dead_code)]
#[path = "../tests/simulation/harness/mod.rs"]
mod harness;

use anyhow::{Context, bail, ensure};
use harness::scenario::{PlantedBug, run_scenario};
use rayon::prelude::*;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let first_seed: u64 = arguments.next().context("FIRST_SEED is missing")?.parse()?;
    let seed_count: u64 = arguments.next().context("SEED_COUNT is missing")?.parse()?;
    let bug = match arguments.next().as_deref() {
        None => None,
        Some("quorum") => Some(PlantedBug::SmallQuorum),
        Some("lock") => Some(PlantedBug::LostLock),
        Some("evidence") => Some(PlantedBug::UncheckedEvidence),
        Some(name) => bail!("the planted bug is {name}, but must be quorum, lock or evidence"),
    };
    let run_seed = |seed| {
        let checker =
            run_scenario(seed, bug).inspect_err(|violation| println!("seed {seed}: {violation:?}")).ok()?.checker;
        let change_count = checker.blocks.iter().filter(|block| block.header.next_committee.is_some()).count();
        Some([checker.blocks.len(), change_count, checker.double_vote_count])
    };
    let counts: Vec<_> = (first_seed..first_seed + seed_count).into_par_iter().filter_map(run_seed).collect();
    let [block_count, change_count, report_count] =
        [0, 1, 2].map(|column| counts.iter().map(|row| row[column]).sum::<usize>());
    println!("{block_count} blocks, {change_count} committee changes, {report_count} reports of double votes");
    let failure_count = seed_count - counts.len() as u64;
    ensure!(failure_count == 0, "{failure_count} of {seed_count} seeds failed");
    Ok(())
}
