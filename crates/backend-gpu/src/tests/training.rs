//! The passes of every kind of stage.

use shapeshift_model::TrainingPrecision;
use shapeshift_model::compute::CpuDevice;

use super::*;
use crate::ElementType;

fn compare_passes(config: ModelConfig, training_precision: TrainingPrecision) {
    let max_error = match (training_precision, get_test_adapter().properties.get_operand_type()) {
        (TrainingPrecision::F32, _) | (_, ElementType::F32) => 2e-5,
        (_, ElementType::F16) if config == create_regular_config() => 6e-3,
        (_, ElementType::Bf16) if config == create_regular_config() => 5e-2,
        // Narrow rows amplify rounding: the CPU's own bf16 passes have errors of up to 3e-2 here.
        (_, ElementType::F16) => 1.5e-2,
        (_, ElementType::Bf16) => 1e-1,
    };
    for stage_index in 0..config.stage_count {
        let [exact_state, state] = [TrainingPrecision::F32, training_precision]
            .map(|training_precision| create_state(&ModelConfig { training_precision, ..config.clone() }, stage_index));
        let actual = run_training(&*SHARED_DEVICE, &state).unwrap();
        assert_results_match(&actual, &run_training(&CpuDevice, &exact_state).unwrap(), max_error);
        assert_no_fallback(&SHARED_DEVICE);
    }
}

#[test]
fn match_cpu_on_irregular_shapes_in_f32() {
    list_irregular_configs().into_iter().for_each(|config| compare_passes(config, TrainingPrecision::F32));
}

#[test]
fn match_cpu_on_irregular_shapes_on_matrix_units() {
    list_irregular_configs().into_iter().for_each(|config| compare_passes(config, TrainingPrecision::Bf16));
}

#[test]
fn match_cpu_on_whole_blocks_in_f32() {
    compare_passes(create_regular_config(), TrainingPrecision::F32);
}

#[test]
fn match_cpu_on_whole_blocks_on_matrix_units() {
    compare_passes(create_regular_config(), TrainingPrecision::Bf16);
}

#[test]
fn match_cpu_on_smallest_shapes() {
    let config =
        ModelConfig { width: 2, ffn_width: 1, head_count: 1, boundary_width: None, ..create_irregular_config() };
    compare_passes(ModelConfig { stage_count: 1, block_count: Some(1), ..config }, TrainingPrecision::F32);
}

#[test]
fn refuse_invalid_inputs_as_the_cpu_does() {
    let (config, device) = (create_irregular_config(), &*SHARED_DEVICE);
    let (rows, [first, last]) = (ExampleRows::new(&config, 37, 0), [0, 2].map(|index| create_state(&config, index)));
    for input in [StageInput::Tokens(&[21; 37]), StageInput::Tokens(&[0; 36]), rows.get_input(&last)] {
        assert_eq!(
            device.run_forward(&first, input).err().unwrap(),
            CpuDevice.run_forward(&first, input).err().unwrap()
        );
    }
    assert!(matches!(device.compute_loss(&last, rows.get_input(&last), &[21; 37], 1.0), Err(JobError::Model(_))));
    let (_, tape) = device.run_forward(&first, rows.get_input(&first)).unwrap();
    assert!(matches!(device.run_backward(&first, tape, &rows.values[7..]), Err(JobError::Model(_))));
    assert_no_fallback(device);
}
