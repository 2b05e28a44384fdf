//! An open bug of the loss curve, and a control without its trigger.

use super::*;

/// Trains to step 9, rolls back to each of `rollback_steps`, and returns to the superseded step 9.
fn assert_undo_restores_the_curve(rollback_steps: &[u64]) {
    let create_timeline = |first_epoch: u64, last_step: u64| {
        let steps = [0, 3, 6, 9].into_iter().filter(|step| *step <= last_step);
        Timeline { first_epoch, checkpoints: steps.map(|step| (step, 0)).collect() }
    };
    let mut curves = Curves::default();
    curves.follow_timeline(&create_timeline(0, 9), 9);
    (1..=9).for_each(|step| curves.training_loss.add_point(step, step as f64));
    let expected_points = curves.training_loss.points.clone();
    for (first_epoch, step) in (1..).zip([rollback_steps, &[9]].concat()) {
        assert!(curves.follow_timeline(&create_timeline(first_epoch, step), step));
    }
    assert_eq!(curves.training_loss.points, expected_points, "known issue: only one abandoned curve is kept");
}

#[test]
fn undo_of_one_rollback_restores_the_loss_curve() {
    assert_undo_restores_the_curve(&[3]);
}

#[test]
#[should_panic(expected = "known issue: only one abandoned curve is kept")]
fn known_issue_undo_of_two_rollbacks_restores_the_loss_curve() {
    assert_undo_restores_the_curve(&[6, 3]);
}
