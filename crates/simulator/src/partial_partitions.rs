//! Minorities that keep running in the liveness phase, with arbitrary links cut for good.
//!
//! Such a machine can hold a role that it cannot fill, which a dead one cannot.

use std::collections::BTreeSet;

use rand::Rng;

use crate::machine::MachineIndex;
use crate::world::World;

const PARTIAL_PARTITION_PROBABILITY: f64 = 0.4;

impl World {
    /// Cuts links of the machines in `minorities` in some runs, and returns whether it did.
    pub(crate) fn cut_minority_links(&mut self, minorities: &BTreeSet<MachineIndex>) -> bool {
        if self.scenario.loses_majorities
            || self.options.crashes_recovery_voters
            || !(self.rng.random_bool(PARTIAL_PARTITION_PROBABILITY) || self.options.favors_rare_faults)
        {
            return false;
        }
        for &index in minorities {
            // An index beyond the last stage cuts off no whole stage.
            let cut_stage = self.rng.random_range(1..=self.consensus.ledger.get_stage_count());
            let probability = if self.rng.random() { 0.0 } else { self.rng.random_range(0.1..0.7) };
            for (peer, machine) in self.machines.iter().enumerate().filter(|(peer, _)| *peer != index) {
                if machine.stage_index == Some(cut_stage) || self.rng.random_bool(probability) {
                    self.faults.lasting_cuts.push((index, peer));
                }
            }
        }
        self.statistics.partial_partition_count += 1;
        self.trace(0, format_args!("the links {:?} stay cut", self.faults.lasting_cuts));
        true
    }

    /// Restores the links of the machines that no longer belong to a minority, and keeps the others cut.
    pub(crate) fn apply_lasting_cuts(&mut self) {
        let Some(minorities) = &self.faults.dead_machines else { return };
        let cuts = self.faults.lasting_cuts.iter().filter(|(index, _)| minorities.contains(index));
        self.network.broken_links = cuts.map(|&(index, peer)| (index.min(peer), index.max(peer))).collect();
    }
}
