//! Finds the Vulkan devices and their features, and creates logical devices.

use std::ffi::{CStr, c_void};
use std::sync::{Arc, OnceLock};

use ash::khr::cooperative_matrix;
use ash::vk;

use super::VulkanDriver;
use crate::driver::{Adapter, DeviceApi, DeviceKind, DeviceProperties, MatrixUnits};
use crate::{DeviceError, ElementType};

// `VK_KHR_shader_bfloat16` is newer than the bindings.
const BFLOAT16_EXTENSION: &CStr = c"VK_KHR_shader_bfloat16";
const BFLOAT16_COMPONENT: vk::ComponentTypeKHR = vk::ComponentTypeKHR::from_raw(1_000_141_000);

/// `VkPhysicalDeviceShaderBfloat16FeaturesKHR`.
#[repr(C)]
struct Bfloat16Features {
    structure_type: vk::StructureType,
    next: *mut c_void,
    /// The type, dot products and cooperative matrices.
    flags: [vk::Bool32; 3],
}

// SAFETY: the layout is that of the specification, which lists the structure as an extension of this one.
unsafe impl vk::ExtendsDeviceCreateInfo for Bfloat16Features {}

type Instance = (ash::Entry, ash::Instance);

/// The first instance that has found a discrete GPU. An instance knows only the drivers that worked at its creation.
static INSTANCE: OnceLock<&Instance> = OnceLock::new();

/// The instance is never destroyed, because some drivers crash when they are unloaded.
fn create_instance() -> Result<&'static Instance, DeviceError> {
    let application = vk::ApplicationInfo::default().application_name(c"shapeshift").api_version(vk::API_VERSION_1_3);
    // SAFETY: the loader stays loaded for the rest of the process.
    unsafe {
        let entry = ash::Entry::load().map_err(|error| DeviceError::Driver(error.to_string()))?;
        let instance =
            entry.create_instance(&vk::InstanceCreateInfo::default().application_info(&application), None)?;
        Ok(Box::leak(Box::new((entry, instance))))
    }
}

#[derive(Clone, Copy)]
pub(super) struct PhysicalDevice {
    pub instance: &'static ash::Instance,
    pub handle: vk::PhysicalDevice,
    pub matrix_units: Option<MatrixUnits>,
}

pub fn list_adapters() -> Result<Vec<Adapter>, DeviceError> {
    let loaded @ (entry, instance) = INSTANCE.get().copied().map_or_else(create_instance, Ok)?;
    // SAFETY: the instance is valid.
    let handles = unsafe { instance.enumerate_physical_devices()? };
    let create_adapter = |handle| {
        let mut device = PhysicalDevice { instance, handle, matrix_units: None };
        device.matrix_units = device.find_matrix_units(entry)?;
        let properties = device.get_properties();
        if properties.kind == DeviceKind::Discrete {
            INSTANCE.get_or_init(|| loaded);
        }
        Ok(Adapter { properties, open_driver: Arc::new(move || Ok(Box::new(VulkanDriver::open(device)?))) })
    };
    handles.into_iter().map(create_adapter).collect()
}

impl PhysicalDevice {
    pub fn has_extension(&self, name: &CStr) -> bool {
        // SAFETY: the handle is from this instance.
        let extensions = unsafe { self.instance.enumerate_device_extension_properties(self.handle) };
        extensions.unwrap_or_default().iter().any(|extension| extension.extension_name_as_c_str() == Ok(name))
    }

    fn has_f64(&self) -> bool {
        // SAFETY: the handle is from this instance.
        unsafe { self.instance.get_physical_device_features(self.handle).shader_float64 == vk::TRUE }
    }

    /// Returns the unused part of this process's budget in the largest local heap. Requires `VK_EXT_memory_budget`.
    pub fn query_free_bytes(&self) -> Option<usize> {
        let mut budget = vk::PhysicalDeviceMemoryBudgetPropertiesEXT::default();
        let mut memory = vk::PhysicalDeviceMemoryProperties2::default().push_next(&mut budget);
        // SAFETY: the handle is from this instance.
        unsafe { self.instance.get_physical_device_memory_properties2(self.handle, &mut memory) };
        let (index, _) = find_largest_heap(&memory.memory_properties)?;
        Some(budget.heap_budget[index].saturating_sub(budget.heap_usage[index]) as usize)
    }

    fn get_properties(&self) -> DeviceProperties {
        let Self { instance, handle, matrix_units } = *self;
        let mut identifiers = vk::PhysicalDeviceIDProperties::default();
        // SAFETY: the handle is from this instance.
        let (properties, memory) = unsafe {
            let mut properties = vk::PhysicalDeviceProperties2::default().push_next(&mut identifiers);
            instance.get_physical_device_properties2(handle, &mut properties);
            (properties.properties, instance.get_physical_device_memory_properties(handle))
        };
        DeviceProperties {
            name: properties.device_name_as_c_str().unwrap_or_default().to_string_lossy().into_owned(),
            api: DeviceApi::Vulkan,
            uuid: identifiers.device_uuid,
            has_f64: self.has_f64(),
            kind: match properties.device_type {
                vk::PhysicalDeviceType::DISCRETE_GPU => DeviceKind::Discrete,
                vk::PhysicalDeviceType::CPU => DeviceKind::Software,
                _ => DeviceKind::Integrated,
            },
            memory_bytes: find_largest_heap(&memory).map_or(0, |(_, byte_count)| byte_count),
            matrix_units,
            has_warpgroups: false,
            shared_memory_bytes: properties.limits.max_compute_shared_memory_size as usize,
        }
    }

