//! Runs the SPIR-V of the kernels on any GPU with a Vulkan 1.3 driver.

mod adapter;

use std::collections::HashMap;
use std::io::Cursor;

use ash::vk;
use gpu_allocator::MemoryLocation;
use gpu_allocator::vulkan::{Allocation, AllocationCreateDesc, AllocationScheme, Allocator, AllocatorCreateDesc};

use self::adapter::PhysicalDevice;
pub use self::adapter::list_adapters;
use super::{ArgumentBytes, Driver, MAX_SUBMITTED_OPERATION_COUNT, QUEUE_TIMEOUT, STAGING_BYTE_COUNT};
use crate::shaders::{Program, ProgramKey};
use crate::{DeviceError, ElementType};

/// Bounds the duration of a submission whose kernels are bound by memory.
const MAX_RECORDED_LAUNCH_COUNT: usize = 128;

impl From<vk::Result> for DeviceError {
    fn from(error: vk::Result) -> Self {
        Self::Driver(format!("{error:?}"))
    }
}

impl From<gpu_allocator::AllocationError> for DeviceError {
    fn from(error: gpu_allocator::AllocationError) -> Self {
        Self::Driver(error.to_string())
    }
}

/// Every handle is null or was created from `device`, and `&mut self` provides Vulkan's external synchronization.
struct VulkanDriver {
    device: ash::Device,
    /// Present if it reports a memory budget.
    budget_source: Option<PhysicalDevice>,
    queue: vk::Queue,
    subgroup_size: u32,
    /// Present from [`Self::open`] until the drop.
    allocator: Option<Allocator>,
    command_pool: vk::CommandPool,
    commands: vk::CommandBuffer,
    fence: vk::Fence,
    pipeline_layout: vk::PipelineLayout,
    pipelines: HashMap<ProgramKey, vk::Pipeline>,
    /// By device address.
    buffers: HashMap<u64, (vk::Buffer, Allocation)>,
    staging_address: u64,
    recorded_launch_count: usize,
    recorded_operation_count: usize,
    /// Whether a submission has neither finished nor been lost with the device.
    is_submission_pending: bool,
}

impl VulkanDriver {
    fn open(physical_device: PhysicalDevice) -> Result<Self, DeviceError> {
        let (device, family_index) = physical_device.create_device()?;
        let mut driver = Self {
            // SAFETY: the device was created with this queue.
            queue: unsafe { device.get_device_queue(family_index, 0) },
            device: device.clone(),
            budget_source: Some(physical_device).filter(|device| device.has_extension(ash::ext::memory_budget::NAME)),
            subgroup_size: physical_device.matrix_units.map_or(0, |units| units.group_size as u32),
            allocator: None,
            command_pool: vk::CommandPool::null(),
            commands: vk::CommandBuffer::null(),
            fence: vk::Fence::null(),
            pipeline_layout: vk::PipelineLayout::null(),
            pipelines: HashMap::new(),
            buffers: HashMap::new(),
            staging_address: 0,
            recorded_launch_count: 0,
            recorded_operation_count: 0,
            is_submission_pending: false,
        };
        let pool_flags = vk::CommandPoolCreateFlags::RESET_COMMAND_BUFFER;
        let pool_options = vk::CommandPoolCreateInfo::default().flags(pool_flags).queue_family_index(family_index);
        let (stage_flags, size) = (vk::ShaderStageFlags::COMPUTE, size_of::<ArgumentBytes>() as u32);
        let ranges = [vk::PushConstantRange { stage_flags, offset: 0, size }];
        let layout_options = vk::PipelineLayoutCreateInfo::default().push_constant_ranges(&ranges);
        // SAFETY: the options are valid for every device.
        unsafe {
            driver.command_pool = device.create_command_pool(&pool_options, None)?;
            let options = vk::CommandBufferAllocateInfo::default().command_pool(driver.command_pool);
            driver.commands = device.allocate_command_buffers(&options.command_buffer_count(1))?[0];
            driver.fence = device.create_fence(&Default::default(), None)?;
            driver.pipeline_layout = device.create_pipeline_layout(&layout_options, None)?;
        }
        driver.allocator = Some(Allocator::new(&AllocatorCreateDesc {
            instance: physical_device.instance.clone(),
            device,
            physical_device: physical_device.handle,
            debug_settings: Default::default(),
            buffer_device_address: true,
            allocation_sizes: gpu_allocator::AllocationSizes::new(64 << 20, STAGING_BYTE_COUNT as u64),
        })?);
        driver.staging_address = driver.create_buffer(STAGING_BYTE_COUNT, MemoryLocation::GpuToCpu)?;
        Ok(driver)
    }

