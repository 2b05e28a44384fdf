//! Updates and inference, which must have the CPU's bits.

use shapeshift_model::compute::CpuDevice;
use shapeshift_model::compute::StageConfig;
use shapeshift_model::{CodecConfig, GradientCodec, GradientSum, InferenceRequest, MuonKernels, OptimizerConfig};

use super::*;
use crate::ElementType::F32;
use crate::context::Context;

/// Returns the digests after updates whose gradients are subnormal, zero, ordinary, of mixed scales and of rank 1.
pub fn run_updates(
    device: &impl Device<State = Arc<StageState>>,
    state: Arc<StageState>,
    optimizer: &OptimizerConfig,
) -> Result<Vec<[u8; 32]>, JobError> {
    run_coded_updates(device, state, optimizer, &CodecConfig::UNCOMPRESSED).map(|(digests, _)| digests)
}

/// Like [`run_updates`], and returns the last state too.
fn run_coded_updates(
    device: &impl Device<State = Arc<StageState>>,
    mut state: Arc<StageState>,
    optimizer: &OptimizerConfig,
    codec: &CodecConfig,
) -> Result<(Vec<[u8; 32]>, Arc<StageState>), JobError> {
    let (model, stage_index) = (&state.get_weights().get_config().clone(), state.get_weights().get_stage_index());
    let containment = &Default::default();
    let config =
        StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index, is_stale: stage_index == 0 };
    let patterns: [fn(usize, f32) -> f32; 5] = [
        |_, value| 1e-39 * value,
        |_, _| 0.0,
        |_, value| 1e-3 * value,
        |index, value| value * [1.0, 1e-22, 1e-40, 0.0][index / 5 % 4],
        |_, _| 0.3,
    ];
    let apply_update = |pattern: fn(usize, f32) -> f32| {
        let (mut gradient, codec) =
            (GradientSum::new(state.get_weights()), GradientCodec::new(model, stage_index, codec));
        for (index, value) in generate_values(gradient.as_slice().len(), 7).into_iter().enumerate() {
            gradient.as_mut_slice()[index] = pattern(index, value);
        }
        let (gradient, mut update) =
            (codec.encode(&gradient, 0..codec.get_block_count()), device.start_update(config, &state, 0.7)?);
        device.apply_prefix(&mut update, &gradient[..gradient.len() / 2])?;
        state = device.finish_update(update, &gradient)?;
        Ok(state.get_digest())
    };
    Ok((patterns.into_iter().map(apply_update).collect::<Result<_, JobError>>()?, state))
}

#[test]
fn update_and_serve_a_rounded_state_with_cpu_bits() {
    let codec = CodecConfig { state_rounding_threshold: Some(0), ..CodecConfig::UNCOMPRESSED };
    for stage_index in 0..3 {
        let (state, optimizer) = (create_state(&create_irregular_config(), stage_index), OptimizerConfig::default());
        let (expected, _) = run_coded_updates(&CpuDevice, state.clone(), &optimizer, &codec).unwrap();
        let (actual, state) = run_coded_updates(&*SHARED_DEVICE, state, &optimizer, &codec).unwrap();
        assert!(state.get_weights().is_rounded());
        assert_eq!(actual, expected);
        assert_eq!(run_requests(&*SHARED_DEVICE, &state).unwrap(), run_requests(&CpuDevice, &state).unwrap());
        assert_no_fallback(&SHARED_DEVICE);
    }
}

#[test]
fn update_with_cpu_bits() {
    let defaults = OptimizerConfig::default;
    for (config, stage_index, optimizer) in [
        (create_irregular_config(), 0, defaults()),
        (create_irregular_config(), 1, OptimizerConfig { newton_schulz_iteration_count: Some(5), ..defaults() }),
        (create_irregular_config(), 2, OptimizerConfig { muon_group_size: Some(8), muon_momentum: 0.0, ..defaults() }),
        (create_regular_config(), 2, defaults()),
    ] {
        let state = create_state(&config, stage_index);
        let expected = run_updates(&CpuDevice, state.clone(), &optimizer).unwrap();
        assert_eq!(run_updates(&*SHARED_DEVICE, state, &optimizer).unwrap(), expected, "{config:?}, {optimizer:?}");
        assert_no_fallback(&SHARED_DEVICE);
    }
}

