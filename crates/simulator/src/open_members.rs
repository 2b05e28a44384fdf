//! Open identities that outnumber a stage's vetted replicas, outlast them for a while, and then vanish together.

use rand::Rng;
use shapeshift_protocol::SecretKey;
use shapeshift_storage::MemoryFileSystem;

use crate::faults::Repair;
use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::{Timer, World};

impl World {
    /// This does not ask the ledger, whose rule is under test.
    pub(crate) fn is_vetted(&self, index: MachineIndex) -> bool {
        !self.scenario.open_identities.contains(&self.machines[index].public_key)
    }

    pub(crate) fn list_open_machines(&self) -> Vec<MachineIndex> {
        (0..self.machines.len()).filter(|index| !self.is_vetted(*index)).collect()
    }

    /// Omits an operator's machines that do not vote.
    pub(crate) fn list_vetted_replicas(&self, stage_index: usize) -> Vec<MachineIndex> {
        let ledger = &self.consensus.ledger;
        let replicas = ledger.replicas[stage_index].iter();
        let replicas = replicas.filter(|id| ledger.is_quorum_replica(**id) || !ledger.is_quorum_member(**id));
        let replicas = replicas.map(|replica| self.machine_indices[&ledger.members[replica].public_key]);
        replicas.filter(|index| self.is_vetted(*index)).collect()
    }

    pub(crate) fn add_joiner(&mut self, is_vetted: bool) {
        let secret_key = SecretKey::from_bytes(self.rng.random());
        self.scenario.open_identities.extend((!is_vetted).then(|| secret_key.get_public_key()));
        self.add_machine(secret_key);
    }

    /// Pauses the vetted replicas of the unguarded stage. When they continue, every open member loses its disk.
    pub(crate) fn isolate_open_members(&mut self) {
        let vetted_replicas = self.list_vetted_replicas(self.scenario.unguarded_stage_index);
        let replica_count = self.consensus.ledger.replicas[self.scenario.unguarded_stage_index].len();
        self.statistics.open_majority_count += u64::from(replica_count > 2 * vetted_replicas.len());
        let duration = draw_milliseconds(&mut self.rng, 1000..10_000);
        self.schedule(duration, Timer::Repair(Repair::OpenMembers));
        for index in vetted_replicas {
            self.pause_process(index);
            self.schedule(duration, Timer::Repair(Repair::Machine(index)));
        }
    }

    pub(crate) fn wipe_open_members(&mut self) {
        for index in self.list_open_machines() {
            self.stop_process(index, true);
            self.machines[index].disk = MemoryFileSystem::new();
            let duration = draw_milliseconds(&mut self.rng, 10..6000);
            self.schedule(duration, Timer::Repair(Repair::Machine(index)));
        }
    }
}
