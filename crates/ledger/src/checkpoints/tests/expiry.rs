//! Which checkpoint is dropped when a later one is complete.

use super::*;

#[test]
fn checkpoints_without_holders_expire_before_an_earlier_one_with_holders() {
    let mut run = TestRun::new(3);
    run.train_until(15);
    run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
    // Stage 1 has lost every copy of the steps 8 and 12.
    for member_id in (0..6).map(MemberId).rev() {
        let positions = run.ledger.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position);
        let positions = positions.filter(|position| member_id.0 < 3 || ![8, 12].contains(&position.step)).collect();
        let command = CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt: None };
        run.apply_command(Command::Checkpoint(command)).unwrap();
    }
    assert_eq!(run.list_steps(|_| true), [4, 12, 16]);
}

#[test]
fn checkpoint_replaces_a_held_one_exactly_if_its_completion_drops_one() {
    for (periodic_count, target_step) in [(3, 12), (3, 16), (4, 8), (4, 12)] {
        let mut run = TestRun::new(periodic_count);
        run.train_until(21);
        run.roll_back(target_step, 0);
        for _ in 0..6 {
            run.train_until((run.ledger.get_saved_step() + 1).next_multiple_of(INTERVAL_STEPS) - 1);
            run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
            let (position, count) = (run.ledger.get_saved_position().unwrap(), run.ledger.checkpoints.retained.len());
            let is_replacement = run.ledger.replaces_held_checkpoint(position, |other| other.is_complete);
            run.report_files();
            let has_dropped = run.ledger.checkpoints.retained.len() < count;
            assert_eq!(
                is_replacement, has_dropped,
                "periodic_count={periodic_count}, target_step={target_step}, {position:?}"
            );
        }
    }
}

#[test]
fn periodic_checkpoint_that_is_pinned_before_its_completion_replaces_the_oldest() {
    for is_complete in [true, false] {
        let mut run = TestRun::new(3);
        run.train_until(15);
        run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
        let position = run.ledger.get_saved_position().unwrap();
        if is_complete {
            run.report_files();
        }
        let proposal = run.execute_action(FounderAction::PinCheckpoint).unwrap();
        assert_eq!(run.ledger.replaces_held_checkpoint(position, |other| other.is_complete), !is_complete);
        run.report_files();
        assert!(!run.ledger.awaits_checkpoint(&proposal) && run.ledger.find_cancellation(&proposal).is_none());
        assert_eq!(run.list_steps(|_| true), [8, 12, 16], "is_complete={is_complete}");

        // A complete pin counts toward no further expiry.
        run.train_until(20);
        assert_eq!(run.list_steps(|_| true), [8, 12, 16, 20], "is_complete={is_complete}");
    }
}

#[test]
fn rollback_to_the_checkpoint_that_an_incomplete_one_replaces_keeps_only_one_more() {
    for (is_pinned, saved_step, target_step, expected_steps) in [
        (false, 17, 4, [4, 8, 12, 17]),
        (true, 17, 4, [4, 12, 16, 17]),
        // The incomplete checkpoint undoes the rollback.
        (false, 16, 4, [4, 8, 12, 16]),
        // It still replaces step 4.
        (false, 17, 8, [8, 12, 16, 17]),
    ] {
        let mut run = TestRun::new(3);
        run.train_until(15);
        run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
        if is_pinned {
            run.execute_action(FounderAction::PinCheckpoint).unwrap();
        }
        if saved_step == 17 {
            run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
        }
        run.roll_back(target_step, 0);
        let case = format!("is_pinned={is_pinned} saved_step={saved_step} target_step={target_step}");
        assert_eq!(run.list_steps(|_| true), expected_steps, "{case}");
    }
}
