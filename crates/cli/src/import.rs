//! Converts a Hugging Face model into one file per stage, for `import` and `--import`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use shapeshift_audit::Pipeline;
use shapeshift_data::{TOKENIZER_SETTINGS_FILE_NAMES, Tokenizer};
use shapeshift_import::{ImportedModel, read_max_context_length, resolve_model_directory};
use shapeshift_model::{ModelConfig, Seed, StageState};
use shapeshift_node::{NodeDirectory, NodeSettings, create_private_directory, get_stage_file_name, write_private_file};
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::config::ImportedModelConfig;
use shapeshift_protocol::version::Digest;
use shapeshift_testbed::cluster::ClusterDirectory;

use crate::founder::generate_random_bytes;
use crate::run_config::{RunOptions, list_differences};

const DEFAULT_CONTEXT_LENGTH: usize = 512;
/// The run's configuration in the output directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";
const TOKENIZER_FILE_NAME: &str = "tokenizer.json";
/// Holds the name or the path from which the model was imported.
const SOURCE_FILE_NAME: &str = "source.txt";

#[derive(clap::Args)]
pub struct ImportOptions {
    /// The imported model's limit on prompt plus answer, which is also its training sequence length. [default: 512,
    /// or the model's max_position_embeddings if that is lower]
    #[arg(long, value_name = "TOKENS")]
    pub context_length: Option<usize>,
}

/// Returns the absolute directory of the `--draft-model` `source`, after downloading it if necessary.
pub fn resolve_draft_model(source: &str) -> anyhow::Result<std::path::PathBuf> {
    let model = ImportedModel::open(source, 1).with_context(|| format!("invalid --draft-model {source}"))?;
    Ok(std::path::absolute(model.get_directory())?)
}

/// Returns whether [`resolve_draft_model`] may have returned `directory` for `source`. A downloaded model that has left the
/// cache does not count, so it is downloaded again.
pub fn is_directory_of(directory: &Path, source: &str) -> bool {
    let repository_name = format!("models--{}", source.replace('/', "--"));
    std::path::absolute(source).is_ok_and(|path| path == directory)
        || (directory.is_dir() && directory.ancestors().nth(2).is_some_and(|path| path.ends_with(repository_name)))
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
    let stage_count = config.model.stage_count;
    let model = open_model(source, &config.model).with_context(|| format!("cannot import {source}"))?;
    let tokenizer = load_tokenizer(&model).with_context(|| format!("cannot import {source}"))?;
    let max_length = model.get_max_context_length();
    let file_length = run.has_setting("model", "sequence_length")?.then_some(config.model.sequence_length);
    let sequence_length = options.context_length.or(file_length).unwrap_or(DEFAULT_CONTEXT_LENGTH.min(max_length));
    ensure!(
        sequence_length <= max_length,
        "--context-length is {sequence_length}, but max_position_embeddings or sliding_window of {source} is {max_length}"
    );
    config.model = combine_model_configs(&model, &config.model);
    let conflicts = list_differences(&config, &run.apply_settings(&config)?)?;
    let conflicts = Vec::from_iter(conflicts.into_iter().filter(|conflict| conflict.starts_with("model.")));
    ensure!(conflicts.is_empty(), "--config conflicts with {source}, where {}", conflicts.join("; "));
    config.model.sequence_length = sequence_length;
    let vocabulary_digest = tokenizer.and_then(|tokenizer| tokenizer.compute_vocabulary_digest()).map(Digest);
    config.imported_model = Some(ImportedModelConfig { max_position_embeddings: max_length, vocabulary_digest });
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
    write_private_file(&output_directory.join(SOURCE_FILE_NAME), source.as_bytes())?;
    write_private_file(&output_directory.join(CONFIG_FILE_NAME), toml::to_string(&config)?.as_bytes())?;
    Ok(config)
}

