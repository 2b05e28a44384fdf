//! Translation of the `config.json` of Llama and its variants.

use std::path::Path;

use serde::Deserialize;
use serde_json::{Value, json};
use shapeshift_model::{ModelConfig, RopeScaling};

use crate::ImportError;
use crate::error::read_json;

pub(crate) const CONFIG_FILE_NAME: &str = "config.json";
/// Describes a PEFT adapter, which `transformers` applies to the weights beside it.
pub(crate) const ADAPTER_FILE_NAME: &str = "adapter_config.json";
const DEFAULT_CONTEXT_LENGTH: usize = 2048;
const DEFAULT_SLIDING_WINDOW: usize = 4096;
const MODEL_TYPES: [&str; 4] = ["llama", "mistral", "qwen2", "qwen3"];

/// The fields of `config.json` that determine the shape.
#[derive(Deserialize)]
struct LlamaShape {
    model_type: Option<String>,
    #[serde(default = "get_default_sliding_window")]
    sliding_window: Option<usize>,
    use_sliding_window: Option<bool>,
    hidden_size: usize,
    intermediate_size: usize,
    num_hidden_layers: usize,
    num_attention_heads: usize,
    num_key_value_heads: Option<usize>,
    head_dim: Option<usize>,
    vocab_size: usize,
    max_position_embeddings: Option<usize>,
    rms_norm_eps: Option<f32>,
    rope_theta: Option<f32>,
    original_max_position_embeddings: Option<usize>,
    tie_word_embeddings: Option<bool>,
}

#[derive(Deserialize)]
struct RopeParameters {
    rope_theta: Option<f32>,
}

#[derive(Deserialize)]
struct Llama3RopeParameters {
    factor: f32,
    low_freq_factor: f32,
    high_freq_factor: f32,
    original_max_position_embeddings: Option<usize>,
}

/// A supported model.
pub(crate) struct LlamaConfig {
    /// The shape, with the default `stage_count` and `sequence_length`.
    pub(crate) model: ModelConfig,
    pub(crate) has_tied_embeddings: bool,
    pub(crate) max_context_length: usize,
}

fn get_default_sliding_window() -> Option<usize> {
    Some(DEFAULT_SLIDING_WINDOW)
}

impl LlamaShape {
    fn get_model_type(&self) -> &str {
        self.model_type.as_deref().unwrap_or("llama")
    }

    fn get_max_context_length(&self) -> usize {
        let has_window = self.get_model_type() == "mistral" || self.use_sliding_window == Some(true);
        let window = self.sliding_window.filter(|_| has_window).unwrap_or(usize::MAX);
        self.max_position_embeddings.unwrap_or(DEFAULT_CONTEXT_LENGTH).min(window)
    }
}

/// Returns `max_position_embeddings` of `config.json` in `directory`, or `sliding_window` if that is less. Up to that
/// length, a sliding window equals full attention.
pub fn read_max_context_length(directory: &Path) -> Result<usize, ImportError> {
    Ok(read_json::<LlamaShape>(&directory.join(CONFIG_FILE_NAME))?.get_max_context_length())
}

