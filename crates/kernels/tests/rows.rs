//! The row kernels at extreme values, where a polynomial exponential or a masked lane could go wrong.

use shapeshift_kernels::{
    Buffer, InstructionSet, Precision, StoredValues, apply_swiglu, compute_cross_entropy, compute_dot_product,
    compute_rms_norm, run_on_instruction_set,
};

fn run_on_all_instruction_sets(test: impl Fn() + Sync) {
    InstructionSet::list_supported()
        .into_iter()
        .for_each(|instruction_set| run_on_instruction_set(instruction_set, 1, &test));
}

#[test]
fn swiglu_is_accurate_saturates_and_preserves_nan() {
    run_on_all_instruction_sets(|| {
        let gates: Vec<f32> = (-3000..3000).map(|index| index as f32 * 0.037).chain([1e20, -1e20, f32::NAN]).collect();
        let mut hidden = vec![0.0; gates.len()];
        apply_swiglu(&mut hidden, &gates, &vec![1.0; gates.len()]);
        assert!(hidden.pop().unwrap().is_nan());
        for (&actual, &gate) in hidden.iter().zip(&gates) {
            let expected = f64::from(gate) / (1.0 + f64::from(-gate).exp());
            assert!((f64::from(actual) - expected).abs() <= 5e-7 * expected.abs() + 1e-8, "silu({gate}) = {actual}");
        }
    });
}

#[test]
fn cross_entropy_handles_large_and_all_negative_logits() {
    run_on_all_instruction_sets(|| {
        let mut logits = [1000.0, 1000.0, -1000.0, -500.0, -500.0, -500.0];
        let loss = compute_cross_entropy(&mut logits, &[2, 0], 3, 6.0);
        assert!((loss - (2000.0 + 2f64.ln() + 3f64.ln())).abs() < 1e-6, "{loss}");
        assert_eq!(logits, [3.0, 3.0, -6.0, -4.0, 2.0, 2.0]);
    });
}

#[test]
fn reductions_cover_every_length() {
    run_on_all_instruction_sets(|| {
        let values: Vec<f32> = (1..=50).map(|value| value as f32).collect();
        for length in 0..=values.len() {
            let expected = length * (length + 1) * (2 * length + 1) / 6;
            assert_eq!(compute_dot_product(&values[..length], &values[..length]), expected as f32);
        }
    });
}

#[test]
fn rms_norm_keeps_a_zero_row_finite() {
    let (mut output, mut scales) = ([1.0; 6], [0.0; 2]);
    compute_rms_norm(&mut output, &mut scales, &[0.0, 0.0, 0.0, 3.0, -3.0, 3.0], 3, 16.0);
    assert_eq!((output, scales), ([0.0, 0.0, 0.0, 0.6, -0.6, 0.6], [0.25, 0.2]));
}

#[test]
fn stored_values_restore_every_length() {
    for precision in [Precision::EXACT, Precision::select_bf16()] {
        for length in 0..100 {
            // Integers below 256 are exact in bf16.
            let values: Vec<f32> = (0..length).map(|index| index as f32 - 50.0).collect();
            assert_eq!(
                *StoredValues::new(Buffer::copy_from(&values), precision, Buffer::allocate)
                    .into_buffer(Buffer::allocate),
                *values
            );
        }
    }
}
