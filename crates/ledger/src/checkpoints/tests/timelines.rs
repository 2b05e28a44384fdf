//! A step without an epoch never means an abandoned checkpoint where the present timeline could be meant.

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
