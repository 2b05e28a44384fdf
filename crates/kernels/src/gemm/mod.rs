//! Matrix products.

#[cfg(target_arch = "x86_64")]
pub(crate) mod bf16;
mod blocking;
mod microkernel;
mod packing;

use std::ops::Range;

use blocking::Product;
use microkernel::MicrokernelSet;
pub(crate) use packing::get_panel_width;
pub use packing::transpose_matrix;

use crate::dispatch::run_tasks;
use crate::{Allocator, Buffer, InstructionSet, MatrixView, MatrixViewMut};

/// Whether a product replaces its output or is added to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// Each chain starts from zero.
    Overwrite,
    /// Each chain starts from the output's value.
    Add,
}

/// The type to which a product rounds its f32 operands. Sums are always f32.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Precision {
    /// Set only on a CPU with AVX-512 BF16; the bf16 kernels rely on that.
    is_bf16: bool,
}

impl Precision {
    /// No rounding: the same bits on every CPU.
    pub const EXACT: Self = Self { is_bf16: false };

    /// Returns bf16 if the current instruction set has bf16 dot products, and [`Self::EXACT`] otherwise.
    pub fn select_bf16() -> Self {
        Self { is_bf16: InstructionSet::get_current() >= InstructionSet::Avx512Bf16 }
    }

    /// Returns whether operands are rounded to bf16.
    pub fn is_bf16(self) -> bool {
        self.is_bf16
    }

    /// Returns the number of microkernel steps for an inner dimension of `depth`.
    fn get_step_count(self, depth: usize) -> usize {
        if self.is_bf16 { depth.div_ceil(2) } else { depth }
    }
}

mod sealed {
    use super::*;

    /// The per-type entry points. They are not generic, so the kernels are compiled once, with this crate's profile.
    pub trait Element: Sized {
        fn compute_product(product: Product<Self>);
        fn mirror_lower_triangle(matrix: MatrixViewMut<Self>);
        fn get_microkernels(precision: Precision) -> &'static MicrokernelSet<Self>;
        fn pack_panels(source: MatrixView<Self>, precision: Precision, panels: &mut [Self]);
        /// Rounds contiguous rows to pairs. Only f32 products have a bf16 precision.
        fn pack_bf16_rows(_source: MatrixView<Self>, precision: Precision, _pairs: &mut [Self]) {
            unreachable!("{precision:?} does not apply to this element type or architecture");
        }
    }
}

/// An element type of the products: `f32` or `f64`.
pub trait Scalar: sealed::Element + Copy + Default + Send + Sync + 'static {}

impl Scalar for f32 {}
impl Scalar for f64 {}

impl sealed::Element for f32 {
    #[inline(never)]
    fn compute_product(product: Product<Self>) {
        product.compute();
    }

    #[inline(never)]
    fn mirror_lower_triangle(matrix: MatrixViewMut<Self>) {
        packing::mirror_lower_triangle(matrix);
    }

    fn get_microkernels(precision: Precision) -> &'static MicrokernelSet<Self> {
        microkernel::get_f32_microkernels(precision.is_bf16)
    }

    fn pack_panels(source: MatrixView<Self>, precision: Precision, panels: &mut [Self]) {
        match precision.is_bf16 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: a bf16 precision implies the CPU features.
            true => unsafe { bf16::pack_pair_panels(source, panels) },
            _ => packing::pack_panels(source, panels),
        }
    }

    #[cfg(target_arch = "x86_64")]
    fn pack_bf16_rows(source: MatrixView<Self>, precision: Precision, pairs: &mut [Self]) {
        assert!(precision.is_bf16);
        // SAFETY: a bf16 precision implies the CPU features.
        unsafe { bf16::pack_rows(source, pairs) }
    }
}

impl sealed::Element for f64 {
    #[inline(never)]
    fn compute_product(product: Product<Self>) {
        product.compute();
    }

    #[inline(never)]
    fn mirror_lower_triangle(matrix: MatrixViewMut<Self>) {
        packing::mirror_lower_triangle(matrix);
    }

    fn get_microkernels(_: Precision) -> &'static MicrokernelSet<Self> {
        microkernel::get_f64_microkernels()
    }

    fn pack_panels(source: MatrixView<Self>, _: Precision, panels: &mut [Self]) {
        packing::pack_panels(source, panels);
    }
}

