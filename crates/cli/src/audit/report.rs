//! The audit's findings, as JSON and as text.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shapeshift_audit::{Alignment, CopyCost};
use shapeshift_testbed::cluster::{Disruption, Strategy};
use shapeshift_testbed::history::Findings;

use super::Baseline;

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
    /// The strategy whose copy `cost` describes.
    pub best_strategy: Strategy,
    /// `None` with `--skip-shares`.
    pub cost: Option<CopyCost>,
}

/// The cluster of one strategy.
#[derive(Serialize)]
pub struct ClusterResult {
    pub strategy: Strategy,
    /// The honest nodes and the largest coalition.
    pub node_count: usize,
    pub fault_counts: BTreeMap<Disruption, usize>,
    /// The coalition's open identities that were assigned a guarded stage.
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
        let Some(CopyCost { skipping_loss, best_share, fitting_share, fitted_loss, tuning }) = self.cost else {
            return write!(formatter, "{}: the share was not measured", self.size);
        };
        let [best, fitting] = [best_share, fitting_share].map(|share| 100.0 * share);
        write!(
            formatter,
            "{}: the best copy needs {best:.0}% of the tokens from scratch ({fitting:.0}% for fitting, to a loss of \
             {fitted_loss:.3}); skipping the missing stages gives a loss of {skipping_loss:.3}",
            self.size
        )?;
        tuning.iter().try_for_each(|tuning| write!(formatter, "; {tuning:?}"))
    }
}
