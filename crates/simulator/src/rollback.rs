//! A sequence of faults that invites a rollback, which independent random faults would almost never produce.
//!
//! A minority of every stage is absent while the rest trains. Then `f` of the rest get old disks, and the other
//! holders of the newest saves are absent while the old disks meet the minority.
//!
//! In a second sequence, every machine loses power just after one has committed an entry, and that one returns last.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::PlantedBug;
use crate::faults::{Fault, Repair};
use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::{Timer, World};

/// The probability that a sequence starts in one world tick.
const START_PROBABILITY: f64 = 0.0005;
/// The probability of a power loss everywhere after the first commit of an entry.
const POWER_LOSS_PROBABILITY: f64 = 0.002;
/// Independent draws would seldom meet all the conditions under which a bare majority could roll back.
const WORST_CASE_PROBABILITY: f64 = 0.7;

/// The state of the sequence in progress.
pub(crate) struct Rollback {
    /// No repair starts these machines before `phase_end_time`.
    pub absent_machines: BTreeSet<MachineIndex>,
    /// `f` validators get an old disk, all other holders are absent, and the whole cluster restarts.
    is_worst_case: bool,
    phase_end_time: Duration,
    /// The machines that get an old disk, and those that are absent afterwards. `None` in the second phase.
    next_phase: Option<(Vec<MachineIndex>, BTreeSet<MachineIndex>)>,
}

impl World {
    /// Starts a sequence only if `may_start`.
    pub(crate) fn advance_rollback(&mut self, may_start: bool) {
        let is_frequent = self.options.planted_bug == Some(PlantedBug::SmallQuorum) || self.options.favors_rare_faults;
        let start_probability = START_PROBABILITY * if is_frequent { 20.0 } else { 1.0 };
        if let Some(rollback) = self.rollback.take_if(|rollback| self.now >= rollback.phase_end_time) {
            if let Some((restored_machines, holders)) = rollback.next_phase {
                self.restore_old_disks(&restored_machines, holders, rollback.is_worst_case);
            }
            for index in 0..self.machines.len() {
                let delay = draw_milliseconds(&mut self.rng, 10..1000);
                self.schedule(delay, Timer::Repair(Repair::Machine(index)));
            }
        } else if may_start
            && self.rollback.is_none()
            && self.consensus.ledger.saved.is_some()
            && self.rng.random_bool(start_probability)
        {
            self.stop_minorities();
        }
    }

    /// Called when machine `index` is the first to report an entry as committed.
    pub(crate) fn draw_power_loss(&mut self, index: MachineIndex) {
        let is_frequent = self.options.planted_bug == Some(PlantedBug::ForgetLock) || self.options.favors_rare_faults;
        let probability = POWER_LOSS_PROBABILITY * if is_frequent { 20.0 } else { 1.0 };
        if self.script.is_none() && self.is_fault_phase() && self.rng.random_bool(probability) {
            self.schedule(Duration::ZERO, Timer::PowerLoss { committer: index });
        }
    }

    /// Only their locks keep the other validators from deciding another block.
    pub(crate) fn restart_without_committer(&mut self, committer: MachineIndex) {
        if self.rollback.is_some() {
            return;
        }
        self.trace(committer, format_args!("FAULT power loss everywhere, and this machine returns last"));
        self.statistics.fault_count += 1;
        for index in 0..self.machines.len() {
            self.stop_process(index, true);
            let delay = draw_milliseconds(&mut self.rng, 10..1000);
            self.schedule(delay, Timer::Repair(Repair::Machine(index)));
        }
        let phase_end_time = self.now + draw_milliseconds(&mut self.rng, 5000..10_000);
        let absent_machines = BTreeSet::from([committer]);
        self.rollback = Some(Rollback { absent_machines, is_worst_case: false, phase_end_time, next_phase: None });
    }

    fn stop_minorities(&mut self) {
        let (mut absent_machines, mut restored_machines, mut holders) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
        let has_small_quorum = self.options.planted_bug == Some(PlantedBug::SmallQuorum);
        let is_worst_case = has_small_quorum || self.rng.random_bool(WORST_CASE_PROBABILITY);
        for stage_index in 0..self.consensus.ledger.get_stage_count() {
            let mut replicas = self.list_vetted_replicas(stage_index);
            replicas.shuffle(&mut self.rng);
            absent_machines.extend(replicas.drain(..replicas.len().saturating_sub(1) / 2));
            restored_machines.extend(replicas.pop().filter(|_| is_worst_case || self.rng.random_bool(0.85)));
            holders.extend(replicas.into_iter().filter(|_| is_worst_case || self.rng.random_bool(0.85)));
        }
        restored_machines.shuffle(&mut self.rng);
        if has_small_quorum {
            let missing_count = self.consensus.ledger.get_committee().get_quorum() - absent_machines.len();
            let further_machines = std::iter::from_fn(|| holders.pop_first());
            restored_machines.extend(further_machines.take(missing_count.saturating_sub(restored_machines.len())));
        } else {
            holders.extend(restored_machines.drain(self.count_tolerated_disks().min(restored_machines.len())..));
        }
        self.trace(0, format_args!("FAULT machines {absent_machines:?} miss the next saves"));
        absent_machines.iter().for_each(|index| self.stop_process(*index, true));
        for index in &restored_machines {
            self.machines[*index].backup = Some(self.machines[*index].create_backup());
        }
        let phase_end_time = self.now + draw_milliseconds(&mut self.rng, 1000..7000);
        self.rollback = Some(Rollback {
            absent_machines,
            is_worst_case,
            phase_end_time,
            next_phase: Some((restored_machines, holders)),
        });
    }

    fn restore_old_disks(
        &mut self,
        restored_machines: &[MachineIndex],
        holders: BTreeSet<MachineIndex>,
        is_worst_case: bool,
    ) {
        self.trace(0, format_args!("FAULT machines {restored_machines:?} get old disks while {holders:?} are absent"));
        self.statistics.fault_count += 1;
        let (is_whole_cluster, is_power_loss) = (is_worst_case || self.rng.random_bool(0.8), self.rng.random());
        for index in (0..self.machines.len()).filter(|index| is_whole_cluster || holders.contains(index)) {
            self.stop_process(index, is_power_loss);
        }
        self.statistics.old_disk_restart_count += 1;
        for &index in restored_machines {
            match self.machines[index].backup.clone() {
                Some(backup) if self.options.planted_bug == Some(PlantedBug::SmallQuorum) => {
                    self.machines[index].disk = backup
                }
                _ => self.damage_disk(index, Fault::OldDisk),
            }
        }
        let phase_end_time = self.now + draw_milliseconds(&mut self.rng, 7000..14_000);
        self.rollback = Some(Rollback { absent_machines: holders, is_worst_case, phase_end_time, next_phase: None });
    }
}
