//! The arithmetic that one token costs in each stage, by which its credit is weighted.

use serde::{Deserialize, Serialize};
use shapeshift_model::{Layout, MatrixRole, ModelConfig};

/// A stage without blocks computes almost nothing, but spends its volunteers' links and disks like any other.
const MIN_COST_DIVISOR: u64 = 4;

/// The multiply-adds of one token's forward pass in each stage. Empty if all stages count equally.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct StageCosts(Vec<u64>);

impl StageCosts {
    pub fn new(model: &ModelConfig) -> Self {
        let count_operations = |stage_index| {
            let layout = Layout::new(model, stage_index);
            // An embedding is a lookup of one row.
            let product_counts = layout.get_matrices().iter().map(|matrix| match matrix.role {
                MatrixRole::Embedding => matrix.column_count,
                _ => matrix.row_count * matrix.column_count,
            });
            // Each of attention's two products covers half of a sequence on average.
            let attention_count =
                model.get_stage_blocks(stage_index).len() * model.sequence_length * model.get_query_width();
            (product_counts.sum::<usize>() + attention_count) as u64
        };
        let costs = Vec::from_iter((0..model.stage_count).map(count_operations));
        let min_cost = costs.iter().sum::<u64>() / costs.len() as u64 / MIN_COST_DIVISOR;
        Self(costs.into_iter().map(|cost| cost.max(min_cost)).collect())
    }

    /// Converts `token_count` tokens of `stage_index` to the nearest number of tokens of the average stage.
    pub fn convert_tokens(&self, stage_index: usize, token_count: u64) -> u64 {
        let Some(&cost) = self.0.get(stage_index) else { return token_count };
        let mean_cost = (self.0.iter().copied().map(u128::from).sum::<u128>() / self.0.len() as u128).max(1);
        u64::try_from((u128::from(token_count) * u128::from(cost) + mean_cost / 2) / mean_cost).unwrap_or(u64::MAX)
    }
}
