//! The behavior of runs whose genesis is older than a setting.

use serde_json::{Value, json};

use crate::feature::Feature;

/// Returns every setting that was added after version 1, with the value that reproduces the behavior before it existed.
/// The setting's default applies only to new runs.
fn get_later_settings() -> Value {
    json!({
        "config": {
            "model": { "boundary_kind": "trained", "block_layout": "even" },
            "optimizer": { "stale_gradient_weight": 1.0, "extrapolation_gain": 0.0 },
            "codec": {
                "row_coding": "fixed", "whitening_threshold": null, "whitening_step": 1.0, "whitening_feedback": 0.0,
            },
            "training": {
                "stale_stage_fraction": 0.5, "min_steps_in_flight": 2, "max_steps_in_flight": 2,
                // Verification starts only once `Feature::VerifiedWork` is active.
                "verify_work": true,
            },
            "rotation": {},
            "membership": {},
            // The limit applies only once `Feature::VettedQuorums` is active.
            "placement": { "max_open_members_per_stage": 32 },
            // These apply only once `Feature::Checkpoints` is active.
            "checkpoints": {
                "interval_steps": null, "periodic_count": 3, "divergence_loss_ratio": 1.5, "divergence_step_count": 5,
            },
            // Verification starts only once `Feature::VerifiedAnswers` is active.
            "serving": { "verify_answers": true },
            "containment": {},
        },
    })
}

/// Adds the settings that the JSON form of a genesis lacks.
pub fn insert_later_settings(genesis: &mut Value) {
    insert_missing_fields(genesis, get_later_settings());
}

/// Removes the settings that are newer than `protocol_version` and release 0.2.0, whose builds refuse unknown fields. One
/// that [`insert_later_settings`] would not restore stays. Returns whether any was removed.
pub fn remove_later_settings(genesis: &mut Value, protocol_version: u32) -> bool {
    let (earlier_values, mut is_changed) = (get_later_settings(), false);
    for (table, name, feature) in [
        ("/config/serving", "verify_answers", Feature::VerifiedAnswers),
        ("/config/training", "min_steps_in_flight", Feature::PipelineDepth),
        ("/config/training", "max_steps_in_flight", Feature::PipelineDepth),
        ("/config/optimizer", "extrapolation_gain", Feature::PipelineDepth),
        ("/config", "checkpoints", Feature::Checkpoints),
        ("/config/training", "verify_work", Feature::VerifiedWork),
    ] {
        if protocol_version < feature.get_protocol_version()
            && let Some(Value::Object(fields)) = genesis.pointer_mut(table)
            && fields.get(name) == earlier_values.pointer(&format!("{table}/{name}"))
        {
            is_changed |= fields.remove(name).is_some();
        }
    }
    is_changed
}

fn insert_missing_fields(target: &mut Value, source: Value) {
    let (Value::Object(target), Value::Object(source)) = (target, source) else { return };
    for (name, value) in source {
        insert_missing_fields(target.entry(name).or_insert_with(|| value.clone()), value);
    }
}
