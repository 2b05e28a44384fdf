//! Every product has the bits of the scalar multiply-add chain, on every instruction set and thread count.

use shapeshift_kernels::{
    Buffer, InstructionSet, MatrixView, MatrixViewMut, OperandSide, PackedMatrix, Precision, QuantizedMatrix, Scalar,
    WriteMode, has_quantized_products, multiply_add_matrices, multiply_by_transpose, multiply_matrices,
    multiply_packed, multiply_quantized, multiply_with_precision, run_on_instruction_set, run_vectorized,
};

/// Rows, depth and columns: empty, tiny and ragged shapes, several blocks in each dimension, and one parallel shape.
const SHAPES: [[usize; 3]; 13] = [
    [0, 3, 4],
    [3, 0, 4],
    [1, 1, 1],
    [1, 1100, 70],
    [4, 8, 8],
    [7, 5, 17],
    [9, 33, 48],
    [37, 127, 95],
    [128, 128, 352],
    [530, 21, 40],
    [2100, 9, 33],
    [19, 2051, 290],
    [250, 1030, 270],
];
/// Extra elements in each row, which no kernel may read into its result or overwrite.
const ROW_PADDING: usize = 3;

trait TestScalar: Scalar + From<f32> + Into<f64> {
    fn multiply_add(self, factor: Self, addend: Self) -> Self;
}

impl TestScalar for f32 {
    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        self.mul_add(factor, addend)
    }
}

impl TestScalar for f64 {
    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        self.mul_add(factor, addend)
    }
}

/// A pseudorandom matrix with padded rows, stored as it is or transposed.
#[derive(Clone)]
struct TestMatrix<T> {
    values: Vec<T>,
    stored_shape: [usize; 2],
    is_transposed: bool,
}

impl<T: TestScalar> TestMatrix<T> {
    fn generate(row_count: usize, column_count: usize, is_transposed: bool, mut state: u64) -> Self {
        let stored_shape = if is_transposed { [column_count, row_count] } else { [row_count, column_count] };
        let generate_value = |_| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            T::from((state >> 40) as f32 / (1 << 23) as f32 - 1.0)
        };
        let values = (0..stored_shape[0] * (stored_shape[1] + ROW_PADDING)).map(generate_value).collect();
        Self { values, stored_shape, is_transposed }
    }

    fn get_view(&self) -> MatrixView<'_, T> {
        let [row_count, column_count] = self.stored_shape;
        let view = MatrixView::with_stride(&self.values, row_count, column_count, column_count + ROW_PADDING);
        if self.is_transposed { view.transpose() } else { view }
    }

    /// Returns a copy of the matrix after `operation` has written to it.
    fn compute_copy(&self, operation: impl FnOnce(MatrixViewMut<T>)) -> Self {
        let (mut copy, [row_count, column_count]) = (self.clone(), self.stored_shape);
        operation(MatrixViewMut::with_stride(&mut copy.values, row_count, column_count, column_count + ROW_PADDING));
        copy
    }

    #[inline(always)]
    fn get_index(&self, row: usize, column: usize) -> usize {
        let (row, column) = if self.is_transposed { (column, row) } else { (row, column) };
        row * (self.stored_shape[1] + ROW_PADDING) + column
    }

    fn has_bits_of(&self, other: &Self) -> bool {
        self.values.iter().zip(&other.values).all(|(&left, &right)| left.into().to_bits() == right.into().to_bits())
    }

    /// Returns the result of writing `left * right` to this matrix, from scalar chains.
    fn compute_expected(&self, left: &Self, right: &Self, mode: WriteMode) -> Self {
        let mut expected = self.clone();
        run_vectorized(
            #[inline(always)]
            || {
                for row in 0..self.stored_shape[0] {
                    let sums = &mut expected.values[self.get_index(row, 0)..][..self.stored_shape[1]];
                    if mode == WriteMode::Overwrite {
                        sums.fill(T::default());
                    }
                    for step in 0..left.get_view().get_column_count() {
                        let factor = left.values[left.get_index(row, step)];
                        for (column, sum) in sums.iter_mut().enumerate() {
                            *sum = factor.multiply_add(right.values[right.get_index(step, column)], *sum);
                        }
                    }
                }
            },
        );
        expected
    }
}

