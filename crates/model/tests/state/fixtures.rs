//! Small models and a learnable synthetic language.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_model::{
    BoundaryKind, ClusterEmulation, GradientSum, ModelConfig, OptimizerConfig, ReferenceTrainer, StageState,
    compute_log_probabilities,
};

const VOCABULARY_SIZE: u32 = 16;
const SEQUENCE_LENGTH: usize = 16;

pub fn create_config() -> ModelConfig {
    ModelConfig {
        stage_count: 4,
        width: 24,
        ffn_width: 40,
        head_count: 2,
        key_value_head_count: Some(1),
        sequence_length: SEQUENCE_LENGTH,
        vocabulary_size: VOCABULARY_SIZE as usize,
        ..ModelConfig::default()
    }
}

pub fn create_narrow_config(boundary_kind: BoundaryKind) -> ModelConfig {
    ModelConfig { boundary_width: Some(12), boundary_kind, max_haar_width: 16, ..create_config() }
}

/// Covers both kinds of transform, each kind of boundary, narrow embeddings, the options of attention, the
/// shifts, and stages with no or several blocks.
pub fn list_configs() -> [ModelConfig; 12] {
    [
        create_config(),
        ModelConfig { max_haar_width: 0, ..create_config() },
        create_narrow_config(BoundaryKind::Trained),
        create_narrow_config(BoundaryKind::Skip),
        create_narrow_config(BoundaryKind::TokenFeatures),
        ModelConfig { block_count: Some(2), ..create_narrow_config(BoundaryKind::Skip) },
        ModelConfig { block_count: Some(2), ..create_config() },
        ModelConfig { embedding_width: Some(16), ..create_config() },
        ModelConfig { embedding_width: Some(16), ..create_narrow_config(BoundaryKind::Skip) },
        ModelConfig { qk_norm: true, document_separator: Some(3), ..create_narrow_config(BoundaryKind::Skip) },
        ModelConfig {
            key_shift: true,
            token_shift_count: 1,
            first_shifted_stage: 2,
            ..create_narrow_config(BoundaryKind::Skip)
        },
        ModelConfig { stage_count: 1, block_count: Some(2), ..create_config() },
    ]
}

/// Returns inputs and targets in which nine tokens of ten follow from the token two positions earlier.
pub fn create_batch(seed: u64, sequence_count: usize) -> (Vec<u32>, Vec<u32>) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut inputs, mut targets) = (Vec::new(), Vec::new());
    for _ in 0..sequence_count {
        let mut tokens: Vec<u32> = Vec::new();
        for position in 0..=SEQUENCE_LENGTH {
            let is_random = position < 2 || random.random_bool(0.1);
            tokens.push(if is_random { random.random() } else { 5 * tokens[position - 2] + 3 } % VOCABULARY_SIZE);
        }
        inputs.extend(&tokens[..SEQUENCE_LENGTH]);
        targets.extend(&tokens[1..]);
    }
    (inputs, targets)
}

/// Returns the trainer after a whole run, and the loss of each step.
pub fn train_model(config: &ModelConfig, emulation: ClusterEmulation, steps: u64) -> (ReferenceTrainer, Vec<f64>) {
    let trainer = ReferenceTrainer::new(config, &OptimizerConfig::default(), 7, steps).unwrap();
    let mut trainer = trainer.with_emulation(emulation).unwrap();
    let losses = run_steps(&mut trainer, steps);
    (trainer, losses)
}

/// Returns the loss of each step.
pub fn run_steps(trainer: &mut ReferenceTrainer, steps: u64) -> Vec<f64> {
    let batches = (0..steps).map(|step| create_batch(step, 72));
    batches.map(|(inputs, targets)| trainer.train_step(&inputs, &targets).unwrap()).collect()
}

pub fn train_stages(config: &ModelConfig, steps: u64) -> Vec<Arc<StageState>> {
    train_model(config, ClusterEmulation::default(), steps).0.get_stages().to_vec()
}

pub fn compute_probe(stages: &[Arc<StageState>]) -> Vec<f32> {
    let (inputs, targets) = create_batch(u64::MAX, 16);
    compute_log_probabilities(stages, &inputs, &targets).unwrap()
}

pub fn compute_max_difference(first: &[f32], second: &[f32]) -> f32 {
    assert_eq!(first.len(), second.len());
    first.iter().zip(second).map(|(first, second)| (first - second).abs()).max_by(f32::total_cmp).unwrap()
}

pub fn create_gradient(state: &StageState, seed: u64) -> GradientSum {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut gradient = GradientSum::new(state.get_weights());
    gradient.as_mut_slice().fill_with(|| random.random_range(-1.0..1.0));
    gradient
}
