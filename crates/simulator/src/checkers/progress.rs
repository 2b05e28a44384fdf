//! P5: with a majority of every stage, rotation finishes and training continues. With two thirds of the validators,
//! admission does too.

use std::time::Duration;

use shapeshift_protocol::ledger::committee::list_keys;
use shapeshift_protocol::{Ledger, PublicKey};

use super::{Checkers, Promise};
use crate::machine::MachineIndex;
use crate::world::World;

/// Covers the quarantine of a broken link, but not the longest eviction timeout, so progress cannot rely on eviction.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);
const REQUIRED_ROTATION_COUNT: u64 = 2;
const REQUIRED_STEP_COUNT: u64 = 5;

pub(super) struct LivenessGoal {
    deadline: Duration,
    rotation_count: u64,
    saved_step: u64,
    /// The volunteer that must become a replica, which is invited after those steps and rotations.
    joiner: Option<MachineIndex>,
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
            joiner: None,
        });
    }
}

impl World {
    /// Whether the machines that the liveness phase has left can ratify an admission. Deleted ones are no excuse.
    fn requires_admission(&self) -> bool {
        let (ledger, faults) = (&self.consensus.ledger, &self.faults);
        let is_dead = |key: &PublicKey| faults.dead_machines.iter().any(|it| it.contains(&self.machine_indices[key]));
        let current = (ledger.get_committee(), list_keys(&ledger.get_committee()).collect());
        let mut committees = ledger.ratifications.list_signing_committees().into_iter().chain([current]);
        faults.recovery.is_none()
            && faults.lasting_cuts.is_empty()
            && committees.all(|(committee, missing_signers)| {
                3 * missing_signers.into_iter().filter(is_dead).count() < committee.get_validators().len()
            })
    }

    pub(super) fn check_progress(&mut self) {
        let Some(goal) = &self.checkers.liveness_goal else { return };
        let ledger = &self.consensus.ledger;
        let has_trained = self.faults.dead_machines.is_some()
            && ledger.rotation_count >= goal.rotation_count
            && ledger.get_saved_step() >= goal.saved_step.min(ledger.total_steps);
        if has_trained && goal.joiner.is_none() && self.requires_admission() {
            let (deadline, joiner) = (self.now + LIVENESS_TIMEOUT, Some(self.machines.len()));
            self.checkers.liveness_goal = Some(LivenessGoal { deadline, joiner, ..*goal });
            self.statistics.final_admission_count += 1;
            return self.add_joiner(true);
        }
        let is_admitted = |index: MachineIndex| {
            ledger.find_member_id(&self.machines[index].public_key).is_some_and(|member_id| ledger.is_live(member_id))
        };
        self.checkers.is_liveness_shown = has_trained && goal.joiner.is_none_or(is_admitted);
        if self.now > goal.deadline {
            let description = match goal.joiner.filter(|_| has_trained) {
                Some(index) => format!("machine {index} has not become a replica"),
                None => format!(
                    "step {} and rotation {} were not reached; saved {:?}, rotation {:?}",
                    goal.saved_step,
                    goal.rotation_count,
                    ledger.get_saved_position(),
                    ledger.rotation.as_ref().map(|rotation| (rotation.epoch, rotation.after_step)),
                ),
            };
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
