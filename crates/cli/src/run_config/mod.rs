//! Builds a run's configuration from a TOML file and the flags that override it.

mod defaults;
mod settings;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow};
use serde::de::DeserializeOwned;
use serde_json::Value;
use shapeshift_data::Tokenizer;
use shapeshift_model::{BlockLayout, ModelConfig};
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::protocol_version::BASE_PROTOCOL_VERSION;

use self::defaults::InitialWeights;
use self::settings::ExplicitSettings;

#[derive(Clone, Default, clap::Args)]
pub struct RunOptions {
    /// A TOML file with model, optimizer, batch, rotation and placement settings. Flags override it.
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// The number of pipeline stages. [default: 32]
    #[arg(long, value_name = "N")]
    pub stages: Option<usize>,
    /// The replicas that each stage needs before training starts. Stage 0 has at least 3. [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(2..=1024))]
    pub replicas: Option<u16>,
    /// The run's total number of steps, which sets the learning-rate schedule.
    #[arg(long, value_name = "N")]
    pub steps: Option<u64>,
    /// The tokens in one step; a multiple of the sequence length.
    #[arg(long, value_name = "N")]
    pub batch_tokens: Option<usize>,
    /// The time between rotations. [default: 30s]
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    pub rotation_interval: Option<Duration>,
    /// Parsed once, because `config` may be a pipe.
    #[arg(skip)]
    settings: Arc<OnceLock<ExplicitSettings>>,
}

impl RunOptions {
    /// Returns the validated configuration of a new run.
    pub fn build_config(&self) -> anyhow::Result<RunConfig> {
        let settings = self.load_settings()?;
        let mut config = settings.override_config(&RunConfig::default())?;
        if !config.imported_digests.is_empty() {
            // The `import` command of version 0.1.0 wrote its stage files in this layout, and did not name it.
            settings.apply_defaults(&mut config, |config| config.model.block_layout = BlockLayout::Even)?;
        }
        self.derive_defaults(&mut config)?;
        Ok(config)
    }

    /// Like [`Self::build_config`]. If `is_import`, only the stages and their replicas are validated, because the other
    /// settings depend on the imported model.
    pub fn build_initial_config(&self, is_import: bool) -> anyhow::Result<RunConfig> {
        if !is_import {
            return self.build_config();
        }
        let config = self.apply_settings(&RunConfig::default())?;
        let model = ModelConfig { stage_count: config.model.stage_count, ..ModelConfig::default() };
        RunConfig { model, placement: config.placement.clone(), ..RunConfig::default() }.validate()?;
        Ok(config)
    }

    /// Returns `base` with the file's settings and the flags, without validating it.
    pub fn apply_settings(&self, base: &RunConfig) -> anyhow::Result<RunConfig> {
        self.load_settings()?.override_config(base)
    }

    /// Derives the defaults of a new run again, after its model has changed, and validates the result.
    pub fn derive_defaults(&self, config: &mut RunConfig) -> anyhow::Result<()> {
        let is_random = config.imported_digests.is_empty();
        let initial_weights = if is_random { InitialWeights::Random } else { InitialWeights::Imported };
        defaults::derive_defaults(config, self.load_settings()?, initial_weights)
    }

    /// Like [`Self::derive_defaults`], for an imported model whose digests are not yet known.
    pub fn derive_import_defaults(&self, config: &mut RunConfig) -> anyhow::Result<()> {
        defaults::derive_defaults(config, self.load_settings()?, InitialWeights::Imported)
    }

    /// Takes `model.document_separator` from `tokenizer` if the file sets it to "auto".
    pub fn resolve_document_separator(&self, config: &mut RunConfig, tokenizer: &Tokenizer) -> anyhow::Result<()> {
        if self.load_settings()?.has_auto_separator {
            config.model.document_separator = Some(tokenizer.find_document_separator().context(
                "model.document_separator is \"auto\", but the tokenizer has no token that occurs only between \
                 documents. Use a --tokenizer whose tokenizer_config.json names an eos_token that the chat template \
                 does not write after a message. Or set a token's ID, or remove the setting to train without masks",
            )?);
        }
        Ok(())
    }

    /// Returns whether a flag or the file sets `key` in the table `section`.
    pub fn has_setting(&self, section: &str, key: &str) -> anyhow::Result<bool> {
        Ok(self.load_settings()?.has_setting(section, key))
    }

