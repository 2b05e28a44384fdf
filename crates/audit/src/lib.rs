//! The analysis of the extraction audit: from a coalition's recordings to its best copy and that copy's cost.
//!
//! [`Holdings`] merges the recordings, [`stitch_stages`] connects the held stages, [`GapFitter`] replaces the missing
//! ones, and [`Benchmark`] counts the training that remains. `docs/design/audit.md` describes the methods.

mod alignment;
mod answers;
mod benchmark;
mod cost;
mod fitting;
mod gradients;
mod holdings;
mod matrix;
mod passes;

use std::sync::Arc;

pub use self::alignment::{Alignment, replace_stages, stitch_stages};
pub use self::benchmark::{Benchmark, LOSS_TOLERANCE};
pub use self::cost::{Baseline, CopyCost, DistillationCost, MethodCost, measure_copy_cost, measure_distillation_cost};
pub use self::fitting::{GapFitter, Tuning};
pub use self::holdings::{Holdings, Selection};

/// Every stage of a model, in order.
pub type Pipeline = Vec<Arc<shapeshift_model::StageState>>;

/// A failure of the analysis.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Training(#[from] shapeshift_model::compute::JobError),
    #[error(transparent)]
    Data(#[from] shapeshift_data::DataError),
    #[error(transparent)]
    Model(#[from] shapeshift_model::ModelError),
}
