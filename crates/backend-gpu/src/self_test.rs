//! Compares a device with the CPU on small stages, before it gets any job.

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use shapeshift_model::{
    CodecConfig, GradientCodec, GradientSum, InferenceRequest, KeyValueCache, Layout, MatrixRole, ModelConfig,
    ModelError, OptimizerConfig, PartialUpdate, Seed, StageInput, StageState, StageWeights, TrainingPrecision,
    compute_squared_norm,
};

use crate::context::Context;
use crate::gradient_sum::DeviceSum;
use crate::inference::DeviceCache;
use crate::stage::Stage;
use crate::update::UpdatedMatrix;
use crate::{DeviceError, ElementType};

/// About five times the error of bf16 operands.
const MAX_RELATIVE_ERROR: f64 = 0.04;
const MAX_F32_RELATIVE_ERROR: f64 = 1e-3;
const OVERFLOWING_WEIGHT: f32 = 1e5;

impl From<ModelError> for DeviceError {
    fn from(error: ModelError) -> Self {
        Self::SelfTest(error.to_string())
    }
}

/// Returns reproducible values between -1 and 1.
pub fn generate_values(count: usize, seed: u64) -> Vec<f32> {
    let mut generator = rand::rngs::SmallRng::seed_from_u64(seed);
    (0..count).map(|_| generator.random_range(-1.0..1.0)).collect()
}

/// Returns the norm of the difference, relative to that of `expected`.
pub fn compute_relative_error(actual: &[f32], expected: &[f32]) -> f64 {
    assert_eq!(actual.len(), expected.len());
    let differences = Vec::from_iter(actual.iter().zip(expected).map(|(actual, expected)| actual - expected));
    (compute_squared_norm(&differences) / compute_squared_norm(expected).max(f64::MIN_POSITIVE)).sqrt()
}

/// Unlike the initial weights, these give every matrix a gradient and attention a wide range of scores.
pub fn create_random_state(config: &ModelConfig, stage_index: usize) -> StageState {
    let mut values = generate_values(Layout::new(config, stage_index).get_value_count(), stage_index as u64);
    let scale = 2.5 / (config.width as f32).sqrt();
    values.iter_mut().for_each(|value| *value *= scale);
    let weights = StageWeights::new(config, stage_index, values).expect("stage_index is in range");
    StageState::from_weights(weights, &Seed::derive_stage_seed(0, stage_index))
}

/// A whole model in one stage, and one sequence for it.
pub struct Example {
    state: StageState,
    tokens: Vec<u32>,
}

/// Returns one example with partial blocks, and one that selects the kernels of a real-size stage. A software driver
/// would take minutes to compile the latter.
pub fn list_examples(context: &Context) -> Vec<Example> {
    let create_example = |&[width, ffn_width, sequence_length, vocabulary_size]: &[usize; 4]| {
        let (stage_count, head_count, key_value_head_count) = (1, 2, Some(1));
        let shape = ModelConfig {
            width,
            ffn_width,
            sequence_length,
            vocabulary_size,
            training_precision: TrainingPrecision::F32,
            ..ModelConfig::default()
        };
        let state = create_random_state(&ModelConfig { stage_count, head_count, key_value_head_count, ..shape }, 0);
        Example {
            state,
            tokens: (0..sequence_length).map(|index| (index * index % (vocabulary_size - 1)) as u32).collect(),
        }
    };
    let shapes = [[32, 48, 40, 24], [256, 512, 256, 256]];
    shapes[..if context.is_software() { 1 } else { 2 }].iter().map(create_example).collect()
}

fn check_condition(
    context: &Context,
    is_met: bool,
    describe_failure: impl FnOnce() -> String,
) -> Result<(), DeviceError> {
    context.finish_work()?;
    if is_met { Ok(()) } else { Err(DeviceError::SelfTest(describe_failure())) }
}

