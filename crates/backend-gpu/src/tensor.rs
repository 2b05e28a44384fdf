//! Strided views of device memory.

use std::ops::Range;
use std::sync::Arc;

use crate::memory::Allocation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ElementType {
    F32,
    F16,
    Bf16,
}

impl ElementType {
    pub(crate) fn get_byte_count(self) -> usize {
        if self == Self::F32 { 4 } else { 2 }
    }

    /// Returns how many f32 operations take at least as long as `multiply_add_count` in this type.
    pub(crate) fn count_f32_operations(self, multiply_add_count: usize) -> usize {
        multiply_add_count * self.get_byte_count() / 2
    }

    /// Returns the number of elements in 16 bytes.
    pub(crate) fn get_vector_length(self) -> usize {
        16 / self.get_byte_count()
    }
}

/// A matrix on a device. Clones share the memory. Offsets and strides are in elements.
#[derive(Clone)]
pub struct Tensor {
    pub allocation: Arc<Allocation>,
    pub element_type: ElementType,
    pub row_count: usize,
    pub column_count: usize,
    pub row_stride: usize,
    pub column_stride: usize,
    offset: usize,
}

impl Tensor {
    /// Views the start of `allocation` as a row-major matrix.
    pub fn new(allocation: Arc<Allocation>, element_type: ElementType, row_count: usize, column_count: usize) -> Self {
        Self {
            allocation,
            element_type,
            row_count,
            column_count,
            row_stride: column_count,
            column_stride: 1,
            offset: 0,
        }
    }

    pub fn get_address(&self) -> u64 {
        self.allocation.address + (self.offset * self.element_type.get_byte_count()) as u64
    }

    pub fn get_shape(&self) -> [usize; 2] {
        [self.row_count, self.column_count]
    }

    pub fn get_element_count(&self) -> usize {
        self.row_count * self.column_count
    }

    pub fn transpose(&self) -> Self {
        let Self { row_count, column_count, row_stride, column_stride, .. } = *self;
        Self {
            row_count: column_count,
            column_count: row_count,
            row_stride: column_stride,
            column_stride: row_stride,
            ..self.clone()
        }
    }

    pub fn select_rows(&self, rows: Range<usize>) -> Self {
        assert!(rows.end <= self.row_count, "rows {rows:?} exceed row_count {}", self.row_count);
        Self { offset: self.offset + rows.start * self.row_stride, row_count: rows.len(), ..self.clone() }
    }

    pub fn select_columns(&self, columns: Range<usize>) -> Self {
        self.transpose().select_rows(columns).transpose()
    }

    /// Views a contiguous matrix as one column.
    pub fn flatten(&self) -> Self {
        self.reshape(1)
    }

    /// Views a contiguous matrix as rows of `column_count` elements.
    pub fn reshape(&self, column_count: usize) -> Self {
        assert_eq!([self.row_stride, self.column_stride], [self.column_count, 1], "the tensor is not contiguous");
        Self {
            row_count: self.get_element_count() / column_count,
            column_count,
            row_stride: column_count,
            ..self.clone()
        }
    }

    /// Returns whether the matrix is stored column by column.
    pub fn is_transposed(&self) -> bool {
        self.column_stride != 1 || self.row_stride < self.column_count
    }

    /// Returns the distance between the rows, or the columns if it is transposed.
    pub fn get_major_stride(&self) -> usize {
        if self.is_transposed() { self.column_stride } else { self.row_stride }
    }

    /// Returns whether every stored row consists of aligned 16-byte vectors.
    pub fn is_aligned(&self) -> bool {
        let width = if self.is_transposed() { self.row_count } else { self.column_count };
        (self.offset | self.get_major_stride() | width).is_multiple_of(self.element_type.get_vector_length())
    }
}

/// Divides `0..count` into consecutive ranges of at most `chunk_length`.
pub fn list_chunks(count: usize, chunk_length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..count).step_by(chunk_length).map(move |start| start..count.min(start + chunk_length))
}
