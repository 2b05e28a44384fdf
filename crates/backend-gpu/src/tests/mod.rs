//! Compares the GPU with the CPU. `SHAPESHIFT_TEST_GPU` is the index of the device, 0 by default; without a GPU,
//! `scripts/test.sh` provides a software driver.

mod cuda;
mod exactness;
mod faults;
mod idle_driver;
mod memory;
mod products;
mod restoration;
mod rounding;
mod selection;
mod training;

use std::sync::{Arc, LazyLock};

use shapeshift_model::compute::{Device, JobError};
use shapeshift_model::{BoundaryKind, Buffer, FoldKind, ModelConfig, Seed, StageInput, StageState};

use crate::{Adapter, GpuDevice, compute_relative_error, find_adapter, generate_values};

static SHARED_DEVICE: LazyLock<GpuDevice> = LazyLock::new(|| GpuDevice::open(get_test_adapter()).unwrap());

fn get_test_adapter() -> Adapter {
    let index = std::env::var("SHAPESHIFT_TEST_GPU").map_or(0, |index| index.parse().unwrap());
    find_adapter(index).expect("the tests need a GPU, or the driver from `source scripts/gpu-environment.sh`")
}

/// Sizes that are no multiples of any tile or vector.
fn create_irregular_config() -> ModelConfig {
    ModelConfig {
        stage_count: 3,
        block_count: Some(4),
        width: 18,
        ffn_width: 35,
        head_count: 3,
        key_value_head_count: Some(1),
        sequence_length: 37,
        vocabulary_size: 21,
        boundary_width: Some(7),
        ..ModelConfig::default()
    }
}

/// Every kind of narrow boundary, stages without blocks between them, a narrow embedding, the options of attention
/// with the shifts, and other head widths.
fn list_irregular_configs() -> Vec<ModelConfig> {
    let kinds = [BoundaryKind::Skip, BoundaryKind::TokenFeatures, BoundaryKind::Trained];
    let mut configs = kinds.map(|boundary_kind| ModelConfig { boundary_kind, ..create_irregular_config() }).to_vec();
    configs.push(ModelConfig { stage_count: 4, block_count: Some(1), ..create_irregular_config() });
    configs.push(ModelConfig { embedding_width: Some(11), ..create_irregular_config() });
    let options =
        ModelConfig { qk_norm: true, key_shift: true, document_separator: Some(3), ..create_irregular_config() };
    let options = ModelConfig { boundary_width: Some(5), embedding_width: Some(8), token_shift_count: 2, ..options };
    configs.push(ModelConfig { first_shifted_stage: 1, ..options });
    configs.push(ModelConfig { qkv_bias: true, qk_gain: true, ..create_irregular_config() });
    let rope_scaling = Some(shapeshift_model::RopeScaling {
        factor: 8.0,
        low_frequency_factor: 1.0,
        high_frequency_factor: 4.0,
        original_context_length: 16,
    });
    configs.extend([4, 10].map(|width| ModelConfig {
        head_width: Some(width),
        rope_scaling,
        ..create_irregular_config()
    }));
    configs
}

/// Whole blocks of attention on every device, with several blocks in a sequence.
fn create_regular_config() -> ModelConfig {
    ModelConfig {
        stage_count: 3,
        block_count: Some(2),
        width: 128,
        ffn_width: 256,
        head_count: 4,
        key_value_head_count: Some(2),
        sequence_length: 384,
        ..ModelConfig::default()
    }
}

/// Returns random weights between boundary bases.
fn create_state(config: &ModelConfig, stage_index: usize) -> Arc<StageState> {
    let [incoming, outgoing] = [0, 1].map(|index| Seed::derive_stage_seed(1, index));
    Arc::new(crate::self_test::create_random_state(config, stage_index).fold(
        &incoming,
        Some(&outgoing),
        FoldKind::Boundary,
    ))
}

/// Random rows for any stage.
struct ExampleRows {
    tokens: Vec<u32>,
    values: Vec<f32>,
    activations: Buffer,
}

impl ExampleRows {
    fn new(config: &ModelConfig, row_count: usize, seed: u64) -> Self {
        let convert_to_token = |value: f32| (value.abs() * (config.vocabulary_size as f32 - 0.01)) as u32;
        let tokens: Vec<_> = generate_values(row_count, seed).into_iter().map(convert_to_token).collect();
        let values = generate_values(row_count * config.get_boundary_width(), seed);
        let mut channels = Buffer::allocate(values.len());
        channels.copy_from_slice(&values);
        Self { activations: config.append_token_column(channels, &tokens), tokens, values }
    }

    fn get_input(&self, state: &StageState) -> StageInput<'_> {
        match state.get_weights().get_stage_index() {
            0 => StageInput::Tokens(&self.tokens),
            _ => StageInput::Activations(&self.activations),
        }
    }
}

type NamedResults = Vec<(String, Vec<f32>)>;

/// Runs a microbatch of two sequences and one of one. Returns all outputs, losses and gradients.
fn run_training(
    device: &impl Device<State = Arc<StageState>>,
    state: &Arc<StageState>,
) -> Result<NamedResults, JobError> {
    let (weights, mut sum, mut results) = (state.get_weights(), device.create_sum(state, 0)?, Vec::new());
    let config = weights.get_config();
    for row_count in [2 * config.sequence_length, config.sequence_length] {
        let [inputs, outputs] = [0, 1].map(|seed| ExampleRows::new(config, row_count, row_count as u64 + seed));
        let (output, gradient, tape) = if weights.is_last_stage() {
            let mut targets = outputs.tokens.clone();
            targets.iter_mut().step_by(3).for_each(|target| *target = shapeshift_model::IGNORED_TARGET);
            let (loss, gradient, tape) = device.compute_loss(state, inputs.get_input(state), &targets, 1e-7)?;
            (vec![loss as f32], gradient, tape)
        } else {
            let (output, tape) = device.run_forward(state, inputs.get_input(state))?;
            let output_gradient = Vec::from_iter(outputs.values.iter().map(|value| 1e-9 * value));
            let (gradient, tape) = device.run_backward(state, tape, &output_gradient)?;
            (output.to_vec(), gradient, tape)
        };
        results.extend([("output".into(), output), ("input gradient".into(), gradient.to_vec())]);
        device.add_microbatch(&mut sum, tape)?;
    }
    let (value_count, matrices) =
        (weights.get_layout().get_trainable_value_count(), weights.get_layout().get_trainable_matrices());
    let mut gradient = Vec::new();
    for value_indices in [0..value_count / 2, value_count / 2..value_count] {
        gradient.extend_from_slice(device.complete_values(&mut sum, value_indices.clone())?.get_values(value_indices));
    }
    results.extend(matrices.iter().map(|matrix| (matrix.name.clone(), gradient[matrix.get_range()].to_vec())));
    Ok(results)
}

#[track_caller]
fn assert_results_match(actual: &NamedResults, expected: &NamedResults, max_error: f64) {
    assert_eq!(actual.len(), expected.len());
    for ((name, actual), (_, expected)) in actual.iter().zip(expected) {
        let error = compute_relative_error(actual, expected);
        assert!(error <= max_error, "{name} has the relative error {error:e}, above {max_error:e}");
    }
}

/// A fallback to the CPU would make a comparison with it meaningless.
#[track_caller]
fn assert_no_fallback(device: &GpuDevice) {
    let guard = device.session.lock();
    let session = guard.session.as_ref().expect("the device is open");
    assert!(session.exactness.is_ok(), "{:?}", session.exactness);
    assert_eq!((guard.failure_count, session.scaling.operand_type), (0, session.context.properties.get_operand_type()));
}
