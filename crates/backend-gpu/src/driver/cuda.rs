//! Runs the kernels through CUDA where NVRTC and cuBLAS are installed. Vulkan cannot reach the fastest matrix
//! instructions of NVIDIA's data-center GPUs (`journal/gpu-backend.md`).

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cudarc::cublas::sys::{cublasComputeType_t, cublasGemmAlgo_t, cublasHandle_t, cublasOperation_t, cudaDataType};
use cudarc::driver::sys::{CUdevice_attribute as Attribute, CUfunction_attribute};
use cudarc::driver::{DriverError, result, sys};
use cudarc::{cublas, nvrtc};

use super::cuda_compiler::{ENTRY_POINT, check_compiler, compile_program};
use super::{
    Adapter, ArgumentBytes, DeviceApi, DeviceKind, DeviceProperties, Driver, MatrixUnits, QUEUE_TIMEOUT,
    STAGING_BYTE_COUNT,
};
use crate::kernels::OutputMode;
use crate::shaders::{Program, ProgramKey};
use crate::tensor::Tensor;
use crate::{DeviceError, ElementType};

/// CUDA 12.0. Older drivers cannot load NVRTC 12's code, and may lack functions without which `cudarc` panics.
const MIN_DRIVER_VERSION: i32 = 12_000;
/// The first architecture with bf16 matrix instructions.
pub const MIN_ARCHITECTURE: i32 = 80;
pub const HOPPER_ARCHITECTURE: i32 = 90;
/// The tiles of `cuda.cuh`.
pub const MATRIX_UNITS: MatrixUnits = MatrixUnits { element_type: ElementType::Bf16, tile_size: 16, group_size: 32 };
/// CUDA has no wait with a timeout, so the queue is polled: without sleeping at first, and then at an interval.
const MAX_SPIN_DURATION: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_micros(200);

impl From<DriverError> for DeviceError {
    fn from(error: DriverError) -> Self {
        Self::Driver(format!("{:?}", error.0))
    }
}

impl From<cublas::result::CublasError> for DeviceError {
    fn from(error: cublas::result::CublasError) -> Self {
        Self::Driver(format!("{:?}", error.0))
    }
}

pub fn list_adapters() -> Result<Vec<Adapter>, DeviceError> {
    // SAFETY: this only loads the vendor's libraries.
    if !unsafe { sys::is_culib_present() && nvrtc::sys::is_culib_present() && cublas::sys::is_culib_present() } {
        return Ok(Vec::new());
    }
    let mut driver_version = 0;
    // SAFETY: every driver has this function, and it needs no initialization.
    unsafe { sys::cuDriverGetVersion(&mut driver_version).result()? };
    if driver_version < MIN_DRIVER_VERSION {
        return Err(DeviceError::Driver(format!(
            "the CUDA driver's version is {driver_version}, but must be at least {MIN_DRIVER_VERSION}"
        )));
    }
    result::init()?;
    let mut adapters = Vec::new();
    for ordinal in 0..result::device::get_count()? {
        let device = result::device::get(ordinal)?;
        // SAFETY: the driver has returned this device.
        let get_attribute = |attribute| unsafe { result::device::get_attribute(device, attribute) };
        let architecture = 10 * get_attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR)?
            + get_attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR)?;
        let shared_memory_bytes = get_attribute(Attribute::CU_DEVICE_ATTRIBUTE_MAX_SHARED_MEMORY_PER_BLOCK_OPTIN)?;
        let properties = DeviceProperties {
            name: result::device::get_name(device)?,
            api: DeviceApi::Cuda,
            uuid: result::device::get_uuid(device)?.bytes.map(|byte| byte as u8),
            has_f64: true,
            kind: DeviceKind::Discrete,
            // SAFETY: as above.
            memory_bytes: unsafe { result::device::total_mem(device)? },
            matrix_units: Some(MATRIX_UNITS),
            has_warpgroups: architecture == HOPPER_ARCHITECTURE,
            shared_memory_bytes: shared_memory_bytes as usize,
        };
        if architecture >= MIN_ARCHITECTURE {
            let open_driver = move || Ok(Box::new(CudaDriver::open(device, architecture)?) as Box<dyn Driver>);
            adapters.push(Adapter { properties, open_driver: Arc::new(open_driver) });
        }
    }
    Ok(adapters)
}

