//! Executes a stage's jobs on a GPU (`docs/reference/devices.md`).
//!
//! From the bottom up: `driver` reaches Vulkan or CUDA; `context` allocates, launches and transfers; `kernels` launches
//! the files in `shaders/`; `stage`, `training`, `passes`, `inference` and `update` compute with them; `session` and
//! `recovery` keep a tested device open; and `placement` and `device` choose between it and the CPU.

mod attention;
mod bases;
mod busy_time;
mod context;
mod device;
mod driver;
mod emulation;
mod error;
mod gradient_sum;
mod inference;
mod kernels;
mod memory;
mod memory_estimate;
mod passes;
mod placement;
mod profile;
mod recovery;
mod reference;
mod scaling;
mod selection;
mod self_test;
mod session;
mod shaders;
mod speed;
mod stage;
mod tensor;
#[cfg(test)]
mod tests;
mod training;
mod update;

pub use busy_time::take_busy_duration;
pub use driver::{Adapter, DeviceApi, DeviceKind, DeviceProperties, MatrixUnits, list_adapters};
pub use emulation::EmulatedGpu;
pub use error::DeviceError;
pub use memory_estimate::DeviceWorkload;
pub use placement::GpuDevice;
pub use profile::GpuProfile;
pub use recovery::DeviceStatus;
pub use selection::{AvailableGpu, DeviceSelection, find_adapter, rank_auto_candidates};
pub use self_test::{compute_relative_error, generate_values};
pub use speed::{BlockSpeed, create_benchmark_stage};
pub use tensor::ElementType;
