//! Compiles the kernels as CUDA C++, which needs NVRTC but no GPU. With a GPU, the other tests run them.

use std::collections::HashSet;

use parking_lot::Mutex;

use super::idle_driver::create_idle_adapter;
use super::*;
use crate::context::Context;
use crate::driver::{cuda, cuda_compiler};
use crate::self_test::{check_exact_inference, check_exact_update, check_passes, list_examples};
use crate::{DeviceError, ElementType};

#[test]
fn compile_every_kernel_for_cuda() {
    let compiled_variants = Mutex::new(HashSet::new());
    let adapter = create_idle_adapter(Arc::new(move |program| {
        if compiled_variants.lock().insert((program.kernel.name, program.get_key(false).1, program.uses_warpgroups)) {
            let architecture = if program.uses_warpgroups { cuda::HOPPER_ARCHITECTURE } else { cuda::MIN_ARCHITECTURE };
            cuda_compiler::compile_program(program, architecture)?;
        }
        Ok(())
    }));
    let mut context = Context::open(&adapter).unwrap();
    // As in `Session::open`. In a pool with more threads, the task that holds the context could start one that waits for it.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut results = Vec::new();
    for example in &list_examples(&context) {
        results.extend(
            [ElementType::Bf16, ElementType::F32].map(|operand_type| check_passes(&context, example, operand_type)),
        );
        results.push(pool.install(|| check_exact_update(&mut context, example)));
        results.push(check_exact_inference(&context, example));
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
