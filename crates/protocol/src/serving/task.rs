//! What distinguishes scoring from generation: the streams that a request needs, and the meaning of their results.

use bytes::Bytes;
use shapeshift_model::answer_options::is_allowed_token;

use super::draft_jobs::DraftJobs;
use super::drafter::{DraftLimits, DraftTree};
use super::stream::{SentChunk, Stream};
use crate::config::RunConfig;
use crate::context::Context;
use crate::inference::{
    AnswerOptions, GenerationRequest, SampledToken, Scores, ScoringRequest, ServingError, ServingResponse,
    TokenDetails, compute_mean_loss,
};
use crate::ledger::Ledger;
use crate::ledger::checkpoints::{ChatTemplate, Publication};
use crate::ledger::serving::{
    MAX_SCORED_SEQUENCE_COUNT, MAX_SCORED_TOKEN_COUNT, ModelVersion, Purpose, Validation, get_cache_bytes,
    get_message_row_count,
};
use crate::message::{Chunk, OutputKind, StreamId};
use crate::version::Position;

/// An answer's cache memory and funds are reserved for this many tokens at a time.
const GROWTH_TOKEN_COUNT: usize = 256;

pub(super) struct Task {
    pub streams: Vec<Stream>,
    kind: TaskKind,
    /// The published checkpoint that answers.
    pub checkpoint: Option<Position>,
    /// The template of that publication.
    chat_template: Option<ChatTemplate>,
    /// The completion tokens for which funds are reserved.
    pub funded_token_count: usize,
    /// Whether the free funds have not covered the whole of its last extension.
    pub is_extension_refused: bool,
    /// The prompt tokens that a prefix cache has supplied. It is final with the first generated token.
    pub cached_token_count: usize,
    pub draft_jobs: DraftJobs,
    /// The `TokenDetails::prompt_scores` that have arrived.
    prompt_scores: Vec<Vec<SampledToken>>,
}

enum TaskKind {
    Scoring { request: ScoringRequest, counted_indices: Vec<usize>, log_probabilities: Vec<f32> },
    Generation(GenerationRequest),
}

pub(super) enum ResultError {
    /// The last stage returned something that no correct replica computes.
    Invalid,
}

/// Whether `publication` would render the prompt of `request` equally. One of release 0.5.0 has the default model's template.
fn has_prompt_template(request: &GenerationRequest, publication: &Publication) -> bool {
    publication.chat_template.as_ref().is_none_or(|it| request.template_digests.contains(&it.compute_digest()))
}

impl Task {
    pub fn from_scoring(mut request: ScoringRequest, config: &RunConfig) -> Result<Self, ServingError> {
        let counted_indices = request.replace_ignored_targets()?;
        let ScoringRequest { inputs, targets, sequence_length, .. } = &request;
        let (token_count, max_length) = (inputs.len(), config.model.sequence_length);
        if !(1..=max_length).contains(sequence_length)
            || !(1..=MAX_SCORED_TOKEN_COUNT.min(MAX_SCORED_SEQUENCE_COUNT * sequence_length)).contains(&token_count)
            || !token_count.is_multiple_of(*sequence_length)
            || targets.len() != token_count
        {
            return Err(ServingError::InvalidRequest(format!(
                "{token_count} inputs and {} targets with sequence_length={sequence_length} must form 1 to \
                 {MAX_SCORED_SEQUENCE_COUNT} sequences of at most {max_length} tokens, and at most \
                 {MAX_SCORED_TOKEN_COUNT} tokens in all",
                targets.len()
            )));
        }
        check_vocabulary(inputs.iter().chain(targets), config)?;
        let streams = create_scoring_streams(inputs, *sequence_length, config);
        Ok(Self {
            streams,
            kind: TaskKind::Scoring { request, counted_indices, log_probabilities: vec![0.0; token_count] },
            checkpoint: None,
            chat_template: None,
            funded_token_count: usize::MAX,
            draft_jobs: DraftJobs::default(),
            is_extension_refused: false,
            cached_token_count: 0,
            prompt_scores: Vec::new(),
        })
    }