/// A right operand that is packed once and multiplied many times.
pub struct PackedMatrix {
    panels: Buffer,
    panel_stride: usize,
    depth: usize,
    column_count: usize,
    precision: Precision,
}

impl PackedMatrix {
    /// Copies `matrix` into the microkernels' layout, rounded to `precision`.
    pub fn new(matrix: MatrixView<f32>, precision: Precision) -> Self {
        Self::with_allocator(matrix, precision, Buffer::allocate)
    }

    /// Like [`Self::new`], with memory from `allocate_buffer`.
    pub fn with_allocator(matrix: MatrixView<f32>, precision: Precision, allocate_buffer: Allocator) -> Self {
        /// The columns of one task: a multiple of the panel width that keeps source rows in runs of 1 KB.
        const TASK_COLUMN_COUNT: usize = 256;
        /// The multiply-adds that take as long as packing one element from memory.
        const WORK_PER_ELEMENT: usize = 32;
        let (depth, column_count) = (matrix.row_count, matrix.column_count);
        let panel_width = get_panel_width::<f32>();
        let panel_stride = precision.get_step_count(depth) * panel_width;
        let mut panels = allocate_buffer(column_count.div_ceil(panel_width) * panel_stride);
        let chunks = panels.chunks_mut((TASK_COLUMN_COUNT / panel_width * panel_stride).max(1));
        let tasks = (0..column_count).step_by(TASK_COLUMN_COUNT).zip(chunks).collect();
        run_tasks(tasks, depth * column_count * WORK_PER_ELEMENT, |(start, chunk)| {
            let columns = matrix.select_columns(start..column_count.min(start + TASK_COLUMN_COUNT));
            sealed::Element::pack_panels(columns, precision, chunk);
        });
        Self { panels, panel_stride, depth, column_count, precision }
    }

    /// Returns the panels. Panics unless they are in bf16 and have the given shape.
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn get_bf16_panels(&self, depth: usize, column_count: usize) -> &[f32] {
        assert_eq!((self.precision.is_bf16, self.depth, self.column_count), (true, depth, column_count));
        &self.panels
    }

    pub(crate) fn get_view(&self) -> PackedView<'_, f32> {
        let Self { panel_stride, depth, column_count, precision, .. } = *self;
        PackedView { values: &self.panels, panel_stride, depth, column_count, precision }
    }
}

/// Borrowed panels. `values` always covers whole panel rows for `depth` and `column_count`.
#[derive(Clone, Copy)]
pub(crate) struct PackedView<'a, T> {
    values: &'a [T],
    panel_stride: usize,
    depth: usize,
    column_count: usize,
    precision: Precision,
}

impl<'a> PackedView<'a, f32> {
    /// Views unrounded panels of `depth` rows each.
    pub(crate) fn new(values: &'a [f32], depth: usize, column_count: usize) -> Self {
        let panel_stride = depth * get_panel_width::<f32>();
        assert!(values.len() >= column_count.div_ceil(get_panel_width::<f32>()) * panel_stride);
        Self { values, panel_stride, depth, column_count, precision: Precision::EXACT }
    }

    /// Restricts unrounded panels to `rows`.
    pub(crate) fn select_rows(self, rows: Range<usize>) -> Self {
        assert!(!self.precision.is_bf16 && rows.end <= self.depth);
        Self { values: &self.values[rows.start * get_panel_width::<f32>()..], depth: rows.len(), ..self }
    }

    /// Selects the first `column_count` columns, which may include the last panel's padding.
    pub(crate) fn select_padded_columns(self, column_count: usize) -> Self {
        assert!(column_count <= self.column_count.next_multiple_of(get_panel_width::<f32>()));
        Self { column_count, ..self }
    }
}

/// The right operand of a product.
#[derive(Clone, Copy)]
pub(crate) enum RightOperand<'a, T> {
    View(MatrixView<'a, T>),
    Packed(PackedView<'a, T>),
}

impl RightOperand<'_, f32> {
    /// Restricts an unrounded operand to its first `row_count` rows.
    pub(crate) fn select_leading_rows(self, row_count: usize) -> Self {
        match self {
            Self::View(view) => Self::View(view.select_rows(0..row_count)),
            Self::Packed(packed) => Self::Packed(packed.select_rows(0..row_count)),
        }
    }
}

