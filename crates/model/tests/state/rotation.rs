//! Folding preserves the function, and only for stages of one epoch.

use std::sync::Arc;

use shapeshift_model::{
    BoundaryBases, FoldKind, ModelConfig, Seed, StageInput, StageState, StageWeights, create_boundary_transform,
    rotate_stages,
};

use crate::fixtures::{compute_max_difference, compute_probe, create_config, list_configs, train_stages};

type Pipeline = Vec<Arc<StageState>>;

fn rotate_boundaries(stages: &[Arc<StageState>], epoch: u64) -> Pipeline {
    rotate_stages(stages, &Seed::derive_stage_seed(epoch, 0), FoldKind::Boundary)
}

fn merge_bases(stages: &[Arc<StageState>]) -> Pipeline {
    stages.iter().cloned().map(StageState::merge_bases).collect()
}

fn assert_same_function(first: &[Arc<StageState>], second: &[Arc<StageState>]) {
    let difference = compute_max_difference(&compute_probe(first), &compute_probe(second));
    assert!(difference < 1e-4, "probes differ by {difference} with {:?}", first[0].get_weights().get_config());
}

fn compute_loss(stages: &[Arc<StageState>]) -> f32 {
    let probe = compute_probe(stages);
    -probe.iter().sum::<f32>() / probe.len() as f32
}

#[test]
fn preserve_function_and_change_every_matrix_in_a_full_fold() {
    for config in list_configs().into_iter().filter(|config| config.embedding_width.is_none()) {
        let stages = train_stages(&config, 10);
        for kind in [FoldKind::Full, FoldKind::FullWithMasterCopy] {
            let rotated = rotate_stages(&stages, &Seed::from_bytes([1; 32]), kind);
            assert_same_function(&stages, &rotated);
            assert_same_function(&stages, &rotate_boundaries(&rotated, 2));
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
fn preserve_function_and_share_the_interior_in_a_boundary_fold() {
    for config in list_configs().into_iter().filter(|config| config.stage_count > 1) {
        let stages = train_stages(&config, 10);
        let first = rotate_boundaries(&stages, 1);
        let second = rotate_boundaries(&first, 2);
        [&first, &second, &merge_bases(&second)].into_iter().for_each(|actual| assert_same_function(&stages, actual));
        assert_eq!(second[0].get_data_seed(), stages[0].get_data_seed());
        let earlier_versions = rotate_boundaries(&rotate_boundaries(&train_stages(&config, 1), 1), 2);
        for ((before, after), earlier) in first.iter().zip(&second).zip(earlier_versions) {
            assert_ne!(before.get_digest(), after.get_digest());
            assert!(std::ptr::eq(before.get_weights().as_slice(), after.get_weights().as_slice()));
            assert_eq!(after.get_encoded_bases().unwrap().digest, earlier.get_encoded_bases().unwrap().digest);
        }
    }
}

#[test]
fn interiors_do_not_fit_together_without_their_bases() {
    for config in list_configs().into_iter().filter(|config| config.stage_count > 1 && !config.has_token_features()) {
        let stages = rotate_boundaries(&train_stages(&config, 60), 1);
        let interiors = stages.iter().enumerate().map(|(stage_index, stage)| {
            let weights = StageWeights::new(&config, stage_index, stage.get_weights().as_slice().to_vec()).unwrap();
            Arc::new(StageState::from_weights(weights, &Seed::from_bytes([0; 32])))
        });
        let loss_increase = compute_loss(&Vec::from_iter(interiors)) - compute_loss(&stages);
        assert!(loss_increase > 1.0, "removing the bases adds only {loss_increase} nats with {config:?}");
    }
}

#[test]
fn the_seed_of_a_neighbor_and_a_later_copy_do_not_determine_the_private_basis() {
    let (last_stage, seed) = (train_stages(&create_config(), 0).pop().unwrap(), Seed::from_bytes([1; 32]));
    let same_weights = StageState::from_weights(last_stage.get_weights().clone(), &seed);
    let [first, second] = [&*last_stage, &same_weights].map(|state| state.fold(&seed, None, FoldKind::Boundary));
    assert!(compute_max_difference(first.get_weights().as_slice(), second.get_weights().as_slice()) > 0.05);
    assert_ne!(first.get_data_seed(), last_stage.get_data_seed());
}

#[test]
fn rotate_a_wide_boundary_in_channel_groups() {
    let config = ModelConfig { stage_count: 2, block_count: Some(1), width: 1028, ..create_config() };
    assert_eq!(BoundaryBases::get_byte_count(&config, 0), 2 * (8 + 4 * 514 * 514));
    let stages = train_stages(&config, 0);
    let rotated = rotate_boundaries(&stages, 1);
    assert_same_function(&stages, &rotated);
    let tokens = Vec::from_iter(0..config.sequence_length as u32);
    let [before, after, merged] = [&stages[0], &rotated[0], &rotated[0].clone().merge_bases()]
        .map(|stage| stage.get_weights().evaluate(StageInput::Tokens(&tokens)).unwrap()[..config.width].to_vec());
    let transform = create_boundary_transform(&config, &Seed::derive_stage_seed(1, 0).derive_child("boundary", 1));
    let multiply_column = |column: usize| {
        before.iter().zip(transform.chunks_exact(config.width)).map(|(value, row)| value * row[column]).sum()
    };
    let expected: Vec<f32> = (0..config.width).map(multiply_column).collect();
    assert!(compute_max_difference(&after, &before) > 1.0);
    assert!(compute_max_difference(&after, &expected) < 1e-4 && compute_max_difference(&merged, &expected) < 1e-4);
}

fn assert_no_drift(config: &ModelConfig, kind: FoldKind, rotation_count: u64) {
    let mut stages = train_stages(config, 30);
    let (expected, expected_loss) = (compute_probe(&stages), compute_loss(&stages));
    let mut previous = stages.clone();
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        for epoch in 0..rotation_count {
            let rotated = rotate_stages(&stages, &Seed::derive_stage_seed(epoch, 0), kind);
            previous = std::mem::replace(&mut stages, rotated);
        }
    });
    let drift = compute_max_difference(&compute_probe(&stages), &expected);
    println!("{kind:?}: probes moved by {drift} in {rotation_count} rotations");
    // The promise is 1e-3. Rounding to f32 in every fold would fail this tighter bound.
    assert!(drift < 2e-5, "probes moved by {drift}");

    for boundary_index in 1..stages.len() {
        let mixed = [&previous[..boundary_index], &stages[boundary_index..]].concat();
        let loss_increase = compute_loss(&mixed) - expected_loss;
        assert!(loss_increase > 1.0, "mixing epochs at boundary {boundary_index} adds only {loss_increase} nats");
    }
}

#[test]
fn keep_probes_after_100000_haar_rotations() {
    assert_no_drift(&create_config(), FoldKind::Boundary, 100_000);
}

#[test]
fn keep_probes_after_100000_structured_rotations() {
    assert_no_drift(&ModelConfig { max_haar_width: 0, ..create_config() }, FoldKind::Boundary, 100_000);
}

#[test]
fn keep_probes_after_10000_full_folds() {
    for max_haar_width in [0, 256] {
        assert_no_drift(&ModelConfig { max_haar_width, ..create_config() }, FoldKind::FullWithMasterCopy, 10_000);
    }
}
