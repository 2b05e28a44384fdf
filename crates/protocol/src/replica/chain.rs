//! The versions that a replica holds in memory, and the operations that lead from one to the next.

use std::collections::VecDeque;

use shapeshift_model::compute::{DeriveJob, DerivedState, Job, ReplayJob, SnapshotJob, StateId, StoredState};
use shapeshift_model::{EncodedBases, Seed};

use super::ReplicaJobResult;
use super::ancestors::Ancestors;
use crate::blob::Blob;
use crate::context::Context;
use crate::event::Event;
use crate::io::{JobLane, JobPriority};
use crate::ledger::Transition;
use crate::ledger::amendments::SettingChanges;
use crate::version::{Acknowledgement, Digest, Position, Version, VersionRecord};

/// A deterministic step from one version to the next.
#[derive(Clone)]
pub(crate) enum Operation {
    Update {
        learning_rate_scale: f32,
        gradient: Blob,
        setting_changes: SettingChanges,
    },
    /// The incoming boundary's seed, then the outgoing one's. Seeds are never written to disk.
    Fold {
        seeds: Vec<Seed>,
    },
}

impl Operation {
    pub fn get_gradient(&self) -> Option<&Blob> {
        match self {
            Self::Update { gradient, .. } => Some(gradient),
            Self::Fold { .. } => None,
        }
    }
}

pub(super) struct HeldVersion {
    pub version: Version,
    pub state: StateId,
    /// See [`DerivedState::weights`].
    pub weights: StateId,
    pub bases: Option<EncodedBases>,
    /// `None` for a version that was restored or downloaded whole.
    pub record: Option<VersionRecord>,
    /// Outlasts the save, because a replica that persists the version later would otherwise write a snapshot.
    pub operation: Option<Operation>,
    /// Present while the version is durable and not yet saved.
    pub acknowledgement: Option<Acknowledgement>,
    pub gradient_norm: Option<f32>,
}

impl HeldVersion {
    pub fn from_state(version: Version, state: StateId) -> Self {
        Self {
            version,
            weights: state.clone(),
            state,
            bases: None,
            record: None,
            operation: None,
            acknowledgement: None,
            gradient_norm: None,
        }
    }

    pub fn create_snapshot_job(&self) -> SnapshotJob {
        let Position { step, epoch } = self.version.position;
        SnapshotJob { state: self.state.clone(), step, epoch, includes_bases: true }
    }
}

/// A `VersionRecord` before its digest is known.
pub(super) struct Derivation {
    pub position: Position,
    pub attempt: u64,
    pub seed_commitments: Vec<Digest>,
    pub training_loss: Option<f32>,
    pub checksum: Option<u32>,
    pub ignored_target_count: Option<u64>,
    pub plan_revision: Option<u64>,
    /// What a peer claims the result to be.
    pub expected_digest: Option<Digest>,
}

/// The result of a job that computes, restores or decodes a version.
pub(crate) struct Derived {
    parent: Option<Version>,
    result: Result<HeldVersion, String>,
}

/// A base version and its descendants, oldest first.
///
/// The chain is *anchored* when its base is the ledger's saved version; only then does the replica train or vote.
/// Otherwise the base is an earlier version from which the replica catches up.
#[derive(Default)]
pub(super) struct Chain {
    versions: VecDeque<HeldVersion>,
    pub ancestors: Ancestors,
    pub update_timer: crate::planning::UpdateTimer,
    is_deriving: bool,
}

impl Chain {
    pub fn iter(&self) -> impl Iterator<Item = &HeldVersion> {
        self.versions.iter()
    }

    pub fn find(&self, version: Version) -> Option<&HeldVersion> {
        self.iter().find(|held| held.version == version)
    }

    pub fn find_mut(&mut self, version: Version) -> Option<&mut HeldVersion> {
        self.versions.iter_mut().find(|held| held.version == version)
    }

    /// Whether `version` is held, or is a retained ancestor of the base.
    pub fn descends_from(&self, version: Version) -> bool {
        let ancestor = self.ancestors.find_version(version.position.step);
        self.find(version).is_some() || ancestor.is_some_and(|(ancestor, _)| *ancestor == version)
    }

