//! Row-wise and element-wise kernels on contiguous tensors. In f32, the forward ones have the CPU's bits.

use crate::ElementType;
use crate::context::{Arguments, Context};
use crate::shaders::{CROSS_ENTROPY, Kernel, NORM, NORM_GRADIENT, Program, ROPE, SWIGLU};
use crate::tensor::Tensor;

/// The partial sums of the CPU's reductions.
const EXACT_LANE_COUNT: usize = 16;

impl Context {
    /// Launches one workgroup for each row.
    pub(super) fn launch_rows(
        &self,
        kernel: &'static Kernel,
        element_type: ElementType,
        row_count: usize,
        arguments: Arguments,
    ) {
        let workgroup_size = if self.is_exact(element_type) || self.is_software() { EXACT_LANE_COUNT } else { 256 };
        let program =
            Program { workgroup_size, shared_vector_count: workgroup_size / 4, ..Program::new(kernel, element_type) };
        self.launch_invocations(&program, row_count * workgroup_size, arguments);
    }

    /// Returns the RMSNorm of an f32 `input` in `output_type`, and each row's factor.
    pub fn compute_rms_norm(&self, input: &Tensor, epsilon: f32, output_type: ElementType) -> [Tensor; 2] {
        assert_eq!(input.element_type, ElementType::F32);
        let output = self.allocate_tensor(output_type, input.get_shape());
        let scales = self.allocate_tensor(ElementType::F32, [input.row_count, 1]);
        let tensors = &[input, &output, &scales].map(Some);
        self.launch_rows(
            &NORM,
            output_type,
            input.row_count,
            Arguments { tensors, integers: &input.get_shape(), float: epsilon },
        );
        [output, scales]
    }

    /// Replaces the f32 `gradient` at the output of [`Self::compute_rms_norm`] with that at its input plus `addend`.
    /// Returns a copy in the type of `normalized`.
    pub fn backpropagate_rms_norm(
        &self,
        gradient: &Tensor,
        [normalized, scales]: [&Tensor; 2],
        addend: Option<&Tensor>,
    ) -> Tensor {
        let shape = normalized.get_shape();
        assert!(addend.iter().chain([&gradient]).all(|tensor| tensor.get_shape() == shape));
        let rounded = self.allocate_tensor(normalized.element_type, shape);
        let tensors = &[Some(gradient), Some(normalized), Some(scales), addend, Some(&rounded)];
        self.launch_rows(
            &NORM_GRADIENT,
            rounded.element_type,
            shape[0],
            Arguments { tensors, integers: &shape, float: 0.0 },
        );
        rounded
    }

    /// Writes the cross-entropy of each row of f32 `logits` to `losses`, and the gradient of `weight` times it.
    pub fn compute_cross_entropy(&self, tensors @ [logits, _targets, _losses, gradient]: [&Tensor; 4], weight: f32) {
        assert!(tensors.iter().all(|tensor| tensor.row_count == logits.row_count));
        assert_eq!(logits.column_count, gradient.column_count);
        let arguments = Arguments { tensors: &tensors.map(Some), integers: &logits.get_shape(), float: weight };
        self.launch_rows(&CROSS_ENTROPY, gradient.element_type, logits.row_count, arguments);
    }

    /// See `swiglu.comp`.
    pub fn launch_swiglu(&self, tensors @ [hidden, _gate, _up]: [&Tensor; 3], is_backward: bool) {
        let (shape, element_type) = (hidden.get_shape(), hidden.element_type);
        assert!(tensors.iter().all(|tensor| tensor.get_shape() == shape && tensor.element_type == element_type));
        let vector_count = hidden.get_element_count().div_ceil(element_type.get_vector_length());
        let program = Program { constants: vec![is_backward.into()], ..Program::new(&SWIGLU, element_type) };
        let arguments = Arguments { tensors: &tensors.map(Some), integers: &[vector_count], float: 0.0 };
        self.launch_invocations(&program, vector_count, arguments);
    }

    /// Row `i` takes row `i` of `table`, modulo its length, which holds the cosines and then the sines for one head.
    pub fn rotate_rows(&self, table: &Tensor, rows: &Tensor, is_inverse: bool) {
        assert!(rows.column_count.is_multiple_of(table.column_count));
        let (pair_count, head_width) = (rows.get_element_count() / 2, table.column_count);
        let integers =
            &[pair_count, rows.column_count / head_width, head_width / 2, table.row_count, is_inverse.into()];
        let arguments = Arguments { tensors: &[Some(rows), Some(table)], integers, float: 0.0 };
        self.launch_invocations(&Program::new(&ROPE, rows.element_type), pair_count, arguments);
    }
}
