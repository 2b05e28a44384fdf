//! A rolling upgrade: a run starts in an older protocol version, and its machines get the newest build amid the faults.

use rand::Rng;
use rand::seq::IteratorRandom;
use shapeshift_protocol::feature::PROTOCOL_VERSION;

use crate::faults::Repair;
use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::{Timer, World};

/// The probability that one machine is upgraded in one world tick.
const UPGRADE_PROBABILITY: f64 = 0.05;

impl World {
    pub(crate) fn advance_upgrade(&mut self) {
        let outdated =
            (0..self.machines.len()).filter(|index| self.machines[*index].max_protocol_version < PROTOCOL_VERSION);
        if self.consensus.ledger.saved.is_some()
            && self.rng.random_bool(UPGRADE_PROBABILITY)
            && let Some(index) = outdated.choose(&mut self.rng)
        {
            self.upgrade_machine(index);
        }
    }

    pub(crate) fn upgrade_machine(&mut self, index: MachineIndex) {
        self.trace(index, format_args!("upgraded"));
        self.stop_process(index, false);
        self.machines[index].max_protocol_version = PROTOCOL_VERSION;
        let delay = draw_milliseconds(&mut self.rng, 10..500);
        self.schedule(delay, Timer::Repair(Repair::Machine(index)));
    }
}
