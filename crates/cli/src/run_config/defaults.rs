//! Every default of a new run that depends on another setting. Constant defaults are in `RunConfig::default`.

use shapeshift_model::{
    CodecConfig, Layout, ModelConfig, OptimizerConfig, ReductionCodec, TrainingPrecision, compute_stage_lag,
};
use shapeshift_protocol::config::{RunConfig, TrainingConfig};

use super::settings::ExplicitSettings;

/// Overlap raises the loss of a shorter run by more than the codecs leave of the 2% bound (`journal/staleness.md`).
const MIN_OVERLAP_STEP_COUNT: u64 = 1000;
/// The step counts for overlap hold up to this batch. The added loss grows about in proportion to a larger one.
const MAX_UNSCALED_BATCH_TOKENS: usize = 32_768;
/// With fewer stages, propagation and filling the pipeline are a small part of a step.
const MIN_OVERLAP_STAGE_COUNT: usize = 8;
/// A run affords a further step in flight within the same bound for each this many steps (`journal/pipeline-depth.md`).
const STEPS_PER_DEPTH: u64 = 1600;
/// Each step in flight takes about 20 bytes a weight, so this bounds the versions of a stage to 2 GB.
const MAX_VALUES_IN_FLIGHT: usize = 100_000_000;
/// The loss of deeper pipelines is unmeasured.
const MAX_DEFAULT_DEPTH: u64 = 8;
/// With more than two steps in flight, the stages without a lag limit the period unless they are few.
const DEEP_STALE_STAGE_FRACTION: f32 = 0.6;
/// Each multiple of this in the validation's tokens times the largest stage's values adds the default
/// `serving.validation_interval`, so that a replica with two cores validates for about 1% of the time (`journal/cpu-cost.md`).
const WORK_PER_VALIDATION_INTERVAL: usize = 32 << 30;
const MAX_VALIDATION_INTERVAL_FACTOR: usize = 60;
/// The losses within a sequence are correlated, so long sequences need more validation tokens.
const MIN_VALIDATION_SEQUENCE_COUNT: usize = 16;
const MAX_DEFAULT_VALIDATION_TOKENS: usize = 1 << 16;
/// Products take most of a CPU's step from this width on (`journal/int8-passes.md`).
const MIN_INT8_WIDTH: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
pub enum InitialWeights {
    Random,
    Imported,
}

/// Sets the derived defaults in `config`, which already holds `settings`. Each rule sees the final values of the rules
/// before it. The function runs again when a dataset or an import has changed the model, so a rule assigns its
/// parameters in every case.
pub fn derive_defaults(
    config: &mut RunConfig,
    settings: &ExplicitSettings,
    initial_weights: InitialWeights,
) -> anyhow::Result<()> {
    let is_imported = initial_weights == InitialWeights::Imported;
    settings.apply_defaults(config, |RunConfig { model, optimizer, codec, training, .. }| {
        if is_imported {
            (*optimizer, *codec) = (create_fine_tuning_optimizer(), CodecConfig::default());
            training.steps = 0;
            training.batch_tokens =
                TrainingConfig::default().batch_tokens.next_multiple_of(model.sequence_length.max(1));
        } else {
            *optimizer = OptimizerConfig::create_for_length(training.steps);
            let model_codec = CodecConfig::create_for_model(model);
            let has_other_coding =
                settings.has_setting("codec", "row_coding") && codec.row_coding != model_codec.row_coding;
            *codec = if has_other_coding { CodecConfig::default() } else { model_codec }.fit_to_length(training.steps);
        }
    })?;
    settings.apply_defaults(config, |RunConfig { model, training, .. }| {
        training.overlap_steps = !is_imported
            && compute_scaled_step_count(training) >= MIN_OVERLAP_STEP_COUNT
            && model.stage_count >= MIN_OVERLAP_STAGE_COUNT
            && (training.max_unsaved_steps > 2 || !settings.has_setting("training", "max_unsaved_steps"));
    })?;
    // The rules below compute stage sizes, which only a valid model has.
    config.model.validate()?;
    config.codec.validate()?;
    settings.apply_defaults(config, |config| {
        config.training.max_steps_in_flight = choose_max_depth(config, settings);
    })?;
    settings.apply_defaults(config, |config| {
        let max_depth = config.get_max_depth();
        // As many steps as are in flight may wait for their saves, which hides a change of the coordinator.
        config.training.max_unsaved_steps = max_depth.saturating_mul(2);
        if max_depth > 2 && !is_imported {
            config.optimizer = OptimizerConfig::create_for_deep_pipeline();
        }
        config.training.stale_stage_fraction = choose_stale_stage_fraction(config.model.stage_count, max_depth);
        if config.training.overlap_steps {
            config.codec = config.codec.fit_to_overlap();
        }
    })?;
    settings.apply_defaults(config, |RunConfig { model, serving, .. }| {
        let is_int8 = !is_imported && model.width >= MIN_INT8_WIDTH;
        model.training_precision = if is_int8 { TrainingPrecision::Int8 } else { TrainingPrecision::Bf16 };
        serving.validation_tokens = (MIN_VALIDATION_SEQUENCE_COUNT * model.sequence_length)
            .clamp(RunConfig::default().serving.validation_tokens, MAX_DEFAULT_VALIDATION_TOKENS);
    })?;
    settings.apply_defaults(config, |RunConfig { model, serving, .. }| {
        let work = count_max_stage_values(model).saturating_mul(serving.validation_tokens);
        let factor = work.div_ceil(WORK_PER_VALIDATION_INTERVAL);
        serving.validation_interval =
            RunConfig::default().serving.validation_interval * factor.min(MAX_VALIDATION_INTERVAL_FACTOR) as u32;
    })?;
    Ok(config.validate()?)
}