/// Lists the output, left and right matrices for every shape and transposition, with alternating modes.
fn list_cases<T: TestScalar>() -> impl Iterator<Item = ([TestMatrix<T>; 3], WriteMode)> {
    SHAPES.into_iter().enumerate().flat_map(|(shape_index, [row_count, depth, column_count])| {
        (0..4).map(move |variant| {
            let matrices = [
                TestMatrix::generate(row_count, column_count, false, 1),
                TestMatrix::generate(row_count, depth, variant & 1 == 1, 2),
                TestMatrix::generate(depth, column_count, variant & 2 == 2, 3),
            ];
            (matrices, if (shape_index + variant / 2) % 2 == 0 { WriteMode::Add } else { WriteMode::Overwrite })
        })
    })
}

fn assert_bits_on_all_paths<T: TestScalar>(expected: &TestMatrix<T>, compute: impl Fn() -> TestMatrix<T> + Sync) {
    for instruction_set in InstructionSet::list_supported() {
        for thread_count in [1, 3] {
            assert!(
                run_on_instruction_set(instruction_set, thread_count, &compute).has_bits_of(expected),
                "output {:?} differs on {instruction_set:?} with thread_count {thread_count}",
                expected.stored_shape
            );
        }
    }
}

fn check_general_products<T: TestScalar>() {
    for ([output, left, right], mode) in list_cases::<T>() {
        let multiply = if mode == WriteMode::Add { multiply_add_matrices } else { multiply_matrices };
        assert_bits_on_all_paths(&output.compute_expected(&left, &right, mode), || {
            output.compute_copy(|output| multiply(output, left.get_view(), right.get_view()))
        });
    }
}

#[test]
fn f32_products_match_the_scalar_chain() {
    check_general_products::<f32>();
}

#[test]
fn f64_products_match_the_scalar_chain() {
    check_general_products::<f64>();
}

#[test]
fn packed_products_match_the_scalar_chain() {
    for ([output, left, right], mode) in list_cases::<f32>().filter(|([_, left, _], _)| !left.is_transposed) {
        assert_bits_on_all_paths(&output.compute_expected(&left, &right, mode), || {
            let packed = PackedMatrix::new(right.get_view(), Precision::EXACT);
            output.compute_copy(|output| multiply_packed(output, left.get_view(), &packed, mode))
        });
    }
}

fn check_symmetric_products<T: TestScalar>() {
    for (size, depth, is_transposed) in
        [(1, 4, false), (45, 7, true), (128, 352, false), (270, 1030, true), (2070, 3, false)]
    {
        let matrix = TestMatrix::<T>::generate(size, depth, is_transposed, 4);
        let transposed = TestMatrix { is_transposed: !is_transposed, ..matrix.clone() };
        let output = TestMatrix::generate(size, size, false, 5);
        assert_bits_on_all_paths(&output.compute_expected(&matrix, &transposed, WriteMode::Overwrite), || {
            output.compute_copy(|output| multiply_by_transpose(output, matrix.get_view()))
        });
    }
}

#[test]
fn symmetric_products_match_the_scalar_chain() {
    check_symmetric_products::<f32>();
    check_symmetric_products::<f64>();
}

