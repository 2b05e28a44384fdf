//! A recovery's voter crashes at any point, and the lost voters may return while it is down.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::machine::MachineIndex;
use crate::scenario::draw_milliseconds;
use crate::world::World;

const CRASH_PROBABILITY: f64 = 0.6;
const RETURN_PROBABILITY: f64 = 0.7;

/// The one crash of a recovery.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum VoterCrash {
    /// No crash is planned, or it is over.
    #[default]
    None,
    AtTime(Duration),
    /// The first voter crashes with the new generation's ledger, before any peer has that.
    AtGenerationStart,
    Down {
        index: MachineIndex,
        restart_time: Duration,
    },
}

impl World {
    pub(crate) fn draw_voter_crash(&mut self) -> VoterCrash {
        if !self.draw_crash_event(CRASH_PROBABILITY) {
            VoterCrash::None
        } else if self.rng.random() {
            VoterCrash::AtGenerationStart
        } else {
            VoterCrash::AtTime(self.now + draw_milliseconds(&mut self.rng, 0..16_000))
        }
    }

    fn draw_crash_event(&mut self, probability: f64) -> bool {
        self.options.crashes_recovery_voters || self.rng.random_bool(probability)
    }

    pub(crate) fn is_crashed_voter(&self, machine_index: MachineIndex) -> bool {
        matches!(self.faults.voter_crash, VoterCrash::Down { index, .. } if index == machine_index)
    }

    /// `voters` are those that the founders have named last.
    pub(crate) fn advance_voter_crash(&mut self, voters: &[MachineIndex]) {
        let ledger = &self.consensus.ledger;
        // The checkers cannot return to a generation, so the new one must first be on a disk.
        let is_starting = ledger.get_generation_number() > 0 && ledger.index == ledger.get_generation().first_index;
        match self.faults.voter_crash {
            VoterCrash::AtTime(time) if self.now >= time && !is_starting => {
                if let Some(index) = voters.choose(&mut self.rng) {
                    self.crash_voter(*index);
                }
            }
            VoterCrash::Down { restart_time, .. } if self.now >= restart_time => {
                self.faults.voter_crash = VoterCrash::None;
                self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
            }
            _ => {}
        }
    }

    pub(crate) fn crash_voter(&mut self, index: MachineIndex) {
        self.trace(index, format_args!("FAULT a voter of the recovery crashes"));
        self.statistics.recovery_crash_count += 1;
        if let Some(process) = self.machines[index].process.as_mut().filter(|_| self.rng.random_bool(0.8)) {
            process.storage_queue.drain(..).for_each(|(_, request)| _ = process.store.execute_request(&request));
        }
        self.stop_process(index, true);
        self.drop_unsynced_saves(index);
        let restart_time = self.now + draw_milliseconds(&mut self.rng, 100..25_000);
        self.faults.voter_crash = VoterCrash::Down { index, restart_time };
        if self.faults.dead_machines.is_some()
            && self.draw_crash_event(RETURN_PROBABILITY)
            && let Some(dead_machines) = &mut self.faults.dead_machines
        {
            dead_machines.retain(|index| self.machines[*index].stage_index != Some(0));
        }
        self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
    }
}
