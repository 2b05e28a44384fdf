//! Builds a run's configuration from a TOML file and the flags that override it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use serde::de::DeserializeOwned;
use serde_json::Value;
use shapeshift_model::{BlockLayout, CodecConfig, OptimizerConfig};
use shapeshift_protocol::config::RunConfig;

/// Overlap raises the loss of a shorter run by more than the codecs leave of the 2% bound (`journal/staleness.md`).
const MIN_OVERLAP_STEP_COUNT: u64 = 1000;
/// With fewer stages, propagation and filling the pipeline are a small part of a step.
const MIN_OVERLAP_STAGE_COUNT: usize = 8;
/// Two steps in flight, and two whose saves are being committed.
const OVERLAP_UNSAVED_STEP_COUNT: u64 = 4;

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
    /// The time between rotations. [default: 30s, or longer if its snapshots would exceed 25 GB a day]
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    pub rotation_interval: Option<Duration>,
    /// The cached text of `config`, which may be a pipe that can be read only once.
    #[arg(skip)]
    config_text: Arc<OnceLock<String>>,
}

impl RunOptions {
    /// Returns the validated configuration of a new run, whose defaults depend on its length and its shape.
    pub fn build_config(&self) -> anyhow::Result<RunConfig> {
        let mut defaults = RunConfig::default();
        let RunConfig { model, codec, training, imported_digests, .. } = self.apply_options(defaults.clone())?;
        if imported_digests.is_empty() {
            defaults.optimizer = OptimizerConfig::create_for_length(training.steps);
            let model_codec = CodecConfig::create_for_model(&model);
            if codec.row_coding == model_codec.row_coding || !self.has_file_setting("codec", "row_coding")? {
                defaults.codec = model_codec;
            }
            defaults.codec = defaults.codec.fit_to_length(training.steps);
            defaults.training.overlap_steps = training.steps >= MIN_OVERLAP_STEP_COUNT
                && model.stage_count >= MIN_OVERLAP_STAGE_COUNT
                && (training.max_unsaved_steps > 2 || !self.has_file_setting("training", "max_unsaved_steps")?);
        } else {
            // The `import` command of version 0.1.0 wrote its stage files in this layout, and did not name it.
            defaults.model.block_layout = BlockLayout::Even;
        }
        self.override_defaults(defaults)
    }

    /// Derives `rotation.interval` from the final model of a new run, unless a flag or the file sets it.
    pub fn set_default_rotation_interval(&self, config: &mut RunConfig) -> anyhow::Result<()> {
        if self.rotation_interval.is_none() && !self.has_file_setting("rotation", "interval")? {
            config.rotation.interval = config.compute_default_rotation_interval();
        }
        Ok(())
    }

    /// Like [`Self::override_config`] for a new run, in which overlap changes the defaults of `max_unsaved_steps` and
    /// `whitening_step`.
    pub fn override_defaults(&self, mut defaults: RunConfig) -> anyhow::Result<RunConfig> {
        if self.apply_options(defaults.clone())?.training.overlap_steps {
            defaults.training.max_unsaved_steps = OVERLAP_UNSAVED_STEP_COUNT;
            defaults.codec = defaults.codec.fit_to_overlap();
        }
        self.override_config(defaults)
    }

    /// Returns whether `--steps` or the file sets the step count.
    pub fn has_step_count(&self) -> anyhow::Result<bool> {
        Ok(self.steps.is_some() || self.has_file_setting("training", "steps")?)
    }

    /// Returns whether the file sets `key` in the table `section`.
    pub fn has_file_setting(&self, section: &str, key: &str) -> anyhow::Result<bool> {
        let Some(path) = &self.config else { return Ok(false) };
        let settings: toml::Table = parse_toml("--config", path, self.read_config_text(path)?)?;
        Ok(settings.get(section).is_some_and(|table| table.get(key).is_some()))
    }

    fn read_config_text(&self, path: &Path) -> anyhow::Result<&str> {
        if let Some(text) = self.config_text.get() {
            return Ok(text);
        }
        let text = read_option_file("--config", path)?;
        Ok(self.config_text.get_or_init(|| text))
    }

