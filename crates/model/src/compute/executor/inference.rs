//! Runs a batch of inference items through one stage.

use super::Executor;
use crate::answer_options::AnswerOptions;
use crate::compute::{
    Device, InferenceItem, InferenceJob, InferenceOutput, JobError, OutputKind, StageConfig, StateId, StateSource,
};
use crate::sampler::{SampledToken, Sampling};
use crate::{BoundaryBases, InferenceRequest, ModelError, StageInput, decode_rows, encode_rows};

/// Activations cross links unquantized, so that an answer does not depend on the route or the epoch's basis.
const ACTIVATION_BITS: u8 = 32;

/// An item in the form that the device takes.
struct DecodedItem<Cache> {
    cache: Cache,
    tokens: Vec<u32>,
    activations: Vec<f32>,
    parents: Vec<Option<u32>>,
}

impl<Cache> DecodedItem<Cache> {
    fn create_request(&mut self, item: &InferenceItem) -> InferenceRequest<'_, Cache> {
        let Self { cache, tokens, activations, parents } = self;
        InferenceRequest {
            cache,
            input: if tokens.is_empty() { StageInput::Activations(activations) } else { StageInput::Tokens(tokens) },
            parents: (!item.draft_parents.is_empty()).then_some(parents),
            first_output_row: match item.output {
                OutputKind::Detailed { options: AnswerOptions { scores_prompt: true, .. }, .. }
                | OutputKind::Scores => 0,
                OutputKind::Detailed { sampling: None, .. } | OutputKind::Empty => parents.len(),
                OutputKind::Detailed { .. } | OutputKind::Samples(_) => item.token_count as usize - 1,
            },
        }
    }
}

impl<D: Device> Executor<D> {
    pub(super) fn execute_inference(
        &self,
        config: StageConfig,
        job: &InferenceJob,
    ) -> Result<Vec<InferenceOutput>, JobError> {
        let state = match (self.get_state(&job.state), &job.source) {
            (Err(_), Some(source)) => self.bind_state(config, &job.state, source)?,
            (result, _) => result?,
        };
        let mut items: Vec<_> = job.items.iter().map(|item| (item, self.decode_item(config, &state, item))).collect();
        let requests = items.iter_mut().filter_map(|(item, decoded)| Some(decoded.as_mut().ok()?.create_request(item)));
        let mut requests: Vec<_> = requests.collect();
        let results =
            if requests.is_empty() { Ok(Vec::new()) } else { self.device.run_inference(&state, &mut requests) };
        let mut results = match results {
            Err(JobError::Model(_)) => Vec::new().into_iter(),
            results => results?.into_iter(),
        };
        let outputs = items.into_iter().map(|(item, decoded)| match decoded {
            Ok(decoded) => {
                self.resources.put_transient(&item.cache, decoded.cache);
                let output = results.next().and_then(|values| convert_output(config, item, &values));
                output.unwrap_or(InferenceOutput::Invalid)
            }
            Err(JobError::Model(_)) => InferenceOutput::Invalid,
            Err(_) => InferenceOutput::MissingCache,
        });
        Ok(outputs.collect())
    }

    /// Binds `handle` to the weights of `source`, which share the matrices of its interior.
    fn bind_state(&self, config: StageConfig, handle: &StateId, source: &StateSource) -> Result<D::State, JobError> {
        let mut state = D::get_host_state(&self.get_state(&source.interior)?).without_optimizer();
        if config.model.stage_count > 1 {
            let bases = source.bases.as_ref().filter(|_| state.get_encoded_bases().is_some());
            let bytes = bases.ok_or(JobError::MissingResource("boundary bases"))?.bytes.clone();
            state = state.with_bases(BoundaryBases::decode(config.model, config.stage_index, bytes)?.into());
        }
        let state = self.device.create_state(state);
        self.resources.replace_state(handle, state.clone());
        Ok(state)
    }

