//! Validates and tokenizes a completion request.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::json;
use shapeshift_data::Tokenizer;

use crate::backend::{GenerationOptions, ServedModel};
use crate::digests::RequestDigests;
use crate::echo::Echo;
use crate::error::ApiError;
use crate::messages::take_messages;
use crate::output_format::{GrammarSource, format_grammar, take_response_format};
use crate::parameters::Parameters;
use crate::tool_calls::CallParser;
use crate::tools::{ToolChoice, Tools};

/// OpenAI's default for `/v1/completions`. A chat's default is the rest of the context.
const DEFAULT_COMPLETION_TOKEN_COUNT: usize = 16;
/// Bounds the number of prompts times `n`.
const MAX_CHOICE_COUNT: usize = 128;
const MAX_TOP_COUNT: u8 = 20;
const MAX_STOP_COUNT: usize = 16;
const MAX_STOP_BYTES: usize = 256;

/// The two endpoints that generate text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Endpoint {
    Completion,
    Chat,
}

/// A valid request that fits the model's context or has an answer.
pub(crate) struct CompletionRequest {
    pub(crate) endpoint: Endpoint,
    pub(crate) digest: [u8; 32],
    pub(crate) released_digest: Option<[u8; 32]>,
    /// `n` for each prompt.
    pub(crate) choices: Vec<Choice>,
    pub(crate) options: GenerationOptions,
    pub(crate) grammar_source: Option<GrammarSource>,
    /// Present if the answer may call tools: whether free text may precede the calls.
    allows_text_before_calls: Option<bool>,
    pub(crate) echoes_prompt: bool,
    pub(crate) temperature: f32,
    pub(crate) top_p: f32,
    pub(crate) seed: Option<u64>,
    pub(crate) stop_strings: Vec<String>,
    pub(crate) is_streaming: bool,
    pub(crate) includes_stream_usage: bool,
    pub(crate) includes_log_probabilities: bool,
}

/// One of a request's answers.
pub(crate) struct Choice {
    pub(crate) prompt: Arc<EncodedPrompt>,
    pub(crate) max_token_count: usize,
    /// Distinguishes the choices of one prompt.
    pub(crate) seed_offset: u64,
}

pub(crate) struct EncodedPrompt {
    pub(crate) tokens: Vec<u32>,
    /// Present if the request has `echo`.
    pub(crate) echo: Option<Echo>,
}

/// A prompt's tokens, and its text if the client sent a string.
type PromptInput = (Vec<u32>, Option<String>);

#[derive(Deserialize)]
#[serde(untagged)]
enum Prompt {
    Text(String),
    Tokens(Vec<u32>),
    TextBatch(Vec<String>),
    TokenBatch(Vec<Vec<u32>>),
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
    /// `has_answer` takes the request's digest. A request that has an answer need not fit the present context.
    pub(crate) fn parse_body(
        endpoint: Endpoint,
        body: &[u8],
        (model_name, model): (Option<&str>, &ServedModel),
        has_answer: impl Fn(&[u8; 32]) -> bool,
    ) -> Result<Self, ApiError> {
        let mut parameters = Parameters::parse_body(body)?;
        let mut digests = RequestDigests::new(parameters.compute_digest(), model_name, model);
        let mut stop_strings = take_stop_strings(&mut parameters)?;
        let tools = if endpoint == Endpoint::Chat { Tools::take(&mut parameters)? } else { None };
        let format = take_response_format(&mut parameters)?;
        let grammar_source = format_grammar(&model.tokenizer, tools.as_ref(), format.as_ref());
        // The order of their keys changes the prompt and the grammar. The grammar of tools depends on the chat template.
        let schemas = match &tools {
            Some(tools) => {
                Some(json!([tools.definitions.values, tools.allows_parallel_calls, format.as_ref().map(|it| &it.text)]))
            }
            None => grammar_source.as_ref().map(|source| json!([null, source.text])),
        };
        schemas.iter().for_each(|schemas| digests.append_bytes(schemas.to_string().as_bytes()));
        let (prompt_name, prompts, top_count, echoes_prompt) = match endpoint {
            Endpoint::Completion => (
                "prompt",
                take_prompts(&mut parameters, &model.tokenizer)?,
                parameters.take_number("logprobs", 0..=MAX_TOP_COUNT)?,
                parameters.take_flag("echo")?,
            ),
            Endpoint::Chat => {
                stop_strings.extend(model.tokenizer.get_chat_stop_string().map(str::to_owned));
                let mut top_count = None;
                if parameters.take_flag("logprobs")? {
                    top_count = parameters.take_number("top_logprobs", 0..=MAX_TOP_COUNT)?.or(Some(0));
                }
                let forced_start = grammar_source.as_ref().and_then(|source| source.forced_start);
                let (prompt, tool_calls) =
                    take_messages(&mut parameters, &model.tokenizer, tools.as_ref(), forced_start)?;
                if !tool_calls.is_empty() {
                    let json = serde_json::to_vec(&tool_calls).map_err(ApiError::from_internal)?;
                    digests.append_tool_calls(&json);
                }
                ("messages", vec![(prompt, None)], top_count, false)
            }
        };
        let stream_options: Option<StreamOptions> = parameters.take_optional("stream_options", "an object")?;
        let RequestDigests { digest, released_digest } = digests;
        let request = Self {
            endpoint,
            digest,
            released_digest,
            choices: take_choices(
                &mut parameters,
                endpoint,
                (prompt_name, prompts),
                echoes_prompt,
                model,
                has_answer(&digest),
            )?,
            options: GenerationOptions {
                top_k: parameters.take_number("top_k", -1..=i32::MAX)?.map_or(0, |count| count.max(0).cast_unsigned()),
                frequency_penalty: parameters.take_number("frequency_penalty", -2.0..=2.0)?.unwrap_or(0.0),
                presence_penalty: parameters.take_number("presence_penalty", -2.0..=2.0)?.unwrap_or(0.0),
                top_count: top_count.unwrap_or(0),
                scores_prompt: echoes_prompt && top_count.is_some(),
            },
            grammar_source,
            allows_text_before_calls: tools.filter(|tools| tools.choice != ToolChoice::None).map(|_| format.is_none()),
            echoes_prompt,
            temperature: parameters.take_number("temperature", 0.0..=2.0)?.unwrap_or(1.0),
            top_p: parameters.take_number("top_p", 0.0..=1.0)?.unwrap_or(1.0),
            seed: parameters.take_optional("seed", "a 64-bit integer")?.map(|seed| match seed {
                Seed::Unsigned(seed) => seed,
                Seed::Signed(seed) => seed.cast_unsigned(),
            }),
            stop_strings,
            is_streaming: parameters.take_flag("stream")?,
            includes_stream_usage: stream_options.and_then(|options| options.include_usage).unwrap_or(false),
            includes_log_probabilities: top_count.is_some(),
        };
        parameters.refuse_remaining()?;
        Ok(request)
    }

