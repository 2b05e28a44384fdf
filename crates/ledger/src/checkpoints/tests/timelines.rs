//! Which checkpoints a step selects, and which can pass a check, after a rollback.

use super::*;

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