    pub fn from_generation(mut request: GenerationRequest, ledger: &Ledger) -> Result<Self, ServingError> {
        let (config, publication) =
            (ledger.get_config(), ledger.checkpoints.publications.resolve_name(request.model.as_deref())?);
        let chat_template = publication.and_then(|publication| publication.chat_template.clone());
        if !request.template_digests.is_empty() && publication.is_some_and(|it| !has_prompt_template(&request, it)) {
            return Err(ServingError::ModelChanged);
        }
        let context_length = publication.map_or(config.model.sequence_length, |it| it.context_length);
        let GenerationRequest { prompt, max_token_count, sampling, .. } = &request;
        let token_count = prompt.len().saturating_add(*max_token_count);
        if prompt.is_empty() || *max_token_count == 0 || token_count > context_length {
            return Err(ServingError::InvalidRequest(format!(
                "prompt_tokens={} and max_tokens={max_token_count} must be positive and total at most the context \
                 length {context_length}",
                prompt.len()
            )));
        }
        if !sampling.is_valid() {
            return Err(ServingError::InvalidRequest(format!(
                "temperature={} must be finite and non-negative, and top_p={} must be between 0 and 1",
                sampling.temperature, sampling.top_p
            )));
        }
        if !request.options.is_valid(config.model.vocabulary_size) {
            return Err(ServingError::InvalidRequest(format!("{:?} is out of range", request.options)));
        }
        check_vocabulary(prompt.iter(), config)?;
        let run_limit = config.serving.get_draft_token_count(&config.model, 1, 1.0) as u8;
        let (cache_bytes, max_bytes) = (get_cache_bytes(&config.model, token_count), config.serving.cache_bytes);
        if cache_bytes > max_bytes {
            return Err(ServingError::InvalidRequest(format!(
                "{token_count} tokens need a key-value cache of {cache_bytes} bytes, above serving.cache_bytes={max_bytes}"
            )));
        }
        let spare_row_count = u8::try_from(config.get_max_cache_length() - token_count).unwrap_or(u8::MAX);
        let draft_limit = request.max_draft_tokens.unwrap_or(u8::MAX).min(run_limit).min(spare_row_count);
        let streams = vec![Stream::new(prompt.clone(), 0)];
        let funded_token_count = request.payer.map_or(usize::MAX, |_| GROWTH_TOKEN_COUNT).min(*max_token_count);
        request.max_draft_tokens = Some(draft_limit);
        let checkpoint = publication.map(|publication| publication.checkpoint);
        request.options.has_masks = request.grammar.is_some();
        let draft_jobs = DraftJobs::new(request.grammar.take());
        Ok(Self {
            streams,
            kind: TaskKind::Generation(request),
            checkpoint,
            chat_template,
            draft_jobs,
            funded_token_count,
            is_extension_refused: false,
            cached_token_count: 0,
            prompt_scores: Vec::new(),
        })
    }

    pub fn get_purpose(&self) -> Purpose {
        match self.kind {
            TaskKind::Scoring { .. } => Purpose::Scoring,
            TaskKind::Generation(_) => Purpose::for_answers(self.checkpoint),
        }
    }

    pub fn is_answer(&self) -> bool {
        self.get_generation().is_some()
    }

    fn get_generation(&self) -> Option<&GenerationRequest> {
        if let TaskKind::Generation(request) = &self.kind { Some(request) } else { None }
    }

    /// Returns the limit on generated tokens, which is lower than the request's once its funds have run out.
    pub fn get_max_token_count(&self) -> usize {
        self.get_generation().map_or(0, |request| request.max_token_count)
    }

    /// Returns the prompt, if the answer may use and leave a prefix cache. Scores of a prompt need all of its rows.
    pub fn get_cacheable_prompt(&self) -> Option<&[u32]> {
        let request = self.get_generation().filter(|it| it.uses_prefix_cache && !it.options.scores_prompt)?;
        Some(&request.prompt)
    }

    /// Returns the capacity that the first stream needs for its next chunk, rounded up so that it rarely grows.
    pub fn get_required_capacity(&self) -> usize {
        let Some(request) = self.get_generation() else { return self.streams[0].capacity };
        let draft_limit = request.max_draft_tokens.map_or(0, usize::from);
        let max_capacity = request.prompt.len() + request.max_token_count + draft_limit;
        (self.streams[0].tokens.len() + draft_limit).next_multiple_of(GROWTH_TOKEN_COUNT).min(max_capacity)
    }

    /// Returns the number of tokens that may still be generated. The last funded token waits for the outcome of an
    /// extension, so that the caller can be told if it ends the answer.
    fn count_allowed_tokens(&self) -> usize {
        let max_count = self.get_max_token_count();
        let allowed_count = if self.funded_token_count < max_count { self.funded_token_count - 1 } else { max_count };
        allowed_count.saturating_sub(self.count_generated_tokens())
    }

    /// Whether the cache memory and the funds for the next chunk are reserved, and its draft job has finished.
    pub fn can_send_chunks(&self) -> bool {
        !self.is_answer()
            || (self.streams[0].capacity >= self.get_required_capacity()
                && self.count_allowed_tokens() > 0
                && !self.draft_jobs.delays_chunk(self.count_generated_tokens() > 0))
    }

