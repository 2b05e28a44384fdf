//! Formats an answer as one JSON object or as server-sent events.

use std::convert::Infallible;
use std::slice;

use axum::body::Body;
use axum::http::header;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use serde_json::{Value, json};

use crate::answer::{Answer, Delta};
use crate::backend::{Outcome, ServedModel};
use crate::error::ApiError;
use crate::request::{CompletionRequest, Endpoint};

/// Formats the responses to one request.
pub(crate) struct Responder {
    pub(crate) request: CompletionRequest,
    pub(crate) request_id: [u8; 32],
    pub(crate) model: ServedModel,
    /// Seconds since the Unix epoch.
    pub(crate) created: u64,
}

impl Responder {
    /// Waits for the first token before it commits to a status, so that a refusal is an HTTP error even for a stream.
    pub(crate) async fn create_response(self, mut answer: Answer) -> Result<Response, ApiError> {
        let first_delta = answer.read_delta().await?;
        if self.request.is_streaming {
            return Ok(self.create_stream(answer, first_delta));
        }
        let mut body = self.format_envelope(&first_delta);
        let mut deltas = vec![first_delta];
        while deltas.last().is_some_and(|delta| delta.finish_reason.is_none()) {
            deltas.push(answer.read_delta().await?);
        }
        body["choices"] = json!([self.format_choice(&deltas, true)]);
        body["usage"] = self.format_usage(deltas.len());
        let (text, outcome) = (body.to_string(), Outcome::Completed { token_count: deltas.len() });
        let headers =
            [(header::CONTENT_TYPE, "application/json".to_owned()), (header::CONTENT_LENGTH, text.len().to_string())];
        let body = Body::from(text).map_frame(move |frame| {
            answer.delivery.register_frame(outcome);
            frame
        });
        Ok((headers, Body::new(body)).into_response())
    }

    /// A complete stream ends with `[DONE]`. A failed one ends with an error event, and has no `finish_reason`.
    fn create_stream(self, answer: Answer, first_delta: Delta) -> Response {
        let batches = stream::unfold(Some((self, answer, Some(first_delta))), |state| async move {
            let (responder, mut answer, first_delta) = state?;
            let result = match first_delta {
                Some(delta) => Ok(delta),
                None => answer.read_delta().await,
            };
            Some(match result {
                Ok(delta) => {
                    answer.delivery.register_frame(delta.outcome);
                    let events = responder.format_events(&delta, answer.get_token_count());
                    (events, delta.finish_reason.is_none().then_some((responder, answer, None)))
                }
                Err(error) => (vec![error.to_json().to_string()], None),
            })
        });
        let events = batches.flat_map(stream::iter).map(|data| Ok::<_, Infallible>(Event::default().data(data)));
        // The header stops a reverse proxy from buffering the stream.
        ([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())).into_response()
    }

    fn format_events(&self, delta: &Delta, token_count: usize) -> Vec<String> {
        let mut chunk = self.format_envelope(delta);
        chunk["choices"] = json!([self.format_choice(slice::from_ref(delta), token_count == 1)]);
        if self.request.includes_stream_usage {
            chunk["usage"] = Value::Null;
        }
        let mut events = vec![chunk.to_string()];
        if delta.finish_reason.is_some() {
            if self.request.includes_stream_usage {
                chunk["choices"] = json!([]);
                chunk["usage"] = self.format_usage(token_count);
                events.push(chunk.to_string());
            }
            events.push("[DONE]".to_owned());
        }
        events
    }

    fn format_envelope(&self, delta: &Delta) -> Value {
        let (id_prefix, object) = match self.request.endpoint {
            Endpoint::Completion => ("cmpl", "text_completion"),
            Endpoint::Chat if self.request.is_streaming => ("chatcmpl", "chat.completion.chunk"),
            Endpoint::Chat => ("chatcmpl", "chat.completion"),
        };
        let (step, epoch) = (delta.token.step, delta.token.epoch);
        json!({
            "id": format!("{id_prefix}-{}", hex::encode(&self.request_id[..16])),
            "object": object,
            "created": self.created,
            "model": self.model.name,
            "system_fingerprint": format!("step-{step}-epoch-{epoch}"),
            "step": step,
            "epoch": epoch,
        })
    }

    fn format_choice(&self, deltas: &[Delta], includes_role: bool) -> Value {
        let text: String = deltas.iter().map(|delta| delta.text.as_str()).collect();
        let mut choice = json!({
            "index": 0,
            "logprobs": self.request.includes_log_probabilities.then(|| self.format_log_probabilities(deltas)),
            "finish_reason": deltas.last().and_then(|delta| delta.finish_reason),
        });
        let (name, value) = match self.request.endpoint {
            Endpoint::Completion => ("text", json!(text)),
            Endpoint::Chat if !includes_role => ("delta", json!({"content": text})),
            Endpoint::Chat if self.request.is_streaming => ("delta", json!({"role": "assistant", "content": text})),
            Endpoint::Chat => ("message", json!({"role": "assistant", "content": text, "refusal": null})),
        };
        choice[name] = value;
        choice
    }

    fn format_log_probabilities(&self, deltas: &[Delta]) -> Value {
        let get_bytes = |delta: &Delta| self.model.tokenizer.get_token_bytes(delta.token.token);
        let collect_values = |get_value: &dyn Fn(&Delta) -> Value| deltas.iter().map(get_value).collect::<Value>();
        match self.request.endpoint {
            Endpoint::Completion => json!({
                "tokens": collect_values(&|delta| format_token(get_bytes(delta)).into()),
                "token_ids": collect_values(&|delta| delta.token.token.into()),
                "token_logprobs": collect_values(&|delta| delta.token.log_probability.into()),
                "text_offset": collect_values(&|delta| delta.text_offset.into()),
                "top_logprobs": null,
            }),
            Endpoint::Chat => json!({
                "content": collect_values(&|delta| json!({
                    "token": format_token(get_bytes(delta)),
                    "token_id": delta.token.token,
                    "logprob": delta.token.log_probability,
                    "bytes": get_bytes(delta),
                    "top_logprobs": [],
                })),
            }),
        }
    }

    fn format_usage(&self, token_count: usize) -> Value {
        let prompt_length = self.request.prompt.len();
        json!({"prompt_tokens": prompt_length, "completion_tokens": token_count, "total_tokens": prompt_length + token_count})
    }
}

/// Spells a token that is not valid UTF-8 as `bytes:\xe2\x80`.
fn format_token(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap_or_else(|error| {
        error.as_bytes().iter().fold("bytes:".to_owned(), |text, byte| format!("{text}\\x{byte:02x}"))
    })
}
