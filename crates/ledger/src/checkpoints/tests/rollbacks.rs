//! Single sequences of rollbacks.

use super::*;
use crate::amendments::{DatasetSequences, LearningRateChange, Mixture, ScheduledChange};
use crate::metering::{AccountUpdate, AvailableVersions, Idempotency, KeyHash, ReservationRequest, TokenCounts};

fn is_superseded(checkpoint: &Checkpoint) -> bool {
    checkpoint.kind == CheckpointKind::Superseded
}

#[test]
fn replaced_periodic_checkpoint_stays_until_later_ones_are_complete() {
    let mut run = TestRun::new(3);
    run.train_until(40);
    run.roll_back(36, 50);
    run.train_until(47);
    assert_eq!(run.list_steps(|checkpoint| run.ledger.checkpoints.is_superseded(checkpoint)), [40]);
    run.train_until(48);
    assert_eq!(run.list_steps(|_| true), [40, 44, 48]);
}

#[test]
fn cancelled_rollbacks_keep_the_superseded_checkpoint() {
    for target_step in [41, 40] {
        let mut run = TestRun::new(3);
        run.train_until(41);
        run.roll_back(36, 0);
        run.train_until(39);
        let retained = run.ledger.checkpoints.retained.clone();
        run.execute_action(FounderAction::RollBack { step: target_step, skipped_step_count: 0 }).unwrap();
        run.report_files();
        run.execute_action(FounderAction::Resume).unwrap();
        run.report_files();
        assert_eq!(run.ledger.checkpoints.retained, retained);
    }
}

#[test]
fn second_copy_of_a_checkpoint_does_not_replace_the_superseded_one() {
    let mut run = TestRun::new(3);
    run.train_until(41);
    run.roll_back(40, 0);
    // A recovery leaves one holder in stage 0.
    run.ledger.checkpoints.retained.iter_mut().for_each(|other| other.saved.stages[0].holders = [MemberId(0)].into());
    run.roll_back(36, 0);
    assert_eq!(run.list_steps(is_superseded), [40, 41]);
    run.train_until(37);
    run.roll_back(36, 0);
    assert_eq!(run.list_steps(is_superseded), [37]);
}

#[test]
fn lower_periodic_count_expires_checkpoints_without_a_report() {
    let mut run = TestRun::new(16);
    run.train_until(40);
    run.change_setting("checkpoints.periodic_count", 2);
    assert_eq!(run.list_steps(|_| true), [36, 40]);
}

#[test]
fn divergence_after_an_undo_serves_an_ancestor_and_no_pinned_version() {
    let mut run = TestRun::new(3);
    run.train_until(42);
    run.rotate_epoch();
    run.train_until(43);
    run.roll_back(36, 0);
    run.roll_back(43, 0);
    for (gateway, step) in [(0, 45), (1, 46)] {
        run.train_until(step + 1);
        assert_eq!(run.start_answer(MemberId(gateway)).map(|position| position.step), Some(step));
    }
    while !run.ledger.is_paused {
        run.save_step(50.0);
    }
    assert_eq!(run.start_answer(MemberId(2)).map(|position| position.step), Some(44));
    assert_eq!(run.start_answer(MemberId(0)).map(|position| position.step), Some(44));
    run.roll_back(44, 0);
    assert_eq!(run.start_answer(MemberId(2)), run.ledger.get_saved_position());
    assert_eq!(run.start_answer(MemberId(1)), run.ledger.get_saved_position());
}

#[test]
fn repeated_skips_and_a_later_pin_accumulate() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    run.roll_back(4, 10);
    run.execute_action(FounderAction::PinCheckpoint).unwrap();
    run.train_until(6);
    run.roll_back(4, 0);
    assert_eq!(run.get_batch_index(), 14);
    run.roll_back(4, 10);
    assert_eq!(run.get_batch_index(), 24);
}

#[test]
fn skip_follows_the_scheduled_datasets_and_batch_sizes() {
    let mut run = TestRun::new(16);
    let mixture = Mixture(vec![(create_digest(1), 3), (create_digest(2), 7), (Digest([0; 32]), 1)]);
    let settings =
        [("training.batch_tokens".to_owned(), (2 * run.ledger.get_config().training.batch_tokens).to_string())];
    for change in [
        ScheduledChange { first_step: Some(7), mixture: Some(mixture), ..Default::default() },
        ScheduledChange { first_step: Some(12), settings: settings.into(), ..Default::default() },
    ] {
        run.execute_action(FounderAction::ScheduleChange(change)).unwrap();
    }
    let collect_batches = |run: &mut TestRun| -> Vec<DatasetSequences> {
        run.train_until(4);
        let train_step = |step| {
            let batch = run.ledger.locate_batch(step);
            run.train_until(step);
            batch
        };
        (5..=20).flat_map(train_step).collect()
    };
    let first_batches = collect_batches(&mut run);
    run.roll_back(4, 16);
    let second_batches = collect_batches(&mut run);
    for digest in run.ledger.get_mixture().list_digests() {
        let last = first_batches.iter().rfind(|part| part.0 == digest).unwrap();
        assert_eq!(second_batches.iter().find(|part| part.0 == digest).unwrap().1.start, last.1.end);
    }
}