    fn get_draft_limits(&self, draft_limit: usize) -> DraftLimits {
        let request_limit = self.get_generation().and_then(|request| request.max_draft_tokens);
        let depth = self.count_allowed_tokens().saturating_sub(1);
        DraftLimits { token_count: draft_limit.min(request_limit.map_or(0, usize::from)), depth }
    }

    /// Starts the job for the next draft tree, if the answer needs one.
    pub fn prepare_draft(&mut self, context: &mut Context, request_id: u64, draft_limit: usize, may_use_model: bool) {
        if let TaskKind::Generation(request) = &self.kind
            && (request.options.has_masks || request.draft_model.is_some())
        {
            let limits = self.get_draft_limits(draft_limit);
            self.draft_jobs.start_job(context, (request_id, request), &self.streams[0].tokens, limits, may_use_model);
        }
    }

    /// Returns the masks of the chunk with `index`, if that awaits its result.
    pub fn find_masks(&self, index: u32) -> Option<&[Bytes]> {
        self.streams[0].attempt.as_ref()?.sent_chunks.back().filter(|it| it.index == index && it.tree.is_some())?;
        self.draft_jobs.get_masks()
    }

    /// Returns the completion limit to which the reservation is to be raised, once half of the last raise is used.
    pub fn find_extension(&self) -> Option<usize> {
        let is_due = self.count_generated_tokens() + GROWTH_TOKEN_COUNT / 2 >= self.funded_token_count;
        let limit = self.funded_token_count.saturating_add(GROWTH_TOKEN_COUNT).min(self.get_max_token_count());
        (is_due && limit > self.funded_token_count).then_some(limit)
    }

    pub fn record_extension(&mut self, requested_limit: usize, granted_limit: usize) {
        self.funded_token_count = self.funded_token_count.max(granted_limit);
        self.is_extension_refused = granted_limit < requested_limit;
    }

    /// Ends the answer with its last funded token.
    pub fn limit_to_funds(&mut self) {
        if let TaskKind::Generation(request) = &mut self.kind {
            (request.max_token_count, self.is_extension_refused) = (self.funded_token_count, false);
        }
    }

    /// Whether the answer cannot continue before other requests release funds.
    pub fn awaits_funds(&self) -> bool {
        self.is_extension_refused && self.count_allowed_tokens() == 0
    }

    /// Selects the checkpoint to which the request's `model` has moved, and returns whether it has. The prompt must suit
    /// that publication's template and context length.
    pub fn follow_model(&mut self, ledger: &Ledger) -> Result<bool, ServingError> {
        let TaskKind::Generation(request) = &self.kind else { return Ok(false) };
        let publication = ledger.checkpoints.publications.resolve_name(request.model.as_deref())?;
        if publication.map(|it| it.checkpoint) == self.checkpoint {
            return Ok(false);
        }
        let token_count = request.prompt.len() + request.max_token_count;
        let has_template =
            |it: &Publication| it.chat_template == self.chat_template || has_prompt_template(request, it);
        let publication = publication.filter(|it| has_template(it) && token_count <= it.context_length);
        self.checkpoint = Some(publication.ok_or(ServingError::ModelChanged)?.checkpoint);
        Ok(true)
    }

    pub fn get_top_count(&self) -> u8 {
        match &self.kind {
            TaskKind::Scoring { .. } => 0,
            TaskKind::Generation(request) => request.options.top_count,
        }
    }

    /// Returns `None` unless the task is a validation.
    pub fn create_validation(&self, position: Position, scores: &Scores) -> Option<Validation> {
        let TaskKind::Scoring { request, counted_indices, .. } = &self.kind else { return None };
        let (mut token_count, mut start, mut dataset_losses) = (0, 0, Vec::new());
        for (_, sequence_count) in &request.validation_parts {
            token_count += sequence_count * request.sequence_length;
            let end = counted_indices.partition_point(|index| *index < token_count);
            dataset_losses
                .push(scores.log_probabilities.get(start..end).filter(|_| start < end).map(compute_mean_loss));
            start = end;
        }
        let weights = request.validation_parts.iter().map(|(weight, _)| f64::from(*weight));
        let parts = weights.zip(&dataset_losses).filter_map(|(weight, loss)| Some((weight, (*loss)?)));
        let total_weight: f64 = parts.clone().map(|(weight, _)| weight).sum();
        let loss = parts.map(|(weight, loss)| weight / total_weight * loss).reduce(|sum, term| sum + term)?;
        dataset_losses.retain(|_| request.validation_parts.len() > 1);
        Some(Validation { position, loss, token_count: token_count as u64, dataset_losses })
    }

