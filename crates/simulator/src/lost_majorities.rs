//! Stage 0 and some other stages permanently lose their majorities, and the founders recover the run.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::SliceRandom;
use shapeshift_protocol::Ledger;

use crate::machine::MachineIndex;
use crate::recoveries::Recovery;
use crate::world::World;

impl World {
    /// Returns the stage's vetted replicas in a random order that begins with a holder of the saved version, if one exists.
    pub(crate) fn shuffle_replicas_after_holder(&mut self, stage_index: usize) -> Option<Vec<MachineIndex>> {
        let version = self.consensus.ledger.get_saved_version(stage_index)?;
        let mut replicas = self.list_vetted_replicas(stage_index);
        replicas.shuffle(&mut self.rng);
        let holder_index =
            replicas.iter().position(|index| self.restore_after_power_loss(*index, version).is_some())?;
        replicas.swap(0, holder_index);
        Some(replicas)
    }

    /// Returns the machines to destroy, which exclude one holder of the saved version in each stage. Returns `None`
    /// while the voters are changing.
    pub(crate) fn select_lost_majorities(&mut self) -> Option<BTreeSet<MachineIndex>> {
        if self.consensus.voters != BTreeSet::from_iter(self.list_vetted_replicas(0)) {
            return None;
        }
        let (mut lost_machines, mut survivors) = (BTreeSet::new(), Vec::new());
        for stage_index in 0..self.consensus.ledger.get_stage_count() {
            let mut replicas = self.shuffle_replicas_after_holder(stage_index)?;
            if stage_index == 0 || (!self.options.crashes_recovery_voters && self.rng.random_bool(0.7)) {
                lost_machines.extend(replicas.split_off(self.rng.random_range(1..=replicas.len() / 2)));
            }
            survivors.push(replicas);
        }
        let get_position = |index| (index, self.get_node_ledger(index).and_then(Ledger::get_saved_position));
        let witnessed_positions = survivors.into_iter().flatten().map(get_position).collect();
        self.faults.recovery = Some(Recovery::after_loss(witnessed_positions));
        Some(lost_machines)
    }

    /// Lost voters that return may commit a save that was proposed before the loss, and a survivor may delete a copy
    /// that it never voted for. If only lost machines have a stage of the saved version, a holder returns too, because
    /// the fault must leave one in each stage.
    pub(crate) fn revive_last_holders(&mut self) {
        let ledger = &self.consensus.ledger;
        let Some(dead_machines) = &self.faults.dead_machines else { return };
        if self.faults.recovery.is_none() || ledger.get_generation_number() > 0 {
            return;
        }
        // Reading a disk draws random numbers, which must not change the rest of the seed.
        let (mut dead_machines, rng) = (dead_machines.clone(), self.rng.clone());
        for stage_index in 0..ledger.get_stage_count() {
            let Some(version) = self.consensus.ledger.get_saved_version(stage_index) else { continue };
            let mut holders = self.list_vetted_replicas(stage_index);
            holders.retain(|index| self.restore_after_power_loss(*index, version).is_some());
            if let Some(index) = holders.first().filter(|_| holders.iter().all(|index| dead_machines.contains(index))) {
                dead_machines.remove(index);
                self.trace(*index, format_args!("the last holder returns"));
            }
        }
        (self.faults.dead_machines, self.rng) = (Some(dead_machines), rng);
    }
}
