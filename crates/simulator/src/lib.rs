//! Seeded whole-cluster simulation with one checker per promise.
//!
//! The simulator runs the production `Node` state machine, the production storage code and a small real model. It
//! replaces the network, the disks and the clock. One seed determines the cluster's shape, every delay and
//! every fault, so a failure replays exactly.
//!
//! A run has two phases. In the first, faults of every kind arrive at random. In the second, the largest possible
//! minority of every stage stays dead or partly cut off,
//! or several majorities do and the founders recover the run. Training and rotation
//! must then continue, and so must admission if two thirds of the validators run.
//!
//! In [`scripted`], a test controls the same machines instead of a seed. In [`rival_histories`], several histories commit.

mod byzantine_member;
mod checkers;
mod consensus;
mod corrupt_dataset;
mod decoders;
mod departures;
pub mod endorsements;
mod false_offers;
mod faults;
mod faulty_device;
mod invalid_input;
mod lost_admissions;
mod lost_majorities;
mod lost_stage_majorities;
mod lying_coordinator;
mod machine;
mod mutation;
mod network;
mod open_members;
mod operator_machines;
mod overload;
mod partial_partitions;
mod planted_bug;
mod recoveries;
mod recovery_crashes;
pub mod rival_histories;
mod rollback;
mod samples;
mod scenario;
pub mod scripted;
mod setting_changes;
mod spool;
mod unrounded_sums;
mod vote_signer;
mod world;
mod wrong_replicas;

use std::ops::Range;

use rayon::prelude::*;

pub use self::byzantine_member::simulate_byzantine_member;
pub use self::checkers::{Promise, Violation};
pub use self::decoders::{draw_mutated_sample, run_decoders};
pub use self::false_offers::{FalseOffer, Forgery, forge_offer};
pub use self::invalid_input::{broadcast_message, simulate_invalid_input};
pub use self::lying_coordinator::FalseCommand;
pub use self::planted_bug::PlantedBug;
pub use self::samples::{GOLDEN_FILE_PATH, Sample, SampleKind, collect_samples};
use self::world::World;

/// How to run a seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub planted_bug: Option<PlantedBug>,
    /// Prints every fault, ledger command and event.
    pub trace: bool,
    /// Keeps two steps in flight.
    pub overlaps_steps: bool,
    /// Makes all nodes measure uplinks on which the planner interleaves their shares.
    pub reports_slow_uplinks: bool,
    /// Gives some operators several machines.
    pub adds_operator_machines: bool,
    /// Makes lasting partitions and restarts with old disks, which have exposed most rare failures, more frequent.
    pub favors_rare_faults: bool,
    /// Ends every run with the loss of stage 0's majority, a recovery, a crash of its voter and the lost voters' return.
    pub crashes_recovery_voters: bool,
    /// Makes every coordinator propose commands with false evidence.
    pub forges_commands: bool,
    /// Makes departures and removals frequent, and deletes every machine that is permitted to go.
    pub deletes_leavers: bool,
    /// Ends every run with two vetted replicas in some stages, and without the founders.
    pub loses_stage_majorities: bool,
    /// Lets full disks overwrite the reserves of the ledger and the votes. Otherwise they copy on write, and take nothing.
    pub reserves_log_space: bool,
}

impl Options {
    fn has_lying_coordinator(&self) -> bool {
        self.forges_commands || self.planted_bug == Some(PlantedBug::SkipEvidence)
    }
}

