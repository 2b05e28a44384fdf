//! An open device: allocation, launches and transfers.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::driver::{ArgumentBytes, Driver, STAGING_BYTE_COUNT};
use crate::memory::{Allocation, MemoryPool, get_block_size};
use crate::shaders::Program;
use crate::tensor::{Tensor, list_chunks};
use crate::{Adapter, DeviceError, DeviceKind, DeviceProperties, ElementType};

/// Kernels compute byte offsets in 32 bits.
pub const MAX_TENSOR_BYTE_COUNT: usize = 15 << 28;
/// The workgroups that every device allows in one dimension.
const MAX_GRID_WIDTH: usize = 65_535;
/// Memory that is unused for longer returns to the driver.
const MAX_IDLE_TIME: Duration = Duration::from_secs(120);
/// Other programs are assumed to hold the heap divided by this, if the driver reports no budget.
const ASSUMED_FOREIGN_SHARE_DIVISOR: usize = 8;
/// The values that one thread copies to or from the staging memory. One core reaches a fraction of the bus's rate.
const THREAD_COPY_LENGTH: usize = 2 << 20;

/// The first error suppresses all later launches until [`Self::finish_work`] returns it, so that a sequence of kernels
/// needs one check.
pub struct Context {
    pub properties: DeviceProperties,
    pub pool: MemoryPool,
    /// While this is present, each kernel is awaited and adds its duration under its name.
    pub kernel_durations: RefCell<Option<BTreeMap<&'static str, Duration>>>,
    /// Memory that stays free of tapes although the driver reports it as available.
    pub margin_bytes: usize,
    allows_rounding_differences: Cell<bool>,
    driver: RefCell<Box<dyn Driver>>,
    error: RefCell<Option<DeviceError>>,
    staging: Tensor,
    /// The leading values of `staging` that queued kernels may use.
    staged_value_count: Cell<usize>,
}

/// A kernel's push constants, which it must declare in this order.
#[derive(Default)]
pub struct Arguments<'a> {
    /// `None` is the address 0.
    pub tensors: &'a [Option<&'a Tensor>],
    pub integers: &'a [usize],
    pub float: f32,
}

impl Context {
    pub fn open(adapter: &Adapter) -> Result<Self, DeviceError> {
        let (mut driver, pool) = ((adapter.open_driver)()?, MemoryPool::default());
        let allocation = Arc::new(pool.wrap_block(driver.get_staging_memory().1, 0));
        Ok(Self {
            properties: adapter.properties.clone(),
            pool,
            kernel_durations: RefCell::default(),
            margin_bytes: 0,
            allows_rounding_differences: Cell::new(false),
            driver: RefCell::new(driver),
            error: RefCell::default(),
            staging: Tensor::new(allocation, ElementType::F32, STAGING_BYTE_COUNT / 4, 1),
            staged_value_count: Cell::new(0),
        })
    }

    /// A software driver gets small blocks, which it compiles faster and which waste less on small tensors.
    pub fn is_software(&self) -> bool {
        self.properties.kind == DeviceKind::Software
    }

    /// Lets f32 kernels differ from the CPU's bits until [`Self::finish_work`]. They are then faster, and need no f64.
    pub fn allow_rounding_differences(&self) {
        self.allows_rounding_differences.set(true);
    }

    pub fn is_exact(&self, element_type: ElementType) -> bool {
        element_type == ElementType::F32 && !self.allows_rounding_differences.get()
    }

    /// Returns what the driver can still allocate without evicting memory to the host.
    fn count_unallocated_bytes(&self, driver: &mut dyn Driver) -> usize {
        let allocated_bytes = self.pool.get_used_byte_count() + self.pool.get_idle_byte_count();
        let remaining_bytes = self.properties.memory_bytes.saturating_sub(allocated_bytes);
        let assumed_bytes =
            || remaining_bytes.saturating_sub(self.properties.memory_bytes / ASSUMED_FOREIGN_SHARE_DIVISOR);
        driver.query_free_bytes().unwrap_or_else(assumed_bytes).min(remaining_bytes)
    }

