//! Compiles the kernels as CUDA C++, which needs NVRTC but no GPU. With a GPU, the other tests run them.

use std::collections::HashSet;

use super::*;
use crate::context::Context;
use crate::driver::{ArgumentBytes, Driver, STAGING_BYTE_COUNT, cuda, cuda_compiler};
use crate::self_test::{check_exact_inference, check_exact_update, check_passes, list_examples};
use crate::shaders::Program;
use crate::{DeviceError, DeviceKind, DeviceProperties, ElementType};

/// Compiles each kernel once for each element type, and runs nothing. Every value reads as 0.75.
struct CompilingDriver {
    staging_memory: Vec<f32>,
    compiled_kernels: HashSet<(&'static str, usize, bool)>,
}

impl Driver for CompilingDriver {
    fn allocate_block(&mut self, _: usize) -> Result<u64, DeviceError> {
        Ok(0)
    }

    fn free_block(&mut self, _: u64) {}

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        (bytemuck::cast_slice_mut(&mut self.staging_memory), 0)
    }

    fn launch_program(&mut self, program: &Program, _: [u32; 2], _: &ArgumentBytes) -> Result<(), DeviceError> {
        if self.compiled_kernels.insert((program.kernel.name, program.get_key(false).1, program.uses_warpgroups)) {
            let architecture = if program.uses_warpgroups { cuda::HOPPER_ARCHITECTURE } else { cuda::MIN_ARCHITECTURE };
            cuda_compiler::compile_program(program, architecture)?;
        }
        Ok(())
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.staging_memory[..1 << 18].fill(0.75);
        Ok(())
    }
}

#[test]
fn compile_every_kernel_for_cuda() {
    let properties = DeviceProperties {
        kind: DeviceKind::Discrete,
        matrix_units: Some(cuda::MATRIX_UNITS),
        has_warpgroups: true,
        shared_memory_bytes: 227 << 10,
        ..get_test_adapter().properties
    };
    let open_driver = Arc::new(|| {
        Ok(Box::new(CompilingDriver {
            staging_memory: vec![0.0; STAGING_BYTE_COUNT / 4],
            compiled_kernels: HashSet::new(),
        }) as _)
    });
    let mut context = Context::open(&Adapter { properties, open_driver }).unwrap();
    let mut results = Vec::new();
    for example in &list_examples(&context) {
        results.extend(
            [ElementType::Bf16, ElementType::F32].map(|operand_type| check_passes(&context, example, operand_type)),
        );
        results.extend([check_exact_update(&mut context, example), check_exact_inference(&context, example)]);
    }
    for result in results {
        let error = result.unwrap_err();
        assert!(matches!(error, DeviceError::SelfTest(_)), "{error}");
    }
}

#[test]
fn name_the_compiler_that_lacks_an_architecture() {
    cuda_compiler::check_compiler(cuda::HOPPER_ARCHITECTURE).unwrap();
    assert!(cuda_compiler::check_compiler(990).unwrap_err().to_string().contains("cannot compile for sm_990"));
}
