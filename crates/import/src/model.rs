//! Conversion of Llama tensors to stage states.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use shapeshift_model::{BlockLayout, Layout, MatrixLayout, MatrixRole, ModelConfig, Seed, StageState, StageWeights};

use crate::checkpoint::Checkpoint;
use crate::llama_config::read_llama_config;
use crate::{ImportError, resolve_model_directory};

const EMBEDDING_NAME: &str = "model.embed_tokens.weight";
const HEAD_NAME: &str = "lm_head.weight";

/// A Llama, Mistral, Qwen2 or Qwen3 model on disk, divided into stages.
pub struct ImportedModel {
    directory: PathBuf,
    config: ModelConfig,
    checkpoint: Checkpoint,
    /// The tensors that hold the embedding and the head. They are the same if only one of two tied tensors is stored.
    embedding_name: &'static str,
    head_name: &'static str,
    max_context_length: usize,
}

/// The checkpoint tensors from which one matrix is built.
struct MatrixSource {
    weight_name: String,
    /// The gain of the RMSNorm that precedes the matrix.
    gain_name: Option<String>,
}

impl ImportedModel {
    /// Opens the directory or Hugging Face model named by `source` (see [`resolve_model_directory`]).
    pub fn open(source: &str, stage_count: usize) -> Result<Self, ImportError> {
        Self::open_directory(resolve_model_directory(source)?, stage_count)
    }

    /// Like [`Self::open`], but never downloads.
    pub fn open_directory(directory: PathBuf, stage_count: usize) -> Result<Self, ImportError> {
        let llama = read_llama_config(&directory)?;
        let config = ModelConfig { stage_count, ..llama.model };
        config.validate()?;
        let checkpoint = Checkpoint::open(&directory)?;
        // Like transformers, prefer a stored head even if the configuration ties it.
        let select_name = |name, tied_name| {
            let is_stored = |name| checkpoint.list_names().any(|stored| stored == name);
            if llama.has_tied_embeddings && !is_stored(name) && is_stored(tied_name) { tied_name } else { name }
        };
        let (embedding_name, head_name) =
            (select_name(EMBEDDING_NAME, HEAD_NAME), select_name(HEAD_NAME, EMBEDDING_NAME));
        let max_context_length = llama.max_context_length;
        let model = Self { directory, config, checkpoint, embedding_name, head_name, max_context_length };
        model.check_tensor_names()?;
        Ok(model)
    }

    /// Divides the blocks among the stages by `block_layout`.
    pub fn with_block_layout(mut self, block_layout: BlockLayout) -> Result<Self, ImportError> {
        self.config.block_layout = block_layout;
        self.config.validate()?;
        Ok(self)
    }

    /// Returns the directory that holds the weights and the tokenizer.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the shape. A run may change `sequence_length`, `max_haar_width` and `training_precision`.
    pub fn get_config(&self) -> &ModelConfig {
        &self.config
    }

    /// See [`crate::read_max_context_length`].
    pub fn get_max_context_length(&self) -> usize {
        self.max_context_length
    }

    /// Reads one stage in the checkpoint's own basis, with RMSNorm gains multiplied into the following matrices and an
    /// identity exit. `seed` determines only the data order of continued training.
    pub fn load_stage(&self, stage_index: usize, seed: &Seed) -> Result<StageState, ImportError> {
        let mut values = Vec::new();
        for matrix in Layout::new(&self.config, stage_index).get_matrices() {
            values.extend(self.read_matrix(matrix)?);
        }
        Ok(StageState::from_weights(StageWeights::new(&self.config, stage_index, values)?, seed))
    }

