//! The whitened codec of activations and their gradients, and the token IDs beside it.

use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_model::{
    BoundaryKind, Buffer, ClusterEmulation, CodecConfig, ModelConfig, OptimizerConfig, ReferenceTrainer, RowCodec,
    RowCoding, compute_squared_norm,
};

use crate::determinism::assert_same_result;
use crate::fixtures::{create_narrow_config, run_steps};

fn create_codec(model: &ModelConfig, row_coding: RowCoding, activation_bits: u8) -> RowCodec<'_> {
    RowCodec::for_activations(model, &CodecConfig { activation_bits, row_coding, ..CodecConfig::default() })
}

fn create_model(width: usize) -> ModelConfig {
    ModelConfig { width, ..ModelConfig::default() }
}

/// Returns approximately Gaussian values with variance 1.
fn sample_values(seed: u64, count: usize) -> Vec<f32> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    (0..count).map(|_| (0..12).map(|_| random.random::<f32>() - 0.5).sum()).collect()
}

/// Returns the bits per value, and the error of each row relative to its norm.
fn measure_round_trip(values: &[f32], width: usize, coding: RowCoding, bits: u8) -> (f64, Vec<f64>) {
    let model = create_model(width);
    let codec = create_codec(&model, coding, bits);
    let bytes = codec.encode(values);
    let decoded = codec.decode(&bytes, values.len() / width).unwrap();
    let errors = Vec::from_iter(decoded.iter().zip(values).map(|(decoded, value)| decoded - value));
    let rows = errors.chunks(width).zip(values.chunks(width));
    let errors = rows.map(|(errors, row)| (compute_squared_norm(errors) / compute_squared_norm(row)).sqrt());
    (8.0 * bytes.len() as f64 / values.len() as f64, errors.collect())
}

#[test]
fn keep_rate_and_precision_of_rows_of_any_scale() {
    // Both orientations, partial panels, and two groups.
    for (row_count, width) in [(700, 70), (45, 600), (600, 530)] {
        let mut values = sample_values(1, row_count * width);
        for (index, row) in values.chunks_mut(width).enumerate() {
            row.iter_mut().for_each(|value| *value *= 10f32.powi(index as i32 % 13 - 9));
        }
        for bits in 2..=7 {
            let (rate, errors) = measure_round_trip(&values, width, RowCoding::Whitened, bits);
            assert!(rate < f64::from(bits) + 0.9, "{rate} bits at {bits}, width {width}");
            // Rounding with a step of 4.13 / 2^bits gives 1.19 / 2^bits.
            let max_error = errors.into_iter().fold(0.0, f64::max) * f64::from(1 << bits);
            assert!(max_error < 1.7, "error {max_error} / 2^{bits}, width {width}");
        }
    }
}

#[test]
fn round_correlated_rows_more_finely_than_fixed_codes() {
    for (row_count, width) in [(1024, 96), (96, 1024)] {
        let (weights, directions) = (sample_values(1, 2 * row_count), sample_values(2, 2 * width));
        let mut values = sample_values(3, row_count * width);
        for (row, weights) in values.chunks_mut(width).zip(weights.chunks(2)) {
            for (value, direction) in row.iter_mut().zip(directions.chunks(2)) {
                *value = 0.1 * *value + weights[0] * direction[0] + weights[1] * direction[1];
            }
        }
        let [(rate, error), (fixed_rate, fixed_error)] =
            [(RowCoding::Whitened, 4), (RowCoding::Fixed, 5)].map(|(coding, bits)| {
                let (rate, errors) = measure_round_trip(&values, width, coding, bits);
                (rate, errors.iter().sum::<f64>())
            });
        assert!(rate < fixed_rate && error < 0.5 * fixed_error, "{rate}, {error} against {fixed_rate}, {fixed_error}");
    }
}

#[test]
fn give_same_values_for_any_thread_count_and_beside_a_token_column() {
    // The shapes have several tasks in every parallel loop, two groups, and several frames.
    for (row_count, width) in [(1100, 530), (530, 1100)] {
        let (plain_model, channels) = (create_model(width), sample_values(1, row_count * width));
        let model = ModelConfig { document_separator: Some(0), ..plain_model.clone() };
        let tokens = Vec::from_iter((0..row_count as u32).map(|index| index % 3));
        let compute_round_trip = |model, values: &[f32]| {
            let codec = create_codec(model, RowCoding::Whitened, 6);
            codec.decode(&codec.encode(values), row_count).unwrap()
        };
        let rows = model.append_token_column(Buffer::copy_from(&channels), &tokens);
        let expected = model.append_token_column(compute_round_trip(&plain_model, &channels), &tokens);
        assert!(model.has_token_column() && compute_round_trip(&model, &rows) == expected);
        assert_same_result(|| compute_round_trip(&model, &rows));
    }
}

