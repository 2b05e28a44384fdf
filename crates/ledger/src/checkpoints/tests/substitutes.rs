//! A checked checkpoint answers while the served version is lost or absent.

use super::*;

impl TestRun {
    fn report_lost_version(&mut self, position: Option<Position>) {
        self.apply_command(Command::Checkpoint(CheckpointCommand::ReportLostVersion { position })).unwrap();
    }

    /// No member of stage 1 holds the checkpoint of `step` any more.
    fn lose_checkpoint(&mut self, step: u64) {
        for member_id in (3..6).map(MemberId) {
            let held =
                self.ledger.checkpoints.retained.iter().filter(|it| it.saved.stages[1].holders.contains(&member_id));
            let positions = held.map(|it| it.saved.position).filter(|position| position.step != step).collect();
            let command =
                CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt: None };
            self.apply_command(Command::Checkpoint(command)).unwrap();
        }
    }

    fn get_answering_step(&mut self) -> Option<u64> {
        self.start_answer(MemberId(0)).map(|position| position.step)
    }
}

#[test]
fn newest_held_checked_checkpoint_answers_until_a_later_version_passes() {
    for passes_by_check in [false, true] {
        let mut run = TestRun::new(3);
        run.train_until(12);
        let position = run.ledger.get_served_position();
        run.report_lost_version(None);
        assert_eq!(run.get_answering_step(), Some(11));
        run.report_lost_version(position);
        assert_eq!(run.get_answering_step(), Some(8));
        assert_eq!(run.ledger.select_position(Purpose::Scoring), run.ledger.get_saved_position());
        run.lose_checkpoint(8);
        assert_eq!(run.get_answering_step(), Some(4));
        if passes_by_check {
            run.report_check(2.0)
        } else {
            run.save_step(2.0)
        }
        run.report_lost_version(position);
        assert_eq!(run.get_answering_step(), Some(12));
    }
}

#[test]
fn resume_accepts_an_unchecked_last_step_only_if_a_substitute_answers() {
    for (stop_action, is_lost, expected_step) in [
        (FounderAction::EndTraining, true, 10),
        (FounderAction::EndTraining, false, 9),
        (FounderAction::Pause, true, 8),
    ] {
        let mut run = TestRun::new(3);
        run.train_until(10);
        run.execute_action(stop_action).unwrap();
        run.report_lost_version(run.ledger.get_served_position().filter(|_| is_lost));
        run.execute_action(FounderAction::Resume).unwrap();
        assert_eq!(run.get_answering_step(), Some(expected_step));
    }
}

#[test]
fn divergence_selects_another_checkpoint_once_a_stage_has_lost_the_best() {
    for spike_count in [2, 5] {
        let mut run = TestRun::new(3);
        run.train_until(9);
        (0..spike_count).for_each(|_| run.save_step(9.0));
        assert_eq!(run.get_answering_step(), Some(8));
        run.lose_checkpoint(8);
        assert_eq!(run.get_answering_step(), Some(4));
    }
}

#[test]
fn abandoned_checkpoint_never_answers_for_an_unchecked_rollback_target() {
    for changes_datasets in [false, true] {
        let mut run = TestRun::new(3);
        run.rotate_epoch();
        run.train_until(10);
        run.execute_action(FounderAction::PinCheckpoint).unwrap();
        run.report_files();
        run.roll_back(4, 0);
        if changes_datasets {
            run.execute_action(FounderAction::SetDataset(create_digest(1))).unwrap();
        }
        run.train_until(40);
        run.execute_action(FounderAction::Pause).unwrap();
        run.roll_back(10, 0);
        assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [10]);
        run.report_lost_version(None);
        assert_eq!((run.ledger.get_served_position(), run.ledger.select_position(Purpose::Generation)), (None, None));
        assert_eq!(run.ledger.checkpoints.awaits_baseline(), changes_datasets);
        if changes_datasets {
            run.report_check_at(run.ledger.select_position(Purpose::Scoring).unwrap(), 2.0);
            assert_eq!(run.ledger.select_position(Purpose::Generation), None);
        }
        run.report_check(2.0);
        assert_eq!(run.get_answering_step(), Some(10));
    }
}
