//! Update and fold give the same bits on every instruction set and for every thread count.

use shapeshift_kernels::{InstructionSet, run_on_instruction_set};
use shapeshift_model::{
    BoundaryKind, CodecConfig, FoldKind, GradientCodec, ModelConfig, OptimizerConfig, Seed, StageState,
    TrainingPrecision,
};

use crate::fixtures::{create_config, create_gradient, train_stages};

/// Returns the stage file after four rounds of reduction, update and fold, which migrate a master copy.
fn apply_operations(config: &ModelConfig, stage_index: usize, reduction_bits: u8) -> Vec<u8> {
    let codec_config = CodecConfig { reduction_bits, ..CodecConfig::default() };
    let codec = GradientCodec::new(config, stage_index, &codec_config);
    let blocks = 0..codec.get_block_count();
    let mut state = StageState::initialize(config, stage_index, &Seed::from_bytes([3; 32]));
    for (round, kind) in
        (0..).zip([FoldKind::Full, FoldKind::FullWithMasterCopy, FoldKind::Boundary, FoldKind::Boundary])
    {
        let [first, second] = [0, 4].map(|seed| codec.encode(&create_gradient(&state, seed + round), blocks.clone()));
        let gradient = codec.reduce(&[&first, &second], blocks.clone()).unwrap();
        state = state.apply_update(&OptimizerConfig::default(), &codec_config, 0.7, &gradient).unwrap();
        state = state.fold(&Seed::derive_stage_seed(round, 0), Some(&Seed::derive_stage_seed(round, 1)), kind);
    }
    state.to_safetensors(2, 2)
}

pub fn assert_same_result<T: PartialEq + Send>(operation: impl Fn() -> T + Sync) {
    let expected = operation();
    for instruction_set in InstructionSet::list_supported() {
        for thread_count in [1, 3] {
            let actual = run_on_instruction_set(instruction_set, thread_count, &operation);
            assert!(actual == expected, "{instruction_set:?} with thread_count {thread_count} differs");
        }
    }
}

#[test]
fn match_bits_with_long_inner_dimension() {
    let config = ModelConfig { width: 76, ffn_width: 1100, vocabulary_size: 300, ..create_config() };
    assert_same_result(|| apply_operations(&config, 0, 8));
    assert_same_result(|| apply_operations(&config, 3, 32));
}

#[test]
fn match_bits_with_structured_transform_and_narrow_boundary() {
    let config = ModelConfig { width: 1044, boundary_width: Some(70), block_count: Some(1), ..create_config() };
    for boundary_kind in [BoundaryKind::Trained, BoundaryKind::Skip] {
        assert_same_result(|| apply_operations(&ModelConfig { boundary_kind, ..config.clone() }, 2, 5));
    }
}

#[test]
fn match_bits_of_reference_training() {
    // bf16 passes run only where the CPU has them, so only f32 gradients are equal everywhere.
    let config = ModelConfig { training_precision: TrainingPrecision::F32, ..create_config() };
    assert_same_result(|| Vec::from_iter(train_stages(&config, 2).iter().map(|stage| stage.get_digest())));
}
