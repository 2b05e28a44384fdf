//! The whitened reduction: its size, accuracy, replicated state and decoder.

use std::ops::Range;

use proptest::prelude::*;
use shapeshift_kernels::compute_dot_product;
use shapeshift_model::{
    CodecConfig, FoldKind, GradientSum, ModelConfig, OptimizerConfig, PartialUpdate, ReductionCodec, Residual, Seed,
    StageState, TrainingPrecision, compute_squared_norm,
};

use crate::determinism::assert_same_result;
use crate::fixtures::{create_config, create_gradient, list_configs};

const WIDTH: usize = 256;

fn create_codec_config() -> CodecConfig {
    CodecConfig { whitening_threshold: Some(0), whitening_step: 1.5, ..CodecConfig::default() }
}

fn create_stage(config: &ModelConfig, stage_index: usize) -> (StageState, ReductionCodec) {
    let state = StageState::initialize(config, stage_index, &Seed::from_bytes([3; 32]));
    (state, ReductionCodec::new(config, stage_index, &create_codec_config()))
}

/// Returns a stage whose only trained matrix is the embedding.
fn create_embedding_stage() -> (StageState, ReductionCodec) {
    let config = ModelConfig { width: WIDTH, vocabulary_size: 1000, block_count: Some(1), ..create_config() };
    let (state, codec) = create_stage(&config, 0);
    assert_eq!(state.get_weights().get_layout().get_trainable_matrices().len(), 1);
    (state, codec)
}

fn list_shards(codec: &ReductionCodec, shard_length: usize) -> Vec<Range<usize>> {
    let block_count = codec.get_block_count();
    (0..block_count).step_by(shard_length).map(|start| start..block_count.min(start + shard_length)).collect()
}

/// Returns the encoded sum of two random contributions.
fn reduce_gradients(state: &StageState, codec: &ReductionCodec, seed: u64, shard_length: usize) -> Vec<u8> {
    let gradients = [2 * seed, 2 * seed + 1].map(|seed| create_gradient(state, seed));
    let reduce_shard = |blocks: Range<usize>| {
        let parts = gradients.each_ref().map(|sum| codec.encode(state, sum, &Residual::default(), blocks.clone()).0);
        let (bytes, _) = codec.reduce(&[&parts[0], &parts[1]], blocks.clone()).unwrap();
        assert!(bytes.len() <= codec.get_max_byte_count(blocks));
        bytes
    };
    list_shards(codec, shard_length).into_iter().flat_map(reduce_shard).collect()
}

fn start_update(state: &StageState) -> PartialUpdate {
    PartialUpdate::new(state, &OptimizerConfig::default(), &create_codec_config(), 0.5).unwrap()
}

/// Returns the decoded gradient of a stage with one trained matrix, and the updated stage.
fn decode_gradient(state: &StageState, bytes: &[u8]) -> (Vec<f32>, StageState) {
    let (mut update, values) = (start_update(state), std::sync::OnceLock::new());
    update
        .apply_prefix_with(bytes, |matrix| {
            values.set(matrix.gradient.to_vec()).map_err(|_| anyhow::anyhow!("the stage has two trained matrices"))
        })
        .unwrap();
    (values.into_inner().unwrap(), update.finish(bytes).unwrap())
}

fn compute_relative_error(actual: &[f32], expected: &[f32]) -> f64 {
    let errors = Vec::from_iter(actual.iter().zip(expected).map(|(actual, expected)| actual - expected));
    (compute_squared_norm(&errors) / compute_squared_norm(expected)).sqrt()
}

/// Returns a gradient with 99.4% of its energy along the four rows of `directions`.
fn create_skewed_gradient(state: &StageState, directions: &[f32], seed: u64) -> GradientSum {
    let (mut gradient, factors) = (create_gradient(state, seed), create_gradient(state, !seed));
    for (row, factors) in gradient.as_mut_slice().chunks_mut(WIDTH).zip(factors.as_slice().chunks(4)) {
        for (direction, factor) in directions.chunks(WIDTH).zip(factors) {
            row.iter_mut().zip(direction).for_each(|(value, component)| *value += 100.0 * factor * component);
        }
    }
    gradient
}

