//! The loss curve after rollbacks and their undoing.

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
        let expected = if step == 9 { TimelineChange::Undo } else { TimelineChange::Rollback };
        assert_eq!(curves.follow_timeline(&create_timeline(first_epoch, step), step), Some(expected));
    }
    assert_eq!(curves.training_loss.points, expected_points);
}

#[test]
fn undo_of_one_rollback_restores_the_loss_curve() {
    assert_undo_restores_the_curve(&[3]);
}

#[test]
fn undo_of_two_rollbacks_restores_the_loss_curve() {
    assert_undo_restores_the_curve(&[6, 3]);
}

/// Every step is a checkpoint, and its loss is the epoch that has trained it.
#[test]
fn curve_has_exactly_the_ancestors_after_random_rollbacks() {
    use rand::{Rng, SeedableRng};

    for seed in 0..100 {
        let mut generator = rand::rngs::StdRng::seed_from_u64(seed);
        let (mut curves, mut lineages) = (Curves::default(), vec![vec![(0, 0)]]);
        for epoch in 0..MAX_ABANDONED_COUNT as u64 {
            let mut checkpoints = lineages[generator.random_range(0..lineages.len())].clone();
            let timeline = Timeline { first_epoch: epoch, checkpoints: checkpoints.clone() };
            curves.follow_timeline(&timeline, checkpoints.len() as u64 - 1);
            let expected = Vec::from_iter(checkpoints[1..].iter().map(|(step, epoch)| (*step, *epoch as f64)));
            assert_eq!(curves.training_loss.points, expected, "seed={seed} epoch={epoch}");
            for _ in 0..generator.random_range(0..4) {
                let step = checkpoints.len() as u64;
                checkpoints.push((step, epoch));
                curves.follow_timeline(&Timeline { first_epoch: epoch, checkpoints: checkpoints.clone() }, step);
                curves.training_loss.add_point(step, epoch as f64);
                lineages.push(checkpoints.clone());
            }
        }
    }
}

#[test]
fn abandoned_curves_are_bounded_and_stay_out_of_the_overview() {
    let mut curves = Curves::default();
    for first_epoch in 0..3 * MAX_ABANDONED_COUNT as u64 {
        curves.follow_timeline(&Timeline { first_epoch, checkpoints: vec![(0, 0)] }, 0);
    }
    let curves: Curves = serde_json::from_str(&serde_json::to_string(&curves).unwrap()).unwrap();
    assert_eq!(curves.list_timeline_curves().count(), 1 + MAX_ABANDONED_COUNT);
    assert!(curves.serialize_present(serde_json::value::Serializer).unwrap().get("abandoned").is_none());
}
