//! The kernels in `shaders/`, as `build.rs` has compiled them.

use crate::tensor::ElementType;

pub struct Kernel {
    pub name: &'static str,
    /// GLSL without the definitions of a particular API.
    pub source: &'static str,
    /// The exact f32 variant, and then one for each [`ElementType`].
    pub spirv: &'static [&'static [u8]],
}

include!(concat!(env!("OUT_DIR"), "/shaders.rs"));

/// A kernel with all its compile-time parameters.
#[derive(Clone)]
pub struct Program {
    pub kernel: &'static Kernel,
    pub element_type: ElementType,
    pub workgroup_size: usize,
    /// In units of 16 bytes.
    pub shared_vector_count: usize,
    /// The specialization constants from ID 3 on.
    pub constants: Vec<usize>,
    /// Selects `stream_warpgroups.cuh`. On one device, the other fields determine it.
    pub uses_warpgroups: bool,
    /// Selects the f32 variant that has the CPU's bits.
    pub is_exact: bool,
    /// The work of one launch in f32 operations, or 0 if the kernel is bound by memory. It is no part of the key.
    pub operation_count: usize,
}

/// The kernel's name, the index of its variant and all specialization constants.
pub type ProgramKey = (&'static str, usize, Vec<u32>);

impl Program {
    /// Returns a program without shared memory or constants of its own.
    pub fn new(kernel: &'static Kernel, element_type: ElementType) -> Self {
        Self {
            kernel,
            element_type,
            workgroup_size: 256,
            shared_vector_count: 1,
            constants: Vec::new(),
            uses_warpgroups: false,
            is_exact: false,
            operation_count: 0,
        }
    }

    /// Returns the index in [`Kernel::spirv`].
    fn get_variant_index(&self) -> usize {
        if self.is_exact { 0 } else { 1 + self.element_type as usize }
    }

    pub fn get_key(&self, flushes_subnormals: bool) -> ProgramKey {
        let common_constants = [self.workgroup_size, flushes_subnormals.into(), self.shared_vector_count];
        let constants = common_constants.iter().chain(&self.constants).map(|constant| *constant as u32);
        (self.kernel.name, self.get_variant_index(), constants.collect())
    }
}
