//! Import of small generated checkpoints. `benchmarks/check_import.py` compares the outputs with transformers.

use std::collections::BTreeMap;

use half::bf16;
use safetensors::Dtype;
use safetensors::tensor::TensorView;
use serde_json::{Value, json};
use shapeshift_import::ImportedModel;
use shapeshift_model::{Seed, StageState};
use tempfile::TempDir;

/// Each tensor's shape. Element `i` of a matrix is `i`, and element `i` of a gain is `i + 1`.
type Shapes = BTreeMap<String, Vec<usize>>;

fn create_config() -> Value {
    json!({
        "model_type": "llama", "hidden_size": 4, "intermediate_size": 6, "num_hidden_layers": 1, "vocab_size": 5,
        "num_attention_heads": 2, "num_key_value_heads": 1, "tie_word_embeddings": true, "rope_scaling": null,
        "rope_parameters": { "rope_type": "default", "rope_theta": 500.0 },
    })
}

fn create_shapes() -> Shapes {
    let modules: [(&str, &[usize]); 11] = [
        ("embed_tokens", &[5, 4]),
        ("norm", &[4]),
        ("layers.0.input_layernorm", &[4]),
        ("layers.0.post_attention_layernorm", &[4]),
        ("layers.0.self_attn.q_proj", &[4, 4]),
        ("layers.0.self_attn.k_proj", &[2, 4]),
        ("layers.0.self_attn.v_proj", &[2, 4]),
        ("layers.0.self_attn.o_proj", &[4, 4]),
        ("layers.0.mlp.gate_proj", &[6, 4]),
        ("layers.0.mlp.up_proj", &[6, 4]),
        ("layers.0.mlp.down_proj", &[4, 6]),
    ];
    modules.into_iter().map(|(module, shape)| (format!("model.{module}.weight"), shape.to_vec())).collect()
}

/// Writes a checkpoint with one shard per tensor.
fn write_model(config: &Value, shapes: &Shapes) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, bytes: &[u8]| std::fs::write(directory.path().join(name), bytes).unwrap();
    for (name, shape) in shapes {
        let values = (0..shape.iter().product()).map(|index: usize| (index + usize::from(shape.len() == 1)) as f32);
        let bytes = Vec::from_iter(values.flat_map(|value| bf16::from_f32(value).to_le_bytes()));
        let tensor = TensorView::new(Dtype::BF16, shape.clone(), &bytes).unwrap();
        write_file(name, &safetensors::serialize([(name, tensor)], None).unwrap());
    }
    let weight_map = BTreeMap::from_iter(shapes.keys().zip(shapes.keys()));
    write_file("model.safetensors.index.json", json!({ "weight_map": weight_map }).to_string().as_bytes());
    write_file("config.json", config.to_string().as_bytes());
    directory
}

fn load_stages(directory: &TempDir) -> Result<Vec<StageState>, String> {
    let model = ImportedModel::open(directory.path().to_str().unwrap(), 2).map_err(|error| error.to_string())?;
    (0..2).map(|index| model.load_stage(index, &Seed::from_bytes([0; 32])).map_err(|error| error.to_string())).collect()
}

fn assert_refused(directory: &TempDir, expected: &str) {
    let error = load_stages(directory).unwrap_err();
    assert!(error.contains(expected), "{error:?} does not contain {expected:?}");
}

#[test]
fn transpose_matrices_and_multiply_gains() {
    let stages = load_stages(&write_model(&create_config(), &create_shapes())).unwrap();
    let get_matrix = |stage_index: usize, name: &str| {
        let weights = stages[stage_index].get_weights();
        let matrix = weights.get_layout().get_matrices().iter().find(|matrix| matrix.name == name).unwrap();
        &weights.as_slice()[matrix.get_range()]
    };
    assert_eq!(stages[0].get_weights().get_config().rope_theta, 500.0);
    assert_eq!(get_matrix(0, "embedding")[4..8], [4.0, 5.0, 6.0, 7.0]);
    assert_eq!(get_matrix(0, "blocks.0.key"), [0.0, 4.0, 2.0, 10.0, 6.0, 18.0, 12.0, 28.0]);
    assert_eq!(get_matrix(0, "blocks.0.down")[4..8], [1.0, 7.0, 13.0, 19.0]);
    assert_eq!(get_matrix(0, "exit")[4..8], [0.0, 1.0, 0.0, 0.0]);
    assert_eq!(get_matrix(1, "head")[4..8], [4.0, 10.0, 18.0, 28.0]);
}

