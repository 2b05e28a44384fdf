//! Validates and tokenizes a completion request.

use serde::Deserialize;
use shapeshift_data::Tokenizer;

use crate::backend::ServedModel;
use crate::error::ApiError;
use crate::messages::take_messages;
use crate::parameters::Parameters;

/// OpenAI's default for `/v1/completions`. A chat's default is the rest of the context.
const DEFAULT_COMPLETION_TOKEN_COUNT: usize = 16;
const MAX_STOP_COUNT: usize = 16;
const MAX_STOP_BYTES: usize = 256;

/// The two endpoints that generate text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Endpoint {
    Completion,
    Chat,
}

/// A valid request that fits the model's context.
pub(crate) struct CompletionRequest {
    pub(crate) endpoint: Endpoint,
    pub(crate) digest: [u8; 32],
    pub(crate) prompt: Vec<u32>,
    pub(crate) max_token_count: usize,
    pub(crate) temperature: f32,
    pub(crate) top_p: f32,
    pub(crate) seed: Option<u64>,
    pub(crate) stop_strings: Vec<String>,
    pub(crate) is_streaming: bool,
    pub(crate) includes_stream_usage: bool,
    pub(crate) includes_log_probabilities: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Prompt {
    Text(String),
    Tokens(Vec<u32>),
    TextBatch([String; 1]),
    TokenBatch([Vec<u32>; 1]),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Stop {
    Single(String),
    Multiple(Vec<String>),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Seed {
    Unsigned(u64),
    Signed(i64),
}

#[derive(Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
}

impl CompletionRequest {
    pub(crate) fn parse_body(endpoint: Endpoint, body: &[u8], model: &ServedModel) -> Result<Self, ApiError> {
        let mut parameters = Parameters::parse_body(body)?;
        let digest = parameters.compute_digest();
        let mut stop_strings = take_stop_strings(&mut parameters)?;
        let (prompt_name, prompt, includes_log_probabilities) = match endpoint {
            Endpoint::Completion => (
                "prompt",
                take_prompt(&mut parameters, &model.tokenizer)?,
                parameters.take_number("logprobs", 0..=1)?.is_some(),
            ),
            Endpoint::Chat => {
                stop_strings.extend(model.tokenizer.get_chat_stop_string().map(str::to_owned));
                ("messages", take_messages(&mut parameters, &model.tokenizer)?, parameters.take_flag("logprobs")?)
            }
        };
        let stream_options: Option<StreamOptions> = parameters.take_optional("stream_options", "an object")?;
        let request = Self {
            endpoint,
            digest,
            max_token_count: take_max_token_count(&mut parameters, endpoint, (prompt_name, prompt.len()), model)?,
            prompt,
            temperature: parameters.take_number("temperature", 0.0..=2.0)?.unwrap_or(1.0),
            top_p: parameters.take_number("top_p", 0.0..=1.0)?.unwrap_or(1.0),
            seed: parameters.take_optional("seed", "a 64-bit integer")?.map(|seed| match seed {
                Seed::Unsigned(seed) => seed,
                Seed::Signed(seed) => seed.cast_unsigned(),
            }),
            stop_strings,
            is_streaming: parameters.take_flag("stream")?,
            includes_stream_usage: stream_options.and_then(|options| options.include_usage).unwrap_or(false),
            includes_log_probabilities,
        };
        parameters.refuse_remaining()?;
        Ok(request)
    }
}

fn take_prompt(parameters: &mut Parameters, tokenizer: &Tokenizer) -> Result<Vec<u32>, ApiError> {
    let tokens = match parameters.take_required("prompt", "one string or one array of token IDs")? {
        Prompt::Text(text) | Prompt::TextBatch([text]) => {
            tokenizer.encode(&text).map_err(|error| ApiError::for_invalid_value("prompt", error))?
        }
        Prompt::Tokens(tokens) | Prompt::TokenBatch([tokens]) => tokens,
    };
    let vocabulary_size = tokenizer.get_vocabulary_size();
    if let Some(token) = tokens.iter().find(|&&token| token as usize >= vocabulary_size) {
        let message = format!("prompt holds token {token}, expected tokens below vocabulary_size {vocabulary_size}");
        return Err(ApiError::for_invalid_value("prompt", message));
    }
    Ok(tokens)
}

fn take_stop_strings(parameters: &mut Parameters) -> Result<Vec<String>, ApiError> {
    let mut stop_strings = match parameters.take_optional("stop", "a string or an array of strings")? {
        Some(Stop::Single(stop)) => vec![stop],
        Some(Stop::Multiple(stops)) => stops,
        None => Vec::new(),
    };
    stop_strings.retain(|stop| !stop.is_empty());
    let (stop_count, longest) = (stop_strings.len(), stop_strings.iter().map(String::len).max().unwrap_or(0));
    if stop_count > MAX_STOP_COUNT || longest > MAX_STOP_BYTES {
        let expected = format!("at most {MAX_STOP_COUNT} of up to {MAX_STOP_BYTES} bytes");
        let message = format!("stop has {stop_count} strings of up to {longest} bytes, expected {expected}");
        return Err(ApiError::for_invalid_value("stop", message));
    }
    Ok(stop_strings)
}

fn take_max_token_count(
    parameters: &mut Parameters,
    endpoint: Endpoint,
    (prompt_name, prompt_length): (&str, usize),
    model: &ServedModel,
) -> Result<usize, ApiError> {
    if prompt_length == 0 {
        return Err(ApiError::for_invalid_value(
            prompt_name,
            format!("{prompt_name} has 0 tokens, expected at least 1"),
        ));
    }
    let range = 1..=u32::MAX as usize;
    let requested_count = parameters
        .take_number("max_completion_tokens", range.clone())?
        .or(parameters.take_number("max_tokens", range)?);
    let available_count = model.context_length.saturating_sub(prompt_length);
    let token_count = requested_count.unwrap_or(match endpoint {
        Endpoint::Completion => DEFAULT_COMPLETION_TOKEN_COUNT.min(available_count).max(1),
        Endpoint::Chat => available_count.max(1),
    });
    if token_count > available_count {
        // LiteLLM detects this error by the words up to "is".
        let message = format!(
            "This model's maximum context length is {} tokens, but the request needs {prompt_length} for {prompt_name} \
             and {token_count} for max_tokens",
            model.context_length
        );
        let parameter = if available_count == 0 { prompt_name } else { "max_tokens" };
        return Err(ApiError::for_parameter("context_length_exceeded", parameter, message));
    }
    Ok(token_count)
}
