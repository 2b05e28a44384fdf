//! Formats a request's answers as one JSON object or as server-sent events.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::slice;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use crate::answer::{Answer, Delta};
use crate::backend::{Outcome, ServedModel};
use crate::delivery::Delivery;
use crate::error::ApiError;
use crate::log_probabilities::TokenEntries;
use crate::request::{CompletionRequest, Endpoint};
use crate::tool_calls::FunctionCall;

/// Formats the responses to one request.
pub(crate) struct Responder {
    pub(crate) request: CompletionRequest,
    pub(crate) request_id: [u8; 32],
    pub(crate) model: Arc<ServedModel>,
    /// Seconds since the Unix epoch.
    pub(crate) created: u64,
}

/// The generated and the cached tokens of all choices.
#[derive(Clone, Copy, Default)]
struct Usage {
    token_count: usize,
    cached_token_count: usize,
}

impl Usage {
    fn add_delta(self, delta: &Delta) -> Self {
        let cached_count = if delta.is_first { delta.token.cached_token_count } else { 0 };
        Self { token_count: self.token_count + 1, cached_token_count: self.cached_token_count + cached_count }
    }
}

/// JSON text, and the outcomes of the answer that it conveys.
#[derive(Default)]
struct JsonFrame {
    text: String,
    /// A length of `text`, and the outcome once that much has been written.
    outcomes: Vec<(usize, Outcome)>,
}

impl JsonFrame {
    /// Appends `object`, which is not empty, without its closing brace, and the start of the further member `name`.
    fn open_member(&mut self, object: &Value, name: &str) {
        self.text += &object.to_string();
        self.text.pop();
        self.text += &format!(",\"{name}\":");
    }

    /// Appends `text` to an open string.
    fn append_escaped_text(&mut self, text: &str) {
        let literal = json!(text).to_string();
        self.text += &literal[1..literal.len() - 1];
    }
}

impl Responder {
    /// Waits for every choice's first token before it commits to a status, so that a refusal is an HTTP error even for
    /// a stream.
    pub(crate) async fn create_response(self, mut answers: Vec<Answer>) -> Result<Response, ApiError> {
        let deliveries: Vec<_> = answers.iter().map(|answer| answer.delivery.clone()).collect();
        let fail_choices = |_: &ApiError| deliveries.iter().for_each(|delivery| delivery.record_failure(0));
        let first_deltas = try_join_all(answers.iter_mut().map(Answer::read_delta)).await.inspect_err(fail_choices)?;
        let later_deltas =
            stream::select_all(answers.into_iter().zip(&first_deltas).map(|(answer, delta)| answer.into_stream(delta)));
        let mut deltas = stream::iter(first_deltas).map(Ok).chain(later_deltas).boxed();
        if self.request.is_streaming {
            return Ok(self.create_stream(deliveries, deltas));
        }
        let mut choices: Vec<Vec<Delta>> = deliveries.iter().map(|_| Vec::new()).collect();
        while let Some(delta) = deltas.try_next().await.inspect_err(fail_choices)? {
            choices[delta.choice_index].push(delta);
        }
        self.create_object(deliveries, choices).await
    }

    /// Holds the JSON of one choice at a time. Each is therefore serialized twice, the first time for `Content-Length`.
    async fn create_object(
        self,
        mut deliveries: Vec<Delivery>,
        choices: Vec<Vec<Delta>>,
    ) -> Result<Response, ApiError> {
        // If the gateway cuts the body, none of its choices is usable.
        Delivery::group_deliveries(&mut deliveries);
        let mut envelope = self.format_envelope(&choices[0][0]);
        envelope["usage"] = self.format_usage(choices.iter().flatten().fold(Usage::default(), Usage::add_delta));
        let format_frame = move |deltas: &[Delta]| {
            let (mut frame, choice_index) = (JsonFrame::default(), deltas[0].choice_index);
            if choice_index == 0 {
                frame.open_member(&envelope, "choices");
                frame.text += "[";
            }
            self.append_choice(&mut frame, deltas)?;
            frame.text += if choice_index + 1 < self.request.choices.len() { "," } else { "]}" };
            Ok::<_, serde_json::Error>(frame)
        };
        let mut byte_count = 0;
        for deltas in &choices {
            byte_count += format_frame(deltas).map_err(ApiError::from_internal)?.text.len();
            tokio::task::yield_now().await;
        }
        let frames = stream::iter(choices.into_iter().zip(deliveries)).then(move |(deltas, delivery)| {
            let frame = format_frame(&deltas);
            async move {
                let JsonFrame { text, outcomes } = frame?;
                tokio::task::yield_now().await;
                delivery.register_frame(text.len(), outcomes).await;
                Ok::<_, serde_json::Error>(text)
            }
        });
        let headers =
            [(header::CONTENT_TYPE, "application/json".to_owned()), (header::CONTENT_LENGTH, byte_count.to_string())];
        Ok((headers, Body::from_stream(frames)).into_response())
    }