    fn create_buffer(&mut self, byte_count: usize, location: MemoryLocation) -> Result<u64, DeviceError> {
        let (device, allocator) = (&self.device, self.allocator.as_mut().expect("the driver is open"));
        let usage = vk::BufferUsageFlags::STORAGE_BUFFER | vk::BufferUsageFlags::SHADER_DEVICE_ADDRESS;
        // SAFETY: the buffer is bound to memory that meets its requirements, or else destroyed unused.
        unsafe {
            let buffer =
                device.create_buffer(&vk::BufferCreateInfo::default().size(byte_count as u64).usage(usage), None)?;
            let mut requirements = device.get_buffer_memory_requirements(buffer);
            requirements.alignment = requirements.alignment.max(256);
            let allocation_scheme = AllocationScheme::GpuAllocatorManaged;
            let options =
                AllocationCreateDesc { name: "tensor", requirements, location, linear: true, allocation_scheme };
            let allocation = allocator.allocate(&options).inspect_err(|_| device.destroy_buffer(buffer, None))?;
            if let Err(error) = device.bind_buffer_memory(buffer, allocation.memory(), allocation.offset()) {
                device.destroy_buffer(buffer, None);
                allocator.free(allocation)?;
                return Err(error.into());
            }
            let address = device.get_buffer_device_address(&vk::BufferDeviceAddressInfo::default().buffer(buffer));
            self.buffers.insert(address, (buffer, allocation));
            Ok(address)
        }
    }

    fn get_pipeline(&mut self, program: &Program) -> Result<vk::Pipeline, DeviceError> {
        // Even with the `DenormPreserve` mode, lavapipe flushes subnormals everywhere and NVIDIA's driver in `fma`.
        let key = program.get_key(true);
        if let Some(pipeline) = self.pipelines.get(&key) {
            return Ok(*pipeline);
        }
        let code = ash::util::read_spv(&mut Cursor::new(program.kernel.spirv[key.1]));
        let code = code.expect("the build script writes SPIR-V");
        let create_entry = |constant_id| vk::SpecializationMapEntry { constant_id, offset: 4 * constant_id, size: 4 };
        let entries = Vec::from_iter((0..key.2.len() as u32).map(create_entry));
        let constants = vk::SpecializationInfo::default().map_entries(&entries).data(bytemuck::cast_slice(&key.2));
        let mut subgroups =
            vk::PipelineShaderStageRequiredSubgroupSizeCreateInfo::default().required_subgroup_size(self.subgroup_size);
        let mut stage = vk::PipelineShaderStageCreateInfo::default().stage(vk::ShaderStageFlags::COMPUTE);
        stage = stage.name(c"main").specialization_info(&constants);
        if program.element_type != ElementType::F32 {
            stage = stage.push_next(&mut subgroups);
        }
        // SAFETY: a 16-bit program is created only for a device with its element type, and the device has the other
        // features of the code. A pipeline does not need its module afterwards.
        let pipeline = unsafe {
            let module = self.device.create_shader_module(&vk::ShaderModuleCreateInfo::default().code(&code), None)?;
            let options =
                vk::ComputePipelineCreateInfo::default().stage(stage.module(module)).layout(self.pipeline_layout);
            let pipelines = self.device.create_compute_pipelines(vk::PipelineCache::null(), &[options], None);
            self.device.destroy_shader_module(module, None);
            pipelines.map_err(|(_, error)| error)?[0]
        };
        self.pipelines.insert(key, pipeline);
        Ok(pipeline)
    }
}

impl Driver for VulkanDriver {
    fn allocate_block(&mut self, byte_count: usize) -> Result<u64, DeviceError> {
        self.create_buffer(byte_count, MemoryLocation::GpuOnly)
    }