fn open_model(source: &str, requested: &ModelConfig) -> anyhow::Result<ImportedModel> {
    Ok(ImportedModel::open(source, requested.stage_count)?.with_block_layout(requested.block_layout)?)
}

/// Returns the shape of `model` with those settings of `requested` that a run may choose.
fn combine_model_configs(model: &ImportedModel, requested: &ModelConfig) -> ModelConfig {
    let ModelConfig { sequence_length, max_haar_width, training_precision, .. } = *requested;
    ModelConfig { sequence_length, max_haar_width, training_precision, ..model.get_config().clone() }
}

/// Refuses a dataset's `tokenizer` whose vocabulary is not that of the imported model. `import_directory` may have the
/// model's tokenizer, of which a configuration from release 0.3.0 or earlier has no digest.
pub fn check_dataset_tokenizer(
    config: &RunConfig,
    tokenizer: &Tokenizer,
    import_directory: Option<&Path>,
) -> anyhow::Result<()> {
    let path = import_directory.filter(|directory| directory.join(get_stage_file_name(0)).exists());
    let path = path.map(|directory| directory.join(TOKENIZER_FILE_NAME)).filter(|path| path.exists());
    let model_tokenizer = path.as_deref().map(Tokenizer::load).transpose()?;
    let expected_digest = match &config.imported_model {
        Some(model) => model.vocabulary_digest.map(|digest| digest.0),
        None => model_tokenizer.as_ref().and_then(Tokenizer::compute_vocabulary_digest),
    };
    ensure!(
        expected_digest.is_none() || expected_digest == tokenizer.compute_vocabulary_digest(),
        "the dataset's tokenizer ({}) has another vocabulary than the imported model's; pass the model's tokenizer as \
         --tokenizer",
        if tokenizer.is_byte_tokenizer() {
            "byte tokens".into()
        } else {
            format!("{} tokens", tokenizer.get_vocabulary_size())
        }
    );
    if model_tokenizer.is_some_and(|expected| expected.get_config() != tokenizer.get_config()) {
        eprintln!("warning: the dataset's special tokens or chat template replace those of the imported model");
    }
    Ok(())
}

/// Refuses a `sequence_length` above the limit of an imported model whose `config`, from release 0.3.0 or earlier, does
/// not record that limit. `model_directory` then supplies it, or else the import of the node or cluster in `data_dir`.
pub fn check_unrecorded_context_limit(
    config: &RunConfig,
    sequence_length: usize,
    model_directory: Option<&Path>,
    data_dir: Option<&Path>,
) -> anyhow::Result<()> {
    // The import has checked the original length.
    let original_length = config.model.sequence_length;
    if config.imported_digests.is_empty() || config.imported_model.is_some() || sequence_length <= original_length {
        return Ok(());
    }
    let directory = model_directory.map(Path::to_owned).or_else(|| find_import_directory(data_dir?));
    let limit = directory.context("--import is missing").and_then(|path| Ok(read_max_context_length(&path)?));
    let limit = limit.with_context(|| {
        format!(
            "model.sequence_length = {sequence_length} exceeds the original {original_length}, and the genesis lacks \
             the imported model's max_position_embeddings; pass a directory with its config.json as --import"
        )
    })?;
    ensure!(
        sequence_length <= limit,
        "model.sequence_length is {sequence_length}, which exceeds the imported model's max_position_embeddings ({limit})"
    );
    Ok(())
}

fn find_import_directory(data_dir: &Path) -> Option<PathBuf> {
    match NodeSettings::read(&NodeDirectory(data_dir.to_owned())) {
        Ok(settings) => settings.import_directory,
        Err(_) => Some(ClusterDirectory(data_dir.to_owned()).get_import_path()),
    }
}

