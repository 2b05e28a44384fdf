//! With `Options::deletes_leavers`, nodes leave, pause and are removed, disks hang, and every machine that was permitted to
//! go is deleted. The run must then restore, commit and admit without those machines.

use std::time::Duration;

use rand::Rng;
use shapeshift_protocol::Input;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::version::Version;
use shapeshift_storage::MemoryFileSystem;

use crate::checkers::Promise;
use crate::machine::MachineIndex;
use crate::world::World;

const HUNG_WRITE_DURATION: Duration = Duration::from_secs(1_000_000);
/// A removal gives up the copies of a target that is silent for the eviction timeout, so no fault may last that long.
const MIN_REMOVAL_TIMEOUT: Duration = Duration::from_secs(300);
const JOIN_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Departures {
    /// With each machine's usual duration of a write.
    hung_machines: Vec<(MachineIndex, Duration)>,
    pub removal_targets: Vec<MachineIndex>,
    join_time: Duration,
}

impl World {
    /// Accompanies every random fault, so that the departure meets a ledger which does not show that fault yet.
    pub(crate) fn inject_departures(&mut self) {
        for _ in 0..self.rng.random_range(1..=3) {
            let index = self.rng.random_range(0..self.machines.len());
            let (machine, config) = (&self.machines[index], &self.scenario.genesis.config);
            match self.rng.random_range(0..10) {
                _ if machine.is_retired || machine.write_duration >= HUNG_WRITE_DURATION => {}
                0 => {
                    self.trace(index, format_args!("FAULT the disk hangs"));
                    let duration = std::mem::replace(&mut self.machines[index].write_duration, HUNG_WRITE_DURATION);
                    self.faults.departures.hung_machines.push((index, duration));
                }
                1..=4 if config.membership.eviction_timeout >= MIN_REMOVAL_TIMEOUT && machine.stage_index.is_some() => {
                    self.trace(index, format_args!("FAULT the founders remove this machine"));
                    let action = FounderAction::RemoveIdentity(machine.public_key);
                    self.faults.departures.removal_targets.push(index);
                    self.submit_proposal(self.consensus.leader.unwrap_or(index), action);
                }
                5 | 6 => self.request_departure(index, Input::Pause),
                _ => self.request_departure(index, Input::Leave),
            }
        }
    }

    /// Whether a running or stopped machine of the stage other than `index` could restore `version`.
    pub(crate) fn has_other_copy(&mut self, index: MachineIndex, version: Version) -> bool {
        let stage_index = self.machines[index].stage_index;
        (0..self.machines.len()).any(|other| {
            (other != index && self.machines[other].stage_index == stage_index && self.is_vetted(other))
                && self.restore_after_power_loss(other, version).is_some()
        })
    }

    /// Deletes a machine that has left or was removed, which must not have had the last copy of anything.
    pub(crate) fn delete_machine(&mut self, index: MachineIndex) {
        self.trace(index, format_args!("the machine is deleted"));
        let (ledger, mut versions) = (&self.consensus.ledger, Vec::new());
        if let Some(stage_index) = self.machines[index].stage_index {
            let checkpoints = ledger.checkpoints.retained.iter().filter(|checkpoint| checkpoint.is_complete);
            versions
                .extend(checkpoints.map(|it| it.get_version(stage_index)).chain(ledger.get_saved_version(stage_index)));
        }
        for version in versions {
            if self.restore_after_power_loss(index, version).is_some() && !self.has_other_copy(index, version) {
                self.report_violation(
                    Promise::Durability,
                    format!("machine {index} has left with the last {version:?}"),
                );
            }
        }
        self.retire_machine(index);
        self.machines[index].disk = MemoryFileSystem::new();
        self.statistics.deleted_machine_count += 1;
        self.statistics.removal_count += u64::from(self.faults.departures.removal_targets.contains(&index));
    }

    /// Ends the fault phase with a power loss everywhere, so that the run depends on the remaining disks.
    pub(crate) fn restart_remaining_machines(&mut self) {
        for (index, duration) in std::mem::take(&mut self.faults.departures.hung_machines) {
            self.machines[index].write_duration = duration;
        }
        (0..self.machines.len()).for_each(|index| self.stop_process(index, true));
        // A forming run needs a volunteer for each of its slots.
        for index in 0..self.machines.len() {
            if self.consensus.ledger.saved.is_none() && self.machines[index].is_retired && self.is_vetted(index) {
                self.add_joiner(true);
            }
        }
    }

    /// Invites a volunteer while a stage lacks its quorum, as the founders would after a removal.
    pub(crate) fn replace_deleted_machines(&mut self) {
        let ledger = &self.consensus.ledger;
        if ledger.saved.is_none() || (0..ledger.get_stage_count()).all(|index| ledger.has_available_quorum(index)) {
            self.faults.departures.join_time = self.now + JOIN_INTERVAL;
        } else if self.now >= self.faults.departures.join_time {
            self.faults.departures.join_time = self.now + JOIN_INTERVAL;
            self.add_joiner(true);
        }
    }
}
