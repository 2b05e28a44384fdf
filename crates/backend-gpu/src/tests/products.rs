//! Products and attention with the block sizes of hardware, and transfers.

use shapeshift_kernels::{
    AttentionInputs, MatrixView, MatrixViewMut, backpropagate_attention, compute_attention, multiply_add_matrices,
};

use super::*;
use crate::context::Context;
use crate::driver::STAGING_BYTE_COUNT;
use crate::kernels::OutputMode;
use crate::tensor::Tensor;
use crate::{DeviceKind, ElementType};

#[test]
fn continue_chains_with_cpu_bits_in_hardware_blocks() {
    let mut context = Context::open(&get_test_adapter()).unwrap();
    context.properties.kind = DeviceKind::Discrete;
    for (row_count, depth, column_count) in [(256, 48, 1280), (1100, 20, 132), (3, 70, 45)] {
        // The smaller scales make the sums and the left operand subnormal.
        for scale in [1.0, 0.5, 1e-37, 1e-41] {
            let generate = |count, scale: f32| {
                Vec::from_iter(generate_values(count, count as u64).iter().map(|value| scale * value))
            };
            let (left, right) = (generate(depth * row_count, scale), generate(depth * column_count, 0.1));
            let mut expected = generate(row_count * column_count, scale);
            let [output, left_tensor, right_tensor] =
                [(&expected, column_count), (&left, row_count), (&right, column_count)]
                    .map(|(values, width)| context.upload_values(values, width, ElementType::F32));
            let (left_tensor, mode) = (left_tensor.transpose(), OutputMode::ContinueChains);
            // The division that a product beyond one submission gets.
            if scale == 0.5 {
                context.launch_halves([&output, &left_tensor, &right_tensor], mode);
            } else {
                context.multiply_tensors(&output, &left_tensor, &right_tensor, mode);
            }
            multiply_add_matrices(
                MatrixViewMut::new(&mut expected, row_count, column_count),
                MatrixView::new(&left, depth, row_count).transpose(),
                MatrixView::new(&right, depth, column_count),
            );
            let actual = context.download_tensor(&output);
            context.finish_work().unwrap();
            let [actual, expected] = [&actual, &expected].map(|values| bytemuck::cast_slice::<_, u32>(values));
            assert!(actual == expected, "row_count {row_count}, scale {scale:e}");
        }
    }
}

#[test]
fn transfer_more_than_the_staging_memory() {
    let (context, values) =
        (Context::open(&get_test_adapter()).unwrap(), generate_values(STAGING_BYTE_COUNT / 4 + 77, 0));
    let tensors = [&values[..5], &values].map(|values| context.upload_values(values, 1, ElementType::F32));
    assert!(tensors.map(|tensor| context.download_tensor(&tensor)) == [&values[..5], &values]);
    context.finish_work().unwrap();
}

#[test]
fn match_cpu_attention_in_hardware_blocks() {
    let mut context = Context::open(&get_test_adapter()).unwrap();
    // A software driver takes minutes to compile the kernels for wide heads.
    let shapes = if context.is_software() { [(8, 150), (16, 256)] } else { [(64, 150), (128, 512)] };
    context.properties.kind = DeviceKind::Discrete;
    let operand_type = context.properties.get_operand_type();
    // The large scale exceeds the range of scores that one sweep can take. All inputs are exact in bf16.
    let cases = [
        (shapes[0], operand_type, 1.0),
        (shapes[1], operand_type, 1.0),
        (shapes[1], operand_type, 8.0),
        (shapes[0], ElementType::F32, 8.0),
    ];
    for ((head_width, sequence_length), operand_type, scale) in cases {
        let config = ModelConfig { width: 4 * head_width, sequence_length, ..create_regular_config() };
        let widths = [4, 2, 2, 4].map(|head_count| head_count * head_width);
        let mut inputs: [_; 4] =
            std::array::from_fn(|index| generate_values(2 * sequence_length * widths[index], index as u64));
        inputs.iter_mut().flatten().for_each(|value| *value = (*value * 64.0).round() / 64.0 * scale);
        let ([queries, keys, values, gradient], mut expected) = (&inputs, inputs.clone());
        let host_inputs =
            AttentionInputs { shape: config.get_attention_shape(), sequence_length, queries, keys, values };
        let [query_gradient, key_gradient, value_gradient, output] = &mut expected;
        compute_attention(output, host_inputs);
        backpropagate_attention([query_gradient, key_gradient, value_gradient], gradient, host_inputs);

        let upload = |index: usize| context.upload_values(&inputs[index], widths[index], operand_type);
        let [queries, keys, values, gradient] = &std::array::from_fn(upload);
        let documents = config.list_documents(&[], queries.row_count);
        let results = context.compute_attention(&config, &documents, [queries, keys, values]);
        let gradients =
            context.backpropagate_attention(&config, &documents, [queries, keys, values], results.each_ref(), gradient);
        let errors =
            Vec::from_iter(gradients.iter().chain(&results).zip(&expected).map(|(actual, expected)| {
                compute_relative_error(&download_rounded_tensor(&context, actual), expected)
            }));
        context.finish_work().unwrap();
        assert!(errors.iter().all(|error| *error < 3e-2), "head_width {head_width}: {errors:?}");
    }
}

/// Converts to f32 through a product with the identity.
fn download_rounded_tensor(context: &Context, tensor: &Tensor) -> Vec<f32> {
    let width = tensor.column_count;
    let identity = Vec::from_iter((0..width * width).map(|index| f32::from(index % (width + 1) == 0)));
    let identity = context.upload_values(&identity, width, tensor.element_type);
    context.download_tensor(&context.compute_product(tensor, &identity, ElementType::F32))
}