    /// Applies the file's settings and the flags to the configuration of an existing run, and validates the result.
    pub fn override_config(&self, base: RunConfig) -> anyhow::Result<RunConfig> {
        let config = self.apply_settings(&base)?;
        config.validate()?;
        Ok(config)
    }

    /// Like [`Self::override_config`], for the genesis of an imported model. Settings that the import has ignored, or that
    /// `context_length` overrides, do not apply.
    pub fn override_imported_config(
        &self,
        genesis: &Genesis,
        context_length: Option<usize>,
    ) -> anyhow::Result<RunConfig> {
        let settings = self.load_settings()?;
        let mut config = if genesis.config.imported_model.is_some() {
            settings.override_config(&genesis.config)?
        } else {
            let keys = ["stage_count", "max_haar_width", "training_precision", "sequence_length"];
            // Release 0.1.0 took the sequence length only from `--context-length`.
            let key_count = keys.len() - usize::from(genesis.get_protocol_version() == BASE_PROTOCOL_VERSION);
            settings.select_model_settings(&keys[..key_count]).override_config(&genesis.config)?
        };
        // The file may be the output of another import of the same model.
        config.imported_digests.clone_from(&genesis.config.imported_digests);
        config.imported_model.clone_from(&genesis.config.imported_model);
        config.model.sequence_length = context_length.unwrap_or(config.model.sequence_length);
        config.validate()?;
        Ok(config)
    }

    fn load_settings(&self) -> anyhow::Result<&ExplicitSettings> {
        if let Some(settings) = self.settings.get() {
            return Ok(settings);
        }
        let mut settings = self.config.as_deref().map(ExplicitSettings::read_file).transpose()?.unwrap_or_default();
        settings.insert_flag("model", "stage_count", self.stages);
        settings.insert_flag("training", "steps", self.steps);
        settings.insert_flag("training", "batch_tokens", self.batch_tokens);
        let interval = self.rotation_interval.map(|interval| humantime::format_duration(interval).to_string());
        settings.insert_flag("rotation", "interval", interval);
        settings.insert_flag("placement", "formation_size", self.replicas);
        let default_sizes = serde_json::to_value(RunConfig::default().placement.formation_sizes)?;
        settings.insert_flag("placement", "formation_sizes", self.replicas.map(|_| default_sizes));
        Ok(self.settings.get_or_init(|| settings))
    }
}

/// Reads the TOML file that the option `option_name` names.
pub fn read_toml<T: DeserializeOwned>(option_name: &str, path: &Path) -> anyhow::Result<T> {
    parse_toml(option_name, path, &read_option_file(option_name, path)?)
}

fn read_option_file(option_name: &str, path: &Path) -> anyhow::Result<String> {
    shapeshift_data::read_text_file(path).with_context(|| format!("cannot read {option_name} {}", path.display()))
}

fn parse_toml<T: DeserializeOwned>(option_name: &str, path: &Path, text: &str) -> anyhow::Result<T> {
    toml::from_str(text).map_err(|error| anyhow!("invalid {option_name} {}: {error}", path.display()))
}

/// Describes each parameter whose value differs between the stored and the requested configuration.
pub fn list_differences(stored: &RunConfig, requested: &RunConfig) -> anyhow::Result<Vec<String>> {
    let mut differences = Vec::new();
    collect_differences("", &serde_json::to_value(stored)?, &serde_json::to_value(requested)?, &mut differences);
    Ok(differences)
}

fn collect_differences(path: &str, stored: &Value, requested: &Value, differences: &mut Vec<String>) {
    match (stored, requested) {
        (Value::Object(stored_fields), Value::Object(requested_fields)) => {
            // An unset parameter may be absent.
            for name in BTreeSet::from_iter(stored_fields.keys().chain(requested_fields.keys())) {
                let path = if path.is_empty() { name.clone() } else { format!("{path}.{name}") };
                collect_differences(&path, &stored[name], &requested[name], differences);
            }
        }
        _ if stored != requested => differences.push(format!("{path} is {stored}, not {requested}")),
        _ => {}
    }
}