    fn get_source(&self, matrix: &MatrixLayout) -> Option<MatrixSource> {
        let create_block_source = |weight: &str, gain: Option<&str>| {
            let get_name = |module| format!("model.layers.{}.{module}.weight", matrix.block_index.unwrap_or_default());
            MatrixSource { weight_name: get_name(weight), gain_name: gain.map(get_name) }
        };
        let (attention_gain, ffn_gain) = (Some("input_layernorm"), Some("post_attention_layernorm"));
        Some(match matrix.role {
            MatrixRole::Embedding => MatrixSource { weight_name: self.embedding_name.into(), gain_name: None },
            MatrixRole::Query => create_block_source("self_attn.q_proj", attention_gain),
            MatrixRole::Key => create_block_source("self_attn.k_proj", attention_gain),
            MatrixRole::Value => create_block_source("self_attn.v_proj", attention_gain),
            MatrixRole::AttentionOutput => create_block_source("self_attn.o_proj", None),
            MatrixRole::Gate => create_block_source("mlp.gate_proj", ffn_gain),
            MatrixRole::Up => create_block_source("mlp.up_proj", ffn_gain),
            MatrixRole::Down => create_block_source("mlp.down_proj", None),
            MatrixRole::Head => {
                MatrixSource { weight_name: self.head_name.into(), gain_name: Some("model.norm.weight".into()) }
            }
            MatrixRole::Bias | MatrixRole::Gain => {
                // The names are `blocks.N.query_bias` and `model.layers.N.self_attn.q_proj.bias`, for example.
                let (block_name, name) = matrix.name.strip_prefix("blocks.")?.split_once('.')?;
                let suffix = if matrix.role == MatrixRole::Bias { "proj.bias" } else { "norm.weight" };
                let weight_name = format!("model.layers.{block_name}.self_attn.{name:.1}_{suffix}");
                MatrixSource { weight_name, gain_name: None }
            }
            MatrixRole::Entry | MatrixRole::TokenEntry | MatrixRole::Exit => return None,
        })
    }

    /// Refuses missing tensors, and extra ones such as other biases, without which the outputs would silently differ.
    fn check_tensor_names(&self) -> Result<(), ImportError> {
        let whole_model = Layout::new(&ModelConfig { stage_count: 1, ..self.config.clone() }, 0);
        let sources = whole_model.get_matrices().iter().filter_map(|matrix| self.get_source(matrix));
        let expected: BTreeSet<String> =
            sources.flat_map(|source| [Some(source.weight_name), source.gain_name]).flatten().collect();
        // Old checkpoints store the rotary frequencies, which `rope_theta` determines.
        let names = self.checkpoint.list_names().filter(|name| !name.ends_with("rotary_emb.inv_freq"));
        match expected.symmetric_difference(&names.map(str::to_owned).collect()).next() {
            None => Ok(()),
            Some(name) if expected.contains(name) => {
                Err(ImportError::from_tensor(name, "missing from the weight files"))
            }
            Some(name) => Err(ImportError::from_tensor(name, "not part of the architecture of its model_type")),
        }
    }

    fn read_matrix(&self, matrix: &MatrixLayout) -> Result<Vec<f32>, ImportError> {
        let (row_count, column_count) = (matrix.row_count, matrix.column_count);
        let indices = (0..row_count).flat_map(|row| (0..column_count).map(move |column| (row, column)));
        let Some(source) = self.get_source(matrix) else {
            return Ok(indices.map(|(row, column)| f32::from(row == column)).collect());
        };
        if matches!(matrix.role, MatrixRole::Bias | MatrixRole::Gain) {
            return self.checkpoint.read_tensor(&source.weight_name, &[column_count]);
        }
        // PyTorch stores a linear layer as output x input; only the embedding and the head keep that order here.
        let is_transposed = matrix.block_index.is_some();
        let shape = if is_transposed { [column_count, row_count] } else { [row_count, column_count] };
        let mut stored = self.checkpoint.read_tensor(&source.weight_name, &shape)?;
        if let Some(gain_name) = source.gain_name {
            let gains = self.checkpoint.read_tensor(&gain_name, &shape[1..])?;
            stored.iter_mut().zip(gains.iter().cycle()).for_each(|(value, gain)| *value *= gain);
        }
        Ok(if is_transposed { indices.map(|(row, column)| stored[column * row_count + row]).collect() } else { stored })
    }
}
