//! Lost devices, exhausted memory, wrong arithmetic and overflows cost time, and never a result.

use std::sync::atomic::{AtomicIsize, Ordering};
use std::time::Instant;

use shapeshift_model::compute::CpuDevice;
use shapeshift_model::{InferenceRequest, OptimizerConfig, Seed, StageWeights, TrainingPrecision};

use super::exactness::{run_requests, run_updates};
use super::*;
use crate::driver::{ArgumentBytes, Driver};
use crate::placement::Placed;
use crate::shaders::Program;
use crate::{DeviceError, DeviceKind, DeviceSelection, ElementType};

/// Sees each launch, and `None` for each allocation. It returns whether to carry out the launch.
type Interceptor = dyn Fn(Option<&Program>) -> Result<bool, DeviceError> + Send + Sync;

struct InterceptedDriver(Box<dyn Driver>, Arc<Interceptor>);

impl Driver for InterceptedDriver {
    fn allocate_block(&mut self, byte_count: usize) -> Result<u64, DeviceError> {
        self.1(None).and_then(|_| self.0.allocate_block(byte_count))
    }

    fn free_block(&mut self, address: u64) {
        self.0.free_block(address);
    }

    fn get_staging_memory(&mut self) -> (&mut [u8], u64) {
        self.0.get_staging_memory()
    }

    fn launch_program(
        &mut self,
        program: &Program,
        grid: [u32; 2],
        arguments: &ArgumentBytes,
    ) -> Result<(), DeviceError> {
        if self.1(Some(program))? { self.0.launch_program(program, grid, arguments) } else { Ok(()) }
    }

    fn wait_for_queue(&mut self) -> Result<(), DeviceError> {
        self.0.wait_for_queue()
    }
}

fn open_intercepted_device(interceptor: Arc<Interceptor>) -> Result<GpuDevice, DeviceError> {
    GpuDevice::open(intercept_adapter(interceptor))
}

pub(super) fn intercept_adapter(interceptor: Arc<Interceptor>) -> Adapter {
    let Adapter { properties, open_driver } = get_test_adapter();
    let open_driver = Arc::new(move || Ok(Box::new(InterceptedDriver(open_driver()?, interceptor.clone())) as _));
    Adapter { properties, open_driver }
}

#[test]
fn keep_results_when_launches_or_allocations_fail() {
    /// The operations that succeed before all of one kind fail.
    static REMAINING_COUNTS: [AtomicIsize; 2] = [const { AtomicIsize::new(isize::MAX) }; 2];
    let device = open_intercepted_device(Arc::new(|program| {
        let is_working = REMAINING_COUNTS[usize::from(program.is_some())].fetch_sub(1, Ordering::Relaxed) > 0;
        is_working.then_some(true).ok_or(DeviceError::Driver("injected fault".into()))
    }));
    let (device, state) = (device.unwrap(), create_state(&create_irregular_config(), 0));
    let optimizer = OptimizerConfig::default();
    let check_training = || {
        let results = run_training(&device, &state).or_else(|_| run_training(&device, &state));
        assert_results_match(&results.unwrap(), &run_training(&CpuDevice, &state).unwrap(), 5e-2);
    };
    let check_updates = || {
        let run = || run_updates(&device, state.clone(), &optimizer);
        assert_eq!(run().or_else(|_| run()), run_updates(&CpuDevice, state.clone(), &optimizer));
    };
    let check_requests = || {
        assert!(
            run_requests(&device, &state).or_else(|_| run_requests(&device, &state))
                == run_requests(&CpuDevice, &state)
        );
    };
    let reopen_device = || {
        REMAINING_COUNTS.iter().for_each(|count| count.store(isize::MAX, Ordering::Relaxed));
        let mut guard = device.session.lock();
        // The count makes the next backoff longer than the test.
        (guard.session, guard.opening_time, guard.failure_count) = (None, Instant::now(), 10);
        guard.open_session().unwrap();
    };
    for check_results in [&check_training as &dyn Fn(), &check_updates, &check_requests] {
        reopen_device();
        let get_counts = || REMAINING_COUNTS.each_ref().map(|count| count.load(Ordering::Relaxed));
        let (counts_before, (), counts_after) = (get_counts(), check_results(), get_counts());
        for (kind, percentage) in [(0, 50), (1, 5), (1, 55), (1, 80), (1, 100)] {
            reopen_device();
            REMAINING_COUNTS[kind]
                .store((counts_before[kind] - counts_after[kind] - 1) * percentage / 100, Ordering::Relaxed);
            check_results();
            assert_eq!(device.session.lock().failure_count, 11, "kind {kind}, percentage {percentage}");
        }
    }
}

