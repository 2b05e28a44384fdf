//! Accuracy of the wire formats, and their handling of malformed input.

use proptest::collection::vec;
use proptest::prelude::*;
use shapeshift_model::{
    CodecConfig, GradientCodec, ModelError, OptimizerConfig, Seed, StageState, decode_rows, encode_rows,
    get_encoded_byte_count,
};

use crate::fixtures::{compute_max_difference, create_config, create_gradient};

const BIT_WIDTHS: &[u8] = &[2, 3, 4, 5, 6, 7, 8, 16, 32];

fn create_stage(reduction_bits: u8) -> (StageState, CodecConfig, GradientCodec) {
    let config = CodecConfig { reduction_bits, ..CodecConfig::default() };
    let state = StageState::initialize(&create_config(), 0, &Seed::from_bytes([1; 32]));
    (state, config, GradientCodec::new(&create_config(), 0, &config))
}

proptest! {
    #[test]
    fn bound_error_by_half_step(
        bits in prop::sample::select(BIT_WIDTHS),
        row_width in 1usize..100,
        exponent in -80..100,
        samples in vec(-1.0f32..1.0, 300),
    ) {
        let values = Vec::from_iter(samples[..3 * row_width].iter().map(|sample| sample * 2f32.powi(exponent)));
        let decoded = decode_rows(&encode_rows(&values, row_width, bits), 3, row_width, bits).unwrap();
        for (row, decoded_row) in values.chunks(row_width).zip(decoded.chunks(row_width)) {
            let step = compute_max_difference(row, &vec![0.0; row_width]) / (2f32.powi(i32::from(bits) - 1) - 1.0);
            prop_assert!(compute_max_difference(row, decoded_row) <= 0.51 * step);
        }
    }

    #[test]
    fn decode_arbitrary_rows_to_finite_values_or_error(
        bits in prop_oneof![prop::sample::select(BIT_WIDTHS), 0u8..40],
        row_count in prop_oneof![4 => 0usize..4, 1 => any::<usize>()],
        row_width in 0usize..70,
        bytes in vec(prop_oneof![any::<u8>(), Just(0x7f), Just(0xff)], 1200),
    ) {
        let length = get_encoded_byte_count(row_count, row_width, bits).min(bytes.len());
        if let Ok(values) = decode_rows(&bytes[..length], row_count, row_width, bits) {
            prop_assert_eq!(values.len(), row_count * row_width);
            prop_assert!(values.iter().all(|value| value.is_finite()));
            prop_assert!(decode_rows(&bytes[..length + 1], row_count, row_width, bits).is_err());
        }
    }

    #[test]
    fn keep_state_finite_for_any_accepted_gradient(
        bits in prop::sample::select(BIT_WIDTHS),
        pattern in vec(prop_oneof![8 => any::<u8>(), 1 => Just(0)], 1..40),
    ) {
        let (state, config, codec) = create_stage(bits);
        let blocks = 0..codec.get_block_count();
        let bytes = Vec::from_iter(pattern.into_iter().cycle().take(codec.get_byte_count(blocks.clone())));
        let result = state.apply_update(&OptimizerConfig::default(), &config, 1.0, &bytes);
        prop_assert_eq!(result.is_ok(), codec.validate(&bytes, blocks.clone()).is_ok());
        if let Ok(updated) = result {
            prop_assert!(StageState::from_safetensors(&create_config(), 0, &updated.to_safetensors(1, 0)).is_ok());
            prop_assert!(compute_max_difference(updated.get_weights().as_slice(), state.get_weights().as_slice()) < 9.0);
        }
        if let Ok(sum) = codec.reduce(&[&bytes, &bytes], blocks.clone()) {
            prop_assert!(codec.validate(&sum, blocks).is_ok());
        }
    }
}

#[test]
fn refuse_non_finite_rows() {
    for &bits in BIT_WIDTHS {
        for (value, index) in [(f32::NAN, 0), (f32::INFINITY, 31), (f32::NEG_INFINITY, 39), (-f32::NAN, 39)] {
            let mut values = [1.0; 40];
            values[index] = value;
            let result = decode_rows(&encode_rows(&values, 40, bits), 1, 40, bits);
            assert!(matches!(result, Err(ModelError::NonFinite { .. })), "bits {bits}, value {value}");
        }
    }
}

#[test]
fn preserve_zero_rows() {
    for &bits in BIT_WIDTHS {
        assert_eq!(decode_rows(&encode_rows(&[0.0; 80], 40, bits), 2, 40, bits).unwrap(), [0.0; 80]);
    }
}

#[test]
fn reduce_shards_like_whole_gradient() {
    for &bits in BIT_WIDTHS {
        let (state, _, codec) = create_stage(bits);
        let gradients = [0, 1, 2].map(|seed| create_gradient(&state, seed));
        let reduce_blocks = |blocks: std::ops::Range<usize>| {
            let contributions = gradients.each_ref().map(|gradient| codec.encode(gradient, blocks.clone()));
            codec.reduce(&contributions.each_ref().map(Vec::as_slice), blocks).unwrap()
        };
        let block_count = codec.get_block_count();
        let whole = reduce_blocks(0..block_count);
        assert_eq!([0..1, 1..1, 1..40, 40..block_count].map(reduce_blocks).concat(), whole);

        let actual = codec.decode(&whole).unwrap();
        let sums = (0..actual.len()).map(|index| gradients.iter().map(|gradient| gradient.as_slice()[index]).sum());
        let tolerance = 3.1 / (2f32.powi(i32::from(bits) - 1) - 1.0);
        assert!(compute_max_difference(&actual, &Vec::from_iter(sums)) <= tolerance, "bits {bits}");
    }
}

#[test]
fn refuse_wrong_lengths_and_ranges() {
    let (state, config, codec) = create_stage(8);
    let bytes = codec.encode(&create_gradient(&state, 0), 0..2);
    assert!(codec.validate(&bytes, 0..2).is_ok());
    assert!(codec.validate(&bytes, 0..3).is_err());
    assert!(codec.validate(&bytes, usize::MAX - 2..usize::MAX).is_err());
    assert!(codec.reduce(&[&bytes, &bytes[1..]], 0..2).is_err());
    assert!(state.apply_update(&OptimizerConfig::default(), &config, 1.0, &bytes).is_err());
    let error = CodecConfig { gradient_bits: 9, ..config }.validate().unwrap_err();
    assert!(error.to_string().contains("codec.gradient_bits = 9"), "{error}");
}
