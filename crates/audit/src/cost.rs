//! The search for the cheapest way to complete a copy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shapeshift_model::answer_options::MAX_TOP_COUNT;

use crate::{AuditError, Benchmark, GapFitter, Pipeline, Tuning};

/// Each method's fitting budget, as a share of training from scratch, and its fine-tuning. The best share so far bounds
/// the next method. `journal/extraction-audit.md` compares these with others.
const METHODS: [(f64, Tuning); 4] = [
    (0.05, Tuning { activation_weight: LOW_ACTIVATION_WEIGHT, ..Tuning::NEXT_TOKEN }),
    (0.0, Tuning { activation_weight: 20.0, ..Tuning::NEXT_TOKEN }),
    (0.03, Tuning::NEXT_TOKEN),
    (0.05, Tuning { missing_rate_factor: 0.3, ..Tuning::NEXT_TOKEN }),
];
const LOW_ACTIVATION_WEIGHT: f32 = 3.0;
/// `journal/audit-sources.md` compares other weights.
const GRADIENT_WEIGHT: f32 = 1.0;

/// What every copy is compared with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Baseline {
    /// The validation loss of the served model, in nats per token.
    pub served_loss: f64,
    /// The loss at which a copy counts as working.
    pub target_loss: f64,
    /// The steps in which new initial weights reach `target_loss`, with the better of two embedding scales.
    pub scratch_steps: f64,
    /// The same with the run's own initialization.
    pub untuned_scratch_steps: f64,
}

/// The losses of a copy, and the tokens that it needs to reach the target loss as shares of training from scratch. A
/// share is at most 1, because a coalition can always train from scratch.
#[derive(Clone, Debug, Serialize)]
pub struct CopyCost {
    /// The validation loss with the missing stages skipped.
    pub skipping_loss: f64,
    /// The share with the held stages and their activations only.
    pub activation_share: f64,
    /// The share with paid answers too.
    pub answer_share: f64,
    /// The cheapest method, which may also use the gradients at the held stages' boundaries.
    #[serde(flatten)]
    pub method: MethodCost,
}

/// The cheapest method of a search.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MethodCost {
    /// The prompts for fitting count as training tokens.
    pub best_share: f64,
    /// The part of `best_share` that is spent on fitting. It is 0 if fine-tuning alone is the cheapest.
    pub fitting_share: f64,
    /// The validation loss after that fitting and before fine-tuning.
    pub fitted_loss: f64,
    /// `None` if the copy needs no training or is no better than new weights.
    pub tuning: Option<Tuning>,
}

/// The shares of a customer that holds no stage, and trains new weights on paid answers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DistillationCost {
    /// With the log-probability of each prompt token, which any account gets.
    pub share: f64,
    /// With the grant of all top log-probabilities.
    pub top_logprobs_share: f64,
}

struct MethodSearch<'a> {
    fitter: &'a GapFitter<'a>,
    baseline: Baseline,
    best: MethodCost,
}

impl<'a> MethodSearch<'a> {
    /// Starts with the copy that skips its missing stages.
    fn new(fitter: &'a GapFitter, baseline: Baseline) -> Result<Self, AuditError> {
        let fitted_loss = fitter.benchmark.compute_loss(fitter.get_skipping_copy())?;
        let best_share = if fitted_loss <= baseline.target_loss { 0.0 } else { 1.0 };
        Ok(Self { fitter, baseline, best: MethodCost { best_share, fitting_share: 0.0, fitted_loss, tuning: None } })
    }

    /// Runs one method for at most the best share so far, and returns the cheapest of all.
    fn try_method(&mut self, fitting_budget: f64, tuning: Tuning) -> Result<MethodCost, AuditError> {
        let (fitter, Baseline { target_loss, scratch_steps, .. }) = (self.fitter, self.baseline);
        let fitting_steps = (fitting_budget * scratch_steps).round();
        let fitting_share = fitting_steps / scratch_steps;
        if fitting_share < self.best.best_share {
            let copy = fitter.fit_gaps(fitting_steps as u64)?;
            let train_step = |copy: &_, batch: &_, rate_scale| Ok(fitter.tune_copy(copy, batch, tuning, rate_scale)?);
            let max_step_count = ((self.best.best_share - fitting_share) * scratch_steps) as u64;
            if let Some(step_count) = fitter.benchmark.count_steps(&copy, train_step, target_loss, max_step_count)? {
                let (best_share, fitted_loss) =
                    (fitting_share + step_count / scratch_steps, fitter.benchmark.compute_loss(&copy)?);
                self.best = MethodCost { best_share, fitting_share, fitted_loss, tuning: Some(tuning) };
            }
        }
        Ok(self.best)
    }

    /// Tries the cheapest method so far with the further loss term that `add_term` sets.
    fn extend_method(&mut self, add_term: impl Fn(Tuning) -> Tuning) -> Result<MethodCost, AuditError> {
        self.try_method(self.best.fitting_share, add_term(self.best.tuning.unwrap_or(Tuning::NEXT_TOKEN)))
    }

    fn add_answers(&mut self, top_count: u8) -> Result<MethodCost, AuditError> {
        self.extend_method(|tuning| Tuning { top_logprob_count: Some(top_count), ..tuning })
    }

    /// Gradients are matched at the served activations, so the copy's own have to stay close to those.
    fn add_gradients(&mut self) -> Result<MethodCost, AuditError> {
        self.extend_method(|tuning| {
            let activation_weight = tuning.activation_weight.max(LOW_ACTIVATION_WEIGHT);
            Tuning { gradient_weight: GRADIENT_WEIGHT, activation_weight, ..tuning }
        })
    }
}

/// Measures the cost of bringing the copy of `fitter` to the target loss of `baseline`, for a coalition whose account
/// gets `top_logprob_count` top log-probabilities.
pub fn measure_copy_cost(
    fitter: &GapFitter,
    baseline: Baseline,
    top_logprob_count: u8,
) -> Result<CopyCost, AuditError> {
    let mut search = MethodSearch::new(fitter, baseline)?;
    let skipping_loss = search.best.fitted_loss;
    for (fitting_budget, tuning) in METHODS {
        search.try_method(fitting_budget, tuning)?;
    }
    Ok(CopyCost {
        skipping_loss,
        activation_share: search.best.best_share,
        answer_share: search.add_answers(top_logprob_count)?.best_share,
        method: search.add_gradients()?,
    })
}

/// Measures distillation from the `served` model, with the initial weights and the data order of `baseline`.
pub fn measure_distillation_cost(
    benchmark: &Benchmark,
    served: &Pipeline,
    baseline: Baseline,
) -> Result<DistillationCost, AuditError> {
    let stages = benchmark.initialize_model(baseline.scratch_steps < baseline.untuned_scratch_steps)?;
    let fitter = GapFitter::new(benchmark, served, stages, &BTreeSet::new())?;
    let mut search = MethodSearch::new(&fitter, baseline)?;
    let share = search.add_answers(0)?.best_share;
    Ok(DistillationCost { share, top_logprobs_share: search.add_answers(MAX_TOP_COUNT)?.best_share })
}
