//! Convergence of the optimizer, with and without a cluster's numerical effects.

use shapeshift_model::{
    BoundaryKind, ClusterEmulation, CodecConfig, FoldKind, ModelConfig, OptimizerConfig, ReferenceTrainer, Seed,
    TrainingPrecision, rotate_stages,
};

use crate::fixtures::{
    compute_max_difference, compute_probe, create_batch, create_config, create_narrow_config, list_configs,
    train_model, train_stages,
};

/// Returns each step's loss, averaged over the initial weights of `seeds`.
fn compute_mean_losses(
    config: &ModelConfig,
    optimizer: &OptimizerConfig,
    rotation_step_count: u64,
    seeds: std::ops::Range<u64>,
    step_count: u64,
) -> Vec<f64> {
    let mut trainers = Vec::from_iter(seeds.map(|seed| {
        let emulation = ClusterEmulation { rotation_step_count, ..ClusterEmulation::default() };
        ReferenceTrainer::new(config, optimizer, seed, step_count).unwrap().with_emulation(emulation).unwrap()
    }));
    let compute_mean_loss = |step| {
        let (inputs, targets) = create_batch(step, 72);
        let losses = trainers.iter_mut().map(|trainer| trainer.train_step(&inputs, &targets).unwrap());
        losses.sum::<f64>() / trainers.len() as f64
    };
    (0..step_count).map(compute_mean_loss).collect()
}

#[test]
fn follow_same_curve_with_rotation() {
    for config in list_configs() {
        // Two blocks with a narrow head need more steps to halve the loss.
        let step_count = if config.boundary_width.and(config.block_count).is_some() { 60 } else { 30 };
        let [expected, actual] = [0, 2].map(|rotation_step_count| {
            compute_mean_losses(&config, &OptimizerConfig::default(), rotation_step_count, 7..10, step_count)
        });
        for losses in [&expected, &actual] {
            let last_loss = losses[losses.len() - 1];
            assert!(last_loss < 0.5 * losses[0], "loss falls from {} only to {}, {config:?}", losses[0], last_loss);
        }
        // A trained entry and exit amplify the momentum's rounding to a few percent; the next two tests cover them.
        if config.boundary_kind == BoundaryKind::Trained {
            continue;
        }
        // Rounding the momentum to bf16 in another basis is the only difference.
        for (step, (actual, expected)) in actual.iter().zip(expected).enumerate() {
            assert!((actual / expected - 1.0).abs() < 0.005, "step {step}: {actual} against {expected}, {config:?}");
        }
    }
}

/// Training with a trained boundary amplifies any rounding difference to about a percent, so a learning rate that differs in
/// its last bits is the control. Every run has a fold before its first step, as in a cluster.
#[test]
fn rotation_changes_the_curve_of_a_trained_boundary_no_more_than_rounding() {
    const STEP_COUNT: u64 = 100;
    let config =
        ModelConfig { training_precision: TrainingPrecision::F32, ..create_narrow_config(BoundaryKind::Trained) };
    let compute_losses = |seed, rotation_step_count, rate_factor: f32| {
        let mut optimizer = OptimizerConfig::default();
        optimizer.muon_learning_rate *= rate_factor;
        let stages = ReferenceTrainer::new(&config, &optimizer, seed, STEP_COUNT).unwrap().get_stages().to_vec();
        let stages = rotate_stages(&stages, &Seed::derive_stage_seed(77, 0), FoldKind::Boundary);
        let trainer = ReferenceTrainer::from_stages(stages, &optimizer, 0, STEP_COUNT).unwrap();
        let mut trainer =
            trainer.with_emulation(ClusterEmulation { rotation_step_count, ..Default::default() }).unwrap();
        let batches = (0..STEP_COUNT).map(|step| create_batch(step, 72));
        Vec::from_iter(batches.map(|(inputs, targets)| trainer.train_step(&inputs, &targets).unwrap()))
    };
    let (mut differences, mut control_differences) = (Vec::new(), Vec::new());
    for seed in 0..8 {
        let expected = compute_losses(seed, 0, 1.0);
        let compare_losses =
            |losses: Vec<f64>| losses.into_iter().zip(&expected).map(|(loss, expected)| loss / expected - 1.0);
        differences.extend(compare_losses(compute_losses(seed, 2, 1.0)));
        control_differences.extend(compare_losses(compute_losses(seed, 0, 1.0 + 2.0 * f32::EPSILON)));
    }
    let [size, control_size] =
        [&differences, &control_differences].map(|it| it.iter().map(|value| value.abs()).sum::<f64>());
    assert!(size < 1.5 * control_size, "{size} against {control_size}");
    let mean_difference = differences.iter().sum::<f64>() / differences.len() as f64;
    assert!(mean_difference.abs() < 0.001, "mean_difference={mean_difference}");
}

