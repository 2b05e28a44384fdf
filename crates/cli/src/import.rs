//! Converts a Hugging Face model into one file per stage, for `import` and `--import`.

use std::path::Path;

use anyhow::{Context, ensure};
use shapeshift_audit::Pipeline;
use shapeshift_data::{ChatMessage, TOKENIZER_SETTINGS_FILE_NAMES, Tokenizer};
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
const TOKENIZER_FILE_NAME: &str = "tokenizer.json";

#[derive(clap::Args)]
pub struct ImportOptions {
    /// The imported model's limit on prompt plus answer, which is also its training sequence length. [default: 512,
    /// or the model's max_position_embeddings if that is lower]
    #[arg(long, value_name = "TOKENS")]
    pub context_length: Option<usize>,
}

/// Writes the stages and the tokenizer of `source` into `output_directory`, and returns `config` with their model.
///
/// The run only serves unless `--steps` or `training.steps` is given. `user_seed` fixes the data order of fine-tuning.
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
    check_tokenizer(&model).with_context(|| format!("cannot import {source}"))?;
    let max_length = model.get_max_context_length();
    let file_length = run.has_setting("model", "sequence_length")?.then_some(config.model.sequence_length);
    let sequence_length = options.context_length.or(file_length).unwrap_or(DEFAULT_CONTEXT_LENGTH.min(max_length));
    ensure!(
        sequence_length <= max_length,
        "--context-length is {sequence_length}, but max_position_embeddings of {source} is {max_length}"
    );
    config.model = ModelConfig { sequence_length, max_haar_width, training_precision, ..model.get_config().clone() };
    config.imported_digests.clear();
    run.derive_import_defaults(&mut config)?;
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
    for name in TOKENIZER_SETTINGS_FILE_NAMES.into_iter().chain([TOKENIZER_FILE_NAME]) {
        let path = model.get_directory().join(name);
        if path.exists() {
            let contents = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            write_private_file(&output_directory.join(name), &contents)?;
        }
    }
    write_private_file(&output_directory.join(CONFIG_FILE_NAME), toml::to_string(&config)?.as_bytes())?;
    Ok(config)
}

/// Refuses a tokenizer with which the run could not answer: one that cannot be loaded or cannot render a chat.
fn check_tokenizer(model: &ImportedModel) -> anyhow::Result<()> {
    let path = model.get_directory().join(TOKENIZER_FILE_NAME);
    let vocabulary_size = model.get_config().vocabulary_size;
    if !path.exists() {
        let is_byte_model = vocabulary_size == Tokenizer::for_bytes().get_vocabulary_size();
        let has_other_files = ["tokenizer.model", "vocab.json"].iter().any(|name| path.with_file_name(name).exists());
        ensure!(!has_other_files, "{} is missing; `save_pretrained` of `AutoTokenizer` writes it", path.display());
        if !is_byte_model {
            eprintln!("warning: {} is missing, so tokens are bytes unless --tokenizer is given", path.display());
        }
        return Ok(());
    }
    let tokenizer = Tokenizer::load(&path)?;
    let messages = ["system", "user"].map(|role| ChatMessage::from_text(role, "Hello"));
    // Some templates require a system message, and others refuse one.
    let result = tokenizer.encode_chat(&messages).or_else(|_| tokenizer.encode_chat(&messages[1..]));
    result.map(drop).context("the chat template cannot render a test chat")
}

/// Reads the stages that [`import_model`] wrote into `directory`.
pub fn read_stages(model: &ModelConfig, directory: &Path) -> anyhow::Result<Pipeline> {
    let read_stage = |stage_index| {
        let path = directory.join(get_stage_file_name(stage_index));
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(StageState::from_safetensors(model, stage_index, &bytes)?.into())
    };
    (0..model.stage_count).map(read_stage).collect()
}

/// Writes one file per stage into `output_directory`, and returns the stages' digests.
pub fn write_stages(stages: &Pipeline, output_directory: &Path) -> anyhow::Result<Vec<Digest>> {
    create_private_directory(output_directory)?;
    for (stage_index, stage) in stages.iter().enumerate() {
        write_private_file(&output_directory.join(get_stage_file_name(stage_index)), &stage.to_safetensors(0, 0))?;
    }
    Ok(stages.iter().map(|stage| Digest(stage.get_digest())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run_config::tests::create_options;

    fn build_import_config(settings: &str, sequence_length: usize) -> anyhow::Result<RunConfig> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, settings).unwrap();
        let run = create_options(file.path());
        let mut config = run.build_config().unwrap();
        config.model.sequence_length = sequence_length;
        run.derive_import_defaults(&mut config).map(|()| config)
    }

    #[test]
    fn whitening_of_an_import_does_not_depend_on_the_step_count() {
        for (settings, expected) in [
            ("training.steps = 10", (1.0, 1.0 / 3.0)),
            ("training.steps = 1000", (1.0, 1.0 / 3.0)),
            ("codec = { whitening_step = 0.5, whitening_feedback = 0.25 }", (0.5, 0.25)),
        ] {
            let codec = build_import_config(settings, 512).unwrap().codec;
            assert_eq!((codec.whitening_step, codec.whitening_feedback), expected, "{settings}");
        }
    }

    #[test]
    fn only_the_default_batch_size_is_rounded() {
        assert_eq!(build_import_config("", 384).unwrap().training.batch_tokens % 384, 0);
        let error = build_import_config("training.batch_tokens = 4096", 384).unwrap_err().to_string();
        assert!(error.contains("batch_tokens") && error.contains("4096"), "{error}");
    }
}