    /// Returns the number of tokens that the caller has received. Before the first, the version may still change.
    pub fn count_generated_tokens(&self) -> usize {
        match &self.kind {
            TaskKind::Scoring { .. } => 0,
            TaskKind::Generation(request) => self.streams[0].tokens.len() - request.prompt.len(),
        }
    }

    /// Returns the number of an answer's prompt and generated tokens that have entered the pipeline or left it.
    pub fn count_computed_tokens(&self) -> usize {
        let stream = &self.streams[0];
        let end_index =
            if self.count_generated_tokens() > 0 { stream.tokens.len() } else { stream.max_sent_token_count };
        end_index.saturating_sub(self.cached_token_count)
    }

    /// Returns the tokens that the last stage needs for the first chunk of the open attempt. They exclude that attempt's
    /// samples, because a replica that takes over a rerouted stream computes all of its chunks again.
    pub fn get_targets(&self, stream_index: usize) -> Option<&[u32]> {
        match &self.kind {
            TaskKind::Scoring { request, .. } => request.targets.chunks(request.sequence_length).nth(stream_index),
            TaskKind::Generation(request) => {
                let stream = &self.streams[0];
                match stream.tokens.get(request.prompt.len()..stream.attempt.as_ref()?.initial_token_count)? {
                    [] => request.prompt.get(1..).filter(|_| request.options.scores_prompt),
                    earlier_samples => request.options.has_penalties().then_some(earlier_samples),
                }
            }
        }
    }

    /// Creates the next chunk of a stream that has unsent tokens. A draft tree has at most `draft_limit` tokens.
    pub fn create_chunk(
        &mut self,
        stream_index: usize,
        new_id: StreamId,
        position: Position,
        context: &Context,
        draft_limit: usize,
    ) -> Chunk {
        let (generated_count, limits) = (self.count_generated_tokens(), self.get_draft_limits(draft_limit));
        let stream = &mut self.streams[stream_index];
        let unsent_count = stream.count_unsent_tokens(context.now);
        let token_count = stream.count_context_tokens().min(get_message_row_count(&context.ledger.get_config().model));
        let (tree, output) = match &self.kind {
            TaskKind::Scoring { .. } => (None, OutputKind::Scores),
            TaskKind::Generation(request) if token_count < unsent_count => {
                (None, choose_output(request, generated_count, false))
            }
            TaskKind::Generation(request) => {
                let tree = match &self.draft_jobs.prepared {
                    Some(prepared) => prepared.tree.clone(),
                    None => DraftTree::build(&stream.tokens, &request.sampling, &request.ngrams, limits),
                };
                (Some(tree), choose_output(request, generated_count, true))
            }
        };
        stream.create_chunk(
            new_id,
            ModelVersion { position, checkpoint: self.checkpoint },
            token_count,
            tree,
            output,
            context,
        )
    }

