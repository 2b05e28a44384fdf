//! The cluster's scores are those of the training pass, with its masks between documents.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_model::{BoundaryKind, IGNORED_TARGET, ModelConfig};
use shapeshift_protocol::ledger::serving::get_cache_bytes;

use super::*;

const TOLERANCE: f32 = 1e-4;

fn draw_model_options(model: &ModelConfig, rng: &mut ChaCha8Rng) -> ModelConfig {
    let boundary_kinds = [BoundaryKind::Skip, BoundaryKind::TokenFeatures, BoundaryKind::Trained];
    let draw_model = || ModelConfig {
        block_count: Some(rng.random_range(2..7)),
        width: 12,
        key_value_head_count: rng.random_bool(0.5).then_some(1),
        head_width: rng.random_bool(0.5).then_some(8),
        sequence_length: *[5, 40, 150].choose(rng).unwrap(),
        qk_norm: rng.random(),
        qkv_bias: rng.random(),
        qk_gain: rng.random(),
        key_shift: rng.random(),
        document_separator: rng.random_bool(0.8).then_some(rng.random_range(0..2)),
        boundary_width: rng.random_bool(0.7).then_some(4),
        boundary_kind: *boundary_kinds.choose(rng).unwrap(),
        token_shift_count: rng.random_range(0..3),
        first_shifted_stage: rng.random_range(0..STAGE_COUNT),
        embedding_width: rng.random_bool(0.5).then_some(6),
        ..model.clone()
    };
    std::iter::repeat_with(draw_model).find(|model| model.validate().is_ok()).unwrap()
}

/// The separators, 0 and 1, have the probability `separator_probability` together.
fn draw_tokens(count: usize, separator_probability: f64, rng: &mut ChaCha8Rng) -> Vec<u32> {
    let draw_token = |_| {
        let range = if rng.random_bool(separator_probability) { 0..2 } else { 2..VOCABULARY_SIZE as u32 };
        rng.random_range(range)
    };
    (0..count).map(draw_token).collect()
}

impl Cluster {
    fn score_sequences(&mut self, inputs: &[u32], targets: &[u32]) -> Vec<f32> {
        let sequence_length = self.ledger.get_config().model.sequence_length;
        let (inputs, targets) = (inputs.to_vec(), targets.to_vec());
        let request = ScoringRequest { inputs, targets, sequence_length, validation_parts: Vec::new() };
        let request_id = self.submit_request(0, ServingRequest::Score(request));
        match self.wait_for_last_response(request_id) {
            ServingResponse::Scores(scores) => scores.log_probabilities,
            response => panic!("{response:?}"),
        }
    }

    /// Evaluates whole sequences with the training pass. `targets` may be shorter than `inputs`.
    fn evaluate_targets(&self, inputs: &[u32], targets: &[u32]) -> Vec<f32> {
        let logits = self.compute_logits(self.ledger.get_saved_position().unwrap(), inputs);
        let rows = logits.chunks(VOCABULARY_SIZE).zip(targets).filter(|(_, target)| **target != IGNORED_TARGET);
        rows.map(|(logits, target)| compute_log_probability(logits, *target as usize)).collect()
    }
}

fn compute_max_difference(actual: &[f32], expected: &[f32]) -> f32 {
    assert_eq!(actual.len(), expected.len());
    actual.iter().zip(expected).map(|(actual, expected)| (actual - expected).abs()).fold(0.0, f32::max)
}

#[test]
fn scores_equal_those_of_the_training_pass_for_random_model_options() {
    for seed in 0..24 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::with_model(ServingConfig::default(), |it| *it = draw_model_options(it, rng));
        cluster.save_version();
        let model = cluster.ledger.get_config().model.clone();
        for separator_probability in [0.02, 0.5] {
            let [inputs, mut targets] =
                [(); 2].map(|()| draw_tokens(3 * model.sequence_length, separator_probability, rng));
            targets.iter_mut().skip(1).filter(|_| rng.random_bool(0.2)).for_each(|target| *target = IGNORED_TARGET);
            let actual = cluster.score_sequences(&inputs, &targets);
            let difference = compute_max_difference(&actual, &cluster.evaluate_targets(&inputs, &targets));
            assert!(difference < TOLERANCE, "seed={seed}, difference={difference}, {model:?}");
        }
        cluster.assert_idle();
    }
}

#[test]
fn sequences_that_exceed_the_cache_have_the_scores_of_the_training_pass() {
    const CACHE_LENGTH: usize = 100;
    let mut cluster = Cluster::with_model(ServingConfig::default(), |model| model.head_width = Some(1024));
    let model = cluster.ledger.get_config().model.clone();
    let setting = format!("serving.cache_bytes={}", get_cache_bytes(&model, CACHE_LENGTH));
    cluster.execute_action(0, crate::scheduled_changes::create_change(None, &setting));
    cluster.run_until(|cluster| cluster.ledger.get_config().get_max_cache_length() == CACHE_LENGTH);
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let [inputs, targets] = [(); 2].map(|()| draw_tokens(4 * model.sequence_length, 0.0, rng));
    let expected = cluster.evaluate_targets(&inputs, &targets);
    assert!(compute_max_difference(&cluster.score_sequences(&inputs, &targets), &expected) < TOLERANCE);
    assert_eq!(cluster.get_status(0).serving.failover_count, 0, "the sequences have competed for the cache");
}