/// On a CPU without bf16 this checks the f32 fallback.
#[test]
fn bf16_products_match_products_of_rounded_operands() {
    let precision = Precision::select_bf16();
    let round_matrix = |matrix: &TestMatrix<f32>| {
        let mut rounded = matrix.clone();
        for value in rounded.values.iter_mut().filter(|_| precision.is_bf16()) {
            *value = f32::from_bits((value.to_bits() + 0x7fff + (value.to_bits() >> 16 & 1)) & 0xffff_0000);
        }
        rounded
    };
    for ([output, left, right], mode) in list_cases::<f32>() {
        let expected = output.compute_expected(&round_matrix(&left), &round_matrix(&right), mode);
        let (left, right) = (left.get_view(), right.get_view());
        let actual = output.compute_copy(|output| multiply_with_precision(output, left, right, mode, precision));
        for (actual, expected) in actual.values.iter().zip(&expected.values) {
            assert!((actual - expected).abs() < 3e-4, "{actual} != {expected} in {:?}", output.stored_shape);
        }
        let packed = PackedMatrix::new(right, precision);
        assert!(output.compute_copy(|output| multiply_packed(output, left, &packed, mode)).has_bits_of(&actual));
    }
}

fn quantize_operands(left: &TestMatrix<f32>, right: &TestMatrix<f32>) -> [QuantizedMatrix; 2] {
    [(left, OperandSide::Left), (right, OperandSide::Right)]
        .map(|(matrix, side)| QuantizedMatrix::new(matrix.get_view(), side, Buffer::allocate))
}

#[test]
fn int8_products_are_within_their_rounding_error_and_equal_on_all_paths() {
    for ([output, left, right], mode) in list_cases::<f32>().filter(|_| has_quantized_products()) {
        let expected = output.compute_expected(&left, &right, mode).compute_expected(&left, &right, WriteMode::Add);
        let [actual, parallel] =
            [(InstructionSet::Avx2, 1), (InstructionSet::get_current(), 3)].map(|(instruction_set, thread_count)| {
                run_on_instruction_set(instruction_set, thread_count, || {
                    let operands = quantize_operands(&left, &right);
                    output.compute_copy(|output| multiply_quantized(output, &[operands.each_ref(); 2], mode))
                })
            });
        assert!(actual.has_bits_of(&parallel));
        // Seven standard deviations, for two equal terms of operands that are uniform between -1 and 1.
        let max_error = 0.026 * (left.get_view().get_column_count() as f32).sqrt();
        for (actual, expected) in actual.values.iter().zip(&expected.values) {
            assert!((actual - expected).abs() <= max_error, "{actual} != {expected} in {:?}", output.stored_shape);
        }
    }
}

#[test]
fn int8_products_confine_extreme_values_to_their_row() {
    for is_transposed in [false, true].into_iter().filter(|_| has_quantized_products()) {
        let row_values = [0.0, 1e-40, 1e-20, 1e20, f32::INFINITY, f32::NAN];
        let (mut left, mut right) =
            (TestMatrix::generate(6, 300, is_transposed, 1), TestMatrix::generate(300, 1, false, 2));
        let stride = left.stored_shape[1] + ROW_PADDING;
        for (index, value) in left.values.iter_mut().enumerate() {
            *value = *row_values.get(if is_transposed { index % stride } else { index / stride }).unwrap_or(&f32::NAN);
        }
        right.values.fill(1.0 / 300.0);
        let (operands, mut means) = (quantize_operands(&left, &right), [1.0; 6]);
        multiply_quantized(MatrixViewMut::new(&mut means, 6, 1), &[operands.each_ref()], WriteMode::Overwrite);
        for (mean, expected) in means.into_iter().zip(row_values) {
            let is_close = (mean - expected).abs() <= 1e-5 * expected + 1e-39;
            assert!(if expected.is_finite() { is_close } else { !mean.is_finite() }, "{mean}, expected {expected}");
        }
    }
}

#[test]
#[should_panic(expected = "cannot multiply 2 x 3 by (2, 3)")]
fn mismatched_shapes_panic() {
    let matrix = MatrixView::new(&[0.0f32; 6], 2, 3);
    multiply_matrices(MatrixViewMut::new(&mut [0.0; 6], 2, 3), matrix, matrix);
}

#[test]
#[should_panic(expected = "does not fit in 5 values")]
fn view_of_a_short_slice_panics() {
    MatrixView::new(&[0.0f32; 5], 2, 3);
}
