//! Copies, conversions and the embedding's lookup and gradient.

use crate::ElementType;
use crate::context::{Arguments, Context};
use crate::shaders::{COPY, EMBEDDING_GRADIENT, Program};
use crate::tensor::Tensor;

impl Context {
    fn launch_copy(&self, output: &Tensor, source: Option<&Tensor>, row_indices: Option<&Tensor>, is_mirror: bool) {
        let is_f32 = |tensor: &Tensor| tensor.element_type == ElementType::F32;
        let element_type = source.filter(|source| !is_f32(source)).unwrap_or(output).element_type;
        assert!(is_f32(output) || output.element_type == element_type);
        let source_strides = source.map_or([0; 2], |source| [source.row_stride, source.column_stride]);
        let flags = [is_mirror, source.is_some_and(is_f32), is_f32(output)].map(usize::from);
        let integers = [&output.get_shape()[..], &source_strides, &[output.row_stride, output.column_stride], &flags];
        let arguments =
            Arguments { tensors: &[source, Some(output), row_indices], integers: &integers.concat(), float: 0.0 };
        self.launch_invocations(&Program::new(&COPY, element_type), output.get_element_count(), arguments);
    }

    /// Copies `source`, and converts it to the type of `destination`.
    pub fn copy_tensor(&self, destination: &Tensor, source: &Tensor) {
        assert_eq!(destination.get_shape(), source.get_shape());
        self.launch_copy(destination, Some(source), None, false);
    }

    /// Returns `tensor` itself if it has `element_type`, and a rounded copy otherwise.
    pub fn round_tensor(&self, tensor: &Tensor, element_type: ElementType) -> Tensor {
        if tensor.element_type == element_type {
            return tensor.clone();
        }
        let copy = self.allocate_tensor(element_type, tensor.get_shape());
        self.copy_tensor(&copy, tensor);
        copy
    }

    pub fn fill_with_zeros(&self, tensor: &Tensor) {
        self.launch_copy(tensor, None, None, false);
    }

    pub fn allocate_zeros(&self, shape: [usize; 2]) -> Tensor {
        let tensor = self.allocate_tensor(ElementType::F32, shape);
        self.fill_with_zeros(&tensor);
        tensor
    }

    /// Copies the lower triangle of a square `matrix` over its upper triangle.
    pub fn mirror_lower_triangle(&self, matrix: &Tensor) {
        assert_eq!(matrix.row_count, matrix.column_count);
        self.launch_copy(matrix, Some(&matrix.transpose()), None, true);
    }

    /// Returns the rows of `source` at `row_indices`.
    pub fn gather_rows(&self, source: &Tensor, row_indices: &[u32]) -> Tensor {
        assert!(row_indices.iter().all(|index| (*index as usize) < source.row_count));
        let rows = self.allocate_tensor(ElementType::F32, [row_indices.len(), source.column_count]);
        self.launch_copy(&rows, Some(source), Some(&self.upload_integers(row_indices)), false);
        rows
    }

    /// Adds `factor` times each of the f32 `rows` to the row of `sums` at its index in `row_indices`.
    pub fn scatter_rows(&self, sums: &Tensor, row_indices: &[u32], rows: &Tensor, factor: f32) {
        assert!(row_indices.iter().all(|index| (*index as usize) < sums.row_count));
        assert_eq!(rows.get_shape(), [row_indices.len(), sums.column_count]);
        let mut entries = Vec::from_iter(row_indices.iter().zip(0..).map(|(index, row)| [*index, row]));
        entries.sort_unstable();
        let entries = self.upload_integers(entries.as_flattened());
        let arguments =
            Arguments { tensors: &[sums, rows, &entries].map(Some), integers: &rows.get_shape(), float: factor };
        self.launch_invocations(
            &Program::new(&EMBEDDING_GRADIENT, ElementType::F32),
            rows.get_element_count(),
            arguments,
        );
    }
}
