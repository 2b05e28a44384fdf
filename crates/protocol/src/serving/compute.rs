//! The job that runs a batch of chunks through one stage.

use std::time::Instant;

use bytes::Bytes;
use shapeshift_model::compute::{CacheId, InferenceItem, InferenceJob, InferenceOutput};

use super::versions::Weights;
use crate::context::Context;
use crate::inference::Sampling;
use crate::io::{JobLane, JobPriority, RoleOutput};
use crate::ledger::serving::get_row_bytes;
use crate::message::{Chunk, OutputKind};
use crate::version::Position;

/// An admitted chunk. `targets`, `earlier_samples` and `masks` are filled in when it joins a job.
pub(super) struct BatchItem {
    pub chunk: Chunk,
    /// The index in the sequence of the chunk's first token.
    pub start_index: usize,
    /// The rows of the previous chunk that stay in the cache.
    pub retained_rows: Vec<u32>,
    pub arrival_time: Instant,
    pub cache: CacheId,
    pub targets: Vec<u32>,
    pub earlier_samples: Vec<u32>,
    pub masks: Vec<Bytes>,
}

pub(crate) struct BatchOutput {
    pub(super) position: Position,
    pub(super) items: Vec<(BatchItem, InferenceOutput)>,
}

/// A job that fails as a whole has lost the caches of all `items`.
pub(super) fn submit_batch(context: &mut Context, position: Position, weights: Weights, mut items: Vec<BatchItem>) {
    let job_items = items.iter_mut().map(|item| InferenceItem {
        cache: item.cache.clone(),
        retained_rows: std::mem::take(&mut item.retained_rows),
        start_index: item.start_index,
        token_count: item.chunk.token_count,
        draft_parents: item.chunk.draft_parents.clone(),
        payload: item.chunk.payload.clone(),
        output: item.chunk.output,
        targets: item.targets.clone(),
        earlier_samples: item.earlier_samples.clone(),
        masks: item.masks.clone(),
    });
    let job = InferenceJob { state: weights.state, source: weights.source, items: job_items.collect() };
    context.submit_job(JobLane::Inference, JobPriority::CriticalPath, job, move |result| {
        let outputs = result.unwrap_or_else(|_| items.iter().map(|_| InferenceOutput::MissingCache).collect());
        Box::new(BatchOutput { position, items: items.into_iter().zip(outputs).collect() })
    });
}

impl RoleOutput for BatchOutput {}

/// The end of the job of `submit_warm_up`.
pub(crate) struct WarmUpOutput;

impl RoleOutput for WarmUpOutput {}

/// Passes one row of zeros through `weights`, so that the backend decodes and packs or uploads them.
pub(super) fn submit_warm_up(context: &mut Context, weights: Weights) {
    let model = &context.ledger.get_config().model;
    let row_bytes = if context.stage_index == 0 { size_of::<u32>() } else { get_row_bytes(model) };
    let item = InferenceItem {
        cache: CacheId::default(),
        retained_rows: Vec::new(),
        start_index: 0,
        token_count: 1,
        draft_parents: Vec::new(),
        payload: vec![0; row_bytes].into(),
        output: OutputKind::Samples(Sampling::GREEDY),
        targets: Vec::new(),
        earlier_samples: Vec::new(),
        masks: Vec::new(),
    };
    let job = InferenceJob { state: weights.state, source: weights.source, items: vec![item] };
    context.submit_job(JobLane::Inference, JobPriority::Deferred, job, |_| Box::new(WarmUpOutput));
}