#[test]
fn invert_with_cpu_bits_in_the_largest_panels() {
    let (context, size) = (Context::open(&get_test_adapter()).unwrap(), 1000);
    let values = generate_values(size * size, 3);
    let matrix = context.upload_values(&values, size, F32);
    let actual = context.invert_shifted(&matrix, size, 100.0).map(|inverse| context.download_tensor(&inverse));
    assert!(actual.unwrap() == shapeshift_kernels::invert_shifted(&values, size, 100.0).unwrap()[..]);
    let indefinite = context.upload_values(&[1.0, 2.0, 2.0, 1.0], 2, F32);
    assert!(context.invert_shifted(&indefinite, 2, 0.1).is_none());
    context.finish_work().unwrap();
}

/// Runs two sequences in one batch: their prompts, a tree of drafts, and rows after one of its branches that outgrow
/// the caches. Returns the bits of all outputs.
pub fn run_requests<D: Device<State = Arc<StageState>>>(device: &D, state: &D::State) -> Result<Vec<u32>, JobError> {
    let (mut caches, mut bits) = ([(); 2].map(|()| device.create_cache(state)), Vec::new());
    let tree = [None, Some(0), Some(0), Some(2), Some(1), Some(3)];
    for (row_counts, parents, skipped_row_count) in
        [([19, 3], None, 3), ([6, 6], Some(&tree[..]), 0), ([70, 1], None, 0), ([1, 1], None, 1)]
    {
        let rows = row_counts.map(|count| ExampleRows::new(state.get_weights().get_config(), count, bits.len() as u64));
        let requests = caches.iter_mut().zip(&rows).map(|(cache, rows)| InferenceRequest {
            cache,
            input: rows.get_input(state),
            parents,
            first_output_row: skipped_row_count,
        });
        bits.extend(device.run_inference(state, &mut Vec::from_iter(requests))?.concat().into_iter().map(f32::to_bits));
        for (cache, path) in caches.iter_mut().zip([&[0, 2, 3, 5][..], &[]]).filter(|_| parents.is_some()) {
            device.retain_prefix(cache, path, usize::MAX)?;
        }
    }
    Ok(bits)
}

#[test]
fn infer_with_cpu_bits() {
    for config in [list_irregular_configs(), vec![create_regular_config()]].concat() {
        for state in (0..config.stage_count).map(|stage_index| create_state(&config, stage_index)) {
            assert!(
                run_requests(&*SHARED_DEVICE, &state).unwrap() == run_requests(&CpuDevice, &state).unwrap(),
                "{state:?}"
            );
            assert_no_fallback(&SHARED_DEVICE);
        }
    }
}

#[test]
fn compute_norms_and_elements_with_cpu_bits() {
    let context = Context::open(&get_test_adapter()).unwrap();
    for (count, scale) in [(5, 1.0), (20_003, 1.0), (1024, 1e-38)] {
        let mut expected = Vec::from_iter(generate_values(count, 0).into_iter().map(|value| scale * value));
        let [mut tensor, addends] = [(); 2].map(|()| context.upload_values(&expected, 1, F32));
        assert_eq!(context.compute_squared_norm(&tensor), shapeshift_model::compute_squared_norm(&expected));
        context.add_scaled(&mut tensor, -0.7, &addends);
        context.scale_values(&mut tensor, 0.3);
        expected.iter_mut().for_each(|value| *value = (*value + -0.7 * *value) * 0.3);
        assert!(context.download_tensor(&tensor) == expected, "count {count}, scale {scale:e}");
    }
    context.finish_work().unwrap();
}
