//! Creates states. An update is applied while its shards arrive (`journal/pipelined-update.md`).

use bytes::Bytes;

use super::Executor;
use crate::compute::{
    DeriveJob, DerivedState, Device, JobError, PartialUpdateJob, StageConfig, StaleVersion, UpdateInputs,
};
use crate::{FoldKind, ModelError, Seed, StageState};

struct UpdateProgress<Update> {
    update: Option<Update>,
    gradient: Vec<u8>,
    shard_count: usize,
}

/// Returns `progress` with those of the leading `shards` that it lacks.
fn append_shards<Update>(progress: Option<UpdateProgress<Update>>, shards: &[Bytes]) -> UpdateProgress<Update> {
    let mut progress = progress.unwrap_or(UpdateProgress { update: None, gradient: Vec::new(), shard_count: 0 });
    let new_shards = shards.get(progress.shard_count..).unwrap_or_default();
    progress.gradient.reserve_exact(new_shards.iter().map(Bytes::len).sum());
    new_shards.iter().for_each(|shard| progress.gradient.extend_from_slice(shard));
    progress.shard_count += new_shards.len();
    progress
}

impl<D: Device> Executor<D> {
    pub(super) fn execute_derivation(&self, config: StageConfig, job: DeriveJob) -> Result<DerivedState, JobError> {
        let (device, StageConfig { model, stage_index, .. }) = (&self.device, config);
        let mut gradient = Bytes::new();
        let state = match job {
            DeriveJob::Initialize(seed) => device.create_state(StageState::initialize(model, stage_index, &seed)),
            DeriveJob::InitializeRounded { weight_seed, basis_seed } => {
                let mut state = StageState::initialize(model, stage_index, &weight_seed);
                if model.stage_count > 1 {
                    state = state.move_to_private_basis(&basis_seed, None);
                }
                device.create_state(state.round_initial_weights(config.optimizer))
            }
            DeriveJob::Import(bytes) => device.create_state(StageState::from_safetensors(model, stage_index, &bytes)?),
            DeriveJob::Restore(stored) => stored.restore_with(
                config,
                |state| device.create_state(state),
                |state| D::get_host_state(state),
                |parent, update| {
                    self.finish_update(
                        update.settings.override_config(config),
                        parent,
                        update.learning_rate_scale,
                        None,
                        &update.gradient,
                    )
                },
            )?,
            DeriveJob::Update { inputs, progress } => {
                let progress = append_shards(self.resources.take_transient(&progress).ok(), &inputs.shards);
                gradient = progress.gradient.into();
                let parent = self.get_pass_state(config, &inputs.parent)?;
                let state =
                    self.finish_update(config, &parent, inputs.learning_rate_scale, progress.update, &gradient)?;
                *D::get_host_state(&state).residual.lock() = inputs.residual;
                state
            }
            DeriveJob::Fold { parent, incoming, outgoing } => {
                self.fold_state(&self.get_state(&parent)?, &incoming, outgoing.as_ref())?
            }
            DeriveJob::StaleWeights { source, extrapolation: None } => self.fold_stale_version(&source)?,
            DeriveJob::StaleWeights { source, extrapolation: Some((previous, factor)) } => {
                let (source, previous) = (self.fold_stale_version(&source)?, self.fold_stale_version(&previous)?);
                device
                    .create_state(D::get_host_state(&source).extrapolate_weights(D::get_host_state(&previous), factor))
            }
        };
        let host_state = D::get_host_state(&state);
        let (digest, bases) = (host_state.get_digest(), host_state.get_encoded_bases().cloned());
        let gradient_norm = host_state.gradient_norm;
        let weights = host_state.get_weights().is_rounded().then(|| host_state.without_optimizer());
        let state = self.resources.insert_state(state);
        let weights = weights.map_or_else(|| state.clone(), |it| self.resources.insert_state(device.create_state(it)));
        Ok(DerivedState { state, weights, digest, bases, gradient, gradient_norm })
    }

    fn fold_state(&self, parent: &D::State, incoming: &Seed, outgoing: Option<&Seed>) -> Result<D::State, JobError> {
        let result = self.device.fold_state(parent, incoming, outgoing);
        self.retry_on_host(result, parent, |parent| Ok(parent.fold(incoming, outgoing, FoldKind::Boundary)))
    }

    fn fold_stale_version(&self, version: &StaleVersion) -> Result<D::State, JobError> {
        let apply_fold = |state, seeds: &Vec<Seed>| self.fold_state(&state, &seeds[0], seeds.get(1));
        version.folds.iter().try_fold(self.get_state(&version.state)?, apply_fold)
    }

    /// Returns `result`, or the same state from `derive_on_host` if the device has failed.
    fn retry_on_host(
        &self,
        result: Result<D::State, JobError>,
        parent: &D::State,
        derive_on_host: impl FnOnce(&StageState) -> Result<StageState, ModelError>,
    ) -> Result<D::State, JobError> {
        match self.handle_device_loss(result) {
            Err(JobError::DeviceFailed(_) | JobError::DeviceLost(_)) => {
                Ok(self.device.create_state(derive_on_host(D::get_host_state(parent))?))
            }
            result => result,
        }
    }

    /// Applies `gradient` to `parent`, continuing from `update` if there is one.
    fn finish_update(
        &self,
        config: StageConfig,
        parent: &D::State,
        rate_scale: f32,
        update: Option<D::Update>,
        gradient: &[u8],
    ) -> Result<D::State, JobError> {
        let update = update.map_or_else(|| self.device.start_update(config, parent, rate_scale), Ok);
        let result = update.and_then(|update| self.device.finish_update(update, gradient));
        self.retry_on_host(result, parent, |parent| {
            parent.apply_update(&config.get_stage_optimizer(), config.codec, rate_scale, gradient)
        })
    }

    /// An error discards the progress, and the job that finishes the update starts from the parent.
    pub(super) fn execute_partial_update(&self, config: StageConfig, job: PartialUpdateJob) -> Result<(), JobError> {
        let Some(handle) = job.progress.upgrade() else { return Ok(()) };
        let Ok(progress) = self.resources.take_optional(&handle) else { return Ok(()) };
        let progress = append_shards(progress, &job.inputs.shards);
        let UpdateInputs { parent, learning_rate_scale, .. } = &job.inputs;
        let mut update = match progress.update {
            Some(update) => update,
            None => self.device.start_update(config, &self.get_pass_state(config, parent)?, *learning_rate_scale)?,
        };
        self.device.apply_prefix(&mut update, &progress.gradient)?;
        self.resources.put_transient(&handle, UpdateProgress { update: Some(update), ..progress });
        Ok(())
    }
}
