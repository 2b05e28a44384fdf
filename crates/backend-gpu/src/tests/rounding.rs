//! Conversions to 16 bits round to nearest on every driver. Truncation would shrink every operand, and bias the gradients.

use super::*;
use crate::ElementType;
use crate::context::Context;

/// Returns the nearest number with `fraction_bit_count` bits of fraction, and the even one at a tie.
fn round_fraction(value: f32, fraction_bit_count: i32) -> f32 {
    let spacing = 2f64.powi(f64::from(value.abs()).log2().floor() as i32 - fraction_bit_count);
    ((f64::from(value) / spacing).round_ties_even() * spacing) as f32
}

#[test]
fn round_operands_to_nearest_with_ties_to_even() {
    let context = Context::open(&get_test_adapter()).unwrap();
    let has_f16 = context.properties.get_operand_type() == ElementType::F16;
    let formats = [(ElementType::Bf16, 7), (ElementType::F16, 10)];
    for &(element_type, fraction_bit_count) in &formats[..1 + usize::from(has_f16)] {
        let ties = (0..64).map(|index| 1.0 + (index as f32 + 0.5) / (1 << fraction_bit_count) as f32);
        let normal_values = generate_values(4096, 0).into_iter().map(|value| 100.0 * value + value.signum());
        let values = Vec::from_iter(normal_values.chain(ties));
        let round_values = |values: &[f32]| context.download_tensor(&context.upload_values(values, 1, element_type));
        let expected = Vec::from_iter(values.iter().map(|value| round_fraction(*value, fraction_bit_count)));
        assert!(round_values(&values) == expected, "{element_type:?}");

        let rounded =
            round_values(&[f32::MAX, f32::NEG_INFINITY, f32::from_bits(0x7fff_ffff), f32::from_bits(0x7f80_0001)]);
        assert_eq!(rounded[..2], [f32::INFINITY, f32::NEG_INFINITY], "{element_type:?}");
        assert!(rounded[2..].iter().all(|value| value.is_nan()), "{element_type:?}: {rounded:?}");
    }
    context.finish_work().unwrap();
}