#[test]
fn learn_dominant_directions_and_keep_them_in_a_fold() {
    let (mut state, codec) = create_embedding_stage();
    let seed = Seed::from_bytes([5; 32]);
    // The last four coordinate axes and a small share of the first four; a fold maps axes to rows of its transform.
    let combine_rows = |rows: &[f32]| {
        Vec::from_iter(rows[(WIDTH - 4) * WIDTH..].iter().zip(rows).map(|(last, first)| last + 0.1 * first))
    };
    let mut directions =
        combine_rows(&Vec::from_iter((0..WIDTH * WIDTH).map(|index| f32::from(index % (WIDTH + 1) == 0))));
    for step in 0..6 {
        if step == 4 {
            state = state.fold(&seed, None, FoldKind::Full);
            // The exit was the identity, and is now the transposed transform.
            let exit = state.get_weights().as_slice().rchunks(WIDTH * WIDTH).next().unwrap();
            let transform = (0..WIDTH * WIDTH).map(|index| exit[index % WIDTH * WIDTH + index / WIDTH]);
            directions = combine_rows(&Vec::from_iter(transform));
        }
        let gradient = create_skewed_gradient(&state, &directions, step);
        let (bytes, _) = codec.encode(&state, &gradient, &Residual::default(), 0..codec.get_block_count());
        let decoded;
        (decoded, state) = decode_gradient(&state, &bytes);
        // Without whitening, the error at this size is 0.4.
        let (error, bit_count) = (compute_relative_error(&decoded, gradient.as_slice()), 8 * bytes.len());
        assert!(step < 3 || (error < 0.06 && bit_count < 2 * decoded.len()), "step {step}: {error}, {bit_count} bits");
    }
}

#[test]
fn finer_step_never_gives_a_larger_error() {
    let (state, _) = create_embedding_stage();
    let gradient = create_gradient(&state, 1);
    let errors = [2.0, 1.0, 0.5, 0.2, 0.1, 0.05, 0.02, 0.01].map(|whitening_step| {
        let config = CodecConfig { whitening_step, ..create_codec_config() };
        let codec = ReductionCodec::new(state.get_weights().get_config(), 0, &config);
        let (bytes, _) = codec.encode(&state, &gradient, &Residual::default(), 0..codec.get_block_count());
        compute_relative_error(&decode_gradient(&state, &bytes).0, gradient.as_slice())
    });
    assert!(errors.is_sorted_by(|coarser, finer| coarser >= finer), "{errors:?}");
}

#[test]
fn encode_shards_together_as_separately() {
    let (state, codec) = create_stage(&ModelConfig { width: WIDTH, ffn_width: 300, ..create_config() }, 1);
    let state = start_update(&state).finish(&reduce_gradients(&state, &codec, 1, 50)).unwrap();
    let (gradient, blocks) = (create_gradient(&state, 5), 0..codec.get_block_count());
    let (_, residual) = codec.encode(&state, &create_gradient(&state, 4), &Residual::default(), blocks.clone());
    for shard_length in [1, 24, 200] {
        let shards = &list_shards(&codec, shard_length)[1..];
        let (expected, expected_errors): (Vec<_>, Vec<_>) =
            shards.iter().map(|shard| codec.encode(&state, &gradient, &residual, shard.clone())).unzip();
        let (actual, actual_errors) = codec.encode_shards(&state, &gradient, &residual, shards);
        assert!(actual == expected, "shard_length {shard_length}");
        let [actual, expected] = [actual_errors, expected_errors.into_iter().collect()]
            .map(|errors| codec.encode(&state, &gradient, &errors, blocks.clone()).0);
        assert!(actual == expected, "the residuals differ with shard_length {shard_length}");
    }
}

