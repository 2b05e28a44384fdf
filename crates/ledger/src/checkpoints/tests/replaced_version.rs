//! What a rollback keeps of the version that it replaces.

use super::*;

#[test]
fn pending_rollback_renews_a_superseded_checkpoint_that_restarts_have_lost() {
    let mut run = TestRun::new(NEW_VERSION, 3);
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
fn validation_of_an_abandoned_version_is_not_recorded() {
    let mut run = TestRun::new(NEW_VERSION, 3);
    run.train_until(6);
    let position = run.ledger.get_saved_position().unwrap();
    run.roll_back(4, 0);
    let validation = Some(crate::serving::Validation { position, loss: 1.0, token_count: 1 });
    run.update_lease(MemberId(0), LeaseUpdate { validation, ..LeaseUpdate::default() });
    assert_eq!(run.ledger.serving.validation, None);
}