    fn free_block(&mut self, address: u64) {
        if let Some(((buffer, allocation), allocator)) = self.buffers.remove(&address).zip(self.allocator.as_mut()) {
            // SAFETY: the queue is empty.
            unsafe { self.device.destroy_buffer(buffer, None) };
            allocator.free(allocation).expect("the allocation is from this allocator");
        }
    }

    fn query_free_bytes(&mut self) -> Option<usize> {
        self.budget_source?.query_free_bytes()
    }

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        let memory = self.buffers.get_mut(&self.staging_address).and_then(|buffer| buffer.1.mapped_slice_mut());
        (memory.expect("the staging buffer is mapped"), self.staging_address)
    }

    fn launch_program(
        &mut self,
        program: &Program,
        grid: [u32; 2],
        arguments: &ArgumentBytes,
    ) -> Result<(), DeviceError> {
        let pipeline = self.get_pipeline(program)?;
        if self.recorded_operation_count + program.operation_count > MAX_SUBMITTED_OPERATION_COUNT {
            self.wait_for_queue()?;
        }
        self.recorded_operation_count += program.operation_count;
        let (device, commands, compute_stage) = (&self.device, self.commands, vk::PipelineStageFlags::COMPUTE_SHADER);
        let barrier = vk::MemoryBarrier::default()
            .src_access_mask(vk::AccessFlags::SHADER_WRITE)
            .dst_access_mask(vk::AccessFlags::SHADER_READ | vk::AccessFlags::SHADER_WRITE | vk::AccessFlags::HOST_READ);
        // SAFETY: the command buffer is not pending. See the trait for the addresses in `arguments`.
        unsafe {
            if self.recorded_launch_count == 0 {
                let flags = vk::CommandBufferUsageFlags::ONE_TIME_SUBMIT;
                device.begin_command_buffer(commands, &vk::CommandBufferBeginInfo::default().flags(flags))?;
            }
            device.cmd_bind_pipeline(commands, vk::PipelineBindPoint::COMPUTE, pipeline);
            device.cmd_push_constants(commands, self.pipeline_layout, vk::ShaderStageFlags::COMPUTE, 0, arguments);
            device.cmd_dispatch(commands, grid[0], grid[1], 1);
            let later_stages = compute_stage | vk::PipelineStageFlags::HOST;
            device.cmd_pipeline_barrier(
                commands,
                compute_stage,
                later_stages,
                Default::default(),
                &[barrier],
                &[],
                &[],
            );
        }
        self.recorded_launch_count += 1;
        if self.recorded_launch_count < MAX_RECORDED_LAUNCH_COUNT { Ok(()) } else { self.wait_for_queue() }
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.recorded_operation_count = 0;
        if std::mem::take(&mut self.recorded_launch_count) == 0 {
            return Ok(());
        }
        let (device, commands) = (&self.device, [self.commands]);
        // SAFETY: the command buffer is recording, and the fence is unsignaled.
        unsafe {
            device.end_command_buffer(self.commands)?;
            device.queue_submit(self.queue, &[vk::SubmitInfo::default().command_buffers(&commands)], self.fence)?;
            let result = device.wait_for_fences(&[self.fence], true, QUEUE_TIMEOUT.as_nanos() as u64);
            self.is_submission_pending = result.is_err_and(|error| error != vk::Result::ERROR_DEVICE_LOST);
            Ok(result.and_then(|()| device.reset_fences(&[self.fence]))?)
        }
    }
}

impl Drop for VulkanDriver {
    fn drop(&mut self) {
        if self.is_submission_pending {
            // A device that hangs may still use every object.
            return std::mem::forget(self.allocator.take());
        }
        Vec::from_iter(self.buffers.keys().copied()).into_iter().for_each(|address| self.free_block(address));
        self.allocator = None;
        // SAFETY: the queue is empty, and destroying a null handle has no effect.
        unsafe {
            self.pipelines.values().for_each(|pipeline| self.device.destroy_pipeline(*pipeline, None));
            self.device.destroy_pipeline_layout(self.pipeline_layout, None);
            self.device.destroy_fence(self.fence, None);
            self.device.destroy_command_pool(self.command_pool, None);
            self.device.destroy_device(None);
        }
    }
}
