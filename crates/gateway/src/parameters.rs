//! Takes typed parameters from a JSON body, so that each error names its parameter.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use shapeshift_data::parse_exact_json;

use crate::error::ApiError;

/// Parameters that describe the caller and never change an answer, and `model`, which `read_model_name` reads.
const IGNORED_NAMES: [&str; 7] =
    ["model", "user", "metadata", "safety_identifier", "prompt_cache_key", "prompt_cache_retention", "service_tier"];
/// The parameters whose numbers an answer may have to repeat.
const SCHEMA_NAMES: [&str; 2] = ["response_format", "tools"];

/// Returns the `model` of a body, without parsing the values of its other parameters.
pub(crate) fn read_model_name(body: &[u8]) -> Option<String> {
    let json = serde_json::from_slice::<BTreeMap<String, Option<&RawValue>>>(body).ok()?.remove("model")??;
    // A value that is no string must not select the default model where names are checked.
    Some(serde_json::from_str(json.get()).unwrap_or_else(|_| json.get().to_owned()))
}

/// The parameters that have not been taken yet. A null parameter counts as absent.
pub(crate) struct Parameters {
    values: Map<String, Value>,
    /// The text of `messages`, because a [`Value`] rounds large integers.
    messages_json: String,
    /// `parallel_tool_calls`, which the digests of earlier releases omit.
    pub(crate) allows_parallel_calls: bool,
}

impl Parameters {
    pub(crate) fn parse_body(body: &[u8]) -> Result<Self, ApiError> {
        let mut parameters: Map<String, Value> = serde_json::from_slice(body).map_err(|error| {
            ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", format!("the body is not a JSON object: {error}"))
        })?;
        parameters.retain(|name, value| !value.is_null() && !IGNORED_NAMES.contains(&name.as_str()));
        let allows_parallel_calls = parameters.remove("parallel_tool_calls") != Some(Value::Bool(false));
        parameters.sort_keys();
        let raw_values: BTreeMap<String, &RawValue> = serde_json::from_slice(body).unwrap_or_default();
        // The first parse has limited their depth.
        for (name, value) in parameters.iter_mut().filter(|(name, _)| SCHEMA_NAMES.contains(&name.as_str())) {
            if let Some(exact_value) = raw_values.get(name).and_then(|json| parse_exact_json(json.get()).ok()) {
                *value = exact_value;
            }
        }
        let messages_json = raw_values.get("messages").map_or("null", |json| json.get()).to_owned();
        Ok(Self { values: parameters, messages_json, allows_parallel_calls })
    }

    /// Hashes the parameters that determine the answer, regardless of their order and spacing, as release 0.3.0 does.
    /// It omits the key order and the large integers of tool calls.
    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let mut entries = json!(Vec::from_iter(self.values.iter().filter(|(name, _)| !name.starts_with("stream"))));
        entries.sort_all_objects();
        blake3::derive_key("shapeshift request body", entries.to_string().as_bytes())
    }

    /// Takes an optional parameter. `expected` describes its type for the error message.
    pub(crate) fn take_optional<T: DeserializeOwned>(
        &mut self,
        name: &str,
        expected: &str,
    ) -> Result<Option<T>, ApiError> {
        let Some(value) = self.values.shift_remove(name) else { return Ok(None) };
        T::deserialize(&value).map(Some).map_err(|_| describe_invalid_value(name, &value, expected))
    }

    pub(crate) fn take_required<T: DeserializeOwned>(&mut self, name: &str, expected: &str) -> Result<T, ApiError> {
        self.take_optional(name, expected)?.ok_or_else(|| {
            ApiError::for_parameter(
                "missing_required_parameter",
                name,
                format!("{name} is missing, expected {expected}"),
            )
        })
    }

    /// Takes the required parameter `messages` from its original text.
    pub(crate) fn take_messages<T: DeserializeOwned>(&mut self, expected: &str) -> Result<T, ApiError> {
        let value: Value = self.take_required("messages", expected)?;
        serde_json::from_str(&self.messages_json).map_err(|_| describe_invalid_value("messages", &value, expected))
    }

    pub(crate) fn take_flag(&mut self, name: &str) -> Result<bool, ApiError> {
        Ok(self.take_optional(name, "a boolean")?.unwrap_or(false))
    }

    pub(crate) fn take_number<T>(&mut self, name: &str, range: RangeInclusive<T>) -> Result<Option<T>, ApiError>
    where
        T: DeserializeOwned + Display + PartialOrd,
    {
        let expected = format!("a number from {} to {}", range.start(), range.end());
        match self.take_optional(name, &expected)? {
            Some(value) if !range.contains(&value) => Err(describe_invalid_value(name, &value, &expected)),
            value => Ok(value),
        }
    }

    /// Refuses every remaining parameter, unless its value turns the unsupported feature off.
    pub(crate) fn refuse_remaining(self) -> Result<(), ApiError> {
        for (name, value) in self.values {
            let neutral_value = match name.as_str() {
                "best_of" | "repetition_penalty" | "length_penalty" | "typical_p" => json!(1),
                "top_logprobs" | "min_p" | "top_a" | "min_tokens" => json!(0),
                "echo" | "store" | "ignore_eos" | "use_beam_search" | "include_stop_str_in_output" => json!(false),
                "skip_special_tokens" | "add_generation_prompt" => json!(true),
                "logit_bias" | "chat_template_kwargs" => json!({}),
                "suffix" => json!(""),
                "tools" | "functions" | "stop_token_ids" | "bad_words" => json!([]),
                // Without tools, the model has none to choose.
                "tool_choice" | "function_call" if value == "auto" => continue,
                "tool_choice" | "function_call" | "reasoning_effort" => json!("none"),
                "verbosity" => json!("medium"),
                "modalities" => json!(["text"]),
                _ => Value::Null,
            };
            if value != neutral_value && (!value.is_number() || value.as_f64() != neutral_value.as_f64()) {
                let message = match neutral_value {
                    Value::Null => format!("the parameter {name:.80} is not supported"),
                    _ => format!("{name} is {:.80}, but only {neutral_value} is supported", value.to_string()),
                };
                return Err(ApiError::for_parameter("unsupported_parameter", &name, message));
            }
        }
        Ok(())
    }
}

fn describe_invalid_value(name: &str, value: &dyn Display, expected: &str) -> ApiError {
    ApiError::for_invalid_value(name, format!("{name} is {:.80}, expected {expected}", value.to_string()))
}