#[test]
fn refuse_unsupported_variants() {
    for (key, value, expected) in [
        ("model_type", json!("gpt2"), "model_type is \"gpt2\""),
        ("attention_bias", json!(true), "attention_bias is true"),
        ("hidden_act", json!("gelu"), "hidden_act is \"gelu\""),
        ("transformers_weights", json!("other.safetensors"), "transformers_weights is \"other.safetensors\""),
        ("head_dim", json!(8), "shape is [4, 4], expected [16, 4]"),
        ("head_dim", json!(3), "head_width = 3"),
        ("rope_scaling", json!({ "factor": 8.0 }), "rope_scaling.rope_type is null"),
        ("rope_scaling", json!({ "type": "yarn", "factor": 8.0 }), "rope_scaling.type is \"yarn\""),
        (
            "rope_scaling",
            json!({ "rope_type": "llama3", "factor": 8, "low_freq_factor": 4, "high_freq_factor": 4 }),
            "high_frequency_factor = 4",
        ),
        ("rope_parameters", json!({ "rope_type": "llama3" }), "rope_parameters: missing field `factor`"),
        ("num_attention_heads", json!(0), "head_count = 0"),
        ("tie_word_embeddings", json!(false), "lm_head.weight: missing"),
        ("intermediate_size", json!(8), "shape is [6, 4], expected [8, 4]"),
    ] {
        let mut config = create_config();
        config[key] = value;
        assert_refused(&write_model(&config, &create_shapes()), expected);
    }
}

#[test]
fn refuse_unused_tensor() {
    let mut shapes = create_shapes();
    shapes.insert("model.layers.0.self_attn.q_proj.bias".into(), vec![4]);
    assert_refused(&write_model(&create_config(), &shapes), "q_proj.bias: not part of the architecture");
}

#[test]
fn refuse_truncated_file() {
    let directory = write_model(&create_config(), &create_shapes());
    let path = directory.path().join("model.norm.weight");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert_refused(&directory, "model.norm.weight: file has");
}

#[test]
fn refuse_missing_directory() {
    let error = ImportedModel::open("./missing/model", 2).err().unwrap();
    assert!(error.to_string().contains("\"./missing/model\" is neither a directory nor"), "{error}");
}

#[test]
fn refuse_adapter_beside_the_weights() {
    let directory = write_model(&create_config(), &create_shapes());
    std::fs::write(directory.path().join("adapter_config.json"), "{}").unwrap();
    assert_refused(&directory, "adapter_config.json: adapters such as LoRA are unsupported");
}

#[test]
fn equivalent_tensor_names_give_the_same_weights() {
    let load_weights = |from: &str, to: &str| {
        let shapes = create_shapes().into_iter().map(|(name, shape)| (name.replace(from, to), shape)).collect();
        let stages = load_stages(&write_model(&create_config(), &shapes)).unwrap();
        Vec::from_iter(stages.iter().map(|stage| stage.get_weights().as_slice().to_vec()))
    };
    let expected = load_weights("model.", "model.");
    assert_eq!(load_weights("model.embed_tokens", "lm_head"), expected);
    assert_eq!(load_weights("model.", ""), expected);
}

#[test]
fn qwen2_has_biases_whatever_attention_bias_says() {
    let (mut config, mut shapes) = (create_config(), create_shapes());
    (config["model_type"], config["attention_bias"]) = (json!("qwen2"), json!(false));
    for (name, width) in [("q", 4), ("k", 2), ("v", 2)] {
        shapes.insert(format!("model.layers.0.self_attn.{name}_proj.bias"), vec![width]);
    }
    assert!(load_stages(&write_model(&config, &shapes)).unwrap()[0].get_weights().get_config().qkv_bias);
}