/// Returns the length of a run with `MAX_UNSCALED_BATCH_TOKENS` tokens a step that tolerates the same staleness.
fn compute_scaled_step_count(training: &TrainingConfig) -> u64 {
    training.steps.saturating_mul(MAX_UNSCALED_BATCH_TOKENS as u64)
        / training.batch_tokens.max(MAX_UNSCALED_BATCH_TOKENS) as u64
}

fn count_max_stage_values(model: &ModelConfig) -> usize {
    (0..model.stage_count).map(|stage_index| Layout::new(model, stage_index).get_value_count()).fold(1, usize::max)
}

/// Returns a fraction at which the last stage has no lag, which would raise the loss and gain no speed.
fn choose_stale_stage_fraction(stage_count: usize, depth: u64) -> f32 {
    let fraction = if depth > 2 { DEEP_STALE_STAGE_FRACTION } else { TrainingConfig::default().stale_stage_fraction };
    let max_count = (1..=stage_count).rfind(|count| compute_stage_lag(depth, *count, stage_count - 1) == 0);
    // The count is the fraction of the stages, rounded up.
    max_count.map_or(fraction, |count| fraction.min((count as f32 - 0.25) / stage_count as f32))
}

/// Returns the most steps in flight that the run's length, its size, its codecs and its explicit settings allow.
fn choose_max_depth(RunConfig { model, codec, training, .. }: &RunConfig, settings: &ExplicitSettings) -> u64 {
    // Whitened reductions and two steps in flight already use the whole bound (`journal/whitened-reduction.md`).
    let is_whitened =
        |stage_index| matches!(ReductionCodec::new(model, stage_index, codec), ReductionCodec::Whitened(_));
    if training.stale_microbatch_fraction.is_some() || (0..model.stage_count).any(is_whitened) {
        return training.min_steps_in_flight.max(2);
    }
    let memory_limit = (MAX_VALUES_IN_FLIGHT / count_max_stage_values(model)) as u64;
    let length_limit = (1 + compute_scaled_step_count(training) / STEPS_PER_DEPTH).min(MAX_DEFAULT_DEPTH);
    let mut depth = length_limit.min(memory_limit).min(model.stage_count as u64);
    if settings.has_setting("training", "max_unsaved_steps") {
        depth = depth.min(training.max_unsaved_steps / 2);
    }
    depth.max(training.min_steps_in_flight).max(2)
}

/// Returns the default optimizer of an imported model. The rates for random initial weights would erase what it has
/// learned (`journal/import-fidelity.md`).
fn create_fine_tuning_optimizer() -> OptimizerConfig {
    OptimizerConfig {
        muon_learning_rate: 0.0006,
        boundary_learning_rate: 0.00002,
        embedding_learning_rate: 0.00015,
        head_learning_rate: 0.03,
        ..OptimizerConfig::default()
    }
}
