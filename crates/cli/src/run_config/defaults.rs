//! Every default of a new run that depends on another setting. Constant defaults are in `RunConfig::default`.

use shapeshift_model::{CodecConfig, OptimizerConfig};
use shapeshift_protocol::config::{RunConfig, TrainingConfig};

use super::settings::ExplicitSettings;

/// Overlap raises the loss of a shorter run by more than the codecs leave of the 2% bound (`journal/staleness.md`).
const MIN_OVERLAP_STEP_COUNT: u64 = 1000;
/// With fewer stages, propagation and filling the pipeline are a small part of a step.
const MIN_OVERLAP_STAGE_COUNT: usize = 8;
/// Two steps in flight, and two whose saves are being committed.
const OVERLAP_UNSAVED_STEP_COUNT: u64 = 4;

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
            && training.steps >= MIN_OVERLAP_STEP_COUNT
            && model.stage_count >= MIN_OVERLAP_STAGE_COUNT
            && (training.max_unsaved_steps > 2 || !settings.has_setting("training", "max_unsaved_steps"));
    })?;
    settings.apply_defaults(config, |RunConfig { codec, training, .. }| {
        training.max_unsaved_steps = TrainingConfig::default().max_unsaved_steps;
        if training.overlap_steps {
            training.max_unsaved_steps = OVERLAP_UNSAVED_STEP_COUNT;
            *codec = codec.fit_to_overlap();
        }
    })?;
    // The rules below compute stage sizes, which only a valid model has.
    config.validate()?;
    settings.apply_defaults(config, |config| config.rotation.interval = config.compute_default_rotation_interval())?;
    Ok(config.validate()?)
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