    pub(crate) fn create_call_parser(&self) -> Option<CallParser> {
        self.allows_text_before_calls.map(CallParser::new)
    }
}

fn take_prompts(parameters: &mut Parameters, tokenizer: &Tokenizer) -> Result<Vec<PromptInput>, ApiError> {
    let check_count = |count: usize| {
        let message = format!("prompt is an array of length {count}, expected 1 to {MAX_CHOICE_COUNT} prompts");
        (1..=MAX_CHOICE_COUNT)
            .contains(&count)
            .then_some(())
            .ok_or_else(|| ApiError::for_invalid_value("prompt", message))
    };
    let encode_text = |text: String| {
        let tokens = tokenizer.encode(&text).map_err(|error| ApiError::for_invalid_value("prompt", error))?;
        Ok((tokens, Some(text)))
    };
    let prompts = match parameters.take_required("prompt", "a string, an array of token IDs, or an array of either")? {
        Prompt::Text(text) => vec![encode_text(text)?],
        Prompt::Tokens(tokens) => vec![(tokens, None)],
        Prompt::TextBatch(texts) => {
            check_count(texts.len()).and_then(|()| texts.into_iter().map(encode_text).collect())?
        }
        Prompt::TokenBatch(prompts) => {
            check_count(prompts.len()).map(|()| prompts.into_iter().map(|tokens| (tokens, None)).collect())?
        }
    };
    let vocabulary_size = tokenizer.get_vocabulary_size();
    if let Some(token) = prompts.iter().flat_map(|(tokens, _)| tokens).find(|&&token| token as usize >= vocabulary_size)
    {
        let message = format!("prompt holds token {token}, expected tokens below vocabulary_size {vocabulary_size}");
        return Err(ApiError::for_invalid_value("prompt", message));
    }
    Ok(prompts)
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

fn take_choices(
    parameters: &mut Parameters,
    endpoint: Endpoint,
    (prompt_name, prompts): (&str, Vec<PromptInput>),
    echoes_prompt: bool,
    model: &ServedModel,
    has_answer: bool,
) -> Result<Vec<Choice>, ApiError> {
    let range = 1..=u32::MAX as usize;
    let requested_count = parameters
        .take_number("max_completion_tokens", range.clone())?
        .or(parameters.take_number("max_tokens", range)?);
    let sample_count = parameters.take_number("n", 1..=(MAX_CHOICE_COUNT / prompts.len()) as u64)?.unwrap_or(1);
    let mut choices = Vec::new();
    for (tokens, text) in prompts {
        let max_token_count =
            choose_max_token_count(requested_count, endpoint, (prompt_name, tokens.len()), model, has_answer)?;
        let echo = echoes_prompt.then(|| match text {
            Some(text) => Echo::from_text(text, &tokens, &model.tokenizer),
            None => Echo::from_tokens(&tokens, &model.tokenizer),
        });
        let prompt = Arc::new(EncodedPrompt { tokens, echo: echo.transpose().map_err(ApiError::from_internal)? });
        choices.extend((0..sample_count).map(|seed_offset| Choice {
            prompt: Arc::clone(&prompt),
            max_token_count,
            seed_offset,
        }));
    }
    Ok(choices)
}

fn choose_max_token_count(
    requested_count: Option<usize>,
    endpoint: Endpoint,
    (prompt_name, prompt_length): (&str, usize),
    model: &ServedModel,
    has_answer: bool,
) -> Result<usize, ApiError> {
    if prompt_length == 0 {
        return Err(ApiError::for_invalid_value(
            prompt_name,
            format!("{prompt_name} has 0 tokens, expected at least 1"),
        ));
    }
    let available_count = model.context_length.saturating_sub(prompt_length);
    let token_count = requested_count.unwrap_or(match endpoint {
        Endpoint::Completion => DEFAULT_COMPLETION_TOKEN_COUNT.min(available_count).max(1),
        Endpoint::Chat => available_count.max(1),
    });
    if token_count > available_count && !has_answer {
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