    /// A complete stream ends with `[DONE]`. A failed one ends with an error event, and its unfinished choices are free.
    fn create_stream(self, deliveries: Vec<Delivery>, deltas: BoxStream<'static, Result<Delta, ApiError>>) -> Response {
        let (mut deliveries, mut usage) = (BTreeMap::from_iter(deliveries.into_iter().enumerate()), Usage::default());
        let batches = deltas.flat_map(move |result| {
            let mut opening_batch = None;
            let result = result.and_then(|delta| {
                usage = usage.add_delta(&delta);
                let is_last = delta.finish_reason.is_some() && deliveries.len() == 1;
                let chunk = self.format_chunk(&delta).map_err(ApiError::from_internal)?;
                let final_events = if is_last { self.format_final_events(&delta, usage) } else { Vec::new() };
                let delivery = deliveries[&delta.choice_index].clone();
                opening_batch = self.format_opening_chunk(&delta).map(|it| Ok((delivery.clone(), it, Vec::new())));
                if delta.finish_reason.is_some() {
                    deliveries.remove(&delta.choice_index);
                }
                Ok((delivery, chunk, final_events))
            });
            let result = result.inspect_err(|_| deliveries.values().for_each(|delivery| delivery.record_failure(0)));
            stream::iter(opening_batch.into_iter().chain([result]))
        });
        let batches = stream::unfold(Some(batches), async |batches| {
            let mut batches = batches?;
            Some(match batches.next().await? {
                Ok((delivery, chunk, final_events)) => {
                    delivery.register_frame(chunk.text.len(), chunk.outcomes).await;
                    ([vec![chunk.text], final_events].concat(), Some(batches))
                }
                Err(error) => (vec![error.to_json().to_string()], None),
            })
        });
        let events = batches.flat_map(stream::iter).map(|data| Ok::<_, Infallible>(Event::default().data(data)));
        // The header stops a reverse proxy from buffering the stream.
        ([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())).into_response()
    }

    fn format_chunk_envelope(&self, delta: &Delta) -> Value {
        let mut envelope = self.format_envelope(delta);
        if self.request.includes_stream_usage {
            envelope["usage"] = Value::Null;
        }
        envelope
    }

    /// OpenAI's stream helpers count the log-probabilities of a choice's first chunk twice, so that chunk has none.
    fn format_opening_chunk(&self, delta: &Delta) -> Option<JsonFrame> {
        (delta.is_first && self.request.endpoint == Endpoint::Chat && self.request.includes_log_probabilities).then(
            || {
                let (mut chunk, message) =
                    (self.format_chunk_envelope(delta), json!({"role": "assistant", "content": ""}));
                let mut choice = self.format_choice(delta, None);
                (choice["delta"], choice["logprobs"]) = (message, json!({"content": []}));
                chunk["choices"] = json!([choice]);
                JsonFrame { text: chunk.to_string(), outcomes: Vec::new() }
            },
        )
    }

    fn format_choice(&self, delta: &Delta, finish_reason: Option<&str>) -> Value {
        let mut choice = json!({"index": delta.choice_index, "finish_reason": finish_reason});
        if self.request.choices.len() > 1 {
            (choice["step"], choice["epoch"]) = (delta.token.step.into(), delta.token.epoch.into());
        }
        choice
    }

    /// A token counts as written with the end of its chunk, unless the chunk also holds the scores of a prompt.
    fn format_chunk(&self, delta: &Delta) -> serde_json::Result<JsonFrame> {
        let (mut frame, envelope) = (JsonFrame::default(), self.format_chunk_envelope(delta));
        frame.open_member(&envelope, "choices");
        frame.text += "[";
        self.append_choice(&mut frame, slice::from_ref(delta))?;
        frame.text += "]}";
        if delta.token.prompt_scores.is_empty() {
            frame.outcomes = vec![(frame.text.len(), delta.outcome)];
        }
        Ok(frame)
    }

    /// Returns the events that follow `last_delta` of a stream with `usage`.
    fn format_final_events(&self, last_delta: &Delta, usage: Usage) -> Vec<String> {
        let mut chunk = self.format_envelope(last_delta);
        (chunk["choices"], chunk["usage"]) = (json!([]), self.format_usage(usage));
        let usage_event = self.request.includes_stream_usage.then(|| chunk.to_string());
        usage_event.into_iter().chain(["[DONE]".to_owned()]).collect()
    }

