//! The search for the cheapest way to complete a copy.

use serde::{Deserialize, Serialize};

use crate::{AuditError, Benchmark, GapFitter, Tuning};

/// Each method's fitting budget, as a share of training from scratch, and its fine-tuning. The best share so far bounds
/// the next method. `journal/extraction-audit.md` compares these with others.
const METHODS: [(f64, Tuning); 4] = [
    (0.0, Tuning { missing_rate_factor: 1.0, held_rate_factor: 0.2, activation_weight: 20.0 }),
    (0.03, Tuning { missing_rate_factor: 1.0, held_rate_factor: 0.2, activation_weight: 0.0 }),
    (0.05, Tuning { missing_rate_factor: 1.0, held_rate_factor: 0.2, activation_weight: 3.0 }),
    (0.05, Tuning { missing_rate_factor: 0.3, held_rate_factor: 0.2, activation_weight: 0.0 }),
];

/// The losses of a copy, and the tokens that it needs to reach the target loss as shares of training from scratch. A
/// share is at most 1, because a coalition can always train from scratch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyCost {
    /// The validation loss with the missing stages skipped.
    pub skipping_loss: f64,
    /// The share for the cheapest method, with the prompts for fitting counted as training tokens.
    pub best_share: f64,
    /// The part of `best_share` that is spent on fitting. It is 0 if fine-tuning alone is the cheapest.
    pub fitting_share: f64,
    /// The validation loss after that fitting and before fine-tuning.
    pub fitted_loss: f64,
    /// The fine-tuning of the cheapest method. `None` if the copy needs no training or is no better than new weights.
    pub tuning: Option<Tuning>,
}

/// Measures the cost of bringing the copy of `fitter` to `target_loss`, which new weights reach in `scratch_steps`.
pub fn measure_copy_cost(
    benchmark: &Benchmark,
    fitter: &GapFitter,
    target_loss: f64,
    scratch_steps: f64,
) -> Result<CopyCost, AuditError> {
    let skipping_loss = benchmark.compute_loss(fitter.get_skipping_copy())?;
    let best_share = if skipping_loss <= target_loss { 0.0 } else { 1.0 };
    let mut cost = CopyCost { skipping_loss, best_share, fitting_share: 0.0, fitted_loss: skipping_loss, tuning: None };
    for (fitting_budget, tuning) in METHODS {
        let fitting_steps = (fitting_budget * scratch_steps).ceil();
        let fitting_share = fitting_steps / scratch_steps;
        if fitting_share >= cost.best_share {
            continue;
        }
        let copy = fitter.fit_gaps(fitting_steps as u64)?;
        let train_step = |copy: &_, batch: &_, rate_scale| Ok(fitter.tune_copy(copy, batch, tuning, rate_scale)?);
        let max_step_count = ((cost.best_share - fitting_share) * scratch_steps) as u64;
        if let Some(step_count) = benchmark.count_steps(&copy, train_step, target_loss, max_step_count)? {
            let (best_share, fitted_loss) =
                (fitting_share + step_count / scratch_steps, benchmark.compute_loss(&copy)?);
            cost = CopyCost { skipping_loss, best_share, fitting_share, fitted_loss, tuning: Some(tuning) };
        }
    }
    Ok(cost)
}
