//! The search for the cheapest way to complete a copy.

use serde::{Deserialize, Serialize};

use crate::{AuditError, Benchmark, GapFitter};

/// The fitting budgets as shares of training from scratch. The likeliest best is first, because it bounds the others.
const FITTING_SHARES: [f64; 4] = [0.15, 0.05, 0.3, 0.0];
/// The fine-tuning rates, relative to the run's.
const RATE_FACTORS: [f32; 2] = [0.2, 1.0];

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
    let mut cost = CopyCost { skipping_loss, best_share, fitting_share: 0.0, fitted_loss: skipping_loss };
    for fitting_steps in FITTING_SHARES.map(|share| (share * scratch_steps).ceil()) {
        let fitting_share = fitting_steps / scratch_steps;
        if fitting_share >= cost.best_share {
            continue;
        }
        let copy = fitter.fit_gaps(fitting_steps as u64)?;
        let fitted_loss = benchmark.compute_loss(&copy)?;
        for rate_factor in RATE_FACTORS {
            let max_step_count = ((cost.best_share - fitting_share) * scratch_steps) as u64;
            if let Some(step_count) = benchmark.count_steps(&copy, rate_factor, target_loss, max_step_count)? {
                let best_share = fitting_share + step_count / scratch_steps;
                cost = CopyCost { skipping_loss, best_share, fitting_share, fitted_loss };
            }
        }
    }
    Ok(cost)
}
