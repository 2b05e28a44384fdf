//! What a rollback keeps of the version that it replaces.

use super::*;

#[test]
fn pending_rollback_renews_a_superseded_checkpoint_that_restarts_have_lost() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    run.execute_action(FounderAction::RollBack { step: 4, skipped_step_count: 0 }).unwrap();
    let get_position = |run: &TestRun| run.ledger.checkpoints.retained.last().unwrap().saved.position;
    let first_position = get_position(&run);
    run.rotate_epoch();
    for member_id in (3..6).map(MemberId) {
        assert_eq!(get_position(&run), first_position, "{member_id:?} may still write it");
        run.apply_command(Command::Register { member_id, registration_count: 1, incarnation: 1, addresses: None })
            .unwrap();
        run.ledger.set_availability(member_id, true);
    }
    assert_eq!(Some(get_position(&run)), run.ledger.get_saved_position());
    assert_eq!(run.list_steps(|checkpoint| checkpoint.kind == CheckpointKind::Superseded), [6]);
}

#[test]
fn outage_of_a_stage_does_not_complete_a_rollback_from_an_earlier_report() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    run.execute_action(FounderAction::RollBack { step: 4, skipped_step_count: 0 }).unwrap();
    let Rollback { attempt, position, .. } = run.ledger.checkpoints.rollback.clone().unwrap();
    let positions = vec![position, run.ledger.get_saved_position().unwrap()];
    let report_preparation = |run: &mut TestRun, member_id| {
        let (positions, prepared_attempt) = (positions.clone(), Some(attempt));
        let report = CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt };
        run.apply_command(Command::Checkpoint(report)).unwrap();
    };
    (0..4).for_each(|index| report_preparation(&mut run, MemberId(index)));
    (3..6).for_each(|index| run.ledger.set_availability(MemberId(index), false));
    let completion = Command::Checkpoint(CheckpointCommand::CompleteRollback { attempt });
    assert!(run.apply_command(completion.clone()).is_err());

    report_preparation(&mut run, MemberId(3));
    run.apply_command(completion).unwrap();
    assert_eq!(run.ledger.get_saved_step(), 4);
}

#[test]
fn validation_of_an_abandoned_version_is_not_recorded() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    let position = run.ledger.get_saved_position().unwrap();
    run.roll_back(4, 0);
    let validation =
        Some(crate::serving::Validation { position, loss: 1.0, token_count: 1, dataset_losses: Vec::new() });
    run.update_lease(MemberId(0), LeaseUpdate { validation, ..LeaseUpdate::default() });
    assert_eq!(run.ledger.serving.validation, None);
}

/// Returns a run with a pending rollback from step 6, and the replaced checkpoint's position, which a fold has passed.
fn begin_rollback_and_rotate(is_pinned: bool) -> (TestRun, Position) {
    let mut run = TestRun::new(3);
    run.train_until(6);
    if is_pinned {
        run.execute_action(FounderAction::PinCheckpoint).unwrap();
    }
    run.execute_action(FounderAction::RollBack { step: 4, skipped_step_count: 0 }).unwrap();
    let position = run.ledger.get_saved_position().unwrap();
    run.rotate_epoch();
    (run, position)
}

fn create_loss_reports(member_indices: std::ops::Range<u32>, position: Position) -> Vec<Command> {
    let create_report = |member_id| Command::Checkpoint(CheckpointCommand::ReportLostPin { member_id, position });
    member_indices.map(MemberId).map(create_report).collect()
}

#[test]
fn entry_that_cancels_the_pin_of_the_replaced_version_cannot_complete_the_rollback() {
    let (mut run, position) = begin_rollback_and_rotate(true);
    let Rollback { attempt, position: target_position, .. } = run.ledger.checkpoints.rollback.clone().unwrap();
    let mut commands = create_loss_reports(3..6, position);
    commands.extend((0..6).map(MemberId).map(|member_id| {
        let (positions, prepared_attempt) = (vec![target_position], Some(attempt));
        Command::Checkpoint(CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt })
    }));
    commands.push(Command::Checkpoint(CheckpointCommand::CompleteRollback { attempt }));
    run.ledger.apply_entry(run.ledger.index + 1, &encode_versioned(&commands)).unwrap();
    assert_eq!((run.ledger.get_saved_step(), run.ledger.list_pending_pins().count()), (6, 0));

    run.complete_rollback();
    run.roll_back(6, 0);
}

#[test]
fn pending_rollback_renews_a_superseded_checkpoint_whose_only_holder_is_unavailable() {
    let (mut run, position) = begin_rollback_and_rotate(false);
    let (member_id, positions) = (MemberId(5), vec![position]);
    let report = CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt: None };
    let get_position = |run: &TestRun| run.ledger.checkpoints.retained.last().unwrap().saved.position;
    for command in [Command::Checkpoint(report)].into_iter().chain(create_loss_reports(3..5, position)) {
        run.apply_command(command).unwrap();
        assert_eq!(get_position(&run), position, "{member_id:?} can upload it");
    }
    run.ledger.set_availability(member_id, false);
    run.ledger.apply_entry(run.ledger.index + 1, &run.ledger.encode_entry(&[])).unwrap();
    assert_eq!(Some(get_position(&run)), run.ledger.get_saved_position());
    assert_eq!(run.list_steps(|checkpoint| checkpoint.kind == CheckpointKind::Superseded), [6]);
}

#[test]
fn rollback_does_not_need_an_incomplete_pin_that_a_fold_has_passed() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    run.execute_action(FounderAction::PinCheckpoint).unwrap();
    run.rotate_epoch();
    run.execute_action(FounderAction::RollBack { step: 4, skipped_step_count: 0 }).unwrap();
    let retained = run.ledger.checkpoints.retained.iter();
    let exempt = retained.filter(|checkpoint| run.ledger.is_rollback_checkpoint(checkpoint.saved.position));
    let kinds = Vec::from_iter(exempt.map(|checkpoint| checkpoint.kind));
    assert_eq!(kinds, [CheckpointKind::Periodic, CheckpointKind::Superseded]);
}
