//! The APIs through which kernels reach a GPU. This module holds all of the crate's `unsafe` code.

#![allow(unsafe_code)]

pub mod cuda;
pub mod cuda_compiler;
mod vulkan;

use std::sync::Arc;
use std::time::Duration;

use crate::DeviceError;
use crate::kernels::OutputMode;
use crate::shaders::Program;
use crate::tensor::{ElementType, Tensor};

/// The size of the host memory that kernels can address, through which all transfers pass.
pub const STAGING_BYTE_COUNT: usize = 64 << 20;
/// Kernels that take longer count as a lost device.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(300);
/// The f32 operations of one submission: 0.3 s at 1 TFLOP/s, where amdgpu's watchdog resets the GPU after 2 s.
pub const MAX_SUBMITTED_OPERATION_COUNT: usize = 1 << 38;
/// The push constants that every Vulkan device has.
pub type ArgumentBytes = [u8; 128];

/// Instructions that multiply square tiles of 16-bit values.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct MatrixUnits {
    pub element_type: ElementType,
    pub tile_size: usize,
    /// The number of invocations that hold one tile.
    pub group_size: usize,
}

/// In the order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DeviceKind {
    Discrete,
    Integrated,
    /// A driver that runs kernels on the CPU.
    Software,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum DeviceApi {
    Vulkan,
    #[serde(rename = "CUDA")]
    Cuda,
}

impl std::fmt::Display for DeviceApi {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(if *self == Self::Vulkan { "Vulkan" } else { "CUDA" })
    }
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct DeviceProperties {
    pub name: String,
    pub api: DeviceApi,
    /// The same for both APIs of one GPU.
    #[serde(skip)]
    pub(crate) uuid: [u8; 16],
    pub kind: DeviceKind,
    pub memory_bytes: usize,
    pub matrix_units: Option<MatrixUnits>,
    #[serde(skip)]
    pub(crate) shared_memory_bytes: usize,
    /// Whether kernels can use Hopper's `wgmma` instruction.
    #[serde(skip)]
    pub(crate) has_warpgroups: bool,
    /// The kernels that have the CPU's bits need f64.
    #[serde(skip)]
    pub(crate) has_f64: bool,
}

type DriverFactory = dyn Fn() -> Result<Box<dyn Driver>, DeviceError> + Send + Sync;

/// A GPU and an API that can open it.
#[derive(Clone)]
pub struct Adapter {
    pub properties: DeviceProperties,
    pub(crate) open_driver: Arc<DriverFactory>,
}

/// Lists the adapters, the most promising first. A GPU that two APIs reach is listed twice.
pub fn list_adapters() -> Vec<Adapter> {
    let lists = [vulkan::list_adapters(), cuda::list_adapters()].into_iter();
    let lists = lists.filter_map(|list| list.inspect_err(|error| tracing::debug!(%error, "cannot list GPUs")).ok());
    let mut adapters: Vec<_> = lists.flatten().collect();
    adapters.sort_by_key(|adapter| adapter.properties.kind);
    adapters
}

/// An open device with one in-order queue. Dropping it waits for the queue and frees all its memory.
///
/// Kernels take raw addresses. The launchers in [`crate::kernels`] derive every extent from the tensors that they pass.
pub trait Driver: Send {
    /// Returns the address of a new block.
    fn allocate_block(&mut self, byte_count: usize) -> Result<u64, DeviceError>;

    /// The queue must be empty.
    fn free_block(&mut self, address: u64);

    /// Returns how much more this process can allocate beside other programs, if the driver reports that.
    fn query_free_bytes(&mut self) -> Option<usize> {
        None
    }

    /// Returns the staging memory and its device address. The host must not touch a part that a queued kernel uses.
    fn get_staging_memory(&mut self) -> (&mut [u8], u64);

    /// Queues a kernel, which it compiles on first use.
    fn launch_program(
        &mut self,
        program: &Program,
        grid: [u32; 2],
        arguments: &ArgumentBytes,
    ) -> Result<(), DeviceError>;

    /// Queues a product through the vendor's library, if it has one for these operands.
    fn launch_library_product(
        &mut self,
        _operands: [&Tensor; 3],
        _mode: OutputMode,
    ) -> Option<Result<(), DeviceError>> {
        None
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError>;
}

impl DeviceProperties {
    /// Returns the fastest type for the operands of products.
    pub fn get_operand_type(&self) -> ElementType {
        self.matrix_units.map_or(ElementType::F32, |units| units.element_type)
    }
}