    /// In an anchored chain, the version that `step` updates, and its weights.
    pub fn find_update_parent(&self, context: &Context, step: u64) -> Option<(Version, StateId)> {
        let Some(epoch) = context.ledger.get_step_epoch(step) else {
            return self.ancestors.find_version(step - 1).cloned();
        };
        let held = self.iter().find(|held| held.version.position == Position { step: step - 1, epoch })?;
        Some((held.version, held.weights.clone()))
    }

    /// Called after the open steps have taken the inputs of their stale weights.
    pub fn release_stale_inputs(&mut self, context: &Context) {
        let Context { ledger, stage_index, .. } = *context;
        let ancestor_count = if ledger.is_training() { ledger.get_config().get_ancestor_count(stage_index) } else { 0 };
        let base_step = self.get_base_version().map_or(u64::MAX, |base| base.position.step);
        self.ancestors.release_before(base_step.saturating_sub(ancestor_count));
        self.ancestors.pending_folds.clear();
    }

    pub fn get_base_version(&self) -> Option<Version> {
        self.versions.front().map(|held| held.version)
    }

    pub fn get_tip_version(&self) -> Option<Version> {
        self.versions.back().map(|held| held.version)
    }

    pub fn is_anchored(&self, context: &Context) -> bool {
        let saved = context.ledger.get_saved_version(context.stage_index);
        saved.is_none() || saved == self.get_base_version()
    }

    /// Only one version is computed at a time.
    pub fn is_deriving(&self) -> bool {
        self.is_deriving
    }

    /// Gives up a base from which no peer can supply a path to the saved version.
    pub fn clear(&mut self, context: &mut Context) {
        self.truncate_versions(context, 0);
    }

    /// Replaces all versions with one, unless a job is computing a version. Returns whether it did.
    pub fn replace_base(&mut self, context: &mut Context, base: HeldVersion) -> bool {
        if !self.is_deriving {
            self.clear(context);
            self.versions.push_back(base);
        }
        !self.is_deriving
    }

    fn truncate_versions(&mut self, context: &mut Context, length: usize) {
        context.free_buffers(self.versions.split_off(length));
        if length == 0 {
            self.ancestors = Ancestors::default();
        }
    }

    /// Drops the versions that the ledger has superseded, contradicted or aborted. Returns the operations that led
    /// to newly confirmed versions.
    pub fn reconcile(&mut self, context: &mut Context) -> Vec<(VersionRecord, Operation)> {
        let ledger = context.ledger;
        let saved = ledger.get_saved_version(context.stage_index);
        let mut confirmed = Vec::new();
        if let Some(saved) = saved {
            let index = self.versions.partition_point(|held| ledger.precedes_saved_position(held.version.position));
            if self.versions.get(index).is_some_and(|held| held.version != saved) {
                self.truncate_versions(context, index);
            }
            for _ in 0..index.min(self.versions.len().saturating_sub(1)) {
                let parent = self.versions.pop_front();
                let base = &mut self.versions[0];
                if let Some(HeldVersion { version, weights, .. }) = parent {
                    self.ancestors.record_operation((version, weights), base.version.position, base.operation.as_ref());
                }
                confirmed.extend(base.record.clone().zip(base.operation.clone()));
            }
            self.versions.iter_mut().take(1).for_each(|base| base.acknowledgement = None);
        }
        let first_unsaved = usize::from(saved.is_some());
        let is_scheduled = |held: &HeldVersion| {
            held.record.as_ref().is_some_and(|record| {
                let transition = ledger.get_transition(record.parent.map(|parent| parent.position));
                record.attempt == ledger.attempt
                    && transition.map(Transition::get_position) == Some(record.version.position)
            })
        };
        if let Some(offset) = self.versions.iter().skip(first_unsaved).position(|held| !is_scheduled(held)) {
            self.truncate_versions(context, first_unsaved + offset);
        }
        confirmed
    }

    pub fn get_tip_state(&self) -> Option<StateId> {
        self.versions.back().map(|held| held.state.clone())
    }

    /// Starts to fold `seeds`, which must not be empty, into the tip.
    pub fn apply_fold(&mut self, context: &mut Context, derivation: Derivation, seeds: &[Seed]) {
        let Some(parent) = self.get_tip_state() else { return };
        let (incoming, outgoing) = (seeds[0].clone(), seeds.get(1).cloned());
        let job = DeriveJob::Fold { parent, incoming, outgoing };
        self.derive_version(context, derivation, job);
    }

