//! Translation of a Llama `config.json`.

use std::path::Path;

use serde::Deserialize;
use serde_json::{Value, json};
use shapeshift_model::ModelConfig;

use crate::ImportError;
use crate::error::read_json;

pub(crate) const CONFIG_FILE_NAME: &str = "config.json";

/// The fields of `config.json` that determine the shape.
#[derive(Deserialize)]
struct LlamaShape {
    hidden_size: usize,
    intermediate_size: usize,
    num_hidden_layers: usize,
    num_attention_heads: usize,
    num_key_value_heads: Option<usize>,
    vocab_size: usize,
    max_position_embeddings: Option<usize>,
    rms_norm_eps: Option<f32>,
    rope_theta: Option<f32>,
    rope_parameters: Option<RopeParameters>,
    tie_word_embeddings: Option<bool>,
}

#[derive(Deserialize)]
struct RopeParameters {
    rope_theta: Option<f32>,
}

/// A supported model.
pub(crate) struct LlamaConfig {
    /// The shape, with the default `stage_count` and `sequence_length`.
    pub(crate) model: ModelConfig,
    pub(crate) has_tied_embeddings: bool,
    pub(crate) max_context_length: usize,
}

/// Reads `config.json` in `directory`, and refuses every variant whose outputs Shapeshift would not reproduce.
pub(crate) fn read_llama_config(directory: &Path) -> Result<LlamaConfig, ImportError> {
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
    for (pointer, expected) in [
        ("/model_type", json!("llama")),
        ("/hidden_act", json!("silu")),
        ("/attention_bias", json!(false)),
        ("/mlp_bias", json!(false)),
        ("/rope_interleaved", json!(false)),
        ("/rope_scaling", Value::Null),
        ("/rope_parameters/rope_type", json!("default")),
        ("/rope_parameters/type", json!("default")),
        ("/partial_rotary_factor", json!(1.0)),
        ("/rope_parameters/partial_rotary_factor", json!(1.0)),
        ("/sliding_window", Value::Null),
        ("/quantization_config", Value::Null),
    ] {
        check_setting(pointer, expected)?;
    }
    let shape = LlamaShape::deserialize(&config).map_err(|error| ImportError::from_file(&path, error))?;
    let model = ModelConfig {
        block_count: Some(shape.num_hidden_layers),
        width: shape.hidden_size,
        ffn_width: shape.intermediate_size,
        head_count: shape.num_attention_heads,
        key_value_head_count: shape.num_key_value_heads,
        vocabulary_size: shape.vocab_size,
        rope_theta: shape.rope_parameters.and_then(|rope| rope.rope_theta).or(shape.rope_theta).unwrap_or(10_000.0),
        norm_epsilon: shape.rms_norm_eps.unwrap_or(1e-6),
        ..ModelConfig::default()
    };
    model.validate()?;
    check_setting("/head_dim", json!(model.get_head_width()))?;
    Ok(LlamaConfig {
        model,
        has_tied_embeddings: shape.tie_word_embeddings.unwrap_or(false),
        max_context_length: shape.max_position_embeddings.unwrap_or(2048),
    })
}
