//! When losses and refused tensors pause a run, and when they do not.

use super::*;
use crate::admission::InvitationTerms;
use crate::{Plan, Share, StagePlan};

impl TestRun {
    fn save_masked_step(&mut self, loss: f32, target_count: u64) {
        let ignored_target_count = Some(self.ledger.get_config().training.batch_tokens as u64 - target_count);
        self.apply_save(Save { ignored_target_count, ..self.create_save(Some(loss)) });
    }

    fn set_batch_sequences(&mut self, sequence_count: usize) {
        self.change_setting("training.batch_tokens", sequence_count * self.ledger.get_config().model.sequence_length);
    }

    fn report_tensor(&mut self, reporter: u32, sender: u32, step: u64) {
        let (reporter, sender, ledger_index) = (MemberId(reporter), MemberId(sender), self.ledger.index);
        let command = AdmissionCommand::ReportInvalidTensor { reporter, sender, ledger_index, step: Some(step) };
        self.apply_command(command.into()).unwrap();
    }

    /// Adds the members 6 to 8 to stage 1, and gives the first of them all microbatches of that stage.
    fn add_open_members(&mut self) {
        let ledger = &mut self.ledger;
        for key in (6..9).map(|index| create_key(index).get_public_key()) {
            let (member_id, mut record) =
                (ledger.add_member(key, 1, Vec::new()), ledger.admission.records[&MemberId(0)].clone());
            record.invitation = Some(InvitationTerms::new(key, false, 0));
            ledger.admission.records.insert(member_id, record);
            ledger.replicas[1].insert(member_id);
            ledger.set_availability(member_id, true);
        }
        let create_share = |&member_id: &MemberId| Share {
            member_id,
            microbatch_count: if [0, 6].contains(&member_id.0) {
                ledger.get_config().get_microbatch_count()
            } else {
                0
            },
            shard_weight: 1,
            is_active: true,
        };
        let create_stage =
            |ids: &BTreeSet<_>| StagePlan { shares: ids.iter().map(create_share).collect(), ..Default::default() };
        let plan = Plan { first_step: 1, stages: ledger.replicas.iter().map(create_stage).collect() };
        self.apply_command(Command::SetPlan(plan)).unwrap();
    }

    fn describe_divergence(&self) -> String {
        self.ledger.checkpoints.divergence.as_ref().map(ToString::to_string).unwrap_or_default()
    }
}

#[test]
fn batches_with_few_targets_do_not_lower_the_baseline() {
    let mut run = TestRun::new(3);
    for _ in 0..10 {
        (0..8).for_each(|_| run.save_masked_step(0.01, 5));
        (0..12).for_each(|_| run.save_masked_step(2.0, 512));
    }
    run.save_masked_step(0.0, 0);
    (0..9).for_each(|_| run.save_masked_step(4.0, 512));
    assert_eq!(run.describe_divergence(), "");
    run.save_masked_step(4.0, 512);
    assert!(run.describe_divergence().contains("diverged at step 202"), "{}", run.describe_divergence());
}

#[test]
fn huge_loss_of_few_targets_is_a_spike() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    (0..5).for_each(|_| run.save_masked_step(f32::NAN, 1));
    assert!(run.describe_divergence().contains("diverged at step 11"), "{}", run.describe_divergence());
}

#[test]
fn low_first_loss_of_a_small_batch_is_no_baseline() {
    let mut run = TestRun::new(3);
    run.set_batch_sequences(2);
    for action in [FounderAction::Resume, FounderAction::SetDataset(create_digest(1)), FounderAction::Resume] {
        let is_resumed = action == FounderAction::Resume;
        if run.ledger.is_paused && !is_resumed {
            run.roll_back(run.ledger.checkpoints.get_served_checkpoint().unwrap().saved.position.step, 0);
            run.execute_action(FounderAction::Resume).unwrap();
        }
        run.execute_action(action).unwrap();
        run.save_step(0.1);
        (0..20).for_each(|_| run.save_step(2.85));
        assert_eq!(run.describe_divergence(), "");
        (0..5).for_each(|_| run.save_step(4.5));
        assert!(run.ledger.is_paused);
    }
}

#[test]
fn divergence_at_the_second_step_pauses_the_run() {
    for (sequence_count, loss) in [(2, 10.0), (8, 5.0), (32, 3.7)] {
        let mut run = TestRun::new(3);
        run.set_batch_sequences(sequence_count);
        run.save_step(2.4);
        (0..5).for_each(|_| run.save_step(loss));
        assert!(run.describe_divergence().contains("diverged at step 2"), "{sequence_count} sequences");
    }
}

