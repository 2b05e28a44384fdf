//! One answer in progress: turns the backend's tokens into text, and decides when the answer is complete.

use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_data::{StreamDecoder, Tokenizer};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::backend::{Backend, GeneratedToken, GenerationRequest, Outcome, Refusal};
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::request::{CompletionRequest, Endpoint};
use crate::stop::StopMatcher;

/// The result of one token.
pub(crate) struct Delta {
    pub(crate) token: GeneratedToken,
    /// The text to send. It lags the tokens while a character or a possible stop string is incomplete.
    pub(crate) text: String,
    /// The number of characters that earlier tokens produced.
    pub(crate) text_offset: usize,
    /// `stop` or `length` on the last token.
    pub(crate) finish_reason: Option<&'static str>,
}

/// Dropping an answer ends its generation, so a client that disconnects frees the cluster's resources.
pub(crate) struct Answer {
    backend: Arc<dyn Backend>,
    metrics: Arc<Metrics>,
    generation_id: u64,
    tokens: UnboundedReceiver<Result<GeneratedToken, Refusal>>,
    token_timeout: Duration,
    max_token_count: usize,
    stop_tokens: Vec<u32>,
    decoder: StreamDecoder,
    stop_matcher: StopMatcher,
    /// The step and epoch of the first token.
    version: Option<(u64, u64)>,
    token_count: usize,
    character_count: usize,
    is_complete: bool,
    has_failed: bool,
}

impl Answer {
    pub(crate) fn start_generation(
        backend: Arc<dyn Backend>,
        metrics: Arc<Metrics>,
        generation: GenerationRequest,
        request: &CompletionRequest,
        tokenizer: Arc<Tokenizer>,
        token_timeout: Duration,
    ) -> Self {
        let context = if request.endpoint == Endpoint::Completion { &request.prompt[..] } else { &[] };
        Self {
            generation_id: generation.generation_id,
            max_token_count: generation.max_token_count,
            stop_tokens: generation.stop_tokens.clone(),
            tokens: backend.start_generation(generation),
            backend,
            metrics,
            token_timeout,
            decoder: StreamDecoder::new(tokenizer, context),
            stop_matcher: StopMatcher::new(request.stop_strings.clone()),
            version: None,
            token_count: 0,
            character_count: 0,
            is_complete: false,
            has_failed: false,
        }
    }

    pub(crate) fn get_token_count(&self) -> usize {
        self.token_count
    }

    /// Waits for the next token. It must not be called after an error or a delta with a `finish_reason`.
    pub(crate) async fn read_delta(&mut self) -> Result<Delta, ApiError> {
        let result = self.receive_token().await.and_then(|token| self.decode_token(token));
        self.has_failed = result.is_err();
        self.metrics.interrupted_answers.inc_by((self.has_failed && self.token_count > 0).into());
        if result.as_ref().is_ok_and(|delta| delta.finish_reason.is_some()) {
            self.settle_charge().await?;
        }
        result
    }

    /// Waits until the charge is committed, so that every answer reported as complete is in the member's usage.
    async fn settle_charge(&mut self) -> Result<(), ApiError> {
        self.is_complete = true;
        let outcome = Outcome::Completed { token_count: self.token_count };
        match tokio::time::timeout(self.token_timeout, self.backend.finish_generation(self.generation_id, outcome))
            .await
        {
            Ok(Ok(result)) => Ok(result?),
            _ => Err(ApiError::from_unavailable("the charge was not confirmed; retry with the same Idempotency-Key")),
        }
    }

    async fn receive_token(&mut self) -> Result<GeneratedToken, ApiError> {
        let (token_timeout, token_count) = (self.token_timeout, self.token_count);
        let start_time = Instant::now();
        let token = tokio::time::timeout(token_timeout, self.tokens.recv())
            .await
            .map_err(|_| {
                ApiError::from_unavailable(format!("no token arrived within token_timeout {token_timeout:?}"))
            })?
            .ok_or_else(|| {
                ApiError::from_unavailable(format!("generation was interrupted after {token_count} tokens"))
            })??;
        let histogram =
            if token_count == 0 { &self.metrics.first_token_seconds } else { &self.metrics.next_token_seconds };
        histogram.observe(start_time.elapsed().as_secs_f64());
        let version = (token.step, token.epoch);
        let expected = *self.version.get_or_insert(version);
        if version != expected {
            return Err(ApiError::from_internal(format!(
                "a token has (step, epoch) {version:?}, expected {expected:?}"
            )));
        }
        Ok(token)
    }

    fn decode_token(&mut self, token: GeneratedToken) -> Result<Delta, ApiError> {
        self.token_count += 1;
        let is_stop_token = self.stop_tokens.contains(&token.token);
        let is_last = is_stop_token || self.token_count >= self.max_token_count;
        let mut decoded = String::new();
        if !is_stop_token {
            decoded = self.decoder.push_token(token.token).map_err(ApiError::from_internal)?;
        }
        if is_last {
            decoded += &self.decoder.flush_text().map_err(ApiError::from_internal)?;
        }
        let text_offset = self.character_count;
        self.character_count += decoded.chars().count();
        let (text, has_stop_string) = self.stop_matcher.push_text(&decoded, is_last);
        let finish_reason = if is_stop_token || has_stop_string { Some("stop") } else { is_last.then_some("length") };
        Ok(Delta { token, text, text_offset, finish_reason })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if !self.is_complete {
            let token_count = self.token_count;
            let outcome =
                if self.has_failed { Outcome::Failed { token_count } } else { Outcome::Cancelled { token_count } };
            drop(self.backend.finish_generation(self.generation_id, outcome));
        }
    }
}
