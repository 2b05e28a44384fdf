//! Times the passes of one block, whose input and output gradient are on the device.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shapeshift_model::{BoundaryKind, ModelConfig, StageState, StageWeights};

use crate::gradient_sum::DeviceSum;
use crate::self_test::{create_random_state, generate_values};
use crate::stage::{Stage, StageRows};
use crate::{DeviceError, ElementType, GpuDevice};

const MIN_MEASUREMENT_DURATION: Duration = Duration::from_millis(500);

/// One forward pass, one backward pass and one addition to the gradient sum.
#[derive(serde::Serialize)]
pub struct BlockSpeed {
    pub seconds: f64,
    /// Counts the products with weights, and the six products of causal attention.
    pub teraflops: f64,
    /// From a separate run that waits for each kernel.
    pub kernel_seconds: BTreeMap<&'static str, f64>,
}

/// Returns a middle stage of the 8B model with random weights. Every size is divided by `divisor`, which is 1 to 16.
pub fn create_benchmark_stage(divisor: usize) -> StageState {
    let config = ModelConfig {
        width: 4096 / divisor,
        ffn_width: 14_336 / divisor,
        // Narrow heads compile quickly on a software driver.
        head_count: 32 / divisor.min(2),
        key_value_head_count: Some(8 / divisor.min(2)),
        sequence_length: 4096 / divisor,
        boundary_width: Some(384 / divisor),
        // This kind keeps every matrix of the block at its full size.
        boundary_kind: BoundaryKind::Trained,
        ..ModelConfig::default()
    };
    create_random_state(&config, 1)
}

fn count_operations(config: &ModelConfig) -> f64 {
    let weight_count = config.width * (2 * config.width + 2 * config.get_key_value_width() + 3 * config.ffn_width);
    (6 * config.sequence_length * (weight_count + config.sequence_length * config.width)) as f64
}

impl GpuDevice {
    /// Times one sequence through the block of a [`create_benchmark_stage`].
    pub fn measure_block(&self, weights: &StageWeights) -> Result<BlockSpeed, DeviceError> {
        self.session.lock().run_job(|session| {
            let (context, config) = (&session.context, weights.get_config());
            context.allow_rounding_differences();
            let (stage, mut sum) = (Stage::new(context, weights, session.scaling.operand_type), DeviceSum::default());
            let values = generate_values(config.sequence_length * config.width, 1);
            let rows = context.upload_values(&values, config.width, ElementType::F32);
            let mut run_passes = || {
                context.allow_rounding_differences();
                let residual = context.allocate_tensor(ElementType::F32, rows.get_shape());
                context.copy_tensor(&residual, &rows);
                let (_, tape) =
                    stage.apply_blocks(StageRows { residual: residual.into(), entry_input: None, tokens: Vec::new() });
                let (_, weight_tape) = stage.backpropagate_blocks(tape, rows.clone().into(), Vec::new(), 1.0);
                sum.add_microbatch(context, weights.get_layout(), weight_tape);
                context.finish_work()
            };
            run_passes()?;
            let (start_time, mut pass_count) = (Instant::now(), 0);
            while start_time.elapsed() < MIN_MEASUREMENT_DURATION {
                run_passes()?;
                pass_count += 1;
            }
            let seconds = start_time.elapsed().as_secs_f64() / f64::from(pass_count);
            context.kernel_durations.replace(Some(BTreeMap::new()));
            run_passes()?;
            let durations = context.kernel_durations.take().into_iter().flatten();
            let kernel_seconds = durations.map(|(name, duration)| (name, duration.as_secs_f64())).collect();
            Ok(BlockSpeed { seconds, teraflops: count_operations(config) / seconds / 1e12, kernel_seconds })
        })
    }
}
