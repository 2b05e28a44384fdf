//! Activations that wait for their backward pass.

use crate::{Allocator, Buffer, Precision};

/// Values that are kept for later, in f32 or in bf16. The latter halves a tape's size, and its writes bypass the
/// caches, from which it would be evicted before its backward pass anyway.
#[derive(Clone)]
pub struct StoredValues(Storage);

#[derive(Clone)]
enum Storage {
    F32(Buffer),
    /// Two values in the bits of each f32, padded to whole vectors. It exists only on a CPU with AVX-512 BF16.
    #[cfg(target_arch = "x86_64")]
    Bf16 {
        pairs: Buffer,
        value_count: usize,
    },
}

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
impl StoredValues {
    /// Stores `values`, rounded to `precision`.
    pub fn new(values: Buffer, precision: Precision, allocate_buffer: Allocator) -> Self {
        Self(match precision.is_bf16() {
            #[cfg(target_arch = "x86_64")]
            true => {
                // SAFETY: a bf16 precision implies the CPU features.
                let pairs = unsafe { crate::gemm::bf16::narrow_values(&values, allocate_buffer) };
                Storage::Bf16 { pairs, value_count: values.len() }
            }
            _ => Storage::F32(values),
        })
    }

    /// Returns the stored values in f32.
    pub fn into_buffer(self, allocate_buffer: Allocator) -> Buffer {
        match self.0 {
            Storage::F32(values) => values,
            #[cfg(target_arch = "x86_64")]
            Storage::Bf16 { value_count, .. } => {
                let mut values = allocate_buffer(value_count);
                self.copy_to(&mut values);
                values
            }
        }
    }

    /// Writes the stored values to the start of `output`. Panics if it is too short.
    pub fn copy_to(&self, output: &mut [f32]) {
        match &self.0 {
            Storage::F32(values) => output[..values.len()].copy_from_slice(values),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this variant implies the CPU features.
            Storage::Bf16 { pairs, value_count } => unsafe {
                crate::gemm::bf16::widen_values(pairs, &mut output[..*value_count]);
            },
        }
    }

    /// Returns the size of the stored values.
    pub fn get_byte_count(&self) -> usize {
        match &self.0 {
            Storage::F32(values) => size_of_val(&**values),
            #[cfg(target_arch = "x86_64")]
            Storage::Bf16 { pairs, .. } => size_of_val(&**pairs),
        }
    }
}
