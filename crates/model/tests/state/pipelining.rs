//! Work that is divided by matrix gives the same result as work on the whole stage.

use std::sync::Arc;

use shapeshift_model::{
    CodecConfig, GradientAccumulator, GradientCodec, GradientSum, ModelConfig, OptimizerConfig, PartialUpdate,
    StageInput, StageState, TrainingPrecision, compute_squared_norm,
};

use crate::fixtures::{create_batch, create_config, create_gradient, list_configs, train_stages};

#[test]
fn give_same_update_for_any_prefixes() {
    let (optimizer, codec_config) = (OptimizerConfig::default(), CodecConfig::default());
    for config in list_configs() {
        for (stage_index, state) in train_stages(&config, 1).iter().enumerate() {
            let codec = GradientCodec::new(&config, stage_index, &codec_config);
            let gradient = codec.encode(&create_gradient(state, 1), 0..codec.get_block_count());
            let expected = state.apply_update(&optimizer, &codec_config, 0.5, &gradient).unwrap();
            for prefix_step in [1, 1000] {
                let mut update = PartialUpdate::new(state, &optimizer, &codec_config, 0.5).unwrap();
                for length in (0..=gradient.len()).step_by(prefix_step) {
                    update.apply_prefix(&gradient[..length]).unwrap();
                }
                let actual = update.finish(&gradient).unwrap();
                let restored = StageState::from_safetensors(&config, stage_index, &actual.to_safetensors(2, 0));
                assert_eq!([actual.get_digest(), restored.unwrap().get_digest()], [expected.get_digest(); 2]);
                assert_eq!(actual.gradient_norm, expected.gradient_norm);
            }
        }
    }
}

#[test]
fn report_gradient_norm_before_clipping() {
    let (optimizer, codec_config) = (OptimizerConfig::default(), CodecConfig::default());
    let config = create_config();
    for (stage_index, state) in train_stages(&config, 1).iter().enumerate() {
        let (codec, mut gradient) =
            (GradientCodec::new(&config, stage_index, &codec_config), create_gradient(state, 1));
        let encoded_gradient = codec.encode(&gradient, 0..codec.get_block_count());
        let norm =
            state.apply_update(&optimizer, &codec_config, 0.5, &encoded_gradient).unwrap().gradient_norm.unwrap();
        let expected_norm = compute_squared_norm(gradient.as_mut_slice()).sqrt() as f32;
        assert!(expected_norm > 10.0 * optimizer.max_gradient_norm);
        assert!((norm / expected_norm - 1.0).abs() < 1e-2, "norm={norm}, expected_norm={expected_norm}");
    }
}

#[test]
fn give_same_sum_with_deferred_products() {
    [TrainingPrecision::Bf16, TrainingPrecision::Int8].into_iter().for_each(check_deferred_products);
}

fn check_deferred_products(training_precision: TrainingPrecision) {
    let config = ModelConfig { stage_count: 1, block_count: Some(2), training_precision, ..create_config() };
    let state: Arc<StageState> = train_stages(&config, 1).remove(0);
    let weights = state.get_weights();
    let create_tape = |index: u64| {
        let (inputs, targets) = create_batch(index, 20 + index as usize);
        weights.compute_loss(StageInput::Tokens(&inputs), &targets, 1.0).unwrap().2
    };
    // The second limit is reached after a few microbatches. A repair adds microbatches to a completed sum.
    for max_deferred_byte_count in [0, 1 << 20, usize::MAX] {
        let mut expected = GradientSum::new(weights);
        let mut accumulator = GradientAccumulator::new(state.clone(), max_deferred_byte_count);
        for microbatch_indices in [0..7, 7..9] {
            for index in microbatch_indices {
                weights.accumulate_gradient(create_tape(index), &mut expected);
                accumulator.add_microbatch(create_tape(index));
            }
            for (index, expected) in expected.as_slice().iter().enumerate() {
                let actual = accumulator.complete_values(index..index + 1).as_slice()[index];
                assert!((actual - expected).abs() < 1e-3, "value {index} is {actual}, expected {expected}");
            }
        }
    }
}