#[test]
fn send_a_share_of_both_rounding_errors_in_the_next_step() {
    let (state, _) = create_embedding_stage();
    // With a coarse step, the rounding of uniform values would have a mean slope below 1.
    let config = CodecConfig { whitening_step: 0.1, whitening_feedback: 0.8, ..create_codec_config() };
    let codec = ReductionCodec::new(state.get_weights().get_config(), 0, &config);
    let mut residual = Residual::default();
    // Plans move the shard boundaries.
    let [first_errors, second_errors] = [100, 137].map(|shard_length| {
        let gradient = create_gradient(&state, shard_length as u64);
        let (mut bytes, previous_residual) = (Vec::new(), std::mem::take(&mut residual));
        for blocks in list_shards(&codec, shard_length) {
            let (part, own_errors) = codec.encode(&state, &gradient, &previous_residual, blocks.clone());
            let (sum, owner_errors) = codec.reduce(&[&part], blocks).unwrap();
            [own_errors, owner_errors].into_iter().for_each(|errors| residual.add_residual(errors));
            bytes.extend(sum);
        }
        let (decoded, _) = decode_gradient(&state, &bytes);
        let errors = decoded.iter().zip(gradient.as_slice()).map(|(decoded, exact)| decoded - exact).enumerate();
        // Before the first update the leading columns are the coefficients, which have no residual.
        Vec::from_iter(errors.filter(|(index, _)| index % WIDTH >= WIDTH / 16).map(|(_, error)| error))
    });
    let share = -compute_dot_product(&first_errors, &second_errors) / compute_dot_product(&first_errors, &first_errors);
    assert!((share - 0.8).abs() < 0.02, "the second step cancels {share} of the first one's errors");
}

#[test]
fn clip_the_residual_of_a_clipped_gradient() {
    let (state, _) = create_embedding_stage();
    let config = CodecConfig { whitening_step: 1.5, whitening_feedback: 1.0, ..create_codec_config() };
    let codec = ReductionCodec::new(state.get_weights().get_config(), 0, &config);
    let [spike, gradient] = [1000.0, 1.0].map(|norm: f32| {
        let mut gradient = create_gradient(&state, norm as u64);
        let factor = norm / compute_dot_product(gradient.as_slice(), gradient.as_slice()).sqrt();
        gradient.as_mut_slice().iter_mut().for_each(|value| *value *= factor);
        gradient
    });
    let (bytes, residual) = codec.encode(&state, &spike, &Residual::default(), 0..codec.get_block_count());
    let state = state.apply_update(&OptimizerConfig::default(), &config, 1.0, &bytes).unwrap();
    let (bytes, _) = codec.encode(&state, &gradient, &residual, 0..codec.get_block_count());
    // Each of the two roundings adds about 0.43. The unclipped residual would add 430.
    let error = compute_relative_error(&decode_gradient(&state, &bytes).0, gradient.as_slice());
    assert!((0.5..0.8).contains(&error), "the step after the spike has a relative error of {error}");
}

#[test]
fn send_almost_nothing_for_absent_tokens() {
    let (state, codec) = create_embedding_stage();
    let (mut gradient, blocks) = (create_gradient(&state, 1), 0..codec.get_block_count());
    let (dense, residual) = codec.encode(&state, &gradient, &Residual::default(), blocks.clone());
    gradient.as_mut_slice().chunks_mut(20 * WIDTH).for_each(|rows| rows[WIDTH..].fill(0.0));
    let (sparse, _) = codec.encode(&state, &gradient, &residual, blocks);
    assert!(15 * sparse.len() < dense.len(), "a twentieth of the rows takes {} of {} bytes", sparse.len(), dense.len());
}

