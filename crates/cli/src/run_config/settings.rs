//! The settings that a user has given in `--config` or by a flag.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, bail};
use serde_json::Value;
use shapeshift_protocol::config::RunConfig;

use super::{parse_toml, read_option_file};

/// The value of `model.document_separator` that selects the token from the dataset's tokenizer.
const AUTO_SEPARATOR: &str = "auto";
/// Stands for that token until the tokenizer is known. No size depends on the token's ID.
const PLACEHOLDER_SEPARATOR: u32 = 0;

/// A subset of a serialized [`RunConfig`]. Unlike TOML, JSON can represent an unset option whose default is set.
pub struct ExplicitSettings {
    values: Value,
    /// Whether `model.document_separator` is [`AUTO_SEPARATOR`]. `values` then omits it.
    pub has_auto_separator: bool,
}

impl Default for ExplicitSettings {
    fn default() -> Self {
        Self { values: Value::Object(Default::default()), has_auto_separator: false }
    }
}

impl ExplicitSettings {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut text = read_option_file("--config", path)?;
        let separator_span = find_auto_separator(&text);
        if let Some(span) = separator_span.clone() {
            text.replace_range(span, &PLACEHOLDER_SEPARATOR.to_string());
        }
        // Only an error from the file's own text has a line number.
        parse_toml::<RunConfig>("--config", path, &text)?;
        let table = parse_toml("--config", path, &text)?;
        check_finite_numbers("", &table).with_context(|| format!("invalid --config {}", path.display()))?;
        let mut values = serde_json::to_value(table)?;
        let has_auto_separator = separator_span.is_some();
        if has_auto_separator && let Value::Object(model) = &mut values["model"] {
            model.remove("document_separator");
        }
        Ok(Self { values, has_auto_separator })
    }

    /// Overrides `key` in the table `section` with the flag's `value`, if the flag was given.
    pub fn insert_flag(&mut self, section: &str, key: &str, value: Option<impl Into<Value>>) {
        if let Some(value) = value {
            self.values[section][key] = value.into();
        }
    }

    pub fn has_setting(&self, section: &str, key: &str) -> bool {
        !self.values[section][key].is_null()
    }

    /// Returns `base` with these settings.
    pub fn override_config(&self, base: &RunConfig) -> anyhow::Result<RunConfig> {
        let mut config = replace_settings(base, &self.values, &self.values)?;
        if self.has_auto_separator {
            config.model.document_separator.get_or_insert(PLACEHOLDER_SEPARATOR);
        }
        Ok(config)
    }

    /// Returns these settings, of which only `keys` remain in the table `model`.
    pub fn select_model_settings(&self, keys: &[&str]) -> Self {
        let mut values = self.values.clone();
        if let Some(Value::Object(model)) = values.get_mut("model") {
            model.retain(|key, _| keys.contains(&key.as_str()));
        }
        Self { values, has_auto_separator: false }
    }

    /// Applies `set_defaults` to `config`, except for its changes to the parameters that are set explicitly.
    pub fn apply_defaults(
        &self,
        config: &mut RunConfig,
        set_defaults: impl FnOnce(&mut RunConfig),
    ) -> anyhow::Result<()> {
        let previous_values = serde_json::to_value(&*config)?;
        set_defaults(config);
        *config = replace_settings(config, &self.values, &previous_values)?;
        Ok(())
    }
}

/// Returns the byte range of the value of `model.document_separator` in the TOML `text`, if it is [`AUTO_SEPARATOR`].
fn find_auto_separator(text: &str) -> Option<Range<usize>> {
    let table = toml::de::DeTable::parse(text).ok()?;
    let separator = table.get_ref().get("model")?.get_ref().get("document_separator")?;
    (separator.get_ref().as_str() == Some(AUTO_SEPARATOR)).then(|| separator.span())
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