#[test]
fn checkpoint_answers_while_spikes_keep_the_smoothed_loss_high() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    for (loss, expected_step) in [(3.5, 9), (2.0, 11), (2.0, 12), (9.0, 8), (9.0, 8), (2.0, 15)] {
        run.save_step(loss);
        assert_eq!(run.start_answer(MemberId(0)).map(|position| position.step), Some(expected_step));
    }
    assert!(!run.ledger.is_paused);
}

#[test]
fn checkpoint_answers_from_the_second_consecutive_spike() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    let answering_steps = [3.5, 3.5, 3.5, 3.5, 2.0].map(|loss| {
        run.save_step(loss);
        run.start_answer(MemberId(0)).unwrap().step
    });
    assert_eq!(answering_steps, [9, 8, 8, 8, 14]);

    run.ledger.total_steps = 32;
    run.train_until(30);
    (0..2).for_each(|_| run.save_step(3.5));
    assert_eq!((run.start_answer(MemberId(0)).unwrap().step, run.ledger.is_paused), (29, false));
    run.report_check(2.0);
    assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 32);
}

#[test]
fn resume_before_a_pause_accepts_the_loss_as_the_new_baseline() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    (0..2).for_each(|_| run.save_step(3.5));
    assert_eq!(run.start_answer(MemberId(0)).unwrap().step, 8);
    run.execute_action(FounderAction::Resume).unwrap();
    let answering_steps = [3.5; 5].map(|loss| {
        run.save_step(loss);
        run.start_answer(MemberId(0)).unwrap().step
    });
    assert_eq!((answering_steps, run.ledger.is_paused), ([12, 13, 14, 15, 16], false));
    (0..5).for_each(|_| run.save_step(20.0));
    assert!(run.describe_divergence().contains("diverged at step 18"), "{}", run.describe_divergence());
}

#[test]
fn resume_without_a_warning_keeps_the_baseline() {
    let mut run = TestRun::new(3);
    run.train_until(10);
    run.save_step(3.5);
    run.execute_action(FounderAction::Resume).unwrap();
    (0..4).for_each(|_| run.save_step(3.5));
    assert!(run.describe_divergence().contains("diverged at step 11"), "{}", run.describe_divergence());
}

#[test]
fn divergence_prefers_a_checkpoint_that_every_stage_holds() {
    for (lost_steps, expected_step) in [(8..9, 4), (0..9, 8)] {
        let mut run = TestRun::new(3);
        run.train_until(9);
        for member_id in (3..6).map(MemberId) {
            let positions = run.ledger.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position);
            let positions = positions.filter(|position| !lost_steps.contains(&position.step)).collect();
            let command =
                CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt: None };
            run.apply_command(Command::Checkpoint(command)).unwrap();
        }
        (0..5).for_each(|_| run.apply_command(Command::Save(run.create_save(Some(9.0)))).unwrap());
        assert!(run.ledger.is_paused);
        let served_step = run.ledger.checkpoints.get_served_checkpoint().unwrap().saved.position.step;
        assert_eq!(served_step, expected_step, "lost_steps={lost_steps:?}");
    }
}

#[test]
fn diverged_version_never_answers() {
    let mut run = TestRun::new(3);
    run.train_until(11);
    let answering_step = run.start_answer(MemberId(0)).unwrap().step;
    // The loss of step 12 is that of version 11.
    (0..5).for_each(|_| run.save_step(9.0));
    assert!(run.describe_divergence().contains("diverged at step 12"), "{}", run.describe_divergence());
    assert!(answering_step < 11, "answering_step={answering_step}");
}

#[test]
fn refusals_of_a_step_outlast_the_saves_of_earlier_steps() {
    let mut run = TestRun::new(3);
    run.report_tensor(3, 0, 2);
    run.report_tensor(4, 2, 1);
    assert!(!run.ledger.is_paused, "refusals of different steps are not compared");
    run.train_until(1);
    run.report_tensor(4, 1, 2);
    assert!(run.describe_divergence().contains("diverged at step 2"), "{}", run.describe_divergence());
}

#[test]
fn voting_replicas_repeat_the_work_in_which_open_members_refuse_or_are_refused() {
    for reports in [[(6, 0), (6, 1)], [(0, 6), (0, 7)]] {
        let mut run = TestRun::new(3);
        run.add_open_members();
        reports.into_iter().for_each(|(reporter, sender)| run.report_tensor(reporter, sender, 1));
        let shares = run.ledger.plans[0].stages[1].get_active_shares();
        assert_eq!(Vec::from_iter(shares.map(|share| share.member_id.0)), [3, 4, 5]);
        assert!(run.ledger.repeats_refused_work() && !run.ledger.is_paused);
        run.train_until(1);
        assert!(!run.ledger.repeats_refused_work());
    }
}
