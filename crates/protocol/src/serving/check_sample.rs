//! The training sequences with which a gateway checks a version: enough of them that chance makes no spike and hides none.

use std::sync::Arc;

use rand::Rng;
use shapeshift_data::{Dataset, Sequences};
use shapeshift_model::IGNORED_TARGET;
use shapeshift_model::compute::{Backend, Job, JobError, StageConfig};

use crate::config::RunConfig;
use crate::context::Context;
use crate::inference::{Scores, ScoringRequest};
use crate::ledger::checkpoints::BASELINE_SEQUENCE_COUNT;
use crate::ledger::serving::MAX_SCORED_TOKEN_COUNT;

/// A sample grows until its loss is no spike above a baseline that is this many standard errors lower.
const MIN_MARGIN_TO_ERROR_RATIO: f64 = 5.0;
/// An imprecise sample is repeated with this multiple of its sequences, at most `MAX_GROWTH_COUNT` times.
const GROWTH_FACTOR: usize = 4;
const MAX_GROWTH_COUNT: u32 = 2;
/// Sequences without a target are read but not scored.
const MAX_READS_PER_SEQUENCE: usize = 32;
/// Its multiples modulo 1 cover the unit interval evenly, however many of them are taken.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

#[derive(Clone, Copy, Default)]
pub(super) struct SampleSize {
    growth_count: u32,
}

impl SampleSize {
    pub fn get_sequence_count(self, config: &RunConfig) -> usize {
        let count = BASELINE_SEQUENCE_COUNT as usize * GROWTH_FACTOR.pow(self.growth_count);
        count.min(MAX_SCORED_TOKEN_COUNT / config.model.sequence_length)
    }

    /// Returns whether a larger sample must replace that of `scores`, whose sequences have `target_counts`.
    pub fn grow_if_imprecise(&mut self, scores: &Scores, target_counts: &[usize], config: &RunConfig) -> bool {
        let loss = scores.compute_loss();
        let lower_bound = loss - MIN_MARGIN_TO_ERROR_RATIO * estimate_standard_error(scores, target_counts);
        let larger = Self { growth_count: MAX_GROWTH_COUNT.min(self.growth_count + 1) };
        let must_grow = larger.get_sequence_count(config) > self.get_sequence_count(config)
            && loss as f32 > config.checkpoints.compute_loss_limit(lower_bound as f32);
        if must_grow {
            *self = larger;
        }
        must_grow
    }
}

/// Treats the sequences as independent, but not the tokens of one sequence.
fn estimate_standard_error(scores: &Scores, target_counts: &[usize]) -> f64 {
    let (loss, mut values) = (scores.compute_loss(), scores.log_probabilities.iter());
    let sum_deviations =
        |count: &usize| values.by_ref().take(*count).map(|value| -f64::from(*value) - loss).sum::<f64>();
    let squared_sum: f64 = target_counts.iter().map(sum_deviations).map(|deviation| deviation * deviation).sum();
    squared_sum.sqrt() / scores.log_probabilities.len() as f64
}

/// Returns the number of counted targets in each sequence.
pub(super) fn count_targets(request: &ScoringRequest) -> Vec<usize> {
    let sequences = request.targets.chunks(request.sequence_length);
    sequences.map(|targets| targets.iter().filter(|target| **target != IGNORED_TARGET).count()).collect()
}

/// Lists indices into `fractions`, so that every prefix has nearly those fractions. `offset` is uniform from 0 to 1.
fn list_stratified_indices(fractions: &[f64], offset: f64) -> impl Iterator<Item = usize> {
    (0..).map(move |draw_index: u32| {
        let mut remainder = (offset + f64::from(draw_index) * GOLDEN_RATIO).fract();
        let index = fractions.iter().position(|fraction| {
            remainder -= fraction;
            remainder < 0.0
        });
        index.unwrap_or(fractions.len() - 1)
    })
}

/// Reads random training sequences until `sequence_count` of them have a target.
pub(super) struct SampleJob {
    /// The dataset of each sequence.
    sources: Vec<Arc<Dataset>>,
    seed: [u8; 32],
    sequence_count: usize,
}

