//! Random rollbacks, undos, cancellations and pins, checked against a model that remembers every timeline in full.

use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{TestRng, TestRunner};

use super::*;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Train { step_count: u64 },
    Rotate,
    Pin,
    Release(prop::sample::Index),
    BeginRollback { target: prop::sample::Index, skipped_step_count: u64 },
    BeginUndo,
    CompleteRollback,
    Resume,
    SetPeriodicCount(usize),
    StartAnswer { gateway: u32 },
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let begin_rollback = (any::<prop::sample::Index>(), 0..3u64)
        .prop_map(|(target, skipped_step_count)| Operation::BeginRollback { target, skipped_step_count });
    let operation = prop_oneof![
        6 => (1..=2 * INTERVAL_STEPS).prop_map(|step_count| Operation::Train { step_count }),
        1 => Just(Operation::Rotate),
        1 => Just(Operation::Pin),
        1 => any::<prop::sample::Index>().prop_map(Operation::Release),
        4 => begin_rollback,
        2 => Just(Operation::BeginUndo),
        7 => Just(Operation::CompleteRollback),
        2 => Just(Operation::Resume),
        1 => (1..=4usize).prop_map(Operation::SetPeriodicCount),
        4 => (0..3u32).prop_map(|gateway| Operation::StartAnswer { gateway }),
    ];
    prop::collection::vec(operation, 60)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    UnfinishedRollbackChangedCheckpoints,
    ReplacedVersionLost,
    EarlyExpiry,
    LateExpiry,
    WrongAncestry,
    WrongBatch,
    WrongOutcome,
    AbandonedVersionSelected,
}

/// For each step, the version's digest and the index of the batch that follows it.
type Timeline = Vec<(Digest, u64)>;

type PlantedBug = fn(&mut CheckpointState);

struct Model {
    run: TestRun,
    timeline: Timeline,
    /// The last timeline that each version was part of, up to that version.
    timelines: BTreeMap<Digest, Timeline>,
    /// The version that the last rollback replaced, and the epoch in which it completed.
    replaced: Option<(Digest, u64)>,
    /// The proposal, its target, and the number of steps that it skips.
    pending: Option<(Proposal, Digest, u64)>,
    /// Each finished proposal of a rollback, and whether it has taken effect.
    outcomes: Vec<(Proposal, bool)>,
    violations: BTreeSet<Violation>,
}

fn get_digest(checkpoint: &Checkpoint) -> Digest {
    checkpoint.get_version(0).digest
}

impl Model {
    /// Returns the violations of the first operation that has any. `planted_bug` changes the state after each operation.
    fn check_operations(operations: &[Operation], planted_bug: PlantedBug) -> BTreeSet<Violation> {
        let run = TestRun::new(3);
        let timeline = vec![(run.ledger.get_saved_version(0).unwrap().digest, 0)];
        let (timelines, outcomes, violations) = Default::default();
        let mut model = Self { run, timeline, timelines, replaced: None, pending: None, outcomes, violations };
        for &operation in operations {
            let repeat_count = if let Operation::Train { step_count } = operation { step_count } else { 1 };
            for _ in 0..repeat_count {
                let previous = model.run.ledger.checkpoints.retained.clone();
                model.apply_operation(operation);
                planted_bug(&mut model.run.ledger.checkpoints);
                model.check_state(operation, &previous);
                if !model.violations.is_empty() {
                    return model.violations;
                }
            }
        }
        model.violations
    }

    fn require(&mut self, condition: bool, violation: Violation) {
        self.violations.extend((!condition).then_some(violation));
    }

    fn get_saved_digest(&self) -> Digest {
        self.timeline.last().unwrap().0
    }

    fn is_ancestor(&self, digest: Digest) -> bool {
        self.timeline.iter().any(|version| version.0 == digest)
    }