#[cfg(test)]
pub mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use shapeshift_model::{OptimizerConfig, RowCoding};

    use super::*;

    pub fn create_options(config_path: &Path) -> RunOptions {
        RunOptions { config: Some(config_path.into()), ..RunOptions::default() }
    }

    #[test]
    fn piped_config_is_applied() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"training.steps = 7").unwrap();
        drop(writer);
        let options = create_options(Path::new(&format!("/dev/fd/{}", reader.as_raw_fd())));
        assert_eq!(options.build_config().unwrap().training.steps, 7);
        assert!(options.has_setting("training", "steps").unwrap());
    }

    #[test]
    fn explicit_default_values_equal_omitted_ones() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "model = { qk_norm = false, token_shift_count = 0 }\nplacement.allow_stage_requests = false";
        std::fs::write(&file, text).unwrap();
        assert_eq!(create_options(file.path()).build_config().unwrap(), RunOptions::default().build_config().unwrap());
    }

    #[test]
    fn defaults_follow_the_length_of_a_new_run_only() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let build_config = |settings: &str| {
            std::fs::write(&file, format!("[training]\n{settings}")).unwrap();
            create_options(file.path()).build_config().unwrap()
        };
        assert_eq!(build_config("steps = 100").optimizer, OptimizerConfig::default());
        assert_eq!(build_config("steps = 1000\n[optimizer]\nmuon_momentum = 0.8").optimizer.muon_momentum, 0.8);
        for (settings, expected) in [
            ("steps = 100", (false, 2)),
            ("steps = 100\noverlap_steps = true", (true, 4)),
            ("steps = 1000\noverlap_steps = false", (false, 2)),
            ("steps = 1000\nmax_unsaved_steps = 1", (false, 1)),
            ("steps = 1000\n[model]\nstage_count = 4", (false, 2)),
            ("steps = 1000", (true, 4)),
            ("steps = 8000", (true, 12)),
            ("steps = 8000\nbatch_tokens = 32768", (true, 12)),
            ("steps = 3999\nbatch_tokens = 131072", (false, 2)),
            ("steps = 8000\nbatch_tokens = 131072", (true, 4)),
            ("steps = 32000\nbatch_tokens = 131072", (true, 12)),
            ("steps = 1000000", (true, 16)),
            ("steps = 1000000\nmax_unsaved_steps = 3", (true, 3)),
            ("steps = 1000000\n[codec]\nwhitening_threshold = 0", (true, 4)),
        ] {
            let training = build_config(settings).training;
            assert_eq!((training.overlap_steps, training.max_unsaved_steps), expected, "{settings}");
        }
        assert!(build_config("steps = 1000").optimizer.muon_momentum > OptimizerConfig::default().muon_momentum);
        let resumed = create_options(file.path()).override_config(RunConfig::default()).unwrap();
        assert_eq!((resumed.optimizer, resumed.training.overlap_steps), (OptimizerConfig::default(), false));
    }

    #[test]
    fn the_last_stage_has_no_lag_by_default() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for stage_count in [2, 3, 16, 32] {
            for steps in [100, 4000, 8000, 100_000] {
                let settings = format!(
                    "model.stage_count = {stage_count}\ntraining = {{ steps = {steps}, overlap_steps = true }}"
                );
                std::fs::write(&file, &settings).unwrap();
                let config = create_options(file.path()).build_config().unwrap();
                let lags = [0, stage_count - 1].map(|stage_index| config.get_max_lag(stage_index));
                assert_eq!(lags, [config.get_max_depth() - 1, 0], "{settings}");
            }
        }
    }

    #[test]
    fn overlap_lowers_the_default_whitening_step() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (settings, expected) in [
            ("training = { steps = 299, overlap_steps = true }", (0.2, 1.0 / 3.0)),
            ("training.steps = 999", (1.0, 1.0)),
            ("training.steps = 1000", (0.6, 1.0)),
            ("training = { steps = 999, overlap_steps = true }", (0.6, 1.0)),
            ("training = { steps = 1000, overlap_steps = false }", (1.0, 1.0)),
            ("training.steps = 1000\ncodec.whitening_step = 1.5", (1.5, 1.0)),
        ] {
            std::fs::write(&file, settings).unwrap();
            let codec = create_options(file.path()).build_config().unwrap().codec;
            assert_eq!((codec.whitening_step, codec.whitening_feedback), expected, "{settings}");
        }
    }

    #[test]
    fn only_wide_boundaries_are_whitened_by_default() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (settings, expected) in [
            ("model.width = 1024", (RowCoding::Fixed, 8, 8)),
            ("model = { width = 2048, boundary_width = 256 }", (RowCoding::Fixed, 8, 8)),
            ("model = { width = 2048, stage_count = 4 }", (RowCoding::Whitened, 5, 4)),
            ("model = { width = 2048, stage_count = 16 }", (RowCoding::Whitened, 6, 5)),
            ("model.width = 2048\ncodec.gradient_bits = 8", (RowCoding::Whitened, 7, 8)),
            ("model.width = 2048\ncodec.row_coding = 'fixed'", (RowCoding::Fixed, 8, 8)),
        ] {
            std::fs::write(&file, settings).unwrap();
            let codec = create_options(file.path()).build_config().unwrap().codec;
            assert_eq!((codec.row_coding, codec.activation_bits, codec.gradient_bits), expected, "{settings}");
        }
    }

    #[test]
    fn a_large_model_rotates_every_30_seconds_unless_the_interval_is_set() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let get_seconds = |settings: &str, rotation_interval| {
            std::fs::write(&file, format!("[model]\nwidth = 4096\n{settings}")).unwrap();
            let options = RunOptions { config: Some(file.path().into()), rotation_interval, ..RunOptions::default() };
            options.build_config().unwrap().rotation.interval.as_secs()
        };
        assert_eq!(get_seconds("", None), 30);
        assert_eq!(get_seconds("[rotation]\ninterval = '90s'", None), 90);
        assert_eq!(get_seconds("", Some(Duration::from_secs(90))), 90);
    }

    #[test]
    fn large_stages_are_validated_less_often_unless_the_interval_is_set() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (settings, expected_seconds) in [
            ("", 60),
            ("model = { width = 2048, ffn_width = 6912 }\nserving.validation_tokens = 2048", 240),
            ("model = { width = 2048, ffn_width = 6912 }", 1860),
            ("model = { width = 1024, sequence_length = 2048 }", 420),
            ("model = { width = 4096, ffn_width = 14336 }", 3600),
            ("model.width = 4096\nserving.validation_interval = '5s'", 5),
        ] {
            std::fs::write(&file, settings).unwrap();
            let serving = create_options(file.path()).build_config().unwrap().serving;
            assert_eq!(serving.validation_interval.as_secs(), expected_seconds, "{settings}");
        }
    }

    #[test]
    fn only_wide_models_train_in_int8_by_default() {
        use shapeshift_model::TrainingPrecision::{Bf16, Int8};
        let file = tempfile::NamedTempFile::new().unwrap();
        for (settings, expected) in
            [("width = 512", Bf16), ("width = 1024", Int8), ("width = 1024\ntraining_precision = 'bf16'", Bf16)]
        {
            std::fs::write(&file, format!("[model]\n{settings}")).unwrap();
            assert_eq!(create_options(file.path()).build_config().unwrap().model.training_precision, expected);
        }
    }

    #[test]
    fn imported_stage_files_without_a_block_layout_are_even() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let imported_digests = vec![shapeshift_protocol::version::Digest([0; 32]); 32];
        let text = toml::to_string(&RunConfig { imported_digests, ..RunConfig::default() }).unwrap();
        let released_text = text.replace("block_layout = \"balanced\"", "");
        for (text, expected) in [(text, BlockLayout::Balanced), (released_text, BlockLayout::Even)] {
            std::fs::write(&file, text).unwrap();
            assert_eq!(create_options(file.path()).build_config().unwrap().model.block_layout, expected);
        }
    }

    #[test]
    fn flags_override_the_file_and_differences_name_the_parameter() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "[model]\nstage_count = 8\nwidth = 64").unwrap();
        let options = RunOptions { config: Some(file.path().into()), stages: Some(4), ..RunOptions::default() };
        let differences =
            list_differences(&RunOptions::default().build_config().unwrap(), &options.build_config().unwrap()).unwrap();
        assert_eq!(differences.len(), 2);
        assert!(differences.contains(&"model.stage_count is 32, not 4".to_owned()), "{differences:?}");
        assert!(differences.contains(&"model.width is 128, not 64".to_owned()), "{differences:?}");
    }
}
