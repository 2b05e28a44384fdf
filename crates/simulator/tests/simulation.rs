//! The promises hold under random faults, and each checker catches a planted bug.

use shapeshift_simulator::{Options, PlantedBug, Promise, simulate_byzantine_member, simulate_seed, simulate_seeds};

#[test]
fn keep_every_promise_on_a_thousand_seeds() {
    let (totals, failures) = simulate_seeds(0..2100, Options::default());
    assert_eq!(
        failures,
        [],
        "replay with `cargo run -p shapeshift-simulator --example simulate -- --trace --first-seed N`"
    );
    let counts = [
        totals.rotation_count,
        totals.fault_count,
        totals.catch_up_count,
        totals.false_offer_count,
        totals.saved_step_count,
        totals.answer_count,
    ];
    assert!(counts.iter().all(|count| *count > 1000) && totals.abort_count > 0, "too little happened: {totals:?}");
    assert!(totals.old_disk_restart_count > 30, "too few restarts had old disks: {totals:?}");
    assert!(totals.wrong_result_count > 300, "too few wrong replicas were identified: {totals:?}");
    assert!(totals.corruption_count > 30, "too few corrupt transfer files were read: {totals:?}");
    assert!(totals.partial_partition_count > 200, "too few lasting partitions: {totals:?}");
    assert!(totals.checkpoint_rollback_count > 100, "too few rollbacks finished: {totals:?}");
    assert!(totals.open_majority_count > 20 && totals.recovery_count > 100, "too few lost quorums: {totals:?}");
    assert!(totals.recovery_crash_count > 50, "too few voters of a recovery crashed: {totals:?}");
}

#[test]
fn keep_every_promise_with_overlapped_steps() {
    let options = Options { overlaps_steps: true, ..Options::default() };
    let (totals, failures) = simulate_seeds(0..450, options);
    assert_eq!(failures, [], "replay with the example `simulate --overlap-steps --trace --first-seed N`");
    assert!(totals.overlapped_rotation_count > 500 && totals.catch_up_count > 300, "too little happened: {totals:?}");
    assert!(totals.delegated_sum_count > 1000, "too few sums were delegated: {totals:?}");
    let (_, failures) = simulate_seeds(0..10, Options { planted_bug: Some(PlantedBug::AcceptOldEpoch), ..options });
    let caught_count = failures.iter().filter(|(_, violation)| violation.promise == Promise::Consistency).count();
    assert!(caught_count >= 3, "an activation of an old epoch was caught in {caught_count} of 10 seeds: {failures:?}");
}

#[test]
fn keep_every_promise_with_interleaved_shares() {
    let options = Options { overlaps_steps: true, reports_slow_uplinks: true, ..Options::default() };
    let (totals, failures) = simulate_seeds(0..60, options);
    assert_eq!(
        failures,
        [],
        "replay with the example `simulate --overlap-steps --slow-uplinks --trace --first-seed N`"
    );
    assert!(totals.interleaved_plan_count > 100 && totals.fault_count > 100, "too little happened: {totals:?}");
}

#[test]
fn keep_every_promise_with_a_byzantine_member() {
    let (totals, failures) = simulate_byzantine_member(0..200, Options::default());
    assert_eq!(failures, [], "replay with the example `simulate --byzantine-member --trace --first-seed N`");
    assert!(totals.invalid_message_count > 10_000, "too few forgeries were sent: {totals:?}");
}

#[test]
fn keep_every_promise_with_a_lying_coordinator() {
    let (totals, failures) = simulate_seeds(0..60, Options { forges_commands: true, ..Options::default() });
    assert_eq!(failures, [], "replay with the example `simulate --lying-coordinator --trace --first-seed N`");
    assert!(totals.false_evidence_count > 300, "too few forgeries were refused: {totals:?}");
    let (_, failures) =
        simulate_seeds(0..20, Options { planted_bug: Some(PlantedBug::SkipEvidence), ..Options::default() });
    assert!(failures.len() >= 18, "unchecked evidence was caught in {} of 20 seeds", failures.len());
}

#[test]
fn keep_every_promise_with_several_machines_an_operator() {
    let (totals, failures) = simulate_seeds(0..100, Options { adds_operator_machines: true, ..Options::default() });
    assert_eq!(failures, [], "replay with the example `simulate --operator-machines --trace --first-seed N`");
    assert!(totals.successor_vote_count > 50, "too few votes passed to another machine: {totals:?}");
}