    fn apply_operation(&mut self, operation: Operation) {
        let retained = self.run.ledger.checkpoints.retained.clone();
        match operation {
            Operation::Train { .. } if self.pending.is_some() => {}
            Operation::Train { .. } => {
                self.run.save_step(2.0);
                let digest = self.run.ledger.get_saved_version(0).unwrap().digest;
                self.timeline.push((digest, self.timeline.last().unwrap().1 + 1));
            }
            Operation::Rotate => self.run.rotate_epoch(),
            Operation::Pin => {
                let _ = self.run.execute_action(FounderAction::PinCheckpoint);
                self.run.report_files();
            }
            Operation::Release(index) => {
                let _ =
                    self.run.execute_action(FounderAction::ReleaseCheckpointAt(index.get(&retained).saved.position));
            }
            Operation::BeginRollback { target, skipped_step_count } => {
                self.begin_rollback(target.get(&retained), skipped_step_count)
            }
            Operation::BeginUndo => {
                let is_replaced = |other: &&Checkpoint| self.replaced.is_some_and(|pair| pair.0 == get_digest(other));
                retained.iter().find(is_replaced).into_iter().for_each(|target| self.begin_rollback(target, 0));
            }
            Operation::CompleteRollback => self.complete_rollback(),
            Operation::Resume => {
                self.run.execute_action(FounderAction::Resume).unwrap();
                self.outcomes.extend(self.pending.take().map(|(proposal, ..)| (proposal, false)));
            }
            Operation::SetPeriodicCount(count) => self.run.change_setting("checkpoints.periodic_count", count),
            Operation::StartAnswer { gateway } => {
                let position = self.run.start_answer(MemberId(gateway));
                let mut pinned = self.run.ledger.serving.get_pinned_versions(0);
                let version = pinned.find(|version| Some(version.position) == position);
                drop(pinned);
                self.require(
                    version.is_none_or(|version| self.is_ancestor(version.digest)),
                    Violation::AbandonedVersionSelected,
                );
            }
        }
    }

    fn begin_rollback(&mut self, target: &Checkpoint, skipped_step_count: u64) {
        let action = FounderAction::RollBackTo { position: target.saved.position, skipped_step_count };
        let pending = (self.run.execute_action(action).unwrap(), get_digest(target), skipped_step_count);
        self.outcomes.extend(self.pending.replace(pending).map(|(proposal, ..)| (proposal, false)));
        self.run.report_files();
    }

    fn complete_rollback(&mut self) {
        let Some((proposal, digest, skipped_step_count)) = self.pending.take() else { return };
        self.run.complete_rollback();
        let saved = self.run.ledger.get_saved_version(0).unwrap();
        assert_eq!(saved.digest, digest);
        self.replaced = Some((self.get_saved_digest(), saved.position.epoch));
        for (step, version) in self.timeline.iter().enumerate() {
            self.timelines.insert(version.0, self.timeline[..=step].to_vec());
        }
        self.timeline = self.timelines[&digest].clone();
        self.timeline.last_mut().unwrap().1 += skipped_step_count;
        self.outcomes.push((proposal, true));
    }