    /// Applies the file's settings and then the flags to `base`, and validates the result.
    pub fn override_config(&self, base: RunConfig) -> anyhow::Result<RunConfig> {
        let config = self.apply_options(base)?;
        config.validate()?;
        Ok(config)
    }

    fn apply_options(&self, base: RunConfig) -> anyhow::Result<RunConfig> {
        let mut config = match &self.config {
            Some(path) => apply_config_file(&base, path, self.read_config_text(path)?)?,
            None => base,
        };
        config.model.stage_count = self.stages.unwrap_or(config.model.stage_count);
        config.training.steps = self.steps.unwrap_or(config.training.steps);
        config.training.batch_tokens = self.batch_tokens.unwrap_or(config.training.batch_tokens);
        config.rotation.interval = self.rotation_interval.unwrap_or(config.rotation.interval);
        if let Some(replica_count) = self.replicas {
            config.placement.formation_size = replica_count.into();
            config.placement.formation_sizes.clear();
        }
        Ok(config)
    }
}

/// Returns `base` with the settings in `text`, the file at `path`. An imported model keeps its shape.
fn apply_config_file(base: &RunConfig, path: &Path, text: &str) -> anyhow::Result<RunConfig> {
    // Only an error from the file's own text has a line number.
    parse_toml::<RunConfig>("--config", path, text)?;
    let mut settings: toml::Table = parse_toml("--config", path, text)?;
    if !base.imported_digests.is_empty()
        && let Some(toml::Value::Table(model)) = settings.get_mut("model")
    {
        model.retain(|key, _| key == "stage_count");
    }
    // Unlike TOML, JSON can represent an unset option whose default is set.
    let mut config = serde_json::to_value(base)?;
    let result = merge_settings("", &mut config, settings).and_then(|()| Ok(serde_json::from_value(config)?));
    result.with_context(|| format!("invalid --config {}", path.display()))
}

fn merge_settings(prefix: &str, config: &mut Value, settings: toml::Table) -> anyhow::Result<()> {
    for (key, value) in settings {
        match value {
            toml::Value::Table(table) if config[&key].is_object() => {
                merge_settings(&format!("{prefix}{key}."), &mut config[&key], table)?;
            }
            toml::Value::Float(number) if !number.is_finite() => bail!("{prefix}{key} is {number}, but must be finite"),
            value => config[&key] = serde_json::to_value(value)?,
        }
    }
    Ok(())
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
    match stored {
        Value::Object(fields) if requested.is_object() => {
            for (name, value) in fields {
                let path = if path.is_empty() { name.clone() } else { format!("{path}.{name}") };
                collect_differences(&path, value, &requested[name], differences);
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

    use shapeshift_model::RowCoding;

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
        assert!(options.has_step_count().unwrap());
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
        ] {
            let training = build_config(settings).training;
            assert_eq!((training.overlap_steps, training.max_unsaved_steps), expected, "{settings}");
        }
        assert!(build_config("steps = 1000").optimizer.muon_momentum > OptimizerConfig::default().muon_momentum);
        let resumed = create_options(file.path()).override_config(RunConfig::default()).unwrap();
        assert_eq!((resumed.optimizer, resumed.training.overlap_steps), (OptimizerConfig::default(), false));
    }

    #[test]
    fn overlap_lowers_the_default_whitening_step() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (settings, expected) in [
            ("training.steps = 999", (1.5, 1.0)),
            ("training.steps = 1000", (0.6, 1.0)),
            ("training = { steps = 999, overlap_steps = true }", (0.6, 1.0)),
            ("training = { steps = 1000, overlap_steps = false }", (1.5, 1.0)),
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
    fn rotation_interval_follows_the_model_unless_it_is_set() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let get_seconds = |settings: &str, rotation_interval| {
            std::fs::write(&file, format!("[model]\nwidth = 4096\n{settings}")).unwrap();
            let options = RunOptions { config: Some(file.path().into()), rotation_interval, ..RunOptions::default() };
            let mut config = options.build_config().unwrap();
            options.set_default_rotation_interval(&mut config).unwrap();
            config.rotation.interval.as_secs()
        };
        assert!(get_seconds("", None) > 1000);
        assert_eq!(get_seconds("[rotation]\ninterval = '30s'", None), 30);
        assert_eq!(get_seconds("", Some(Duration::from_secs(30))), 30);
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