impl<T> RightOperand<'_, T> {
    fn get_shape(&self) -> (usize, usize) {
        match self {
            Self::View(view) => (view.row_count, view.column_count),
            Self::Packed(packed) => (packed.depth, packed.column_count),
        }
    }

    /// Restricts the operand to `columns`, which must start at a panel boundary.
    fn select_columns(self, columns: Range<usize>) -> Self {
        match self {
            Self::View(view) => Self::View(view.select_columns(columns)),
            Self::Packed(packed) => {
                let values = &packed.values[columns.start / get_panel_width::<T>() * packed.panel_stride..];
                Self::Packed(PackedView { values, column_count: columns.len(), ..packed })
            }
        }
    }
}

/// Computes a product in the precision of `right` if that is packed, and without rounding otherwise.
pub(crate) fn multiply_operands<T: Scalar>(
    output: MatrixViewMut<T>,
    left: MatrixView<T>,
    right: RightOperand<T>,
    mode: WriteMode,
) {
    let precision = match right {
        RightOperand::View(_) => Precision::EXACT,
        RightOperand::Packed(packed) => packed.precision,
    };
    T::compute_product(Product { output, left, right, precision, mode, diagonal_offset: None });
}

/// Computes `output = left * right`. Panics if the shapes disagree.
pub fn multiply_matrices<T: Scalar>(output: MatrixViewMut<T>, left: MatrixView<T>, right: MatrixView<T>) {
    multiply_operands(output, left, RightOperand::View(right), WriteMode::Overwrite);
}

/// Computes `output += left * right`. Panics if the shapes disagree.
pub fn multiply_add_matrices<T: Scalar>(output: MatrixViewMut<T>, left: MatrixView<T>, right: MatrixView<T>) {
    multiply_operands(output, left, RightOperand::View(right), WriteMode::Add);
}

/// Computes `left * right` in the precision of `right`. Panics if the shapes disagree.
pub fn multiply_packed(output: MatrixViewMut<f32>, left: MatrixView<f32>, right: &PackedMatrix, mode: WriteMode) {
    multiply_operands(output, left, RightOperand::Packed(right.get_view()), mode);
}

/// Computes `left * right` with both operands rounded to `precision`. Panics if the shapes disagree.
pub fn multiply_with_precision(
    output: MatrixViewMut<f32>,
    left: MatrixView<f32>,
    right: MatrixView<f32>,
    mode: WriteMode,
    precision: Precision,
) {
    Product { output, left, right: RightOperand::View(right), precision, mode, diagonal_offset: None }.compute();
}

/// Computes the lower triangle of `output = left * right`, with the bits of [`multiply_matrices`], and mirrors it.
/// That halves the work of a product that is known to be symmetric. Panics if the shapes disagree.
pub fn multiply_symmetric<T: Scalar>(mut output: MatrixViewMut<T>, left: MatrixView<T>, right: MatrixView<T>) {
    assert_eq!(output.row_count, output.column_count, "a symmetric product must be square");
    T::compute_product(Product {
        output: output.reborrow(),
        left,
        right: RightOperand::View(right),
        precision: Precision::EXACT,
        mode: WriteMode::Overwrite,
        diagonal_offset: Some(0),
    });
    T::mirror_lower_triangle(output);
}

/// Computes the lower triangle of `output += left * right`, and leaves arbitrary values above the diagonal.
pub(crate) fn multiply_add_lower_triangle(output: MatrixViewMut<f32>, left: MatrixView<f32>, right: MatrixView<f32>) {
    let (right, precision) = (RightOperand::View(right), Precision::EXACT);
    Product { output, left, right, precision, mode: WriteMode::Add, diagonal_offset: Some(0) }.compute();
}

/// Copies the lower triangle of a square `matrix` over its upper triangle.
pub(crate) fn mirror_lower_triangle(matrix: MatrixViewMut<f32>) {
    sealed::Element::mirror_lower_triangle(matrix);
}

/// Computes the symmetric `output = matrix * matrixᵀ`, with the bits of [`multiply_matrices`] and about half the work.
pub fn multiply_by_transpose<T: Scalar>(output: MatrixViewMut<T>, matrix: MatrixView<T>) {
    multiply_symmetric(output, matrix, matrix.transpose());
}
