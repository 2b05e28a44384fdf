//! A sequence of faults that invites a rollback, which independent random faults would almost never produce.
//!
//! A minority of every stage is absent while the rest trains. Then one of the rest gets an old disk, and the other
//! holders of the newest saves are absent while the old disks meet the minority. In some sequences all witnesses are
//! absent at first, so that entries commit which the restart may lose.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, read_stored_index};
use shapeshift_storage::{FileSystem, read_contents};

use crate::PlantedBug;
use crate::faults::{Fault, Repair};
use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::{Timer, World};

/// The probability that a sequence starts in one world tick.
const START_PROBABILITY: f64 = 0.0005;
/// Independent draws would seldom meet all the conditions under which a bare majority could roll back.
const WORST_CASE_PROBABILITY: f64 = 0.7;

/// The state of the sequence in progress.
pub(crate) struct Rollback {
    /// No repair starts these machines before `phase_end_time`.
    pub absent_machines: BTreeSet<MachineIndex>,
    /// Every stage gets an old disk, all other holders are absent, and the whole cluster restarts.
    is_worst_case: bool,
    phase_end_time: Duration,
    /// The machines that get an old disk, and those that are absent afterwards. `None` in the second phase.
    next_phase: Option<(Vec<MachineIndex>, BTreeSet<MachineIndex>)>,
}

impl World {
    /// Starts a sequence only if `may_start`.
    pub(crate) fn advance_rollback(&mut self, may_start: bool) {
        let is_frequent = self.options.planted_bug == Some(PlantedBug::TrustBareMajority)
            || self.options.targets_unconfirmed_entries()
            || self.options.favors_rare_faults;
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

    fn stop_minorities(&mut self) {
        let (mut absent_machines, mut restored_machines, mut holders) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
        // A planted bug gets the kind of sequence that can expose it.
        let (stops_witnesses, is_worst_case) = match self.options.planted_bug {
            _ if self.options.targets_unconfirmed_entries() => (true, true),
            Some(PlantedBug::TrustBareMajority) => (false, true),
            _ if self.rng.random_bool(0.25) => (true, false),
            _ => (false, self.rng.random_bool(WORST_CASE_PROBABILITY)),
        };
        for stage_index in 0..self.consensus.ledger.get_stage_count() {
            let mut replicas = self.list_vetted_replicas(stage_index);
            if stops_witnesses && stage_index > 0 {
                absent_machines.extend(replicas);
                continue;
            }
            replicas.shuffle(&mut self.rng);
            absent_machines.extend(replicas.drain(..replicas.len().saturating_sub(1) / 2));
            restored_machines.extend(replicas.pop().filter(|_| is_worst_case || self.rng.random_bool(0.85)));
            holders.extend(replicas.into_iter().filter(|_| is_worst_case || self.rng.random_bool(0.85)));
        }
        self.trace(0, format_args!("FAULT machines {absent_machines:?} miss the next saves"));
        absent_machines.iter().for_each(|index| self.stop_process(*index, true));
        for index in &restored_machines {
            self.machines[*index].backup = Some(self.machines[*index].create_backup());
        }
        // The remaining voters may need an election before they commit an entry that the restart can lose.
        let min_duration_ms = if self.options.targets_unconfirmed_entries() { 5000 } else { 1000 };
        let phase_end_time = self.now + draw_milliseconds(&mut self.rng, min_duration_ms..7000);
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
        restored_machines.iter().for_each(|index| self.damage_disk(*index, Fault::OldDisk));
        let phase_end_time = self.now + draw_milliseconds(&mut self.rng, 7000..14_000);
        self.rollback = Some(Rollback { absent_machines: holders, is_worst_case, phase_end_time, next_phase: None });
    }

    /// Returns the newest index that a majority of every stage but the first has synced.
    pub(crate) fn find_witnessed_index(&mut self) -> u64 {
        let mut witnessed_index = u64::MAX;
        for stage_index in 1..self.consensus.ledger.get_stage_count() {
            let replicas = self.list_vetted_replicas(stage_index).into_iter();
            let mut indices: Vec<_> = replicas.map(|index| self.read_synced_ledger_index(index).unwrap_or(0)).collect();
            indices.sort_unstable();
            witnessed_index = witnessed_index.min(*indices.get(indices.len().saturating_sub(1) / 2).unwrap_or(&0));
        }
        witnessed_index
    }

    /// Syncs the machine's ledger first, as its kernel may at any time.
    fn read_synced_ledger_index(&mut self, index: MachineIndex) -> Option<u64> {
        let disk = &mut self.machines[index].disk;
        disk.sync_file(LEDGER_LOG_NAME).ok()?;
        read_stored_index(&read_contents(disk).ok()?.into()).ok()?
    }
}
