//! Formats a request's answers as one JSON object or as server-sent events.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::slice;

use axum::body::Body;
use axum::http::header;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use serde_json::{Value, json};

use crate::answer::{Answer, Delta};
use crate::backend::{Outcome, ServedModel};
use crate::delivery::Delivery;
use crate::error::ApiError;
use crate::log_probabilities::TokenEntries;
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
    /// Waits for every choice's first token before it commits to a status, so that a refusal is an HTTP error even for
    /// a stream.
    pub(crate) async fn create_response(self, mut answers: Vec<Answer>) -> Result<Response, ApiError> {
        let deliveries: Vec<_> = answers.iter().map(|answer| answer.delivery.clone()).collect();
        let first_deltas = try_join_all(answers.iter_mut().map(Answer::read_delta)).await?;
        let mut body = self.format_envelope(&first_deltas[0]);
        let later_deltas =
            stream::select_all(answers.into_iter().zip(&first_deltas).map(|(answer, delta)| answer.into_stream(delta)));
        let deltas = stream::iter(first_deltas).map(Ok).chain(later_deltas).boxed();
        if self.request.is_streaming {
            return Ok(self.create_stream(deliveries, deltas));
        }
        let mut deltas: Vec<Delta> = deltas.try_collect().await?;
        deltas.sort_by_key(|delta| delta.choice_index);
        let choices = deltas.chunk_by(|left, right| left.choice_index == right.choice_index);
        let token_counts: Vec<_> = choices.clone().map(<[_]>::len).collect();
        body["choices"] = choices.map(|deltas| self.format_choice(deltas)).collect::<Result<_, _>>()?;
        body["usage"] = self.format_usage(deltas.len());
        let text = body.to_string();
        let headers =
            [(header::CONTENT_TYPE, "application/json".to_owned()), (header::CONTENT_LENGTH, text.len().to_string())];
        let body = Body::from(text).map_frame(move |frame| {
            for (delivery, &token_count) in deliveries.iter().zip(&token_counts) {
                delivery.register_frame(Outcome::Completed { token_count });
            }
            frame
        });
        Ok((headers, Body::new(body)).into_response())
    }

    /// A complete stream ends with `[DONE]`. A failed one ends with an error event, and its unfinished choices are free.
    fn create_stream(self, deliveries: Vec<Delivery>, deltas: BoxStream<'static, Result<Delta, ApiError>>) -> Response {
        let (mut deliveries, mut token_count) = (BTreeMap::from_iter(deliveries.into_iter().enumerate()), 0);
        let batches = deltas.map(move |result| {
            token_count += 1;
            let result = result.and_then(|delta| {
                let is_last = delta.finish_reason.is_some() && deliveries.len() == 1;
                let events = self.format_events(&delta, is_last.then_some(token_count))?;
                deliveries[&delta.choice_index].register_frame(delta.outcome);
                if delta.finish_reason.is_some() {
                    deliveries.remove(&delta.choice_index);
                }
                Ok(events)
            });
            result.inspect_err(|_| deliveries.values().for_each(|delivery| delivery.record_failure(0)))
        });
        let batches = stream::unfold(Some(batches), async |batches| {
            let mut batches = batches?;
            Some(match batches.next().await? {
                Ok(events) => (events, Some(batches)),
                Err(error) => (vec![error.to_json().to_string()], None),
            })
        });
        let events = batches.flat_map(stream::iter).map(|data| Ok::<_, Infallible>(Event::default().data(data)));
        // The header stops a reverse proxy from buffering the stream.
        ([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())).into_response()
    }

    /// `total_token_count` is present if `delta` ends the stream.
    fn format_events(&self, delta: &Delta, total_token_count: Option<usize>) -> Result<Vec<String>, ApiError> {
        let mut chunk = self.format_envelope(delta);
        chunk["choices"] = json!([self.format_choice(slice::from_ref(delta))?]);
        if self.request.includes_stream_usage {
            chunk["usage"] = Value::Null;
        }
        let mut events = vec![chunk.to_string()];
        if let Some(token_count) = total_token_count {
            if self.request.includes_stream_usage {
                chunk["choices"] = json!([]);
                chunk["usage"] = self.format_usage(token_count);
                events.push(chunk.to_string());
            }
            events.push("[DONE]".to_owned());
        }
        Ok(events)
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

    /// `deltas` are consecutive ones of one choice, and at least one.
    fn format_choice(&self, deltas: &[Delta]) -> Result<Value, ApiError> {
        let (request, first_delta) = (&self.request, &deltas[0]);
        let mut entries = TokenEntries::new(&self.model.tokenizer);
        let mut text = String::new();
        if request.echoes_prompt {
            text = entries.append_prompt(&request.choices[first_delta.choice_index].prompt, first_delta)?;
        }
        text.extend(deltas.iter().map(|delta| delta.text.as_str()));
        entries.append_deltas(deltas);
        let mut choice = json!({
            "index": first_delta.choice_index,
            "logprobs": request.includes_log_probabilities.then(|| entries.format_entries(request)),
            "finish_reason": deltas.last().and_then(|delta| delta.finish_reason),
        });
        if request.choices.len() > 1 {
            (choice["step"], choice["epoch"]) = (first_delta.token.step.into(), first_delta.token.epoch.into());
        }
        let (name, value) = match self.request.endpoint {
            Endpoint::Completion => ("text", json!(text)),
            Endpoint::Chat if !first_delta.is_first => ("delta", json!({"content": text})),
            Endpoint::Chat if self.request.is_streaming => ("delta", json!({"role": "assistant", "content": text})),
            Endpoint::Chat => ("message", json!({"role": "assistant", "content": text, "refusal": null})),
        };
        choice[name] = value;
        Ok(choice)
    }

    fn format_usage(&self, token_count: usize) -> Value {
        let prompt_length: usize = self.request.choices.iter().map(|choice| choice.prompt.len()).sum();
        json!({"prompt_tokens": prompt_length, "completion_tokens": token_count, "total_tokens": prompt_length + token_count})
    }
}
