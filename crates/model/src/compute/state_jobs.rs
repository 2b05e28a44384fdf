//! The jobs that create states.

use std::borrow::Cow;

use bytes::Bytes;

use super::handle::UpdateKind;
use super::{Backend, Job, JobError, StageConfig, StateId, UpdateId, WeakHandle};
use crate::digest::combine_digests;
use crate::{
    BoundaryBases, CodecConfig, EncodedBases, ModelError, OptimizerConfig, Residual, Seed, StageState,
    read_basis_digest,
};

/// Creates a state. The result has the same bits on every backend, and no device failure makes the job fail.
pub enum DeriveJob {
    Initialize(Seed),
    /// Gives the function of `Initialize(weight_seed)`, rounded. It is in a private basis from the start, because a
    /// later fold of the interior would give an unrounded version. `basis_seed` must stay within the stage.
    InitializeRounded {
        weight_seed: Seed,
        basis_seed: Seed,
    },
    /// Decodes a `safetensors` file.
    Import(Bytes),
    Restore(StoredState),
    /// Applies all shards of a gradient, continuing from `progress`.
    Update {
        inputs: UpdateInputs,
        progress: UpdateId,
    },
    /// See [`StageState::fold`].
    Fold {
        parent: StateId,
        incoming: Seed,
        outgoing: Option<Seed>,
    },
    /// Derives weights for passes. `extrapolation` has the arguments of [`StageState::extrapolate_weights`].
    StaleWeights {
        source: StaleVersion,
        extrapolation: Option<(StaleVersion, f32)>,
    },
}

/// A state, and the folds that take it to a later epoch.
pub struct StaleVersion {
    pub state: StateId,
    /// Each fold's incoming seed, then its outgoing one.
    pub folds: Vec<Vec<Seed>>,
}

/// The output of a [`DeriveJob`].
pub struct DerivedState {
    pub state: StateId,
    /// Serves passes and inference like `state`. If that is rounded, this does not keep its optimizer state alive.
    pub weights: StateId,
    pub digest: [u8; 32],
    pub bases: Option<EncodedBases>,
    /// After an update, the concatenated shards from which the state was computed. Otherwise empty.
    pub gradient: Bytes,
    /// See [`StageState::gradient_norm`].
    pub gradient_norm: Option<f32>,
}

/// Encodes a state as a `safetensors` file, with `step` and `epoch` as metadata.
pub struct SnapshotJob {
    pub state: StateId,
    pub step: u64,
    pub epoch: u64,
    /// False if the caller stores [`DerivedState::bases`] separately.
    pub includes_bases: bool,
}

/// One optimizer step, with the leading shards of its encoded gradient.
pub struct UpdateInputs {
    pub parent: StateId,
    pub learning_rate_scale: f32,
    pub shards: Vec<Bytes>,
    /// What this replica's encodings left out of the gradient. The new state keeps it.
    pub residual: Residual,
}

/// Updates the matrices that `inputs.shards` cover, unless `progress` has been released or finished.
///
/// Every job on one `progress` passes the same parent and scale and all leading shards, so their order does not matter.
pub struct PartialUpdateJob {
    pub inputs: UpdateInputs,
    pub progress: WeakHandle<UpdateKind>,
}

/// The settings on which the result of an update depends. Those of an earlier step may differ from the present ones.
#[derive(Clone)]
pub struct UpdateSettings {
    pub optimizer: OptimizerConfig,
    pub codec: CodecConfig,
}

impl UpdateSettings {
    pub(super) fn override_config<'a>(&'a self, config: StageConfig<'a>) -> StageConfig<'a> {
        StageConfig { optimizer: &self.optimizer, codec: &self.codec, ..config }
    }
}

/// Runs `job` with `settings` instead of the present ones.
pub struct ReplayJob {
    pub job: DeriveJob,
    pub settings: UpdateSettings,
}

impl Job for ReplayJob {
    type Output = DerivedState;

    fn run(self, backend: &dyn Backend, config: StageConfig) -> Result<DerivedState, JobError> {
        self.job.run(backend, self.settings.override_config(config))
    }
}

/// A snapshot and the updates after it, each with the digest that it must give.
pub struct StoredState {
    /// Consecutive parts of a `safetensors` file.
    pub snapshot_parts: Vec<Bytes>,
    pub snapshot_digest: [u8; 32],
    pub updates: Vec<LoggedUpdate>,
    /// `None` if the snapshot includes the bases, or the state has none.
    pub bases: Option<StoredBases>,
}

/// The encoded [`BoundaryBases`] of a [`StoredState`].
pub struct StoredBases {
    pub bytes: Bytes,
    /// The digest of the restored state with these bases.
    pub state_digest: [u8; 32],
}

/// One update of a [`StoredState`].
pub struct LoggedUpdate {
    pub settings: UpdateSettings,
    pub learning_rate_scale: f32,
    pub gradient: Bytes,
    pub digest: [u8; 32],
    /// The digest of the separately stored bases in the update's epoch.
    pub basis_digest: Option<[u8; 32]>,
}

impl StoredState {
    /// Replays the updates in host memory, and checks the digest after each.
    pub fn restore(self, config: StageConfig) -> Result<StageState, ModelError> {
        self.restore_with(
            config,
            |state| state,
            |state| state,
            |parent, update| {
                let config = update.settings.override_config(config);
                parent.apply_update(
                    &config.get_stage_optimizer(),
                    config.codec,
                    update.learning_rate_scale,
                    &update.gradient,
                )
            },
        )
    }

    /// Like [`Self::restore`], for a device's type of state. `apply_update` replays one update.
    pub(super) fn restore_with<State, E: From<ModelError>>(
        self,
        config: StageConfig,
        create_state: impl Fn(StageState) -> State,
        get_host_state: impl Fn(&State) -> &StageState,
        apply_update: impl Fn(&State, &LoggedUpdate) -> Result<State, E>,
    ) -> Result<State, E> {
        let snapshot = match &self.snapshot_parts[..] {
            [part] => Cow::Borrowed(&part[..]),
            parts => {
                let snapshot = parts.concat();
                drop(self.snapshot_parts);
                Cow::Owned(snapshot)
            }
        };
        let StageConfig { model, stage_index, .. } = config;
        let (state, basis_digest) = match self.bases {
            Some(_) => (StageState::read_interior(model, stage_index, &snapshot)?, read_basis_digest(&snapshot)),
            None => (StageState::from_safetensors(model, stage_index, &snapshot)?, None),
        };
        drop(snapshot);
        check_digest(combine_digests(state.get_digest(), basis_digest), self.snapshot_digest)?;
        let mut state = create_state(state);
        for update in self.updates {
            state = apply_update(&state, &update)?;
            check_digest(combine_digests(get_host_state(&state).get_digest(), update.basis_digest), update.digest)?;
        }
        if let Some(StoredBases { bytes, state_digest }) = self.bases {
            let bases = BoundaryBases::decode(model, stage_index, bytes)?;
            state = create_state(get_host_state(&state).with_bases(bases.into()));
            check_digest(get_host_state(&state).get_digest(), state_digest)?;
        }
        Ok(state)
    }
}

fn check_digest(actual_digest: [u8; 32], expected_digest: [u8; 32]) -> Result<(), ModelError> {
    if actual_digest == expected_digest {
        return Ok(());
    }
    let [actual, expected] = [actual_digest, expected_digest].map(blake3::Hash::from);
    let reason = format!("the state does not match its digest {expected}; it hashes to {actual}");
    Err(ModelError::InvalidSnapshot { reason })
}
