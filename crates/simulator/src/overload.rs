//! Many machines that become slow at once, while every round trip doubles.

use rand::Rng;

use crate::faults::Repair;
use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::{Timer, World};

impl World {
    pub(crate) fn start_overload(&mut self) {
        if self.network.one_way_delay != self.scenario.one_way_delay {
            return;
        }
        self.network.one_way_delay *= 2;
        let (fraction, mut slowdowns) = (self.rng.random_range(0.3..1.0), Vec::new());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let slowdown = if self.rng.random_bool(fraction) { self.rng.random_range(10..150) } else { 1 };
            machine.job_duration *= slowdown;
            slowdowns.push((index, slowdown));
        }
        let duration = draw_milliseconds(&mut self.rng, 2000..15_000);
        self.schedule(duration, Timer::Repair(Repair::Overload(slowdowns)));
    }

    pub(crate) fn end_overload(&mut self, slowdowns: Vec<(MachineIndex, u32)>) {
        self.network.one_way_delay = self.scenario.one_way_delay;
        slowdowns.into_iter().for_each(|(index, slowdown)| self.machines[index].job_duration /= slowdown);
    }
}
