//! The kernels in `shaders/`, as `build.rs` has compiled them.

use crate::tensor::ElementType;

pub struct Kernel {
    pub name: &'static str,
    /// GLSL without the definitions of a particular API.
    pub source: &'static str,
    /// Indexed by [`ElementType`].
    pub spirv: &'static [&'static [u8]],
}

include!(concat!(env!("OUT_DIR"), "/shaders.rs"));

/// A kernel with all its compile-time parameters.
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
}

/// The kernel's name, the element type and all specialization constants.
pub type ProgramKey = (&'static str, ElementType, Vec<u32>);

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
        }
    }

    pub fn get_key(&self, flushes_subnormals: bool) -> ProgramKey {
        let common_constants = [self.workgroup_size, flushes_subnormals.into(), self.shared_vector_count];
        let constants = common_constants.iter().chain(&self.constants).map(|constant| *constant as u32);
        (self.kernel.name, self.element_type, constants.collect())
    }
}
