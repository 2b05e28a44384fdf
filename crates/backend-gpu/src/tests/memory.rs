//! Stages on a device whose heap is capped.

use std::collections::HashMap;

use shapeshift_model::OptimizerConfig;

use super::exactness::{run_requests, run_updates};
use super::*;
use crate::driver::{ArgumentBytes, Driver};
use crate::shaders::Program;
use crate::{DeviceError, DeviceWorkload};

/// Leaves this process `free_bytes` of a heap that other programs fill.
pub(super) struct CappedDriver {
    driver: Box<dyn Driver>,
    free_bytes: usize,
    block_sizes: HashMap<u64, usize>,
}

impl CappedDriver {
    pub fn wrap_adapter(Adapter { properties, open_driver }: Adapter, free_bytes: usize) -> Adapter {
        let wrap_driver = move |driver| Box::new(Self { driver, free_bytes, block_sizes: HashMap::new() }) as _;
        Adapter { properties, open_driver: Arc::new(move || open_driver().map(wrap_driver)) }
    }
}

impl Driver for CappedDriver {
    fn allocate_block(&mut self, byte_count: usize) -> Result<u64, DeviceError> {
        self.free_bytes =
            self.free_bytes.checked_sub(byte_count).ok_or(DeviceError::Driver("the heap is full".into()))?;
        self.driver.allocate_block(byte_count).inspect(|address| _ = self.block_sizes.insert(*address, byte_count))
    }

    fn free_block(&mut self, address: u64) {
        self.free_bytes += self.block_sizes.remove(&address).unwrap();
        self.driver.free_block(address);
    }

    fn query_free_bytes(&mut self) -> Option<usize> {
        Some(self.free_bytes)
    }

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        self.driver.get_staging_memory()
    }

    fn launch_program(&mut self, program: &Program, grid: [u32; 2], bytes: &ArgumentBytes) -> Result<(), DeviceError> {
        self.driver.launch_program(program, grid, bytes)
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.driver.wait_for_queue()
    }
}

#[test]
fn keep_only_the_tapes_that_fit_beside_other_programs() {
    let (model, adapter) = (&ModelConfig { block_count: Some(3), ..create_regular_config() }, get_test_adapter());
    let workload = DeviceWorkload { model, stage_index: 1, microbatch_tokens: 384, step_count: 2 };
    let free_bytes = 3 * workload.estimate_memory_bytes(adapter.properties.get_operand_type()).max(8 << 20);
    let device = GpuDevice::open(CappedDriver::wrap_adapter(adapter, free_bytes)).unwrap();
    let (state, rows) = (create_state(model, 1), ExampleRows::new(model, 384, 0));
    let tapes = Vec::from_iter((0..40).map(|_| device.run_forward(&state, rows.get_input(&state)).unwrap().1));
    let is_kept = |tape: &_| {
        matches!(tape, crate::placement::Placed::Device(crate::passes::RecomputableTape { tape: Some(_), .. }))
    };
    assert!(is_kept(&tapes[0]) && !is_kept(&tapes[39]));
    run_updates(&device, state.clone(), &OptimizerConfig::default()).unwrap();
    run_requests(&device, &state).unwrap();
    let mut gradients =
        tapes.into_iter().rev().step_by(39).map(|tape| device.run_backward(&state, tape, &rows.values).unwrap().0);
    assert_eq!(gradients.next().unwrap(), gradients.next().unwrap());
    assert_no_fallback(&device);
}
