//! Borrowed strided matrix views, the operands of every product.

use std::marker::PhantomData;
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

/// A mutable view of a row-major matrix. It holds a pointer, so that disjoint column ranges can be borrowed at once.
#[derive(Debug)]
pub struct MatrixViewMut<'a, T> {
    pub(crate) pointer: *mut T,
    pub(crate) row_count: usize,
    pub(crate) column_count: usize,
    pub(crate) row_stride: usize,
    lifetime: PhantomData<&'a mut [T]>,
}

// SAFETY: the view has exclusive access to its elements, like `&mut [T]`.
unsafe impl<T: Send> Send for MatrixViewMut<'_, T> {}

/// Panics unless `length` elements cover the shape. The unsafe kernels rely on this check.
#[inline]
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
    #[inline]
    pub fn new(values: &'a [T], row_count: usize, column_count: usize) -> Self {
        Self::with_stride(values, row_count, column_count, column_count)
    }

    /// Views a row-major matrix whose rows start `row_stride` elements apart. Panics if `values` is too short.
    #[inline]
    pub fn with_stride(values: &'a [T], row_count: usize, column_count: usize, row_stride: usize) -> Self {
        assert_shape_fits(values.len(), row_count, column_count, row_stride);
        Self { values, row_count, column_count, row_stride, column_stride: 1 }
    }

    /// Returns the transposed view without copying.
    #[inline]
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
    #[inline]
    pub fn select_rows(self, rows: Range<usize>) -> Self {
        assert!(rows.start <= rows.end && rows.end <= self.row_count, "rows {rows:?} exceed {}", self.row_count);
        let values = self.values.get(rows.start * self.row_stride..).unwrap_or_default();
        Self { values, row_count: rows.len(), ..self }
    }

    /// Returns the view restricted to `columns`. Panics if the range is out of bounds.
    #[inline]
    pub fn select_columns(self, columns: Range<usize>) -> Self {
        self.transpose().select_rows(columns).transpose()
    }

    /// Returns a row of a view whose rows are contiguous.
    #[inline]
    pub(crate) fn get_row(&self, row: usize) -> &'a [T] {
        &self.values[row * self.row_stride..][..self.column_count]
    }

    /// Returns the number of rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of columns.
    #[inline]
    pub fn get_column_count(&self) -> usize {
        self.column_count
    }
}

impl<'a, T> MatrixViewMut<'a, T> {
    /// Views a dense row-major matrix. Panics if `values` is too short.
    #[inline]
    pub fn new(values: &'a mut [T], row_count: usize, column_count: usize) -> Self {
        Self::with_stride(values, row_count, column_count, column_count)
    }

    /// Views a row-major matrix whose rows start `row_stride` elements apart. Panics if `values` is too short.
    #[inline]
    pub fn with_stride(values: &'a mut [T], row_count: usize, column_count: usize, row_stride: usize) -> Self {
        assert_shape_fits(values.len(), row_count, column_count, row_stride);
        Self { pointer: values.as_mut_ptr(), row_count, column_count, row_stride, lifetime: PhantomData }
    }

    /// Borrows the view for a shorter lifetime.
    pub(crate) fn reborrow(&mut self) -> MatrixViewMut<'_, T> {
        MatrixViewMut { ..*self }
    }

    /// Splits the view into the rows before `row` and the rest.
    pub fn split_at_row(self, row: usize) -> (Self, Self) {
        assert!(row <= self.row_count, "row {row} exceeds row_count {}", self.row_count);
        let pointer = self.pointer.wrapping_add(row * self.row_stride);
        (Self { row_count: row, ..self }, Self { pointer, row_count: self.row_count - row, ..self })
    }

    /// Splits the view into the columns before `column` and the rest.
    pub fn split_at_column(self, column: usize) -> (Self, Self) {
        assert!(column <= self.column_count, "column {column} exceeds column_count {}", self.column_count);
        let pointer = self.pointer.wrapping_add(column);
        (Self { column_count: column, ..self }, Self { pointer, column_count: self.column_count - column, ..self })
    }

    /// Borrows the block at `rows` and `columns`.
    pub(crate) fn select_block(&mut self, rows: Range<usize>, columns: Range<usize>) -> MatrixViewMut<'_, T> {
        let selected_rows = self.reborrow().split_at_row(rows.end).0.split_at_row(rows.start).1;
        selected_rows.split_at_column(columns.end).0.split_at_column(columns.start).1
    }

    /// Splits the view into disjoint blocks of at most `row_count` x `column_count`, in row-major order.
    pub(crate) fn split_into_blocks(mut self, row_count: usize, column_count: usize) -> Vec<Self> {
        let mut blocks = Vec::new();
        while self.row_count > 0 {
            let (mut band, mut block);
            let row_count = row_count.min(self.row_count);
            (band, self) = self.split_at_row(row_count);
            while band.column_count > 0 {
                let column_count = column_count.min(band.column_count);
                (block, band) = band.split_at_column(column_count);
                blocks.push(block);
            }
        }
        blocks
    }

    /// Returns a row of a view with at least one column.
    #[inline]
    pub fn get_row_mut(&mut self, row: usize) -> &mut [T] {
        assert!(row < self.row_count && self.column_count > 0, "row {row} is outside the view");
        // SAFETY: the row lies inside the view, to which `&mut self` has exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.pointer.add(row * self.row_stride), self.column_count) }
    }
}
