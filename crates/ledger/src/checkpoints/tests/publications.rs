//! A name moves only to a checkpoint that can answer.

use super::*;

impl TestRun {
    fn publish_saved_step(&mut self) -> Proposal {
        let (name, step) = ("production".to_owned(), self.ledger.get_saved_step());
        let proposal =
            self.execute_action(FounderAction::PublishModel { name, step, epoch: None, context_length: None });
        self.report_files();
        proposal.unwrap()
    }

    fn list_published_steps(&self) -> Vec<u64> {
        self.ledger.checkpoints.publications.iter().map(|(_, publication)| publication.checkpoint.step).collect()
    }
}

#[test]
fn name_keeps_its_checkpoint_until_the_next_one_has_passed_its_check() {
    for (has_predecessor, loss, expected_steps) in
        [(true, 2.0, &[10][..]), (true, 9.0, &[5]), (false, 2.0, &[10]), (false, 9.0, &[])]
    {
        let mut run = TestRun::new(3);
        run.train_until(3);
        run.rotate_epoch();
        run.train_until(5);
        if has_predecessor {
            run.publish_saved_step();
        }
        run.train_until(10);
        let proposal = run.publish_saved_step();
        assert_eq!(run.list_published_steps(), [if has_predecessor { 5 } else { 10 }]);
        assert!(run.ledger.awaits_checkpoint(&proposal));

        run.save_step(loss);
        assert_eq!(run.list_published_steps(), expected_steps);
        assert!(!run.ledger.awaits_checkpoint(&proposal));
        assert_eq!(run.ledger.find_cancellation(&proposal).is_some(), loss == 9.0);
    }
}

#[test]
fn later_proposal_for_a_name_cancels_its_pending_publication() {
    let mut run = TestRun::new(3);
    run.train_until(3);
    run.rotate_epoch();
    run.train_until(5);
    let proposals = [(); 2].map(|()| run.publish_saved_step());
    let list_cancellations = |run: &TestRun| proposals.each_ref().map(|it| run.ledger.find_cancellation(it).is_some());
    assert_eq!(list_cancellations(&run), [true, false]);
    run.execute_action(FounderAction::UnpublishModel("production".to_owned())).unwrap();
    assert_eq!(list_cancellations(&run), [true, true]);
}

#[test]
fn publication_keeps_the_chat_template_of_its_step() {
    let mut run = TestRun::new(3);
    let publish_step = |run: &mut TestRun, name: &str, step| {
        run.execute_action(FounderAction::PublishModel { name: name.into(), step, epoch: None, context_length: None })
            .unwrap();
    };
    run.train_until(3);
    run.rotate_epoch();
    run.train_until(5);
    run.change_setting("serving.chat_template", "first");
    run.train_until(9);
    publish_step(&mut run, "early", 8);
    run.change_setting("serving.chat_template", "second");
    run.train_until(12);
    run.change_setting("serving.chat_template", "third");
    [("late", 8), ("original", 4), ("saved", 12)]
        .into_iter()
        .for_each(|(name, step)| publish_step(&mut run, name, step));
    run.change_setting("serving.chat_template", "fourth");
    let templates = run.ledger.checkpoints.publications.iter().map(|(_, it)| it.chat_template.clone().unwrap());
    let [first, third] = ["first", "third"].map(|text| ChatTemplate::Setting(text.into()));
    assert_eq!(Vec::from_iter(templates), [first.clone(), first, ChatTemplate::Dataset(Digest([0; 32])), third]);
}
