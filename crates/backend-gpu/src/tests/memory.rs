//! Stages on a device whose heap is capped.

use std::collections::HashMap;

use shapeshift_model::compute::StageConfig;
use shapeshift_model::{CodecConfig, InferenceRequest, Layout, OptimizerConfig, Seed, StageWeights};

use super::exactness::{run_requests, run_updates};
use super::idle_driver::create_idle_adapter;
use super::*;
use crate::context::Context;
use crate::driver::{ArgumentBytes, Driver};
use crate::session::Session;
use crate::shaders::Program;
use crate::{DeviceError, DeviceWorkload, ElementType};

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
    assert!(GpuDevice::is_tape_recorded(&tapes[0]) && !GpuDevice::is_tape_recorded(&tapes[39]));
    run_updates(&device, state.clone(), &OptimizerConfig::default()).unwrap();
    run_requests(&device, &state).unwrap();
    let mut gradients =
        tapes.into_iter().rev().step_by(39).map(|tape| device.run_backward(&state, tape, &rows.values).unwrap().0);
    let expected = gradients.next().unwrap();
    assert_eq!(gradients.next().unwrap(), expected);
    let tape = device.recreate_tape(&state, rows.get_input(&state)).unwrap();
    assert_eq!(device.run_backward(&state, tape, &rows.values).unwrap().0, expected);
    assert_no_fallback(&device);
}

/// Runs the allocations of two overlapped steps at their limits, an inference and an update.
fn run_overlapped_steps(device: &GpuDevice, config: StageConfig, step_count: usize) -> Result<(), JobError> {
    let StageConfig { model, stage_index, .. } = config;
    let create_zero_state = |_| {
        let weights =
            StageWeights::new(model, stage_index, vec![0.0; Layout::new(model, stage_index).get_value_count()]);
        Arc::new(StageState::from_weights(weights.unwrap(), &Seed::from_bytes([0; 32])))
    };
    let (states, rows) =
        (Vec::from_iter((0..step_count).map(create_zero_state)), ExampleRows::new(model, model.sequence_length, 0));
    let (input, mut sums, mut tapes, mut weight_tapes) =
        (rows.get_input(&states[0]), Vec::new(), Vec::new(), Vec::new());
    for state in &states {
        let is_last_stage = state.get_weights().is_last_stage();
        let run_microbatch = || match is_last_stage {
            true => device.compute_loss(state, input, &rows.tokens, 1.0).map(|results| results.2),
            false => Ok(device.run_backward(state, device.run_forward(state, input)?.1, &rows.values)?.1),
        };
        for _ in (0..30).filter(|_| !is_last_stage) {
            tapes.push(device.run_forward(state, input)?.1);
        }
        let mut sum = device.create_sum(state, 0)?;
        device.add_microbatch(&mut sum, run_microbatch()?)?;
        sums.push(sum);
        for _ in 0..DeviceWorkload::count_weight_tapes(step_count) {
            weight_tapes.push(run_microbatch()?);
        }
    }
    let (cache, prompt) = (&mut device.create_cache(&states[0]), ExampleRows::new(model, 128, 0));
    device.run_inference(
        &states[0],
        &mut [InferenceRequest { cache, input: prompt.get_input(&states[0]), parents: None, first_output_row: 0 }],
    )?;
    let codec = config.create_gradient_codec();
    let gradient = vec![0; codec.get_max_byte_count(0..codec.get_block_count())];
    device.apply_prefix(&mut device.start_update(config, &states[0], 1.0)?, &gradient)
}

#[test]
fn every_stage_of_the_8b_model_fits_its_estimate_and_a_12_gigabyte_card() {
    // `init` replaces the automatic document separator with a token's ID.
    let text = include_str!("../../../../configs/dorado-8b.toml").replace(r#""auto""#, "0");
    let settings: toml::Table = toml::from_str(&text).unwrap();
    let model: &ModelConfig = &settings["model"].clone().try_into().unwrap();
    let (optimizer, codec, containment) = (&Default::default(), &CodecConfig::UNCOMPRESSED, &Default::default());
    for stage_index in [0, 1, model.stage_count - 1] {
        let stale_fraction = settings["training"]["stale_stage_fraction"].as_float().unwrap();
        let is_stale = (stage_index as f64) < stale_fraction * model.stage_count as f64;
        let step_count = 1 + usize::from(is_stale);
        let workload = DeviceWorkload { model, stage_index, microbatch_tokens: model.sequence_length, step_count };
        let byte_count = workload.estimate_memory_bytes(ElementType::Bf16);
        assert!(byte_count <= 12_000_000_000, "stage {stage_index} needs {byte_count} bytes");
        assert!(stage_index != 1 || byte_count <= 6_500_000_000, "a middle stage needs {byte_count} bytes");
        let adapter = CappedDriver::wrap_adapter(create_idle_adapter(Arc::new(|_| Ok(()))), byte_count);
        let device = GpuDevice::from_source(adapter.properties.get_id(), Box::new(|| Ok(Vec::new())));
        device.session.lock().session = Some(Session::new(Context::open(&adapter).unwrap(), Ok(())));
        let config = StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index, is_stale };
        run_overlapped_steps(&device, config, step_count).unwrap();
        assert_eq!(device.get_status().fallback, None, "stage {stage_index} exceeds {byte_count} bytes");
    }
}