/// What happened in one or more runs, to show that the faults had something to disturb.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub saved_step_count: u64,
    /// Saved steps whose stale stages used weights that were folded into a new epoch.
    pub overlapped_rotation_count: u64,
    pub interleaved_plan_count: u64,
    pub rotation_count: u64,
    pub abort_count: u64,
    pub shrink_count: u64,
    /// Machines that have left or were removed, and the removed ones among them.
    pub deleted_machine_count: u64,
    pub removal_count: u64,
    /// Runs that had to admit a volunteer at their end.
    pub final_admission_count: u64,
    pub fault_count: u64,
    pub catch_up_count: u64,
    pub false_offer_count: u64,
    /// Proposals with a command whose evidence is false.
    pub false_evidence_count: u64,
    /// Transfer files that failed their check at the source.
    pub corruption_count: u64,
    /// The messages with a sum whose owner has delegated its broadcast.
    pub delegated_sum_count: u64,
    /// Runs whose minorities kept running behind cut links.
    pub partial_partition_count: u64,
    /// Restarts in which validators with old disks met those that had missed the last entries.
    pub old_disk_restart_count: u64,
    pub rejected_message_count: u64,
    pub answer_count: u64,
    /// Wrong replicas that a gateway identified.
    pub wrong_result_count: u64,
    /// Training results that the processes at the end of a run had recomputed.
    pub check_count: u64,
    pub message_count: u64,
    pub invalid_message_count: u64,
    /// Outages of a stage's vetted replicas in which open members were the majority of that stage.
    pub open_majority_count: u64,
    pub recovery_count: u64,
    /// Crashes of a voter that a recovery has named.
    pub recovery_crash_count: u64,
    pub checkpoint_rollback_count: u64,
    /// Saves of a stage in which a machine that its operator had invited held the vote.
    pub successor_vote_count: u64,
}

impl Statistics {
    fn add(&mut self, other: Self) {
        self.saved_step_count += other.saved_step_count;
        self.overlapped_rotation_count += other.overlapped_rotation_count;
        self.interleaved_plan_count += other.interleaved_plan_count;
        self.rotation_count += other.rotation_count;
        self.abort_count += other.abort_count;
        self.shrink_count += other.shrink_count;
        self.deleted_machine_count += other.deleted_machine_count;
        self.removal_count += other.removal_count;
        self.final_admission_count += other.final_admission_count;
        self.fault_count += other.fault_count;
        self.catch_up_count += other.catch_up_count;
        self.false_offer_count += other.false_offer_count;
        self.false_evidence_count += other.false_evidence_count;
        self.corruption_count += other.corruption_count;
        self.delegated_sum_count += other.delegated_sum_count;
        self.partial_partition_count += other.partial_partition_count;
        self.old_disk_restart_count += other.old_disk_restart_count;
        self.rejected_message_count += other.rejected_message_count;
        self.wrong_result_count += other.wrong_result_count;
        self.check_count += other.check_count;
        self.answer_count += other.answer_count;
        self.message_count += other.message_count;
        self.invalid_message_count += other.invalid_message_count;
        self.open_majority_count += other.open_majority_count;
        self.checkpoint_rollback_count += other.checkpoint_rollback_count;
        self.successor_vote_count += other.successor_vote_count;
        self.recovery_count += other.recovery_count;
        self.recovery_crash_count += other.recovery_crash_count;
    }
}

/// Runs one seed.
pub fn simulate_seed(seed: u64, options: Options) -> Result<Statistics, Violation> {
    World::new(seed, options).run()
}

/// Runs `seeds` on all cores. Returns the totals of the runs that passed, and each failed seed with its violation.
pub fn simulate_seeds(seeds: Range<u64>, options: Options) -> (Statistics, Vec<(u64, Violation)>) {
    simulate_each_seed(seeds, |seed| simulate_seed(seed, options))
}

fn simulate_each_seed(
    seeds: Range<u64>,
    simulate: impl Fn(u64) -> Result<Statistics, Violation> + Sync,
) -> (Statistics, Vec<(u64, Violation)>) {
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, simulate(seed))).collect();
    let (mut totals, mut failures) = (Statistics::default(), Vec::new());
    for (seed, result) in results {
        match result {
            Ok(statistics) => totals.add(statistics),
            Err(violation) => failures.push((seed, violation)),
        }
    }
    (totals, failures)
}
