//! Folding preserves the function, and only for stages of one epoch.

use shapeshift_model::{ModelConfig, Seed, rotate_stages, rotate_stages_repeatedly};

use crate::fixtures::{compute_max_difference, compute_probe, create_config, list_configs, train_stages};

#[test]
fn preserve_function_and_change_every_matrix() {
    for config in list_configs() {
        let stages = train_stages(&config, 10);
        for keep_master_copy in [false, true] {
            let rotated = rotate_stages(&stages, &Seed::from_bytes([1; 32]), keep_master_copy);
            let difference = compute_max_difference(&compute_probe(&stages), &compute_probe(&rotated));
            assert!(difference < 1e-4, "probes differ by {difference} with {config:?}");
            for (before, after) in stages.iter().zip(&rotated) {
                assert_ne!(before.get_digest(), after.get_digest());
                assert_eq!(before.get_data_seed(), after.get_data_seed());
                for matrix in before.get_weights().get_layout().get_matrices() {
                    let [old, new] = [before, after].map(|state| &state.get_weights().as_slice()[matrix.get_range()]);
                    assert!(compute_max_difference(old, new) > 0.05, "{} is unchanged", matrix.name);
                }
            }
        }
    }
}

#[test]
fn match_separate_rotations_in_one_pass() {
    let seeds = [1, 2, 3].map(|byte| Seed::from_bytes([byte; 32]));
    for config in list_configs() {
        let stages = train_stages(&config, 1);
        let separate = seeds.iter().fold(stages.clone(), |stages, seed| rotate_stages(&stages, seed, true));
        for (actual, expected) in rotate_stages_repeatedly(&stages, &seeds, true).iter().zip(separate) {
            assert_eq!(actual.get_weights().as_slice(), expected.get_weights().as_slice());
        }
    }
}

fn assert_no_drift(config: &ModelConfig) {
    let mut stages = train_stages(config, 30);
    let expected = compute_probe(&stages);
    let mut previous = stages.clone();
    for epoch in 0..10_000 {
        let rotated = rotate_stages(&stages, &Seed::derive_stage_seed(epoch, 0), true);
        previous = std::mem::replace(&mut stages, rotated);
    }
    let drift = compute_max_difference(&compute_probe(&stages), &expected);
    // The promise is 1e-3. Folding without the master copy would fail this tighter bound.
    assert!(drift < 2e-5, "probes moved by {drift}");

    for boundary_index in 1..stages.len() {
        let mixed = compute_probe(&[&previous[..boundary_index], &stages[boundary_index..]].concat());
        let loss_increase = (expected.iter().sum::<f32>() - mixed.iter().sum::<f32>()) / expected.len() as f32;
        assert!(loss_increase > 1.0, "mixing epochs at boundary {boundary_index} adds only {loss_increase} nats");
    }
}

#[test]
fn keep_probes_after_10000_haar_rotations() {
    assert_no_drift(&create_config());
}

#[test]
fn keep_probes_after_10000_structured_rotations() {
    assert_no_drift(&ModelConfig { max_haar_width: 0, ..create_config() });
}