#[test]
fn refuse_resources_of_a_closed_device_and_add_those_of_the_cpu() {
    let (device, config) = (GpuDevice::open(get_test_adapter()).unwrap(), create_irregular_config());
    let (state, rows) = (create_state(&config, 2), ExampleRows::new(&config, 37, 0));
    let (input, value_count) = (rows.get_input(&state), state.get_weights().get_layout().get_trainable_value_count());
    let create_tape = || device.compute_loss(&state, input, &rows.tokens, 1.0).unwrap().2;
    let sum_tapes = |tapes: Vec<_>| {
        let mut sum = device.create_sum(&state, 1 << 20)?;
        tapes.into_iter().try_for_each(|tape| device.add_microbatch(&mut sum, tape))?;
        Ok::<_, JobError>(device.complete_values(&mut sum, 0..value_count)?.as_slice().to_vec())
    };
    let infer = |caches: Vec<&mut _>| {
        let create_request = |cache| InferenceRequest { cache, input, parents: None, first_output_row: 0 };
        device.run_inference(&state, &mut Vec::from_iter(caches.into_iter().map(create_request))).unwrap()
    };
    let (lost_tape, mut lost_cache) = (create_tape(), device.create_cache(&state));
    let logits = infer(vec![&mut lost_cache]).remove(0);
    device.session.lock().failure_count = 10;
    assert!(device.run_job(&state, |_| Err::<(), _>(DeviceError::Driver("injected fault".into()))).is_err());
    let (host_tape, mut host_cache) = (create_tape(), device.create_cache(&state));
    assert!(matches!((&host_tape, &host_cache), (Placed::Host(_), Placed::Host(_))));

    device.session.lock().opening_time = Instant::now();
    assert!(matches!(create_tape(), Placed::Device(_)));
    assert!(matches!(sum_tapes(vec![lost_tape]), Err(JobError::DeviceFailed(_))));
    assert!(matches!(device.retain_prefix(&mut lost_cache, &[], usize::MAX), Err(JobError::MissingResource(_))));
    let [actual, expected] = [host_tape, create_tape()].map(|tape| sum_tapes(vec![tape, create_tape()]).unwrap());
    assert!(compute_relative_error(&actual, &expected) < 5e-2);
    assert!(infer(vec![&mut device.create_cache(&state), &mut host_cache]) == [logits.clone(), logits]);
}

#[test]
fn keep_wrong_arithmetic_out_of_results() {
    let open_without_kernel = |name: &'static str| {
        open_intercepted_device(Arc::new(move |program| Ok(program.is_none_or(|program| program.kernel.name != name))))
    };
    // Only the f32 passes use the second kernel.
    for name in ["rope", "attention_weights"] {
        assert!(matches!(open_without_kernel(name), Err(DeviceError::SelfTest(_))), "{name}");
    }
    let (device, state) =
        (open_without_kernel("elimination_panel").unwrap(), create_state(&create_irregular_config(), 0));
    assert!(device.check_exactness().unwrap_err().to_string().contains("an update differs from the CPU's"));
    let optimizer = OptimizerConfig::default();
    assert_eq!(run_updates(&device, state.clone(), &optimizer), run_updates(&CpuDevice, state.clone(), &optimizer));
    assert!(matches!(device.create_cache(&state), Placed::Host(_)));
    assert!(matches!(device.run_forward(&state, StageInput::Tokens(&[0; 37])), Ok((_, Placed::Device(_)))));
}

#[test]
fn recompute_tapes_when_memory_is_scarce() {
    let mut adapter = get_test_adapter();
    adapter.properties.memory_bytes = 0;
    let device = GpuDevice::open(adapter).unwrap();
    for state in [0, 1].map(|stage_index| create_state(&create_irregular_config(), stage_index)) {
        let rows = ExampleRows::new(state.get_weights().get_config(), 37, 0);
        assert!(GpuDevice::get_tape_byte_count(&device.run_forward(&state, rows.get_input(&state)).unwrap().1) > 0);
        assert!(run_training(&device, &state).unwrap() == run_training(&*SHARED_DEVICE, &state).unwrap());
    }
    assert_no_fallback(&device);
}

#[test]
fn pass_activations_beyond_the_range_of_f16() {
    let (device, config) = (GpuDevice::open(get_test_adapter()).unwrap(), create_irregular_config());
    let values = Vec::from_iter(ExampleRows::new(&config, 37, 0).values.iter().map(|value| 5e5 * value));
    let (state, input) = (create_state(&config, 1), StageInput::Activations(&values));
    let results = [(); 2].map(|()| device.run_forward(&state, input).unwrap());
    assert!(matches!(results[1].1, Placed::Device(_)));
    let expected = state.get_weights().evaluate(input).unwrap();
    assert!(results.iter().all(|(output, _)| compute_relative_error(output, &expected) < 2e-2));
}

#[test]
fn use_the_cpu_for_unsupported_stages_and_missing_devices() {
    let config = ModelConfig {
        width: 258,
        head_count: 1,
        training_precision: TrainingPrecision::F32,
        ..create_irregular_config()
    };
    let state = create_state(&config, 0);
    assert!(run_training(&*SHARED_DEVICE, &state).unwrap() == run_training(&CpuDevice, &state).unwrap());
    let (device, state) = (GpuDevice::new(DeviceSelection::Gpu(99)), create_state(&create_irregular_config(), 0));
    assert!(run_training(&device, &state).unwrap() == run_training(&CpuDevice, &state).unwrap());
}