#[test]
fn keep_every_promise_while_full_disks_use_their_reserves() {
    let (_, failures) = simulate_seeds(0..60, Options { reserves_log_space: true, ..Options::default() });
    assert_eq!(failures, [], "replay with the example `simulate --log-reserves --trace --first-seed N`");
}

#[test]
fn keep_every_promise_when_stages_lose_their_majorities() {
    let (totals, failures) = simulate_seeds(0..40, Options { loses_stage_majorities: true, ..Options::default() });
    assert_eq!(failures, [], "replay with the example `simulate --lost-stage-majorities --trace --first-seed N`");
    assert!(totals.shrink_count > 12, "too few stages shrank: {totals:?}");
}

#[test]
fn keep_every_promise_without_the_machines_that_were_permitted_to_go() {
    let (totals, failures) = simulate_seeds(0..150, Options { deletes_leavers: true, ..Options::default() });
    assert_eq!(failures, [], "replay with the example `simulate --departures --trace --first-seed N`");
    assert!(totals.deleted_machine_count > 300 && totals.removal_count > 30, "too few machines left: {totals:?}");
    assert_eq!(totals.final_admission_count, 150);
}

#[test]
fn replay_a_seed_exactly() {
    for seed in 0..5 {
        assert_eq!(simulate_seed(seed, Options::default()), simulate_seed(seed, Options::default()));
    }
}

#[test]
fn catch_a_small_quorum_and_a_lost_lock() {
    for (bug, seed_count) in [(PlantedBug::SmallQuorum, 60), (PlantedBug::ForgetLock, 40)] {
        let (_, failures) = simulate_seeds(0..seed_count, Options { planted_bug: Some(bug), ..Options::default() });
        let caught_count = failures.iter().filter(|(_, violation)| violation.promise == Promise::Durability).count();
        assert!(caught_count >= 3, "{bug:?} was caught in {caught_count} of {seed_count} seeds: {failures:?}");
    }
}

#[test]
fn catch_a_previous_generation_that_commits_while_the_voter_of_a_recovery_is_down() {
    let options = Options { crashes_recovery_voters: true, ..Options::default() };
    let (totals, failures) = simulate_seeds(0..100, options);
    assert_eq!(failures, [], "replay with the example `simulate --recovery-crashes --trace --first-seed N`");
    assert!(totals.recovery_crash_count > 50, "too few voters of a recovery crashed: {totals:?}");
    let (_, failures) = simulate_seeds(0..100, Options { planted_bug: Some(PlantedBug::SkipPromise), ..options });
    let is_loss = |description: &str| description.starts_with("the recovery lacks the committed index");
    let caught_count = failures.iter().filter(|(_, violation)| is_loss(&violation.description)).count();
    assert!(caught_count >= 3, "a skipped promise was caught in {caught_count} of 100 seeds: {failures:?}");
}

#[test]
fn catch_the_deletion_of_the_saved_version() {
    let options = Options { planted_bug: Some(PlantedBug::DeleteBeforeSave), ..Options::default() };
    let (_, failures) = simulate_seeds(0..40, options);
    let caught_count = failures.iter().filter(|(_, violation)| violation.promise == Promise::Durability).count();
    assert!(caught_count >= 32, "an early deletion was caught in {caught_count} of 40 seeds: {failures:?}");
    // In the other seeds, another durability check reports the bug first.
    let deletion_count = failures.iter().filter(|(_, violation)| violation.description.contains("has deleted")).count();
    assert!(deletion_count >= 22, "the deletion itself was caught in {deletion_count} of 40 seeds: {failures:?}");
}

#[test]
fn catch_each_planted_bug() {
    let cases = [
        (PlantedBug::SkipSync, Promise::Durability),
        (PlantedBug::DuplicateMicrobatch, Promise::Consistency),
        (PlantedBug::AcceptOldEpoch, Promise::Consistency),
        (PlantedBug::SendStateToOtherStage, Promise::Confinement),
        (PlantedBug::MislabelAnswer, Promise::Inference),
        (PlantedBug::LoseSeeds, Promise::Progress),
    ];
    for (bug, expected_promise) in cases {
        let (_, failures) = simulate_seeds(0..10, Options { planted_bug: Some(bug), ..Options::default() });
        let caught_count = failures.iter().filter(|(_, violation)| violation.promise == expected_promise).count();
        assert!(caught_count >= 3, "{bug:?} was caught in {caught_count} of 10 seeds: {failures:?}");
    }
}
