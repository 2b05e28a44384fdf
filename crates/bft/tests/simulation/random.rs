//! Random fault schedules, and planted bugs that the checkers must detect.

use rayon::prelude::*;

use crate::harness::checker::Violation;
use crate::harness::scenario::{PlantedBug, run_scenario};

const SEED_COUNT: u64 = 200;

fn find_violation(bug: Option<PlantedBug>, is_relevant: fn(&Violation) -> bool) -> Option<(u64, Violation)> {
    (0..SEED_COUNT)
        .into_par_iter()
        .find_map_any(|seed| Some((seed, run_scenario(seed, bug).err().filter(is_relevant)?)))
}

fn is_fork(violation: &Violation) -> bool {
    matches!(violation, Violation::Fork { .. })
}

#[test]
fn random_faults_preserve_safety_and_liveness() {
    assert_eq!(find_violation(None, |_| true), None);
}

#[test]
fn seed_determines_the_chain() {
    let [first, second] = [4, 4].map(|seed| run_scenario(seed, None).unwrap());
    assert_eq!((first.now, first.checker.blocks), (second.now, second.checker.blocks));
}

#[test]
fn checker_detects_small_quorum() {
    assert!(find_violation(Some(PlantedBug::SmallQuorum), is_fork).is_some());
}

#[test]
fn checker_detects_lost_lock() {
    assert!(find_violation(Some(PlantedBug::LostLock), is_fork).is_some());
}

#[test]
fn checker_detects_unchecked_evidence() {
    let is_invalid_command = |violation: &Violation| matches!(violation, Violation::InvalidCommand { .. });
    assert!(find_violation(Some(PlantedBug::UncheckedEvidence), is_invalid_command).is_some());
}
