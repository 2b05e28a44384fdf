//! The settings that a user has given in `--config` or by a flag.

use std::path::Path;

use anyhow::{Context, bail};
use serde_json::Value;
use shapeshift_protocol::config::RunConfig;

use super::{parse_toml, read_option_file};

/// A subset of a serialized [`RunConfig`]. Unlike TOML, JSON can represent an unset option whose default is set.
pub struct ExplicitSettings(Value);

impl Default for ExplicitSettings {
    fn default() -> Self {
        Self(Value::Object(Default::default()))
    }
}

impl ExplicitSettings {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let text = read_option_file("--config", path)?;
        // Only an error from the file's own text has a line number.
        parse_toml::<RunConfig>("--config", path, &text)?;
        let table = parse_toml("--config", path, &text)?;
        check_finite_numbers("", &table).with_context(|| format!("invalid --config {}", path.display()))?;
        Ok(Self(serde_json::to_value(table)?))
    }

    /// Overrides `key` in the table `section` with the flag's `value`, if the flag was given.
    pub fn insert_flag(&mut self, section: &str, key: &str, value: Option<impl Into<Value>>) {
        if let Some(value) = value {
            self.0[section][key] = value.into();
        }
    }

    pub fn has_setting(&self, section: &str, key: &str) -> bool {
        !self.0[section][key].is_null()
    }

    /// Returns `base` with these settings.
    pub fn override_config(&self, base: &RunConfig) -> anyhow::Result<RunConfig> {
        replace_settings(base, &self.0, &self.0)
    }

    /// Returns these settings, of which only `keys` remain in the table `model`.
    pub fn select_model_settings(&self, keys: &[&str]) -> Self {
        let mut settings = self.0.clone();
        if let Some(Value::Object(model)) = settings.get_mut("model") {
            model.retain(|key, _| keys.contains(&key.as_str()));
        }
        Self(settings)
    }

    /// Applies `set_defaults` to `config`, except for its changes to the parameters that are set explicitly.
    pub fn apply_defaults(
        &self,
        config: &mut RunConfig,
        set_defaults: impl FnOnce(&mut RunConfig),
    ) -> anyhow::Result<()> {
        let previous_values = serde_json::to_value(&*config)?;
        set_defaults(config);
        *config = replace_settings(config, &self.0, &previous_values)?;
        Ok(())
    }
}

/// Returns `config` with the values of `source` for the parameters that `selection` contains.
fn replace_settings(config: &RunConfig, selection: &Value, source: &Value) -> anyhow::Result<RunConfig> {
    let mut target = serde_json::to_value(config)?;
    copy_selected_values(selection, source, &mut target);
    Ok(serde_json::from_value(target)?)
}

fn copy_selected_values(selection: &Value, source: &Value, target: &mut Value) {
    match (selection, target) {
        (Value::Object(fields), Value::Object(target_fields)) => {
            for (key, field) in fields {
                match source.get(key) {
                    Some(value) => copy_selected_values(field, value, target_fields.entry(key).or_insert(Value::Null)),
                    // A serialized configuration omits some parameters that have their default value.
                    None => _ = target_fields.remove(key),
                }
            }
        }
        (_, target) => target.clone_from(source),
    }
}

fn check_finite_numbers(prefix: &str, table: &toml::Table) -> anyhow::Result<()> {
    table.iter().try_for_each(|(key, value)| match value {
        toml::Value::Table(table) => check_finite_numbers(&format!("{prefix}{key}."), table),
        toml::Value::Float(number) if !(*number as f32).is_finite() => {
            bail!("{prefix}{key} is {number:?}, but must be finite as a 32-bit float")
        }
        _ => Ok(()),
    })
}