/// Reads `config.json` in `directory`, and refuses every variant whose outputs Shapeshift would not reproduce.
pub(crate) fn read_llama_config(directory: &Path) -> Result<LlamaConfig, ImportError> {
    let adapter_path = directory.join(ADAPTER_FILE_NAME);
    if adapter_path.exists() {
        let reason = "adapters such as LoRA are unsupported; merge it with `merge_and_unload` of `peft` and save the \
                      model to a new directory, or import a copy without this file to get the base model";
        return Err(ImportError::from_file(&adapter_path, reason));
    }
    let path = directory.join(CONFIG_FILE_NAME);
    let config: Value = read_json(&path)?;
    // An absent or null setting has Hugging Face's default, which is the supported value.
    let check_setting = |pointer: &str, expected: Value| match config.pointer(pointer) {
        Some(value) if !value.is_null() && *value != expected => Err(ImportError::Unsupported {
            parameter: pointer[1..].replace('/', "."),
            value: value.to_string(),
            expected: expected.to_string(),
        }),
        _ => Ok(()),
    };
    let model_type = &config["model_type"];
    if !model_type.is_null() && MODEL_TYPES.iter().all(|name| model_type != name) {
        let (parameter, expected) = ("model_type".into(), format!("one of {MODEL_TYPES:?}"));
        return Err(ImportError::Unsupported { parameter, value: model_type.to_string(), expected });
    }
    if model_type.is_null() || model_type == "llama" {
        check_setting("/sliding_window", Value::Null)?;
    }
    // Qwen2 has its biases whatever this setting says.
    if model_type != "qwen2" {
        check_setting("/attention_bias", json!(false))?;
    }
    for (pointer, expected) in [
        ("/hidden_act", json!("silu")),
        ("/mlp_bias", json!(false)),
        ("/is_causal", json!(true)),
        ("/rope_interleaved", json!(false)),
        ("/partial_rotary_factor", json!(1.0)),
        ("/rope_parameters/partial_rotary_factor", json!(1.0)),
        ("/rope_scaling/partial_rotary_factor", json!(1.0)),
        ("/quantization_config", Value::Null),
        ("/transformers_weights", Value::Null),
    ] {
        check_setting(pointer, expected)?;
    }
    let shape = LlamaShape::deserialize(&config).map_err(|error| ImportError::from_file(&path, error))?;
    let (rope_theta, rope_scaling) = read_rope_settings(&config, &shape, &path)?;
    let model = ModelConfig {
        block_count: Some(shape.num_hidden_layers),
        width: shape.hidden_size,
        ffn_width: shape.intermediate_size,
        head_count: shape.num_attention_heads,
        key_value_head_count: shape.num_key_value_heads,
        head_width: shape
            .head_dim
            .filter(|width| width.checked_mul(shape.num_attention_heads) != Some(shape.hidden_size)),
        vocabulary_size: shape.vocab_size,
        rope_theta,
        rope_scaling,
        norm_epsilon: shape.rms_norm_eps.unwrap_or(1e-6),
        qkv_bias: model_type == "qwen2",
        qk_gain: model_type == "qwen3",
        ..ModelConfig::default()
    };
    model.validate()?;
    Ok(LlamaConfig {
        model,
        has_tied_embeddings: shape.tie_word_embeddings.unwrap_or(false),
        max_context_length: shape.get_max_context_length(),
    })
}

/// Returns the base and the scaling of the frequencies. Of several settings for one value, it takes the one that
/// `transformers` takes.
fn read_rope_settings(
    config: &Value,
    shape: &LlamaShape,
    path: &Path,
) -> Result<(f32, Option<RopeScaling>), ImportError> {
    let name =
        if [Value::Null, json!({})].contains(&config["rope_scaling"]) { "rope_parameters" } else { "rope_scaling" };
    let settings = &config[name];
    let describe_error = |error| ImportError::from_file(path, format!("{name}: {error}"));
    let parameters = Option::<RopeParameters>::deserialize(settings).map_err(describe_error)?;
    let theta = parameters.and_then(|rope| rope.rope_theta).or(shape.rope_theta).unwrap_or(10_000.0);
    let type_key = if settings["rope_type"].is_null() && !settings["type"].is_null() { "type" } else { "rope_type" };
    let rope_type = &settings[type_key];
    if rope_type == "default" || (rope_type.is_null() && settings["factor"].is_null()) {
        return Ok((theta, None));
    }
    if rope_type != "llama3" {
        let (parameter, expected) = (format!("{name}.{type_key}"), r#""default" or "llama3""#.into());
        return Err(ImportError::Unsupported { parameter, value: rope_type.to_string(), expected });
    }
    let parameters = Llama3RopeParameters::deserialize(settings).map_err(describe_error)?;
    let original_length = shape.original_max_position_embeddings.or(parameters.original_max_position_embeddings);
    let scaling = RopeScaling {
        factor: parameters.factor,
        low_frequency_factor: parameters.low_freq_factor,
        high_frequency_factor: parameters.high_freq_factor,
        original_context_length: original_length.or(shape.max_position_embeddings).unwrap_or(DEFAULT_CONTEXT_LENGTH),
    };
    Ok((theta, Some(scaling)))
}
