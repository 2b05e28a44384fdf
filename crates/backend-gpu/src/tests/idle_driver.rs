//! A driver that runs no kernels.

use super::*;
use crate::driver::{ArgumentBytes, Driver, STAGING_BYTE_COUNT, cuda};
use crate::shaders::Program;
use crate::{DeviceError, DeviceKind, DeviceProperties};

type Observer = dyn Fn(&Program) -> Result<(), DeviceError> + Send + Sync;

/// The leading values of every download read as 0.75.
struct IdleDriver {
    staging_memory: Vec<f32>,
    block_count: u64,
    observe_launch: Arc<Observer>,
}

/// Returns an adapter with the properties of a Hopper GPU.
pub fn create_idle_adapter(observe_launch: Arc<Observer>) -> Adapter {
    let properties = DeviceProperties {
        kind: DeviceKind::Discrete,
        matrix_units: Some(cuda::MATRIX_UNITS),
        has_warpgroups: true,
        memory_bytes: 80 << 30,
        shared_memory_bytes: 227 << 10,
        ..get_test_adapter().properties
    };
    let open_driver = Arc::new(move || {
        let staging_memory = vec![0.0; STAGING_BYTE_COUNT / 4];
        Ok(Box::new(IdleDriver { staging_memory, block_count: 0, observe_launch: observe_launch.clone() }) as _)
    });
    Adapter { properties, open_driver }
}

impl Driver for IdleDriver {
    fn allocate_block(&mut self, _: usize) -> Result<u64, DeviceError> {
        self.block_count += 1;
        Ok(self.block_count << 32)
    }

    fn free_block(&mut self, _: u64) {}

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        (bytemuck::cast_slice_mut(&mut self.staging_memory), 0)
    }

    fn launch_program(&mut self, program: &Program, _: [u32; 2], _: &ArgumentBytes) -> Result<(), DeviceError> {
        (self.observe_launch)(program)
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.staging_memory[..1 << 18].fill(0.75);
        Ok(())
    }
}