    /// Returns the memory that further tensors can take, beside what other programs hold.
    pub fn count_available_bytes(&self) -> usize {
        let unallocated_bytes = self.count_unallocated_bytes(&mut **self.driver.borrow_mut());
        (unallocated_bytes + self.pool.get_idle_byte_count()).saturating_sub(self.margin_bytes)
    }

    fn use_driver<T>(&self, operation: impl FnOnce(&mut dyn Driver) -> Result<T, DeviceError>) -> Option<T> {
        if self.error.borrow().is_some() {
            return None;
        }
        operation(&mut **self.driver.borrow_mut()).map_err(|error| self.error.replace(Some(error))).ok()
    }

    /// Calls `launch` unless an earlier operation has failed or one of `tensors` is not on this device.
    pub fn launch_kernel<'a>(
        &self,
        name: &'static str,
        tensors: impl IntoIterator<Item = &'a Tensor>,
        launch: impl FnOnce(&mut dyn Driver) -> Result<(), DeviceError>,
    ) {
        self.use_driver(|driver| {
            if !tensors.into_iter().all(|tensor| self.pool.owns_allocation(&tensor.allocation)) {
                return Err(DeviceError::LostTensor);
            }
            let start_time = Instant::now();
            launch(driver)?;
            if let Some(durations) = &mut *self.kernel_durations.borrow_mut() {
                driver.wait_for_queue()?;
                *durations.entry(name).or_default() += start_time.elapsed();
            }
            Ok(())
        });
    }

    fn wait_for_queue(&self) {
        self.use_driver(|driver| driver.wait_for_queue().map(|()| self.staged_value_count.set(0)));
    }

    /// Waits for all kernels, and returns the first error since the previous call.
    pub fn finish_work(&self) -> Result<(), DeviceError> {
        self.wait_for_queue();
        self.allows_rounding_differences.set(false);
        self.error.take().map_or(Ok(()), Err)?;
        let idle_blocks = self.pool.take_idle_blocks(MAX_IDLE_TIME);
        idle_blocks.into_iter().for_each(|address| self.driver.borrow_mut().free_block(address));
        Ok(())
    }

    /// Returns an uninitialized row-major matrix.
    pub fn allocate_tensor(&self, element_type: ElementType, [row_count, column_count]: [usize; 2]) -> Tensor {
        let byte_count = get_block_size(row_count * column_count * element_type.get_byte_count());
        let allocate_block = |driver: &mut dyn Driver| {
            let describe_failure = |reason| DeviceError::Allocation { byte_count, reason };
            if byte_count > MAX_TENSOR_BYTE_COUNT {
                return Err(describe_failure(format!("a tensor may have {MAX_TENSOR_BYTE_COUNT}")));
            }
            // Some drivers grant more than their budget, and move other blocks to host memory for it.
            let is_within_budget = byte_count <= self.count_unallocated_bytes(driver);
            is_within_budget.then(|| driver.allocate_block(byte_count)).filter(Result::is_ok).unwrap_or_else(|| {
                driver.wait_for_queue()?;
                self.pool.take_idle_blocks(Duration::ZERO).into_iter().for_each(|address| driver.free_block(address));
                driver.allocate_block(byte_count).map_err(|error| describe_failure(error.to_string()))
            })
        };
        let address = self.pool.take_free_block(byte_count).or_else(|| self.use_driver(allocate_block));
        let allocation = address.map_or(Allocation::LOST, |address| self.pool.wrap_block(address, byte_count));
        Tensor::new(Arc::new(allocation), element_type, row_count, column_count)
    }

    pub fn launch_grid(&self, program: &Program, grid: [usize; 2], Arguments { tensors, integers, float }: Arguments) {
        let addresses = tensors.iter().flat_map(|tensor| tensor.map_or(0, Tensor::get_address).to_le_bytes());
        let integers = integers.iter().flat_map(|integer| (*integer as u32).to_le_bytes());
        let mut bytes: ArgumentBytes = [0; _];
        addresses.chain(integers).chain(float.to_le_bytes()).enumerate().for_each(|(index, byte)| bytes[index] = byte);
        if !grid.contains(&0) {
            let program = &Program { is_exact: self.is_exact(program.element_type), ..program.clone() };
            let launch = |driver: &mut dyn Driver| driver.launch_program(program, grid.map(|size| size as u32), &bytes);
            self.launch_kernel(program.kernel.name, tensors.iter().copied().flatten(), launch);
        }
    }

    /// Launches at least `invocation_count` invocations, which the kernel numbers with `get_global_index`.
    pub fn launch_invocations(&self, program: &Program, invocation_count: usize, arguments: Arguments) {
        let workgroup_count = invocation_count.div_ceil(program.workgroup_size);
        let height = workgroup_count.div_ceil(MAX_GRID_WIDTH).max(1);
        self.launch_grid(program, [workgroup_count.div_ceil(height), height], arguments);
    }

    /// Returns the indices of `value_count` unused values of the staging memory.
    fn reserve_staging(&self, value_count: usize) -> Range<usize> {
        if self.staged_value_count.get() + value_count > self.staging.row_count {
            self.wait_for_queue();
        }
        // The bound matters only after an error, when nothing is copied.
        let end = self.staging.row_count.min(self.staged_value_count.get() + value_count);
        self.staged_value_count.set(end.next_multiple_of(64));
        end - value_count..end
    }

    fn access_staging(&self, indices: Range<usize>, access: impl FnOnce(&mut [f32])) {
        self.use_driver(|driver| {
            access(&mut bytemuck::cast_slice_mut(driver.get_staging_memory().0)[indices]);
            Ok(())
        });
    }

    /// Returns the rows of `column_count` in `values`, rounded to `element_type`. f32 values keep their bits.
    pub fn upload_values(&self, values: &[f32], column_count: usize, element_type: ElementType) -> Tensor {
        let tensor = self.allocate_tensor(element_type, [values.len() / column_count, column_count]);
        for chunk in list_chunks(values.len(), self.staging.row_count) {
            let staged = self.reserve_staging(chunk.len());
            self.access_staging(staged.clone(), |memory| {
                merge_in_parallel(memory, &values[chunk.clone()], <[f32]>::copy_from_slice)
            });
            self.copy_tensor(&tensor.flatten().select_rows(chunk), &self.staging.select_rows(staged));
        }
        tensor
    }

    /// Returns one column whose bits are `integers`.
    pub fn upload_integers(&self, integers: &[u32]) -> Tensor {
        self.upload_values(bytemuck::cast_slice(integers), 1, ElementType::F32)
    }

    /// Copies a contiguous f32 tensor to `values`, which are undefined if [`Self::finish_work`] then fails.
    pub fn download_values(&self, tensor: &Tensor, values: &mut [f32]) {
        self.merge_values(tensor, values, <[f32]>::copy_from_slice);
    }

    /// Calls `merge` with the corresponding parts of `values` and of a contiguous f32 tensor.
    pub fn merge_values(&self, tensor: &Tensor, values: &mut [f32], merge: fn(&mut [f32], &[f32])) {
        for chunk in list_chunks(values.len(), self.staging.row_count) {
            let staged = self.reserve_staging(chunk.len());
            self.copy_tensor(&self.staging.select_rows(staged.clone()), &tensor.flatten().select_rows(chunk.clone()));
            self.wait_for_queue();
            self.access_staging(staged, |memory| merge_in_parallel(&mut values[chunk], memory, merge));
        }
    }

    pub fn download_tensor(&self, tensor: &Tensor) -> Vec<f32> {
        let mut values = vec![0.0; tensor.get_element_count()];
        self.download_values(tensor, &mut values);
        values
    }
}

/// Uses threads of its own. A Rayon task could make this thread, which has locked the device, run another job on it.
fn merge_in_parallel(destination: &mut [f32], source: &[f32], merge: fn(&mut [f32], &[f32])) {
    std::thread::scope(|scope| {
        let mut chunks = destination.chunks_mut(THREAD_COPY_LENGTH).zip(source.chunks(THREAD_COPY_LENGTH));
        let first_chunk = chunks.next();
        chunks.for_each(|(destination, source)| drop(scope.spawn(move || merge(destination, source))));
        first_chunk.into_iter().for_each(|(destination, source)| merge(destination, source));
    });
}
