//! Converts a Hugging Face model into one file per stage, for `import` and `local --import`.

use std::path::Path;

use anyhow::Context;
use shapeshift_audit::Pipeline;
use shapeshift_import::ImportedModel;
use shapeshift_model::{ModelConfig, Seed, StageState};
use shapeshift_node::{create_private_directory, get_stage_file_name, write_private_file};
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::version::Digest;

use crate::founder::generate_random_bytes;
use crate::run_config::RunOptions;

const DEFAULT_CONTEXT_LENGTH: usize = 512;
/// The run's configuration in the output directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";
const TOKENIZER_FILE_NAMES: [&str; 4] =
    ["tokenizer.json", "tokenizer_config.json", "generation_config.json", "chat_template.jinja"];

#[derive(clap::Args)]
pub struct ImportOptions {
    /// The imported model's limit on prompt plus answer, which is also its training sequence length. [default: 512]
    #[arg(long, value_name = "TOKENS")]
    pub context_length: Option<usize>,
}

/// Writes the stages and the tokenizer of `source` into `output_directory`, and returns `config` with their model.
///
/// The run only serves unless `--steps` or `--config` is given. `user_seed` fixes the data order of continued training.
pub fn import_model(
    source: &str,
    options: &ImportOptions,
    run: &RunOptions,
    user_seed: Option<u64>,
    mut config: RunConfig,
    output_directory: &Path,
) -> anyhow::Result<RunConfig> {
    let ModelConfig { stage_count, max_haar_width, training_precision, .. } = config.model;
    let model = ImportedModel::open(source, stage_count).with_context(|| format!("cannot import {source}"))?;
    let sequence_length = options.context_length.unwrap_or(DEFAULT_CONTEXT_LENGTH);
    if run.steps.is_none() && run.config.is_none() {
        config.training.steps = 0;
    }
    if run.batch_tokens.is_none() {
        config.training.batch_tokens = config.training.batch_tokens.next_multiple_of(sequence_length.max(1));
    }
    config.model = ModelConfig { sequence_length, max_haar_width, training_precision, ..model.get_config().clone() };
    config.imported_digests.clear();
    config.validate()?;
    create_private_directory(output_directory)?;
    for stage_index in 0..stage_count {
        let random_seed = Seed::from_bytes(generate_random_bytes()?);
        let seed = user_seed.map_or(random_seed, |seed| Seed::derive_stage_seed(seed, stage_index));
        let bytes = model.load_stage(stage_index, &seed)?.to_safetensors(0, 0);
        // Nodes parse the file under the run's configuration, so the digest is taken the same way.
        let state = StageState::from_safetensors(&config.model, stage_index, &bytes)?;
        config.imported_digests.push(Digest(state.get_digest()));
        write_private_file(&output_directory.join(get_stage_file_name(stage_index)), &bytes)?;
    }
    for name in TOKENIZER_FILE_NAMES {
        let path = model.get_directory().join(name);
        if path.exists() {
            let contents = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            write_private_file(&output_directory.join(name), &contents)?;
        }
    }
    write_private_file(&output_directory.join(CONFIG_FILE_NAME), toml::to_string(&config)?.as_bytes())?;
    Ok(config)
}

/// Writes one file per stage into `output_directory`, and returns the stages' digests.
pub fn write_stages(stages: &Pipeline, output_directory: &Path) -> anyhow::Result<Vec<Digest>> {
    create_private_directory(output_directory)?;
    for (stage_index, stage) in stages.iter().enumerate() {
        write_private_file(&output_directory.join(get_stage_file_name(stage_index)), &stage.to_safetensors(0, 0))?;
    }
    Ok(stages.iter().map(|stage| Digest(stage.get_digest())).collect())
}
