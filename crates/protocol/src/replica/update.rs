//! Applies a step's update while its shards arrive (`journal/pipelined-update.md`).
//!
//! The work is speculative: it belongs to one reduction, and nothing sees its result until every shard is here. The
//! gradient that is logged and offered to peers is the buffer from which the state was computed, so the two agree.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use shapeshift_model::{ModelError, PartialUpdate, StageState};

use super::blob::Blob;
use super::chain::Operation;
use crate::config::RunConfig;

/// The jobs of one update share it. Each passes all leading shards, so their order does not matter.
pub(super) struct StreamedUpdate {
    parent: Arc<StageState>,
    learning_rate_scale: f32,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    update: Option<PartialUpdate>,
    gradient: Vec<u8>,
    shard_count: usize,
    is_finished: bool,
}

impl StreamedUpdate {
    pub fn new(parent: Arc<StageState>, learning_rate_scale: f32) -> Self {
        Self { parent, learning_rate_scale, progress: Mutex::default() }
    }

    pub fn has_inputs(&self, parent: &StageState, learning_rate_scale: f32) -> bool {
        self.parent.get_digest() == parent.get_digest() && self.learning_rate_scale == learning_rate_scale
    }

    /// Appends the new ones of `shards` to the gradient, and takes the update out of `progress`.
    fn resume(
        &self,
        config: &RunConfig,
        progress: &mut Progress,
        shards: &[Bytes],
    ) -> Result<PartialUpdate, ModelError> {
        let new_shards = shards.get(progress.shard_count..).unwrap_or_default();
        progress.gradient.reserve_exact(new_shards.iter().map(Bytes::len).sum());
        new_shards.iter().for_each(|shard| progress.gradient.extend_from_slice(shard));
        progress.shard_count += new_shards.len();
        let start_update =
            || PartialUpdate::new(&self.parent, &config.optimizer, &config.codec, self.learning_rate_scale);
        progress.update.take().map_or_else(start_update, Ok)
    }

    /// Updates the matrices that the leading `shards` cover. An error discards the work, and recurs in `finish`.
    pub fn apply_shards(&self, config: &RunConfig, shards: &[Bytes]) {
        let mut progress = self.progress.lock().unwrap_or_else(PoisonError::into_inner);
        if !progress.is_finished
            && let Ok(mut update) = self.resume(config, &mut progress, shards)
        {
            progress.update = update.apply_prefix(&progress.gradient).is_ok().then_some(update);
        }
    }

    /// Completes the update from all `shards`.
    pub fn finish(
        &self,
        config: &RunConfig,
        shards: &[Bytes],
    ) -> Result<(Arc<StageState>, Option<Operation>), ModelError> {
        let mut shared = self.progress.lock().unwrap_or_else(PoisonError::into_inner);
        let mut progress = std::mem::replace(&mut *shared, Progress { is_finished: true, ..Progress::default() });
        let state = self.resume(config, &mut progress, shards)?.finish(&progress.gradient)?;
        let gradient = Blob::new(progress.gradient.into());
        Ok((Arc::new(state), Some(Operation::Update { learning_rate_scale: self.learning_rate_scale, gradient })))
    }
}
