//! Which checkpoints a step selects, and which can pass a check, after a rollback.

use super::*;
use crate::LedgerConverter;

/// Returns a run that has pinned `step`, has rolled back to step 4, and is about to reach `step` again.
fn abandon_pinned_step(step: u64) -> (TestRun, Position) {
    let mut run = TestRun::new(3);
    run.rotate_epoch();
    run.train_until(step);
    run.execute_action(FounderAction::PinCheckpoint).unwrap();
    run.report_files();
    let position = run.ledger.get_saved_position().unwrap();
    run.train_until(step + 1);
    run.roll_back(4, 1);
    run.train_until(step - 1);
    (run, position)
}

fn publish_step(run: &mut TestRun, step: u64, epoch: Option<u64>) -> Result<Position, Refusal> {
    run.execute_action(FounderAction::PublishModel { name: "v1".into(), step, epoch, context_length: None })?;
    Ok(run.ledger.checkpoints.publications.resolve_name(Some("v1")).unwrap().unwrap().checkpoint)
}

#[test]
fn publication_of_the_saved_step_has_the_saved_weights() {
    // The periodic checkpoint of step 8 is incomplete, and step 10 has none.
    for step in [8, 10] {
        let (mut run, _) = abandon_pinned_step(step);
        run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
        assert_eq!(publish_step(&mut run, step, None).ok(), run.ledger.get_saved_position());
    }
}

#[test]
fn publication_of_an_abandoned_checkpoint_needs_its_epoch() {
    for saved_step in [9, 11] {
        let (mut run, position) = abandon_pinned_step(10);
        run.train_until(saved_step);
        let refusal = CheckpointRefusal::AmbiguousStep { step: 10, epochs: vec![position.epoch] };
        assert_eq!(publish_step(&mut run, 10, None), Err(refusal.into()));
        assert_eq!(publish_step(&mut run, 10, Some(position.epoch)), Ok(position));
    }
}

#[test]
fn rollback_does_not_take_an_abandoned_checkpoint_for_an_incomplete_one() {
    let (mut run, _) = abandon_pinned_step(8);
    (0..2).for_each(|_| run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap());
    let result = run.execute_action(FounderAction::RollBack { step: 8, skipped_step_count: 0 });
    assert_eq!(result.err(), Some(CheckpointRefusal::IncompleteCheckpoint { step: 8 }.into()));
}

#[test]
fn checkpoint_that_has_failed_its_check_never_passes_after_a_rollback() {
    for passes_by_check in [false, true] {
        let mut run = TestRun::new(8);
        run.rotate_epoch();
        run.train_until(4);
        run.save_step(9.0);
        run.train_until(13);
        run.roll_back(8, 0);
        run.save_step(1.9);
        if passes_by_check {
            run.report_check(1.9);
        }
        run.train_until(11);
        assert_eq!(run.list_steps(|checkpoint| checkpoint.is_unchecked && !checkpoint.is_abandoned), [4]);
        assert!(publish_step(&mut run, 4, None).is_err());
        (0..5).for_each(|_| run.save_step(9.0));
        assert_ne!(run.start_answer(MemberId(0)).unwrap().step, 4);
    }
}

/// Returns a run that has rolled back to step 12 under the rules of release 0.5.0, and then saved a step with a low loss.
/// Step 5 had `fifth_loss`, and the steps from 6 to 16 had `later_loss`.
fn roll_back_under_release_0_5_0(fifth_loss: f32, later_loss: f32) -> TestRun {
    let mut run = TestRun::new(8);
    LedgerConverter(&mut run.ledger).require_upgrade();
    run.rotate_epoch();
    run.train_until(4);
    run.save_step(fifth_loss);
    (6..=16).for_each(|_| run.save_step(later_loss));
    run.roll_back(12, 0);
    run.save_step(later_loss - 0.9);
    run
}

#[test]
fn checkpoint_that_release_0_5_0_has_wrongly_passed_does_not_answer_at_a_divergence() {
    for diverges_before_conversion in [false, true] {
        let mut run = roll_back_under_release_0_5_0(9.0, 1.5);
        assert_eq!(run.ledger.find_best_checkpoint().unwrap().step, 4);
        let pause_step = run.ledger.get_saved_step() + 5;
        (0..5).filter(|_| diverges_before_conversion).for_each(|_| run.save_step(9.0));
        LedgerConverter(&mut run.ledger).prefer_rollback_target();
        (run.ledger.get_saved_step()..pause_step).for_each(|_| run.save_step(9.0));
        assert!(run.ledger.checkpoints.divergence.is_some());
        let step = run.start_answer(MemberId(0)).unwrap().step;
        assert_eq!(step, 12, "diverges_before_conversion={diverges_before_conversion}");
    }
}

#[test]
fn conversion_keeps_a_best_checkpoint_whose_loss_is_far_below_that_of_the_rollback_target() {
    let mut run = roll_back_under_release_0_5_0(2.0, 2.9);
    LedgerConverter(&mut run.ledger).prefer_rollback_target();
    assert_eq!(run.ledger.find_best_checkpoint().unwrap().step, 4);
}

#[test]
#[should_panic(expected = "known issue: a ledger of 0.5.0 does not show which checkpoints have failed their checks")]
fn known_issue_checkpoint_that_release_0_5_0_has_wrongly_passed_cannot_be_published() {
    let mut run = roll_back_under_release_0_5_0(9.0, 1.5);
    LedgerConverter(&mut run.ledger).prefer_rollback_target();
    assert!(
        publish_step(&mut run, 4, None).is_err(),
        "known issue: a ledger of 0.5.0 does not show which checkpoints have failed their checks"
    );
}
