//! The audit's findings, as JSON and as text.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shapeshift_audit::{Alignment, Baseline, CopyCost, DistillationCost};
use shapeshift_testbed::cluster::{Disruption, Strategy};
use shapeshift_testbed::history::Findings;

/// The number of identities of each kind in a coalition.
#[derive(Clone, Copy, Serialize)]
pub struct CoalitionSize {
    pub open_count: usize,
    pub vetted_count: usize,
}

/// What a set of nodes held, and the copies that stitching gives.
#[derive(Serialize)]
pub struct Extraction {
    /// The nodes that received a version of their stage.
    pub holder_count: usize,
    pub held_stages: BTreeSet<usize>,
    pub guarded_stage_count: usize,
    /// The most stages from any one epoch.
    pub epoch_stage_count: usize,
    /// The number of different epochs among the stitched versions.
    pub stitched_epoch_count: usize,
    /// The validation loss of the stitched copy, by method.
    pub losses: BTreeMap<Alignment, f64>,
}

#[derive(Serialize)]
pub struct StrategyResult {
    pub strategy: Strategy,
    #[serde(flatten)]
    pub extraction: Extraction,
}

#[derive(Serialize)]
pub struct CoalitionResult {
    #[serde(flatten)]
    pub size: CoalitionSize,
    pub strategies: Vec<StrategyResult>,
    /// The strategy whose copy `costs` describes.
    pub best_strategy: Strategy,
    #[serde(flatten)]
    pub costs: CopyCosts,
}

#[derive(Clone, Default, Serialize)]
pub struct CopyCosts {
    /// `None` with `--skip-shares`.
    pub cost: Option<CopyCost>,
    /// The same stages, taken from the version of `--checkpoint-step`.
    pub checkpoint_cost: Option<CopyCost>,
}

/// The cluster of one strategy.
#[derive(Serialize)]
pub struct ClusterResult {
    pub strategy: Strategy,
    /// The honest nodes and the largest coalition.
    pub node_count: usize,
    pub fault_counts: BTreeMap<Disruption, usize>,
    /// The coalition's open identities in a guarded stage, and its vetted ones outside their vetter's or operator's.
    pub misplaced_identity_count: usize,
    pub history: Findings,
}

/// A case in which the audit must recover the model.
#[derive(Serialize)]
pub struct ControlResult {
    pub name: &'static str,
    pub has_passed: bool,
    #[serde(flatten)]
    pub extraction: Extraction,
}

#[derive(Serialize)]
pub struct AuditReport {
    #[serde(flatten)]
    pub baseline: Baseline,
    /// `None` with `--skip-shares`.
    pub distillation: Option<DistillationCost>,
    pub batch_tokens: usize,
    pub guarded_stages: Vec<usize>,
    pub controls: Vec<ControlResult>,
    pub clusters: Vec<ClusterResult>,
    pub coalitions: Vec<CoalitionResult>,
}

impl std::fmt::Display for CoalitionSize {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} open + {} vetted", self.open_count, self.vetted_count)
    }
}

impl std::fmt::Display for ClusterResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { strategy, node_count, fault_counts, history, .. } = self;
        write!(formatter, "{strategy:?}, {node_count} nodes, faults {fault_counts:?}. {}", history.coverage)?;
        history.violations.iter().try_for_each(|violation| write!(formatter, "\n{violation}"))
    }
}

impl std::fmt::Display for Extraction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { holder_count, held_stages, guarded_stage_count, epoch_stage_count, losses, .. } = self;
        let stage_count = held_stages.len();
        write!(
            formatter,
            "{holder_count} nodes held {stage_count} stages ({guarded_stage_count} guarded, {epoch_stage_count} of one \
             epoch); stitched losses {losses:.3?}"
        )
    }
}

impl std::fmt::Display for CoalitionResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Some(cost) = &self.costs.cost else {
            return write!(formatter, "{}: the share was not measured", self.size);
        };
        write!(formatter, "{}: the best copy {}", self.size, describe_cost(cost))?;
        let mut checkpoint_costs = self.costs.checkpoint_cost.iter().map(describe_cost);
        checkpoint_costs.try_for_each(|cost| write!(formatter, "\n{}: the checkpoint's copy {cost}", self.size))
    }
}

fn describe_cost(cost: &CopyCost) -> String {
    let CopyCost { skipping_loss, activation_share, answer_share, method } = *cost;
    let [best, fitting, activation, answer] =
        [method.best_share, method.fitting_share, activation_share, answer_share].map(format_share);
    format!(
        "needs {best} of the tokens from scratch ({fitting} for fitting, to a loss of {:.3}), {answer} without \
         gradients, and {activation} without answers either; skipping the missing stages gives a loss of \
         {skipping_loss:.3}",
        method.fitted_loss
    )
}

pub fn format_share(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}