    /// Drops the rejected drafts from the cache and decodes the payload.
    fn decode_item(
        &self,
        config: StageConfig,
        state: &D::State,
        item: &InferenceItem,
    ) -> Result<DecodedItem<D::Cache>, JobError> {
        let mut cache = self.resources.take_optional(&item.cache)?.unwrap_or_else(|| self.device.create_cache(state));
        let position_count = self.device.retain_prefix(&mut cache, &item.retained_rows, item.start_index)?;
        ModelError::check_length("key-value cache", position_count, item.start_index)?;
        let draft_parents = item.draft_parents.iter().map(|parent| Some(item.token_count - 1 + u32::from(*parent)));
        let parents: Vec<_> = (0..item.token_count).map(|row| row.checked_sub(1)).chain(draft_parents).collect();
        let (mut tokens, mut activations) = (Vec::new(), Vec::new());
        if config.stage_index == 0 {
            tokens.extend(item.payload.as_chunks().0.iter().copied().map(u32::from_le_bytes));
        } else {
            activations =
                decode_rows(&item.payload, parents.len(), config.model.get_activation_width(), ACTIVATION_BITS)?;
        }
        Ok(DecodedItem { cache, tokens, activations, parents })
    }
}

/// Encodes activations for the next stage, or reduces the last stage's logits to one token a row.
fn convert_output(config: StageConfig, item: &InferenceItem, values: &[f32]) -> Option<InferenceOutput> {
    let model = config.model;
    if !values.iter().fold(true, |is_finite, value| is_finite & value.is_finite()) {
        return None;
    }
    if config.stage_index + 1 < model.stage_count {
        let activations = encode_rows(values, model.get_activation_width(), ACTIVATION_BITS);
        return Some(InferenceOutput::Activations(activations.into()));
    }
    let rows = values.chunks_exact(model.vocabulary_size);
    let (sampling, options, earlier_sample_count) = match item.output {
        OutputKind::Empty | OutputKind::Scores => (None, AnswerOptions::default(), 0),
        OutputKind::Samples(sampling) => (Some(sampling), AnswerOptions::default(), 0),
        OutputKind::Detailed { sampling, options, earlier_sample_count } => (sampling, options, earlier_sample_count),
    };
    let mask_count = if options.has_masks && sampling.is_some() { 1 + item.draft_parents.len() } else { 0 };
    if item.earlier_samples.len() != earlier_sample_count as usize || item.masks.len() != mask_count {
        return None;
    }
    let scored_row_count = rows.len().checked_sub(sampling.map_or(0, |_| 1 + item.draft_parents.len()))?;
    let mut tokens = Vec::new();
    for (row_index, logits) in rows.clone().take(scored_row_count).enumerate() {
        let target = item.targets.get(row_index).filter(|token| (**token as usize) < logits.len())?;
        tokens.extend(options.describe_token(logits, *target));
    }
    if let Some(sampling) = sampling {
        tokens.extend(sample_tree(item, sampling, options, rows.skip(scored_row_count)));
    }
    Some(InferenceOutput::Tokens(tokens))
}

/// Samples after each node of the item's draft tree.
fn sample_tree<'a>(
    item: &InferenceItem,
    sampling: Sampling,
    options: AnswerOptions,
    rows: impl Iterator<Item = &'a [f32]>,
) -> Vec<SampledToken> {
    // A draft counts only if it equals its parent's sample, so the samples on a node's path stand for its drafts.
    let (mut tokens, mut paths) = (Vec::new(), Vec::<Vec<u32>>::new());
    for (logits, parent) in rows.zip([None].into_iter().chain(item.draft_parents.iter().map(Some))) {
        let mut path = parent.map_or_else(Vec::new, |parent| paths[usize::from(*parent)].clone());
        let (next_index, first_index) = (item.start_index + item.token_count as usize + path.len(), tokens.len());
        if options == AnswerOptions::default() {
            tokens.push(sampling.sample_token(logits, next_index));
        } else {
            let mask = item.masks.get(paths.len()).map(|mask| &mask[..]);
            let adjusted_logits =
                options.adjust_logits(logits, item.earlier_samples.iter().chain(&path).copied(), mask);
            tokens.extend(options.describe_token(logits, sampling.sample_token(&adjusted_logits, next_index).token));
        }
        path.push(tokens[first_index].token);
        paths.push(path);
    }
    tokens
}
