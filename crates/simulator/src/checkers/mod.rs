//! One checker per promise. They observe disks, messages and results, and do not trust the nodes' own bookkeeping.

mod checkpoints;
mod confinement;
mod consistency;
mod durability;
mod gradients;
mod inference;
mod progress;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shapeshift_model::StageState;
use shapeshift_protocol::Event;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::{Command, Refusal};
use shapeshift_protocol::version::{Digest, Position};

use self::confinement::Exposure;
pub(crate) use self::consistency::StepSchedule;
use self::consistency::{ComputedVersions, FoldSeeds};
use self::inference::Clients;
use self::progress::LivenessGoal;
use crate::machine::MachineIndex;
use crate::recovery_crashes::VoterCrash;
use crate::unrounded_sums::UnroundedSums;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// P1: a saved version is durable on a quorum, and is never lost.
    Durability,
    /// P2: every update is the exact one for its batch and epoch, and every fold preserves the function.
    Consistency,
    /// P3: an identity receives one stage only, and seeds stay at their boundary and off the disk.
    Confinement,
    /// P4: an answer equals that of the version that it names.
    Inference,
    /// P5: training and rotation continue with a majority of every stage.
    Progress,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{promise:?} violated at {seconds:.3} s: {description}")]
pub struct Violation {
    pub promise: Promise,
    pub seconds: f64,
    pub description: String,
}

#[derive(Default)]
pub(crate) struct Checkers {
    pub violation: Option<Violation>,
    pub is_liveness_shown: bool,
    /// When each machine's ledger moved to a later generation. A `HistorySetAside` at that time consumes the entry.
    pub generation_change_times: BTreeMap<MachineIndex, Duration>,
    /// The stages' digests in the saves of earlier generations that a recovery has given up.
    abandoned_saves: Vec<(Position, Vec<Digest>)>,
    /// The last ledger that a commit or an accepted loss had produced when the present generation began.
    previous_ledger: Option<Ledger>,
    /// Every stage of every saved version, as read back from the holders' disks.
    saved_models: BTreeMap<Position, Vec<Arc<StageState>>>,
    fold_seeds: FoldSeeds,
    complete_checkpoints: BTreeSet<Position>,
    computed_versions: ComputedVersions,
    pub unrounded_sums: Mutex<UnroundedSums>,
    exposure: Exposure,
    clients: Clients,
    liveness_goal: Option<LivenessGoal>,
}

impl Checkers {
    pub fn find_saved_state(&self, position: Position, stage_index: usize) -> Option<&StageState> {
        Some(&self.saved_models.get(&position)?[stage_index])
    }
}

impl World {
    pub(crate) fn report_violation(&mut self, promise: Promise, description: String) {
        self.checkers.violation.get_or_insert(Violation { promise, seconds: self.now.as_secs_f64(), description });
    }

    pub(crate) fn advance_checkers(&mut self) {
        self.record_recovered_disks();
        self.check_ledger_copies();
        self.check_spooled_files();
        self.send_random_request();
        self.check_progress();
    }

    /// No node may follow a ledger that consensus has not committed.
    fn check_ledger_copies(&mut self) {
        let ledgers = self.machines.iter().filter_map(|machine| machine.process.as_ref()?.node.get_ledger());
        let committed = &self.consensus.ledger;
        // A paused node is followed into a later generation once it has resumed.
        let is_uncommitted = |ledger: &&Ledger| ledger.index > committed.index && !ledger.is_sealed_state();
        if let Some(index) = ledgers.filter(is_uncommitted).map(|ledger| ledger.index).next() {
            self.report_violation(Promise::Durability, format!("a node has applied the uncommitted index {index}"));
        }
    }

    /// Called at the moment an entry commits, before any node knows of it. `schedules` are those under which
    /// its saves were computed; a later command of the entry may extend the run.
    pub(crate) fn check_entry(
        &mut self,
        results: &[(Command, Result<(), Refusal>)],
        mut schedules: VecDeque<StepSchedule>,
    ) {
        for (command, result) in results {
            self.trace(0, format_args!("COMMIT {} {command:?}: {result:?}", self.consensus.ledger.index));
            match command {
                Command::Abort { .. } if result.is_ok() => self.statistics.abort_count += 1,
                Command::SetPlan(plan) if result.is_ok() => {
                    self.statistics.interleaved_plan_count += u64::from(plan.stages[0].interleaving.is_some());
                }
                Command::ShrinkStage(shrink) if result.is_ok() => {
                    self.statistics.shrink_count += 1;
                    self.check_shrunk_stage(shrink);
                }
                Command::Verdict(verdict) if result.is_ok() => {
                    self.report_violation(Promise::Consistency, format!("an honest member has {verdict:?}"))
                }
                Command::CommitSeed { epoch, boundary_index, commitment } if result.is_ok() => {
                    self.checkers.fold_seeds.commitments.insert((*epoch, *boundary_index), commitment.0);
                }
                Command::Checkpoint(command) if result.is_ok() => self.check_checkpoint_command(command),
                Command::Save(save) if result.is_ok() => {
                    if let Some((stages, schedule)) = self.check_durability(save).zip(schedules.pop_front()) {
                        self.check_consistency(save.position, schedule, &stages);
                        self.checkers.saved_models.insert(save.position, stages);
                    }
                    self.revive_last_holders();
                }
                Command::Save(_) => drop(schedules.pop_front()),
                _ => {}
            }
        }
    }

    pub(crate) fn check_event(&mut self, index: MachineIndex, event: &Event) {
        self.trace(index, format_args!("{event:?}"));
        let has_changed_generation = matches!(event, Event::HistorySetAside { .. })
            && self.checkers.generation_change_times.remove(&index) == Some(self.now);
        match event {
            Event::VersionComputed { record } if !self.checkers.computed_versions.add_record(record) => {
                self.report_violation(Promise::Progress, format!("{record:?} has an unexpected checksum"));
            }
            Event::CaughtUp { .. } => self.statistics.catch_up_count += 1,
            Event::WrongResult { member } => self.check_wrong_result(*member),
            Event::WorkDisputed { member, step, result } => {
                let description = format!("machine {index} disputes the correct {result} of {member:?} in step {step}");
                self.report_violation(Promise::Consistency, description)
            }
            Event::CorruptionDetected { .. } => self.statistics.corruption_count += 1,
            Event::Rejected { .. } => self.statistics.rejected_message_count += 1,
            Event::Saved { ledger_index, position, digest, .. } => {
                self.check_reported_save(index, *ledger_index, *position, *digest)
            }
            Event::BecameLead if !self.is_vetted(index) => {
                self.report_violation(Promise::Durability, format!("the open machine {index} leads its stage"));
            }
            Event::HistorySetAside { .. } if self.faults.recovery.is_some() && has_changed_generation => {}
            Event::ForkDetected { .. } | Event::HistorySetAside { .. } => {
                self.report_violation(Promise::Durability, format!("machine {index} reports a fork"))
            }
            Event::Registered { saved, .. } => {
                // The locked entry that a recovery has just applied can contain both the save and this registration.
                if self.faults.voter_crash != VoterCrash::AtGenerationStart {
                    self.follow_recovery(index);
                }
                self.check_resumption(index, *saved);
            }
            _ => {}
        }
    }
}