#[test]
fn refuse_non_finite_values_and_other_lengths() {
    let model = create_model(8);
    let codec = create_codec(&model, RowCoding::Whitened, 5);
    let mut values = sample_values(1, 32);
    let bytes = codec.encode(&values);
    assert!([3, 5].iter().all(|&row_count| codec.decode(&bytes, row_count).is_err()));
    assert!((0..bytes.len()).all(|length| codec.decode(&bytes[..length], 4).is_err()));
    assert!(codec.decode(&[&i16::MAX.to_le_bytes(), &bytes[2..]].concat(), 4).is_err());
    for invalid_value in [f32::NAN, f32::INFINITY] {
        values[9] = invalid_value;
        assert!(codec.decode(&codec.encode(&values), 4).is_err());
    }
}

#[test]
fn transmit_token_ids_exactly_and_refuse_unknown_ones() {
    let model = ModelConfig { vocabulary_size: 1 << 20, ..create_narrow_config(BoundaryKind::TokenFeatures) };
    for coding in [RowCoding::Fixed, RowCoding::Whitened] {
        let (codec, mut values) = (create_codec(&model, coding, 2), sample_values(1, 26));
        (values[12], values[25]) = (7.0, 1_048_575.0);
        let decoded = codec.decode(&codec.encode(&values), 2).unwrap();
        assert_eq!((decoded[12], decoded[25]), (values[12], values[25]));
        values[25] += 1.0;
        let error = codec.decode(&codec.encode(&values), 2).unwrap_err();
        assert!(error.to_string().contains("1048576"), "{error}");
    }
}

#[test]
fn transmit_only_the_positions_of_separators_in_one_bit_a_row() {
    let (tokens, channels) = ([5, 0, 1, 5, 5, 9, 0, 2, 7, 0, 5], sample_values(1, 11 * 12));
    for separator in [0, 5] {
        let plain_model = create_narrow_config(BoundaryKind::Skip);
        let model = ModelConfig { document_separator: Some(separator), ..plain_model.clone() };
        let values = model.append_token_column(Buffer::copy_from(&channels), &tokens);
        let list_tokens = |rows: &[f32]| Vec::from_iter(model.split_token_column(rows).filter_map(|row| row.1));
        let placeholder = u32::from(separator == 0);
        assert_eq!(list_tokens(&values), tokens.map(|token| if token == separator { token } else { placeholder }));
        let codec = create_codec(&model, RowCoding::Fixed, 8);
        let bytes = codec.encode(&values);
        assert_eq!(bytes.len(), create_codec(&plain_model, RowCoding::Fixed, 8).encode(&channels).len() + 2);
        assert_eq!(list_tokens(&codec.decode(&bytes, 11).unwrap()), list_tokens(&values));
        assert!((0..bytes.len()).all(|length| codec.decode(&bytes[..length], 11).is_err()));
    }
}

#[test]
fn stay_within_two_percent_with_rotation() {
    let (activation_bits, gradient_bits, row_coding) = (6, 5, RowCoding::Whitened);
    let codec = CodecConfig { activation_bits, gradient_bits, row_coding, ..CodecConfig::UNCOMPRESSED };
    let emulation = ClusterEmulation { codec, rotation_step_count: 7, ..ClusterEmulation::default() };
    // The loss of one run varies by over 1%, so this sums eight.
    let [actual, expected] = [emulation, ClusterEmulation::default()].map(|emulation| {
        let (model, optimizer) = (create_narrow_config(BoundaryKind::Skip), OptimizerConfig::default());
        let compute_final_loss = |seed| {
            let trainer = ReferenceTrainer::new(&model, &optimizer, seed, 40).unwrap();
            run_steps(&mut trainer.with_emulation(emulation.clone()).unwrap(), 40)[39]
        };
        (0..8).map(compute_final_loss).sum::<f64>()
    });
    assert!(actual != expected && actual < 1.02 * expected, "loss is {actual} against {expected}");
}

proptest! {
    /// Few distinct values give zero, constant and repeated rows.
    #[test]
    fn bound_error_of_degenerate_matrices(
        values in prop::collection::vec(prop::sample::select(&[0.0f32, 0.0, 1.0, -1e-12, 1e-41, 3e4][..]), 1..5),
        row_count in 1..40usize,
        width in 1..40usize,
    ) {
        let (model, values) = (create_model(width), Vec::from_iter(values.into_iter().cycle().take(row_count * width)));
        let codec = create_codec(&model, RowCoding::Whitened, 8);
        let decoded = codec.decode(&codec.encode(&values), row_count).unwrap();
        let tolerance = 0.05 * values.iter().fold(1e-30, |maximum, value| value.abs().max(maximum));
        prop_assert!(decoded.iter().zip(&values).all(|(decoded, value)| (decoded - value).abs() <= tolerance));
    }

    #[test]
    fn decode_corrupted_bytes_to_finite_values_or_an_error(index: prop::sample::Index, byte: u8) {
        let model = create_model(20);
        let codec = create_codec(&model, RowCoding::Whitened, 6);
        for row_count in [3, 50] {
            let mut bytes = codec.encode(&sample_values(1, 20 * row_count));
            *index.get_mut(&mut bytes) = byte;
            if let Ok(values) = codec.decode(&bytes, row_count) {
                prop_assert!(values.len() == 20 * row_count && values.iter().all(|value| value.is_finite()));
            }
        }
    }
}
