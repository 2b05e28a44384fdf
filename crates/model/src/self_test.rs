//! Trains two tiny models and compares their digests with fixed ones, to find a CPU, a compiler or a mathematical library
//! that computes other bits than the rest of a run (`journal/platforms.md`).

use crate::compute::JobError;
use crate::{
    ClusterEmulation, CodecConfig, ModelConfig, OptimizerConfig, ReferenceTrainer, TrainingPrecision,
    compute_log_probabilities,
};

/// An intended change of the arithmetic changes these, and needs a new protocol version.
const EXPECTED_DIGESTS: [(Case, &str); 2] =
    [(Case::Plain, "b911272138e19ed7adca9215840e8231"), (Case::Compact, "314a69c3489180841b7095231e9b276b")];
const STEP_COUNT: u64 = 2;
const SEQUENCE_LENGTH: usize = 16;
const VOCABULARY_SIZE: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Case {
    /// A small stage's arithmetic.
    Plain,
    /// A large stage's: a narrow boundary, Hadamard transforms, a whitened reduction and a rounded state.
    Compact,
}

/// The result of a failed [`run_self_test`].
#[derive(Debug, thiserror::Error)]
#[error(
    "the arithmetic self-test {case:?} gives {result}, expected {expected_digest}: this binary or this CPU computes other \
     results than the other nodes of a run; use a released archive, or check the hardware"
)]
pub struct SelfTestError {
    case: Case,
    result: String,
    expected_digest: &'static str,
}

/// Covers initial weights, f32 passes, codecs, updates, folds and inference.
fn compute_digest(case: Case) -> Result<String, JobError> {
    let mut model = ModelConfig {
        stage_count: 2,
        width: 32,
        ffn_width: 48,
        head_count: 2,
        sequence_length: SEQUENCE_LENGTH,
        vocabulary_size: VOCABULARY_SIZE as usize,
        training_precision: TrainingPrecision::F32,
        ..ModelConfig::default()
    };
    let mut codec = CodecConfig::default();
    if case == Case::Compact {
        (model.boundary_width, model.max_haar_width) = (Some(16), 8);
        (codec.whitening_threshold, codec.state_rounding_threshold) = (Some(0), Some(0));
    }
    let emulation = ClusterEmulation { codec, rotation_step_count: 1, ..ClusterEmulation::default() };
    let mut trainer =
        ReferenceTrainer::new(&model, &OptimizerConfig::default(), 1, STEP_COUNT)?.with_emulation(emulation)?;
    let tokens =
        Vec::from_iter((0..=2 * SEQUENCE_LENGTH as u32).map(|index| index * (index + 7) / 2 % VOCABULARY_SIZE));
    let (inputs, targets) = (&tokens[..tokens.len() - 1], &tokens[1..]);
    for _ in 0..STEP_COUNT {
        trainer.train_step(inputs, targets)?;
    }
    let mut hasher = blake3::Hasher::new();
    trainer.get_stages().iter().for_each(|stage| _ = hasher.update(&stage.get_digest()));
    for value in compute_log_probabilities(trainer.get_stages(), inputs, targets)? {
        hasher.update(&value.to_le_bytes());
    }
    Ok(hasher.finalize().to_hex()[..32].to_owned())
}

fn check_digest((case, expected_digest): (Case, &'static str)) -> Result<(), SelfTestError> {
    let result = compute_digest(case).unwrap_or_else(|error| format!("the error \"{error}\""));
    if result == expected_digest { Ok(()) } else { Err(SelfTestError { case, result, expected_digest }) }
}

/// Takes a few milliseconds, on one temporary thread.
pub fn run_self_test() -> Result<(), SelfTestError> {
    let check_digests = || EXPECTED_DIGESTS.into_iter().try_for_each(check_digest);
    // The global pool would keep a thread for each core.
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build()
        .map_or_else(|_| check_digests(), |pool| pool.install(check_digests))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_equal_the_fixed_ones_for_any_thread_count() {
        assert_eq!(EXPECTED_DIGESTS.map(|(case, _)| compute_digest(case).unwrap()), EXPECTED_DIGESTS.map(|it| it.1));
        run_self_test().unwrap();
    }

    #[test]
    fn error_names_both_digests() {
        let error = check_digest((Case::Plain, EXPECTED_DIGESTS[1].1)).unwrap_err().to_string();
        assert!(EXPECTED_DIGESTS.iter().all(|(_, digest)| error.contains(digest)), "{error}");
    }
}
