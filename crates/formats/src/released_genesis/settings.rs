//! The behavior of runs whose genesis is older than a setting.

use serde_json::{Value, json};

/// Returns every setting that was added after version 1, with the value that reproduces the behavior before it existed.
/// The setting's default applies only to new runs.
fn get_later_settings() -> Value {
    json!({
        "config": {
            "model": { "boundary_kind": "trained", "block_layout": "even" },
            "optimizer": { "stale_gradient_weight": 1.0, "extrapolation_gain": 0.0 },
            "codec": {
                "row_coding": "fixed", "whitening_threshold": null, "whitening_step": 1.0, "whitening_feedback": 0.0,
                "state_rounding_threshold": null,
            },
            "training": {
                "stale_stage_fraction": 0.5, "min_steps_in_flight": 2, "max_steps_in_flight": 2,
                "verify_work": true,
            },
            "rotation": {},
            "membership": {},
            "placement": { "max_open_members_per_stage": 32, "balance_regions": false },
            "checkpoints": {
                "interval_steps": null, "periodic_count": 3, "divergence_loss_ratio": 1.5, "divergence_step_count": 5,
            },
            "serving": { "verify_answers": true, "max_queued_requests": 0, "prefix_cache_duration": "0s" },
            "containment": {},
        },
    })
}

/// Adds the settings that the JSON form of a genesis lacks.
pub fn insert_later_settings(genesis: &mut Value) {
    insert_missing_fields(genesis, get_later_settings());
}

fn insert_missing_fields(target: &mut Value, source: Value) {
    let (Value::Object(target), Value::Object(source)) = (target, source) else { return };
    for (name, value) in source {
        insert_missing_fields(target.entry(name).or_insert_with(|| value.clone()), value);
    }
}
