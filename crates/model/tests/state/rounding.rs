//! A rounded state is small, is the same on every machine, and supports everything that an unrounded one does.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use shapeshift_kernels::{InstructionSet, run_on_instruction_set};
use shapeshift_model::compute::{Backend, CpuBackend, DeriveJob, StageConfig};
use shapeshift_model::{
    ClusterEmulation, CodecConfig, FoldKind, GradientCodec, ModelConfig, OptimizerConfig, PartialUpdate, Seed,
    StageState, compute_distance, compute_squared_norm, rotate_stages,
};

use crate::fixtures::{
    compute_max_difference, compute_probe, create_config, create_gradient, list_configs, train_model,
};

const ROUNDING_CODEC: CodecConfig = CodecConfig { state_rounding_threshold: Some(0), ..CodecConfig::UNCOMPRESSED };

static STAGE_FILE: LazyLock<(Vec<u8>, [u8; 32])> = LazyLock::new(|| {
    let state = &train_rounded_stages(&create_config(), 2)[0];
    (state.to_safetensors(12, 34), state.get_digest())
});

fn train_rounded_stages(config: &ModelConfig, step_count: u64) -> Vec<Arc<StageState>> {
    let codec = CodecConfig { whitening_threshold: Some(0), reduction_bits: 8, ..ROUNDING_CODEC };
    train_model(config, ClusterEmulation { codec, ..Default::default() }, step_count).0.get_stages().to_vec()
}

/// Has matrices of several blocks.
fn create_wide_state(stage_index: usize) -> StageState {
    let config = ModelConfig { width: 256, ffn_width: 701, vocabulary_size: 999, stage_count: 3, ..create_config() };
    StageState::initialize(&config, stage_index, &Seed::from_bytes([1; 32]))
}

fn encode_gradient(state: &StageState, seed: u64) -> Vec<u8> {
    let weights = state.get_weights();
    let codec = GradientCodec::new(weights.get_config(), weights.get_stage_index(), &ROUNDING_CODEC);
    codec.encode(&create_gradient(state, seed), 0..codec.get_block_count())
}

fn apply_update(state: &StageState, optimizer: &OptimizerConfig, codec: &CodecConfig, scale: f32) -> StageState {
    state.apply_update(optimizer, codec, scale, &encode_gradient(state, 1)).unwrap()
}

#[test]
fn restore_export_and_rotate_every_kind_of_stage() {
    for config in list_configs() {
        let stages = train_rounded_stages(&config, 2);
        for (stage_index, state) in stages.iter().enumerate() {
            assert_eq!(
                state.get_weights().is_rounded(),
                state.get_weights().get_layout().get_trainable_value_count() > 0
            );
            let bytes = state.to_safetensors(2, 1);
            let restored = StageState::from_safetensors(&config, stage_index, &bytes).unwrap();
            assert_eq!((restored.get_digest(), restored.get_momentum()), (state.get_digest(), state.get_momentum()));
            assert_eq!(restored.to_safetensors(2, 1), bytes);
            let exported = state.clone().merge_bases();
            assert!(!exported.get_weights().is_rounded());
            assert_eq!(exported.get_weights().as_slice(), restored.get_weights().as_slice());
        }
        let rotated = rotate_stages(&stages, &Seed::from_bytes([5; 32]), FoldKind::Boundary);
        assert!(compute_max_difference(&compute_probe(&stages), &compute_probe(&rotated)) < 1e-4, "{config:?}");
    }
}

#[test]
fn update_alike_on_every_instruction_set_thread_count_and_prefix() {
    let (parent, optimizer) = (create_wide_state(0), OptimizerConfig::default());
    let parent = apply_update(&parent, &optimizer, &ROUNDING_CODEC, 1.0);
    let gradient = encode_gradient(&parent, 2);
    let expected = parent.apply_update(&optimizer, &ROUNDING_CODEC, 0.3, &gradient).unwrap().get_digest();
    for (thread_count, instruction_set) in (1..).zip(InstructionSet::list_supported()) {
        let actual = run_on_instruction_set(instruction_set, thread_count, || {
            let mut update = PartialUpdate::new(&parent, &optimizer, &ROUNDING_CODEC, 0.3).unwrap();
            update.apply_prefix(&gradient[..gradient.len() / (thread_count + 1)]).unwrap();
            update.finish(&gradient).unwrap().get_digest()
        });
        assert_eq!(actual, expected, "{instruction_set:?}");
    }
}

