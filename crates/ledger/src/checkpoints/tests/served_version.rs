//! Which version answers, and which checkpoints remain, around a divergence.

use proptest::prelude::*;
use proptest::test_runner::{TestRng, TestRunner};

use super::*;

const HEALTHY_LOSS: f32 = 2.0;
/// The highest loss that is no spike.
const LOSS_LIMIT: f32 = 3.0;

#[derive(Clone, Debug)]
struct Case {
    depth: u64,
    /// That of the stage whose weights diverge.
    lag: u64,
    interval_steps: u64,
    periodic_count: usize,
    rotation_interval_steps: u64,
    first_diverged_step: u64,
    loss_increase_per_step: f32,
    last_step: u64,
    stop_action: FounderAction,
}

impl Case {
    fn compute_version_loss(&self, step: u64) -> f32 {
        HEALTHY_LOSS + (step + 1).saturating_sub(self.first_diverged_step) as f32 * self.loss_increase_per_step
    }

    /// Returns the step that answers.
    fn check_invariants(&self, run: &mut TestRun) -> u64 {
        let step = run.start_answer(MemberId(0)).expect("no version answers").step;
        assert!(self.compute_version_loss(step) <= LOSS_LIMIT, "the diverged step {step} answers");
        let steps = run.list_steps(|checkpoint| checkpoint.is_complete);
        assert!(steps[0] < self.first_diverged_step, "none of the checkpoints {steps:?} is healthy");
        assert!(steps.len() <= self.periodic_count.max(2), "the checkpoints {steps:?} exceed periodic_count");
        step
    }

    fn check_run(&self) {
        let mut run = TestRun::with_config(|config| {
            (config.training.overlap_steps, config.training.max_unsaved_steps) = (self.depth > 1, 2 * self.depth);
            config.training.max_steps_in_flight = self.depth;
            config.checkpoints.interval_steps = Some(self.interval_steps);
            config.checkpoints.periodic_count = self.periodic_count;
        });
        for step in 1..=self.last_step {
            if run.ledger.is_paused {
                break;
            }
            run.save_step(self.compute_version_loss((step - 1).saturating_sub(self.lag)));
            if step.is_multiple_of(self.rotation_interval_steps) {
                run.rotate_epoch();
            }
            let served_step = self.check_invariants(&mut run);
            assert!(step >= self.first_diverged_step || step < served_step + 2 * self.depth, "step={step}");
        }
        run.execute_action(self.stop_action.clone()).unwrap();
        for _ in 0..CheckpointConfig::default().divergence_step_count {
            run.report_check(self.compute_version_loss(run.ledger.get_saved_step()));
            self.check_invariants(&mut run);
        }
        run.rotate_epoch();
        let served_step = self.check_invariants(&mut run);
        if self.compute_version_loss(run.ledger.get_saved_step()) <= LOSS_LIMIT {
            assert_eq!(run.start_answer(MemberId(0)), run.ledger.get_saved_position());
        } else {
            let recommended = run.ledger.checkpoints.get_served_checkpoint().expect("the divergence is not reported");
            assert_eq!(recommended.saved.position.step, served_step);
            assert!(served_step < self.first_diverged_step, "the diverged step {served_step} is recommended");
        }
    }
}

prop_compose! {
    fn generate_case()(depth in 1..=8u64, first_diverged_step in 2..60u64)(
        (depth, first_diverged_step) in Just((depth, first_diverged_step)),
        lag in 0..depth,
        interval_steps in 1..20u64,
        periodic_count in 1..=4usize,
        rotation_interval_steps in 1..15u64,
        loss_increase_per_step in prop_oneof![0.01..0.3f32, 1.5..50f32],
        step_offset in prop_oneof![0..12u64, 0..150u64],
        stop_action in prop_oneof![Just(FounderAction::Pause), Just(FounderAction::EndTraining)],
    ) -> Case {
        let last_step = first_diverged_step - 1 + step_offset;
        Case {
            depth, lag, interval_steps, periodic_count, rotation_interval_steps, first_diverged_step,
            loss_increase_per_step, last_step, stop_action,
        }
    }
}

impl TestRun {
    pub(super) fn report_check(&mut self, loss: f32) {
        self.report_check_at(self.ledger.get_saved_position().unwrap(), loss);
    }

    pub(super) fn report_served_check(&mut self, loss: f32) {
        self.report_check_at(self.ledger.get_served_position().unwrap(), loss);
    }