    /// Looks for square cooperative matrices with f32 sums, and prefers bf16 operands to f16.
    fn find_matrix_units(&self, entry: &ash::Entry) -> Result<Option<MatrixUnits>, DeviceError> {
        if !self.has_extension(cooperative_matrix::NAME) {
            return Ok(None);
        }
        let mut subgroups = vk::PhysicalDeviceSubgroupSizeControlProperties::default();
        // SAFETY: the device has the extension.
        let shapes = unsafe {
            let mut properties = vk::PhysicalDeviceProperties2::default().push_next(&mut subgroups);
            self.instance.get_physical_device_properties2(self.handle, &mut properties);
            let extension = cooperative_matrix::Instance::new(entry, self.instance);
            let shapes = extension.get_physical_device_cooperative_matrix_properties(self.handle)?.into_iter();
            Vec::from_iter(shapes.filter(is_usable_shape).map(|shape| (shape.a_type, shape.m_size as usize)))
        };
        let group_size = subgroups.max_subgroup_size.min(32).max(subgroups.min_subgroup_size) as usize;
        let types = [(BFLOAT16_COMPONENT, ElementType::Bf16), (vk::ComponentTypeKHR::FLOAT16, ElementType::F16)];
        Ok(types[usize::from(!self.has_extension(BFLOAT16_EXTENSION))..].iter().find_map(
            |&(component_type, element_type)| {
                let tile_size = shapes.iter().filter(|shape| shape.0 == component_type).map(|shape| shape.1).max()?;
                Some(MatrixUnits { element_type, tile_size, group_size })
            },
        ))
    }

    /// Returns a logical device with one compute queue, and that queue's family.
    pub fn create_device(&self) -> Result<(ash::Device, u32), DeviceError> {
        let Self { instance, handle, matrix_units } = *self;
        // SAFETY: the handle is from this instance.
        let (api_version, families) = unsafe {
            let families = instance.get_physical_device_queue_family_properties(handle);
            (instance.get_physical_device_properties(handle).api_version, families)
        };
        // The graphics queue has the shortest watchdog, and long kernels on it would stall the desktop.
        let has_flag = |index: &usize, flag| families[*index].queue_flags.contains(flag);
        let family_indices = (0..families.len()).filter(|index| has_flag(index, vk::QueueFlags::COMPUTE));
        let family_index = family_indices.min_by_key(|index| has_flag(index, vk::QueueFlags::GRAPHICS));
        let family_index = family_index.filter(|_| api_version >= vk::API_VERSION_1_3);
        let family_index = family_index.ok_or(DeviceError::MissingFeature("Vulkan 1.3 with a compute queue"))? as u32;
        let queues = [vk::DeviceQueueCreateInfo::default().queue_family_index(family_index).queue_priorities(&[0.0])];

        let features =
            vk::PhysicalDeviceFeatures::default().shader_float64(self.has_f64()).shader_int64(true).shader_int16(true);
        let mut features_1_1 = vk::PhysicalDeviceVulkan11Features::default().storage_buffer16_bit_access(true);
        let mut features_1_2 = vk::PhysicalDeviceVulkan12Features::default()
            .buffer_device_address(true)
            .shader_float16(matrix_units.is_some())
            .vulkan_memory_model(true)
            .vulkan_memory_model_device_scope(true);
        let mut features_1_3 = vk::PhysicalDeviceVulkan13Features::default()
            .maintenance4(true)
            .subgroup_size_control(true)
            .compute_full_subgroups(true);
        let mut matrix_features = vk::PhysicalDeviceCooperativeMatrixFeaturesKHR::default().cooperative_matrix(true);
        let mut bfloat16_features = Bfloat16Features {
            structure_type: vk::StructureType::from_raw(1_000_141_000),
            next: std::ptr::null_mut(),
            flags: [vk::TRUE, vk::FALSE, vk::TRUE],
        };
        let mut options = vk::DeviceCreateInfo::default().queue_create_infos(&queues).enabled_features(&features);
        options = options.push_next(&mut features_1_1).push_next(&mut features_1_2).push_next(&mut features_1_3);
        let mut extensions = Vec::new();
        if let Some(units) = matrix_units {
            extensions.push(cooperative_matrix::NAME.as_ptr());
            options = options.push_next(&mut matrix_features);
            if units.element_type == ElementType::Bf16 {
                extensions.push(BFLOAT16_EXTENSION.as_ptr());
                options = options.push_next(&mut bfloat16_features);
            }
        }
        // SAFETY: the options outlive the call, which fails if the device lacks a feature.
        match unsafe { instance.create_device(handle, &options.enabled_extension_names(&extensions), None) } {
            Err(vk::Result::ERROR_FEATURE_NOT_PRESENT) => Err(DeviceError::MissingFeature("16-bit or 64-bit integers")),
            device => Ok((device?, family_index)),
        }
    }
}

/// Returns the index and the size of the largest heap on the device.
fn find_largest_heap(memory: &vk::PhysicalDeviceMemoryProperties) -> Option<(usize, usize)> {
    let heaps = memory.memory_heaps_as_slice().iter().enumerate();
    let local_heaps = heaps.filter(|(_, heap)| heap.flags.contains(vk::MemoryHeapFlags::DEVICE_LOCAL));
    local_heaps.map(|(index, heap)| (index, heap.size as usize)).max_by_key(|(_, byte_count)| *byte_count)
}

fn is_usable_shape(shape: &vk::CooperativeMatrixPropertiesKHR) -> bool {
    [[8; 3], [16; 3]].contains(&[shape.m_size, shape.n_size, shape.k_size])
        && shape.a_type == shape.b_type
        && [shape.c_type, shape.result_type] == [vk::ComponentTypeKHR::FLOAT32; 2]
        && shape.scope == vk::ScopeKHR::SUBGROUP
}
