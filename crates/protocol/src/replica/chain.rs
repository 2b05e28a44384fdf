//! The versions that a replica holds in memory, and the operations that lead from one to the next.

use std::collections::VecDeque;
use std::sync::Arc;

use shapeshift_model::{ModelError, Seed, StageState};

use super::ReplicaJobResult;
use super::blob::Blob;
use crate::config::RunConfig;
use crate::context::Context;
use crate::event::Event;
use crate::io::{JobLane, JobOutput, JobPriority};
use crate::ledger::Transition;
use crate::version::{Acknowledgement, Digest, Position, Version, VersionRecord};

/// A deterministic step from one version to the next.
#[derive(Clone)]
pub(crate) enum Operation {
    Update {
        learning_rate_scale: f32,
        gradient: Blob,
    },
    /// The incoming boundary's seed, then the outgoing one's. Seeds are never written to disk.
    Fold {
        seeds: Vec<Seed>,
        is_frozen: bool,
    },
}

impl Operation {
    pub fn apply(&self, config: &RunConfig, parent: &StageState) -> Result<StageState, ModelError> {
        match self {
            Self::Update { learning_rate_scale, gradient } => {
                parent.apply_update(&config.optimizer, &config.codec, *learning_rate_scale, &gradient.bytes)
            }
            Self::Fold { seeds, is_frozen } => Ok(parent.fold(&seeds[0], seeds.get(1), *is_frozen)),
        }
    }
}

pub(super) struct HeldVersion {
    pub version: Version,
    pub state: Arc<StageState>,
    /// `None` for a version that was restored or downloaded whole.
    pub record: Option<VersionRecord>,
    /// Moves to the transfer history when the version is saved.
    pub operation: Option<Operation>,
    /// Present while the version is durable and not yet saved.
    pub acknowledgement: Option<Acknowledgement>,
}

/// A `VersionRecord` before its digest is known.
pub(super) struct Derivation {
    pub position: Position,
    pub attempt: u64,
    pub seed_commitments: Vec<Digest>,
    pub training_loss: Option<f32>,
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
    pub fn clear(&mut self) {
        self.versions.clear();
    }

    /// Drops the versions that the ledger has superseded, contradicted or aborted. Returns the operations that led
    /// to newly confirmed versions.
    pub fn reconcile(&mut self, context: &Context) -> Vec<(VersionRecord, Operation)> {
        let ledger = context.ledger;
        let saved = ledger.get_saved_version(context.stage_index);
        let mut confirmed = Vec::new();
        if let Some(saved) = saved {
            let index = self.versions.partition_point(|held| held.version.position < saved.position);
            if self.versions.get(index).is_some_and(|held| held.version != saved) {
                self.versions.truncate(index);
            }
            while self.versions.get(1).is_some_and(|held| held.version.position <= saved.position) {
                self.versions.pop_front();
                let base = &mut self.versions[0];
                confirmed.extend(base.record.clone().zip(base.operation.take()));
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
            self.versions.truncate(first_unsaved + offset);
        }
        confirmed
    }

    /// Starts to apply an operation to the tip. `build_operation` runs in the job, because it may copy a lot.
    pub fn apply_operation(
        &mut self,
        context: &mut Context,
        derivation: Derivation,
        build_operation: impl FnOnce() -> Operation + Send + 'static,
    ) {
        let Some(parent_state) = self.versions.back().map(|held| held.state.clone()) else { return };
        let genesis = context.ledger.genesis.clone();
        self.derive_version(context, derivation, move || {
            let operation = build_operation();
            Ok((Arc::new(operation.apply(&genesis.config, &parent_state)?), Some(operation)))
        });
    }

    /// Starts to compute the successor of the tip, or the initial weights if the chain is empty.
    pub fn derive_version(
        &mut self,
        context: &mut Context,
        derivation: Derivation,
        compute: impl FnOnce() -> Result<(Arc<StageState>, Option<Operation>), ModelError> + Send + 'static,
    ) {
        let parent = self.get_tip_version();
        self.start_job(context, move || {
            let Derivation { position, attempt, seed_commitments, training_loss, expected_digest } = derivation;
            let (state, operation) = compute().map_err(|error| error.to_string())?;
            let version = Version { position, digest: Digest(state.get_digest()) };
            if let Some(expected) = expected_digest.filter(|expected| *expected != version.digest) {
                return Err(format!("a fetched operation gives {version:?}, not the digest {expected:?}"));
            }
            let record = VersionRecord { version, parent, attempt, seed_commitments, training_loss };
            Ok(HeldVersion { version, state, record: Some(record), operation, acknowledgement: None })
        });
    }

    /// Starts to load the base of an empty chain. `load` checks the digest.
    pub fn load_base(
        &mut self,
        context: &mut Context,
        version: Version,
        load: impl FnOnce() -> Result<StageState, String> + Send + 'static,
    ) {
        self.start_job(context, move || {
            Ok(HeldVersion { version, state: Arc::new(load()?), record: None, operation: None, acknowledgement: None })
        });
    }

    fn start_job(&mut self, context: &mut Context, run: impl FnOnce() -> Result<HeldVersion, String> + Send + 'static) {
        debug_assert!(!self.is_deriving);
        self.is_deriving = true;
        let parent = self.get_tip_version();
        context.submit_job(JobLane::State, JobPriority::CriticalPath, move || {
            JobOutput::Replica(ReplicaJobResult::Derived(Box::new(Derived { parent, result: run() })))
        });
    }

    /// Appends the version unless its parent was dropped meanwhile. Returns false if the job failed.
    pub fn finish_derivation(&mut self, context: &mut Context, derived: Derived) -> bool {
        self.is_deriving = false;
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