#[test]
fn select_hardware_for_large_stages_only() {
    let device = GpuDevice::new(DeviceSelection::Auto);
    let has_hardware = crate::list_adapters().iter().any(|adapter| adapter.properties.is_auto_candidate());
    for (vocabulary_size, expects_gpu) in [(256, false), (40_000, has_hardware)] {
        let state = create_state(&ModelConfig { vocabulary_size, ..create_regular_config() }, 0);
        let kind = device.run_job(&state, |session| Ok(session.context.properties.kind)).ok();
        assert!(kind.is_some() == expects_gpu && kind != Some(DeviceKind::Software), "{kind:?}");
    }
}

#[test]
fn lower_the_scale_of_gradients_that_exceed_the_range_of_f16() {
    let config = ModelConfig { boundary_width: None, ..create_irregular_config() };
    for stage_index in 0..3 {
        let (device, state) = (GpuDevice::open(get_test_adapter()).unwrap(), create_state(&config, stage_index));
        // The output matrix amplifies the gradients, and its own result is in f32.
        let (weights, mut values) = (state.get_weights(), state.get_weights().as_slice().to_vec());
        let output_matrix = &weights.get_layout().get_matrices()[weights.get_output_index()];
        values[output_matrix.get_range()].iter_mut().for_each(|value| *value = (1e5 * *value).clamp(-6e4, 6e4));
        let weights = StageWeights::new(&config, stage_index, values).unwrap();
        let state = Arc::new(StageState::from_weights(weights, &Seed::from_bytes([0; 32])));
        assert_results_match(&run_training(&device, &state).unwrap(), &run_training(&CpuDevice, &state).unwrap(), 0.3);
        assert_no_fallback(&device);
        let guard = device.session.lock();
        let scaling = &guard.session.as_ref().unwrap().scaling;
        assert_eq!(scaling.gradient_scale < 1.0, scaling.operand_type == ElementType::F16, "stage {stage_index}");
    }
}

#[test]
fn train_without_f64() {
    let mut adapter = intercept_adapter(Arc::new(|program| {
        assert!(program.is_none_or(|program| !program.is_exact));
        Ok(true)
    }));
    adapter.properties.has_f64 = false;
    let (device, state) = (GpuDevice::open(adapter).unwrap(), create_state(&create_irregular_config(), 0));
    assert_results_match(&run_training(&device, &state).unwrap(), &run_training(&CpuDevice, &state).unwrap(), 5e-2);
    let optimizer = OptimizerConfig::default();
    assert_eq!(run_updates(&device, state.clone(), &optimizer), run_updates(&CpuDevice, state, &optimizer));
    let status = device.get_status();
    assert!(status.gpu_name.is_some() && status.fallback.unwrap().contains("lacks f64"));
}

#[test]
fn find_a_gpu_that_appears_after_the_start() {
    let listing_count = AtomicIsize::new(0);
    let list_adapters =
        move || Ok(Vec::from_iter((listing_count.fetch_add(1, Ordering::Relaxed) > 0).then(get_test_adapter)));
    let device = GpuDevice::from_source(DeviceSelection::Gpu(0), Box::new(list_adapters));
    for expects_gpu in [false, true] {
        device.session.lock().opening_time = Instant::now();
        device.prepare_weights(&create_state(&create_irregular_config(), 0)).unwrap();
        assert_eq!(device.get_status().gpu_name.is_some(), expects_gpu);
    }
}

#[test]
fn stored_id_selects_no_other_device() {
    let id = get_test_adapter().properties.get_id();
    assert_eq!(
        id.to_string().parse::<DeviceSelection>().unwrap().list_candidates().unwrap()[0].properties.get_id(),
        id
    );
    let status = GpuDevice::new("vulkan:1".parse().unwrap()).get_status();
    assert!(status.gpu_name.is_none() && status.fallback.unwrap().contains("there is no GPU vulkan:0"));
}

#[test]
fn add_only_the_matrices_of_a_restricted_weight_tape() {
    let (device, config) = (GpuDevice::open(get_test_adapter()).unwrap(), create_irregular_config());
    let (state, rows) = (create_state(&config, 2), ExampleRows::new(&config, 37, 0));
    let layout = state.get_weights().get_layout();
    let (all_indices, matrix_indices) = (0..layout.get_trainable_value_count(), layout.get_matrices()[2].get_range());
    let [mut expected, actual] =
        [all_indices.clone(), matrix_indices.start + 1..matrix_indices.start + 2].map(|indices| {
            let mut sum = device.create_sum(&state, 0).unwrap();
            let (.., mut tape) = device.compute_loss(&state, rows.get_input(&state), &rows.tokens, 1.0).unwrap();
            device.restrict_weight_tape(&state, &mut tape, indices);
            device.add_microbatch(&mut sum, tape).unwrap();
            device.complete_values(&mut sum, all_indices.clone()).unwrap().as_slice().to_vec()
        });
    expected[..matrix_indices.start].fill(0.0);
    expected[matrix_indices.end..].fill(0.0);
    assert!(actual == expected && actual.iter().any(|value| *value != 0.0));
}