/// Describes how the model `source` differs from the one that [`import_model`] wrote into `directory` for `stored`.
pub fn compare_imported_model(source: &str, stored: &RunConfig, directory: &Path) -> anyhow::Result<Option<String>> {
    let stored_source = std::fs::read_to_string(directory.join(SOURCE_FILE_NAME)).ok();
    // A run does not need its source, which may have been deleted or be out of reach.
    let model_directory = match resolve_model_directory(source) {
        Ok(path) if directory.join(get_stage_file_name(0)).exists() => path,
        Err(error) if stored_source.is_some_and(|name| name != source) => {
            return Err(error).context("invalid --import");
        }
        result => {
            let reason = result.err().map_or(format!("{} is missing", directory.display()), |error| error.to_string());
            eprintln!("warning: the stored model is resumed, and cannot be compared with --import {source}: {reason}");
            return Ok(None);
        }
    };
    let model = open_model(&model_directory.to_string_lossy(), &stored.model)
        .with_context(|| format!("cannot import {source}"))?;
    let describe_difference =
        |part: &str| Ok(Some(format!("the imported model differs from --import {source} in {part}")));
    let shape =
        ModelConfig { boundary_kind: stored.model.boundary_kind, ..combine_model_configs(&model, &stored.model) };
    if shape != stored.model {
        return describe_difference("its shape");
    }
    // Release 0.1.0 copied neither `special_tokens_map.json` nor `config.json`. Up to 0.3.0, an import had neither
    // `added_tokens.json` nor a source file.
    let is_copied = |name: &str| match name {
        "special_tokens_map.json" => directory.join("config.json").exists(),
        "added_tokens.json" => directory.join(SOURCE_FILE_NAME).exists(),
        _ => true,
    };
    // `config.json` has the shape.
    for name in
        TOKENIZER_SETTINGS_FILE_NAMES.into_iter().chain([TOKENIZER_FILE_NAME]).filter(|name| *name != "config.json")
    {
        if is_copied(name) && std::fs::read(directory.join(name)).ok() != std::fs::read(model_directory.join(name)).ok()
        {
            return describe_difference(name);
        }
    }
    for stage_index in 0..stored.model.stage_count {
        let requested = model.load_stage(stage_index, &Seed::from_bytes([0; 32]))?;
        if requested.get_weights().as_slice()
            != read_stage(&stored.model, directory, stage_index)?.get_weights().as_slice()
        {
            return describe_difference("its weights");
        }
    }
    Ok(None)
}

/// Returns the model's tokenizer, if it has one. Refuses one that cannot be loaded or cannot render a chat.
fn load_tokenizer(model: &ImportedModel) -> anyhow::Result<Option<Tokenizer>> {
    let path = model.get_directory().join(TOKENIZER_FILE_NAME);
    let vocabulary_size = model.get_config().vocabulary_size;
    if !path.exists() {
        let is_byte_model = vocabulary_size == Tokenizer::for_bytes().get_vocabulary_size();
        let has_other_files = ["tokenizer.model", "vocab.json"].iter().any(|name| path.with_file_name(name).exists());
        ensure!(!has_other_files, "{} is missing; `save_pretrained` of `AutoTokenizer` writes it", path.display());
        if !is_byte_model {
            eprintln!("warning: {} is missing, so tokens are bytes unless --tokenizer is given", path.display());
        }
        return Ok(None);
    }
    Tokenizer::check_settings(&path)?;
    let tokenizer = Tokenizer::load(&path)?;
    tokenizer.check_chat_template().context("the chat template cannot render a test chat")?;
    Ok(Some(tokenizer))
}

/// Reads the stages that [`import_model`] wrote into `directory`.
pub fn read_stages(model: &ModelConfig, directory: &Path) -> anyhow::Result<Pipeline> {
    (0..model.stage_count).map(|stage_index| Ok(read_stage(model, directory, stage_index)?.into())).collect()
}

fn read_stage(model: &ModelConfig, directory: &Path, stage_index: usize) -> anyhow::Result<StageState> {
    let path = directory.join(get_stage_file_name(stage_index));
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(StageState::from_safetensors(model, stage_index, &bytes)?)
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