#[test]
fn follow_same_curve_with_rotation_without_bf16() {
    // The momentum is stored in bf16, so it must have no effect.
    let optimizer = OptimizerConfig { muon_momentum: 0.0, adam_beta1: 0.0, ..OptimizerConfig::default() };
    for config in list_configs() {
        let config = ModelConfig { training_precision: TrainingPrecision::F32, ..config };
        let [expected, actual] =
            [0, 2].map(|rotation_step_count| compute_mean_losses(&config, &optimizer, rotation_step_count, 7..8, 30));
        for (step, (actual, expected)) in actual.iter().zip(expected).enumerate() {
            assert!((actual / expected - 1.0).abs() < 0.001, "step {step}: {actual} against {expected}, {config:?}");
        }
    }
}

#[test]
fn take_same_steps_after_rotation() {
    for config in list_configs() {
        // bf16 passes round differently in each basis and only on some CPUs, which is not what this test measures.
        let mut stages = train_stages(&ModelConfig { training_precision: TrainingPrecision::F32, ..config.clone() }, 0);
        for round in 0..10 {
            let rotated = rotate_stages(&stages, &Seed::derive_stage_seed(round, 0), FoldKind::Boundary);
            let mut trainers = [stages, rotated].map(|stages| {
                ReferenceTrainer::from_stages(stages, &OptimizerConfig::default(), 3 * round, 30).unwrap()
            });
            for step in 3 * round..3 * round + 3 {
                let (inputs, targets) = create_batch(step, 72);
                let [expected, actual] =
                    trainers.each_mut().map(|trainer| trainer.train_step(&inputs, &targets).unwrap());
                assert!(
                    (actual / expected - 1.0).abs() < 0.001,
                    "step {step}: {actual} against {expected}, {config:?}"
                );
            }
            stages = trainers[0].get_stages().to_vec();
        }
    }
}

#[test]
fn stay_within_two_percent_with_default_codecs() {
    let emulation = ClusterEmulation {
        codec: CodecConfig::default(),
        replica_count: 3,
        rotation_step_count: 7,
        ..Default::default()
    };
    let [actual, expected] =
        [emulation, ClusterEmulation::default()].map(|emulation| train_model(&create_config(), emulation, 40).1[39]);
    assert_ne!(actual, expected);
    assert!(actual < 1.02 * expected, "loss is {actual} against {expected}");
}

#[test]
fn delay_gradients_with_staleness() {
    let (_, synchronous) = train_model(&create_config(), ClusterEmulation::default(), 40);
    let (_, stale) = train_model(&create_config(), ClusterEmulation { stale_stage_count: 2, ..Default::default() }, 40);
    assert_eq!(stale[0], synchronous[0]);
    assert_ne!(stale[1], synchronous[1]);
    assert!(stale[39] < 0.5 * stale[0], "loss falls from {} only to {}", stale[0], stale[39]);
}

#[test]
fn follow_same_stale_curve_with_rotation() {
    let [expected, actual] = [0, 2].map(|rotation_step_count| {
        let emulation = ClusterEmulation { stale_stage_count: 2, rotation_step_count, ..Default::default() };
        train_model(&ModelConfig { training_precision: TrainingPrecision::F32, ..create_config() }, emulation, 30).1
    });
    for (step, (actual, expected)) in actual.iter().zip(expected).enumerate() {
        assert!((actual / expected - 1.0).abs() < 0.005, "step {step}: {actual} against {expected}");
    }
}

