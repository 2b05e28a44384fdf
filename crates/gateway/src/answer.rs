//! One answer in progress: turns the backend's tokens into text, and decides when the answer is complete.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use shapeshift_data::{CALL_START, StreamDecoder, Tokenizer};

use crate::backend::{GeneratedToken, GenerationEvent, Outcome, TokenSource};
use crate::deadline::Deadline;
use crate::delivery::Delivery;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::request::{CompletionRequest, Endpoint};
use crate::schema_checks::RequestGrammar;
use crate::stop::StopMatcher;
use crate::tool_calls::{CallParser, FunctionCall, ParsedText};

/// The result of one token.
pub(crate) struct Delta {
    pub(crate) choice_index: usize,
    pub(crate) is_first: bool,
    pub(crate) token: Arc<GeneratedToken>,
    /// The text to send. It lags the tokens while a character or a possible stop string is incomplete.
    pub(crate) text: String,
    /// The tool calls that this token completes.
    pub(crate) calls: Vec<FunctionCall>,
    /// The number of characters that earlier tokens produced.
    pub(crate) text_offset: usize,
    /// `stop`, `tool_calls` or `length` on the last token.
    pub(crate) finish_reason: Option<&'static str>,
    /// The generation's outcome if this is the last delta that is written to the client.
    pub(crate) outcome: Outcome,
}

/// Dropping an answer ends its generation, so a client that disconnects frees the cluster's resources.
pub(crate) struct Answer {
    pub(crate) delivery: Delivery,
    choice_index: usize,
    metrics: Arc<Metrics>,
    source: TokenSource,
    deadline: Deadline,
    tokenizer: Arc<Tokenizer>,
    stop_tokens: Vec<u32>,
    decoder: StreamDecoder,
    stop_matcher: StopMatcher,
    call_parser: Option<CallParser>,
    grammar: Option<Arc<RequestGrammar>>,
    /// The text so far, if the answer has a grammar.
    content: String,
    /// The step and epoch of the first token.
    version: Option<(u64, u64)>,
    token_count: usize,
    character_count: usize,
    /// The number of characters in all deltas so far.
    released_character_count: usize,
    /// `token_count` and `character_count` after each token that produced text which is still withheld.
    withheld_tokens: VecDeque<(usize, usize)>,
    /// The number of tokens that the deltas so far convey in full.
    released_token_count: usize,
    includes_log_probabilities: bool,
}

impl Answer {
    pub(crate) fn new(
        delivery: Delivery,
        source: TokenSource,
        metrics: Arc<Metrics>,
        (request, choice_index): (&CompletionRequest, usize),
        tokenizer: Arc<Tokenizer>,
        grammar: Option<Arc<RequestGrammar>>,
        deadline: Deadline,
    ) -> Self {
        let prompt = &request.choices[choice_index].prompt.tokens;
        let context = if request.endpoint == Endpoint::Completion { &prompt[..] } else { &[] };
        Self {
            delivery,
            source,
            choice_index,
            metrics,
            deadline,
            stop_tokens: tokenizer.get_stop_tokens(),
            decoder: StreamDecoder::new(Arc::clone(&tokenizer), context),
            tokenizer,
            stop_matcher: StopMatcher::new(request.stop_strings.clone()),
            call_parser: request.create_call_parser(),
            grammar,
            content: String::new(),
            version: None,
            token_count: 0,
            character_count: 0,
            released_character_count: 0,
            withheld_tokens: VecDeque::new(),
            released_token_count: 0,
            includes_log_probabilities: request.includes_log_probabilities,
        }
    }