    fn format_envelope(&self, delta: &Delta) -> Value {
        let (id_prefix, object) = match self.request.endpoint {
            Endpoint::Completion => ("cmpl", "text_completion"),
            Endpoint::Chat if self.request.is_streaming => ("chatcmpl", "chat.completion.chunk"),
            Endpoint::Chat => ("chatcmpl", "chat.completion"),
        };
        let (step, epoch) = (delta.token.step, delta.token.epoch);
        // After a rollback, two checkpoints can have one step.
        let checkpoint_label = delta.token.checkpoint_epoch.map(|it| format!("-checkpoint-{it}")).unwrap_or_default();
        let mut envelope = json!({
            "id": format!("{id_prefix}-{}", hex::encode(&self.request_id[..16])),
            "object": object,
            "created": self.created,
            "model": self.model.name,
            "system_fingerprint": format!("step-{step}-epoch-{epoch}{checkpoint_label}"),
            "step": step,
            "epoch": epoch,
        });
        if let Some(checkpoint_epoch) = delta.token.checkpoint_epoch {
            envelope["checkpoint_epoch"] = checkpoint_epoch.into();
        }
        envelope
    }

    /// `deltas` are consecutive ones of one choice, and at least one. The text precedes the log-probabilities, so that no
    /// token is revealed before its outcome takes effect.
    fn append_choice(&self, frame: &mut JsonFrame, deltas: &[Delta]) -> serde_json::Result<()> {
        let (request, first_delta) = (&self.request, &deltas[0]);
        let choice = self.format_choice(first_delta, deltas.last().and_then(|delta| delta.finish_reason));
        let has_role = first_delta.is_first && !(request.is_streaming && request.includes_log_probabilities);
        let (name, prefix, suffix) = match request.endpoint {
            Endpoint::Completion => ("text", "", ""),
            Endpoint::Chat if !has_role => ("delta", r#"{"content":"#, "}"),
            Endpoint::Chat if request.is_streaming => ("delta", r#"{"role":"assistant","content":"#, "}"),
            Endpoint::Chat => ("message", r#"{"role":"assistant","refusal":null,"content":"#, "}"),
        };
        frame.open_member(&choice, name);
        // The outcome of a delta with a call, and of the later ones, takes effect with that call.
        let (text_deltas, call_deltas) = deltas.split_at(deltas.iter().take_while(|it| it.calls.is_empty()).count());
        let has_content = call_deltas.is_empty() || deltas.iter().any(|delta| !delta.text.is_empty());
        frame.text.extend([prefix, if has_content { "\"" } else { "null" }]);
        if let Some(echo) =
            request.choices[first_delta.choice_index].prompt.echo.as_ref().filter(|_| first_delta.is_first)
        {
            frame.append_escaped_text(&echo.text);
        }
        for delta in text_deltas {
            frame.append_escaped_text(&delta.text);
            frame.outcomes.push((frame.text.len(), delta.outcome));
        }
        call_deltas.iter().for_each(|delta| frame.append_escaped_text(&delta.text));
        frame.text += if has_content { "\"" } else { "" };
        self.append_calls(frame, call_deltas);
        let entries =
            request.includes_log_probabilities.then(|| TokenEntries::new(&self.model.tokenizer, request, deltas));
        frame.text.extend([suffix, r#","logprobs":"#, &serde_json::to_string(&entries)?, "}"]);
        Ok(())
    }

    /// `deltas` are empty, or start with the first one that has a call.
    fn append_calls(&self, frame: &mut JsonFrame, deltas: &[Delta]) {
        let mut separator = r#","tool_calls":["#;
        for delta in deltas {
            for FunctionCall { index, name, arguments } in &delta.calls {
                let id = format!("call_{}_{}_{index}", hex::encode(&self.request_id[..8]), delta.choice_index);
                let mut call =
                    json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}});
                if self.request.is_streaming {
                    call["index"] = json!(index);
                }
                frame.text.extend([std::mem::replace(&mut separator, ","), &call.to_string()]);
            }
            frame.outcomes.push((frame.text.len(), delta.outcome));
        }
        frame.text += if deltas.is_empty() { "" } else { "]" };
    }

    fn format_usage(&self, Usage { token_count, cached_token_count }: Usage) -> Value {
        let prompt_length: usize = self.request.choices.iter().map(|choice| choice.prompt.tokens.len()).sum();
        json!({
            "prompt_tokens": prompt_length,
            "completion_tokens": token_count,
            "total_tokens": prompt_length + token_count,
            "prompt_tokens_details": {"cached_tokens": cached_token_count},
        })
    }
}