#[test]
fn train_every_stage() {
    let kinds = [BoundaryKind::Trained, BoundaryKind::Skip, BoundaryKind::TokenFeatures];
    let narrow_configs =
        kinds.map(|boundary_kind| ModelConfig { boundary_width: Some(12), boundary_kind, ..create_config() });
    for config in narrow_configs.into_iter().chain([create_config()]) {
        let (initial, trained) = (train_stages(&config, 0), train_stages(&config, 40));
        let get_loss = |stages: &[_]| -compute_probe(stages).iter().sum::<f32>();
        for stage_index in 0..config.stage_count {
            let [before, after] = [&initial, &trained].map(|stages| stages[stage_index].get_weights());
            for matrix in before.get_layout().get_matrices() {
                let [old, new] = [before, after].map(|weights| &weights.as_slice()[matrix.get_range()]);
                let difference = compute_max_difference(old, new);
                assert_eq!(difference > 0.01, matrix.is_trainable, "{} moved by {difference}", matrix.name);
            }
            let mut reverted = trained.clone();
            reverted[stage_index] = initial[stage_index].clone();
            assert!(get_loss(&reverted) > get_loss(&trained), "stage {stage_index} does not lower the loss");
        }
    }
}

#[test]
fn commute_update_and_fold_with_grouped_orthogonalization() {
    // bf16 passes round differently in each basis and only on some CPUs, which is not what this test measures.
    let config = ModelConfig { training_precision: TrainingPrecision::F32, ..create_config() };
    let train_with = |muon_group_size, rotation_step_count| {
        let optimizer = OptimizerConfig { muon_group_size, ..OptimizerConfig::default() };
        let emulation = ClusterEmulation { rotation_step_count, ..ClusterEmulation::default() };
        let mut trainer = ReferenceTrainer::new(&config, &optimizer, 0, 2).unwrap().with_emulation(emulation).unwrap();
        for (inputs, targets) in [0, 1].map(|step| create_batch(step, 72)) {
            trainer.train_step(&inputs, &targets).unwrap();
        }
        compute_probe(trainer.get_stages())
    };
    let expected = train_with(Some(7), 0);
    let [rotated, ungrouped] =
        [train_with(Some(7), 1), train_with(None, 0)].map(|probe| compute_max_difference(&probe, &expected));
    assert!(rotated < 0.003 && ungrouped > 0.1, "rotation moves probes by {rotated}, grouping by {ungrouped}");
}

#[test]
fn warm_up_and_decay_learning_rate() {
    let config = OptimizerConfig { warmup_fraction: 0.125, decay_fraction: 0.5, ..OptimizerConfig::default() };
    let scales = [1, 4, 17, 25, 32, 33, u64::MAX].map(|step| config.get_learning_rate_scale(step, 32));
    assert_eq!(scales, [0.25, 1.0, 1.0, 0.5, 0.0625, 0.0, 0.0]);
    assert_eq!(config.get_learning_rate_scale(1, 1), 1.0);
}

#[test]
fn refuse_invalid_settings_and_batches() {
    let optimizer = OptimizerConfig { muon_learning_rate: f32::NAN, ..OptimizerConfig::default() };
    let error = optimizer.validate().unwrap_err();
    assert!(error.to_string().contains("optimizer.muon_learning_rate = NaN"), "{error}");
    let mut trainer = ReferenceTrainer::new(&create_config(), &OptimizerConfig::default(), 0, 1).unwrap();
    for (inputs, targets) in [(&[][..], &[][..]), (&[0; 16], &[0; 15]), (&[0; 15], &[0; 15]), (&[16; 16], &[0; 16])] {
        assert!(trainer.train_step(inputs, targets).is_err(), "inputs {inputs:?}, targets {targets:?}");
    }
}