    /// Starts to compute the successor of the tip, or the initial weights if the chain is empty.
    pub fn derive_version(&mut self, context: &mut Context, derivation: Derivation, job: DeriveJob) {
        if matches!(job, DeriveJob::Update { .. }) {
            self.update_timer.start_update(context.now);
        }
        self.replay_operation(context, derivation, job, context.ledger.get_update_changes());
    }

    /// Like [`Self::derive_version`], with the `setting_changes` of the operation's step.
    pub fn replay_operation(
        &mut self,
        context: &mut Context,
        derivation: Derivation,
        job: DeriveJob,
        setting_changes: SettingChanges,
    ) {
        let parent = self.get_tip_version();
        let (learning_rate_scale, fold) = match &job {
            DeriveJob::Update { inputs, .. } => (Some(inputs.learning_rate_scale), None),
            DeriveJob::Fold { incoming, outgoing, .. } => {
                let seeds = std::iter::once(incoming).chain(outgoing).cloned().collect();
                (None, Some(Operation::Fold { seeds }))
            }
            _ => (None, None),
        };
        let job = ReplayJob { job, settings: context.ledger.genesis.derive_update_settings(&setting_changes) };
        self.start_job(context, derivation.position, job, move |derived| {
            let DerivedState { state, weights, digest, bases, gradient, gradient_norm } = derived;
            let Derivation {
                position,
                attempt,
                seed_commitments,
                training_loss,
                checksum,
                ignored_target_count,
                plan_revision,
                expected_digest,
            } = derivation;
            let version = Version { position, digest: Digest(digest) };
            let create_update = |learning_rate_scale| Operation::Update {
                learning_rate_scale,
                gradient: Blob::new(version, gradient),
                setting_changes,
            };
            let operation = learning_rate_scale.map(create_update).or(fold);
            if let Some(expected) = expected_digest.filter(|expected| *expected != version.digest) {
                return Err(format!("a fetched operation gives {version:?}, not the digest {expected:?}"));
            }
            let record = VersionRecord {
                version,
                parent,
                attempt,
                seed_commitments,
                training_loss,
                checksum,
                ignored_target_count,
                plan_revision,
            };
            Ok(HeldVersion {
                version,
                state,
                weights,
                bases,
                record: Some(record),
                operation,
                acknowledgement: None,
                gradient_norm,
            })
        });
    }

    /// Starts to load the base of an empty chain. The last digest in `stored` must be that of `version`.
    pub fn load_base(&mut self, context: &mut Context, version: Version, stored: StoredState) {
        self.start_job(
            context,
            version.position,
            DeriveJob::Restore(stored),
            move |DerivedState { state, weights, bases, .. }| {
                Ok(HeldVersion { weights, bases, ..HeldVersion::from_state(version, state) })
            },
        );
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        Position { step, epoch }: Position,
        job: impl Job<Output = DerivedState>,
        build_version: impl FnOnce(DerivedState) -> Result<HeldVersion, String> + Send + 'static,
    ) {
        debug_assert!(!self.is_deriving);
        self.is_deriving = true;
        let parent = self.get_tip_version();
        context.submit_job(JobLane::State, JobPriority::CriticalPath, job, move |result| {
            let result =
                result.map_err(|error| format!("step {step} of epoch {epoch}: {error}")).and_then(build_version);
            Box::new(ReplicaJobResult::Derived(Box::new(Derived { parent, result })))
        });
    }

    /// Appends the version unless its parent was dropped meanwhile. Returns false if the job failed.
    pub fn finish_derivation(&mut self, context: &mut Context, derived: Derived) -> bool {
        self.is_deriving = false;
        self.update_timer.finish_update(context.now);
        match derived.result {
            Ok(held) if derived.parent == self.get_tip_version() => {
                if let Some(record) = held.record.clone() {
                    context.emit_event(Event::VersionComputed { record });
                }
                self.versions.push_back(held);
            }
            Ok(_) => {}
            Err(reason) => {
                context.reject_message(context.member_id, reason);
                return false;
            }
        }
        true
    }
}