#[test]
fn give_same_state_for_any_shards_and_prefixes_and_after_a_snapshot() {
    for config in list_configs() {
        for stage_index in 0..config.stage_count {
            let (state, codec) = create_stage(&config, stage_index);
            let state = start_update(&state).finish(&reduce_gradients(&state, &codec, 0, 1000)).unwrap();
            let expected = start_update(&state).finish(&reduce_gradients(&state, &codec, 1, 1000)).unwrap();
            let restored = StageState::from_safetensors(&config, stage_index, &state.to_safetensors(1, 0)).unwrap();
            assert_eq!(restored.get_digest(), state.get_digest());
            let (mut update, bytes) = (start_update(&restored), reduce_gradients(&restored, &codec, 1, 7));
            (0..bytes.len()).step_by(50).for_each(|length| update.apply_prefix(&bytes[..length]).unwrap());
            assert_eq!(update.finish(&bytes).unwrap().get_digest(), expected.get_digest());
        }
    }
}

#[test]
fn cover_whitening_state_with_the_digest() {
    let (state, codec) = create_stage(&create_config(), 1);
    let state = start_update(&state).finish(&reduce_gradients(&state, &codec, 0, 1000)).unwrap();
    let file = state.to_safetensors(1, 0);
    for name in ["whitening.directions", "whitening.eigenvalues"] {
        let (header_length, header) = safetensors::SafeTensors::read_metadata(&file).unwrap();
        let mut changed_file = file.clone();
        changed_file[8 + header_length + header.info(name).unwrap().data_offsets.0] ^= 1;
        let changed = StageState::from_safetensors(&create_config(), 1, &changed_file).unwrap();
        assert_ne!(changed.get_digest(), state.get_digest(), "{name}");
    }
}

#[test]
fn match_bits_on_every_instruction_set() {
    let training_precision = TrainingPrecision::F32;
    let config =
        ModelConfig { width: 76, ffn_width: 1100, vocabulary_size: 301, training_precision, ..create_config() };
    assert_same_result(|| {
        let (mut state, codec) = create_stage(&config, 0);
        for round in 0..3 {
            state = start_update(&state).finish(&reduce_gradients(&state, &codec, round, 500)).unwrap();
            state = state.fold(
                &Seed::derive_stage_seed(round, 0),
                Some(&Seed::derive_stage_seed(round, 1)),
                FoldKind::Full,
            );
        }
        state.to_safetensors(3, 3)
    });
}

#[test]
fn refuse_non_finite_and_outsized_gradients() {
    let (state, codec) = create_stage(&create_config(), 0);
    for (index, value) in [(0, f32::NAN), (10, f32::NAN), (500, f32::INFINITY), (900, 1e30), (901, 1e15)] {
        let (mut gradient, blocks) = (create_gradient(&state, 1), 0..codec.get_block_count());
        gradient.as_mut_slice()[index] = value;
        let (bytes, _) = codec.encode(&state, &gradient, &Residual::default(), blocks.clone());
        let error = codec.reduce(&[&bytes], blocks).err().unwrap();
        assert!(error.to_string().contains("a quantization step is"), "{error}");
        assert_eq!(start_update(&state).finish(&bytes).unwrap_err(), error);
    }
}

proptest! {
    #[test]
    fn refuse_changed_gradients_or_keep_a_valid_state(changes: Vec<(usize, u8)>, length_change in -2..3isize) {
        let (state, codec) = create_stage(&create_config(), 0);
        let mut bytes = reduce_gradients(&state, &codec, 0, 10);
        let length = bytes.len();
        changes.into_iter().take(2).for_each(|(index, value)| bytes[index % length] = value);
        bytes.resize(length.saturating_add_signed(length_change), 0);
        if let Ok(updated) = start_update(&state).finish(&bytes) {
            prop_assert_eq!(length_change, 0);
            prop_assert!(StageState::from_safetensors(&create_config(), 0, &updated.to_safetensors(1, 0)).is_ok());
        }
    }
}
