//! The settings that proposals can change, and their conversion from text.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;
use shapeshift_model::compute::UpdateSettings;

use super::AmendmentRefusal;
use crate::size_limits::check_size_limits;
use crate::{Genesis, RunConfig};

/// The text of each setting that differs from the genesis, by its name.
pub type SettingChanges = BTreeMap<String, String>;

/// None of these affects the result of an update. Stored changes of them were accepted without the size limits.
const POLICY_SETTINGS: [&str; 10] = [
    "checkpoints.divergence_loss_ratio",
    "checkpoints.divergence_step_count",
    "checkpoints.interval_steps",
    "checkpoints.periodic_count",
    "containment.max_activation_rms",
    "containment.max_gradient_rms",
    "containment.max_weight_gradient_norm",
    "membership.eviction_timeout",
    "optimizer.decay_fraction",
    "optimizer.warmup_fraction",
];
/// The result of an update depends on these, so its log record and its offer carry their changes.
const UPDATE_SETTINGS: [&str; 16] = [
    "codec.reduction_bits",
    "codec.state_rounding_threshold",
    "codec.whitening_feedback",
    "codec.whitening_step",
    "codec.whitening_threshold",
    "model.rope_theta",
    "optimizer.adam_beta1",
    "optimizer.adam_beta2",
    "optimizer.boundary_learning_rate",
    "optimizer.embedding_learning_rate",
    "optimizer.head_learning_rate",
    "optimizer.max_gradient_norm",
    "optimizer.muon_learning_rate",
    "optimizer.muon_momentum",
    "optimizer.stale_gradient_weight",
    "optimizer.weight_decay",
];
const OTHER_SETTINGS: [&str; 16] = [
    "codec.activation_bits",
    "codec.gradient_bits",
    "codec.row_coding",
    "model.sequence_length",
    "placement.max_open_members_per_stage",
    "serving.cache_bytes",
    "serving.chat_template",
    "serving.max_queued_requests",
    "serving.max_request_count",
    "serving.prefix_cache_duration",
    "serving.progress_timeout",
    "serving.validation_interval",
    "serving.validation_tokens",
    "training.batch_tokens",
    "training.microbatch_sequences",
    "training.reduction_stripe_bytes",
];

/// Returns the names of the settings that a proposal can change, in alphabetical order.
pub fn list_changeable_settings() -> Vec<&'static str> {
    let mut names = [&POLICY_SETTINGS[..], &UPDATE_SETTINGS, &OTHER_SETTINGS].concat();
    names.sort_unstable();
    names
}

pub(super) fn select_update_changes(mut changes: SettingChanges) -> SettingChanges {
    changes.retain(|name, _| UPDATE_SETTINGS.contains(&name.as_str()));
    changes
}

fn parse_value(text: &str) -> Value {
    if text == "none" { Value::Null } else { text.parse().map_or_else(|_| Value::from(text), Value::Number) }
}

impl Genesis {
    fn parse_changes(&self, changes: &SettingChanges) -> Result<RunConfig, AmendmentRefusal> {
        let mut config = self.get_original_config().clone();
        for (name, text) in changes {
            let path = name.split_once('.').filter(|_| list_changeable_settings().contains(&name.as_str()));
            let (section, key) = path.ok_or_else(|| AmendmentRefusal::FixedSetting(name.clone()))?;
            let mut fields = serde_json::to_value(&config).expect("a configuration is serializable");
            fields[section][key] = parse_value(text);
            config = RunConfig::deserialize(fields)
                .map_err(|error| AmendmentRefusal::InvalidValue(format!("{name} cannot be {text:?}: {error}")))?;
        }
        // `model` keeps the value of the versions from before the change, whose snapshots do not name one.
        let rope_theta = std::mem::replace(&mut config.model.rope_theta, self.get_original_config().model.rope_theta);
        config.optimizer.rope_theta = changes.contains_key("model.rope_theta").then_some(rope_theta);
        Ok(config)
    }

    /// Returns the original configuration with `changes`.
    pub(super) fn derive_config(&self, changes: &SettingChanges) -> Result<RunConfig, AmendmentRefusal> {
        let config = self.parse_changes(changes)?;
        config.validate().map_err(AmendmentRefusal::from_error)?;
        // The limits are upper estimates, which a run from before they existed may exceed.
        let is_limited = changes.keys().any(|name| !POLICY_SETTINGS.contains(&name.as_str()));
        if is_limited && check_size_limits(self.get_original_config()).is_ok() {
            check_size_limits(&config).map_err(AmendmentRefusal::from_error)?;
        }
        Ok(config)
    }

    /// Returns the settings of an update that was computed with `changes`. No ledger has had invalid `changes`, so they
    /// are ignored, and the digest of the result decides about the update.
    pub fn derive_update_settings(&self, changes: &SettingChanges) -> UpdateSettings {
        let is_valid = |config: &RunConfig| config.optimizer.validate().is_ok() && config.codec.validate().is_ok();
        let config = self.parse_changes(changes).ok().filter(is_valid);
        let RunConfig { optimizer, codec, .. } = config.as_ref().unwrap_or(self.get_original_config());
        UpdateSettings { optimizer: optimizer.clone(), codec: *codec }
    }
}
