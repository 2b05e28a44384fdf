//! P5: with a majority of every stage, rotation finishes and training continues.

use std::time::Duration;

use shapeshift_protocol::Ledger;

use super::{Checkers, Promise};
use crate::world::World;

/// Covers the quarantine of a broken link, but not the longest eviction timeout, so progress cannot rely on eviction.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);
const REQUIRED_ROTATION_COUNT: u64 = 2;
const REQUIRED_STEP_COUNT: u64 = 5;

pub(super) struct LivenessGoal {
    deadline: Duration,
    rotation_count: u64,
    saved_step: u64,
}

impl Checkers {
    /// After a rollback to `step`, the required steps count from there. The deadline stays.
    pub(super) fn reset_step_goal(&mut self, step: u64) {
        self.liveness_goal.iter_mut().for_each(|goal| goal.saved_step = step + REQUIRED_STEP_COUNT);
    }

    pub fn restart_liveness_check(&mut self, ledger: &Ledger, now: Duration) {
        self.liveness_goal = Some(LivenessGoal {
            deadline: now + LIVENESS_TIMEOUT,
            rotation_count: ledger.rotation_count + REQUIRED_ROTATION_COUNT,
            saved_step: ledger.get_saved_step() + REQUIRED_STEP_COUNT,
        });
    }
}

impl World {
    pub(super) fn check_progress(&mut self) {
        let Some(goal) = &self.checkers.liveness_goal else { return };
        let ledger = &self.consensus.ledger;
        self.checkers.is_liveness_shown = self.faults.dead_machines.is_some()
            && ledger.rotation_count >= goal.rotation_count
            && ledger.get_saved_step() >= goal.saved_step.min(ledger.total_steps);
        if self.now > goal.deadline {
            let description = format!(
                "step {} and rotation {} were not reached; saved {:?}, rotation {:?}",
                goal.saved_step,
                goal.rotation_count,
                ledger.get_saved_position(),
                ledger.rotation.as_ref().map(|rotation| (rotation.epoch, rotation.after_step)),
            );
            for (index, machine) in self.machines.iter().enumerate() {
                let status = machine.process.as_ref().map(|process| process.node.get_status());
                let summary =
                    status.map(|status| (status.ledger_index, status.held_position, status.is_lead, status.activity));
                self.trace(index, format_args!("damaged: {}, status: {summary:?}", machine.has_damaged_disk));
            }
            self.report_violation(Promise::Progress, description);
        }
    }
}