    /// Applies the last stage's `tokens` for `chunk`, and returns what the caller is to be told.
    pub fn apply_result(
        &mut self,
        stream_index: usize,
        chunk: SentChunk,
        tokens: &[SampledToken],
        position: Position,
        config: &RunConfig,
    ) -> Result<Option<ServingResponse>, ResultError> {
        let (is_scored, row_length) = match &self.kind {
            TaskKind::Scoring { .. } => (true, 1),
            TaskKind::Generation(GenerationRequest { options, .. }) => {
                (options.scores_prompt && self.count_generated_tokens() == 0, 1 + usize::from(options.top_count))
            }
        };
        let scored_count = if is_scored { chunk.token_range.len() - usize::from(chunk.tree.is_some()) } else { 0 };
        let expected_count = row_length * (scored_count + chunk.tree.as_ref().map_or(0, |tree| tree.tokens.len()));
        let is_valid = |sample: &SampledToken| {
            (sample.token as usize) < config.model.vocabulary_size && sample.log_probability.is_finite()
        };
        if tokens.len() != expected_count || !tokens.iter().all(is_valid) {
            return Err(ResultError::Invalid);
        }
        if self.count_generated_tokens() == 0 {
            self.cached_token_count = self.streams[stream_index].attempt.as_ref().map_or(0, |it| it.cached_token_count);
        }
        let stream = &mut self.streams[stream_index];
        match (&mut self.kind, chunk.tree) {
            (TaskKind::Scoring { request, counted_indices, log_probabilities }, _) => {
                let start_index = stream_index * request.sequence_length + chunk.token_range.start;
                for (slot, sample) in log_probabilities[start_index..].iter_mut().zip(tokens) {
                    *slot = sample.log_probability;
                }
                if chunk.token_range.end == request.sequence_length {
                    // A change of the version makes the stream incomplete again, and it then waits for its turn.
                    (stream.is_complete, stream.is_waiting) = (true, true);
                    let next_stream = self.streams.iter_mut().find(|stream| stream.is_waiting && !stream.is_complete);
                    next_stream.into_iter().for_each(|stream| stream.is_waiting = false);
                }
                let Position { step, epoch } = position;
                let create_scores = || Scores {
                    step,
                    epoch,
                    log_probabilities: counted_indices.iter().map(|index| log_probabilities[*index]).collect(),
                };
                let is_complete = self.streams.iter().rev().all(|stream| stream.is_complete);
                Ok(is_complete.then(create_scores).map(ServingResponse::Scores))
            }
            (TaskKind::Generation(request), tree) => {
                let mut rows = tokens.chunks(row_length);
                self.prompt_scores.truncate(chunk.token_range.start);
                self.prompt_scores.extend(rows.by_ref().take(scored_count).map(<[_]>::to_vec));
                let (Some(tree), rows) = (tree, Vec::from_iter(rows)) else { return Ok(None) };
                let tokens = Vec::from_iter(rows.iter().map(|row| row[0]));
                let path = tree.find_accepted_path(&tokens);
                let masks = self.draft_jobs.get_masks();
                if masks
                    .is_some_and(|masks| path.iter().any(|node| !is_allowed_token(&masks[*node], tokens[*node].token)))
                {
                    return Err(ResultError::Invalid);
                }
                let mut accepted_tokens = Vec::new();
                for sample in path.iter().map(|node| tokens[*node]) {
                    accepted_tokens.push(sample);
                    stream.tokens.push(sample.token);
                    let is_longest = stream.tokens.len() == request.prompt.len() + request.max_token_count;
                    let is_stop_token = request.stop_tokens.contains(&sample.token);
                    self.draft_jobs.accept_token(is_stop_token);
                    stream.is_complete = is_longest || is_stop_token;
                    if stream.is_complete {
                        break;
                    }
                }
                stream.accept_drafts(&path[1..accepted_tokens.len()]);
                let alternatives = path[..accepted_tokens.len()].iter().map(|node| rows[*node][1..].to_vec()).collect();
                let details = TokenDetails {
                    prompt_scores: std::mem::take(&mut self.prompt_scores),
                    alternatives,
                    cached_token_count: self.cached_token_count,
                    completes_grammar: false,
                    checkpoint: self.checkpoint,
                    charge_template: None,
                };
                Ok(Some(ServingResponse::Tokens {
                    position,
                    tokens: accepted_tokens,
                    is_final: stream.is_complete,
                    details,
                }))
            }
        }
    }
}

/// Returns one stream for each sequence. As in training, each document starts a context. The open streams need at most
/// half of the cache, unless one does.
fn create_scoring_streams(inputs: &[u32], sequence_length: usize, config: &RunConfig) -> Vec<Stream> {
    let max_open_count = (config.get_max_cache_length() / 2 / sequence_length).max(1);
    let create_stream = |(index, tokens): (usize, &[u32])| {
        let mut stream = Stream::new(tokens.to_vec(), sequence_length);
        let documents = config.model.list_documents(tokens, tokens.len());
        stream.context_starts = documents.into_iter().map(|rows| rows.start).skip(1).collect();
        stream.is_waiting = index >= max_open_count;
        stream
    };
    inputs.chunks(sequence_length).enumerate().map(create_stream).collect()
}

/// Returns what the last stage derives from a chunk of an answer that has `generated_count` tokens so far.
fn choose_output(request: &GenerationRequest, generated_count: usize, is_sampled: bool) -> OutputKind {
    let sampling = is_sampled.then_some(request.sampling);
    let options =
        AnswerOptions { scores_prompt: request.options.scores_prompt && generated_count == 0, ..request.options };
    if options == AnswerOptions::default() {
        return sampling.map_or(OutputKind::Empty, OutputKind::Samples);
    }
    let earlier_sample_count = if options.has_penalties() { generated_count as u32 } else { 0 };
    OutputKind::Detailed { sampling, options, earlier_sample_count }
}

fn check_vocabulary<'a>(mut tokens: impl Iterator<Item = &'a u32>, config: &RunConfig) -> Result<(), ServingError> {
    let size = config.model.vocabulary_size;
    match tokens.find(|token| **token as usize >= size) {
        Some(token) => Err(ServingError::InvalidRequest(format!("token {token} is not below vocabulary_size={size}"))),
        None => Ok(()),
    }
}