#[test]
fn skip_cannot_overflow_the_data_position() {
    let mut run = TestRun::new(3);
    let sequence_length = run.ledger.get_config().model.sequence_length;
    let set_batch_size = |sequence_count: usize| {
        let microbatch_size = (sequence_count >> 16).max(1);
        let settings = [
            ("training.microbatch_sequences", microbatch_size),
            ("training.batch_tokens", sequence_count * sequence_length),
        ];
        FounderAction::Configure(settings.map(|(name, value)| (name.to_owned(), value.to_string())).into())
    };
    let rollback = FounderAction::RollBack { step: 0, skipped_step_count: rollback::MAX_SKIPPED_STEP_COUNT };
    run.execute_action(set_batch_size(1 << 32)).unwrap();
    let refusal = CheckpointRefusal::TooManySkippedSequences(rollback::MAX_SKIPPED_STEP_COUNT);
    assert_eq!(run.execute_action(rollback.clone()), Err(refusal.into()));

    run.execute_action(set_batch_size(1)).unwrap();
    run.execute_action(rollback).unwrap();
    run.execute_action(set_batch_size(1 << 32)).unwrap();
    run.complete_rollback();
    assert!(Ledger::from_bytes(&run.ledger.to_bytes()).is_ok());
}

#[test]
fn only_extend_lifts_the_pause_of_an_ended_run() {
    let mut run = TestRun::new(3);
    run.train_until(6);
    for action in [FounderAction::Pause, FounderAction::EndTraining, FounderAction::EndTraining] {
        run.execute_action(action).unwrap();
    }
    let mut extended = TestRun { ledger: run.ledger.clone() };
    run.roll_back(4, 0);
    assert!(!run.ledger.is_training());
    extended.execute_action(FounderAction::Extend { total_steps: 9 }).unwrap();
    extended.roll_back(4, 0);
    assert!(extended.ledger.is_training());
}

#[test]
fn warmup_starts_after_a_checkpoint_that_predates_it() {
    let mut run = TestRun::new(16);
    let get_factor = |run: &TestRun| run.ledger.get_learning_rate_factor(run.ledger.get_saved_step() + 1);
    run.train_until(10);
    let change = LearningRateChange { factor: 1.0, first_step: None, warmup_step_count: 16 };
    run.execute_action(FounderAction::SetLearningRate(change)).unwrap();
    for step in [4, 10] {
        run.roll_back(step, 0);
        assert_eq!(get_factor(&run), 1.0 / 16.0, "step {step}");
    }
    run.train_until(13);
    for (step, warmup_index) in [(12, 3.0), (4, 1.0), (13, 4.0)] {
        run.roll_back(step, 0);
        assert_eq!(get_factor(&run), warmup_index / 16.0, "step {step}");
    }
}

#[test]
fn retry_after_a_rollback_is_not_charged_again() {
    let (mut run, key_hash) = (TestRun::new(3), KeyHash::from_api_key("alice"));
    let update = AccountUpdate { member: "alice".into(), new_key: Some(key_hash), deposit: 1000, ..Default::default() };
    run.ledger.metering.update_account(&update).unwrap();
    let (limit, idempotency) = (TokenCounts { prompt: 10, completion: 5 }, Some(Idempotency::new(&[7; 32], b"body")));
    let request = ReservationRequest {
        key_hash,
        limit,
        idempotency,
        later_choice: None,
        checkpoint: None,
        cached_position: None,
    };
    let charge_request = |ledger: &mut Ledger| {
        let newest = ledger.get_saved_position().unwrap();
        let versions = AvailableVersions { newest, pinned: Default::default(), allows_step_change: true };
        let reservation = ledger.metering.reserve_tokens(&request, Some(&versions)).unwrap();
        ledger.metering.settle_reservation(reservation, Some(5))
    };
    for expected_charges in [[15, 0], [0, 0]] {
        run.train_until(41);
        assert_eq!([(); 2].map(|()| charge_request(&mut run.ledger)), expected_charges);
        run.roll_back(36, 0);
    }
}
