//! Random faults, and the permanent failures of the liveness phase.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::amendments::LearningRateChange;
use shapeshift_protocol::ledger::committee::VALIDATOR_STAGE_COUNT;
use shapeshift_protocol::{Event, Input};
use shapeshift_storage::MemoryFileSystem;

use crate::machine::MachineIndex;
use crate::recoveries::Recovery;
use crate::recovery_crashes::VoterCrash;
use crate::scenario::draw_milliseconds;
use crate::setting_changes::draw_setting_change;
use crate::world::{Timer, World};

const MAX_MACHINE_COUNT: usize = 22;
/// The share of runs that the founders recover while they train.
const NEEDLESS_RECOVERY_PROBABILITY: f64 = 0.05;
const FORMATION_JOIN_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    Kill,
    PowerLoss,
    StagePowerLoss,
    ClusterPowerLoss,
    Pause,
    Partition,
    BrokenLink,
    Overload,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    FullDisk,
    Leave,
    Join,
    OpenJoin,
    /// Open members are alone in their stage for a while, and then lose their disks.
    VettedOutage,
    /// The founders pause, resume or extend the run, which invalidates unsaved work.
    ScheduleChange,
    /// The founders pin, release or roll back to a checkpoint.
    CheckpointProposal,
}

const FAULT_WEIGHTS: [(Fault, u32); 18] = [
    (Fault::Kill, 4),
    (Fault::PowerLoss, 6),
    (Fault::StagePowerLoss, 2),
    (Fault::ClusterPowerLoss, 1),
    (Fault::Pause, 6),
    (Fault::Partition, 4),
    (Fault::BrokenLink, 2),
    (Fault::Overload, 2),
    (Fault::EmptyDisk, 2),
    (Fault::OldDisk, 2),
    (Fault::CorruptDisk, 2),
    (Fault::FullDisk, 2),
    (Fault::Leave, 1),
    (Fault::Join, 3),
    (Fault::OpenJoin, 2),
    (Fault::VettedOutage, 2),
    (Fault::ScheduleChange, 2),
    (Fault::CheckpointProposal, 5),
];

pub(crate) enum Repair {
    /// Restarts or resumes the machine's process, and frees its disk.
    Machine(MachineIndex),
    Network,
    /// With each machine's slowdown.
    Overload(Vec<(MachineIndex, u32)>),
    /// Ends a `VettedOutage` by wiping every open member.
    OpenMembers,
}

#[derive(Default)]
pub(crate) struct Faults {
    next_fault_time: Duration,
    /// When the fault phase ends. Its clock starts once the initial weights are saved.
    end_time: Option<Duration>,
    is_over: bool,
    /// Pairs of a minority's machine and a peer that it does not reach in the liveness phase.
    pub lasting_cuts: Vec<(MachineIndex, MachineIndex)>,
    /// The processes that were asked to leave, by machine and generation.
    leaving_processes: Vec<(MachineIndex, u64)>,
    pub departures: crate::departures::Departures,
    pub recovery: Option<Recovery>,
    pub voter_crash: VoterCrash,
    /// The machines that stay dead, once the liveness phase has begun.
    pub dead_machines: Option<BTreeSet<MachineIndex>>,
}

impl World {
    pub(crate) fn is_fault_phase(&self) -> bool {
        self.faults.end_time.is_some_and(|end_time| self.now < end_time)
    }

    pub(crate) fn advance_faults(&mut self) {
        let has_started = self.consensus.ledger.saved.is_some() || self.now > self.scenario.fault_phase_duration;
        if has_started && self.faults.end_time.is_none() {
            self.faults.end_time = Some(self.now + self.scenario.fault_phase_duration);
        }
        let has_ended = self.faults.end_time.is_some_and(|end_time| self.now >= end_time);
        self.advance_rollback(!has_ended);
        if has_ended && self.rollback.is_none() {
            return self.advance_liveness_phase();
        }
        self.send_false_offer();
        if self.now >= self.faults.next_fault_time {
            let index = self.rng.random_range(0..self.machines.len());
            if !self.faults.next_fault_time.is_zero() {
                self.add_operator_machine();
                self.consensus.is_depth_change_due = true;
                self.inject_fault(index);
                if self.options.deletes_leavers {
                    self.inject_departures();
                }
            }
            self.faults.next_fault_time =
                self.now + draw_milliseconds(&mut self.rng, 1..2 * self.scenario.mean_fault_gap_ms);
        }
    }

