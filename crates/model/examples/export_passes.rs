//! Writes rotated stages as safetensors, with the logits, loss and gradients that they give on fixed tokens.
//! `tests/python/test_model_passes.py` compares those results with PyTorch's.
//!
//! Usage: `export_passes MODEL_CONFIG_JSON OUTPUT_DIRECTORY`

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;

use serde_json::json;
use shapeshift_model::{
    FoldKind, GradientSum, MatrixRole, ModelConfig, ModelError, Seed, StageInput, StageState, StageWeights, WeightTape,
};

const SEQUENCE_COUNT: usize = 2;

fn select_input<'a>(weights: &StageWeights, tokens: &'a [u32], activations: &'a [f32]) -> StageInput<'a> {
    if weights.get_stage_index() == 0 { StageInput::Tokens(tokens) } else { StageInput::Activations(activations) }
}

/// Returns the mean loss and each stage's weight tape, last stage first.
fn run_training_pass(
    stages: &[&StageWeights],
    tokens: &[u32],
    targets: &[u32],
) -> Result<(f64, Vec<WeightTape>), ModelError> {
    let (last_stage, earlier_stages) = stages.split_last().expect("stage_count is positive");
    let (mut activations, mut tapes) = (Vec::new(), Vec::new());
    for weights in earlier_stages {
        let (output, tape) = weights.forward(select_input(weights, tokens, &activations))?;
        activations = output.to_vec();
        tapes.push(tape);
    }
    let input = select_input(last_stage, tokens, &activations);
    let (loss, mut gradient, weight_tape) = last_stage.compute_loss(input, targets, 1.0 / tokens.len() as f32)?;
    let mut weight_tapes = vec![weight_tape];
    for (weights, tape) in earlier_stages.iter().zip(tapes).rev() {
        let (input_gradient, weight_tape) = weights.backward(tape, &gradient)?;
        gradient = input_gradient;
        weight_tapes.push(weight_tape);
    }
    Ok((loss / tokens.len() as f64, weight_tapes))
}

/// Returns an initial state whose biases and gains differ from channel to channel.
fn create_state(config: &ModelConfig, stage_index: usize) -> Result<StageState, ModelError> {
    let seed = Seed::derive_stage_seed(1, stage_index);
    let state = StageState::initialize(config, stage_index, &seed);
    let (mut values, matrices) = (state.get_weights().to_vec(), state.get_weights().get_layout().get_matrices());
    for matrix in matrices.iter().filter(|matrix| matches!(matrix.role, MatrixRole::Bias | MatrixRole::Gain)) {
        matrix.get_range().for_each(|index| values[index] += (index as f32).sin());
    }
    Ok(StageState::from_weights(StageWeights::new(config, stage_index, values)?, &seed))
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, config_json, output_directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: export_passes MODEL_CONFIG_JSON OUTPUT_DIRECTORY".into());
    };
    let output_directory = Path::new(output_directory);
    let config: ModelConfig = serde_json::from_str(config_json)?;
    config.validate()?;
    let mut states = Vec::new();
    for stage_index in 0..config.stage_count {
        let [incoming, outgoing] = [0, 1].map(|offset| Seed::derive_stage_seed(2, stage_index + offset));
        let state = create_state(&config, stage_index)?;
        let state = state.fold(&incoming, (stage_index + 1 < config.stage_count).then_some(&outgoing), FoldKind::Full);
        std::fs::write(output_directory.join(format!("stage_{stage_index}.safetensors")), state.to_safetensors(0, 1))?;
        states.push(state);
    }
    let stages: Vec<_> = states.iter().map(StageState::get_weights).collect();
    let text: Vec<u32> = (0..=SEQUENCE_COUNT * config.sequence_length)
        .map(|index| ((index * index * 7 + index / 3) % config.vocabulary_size) as u32)
        .collect();
    let (tokens, targets) = (&text[..text.len() - 1], &text[1..]);

    let mut logits = Vec::new();
    for weights in &stages {
        logits = weights.evaluate(select_input(weights, tokens, &logits))?;
    }
    let (loss, weight_tapes) = run_training_pass(&stages, tokens, targets)?;
    let mut gradients = Vec::new();
    for (weights, weight_tape) in stages.iter().zip(weight_tapes.into_iter().rev()) {
        let mut sum = GradientSum::new(weights);
        weights.accumulate_gradient(weight_tape, &mut sum);
        let matrices = weights.get_layout().get_trainable_matrices().iter();
        gradients.push(BTreeMap::from_iter(
            matrices.map(|matrix| (&matrix.name, sum.as_slice()[matrix.get_range()].to_vec())),
        ));
    }
    let token_features = config.has_token_features().then(|| config.compute_token_features(tokens).to_vec());
    let results = json!({
        "tokens": tokens, "token_features": token_features, "targets": targets,
        "logits": logits, "loss": loss, "gradients": gradients,
    });
    Ok(std::fs::write(output_directory.join("results.json"), results.to_string())?)
}
