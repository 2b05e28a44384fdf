//! The hand-written forward, backward and inference passes. All of them run the sequence in `block`, except
//! that small stages train in bf16 through `fused`.

mod attention;
mod backward;
mod block;
mod forward;
mod fused;
mod head_loss;
mod host_kernels;
mod inference;
mod projection;
pub mod shift;
mod token_features;
mod weight_gradient;

pub use attention::group_documents;
pub use backward::WeightTape;
pub use block::{BlockIndices, BlockKernels, BlockTape, NormalizedRows, ProductRecord};
pub use forward::{StageInput, Tape};
pub use inference::{BlockCache, InferenceRequest, KeyValueCache, shift_request_rows};
pub(crate) use projection::PassCache;
pub use token_features::BoundaryRows;
pub(crate) use token_features::select_token;
pub use weight_gradient::GradientAccumulator;