    /// Yields the deltas after `first_delta`, up to the last one or an error.
    pub(crate) fn into_stream(self, first_delta: &Delta) -> BoxStream<'static, Result<Delta, ApiError>> {
        let deltas = stream::try_unfold(first_delta.finish_reason.is_none().then_some(self), async |answer| {
            let Some(mut answer) = answer else { return Ok(None) };
            let delta = answer.read_delta().await?;
            let answer = delta.finish_reason.is_none().then_some(answer);
            Ok(Some((delta, answer)))
        });
        Box::pin(deltas)
    }

    /// Waits for the next token. It must not be called after an error or a delta with a `finish_reason`.
    pub(crate) async fn read_delta(&mut self) -> Result<Delta, ApiError> {
        // The tokens of a stored answer are always ready, and must not keep other connections waiting.
        tokio::task::coop::consume_budget().await;
        let result = self.receive_valid_delta().await;
        if result.is_err() {
            self.delivery.record_failure(self.token_count);
            self.metrics.interrupted_answers.inc_by((self.token_count > 0).into());
        }
        result
    }

    /// Fails instead of returning a call, or the end of an answer, that violates a strict schema.
    async fn receive_valid_delta(&mut self) -> Result<Delta, ApiError> {
        let delta = self.receive_token().await.and_then(|token| self.decode_token(token))?;
        let Some(grammar) = &self.grammar else { return Ok(delta) };
        self.content += &delta.text;
        let calls = delta.calls.iter().map(|call| (Some(call.name.as_str()), call.arguments.as_str()));
        let content = (delta.finish_reason == Some("stop")).then_some((None, self.content.as_str()));
        for (function_name, text) in Vec::from_iter(calls.chain(content)) {
            self.deadline.run_until_expiry(grammar.validate_json(function_name, text)).await??;
        }
        Ok(delta)
    }

    async fn receive_token(&mut self) -> Result<Arc<GeneratedToken>, ApiError> {
        let token_count = self.token_count;
        // The time since the previous token was spent waiting for the client.
        if token_count > 0 {
            self.deadline.restart_timeout();
        }
        let start_time = Instant::now();
        let token = loop {
            let event = self.deadline.run_until_expiry(self.source.events.next()).await?.ok_or_else(|| {
                ApiError::from_unavailable(format!("generation was interrupted after {token_count} tokens"))
            })??;
            self.deadline.restart_timeout();
            if let GenerationEvent::Token(token) = event {
                break token;
            }
        };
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

    fn decode_token(&mut self, token: Arc<GeneratedToken>) -> Result<Delta, ApiError> {
        self.token_count += 1;
        let is_stop_token = self.stop_tokens.contains(&token.token);
        let is_last = is_stop_token || token.is_last || self.token_count >= self.source.max_token_count;
        let mut decoded = String::new();
        if !is_stop_token {
            decoded = self.decoder.push_token(token.token).map_err(ApiError::from_internal)?;
        }
        if is_last {
            decoded += &self.decoder.flush_text().map_err(ApiError::from_internal)?;
        }
        let text_offset = self.character_count;
        self.character_count += decoded.chars().count();
        let special_text = self.tokenizer.get_special_token_text(token.token).map_err(ApiError::from_internal)?;
        let (text, has_stop_string) = self.stop_matcher.push_token(&decoded, special_text, is_last);
        if has_stop_string {
            self.delivery.stop_generation();
        }
        let ParsedText { content: text, calls, character_count } = match &mut self.call_parser {
            Some(parser) => parser.push_text(&text, is_last || has_stop_string),
            None => ParsedText { character_count: text.chars().count(), content: text, calls: Vec::new() },
        };
        let has_calls = self.call_parser.as_ref().is_some_and(|parser| parser.call_count > 0);
        let is_json_incomplete = |grammar: &Arc<RequestGrammar>| {
            text.contains(CALL_START) || !(has_calls || grammar.source.allows_free_text)
        };
        let finish_reason = match is_stop_token || has_stop_string || token.completes_grammar {
            true if has_stop_string && self.grammar.as_ref().is_some_and(is_json_incomplete) => Some("length"),
            true => Some(if has_calls { "tool_calls" } else { "stop" }),
            false => is_last.then_some("length"),
        };
        let outcome = match finish_reason {
            Some(_) => Outcome::Completed { token_count: self.token_count },
            // The log-probabilities name every token, even one whose text is withheld.
            None if self.includes_log_probabilities => Outcome::Cancelled { token_count: self.token_count },
            None => Outcome::Cancelled { token_count: self.count_released_tokens(&decoded, character_count) },
        };
        Ok(Delta {
            choice_index: self.choice_index,
            is_first: self.token_count == 1,
            token,
            text,
            calls,
            text_offset,
            finish_reason,
            outcome,
        })
    }

    /// Updates and returns `released_token_count` after a token that produced `decoded_text` and released `character_count`
    /// characters.
    fn count_released_tokens(&mut self, decoded_text: &str, character_count: usize) -> usize {
        if !decoded_text.is_empty() {
            self.withheld_tokens.push_back((self.token_count, self.character_count));
        }
        self.released_character_count += character_count;
        while let Some((token_count, _)) =
            self.withheld_tokens.pop_front_if(|(_, character_count)| *character_count <= self.released_character_count)
        {
            self.released_token_count = token_count;
        }
        self.released_token_count
    }
}