    /// Aims some faults at the moments of the commit protocol, which random timing would rarely hit.
    pub(crate) fn trigger_fault(&mut self, index: MachineIndex, event: &Event) {
        let probability = match event {
            Event::SaveProposed { is_rotation: true, .. } => 0.06,
            Event::SeedProposed { .. } | Event::DownloadStarted { .. } | Event::BecameCoordinator { .. } => 0.03,
            Event::SaveProposed { .. } | Event::Saved { is_rotation: true, .. } | Event::SeedReceived { .. } => 0.005,
            Event::VersionComputed { .. } | Event::VersionDurable { .. } | Event::StepPhase { .. } => 0.0007,
            _ => return,
        };
        if !self.faults.is_over && self.rng.random_bool(probability) {
            self.inject_fault(index);
        }
    }

    fn inject_fault(&mut self, index: MachineIndex) {
        let (fault, _) = *FAULT_WEIGHTS.choose_weighted(&mut self.rng, |entry| entry.1).expect("weights are positive");
        self.statistics.fault_count += 1;
        self.trace(index, format_args!("FAULT {fault:?}"));
        let all_machines = 0..self.machines.len();
        let stage_index = self.machines[index].stage_index;
        let mut affected_machines = vec![index];
        match fault {
            Fault::Kill => self.stop_process(index, false),
            Fault::PowerLoss => self.stop_process(index, true),
            Fault::StagePowerLoss | Fault::ClusterPowerLoss => {
                let is_hit = |other: &usize| {
                    matches!(fault, Fault::ClusterPowerLoss) || self.machines[*other].stage_index == stage_index
                };
                affected_machines = all_machines.filter(is_hit).collect();
                affected_machines.iter().for_each(|target| self.stop_process(*target, true));
            }
            Fault::Overload => return self.start_overload(),
            Fault::Pause => self.pause_process(index),
            Fault::Partition | Fault::BrokenLink => {
                if matches!(fault, Fault::Partition) {
                    let fraction = self.rng.random_range(0.0..0.5);
                    self.network.partition =
                        all_machines.filter(|other| *other == index || self.rng.random_bool(fraction)).collect();
                } else {
                    let other = self.rng.random_range(all_machines);
                    self.network.broken_links.extend((other != index).then_some((other.min(index), other.max(index))));
                }
                let duration = draw_milliseconds(&mut self.rng, 200..9000);
                return self.schedule(duration, Timer::Repair(Repair::Network));
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::CorruptDisk => self.damage_disk(index, fault),
            Fault::FullDisk => {
                let disk = &self.machines[index].disk;
                disk.set_capacity(Some(disk.get_byte_count() + self.rng.random_range(0..2000)));
            }
            Fault::Leave => self.request_departure(index, Input::Leave),
            Fault::Join | Fault::OpenJoin if self.machines.len() < MAX_MACHINE_COUNT => {
                self.add_joiner(matches!(fault, Fault::Join));
            }
            Fault::Join | Fault::OpenJoin => {}
            Fault::VettedOutage => return self.isolate_open_members(),
            Fault::CheckpointProposal => {
                let checkpoint = self.consensus.ledger.checkpoints.retained.choose(&mut self.rng);
                let step = checkpoint.map_or(0, |checkpoint| checkpoint.saved.position.step);
                let action = match self.rng.random_range(0..8) {
                    6 => FounderAction::PinCheckpoint,
                    7 => FounderAction::ReleaseCheckpoint { step },
                    skipped_step_count => FounderAction::RollBack { step, skipped_step_count },
                };
                self.submit_proposal(self.consensus.leader.unwrap_or(index), action);
            }
            Fault::ScheduleChange => {
                let ledger = &self.consensus.ledger;
                let action = match (ledger.is_paused, self.rng.random()) {
                    (true, _) => FounderAction::Resume,
                    _ if self.rng.random_bool(0.4) => draw_setting_change(&mut self.rng, &self.scenario, ledger),
                    _ if self.rng.random_bool(0.3) => FounderAction::SetLearningRate(LearningRateChange {
                        factor: self.rng.random_range(0.3..1.5),
                        first_step: self.rng.random_bool(0.5).then_some(ledger.get_saved_step() + 3),
                        warmup_step_count: self.rng.random_range(0..3),
                    }),
                    (false, true) => FounderAction::Pause,
                    (false, false) => FounderAction::Extend { total_steps: ledger.total_steps + 3 },
                };
                self.submit_proposal(index, action);
            }
        }
        for target in affected_machines {
            let max_duration_ms = if self.rng.random_bool(0.2) { 12_000 } else { 2500 };
            let duration = draw_milliseconds(&mut self.rng, 10..max_duration_ms);
            self.schedule(duration, Timer::Repair(Repair::Machine(target)));
        }
    }

    pub(crate) fn request_departure(&mut self, index: MachineIndex, input: Input) {
        self.trace(index, format_args!("the node is asked to go"));
        self.faults.leaving_processes.push((index, self.machines[index].generation));
        self.handle_input(index, input);
    }

    pub(crate) fn pause_process(&mut self, index: MachineIndex) {
        if let Some(process) = &mut self.machines[index].process {
            process.paused_inputs.get_or_insert_default();
        }
    }

    pub(crate) fn submit_proposal(&mut self, index: MachineIndex, action: FounderAction) {
        let proposal = self.scenario.sign_proposal(action, self.rng.random(), self.now);
        self.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
    }

    fn may_validate(&self, index: MachineIndex) -> bool {
        self.is_vetted(index) && self.machines[index].stage_index.is_some_and(|stage| stage < VALIDATOR_STAGE_COUNT)
    }

    /// Returns how many further validators may get an old, empty or corrupt disk.
    pub(crate) fn count_tolerated_disks(&self) -> usize {
        let is_damaged = |index: &usize| self.machines[*index].has_damaged_disk && self.may_validate(*index);
        let damaged_count = (0..self.machines.len()).filter(is_damaged).count();
        self.consensus.ledger.get_committee().get_fault_tolerance().saturating_sub(damaged_count)
    }

    /// Two holders tolerate one lost disk, so a stage gets the next such fault only after it has recovered. At
    /// most `f` validators have such a fault at a time.
    pub(crate) fn damage_disk(&mut self, index: MachineIndex, fault: Fault) {
        let stage_index = self.machines[index].stage_index;
        if stage_index.is_none()
            || self.options.deletes_leavers
            || self.machines.iter().any(|other| other.stage_index == stage_index && other.has_damaged_disk)
            || (self.may_validate(index) && self.count_tolerated_disks() == 0)
        {
            return;
        }
        self.stop_process(index, true);
        let machine = &mut self.machines[index];
        match (fault, machine.backup.take()) {
            (Fault::CorruptDisk, _) => {
                machine.corruption_position = self.consensus.ledger.get_saved_position();
                let name = machine.disk.corrupt_random_file(&mut self.rng);
                self.trace(index, format_args!("corrupted {name:?}"));
            }
            (Fault::OldDisk, Some(backup)) => machine.disk = backup,
            _ => machine.disk = MemoryFileSystem::new(),
        }
        let machine = &mut self.machines[index];
        (machine.has_damaged_disk, machine.had_damaged_disk) = (true, true);
        machine.confirmed_versions.clear();
    }

    pub(crate) fn repair_fault(&mut self, repair: Repair) {
        let index = match repair {
            Repair::Network => return self.network.restore_links(),
            Repair::Overload(slowdowns) => return self.end_overload(slowdowns),
            Repair::OpenMembers => return self.wipe_open_members(),
            Repair::Machine(index) if self.faults.dead_machines.iter().any(|dead| dead.contains(&index)) => return,
            Repair::Machine(index) if self.is_crashed_voter(index) => return,
            Repair::Machine(index)
                if self.rollback.iter().any(|rollback| rollback.absent_machines.contains(&index)) =>
            {
                return;
            }
            Repair::Machine(index) => index,
        };
        let machine = &mut self.machines[index];
        machine.disk.set_capacity(None);
        let paused_inputs = machine.process.as_mut().and_then(|process| process.paused_inputs.take());
        paused_inputs.into_iter().flatten().for_each(|input| self.handle_input(index, input));
        self.start_process(index);
    }

    /// Repairs everything but a minority of each stage. A stage whose disk was just lost first gets time to recover,
    /// because P5 assumes that the reachable majority has its disks.
    fn advance_liveness_phase(&mut self) {
        if !std::mem::replace(&mut self.faults.is_over, true) {
            self.trace(0, format_args!("the fault phase is over"));
            self.network.restore_links();
            self.network.loss_probability = 0.0;
            if self.options.deletes_leavers {
                self.restart_remaining_machines();
            }
            // A holder that has found no successor gets its second signal.
            for (index, generation) in std::mem::take(&mut self.faults.leaving_processes) {
                if self.machines[index].generation == generation {
                    self.stop_process(index, false);
                }
            }
            self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
        }
        let has_damaged_disk =
            (0..self.machines.len()).any(|index| self.machines[index].has_damaged_disk && self.is_vetted(index));
        if self.faults.dead_machines.is_none() && self.consensus.ledger.saved.is_some() && !has_damaged_disk {
            self.kill_machines();
        }
        // An identity that was evicted during formation is replaced, which can leave another stage short.
        if self.consensus.ledger.saved.is_none() && self.now >= self.faults.next_fault_time {
            self.faults.next_fault_time = self.now + FORMATION_JOIN_INTERVAL;
            self.add_joiner(true);
        }
        if self.consensus.ledger.is_paused
            && let Some(leader) = self.consensus.leader.or_else(|| self.find_running_coordinator())
            && self.rng.random_bool(0.02)
        {
            self.submit_proposal(leader, FounderAction::Resume);
        }
        if self.faults.recovery.is_some() {
            self.advance_recovery()
        } else if !self.options.loses_stage_majorities {
            self.revive_excess_machines()
        }
        if self.options.deletes_leavers {
            self.replace_deleted_machines();
        }
        self.apply_lasting_cuts();
        (0..self.machines.len()).for_each(|index| self.repair_fault(Repair::Machine(index)));
    }

    /// `consensus.leader` misses the coordinator if a restarted node has announced an earlier term since, and has stopped.
    fn find_running_coordinator(&self) -> Option<MachineIndex> {
        let mut processes = self.machines.iter().map(|machine| machine.process.as_ref());
        processes.position(|process| process.is_some_and(|process| process.node.get_status().is_coordinator))
    }

    fn kill_machines(&mut self) {
        if self.options.deletes_leavers {
            self.faults.dead_machines = Some(BTreeSet::new());
            return self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
        }
        if self.faults.recovery.is_none() && self.rng.random_bool(NEEDLESS_RECOVERY_PROBABILITY) {
            self.faults.recovery = Some(Recovery::default());
        }
        let selected = if self.faults.recovery.is_some() {
            Some(BTreeSet::new())
        } else if self.scenario.loses_majorities || self.options.crashes_recovery_voters {
            self.select_lost_majorities()
        } else if self.options.loses_stage_majorities {
            self.select_lost_stage_majorities()
        } else {
            Some(self.select_minorities())
        };
        let Some(mut dead_machines) = selected else { return };
        if self.rng.random() {
            dead_machines.extend(self.list_open_machines());
        }
        self.trace(0, format_args!("machines {dead_machines:?} stay dead"));
        if self.options.loses_stage_majorities || !self.cut_minority_links(&dead_machines) {
            dead_machines.iter().for_each(|index| self.stop_process(*index, true));
        }
        self.faults.dead_machines = Some(dead_machines);
        self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
    }

    /// Prefers the coordinator and the holders of the saved version.
    fn select_minorities(&mut self) -> BTreeSet<MachineIndex> {
        let mut dead_machines = BTreeSet::new();
        for stage_index in 0..self.consensus.ledger.get_stage_count() {
            let mut replicas = self.list_vetted_replicas(stage_index);
            replicas.shuffle(&mut self.rng);
            let ledger = &self.consensus.ledger;
            replicas.sort_by_key(|index| {
                let member_id = ledger.find_member_id(&self.machines[*index].public_key);
                let is_holder = ledger
                    .saved
                    .iter()
                    .zip(member_id)
                    .any(|(saved, id)| saved.stages[stage_index].holders.contains(&id));
                (self.consensus.leader != Some(*index), !is_holder)
            });
            dead_machines.extend(&replicas[..(replicas.len() - 1) / 2]);
        }
        dead_machines
    }

    /// An eviction that was already under way can turn the dead machines into half of a set, which P5 does not cover.
    fn revive_excess_machines(&mut self) {
        let stages =
            (0..self.consensus.ledger.get_stage_count()).map(|stage_index| self.list_vetted_replicas(stage_index));
        let sets: Vec<_> = stages.chain([self.consensus.voters.iter().copied().collect()]).collect();
        let Some(dead_machines) = &mut self.faults.dead_machines else { return };
        for set in sets {
            let dead: Vec<_> = set.iter().filter(|index| dead_machines.contains(index)).collect();
            dead_machines.retain(|index| !dead.iter().skip((set.len() - 1) / 2).any(|excess| *excess == index));
        }
    }
}