    fn check_state(&mut self, operation: Operation, previous: &[Checkpoint]) {
        let ledger = Ledger::from_bytes(&self.run.ledger.to_bytes()).unwrap();
        assert_eq!(ledger.checkpoints, self.run.ledger.checkpoints);
        let (retained, periodic_count) = (&ledger.checkpoints.retained, ledger.get_config().checkpoints.periodic_count);
        let periodic = retained.iter().filter(|checkpoint| checkpoint.kind == CheckpointKind::Periodic);

        for checkpoint in retained {
            self.require(checkpoint.is_abandoned != self.is_ancestor(get_digest(checkpoint)), Violation::WrongAncestry);
        }
        self.require(self.run.get_batch_index() == self.timeline.last().unwrap().1, Violation::WrongBatch);
        let is_correct = |(proposal, has_effect): &(Proposal, bool)| {
            !ledger.awaits_checkpoint(proposal) && ledger.find_cancellation(proposal).is_none() == *has_effect
        };
        let is_pending = self.pending.iter().all(|(proposal, ..)| ledger.awaits_checkpoint(proposal));
        self.require(self.outcomes.iter().all(is_correct) && is_pending, Violation::WrongOutcome);

        // The target of a pending rollback and the replaced version stay beyond the count.
        let [ancestor_count, abandoned_count] =
            [false, true].map(|flag| periodic.clone().filter(|other| other.is_abandoned == flag).count());
        let pending_count = usize::from(self.pending.is_some());
        // The best checkpoint stays beside the newest one.
        let max_count = periodic_count.max(2) + 1 + pending_count;
        let is_bounded = ancestor_count.max(abandoned_count) <= max_count
            && retained.iter().filter(|other| other.kind == CheckpointKind::Superseded).count() <= 1 + pending_count;
        self.require(is_bounded, Violation::LateExpiry);

        if let Some((digest, epoch)) = self.replaced {
            let is_retained = |checkpoints: &[Checkpoint]| checkpoints.iter().any(|other| get_digest(other) == digest);
            let is_replaced_now = matches!(operation, Operation::CompleteRollback) && ledger.rotation.is_some();
            let later_count = periodic.clone().filter(|other| other.saved.position.epoch >= epoch).count();
            let is_lost = (is_retained(previous) || is_replaced_now) && !is_retained(retained);
            self.require(!is_lost || later_count >= periodic_count, Violation::ReplacedVersionLost);
        }
        let checked = retained.iter().filter(|other| !other.is_unchecked && self.is_ancestor(get_digest(other)));
        let best_position = checked.map(|other| other.saved.position).max();
        for checkpoint in previous {
            let position = checkpoint.saved.position;
            let kind = ledger.checkpoints.find_checkpoint(position).map(|checkpoint| checkpoint.kind);
            let is_later = |other: &&Checkpoint| {
                other.saved.position > position
                    && (!self.is_ancestor(get_digest(checkpoint)) || self.is_ancestor(get_digest(other)))
            };
            let is_released = matches!(operation, Operation::Release(_));
            // The best checkpoint counts toward `periodic_count`. With equal losses, it is the last checked one.
            let follows_best = periodic
                .clone()
                .any(|other| Some(other.saved.position) == best_position && other.saved.position < position);
            let required_count = (periodic_count - usize::from(follows_best)).max(1);
            let is_due = periodic.clone().filter(is_later).count() >= required_count
                && (checkpoint.kind != CheckpointKind::Pinned || is_released);
            let is_superseded = checkpoint.kind == CheckpointKind::Superseded;
            if matches!(operation, Operation::BeginRollback { .. } | Operation::BeginUndo | Operation::Resume) {
                let is_temporary = is_superseded && get_digest(checkpoint) == self.get_saved_digest();
                let is_valid = kind == Some(checkpoint.kind) || (kind.is_none() && (is_due || is_temporary));
                self.require(is_valid, Violation::UnfinishedRollbackChangedCheckpoints);
            } else {
                let is_replaced = is_superseded
                    && matches!(operation, Operation::CompleteRollback)
                    && retained.iter().any(|other| other.kind == CheckpointKind::Superseded);
                self.require(kind.is_some() || is_due || is_replaced, Violation::EarlyExpiry);
            }
        }
    }
}

#[test]
fn random_rollbacks_match_the_model() {
    let config = ProptestConfig { cases: 96, failure_persistence: None, ..ProptestConfig::default() };
    let rng = TestRng::deterministic_rng(config.rng_algorithm);
    let result = TestRunner::new_with_rng(config, rng).run(&generate_operations(), |operations| {
        prop_assert_eq!(Model::check_operations(&operations, |_| {}), BTreeSet::new());
        Ok(())
    });
    result.unwrap();
}

#[test]
fn model_detects_planted_bugs() {
    let planted_bugs: [(Violation, PlantedBug); 8] = [
        (Violation::UnfinishedRollbackChangedCheckpoints, |state| {
            state.retained.iter_mut().filter(|_| state.rollback.is_some()).for_each(|checkpoint| {
                checkpoint.kind = CheckpointKind::Pinned;
            })
        }),
        (Violation::ReplacedVersionLost, |state| {
            state.retained.retain(|checkpoint| Some(checkpoint.saved.position) != state.replaced_position)
        }),
        (Violation::EarlyExpiry, |state| drop(state.retained.drain(..state.retained.len().saturating_sub(2)))),
        (Violation::LateExpiry, |state| state.retained.extend(vec![state.retained[0].clone(); 5])),
        (Violation::WrongAncestry, |state| state.retained.iter_mut().for_each(|other| other.is_abandoned = false)),
        (Violation::WrongBatch, |state| state.skipped_step_count = 0),
        (Violation::WrongOutcome, |state| state.cancelled_proposals.clear()),
        (Violation::AbandonedVersionSelected, |state| {
            let abandoned = state.retained.iter().find(|checkpoint| checkpoint.is_abandoned);
            state.fallback_position = abandoned.map(|checkpoint| checkpoint.saved.position);
        }),
    ];
    for (violation, planted_bug) in planted_bugs {
        let mut runner = TestRunner::deterministic();
        let mut cases = (0..32).map(|_| generate_operations().new_tree(&mut runner).unwrap().current());
        assert!(cases.any(|case| Model::check_operations(&case, planted_bug).contains(&violation)), "{violation:?}");
    }
}
