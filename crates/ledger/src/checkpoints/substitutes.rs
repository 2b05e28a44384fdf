//! A checked checkpoint answers while the served version is lost or absent (`journal/checked-versions.md`).

use super::Checkpoint;
use crate::Ledger;
use crate::version::Position;

impl Ledger {
    /// Returns the newest checked checkpoint of the present timeline that every stage holds.
    fn find_substitute(&self) -> Option<Position> {
        let is_usable = |it: &&Checkpoint| it.can_answer() && self.is_checkpoint_held(it.saved.position);
        self.checkpoints.list_ancestors().rfind(is_usable).map(|checkpoint| checkpoint.saved.position)
    }

    /// Whether a report that the served version is lost or absent would make a checkpoint answer.
    pub fn accepts_lost_version_report(&self) -> bool {
        let state = &self.checkpoints;
        self.get_served_position() != self.get_saved_position()
            && state.get_served_checkpoint().is_none()
            && state.divergence.is_none()
            && self.find_substitute().is_some()
    }

    pub(super) fn record_lost_version(&mut self, position: Option<Position>) {
        if position == self.get_served_position() && self.accepts_lost_version_report() {
            self.checkpoints.checks.serve_substitute(self.find_substitute());
        }
    }

    /// Selects another checkpoint once some stage has no holder of the one that answers.
    pub(super) fn replace_lost_served_checkpoint(&mut self) {
        let Some(served) = self.checkpoints.get_served_checkpoint() else { return };
        if self.is_checkpoint_held(served.saved.position) || self.awaits_upgrade() {
            return;
        }
        let best_position = self.find_best_checkpoint().filter(|position| self.is_checkpoint_held(*position));
        let (substitute, state) = (self.find_substitute(), &mut self.checkpoints);
        let (served_position, replacement) = match &mut state.divergence {
            Some(divergence) => (&mut divergence.served_position, best_position),
            None if state.fallback_position.is_some() => (&mut state.fallback_position, best_position),
            None => (&mut state.checks.baseline_position, substitute),
        };
        *served_position = replacement.or(*served_position);
    }

    /// Whether `resume` accepts the unchecked saved version although no loss has spiked: its losses have no baseline, or
    /// training has ended and only a substitute can answer.
    pub(super) fn awaits_acceptance(&self) -> bool {
        let has_ended = !self.is_paused && self.get_saved_step() >= self.total_steps;
        let lacks_version = self.get_served_position().is_none() || self.checkpoints.serves_substitute();
        self.exceeds_previous_limit()
            || (has_ended && lacks_version && !self.checkpoints.awaits_baseline() && !self.awaits_upgrade())
    }
}
