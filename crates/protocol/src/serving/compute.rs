//! The job that runs a batch of chunks through one stage.

use std::time::Instant;

use bytes::Bytes;
use shapeshift_model::{InferenceRequest, KeyValueCache, StageInput, StageWeights, decode_rows, encode_rows};

use super::message::{Chunk, OutputKind};
use super::sampler::{SampledToken, compute_log_probability};
use crate::version::Position;

/// Activations cross links unquantized, so that an answer does not depend on the route or the epoch's basis.
const ACTIVATION_BITS: u8 = 32;

/// An admitted chunk. `cache` and `targets` are filled in when it joins a job.
pub(super) struct BatchItem {
    pub chunk: Chunk,
    /// The index in the sequence of the chunk's first token.
    pub start_index: usize,
    /// The rows of the previous chunk that stay in the cache.
    pub retained_rows: Vec<u32>,
    pub arrival_time: Instant,
    pub cache: Option<KeyValueCache>,
    pub targets: Vec<u32>,
}

pub(super) enum ItemOutput {
    Activations(Bytes),
    Tokens(Vec<SampledToken>),
    Invalid,
}

pub(crate) struct BatchOutput {
    pub(super) position: Position,
    pub(super) items: Vec<(BatchItem, ItemOutput)>,
}

/// A chunk in the form that the model takes.
struct DecodedChunk {
    tokens: Vec<u32>,
    activations: Vec<f32>,
    parents: Vec<Option<u32>>,
}

/// Computes the valid items together. An invalid item does not affect the others.
pub(super) fn compute_batch(weights: &StageWeights, position: Position, mut items: Vec<BatchItem>) -> BatchOutput {
    let decoded_chunks: Vec<_> = items.iter_mut().map(|item| prepare_item(weights, item)).collect();
    let mut requests: Vec<_> = items
        .iter_mut()
        .zip(&decoded_chunks)
        .filter_map(|(BatchItem { chunk, cache, .. }, decoded)| {
            let DecodedChunk { tokens, activations, parents } = decoded.as_ref()?;
            Some(InferenceRequest {
                cache: cache.as_mut()?,
                input: if tokens.is_empty() {
                    StageInput::Activations(activations)
                } else {
                    StageInput::Tokens(tokens)
                },
                parents: (!chunk.draft_parents.is_empty()).then_some(parents),
                first_output_row: match chunk.output {
                    OutputKind::Empty => chunk.get_row_count(),
                    OutputKind::Samples(_) => chunk.token_count as usize - 1,
                    OutputKind::Scores => 0,
                },
            })
        })
        .collect();
    let results = if requests.is_empty() { Vec::new() } else { weights.infer(&mut requests).unwrap_or_default() };
    let mut results = results.into_iter();
    let items = items.into_iter().zip(&decoded_chunks).map(|(item, decoded)| {
        let output = decoded.as_ref().and_then(|_| convert_output(weights, &item, &results.next()?));
        (item, output.unwrap_or(ItemOutput::Invalid))
    });
    BatchOutput { position, items: items.collect() }
}

/// Drops the rejected drafts from the cache and decodes the chunk.
fn prepare_item(weights: &StageWeights, item: &mut BatchItem) -> Option<DecodedChunk> {
    let (chunk, config) = (&item.chunk, weights.get_config());
    let cache = item.cache.get_or_insert_with(|| KeyValueCache::new(weights));
    cache.retain_path(&item.retained_rows).ok()?;
    if cache.get_position_count() != item.start_index {
        return None;
    }
    let (mut tokens, mut activations) = (Vec::new(), Vec::new());
    if weights.get_stage_index() == 0 {
        tokens.extend(chunk.payload.as_chunks().0.iter().copied().map(u32::from_le_bytes));
    } else {
        activations =
            decode_rows(&chunk.payload, chunk.get_row_count(), config.get_boundary_width(), ACTIVATION_BITS).ok()?;
    }
    let draft_parents = chunk.draft_parents.iter().map(|parent| Some(chunk.token_count - 1 + u32::from(*parent)));
    let parents = (0..chunk.token_count).map(|row| row.checked_sub(1)).chain(draft_parents).collect();
    Some(DecodedChunk { tokens, activations, parents })
}

/// Encodes activations for the next stage, or reduces the last stage's logits to one token a row.
fn convert_output(weights: &StageWeights, item: &BatchItem, values: &[f32]) -> Option<ItemOutput> {
    let (chunk, config) = (&item.chunk, weights.get_config());
    if !values.iter().fold(true, |is_finite, value| is_finite & value.is_finite()) {
        return None;
    }
    if !weights.is_last_stage() {
        return Some(ItemOutput::Activations(encode_rows(values, config.get_boundary_width(), ACTIVATION_BITS).into()));
    }
    let rows = values.chunks_exact(config.vocabulary_size);
    Some(ItemOutput::Tokens(match chunk.output {
        OutputKind::Empty => Vec::new(),
        OutputKind::Samples(sampling) => {
            let mut next_indices = vec![item.start_index + chunk.token_count as usize];
            chunk.draft_parents.iter().for_each(|parent| next_indices.push(next_indices[usize::from(*parent)] + 1));
            rows.zip(next_indices).map(|(logits, next_index)| sampling.sample_token(logits, next_index)).collect()
        }
        OutputKind::Scores => {
            let score_target = |(row_index, logits): (usize, &[f32])| {
                let token = *item.targets.get(row_index).filter(|token| (**token as usize) < logits.len())?;
                Some(SampledToken { token, log_probability: compute_log_probability(logits, token as usize) })
            };
            rows.enumerate().map(score_target).collect::<Option<_>>()?
        }
    }))
}