    pub(super) fn report_check_at(&mut self, position: Position, loss: f32) {
        self.apply_command(Command::Checkpoint(CheckpointCommand::ReportCheck { position, loss })).unwrap();
    }
}

#[test]
fn random_divergences_never_answer_and_leave_a_healthy_checkpoint() {
    let config = ProptestConfig { cases: 512, failure_persistence: None, ..ProptestConfig::default() };
    let rng = TestRng::deterministic_rng(config.rng_algorithm);
    let result = TestRunner::new_with_rng(config, rng).run(&generate_case(), |case| {
        case.check_run();
        Ok(())
    });
    result.unwrap();
}

#[test]
fn check_of_the_last_step_passes_the_checkpoints_after_the_last_spike() {
    for (last_loss, expected_steps) in [(HEALTHY_LOSS, &[][..]), (3.5, &[8])] {
        let mut run = TestRun::with_config(|config| {
            (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 6);
            config.training.max_steps_in_flight = 3;
        });
        run.train_until(8);
        run.save_step(last_loss);
        run.execute_action(FounderAction::EndTraining).unwrap();
        assert_eq!(run.list_steps(|checkpoint| checkpoint.is_unchecked), [8]);
        run.report_check(HEALTHY_LOSS);
        assert_eq!(run.list_steps(|checkpoint| checkpoint.is_unchecked), expected_steps);
    }
}

#[test]
fn single_failed_checks_do_not_report_a_divergence() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    run.execute_action(FounderAction::EndTraining).unwrap();
    (0..4).for_each(|_| run.report_check(3.5));
    assert!(run.start_answer(MemberId(0)).unwrap().step < 10);
    run.report_check(HEALTHY_LOSS);
    run.report_check(3.5);
    assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (10, false));
}

#[test]
fn undo_of_a_rollback_does_not_serve_the_diverged_version() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    (0..5).for_each(|_| run.save_step(9.0));
    run.roll_back(8, 0);
    let position = run.start_answer(MemberId(0)).unwrap();
    run.roll_back(15, 0);
    run.report_check_at(position, HEALTHY_LOSS);
    assert_eq!(run.start_answer(MemberId(0)), None);
    (0..5).for_each(|_| run.report_check(9.0));
    assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
}

#[test]
fn slow_divergence_leaves_the_best_and_the_last_healthy_checkpoint() {
    let mut run = TestRun::new(3);
    run.train_until(9);
    (1..=90).for_each(|step_count| run.save_step(HEALTHY_LOSS + 0.01 * step_count as f32));
    assert_eq!(run.list_steps(|checkpoint| checkpoint.is_complete), [8, 56, 96]);
}

/// Returns a run whose datasets have changed after step 10, and whose next steps have had `loss`.
fn change_dataset(loss: f32) -> TestRun {
    let mut run = TestRun::new(3);
    run.train_until(10);
    run.execute_action(FounderAction::SetDataset(create_digest(1))).unwrap();
    (0..7).for_each(|_| run.save_step(loss));
    run.report_check(loss);
    assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 9);
    run
}

#[test]
fn change_of_datasets_does_not_hide_a_divergence() {
    let mut run = change_dataset(9.0);
    run.report_served_check(HEALTHY_LOSS);
    for _ in 0..5 {
        run.save_step(9.0);
        assert!(run.start_answer(MemberId(0)).unwrap().step < 10);
    }
    assert!(run.ledger.is_paused);
}

#[test]
fn harder_dataset_or_lost_baseline_version_is_no_divergence() {
    for baseline_losses in [&[9.0][..], &[f32::MAX, 9.0]] {
        let mut run = change_dataset(9.0);
        baseline_losses.iter().for_each(|loss| run.report_served_check(*loss));
        (0..5).for_each(|_| run.save_step(9.0));
        assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (21, false));
    }
}

#[test]
fn without_a_baseline_version_a_higher_loss_neither_pauses_nor_answers_until_it_is_accepted() {
    for (loss, expected_step) in [(LOSS_LIMIT, Some(21)), (9.0, None)] {
        let mut run = change_dataset(loss);
        run.ledger.checkpoints.retained.iter_mut().for_each(|checkpoint| checkpoint.saved.stages[1].holders.clear());
        run.report_served_check(f32::MAX);
        (0..5).for_each(|_| run.save_step(loss));
        assert_eq!((run.start_answer(MemberId(0)).map(|it| it.step), run.ledger.is_paused), (expected_step, false));
        run.report_check(loss);
        assert_eq!(run.start_answer(MemberId(0)).is_some(), expected_step.is_some());
        run.execute_action(FounderAction::Resume).unwrap();
        (0..5).for_each(|_| run.save_step(loss));
        assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (26, false));
    }
}