/// Uses the default stream of the device's primary context. A pointer is null until it is created.
struct CudaDriver {
    device: sys::CUdevice,
    architecture: i32,
    context: sys::CUcontext,
    library: cublasHandle_t,
    staging_memory: *mut u8,
    functions: HashMap<ProgramKey, sys::CUfunction>,
    modules: Vec<sys::CUmodule>,
    blocks: HashSet<u64>,
    has_timed_out: bool,
}

// SAFETY: the handles belong to the context, which every method makes current on its thread.
unsafe impl Send for CudaDriver {}

impl CudaDriver {
    fn open(device: sys::CUdevice, architecture: i32) -> Result<Self, DeviceError> {
        check_compiler(architecture)?;
        let (library, staging_memory, functions, modules, blocks, has_timed_out) = Default::default();
        // SAFETY: the driver has returned this device, and the staging memory has the size that is zeroed.
        unsafe {
            let context = result::primary_ctx::retain(device)?;
            let mut driver = Self {
                device,
                architecture,
                context,
                library,
                staging_memory,
                functions,
                modules,
                blocks,
                has_timed_out,
            };
            driver.bind_context()?;
            driver.library = cublas::result::create_handle()?;
            // By default, a product with a bf16 output may add its partial sums in bf16.
            let math_mode = cublas::sys::cublasMath_t::CUBLAS_MATH_DISALLOW_REDUCED_PRECISION_REDUCTION;
            cublas::sys::cublasSetMathMode(driver.library, math_mode).result()?;
            driver.staging_memory = result::malloc_host(STAGING_BYTE_COUNT, sys::CU_MEMHOSTALLOC_DEVICEMAP)?.cast();
            driver.staging_memory.write_bytes(0, STAGING_BYTE_COUNT);
            Ok(driver)
        }
    }

    fn bind_context(&self) -> Result<(), DriverError> {
        // SAFETY: the context is retained until the drop.
        unsafe { result::ctx::set_current(self.context) }
    }

    fn get_function(&mut self, program: &Program) -> Result<sys::CUfunction, DeviceError> {
        let key = program.get_key(false);
        if let Some(function) = self.functions.get(&key) {
            return Ok(*function);
        }
        let code = compile_program(program, self.architecture)?;
        // SAFETY: the code is NVRTC's, and the module stays loaded until the drop.
        unsafe {
            let module = result::module::load_data(code.as_ptr().cast())?;
            self.modules.push(module);
            let function = result::module::get_function(module, ENTRY_POINT.into())?;
            let attribute = CUfunction_attribute::CU_FUNC_ATTRIBUTE_MAX_DYNAMIC_SHARED_SIZE_BYTES;
            result::function::set_function_attribute(function, attribute, 16 * program.shared_vector_count as i32)?;
            self.functions.insert(key, function);
            Ok(function)
        }
    }
}

impl Driver for CudaDriver {
    fn allocate_block(&mut self, byte_count: usize) -> Result<u64, DeviceError> {
        self.bind_context()?;
        // SAFETY: only kernels read the uninitialized block.
        let address = unsafe { result::malloc_sync(byte_count)? };
        self.blocks.insert(address);
        Ok(address)
    }

    fn free_block(&mut self, address: u64) {
        if self.blocks.remove(&address) {
            // SAFETY: the block is allocated, and the queue is empty. A failed context also fails its next call.
            let _ = self.bind_context().and_then(|()| unsafe { result::free_sync(address) });
        }
    }