impl SampleJob {
    /// Returns `None` if `datasets` lacks one of the sample.
    pub fn new(context: &mut Context, datasets: &[Arc<Dataset>], size: SampleSize) -> Option<Self> {
        let (ledger, rng) = (context.ledger, &mut context.environment.rng);
        let (digests, fractions): (Vec<_>, Vec<_>) = ledger.get_mixture().list_fractions().unzip();
        let find_dataset = |index: usize| {
            let get_digest = |dataset: &Dataset| dataset.get_digest().unwrap_or(ledger.genesis.dataset_digest);
            datasets.iter().find(|dataset| get_digest(dataset) == digests[index].0).cloned()
        };
        let sequence_count = size.get_sequence_count(ledger.get_config());
        let indices = list_stratified_indices(&fractions, rng.random()).take(MAX_READS_PER_SEQUENCE * sequence_count);
        Some(Self { sources: indices.map(find_dataset).collect::<Option<_>>()?, seed: rng.random(), sequence_count })
    }
}

impl Job for SampleJob {
    type Output = ScoringRequest;

    fn run(self, _backend: &dyn Backend, config: StageConfig) -> Result<ScoringRequest, JobError> {
        let (sequence_length, mut sample) = (config.model.sequence_length, Sequences::default());
        for (dataset, index) in self.sources.iter().zip(0..) {
            if sample.inputs.len() >= self.sequence_count * sequence_length {
                break;
            }
            let sequence = dataset.read_training_sequences(&self.seed, index..index + 1, sequence_length);
            let sequence = sequence.map_err(|error| JobError::Corpus(error.to_string()))?;
            if sequence.has_targets() {
                sample.inputs.extend(sequence.inputs);
                sample.targets.extend(sequence.targets);
            }
        }
        let Sequences { inputs, targets, .. } = sample;
        Ok(ScoringRequest { inputs, targets, sequence_length, validation_parts: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns the loss that a gateway reports, and the number of sequences behind it.
    fn measure_loss(mut draw_losses: impl FnMut(usize) -> Vec<f32>) -> (f32, usize) {
        let (config, mut size) = (RunConfig::default(), SampleSize::default());
        loop {
            let losses = draw_losses(size.get_sequence_count(&config));
            let log_probabilities = losses.iter().flat_map(|loss| [-loss; 3]).collect();
            let scores = Scores { step: 0, epoch: 0, log_probabilities };
            if !size.grow_if_imprecise(&scores, &vec![3; losses.len()], &config) {
                return (scores.compute_loss() as f32, losses.len());
            }
        }
    }

    /// Whether the sample misjudges the true loss, as a baseline or as a final check.
    fn is_spike(loss: f32, true_loss: f32) -> bool {
        loss.max(true_loss) > RunConfig::default().checkpoints.compute_loss_limit(loss.min(true_loss))
    }

    /// A fixed sample of 32 sequences has about 80 spikes here, and the growing one 0.3 on average.
    #[test]
    fn constant_loss_of_very_uneven_sequences_is_almost_never_a_spike() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let has_spike = |_: &u32| {
            let (hard_fraction, hard_loss) = (rng.random_range(0.3..0.9), rng.random_range(1.0..6.0));
            let draw_losses =
                |count| Vec::from_iter((0..count).map(|_| hard_loss * f32::from(rng.random_bool(hard_fraction))));
            is_spike(measure_loss(draw_losses).0, hard_fraction as f32 * hard_loss)
        };
        let spike_count = (0..20_000).filter(has_spike).count();
        assert!(spike_count <= 2, "spike_count={spike_count}");
    }

    #[test]
    fn constant_loss_of_a_mixture_with_a_rare_hard_dataset_is_no_spike() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for _ in 0..2000 {
            let (hard_fraction, losses) = (rng.random_range(0.01..0.3), [12.0, 0.0]);
            let fractions = [hard_fraction, 1.0 - hard_fraction];
            let draw_losses = |count| {
                Vec::from_iter(list_stratified_indices(&fractions, rng.random()).take(count).map(|it| losses[it]))
            };
            let loss = measure_loss(draw_losses).0;
            assert!(!is_spike(loss, hard_fraction as f32 * losses[0]), "loss={loss}, hard_fraction={hard_fraction}");
        }
    }

    #[test]
    fn even_or_infinite_losses_need_one_sample() {
        for losses in [[2.0, 3.0], [40.0, 60.0], [2.0, f32::INFINITY]] {
            assert_eq!(measure_loss(|count| losses.repeat(count / 2)).1, BASELINE_SEQUENCE_COUNT as usize);
        }
    }
}