/// Checks that the weight gradients, which depend on every kernel of the passes, are near the CPU's.
pub fn check_passes(
    context: &Context,
    Example { state, tokens }: &Example,
    operand_type: ElementType,
) -> Result<(), DeviceError> {
    let (weights, input) = (state.get_weights(), StageInput::Tokens(tokens));
    let (layout, mut expected) = (weights.get_layout(), GradientSum::new(weights));
    weights.accumulate_gradient(weights.compute_loss(input, tokens, 1.0)?.2, &mut expected);
    let (mut sum, mut actual) = (DeviceSum::default(), GradientSum::new(weights));
    context.allow_rounding_differences();
    let result =
        Stage::new(context, weights, operand_type).compute_loss(input, tokens, 1.0, 1.0).and_then(|(_, _, tape)| {
            sum.add_microbatch(context, layout, tape);
            sum.add_to_host(context, layout, 0..usize::MAX, &mut actual)
        });
    context.finish_work().and(result)?;
    let max_error = if operand_type == ElementType::F32 { MAX_F32_RELATIVE_ERROR } else { MAX_RELATIVE_ERROR };
    layout.get_trainable_matrices().iter().try_for_each(|matrix| {
        let error =
            compute_relative_error(&actual.as_slice()[matrix.get_range()], &expected.as_slice()[matrix.get_range()]);
        let describe_failure = || format!("the gradient of {} has the relative error {error:.2e}", matrix.name);
        check_condition(context, error <= max_error, describe_failure)
    })
}

/// Checks that a pass in f16 reports a weight beyond that type's range, instead of computing with the largest value.
pub fn check_overflow_detection(context: &Context, Example { state, tokens }: &Example) -> Result<(), DeviceError> {
    let weights = state.get_weights();
    let mut values = weights.as_slice().to_vec();
    let heads = weights.get_layout().get_matrices().iter().filter(|matrix| matrix.role == MatrixRole::Head);
    heads.for_each(|head| values[head.offset] = OVERFLOWING_WEIGHT);
    let weights = StageWeights::new(weights.get_config(), 0, values)?;
    context.allow_rounding_differences();
    let result =
        Stage::new(context, &weights, ElementType::F16).compute_loss(StageInput::Tokens(tokens), tokens, 1.0, 1.0);
    let is_detected = matches!(result, Err(DeviceError::ActivationOverflow));
    check_condition(context, is_detected, || format!("the weight {OVERFLOWING_WEIGHT} causes no overflow in f16"))
}

/// Checks that an update has the CPU's bits, also where values are subnormal.
pub fn check_exact_update(context: &mut Context, Example { state, .. }: &Example) -> Result<(), DeviceError> {
    let (weights, optimizer, codec_config) =
        (state.get_weights(), OptimizerConfig::default(), CodecConfig::UNCOMPRESSED);
    let mut gradient = GradientSum::new(weights);
    for (matrix_index, matrix) in weights.get_layout().get_trainable_matrices().iter().enumerate() {
        let values = &mut gradient.as_mut_slice()[matrix.get_range()];
        values.copy_from_slice(&generate_values(values.len(), matrix_index as u64));
        let first_row_scale = [1.0, 1e-20, 1e-39][matrix_index % 3];
        values[..matrix.column_count].iter_mut().for_each(|value| *value *= first_row_scale);
    }
    let codec = GradientCodec::new(weights.get_config(), 0, &codec_config);
    let gradient = codec.encode(&gradient, 0..codec.get_block_count());
    let mut update = PartialUpdate::new(state, &optimizer, &codec_config, 1.0)?;
    let shared_context = Mutex::new(&mut *context);
    update.apply_prefix_with(&gradient, |update| {
        let context = shared_context.lock();
        match update.is_muon() {
            true => UpdatedMatrix::compute_update(&context, &update).download_values(&context, update),
            false => update.apply_on_host(),
        }
        context.finish_work()
    })?;
    let expected = state.apply_update(&optimizer, &codec_config, 1.0, &gradient)?;
    let actual = update.finish(&gradient)?;
    let is_equal = actual.get_digest() == expected.get_digest();
    check_condition(context, is_equal, || "an update differs from the CPU's".into())
}

/// Checks that an inference has the CPU's bits.
pub fn check_exact_inference(context: &Context, Example { state, tokens }: &Example) -> Result<(), DeviceError> {
    let weights = state.get_weights();
    let (input, parents, first_output_row) = (StageInput::Tokens(tokens), None, 0);
    let cache = &mut KeyValueCache::new(weights);
    let expected = weights.infer(&mut [InferenceRequest { cache, input, parents, first_output_row }])?;
    let (stage, cache) =
        (Stage::new(context, weights, ElementType::F32), &mut DeviceCache::with_blocks(weights, Default::default));
    let actual = stage.run_inference(&mut [InferenceRequest { cache, input, parents, first_output_row }])?;
    check_condition(context, actual == expected, || "an inference differs from the CPU's".into())
}