#[test]
fn divergence_at_a_change_of_datasets_pauses_for_every_sequence_length_and_batch_size() {
    for (sequence_length, sequence_count) in [128, 2048, 4096].into_iter().flat_map(|it| [(it, 1), (it, 4), (it, 64)]) {
        // The first step after the change can still have the loss of a healthy version.
        for (healthy_step_count, loss) in [(0, 3.2), (1, 3.2), (1, HEALTHY_LOSS)] {
            let mut run = TestRun::with_config(|config| {
                (config.model.sequence_length, config.training.batch_tokens) =
                    (sequence_length, sequence_count * sequence_length);
            });
            run.train_until(10);
            run.execute_action(FounderAction::SetDataset(create_digest(1))).unwrap();
            (0..healthy_step_count).for_each(|_| run.save_step(HEALTHY_LOSS));
            run.report_served_check(HEALTHY_LOSS);
            let is_diverged = loss > LOSS_LIMIT;
            for _ in 0..5 {
                run.save_step(loss);
                assert!(!is_diverged || run.start_answer(MemberId(0)).unwrap().step < 10, "{sequence_length}");
            }
            assert_eq!(run.ledger.is_paused, is_diverged, "{sequence_count} sequences of {sequence_length}");
        }
    }
}

#[test]
fn loss_of_the_baseline_version_does_not_hide_a_divergence() {
    let mut run = change_dataset(9.0);
    for _ in 0..2 {
        run.report_served_check(f32::MAX);
        run.save_step(9.0);
        assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
    }
    run.report_served_check(HEALTHY_LOSS);
    (0..5).for_each(|_| run.save_step(9.0));
    assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (8, true));
}

/// Returns a run that has paused at step 15, whose loss has been high since step 11.
fn create_diverged_run() -> TestRun {
    let mut run = TestRun::new(3);
    run.train_until(10);
    (0..5).for_each(|_| run.save_step(9.0));
    run
}

#[test]
fn change_of_datasets_does_not_let_a_diverged_rollback_target_pass() {
    for changes_before_undo in [true, false] {
        let mut run = create_diverged_run();
        let change_dataset = |run: &mut TestRun| run.execute_action(FounderAction::SetDataset(create_digest(1)));
        run.roll_back(8, 0);
        if changes_before_undo {
            change_dataset(&mut run).unwrap();
        }
        run.roll_back(15, 0);
        if !changes_before_undo {
            change_dataset(&mut run).unwrap();
        }
        run.report_check(9.0);
        assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
        run.report_served_check(HEALTHY_LOSS);
        (0..5).for_each(|_| run.report_check(9.0));
        assert!(run.ledger.checkpoints.divergence.is_some());
        assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
    }
}

#[test]
fn resume_that_cancels_a_rollback_does_not_accept_the_diverged_version() {
    let mut run = create_diverged_run();
    run.execute_action(FounderAction::RollBack { step: 8, skipped_step_count: 0 }).unwrap();
    run.execute_action(FounderAction::Resume).unwrap();
    assert!(run.ledger.checkpoints.rollback.is_none() && run.ledger.is_paused);
    assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
    run.execute_action(FounderAction::Resume).unwrap();
    assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (15, false));
}

#[test]
fn diverged_pin_without_a_checked_ancestor_does_not_pass() {
    let mut run = create_diverged_run();
    run.execute_action(FounderAction::PinCheckpoint).unwrap();
    run.report_files();
    run.roll_back(8, 0);
    run.execute_action(FounderAction::SetDataset(create_digest(1))).unwrap();
    run.execute_action(FounderAction::Resume).unwrap();
    run.train_until(60);
    run.execute_action(FounderAction::Pause).unwrap();
    run.roll_back(15, 0);
    assert_eq!(run.list_steps(|checkpoint| !checkpoint.is_abandoned), [15]);
    run.report_check(9.0);
    let baseline_position = run.ledger.select_position(Purpose::Scoring).unwrap();
    assert_ne!(baseline_position.step, 15);
    assert_eq!(run.ledger.select_position(Purpose::Generation), None);
    run.report_check_at(baseline_position, HEALTHY_LOSS);
    assert_eq!(run.ledger.select_position(Purpose::Generation), None);
    (0..5).for_each(|_| run.report_check(9.0));
    assert!(run.ledger.checkpoints.divergence.is_some());
    assert_eq!(run.ledger.get_served_position(), None);
}
