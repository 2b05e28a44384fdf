//! The conversion of checkpoints that release 0.3.0 has stored after rollbacks. No fixture has a rollback.

use super::*;
use crate::LedgerConverter;
use crate::amendments::{Mixture, ScheduledChange};

impl TestRun {
    /// Rolls back as 0.3.0 does: it abandons the checkpoints after the target in `retained`, moves them to the front,
    /// and records no skipped batches in the target.
    fn roll_back_with_released_rules(&mut self, step: u64, skipped_step_count: u64) {
        self.begin_released_rollback(step, skipped_step_count);
        self.report_files();
        let CheckpointState { mut retained, rollback, .. } = self.ledger.checkpoints.clone();
        let target_position = rollback.unwrap().position;
        let index = retained.iter().position(|checkpoint| checkpoint.saved.position == target_position).unwrap();
        for (offset, checkpoint) in retained[index..].iter_mut().enumerate() {
            checkpoint.is_abandoned = offset > 0;
        }
        retained.rotate_left(index + 1);
        self.complete_rollback();
        (self.ledger.checkpoints.retained, self.ledger.checkpoints.replaced_position) = (retained, None);
    }

    /// 0.3.0 records no proposal ID, and makes a superseded target periodic at once.
    fn begin_released_rollback(&mut self, step: u64, skipped_step_count: u64) {
        self.execute_action(FounderAction::RollBack { step, skipped_step_count }).unwrap();
        let CheckpointState { retained, rollback, .. } = &mut self.ledger.checkpoints;
        let rollback = rollback.as_mut().unwrap();
        rollback.proposal_id = None;
        let target = retained.iter_mut().find(|checkpoint| checkpoint.saved.position == rollback.position).unwrap();
        if target.kind == CheckpointKind::Superseded {
            target.kind = CheckpointKind::Periodic;
        }
    }

    /// Removes the `ancestors`, which 0.3.0 does not store, and converts the checkpoints as the migration does.
    fn convert_released_checkpoints(&mut self) {
        self.ledger.checkpoints.retained.iter_mut().for_each(|checkpoint| checkpoint.ancestors.clear());
        let mut converter = LedgerConverter(&mut self.ledger);
        converter.infer_checkpoint_ancestors();
        converter.convert_skipped_batches();
        self.ledger = Ledger::from_bytes(&self.ledger.to_bytes()).unwrap();
    }
}

#[test]
fn conversion_keeps_checkpoints_and_a_pending_rollback() {
    let mut run = TestRun::new(8);
    for step in [6, 14] {
        run.train_until(step);
        run.rotate_epoch();
    }
    run.roll_back_with_released_rules(4, 10);
    run.train_until(12);
    run.roll_back_with_released_rules(8, 3);
    run.begin_released_rollback(14, 0);
    let (steps, present_timeline) = (run.list_steps(|_| true), run.ledger.checkpoints.retained.last().unwrap().clone());
    run.convert_released_checkpoints();
    assert_eq!(run.list_steps(|_| true), steps);
    assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [0, 4, 8]);

    run.complete_rollback();
    assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [0, 4, 8, 12, 14]);
    assert!(run.ledger.checkpoints.find_checkpoint(present_timeline.saved.position).unwrap().is_abandoned);
    assert_eq!(run.get_batch_index(), 14);
    let position = present_timeline.saved.position;
    run.execute_action(FounderAction::RollBackTo { position, skipped_step_count: 0 }).unwrap();
    run.complete_rollback();
    assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [0, 4, 8]);
    assert_eq!(run.get_batch_index(), 8 + 10 + 3);
}

#[test]
fn conversion_restores_the_ancestors_that_an_undo_has_abandoned() {
    let mut run = TestRun::new(8);
    run.train_until(10);
    run.roll_back_with_released_rules(8, 0);
    run.roll_back_with_released_rules(10, 0);
    assert_eq!(run.list_steps(|checkpoint| checkpoint.is_abandoned), [0, 4, 8]);
    run.convert_released_checkpoints();
    assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [0, 4, 8, 10]);
}

#[test]
fn conversion_keeps_the_skip_of_the_last_rollback() {
    let mut run = TestRun::new(8);
    run.train_until(10);
    run.roll_back_with_released_rules(4, 5);
    run.train_until(14);
    run.convert_released_checkpoints();
    for (step, skipped_step_count, expected_batch_index) in [(12, 0, 12 + 5), (4, 3, 4 + 5 + 3), (0, 0, 0)] {
        run.roll_back(step, skipped_step_count);
        assert_eq!(run.get_batch_index(), expected_batch_index, "step={step}");
    }
}

/// Asserts that a rollback to `step` after the conversion is refused until it names the 5 batches that were skipped there.
fn assert_skip_is_required(mut run: TestRun, step: u64) {
    run.convert_released_checkpoints();
    let refusal = run.execute_action(FounderAction::RollBack { step, skipped_step_count: 0 }).unwrap_err().to_string();
    assert!(refusal.contains("pass --skip-steps 5 "), "{refusal}");
    for skipped_step_count in [5, 0] {
        run.roll_back(step, skipped_step_count);
        assert_eq!(run.get_batch_index(), step + 5);
    }
}

#[test]
fn rollback_must_name_the_skip_of_an_earlier_rollback() {
    let mut run = TestRun::new(8);
    run.train_until(6);
    run.roll_back_with_released_rules(4, 5);
    run.train_until(10);
    run.roll_back_with_released_rules(8, 3);
    run.train_until(14);
    assert_skip_is_required(run, 4);
}

#[test]
fn rollback_must_name_a_skip_after_a_scheduled_change() {
    let mut run = TestRun::new(8);
    let mixture = Some(Mixture(vec![(create_digest(1), 1)]));
    let change = ScheduledChange { first_step: Some(100), mixture, ..Default::default() };
    run.execute_action(FounderAction::ScheduleChange(change)).unwrap();
    run.train_until(6);
    run.roll_back_with_released_rules(4, 5);
    assert_eq!(run.get_batch_index(), 4 + 5);
    run.train_until(10);
    assert_skip_is_required(run, 4);
}

#[test]
fn rollback_must_name_the_skip_at_an_old_pinned_checkpoint() {
    let mut run = TestRun::new(3);
    run.train_until(5);
    run.execute_action(FounderAction::PinCheckpoint).unwrap();
    run.report_files();
    run.train_until(7);
    run.roll_back_with_released_rules(5, 5);
    run.train_until(30);
    assert_eq!(run.list_steps(|_| true), [5, 20, 24, 28]);
    assert_skip_is_required(run, 5);
}

#[test]
fn replay_retains_the_checkpoints_that_a_release_up_to_0_4_0_has_kept() {
    let mut run = TestRun::new(3);
    let voters = run.ledger.genesis.get_voter_keys();
    LedgerConverter(&mut run.ledger).require_upgrade();
    LedgerConverter(&mut run.ledger).set_released_voters(&voters);
    // The loss rises, so the oldest checkpoint is the best.
    (1..=16).for_each(|step| run.save_step(2.0 + 0.01 * step as f32));
    run.report_files();
    assert_eq!(run.list_steps(|_| true), [8, 12, 16]);
}
