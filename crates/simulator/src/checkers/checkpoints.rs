//! A complete checkpoint is on two disks of every stage, and a rollback restores exactly a version that was saved.

use shapeshift_protocol::ledger::checkpoints::CheckpointCommand;

use super::Promise;
use crate::world::World;

impl World {
    pub(super) fn check_checkpoint_command(&mut self, command: &CheckpointCommand) {
        match command {
            CheckpointCommand::ReportFiles { .. } => self.check_complete_checkpoints(),
            CheckpointCommand::CompleteRollback { .. } => self.check_rollback(),
            CheckpointCommand::ReportLostPin { .. }
            | CheckpointCommand::ReportCheck { .. }
            | CheckpointCommand::ReportLostVersion { .. } => {}
        }
    }

    /// A disk that a fault has damaged counts, because its node may not know of that.
    fn check_complete_checkpoints(&mut self) {
        for checkpoint in self.consensus.ledger.checkpoints.retained.clone() {
            if !checkpoint.is_complete || !self.checkers.complete_checkpoints.insert(checkpoint.saved.position) {
                continue;
            }
            for stage_index in 0..checkpoint.saved.stages.len() {
                let version = checkpoint.get_version(stage_index);
                let copies = (0..self.machines.len()).filter(|&index| {
                    self.machines[index].stage_index == Some(stage_index)
                        && (self.machines[index].had_damaged_disk
                            || self.restore_after_power_loss(index, version).is_some())
                });
                if copies.take(2).count() < 2 {
                    let description = format!("stage {stage_index} lacks two copies of the checkpoint {version:?}");
                    self.report_violation(Promise::Durability, description);
                }
            }
        }
    }

    fn check_rollback(&mut self) {
        let Some(saved) = self.consensus.ledger.saved.clone() else { return };
        let original = self.checkers.saved_models.iter().find(|(position, stages)| {
            let digests = saved.stages.iter().map(|stage| stage.digest.0);
            position.step == saved.position.step && stages.iter().map(|stage| stage.get_digest()).eq(digests)
        });
        let is_new_epoch = self.checkers.saved_models.keys().all(|position| position.epoch < saved.position.epoch);
        let Some((_, stages)) = original.filter(|_| is_new_epoch) else {
            let description = format!("the rollback to {:?} reuses an epoch or was never saved", saved.position);
            return self.report_violation(Promise::Consistency, description);
        };
        self.checkers.saved_models.insert(saved.position, stages.clone());
        self.checkers.reset_step_goal(saved.position.step);
        self.statistics.checkpoint_rollback_count += 1;
        (0..saved.stages.len()).for_each(|stage_index| self.check_saved_copy(stage_index, "the rollback"));
    }
}
