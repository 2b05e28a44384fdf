//! Borrowed strided matrix views, the operands of every product.

use std::ops::Range;

/// A read-only view of a matrix whose rows or columns are contiguous.
#[derive(Clone, Copy, Debug)]
pub struct MatrixView<'a, T> {
    pub(crate) values: &'a [T],
    pub(crate) row_count: usize,
    pub(crate) column_count: usize,
    pub(crate) row_stride: usize,
    pub(crate) column_stride: usize,
}

/// A mutable view of a row-major matrix.
#[derive(Debug)]
pub struct MatrixViewMut<'a, T> {
    pub(crate) values: &'a mut [T],
    pub(crate) row_count: usize,
    pub(crate) column_count: usize,
    pub(crate) row_stride: usize,
}

/// Panics unless `length` elements cover the shape. The unsafe kernels rely on this check.
fn assert_shape_fits(length: usize, row_count: usize, column_count: usize, row_stride: usize) {
    let is_empty = row_count == 0 || column_count == 0;
    let extent = row_count.saturating_sub(1).saturating_mul(row_stride).saturating_add(column_count);
    assert!(
        is_empty || (column_count <= row_stride && extent <= length),
        "a {row_count} x {column_count} matrix with row_stride {row_stride} does not fit in {length} values"
    );
}

impl<'a, T> MatrixView<'a, T> {
    /// Views a dense row-major matrix. Panics if `values` is too short.
    pub fn new(values: &'a [T], row_count: usize, column_count: usize) -> Self {
        Self::with_stride(values, row_count, column_count, column_count)
    }

    /// Views a row-major matrix whose rows start `row_stride` elements apart. Panics if `values` is too short.
    pub fn with_stride(values: &'a [T], row_count: usize, column_count: usize, row_stride: usize) -> Self {
        assert_shape_fits(values.len(), row_count, column_count, row_stride);
        Self { values, row_count, column_count, row_stride, column_stride: 1 }
    }

    /// Returns the transposed view without copying.
    pub fn transpose(self) -> Self {
        Self {
            values: self.values,
            row_count: self.column_count,
            column_count: self.row_count,
            row_stride: self.column_stride,
            column_stride: self.row_stride,
        }
    }

    /// Returns the view restricted to `rows`. Panics if the range is out of bounds.
    pub fn select_rows(self, rows: Range<usize>) -> Self {
        assert!(rows.start <= rows.end && rows.end <= self.row_count, "rows {rows:?} exceed {}", self.row_count);
        let values = self.values.get(rows.start * self.row_stride..).unwrap_or_default();
        Self { values, row_count: rows.len(), ..self }
    }

    /// Returns the view restricted to `columns`. Panics if the range is out of bounds.
    pub fn select_columns(self, columns: Range<usize>) -> Self {
        self.transpose().select_rows(columns).transpose()
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of columns.
    pub fn get_column_count(&self) -> usize {
        self.column_count
    }
}

impl<'a, T> MatrixViewMut<'a, T> {
    /// Views a dense row-major matrix. Panics if `values` is too short.
    pub fn new(values: &'a mut [T], row_count: usize, column_count: usize) -> Self {
        Self::with_stride(values, row_count, column_count, column_count)
    }

    /// Views a row-major matrix whose rows start `row_stride` elements apart. Panics if `values` is too short.
    pub fn with_stride(values: &'a mut [T], row_count: usize, column_count: usize, row_stride: usize) -> Self {
        assert_shape_fits(values.len(), row_count, column_count, row_stride);
        Self { values, row_count, column_count, row_stride }
    }
}