/// The second rate is that of an import.
#[test]
fn keep_the_noise_below_the_update_and_the_snapshot_within_its_estimate() {
    for (muon_learning_rate, max_byte_ratio) in [(0.03, 0.33), (0.0006, 0.47)] {
        let (parent, optimizer) = (create_wide_state(1), OptimizerConfig { muon_learning_rate, ..Default::default() });
        let [exact, rounded] =
            [CodecConfig::UNCOMPRESSED, ROUNDING_CODEC].map(|codec| apply_update(&parent, &optimizer, &codec, 1.0));
        let [parent_weights, exact_weights, weights] =
            [&parent, &exact, &rounded].map(|state| state.get_weights().as_slice());
        assert!(compute_distance(weights, exact_weights) < 0.6 * compute_distance(parent_weights, exact_weights));
        let momentum = exact.get_momentum();
        assert!(compute_distance(&rounded.get_momentum(), &momentum) < 0.03 * compute_squared_norm(&momentum).sqrt());
        let [exact_byte_count, byte_count] = [&exact, &rounded].map(|state| state.to_safetensors(1, 0).len());
        assert!(
            (byte_count as f64) < max_byte_ratio * exact_byte_count as f64,
            "{byte_count} of {exact_byte_count} bytes"
        );
        assert!(byte_count as u64 <= parent.get_weights().get_layout().estimate_rounded_bytes(&optimizer));
    }
}

#[test]
fn keep_the_weights_at_a_rate_of_zero() {
    let optimizer = OptimizerConfig::default();
    let parent = apply_update(&create_wide_state(0), &optimizer, &ROUNDING_CODEC, 1.0);
    for codec in [ROUNDING_CODEC, CodecConfig::UNCOMPRESSED] {
        assert!(
            apply_update(&parent, &optimizer, &codec, 0.0).get_weights().as_slice() == parent.get_weights().as_slice()
        );
    }
}

#[test]
fn start_rounded_in_a_private_basis_and_stay_rounded_through_folds() {
    for model in &list_configs() {
        let optimizer = &OptimizerConfig {
            muon_learning_rate: 1e-5,
            boundary_learning_rate: 1e-6,
            embedding_learning_rate: 1e-5,
            head_learning_rate: 1e-4,
            ..Default::default()
        };
        let create_stages = |basis_byte: Option<u8>| {
            let (backend, codec, containment) = (CpuBackend::default(), &ROUNDING_CODEC, &Default::default());
            Vec::from_iter((0..model.stage_count).map(|stage_index| {
                let config =
                    StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index, is_stale: false };
                let weight_seed = Seed::derive_stage_seed(1, stage_index);
                let job = match basis_byte {
                    Some(byte) => {
                        DeriveJob::InitializeRounded { weight_seed, basis_seed: Seed::from_bytes([byte; 32]) }
                    }
                    None => DeriveJob::Initialize(weight_seed),
                };
                backend.get_host_state(&backend.derive_state(config, job).unwrap().state).unwrap()
            }))
        };
        let [exact, rounded, other] = [None, Some(1), Some(2)].map(create_stages);
        assert_eq!(rounded[0].get_data_seed(), exact[0].get_data_seed());
        assert!(compute_max_difference(&compute_probe(&exact), &compute_probe(&rounded)) < 1e-3, "{model:?}");
        let restored = StageState::from_safetensors(model, 0, &rounded[0].to_safetensors(0, 0)).unwrap();
        assert_eq!(restored.get_digest(), rounded[0].get_digest());
        if model.stage_count > 1 {
            assert!(
                rounded[1].get_weights().as_slice() != other[1].get_weights().as_slice()
                    || model.get_stage_blocks(1).is_empty()
            );
            let rotated = rotate_stages(&rounded, &Seed::from_bytes([5; 32]), FoldKind::Boundary);
            assert!(rotated.iter().all(|state| state.get_weights().is_rounded()));
            assert!(compute_max_difference(&compute_probe(&rounded), &compute_probe(&rotated)) < 1e-4);
        }
    }
}

#[test]
fn weights_handle_keeps_no_optimizer_state() {
    let (model, backend) = (&create_config(), CpuBackend::default());
    let (optimizer, containment) = (&Default::default(), &Default::default());
    let config = StageConfig {
        model,
        optimizer,
        codec: &ROUNDING_CODEC,
        containment,
        batch_tokens: 1,
        stage_index: 0,
        is_stale: false,
    };
    let derived = backend.derive_state(config, DeriveJob::Import(STAGE_FILE.0.clone().into())).unwrap();
    let [state, weights] = [derived.state, derived.weights].map(|handle| backend.get_host_state(&handle).unwrap());
    assert!(weights.get_momentum().is_empty() && !state.get_momentum().is_empty());
    assert!(weights.get_weights().downgrade_values().ptr_eq(&state.get_weights().downgrade_values()));
}

proptest! {
    #[test]
    fn detect_corrupt_file(index in 0..STAGE_FILE.0.len(), mask in 1u8..=255) {
        let (mut bytes, digest) = STAGE_FILE.clone();
        let expected = StageState::from_safetensors(&create_config(), 0, &bytes).unwrap();
        bytes[index] ^= mask;
        if let Ok(state) = StageState::from_safetensors(&create_config(), 0, &bytes) {
            let [values, expected_values] = [&state, &expected].map(|state| (state.get_weights().to_vec(), state.get_momentum()));
            prop_assert!(values.0.iter().all(|value| value.is_finite()));
            prop_assert!(state.get_digest() != digest || values == expected_values);
        }
    }
}
