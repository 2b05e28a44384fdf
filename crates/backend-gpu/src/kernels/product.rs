//! Matrix products: on matrix units for 16-bit operands, and with the CPU's bits for f32.

use super::count_block_vectors;
use crate::context::{Arguments, Context};
use crate::driver::MAX_SUBMITTED_OPERATION_COUNT;
use crate::shaders::{PRODUCT, Program};
use crate::tensor::{Tensor, list_chunks};
use crate::{ElementType, MatrixUnits};

/// A multiple of every block size.
const SPLIT_ALIGNMENT: usize = 256;

#[derive(Clone, Copy, Debug)]
pub enum OutputMode {
    /// The output is f32 or has the operands' type.
    Overwrite,
    /// Adds `factor` times the finished sums to an f32 output.
    Add { factor: f32 },
    /// Each chain starts from the value of an f32 output.
    ContinueChains,
}

/// See the constants of `product.comp`.
struct Blocking {
    block_shape: [usize; 2],
    block_depth: usize,
    tile_counts: [usize; 2],
    buffer_count: usize,
}

impl Context {
    /// The sizes for hardware were the fastest on an H200 (`journal/gpu-backend.md`).
    fn select_blocking(&self, tile_size: usize, output: &Tensor) -> Blocking {
        let (block_shape, block_depth, tile_counts, buffer_count) = match (tile_size, self.is_software()) {
            (4, true) => ([32, 32], 4, [1, 1], 2),
            (4, false) if output.row_count <= 64 => ([16, 32], 32, [1, 1], 2),
            (4, false) if self.properties.shared_memory_bytes < 40 << 10 => ([128, 128], 16, [2, 2], 1),
            (4, false) => ([128, 128], 16, [2, 2], 2),
            (16, _) => ([128, 256], 32, [4, 4], 1),
            _ => ([32, 32], 8, [2, 2], 1),
        };
        Blocking { block_shape, block_depth, tile_counts, buffer_count }
    }

    /// Returns `left * right` in `output_type`.
    pub fn compute_product(&self, left: &Tensor, right: &Tensor, output_type: ElementType) -> Tensor {
        let output = self.allocate_tensor(output_type, [left.row_count, right.column_count]);
        self.multiply_tensors(&output, left, right, OutputMode::Overwrite);
        output
    }

    /// Writes `left * right` to the row-major `output`.
    pub fn multiply_tensors(&self, output: &Tensor, left: &Tensor, right: &Tensor, mode: OutputMode) {
        self.launch_product([output, left, right], mode, false);
    }

    /// Like [`Self::multiply_tensors`], but leaves arbitrary values above the diagonal.
    pub fn multiply_lower_triangle(&self, output: &Tensor, left: &Tensor, right: &Tensor, mode: OutputMode) {
        self.launch_product([output, left, right], mode, true);
    }

    /// Divides the output's longer dimension, so that the parts can be submitted separately.
    pub fn launch_halves(&self, [output, left, right]: [&Tensor; 3], mode: OutputMode) {
        let length = output.row_count.max(output.column_count);
        for part in list_chunks(length, length.div_ceil(2).next_multiple_of(SPLIT_ALIGNMENT)) {
            if length == output.row_count {
                self.multiply_tensors(&output.select_rows(part.clone()), &left.select_rows(part), right, mode);
            } else {
                self.multiply_tensors(&output.select_columns(part.clone()), left, &right.select_columns(part), mode);
            }
        }
    }

    fn launch_product(&self, operands: [&Tensor; 3], mode: OutputMode, skips_upper_triangle: bool) {
        let [output, left, right] = operands;
        let ([row_count, column_count], depth, element_type) =
            (output.get_shape(), left.column_count, left.element_type);
        assert_eq!(
            (left.row_count, right.get_shape(), right.element_type),
            (row_count, [depth, column_count], element_type)
        );
        assert!(!output.is_transposed() && depth > 0);
        let mut is_launched = false;
        self.launch_kernel(PRODUCT.name, operands, |driver| {
            driver.launch_library_product(operands, mode).inspect(|_| is_launched = true).unwrap_or(Ok(()))
        });
        if is_launched {
            return;
        }
        let operation_count = element_type.count_f32_operations(row_count * column_count * depth);
        if operation_count > MAX_SUBMITTED_OPERATION_COUNT && row_count.max(column_count) > SPLIT_ALIGNMENT {
            return self.launch_halves(operands, mode);
        }
        let MatrixUnits { tile_size, group_size, .. } = self.get_tile_format(element_type);
        let Blocking { block_shape: [height, width], block_depth, tile_counts, buffer_count } =
            self.select_blocking(tile_size, output);
        let is_aligned = operands.iter().all(|tensor| tensor.is_aligned());
        let has_whole_blocks = is_aligned && row_count % height + column_count % width + depth % block_depth == 0;
        let count_vectors = |tensor: &Tensor, row_count, column_count| match tensor.is_transposed() {
            true => count_block_vectors(element_type, column_count, row_count),
            false => count_block_vectors(element_type, row_count, column_count),
        };
        let (mode_index, factor) = match (mode, output.element_type) {
            (OutputMode::Overwrite, ElementType::F32) => (1, 1.0),
            (OutputMode::Overwrite, _) => (0, 1.0),
            (OutputMode::Add { factor }, ElementType::F32) => (2, factor),
            (OutputMode::ContinueChains, ElementType::F32) => (3, 1.0),
            (_, output_type) => panic!("{mode:?} does not apply to an output in {output_type:?}"),
        };
        let constants = [
            &[tile_size, group_size, is_aligned.into(), has_whole_blocks.into(), height, width, block_depth][..],
            &tile_counts,
            &[buffer_count, left.is_transposed().into(), right.is_transposed().into(), mode_index],
        ];
        let buffer_length = count_vectors(left, height, block_depth) + count_vectors(right, block_depth, width);
        let program = Program {
            workgroup_size: height * width / (tile_size * tile_size * tile_counts[0] * tile_counts[1]) * group_size,
            shared_vector_count: buffer_count * buffer_length,
            constants: constants.concat(),
            operation_count,
            ..Program::new(&PRODUCT, element_type)
        };
        let [output_stride, left_stride, right_stride] = operands.map(Tensor::get_major_stride);
        let integers =
            &[row_count, column_count, depth, left_stride, right_stride, output_stride, skips_upper_triangle.into()];
        let arguments = Arguments { tensors: &[left, right, output].map(Some), integers, float: factor };
        self.launch_grid(&program, [column_count.div_ceil(width), row_count.div_ceil(height)], arguments);
    }
}