    fn query_free_bytes(&mut self) -> Option<usize> {
        Some(self.bind_context().and_then(|()| result::mem_get_info()).ok()?.0)
    }

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        // SAFETY: `open` has allocated and initialized it. Unified addressing gives it one address on both sides.
        (unsafe { std::slice::from_raw_parts_mut(self.staging_memory, STAGING_BYTE_COUNT) }, self.staging_memory as u64)
    }

    fn launch_program(
        &mut self,
        program: &Program,
        grid: [u32; 2],
        arguments: &ArgumentBytes,
    ) -> Result<(), DeviceError> {
        self.bind_context()?;
        let (function, stream) = (self.get_function(program)?, result::stream::null());
        let (grid, workgroup) = ((grid[0], grid[1], 1), (program.workgroup_size as u32, 1, 1));
        let (shared_byte_count, parameter) = (16 * program.shared_vector_count as u32, arguments.as_ptr().cast_mut());
        // SAFETY: the kernel's one parameter is a prefix of `arguments`. See the trait for the addresses in it.
        unsafe {
            result::launch_kernel(function, grid, workgroup, shared_byte_count, stream, &mut [parameter.cast()])?;
        }
        Ok(())
    }

    /// f32 products must have the CPU's bits, which cuBLAS does not promise.
    fn launch_library_product(
        &mut self,
        [output, left, right]: [&Tensor; 3],
        mode: OutputMode,
    ) -> Option<Result<(), DeviceError>> {
        let factors: [f32; 2] = match (left.element_type, mode) {
            (ElementType::Bf16, OutputMode::Overwrite) => [1.0, 0.0],
            (ElementType::Bf16, OutputMode::Add { factor }) => [factor, 1.0],
            _ => return None,
        };
        let get_operation = |tensor: &Tensor| match tensor.is_transposed() {
            true => cublasOperation_t::CUBLAS_OP_T,
            false => cublasOperation_t::CUBLAS_OP_N,
        };
        let get_type = |tensor: &Tensor| match tensor.element_type {
            ElementType::F32 => cudaDataType::CUDA_R_32F,
            _ => cudaDataType::CUDA_R_16BF,
        };
        // SAFETY: the extents are those of the tensors. cuBLAS is column-major, so it computes the transposed product.
        let multiply = |()| unsafe {
            Ok(cublas::result::gemm_ex(
                self.library,
                get_operation(right),
                get_operation(left),
                output.column_count as i32,
                output.row_count as i32,
                left.column_count as i32,
                (&raw const factors[0]).cast(),
                right.get_address() as *const _,
                get_type(right),
                right.get_major_stride() as i32,
                left.get_address() as *const _,
                get_type(left),
                left.get_major_stride() as i32,
                (&raw const factors[1]).cast(),
                output.get_address() as *mut _,
                get_type(output),
                output.row_stride as i32,
                cublasComputeType_t::CUBLAS_COMPUTE_32F,
                cublasGemmAlgo_t::CUBLAS_GEMM_DEFAULT,
            )?)
        };
        Some(self.bind_context().map_err(DeviceError::from).and_then(multiply))
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.bind_context()?;
        let start_time = Instant::now();
        while !self.has_timed_out {
            // SAFETY: the default stream of the current context always exists.
            match unsafe { sys::cuStreamQuery(result::stream::null()) } {
                sys::CUresult::CUDA_ERROR_NOT_READY if start_time.elapsed() < MAX_SPIN_DURATION => {
                    std::thread::yield_now()
                }
                sys::CUresult::CUDA_ERROR_NOT_READY => std::thread::sleep(POLL_INTERVAL),
                status => return Ok(status.result()?),
            }
            self.has_timed_out = start_time.elapsed() > QUEUE_TIMEOUT;
        }
        Err(DeviceError::Driver(format!("the kernels did not finish within {QUEUE_TIMEOUT:?}")))
    }
}

impl Drop for CudaDriver {
    fn drop(&mut self) {
        let _ = self.wait_for_queue();
        if self.has_timed_out {
            // Freeing would wait for the kernels.
            return;
        }
        self.blocks.clone().into_iter().for_each(|address| self.free_block(address));
        // SAFETY: the queue is empty or the context has failed, and each handle is released once.
        unsafe {
            for module in &self.modules {
                let _ = result::module::unload(*module);
            }
            if !self.library.is_null() {
                let _ = cublas::result::destroy_handle(self.library);
            }
            let _ = result::free_host(self.staging_memory.cast());
            let _ = result::primary_ctx::release(self.device);
        }
    }
}
